//! `cluster init`, the sizes that a cluster may have, and its default failure domains.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use crate::cluster::{check_trips, save_trips};
use crate::common::{Cluster, Machines, Running, command, eventually, node, tidewater};

fn init(addresses: &[String], options: &[&str]) -> Running {
    Running::start(command(&["cluster", "init", "--json", "--cluster", &addresses.join(",")]).args(options))
}

fn count_up(status: &Value) -> usize {
    status["workers"].as_array().unwrap().iter().filter(|worker| worker["state"] == "up").count()
}

#[test]
fn inits_that_run_at_once_wait_for_the_workers_and_found_one_cluster() {
    let mut machines = Machines::stopped(&["a", "b", "c"], "64MiB");
    let all = machines.addresses.clone();
    let reversed = Vec::from_iter(all.iter().rev().cloned());
    let inits = [&all[..], &reversed, &all[1..2], &all[2..]].map(|addresses| init(addresses, &[]));
    for worker in 0..3 {
        sleep(Duration::from_millis(300));
        machines.restart(worker);
    }
    let statuses = inits.map(|init| init.wait().json());
    assert!(statuses.iter().all(|it| it["cluster_id"] == statuses[0]["cluster_id"] && count_up(it) == 3));

    machines.put("t", 10);
    machines.kill(0);
    fs::remove_dir_all(machines.data(0)).unwrap();
    machines.restart(0);
    for addresses in [&all[..1], &all] {
        let status = init(addresses, &[]).wait().ended_with(0, "Nothing was changed").json();
        assert_eq!(status["cluster_id"], statuses[0]["cluster_id"]);
    }
    machines.check_rows("t", 10);
}

#[test]
fn an_init_that_is_killed_can_be_repeated() {
    for delay_ms in [10, 40, 150] {
        let mut machines = Machines::stopped(&["a", "b", "c"], "64MiB");
        (0..2).for_each(|worker| machines.restart(worker));
        init(&machines.addresses, &["--leader-timeout", "1s"]).wait().ended_with(4, "run the command again");
        machines.restart(2);
        let killed = init(&machines.addresses, &[]);
        sleep(Duration::from_millis(delay_ms));
        drop(killed);
        assert_eq!(count_up(&init(&machines.addresses, &[]).wait().json()), 3);
    }
}

#[test]
fn workers_without_their_volumes_found_nothing() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    machines.put("t", 10);
    (0..3).for_each(|worker| machines.kill(worker));
    for worker in 0..3 {
        fs::rename(machines.data(worker), machines.path(&worker.to_string())).unwrap();
        machines.restart(worker);
    }
    machines.run(&["table", "list", "--leader-timeout", "8s"]).ended_with(4, "cluster init");
    (0..3).for_each(|worker| machines.kill(worker));
    for worker in 0..3 {
        fs::remove_dir_all(machines.data(worker)).unwrap();
        fs::rename(machines.path(&worker.to_string()), machines.data(worker)).unwrap();
        machines.restart(worker);
    }
    machines.check_rows("t", 10);
}

#[test]
fn a_short_list_founds_nothing_while_peers_that_may_be_members_are_off() {
    let mut machines = Machines::start(&["a", "b", "c", "d", "e"]);
    (0..5).for_each(|worker| machines.kill(worker));
    for worker in 0..3 {
        fs::remove_dir_all(machines.data(worker)).unwrap();
        machines.restart(worker);
    }
    init(&machines.addresses[..1], &["--leader-timeout", "8s"]).wait().ended_with(4, "among its --peers");
}

#[test]
fn up_founds_no_second_cluster_over_emptied_folders() {
    let cluster = Cluster::start(3);
    save_trips(&cluster);
    cluster.run(&["cluster", "down"]).succeeded();
    fs::rename(cluster.path("cluster/workers"), cluster.path("unmounted")).unwrap();
    cluster.run(&["cluster", "up"]).ended_with(3, "had a cluster");
    fs::rename(cluster.path("unmounted"), cluster.path("cluster/workers")).unwrap();
    cluster.up();
    check_trips(&cluster);
}

#[test]
fn a_cluster_of_two_keeps_its_size() {
    let cluster = Cluster::start(2);
    cluster.run(&["cluster", "up", "--workers", "3"]).ended_with(3, "keeps its size");
    cluster.run(&["cluster", "drain", "w2"]).ended_with(3, "keeps its size");
    let (data, peers) = (cluster.path("third"), cluster.leader().address);
    let node = ["node", "--data", &data, "--listen", "127.0.0.1:0", "--memory", "64MiB", "--peers", &peers];
    Running::start(&mut cluster.command_with_key(&node)).wait().ended_with(1, "keeps its size");
    cluster.up();
    assert_eq!(cluster.workers().len(), 2);
}

#[test]
fn a_temporary_cluster_grows_from_one_and_saves_nothing() {
    let machines = Machines::stopped(&["a", "b"], "64MiB");
    let _workers = [0, 1].map(|worker| machines.spawn(worker, &machines.addresses[..1]));
    init(&machines.addresses[..1], &["--temporary"]).wait().succeeded();
    machines.await_all_up();
    let input = format!("t={}", machines.numbers(10));
    machines.run(&["run", "SELECT sum(n) FROM t", "--table", &input]).succeeded();
    let create = ["run", "CREATE TABLE u AS SELECT n FROM t GROUP BY n", "--table", &input];
    for save in [
        &["run", "SELECT sum(n) AS n FROM t", "--table", &input, "--save", "u"][..],
        &["run", "CREATE TABLE u AS SELECT 1 AS n"],
        &["table", "put", "u", &machines.numbers(10)],
        &create,
    ] {
        machines.run(save).ended_with(2, "saves no tables");
    }
    tidewater(&create).ended_with(2, "--cluster");
}

/// The workers first have domains of their own, as containers had with release 0.2, or as after a reboot.
#[test]
fn workers_on_one_kernel_are_one_failure_domain_and_keep_their_replicas() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    machines.put("t", 10);
    (0..3).for_each(|worker| machines.kill(worker));
    let _workers = [0, 1, 2].map(|worker| {
        let mut node = node(machines.data(worker), &machines.addresses[worker]);
        Running::start(node.args(["--open", "--runtime-dir"]).arg(machines.runtime_dir(worker)))
    });
    machines.check_rows("t", 10);
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap().replace('-', "");
    let kernel = format!("kernel-{}", &boot_id[..12]);
    eventually("the new failure domain", || {
        let status = machines.run(&["cluster", "status", "--json"]).json();
        status["workers"].as_array()?.iter().all(|worker| worker["failure_domain"] == *kernel).then_some(())
    });
    machines.run(&["table", "put", "u", &machines.numbers(10)]).ended_with(3, "two failure domains");
    sleep(Duration::from_secs(4));
    assert!((0..3).all(|worker| fs::read_dir(machines.data(worker).join("files")).unwrap().count() == 1));
}
