//! Runs adversarial but legal queries on real workers of 64 MiB, and measures their memory from outside.
//!
//! `TIDEWATER_CASES=2000` runs more random cases, and `TIDEWATER_SEED=n` starts at another seed. A failure
//! prints its seed, which `TIDEWATER_SEED=n TIDEWATER_CASES=1` replays.

#[path = "../common/mod.rs"]
mod common;

use std::env;

#[test]
fn random_hostile_queries_stay_within_the_cap() {
    let first_seed = env::var("TIDEWATER_SEED").unwrap_or("0".into());
    let cases = env::var("TIDEWATER_CASES").unwrap_or("24".into());
    check(&["random", &first_seed, &cases]);
}

#[test]
fn wide_queries_succeed_within_the_cap_or_are_refused() {
    check(&["known", "wide"]);
}

#[test]
fn long_strings_stay_within_the_cap() {
    check(&["known", "long"]);
}

#[test]
fn costly_expressions_stay_within_the_cap() {
    check(&["known", "expression"]);
}

#[test]
fn the_code_of_many_different_functions_stays_within_the_smallest_cap() {
    check(&["known", "text"]);
}

fn check(arguments: &[&str]) {
    common::check_cases("hostile/run.py", arguments);
}
