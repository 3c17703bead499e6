//! `tidewater recover` after the permanent loss of a majority, and the warnings that come before it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tidewater_client::Client;

use crate::common::{Cluster, Machines, Outcome, Running, Signal, command, duckdb, eventually, tidewater};
use crate::logs::IN_FIRST_RECORD;
use crate::{contents, flip};

const WARNING: &str = "cannot survive the loss of one machine";
/// A replica starts with one page of checksums.
const FIRST_DATA_PAGE: usize = 4096;

fn recover(machines: &Machines, workers: &[usize], output: &str) -> Outcome {
    recover_with(machines, workers, output, &[])
}

fn stopped_now() -> String {
    format!("--stopped-since={}", humantime::format_rfc3339(SystemTime::now()))
}

/// Runs `recover` on these workers' folders, and checks that it leaves them as they were.
fn recover_with(machines: &Machines, workers: &[usize], output: &str, options: &[&str]) -> Outcome {
    let folders = || workers.iter().map(|&worker| contents(machines.data(worker))).collect::<Vec<_>>();
    let before = folders();
    let mut recover =
        command(&["recover", "--json", "--not-rolled-back", "--output", &machines.path(output)]);
    for &worker in workers {
        recover.arg("--data").arg(machines.data(worker));
    }
    let outcome = Running::start(recover.args(options)).wait();
    assert!(folders() == before, "a data folder was changed");
    outcome
}

/// Returns the greatest `n` in a recovered table, after checking that it holds each number from 1 to that
/// once.
#[track_caller]
fn rows_in(folder: &str) -> u64 {
    let facts =
        duckdb(&format!("SELECT count(*), count(DISTINCT n), coalesce(max(n), 0) FROM '{folder}/*.parquet'"));
    let facts: Vec<u64> = facts[0].split(',').map(|number| number.parse().unwrap()).collect();
    assert!(facts.iter().all(|&fact| fact == facts[0]), "{facts:?}");
    facts[0]
}

fn save(machines: &Machines, table: &str, rows: u64) -> Outcome {
    let input = format!("t={}", machines.numbers(rows));
    machines.run(&[
        "run",
        "SELECT n FROM t GROUP BY n",
        "--table",
        &input,
        "--save",
        table,
        "--leader-timeout",
        "8s",
    ])
}

fn stop_all(machines: &mut Machines) {
    (0..machines.addresses.len()).for_each(|worker| machines.kill(worker));
}

fn copies_of(machines: &Machines, worker: usize) -> Vec<PathBuf> {
    let folder = machines.data(worker).join("files");
    contents(&folder).into_keys().map(|name| folder.join(name)).collect()
}

/// Kills every process as soon as the last save is confirmed, and then recovers from each side alone.
fn check_either_side(labels: &[&str], sides: [&[usize]; 2]) {
    for ends_with_upload in [false, true] {
        let mut machines = Machines::start(labels);
        machines.put("kept", 100);
        machines.put("dropped", 5);
        machines.put("replaced", 7);
        machines.run(&["table", "drop", "dropped"]).succeeded();
        let nothing = "SELECT n FROM kept WHERE n < 0 GROUP BY n";
        machines.run(&["run", nothing, "--save", "empty"]).succeeded();
        let last =
            if ends_with_upload { machines.put("replaced", 5000) } else { save(&machines, "replaced", 5000) };
        stop_all(&mut machines);
        last.ended_with(0, WARNING);

        for (side, output) in sides.into_iter().zip(["first", "second"]) {
            let report = recover(&machines, side, output).json();
            assert_eq!(report["has_every_confirmed_save"], true, "{report:#}");
            let tables = report["tables"].as_array().unwrap().iter();
            let found = tables
                .map(|table| (table["name"].as_str().unwrap(), rows_in(table["path"].as_str().unwrap())));
            assert_eq!(found.collect::<Vec<_>>(), [("empty", 0), ("kept", 100), ("replaced", 5000)]);
        }
        let successor = Machines::start(&["c"]);
        successor.run(&["table", "put", "replaced", &machines.path("second/tables/replaced")]).succeeded();
        successor.check_rows("replaced", 5000);
    }
}

#[test]
fn either_of_two_workers_has_every_confirmed_save() {
    check_either_side(&["a", "b"], [&[0], &[1]]);
}

#[test]
fn either_machine_of_three_workers_has_every_confirmed_save() {
    check_either_side(&["a", "a", "b"], [&[0, 1], &[2]]);
    check_either_side(&["b", "a", "a"], [&[0], &[1, 2]]);
}

/// The two `a` workers commit by themselves, while `b` answers replica checks and stores files but lags in
/// its log.
#[test]
fn a_save_is_not_confirmed_while_its_log_entry_is_on_one_machine() {
    for is_upload in [false, true] {
        let mut machines = Machines::start(&["a", "a", "b"]);
        machines.put("t", 10);
        machines.restart_with_slow_log(2);
        machines.await_ready(2);
        machines.await_all_up();
        if is_upload {
            machines.put("t", 20)
        } else {
            save(&machines, "t", 20).succeeded()
        };
        stop_all(&mut machines);
        recover(&machines, &[2], "out").succeeded();
        assert_eq!(rows_in(&machines.path("out/tables/t")), 20);
    }
}

#[test]
fn a_folder_that_may_have_missed_a_save_gives_only_unconfirmed_tables() {
    let mut machines = Machines::start(&["a", "b", "c", "d"]);
    machines.put("t", 10);
    let has_table = |report: &str| !serde_json::from_str::<Value>(report).unwrap()["tables"][0].is_null();
    let data = machines.data(3);
    eventually("the first save to reach the last log", || {
        let words =
            ["recover", "--json", "--data", data.to_str().unwrap(), "--output", &machines.path("probe")];
        has_table(&tidewater(&words).stdout).then_some(())
    });
    machines.kill(3);
    machines.put("t", 20);
    stop_all(&mut machines);
    let stale = recover(&machines, &[3], "out").ended_with(1, "all are under unconfirmed/");
    assert!(has_table(&stale.stdout) && !stale.stdout.contains("\"committed\": true"));
    assert!(contents(machines.path("out/tables")).is_empty());
    // Two of four logs meet every majority.
    recover(&machines, &[0, 3], "out").ended_with(0, "Every confirmed save");
    assert_eq!(rows_in(&machines.path("out/tables/t")), 20);
}

/// Only the leader knows of a commit until its followers have written their next entry.
#[test]
fn a_confirmed_save_is_recovered_without_any_one_of_three_machines() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    machines.put("t", 10);
    let status = machines.run(&["cluster", "status", "--json"]).json();
    let is_follower = |worker: &usize| {
        let mut workers = status["workers"].as_array().unwrap().iter();
        workers.any(|it| it["address"] == machines.addresses[*worker] && it["leader"] == false)
    };
    for follower in Vec::from_iter((0..3).filter(is_follower)) {
        machines.restart_with_slow_log(follower);
        machines.await_ready(follower);
        machines.await_all_up();
    }
    save(&machines, "t", 20).succeeded();
    stop_all(&mut machines);
    for (survivors, output) in [([0, 1], "ab"), ([0, 2], "ac"), ([1, 2], "bc")] {
        assert_eq!(recover(&machines, &survivors, output).json()["has_every_confirmed_save"], true);
        assert_eq!(rows_in(&machines.path(&format!("{output}/tables/t"))), 20);
    }
}

#[test]
fn damage_to_one_folder_does_not_keep_the_others_from_being_used() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    machines.put("t", 10);
    stop_all(&mut machines);
    let check = |workers: &[usize], output: &str, words: &str| {
        recover(&machines, workers, output).ended_with(0, words);
        assert_eq!(rows_in(&machines.path(&format!("{output}/tables/t"))), 10);
    };
    for worker in 0..3 {
        let folder = machines.data(worker).join("log");
        let mark = contents(&folder).into_keys().find(|name| name.to_string_lossy().starts_with("format-"));
        fs::remove_file(folder.join(mark.unwrap())).unwrap();
    }
    check(&[0, 1, 2], "unmarked", "Every confirmed save");

    let log = machines.data(0).join("log/log");
    fs::write(log.with_file_name("format-1"), "").unwrap();
    check(&[0, 1, 2], "other-format", "another format");

    // Reading a folder as a file fails for any user, as a bad sector would.
    fs::remove_file(log.with_file_name("format-1")).unwrap();
    fs::remove_file(&log).unwrap();
    fs::create_dir(&log).unwrap();
    check(&[0, 1, 2], "unreadable", "log/log could not be read");

    fs::remove_dir_all(machines.data(0)).unwrap();
    fs::create_dir(machines.data(0)).unwrap();
    check(&[0, 1, 2], "emptied", "has no log");
}

#[test]
fn a_save_that_cannot_reach_a_second_machine_has_an_unknown_outcome_until_it_can() {
    let machines = Machines::start(&["a", "a", "b"]);
    let input = format!("t={}", machines.numbers(10));
    let run = ["run", "SELECT n FROM t GROUP BY n", "--table", &input, "--save", "t", "--detach"];
    let job = machines.run(&run).succeeded().stdout;
    let show = || machines.run(&["job", "show", job.trim(), "--json"]).json();
    eventually("the job's end", || (show()["state"] == "succeeded").then_some(()));
    machines.signal(2, Signal::STOP);
    // Other changes are still committed, by the two `a` workers.
    machines.run(&["table", "drop", "other"]).ended_with(2, "no table");
    machines
        .run(&["job", "wait", job.trim(), "--leader-timeout", "5s"])
        .ended_with(4, "not confirmed as saved");
    machines.signal(2, Signal::CONT);
    machines.run(&["job", "wait", job.trim()]).ended_with(0, WARNING);
}

/// Each client replaces its own table with ever longer ones, until every worker is killed.
#[test]
fn saves_under_load_are_recovered_from_either_machine() {
    const CLIENTS: u64 = 4;
    let mut machines = Machines::start(&["a", "a", "b"]);
    let confirmed = [const { AtomicU64::new(0) }; CLIENTS as usize];
    thread::scope(|scope| {
        for (client, confirmed) in (0..).zip(&confirmed) {
            let machines = &machines;
            scope.spawn(move || {
                for rows in (1000 + client..).step_by(CLIENTS as usize) {
                    if save(machines, &format!("t{client}"), rows).code != Some(0) {
                        break;
                    }
                    confirmed.store(rows, Ordering::SeqCst);
                }
            });
        }
        let has_saved_often = |rows: &AtomicU64| rows.load(Ordering::SeqCst) > 1000 + 10 * CLIENTS;
        eventually("ten saves by each client", || confirmed.iter().all(has_saved_often).then_some(()));
        [2, 0, 1].into_iter().for_each(|worker| machines.signal(worker, Signal::KILL));
    });
    stop_all(&mut machines);
    for (side, output) in [(&[0, 1][..], "a"), (&[2], "b")] {
        recover(&machines, side, output).succeeded();
        for (client, confirmed) in confirmed.iter().enumerate() {
            let confirmed = confirmed.load(Ordering::SeqCst);
            let rows = rows_in(&machines.path(&format!("{output}/tables/t{client}")));
            assert!(
                [confirmed, confirmed + CLIENTS].contains(&rows),
                "{rows} after {confirmed} was confirmed"
            );
        }
    }
}

#[test]
fn folders_on_separate_machines_add_up_in_any_order() {
    let mut machines = Machines::start(&["a", "b", "c", "d", "e"]);
    let scans = ["scans", "save", "scans", "--rows", "200000", "--rows-per-file", "10000"];
    machines.run(&scans).succeeded();
    machines.run(&["table", "get", "scans", &machines.path("expected")]).succeeded();
    // This adds a later entry, so that a majority has recorded the commit of the first.
    machines.run(&["table", "drop", "other"]).ended_with(2, "no table");
    stop_all(&mut machines);
    // Each of three survivors is left with a different third of the files.
    let all: Vec<_> = (0..5).flat_map(|worker| contents(machines.data(worker).join("files"))).collect();
    let all: std::collections::BTreeMap<_, _> = all.into_iter().collect();
    (0..3).flat_map(|worker| copies_of(&machines, worker)).for_each(|copy| fs::remove_file(copy).unwrap());
    for (position, (name, bytes)) in all.iter().enumerate() {
        fs::write(machines.data(position % 3).join("files").join(name), bytes).unwrap();
    }

    let stopped = stopped_now();
    for worker in 0..3 {
        let outcome = recover(&machines, &[worker], &format!("out-{worker}"));
        assert!(!PathBuf::from(machines.path(&format!("out-{worker}/tables/scans"))).exists(), "{outcome:?}");
        let from = machines.path(&format!("out-{worker}/."));
        assert!(Command::new("cp").args(["-r", &from, &machines.path("merged")]).status().unwrap().success());
    }
    // One file is damaged in transit.
    let collected = contents(machines.path("out-0/files")).into_keys().next().unwrap();
    flip(&PathBuf::from(machines.path("merged/files")).join(collected), |length| length / 2);
    recover_with(&machines, &[], "merged", &[&stopped]).ended_with(1, "table scans lacks 1 of");
    // The two missing workers are no majority of five.
    assert_eq!(recover_with(&machines, &[0], "merged", &[&stopped]).json()["has_every_confirmed_save"], true);
    recover_with(&machines, &[], "merged", &[&stopped]).succeeded();
    assert!(
        contents(machines.path("merged/tables/scans"))
            .into_values()
            .eq(contents(machines.path("expected")).into_values())
    );
}

#[test]
fn corrupt_pages_are_taken_from_another_copy_or_reported() {
    let mut machines = Machines::start(&["a", "b"]);
    // The rows are shuffled, so that the file takes many pages.
    let input = machines.path("shuffled.parquet");
    duckdb(&format!("COPY (SELECT n FROM range(1, 100001) AS t(n) ORDER BY hash(n)) TO '{input}'"));
    machines.run(&["table", "put", "t", &input]).succeeded();
    stop_all(&mut machines);
    flip(&copies_of(&machines, 0)[0], |_| FIRST_DATA_PAGE);
    flip(&copies_of(&machines, 1)[0], |_| 2 * FIRST_DATA_PAGE);
    recover(&machines, &[0], "out")
        .ended_with(1, "fails its checksum")
        .ended_with(1, "table t lacks 1 of its 1");
    assert!(contents(machines.path("out/tables")).is_empty());
    recover(&machines, &[0, 1], "out").succeeded();
    assert_eq!(rows_in(&machines.path("out/tables/t")), 100_000);
}

#[test]
fn the_newest_log_wins_and_a_stale_one_alone_is_not_passed_off_as_current() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    let commit_more =
        |machines: &Machines| machines.run(&["table", "drop", "other"]).ended_with(2, "no table");
    machines.put("t", 10);
    commit_more(&machines);
    machines.restart(2);
    machines.await_ready(2);
    commit_more(&machines);
    machines.kill(2);
    machines.put("t", 20);
    commit_more(&machines);
    stop_all(&mut machines);
    let stopped = stopped_now();
    recover(&machines, &[2], "out").ended_with(1, "may have been saved, replaced or dropped");
    assert_eq!(rows_in(&machines.path("out/unconfirmed/t")), 10);
    recover(&machines, &[0], "out").ended_with(1, "--stopped-since");
    recover_with(&machines, &[0], "out", &[&stopped_now()]).ended_with(1, "must be collected again");
    recover_with(&machines, &[0], "out", &["--stopped-since=2027-01-09T06:00:00"]).ended_with(2, "offset");
    assert_eq!(recover_with(&machines, &[0], "out", &[&stopped]).json()["has_every_confirmed_save"], true);
    assert_eq!(rows_in(&machines.path("out/tables/t")), 20);
}

#[test]
fn a_version_whose_commit_no_log_records_is_kept_apart() {
    let mut machines = Machines::start(&["a"]);
    machines.put("t", 10);
    // No client waits for this job, so no entry follows the one that publishes its table.
    let run = ["run", "SELECT n FROM t WHERE n <= 5 GROUP BY n", "--save", "u", "--detach"];
    let job = machines.run(&run).succeeded().stdout;
    let show = || machines.run(&["job", "show", job.trim(), "--json"]).json();
    eventually("the job's end", || (show()["state"] == "succeeded").then_some(()));
    stop_all(&mut machines);
    recover(&machines, &[0], "out").ended_with(0, "no log says whether it was committed");
    assert_eq!(rows_in(&machines.path("out/tables/t")), 10);
    assert_eq!(rows_in(&machines.path("out/unconfirmed/u")), 5);
    assert!(!PathBuf::from(machines.path("out/tables/u")).exists());
}

#[test]
fn an_insert_whose_commit_no_log_records_is_kept_apart() {
    let mut machines = Machines::start(&["a"]);
    machines.put("t", 10);
    let run = ["run", "INSERT INTO t SELECT n + 10 FROM t GROUP BY 1", "--detach"];
    let job = machines.run(&run).succeeded().stdout;
    let show = || machines.run(&["job", "show", job.trim(), "--json"]).json();
    eventually("the job's end", || (show()["state"] == "succeeded").then_some(()));
    stop_all(&mut machines);
    recover(&machines, &[0], "out").ended_with(0, "no log says whether it was committed");
    assert_eq!(rows_in(&machines.path("out/tables/t")), 10);
    assert_eq!(rows_in(&machines.path("out/unconfirmed/t")), 20);
}

#[test]
fn a_log_that_was_damaged_counts_as_intact_once_its_worker_has_caught_up() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    (0..4).for_each(|table| _ = machines.put(&format!("t{table}"), 10));
    stop_all(&mut machines);
    flip(&machines.data(0).join("log/log"), |length| length * 3 / 4);
    machines.restart(0);
    let has_quarantined = || {
        let mut entries = fs::read_dir(machines.data(0).join("quarantine")).ok()?;
        entries.find(|entry| entry.as_ref().unwrap().file_name().to_str().unwrap().starts_with("log-"))
    };
    eventually("the quarantine", has_quarantined).unwrap();
    machines.kill(0);
    recover(&machines, &[0, 1], "behind").ended_with(1, "a log is damaged");

    (0..3).for_each(|worker| machines.restart(worker));
    machines.await_all_up();
    // This save can be confirmed only if the first worker votes again, and has fsynced its log since.
    machines.kill(2);
    save(&machines, "u", 5).succeeded();
    stop_all(&mut machines);
    assert_eq!(recover(&machines, &[0, 1], "healed").succeeded().json()["has_every_confirmed_save"], true);
}

#[test]
fn the_files_of_an_insert_are_accounted_for_after_the_cluster_has_forgotten_it() {
    let mut machines = Machines::start(&["a"]);
    machines.run(&["run", "CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (1)"]).succeeded();
    // The catalog remembers the outcomes of 4,096 changes, even of those that found no table.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(machines.addresses.clone(), Duration::from_secs(60), None);
        for _ in 0..130 {
            futures::future::join_all((0..32).map(|_| client.drop_table("absent"))).await;
        }
    });
    stop_all(&mut machines);
    assert_eq!(recover(&machines, &[0], "out").succeeded().json()["unlisted"], json!([]));
}

/// Returns the copy of a damaged log that a worker has put in quarantine, once there is one.
fn await_quarantined_log(machines: &Machines, worker: usize) -> PathBuf {
    eventually("the quarantine", || {
        let entries = fs::read_dir(machines.data(worker).join("quarantine")).ok()?;
        let mut paths = entries.map(|entry| entry.unwrap().path());
        paths.find(|path| path.file_name().unwrap().to_str().unwrap().starts_with("log-"))
    })
}

/// A log starts with a watermark of 16 bytes, and a record with its length and checksum.
fn end_of_first_record(log: &[u8]) -> usize {
    32 + u64::from_le_bytes(log[16..24].try_into().unwrap()) as usize
}

#[test]
fn the_log_of_a_worker_that_rejoined_under_a_new_id_counts_as_intact() {
    // The first leaves no state. The second leaves the founder's first record, which names no other worker.
    let offsets: [fn(&[u8]) -> usize; 2] = [|_| IN_FIRST_RECORD, end_of_first_record];
    for offset in offsets {
        let mut machines = Machines::start(&["a", "b", "c"]);
        machines.put("t", 10);
        machines.kill(0);
        let log = machines.data(0).join("log/log");
        let offset = offset(&fs::read(&log).unwrap());
        flip(&log, |_| offset);
        machines.restart(0);
        machines.await_ready(0);
        machines.await_all_up();
        machines.kill(2);
        save(&machines, "u", 5).succeeded();
        stop_all(&mut machines);
        let report = recover(&machines, &[0, 1], "rejoined").succeeded().json();
        assert_eq!(report["has_every_confirmed_save"], true);
        assert_eq!(rows_in(&machines.path("rejoined/tables/u")), 5);
    }
}

#[test]
fn a_log_that_is_behind_is_not_trusted_because_its_quarantined_copy_has_become_unreadable() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    (0..4).for_each(|table| _ = machines.put(&format!("t{table}"), 10));
    stop_all(&mut machines);
    flip(&machines.data(0).join("log/log"), |length| length * 3 / 4);
    machines.restart(0);
    let quarantined = await_quarantined_log(&machines, 0);
    let damaged = fs::read(&quarantined).unwrap();
    let log = machines.data(0).join("log/log");
    eventually("the log to be cut", || (fs::read(&log).unwrap() != damaged).then_some(()));
    machines.kill(0);
    flip(&quarantined, |_| IN_FIRST_RECORD);
    recover(&machines, &[0, 1], "behind").ended_with(1, "a log is damaged");
}

#[test]
fn a_lone_workers_tables_outlast_its_log() {
    let mut machines = Machines::start(&["a"]);
    machines.put("t", 10);
    stop_all(&mut machines);
    let log = machines.data(0).join("log/log");
    flip(&log, |_| IN_FIRST_RECORD);
    let outcome = recover(&machines, &[0], "nameless").ended_with(1, "no log could be read");
    let report: Value = serde_json::from_str(&outcome.stdout).unwrap();
    assert_eq!(rows_in(report["unlisted"][0]["path"].as_str().unwrap()), 10);
}

#[test]
fn recovery_refuses_mixed_clusters_and_writes_only_to_its_own_folder() {
    let mut machines = Machines::start(&["a"]);
    let others = Machines::start(&["a"]);
    machines.put("t", 10);
    stop_all(&mut machines);
    recover(&machines, &[0], "data-0/out").ended_with(2, "inside the data folder");
    fs::create_dir(machines.path("mine")).unwrap();
    fs::write(machines.path("mine/notes"), "precious").unwrap();
    recover(&machines, &[0], "mine").ended_with(2, "is not empty");

    recover(&machines, &[0], "out").succeeded();
    let (other, output) = (others.path("data-0"), machines.path("out"));
    tidewater(&["recover", "--data", &other, "--output", &output]).ended_with(2, "one cluster at a time");
    tidewater(&["recover", "--data", &machines.path("mine"), "--output", &output])
        .ended_with(2, "has no log");
    fs::write(machines.path("out/tables/t/notes"), "precious").unwrap();
    let before = contents(&output);
    recover(&machines, &[0], "out").ended_with(1, "move it away");
    assert!(contents(&output) == before);
}

#[test]
fn a_cluster_that_one_machine_could_stop_says_so() {
    let mut machines = Machines::start(&["a", "a", "b"]);
    machines
        .run(&["cluster", "status"])
        .ended_with(0, "without the failure domain \"a\", 1 of 3 workers would be left");
    save(&machines, "t", 10).ended_with(0, WARNING);
    assert!(machines.stop(2).stderr.contains(WARNING));

    let local = Cluster::start(2);
    local.run(&["cluster", "up"]).ended_with(0, WARNING);
    assert!(local.run_json(&["cluster", "status"])["warnings"][0].as_str().unwrap().contains(WARNING));
    let local = Cluster::start(3);
    let up = local.run(&["cluster", "up"]).succeeded();
    let stored = local.run(&["table", "put", "t", &machines.numbers(10)]).succeeded();
    assert!(!up.stderr.contains(WARNING) && !stored.stderr.contains(WARNING));
    assert_eq!(local.run_json(&["cluster", "status"])["warnings"], json!([]));
}
