//! Finds the periods of a history in which faults were in force, and how many workers they affected.

use std::collections::BTreeSet;

use crate::history::{Fault, HistoryEvent, Millis, RecordedCall};

/// A fault is recorded after it has been injected, which can take this long.
const INJECTION_MS: Millis = 3_000;

pub struct InjectedFault<'a> {
    pub at: Millis,
    pub fault: Fault,
    pub worker: &'a str,
}

/// The period from the first fault of an episode until every worker is up again.
pub struct Outage<'a> {
    pub faults: Vec<InjectedFault<'a>>,
    pub healing: Millis,
    recovered: Millis,
}

pub struct Outages<'a> {
    pub all: Vec<Outage<'a>>,
    /// The number of workers when there are no faults.
    workers: usize,
}

impl Outage<'_> {
    /// Counts the lost workers. One that joins, drains, or has a slow processor or link is not lost.
    pub fn lost(&self) -> usize {
        use Fault::*;
        let lost = self
            .faults
            .iter()
            .filter(|injected| !matches!(injected.fault, Join | Drain | SlowProcessor | SlowLink));
        lost.map(|injected| injected.worker).collect::<BTreeSet<_>>().len()
    }

    pub fn began(&self) -> Millis {
        self.faults[0].at
    }

    fn overlaps(&self, began: Millis, ended: Millis) -> bool {
        self.began() <= ended + INJECTION_MS && began <= self.recovered
    }
}

impl<'a> Outages<'a> {
    pub fn of(history: &'a [HistoryEvent]) -> Self {
        let (mut all, mut workers) = (Vec::<Outage>::new(), 0);
        for event in history {
            let open = all.last_mut().filter(|outage| outage.recovered == Millis::MAX);
            match (event, open) {
                (HistoryEvent::Fault { fault: Fault::KillExecutors, .. }, _) => {}
                (HistoryEvent::Fault { at, fault, workers }, open) => {
                    let faults =
                        workers.iter().map(|worker| InjectedFault { at: *at, fault: *fault, worker });
                    match open {
                        Some(outage) => outage.faults.extend(faults),
                        None if workers.is_empty() => {}
                        None => all.push(Outage {
                            faults: faults.collect(),
                            healing: Millis::MAX,
                            recovered: Millis::MAX,
                        }),
                    }
                }
                (HistoryEvent::Healing { at }, Some(outage)) => outage.healing = outage.healing.min(*at),
                (HistoryEvent::Recovered { at }, Some(outage)) => outage.recovered = *at,
                (HistoryEvent::Call(call), None) if !call.workers.is_empty() => workers = call.workers.len(),
                _ => {}
            }
        }
        Self { all, workers }
    }

    pub fn has_majority(&self, outage: &Outage) -> bool {
        outage.lost() * 2 < self.workers
    }

    /// Returns the outages that overlap the period from `began` to the end of a call.
    pub fn around(&self, began: Millis, call: &RecordedCall) -> impl Iterator<Item = &Outage<'a>> {
        let ended = call.ended;
        self.all.iter().filter(move |outage| outage.overlaps(began, ended))
    }
}
