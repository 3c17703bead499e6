//! Tests that whatever a task does, only its own job is affected.
//!
//! The queries call `misbehave()`, which exists only in test builds.

#[path = "../common/mod.rs"]
mod common;

use std::collections::BTreeSet;
use std::fs;

use common::{
    Cluster, ROUTES, Running, Signal, check_workers, descendants, duckdb, eventually, is_alive, signal,
};
use tidewater_sys::process::cpu_time;

/// Writes a table of many splits, of which only one has the bad row.
fn table_with_one_bad_row(cluster: &Cluster, how: &str) -> String {
    let path = cluster.path(&format!("{}.parquet", how.replace(' ', "-")));
    let rows =
        format!("SELECT i % 10 AS k, if(i = 1234567, '{how}', 'behave') AS how FROM range(2000000) t(i)");
    duckdb(&format!("COPY ({rows}) TO '{path}' (ROW_GROUP_SIZE 100000)"));
    format!("t={path}")
}

/// The planner evaluates a sample of the input in the client, so the function is called after the aggregation.
fn start_bad_query(cluster: &Cluster, how: &str, route: &[&str]) -> Running {
    let sql = "SELECT k, misbehave(max(CASE WHEN how <> 'behave' THEN how END)) FROM t GROUP BY k";
    cluster.spawn(&[&["run", sql, "--table", &table_with_one_bad_row(cluster, how)], route].concat())
}

#[track_caller]
fn check_good_query(cluster: &Cluster) {
    let path = cluster.path("good.csv");
    fs::write(&path, "a\n1\n2\n3\n").unwrap();
    let run = ["run", "SELECT sum(a) AS s FROM t", "--table", &format!("t={path}"), "--format", "csv"];
    for route in ROUTES {
        assert_eq!(cluster.run(&[&run, route].concat()).succeeded().ran_once().stdout, "s\n6\n");
    }
}

fn worker_pids(cluster: &Cluster) -> BTreeSet<u32> {
    cluster.workers().iter().map(|worker| worker.pid.expect("a running worker")).collect()
}

/// Waits until the only worker has started the job's last stage, and returns its executor and the job's id.
fn await_last_stage(cluster: &Cluster) -> (u32, String) {
    let job = eventually("the last stage to start", || {
        let jobs = cluster.run_json(&["job", "list"]);
        let id = jobs.as_array()?.iter().find(|job| job["state"] == "running")?["id"].as_str()?.to_owned();
        (cluster.run_json(&["job", "show", &id])["stages"].as_array()?.last()?["running"] != 0).then_some(id)
    });
    let worker = cluster.leader().pid.unwrap();
    (eventually("an executor", || descendants(worker).pop()), job)
}

#[test]
fn a_task_that_crashes_fails_its_job_and_no_other() {
    let cluster = Cluster::start(3);
    let pids = worker_pids(&cluster);
    let causes = [
        ("panic", "misbehave() was asked to panic"),
        ("abort", "SIGABRT"),
        ("exit", "exit status: 0"),
        ("recurse", "stack overflow"),
        ("allocate at once", "of memory that a task may use"),
        ("allocate fallibly", "of memory that a task may use"),
        ("allocate gradually", "of memory that a task may use"),
        ("allocate then touch", "of memory that a task may use"),
    ];
    let healthy = table_with_one_bad_row(&cluster, "nothing");
    for (route, (how, cause)) in ROUTES.into_iter().flat_map(|route| causes.map(|it| (route, it))) {
        let sql = "SELECT count(DISTINCT k) AS n, count(*) AS rows FROM t";
        let bad = start_bad_query(&cluster, how, route);
        let good = cluster.spawn(&[&["run", sql, "--table", &healthy, "--format", "csv"], route].concat());
        bad.wait().ended_with(1, cause).ran_once();
        assert_eq!(good.wait().succeeded().ran_once().stdout, "n,rows\n10,2000000\n");
        assert_eq!(worker_pids(&cluster), pids, "after {how}");
        check_workers(&cluster);
    }
}

/// With four cores most of the memory belongs to the other slots, and with one it belongs to the runs.
#[test]
fn a_task_that_needs_more_than_its_share_gets_the_whole_workers_memory() {
    for cores in ["4", "1"] {
        let cluster =
            Cluster::with_options(&["--workers", "1", "--cores", cores, "--memory", "256MiB"], Vec::new());
        let healthy = table_with_one_bad_row(&cluster, "nothing");
        let sql = "SELECT count(DISTINCT k) AS n, count(*) AS rows FROM t";
        let cases = [("allocate 150 MiB", 0), ("allocate gradually", 1)];
        for (route, (how, exit_code)) in ROUTES.into_iter().flat_map(|route| cases.map(|it| (route, it))) {
            let greedy = start_bad_query(&cluster, how, route);
            let good =
                cluster.spawn(&[&["run", sql, "--table", &healthy, "--format", "csv"], route].concat());
            greedy.wait().ended_with(exit_code, "").ran_once();
            assert_eq!(good.wait().succeeded().ran_once().stdout, "n,rows\n10,2000000\n");
        }
        let peak = cluster.leader().peak_rss_bytes.unwrap();
        assert!((150 << 20..=256 << 20).contains(&peak), "{peak} bytes with {cores} cores");
    }
}

/// Returns the size of most mappings of a process's code. The pieces at the ends of a file may have other sizes.
fn code_piece_bytes(pid: u32) -> Option<u64> {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).ok()?;
    let ranges = maps.lines().filter_map(|line| line.split_once(" r-xp ")?.0.split_once('-'));
    let address = |digits| u64::from_str_radix(digits, 16).unwrap();
    let mut sizes: Vec<_> = ranges.map(|(start, end)| address(end) - address(start)).collect();
    sizes.sort_unstable();
    sizes.get(sizes.len() * 9 / 10).copied()
}

/// Whether the program's code is registered with `userfaultfd`, and uses no huge pages.
fn is_code_registered(pid: u32) -> Option<bool> {
    let mappings = fs::read_to_string(format!("/proc/{pid}/smaps")).ok()?;
    let flags = mappings.split_once(" r-xp ")?.1.lines().find_map(|line| line.strip_prefix("VmFlags:"))?;
    Some(flags.contains(" uw") && flags.contains(" nh"))
}

/// Calls `check` with what `inspect` finds in a small worker, and in its executor.
fn check_small_workers<T>(inspect: impl Fn(u32) -> Option<T>, check: impl Fn(T)) {
    for memory in ["48MiB", "64MiB"] {
        let cluster = Cluster::with_memory(1, memory);
        let worker = cluster.leader().pid.unwrap();
        check(eventually("an idle executor", || {
            check_good_query(&cluster);
            inspect(descendants(worker).pop()?)
        }));
        check(inspect(worker).unwrap());
    }
}

#[test]
fn a_small_worker_and_its_executor_map_single_pages_of_code_where_the_kernel_allows_it() {
    tidewater_sys::process::limit_fault_around();
    let is_allowed = tidewater_sys::process::maps_single_pages();
    check_small_workers(is_code_registered, |is_registered| assert_eq!(is_registered, is_allowed));
}

/// A page fault maps at most one mapping. See `journal/bugs/no-margin-for-code.md`.
#[test]
fn without_userfaultfd_a_small_worker_and_its_executor_map_their_code_in_pieces_of_32_kib() {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
    let rules = [(libc::SYS_userfaultfd, Vec::new())].into();
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    let filter =
        SeccompFilter::new(rules, SeccompAction::Allow, refusal, std::env::consts::ARCH.try_into().unwrap());
    // The filter applies to this thread, and to the processes that it starts.
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    check_small_workers(code_piece_bytes, |bytes| assert_eq!(bytes, 32 << 10));
}

#[test]
fn a_task_that_crashes_on_the_only_worker_fails_its_job() {
    let cluster = Cluster::start(1);
    for route in ROUTES {
        start_bad_query(&cluster, "panic", route)
            .wait()
            .ended_with(1, "misbehave() was asked to panic")
            .ran_once();
        check_good_query(&cluster);
    }
}

#[test]
fn a_task_that_loops_for_ever_fails_its_job() {
    let cluster = Cluster::start(1);
    let pids = worker_pids(&cluster);
    for route in ROUTES {
        start_bad_query(&cluster, "loop", route)
            .wait()
            .ended_with(1, "without finishing one batch")
            .ran_once();
        check_good_query(&cluster);
    }
    assert_eq!(worker_pids(&cluster), pids);
}

/// A sleeping task uses no processor time, so nothing but the cancellation can end it within the test.
#[test]
fn cancelling_a_task_that_never_returns_frees_its_slot() {
    let cluster = Cluster::start(1);
    for (route, how) in ROUTES.into_iter().flat_map(|route| [(route, "loop"), (route, "sleep")]) {
        let bad = start_bad_query(&cluster, how, route);
        let (executor, job) = await_last_stage(&cluster);
        cluster.run(&["job", "cancel", &job]).succeeded();
        bad.wait().ended_with(1, "cancelled").ran_once();
        eventually("the executor to end", || (!is_alive(executor)).then_some(()));
        check_good_query(&cluster);
    }
}

#[test]
fn an_executor_ends_with_its_worker() {
    let cluster = Cluster::start(1);
    let _bad = start_bad_query(&cluster, "sleep", &[]);
    let (executor, _) = await_last_stage(&cluster);
    cluster.leader().kill();
    eventually("the executor to end", || (!is_alive(executor)).then_some(()));
}

#[test]
fn executors_that_are_killed_from_outside_cost_only_a_retry() {
    ROUTES.into_iter().for_each(kill_executors);
}

fn kill_executors(flags: &[&str]) {
    let cluster = Cluster::start(3);
    let pids = worker_pids(&cluster);
    let path = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT i % 7 AS k, i // 2 AS v FROM range(20000000) t(i)) TO '{path}'"));
    let sql = "SELECT count(DISTINCT v) AS n, sum(k) AS s FROM t";
    let job =
        cluster.spawn(&[&["run", sql, "--table", &format!("t={path}"), "--format", "csv"], flags].concat());
    for &worker in &pids {
        signal(eventually("an executor", || descendants(worker).pop()), Signal::KILL);
    }
    assert_eq!(job.wait().succeeded().ran_once().stdout, "n,s\n10000000,59999997\n");
    assert_eq!(worker_pids(&cluster), pids);
}

/// Saves a table in the cluster, and returns the `--table` argument for the same rows in a file.
fn tables_that_loop(cluster: &Cluster) -> String {
    let path = cluster.path("loop.csv");
    fs::write(&path, "a,how\n1,loop\n").unwrap();
    let table = format!("t={path}");
    cluster.run(&["run", "SELECT DISTINCT a, how FROM t", "--table", &table, "--save", "saved"]).succeeded();
    table
}

const ENDLESS_PLANNING: [&str; 4] = [
    "SELECT count(*) FROM t WHERE a < levenshtein(repeat('a', 500000), repeat('b', 500000))",
    "SELECT count(*) FROM saved WHERE a < misbehave('loop')",
    "SELECT sum(misbehave(how)) FROM t",
    "SELECT sum(misbehave(how)) FROM saved",
];

#[test]
fn planning_that_never_ends_times_out() {
    let cluster = Cluster::start(3);
    let table = tables_that_loop(&cluster);
    for sql in ENDLESS_PLANNING {
        let arguments = ["run", sql, "--table", &table, "--planning-timeout", "2s"];
        cluster.run(&arguments).ended_with(3, "planning timed out after 2s");
        let repeatable = [&arguments[..], &["--request-id", "endless"]].concat();
        cluster.run(&repeatable).ended_with(3, "planning timed out after 2s");
    }
}

#[test]
fn planning_stops_when_its_client_is_interrupted_or_killed() {
    let cluster = Cluster::start(3);
    let table = tables_that_loop(&cluster);
    for sql in ENDLESS_PLANNING {
        for sent in [Signal::INT, Signal::KILL] {
            let client = cluster.spawn(&["run", sql, "--table", &table, "--planning-timeout", "1h"]);
            let planner = eventually("a planner to spin", || {
                let is_spinning = |pid: &u32| cpu_time(*pid).is_ok_and(|used| used.as_millis() > 500);
                descendants(client.pid()).into_iter().find(is_spinning)
            });
            signal(client.pid(), sent);
            eventually("the planner to end", || (!is_alive(planner)).then_some(()));
            if sent == Signal::INT {
                client.wait().ended_with(1, "cancelled by Ctrl-C");
            }
        }
    }
}

#[test]
fn a_crash_in_planning_is_reported() {
    let cluster = Cluster::start(1);
    let table = table_with_one_bad_row(&cluster, "nothing");
    for (how, cause) in [("panic", "misbehave() was asked to panic"), ("abort", "SIGABRT")] {
        let sql = format!("SELECT count(*) FROM t WHERE k < misbehave('{how}')");
        cluster.run(&["run", &sql, "--table", &table]).ended_with(1, cause);
    }
}
