//! Tests of workers that die, pause, join and leave.

use tidewater_control::ControlEvent;
use tidewater_control::protocol::{ClientReply, ClientRequest, WorkerLiveness};
use tidewater_types::{JobState, TaskDescription, Utilization, WorkerId, WorkerLoad};

use crate::client::plan;
use crate::cluster::{Disk, MS, SECOND, TestCluster};

#[test]
fn a_silent_worker_is_declared_dead_once_for_everyone() {
    let mut cluster = TestCluster::new(5);
    let index = cluster.follower();
    cluster.machines[index].is_paused = true;
    let took = cluster.run_until(4 * SECOND, |cluster| cluster.deaths.len() == 4);
    assert!(took > 2 * SECOND);
    cluster.run_for(10 * SECOND);
    cluster.machines[index].is_paused = false;
    cluster.wait_until_up(5);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.deaths.len(), 4);
    assert!(cluster.machines.iter().all(|machine| machine.known_dead.is_empty()));
}

#[test]
fn a_worker_that_sends_but_cannot_receive_is_declared_dead() {
    let mut cluster = TestCluster::new(5);
    let index = cluster.follower();
    cluster.machines[index].drops_inbound = true;
    let job = cluster.submit(plan(20, 10, None));
    cluster.run_until(5 * SECOND, |cluster| cluster.deaths.len() == 4);
    cluster.finish(job);
}

#[test]
fn a_leader_that_was_paused_declares_nobody_dead() {
    let mut cluster = TestCluster::new(5);
    cluster.machines.iter_mut().for_each(|machine| machine.is_paused = true);
    cluster.run_for(20 * SECOND);
    let leader =
        cluster.machines.iter().position(|it| it.control.as_ref().unwrap().consensus().leader() == it.id);
    cluster.machines[leader.unwrap()].is_paused = false;
    cluster.run_for(SECOND / 2);
    cluster.machines.iter_mut().for_each(|machine| machine.is_paused = false);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.deaths, []);
}

#[test]
fn a_new_leader_shows_a_worker_as_down_that_was_silent_under_the_last() {
    for delay in (15..30).map(|tenths| tenths * 100 * MS) {
        let mut cluster = TestCluster::new(5);
        let leader = cluster.leader().unwrap();
        let victim = cluster.follower();
        let id = cluster.id(victim);
        cluster.crash(victim);
        cluster.run_for(delay);
        cluster.crash(leader);
        assert_eq!(cluster.state_of(id), Some(WorkerLiveness::Down), "{delay:?}");
    }
}

#[test]
fn a_silent_worker_is_shown_as_down_although_no_leader_lasts() {
    // The leaders in between answer one request, or are lost during their sync.
    for answers in [true, false] {
        let mut cluster = TestCluster::new(11);
        let victim = cluster.follower();
        let id = cluster.id(victim);
        cluster.crash(victim);
        cluster.crash(cluster.leader().unwrap());
        assert_eq!(cluster.state_of(id), Some(WorkerLiveness::Joining));
        for _ in 0..2 {
            cluster.run_for(100 * MS);
            cluster.crash(cluster.leader().unwrap());
            cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
            if answers {
                assert_eq!(cluster.state_of(id), Some(WorkerLiveness::Down));
            }
        }
        let status = cluster.cluster_status();
        for worker in status.workers {
            let is_running = cluster.machines[cluster.index_of(worker.member.id)].control.is_some();
            assert!(!is_running || worker.state != WorkerLiveness::Down);
            assert!(worker.member.id != id || worker.state == WorkerLiveness::Down);
        }
    }
}

#[test]
fn a_worker_that_was_only_late_for_the_last_leader_is_not_declared_dead() {
    let mut cluster = TestCluster::new(5);
    let leader = cluster.leader().unwrap();
    let late = cluster.follower();
    let id = cluster.id(late);
    cluster.machines[late].is_paused = true;
    cluster.run_for(2 * SECOND);
    cluster.crash(leader);
    cluster.machines[late].is_paused = false;
    cluster.wait_until_up(4);
    assert!(cluster.deaths.iter().all(|&(_, dead)| dead != id));
}

#[test]
fn losing_the_leader_too_does_not_double_the_wait() {
    let mut cluster = TestCluster::new(7);
    for index in [cluster.leader().unwrap(), cluster.follower()] {
        cluster.crash(index);
    }
    cluster.run_until(5 * SECOND, |cluster| cluster.deaths.len() == 2 * 5);
}

#[test]
fn a_job_resumes_soon_after_its_leader_is_lost() {
    let mut cluster = TestCluster::new(9);
    cluster.cancels_at_once = true;
    cluster.submit(plan(1000, 100, None));
    cluster.run_for(SECOND);
    cluster.crash(cluster.leader().unwrap());
    let election = cluster.run_until(10 * SECOND, |cluster| cluster.leader().is_some());
    let before = cluster.started.len();
    let sync = cluster.run_until(SECOND, |cluster| cluster.started.len() > before);
    assert!(election < 1600 * MS && sync < 50 * MS, "{election:?} and {sync:?}");
}

#[test]
fn a_leader_that_has_been_late_is_given_longer() {
    let mut cluster = TestCluster::new(9);
    cluster.submit(plan(1000, 100, None));
    cluster.run_for(SECOND);
    let leader = cluster.leader();
    for pause in [750, 1600, 1600, 1600] {
        cluster.machines[leader.unwrap()].is_paused = true;
        cluster.run_for(pause * MS);
        cluster.machines[leader.unwrap()].is_paused = false;
        cluster.run_for(SECOND);
        assert_eq!(cluster.leader(), leader);
    }
}

#[test]
fn a_new_leader_keeps_dead_workers_down() {
    let mut cluster = TestCluster::new(7);
    let index = cluster.follower();
    let id = cluster.id(index);
    cluster.crash(index);
    cluster.run_for(5 * SECOND);
    cluster.crash(cluster.leader().unwrap());
    cluster.run_until(5 * SECOND, |cluster| cluster.leader().is_some());
    assert_eq!(cluster.state_of(id), Some(WorkerLiveness::Down));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.deaths.iter().filter(|(_, dead)| *dead == id).count(), 6, "each was told once");
}

#[test]
fn a_cluster_that_has_just_said_it_is_up_survives_its_founder() {
    let mut cluster = TestCluster::new(3);
    cluster.crash(0);
    cluster.run_until(5 * SECOND, |cluster| cluster.leader().is_some());
}

#[test]
fn a_temporary_cluster_that_has_just_grown_to_three_survives_a_power_cut_that_takes_a_disk() {
    for lost in 0..3 {
        let mut cluster = TestCluster::temporary(2);
        cluster.replaces_lost_disks = true;
        cluster.add();
        cluster.machines.iter_mut().for_each(|machine| machine.write_delay = 500 * MS);
        cluster.wait_until_up(3);
        (0..3).for_each(|index| cluster.crash(index));
        cluster.machines[lost].disk = Disk::default();
        (0..3).for_each(|index| cluster.restart(index));
        cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
        cluster.wait_until_up(3);
    }
}

#[test]
fn a_worker_joins_a_running_job() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(200, 100, None));
    let index = cluster.add();
    cluster.run_until(3 * SECOND, |cluster| !cluster.machines[index].runs.is_empty());
    cluster.finish(job);
}

#[test]
fn a_drained_worker_leaves_once_its_copies_have_and_jobs_follow_them() {
    for drain_the_leader in [false, true] {
        let mut cluster = TestCluster::new(5);
        let table = cluster.put("scans", 50);
        let job = cluster.scan("scans", 500);
        let index = if drain_the_leader { cluster.leader().unwrap() } else { cluster.follower() };
        assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(index))), ClientReply::Done);
        cluster.run_until(5 * SECOND, |cluster| {
            cluster.machines.iter().any(|machine| !machine.relocated.is_empty())
        });
        cluster.run_until(20 * SECOND, |cluster| cluster.machines[index].removed == Some(true));
        assert!(cluster.is_fully_replicated(&table));
        assert_eq!(cluster.finish(job).redone.tasks, 0);
    }
}

#[test]
fn a_drained_worker_deletes_the_replicas_that_its_drain_has_moved() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 200);
    let index = cluster.follower();
    assert!(!cluster.machines[index].disk.files.is_empty());
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(index))), ClientReply::Done);
    cluster.run_until(20 * SECOND, |cluster| cluster.machines[index].removed == Some(true));
    assert!(cluster.is_fully_replicated(&table));
    assert_eq!(cluster.machines[index].disk.files.len(), 0);
}

#[test]
fn a_drain_waits_until_its_target_has_read_an_old_replica() {
    let mut cluster = TestCluster::new(4);
    let table = cluster.put("scans", 1);
    let file = &table.files[0];
    let drained = cluster.index_of(file.holders[0]);
    let target = (0..4).find(|&index| !file.holders.contains(&cluster.id(index))).unwrap();
    cluster.crash(target);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Drain(file.holders[0])), ClientReply::Done);
    let (owner, _) = cluster.machines[drained].disk.files[&file.id];
    cluster.machines[target].disk.files.insert(file.id, (owner, false));
    cluster.restart(target);
    cluster.machines[target].fails_fetches = true;
    cluster.run_for(30 * SECOND);
    assert_eq!((cluster.machines[drained].removed, cluster.replicas(file.id)), (None, 3));

    cluster.machines[target].fails_fetches = false;
    cluster.run_until(30 * SECOND, |cluster| cluster.machines[drained].removed == Some(true));
    assert_eq!(cluster.machines[target].disk.files[&file.id], (owner, true));
}

#[test]
fn the_last_holders_of_an_unreadable_file_stay_until_it_has_been_copied() {
    let mut cluster = TestCluster::new(6);
    let table = cluster.put("scans", 1);
    let file = &table.files[0];
    let holders: Vec<_> = file.holders.iter().map(|&holder| cluster.index_of(holder)).collect();
    for &index in &holders {
        cluster.machines[index].disk.files.get_mut(&file.id).unwrap().1 = false;
        cluster.inject(index, tidewater_control::ControlEvent::FileDamaged(file.id));
    }
    for &holder in &file.holders {
        assert_eq!(cluster.request(ClientRequest::Drain(holder)), ClientReply::Done);
    }
    cluster.run_for(60 * SECOND);
    let last =
        *holders.iter().find(|&&index| cluster.machines[index].removed.is_none()).expect("all have left");

    cluster.machines[last].disk.files.get_mut(&file.id).unwrap().1 = true;
    cluster.restart(last);
    cluster
        .run_until(60 * SECOND, |cluster| holders.iter().all(|&at| cluster.machines[at].removed.is_some()));
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn a_drain_waits_for_a_file_whose_every_copy_is_damaged_until_it_is_copied_or_dropped() {
    for error_passes in [true, false] {
        let mut cluster = TestCluster::new(5);
        let table = cluster.put("scans", 1);
        let file = &table.files[0];
        let holders: Vec<_> = file.holders.iter().map(|&holder| cluster.index_of(holder)).collect();
        let leaver = holders[0];
        for &index in &holders {
            cluster.machines[index].disk.files.get_mut(&file.id).unwrap().1 = false;
            cluster.inject(index, tidewater_control::ControlEvent::FileDamaged(file.id));
        }
        assert_eq!(cluster.request(ClientRequest::Drain(file.holders[0])), ClientReply::Done);
        cluster.run_for(60 * SECOND);
        assert_eq!(cluster.machines[leaver].removed, None);

        if error_passes {
            cluster.machines[leaver].disk.files.get_mut(&file.id).unwrap().1 = true;
            cluster.restart(leaver);
        } else {
            cluster.drop_table("scans");
        }
        cluster.run_until(60 * SECOND, |cluster| cluster.machines[leaver].removed == Some(true));
        assert!(!error_passes || cluster.is_fully_replicated(&table));
    }
}

#[test]
fn a_dead_worker_cannot_be_removed_if_the_other_holders_have_lost_their_replicas() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let file = &table.files[0];
    let holders: Vec<_> = file.holders.iter().map(|&holder| cluster.index_of(holder)).collect();
    cluster.crash(holders[0]);
    for &index in &holders[1..] {
        cluster.machines[index].disk.files.get_mut(&file.id).unwrap().1 = false;
        cluster.inject(index, tidewater_control::ControlEvent::FileDamaged(file.id));
    }
    cluster.run_for(60 * SECOND);
    let reply = cluster.request(ClientRequest::Remove(file.holders[0]));
    assert!(format!("{reply:?}").contains("has the last replica of part of table scans"), "{reply:?}");

    cluster.restart(holders[0]);
    cluster.run_for(60 * SECOND);
    assert!(cluster.is_fully_replicated(&table));
    cluster.crash(holders[0]);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Remove(file.holders[0])), ClientReply::Done);
}

fn check_removal_is_refused(cluster: &mut TestCluster, worker: WorkerId) {
    let reply = cluster.request(ClientRequest::Remove(worker));
    assert!(format!("{reply:?}").contains("last intact replica of part of table scans"), "{reply:?}");
}

#[test]
fn a_holder_that_is_down_does_not_allow_the_removal_of_another() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    let file = &table.files[0];
    let holders: Vec<_> = file.holders.iter().map(|&holder| cluster.index_of(holder)).collect();
    holders.iter().for_each(|&index| cluster.crash(index));
    for &index in &holders[1..] {
        cluster.machines[index].disk.files.remove(&file.id);
    }
    cluster.run_for(60 * SECOND);
    check_removal_is_refused(&mut cluster, file.holders[0]);
    cluster.restart(holders[1]);
    cluster.run_for(60 * SECOND);
    check_removal_is_refused(&mut cluster, file.holders[0]);

    cluster.restart(holders[0]);
    cluster.run_for(60 * SECOND);
    assert!(cluster.is_fully_replicated(&table));
    assert_eq!(cluster.request(ClientRequest::Remove(file.holders[2])), ClientReply::Done);
}

#[test]
fn all_the_holders_of_a_file_can_be_removed_once_its_table_is_dropped() {
    let mut cluster = TestCluster::new(7);
    let holders = cluster.put("scans", 1).files.remove(0).holders;
    holders.iter().for_each(|&holder| cluster.crash(cluster.index_of(holder)));
    cluster.run_for(60 * SECOND);
    holders.iter().for_each(|&holder| check_removal_is_refused(&mut cluster, holder));
    let drop = cluster.drop_request("scans");
    assert_eq!(cluster.request(drop), ClientReply::Done);
    for holder in holders {
        assert_eq!(cluster.request(ClientRequest::Remove(holder)), ClientReply::Done);
    }
}

#[test]
fn a_job_outlives_a_drain_that_leaves_one_worker_of_a_temporary_cluster() {
    for is_joined_later in [false, true] {
        let mut cluster = TestCluster::temporary(2);
        let drained = cluster.follower();
        assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
        let job = cluster.submit(plan(8, 1000, None));
        cluster.run_until(60 * SECOND, |cluster| cluster.machines[drained].removed == Some(true));
        assert_eq!(cluster.report(ClientRequest::Job(job)).state, JobState::Running);
        if is_joined_later {
            // Some of the result's files have one replica by then, and must be made again.
            let has_result = |cluster: &mut TestCluster| {
                cluster.machines[1 - drained].disk.files.values().any(|&(owner, _)| owner == job)
            };
            cluster.run_until(30 * SECOND, has_result);
            cluster.add();
        }
        cluster.finish(job);
    }
}

#[test]
fn no_drain_or_removal_leaves_fewer_than_three_workers() {
    let is_refused =
        |reply| matches!(reply, ClientReply::Refused(it) if it.message.contains("fewer than three"));
    let mut cluster = TestCluster::new(4);
    let index = cluster.follower();
    let (dead, other) = (cluster.id(index), cluster.id((index + 1) % 4));
    assert_eq!(cluster.request(ClientRequest::Drain(other)), ClientReply::Done);
    assert!(is_refused(cluster.request(ClientRequest::Drain(dead))));
    cluster.run_until(20 * SECOND, |cluster| cluster.machines[(index + 1) % 4].removed == Some(true));
    cluster.crash(index);
    cluster.run_for(20 * SECOND);
    assert!(is_refused(cluster.request(ClientRequest::Remove(dead))));
    cluster.add();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Remove(dead)), ClientReply::Done);
}

#[test]
fn a_running_save_needs_a_replica_on_a_worker_that_has_joined_but_is_not_up_yet() {
    let mut cluster = TestCluster::with_containers(4, Some(3));
    let elsewhere = cluster.id(3);
    cluster.crash(3);
    cluster.run_for(10 * SECOND);
    let job = cluster.submit(plan(8, 1000, Some("totals")));
    assert_eq!(cluster.request(ClientRequest::Remove(elsewhere)), ClientReply::Done);
    let joiner = cluster.add();
    cluster.run_until(5 * SECOND, |cluster| cluster.machines[joiner].disk.log.is_some());
    cluster.machines[joiner].is_paused = true;
    assert_eq!(cluster.cluster_status().workers.len(), 4);
    assert_eq!(cluster.report(ClientRequest::Job(job)).state, JobState::Running);
    cluster.run_for(30 * SECOND);
    cluster.machines[joiner].is_paused = false;
    assert_eq!(cluster.finish(job).output.copies, 2);
}

#[test]
fn a_query_outlives_changes_that_leave_several_workers_in_one_failure_domain() {
    let mut cluster = TestCluster::temporary(2);
    let drained = cluster.follower();
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    let job = cluster.submit(plan(20, 1000, None));
    cluster.run_until(60 * SECOND, |cluster| cluster.machines[drained].removed == Some(true));
    let failure_domain = Some(format!("machine {}", 1 - drained));
    cluster.machines[drained].disk = Disk { failure_domain, ..Disk::default() };
    cluster.restart(drained);
    cluster.wait_until_up(2);
    assert_eq!(cluster.report(ClientRequest::Job(job)).state, JobState::Running);
    cluster.finish(job);
}

#[test]
fn while_the_other_failure_domain_is_down_only_a_save_waits_for_it() {
    for is_down_at_first in [true, false] {
        let mut cluster = TestCluster::with_containers(4, Some(3));
        if is_down_at_first {
            cluster.crash(3);
            cluster.run_for(10 * SECOND);
        }
        let query = cluster.submit(plan(8, 1000, None));
        if !is_down_at_first {
            cluster.run_for(SECOND);
            assert_eq!(cluster.report(ClientRequest::Job(query)).state, JobState::Running);
            cluster.crash(3);
        }
        assert_eq!(cluster.finish(query).output.copies, 1);
        let save = cluster.submit(plan(8, 100, Some("totals")));
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.report(ClientRequest::Job(save)).state, JobState::Running);
        cluster.restart(3);
        assert_eq!(cluster.finish(save).output.copies, 2);
        let query = cluster.submit(plan(8, 100, None));
        assert_eq!(cluster.finish(query).output.copies, 2);
    }
}

#[test]
fn after_the_removal_of_the_other_failure_domain_only_a_save_waits_for_a_new_one() {
    let mut cluster = TestCluster::with_containers(4, Some(3));
    let elsewhere = cluster.id(3);
    cluster.crash(3);
    cluster.run_for(10 * SECOND);
    let [query, save] = [None, Some("totals")].map(|table| cluster.submit(plan(8, 100, table)));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Remove(elsewhere)), ClientReply::Done);
    cluster.finish(query);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.report(ClientRequest::Job(save)).state, JobState::Running);
    assert!(!cluster.machines[1].runs.is_empty());
    cluster.add();
    assert_eq!(cluster.finish(save).output.copies, 2);
}

#[test]
fn the_last_worker_cannot_be_drained() {
    let mut cluster = TestCluster::new(1);
    assert!(matches!(cluster.request(ClientRequest::Drain(cluster.id(0))), ClientReply::Refused(_)));
}

#[test]
fn an_empty_disk_comes_back_under_a_fresh_id_and_is_filled_again() {
    let mut cluster = TestCluster::new(3);
    let table = cluster.put("scans", 10);
    let index = cluster.follower();
    let old = cluster.id(index);
    cluster.machines[index].disk = Disk::default();
    cluster.restart(index);
    cluster.run_until(10 * SECOND, |cluster| cluster.is_fully_replicated(&table));
    assert_eq!(
        (cluster.state_of(old), cluster.state_of(cluster.id(index))),
        (None, Some(WorkerLiveness::Up))
    );
}

#[test]
fn only_a_dead_worker_can_be_removed_and_it_is_told_so_if_it_wakes() {
    let mut cluster = TestCluster::new(5);
    let index = cluster.follower();
    let id = cluster.id(index);
    assert!(matches!(cluster.request(ClientRequest::Remove(id)), ClientReply::Refused(_)));
    cluster.crash(index);
    cluster.run_until(5 * SECOND, |cluster| cluster.state_of(id) == Some(WorkerLiveness::Down));
    assert_eq!(cluster.request(ClientRequest::Remove(id)), ClientReply::Done);
    cluster.restart(index);
    cluster.run_until(10 * SECOND, |cluster| cluster.machines[index].removed == Some(false));
}

#[test]
fn after_a_power_cut_everywhere_tables_are_there_and_jobs_go_on() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 20);
    let job = cluster.scan("scans", 500);
    cluster.run_for(SECOND);
    (0..5).for_each(|index| cluster.restart(index));
    cluster.finish(job);
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn a_leader_with_a_backlog_declares_deaths_late() {
    let mut cluster = TestCluster::new(3);
    let leader = cluster.leader().unwrap();
    cluster.crash(cluster.follower());
    let waited = cluster.run_until(30 * SECOND, |cluster| {
        cluster.inject(leader, tidewater_control::ControlEvent::Backlog);
        !cluster.deaths.is_empty()
    });
    assert!(waited > 15 * SECOND, "{waited:?}");
}

#[test]
fn a_worker_that_keeps_restarting_gets_no_tasks_until_it_has_stayed_up() {
    let mut cluster = TestCluster::new(5);
    cluster.cancels_at_once = true;
    let index = cluster.follower();
    let id = cluster.id(index);
    let first = cluster.submit(plan(100, 500, Some("first")));
    for _ in 0..8 {
        cluster.run_for(2 * SECOND);
        cluster.restart(index);
    }
    cluster.finish(first);
    let is_used_by_next_job = |cluster: &mut TestCluster| {
        cluster.started.clear();
        let job = cluster.submit(plan(20, 100, Some("next")));
        cluster.finish(job);
        let uses = |task: &TaskDescription| {
            task.replica_targets.contains(&id) || task.sources.iter().any(|source| source.holder == id)
        };
        cluster.started.iter().any(uses)
    };
    assert!(!is_used_by_next_job(&mut cluster));
    cluster.run_for(60 * SECOND);
    assert!(is_used_by_next_job(&mut cluster));
}

#[test]
fn a_worker_that_is_excluded_for_earlier_restarts_still_takes_the_third_replica() {
    let mut cluster = TestCluster::new(3);
    cluster.cancels_at_once = true;
    let index = cluster.follower();
    let first = cluster.submit(plan(60, 500, Some("first")));
    for _ in 0..2 {
        cluster.run_for(2 * SECOND);
        cluster.restart(index);
    }
    cluster.finish(first);
    cluster.started.clear();
    let next = cluster.submit(plan(4, 100, Some("next")));
    assert_eq!(cluster.finish(next).excluded_workers.len(), 1);
    let targets = cluster.started.iter().map(|task| task.replica_targets.len());
    assert_eq!(Vec::from_iter(targets.filter(|&count| count > 0)), [2; 4]);

    // If it goes on restarting, faster than a task can end, a job must do without it.
    let last = cluster.submit(plan(4, 3000, Some("last")));
    for _ in 0..15 {
        cluster.run_for(2 * SECOND);
        cluster.restart(index);
    }
    assert_eq!(cluster.report(ClientRequest::Job(last)).state, JobState::Succeeded);
}

/// Cuts the leader's link to each of these workers in turn, until it has declared that worker dead.
fn stall_links_of_leader(cluster: &mut TestCluster, workers: impl Iterator<Item = usize>) {
    for index in workers {
        cluster.machines[index].drops_inbound = true;
        let id = cluster.id(index);
        cluster
            .run_until(10 * SECOND, |cluster| cluster.machines.iter().any(|it| it.known_dead.contains(&id)));
        cluster.machines[index].drops_inbound = false;
        cluster.run_for(4 * SECOND);
    }
}

#[test]
fn a_leader_that_has_wrongly_declared_most_workers_dead_is_replaced() {
    let mut cluster = TestCluster::new(7);
    let leader = cluster.leader().unwrap();
    let followers = (1..7).map(|step| (leader + step) % 7);
    // A minority must not unseat a leader, however often it falls silent. Nor must workers that really died.
    stall_links_of_leader(&mut cluster, followers.clone().take(3).cycle().take(9));
    for index in followers.clone().skip(3) {
        cluster.crash(index);
        cluster.run_for(4 * SECOND);
        cluster.restart(index);
        cluster.wait_until_up(7);
    }
    assert_eq!(cluster.leader(), Some(leader));
    stall_links_of_leader(&mut cluster, followers.skip(3).take(1));
    assert!(cluster.leader().is_some_and(|successor| successor != leader));
}

#[test]
fn racks_that_are_cut_off_one_after_another_do_not_unseat_the_leader() {
    let mut cluster = TestCluster::new(10);
    let leader = cluster.leader().unwrap();
    for rack in [1..4, 4..7, 7..10] {
        let rack = Vec::from_iter(rack.map(|step| (leader + step) % 10));
        rack.iter().for_each(|&index| cluster.machines[index].is_paused = true);
        cluster.run_for(10 * SECOND);
        rack.iter().for_each(|&index| cluster.machines[index].is_paused = false);
        cluster.wait_until_up(10);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.leader(), Some(leader));
    }
}

#[test]
fn a_new_leader_waits_for_a_worker_that_has_answered_its_call() {
    for has_answered in [false, true] {
        let mut cluster = TestCluster::new(5);
        let (old, late) = (cluster.leader().unwrap(), cluster.follower());
        let id = cluster.id(late);
        cluster.crash(old);
        cluster.machines[late].is_paused = true;
        cluster.run_until(10 * SECOND, |cluster| cluster.leader().is_some());
        let leader = cluster.leader().unwrap();
        cluster.run_for(500 * MS);
        // Only the first answer counts, since a worker whose disk hangs answers for ever.
        for _ in 0..if has_answered { 4 } else { 1 } {
            assert!(!cluster.machines[leader].known_dead.contains(&id));
            let cluster_id =
                cluster.machines[leader].control.as_ref().unwrap().consensus().cluster().unwrap();
            has_answered.then(|| cluster.inject(leader, ControlEvent::PeerAnswered(cluster_id, id)));
            cluster.run_for(850 * MS);
        }
        assert!(cluster.machines[leader].known_dead.contains(&id));
    }
}

/// Stalls a machine's connections to the two after it for 6 s, and each of its others for 1.4 s, one after another. So
/// most connections work at any moment, as on a saturated link.
fn congest_link(cluster: &mut TestCluster, index: usize) {
    let count = cluster.machines.len();
    for step in 1..count {
        let other = (index + step) % count;
        let end = cluster.now + if step <= 2 { 6000 * MS } else { 1400 * MS };
        cluster.stalled_links.extend([((index, other), end), ((other, index), end)]);
        cluster.run_for(200 * MS);
    }
}

#[test]
fn a_leader_behind_a_congested_link_gives_way_and_declares_no_live_worker_dead() {
    for has_crash in [false, true] {
        let mut cluster = TestCluster::new(9);
        let leader = cluster.leader().unwrap();
        let crashed = has_crash.then(|| cluster.follower());
        crashed.into_iter().for_each(|index| cluster.crash(index));
        congest_link(&mut cluster, leader);
        cluster.run_until(3 * SECOND, |cluster| cluster.leader() != Some(leader));
        if let Some(index) = crashed {
            assert_eq!(cluster.state_of(cluster.id(index)), Some(WorkerLiveness::Down));
        }
        cluster.run_for(10 * SECOND);
        let mut dead = cluster.deaths.iter().map(|&(_, id)| cluster.index_of(id));
        assert!(dead.all(|index| index == leader || Some(index) == crashed), "{:?}", cluster.deaths);
    }
}

#[test]
fn a_leader_does_not_give_way_to_a_worker_that_has_fallen_silent() {
    for (phase, second) in (0..4).flat_map(|phase| (2..5).map(move |second| (phase * 500 * MS, second))) {
        let mut cluster = TestCluster::new(5);
        cluster.run_for(SECOND + phase);
        let leader = cluster.leader().unwrap();
        let first = (leader + 1) % 5;
        let id = cluster.id(first);
        cluster.crash(first);
        (0..5).for_each(|index| cluster.machines[index].is_paused = index != leader);
        cluster.run_for(1200 * MS);
        cluster.machines.iter_mut().for_each(|machine| machine.is_paused = false);
        cluster.run_for(200 * MS);
        cluster.crash((leader + second) % 5);
        cluster.run_until(3600 * MS, |cluster| cluster.machines[leader].known_dead.contains(&id));
    }
}

/// Congests the link of each leader in turn. Returns how often the leader changed, and whether a worker was declared dead.
/// These links stall whatever the workers send, so no successor would do better. See journal/bugs/leader-behind-a-bad-link.md.
fn congest_eight_leaders() -> (usize, bool) {
    let mut cluster = TestCluster::new(9);
    let mut changes = 0;
    for _ in 0..8 {
        let leader = cluster.leader().unwrap();
        congest_link(&mut cluster, leader);
        cluster.run_for(15 * SECOND);
        changes += usize::from(cluster.leader() != Some(leader));
    }
    (changes, !cluster.deaths.is_empty())
}

#[test]
fn the_fourth_congested_leader_in_a_row_does_not_give_way() {
    assert_eq!(congest_eight_leaders().0, 3);
}

#[test]
fn the_fourth_congested_leader_in_a_row_declares_no_live_worker_dead() {
    assert!(!congest_eight_leaders().1, "live workers were declared dead");
}

#[test]
fn a_leader_without_tasks_gives_way_for_a_slow_disk_but_not_for_a_slow_link() {
    let gives_way = |workers: usize, load: fn(Utilization) -> WorkerLoad| {
        let mut cluster = TestCluster::with_containers(workers, Some(1));
        let leader = cluster.leader().unwrap();
        for _ in 0..16 {
            for index in 0..workers {
                let rate = if index == leader { 100 } else { 1000 };
                let usage = Utilization { busy_percent: 100, rate: Some(rate), throughput: rate };
                cluster.inject(index, ControlEvent::Load(load(usage)));
                cluster.inject(index, ControlEvent::ProbeEnded { rate });
            }
            cluster.run_for(500 * MS);
        }
        cluster.leader() != Some(leader)
    };
    let link = |inbound| WorkerLoad { inbound, ..WorkerLoad::default() };
    assert!(gives_way(9, link));
    assert!(!gives_way(64, link));
    assert!(gives_way(64, |disk| WorkerLoad { disk, ..WorkerLoad::default() }));
}

#[test]
fn a_majority_that_an_absent_log_shows_in_one_failure_domain_confirms_no_save() {
    let mut cluster = TestCluster::with_containers(3, Some(2));
    let confirms = |cluster: &mut TestCluster| {
        cluster.run_for(10 * SECOND);
        let call = cluster.send_request(cluster.leader().unwrap(), ClientRequest::ConfirmSave);
        cluster.run_for(5 * SECOND);
        matches!(cluster.replies.remove(&call), Some(ClientReply::SaveConfirmed(_)))
    };
    assert!(confirms(&mut cluster));
    [2, 1].into_iter().for_each(|index| cluster.crash(index));
    cluster.machines[1].disk.failure_domain = Some("elsewhere".into());
    cluster.machines[1].disk.is_log_current = true;
    cluster.restart(1);
    cluster.wait_until_up(2);
    assert!(!confirms(&mut cluster));

    cluster.restart(2);
    cluster.wait_until_up(3);
    cluster.run_for(2 * SECOND);
    cluster.crash(2);
    assert!(confirms(&mut cluster));
}

#[test]
fn a_failure_domain_that_has_removed_all_others_confirms_nothing_until_a_worker_joins() {
    for is_relabelled in [false, true] {
        let mut cluster = TestCluster::with_containers(4, Some(3));
        let confirms = |cluster: &mut TestCluster| {
            cluster.run_for(10 * SECOND);
            let call = cluster.send_request(cluster.leader().unwrap(), ClientRequest::ConfirmSave);
            cluster.run_for(5 * SECOND);
            matches!(cluster.replies.remove(&call), Some(ClientReply::SaveConfirmed(_)))
        };
        let outsider = cluster.id(3);
        cluster.crash(3);
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.request(ClientRequest::Remove(outsider)), ClientReply::Done);
        for index in (0..3).filter(|_| is_relabelled) {
            cluster.machines[index].disk.failure_domain = Some(format!("own-{index}"));
            cluster.restart(index);
            cluster.run_for(5 * SECOND);
            cluster.wait_until_up(3);
        }
        assert!(!confirms(&mut cluster));
        let save = ClientRequest::Submit(cluster.submission(plan(1, 1, Some("t"))));
        assert!(
            matches!(cluster.request(save), ClientReply::Refused(it) if it.message.contains("add a worker"))
        );

        cluster.add();
        cluster.wait_until_up(4);
        assert!(confirms(&mut cluster));
        cluster.put("t", 1);
    }
}
