//! Random queries over random tables, through real processes, against DuckDB and exact arithmetic.
//!
//! `TIDEWATER_CASES=5000` runs more cases, and `TIDEWATER_SEED=n` starts at another. A failure
//! prints its seed, which `TIDEWATER_SEED=n TIDEWATER_CASES=1` replays.

#[path = "../common/mod.rs"]
mod common;

use std::env;
use std::process::Command;

#[test]
fn answers_agree_with_duckdb() {
    check(
        &env::var("TIDEWATER_SEED").unwrap_or("0".into()),
        &env::var("TIDEWATER_CASES").unwrap_or("160".into()),
    );
}

/// One worker with the smallest cap runs these in turn.
#[test]
fn the_code_of_many_expressions_stays_within_the_cap() {
    check("1320", "10");
}

fn check(first_seed: &str, cases: &str) {
    let scratch = common::scratch();
    let status = Command::new(common::python_path())
        .arg("-B")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/differential/run.py"))
        .arg(env!("CARGO_BIN_EXE_tidewater"))
        .arg(scratch.path())
        .args([first_seed, cases])
        .status()
        .unwrap();
    assert!(status.success(), "some cases failed: see above");
}
