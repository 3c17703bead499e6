//! Tests of the rule that says when a member may go, and of which workers may come.

use tidewater_control::ControlEvent;
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_types::{ByteCount, TableManifest};

use crate::cluster::{SECOND, TestCluster};
use crate::healing::members;
use crate::repair::{damage_unnoticed, drain, finish_drain, put_one_file, refusal_of_drain};

fn followers(cluster: &TestCluster) -> Vec<usize> {
    (0..cluster.machines.len()).filter(|&index| cluster.leader() != Some(index)).collect()
}

#[test]
fn a_drain_that_was_accepted_during_a_save_ends() {
    let mut cluster = TestCluster::with_containers(5, Some(2));
    let (upload, table) = cluster.upload(10);
    drain(&mut cluster, 4);
    assert_eq!(cluster.publish(upload, "scans", table.clone()), ClientReply::Done);
    finish_drain(&mut cluster, 4);
    assert!(table.files.iter().all(|file| cluster.replicas(file.id) == 2));
}

#[test]
fn a_drain_needs_no_link_between_followers_and_still_finds_damage() {
    let mut cluster = TestCluster::new(4);
    let (file, holders) = put_one_file(&mut cluster);
    let holders = Vec::from_iter(holders.into_iter().filter(|&index| cluster.leader() != Some(index)));
    damage_unnoticed(&mut cluster, file, &holders[1..2]);
    for link in [(holders[0], holders[1]), (holders[1], holders[0])] {
        cluster.stalled_links.insert(link, 1000 * SECOND);
    }
    drain(&mut cluster, holders[0]);
    finish_drain(&mut cluster, holders[0]);
    assert_eq!(cluster.replicas(file), 3);
}

#[test]
fn of_two_drains_that_do_not_fit_together_one_is_refused() {
    for is_at_once in [false, true] {
        let mut cluster = TestCluster::new(5);
        let (upload, mut table) = cluster.upload(100);
        table.files.iter_mut().for_each(|file| file.size = ByteCount::mib(30));
        assert_eq!(cluster.publish(upload, "scans", table), ClientReply::Done);
        cluster.fetch_delay = 10 * SECOND;
        let [first, second, ..] = followers(&cluster)[..] else { unreachable!() };
        let call = cluster.send_request(cluster.leader().unwrap(), ClientRequest::Drain(cluster.id(first)));
        cluster.run_for(SECOND * u32::from(!is_at_once));
        let message = refusal_of_drain(&mut cluster, second);
        assert!(message.contains("too little free disk"), "{message}");
        assert_eq!(cluster.reply(call), ClientReply::Done);
    }
}

#[test]
fn dead_members_go_although_the_others_are_too_few_for_four_replicas() {
    let mut cluster = TestCluster::new(5);
    let (upload, table) = cluster.upload_replicas(10, 4);
    assert_eq!(cluster.publish(upload, "scans", table.clone()), ClientReply::Done);
    followers(&cluster)[..2].iter().for_each(|&index| cluster.crash(index));
    cluster.run_until(100 * SECOND, |cluster| members(cluster) == Some(3));
    assert!(cluster.is_fully_replicated(&table));
    cluster.add();
    cluster.run_until(30 * SECOND, |cluster| table.files.iter().all(|file| cluster.replicas(file.id) == 4));
}

#[test]
fn a_dead_learner_does_not_make_up_for_a_voter() {
    let mut cluster = TestCluster::new(3);
    let voter = cluster.follower();
    let learner = cluster.add();
    cluster.machines[learner].write_delay = 100 * SECOND;
    cluster.run_until(10 * SECOND, |cluster| members(cluster) == Some(4));
    cluster.crash(learner);
    cluster.crash(voter);
    cluster.run_for(5 * SECOND);
    let id = cluster.id(voter);
    assert!(matches!(cluster.request(ClientRequest::Remove(id)), ClientReply::Refused(_)));
    cluster.restart(voter);
    cluster.wait_until_up(3);
    refusal_of_drain(&mut cluster, voter);
    cluster.restart(learner);
    cluster.run_for(20 * SECOND);
    assert!(cluster.state_of(id).is_some());
}

#[test]
fn a_join_that_a_restart_replays_replaces_nobody() {
    let mut cluster = TestCluster::new(3);
    cluster.add();
    cluster.run_for(70 * SECOND);
    for index in 0..4 {
        cluster.restart(index);
        cluster.run_for(3 * SECOND);
        cluster.wait_until_up(4);
    }
    cluster.inject(cluster.follower(), ControlEvent::Stop { grace: SECOND });
    cluster.run_for(60 * SECOND);
    assert_eq!(members(&cluster), Some(4));
}

#[test]
fn repair_gets_past_any_number_of_targets_that_fail() {
    let mut cluster = TestCluster::new(8);
    let table = cluster.put("scans", 60);
    cluster.machines[1..5].iter_mut().for_each(|machine| machine.fails_fetches = true);
    cluster.crash(0);
    cluster.run_until(60 * SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn a_worker_that_is_too_small_for_the_catalog_is_refused() {
    let mut cluster = TestCluster::new(3);
    for index in 0..3 {
        cluster.machines[index].disk.memory = Some(ByteCount::mib(512));
        cluster.restart(index);
    }
    cluster.run_for(10 * SECOND);
    let names = ["a", "b", "c", "d"];
    for name in names {
        let (id, manifest) = cluster.upload(1);
        let manifest = TableManifest { schema: crate::client::wide_schema(), ..manifest };
        assert_eq!(cluster.publish(id, name, manifest), ClientReply::Done);
    }
    cluster.run_for(SECOND);
    let replaced = cluster.follower();
    let disk = std::mem::take(&mut cluster.machines[replaced].disk);
    cluster.restart(replaced);
    let added = cluster.add();
    cluster.run_for(5 * SECOND);
    assert!([replaced, added].iter().all(|&index| cluster.machines[index].control.is_none()));
    cluster.machines[replaced].disk = disk;
    cluster.restart(replaced);
    cluster.put("e", 1);
    names.into_iter().for_each(|name| cluster.drop_table(name));
    cluster.run_for(30 * SECOND);
    cluster.restart(added);
    cluster.wait_until_up(4);
}
