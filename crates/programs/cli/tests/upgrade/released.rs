//! Opens the data folders and the outputs that earlier releases wrote. `tools/golden/store.sh` says what they hold.

use std::fs;
use std::process::Command;

use crate::common::{Machines, Running, in_repository};

const DAYS: &str = "SELECT n % 2 AS day, sum(n) AS total FROM numbers GROUP BY day";

fn check_release(version: u8) {
    let mut machines = Machines::start(&["a", "b", "c"]);
    for worker in 0..3 {
        machines.kill(worker);
        fs::remove_dir_all(machines.data(worker)).unwrap();
    }
    let archive = in_repository(&format!("tools/golden/v{version}/stored/folders.tar.gz"));
    Running::start(Command::new("tar").args(["-xz", "-C", &machines.path(""), "-f"]).arg(archive))
        .wait()
        .succeeded();
    (0..3).for_each(|worker| machines.restart(worker));
    machines.await_all_up();
    assert_eq!(machines.run(&["cluster", "status", "--json"]).json()["format_version"], 14);

    // This job was open when the folders were copied.
    let wait = || machines.run(&["job", "wait", "--request-id", "open"]);
    if version < 14 {
        wait().ended_with(1, "upgraded from an older format");
    } else {
        machines.run(&["job", "cancel", "--request-id", "open"]).succeeded();
        wait().ended_with(1, "cancel");
    }
    check_tables(&machines, 101);
    check_outputs(&machines);
    machines.run(&["run", "INSERT INTO compacted SELECT max(n) + 2 FROM numbers"]).succeeded();

    machines.run(&["cluster", "finalize"]).ended_with(0, "is finalized");

    // Each log now has entries of several versions.
    (0..3).for_each(|worker| machines.kill(worker));
    (0..3).for_each(|worker| machines.restart(worker));
    machines.await_all_up();
    check_tables(&machines, 102);
}

fn check_tables(machines: &Machines, compacted_rows: u64) {
    machines.check_rows("numbers", 100);
    machines.check_rows("compacted", compacted_rows);
    let totals = machines.run(&["run", "SELECT * FROM totals ORDER BY day", "--format", "csv"]);
    assert_eq!(totals.succeeded().stdout, "day,total\n0,2550\n1,2500\n");
    assert_eq!(machines.run(&["table", "list", "--json"]).json().as_array().unwrap().len(), 3);

    let jobs = || machines.run(&["job", "list", "--json"]).json().as_array().unwrap().len();
    let before = jobs();
    machines.run(&["run", DAYS, "--save", "totals", "--request-id", "totals"]).succeeded();
    assert_eq!(jobs(), before, "a retry ran again");
}

fn check_outputs(machines: &Machines) {
    let path = |output: &str| machines.path(&format!("outputs/{output}"));
    let read = |output: &str| {
        let table = format!("t={}", path(output));
        let query = ["run", "SELECT day, total FROM t ORDER BY day", "--table", &table, "--format", "csv"];
        machines.run(&query).succeeded().stdout
    };
    assert_eq!(read("plain"), "day,total\n0,2550\n1,2500\n");
    let retry = ["run", DAYS, "--output", &path("delta"), "--partition-by", "day", "--request-id", "delta"];
    machines.run(&retry).ended_with(0, "nothing is written again");
    for (output, format, day_1) in [("days", "parquet", 1), ("delta", "delta", 2500)] {
        assert_eq!(read(output), format!("day,total\n0,2550\n1,{day_1}\n"));
        let day_0 = "SELECT n % 2 AS day, sum(n) AS total FROM numbers WHERE n = 2 GROUP BY day";
        let write = ["run", day_0, "--output", &path(output), "--output-format", format];
        machines.run(&[&write[..], &["--partition-by", "day", "--replace-partitions"]].concat()).succeeded();
        assert_eq!(read(output), format!("day,total\n0,2\n1,{day_1}\n"));
    }
}

#[test]
fn what_release_0_2_0_stored_opens_whole() {
    check_release(10);
}

#[test]
fn what_release_0_2_1_stored_opens_whole() {
    check_release(11);
}

#[test]
fn what_release_0_3_0_stored_opens_whole() {
    check_release(12);
}

#[test]
fn what_release_0_3_1_stored_opens_whole() {
    check_release(13);
}

#[test]
fn what_release_0_4_0_stored_opens_whole() {
    check_release(14);
}
