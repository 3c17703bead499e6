//! Tests of the one record that the catalog keeps for each request id.

use bytes::Bytes;
use tidewater_control::protocol::{
    ClaimRequest, ClaimStep, ClientReply, ClientRequest, Decision, JobSubmission, MAX_FIRST_SEEN_BYTES,
    PublicationRequest, PublicationStep, RequestFingerprint, RequestPhase, RequestRecord, outdated_writer,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{Cause, Failure, JobId, Statement, StatementState};

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};

const ID: JobId = JobId(1 << 40);
const BEGIN: ClaimStep = begin(1);
const LEAVE: ClaimStep = ClaimStep::Decide(Decision::Leave);
const CLOSE: ClaimStep = ClaimStep::Decide(Decision::Close { has_result: true });
const CANCEL: ClaimStep = ClaimStep::Decide(Decision::Cancel);
const OLD_EXPORT: ClaimStep = ClaimStep::Decide(Decision::Export);

const fn request(sql: u32) -> RequestFingerprint {
    let input = tidewater_control::protocol::InputFingerprint::Absent;
    RequestFingerprint { sql, destination: 0, options: 0, path: 0, input, details: None, bound: None }
}

const fn begin(sql: u32) -> ClaimStep {
    ClaimStep::Begin { request: request(sql), saves_table: true, launched: None }
}

fn publish(staged: &'static str) -> PublicationStep {
    PublicationStep::Publish { staged: staged.into(), replaces: None }
}

fn statement(id: JobId, attempt: u64, state: StatementState) -> Statement {
    Statement { attempt, claim: Some(id), output: Some("/out".into()), ..Statement::new(id, state) }
}

impl TestCluster {
    fn outcome_of(&mut self, request: ClientRequest) -> Result<ClientReply, Failure> {
        match self.request(request) {
            ClientReply::Refused(failure) => Err(failure),
            reply => Ok(reply),
        }
    }

    fn claim(&mut self, id: JobId, attempt: u64, step: ClaimStep) -> Result<(), Failure> {
        self.outcome_of(ClientRequest::Claim(ClaimRequest { id, attempt, step }.into())).map(drop)
    }

    fn ask(&mut self, id: JobId, attempt: u64, step: PublicationStep) -> Result<RequestRecord, Failure> {
        let request = PublicationRequest { id, attempt, has_request_id: true, step };
        match self.outcome_of(ClientRequest::Publication(request.into()))? {
            ClientReply::RequestState(state) => Ok(state.record.unwrap()),
            other => panic!("{other:?}"),
        }
    }

    fn may_publish(&mut self, id: JobId, attempt: u64, staged: &'static str) -> bool {
        self.ask(id, attempt, publish(staged)).is_ok_and(|it| it.allows(staged.as_bytes()))
    }

    fn record(&mut self, id: JobId) -> Option<RequestRecord> {
        let ClientReply::RequestState(state) = self.request(ClientRequest::RequestState(id)) else {
            panic!()
        };
        state.record
    }

    fn phase(&mut self, id: JobId) -> Option<RequestPhase> {
        self.record(id).map(|it| it.phase)
    }

    fn tell(&mut self, id: JobId, attempt: u64, state: StatementState) {
        self.outcome_of(ClientRequest::RecordStatement(statement(id, attempt, state).into())).unwrap();
    }

    fn export_job(&mut self, id: JobId) -> JobSubmission {
        let mut job =
            JobSubmission { id, fingerprint: Some(request(1).into()), ..self.submission(plan(1, 1, None)) };
        job.metadata.statement = Some(statement(id, 1, StatementState::InClient).into());
        job
    }

    /// Runs the job of an export, whose client is attempt 1.
    fn compute(&mut self, id: JobId) {
        let job = self.export_job(id);
        self.outcome_of(ClientRequest::Submit(job)).unwrap();
        self.finish(id);
    }

    /// Uses this many further request ids, for changes to lake tables that are published or closed.
    fn use_ids(&mut self, count: usize, are_published: bool) {
        for _ in 0..count {
            let id = JobId(self.next_id().wrapping_mul(0x2545_f491_4f6c_dd1d));
            match are_published {
                true => _ = self.ask(id, 1, PublicationStep::Confirm).unwrap(),
                false => self.claim(id, 1, CLOSE).unwrap(),
            }
        }
    }
}

/// A cluster on which attempts 1 to 3 are ready to publish `ID`.
fn ready(is_export: bool) -> TestCluster {
    let mut cluster = TestCluster::new(3);
    match is_export {
        true => cluster.compute(ID),
        false => (1..=3).for_each(|attempt| cluster.claim(ID, attempt, BEGIN).unwrap()),
    }
    cluster
}

#[test]
fn an_id_is_refused_to_another_request_until_its_attempts_have_left() {
    let cluster = &mut TestCluster::new(3);
    cluster.claim(ID, 1, BEGIN).unwrap();
    cluster.ask(ID, 1, PublicationStep::See("seen".into())).unwrap();
    cluster.restart(cluster.leader().unwrap());
    assert!(cluster.claim(ID, 2, begin(2)).is_err());
    cluster.claim(ID, 1, LEAVE).unwrap();
    cluster.claim(ID, 2, begin(2)).unwrap();
    assert!(!cluster.may_publish(ID, 1, "a"));
}

#[test]
fn a_closed_id_is_refused_to_every_attempt_under_every_leader() {
    for (is_export, step) in [(false, CLOSE), (false, CANCEL), (true, CLOSE), (true, CANCEL)] {
        let cluster = &mut ready(is_export);
        cluster.claim(ID, 2, step).unwrap();
        cluster.restart(cluster.leader().unwrap());
        for attempt in [1, 4] {
            for step in [publish("a"), PublicationStep::Copy, PublicationStep::Confirm] {
                assert!(cluster.ask(ID, attempt, step).is_err());
            }
            cluster.claim(ID, attempt, CLOSE).unwrap();
        }
        let job = cluster.export_job(ID);
        assert!(is_export || cluster.outcome_of(ClientRequest::Submit(job)).is_err());
    }
}

#[test]
fn a_request_is_bound_to_the_first_write_that_was_allowed() {
    for is_export in [false, true] {
        let cluster = &mut ready(is_export);
        assert!(cluster.may_publish(ID, 1, "a") && cluster.may_publish(ID, 1, "b"));
        cluster.restart(cluster.leader().unwrap());
        assert!(!cluster.may_publish(ID, 2, "a") && cluster.may_publish(ID, 2, "b"));
        assert!(!cluster.may_publish(ID, 1, "a"));
        let takeover = |replaces: &'static str| PublicationStep::Publish {
            staged: "c".into(),
            replaces: Some(replaces.into()),
        };
        assert!(!cluster.ask(ID, 3, takeover("a")).unwrap().allows(b"c"));
        assert!(cluster.ask(ID, 3, takeover("b")).unwrap().allows(b"c"));

        cluster.tell(ID, 3, StatementState::Succeeded);
        assert_eq!(cluster.phase(ID), Some(RequestPhase::Published));
        assert!(!cluster.may_publish(ID, 2, "c") && !cluster.ask(ID, 2, takeover("c")).unwrap().allows(b"c"));
        assert!(cluster.claim(ID, 1, CLOSE).is_err());
    }
}

#[test]
fn an_id_cannot_be_closed_until_every_publisher_has_withdrawn() {
    for is_export in [false, true] {
        let cluster = &mut ready(is_export);
        assert!(cluster.may_publish(ID, 1, "a") && cluster.may_publish(ID, 2, "a"));
        cluster.tell(ID, 1, StatementState::Unknown("it was killed".into()));
        assert!(cluster.claim(ID, 2, CLOSE).is_err() && cluster.claim(ID, 0, CANCEL).is_err());
        cluster.tell(ID, 1, StatementState::Failed(Failure::data("it has changed nothing")));
        assert_eq!(cluster.record(ID), Some(RequestRecord::default()));
        cluster.claim(ID, 3, CLOSE).unwrap();
    }
}

#[test]
fn a_publisher_stays_in_doubt_however_many_follow_it() {
    let cluster = &mut ready(true);
    assert!((1..40).all(|attempt| cluster.may_publish(ID, attempt, "a")));
    assert!((2..40).all(|attempt| cluster.claim(ID, attempt, CLOSE).is_err()));
}

#[test]
fn a_copy_keeps_the_id_from_being_closed_and_settles_nothing() {
    let cluster = &mut ready(true);
    cluster.ask(ID, 2, PublicationStep::Copy).unwrap();
    cluster.tell(ID, 2, StatementState::Succeeded);
    assert!(cluster.claim(ID, 3, CLOSE).is_err() && cluster.may_publish(ID, 1, "a"));
}

#[test]
fn what_a_request_first_saw_stays_until_the_room_for_it_runs_out() {
    let cluster = &mut TestCluster::new(1);
    let see = |cluster: &mut TestCluster, id, byte| {
        let step = PublicationStep::See(vec![byte; MAX_FIRST_SEEN_BYTES].into());
        cluster.ask(id, 1, step).unwrap().first_seen.unwrap()
    };
    let first = see(cluster, ID, 1);
    cluster.compute(ID);
    assert_eq!(see(cluster, ID, 2), first);
    (1..64).for_each(|other| _ = see(cluster, JobId(other << 50), 3));
    assert_eq!(see(cluster, ID, 2), first);
    assert_eq!(see(cluster, JobId(64 << 50), 3).len(), MAX_FIRST_SEEN_BYTES);
    assert_eq!(see(cluster, ID, 2), Bytes::new());
    assert!(cluster.ask(ID, 1, PublicationStep::See(vec![0; MAX_FIRST_SEEN_BYTES + 1].into())).is_err());
}

#[test]
fn an_undelivered_export_can_be_cancelled_after_its_statement_is_evicted() {
    let cluster = &mut ready(true);
    cluster.run_for(30 * SECOND);
    for _ in 0..600 {
        let mut job = cluster.submission(plan(1, 1, None));
        let statement = Statement { sql: "n".repeat(120), ..Statement::new(job.id, StatementState::InJob) };
        job.metadata.statement = Some(statement.into());
        cluster.outcome_of(ClientRequest::Submit(job.clone())).unwrap();
        cluster.finish(job.id);
    }
    let ClientReply::Statement(Some(evicted)) = cluster.request(ClientRequest::Statement(ID)) else {
        panic!()
    };
    assert_eq!(evicted.output, None);
    cluster.claim(ID, 0, CANCEL).unwrap();
    assert_eq!(cluster.phase(ID), Some(RequestPhase::Closed));
}

#[test]
fn a_record_is_forgotten_as_a_whole_and_never_while_it_is_publishing() {
    let cluster = &mut TestCluster::new(1);
    let [export, change, published_export, published_change, closed] =
        [1, 2, 3, 4, 5].map(|it| JobId(it << 40));
    [export, published_export].into_iter().for_each(|id| cluster.compute(id));
    [change, published_change, closed].into_iter().for_each(|id| cluster.claim(id, 1, BEGIN).unwrap());
    assert!(
        [export, change, published_export, published_change]
            .into_iter()
            .all(|id| cluster.may_publish(id, 1, "a"))
    );
    [published_export, published_change]
        .into_iter()
        .for_each(|id| cluster.tell(id, 1, StatementState::Succeeded));
    cluster.claim(closed, 2, CLOSE).unwrap();

    cluster.use_ids(8189, true);
    assert_eq!(cluster.phase(published_export), Some(RequestPhase::Published));
    cluster.use_ids(3, true);
    assert_eq!([published_export, closed].map(|id| cluster.phase(id)), [None; 2]);
    assert_eq!(cluster.request(ClientRequest::Job(published_export)), ClientReply::NotFound);
    assert_eq!(cluster.phase(published_change), Some(RequestPhase::Published));
    cluster.use_ids(1024, true);
    cluster.restart(0);

    for id in [export, change] {
        assert!(cluster.claim(id, 2, CLOSE).is_err() && !cluster.may_publish(id, 2, "b"));
        assert!(cluster.may_publish(id, 2, "a"));
    }
    assert!(matches!(cluster.request(ClientRequest::Job(export)), ClientReply::Job(_)));
    assert!([published_export, closed].into_iter().all(|id| !cluster.may_publish(id, 1, "a")));
    assert_eq!(cluster.claim(published_change, 2, BEGIN).unwrap_err().cause, Cause::SavedLongAgo);
}

#[test]
fn too_many_unfinished_publications_are_refused_until_one_is_dismissed() {
    let cluster = &mut TestCluster::new(1);
    let ask = |cluster: &mut TestCluster, id| {
        cluster.claim(JobId(id), 1, BEGIN).unwrap();
        cluster.may_publish(JobId(id), 1, "a")
    };
    assert!((1..=4096).all(|id| ask(cluster, id)) && !ask(cluster, 4097) && ask(cluster, 1));
    cluster.outcome_of(ClientRequest::DismissAlerts(JobId(1))).unwrap();
    assert!(ask(cluster, 4097) && cluster.claim(JobId(1), 2, CLOSE).is_err());
}

#[test]
fn finalizing_keeps_what_is_known_of_each_id_and_refuses_the_old_steps() {
    let cluster = &mut TestCluster::of_format(3, FormatVersion::V14);
    let ids @ [waiting, exporting, exported, closed_export, begun, committing, committed, closed] =
        [1, 2, 3, 4, 5, 6, 7, 8].map(|it| JobId(it << 40));
    ids[..4].iter().for_each(|&id| cluster.compute(id));
    ids[4..].iter().for_each(|&id| cluster.claim(id, 1, BEGIN).unwrap());
    [exporting, exported].into_iter().for_each(|id| cluster.claim(id, 1, OLD_EXPORT).unwrap());
    [committing, committed].into_iter().for_each(|id| cluster.claim(id, 1, ClaimStep::Commit).unwrap());
    [exported, committed].into_iter().for_each(|id| cluster.tell(id, 1, StatementState::Succeeded));
    [closed_export, closed].into_iter().for_each(|id| cluster.claim(id, 2, CLOSE).unwrap());
    cluster.migrate();
    assert!(cluster.ask(waiting, 1, publish("a")).is_err() && cluster.record(waiting).is_none());

    cluster.outcome_of(ClientRequest::Finalize(FormatVersion::V15)).unwrap();
    (0..3).for_each(|index| cluster.restart(index));
    use RequestPhase::*;
    let phases = [Open, Publishing, Published, Closed].map(Some);
    assert_eq!(ids.map(|id| cluster.phase(id)), [phases, phases].as_flattened());
    assert_eq!(cluster.claim(waiting, 1, OLD_EXPORT), Err(outdated_writer()));
    assert_eq!(cluster.claim(begun, 1, ClaimStep::Commit), Err(outdated_writer()));
    let mut job = cluster.export_job(JobId(9 << 40));
    job.metadata.statement.as_mut().unwrap().client_format = FormatVersion::default();
    assert_eq!(cluster.outcome_of(ClientRequest::Submit(job)), Err(outdated_writer()));

    assert!(cluster.claim(begun, 2, begin(2)).is_err());
    assert_eq!(
        ids.map(|id| cluster.may_publish(id, 2, "a")),
        [true, false, false, false, false, false, false, false]
    );
    assert!(cluster.may_publish(begun, 1, "a"));
    cluster.tell(exporting, 1, StatementState::Succeeded);
    assert_eq!(cluster.phase(exporting), Some(Published));
}

#[test]
fn an_id_of_format_14_lasts_as_long_after_finalizing() {
    let cluster = &mut TestCluster::of_format(1, FormatVersion::V14);
    cluster.compute(ID);
    cluster.use_ids(8192, false);
    cluster.migrate();
    cluster.outcome_of(ClientRequest::Finalize(FormatVersion::V15)).unwrap();
    cluster.use_ids(8191, false);
    assert!(cluster.may_publish(ID, 1, "a"));
}
