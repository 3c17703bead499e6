//! The promises of docs/reference/promises.md, on real processes under load. See `tidewater_audit`.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod injected_bugs;
mod regressions;

use tempfile::TempDir;
use tidewater_audit::check::CheckReport;
use tidewater_audit::testbed::TestbedOptions;
use tidewater_audit::trial::Trial;
use tidewater_audit::workload::WorkloadOptions;

const LOAD: WorkloadOptions = WorkloadOptions {
    seed: 1,
    writers: 2,
    readers: 1,
    rows: 400_000,
    merge_on_reducers: false,
    strings_and_doubles: false,
    pipelines: false,
    aggregates: false,
    exports: false,
    hostile: false,
};

fn layout(workers: usize) -> TestbedOptions {
    TestbedOptions {
        program: env!("CARGO_BIN_EXE_tidewater").into(),
        workers,
        memory_mib: 64,
        cgroups: false,
        services: Default::default(),
    }
}

fn start(layout: &TestbedOptions, load: WorkloadOptions) -> (Trial, TempDir) {
    let folder = common::scratch();
    (Trial::start(layout, load, folder.path()).unwrap(), folder)
}

/// If a promise was broken, the history and the workers' logs are kept.
#[track_caller]
fn assert_no_violations(report: &CheckReport, folder: TempDir) {
    assert!(report.violations.is_empty(), "{report}\nSee {}", folder.keep().display());
    assert!(report.counts["answers compared with the reference"] > 0);
    println!("{report}");
}
