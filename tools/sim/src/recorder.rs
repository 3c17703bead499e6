//! Records what a simulation did: its trace, its counts, its fingerprint and its first violation.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Invariant, SimulationSummary, Violation};

#[derive(Default)]
pub struct Recorder {
    is_tracing: bool,
    /// The virtual time that each record gets.
    now: Duration,
    fingerprint: u64,
    pub counts: BTreeMap<&'static str, u64>,
    violation: Option<Violation>,
}

impl Recorder {
    pub fn new(is_tracing: bool) -> Self {
        Self { is_tracing, ..Self::default() }
    }

    pub fn advance_to(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn has_violation(&self) -> bool {
        self.violation.is_some()
    }

    pub fn fingerprint(&mut self, bytes: &[u8]) {
        self.fingerprint = xxh3_64_with_seed(bytes, self.fingerprint ^ self.now.as_nanos() as u64);
    }

    /// Counts an occurrence that tests may assert on, and traces it.
    pub fn count(&mut self, what: &'static str, detail: impl Display) {
        *self.counts.entry(what).or_default() += 1;
        self.trace(format_args!("{what}: {detail}"));
    }

    pub fn trace(&self, what: impl Display) {
        if self.is_tracing {
            println!("{:9.3} {what}", self.now.as_secs_f64());
        }
    }

    pub fn violate(&mut self, invariant: Invariant, detail: String) {
        self.violation.get_or_insert(Violation { invariant, at: self.now, detail });
    }

    pub fn outcome(&mut self) -> Result<SimulationSummary, Violation> {
        let summary = SimulationSummary {
            virtual_time: self.now,
            fingerprint: self.fingerprint,
            counts: self.counts.clone(),
        };
        self.violation.take().map_or(Ok(summary), Err)
    }
}
