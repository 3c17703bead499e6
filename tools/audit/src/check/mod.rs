//! Judging a history against each promise. `docs/promises.md` gives them in words.

mod jobs;
mod outages;
mod tables;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::BTreeMap;
use std::fmt;

use self::jobs::Requests;
use self::outages::Outages;
pub(crate) use self::timing::{DEATH_BOUND_MS, DEATH_SLACK_MS};
use crate::history::{Ask, Call, Event, Millis, Sight};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every answer is the reference's, whole and from one job.
    Exact,
    /// Tables behave as if each change took place at one moment, and none that was confirmed is lost.
    Saved,
    /// Missing and corrupt copies are repaired.
    Repaired,
    /// No worker exceeds its cap.
    Bounded,
    /// Every call ends in bounded time.
    Ends,
    /// With a majority, what is asked is done, unless faults leave it a cause that it names.
    Available,
    /// A request is one job, with one outcome.
    Once,
    /// An exit code means what it is said to.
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
pub struct Verdict {
    pub violations: Vec<Violation>,
    /// How often each thing happened, which shows how much the verdict is worth.
    pub counts: BTreeMap<String, u64>,
    /// The worst that was seen of each measure.
    pub worst: BTreeMap<&'static str, u64>,
}

pub fn check(history: &[Event]) -> Verdict {
    let (mut verdict, mut calls) = (Verdict::default(), Vec::new());
    for event in history {
        match event {
            Event::Call(call) => calls.push(&**call),
            Event::Fault { fault, workers, .. } => verdict.count(format!("fault: {fault:?}"), workers.len()),
            Event::Healing { .. } => verdict.count("episodes".into(), 1),
            Event::Seen { sight: Sight::TaskCrashed { job, .. }, .. } if is_hostile(job, history) => {
                verdict.count("tasks of hostile queries that crashed".into(), 1)
            }
            Event::Seen { at, sight } => verdict.judge_sight(*at, sight),
            Event::Whole { .. } => {}
        }
    }
    calls.sort_by_key(|call| call.began);
    for call in &calls {
        verdict.count(format!("{}: {:?}", call.name(), call.exit), 1);
        for worker in &call.workers {
            verdict.judge_memory(call.ended, &worker.address, worker.peak_rss_bytes, worker.memory_bytes);
        }
    }
    let (requests, outages) = (Requests::of(&calls), Outages::of(history));
    requests.check(&calls, &mut verdict);
    tables::check(&calls, &requests, &mut verdict);
    timing::check(&calls, &requests, &outages, &mut verdict);
    verdict.violations.sort_by_key(|violation| violation.at);
    verdict
}

fn is_hostile(job: &str, history: &[Event]) -> bool {
    let names_it = |call: &Call| matches!(call.ask, Ask::Hostile { .. }) && call.message.contains(job);
    history.iter().any(|event| matches!(event, Event::Call(call) if names_it(call)))
}

impl Verdict {
    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }

    fn report(&mut self, promise: Promise, at: Millis, what: String) {
        self.violations.push(Violation { promise, at, what });
    }

    fn blame(&mut self, promise: Promise, call: &Call, what: &str) {
        let Call { began, ended, door, ask, exit, message, .. } = call;
        let took = ended - began;
        self.report(
            promise,
            *ended,
            format!("{what}: {ask:?} by {door:?} gave {exit:?} after {took} ms, and {message:?}"),
        );
    }

    fn count(&mut self, what: String, more: usize) {
        *self.counts.entry(what).or_default() += more as u64;
    }

    fn measure(&mut self, what: &'static str, value: u64) {
        let worst = self.worst.entry(what).or_default();
        *worst = value.max(*worst);
    }

    fn judge_memory(&mut self, at: Millis, worker: &str, bytes: u64, cap: u64) {
        self.measure("peak memory, KiB", bytes >> 10);
        if bytes > cap {
            self.report(Promise::Bounded, at, format!("{worker} took {bytes} bytes of {cap}"));
        }
    }

    fn judge_sight(&mut self, at: Millis, sight: &Sight) {
        let promise = match sight {
            Sight::PeakMemory { worker, bytes, cap } => return self.judge_memory(at, worker, *bytes, *cap),
            // Nothing else kills a worker but the kernel, at its cgroup's limit.
            Sight::Crashed { how, .. } if how.contains("SIGKILL") => Promise::Bounded,
            Sight::OomKills { .. } => Promise::Bounded,
            Sight::Crashed { .. } | Sight::TaskCrashed { .. } | Sight::Absent { .. } => Promise::Available,
            Sight::Lingered { .. } => Promise::Ends,
            Sight::Unrepaired { .. } => Promise::Repaired,
            Sight::Leftovers { .. } => Promise::Tidy,
        };
        self.report(promise, at, format!("{sight:?}"));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>8}  {what}"))?;
        self.worst.iter().try_for_each(|(what, value)| writeln!(f, "{value:>8}  worst {what}"))?;
        for Violation { promise, at, what } in &self.violations {
            writeln!(f, "BROKEN {promise:?} at {at}: {what}")?;
        }
        write!(f, "{:>8}  violations", self.violations.len())
    }
}
