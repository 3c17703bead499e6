//! Tables: their readers, their uploads, and the collection and repair of their files.

use std::collections::BTreeSet;

use tidewater_control::Event;
use tidewater_control::protocol::{LEASE, Reply, Request};

use crate::client::{READER, plan};
use crate::world::{SECOND, World};

#[test]
fn a_reader_keeps_its_version_through_a_replacement_and_an_election() {
    let mut world = World::new(5);
    let old = world.put("scans", 5);
    let (version, _) = world.open("scans").unwrap();
    let new = world.put("scans", 5);
    for round in 0..20 {
        if round == 5 {
            world.restart(world.leader().unwrap());
        }
        world.pass(3 * SECOND);
        assert_eq!(world.ask(Request::Renew { version, reader: READER }), Reply::Done);
        assert!(world.is_whole(&old));
    }
    world.until(LEASE + 2 * SECOND, |world| world.files() == 15);
    assert!(world.is_whole(&new));
    assert_eq!(world.ask(Request::Renew { version, reader: READER }), Reply::NotFound);
}

#[test]
fn a_job_pins_its_input() {
    let mut world = World::new(3);
    let table = world.put("scans", 60);
    let job = world.scan("scans", 1000);
    let drop = world.drop_request("scans");
    assert_eq!(world.ask(drop), Reply::Done);
    world.pass(18 * SECOND);
    assert!(world.is_whole(&table));
    world.finish(job);
    world.until(3 * SECOND, |world| world.copies(table.files[0].id) == 0);
}

#[test]
fn a_repeated_drop_spares_a_newer_table() {
    let mut world = World::new(3);
    world.put("scans", 1);
    let drop = world.drop_request("scans");
    assert_eq!(world.ask(drop.clone()), Reply::Done);
    world.put("scans", 1);
    assert_eq!(world.ask(drop), Reply::Done);
    assert!(world.open("scans").is_some());
}

#[test]
fn an_abandoned_upload_is_collected_and_can_no_longer_be_published() {
    let mut world = World::new(3);
    let (id, manifest) = world.upload(2);
    world.pass(LEASE - SECOND);
    assert_eq!(world.files(), 6);
    world.until(4 * SECOND, |world| world.files() == 0);
    assert!(matches!(world.ask(Request::Publish { id, name: "late".into(), manifest }), Reply::Refused(_)));
}

#[test]
fn a_table_with_one_copy_is_not_saved() {
    let mut world = World::new(3);
    let (id, mut manifest) = world.upload(2);
    manifest.files[1].holders.truncate(1);
    assert!(matches!(world.ask(Request::Publish { id, name: "frail".into(), manifest }), Reply::Refused(_)));
}

#[test]
fn an_upload_is_not_saved_on_holders_that_have_just_died() {
    let mut world = World::new(7);
    let (id, manifest) = world.upload(1);
    world.crash_two_holders(manifest.files[0].id);
    assert!(matches!(world.ask(Request::Publish { id, name: "frail".into(), manifest }), Reply::Refused(_)));
}

#[test]
fn a_result_is_not_saved_on_holders_that_have_just_died() {
    let mut world = World::new(7);
    let job = world.submit(plan(1, 100, Some("totals")));
    world.until(SECOND, |world| world.files() > 0);
    let file = world.machines.iter().find_map(|machine| machine.disk.files.keys().next().copied()).unwrap();
    world.crash_two_holders(file);
    world.finish(job);
    let (_, table) = world.open("totals").unwrap();
    assert!(table.files[0].id != file && world.copies(table.files[0].id) >= 2);
}

#[test]
fn a_deposed_leader_answers_no_read() {
    let mut world = World::new(3);
    world.put("scans", 1);
    let deposed = world.leader().unwrap();
    (world.machines[deposed].is_paused, world.machines[deposed].is_deaf) = (true, true);
    world.put("scans", 2);
    world.machines[deposed].is_paused = false;
    let ticket = world.send_request(deposed, Request::Tables);
    assert!(matches!(world.reply(ticket), Reply::NotLeader { .. }));
}

#[test]
fn a_worker_whose_log_is_older_than_its_files_deletes_none_of_them() {
    let mut world = World::new(3);
    let at = world.follower();
    let old_log = world.machines[at].disk.log.clone();
    let table = world.put("scans", 4);
    world.machines[at].disk.log = old_log;
    world.restart(at);
    for _ in 0..10_000 {
        world.pass(SECOND / 1000);
        assert!(world.is_whole(&table));
    }
}

#[test]
fn a_worker_whose_log_lags_keeps_the_files_of_an_upload_that_it_has_not_heard_of() {
    let mut world = World::new(3);
    let at = world.follower();
    world.machines[at].is_deaf = true;
    let (id, manifest) = world.upload(3);
    world.pass(2 * SECOND);
    world.machines[at].is_deaf = false;
    world.pass(2 * SECOND);
    assert!(world.is_whole(&manifest));
    assert_eq!(world.ask(Request::Publish { id, name: "scans".into(), manifest }), Reply::Done);
}

#[test]
fn an_old_disk_gets_the_files_that_it_missed_and_loses_those_that_were_dropped() {
    let mut world = World::new(3);
    world.put("scans", 4);
    let at = world.follower();
    let old_disk = world.machines[at].disk.clone();
    let table = world.put("scans", 2);
    world.until(5 * SECOND, |world| world.files() == 6);
    world.machines[at].disk = old_disk;
    world.restart(at);
    world.until(10 * SECOND, |world| world.is_whole(&table) && world.files() == 6);
}

#[test]
fn a_corrupt_copy_is_fetched_again() {
    let mut world = World::new(5);
    let table = world.put("scans", 1);
    let (file, at) = (table.files[0].id, world.place_of(table.files[0].holders[0]));
    world.machines[at].disk.files.get_mut(&file).unwrap().1 = false;
    world.give(at, Event::FileDamaged(file));
    world.until(SECOND, |world| world.is_whole(&table));
}

#[test]
fn small_files_are_not_repaired_at_a_crawl_on_a_busy_disk() {
    let mut world = World::new(3);
    let (table, at) = (world.put("scans", 20), world.follower());
    world.submit(plan(10_000, 200, None));
    world.fetch_delay = SECOND;
    for file in &table.files {
        world.machines[at].disk.files.get_mut(&file.id).unwrap().1 = false;
        world.give(at, Event::FileDamaged(file.id));
    }
    world.until(25 * SECOND, |world| world.is_whole(&table));
}

#[test]
fn a_dead_holder_is_replaced_and_its_copies_go_when_it_returns() {
    let mut world = World::new(6);
    let table = world.put("scans", 40);
    let at = world.follower();
    world.crash(at);
    let took = world.until(20 * SECOND, |world| world.is_whole(&table));
    assert!(took > 10 * SECOND, "with two copies left, it had time to come back");
    world.pass(2 * SECOND);
    world.restart(at);
    world.until(10 * SECOND, |world| world.files() == 120);
    assert!(world.is_whole(&table));
}

fn replicas_on(world: &World, at: usize) -> usize {
    world.machines[at].disk.files.len()
}

#[test]
fn a_worker_that_returns_after_repair_gets_its_share_and_its_copysets_back() {
    let mut world = World::new(30);
    let table = world.put("scans", 1200);
    let copysets = |world: &mut World| {
        let (_, manifest) = world.open("scans").unwrap();
        let sets = manifest.files.iter().map(|file| BTreeSet::from_iter(file.holders.iter().copied()));
        sets.collect::<BTreeSet<_>>().len()
    };
    let before = copysets(&mut world);
    let at = world.follower();
    world.crash(at);
    world.until(30 * SECOND, |world| world.is_whole(&table));
    world.pass(2 * SECOND);
    let repaired = copysets(&mut world);
    world.restart(at);
    world.pass(30 * SECOND);
    assert!(replicas_on(&world, at) >= 110, "{} of 120", replicas_on(&world, at));
    assert!(world.is_whole(&table) && world.files() == 3600);
    let after = copysets(&mut world);
    assert!(after == before, "{before} copysets, then {repaired}, and now {after}");
}

#[test]
fn new_workers_get_their_share_of_a_table_and_no_file_ever_lacks_a_replica() {
    let mut world = World::new(6);
    let table = world.put("scans", 120);
    let added = [world.add(), world.add(), world.add()];
    world.until(60 * SECOND, |world| {
        assert!(table.files.iter().all(|file| world.copies(file.id) >= 3));
        added.iter().all(|&at| replicas_on(world, at) >= 36) && world.files() == 360
    });
}

#[test]
fn repair_waits_for_the_job_that_a_death_interrupted_but_not_for_ever() {
    let mut world = World::new(6);
    let table = world.put("scans", 12);
    world.submit(plan(100_000, 200, None));
    world.pass(SECOND);
    world.crash(world.follower());
    let took = world.until(330 * SECOND, |world| world.is_whole(&table));
    assert!(took > 60 * SECOND, "{took:?}");
}

#[test]
fn a_last_copy_is_copied_at_once() {
    let mut world = World::new(7);
    let table = world.put("scans", 1);
    world.crash_two_holders(table.files[0].id);
    world.until(5 * SECOND, |world| world.copies(table.files[0].id) >= 2);
}

#[test]
fn the_copies_of_a_leader_that_died_are_replaced() {
    let mut world = World::new(6);
    let table = world.put("scans", 40);
    world.crash(world.leader().unwrap());
    world.until(25 * SECOND, |world| world.is_whole(&table));
}

#[test]
fn a_worker_that_returns_under_a_new_id_does_not_delete_the_last_copy() {
    let mut world = World::new(7);
    let table = world.put("scans", 1);
    let file = table.files[0].id;
    let holders: Vec<_> = table.files[0].holders.iter().map(|&id| world.place_of(id)).collect();
    holders.iter().for_each(|&at| world.crash(at));
    world.pass(10 * SECOND);
    world.machines[holders[0]].disk.log = None;
    world.restart(holders[0]);
    world.pass(30 * SECOND);
    assert!(world.machines[holders[0]].disk.files.contains_key(&file));

    holders[1..].iter().for_each(|&at| world.restart(at));
    world.until(30 * SECOND, |world| world.is_whole(&table) && world.files() == 3);
}
