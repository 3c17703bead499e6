//! Workers that are asked to stop, as in a rolling restart.

use std::time::Duration;

use tidewater_control::Event;
use tidewater_control::protocol::WorkerState;

use crate::client::plan;
use crate::world::{MS, SECOND, World};

const GRACE: Duration = Duration::from_secs(10);

/// Gives the time that it took them all to go.
fn stop(world: &mut World, machines: &[usize]) -> Duration {
    machines.iter().for_each(|&at| world.give(at, Event::Stop { grace: GRACE }));
    world.until(GRACE + 2 * SECOND, |world| machines.iter().all(|&at| world.machines[at].control.is_none()))
}

#[test]
fn an_idle_worker_goes_at_once_and_is_known_to_have_and_keeps_its_copies() {
    let mut world = World::new(5);
    let table = world.put("scans", 20);
    let (at, files) = (world.follower(), world.files());
    assert!(stop(&mut world, &[at]) < 300 * MS);
    assert_eq!(world.state_of(world.id(at)), Some(WorkerState::Down));
    world.pass(60 * SECOND);
    assert_eq!(world.files(), files, "nothing was copied in its place");
    world.until(300 * SECOND, |world| world.is_whole(&table));
}

#[test]
fn a_worker_that_a_short_job_needs_stays_until_its_end() {
    let mut world = World::new(5);
    let job = world.submit(plan(100, 100, Some("totals")));
    world.pass(SECOND);
    let at = world.follower();
    assert!(stop(&mut world, &[at]) < GRACE / 2);
    let redone = world.finish(job).redone;
    assert_eq!((redone.tasks, redone.lost_workers.len()), (0, 0));
}

#[test]
fn a_worker_that_a_long_job_needs_goes_when_its_grace_is_over() {
    let mut world = World::new(5);
    let job = world.submit(plan(1000, 100, None));
    world.pass(SECOND);
    let at = world.follower();
    assert!(stop(&mut world, &[at]) >= GRACE);
    assert_eq!(world.state_of(world.id(at)), Some(WorkerState::Down));
    let redone = world.finish(job).redone;
    assert!((1..15).contains(&redone.tasks), "it took no tasks meanwhile: {redone:?}");
}

#[test]
fn a_leader_hands_over_to_one_that_stays() {
    let mut world = World::new(5);
    let (leader, follower, term) = (world.leader().unwrap(), world.follower(), world.cluster().term);
    assert!(stop(&mut world, &[leader, follower]) < SECOND);
    assert_eq!(world.cluster().term, term + 1);
}

#[test]
fn a_whole_cluster_stops_without_waiting_for_its_jobs_and_then_resumes_them() {
    for size in [1, 2, 5] {
        let mut world = World::new(size);
        let job = world.submit(plan(100, 100, None));
        world.pass(SECOND);
        let all: Vec<_> = (0..size).collect();
        assert!(stop(&mut world, &all) < SECOND);
        all.into_iter().for_each(|at| world.restart(at));
        world.finish(job);
    }
}

#[test]
fn a_worker_that_is_cut_off_does_not_wait_out_its_grace() {
    let mut world = World::new(3);
    let at = world.follower();
    world.machines[at].is_deaf = true;
    assert!(stop(&mut world, &[at]) < 6 * SECOND);
}
