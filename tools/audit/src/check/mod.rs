//! Checks a history against each promise. `docs/reference/promises.md` states the promises.

mod jobs;
mod outages;
mod tables;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::BTreeMap;
use std::fmt;

use self::jobs::RequestHistories;
use self::outages::Outages;
pub(crate) use self::timing::DEATH_BOUND_MS;
use crate::history::{HistoryEvent, Millis, Observation, Operation, RecordedCall};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every answer equals the reference answer, is complete, and comes from one job.
    Exact,
    /// Tables are linearizable, and no confirmed change is lost.
    Saved,
    /// Missing and corrupt replicas are repaired.
    Repaired,
    /// No worker exceeds its memory cap.
    Bounded,
    /// Every call ends in bounded time.
    Ends,
    /// With a majority, every request succeeds, unless a fault causes a failure that the error names.
    Available,
    /// A request is one job, with one outcome.
    Once,
    /// Each exit code has its documented meaning.
    ExitCodes,
    /// A silent worker is declared dead in time, and a busy one is not.
    Deaths,
    /// Files that nothing needs are removed.
    Tidy,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub at: Millis,
    pub what: String,
}

#[derive(Debug, Default)]
pub struct CheckReport {
    pub violations: Vec<Violation>,
    /// How often each kind of event happened, which shows how much the check covered.
    pub counts: BTreeMap<String, u64>,
    /// The worst value of each measurement.
    pub worst: BTreeMap<&'static str, u64>,
}

pub fn check(history: &[HistoryEvent]) -> CheckReport {
    let (mut report, mut calls) = (CheckReport::default(), Vec::new());
    for event in history {
        match event {
            HistoryEvent::Call(call) => calls.push(&**call),
            HistoryEvent::Fault { fault, workers, .. } => {
                report.count(format!("fault: {fault:?}"), workers.len())
            }
            HistoryEvent::Healing { .. } => report.count("episodes".into(), 1),
            HistoryEvent::Observed { observation: Observation::TaskCrashed { job, .. }, .. }
                if is_hostile(job, history) =>
            {
                report.count("tasks of hostile queries that crashed".into(), 1)
            }
            HistoryEvent::Observed { at, observation } => report.check_observation(*at, observation),
            HistoryEvent::Recovered { .. } => {}
        }
    }
    calls.sort_by_key(|call| call.began);
    for call in &calls {
        if let (Operation::Run(run), true) = (&call.operation, call.succeeded()) {
            report.count(format!("rollups of the form {:?}", run.form), 1);
        }
        report.count(format!("{}: {:?}", call.name(), call.exit), 1);
        for worker in &call.workers {
            report.check_memory(call.ended, &worker.address, worker.peak_rss_bytes, worker.memory_bytes);
        }
    }
    let (requests, outages) = (RequestHistories::of(&calls), Outages::of(history));
    requests.check(&calls, &mut report);
    tables::check(&calls, &requests, &mut report);
    timing::check(&calls, &requests, &outages, &mut report);
    report.violations.sort_by_key(|violation| violation.at);
    report
}

fn is_hostile(job: &str, history: &[HistoryEvent]) -> bool {
    let names_it = |call: &RecordedCall| {
        matches!(call.operation, Operation::Hostile { .. }) && call.message.contains(job)
    };
    history.iter().any(|event| matches!(event, HistoryEvent::Call(call) if names_it(call)))
}

impl CheckReport {
    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }

    fn add_violation(&mut self, promise: Promise, at: Millis, what: String) {
        self.violations.push(Violation { promise, at, what });
    }

    fn report_call(&mut self, promise: Promise, call: &RecordedCall, what: &str) {
        let RecordedCall { began, ended, interface, operation, exit, message, .. } = call;
        let took = ended - began;
        self.add_violation(
            promise,
            *ended,
            format!("{what}: {operation:?} by {interface:?} gave {exit:?} after {took} ms, and {message:?}"),
        );
    }

    fn count(&mut self, what: String, more: usize) {
        *self.counts.entry(what).or_default() += more as u64;
    }

    fn measure(&mut self, what: &'static str, value: u64) {
        let worst = self.worst.entry(what).or_default();
        *worst = value.max(*worst);
    }

    fn check_memory(&mut self, at: Millis, worker: &str, bytes: u64, cap: u64) {
        self.measure("peak memory, KiB", bytes >> 10);
        if bytes > cap {
            self.add_violation(Promise::Bounded, at, format!("{worker} took {bytes} bytes of {cap}"));
        }
    }

    fn check_observation(&mut self, at: Millis, observation: &Observation) {
        let promise = match observation {
            Observation::PeakMemory { worker, bytes, cap } => {
                return self.check_memory(at, worker, *bytes, *cap);
            }
            // A SIGKILL that the audit did not send comes from the kernel, at the cgroup's limit.
            Observation::Crashed { how, .. } if how.contains("SIGKILL") => Promise::Bounded,
            Observation::OomKills { .. } => Promise::Bounded,
            Observation::Crashed { .. }
            | Observation::TaskCrashed { .. }
            | Observation::NotRecovered { .. } => Promise::Available,
            Observation::IgnoredSigterm { .. } => Promise::Ends,
            Observation::Unrepaired { .. } => Promise::Repaired,
            Observation::Leftovers { .. } => Promise::Tidy,
        };
        self.add_violation(promise, at, format!("{observation:?}"));
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>8}  {what}"))?;
        self.worst.iter().try_for_each(|(what, value)| writeln!(f, "{value:>8}  worst {what}"))?;
        for Violation { promise, at, what } in &self.violations {
            writeln!(f, "BROKEN {promise:?} at {at}: {what}")?;
        }
        write!(f, "{:>8}  violations", self.violations.len())
    }
}
