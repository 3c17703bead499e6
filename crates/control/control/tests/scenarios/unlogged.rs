//! Small queries that the leader keeps out of its log.

use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission, ReadTarget};
use tidewater_types::{JobId, JobState, Statement, StatementState, StoredFile};

use crate::client::{READER, plan};
use crate::cluster::{SECOND, TestCluster};

fn submit_query(cluster: &mut TestCluster, submission: JobSubmission) -> JobId {
    assert_eq!(cluster.request(ClientRequest::SubmitQuery(submission.clone())), ClientReply::Done);
    submission.id
}

fn open_result(cluster: &mut TestCluster, job: JobId) -> ClientReply {
    cluster.request(ClientRequest::Open { what: ReadTarget::Result(job), reader: READER })
}

fn has_no_runs(cluster: &mut TestCluster) -> bool {
    cluster.machines.iter().all(|machine| machine.control.is_none() || machine.runs.is_empty())
}

#[test]
fn a_small_query_is_listed_with_its_outcome_and_costs_no_log_entry() {
    let mut cluster = TestCluster::new(3);
    let mut submission = cluster.submission(plan(3, 5, None));
    let before = submission.as_of;
    let statement = Statement::new(submission.id, StatementState::InClient);
    submission.metadata = statement.clone().into_metadata(0);
    let job = submit_query(&mut cluster, submission);
    assert_eq!(cluster.finish(job).output.copies, 1);
    assert!(matches!(open_result(&mut cluster, job), ClientReply::UnloggedResult(_)));
    cluster.request(ClientRequest::Release(job));
    cluster.request(ClientRequest::RecordStatement(
        Statement { state: StatementState::Succeeded, ..statement }.into(),
    ));
    cluster.run_until(SECOND / 10, has_no_runs);
    cluster.run_for(30 * SECOND);
    let ClientReply::Jobs(mut jobs) = cluster.request(ClientRequest::Jobs) else { panic!() };
    assert_eq!(jobs.pop().map(|job| job.displayed().state), Some(JobState::Succeeded));
    assert_eq!(cluster.cluster_status().as_of, before);
}

#[test]
fn nothing_is_left_of_a_query_whose_client_or_leader_is_lost() {
    let mut cluster = TestCluster::new(3);
    let submissions = [plan(3, 5, None), plan(30, 1000, None)].map(|plan| cluster.submission(plan));
    let [unread, unfinished] = submissions;
    let unread = submit_query(&mut cluster, unread);
    cluster.run_for(20 * SECOND);
    assert_eq!(open_result(&mut cluster, unread), ClientReply::NotFound);
    assert!(has_no_runs(&mut cluster));

    let unfinished = submit_query(&mut cluster, unfinished);
    cluster.run_for(3 * SECOND);
    cluster.crash(cluster.leader().unwrap());
    assert_eq!(cluster.request(ClientRequest::Watch(unfinished)), ClientReply::NotFound);
    cluster.run_until(2 * SECOND, has_no_runs);
}

#[test]
fn a_query_keeps_the_version_that_it_reads_through_a_drop() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 3);
    let (version, table) = cluster.open("scans").unwrap();
    let mut submission =
        JobSubmission { reads: vec![Some(version)], ..cluster.submission(plan(1, 30_000, None)) };
    submission.plan.inputs[0].files = table.files.iter().map(StoredFile::as_input).collect();
    let job = submit_query(&mut cluster, submission.clone());
    cluster.request(ClientRequest::Close { version, reader: READER });
    cluster.drop_table("scans");
    cluster.run_for(50 * SECOND);
    assert!(cluster.is_fully_replicated(&table));
    cluster.finish(job);
    cluster.run_until(10 * SECOND, |cluster| cluster.replicas(table.files[0].id) == 0);
    let late = ClientRequest::SubmitQuery(JobSubmission { id: JobId(cluster.next_id()), ..submission });
    assert!(matches!(cluster.request(late), ClientReply::Refused(_)));
}

#[test]
fn a_job_is_logged_if_it_saves_has_a_request_id_or_leaves_the_listing_to_the_leader() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 3);
    let (version, _) = cluster.open("scans").unwrap();
    let saving = cluster.submission(plan(1, 5, Some("totals")));
    let named =
        JobSubmission { fingerprint: Some(Default::default()), ..cluster.submission(plan(1, 5, None)) };
    let mut unlisted = JobSubmission { reads: vec![Some(version)], ..cluster.submission(plan(1, 5, None)) };
    unlisted.plan.inputs[0].files = Default::default();
    for submission in [saving, named, unlisted] {
        let job = submit_query(&mut cluster, submission);
        assert_eq!(cluster.finish(job).output.copies, 3);
        assert!(matches!(open_result(&mut cluster, job), ClientReply::Opened { .. }));
    }
}
