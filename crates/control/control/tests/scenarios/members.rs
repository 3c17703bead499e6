//! Workers that die, pause, join and leave.

use tidewater_control::protocol::{Reply, Request, WorkerState};

use crate::client::plan;
use crate::world::{Disk, MS, SECOND, World};

#[test]
fn a_silent_worker_is_declared_dead_once_for_everyone() {
    let mut world = World::new(5);
    let at = world.follower();
    world.machines[at].is_paused = true;
    let took = world.until(4 * SECOND, |world| world.deaths.len() == 4);
    assert!(took > 2 * SECOND);
    world.pass(10 * SECOND);
    world.machines[at].is_paused = false;
    world.wait_until_up(5);
    world.pass(10 * SECOND);
    assert_eq!(world.deaths.len(), 4);
    assert!(world.machines.iter().all(|machine| machine.thinks_dead.is_empty()));
}

#[test]
fn a_worker_that_speaks_but_cannot_hear_is_dead() {
    let mut world = World::new(5);
    let at = world.follower();
    world.machines[at].is_deaf = true;
    let job = world.submit(plan(20, 10, None));
    world.until(5 * SECOND, |world| world.deaths.len() == 4);
    world.finish(job);
}

#[test]
fn a_leader_that_was_paused_blames_nobody() {
    let mut world = World::new(5);
    world.machines.iter_mut().for_each(|machine| machine.is_paused = true);
    world.pass(20 * SECOND);
    let leader =
        world.machines.iter().position(|it| it.control.as_ref().unwrap().consensus().leader() == it.id);
    world.machines[leader.unwrap()].is_paused = false;
    world.pass(SECOND / 2);
    world.machines.iter_mut().for_each(|machine| machine.is_paused = false);
    world.pass(10 * SECOND);
    assert_eq!(world.deaths, []);
}

#[test]
fn losing_the_leader_too_does_not_double_the_wait() {
    let mut world = World::new(7);
    for at in [world.leader().unwrap(), world.follower()] {
        world.crash(at);
    }
    world.until(5 * SECOND, |world| world.deaths.len() == 2 * 5);
}

#[test]
fn a_job_resumes_soon_after_its_leader_is_lost() {
    let mut world = World::new(9);
    world.cancels_at_once = true;
    world.submit(plan(1000, 100, None));
    world.pass(SECOND);
    world.crash(world.leader().unwrap());
    let election = world.until(10 * SECOND, |world| world.leader().is_some());
    let before = world.started.len();
    let gathering = world.until(SECOND, |world| world.started.len() > before);
    assert!(election < 1600 * MS && gathering < 50 * MS, "{election:?} and {gathering:?}");
}

#[test]
fn a_leader_that_has_been_late_is_given_longer() {
    let mut world = World::new(9);
    world.submit(plan(1000, 100, None));
    world.pass(SECOND);
    let leader = world.leader();
    for pause in [750, 1600, 1600, 1600] {
        world.machines[leader.unwrap()].is_paused = true;
        world.pass(pause * MS);
        world.machines[leader.unwrap()].is_paused = false;
        world.pass(SECOND);
        assert_eq!(world.leader(), leader);
    }
}

#[test]
fn a_new_leader_does_not_raise_the_dead() {
    let mut world = World::new(7);
    let at = world.follower();
    let id = world.id(at);
    world.crash(at);
    world.pass(5 * SECOND);
    world.crash(world.leader().unwrap());
    world.until(5 * SECOND, |world| world.leader().is_some());
    assert_eq!(world.state_of(id), Some(WorkerState::Down));
    world.pass(5 * SECOND);
    assert_eq!(world.deaths.iter().filter(|(_, dead)| *dead == id).count(), 6, "each was told once");
}

#[test]
fn a_cluster_that_has_just_said_it_is_up_survives_its_founder() {
    let mut world = World::new(3);
    world.crash(0);
    world.until(5 * SECOND, |world| world.leader().is_some());
}

#[test]
fn a_worker_joins_a_running_job() {
    let mut world = World::new(3);
    let job = world.submit(plan(200, 100, None));
    let at = world.add();
    world.until(3 * SECOND, |world| !world.machines[at].runs.is_empty());
    world.finish(job);
}

#[test]
fn a_drained_worker_leaves_once_its_copies_have_and_jobs_follow_them() {
    for drain_the_leader in [false, true] {
        let mut world = World::new(5);
        let table = world.put("scans", 50);
        let job = world.scan("scans", 500);
        let at = if drain_the_leader { world.leader().unwrap() } else { world.follower() };
        assert_eq!(world.ask(Request::Drain(world.id(at))), Reply::Done);
        world.until(5 * SECOND, |world| world.machines.iter().any(|machine| !machine.relocated.is_empty()));
        world.until(20 * SECOND, |world| world.machines[at].retired == Some(true));
        assert!(world.is_whole(&table));
        assert_eq!(world.finish(job).redone.tasks, 0);
    }
}

#[test]
fn a_drain_does_not_wait_for_a_file_whose_every_copy_is_corrupt() {
    let mut world = World::new(5);
    let file = world.put("scans", 1).files.remove(0);
    let holders: Vec<_> = file.holders.iter().map(|&holder| world.place_of(holder)).collect();
    for &at in &holders {
        world.machines[at].disk.files.get_mut(&file.id).unwrap().1 = false;
        world.give(at, tidewater_control::Event::FileDamaged(file.id));
    }
    assert_eq!(world.ask(Request::Drain(file.holders[0])), Reply::Done);
    world.until(20 * SECOND, |world| world.machines[holders[0]].retired == Some(true));
}

#[test]
fn the_last_worker_cannot_be_drained() {
    let mut world = World::new(1);
    assert!(matches!(world.ask(Request::Drain(world.id(0))), Reply::Refused(_)));
}

#[test]
fn an_empty_disk_comes_back_under_a_fresh_id_and_is_filled_again() {
    let mut world = World::new(3);
    let table = world.put("scans", 10);
    let at = world.follower();
    let old = world.id(at);
    world.machines[at].disk = Disk::default();
    world.restart(at);
    world.until(10 * SECOND, |world| world.is_whole(&table));
    assert_eq!((world.state_of(old), world.state_of(world.id(at))), (None, Some(WorkerState::Up)));
}

#[test]
fn only_a_dead_worker_can_be_removed_and_it_is_told_so_if_it_wakes() {
    let mut world = World::new(5);
    let at = world.follower();
    let id = world.id(at);
    assert!(matches!(world.ask(Request::Remove(id)), Reply::Refused(_)));
    world.crash(at);
    world.until(5 * SECOND, |world| world.state_of(id) == Some(WorkerState::Down));
    assert_eq!(world.ask(Request::Remove(id)), Reply::Done);
    world.restart(at);
    world.until(10 * SECOND, |world| world.machines[at].retired == Some(false));
}

#[test]
fn after_a_power_cut_everywhere_tables_are_there_and_jobs_go_on() {
    let mut world = World::new(5);
    let table = world.put("scans", 20);
    let job = world.scan("scans", 500);
    world.pass(SECOND);
    (0..5).for_each(|at| world.restart(at));
    world.finish(job);
    assert!(world.is_whole(&table));
}

#[test]
fn a_leader_that_is_behind_with_its_reading_is_slow_to_blame_but_does() {
    let mut world = World::new(3);
    let leader = world.leader().unwrap();
    world.crash(world.follower());
    let waited = world.until(30 * SECOND, |world| {
        world.give(leader, tidewater_control::Event::Backlog);
        !world.deaths.is_empty()
    });
    assert!(waited > 15 * SECOND, "{waited:?}");
}
