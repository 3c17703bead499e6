//! Tests of reading a job's result after its table has changed.

use tidewater_control::protocol::{ClientReply, ClientRequest, ReadTarget};
use tidewater_types::{FileId, JobId, SaveMode};

use crate::client::{READER, plan};
use crate::cluster::{SECOND, TestCluster};

fn result_files(cluster: &mut TestCluster, job: JobId) -> Option<Vec<FileId>> {
    match cluster.request(ClientRequest::Open { what: ReadTarget::Result(job), reader: READER }) {
        ClientReply::Opened { manifest, .. } => Some(manifest.files.iter().map(|file| file.id).collect()),
        _ => None,
    }
}

fn insert(cluster: &mut TestCluster, name: &str) {
    let mode = SaveMode::Append { version: cluster.open(name).unwrap().0.0 };
    let (id, manifest) = cluster.upload(2);
    let publish =
        ClientRequest::Publish { id, name: Some(name.into()), manifest, mode, scope: Default::default() };
    assert_eq!(cluster.request(publish), ClientReply::Done);
}

#[test]
fn a_result_does_not_gain_the_files_of_later_inserts() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(3, 10, Some("totals")));
    cluster.finish(job);
    let own = result_files(&mut cluster, job);
    assert_eq!(own.as_ref().map(Vec::len), Some(3));
    insert(&mut cluster, "totals");
    assert_eq!(result_files(&mut cluster, job), own);
    assert_eq!(cluster.open("totals").unwrap().1.files.len(), 5);

    // The lease keeps the version after its table is replaced.
    cluster.put("totals", 1);
    cluster.restart(cluster.leader().unwrap());
    assert_eq!(result_files(&mut cluster, job), own);
}

#[test]
fn a_table_is_no_result_if_nothing_says_which_files_it_began_with() {
    let mut cluster = TestCluster::new(3);
    let (upload, manifest) = cluster.upload(1);
    assert_eq!(cluster.publish(upload, "totals", manifest), ClientReply::Done);
    insert(&mut cluster, "totals");
    assert_eq!(result_files(&mut cluster, upload), None);
}

#[test]
fn a_result_is_kept_for_its_ten_minutes_however_many_follow_it() {
    let mut cluster = TestCluster::new(3);
    let first = cluster.submit(plan(1, 1, None));
    cluster.finish(first);
    for _ in 0..300 {
        let job = cluster.submit(plan(1, 1, None));
        cluster.finish(job);
    }
    cluster.run_for(550 * SECOND);
    assert!(result_files(&mut cluster, first).is_some());
    cluster.run_until(100 * SECOND, |cluster| cluster.files() == 0);
}

#[test]
fn the_listings_of_a_direct_output_are_kept_for_as_long_as_its_files() {
    let mut cluster = TestCluster::new(3);
    let mut direct = plan(1, 1, None);
    direct.destination.is_direct = true;
    let job = cluster.submit(direct);
    cluster.finish(job);
    cluster.restart(cluster.leader().unwrap());
    cluster.run_for(3550 * SECOND);
    assert!(result_files(&mut cluster, job).is_some());
    cluster.run_until(100 * SECOND, |cluster| cluster.files() == 0);
}

#[test]
fn the_job_of_a_direct_output_is_remembered_until_it_is_released() {
    let mut cluster = TestCluster::new(3);
    let mut direct = plan(1, 1, None);
    direct.destination.is_direct = true;
    let job = cluster.submit(direct);
    cluster.finish(job);
    let is_known_after = |cluster: &mut TestCluster, others| {
        for _ in 0..others {
            let other = cluster.submit(plan(1, 1000, None));
            cluster.request(ClientRequest::Cancel(other));
        }
        cluster.request(ClientRequest::Job(job)) != ClientReply::NotFound
    };
    assert!(is_known_after(&mut cluster, 4200));
    cluster.request(ClientRequest::Release(job));
    assert!(!is_known_after(&mut cluster, 1));
}
