//! The nightly rollup on a model of one-core machines. All times are the model's, so none depends on
//! the machine that runs these tests.
//!
//! `cargo test --release -p tidewater-schedule --test night -- --ignored --nocapture` prints a table.

#[path = "../common/mod.rs"]
mod common;
mod model;

use model::{Night, Outcome};
use tidewater_model::ByteCount;

/// A clean night, and then three on which 1% of the workers are lost.
fn nights(night: Night) -> (Outcome, [Outcome; 3]) {
    let clean = night.run(None);
    let lost = night.workers.div_ceil(100) as usize;
    let bad = [0.3, 0.6, 0.9].map(|at| night.run(Some((lost, at * clean.seconds))));
    (clean, bad)
}

#[test]
fn a_bad_night_on_800_workers_keeps_its_limits() {
    let (clean, bad) = nights(Night::of(800, 0));
    assert!(clean.report.redone.tasks + clean.report.redone.backup_attempts < 20);
    assert!(clean.progress_error < 0.2, "{}", clean.progress_error);
    for night in bad.iter().chain([&clean]) {
        assert!(night.seconds < 1.15 * clean.seconds + 5.0, "{} s against {}", night.seconds, clean.seconds);
        assert!(night.read_again() < 0.015, "{}", night.read_again());
        assert!(night.busiest() < 1.5, "{}", night.busiest());
        assert!(night.report.shuffle.median_transfer_bytes >= ByteCount::mib(1));
    }
}

#[test]
fn small_clusters_receive_evenly_although_machines_differ_fourfold() {
    for (workers, seed) in [3, 8, 15].into_iter().flat_map(|workers| (0..5).map(move |seed| (workers, seed)))
    {
        let night = Night { spread: 4.0, ..Night::of(workers, seed) }.run(None);
        assert!(night.busiest() < 1.5, "{workers} workers, seed {seed}: {}", night.busiest());
    }
}

/// A dead member's merges once waited behind its row's reduce tasks, and their column with them.
#[test]
fn an_early_loss_does_not_hold_a_column_back() {
    for seed in 0..4 {
        let night = Night { parts: 10, ..Night::of(103, seed) }.run(Some((4, 10.0)));
        let [_, merge, reduce, ..] = &night.report.stages[..] else { panic!("five stages") };
        assert!(merge.ended_s < reduce.started_s + 5.0, "{} s and {} s", merge.ended_s, reduce.started_s);
    }
}

/// The columns that recovered first once took all the guests that the pairs allowed.
#[test]
fn a_column_that_recovers_late_still_gets_guests() {
    let night = Night::of(800, 4).run(Some((8, 23.5)));
    assert!(night.seconds < 49.0, "{} s", night.seconds);
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table() {
    println!("workers seed  seconds  pairs  busiest  read again");
    for (workers, seed) in
        [8, 100, 800].into_iter().flat_map(|workers| (0..8).map(move |seed| (workers, seed)))
    {
        let (clean, bad) = nights(Night::of(workers, seed));
        print!("{workers:7} {seed:4}");
        for night in [&clean].into_iter().chain(&bad) {
            let (pairs, again) = (night.report.shuffle.connections, 100.0 * night.read_again());
            print!(" | {:5.1} {pairs:6} {:4.2} {again:5.2}%", night.seconds, night.busiest());
        }
        println!();
    }
}
