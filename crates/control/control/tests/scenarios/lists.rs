//! Long lists of files, which must neither tie up the leader's link nor fill a worker's memory.

use std::time::Duration;

use tidewater_control::protocol::{LEASE, Reply, Request, Submission};
use tidewater_types::{ByteCount, InputFile, FileLocation};

use crate::client::plan;
use crate::world::{MS, SECOND, World};

/// 100 MB/s.
const GIGABIT: Duration = Duration::from_nanos(10);

/// A job over files with random names, which pack into about 30 bytes each.
fn long_submission(world: &mut World, files: u64) -> Submission {
    let mut long = plan(1, 1, None);
    let file = |_| InputFile {
        location: FileLocation::Path {
            path: format!("/scans/{:016x}", world.fresh()),
            modified_ns: world.fresh() as i64,
        },
        size: ByteCount(100),
        split_offsets: Vec::new(),
    };
    (long.input.files, long.input.split_size) = ((0..files).map(file).collect(), ByteCount::mib(64));
    world.submission(long)
}

#[test]
fn heartbeats_do_not_wait_behind_a_long_list() {
    let mut world = World::new(400);
    let term = world.cluster().term;
    world.byte_time = GIGABIT;
    let table = world.put("scans", 4000);
    let submission = long_submission(&mut world, 20_000);
    assert_eq!(world.ask(Request::Submit(submission.clone())), Reply::Done);
    assert_eq!(world.finish(submission.id).input.bytes, ByteCount(20_000 * 100));
    assert_eq!(world.open("scans").unwrap().1, table);
    assert_eq!((world.cluster().term, world.deaths.len()), (term, 0));
    assert!(world.longest_wait < 100 * MS, "a message waited {:?}", world.longest_wait);
}

#[test]
fn a_long_list_arrives_whole_whenever_its_leader_dies() {
    for delay in (0..20).map(|ms| ms * MS) {
        let mut world = World::new(5);
        let (id, mut manifest) = world.upload(4096);
        manifest.files.extend(world.upload(4096).1.files);
        let publish = Request::Publish { id, name: "scans".into(), manifest: manifest.clone() };
        // The client that tries again has planned again, and differently.
        let first = long_submission(&mut world, 8000);
        let second = Submission { id: first.id, ..long_submission(&mut world, 9000) };
        let leader = world.leader().unwrap();
        world.send_request(leader, publish.clone());
        world.send_request(leader, Request::Submit(first));
        world.pass(delay);
        world.restart(leader);
        assert_eq!(
            [world.ask(publish), world.ask(Request::Submit(second.clone()))],
            [Reply::Done, Reply::Done]
        );
        assert!([8000, 9000].contains(&(world.finish(second.id).input.bytes.0 / 100)));
        let files = world.open("scans").unwrap().1.files;
        assert!(files.iter().map(|file| file.id).eq(manifest.files.iter().map(|file| file.id)));
    }
}

#[test]
fn a_plan_that_is_too_long_is_refused() {
    let mut world = World::new(3);
    let submission = long_submission(&mut world, 90_000);
    let Reply::Refused(failure) = world.ask(Request::Submit(submission)) else { panic!() };
    assert!(failure.message.contains("fewer, larger files"), "{failure}");
}

#[test]
fn a_plan_that_only_partly_arrived_gives_its_room_back() {
    let mut world = World::new(5);
    for _ in 0..2 {
        let (submission, leader) = (long_submission(&mut world, 60_000), world.leader().unwrap());
        world.send_request(leader, Request::Submit(submission));
        world.pass(100 * MS);
        world.restart(leader);
        world.wait_until_up(5);
    }
    let request = Request::Submit(long_submission(&mut world, 60_000));
    assert!(matches!(world.ask(request.clone()), Reply::Refused(_)));
    world.pass(LEASE + SECOND);
    assert_eq!(world.ask(request), Reply::Done);
}
