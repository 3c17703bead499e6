//! A request id that comes again: with the same request, or with another.

use tidewater_control::protocol::{Fingerprint, InputState, Reply, Request, Submission};
use tidewater_types::FailureKind;

use crate::client::plan;
use crate::world::{MS, World};

const FIRST: Fingerprint = Fingerprint {
    sql: 1,
    destination: 2,
    options: 3,
    path: 4,
    input: InputState::Files { listed: 5, read: 6 },
};

fn with_input(input: InputState) -> Fingerprint {
    Fingerprint { input, ..FIRST }
}

fn submission(world: &mut World, fingerprint: Fingerprint, table: &str) -> Submission {
    Submission { fingerprint: Some(fingerprint.into()), ..world.submission(plan(4, 100, Some(table))) }
}

/// Asks in both ways, which must agree.
fn is_taken_for_a_retry(world: &mut World, first: &Submission, fingerprint: Fingerprint) -> bool {
    let reply =
        world.ask(Request::Submit(Submission { fingerprint: Some(fingerprint.into()), ..first.clone() }));
    assert_eq!(world.ask(Request::Recognize { id: first.id, fingerprint }), reply);
    match reply {
        Reply::Done => true,
        Reply::Refused(failure) if failure.kind == FailureKind::Invalid => false,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn check_retries(world: &mut World, first: &Submission) {
    let files = |listed, read| with_input(InputState::Files { listed, read });
    for same in [FIRST, files(0, 6), files(5, 0), with_input(InputState::Absent)] {
        assert!(is_taken_for_a_retry(world, first, same), "{same:?}");
    }
    for other in [
        Fingerprint { sql: 0, ..FIRST },
        Fingerprint { destination: 0, ..FIRST },
        Fingerprint { options: 0, ..FIRST },
        Fingerprint { path: 0, ..with_input(InputState::Absent) },
        files(0, 0),
        with_input(InputState::Unreadable),
    ] {
        assert!(!is_taken_for_a_retry(world, first, other), "{other:?}");
    }
}

#[test]
fn another_request_is_refused_by_every_leader_and_after_the_report_is_forgotten() {
    let mut world = World::new(3);
    let first = submission(&mut world, FIRST, "totals");
    assert_eq!(world.ask(Request::Recognize { id: first.id, fingerprint: FIRST }), Reply::NotFound);
    assert_eq!(world.ask(Request::Submit(first.clone())), Reply::Done);
    check_retries(&mut world, &first);
    world.restart(world.leader().unwrap());
    check_retries(&mut world, &first);
    world.finish(first.id);
    for _ in 0..256 {
        let later = world.submit(plan(1, 1, Some("other")));
        world.finish(later);
    }
    assert!(world.report(Request::Job(first.id)).forgotten);
    world.restart(world.leader().unwrap());
    check_retries(&mut world, &first);
}

#[test]
fn of_two_requests_that_race_for_an_id_exactly_one_is_accepted() {
    for delay in (0..10).map(|ms| ms * MS) {
        let mut world = World::new(3);
        let first = submission(&mut world, FIRST, "a");
        let second = Submission {
            id: first.id,
            ..submission(&mut world, Fingerprint { destination: 0, ..FIRST }, "b")
        };
        world.send_request(world.leader().unwrap(), Request::Submit(first.clone()));
        world.pass(delay);
        assert!(matches!(world.ask(Request::Submit(second)), Reply::Refused(_)));
        world.finish(first.id);
        assert!(world.open("a").is_some() && world.open("b").is_none());
    }
}

#[test]
fn a_job_that_replaced_its_own_input_is_recognized_until_another_replaces_it() {
    let mut world = World::new(3);
    let current = |world: &mut World| with_input(InputState::Table(world.open("t").unwrap().0));
    world.put("t", 2);
    let before = current(&mut world);
    let first = submission(&mut world, before, "t");
    assert_eq!(world.ask(Request::Submit(first.clone())), Reply::Done);
    world.finish(first.id);

    let after = current(&mut world);
    assert_ne!(after, before);
    assert!(is_taken_for_a_retry(&mut world, &first, after));
    world.put("t", 2);
    let replaced = current(&mut world);
    assert!(!is_taken_for_a_retry(&mut world, &first, replaced));
}
