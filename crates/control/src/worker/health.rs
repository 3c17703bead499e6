//! This worker's measurements on their way to the leader, and the leader's verdict on it.
//!
//! The verdict is kept here and repeated in every report, so that it outlasts the leader that gave it.

use std::time::Duration;

use tidewater_model::{Load, Slowness, WorkerId};

use crate::context::Context;
use crate::event::{Action, Probe};
use crate::message::HealthReport;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Health {
    pub slowness: Option<Slowness>,
    unreported_load: Option<Load>,
    unreported_probe: Option<u64>,
    is_probing: bool,
    next_probe: Duration,
    probes: usize,
}

impl Health {
    pub fn record_load(&mut self, load: Load) {
        self.unreported_load = Some(load);
    }

    pub fn record_probe(&mut self, rate: u64, now: Duration) {
        self.is_probing = false;
        self.next_probe = now + PROBE_INTERVAL;
        self.unreported_probe = Some(rate);
    }

    /// Starts a probe if one is due. Peers take turns, so that one slow peer cannot spoil every probe.
    pub fn tick(&mut self, cx: &mut Context, is_down: impl Fn(WorkerId) -> bool) {
        let Some(Slowness { measure, .. }) = self.slowness else {
            self.next_probe = cx.now + PROBE_INTERVAL;
            return;
        };
        if self.is_probing || cx.now < self.next_probe {
            return;
        }
        let ids = cx.catalog.members.iter().map(|member| member.id);
        let peers: Vec<_> = ids.filter(|&id| id != cx.me && !is_down(id)).collect();
        if !peers.is_empty() {
            self.is_probing = true;
            self.probes += 1;
            let peer = peers[(cx.me.0 as usize).wrapping_add(self.probes) % peers.len()];
            cx.act(Action::Probe(Probe { measure, peer }));
        }
    }

    /// Each measurement is reported once. One that is lost only delays a verdict.
    pub fn take_report(&mut self) -> Option<Box<HealthReport>> {
        let report = HealthReport {
            load: self.unreported_load.take(),
            probed_rate: self.unreported_probe.take(),
            slowness: self.slowness,
        };
        (report != HealthReport::default()).then(|| Box::new(report))
    }
}
