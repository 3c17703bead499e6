//! Each bug is planted in a small history, beside a sound one that differs from it as little as can be.

use super::Promise::*;
use super::*;
use crate::history::{Ask, Content, Door, Exit, Fault, Job, Run, Stamp, State, Worker};

const RIGHT: &str = "the reference";

/// Times are in seconds.
fn call((began, ended): (u64, u64), ask: Ask, code: i32) -> Call {
    let (began, ended, message) = (began * 1000, ended * 1000, "job 1: the cause".into());
    let (door, exit) = (Door::Command, Exit::Code(code));
    Call { began, ended, door, ask, exit, message, job: None, content: None, workers: Vec::new() }
}

fn job(request: u32, state: Option<State>) -> Option<Job> {
    let cause = (state == Some(State::Failed)).then(|| "faults".into());
    Some(Job { id: request.to_string(), state, cause, copies: 3 })
}

fn save(during: (u64, u64), request: u32, sending: u32, code: i32) -> Call {
    let (stamp, save) = (Stamp { request, sending }, Some("t".into()));
    let run = Run {
        stamp,
        reads_shared: false,
        save,
        detach: false,
        has_strings_and_doubles: false,
        expected: RIGHT.into(),
    };
    let state = [Some(State::Succeeded), Some(State::Failed), None, None, None][code as usize];
    Call { job: job(request, state), ..call(during, Ask::Run(run), code) }
}

fn read(during: (u64, u64), stamps: &[(u32, u32)], fingerprint: &str) -> Call {
    let stamps = stamps.iter().map(|&(request, sending)| Stamp { request, sending }).collect();
    let content = Some(Content { stamps, fingerprint: fingerprint.into() });
    Call { content, ..call(during, Ask::Get { table: "t".into() }, 0) }
}

fn sees(during: (u64, u64), request: u32) -> Call {
    read(during, &[(request, 1)], RIGHT)
}

fn misses(during: (u64, u64)) -> Call {
    call(during, Ask::Get { table: "t".into() }, 2)
}

/// Of seven workers, of which the first is in this state.
fn status(at: u64, state: &str) -> Call {
    let worker = |number: usize| Worker {
        id: format!("w{number}"),
        address: number.to_string(),
        state: if number == 0 { state } else { "up" }.into(),
        leader: number == 6,
        memory_bytes: 100,
        peak_rss_bytes: 100,
    };
    Call { workers: (0..7).map(worker).collect(), ..call((at, at), Ask::Status, 0) }
}

/// Checks these calls, with the first `killed` workers dead from 100 s to 200 s.
#[track_caller]
fn expect(broken: &[Promise], killed: usize, calls: &[Call]) {
    let event = |call: &Call| Event::Call(Box::new(call.clone()));
    let workers = (0..killed).map(|number| number.to_string()).collect();
    let mut history =
        vec![event(&status(0, "up")), Event::Fault { at: 100_000, fault: Fault::Kill, workers }];
    history.extend(calls.iter().map(event));
    history.extend([Event::Healing { at: 200_000 }, Event::Whole { at: 201_000 }]);
    let verdict = check(&history);
    let mut found: Vec<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    found.sort();
    found.dedup();
    assert_eq!(found, broken, "{verdict}");
}

#[test]
fn a_run_counted_twice() {
    expect(&[], 0, &[save((1, 2), 1, 1, 0), sees((3, 4), 1)]);
    expect(&[Exact], 0, &[save((1, 2), 1, 1, 0), read((3, 4), &[(1, 1)], "too many scans")]);
}

#[test]
fn a_hostile_query_succeeds_or_fails_for_another_cause() {
    let hostile = |cause: &str, code| call((1, 2), Ask::Hostile { cause: Some(cause.into()) }, code);
    expect(&[], 0, &[hostile("the cause", 1)]);
    expect(&[Available], 0, &[hostile("the cause", 0)]);
    expect(&[Available], 0, &[hostile("another cause", 1)]);
}

#[test]
fn a_retry_hides_the_death_of_an_executor() {
    let hostile = Event::Call(Box::new(call((1, 2), Ask::Hostile { cause: Some("the cause".into()) }, 1)));
    let judge = |sight| check(&[hostile.clone(), Event::Seen { at: 0, sight }]);
    let crash = |job: &str| Sight::TaskCrashed { worker: "0".into(), job: job.into(), how: String::new() };
    assert!(judge(crash("1")).violations.is_empty());
    assert!(judge(crash("2")).breaks(Available));
    assert!(judge(Sight::OomKills { worker: "0".into(), count: 1 }).breaks(Bounded));
}

#[test]
fn a_reader_gets_a_mixture() {
    let writes = [save((1, 2), 1, 1, 0), save((3, 6), 2, 1, 0)];
    expect(&[], 0, &[&writes[..], &[sees((4, 5), 1), sees((4, 5), 2)]].concat());
    expect(&[Exact], 0, &[&writes[..], &[read((4, 5), &[(1, 1), (2, 1)], RIGHT)]].concat());
}

#[test]
fn a_saved_table_is_lost() {
    let drop = |during| call(during, Ask::Drop { table: "t".into() }, 0);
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
    let show = |code| call((3, 4), Ask::Show { request: 1 }, code);
    expect(&[], 0, &[save((1, 2), 1, 1, 0), Call { job: job(1, Some(State::Succeeded)), ..show(0) }]);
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
    for door in [Door::Gateway, Door::S3] {
        let gets = |content| {
            let mut call = Call { door, content, ..save((1, 2), 1, 1, 0) };
            let Ask::Run(run) = &mut call.ask else { unreachable!() };
            run.save = None;
            [Call { job: call.job.filter(|_| door == Door::S3), ..call }]
        };
        expect(&[], 0, &gets(sees((1, 2), 1).content));
        expect(&[Exact], 0, &gets(read((1, 2), &[(1, 1)], "half of the rows").content));
        expect(&[ExitCodes], 0, &gets(None));
    }
}

#[test]
fn a_wait_has_no_deadline() {
    expect(&[Ends], 0, &[Call { exit: Exit::Hung, job: None, ..save((1, 151), 1, 1, 0) }]);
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
    expect(&[Deaths], 1, &[status(108, "up")]);
    expect(&[Deaths], 1, &[status(108, "joining")]);
    expect(&[Deaths], 1, &[status(50, "down")]);
}

#[test]
fn a_worker_exceeds_its_cap() {
    let sight =
        |bytes| Event::Seen { at: 0, sight: Sight::PeakMemory { worker: "0".into(), bytes, cap: 100 } };
    assert!(!check(&[sight(100)]).breaks(Bounded));
    assert!(check(&[sight(101)]).breaks(Bounded));
}

#[test]
fn a_slow_worker_excuses_no_failure() {
    let event = |call| Event::Call(Box::new(call));
    let strike = |fault, workers: &[&str]| Event::Fault {
        at: 100_000,
        fault,
        workers: workers.iter().map(|&worker| worker.into()).collect(),
    };
    for (fault, is_broken) in [(Fault::Kill, false), (Fault::SlowLink, true), (Fault::SlowProcessor, true)] {
        let history = [
            event(status(0, "up")),
            strike(Fault::Kill, &["0", "1", "2"]),
            strike(fault, &["3"]),
            event(save((110, 130), 1, 1, 4)),
        ];
        assert_eq!(check(&history).breaks(Available), is_broken, "{fault:?}");
    }
}
