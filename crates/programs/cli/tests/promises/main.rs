//! The promises of docs/promises.md, on real processes under load. See `tidewater_audit`.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod planted;
mod regressions;

use tempfile::TempDir;
use tidewater_audit::check::Verdict;
use tidewater_audit::rig::Layout;
use tidewater_audit::trial::Trial;
use tidewater_audit::workload::Load;

const LOAD: Load = Load {
    seed: 1,
    writers: 2,
    readers: 1,
    rows: 400_000,
    merge_on_reducers: false,
    strings_and_doubles: false,
    hostile: false,
};

fn layout(workers: usize) -> Layout {
    Layout {
        program: env!("CARGO_BIN_EXE_tidewater").into(),
        workers,
        memory_mib: 64,
        cgroups: false,
        services: Default::default(),
    }
}

fn start(layout: &Layout, load: Load) -> (Trial, TempDir) {
    let folder = common::scratch();
    (Trial::start(layout, load, folder.path()).unwrap(), folder)
}

/// If a promise was broken, the history and the workers' logs stay.
#[track_caller]
fn assert_kept(verdict: &Verdict, folder: TempDir) {
    assert!(verdict.violations.is_empty(), "{verdict}\nSee {}", folder.keep().display());
    assert!(verdict.counts["answers compared with the reference"] > 0);
    println!("{verdict}");
}
