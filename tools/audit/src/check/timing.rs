//! What is promised about time and progress, which depends on the faults in force.

use super::jobs::Requests;
use super::outages::{Outage, Outages};
use super::{Promise, Verdict};
use crate::history::{Ask, Call, Exit, Millis, Run};
use crate::workload::{CALL_BOUND, DEFAULT_COPIES, PATIENCE};

pub const DEATH_BOUND_MS: Millis = 5_000;
/// For a host so busy that the leader itself has to wait for a core.
pub const DEATH_SLACK_MS: Millis = 2_000;
/// Beyond its patience, for a client to start, to notice that the leader is gone, and to end.
const GIVING_UP_SLACK_MS: Millis = 7_000;

pub fn check(calls: &[&Call], requests: &Requests, outages: &Outages, verdict: &mut Verdict) {
    for &call in calls {
        let took = call.ended - call.began;
        verdict.measure("call, ms", took);
        if call.exit == Exit::Hung || took > CALL_BOUND.as_millis() as Millis {
            verdict.blame(Promise::Ends, call, "it did not end in time");
        }
        if !is_excused(call, requests, outages) {
            verdict.blame(Promise::Available, call, "no fault explains this");
        }
        let is_calm = outages.around(call.began, call).next().is_none();
        if is_calm && let Some(worker) = call.workers.iter().find(|worker| worker.is_down()) {
            verdict.blame(
                Promise::Deaths,
                call,
                &format!("{} was declared dead for nothing", worker.address),
            );
        }
    }
    for outage in &outages.all {
        if outages.has_majority(outage) {
            check_deaths(calls, outage, verdict);
        } else if outage.strikes.iter().all(|strike| strike.fault.silences()) {
            check_giving_up(calls, outage, verdict);
        }
    }
}

fn is_excused(call: &Call, requests: &Requests, outages: &Outages) -> bool {
    if let Ask::Hostile { cause: Some(cause) } = &call.ask {
        match call.exit {
            Exit::Code(0) => return false,
            Exit::Code(1) if call.message.contains(cause) => return true,
            _ => {}
        }
    }
    let request = call.ask.request().map(|number| &requests.0[&number]);
    let cause = call.job.as_ref().and_then(|job| job.cause.as_deref());
    // A job's failure is told again each time that somebody asks, so its whole life counts.
    let first = request.map_or(call, |request| request.calls[0]);
    match (call.exit, cause) {
        (Exit::Code(4), _) => outages.around(call.began, call).any(|outage| !outages.has_majority(outage)),
        // Whether there should have been such a table or job is judged elsewhere.
        (Exit::Code(2), _) => {
            !matches!(call.ask, Ask::Run(_) | Ask::Put { .. } | Ask::Hostile { .. } | Ask::Status)
        }
        (_, Some("cancelled")) => request.is_some_and(|request| request.was_cancelled_before(call.ended)),
        (_, Some("faults" | "refused")) | (Exit::Code(1 | 3), None) => {
            // With no cause in its report, it was not the job that failed, but the fetching of its result.
            let needs_no_copy =
                matches!(first.ask, Ask::Run(Run { reads_shared: true, .. })) && cause.is_some();
            let took_copies = |outage: &Outage| outage.lost() >= DEFAULT_COPIES && !needs_no_copy;
            outages
                .around(first.began, call)
                .any(|outage| took_copies(outage) || !outages.has_majority(outage))
        }
        (_, cause) => cause.is_none(),
    }
}

fn check_deaths(calls: &[&Call], outage: &Outage, verdict: &mut Verdict) {
    for strike in outage.strikes.iter().filter(|strike| strike.fault.silences()) {
        // A new leader shows those that it has not heard from as joining, which declares nothing.
        let shows_it_alive = |call: &&&Call| {
            let is_alive =
                call.workers.iter().any(|worker| worker.address == strike.worker && !worker.is_down());
            is_alive && strike.at <= call.began && call.ended <= outage.healing
        };
        let Some(&last) = calls.iter().rfind(shows_it_alive) else { continue };
        verdict.measure("time for which a silent worker was not shown as down, ms", last.began - strike.at);
        if last.began - strike.at > DEATH_BOUND_MS + DEATH_SLACK_MS {
            let what = format!(
                "{} was not yet down {} ms after it fell silent",
                strike.worker,
                last.began - strike.at
            );
            verdict.blame(Promise::Deaths, last, &what);
        }
    }
}

/// Without a majority, a client must not wait for much longer than it was told to.
fn check_giving_up(calls: &[&Call], outage: &Outage, verdict: &mut Verdict) {
    let lost = outage.strikes.iter().map(|strike| strike.at).max().unwrap_or(outage.began());
    for &call in calls {
        let waited = call.ended.min(outage.healing).saturating_sub(call.began.max(lost));
        verdict.measure("wait without a majority, ms", waited);
        if waited > PATIENCE.as_millis() as Millis + GIVING_UP_SLACK_MS {
            verdict.blame(Promise::Ends, call, "it did not give up without a majority");
        }
    }
}
