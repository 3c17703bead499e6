//! A cluster whose machines are all replaced, with no operator.

use std::collections::VecDeque;

use crate::common::{Machines, Running, command, eventually, tidewater};
use crate::{ENDLESS, endless};

fn await_members(machines: &Machines, expected: &[String]) {
    eventually("the members to change", || {
        let status = machines.run(&["cluster", "status", "--json"]).json();
        let workers = status["workers"].as_array().unwrap();
        let are_up = workers.iter().all(|worker| worker["state"] == "up");
        let is_listed = |address: &String| workers.iter().any(|worker| worker["address"] == **address);
        (are_up && workers.len() == expected.len() && expected.iter().all(is_listed)).then_some(())
    });
}

#[test]
fn a_table_a_waiting_client_and_a_removed_worker_all_outlive_the_founders() {
    let machines = Machines::stopped(&["a", "b", "c", "d", "e", "f"], "64MiB");
    let addresses = &machines.addresses;
    let founders = addresses[..3].join(",");
    let mut running = VecDeque::from_iter((0..3).map(|worker| machines.spawn(worker, &addresses[..3])));
    tidewater(&["cluster", "init", "--cluster", &founders]).succeeded();
    machines.put("t", 1000);
    let input = endless(machines.path("")).replace("t=", "endless=");
    let sql = ENDLESS.replace("FROM t", "FROM endless");
    let client = Running::start(&mut command(&["run", &sql, "--table", &input, "--cluster", &founders]));
    for worker in 3..6 {
        running.pop_front();
        running.push_back(machines.spawn(worker, &addresses[worker - 1..worker]));
        await_members(&machines, &addresses[worker - 2..=worker]);
    }
    machines.check_rows("t", 1000);

    let jobs = machines.run(&["job", "list", "--json"]).json();
    let job = jobs.as_array().unwrap().iter().find(|job| job["state"] == "running").unwrap();
    machines.run(&["job", "cancel", job["id"].as_str().unwrap()]).succeeded();
    client.wait().ended_with(1, "cancel");

    let _returned = machines.spawn(2, &addresses[..3]);
    await_members(&machines, &addresses[2..]);
}
