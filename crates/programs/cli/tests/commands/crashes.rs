//! A task that crashes its whole worker. The tests emulate that task by killing whichever worker runs it.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use tidewater_audit::launcher;
use tidewater_audit::testbed::Cgroup;
use tidewater_client::Client;
use tidewater_rpc::Credentials;

use crate::common::{
    BINARY, Cluster, ROUTES, Running, Signal, Worker, eventually, own_network, scratch, signal, tidewater,
};
use crate::{ENDLESS, TOTALS, TOTALS_CSV, endless, trips};

/// This is ample time for an assigned task to start.
const TIME_TO_START: Duration = Duration::from_secs(1);

/// Submits a job whose one map task takes hours, and returns its id.
fn submit_one_long_task(cluster: &str, table: &str) -> String {
    let run = ["run", ENDLESS, "--table", table, "--split-size", "16GiB", "--detach", "--cluster", cluster];
    let job = tidewater(&run).succeeded().stdout.trim().to_string();
    assert_eq!(report(cluster, &job)["stages"][0]["tasks"], 1);
    job
}

fn report(cluster: &str, job: &str) -> Value {
    tidewater(&["job", "show", job, "--json", "--cluster", cluster]).json()
}

/// Returns the address of a worker that has been running an attempt for a while.
fn busy_address(addresses: Vec<String>, credentials: Option<Credentials>) -> String {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(addresses, Duration::from_secs(60), credentials) });
    let busy = || {
        let workers = runtime.block_on(client.cluster()).unwrap().workers.into_iter();
        let busy = workers.filter(|worker| worker.attempts > 0 && !worker.suspected);
        busy.map(|worker| worker.member.address).collect::<Vec<_>>()
    };
    eventually("a running attempt", || {
        let before = busy();
        sleep(TIME_TO_START);
        busy().into_iter().find(|address| before.contains(address))
    })
}

fn busy_worker(cluster: &Cluster) -> Worker {
    let workers = cluster.workers();
    let address =
        busy_address(workers.iter().map(|worker| worker.address.clone()).collect(), cluster.credentials());
    cluster.workers().into_iter().find(|worker| worker.address == address).unwrap()
}

#[test]
fn a_task_that_crashes_two_workers_fails_its_job_across_restarts_and_leaders() {
    let mut cluster = Cluster::start(5);
    cluster.allow_crashes();
    let job = submit_one_long_task(&cluster.folder(), &endless(cluster.path("")));
    let first = busy_worker(&cluster);
    first.signal(Signal::ABORT);
    eventually("the first crash", || (cluster.crashes() == 1).then_some(()));
    assert_ne!(busy_worker(&cluster).id, first.id);

    // After this restart, only the replicated log remembers the first crash.
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.up();
    let second = busy_worker(&cluster);
    assert_ne!(second.id, first.id);
    assert_eq!(report(&cluster.folder(), &job)["state"], "running");
    second.signal(Signal::SEGV);

    let outcome = cluster.run(&["job", "wait", &job]).ended_with(1, "crashed 2 times");
    let outcome = outcome.ended_with(1, &format!("{} panicked or aborted", first.id));
    outcome.ended_with(1, &format!("{} got fatal signal 11", second.id));
    eventually("five workers", || cluster.workers().iter().all(|worker| worker.state == "up").then_some(()));
    let totals = ["run", TOTALS, "--table", &trips(cluster.path("")), "--format", "csv"];
    for route in ROUTES {
        assert_eq!(cluster.run(&[&totals, route].concat()).succeeded().ran_once().stdout, TOTALS_CSV);
    }
}

#[test]
fn a_local_worker_is_restarted_after_a_crash_but_not_after_a_kill() {
    let mut cluster = Cluster::start(5);
    cluster.allow_crashes();
    let followers: Vec<_> = cluster.workers().into_iter().filter(|worker| !worker.leader).collect();
    let status_of = |worker: &Worker| cluster.workers().into_iter().find(|it| it.id == worker.id).unwrap();
    followers[0].kill();
    for crashes in 1..=3 {
        status_of(&followers[1]).signal(Signal::ABORT);
        eventually("a restart", || (cluster.crashes() == crashes).then_some(()));
        sleep(TIME_TO_START);
    }
    assert_eq!(status_of(&followers[0]).pid, None);

    // A restart that is still pending must not bring a worker back after `down`.
    status_of(&followers[1]).signal(Signal::ABORT);
    cluster.run(&["cluster", "down"]).succeeded();
    sleep(TIME_TO_START);
    assert!(std::net::TcpStream::connect(&followers[1].address).is_err());
}

#[test]
fn killing_every_worker_that_runs_a_task_does_not_fail_its_job() {
    let cluster = Cluster::start(5);
    let job = submit_one_long_task(&cluster.folder(), &endless(cluster.path("")));
    for _ in 0..5 {
        busy_worker(&cluster).kill();
        cluster.up();
    }
    busy_worker(&cluster);
    assert_eq!(report(&cluster.folder(), &job)["state"], "running");
}

#[test]
fn a_task_whose_worker_is_twice_killed_for_lack_of_memory_fails_its_job() {
    let name = format!("tidewater-crashes-{}", std::process::id());
    let cgroup =
        Cgroup::new(&name, 128 << 20).expect("`cargo xtask test` skips this where it can make no cgroup");
    let in_cgroup = |words: &[&str]| {
        let prefix = cgroup.enter();
        Running::start(Command::new(&prefix[0]).args(&prefix[1..]).args(words))
    };
    let folder = scratch();
    let data = folder.path().join("data");
    let address = format!("{}1:20001", own_network());
    let program = [&cgroup.enter()[..], &[BINARY.into()]].concat();
    let start = || Running::start(launcher::node(&program, &data, &address, "64MiB").arg("--open"));

    let mut worker = start();
    tidewater(&["cluster", "init", "--cluster", &address]).succeeded();
    let job = submit_one_long_task(&address, &endless(folder.path()));
    for _ in 0..2 {
        busy_address(vec![address.clone()], None);
        // The worker is stopped so that it cannot react if the kernel kills one of its children first.
        signal(worker.pid(), Signal::STOP);
        fs::write(format!("/proc/{}/oom_score_adj", worker.pid()), "1000").unwrap();
        in_cgroup(&["tail", "/dev/zero"]).wait();
        assert_eq!(worker.wait().code, None);
        worker = start();
    }
    tidewater(&["job", "wait", &job, "--cluster", &address]).ended_with(1, "was killed for lack of memory");
}
