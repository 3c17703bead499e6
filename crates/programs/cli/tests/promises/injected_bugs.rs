//! Injects bugs into real workers by wrapping the program, to show that the audit detects them. Each scenario
//! also runs without its bug. `tidewater_audit::check` tests more bugs, in synthetic histories.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_audit::check::{CheckReport, Promise};
use tidewater_audit::history::{Fault, HistoryEvent, now};
use tidewater_audit::nemesis::await_recovery;
use tidewater_audit::testbed::TestbedOptions;
use tidewater_audit::trial::Trial;

use crate::{LOAD, assert_no_violations, common, layout, start};

/// Skips every fsync once the file that `SKIP_FSYNC` names exists.
const NO_FSYNC: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int unless_skipped(long call, int file) { return access(getenv("SKIP_FSYNC"), F_OK) ? syscall(call, file) : 0; }
int fsync(int file) { return unless_skipped(SYS_fsync, file); }
int fdatasync(int file) { return unless_skipped(SYS_fdatasync, file); }
"#;

/// Writes a script that replaces the program. In `line`, TIDEWATER stands for the real program.
fn wrapper(folder: &Path, line: &str) -> PathBuf {
    let (source, path) = (folder.join("source"), folder.join("tidewater"));
    let line = line.replace("TIDEWATER", env!("CARGO_BIN_EXE_tidewater"));
    fs::write(&source, format!("#!/bin/sh\n{line}\n")).unwrap();
    fs::set_permissions(&source, fs::Permissions::from_mode(0o755)).unwrap();
    // The script is copied by `cp`, because another test's fork could inherit a file that this process had
    // open for writing.
    assert!(Command::new("cp").arg(source).arg(&path).status().unwrap().success());
    path
}

fn kill(trial: &mut Trial, fault: Fault, machines: &[usize]) {
    trial.testbed.kill(machines).unwrap();
    let workers = machines.iter().map(|&machine| trial.testbed.address(machine).into()).collect();
    trial.workload.caller.history.record(&HistoryEvent::Fault { at: now(), fault, workers }).unwrap();
}

fn restart(trial: &mut Trial, machines: &[usize]) {
    trial.workload.caller.history.record(&HistoryEvent::Healing { at: now() }).unwrap();
    machines.iter().for_each(|&machine| trial.testbed.start(machine).unwrap());
}

fn power_cut(mut trial: Trial) -> CheckReport {
    trial.workload.save_two(0).unwrap();
    kill(&mut trial, Fault::PowerLoss, &[0, 1, 2]);
    (0..3).for_each(|machine| trial.testbed.lose_power(machine).unwrap());
    restart(&mut trial, &[0, 1, 2]);
    await_recovery(&mut trial.testbed, &trial.workload.caller).unwrap();
    trial.workload.read_all().unwrap();
    trial.conclude().unwrap()
}

#[test]
fn a_skipped_fsync_is_caught() {
    let (trial, folder) = start(&layout(3), LOAD);
    assert_no_violations(&power_cut(trial), folder);

    let plant = common::scratch();
    fs::write(plant.path().join("plant.c"), NO_FSYNC).unwrap();
    let built = Command::new("cc")
        .args(["-shared", "-fPIC", "-o", "plant.so", "plant.c"])
        .current_dir(&plant)
        .status();
    assert!(built.unwrap().success());
    let line = format!(
        "LD_PRELOAD='{0}/plant.so' SKIP_FSYNC='{0}/skip' exec TIDEWATER \"$@\"",
        plant.path().display()
    );
    let (trial, _folder) =
        start(&TestbedOptions { program: wrapper(plant.path(), &line), ..layout(3) }, LOAD);
    // A read shows the loss only if a cluster answers it, so the founding must survive.
    fs::write(plant.path().join("skip"), "").unwrap();
    let report = power_cut(trial);
    assert!(report.breaks(Promise::Saved), "{report}");
}

/// Machines 0 and 1 save a table while 2 is down. Then 2 meets 1, whose disk is from before the save.
fn old_disk_in_a_bare_majority(trial: &mut Trial) {
    trial.testbed.back_up(1).unwrap();
    kill(trial, Fault::Kill, &[2]);
    assert!(trial.workload.caller.put("late", None).unwrap().succeeded());
    kill(trial, Fault::OldDisk, &[0, 1]);
    trial.testbed.restore(1).unwrap();
    restart(trial, &[1, 2]);
    trial.workload.caller.get("late").unwrap();
}

#[test]
fn an_old_disk_does_not_vote() {
    let (mut trial, folder) = start(&layout(3), LOAD);
    old_disk_in_a_bare_majority(&mut trial);
    restart(&mut trial, &[0]);
    await_recovery(&mut trial.testbed, &trial.workload.caller).unwrap();
    assert!(trial.workload.caller.get("late").unwrap().succeeded());
    assert_no_violations(&trial.conclude().unwrap(), folder);
}

#[test]
fn a_vote_from_an_old_disk_is_caught() {
    let (mut trial, folder) = start(&layout(3), LOAD);
    trial.testbed.program = wrapper(folder.path(), "exec TIDEWATER \"$@\" --trust-disk");
    old_disk_in_a_bare_majority(&mut trial);
    let report = trial.conclude().unwrap();
    assert!(report.breaks(Promise::Saved), "{report}");
}

/// The first split's rows are counted twice, because the file that holds them is stored twice.
#[test]
fn rows_counted_twice_are_caught() {
    let plant = common::scratch();
    let line =
        "case \"$3\" in audit_scans) cp \"$4/0.parquet\" \"$4/again.parquet\"; esac; exec TIDEWATER \"$@\"";
    let (trial, _folder) = start(&TestbedOptions { program: wrapper(plant.path(), line), ..layout(3) }, LOAD);
    (0..8).for_each(|seed| trial.workload.save_two(2 * seed).unwrap());
    trial.workload.read_all().unwrap();
    let report = trial.conclude().unwrap();
    assert!(report.breaks(Promise::Exact), "{report}");
}
