//! Tests of tables: readers, uploads, garbage collection and repair.

use std::collections::BTreeSet;

use tidewater_control::ControlEvent;
use tidewater_control::protocol::{
    ClientReply, ClientRequest, LEASE_DURATION, NameRequest, UploadRequest, WorkerLiveness,
};
use tidewater_types::{
    ByteCount, JobId, NameAction, NameChange, SaveMode, TEMPORARY_PREFIX, TableManifest, TableState,
};

use crate::client::{READER, plan};
use crate::cluster::{MS, SECOND, TestCluster};

#[test]
fn a_reader_keeps_its_version_through_a_replacement_and_an_election() {
    let mut cluster = TestCluster::new(5);
    let old = cluster.put("scans", 5);
    let (version, _) = cluster.open("scans").unwrap();
    let new = cluster.put("scans", 5);
    for round in 0..20 {
        if round == 5 {
            cluster.restart(cluster.leader().unwrap());
        }
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.request(ClientRequest::Renew { version, reader: READER }), ClientReply::Done);
        assert!(cluster.is_fully_replicated(&old));
    }
    cluster.run_until(LEASE_DURATION + 2 * SECOND, |cluster| cluster.files() == 15);
    assert!(cluster.is_fully_replicated(&new));
    assert_eq!(cluster.request(ClientRequest::Renew { version, reader: READER }), ClientReply::NotFound);
}

#[test]
fn a_job_pins_its_input() {
    let mut cluster = TestCluster::new(3);
    let table = cluster.put("scans", 60);
    let job = cluster.scan("scans", 1000);
    let drop = cluster.drop_request("scans");
    assert_eq!(cluster.request(drop), ClientReply::Done);
    cluster.run_for(18 * SECOND);
    assert!(cluster.is_fully_replicated(&table));
    cluster.finish(job);
    cluster.run_until(3 * SECOND, |cluster| cluster.replicas(table.files[0].id) == 0);
}

#[test]
fn a_repeated_drop_spares_a_newer_table() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 1);
    let drop = cluster.drop_request("scans");
    assert_eq!(cluster.request(drop.clone()), ClientReply::Done);
    cluster.put("scans", 1);
    assert_eq!(cluster.request(drop), ClientReply::Done);
    assert!(cluster.open("scans").is_some());
}

#[test]
fn a_repeated_rename_spares_a_newer_table() {
    let mut cluster = TestCluster::new(3);
    let first = cluster.put("scans", 1);
    let change = NameChange { name: "scans".into(), action: NameAction::Rename { to: "old".into() } };
    let request = NameRequest {
        id: JobId(cluster.next_id()),
        as_of: cluster.cluster_status().as_of,
        change,
        scope: Default::default(),
        finishes: None,
    };
    let rename = ClientRequest::ChangeName(request.into());
    assert_eq!(cluster.request(rename.clone()), ClientReply::Done);
    assert_eq!(cluster.open("old").unwrap().1.files[0].id, first.files[0].id);
    cluster.drop_table("old");
    cluster.put("scans", 1);
    assert_eq!(cluster.request(rename), ClientReply::Done);
    assert!(cluster.open("scans").is_some() && cluster.open("old").is_none());
}

#[test]
fn temporary_tables_go_only_when_their_client_falls_silent() {
    let mut cluster = TestCluster::new(3);
    let [kept, abandoned] = [1, 2].map(|id| format!("{TEMPORARY_PREFIX}{id}"));
    let names = [format!("{kept}.t"), format!("{abandoned}.t"), "other.t".into()];
    names.iter().for_each(|name| _ = cluster.put(name, 1));
    for _ in 0..11 {
        cluster.run_for(60 * SECOND);
        assert_eq!(cluster.request(ClientRequest::KeepSchema(kept.clone())), ClientReply::Done);
    }
    assert_eq!(names.map(|name| cluster.open(&name).is_some()), [true, false, true]);
}

#[test]
fn an_abandoned_upload_is_collected_and_can_no_longer_be_published() {
    let mut cluster = TestCluster::new(3);
    let (id, manifest) = cluster.upload(2);
    cluster.run_for(LEASE_DURATION - SECOND);
    assert_eq!(cluster.files(), 6);
    cluster.run_until(4 * SECOND, |cluster| cluster.files() == 0);
    assert!(matches!(cluster.publish(id, "late", manifest), ClientReply::Refused(_)));
}

#[test]
fn a_table_with_one_copy_is_not_saved() {
    let mut cluster = TestCluster::new(3);
    let (id, mut manifest) = cluster.upload(2);
    manifest.files[1].holders.truncate(1);
    assert!(matches!(cluster.publish(id, "frail", manifest), ClientReply::Refused(_)));
}

#[test]
fn an_upload_is_not_saved_on_holders_that_have_just_died() {
    let mut cluster = TestCluster::new(7);
    let (id, manifest) = cluster.upload(1);
    cluster.crash_two_holders(manifest.files[0].id);
    assert!(matches!(cluster.publish(id, "frail", manifest), ClientReply::Refused(_)));
}

#[test]
fn an_upload_waits_for_holders_that_are_silent_as_long_as_after_a_reboot() {
    let mut cluster = TestCluster::new(7);
    let (id, manifest) = cluster.upload(1);
    cluster.crash_two_holders(manifest.files[0].id);
    let name = Some("scans".into());
    let mode = SaveMode::Replace;
    let publish = ClientRequest::Publish { id, name, manifest, mode, scope: Default::default() };
    cluster.send_request(cluster.leader().unwrap(), publish.clone());
    cluster.run_for(12 * SECOND);
    for index in 0..7 {
        if cluster.machines[index].control.is_none() {
            cluster.restart(index);
        }
    }
    assert_eq!(cluster.request(publish), ClientReply::Done);
}

fn restart_without_files(cluster: &mut TestCluster, index: usize) {
    cluster.crash(index);
    cluster.machines[index].disk.files.clear();
    cluster.restart(index);
    cluster.run_for(SECOND);
    cluster.wait_until_up(cluster.machines.len());
}

#[test]
fn an_upload_is_saved_only_if_two_holders_still_have_each_file() {
    for restored in 1..=3 {
        let mut cluster = TestCluster::new(3);
        let (id, manifest) = cluster.upload(600);
        (0..restored).for_each(|index| restart_without_files(&mut cluster, 2 - index));
        assert_eq!(cluster.publish(id, "scans", manifest) == ClientReply::Done, restored == 1);
        assert_eq!(cluster.open("scans").is_some(), restored == 1);
    }
}

#[test]
fn a_new_leader_does_not_save_a_result_on_a_holder_that_has_lost_its_files() {
    let mut cluster = TestCluster::new(3);
    let mut plan = plan(4, 3000, Some("totals"));
    plan.exchanges[0].ranges = 60;
    plan.destination.replicas = 2;
    let job = cluster.submit(plan);
    let restored = cluster.follower();
    cluster.run_until(120 * SECOND, |cluster| cluster.machines[restored].disk.files.len() > 6);
    restart_without_files(&mut cluster, restored);
    assert!(cluster.open("totals").is_none());
    cluster.restart(cluster.leader().unwrap());
    cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = true);
    cluster.finish(job);
    let (_, table) = cluster.open("totals").unwrap();
    assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 2));
}

#[test]
fn a_result_is_not_saved_on_holders_that_have_just_died() {
    let mut cluster = TestCluster::new(7);
    let job = cluster.submit(plan(1, 100, Some("totals")));
    cluster.run_until(SECOND, |cluster| cluster.files() > 0);
    let file = cluster.machines.iter().find_map(|machine| machine.disk.files.keys().next().copied()).unwrap();
    cluster.crash_two_holders(file);
    cluster.finish(job);
    let (_, table) = cluster.open("totals").unwrap();
    assert!(table.files[0].id != file && cluster.replicas(table.files[0].id) >= 2);
}

#[test]
fn an_upload_is_not_refused_while_a_restarted_worker_syncs() {
    // The last worker is the only one in its failure domain.
    let mut cluster = TestCluster::with_containers(5, Some(4));
    let id = cluster.id(4);
    let as_of = cluster.cluster_status().as_of;
    cluster.restart(4);
    cluster.run_until(SECOND, |cluster| {
        cluster.machines[4].is_paused = false;
        cluster.run_for(MS);
        cluster.machines[4].is_paused = true;
        cluster.state_of(id) == Some(WorkerLiveness::Joining)
    });
    let upload = UploadRequest { files: 1, ..UploadRequest::new(JobId(1), as_of, 3, ByteCount(1)) };
    let call_id = cluster.send_request(cluster.leader().unwrap(), ClientRequest::Upload(upload.clone()));
    assert!(matches!(cluster.reply(call_id), ClientReply::NotLeader { .. }), "the client must retry");
    cluster.machines[4].is_paused = false;
    assert!(matches!(cluster.request(ClientRequest::Upload(upload)), ClientReply::Copysets(_)));
}

#[test]
fn a_deposed_leader_answers_no_read() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 1);
    let deposed = cluster.leader().unwrap();
    (cluster.machines[deposed].is_paused, cluster.machines[deposed].drops_inbound) = (true, true);
    cluster.put("scans", 2);
    cluster.machines[deposed].is_paused = false;
    let call_id = cluster.send_request(deposed, ClientRequest::Tables);
    assert!(matches!(cluster.reply(call_id), ClientReply::NotLeader { .. }));
}

#[test]
fn a_worker_whose_log_is_older_than_its_files_deletes_none_of_them() {
    let mut cluster = TestCluster::new(3);
    let index = cluster.follower();
    let old_log = cluster.machines[index].disk.log.clone();
    let table = cluster.put("scans", 4);
    cluster.machines[index].disk.log = old_log;
    cluster.restart(index);
    for _ in 0..10_000 {
        cluster.run_for(SECOND / 1000);
        assert!(cluster.is_fully_replicated(&table));
    }
}

#[test]
fn a_worker_whose_log_lags_keeps_the_files_of_an_upload_that_it_has_not_heard_of() {
    let mut cluster = TestCluster::new(3);
    let index = cluster.follower();
    cluster.machines[index].drops_inbound = true;
    let (id, manifest) = cluster.upload(3);
    cluster.run_for(2 * SECOND);
    cluster.machines[index].drops_inbound = false;
    cluster.run_for(2 * SECOND);
    assert!(cluster.is_fully_replicated(&manifest));
    assert_eq!(cluster.publish(id, "scans", manifest), ClientReply::Done);
}

#[test]
fn an_old_disk_gets_the_files_that_it_missed_and_loses_those_that_were_dropped() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 4);
    let index = cluster.follower();
    let old_disk = cluster.machines[index].disk.clone();
    let table = cluster.put("scans", 2);
    cluster.run_until(5 * SECOND, |cluster| cluster.files() == 6);
    cluster.machines[index].disk = old_disk;
    cluster.restart(index);
    cluster.run_until(10 * SECOND, |cluster| cluster.is_fully_replicated(&table) && cluster.files() == 6);
}

#[test]
fn a_corrupt_copy_is_fetched_again() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let (file, index) = (table.files[0].id, cluster.index_of(table.files[0].holders[0]));
    cluster.machines[index].disk.files.get_mut(&file).unwrap().1 = false;
    cluster.inject(index, ControlEvent::FileDamaged(file));
    cluster.run_until(SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn small_files_are_repaired_promptly_on_a_busy_disk() {
    let mut cluster = TestCluster::new(3);
    let (table, index) = (cluster.put("scans", 20), cluster.follower());
    cluster.submit(plan(10_000, 200, None));
    cluster.fetch_delay = SECOND;
    for file in &table.files {
        cluster.machines[index].disk.files.get_mut(&file.id).unwrap().1 = false;
        cluster.inject(index, ControlEvent::FileDamaged(file.id));
    }
    cluster.run_until(25 * SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn a_dead_holder_is_replaced_and_its_copies_go_when_it_returns() {
    let mut cluster = TestCluster::new(6);
    let table = cluster.put("scans", 40);
    let index = cluster.follower();
    cluster.crash(index);
    let took = cluster.run_until(20 * SECOND, |cluster| cluster.is_fully_replicated(&table));
    assert!(took > 10 * SECOND, "with two copies left, it had time to come back");
    cluster.run_for(2 * SECOND);
    cluster.restart(index);
    cluster.run_until(10 * SECOND, |cluster| cluster.files() == 120);
    assert!(cluster.is_fully_replicated(&table));
}

fn replicas_on(cluster: &TestCluster, index: usize) -> usize {
    cluster.machines[index].disk.files.len()
}

#[test]
fn a_worker_that_returns_after_repair_gets_its_share_and_its_copysets_back() {
    let mut cluster = TestCluster::new(30);
    let table = cluster.put("scans", 1200);
    let copysets = |cluster: &mut TestCluster| {
        let (_, manifest) = cluster.open("scans").unwrap();
        let sets = manifest.files.iter().map(|file| BTreeSet::from_iter(file.holders.iter().copied()));
        sets.collect::<BTreeSet<_>>().len()
    };
    let before = copysets(&mut cluster);
    let index = cluster.follower();
    cluster.crash(index);
    cluster.run_until(30 * SECOND, |cluster| cluster.is_fully_replicated(&table));
    cluster.run_for(2 * SECOND);
    let repaired = copysets(&mut cluster);
    cluster.restart(index);
    cluster.run_for(30 * SECOND);
    assert!(replicas_on(&cluster, index) >= 110, "{} of 120", replicas_on(&cluster, index));
    assert!(cluster.is_fully_replicated(&table) && cluster.files() == 3600);
    let after = copysets(&mut cluster);
    assert!(after == before, "{before} copysets, then {repaired}, and now {after}");
}

#[test]
fn new_workers_get_their_share_of_a_table_and_no_file_ever_lacks_a_replica() {
    let mut cluster = TestCluster::new(6);
    let table = cluster.put("scans", 120);
    let added = [cluster.add(), cluster.add(), cluster.add()];
    cluster.run_until(60 * SECOND, |cluster| {
        assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 3));
        added.iter().all(|&index| replicas_on(cluster, index) >= 36) && cluster.files() == 360
    });
}

#[test]
fn repair_begins_beside_the_job_that_a_death_interrupted_and_is_throttled() {
    let [idle, busy] = [false, true].map(|has_job| {
        let mut cluster = TestCluster::new(6);
        let (id, mut table) = cluster.upload(60);
        table.files.iter_mut().for_each(|file| file.size = ByteCount::mib(8));
        assert_eq!(cluster.publish(id, "scans", table.clone()), ClientReply::Done);
        if has_job {
            cluster.submit(plan(100_000, 200, None));
        }
        cluster.run_for(SECOND);
        cluster.fetch_delay = SECOND / 5;
        cluster.crash(cluster.follower());
        let began = cluster.run_until(15 * SECOND, |cluster| cluster.files() > 180);
        assert!(began > 10 * SECOND, "{began:?}");
        cluster.run_until(60 * SECOND, |cluster| cluster.is_fully_replicated(&table))
    });
    assert!(busy > 4 * idle, "{busy:?} beside a job, and {idle:?} without");
}

#[test]
fn a_last_copy_is_copied_at_once() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    cluster.crash_two_holders(table.files[0].id);
    cluster.run_until(5 * SECOND, |cluster| cluster.replicas(table.files[0].id) >= 2);
}

#[test]
fn the_copies_of_a_leader_that_died_are_replaced() {
    let mut cluster = TestCluster::new(6);
    let table = cluster.put("scans", 40);
    cluster.crash(cluster.leader().unwrap());
    cluster.run_until(25 * SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn a_worker_that_returns_under_a_new_id_does_not_delete_the_last_copy() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let holders: Vec<_> = table.files[0].holders.iter().map(|&id| cluster.index_of(id)).collect();
    holders.iter().for_each(|&index| cluster.crash(index));
    cluster.run_for(10 * SECOND);
    cluster.machines[holders[0]].disk.log = None;
    cluster.restart(holders[0]);
    cluster.run_for(30 * SECOND);
    assert!(cluster.machines[holders[0]].disk.files.contains_key(&file));

    holders[1..].iter().for_each(|&index| cluster.restart(index));
    cluster.run_until(30 * SECOND, |cluster| cluster.is_fully_replicated(&table) && cluster.files() == 3);
}

#[test]
fn an_unlisted_last_replica_is_listed_again_and_copied() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    let holders: Vec<_> = table.files[0].holders.iter().map(|&id| cluster.index_of(id)).collect();
    holders.iter().for_each(|&index| cluster.crash(index));
    cluster.run_for(10 * SECOND);
    cluster.machines[holders[0]].disk.log = None;
    cluster.restart(holders[0]);
    cluster.run_until(30 * SECOND, |cluster| cluster.is_fully_replicated(&table));
    let listed = cluster.open("scans").unwrap().1.files.remove(0).holders;
    assert!(listed.contains(&cluster.id(holders[0])), "{listed:?}");
}

/// Gives a new table's only file a fourth replica on a worker that is down, and damages the other three unnoticed. That worker is
/// a holder for which repair has made a stand-in, or else is not listed. Returns the table, and that worker.
fn corrupt_all_but_a_surplus_replica(is_listed: bool) -> (TestCluster, TableManifest, usize) {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let is_holder = |&index: &usize| cluster.machines[index].disk.files.contains_key(&file);
    let away = (0..5).find(|index| is_holder(index) == is_listed).unwrap();
    let replica = cluster.machines[(0..5).find(is_holder).unwrap()].disk.files[&file];
    let id = cluster.id(away);
    cluster.crash(away);
    cluster.machines[away].disk.files.insert(file, replica);
    cluster.run_for(30 * SECOND);
    let mut listed = cluster.open("scans").unwrap().1.files.remove(0).holders;
    assert_eq!(listed.contains(&id), is_listed);
    listed.retain(|&holder| holder != id);
    assert_eq!(listed.len(), 3);
    for holder in listed {
        let index = cluster.index_of(holder);
        cluster.machines[index].disk.files.get_mut(&file).unwrap().1 = false;
    }
    (cluster, table, away)
}

#[test]
fn a_surplus_replica_repairs_listed_ones_whose_damage_was_not_known() {
    for (mut cluster, table, away) in [false, true].map(corrupt_all_but_a_surplus_replica) {
        cluster.restart(away);
        cluster.run_for(30 * SECOND);
        let replicas =
            cluster.machines.iter().filter_map(|machine| machine.disk.files.get(&table.files[0].id));
        assert_eq!(Vec::from_iter(replicas.map(|&(_, is_intact)| is_intact)), [true; 3]);
        assert!(cluster.is_fully_replicated(&table));
    }
}

/// Its other pages may be the only ones left.
#[test]
fn a_corrupt_surplus_replica_is_kept_until_the_holders_can_serve_the_file() {
    for (mut cluster, table, away) in [false, true].map(corrupt_all_but_a_surplus_replica) {
        let file = table.files[0].id;
        cluster.machines[away].disk.files.get_mut(&file).unwrap().1 = false;
        cluster.restart(away);
        cluster.inject(away, tidewater_control::ControlEvent::FileDamaged(file));
        cluster.run_for(30 * SECOND);
        assert!(cluster.machines[away].disk.files.contains_key(&file));

        let holder = cluster.open("scans").unwrap().1.files[0].holders[0];
        let holder = cluster.index_of(holder);
        cluster.machines[holder].disk.files.get_mut(&file).unwrap().1 = true;
        cluster.run_until(60 * SECOND, |cluster| cluster.files() == 3);
    }
}

#[test]
fn corrupt_unlisted_replicas_are_listed_again_only_once_one_has_been_rebuilt() {
    for are_holders_up in [false, true] {
        let mut cluster = TestCluster::new(7);
        let table = cluster.put("scans", 1);
        let file = &table.files[0];
        let holders: Vec<_> = file.holders.iter().map(|&id| cluster.index_of(id)).collect();
        let (owner, _) = cluster.machines[holders[0]].disk.files[&file.id];
        for &index in &holders {
            cluster.machines[index].disk.files.clear();
            if are_holders_up { cluster.restart(index) } else { cluster.crash(index) }
        }
        cluster.run_for(10 * SECOND);
        let others: Vec<_> = (0..7).filter(|index| !holders.contains(index)).take(2).collect();
        for &index in &others {
            cluster.store(index, file.id, owner);
            cluster.machines[index].disk.files.insert(file.id, (owner, false));
            cluster.inject(index, tidewater_control::ControlEvent::FileDamaged(file.id));
        }
        cluster.run_for(30 * SECOND);
        assert_eq!(
            (cluster.open("scans").unwrap().1.files[0].holders.clone(), cluster.files()),
            (file.holders.clone(), 2)
        );

        cluster.bad_pages_differ = true;
        cluster.run_until(60 * SECOND, |cluster| cluster.is_fully_replicated(&table) && cluster.files() == 3);
    }
}

#[test]
fn a_surplus_replica_of_a_dropped_table_is_deleted_without_verification() {
    for (mut cluster, _, away) in [false, true].map(corrupt_all_but_a_surplus_replica) {
        let drop = cluster.drop_request("scans");
        assert_eq!(cluster.request(drop), ClientReply::Done);
        cluster.run_until(2 * LEASE_DURATION, |cluster| cluster.files() == 1);
        cluster.restart(away);
        cluster.run_until(5 * SECOND, |cluster| cluster.files() == 0);
    }
}

fn submit_in_mode(cluster: &mut TestCluster, task_ms: u32, mode: SaveMode) -> JobId {
    let mut plan = plan(2, task_ms, Some("totals"));
    plan.destination.mode = mode;
    cluster.submit(plan)
}

#[test]
fn concurrent_inserts_all_count_across_an_election() {
    let mut cluster = TestCluster::new(5);
    let first = cluster.put("totals", 5);
    let (version, _) = cluster.open("totals").unwrap();
    let jobs = [0; 2].map(|_| submit_in_mode(&mut cluster, 1000, SaveMode::Append { version: version.0 }));
    cluster.restart(cluster.leader().unwrap());
    let inserted: u64 = jobs.iter().map(|&job| cluster.finish(job).output.rows).sum();
    cluster.run_for(2 * LEASE_DURATION);
    let (_, table) = cluster.open("totals").unwrap();
    // Rebalancing may have changed the holders by now.
    let contents = |table: &TableManifest| -> Vec<_> {
        table.files.iter().map(|it| (it.id, it.size, it.rows)).collect()
    };
    assert!(
        inserted > 0
            && contents(&table).starts_with(&contents(&first))
            && cluster.is_fully_replicated(&table)
    );
    assert_eq!(table.rows(), first.rows() + inserted);
}

#[test]
fn a_save_whose_table_has_changed_since_it_was_accepted_fails_and_leaves_nothing() {
    let mut cluster = TestCluster::new(5);
    let create = submit_in_mode(&mut cluster, 20_000, SaveMode::Create);
    cluster.put("totals", 1);
    let version = cluster.open("totals").unwrap().0.0;
    let append = submit_in_mode(&mut cluster, 20_000, SaveMode::Append { version });
    let latest = cluster.put("totals", 2);
    for (job, words) in [(create, "exists already"), (append, "dropped or replaced")] {
        let mut reports = std::iter::repeat_with(|| cluster.report(ClientRequest::Watch(job))).take(1000);
        let report = reports.find(|report| report.state.has_ended()).unwrap();
        assert!(report.error.unwrap().message.contains(words));
    }
    cluster.run_until(3 * LEASE_DURATION, |cluster| cluster.files() == 6);
    assert_eq!(cluster.open("totals").unwrap().1, latest);
}

fn state_of_totals(cluster: &mut TestCluster) -> TableState {
    let (version, table) = cluster.open("totals").unwrap();
    TableState { version: version.0, files: table.files.len() as u32 }
}

fn upload_in_mode(cluster: &mut TestCluster, mode: SaveMode) -> ClientReply {
    let (id, manifest) = cluster.upload(1);
    cluster.request(ClientRequest::Publish {
        id,
        name: Some("totals".into()),
        manifest,
        mode,
        scope: Default::default(),
    })
}

#[track_caller]
fn check_fails_with(cluster: &mut TestCluster, job: JobId, words: &str) {
    let mut reports = std::iter::repeat_with(|| cluster.report(ClientRequest::Watch(job))).take(1000);
    let error = reports.find(|report| report.state.has_ended()).unwrap().error;
    assert!(error.as_ref().is_some_and(|error| error.message.contains(words)), "{error:?}");
}

#[test]
fn a_table_is_not_replaced_by_what_was_computed_before_an_insert() {
    let mut cluster = TestCluster::new(3);
    cluster.put("totals", 2);
    let read = state_of_totals(&mut cluster);
    let job = submit_in_mode(&mut cluster, 10_000, SaveMode::ReplaceUnchanged(read));
    assert_eq!(upload_in_mode(&mut cluster, SaveMode::Append { version: read.version }), ClientReply::Done);
    cluster.restart(cluster.leader().unwrap());
    check_fails_with(&mut cluster, job, "had rows inserted");
    assert!(matches!(
        upload_in_mode(&mut cluster, SaveMode::ReplaceUnchanged(read)),
        ClientReply::Refused(_)
    ));
    let inserted = state_of_totals(&mut cluster);
    assert_eq!(inserted, TableState { files: 3, ..read });

    // Of two saves that read the same state, only the first is published.
    let job = submit_in_mode(&mut cluster, 10_000, SaveMode::ReplaceUnchanged(inserted));
    assert_eq!(upload_in_mode(&mut cluster, SaveMode::ReplaceUnchanged(inserted)), ClientReply::Done);
    check_fails_with(&mut cluster, job, "dropped or replaced");
    assert_eq!(state_of_totals(&mut cluster).files, 1);
}

fn publish_request(cluster: &mut TestCluster, mode: SaveMode) -> ClientRequest {
    let (id, manifest) = cluster.upload(1);
    ClientRequest::Publish { id, name: Some("totals".into()), manifest, mode, scope: Default::default() }
}

#[test]
fn an_upload_and_an_insert_of_the_same_instant_do_not_both_succeed() {
    let mut cluster = TestCluster::new(3);
    cluster.put("totals", 2);
    let read = state_of_totals(&mut cluster);
    let insert = publish_request(&mut cluster, SaveMode::Append { version: read.version });
    let compaction = publish_request(&mut cluster, SaveMode::ReplaceUnchanged(read));
    let leader = cluster.leader().unwrap();
    let calls = [insert, compaction.clone()].map(|request| cluster.send_request(leader, request));
    assert_eq!(cluster.reply(calls[0]), ClientReply::Done);
    assert_ne!(cluster.reply(calls[1]), ClientReply::Done);
    let refusal = cluster.request(compaction);
    assert!(matches!(&refusal, ClientReply::Refused(it) if it.message.contains("inserted")), "{refusal:?}");

    let read = state_of_totals(&mut cluster);
    let compaction = publish_request(&mut cluster, SaveMode::ReplaceUnchanged(read));
    (0..2).for_each(|_| assert_eq!(cluster.request(compaction.clone()), ClientReply::Done));
    let read = state_of_totals(&mut cluster);
    let job = submit_in_mode(&mut cluster, 10, SaveMode::ReplaceUnchanged(read));
    cluster.finish(job);
}

#[test]
fn a_job_and_an_insert_of_the_same_instant_do_not_both_succeed() {
    let mut cluster = TestCluster::new(3);
    for delay in 0..150 {
        cluster.put("totals", 2);
        let read = state_of_totals(&mut cluster);
        let insert = publish_request(&mut cluster, SaveMode::Append { version: read.version });
        let mut submission = cluster.submission(plan(2, 10, Some("totals")));
        submission.plan.destination.mode = SaveMode::ReplaceUnchanged(read);
        assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
        cluster.run_for(delay * MS);
        let is_inserted = cluster.request(insert) == ClientReply::Done;
        cluster.run_for(SECOND);
        let is_replaced = cluster.report(ClientRequest::Job(submission.id)).error.is_none();
        assert_ne!(is_inserted, is_replaced, "after {delay} ms");
    }
}

#[test]
fn a_leader_that_restores_a_job_from_a_snapshot_notices_that_its_table_was_replaced() {
    for has_condition in [true, false] {
        let mut cluster = TestCluster::new(3);
        cluster.put("totals", 2);
        let read = state_of_totals(&mut cluster);
        let mode = if has_condition { SaveMode::ReplaceUnchanged(read) } else { SaveMode::Replace };
        let job = submit_in_mode(&mut cluster, 20_000, mode);
        cluster.put("totals", 1);
        let version = state_of_totals(&mut cluster).version;
        assert_eq!(upload_in_mode(&mut cluster, SaveMode::Append { version }), ClientReply::Done);
        (0..40).for_each(|_| _ = cluster.put("other", 1));
        (0..3).for_each(|index| cluster.restart(index));
        match has_condition {
            true => check_fails_with(&mut cluster, job, "after this statement read it"),
            false => _ = cluster.finish(job),
        }
    }
}

#[test]
fn a_job_from_a_snapshot_notices_a_drop_or_a_replacement() {
    for is_dropped in [true, false] {
        let mut cluster = TestCluster::new(3);
        cluster.put("totals", 2);
        let read = state_of_totals(&mut cluster);
        let job = submit_in_mode(&mut cluster, 20_000, SaveMode::ReplaceUnchanged(read));
        if is_dropped {
            let drop = cluster.drop_request("totals");
            assert_eq!(cluster.request(drop), ClientReply::Done);
        } else {
            cluster.put("totals", 1);
        }
        (0..40).for_each(|_| _ = cluster.put("other", 1));
        (0..3).for_each(|index| cluster.restart(index));
        check_fails_with(&mut cluster, job, "after this statement read it");
        assert_eq!(cluster.open("totals").map(|(_, table)| table.files.len()), (!is_dropped).then_some(1));
    }
}

#[test]
fn a_worker_that_returns_is_filled_even_if_no_file_suits_its_copysets() {
    for (workers, index) in (4..7).flat_map(|workers| (0..workers).map(move |index| (workers, index))) {
        let mut cluster = TestCluster::new(workers);
        let table = cluster.put("scans", 60);
        cluster.add();
        cluster.run_for(10 * SECOND);
        cluster.crash(index);
        cluster.run_until(40 * SECOND, |cluster| cluster.is_fully_replicated(&table));
        cluster.run_for(2 * SECOND);
        cluster.restart(index);
        cluster.run_for(15 * SECOND);
        let fewest = (0..=workers).map(|index| replicas_on(&cluster, index)).min().unwrap();
        let mean = 180 / (workers + 1);
        assert!(10 * fewest >= 6 * mean, "{fewest} replicas, where the mean is {mean}");
    }
}

#[test]
fn a_save_that_overfills_the_catalog_is_refused_and_tables_can_still_be_read() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 2);
    // The budget is 2.7 MiB.
    let mut save = |name| {
        let (id, manifest) = cluster.upload(1);
        cluster.publish(id, name, TableManifest { schema: crate::client::wide_schema(), ..manifest })
    };
    assert_eq!(["a", "b", "c"].map(&mut save), [const { ClientReply::Done }; 3]);
    assert!(matches!(save("d"), ClientReply::Refused(_)));
    // Its reader keeps the version that this replaces, so the catalog stays over its budget.
    cluster.open("a");
    let mut replacement = plan(1, 10, Some("a"));
    replacement.result_schema = crate::client::wide_schema();
    let job = cluster.submit(replacement);
    cluster.finish(job);
    let job = cluster.scan("scans", 10);
    cluster.finish(job);
}
