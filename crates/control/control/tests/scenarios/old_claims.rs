//! Tests of how a cluster that is not finalized claims and closes request ids, as its log must always be replayed.

use tidewater_control::protocol::{
    ClaimRequest, ClaimStep, ClientReply, ClientRequest, Decision, RequestFingerprint,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{JobId, Statement, StatementState};

use crate::client::plan;
use crate::cluster::TestCluster;

const ID: JobId = JobId(7);
const GIVE_UP: ClaimStep = ClaimStep::GiveUp { launched: None };
const CLOSE: ClaimStep = ClaimStep::Decide(Decision::Close { has_result: false });
const EXPORT: ClaimStep = ClaimStep::Decide(Decision::Export);
const LEAVE: ClaimStep = ClaimStep::Decide(Decision::Leave);

fn request(sql: u32) -> RequestFingerprint {
    RequestFingerprint { sql, ..Default::default() }
}

fn begin(sql: u32) -> ClaimStep {
    ClaimStep::Begin { request: request(sql), saves_table: true, launched: None }
}

fn is_done(cluster: &mut TestCluster, request: ClientRequest) -> bool {
    match cluster.request(request) {
        ClientReply::Done => true,
        ClientReply::Refused(_) => false,
        other => panic!("{other:?}"),
    }
}

fn claim(cluster: &mut TestCluster, attempt: u64, step: ClaimStep) -> bool {
    is_done(cluster, ClientRequest::Claim(ClaimRequest { id: ID, attempt, step }.into()))
}

fn submit(cluster: &mut TestCluster, attempt: u64, sql: u32) -> bool {
    let mut job = cluster.submission(plan(1, 10, Some("t")));
    (job.id, job.fingerprint) = (ID, Some(request(sql).into()));
    job.metadata.statement = Some(Statement { attempt, ..Statement::new(ID, StatementState::InJob) }.into());
    is_done(cluster, ClientRequest::Submit(job))
}

#[test]
fn a_claimed_id_is_refused_to_another_request_until_it_is_given_up() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!(claim(cluster, 1, begin(1)));
    cluster.migrate();
    assert!(!claim(cluster, 2, begin(2)) && !submit(cluster, 2, 2));
    assert!(claim(cluster, 1, GIVE_UP) && submit(cluster, 2, 2));
}

#[test]
fn an_attempt_cannot_commit_once_another_has_given_up() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!(claim(cluster, 1, begin(1)) && claim(cluster, 2, GIVE_UP));
    assert!(!claim(cluster, 1, begin(1)));
    assert!(!claim(cluster, 1, ClaimStep::Commit) && !submit(cluster, 1, 1));
    assert!(claim(cluster, 3, begin(1)) && submit(cluster, 3, 1));
    assert!(!claim(cluster, 4, GIVE_UP));
}

#[test]
fn a_cancellation_reaches_an_attempt_that_many_others_have_followed() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!((1..40).all(|attempt| claim(cluster, attempt, begin(1))) && claim(cluster, 0, ClaimStep::Cancel));
    assert!((1..40).all(|attempt| !claim(cluster, attempt, ClaimStep::Commit)));
    assert!((2..40).all(|attempt| claim(cluster, attempt, GIVE_UP)));
    assert!(!claim(cluster, 1, ClaimStep::Commit));
}

#[test]
fn a_commit_stays_in_doubt_however_many_follow_it() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!((1..40).all(|it| claim(cluster, it, begin(1)) && claim(cluster, it, ClaimStep::Commit)));
    assert!((2..40).all(|attempt| !claim(cluster, attempt, GIVE_UP)));
}

#[test]
fn no_attempt_can_give_up_once_another_has_begun_to_commit() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    for step in [begin(1), ClaimStep::Commit, begin(1)] {
        assert!(claim(cluster, 1, step));
    }
    for killed in 2..40 {
        assert!(claim(cluster, killed, begin(1)));
    }
    assert!(!claim(cluster, 39, GIVE_UP));
    assert!(claim(cluster, 1, GIVE_UP));
}

#[test]
fn a_closed_id_is_refused_to_every_attempt_under_every_leader() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!(claim(cluster, 1, begin(1)) && claim(cluster, 2, CLOSE));
    cluster.migrate();
    for attempt in [1, 3] {
        assert!([begin(1), ClaimStep::Commit, EXPORT].into_iter().all(|step| !claim(cluster, attempt, step)));
        assert!(!submit(cluster, attempt, 1) && !submit(cluster, attempt, 2));
        assert!(claim(cluster, attempt, LEAVE) && claim(cluster, attempt, CLOSE));
    }
}

#[test]
fn an_id_cannot_be_closed_while_another_attempt_may_publish() {
    for publication in [ClaimStep::Commit, EXPORT] {
        let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
        assert!(claim(cluster, 1, begin(1)) && claim(cluster, 1, publication));
        assert!(!claim(cluster, 2, CLOSE) && !claim(cluster, 0, ClaimStep::Decide(Decision::Cancel)));
        assert!(claim(cluster, 1, LEAVE) && claim(cluster, 2, CLOSE));
    }
}

#[test]
fn an_attempt_that_leaves_stops_no_other() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!(claim(cluster, 1, begin(1)) && claim(cluster, 2, begin(1)) && claim(cluster, 2, LEAVE));
    assert!(submit(cluster, 1, 1) && !claim(cluster, 3, CLOSE));
}

#[test]
fn the_id_of_a_published_export_cannot_be_closed() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    assert!(claim(cluster, 1, EXPORT));
    let output = Some("/out".into());
    let published = Statement { attempt: 1, output, ..Statement::new(ID, StatementState::Succeeded) };
    assert!(is_done(cluster, ClientRequest::RecordStatement(published.into())));
    assert!(!claim(cluster, 2, CLOSE));
}
