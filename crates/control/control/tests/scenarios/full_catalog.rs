//! A catalog whose budget of 2.7 MiB is taken by tables that have been dropped or replaced.

use bytes::Bytes;
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_types::format::FormatVersion;
use tidewater_types::{JobPlan, SaveMode, TableManifest};

use crate::client::{plan, wide_schema};
use crate::cluster::{SECOND, TestCluster};

fn wide_save(name: &str, task_ms: u32) -> JobPlan {
    JobPlan { result_schema: wide_schema(), ..plan(1, task_ms, Some(name)) }
}

/// Returns a new leader's cluster, in which dropped tables exceed the budget until the inherited leases expire.
fn cluster_with_dropped_tables() -> TestCluster {
    let mut cluster = TestCluster::new(5);
    for name in ["a", "b", "c", "a"] {
        let job = cluster.submit(wide_save(name, 1));
        cluster.finish(job);
        cluster.open(name);
    }
    for name in ["a", "b", "c"] {
        let request = cluster.drop_request(name);
        assert_eq!(cluster.request(request), ClientReply::Done);
    }
    cluster.crash(cluster.leader().unwrap());
    cluster.wait_until_up(4);
    cluster
}

/// Retries for as long as a client does by default.
fn answer(cluster: &mut TestCluster, request: ClientRequest) -> ClientReply {
    for _ in 0..30 {
        let call_id = cluster.send_request(cluster.leader().unwrap(), request.clone());
        match cluster.reply(call_id) {
            ClientReply::NotLeader { .. } => cluster.run_for(SECOND),
            reply => return reply,
        }
    }
    panic!("the leader stays busy")
}

#[test]
fn dropped_tables_get_no_job_refused_by_a_new_leader() {
    for plan in [plan(1, 1, None), wide_save("d", 1)] {
        let mut cluster = cluster_with_dropped_tables();
        let submission = cluster.submission(plan);
        assert_eq!(answer(&mut cluster, ClientRequest::Submit(submission.clone())), ClientReply::Done);
        cluster.finish(submission.id);
    }
}

#[test]
fn dropped_tables_get_no_upload_refused_by_a_new_leader() {
    for name in [None, Some("d".to_owned())] {
        let mut cluster = cluster_with_dropped_tables();
        let (id, manifest) = cluster.upload(1);
        let request =
            ClientRequest::Publish { id, name, manifest, mode: SaveMode::Replace, scope: Default::default() };
        assert_eq!(answer(&mut cluster, request), ClientReply::Done);
    }
}

#[test]
fn a_job_does_not_fail_at_its_end_for_a_version_that_was_replaced_meanwhile() {
    let mut cluster = TestCluster::new(3);
    let save = |cluster: &mut TestCluster, name| {
        let (id, manifest) = cluster.upload(1);
        let manifest = TableManifest { schema: wide_schema(), ..manifest };
        assert_eq!(cluster.publish(id, name, manifest), ClientReply::Done);
    };
    save(&mut cluster, "a");
    save(&mut cluster, "b");
    let job = cluster.submit(wide_save("c", 3000));
    cluster.open("a");
    save(&mut cluster, "a");
    cluster.finish(job);
}

#[test]
fn schemas_of_either_version_come_back_whole_and_new_ones_take_less_room() {
    let schema = Bytes::from(b"a column, ".repeat(90 << 10));
    let mut cluster = TestCluster::upgraded(3);
    let put = |cluster: &mut TestCluster, name: &str| {
        let (id, manifest) = cluster.upload(1);
        let reply = cluster.publish(id, name, TableManifest { schema: schema.clone(), ..manifest });
        assert_eq!(reply, ClientReply::Done);
    };
    put(&mut cluster, "old");
    assert_eq!(cluster.request(ClientRequest::Finalize(FormatVersion::NEWEST)), ClientReply::Done);
    let names = ["a", "b", "c", "d"];
    names.iter().for_each(|name| put(&mut cluster, name));
    let job = cluster.submit(JobPlan { result_schema: schema.clone(), ..plan(1, 1, Some("saved")) });
    cluster.finish(job);
    (0..3).for_each(|index| cluster.restart(index));
    cluster.wait_until_up(3);
    for name in names.into_iter().chain(["old", "saved"]) {
        assert!(cluster.open(name).unwrap().1.schema == schema, "{name}");
    }
}
