//! Tests of jobs that replace some of a table's files.

use std::collections::BTreeSet;

use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission, LEASE_DURATION, ReadTarget};
use tidewater_types::{Cause, FileId, JobId, SaveMode, Statement, StatementState, TableManifest, TableState};

use crate::client::{READER, plan};
use crate::cluster::{SECOND, TestCluster};

fn swap(cluster: &mut TestCluster, task_ms: u32, removed: &[u32]) -> JobSubmission {
    let (version, table) = cluster.open("t").unwrap();
    let mut plan = plan(1, task_ms, Some("t"));
    plan.destination.mode =
        SaveMode::Swap(TableState { version: version.0, files: table.files.len() as u32 });
    plan.destination.removed_files = removed.iter().copied().collect();
    cluster.submission(plan)
}

#[track_caller]
fn run(cluster: &mut TestCluster, job: JobSubmission) {
    assert_eq!(cluster.request(ClientRequest::Submit(job.clone())), ClientReply::Done);
    cluster.finish(job.id);
}

fn ids(table: &TableManifest) -> Vec<FileId> {
    table.files.iter().map(|file| file.id).collect()
}

#[test]
fn a_reader_keeps_its_files_through_swaps_and_a_drop() {
    let mut cluster = TestCluster::new(3);
    let first = cluster.put("t", 5);
    let (version, _) = cluster.open("t").unwrap();
    for removed in [&[1][..], &[0, 2]] {
        let job = swap(&mut cluster, 10, removed);
        run(&mut cluster, job);
    }
    let latest = ids(&cluster.open("t").unwrap().1);
    assert_eq!((&latest[..2], latest.len()), (&[first.files[2].id, first.files[4].id][..], 4));

    // A job that was planned before the swaps, and leaves the listing to the leader, reads the old files.
    let mut late = cluster.submission(plan(1, 10, None));
    late.plan.inputs[0].files = Default::default();
    late.reads = vec![Some(version)];
    run(&mut cluster, late.clone());
    assert_eq!(cluster.report(ClientRequest::Job(late.id)).input.bytes.0, 500);
    cluster.request(ClientRequest::Release(late.id));

    cluster.drop_table("t");
    for round in 0..20 {
        if round == 5 {
            cluster.restart(cluster.leader().unwrap());
        }
        assert_eq!(cluster.request(ClientRequest::Renew { version, reader: READER }), ClientReply::Done);
        cluster.run_for(3 * SECOND);
        assert!(cluster.is_fully_replicated(&first));
    }
    cluster.run_until(LEASE_DURATION + 2 * SECOND, |cluster| cluster.files() == 0);
}

#[test]
fn a_swap_keeps_concurrent_inserts_and_refuses_another_swap() {
    let mut cluster = TestCluster::new(3);
    let first = cluster.put("t", 2);
    let (version, _) = cluster.open("t").unwrap();
    let insert = |cluster: &mut TestCluster| {
        let (id, manifest) = cluster.upload(1);
        let file = manifest.files[0].id;
        let mode = SaveMode::Append { version: version.0 };
        let reply = cluster.request(ClientRequest::Publish {
            id,
            name: Some("t".into()),
            manifest,
            mode,
            scope: Default::default(),
        });
        assert_eq!(reply, ClientReply::Done);
        file
    };
    let [winner, loser] = [0, 1].map(|position| swap(&mut cluster, 1000, &[position]));
    let check_conflict = |cluster: &mut TestCluster| {
        let reply = cluster.request(ClientRequest::Submit(loser.clone()));
        assert!(matches!(&reply, ClientReply::Refused(it) if it.cause == Cause::Conflict), "{reply:?}");
    };
    assert_eq!(cluster.request(ClientRequest::Submit(winner.clone())), ClientReply::Done);
    let before = insert(&mut cluster);
    check_conflict(&mut cluster);
    cluster.finish(winner.id);
    let after = insert(&mut cluster);
    check_conflict(&mut cluster);
    let files = ids(&cluster.open("t").unwrap().1);
    assert_eq!([files[0], files[1], files[3]], [first.files[1].id, before, after]);
    cluster.run_until(2 * LEASE_DURATION, |cluster| cluster.files() == 4 * 3);
}

#[test]
fn a_swap_whose_rows_do_not_add_up_changes_nothing() {
    let mut cluster = TestCluster::new(3);
    cluster.put("t", 2);
    let first = swap(&mut cluster, 10, &[]);
    run(&mut cluster, first);
    let before = cluster.open("t").unwrap().1;
    let rows = before.files[2].rows;
    for (expected, adds_up) in [((rows + 1, rows + 2), false), ((0, rows - 1), false), ((rows, rows), true)] {
        let mut job = swap(&mut cluster, 10, &[0]);
        job.plan.destination.expected_rows = Some(expected);
        assert_eq!(cluster.request(ClientRequest::Submit(job.clone())), ClientReply::Done);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.report(ClientRequest::Job(job.id)).error.is_none(), adds_up);
        assert_eq!(ids(&cluster.open("t").unwrap().1) != ids(&before), adds_up);
    }
}

#[test]
fn files_are_repaired_while_swaps_move_them() {
    let mut cluster = TestCluster::new(5);
    let first = cluster.put("t", 200);
    cluster.crash_two_holders(first.files[199].id);
    for _ in 0..100 {
        let job = swap(&mut cluster, 10, &[0]);
        run(&mut cluster, job);
    }
    cluster.run_until(60 * SECOND, |cluster| {
        matches!(cluster.request(ClientRequest::Tables), ClientReply::Tables(tables) if tables[0].copies == 3)
    });
    assert!(ids(&cluster.open("t").unwrap().1).starts_with(&ids(&first)[100..]));
}

#[test]
fn a_swap_gives_way_to_an_older_change_that_has_started_again_until_its_client_is_gone() {
    let mut cluster = TestCluster::new(3);
    cluster.put("t", 2);
    let of_statement = |started_ms: u64, mut job: JobSubmission| {
        let statement = Statement::new(JobId(1 << 60 | started_ms), StatementState::InClient);
        job.metadata.statement = Some(Statement { table: Some("t".into()), started_ms, ..statement }.into());
        job
    };
    for newer in 10..14 {
        let [change, search] = [swap(&mut cluster, 1, &[]), cluster.submission(plan(1, 1, None))];
        run(&mut cluster, of_statement(newer, change));
        run(&mut cluster, of_statement(2, search));
    }
    let older = of_statement(1, swap(&mut cluster, 1, &[]));
    run(&mut cluster, older);
    let newer = of_statement(3, swap(&mut cluster, 1, &[]));
    let reply = cluster.request(ClientRequest::Submit(newer.clone()));
    assert!(matches!(&reply, ClientReply::Refused(it) if it.cause == Cause::Conflict), "{reply:?}");
    cluster.run_for(2 * LEASE_DURATION);
    run(&mut cluster, newer);
}

#[test]
fn readers_keep_only_their_own_files_whatever_is_swapped_between_them() {
    for seed in 0..12_u64 {
        let mut cluster = TestCluster::new(3);
        cluster.put("t", 6);
        let mut readers = Vec::new();
        for round in 0..8 {
            let (version, table) = cluster.open("t").unwrap();
            let bits = cluster.next_id().rotate_left(5 * seed as u32) & cluster.next_id() >> seed;
            let removed = Vec::from_iter((0..table.files.len() as u32).filter(|at| bits >> at & 1 == 1));
            let job = swap(&mut cluster, 10, &removed);
            run(&mut cluster, job);
            if round % 4 == seed % 3 {
                readers.push((version, table));
            } else {
                cluster.request(ClientRequest::Close { version, reader: READER });
            }
        }
        let (version, latest) = cluster.open("t").unwrap();
        if seed % 2 == 0 {
            readers.push((version, latest));
        } else {
            cluster.request(ClientRequest::Close { version, reader: READER });
            cluster.drop_table("t");
        }
        cluster.run_for(5 * SECOND);
        for (version, table) in &readers {
            let what = ReadTarget::State(TableState { version: version.0, files: table.files.len() as u32 });
            let reply = cluster.request(ClientRequest::Open { what, reader: READER });
            let ClientReply::Opened { manifest, .. } = reply else { panic!("{reply:?}") };
            assert_eq!(ids(&manifest), ids(table));
            assert!(cluster.is_fully_replicated(table));
        }
        let needed = BTreeSet::from_iter(readers.iter().flat_map(|(_, table)| ids(table)));
        assert_eq!(cluster.files(), 3 * needed.len(), "seed {seed}");
    }
}

#[test]
fn a_statement_without_a_lasting_table_gives_way_to_nobody() {
    let mut cluster = TestCluster::new(3);
    cluster.put("t", 1);
    let older = Statement::new(JobId(1 << 60), StatementState::InClient);
    for _ in 0..4 {
        let mut step = cluster.submission(plan(1, 1, None));
        step.metadata.statement = Some(older.clone().into());
        run(&mut cluster, step);
    }
    let mut change = swap(&mut cluster, 1, &[0]);
    change.metadata.statement =
        Some(Statement { started_ms: 1, ..Statement::new(change.id, StatementState::InJob) }.into());
    run(&mut cluster, change);
}
