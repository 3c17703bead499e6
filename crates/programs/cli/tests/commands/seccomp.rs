//! Workers under seccomp filters, as container runtimes install them.

use std::{fs, thread};

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use crate::common::{Cluster, duckdb};

/// Starts a cluster in whose processes one system call fails with EPERM.
fn start_without(syscall: i64, workers: usize) -> Cluster {
    // A filter belongs to the thread that installs it, and to the processes that this thread starts.
    let start = move || {
        let rules = [(syscall, Vec::new())].into();
        let denial = SeccompAction::Errno(libc::EPERM as u32);
        let architecture = std::env::consts::ARCH.try_into().unwrap();
        let filter = SeccompFilter::new(rules, SeccompAction::Allow, denial, architecture).unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        Cluster::start(workers)
    };
    thread::spawn(start).join().unwrap()
}

#[test]
fn workers_that_are_denied_io_uring_finish_a_job_that_spills_and_log_it_once() {
    const WORKERS: usize = 2;
    for syscall in [libc::SYS_io_uring_enter, libc::SYS_io_uring_setup] {
        let cluster = start_without(syscall, WORKERS);
        let path = cluster.path("t.parquet");
        duckdb(&format!(
            "COPY (SELECT md5((i % 3000000)::VARCHAR) AS id FROM range(4000000) AS t(i)) TO '{path}'"
        ));
        let sql = "SELECT count(DISTINCT id) AS ids FROM t";
        let outcome = cluster.run(&["run", sql, "--table", &format!("t={path}"), "--format", "csv"]);
        assert_eq!(outcome.succeeded().stdout, "ids\n3000000\n");
        assert!(cluster.workers().iter().all(|worker| worker.pid.is_some()));

        let logs = fs::read_dir(cluster.path("cluster/logs")).unwrap();
        let logs = logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap());
        let warnings = Vec::from_iter(logs.map(|log| log.matches("io_uring is unavailable").count()));
        assert_eq!(warnings, [1; WORKERS]);
    }
}
