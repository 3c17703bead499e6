//! Tests the checker. Each bug is put in a small history, next to a valid history that differs as little as
//! possible.

use super::Promise::*;
use super::*;
use crate::history::{
    Exit, Fault, Interface, ObservedJob, ObservedRows, ObservedState, Operation, QueryForm, RollupRequest,
    WorkerEntry, WriteId,
};

const RIGHT: &str = "the reference";

/// Times are in seconds.
fn call((began, ended): (u64, u64), operation: Operation, code: i32) -> RecordedCall {
    let (began, ended, message) = (began * 1000, ended * 1000, "job 1: the cause".into());
    let (interface, exit) = (Interface::Command, Exit::Code(code));
    RecordedCall {
        began,
        ended,
        interface,
        operation,
        exit,
        message,
        job: None,
        content: None,
        workers: Vec::new(),
    }
}

fn job(request: u32, state: Option<ObservedState>) -> Option<ObservedJob> {
    let cause = (state == Some(ObservedState::Failed)).then(|| "faults".into());
    Some(ObservedJob { id: request.to_string(), state, cause, copies: 3 })
}

fn save(during: (u64, u64), request: u32, submission: u32, code: i32) -> RecordedCall {
    let (write_id, save) = (WriteId { request, submission }, Some("t".into()));
    let run = RollupRequest {
        write_id,
        reads_shared: false,
        save,
        detach: false,
        form: QueryForm::Plain,
        is_partitioned: false,
        expected: RIGHT.into(),
    };
    let state =
        [Some(ObservedState::Succeeded), Some(ObservedState::Failed), None, None, None][code as usize];
    RecordedCall { job: job(request, state), ..call(during, Operation::Run(run), code) }
}

fn read(during: (u64, u64), write_ids: &[(u32, u32)], fingerprint: &str) -> RecordedCall {
    let write_ids = write_ids.iter().map(|&(request, submission)| WriteId { request, submission }).collect();
    let content = Some(ObservedRows { write_ids, fingerprint: fingerprint.into() });
    RecordedCall { content, ..call(during, Operation::Get { table: "t".into() }, 0) }
}

fn sees(during: (u64, u64), request: u32) -> RecordedCall {
    read(during, &[(request, 1)], RIGHT)
}

fn misses(during: (u64, u64)) -> RecordedCall {
    call(during, Operation::Get { table: "t".into() }, 2)
}

/// Returns the status of seven workers, of which the first is in `state`.
fn status(at: u64, state: &str) -> RecordedCall {
    let worker = |number: usize| WorkerEntry {
        id: format!("w{number}"),
        address: number.to_string(),
        state: if number == 0 { state } else { "up" }.into(),
        leader: number == 6,
        memory_bytes: 100,
        peak_rss_bytes: 100,
    };
    RecordedCall { workers: (0..7).map(worker).collect(), ..call((at, at), Operation::Status, 0) }
}

/// Checks these calls, with the first `killed` workers dead from 100 s to 200 s.
#[track_caller]
fn expect(broken: &[Promise], killed: usize, calls: &[RecordedCall]) {
    let event = |call: &RecordedCall| HistoryEvent::Call(Box::new(call.clone()));
    let workers = (0..killed).map(|number| number.to_string()).collect();
    let mut history =
        vec![event(&status(0, "up")), HistoryEvent::Fault { at: 100_000, fault: Fault::Kill, workers }];
    history.extend(calls.iter().map(event));
    history.extend([HistoryEvent::Healing { at: 200_000 }, HistoryEvent::Recovered { at: 201_000 }]);
    let report = check(&history);
    let mut found: Vec<_> = report.violations.iter().map(|violation| violation.promise).collect();
    found.sort();
    found.dedup();
    assert_eq!(found, broken, "{report}");
}

#[test]
fn a_run_counted_twice() {
    expect(&[], 0, &[save((1, 2), 1, 1, 0), sees((3, 4), 1)]);
    expect(&[Exact], 0, &[save((1, 2), 1, 1, 0), read((3, 4), &[(1, 1)], "too many scans")]);
}

#[test]
fn job_wait_misreports_an_outcome() {
    let wait = |code| RecordedCall {
        job: job(1, Some(ObservedState::Succeeded)),
        ..call((300, 301), Operation::Wait { request: 1 }, code)
    };
    let saving = save((99, 120), 1, 1, 4);
    let mut export = saving.clone();
    if let Operation::Run(run) = &mut export.operation {
        run.save = None;
    }
    expect(&[], 4, &[saving.clone(), wait(0)]);
    expect(&[Available], 4, &[saving, wait(4)]);
    expect(&[], 4, &[export.clone(), wait(4)]);
    expect(&[Available], 4, &[export.clone(), RecordedCall { job: None, ..wait(4) }]);
    expect(&[ExitCodes], 4, &[export, wait(0)]);
}

#[test]
fn a_hostile_query_succeeds_or_fails_for_another_cause() {
    let hostile = |cause: &str, code| call((1, 2), Operation::Hostile { cause: Some(cause.into()) }, code);
    expect(&[], 0, &[hostile("the cause", 1)]);
    expect(&[Available], 0, &[hostile("the cause", 0)]);
    expect(&[Available], 0, &[hostile("another cause", 1)]);
}

#[test]
fn a_retry_hides_the_death_of_an_executor() {
    let hostile =
        HistoryEvent::Call(Box::new(call((1, 2), Operation::Hostile { cause: Some("the cause".into()) }, 1)));
    let check_content =
        |observation| check(&[hostile.clone(), HistoryEvent::Observed { at: 0, observation }]);
    let crash =
        |job: &str| Observation::TaskCrashed { worker: "0".into(), job: job.into(), how: String::new() };
    assert!(check_content(crash("1")).violations.is_empty());
    assert!(check_content(crash("2")).breaks(Available));
    assert!(check_content(Observation::OomKills { worker: "0".into(), count: 1 }).breaks(Bounded));
}

#[test]
fn a_reader_gets_a_mixture() {
    let writes = [save((1, 2), 1, 1, 0), save((3, 6), 2, 1, 0)];
    expect(&[], 0, &[&writes[..], &[sees((4, 5), 1), sees((4, 5), 2)]].concat());
    expect(&[Exact], 0, &[&writes[..], &[read((4, 5), &[(1, 1), (2, 1)], RIGHT)]].concat());
}

#[test]
fn a_saved_table_is_lost() {
    let drop = |during| call(during, Operation::Drop { table: "t".into() }, 0);
    expect(&[], 0, &[save((1, 2), 1, 1, 0), drop((3, 6)), misses((4, 5))]);
    expect(&[Saved], 0, &[save((1, 2), 1, 1, 0), misses((4, 5))]);
    expect(&[Saved], 0, &[drop((1, 2)), save((3, 4), 1, 1, 0), misses((5, 6))]);
    expect(&[Saved], 0, &[save((1, 2), 1, 1, 0), drop((3, 4)), sees((5, 6), 1)]);
}

#[test]
fn a_result_is_confirmed_with_one_copy() {
    let mut saved = save((1, 2), 1, 1, 0);
    saved.job.as_mut().unwrap().copies = 1;
    expect(&[Saved], 0, &[saved]);
}

#[test]
fn a_stale_leader_confirms_a_commit_that_the_next_never_had() {
    expect(&[], 0, &[save((1, 2), 1, 1, 0), save((3, 7), 2, 1, 0), sees((5, 6), 1)]);
    expect(&[Saved], 0, &[save((1, 2), 1, 1, 0), save((3, 4), 2, 1, 0), sees((5, 6), 1)]);
}

#[test]
fn a_stale_leader_answers_a_reader() {
    let writes = [save((1, 2), 1, 1, 0), save((3, 9), 2, 1, 0)];
    expect(&[], 0, &[&writes[..], &[sees((4, 5), 1), sees((6, 7), 2)]].concat());
    expect(&[Saved], 0, &[&writes[..], &[sees((4, 5), 2), sees((6, 7), 1)]].concat());
}

#[test]
fn a_stale_leader_commits_a_job_that_has_failed() {
    expect(&[], 4, &[save((101, 102), 1, 1, 4), sees((203, 204), 1)]);
    expect(&[ExitCodes], 4, &[save((101, 102), 1, 1, 1), sees((203, 204), 1)]);
}

#[test]
fn an_old_disk_makes_the_cluster_forget_a_job() {
    let show = |code| call((3, 4), Operation::Show { request: 1 }, code);
    expect(
        &[],
        0,
        &[save((1, 2), 1, 1, 0), RecordedCall { job: job(1, Some(ObservedState::Succeeded)), ..show(0) }],
    );
    expect(&[Once], 0, &[save((1, 2), 1, 1, 0), show(2)]);
}

#[test]
fn a_request_runs_or_is_published_twice() {
    let sent_twice = [save((1, 2), 1, 1, 0), sees((3, 4), 1), save((5, 6), 1, 2, 0)];
    expect(&[], 0, &[&sent_twice[..], &[sees((7, 8), 1)]].concat());
    expect(&[Once], 0, &[&sent_twice[..], &[read((7, 8), &[(1, 2)], RIGHT)]].concat());
    expect(
        &[Saved],
        0,
        &[save((1, 2), 1, 1, 0), save((3, 4), 2, 1, 0), save((5, 6), 1, 2, 0), sees((7, 8), 1)],
    );
    expect(&[Once], 4, &[save((101, 102), 1, 1, 1), save((205, 206), 1, 2, 0)]);
}

#[test]
fn the_gateway_or_an_export_ends_early_and_calls_it_success() {
    for interface in [Interface::Gateway, Interface::S3] {
        let gets = |content| {
            let mut call = RecordedCall { interface, content, ..save((1, 2), 1, 1, 0) };
            let Operation::Run(run) = &mut call.operation else { unreachable!() };
            run.save = None;
            [RecordedCall { job: call.job.filter(|_| interface == Interface::S3), ..call }]
        };
        expect(&[], 0, &gets(sees((1, 2), 1).content));
        expect(&[Exact], 0, &gets(read((1, 2), &[(1, 1)], "half of the rows").content));
        expect(&[ExitCodes], 0, &gets(None));
    }
}

#[test]
fn a_wait_has_no_deadline() {
    expect(&[Ends], 0, &[RecordedCall { exit: Exit::Hung, job: None, ..save((1, 151), 1, 1, 0) }]);
    expect(&[], 4, &[save((101, 122), 1, 1, 4)]);
    expect(&[Ends], 4, &[save((101, 202), 1, 1, 0)]);
}

#[test]
fn a_minority_stops_the_cluster() {
    expect(&[Available], 3, &[save((101, 122), 1, 1, 4)]);
    expect(&[], 3, &[save((101, 102), 1, 1, 1)]);
    expect(&[Available], 2, &[save((101, 102), 1, 1, 1)]);
    expect(&[Available], 3, &[save((1, 2), 1, 1, 1)]);
}

#[test]
fn a_death_is_declared_late_or_for_nothing() {
    expect(&[], 1, &[status(104, "up"), status(108, "down")]);
    expect(&[Deaths], 1, &[status(106, "up")]);
    expect(&[Deaths], 1, &[status(108, "up")]);
    expect(&[Deaths], 1, &[status(108, "joining")]);
    expect(&[Deaths], 1, &[status(50, "down")]);
}

#[test]
fn a_worker_exceeds_its_cap() {
    let observation = |bytes| HistoryEvent::Observed {
        at: 0,
        observation: Observation::PeakMemory { worker: "0".into(), bytes, cap: 100 },
    };
    assert!(!check(&[observation(100)]).breaks(Bounded));
    assert!(check(&[observation(101)]).breaks(Bounded));
}

#[test]
fn a_slow_worker_excuses_no_failure() {
    let event = |call| HistoryEvent::Call(Box::new(call));
    let injected = |fault, workers: &[&str]| HistoryEvent::Fault {
        at: 100_000,
        fault,
        workers: workers.iter().map(|&worker| worker.into()).collect(),
    };
    for (fault, is_broken) in [(Fault::Kill, false), (Fault::SlowLink, true), (Fault::SlowProcessor, true)] {
        let history = [
            event(status(0, "up")),
            injected(Fault::Kill, &["0", "1", "2"]),
            injected(fault, &["3"]),
            event(save((110, 130), 1, 1, 4)),
        ];
        assert_eq!(check(&history).breaks(Available), is_broken, "{fault:?}");
    }
}
