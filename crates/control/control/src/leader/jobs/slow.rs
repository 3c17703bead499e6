//! Tells each job's scheduler which workers are slow, and records them for the job's report.

use tidewater_types::SlowWorkerReport;

use super::JobManager;
use super::running::RunningJob;
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;

/// The report goes into the log, so it lists only this many slow workers.
const MAX_REPORTED_SLOW_WORKERS: usize = 64;

impl JobManager {
    pub fn sync_slow_workers(&mut self, cx: &ControlContext, sessions: &Sessions) {
        for (&id, job) in &mut self.running {
            job.sync_slow_workers(cx, sessions, cx.age(id).as_secs_f64());
        }
    }
}

impl RunningJob {
    pub fn sync_slow_workers(&mut self, cx: &ControlContext, sessions: &Sessions, age_s: f64) {
        let slow: Vec<_> = sessions.slow.iter().collect();
        self.schedule.set_slow_workers(&slow, cx.uptime);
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
