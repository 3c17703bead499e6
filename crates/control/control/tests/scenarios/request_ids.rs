//! Tests of a request id that is used again, for the same request or for a different one.

use tidewater_control::protocol::{
    BoundInputs, BoundRequest, ClientReply, ClientRequest, InputDetails, InputFingerprint, IntendedExport,
    JobSubmission, RequestFingerprint,
};
use tidewater_types::FailureKind;

use crate::client::plan;
use crate::cluster::{MS, TestCluster};

const FIRST: RequestFingerprint = RequestFingerprint {
    sql: 1,
    destination: 2,
    options: 3,
    path: 4,
    input: InputFingerprint::Files { listed: 5, read: 6 },
    details: None,
    bound: None,
};

fn with_input(input: InputFingerprint) -> RequestFingerprint {
    RequestFingerprint { input, ..FIRST }
}

fn submission(cluster: &mut TestCluster, fingerprint: RequestFingerprint, table: &str) -> JobSubmission {
    JobSubmission { fingerprint: Some(fingerprint.into()), ..cluster.submission(plan(4, 100, Some(table))) }
}

/// Sends both a submission and a retry check, whose replies must agree.
fn is_taken_for_a_retry(
    cluster: &mut TestCluster,
    first: &JobSubmission,
    fingerprint: RequestFingerprint,
) -> bool {
    let reply = cluster.request(ClientRequest::Submit(JobSubmission {
        fingerprint: Some(fingerprint.into()),
        ..first.clone()
    }));
    assert_eq!(cluster.request(ClientRequest::CheckRetry { id: first.id, fingerprint }), reply);
    match reply {
        ClientReply::Done => true,
        ClientReply::Refused(failure) if failure.kind == FailureKind::Invalid => false,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn check_retries(cluster: &mut TestCluster, first: &JobSubmission) {
    let files = |listed, read| with_input(InputFingerprint::Files { listed, read });
    for same in [FIRST, files(0, 6), files(5, 0), with_input(InputFingerprint::Absent)] {
        assert!(is_taken_for_a_retry(cluster, first, same), "{same:?}");
    }
    for other in [
        RequestFingerprint { sql: 0, ..FIRST },
        RequestFingerprint { destination: 0, ..FIRST },
        RequestFingerprint { options: 0, ..FIRST },
        RequestFingerprint { path: 0, ..with_input(InputFingerprint::Absent) },
        files(0, 0),
        with_input(InputFingerprint::Unreadable),
    ] {
        assert!(!is_taken_for_a_retry(cluster, first, other), "{other:?}");
    }
}

#[test]
fn another_request_is_refused_by_every_leader_and_after_the_report_is_forgotten() {
    let mut cluster = TestCluster::new(3);
    let first = submission(&mut cluster, FIRST, "totals");
    assert_eq!(
        cluster.request(ClientRequest::CheckRetry { id: first.id, fingerprint: FIRST }),
        ClientReply::NotFound
    );
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    check_retries(&mut cluster, &first);
    cluster.restart(cluster.leader().unwrap());
    check_retries(&mut cluster, &first);
    cluster.finish(first.id);
    for _ in 0..256 {
        let later = cluster.submit(plan(1, 1, Some("other")));
        cluster.finish(later);
    }
    assert!(cluster.report(ClientRequest::Job(first.id)).forgotten);
    cluster.restart(cluster.leader().unwrap());
    check_retries(&mut cluster, &first);
}

#[test]
fn of_two_requests_that_race_for_an_id_exactly_one_is_accepted() {
    for delay in (0..10).map(|ms| ms * MS) {
        let mut cluster = TestCluster::new(3);
        let first = submission(&mut cluster, FIRST, "a");
        let second = JobSubmission {
            id: first.id,
            ..submission(&mut cluster, RequestFingerprint { destination: 0, ..FIRST }, "b")
        };
        cluster.send_request(cluster.leader().unwrap(), ClientRequest::Submit(first.clone()));
        cluster.run_for(delay);
        assert!(matches!(cluster.request(ClientRequest::Submit(second)), ClientReply::Refused(_)));
        cluster.finish(first.id);
        assert!(cluster.open("a").is_some() && cluster.open("b").is_none());
    }
}

#[test]
fn a_job_that_replaced_its_own_input_is_recognized_until_another_replaces_it() {
    let mut cluster = TestCluster::new(3);
    let current =
        |cluster: &mut TestCluster| with_input(InputFingerprint::Table(cluster.open("t").unwrap().0));
    cluster.put("t", 2);
    let before = current(&mut cluster);
    let first = submission(&mut cluster, before, "t");
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    cluster.finish(first.id);

    let after = current(&mut cluster);
    assert_ne!(after, before);
    assert!(is_taken_for_a_retry(&mut cluster, &first, after));
    cluster.put("t", 2);
    let replaced = current(&mut cluster);
    assert!(!is_taken_for_a_retry(&mut cluster, &first, replaced));
}

#[test]
fn the_leader_tells_which_request_became_a_job() {
    let mut cluster = TestCluster::new(3);
    let first = submission(&mut cluster, FIRST, "totals");
    assert_eq!(cluster.request(ClientRequest::Fingerprint(first.id)), ClientReply::NotFound);
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    assert_eq!(cluster.request(ClientRequest::Fingerprint(first.id)), ClientReply::Fingerprint(FIRST));
    cluster.finish(first.id);
    cluster.restart(cluster.leader().unwrap());
    assert_eq!(cluster.request(ClientRequest::Fingerprint(first.id)), ClientReply::Fingerprint(FIRST));

    let anonymous = cluster.submit(plan(1, 1, None));
    assert_eq!(cluster.request(ClientRequest::Fingerprint(anonymous)), ClientReply::NotFound);
}

#[test]
fn a_retry_is_compared_by_its_bound_form_if_both_tries_have_one() {
    let cluster = &mut TestCluster::new(3);
    let found = |tables, columns, listed, read| BoundInputs::Found { tables, columns, listed, read };
    let export = |output, replaces_partitions| Some(IntendedExport { output, replaces_partitions });
    let inputs = found(1, 2, 3, 4);
    let bound =
        BoundRequest { overrides: 1, definitions: Some(2), own_table: None, inputs, export: export(1, true) };
    let first = submission(cluster, RequestFingerprint { bound: Some(bound), ..FIRST }, "a");
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    cluster.restart(cluster.leader().unwrap());

    for (retry, is_same) in [
        (bound, true),
        (BoundRequest { inputs: found(1, 2, 0, 4), ..bound }, true),
        (BoundRequest { inputs: found(1, 2, 3, 0), ..bound }, true),
        (BoundRequest { inputs: BoundInputs::Gone, definitions: None, ..bound }, true),
        (BoundRequest { export: export(2, false), ..bound }, true),
        (BoundRequest { export: None, ..bound }, true),
        (BoundRequest { export: export(1, false), ..bound }, false),
        (BoundRequest { overrides: 2, definitions: Some(1), ..bound }, false),
        (BoundRequest { inputs: BoundInputs::Gone, definitions: Some(0), ..bound }, false),
        (BoundRequest { inputs: found(2, 1, 3, 4), ..bound }, false),
        (BoundRequest { inputs: found(1, 0, 3, 4), ..bound }, false),
        (BoundRequest { inputs: found(1, 2, 0, 0), ..bound }, false),
        (BoundRequest { inputs: BoundInputs::Unreadable, ..bound }, false),
    ] {
        let options = if is_same { 0 } else { FIRST.options };
        let request = RequestFingerprint { bound: Some(retry), options, ..FIRST };
        assert_eq!(is_taken_for_a_retry(cluster, &first, request), is_same, "{retry:?}");
    }
    // The log of a cluster in format 13 has no bound form.
    assert!(is_taken_for_a_retry(cluster, &first, FIRST));
    assert!(!is_taken_for_a_retry(cluster, &first, RequestFingerprint { options: 0, ..FIRST }));
}

/// The fingerprint of a request that reads the table `t`, to which it saves, and files with the digest `day`.
fn rollup(cluster: &mut TestCluster, day: u64) -> RequestFingerprint {
    let version = cluster.open("t").unwrap().0;
    let details = InputDetails {
        destination: Some(version),
        others: InputFingerprint::Files { listed: day, read: day },
        other_files: 0,
        definitions: Some(0),
    };
    let combined = version.0 << 8 | day;
    RequestFingerprint {
        details: Some(details),
        ..with_input(InputFingerprint::Files { listed: combined, read: combined })
    }
}

#[test]
fn a_job_that_replaced_one_of_two_inputs_is_recognized_until_either_changes() {
    let mut cluster = TestCluster::new(3);
    cluster.put("t", 2);
    let before = rollup(&mut cluster, 1);
    let first = submission(&mut cluster, before, "t");
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    cluster.finish(first.id);

    let [same_day, next_day] = [1, 2].map(|day| rollup(&mut cluster, day));
    assert!(is_taken_for_a_retry(&mut cluster, &first, same_day));
    assert!(!is_taken_for_a_retry(&mut cluster, &first, next_day));
    cluster.put("t", 2);
    let fingerprint = rollup(&mut cluster, 1);
    let reply = cluster.request(ClientRequest::CheckRetry { id: first.id, fingerprint });
    assert!(
        matches!(&reply, ClientReply::Refused(why) if why.message.contains("has succeeded")),
        "{reply:?}"
    );
}

#[test]
fn a_request_that_was_stored_without_details_is_recognized() {
    let mut cluster = TestCluster::new(3);
    cluster.put("t", 2);
    let fingerprint = rollup(&mut cluster, 1);
    let first = submission(&mut cluster, RequestFingerprint { details: None, ..fingerprint }, "other");
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    assert!(is_taken_for_a_retry(&mut cluster, &first, fingerprint));
    assert!(is_taken_for_a_retry(&mut cluster, &first, RequestFingerprint { details: None, ..fingerprint }));
    let next_day = rollup(&mut cluster, 2);
    assert!(!is_taken_for_a_retry(&mut cluster, &first, next_day));
}

#[test]
fn a_request_is_not_a_retry_after_an_insert_into_its_input() {
    let mut cluster = TestCluster::new(3);
    let table = InputFingerprint::Table(Default::default());
    let with_files = |other_files| RequestFingerprint {
        details: Some(InputDetails { destination: None, others: table, other_files, definitions: Some(0) }),
        ..with_input(table)
    };
    let first = submission(&mut cluster, with_files(2), "totals");
    assert_eq!(cluster.request(ClientRequest::Submit(first.clone())), ClientReply::Done);
    cluster.finish(first.id);
    cluster.restart(cluster.leader().unwrap());
    assert!(is_taken_for_a_retry(&mut cluster, &first, with_files(2)));
    assert!(!is_taken_for_a_retry(&mut cluster, &first, with_files(3)));
}

#[test]
#[cfg(feature = "slow-tests")]
fn a_write_is_never_repeated_however_many_requests_follow_it() {
    use tidewater_control::protocol::{ClaimRequest, ClaimStep, Decision};

    let mut cluster = TestCluster::new(1);
    let run = |cluster: &mut TestCluster, table| {
        let job = JobSubmission { fingerprint: Some(FIRST.into()), ..cluster.submission(plan(1, 1, table)) };
        assert_eq!(cluster.request(ClientRequest::Submit(job.clone())), ClientReply::Done);
        cluster.finish(job.id);
        cluster.request(ClientRequest::Release(job.id));
        job.id
    };
    // A new process knows only the present version of the catalog.
    let retry = |cluster: &mut TestCluster, id| {
        let job = JobSubmission { id, ..submission(cluster, FIRST, "totals") };
        cluster.request(ClientRequest::Submit(job))
    };
    let first = run(&mut cluster, Some("totals"));
    let saved = cluster.open("totals");
    (0..10_000).for_each(|_| _ = run(&mut cluster, None));
    assert_eq!(retry(&mut cluster, first), ClientReply::Done);
    assert!(cluster.report(ClientRequest::Job(first)).forgotten);
    (0..10_000).for_each(|_| _ = run(&mut cluster, Some("other")));
    cluster.restart(0);
    let reply = retry(&mut cluster, first);
    assert!(matches!(&reply, ClientReply::Refused(why) if why.message.contains("too long ago")), "{reply:?}");
    assert_eq!(cluster.open("totals"), saved);
    for step in [
        ClaimStep::Begin { request: FIRST, saves_table: true, launched: None },
        ClaimStep::Decide(Decision::Leave),
    ] {
        let reply =
            cluster.request(ClientRequest::Claim(ClaimRequest { id: first, attempt: 1, step }.into()));
        assert!(
            matches!(&reply, ClientReply::Refused(why) if why.message.contains("too long ago")),
            "{reply:?}"
        );
    }
}

#[test]
#[cfg(feature = "slow-tests")]
fn an_export_is_known_to_be_old_however_many_requests_follow_it() {
    use tidewater_types::Statement;
    use tidewater_types::StatementState::{InClient, InJob};

    let mut cluster = TestCluster::new(1);
    let submit = |cluster: &mut TestCluster, state, output: Option<&str>| {
        let mut job =
            JobSubmission { fingerprint: Some(FIRST.into()), ..cluster.submission(plan(1, 1, None)) };
        let statement = Statement {
            claim: Some(job.id),
            output: output.map(String::from),
            ..Statement::new(job.id, state)
        };
        job.metadata.statement = Some(statement.into());
        assert_eq!(cluster.request(ClientRequest::Submit(job.clone())), ClientReply::Done);
        job.id
    };
    let cancelled = submit(&mut cluster, InClient, Some("/out"));
    cluster.request(ClientRequest::Cancel(cancelled));
    let [exported, detached, exported_later, printed] =
        [(InClient, Some("/out")), (InJob, None), (InClient, None), (InClient, None)]
            .map(|(state, output)| submit(&mut cluster, state, output));
    let export = Statement { output: Some("/out".into()), ..Statement::new(exported_later, InClient) };
    cluster.request(ClientRequest::RecordStatement(export.into()));
    for _ in 0..8300 {
        let id = submit(&mut cluster, InJob, None);
        cluster.finish(id);
        cluster.request(ClientRequest::Release(id));
    }
    cluster.restart(0);
    let is_old = [cancelled, exported, detached, exported_later, printed].map(|id| {
        match cluster.request(ClientRequest::RequestState(id)) {
            ClientReply::RequestState(state) => state.may_be_old_export,
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(is_old, [true, true, true, true, false]);
}
