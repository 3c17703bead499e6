//! Telling each job which workers are slow, and noting them for its report.

use tidewater_types::SlowWorkerReport;

use super::Jobs;
use super::running::Running;
use crate::context::Context;
use crate::leader::links::Links;

/// A report goes into the log, so a job that meets ever more slow workers lists only the first.
const MAX_REPORTED_SLOW_WORKERS: usize = 64;

impl Jobs {
    pub fn follow_slow_workers(&mut self, cx: &Context, links: &Links) {
        for (&id, job) in &mut self.running {
            job.follow_slow_workers(cx, links, cx.age(id).as_secs_f64());
        }
    }
}

impl Running {
    pub fn follow_slow_workers(&mut self, cx: &Context, links: &Links, age_s: f64) {
        let slow: Vec<_> = links.slow.iter().collect();
        self.schedule.set_slow_workers(&slow, cx.awake);
        for (worker, slowness) in slow {
            let id = worker.to_string();
            let is_new = self.slow_workers.iter().all(|known| known.id != id);
            if is_new && self.slow_workers.len() < MAX_REPORTED_SLOW_WORKERS {
                self.slow_workers.push(SlowWorkerReport {
                    id,
                    resource: slowness.metric.resource(),
                    relative_rate: slowness.relative_rate(),
                    at_s: age_s,
                });
            }
        }
    }
}
