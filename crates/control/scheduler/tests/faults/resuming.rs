//! Attempts that continue under a new leader.

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan};
use crate::{external_table, seeds};

#[test]
fn tasks_that_outlast_several_leaders_run_once() {
    let members = Vec::from_iter((0..4).map(|id| member(id, id, 1)));
    let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 4), vec![exchange(4, &[])]));
    (cluster.offers_attempts, cluster.has_late_reports, cluster.task_length) = (true, false, 20);
    (1..100).for_each(|second| cluster.plan_fault(1_000 * second, Fault::NewLeader));
    cluster.run_until(3_500);
    assert_eq!(
        (cluster.scheduler.attempts_started(), cluster.scheduler.ready_tasks(), cluster.cancellations),
        (0, 0, 0)
    );
    cluster.run().unwrap();
    assert!(cluster.now_ms < 99_000, "it ended only when the leaders stopped changing");
}

#[test]
fn resumed_attempts_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 800 } else { 100 }) {
        println!("seed {seed}");
        let mut cluster = crate::graphs::simulation(seed, true);
        cluster.offers_attempts = true;
        (1..12).for_each(|turn| cluster.plan_fault(turn * (150 + seed % 900), Fault::NewLeader));
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
    }
}
