//! Checks the promises about time and availability, which depend on the faults in force.

use super::jobs::RequestHistories;
use super::outages::{Outage, Outages};
use super::{CheckReport, Promise};
use crate::history::{Exit, Millis, ObservedState, Operation, RecordedCall, RollupRequest};
use crate::workload::{CALL_TIMEOUT, DEFAULT_COPIES, LEADER_TIMEOUT};

pub const DEATH_BOUND_MS: Millis = 5_000;
/// The time beyond its leader timeout that a client may take to start, notice that the leader is gone, and
/// exit.
const GIVING_UP_SLACK_MS: Millis = 7_000;

pub fn check(
    calls: &[&RecordedCall],
    requests: &RequestHistories,
    outages: &Outages,
    report: &mut CheckReport,
) {
    for &call in calls {
        let took = call.ended - call.began;
        report.measure("call, ms", took);
        if call.exit == Exit::Hung || took > CALL_TIMEOUT.as_millis() as Millis {
            report.report_call(Promise::Ends, call, "it did not end in time");
        }
        if !is_explained_by_faults(call, requests, outages) {
            report.report_call(Promise::Available, call, "no fault explains this");
        }
        let has_no_fault = outages.around(call.began, call).next().is_none();
        if has_no_fault && let Some(worker) = call.workers.iter().find(|worker| worker.is_down()) {
            report.report_call(
                Promise::Deaths,
                call,
                &format!("{} was declared dead for nothing", worker.address),
            );
        }
    }
    for outage in &outages.all {
        if outages.has_majority(outage) {
            check_deaths(calls, outage, report);
        } else if outage.faults.iter().all(|injected| injected.fault.makes_unreachable()) {
            check_giving_up(calls, outage, report);
        }
    }
}

fn is_explained_by_faults(call: &RecordedCall, requests: &RequestHistories, outages: &Outages) -> bool {
    if let Operation::Hostile { cause: Some(cause) } = &call.operation {
        match call.exit {
            Exit::Code(0) => return false,
            Exit::Code(1) if call.message.contains(cause) => return true,
            _ => {}
        }
    }
    let request = call.operation.request().map(|number| &requests.0[&number]);
    let cause = call.job.as_ref().and_then(|job| job.cause.as_deref());
    // A job's failure is reported again to every later call, so outages during its whole life count.
    let first = request.map_or(call, |request| request.calls[0]);
    match (call.exit, cause) {
        // `job wait` repeats the outcome of an export, and the export's own call must be explained.
        (Exit::Code(4), None)
            if matches!(call.operation, Operation::Wait { .. })
                && is_unknown_export(first)
                && call.job.is_some()
                && call.state() != Some(ObservedState::Open) =>
        {
            true
        }
        // A failure that leaves its request id open needs the same faults as one that closes it.
        (Exit::Code(4), None | Some("faults" | "refused"))
            if call.message.contains("The request id stays open") =>
        {
            let has_result = call.message.contains("succeeded, but");
            let needs_no_copy =
                matches!(first.operation, Operation::Run(RollupRequest { reads_shared: true, .. }))
                    && !has_result;
            let took_copies = |outage: &Outage| outage.lost() >= DEFAULT_COPIES && !needs_no_copy;
            outages
                .around(first.began, call)
                .any(|outage| took_copies(outage) || !outages.has_majority(outage))
        }
        (Exit::Code(4), _) => outages.around(call.began, call).any(|outage| !outages.has_majority(outage)),
        // Other checks decide whether the table or the job should have existed.
        (Exit::Code(2), _) => !matches!(
            call.operation,
            Operation::Run(_) | Operation::Put { .. } | Operation::Hostile { .. } | Operation::Status
        ),
        (_, Some("cancelled")) => request.is_some_and(|request| request.was_cancelled_before(call.ended)),
        (_, Some("faults" | "refused")) | (Exit::Code(1 | 3), None) => {
            // If the report has no cause, the job succeeded and the fetch of its result failed.
            let needs_no_copy =
                matches!(first.operation, Operation::Run(RollupRequest { reads_shared: true, .. }))
                    && cause.is_some();
            let took_copies = |outage: &Outage| outage.lost() >= DEFAULT_COPIES && !needs_no_copy;
            outages
                .around(first.began, call)
                .any(|outage| took_copies(outage) || !outages.has_majority(outage))
        }
        (_, cause) => cause.is_none(),
    }
}

fn is_unknown_export(call: &RecordedCall) -> bool {
    matches!(call.operation, Operation::Run(RollupRequest { save: None, .. })) && call.exit == Exit::Code(4)
}

fn check_deaths(calls: &[&RecordedCall], outage: &Outage, report: &mut CheckReport) {
    for injected in outage.faults.iter().filter(|injected| injected.fault.makes_unreachable()) {
        // A new leader shows workers that it has not heard from as joining, which is not a declaration of
        // death.
        let shows_it_alive = |call: &&&RecordedCall| {
            let is_alive =
                call.workers.iter().any(|worker| worker.address == injected.worker && !worker.is_down());
            is_alive && injected.at <= call.began && call.ended <= outage.healing
        };
        let Some(&last) = calls.iter().rfind(shows_it_alive) else { continue };
        report.measure("time for which a silent worker was not shown as down, ms", last.began - injected.at);
        if last.began - injected.at > DEATH_BOUND_MS {
            let what = format!(
                "{} was not yet down {} ms after it fell silent",
                injected.worker,
                last.began - injected.at
            );
            report.report_call(Promise::Deaths, last, &what);
        }
    }
}

/// Checks that, without a majority, no client waits much longer than its leader timeout.
fn check_giving_up(calls: &[&RecordedCall], outage: &Outage, report: &mut CheckReport) {
    let lost = outage.faults.iter().map(|injected| injected.at).max().unwrap_or(outage.began());
    for &call in calls {
        let waited = call.ended.min(outage.healing).saturating_sub(call.began.max(lost));
        report.measure("wait without a majority, ms", waited);
        if waited > LEADER_TIMEOUT.as_millis() as Millis + GIVING_UP_SLACK_MS {
            report.report_call(Promise::Ends, call, "it did not give up without a majority");
        }
    }
}
