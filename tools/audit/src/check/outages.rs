//! When the cluster was not whole, and how badly.

use std::collections::BTreeSet;

use crate::history::{Call, Event, Fault, Millis};

/// A fault is recorded once it has struck, which takes a while.
const STRIKING_MS: Millis = 3_000;

pub struct Strike<'a> {
    pub at: Millis,
    pub fault: Fault,
    pub worker: &'a str,
}

/// From the first fault of an episode until every worker is up again.
pub struct Outage<'a> {
    pub strikes: Vec<Strike<'a>>,
    pub healing: Millis,
    whole: Millis,
}

pub struct Outages<'a> {
    pub all: Vec<Outage<'a>>,
    /// How many workers the cluster has when it is whole.
    workers: usize,
}

impl Outage<'_> {
    /// A worker that joins or drains is not lost, and nor is one whose processor or link is slow.
    pub fn lost(&self) -> usize {
        use Fault::*;
        let lost = self
            .strikes
            .iter()
            .filter(|strike| !matches!(strike.fault, Join | Drain | SlowProcessor | SlowLink));
        lost.map(|strike| strike.worker).collect::<BTreeSet<_>>().len()
    }

    pub fn began(&self) -> Millis {
        self.strikes[0].at
    }

    fn overlaps(&self, began: Millis, ended: Millis) -> bool {
        self.began() <= ended + STRIKING_MS && began <= self.whole
    }
}

impl<'a> Outages<'a> {
    pub fn of(history: &'a [Event]) -> Self {
        let (mut all, mut workers) = (Vec::<Outage>::new(), 0);
        for event in history {
            let open = all.last_mut().filter(|outage| outage.whole == Millis::MAX);
            match (event, open) {
                (Event::Fault { fault: Fault::KillExecutors, .. }, _) => {}
                (Event::Fault { at, fault, workers }, open) => {
                    let strikes = workers.iter().map(|worker| Strike { at: *at, fault: *fault, worker });
                    match open {
                        Some(outage) => outage.strikes.extend(strikes),
                        None if workers.is_empty() => {}
                        None => all.push(Outage {
                            strikes: strikes.collect(),
                            healing: Millis::MAX,
                            whole: Millis::MAX,
                        }),
                    }
                }
                (Event::Healing { at }, Some(outage)) => outage.healing = outage.healing.min(*at),
                (Event::Whole { at }, Some(outage)) => outage.whole = *at,
                (Event::Call(call), None) if !call.workers.is_empty() => workers = call.workers.len(),
                _ => {}
            }
        }
        Self { all, workers }
    }

    pub fn has_majority(&self, outage: &Outage) -> bool {
        outage.lost() * 2 < self.workers
    }

    /// Those that overlap a call, or the time since `began` that led up to it.
    pub fn around(&self, began: Millis, call: &Call) -> impl Iterator<Item = &Outage<'a>> {
        let ended = call.ended;
        self.all.iter().filter(move |outage| outage.overlaps(began, ended))
    }
}
