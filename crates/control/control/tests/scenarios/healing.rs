//! Tests of the removal of dead members, with no operator.

use tidewater_control::ControlEvent;

use crate::cluster::{SECOND, TestCluster};

pub fn members(cluster: &TestCluster) -> Option<usize> {
    let membership = cluster.machines[cluster.leader()?].control.as_ref()?.consensus().membership();
    membership.is_stable().then(|| membership.len())
}

fn running(cluster: &TestCluster) -> Vec<usize> {
    (0..cluster.machines.len()).filter(|&index| cluster.machines[index].control.is_some()).collect()
}

fn stop(cluster: &mut TestCluster, machines: &[usize]) {
    machines.iter().for_each(|&index| cluster.inject(index, ControlEvent::Stop { grace: SECOND }));
}

#[test]
fn every_member_can_be_replaced_twice_over() {
    for size in [3, 5] {
        let mut cluster = TestCluster::new(size);
        cluster.has_current_seeds = true;
        let table = cluster.put("scans", 12);
        for oldest in 0..2 * size {
            // The replacement comes before, with or after the loss.
            if oldest % 3 == 0 {
                cluster.add();
                cluster.run_for(5 * SECOND);
            }
            if oldest % 2 == 0 {
                cluster.crash(oldest)
            } else {
                stop(&mut cluster, &[oldest])
            }
            cluster.run_for(SECOND * if oldest % 3 == 2 { 5 } else { 0 });
            if oldest % 3 != 0 {
                cluster.add();
            }
            cluster.run_for(18 * SECOND);
            assert_eq!(members(&cluster), Some(size), "after replacing {oldest}");
            assert!(cluster.is_fully_replicated(&table));
        }
        let job = cluster.scan("scans", 1);
        cluster.finish(job);
    }
}

#[test]
fn a_cluster_shrinks_in_steps_and_takes_back_all_that_return() {
    let mut cluster = TestCluster::new(16);
    let table = cluster.put("scans", 30);
    for size in [12, 8, 6, 4] {
        let leaving = running(&cluster).split_off(size);
        stop(&mut cluster, &leaving);
        let time = cluster.run_until(80 * SECOND, |cluster| members(cluster) == Some(size));
        assert!(time >= 60 * SECOND);
        assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 3));
    }
    (4..16).for_each(|index| cluster.restart(index));
    cluster
        .run_until(10 * SECOND, |cluster| cluster.machines[4..].iter().all(|it| it.removed == Some(false)));
    for index in 4..16 {
        cluster.machines[index].disk.log = None;
        cluster.restart(index);
    }
    cluster.wait_until_up(16);
    cluster.run_for(20 * SECOND);
    assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 3));
}

#[test]
fn a_slow_restart_keeps_its_place_and_three_members_always_stay() {
    let mut cluster = TestCluster::new(4);
    stop(&mut cluster, &[3]);
    assert!(cluster.run_until(310 * SECOND, |cluster| members(cluster) == Some(3)) >= 300 * SECOND);
    cluster.crash(2);
    cluster.run_for(310 * SECOND);
    assert_eq!(members(&cluster), Some(3));
}

#[test]
fn no_removal_gives_a_failure_domain_half_of_the_votes() {
    let mut cluster = TestCluster::with_containers(9, Some(3));
    (6..9).for_each(|index| cluster.crash(index));
    cluster.run_for(310 * SECOND);
    assert_eq!(members(&cluster), Some(7));
}

#[test]
fn members_that_may_have_the_last_replica_stay() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let holders = Vec::from_iter(table.files[0].holders.iter().map(|&id| cluster.index_of(id)));
    cluster.machines[holders[2]].disk.files.get_mut(&file).unwrap().1 = false;
    holders[..2].iter().for_each(|&index| cluster.crash(index));
    cluster.run_for(90 * SECOND);
    assert_eq!(members(&cluster), Some(7));
    cluster.restart(holders[0]);
    cluster.run_until(30 * SECOND, |cluster| members(cluster) == Some(6));
    assert!(cluster.replicas(file) >= 3);
}

#[test]
fn a_removal_waits_until_the_other_holders_have_verified_their_replicas() {
    for corrupt in [1, 2] {
        let mut cluster = TestCluster::new(4);
        let table = cluster.put("scans", 1);
        let holders = Vec::from_iter(table.files[0].holders.iter().map(|&id| cluster.index_of(id)));
        cluster.machines[holders[corrupt]].disk.files.get_mut(&table.files[0].id).unwrap().1 = false;
        cluster.crash(holders[0]);
        cluster.add();
        cluster.run_until(10 * SECOND, |cluster| members(cluster) == Some(5));
        cluster.run_until(30 * SECOND, |cluster| members(cluster) == Some(4));
        assert!(cluster.is_fully_replicated(&table));
    }
}

#[test]
fn a_worker_that_outlived_every_member_that_it_knew_learns_of_its_removal_from_a_seed() {
    let mut cluster = TestCluster::new(3);
    cluster.has_current_seeds = true;
    for oldest in 0..4 {
        cluster.crash(oldest);
        cluster.add();
        cluster.run_for(18 * SECOND);
    }
    cluster.restart(0);
    cluster.run_until(15 * SECOND, |cluster| cluster.machines[0].removed == Some(false));
}

#[test]
fn three_members_survive_a_loss_as_soon_as_the_status_lists_no_fourth() {
    for lost in 1..4 {
        let mut cluster = TestCluster::new(3);
        cluster.has_current_seeds = true;
        let dead = cluster.id(0);
        cluster.crash(0);
        cluster.add();
        cluster.run_until(60 * SECOND, |cluster| cluster.state_of(dead).is_none());
        cluster.crash(lost);
        cluster.run_for(10 * SECOND);
        cluster.cluster_status();
    }
}
