//! The rule that decides which runs get a copy: those whose expected cost of recomputation is above the cost of copying.
//!
//! A worker is lost with all its runs. Recomputing its share of a stage therefore means recomputing its share of the
//! producers too, back to the input or to a stage that has copies. All costs are in bytes. A stage that is slow for its
//! size counts as the bytes that the job handles, on average, in the same time.
//!
//! While one loss follows another, as many more are expected as there have been. So even large runs are copied once the
//! losses have cost as much as that would, as in the ski rental problem.

use std::time::Duration;

use tidewater_types::TaskStats;

use crate::execution::Execution;

/// The chance that a run is lost while it is needed, before the job has lost a worker. It is far above the true one,
/// because a late loss idles the whole cluster. Copies then add at most this share to the work that they protect.
const MIN_RISK: f64 = 1.0 / 16.0;
/// A reduce stage stands still while a lost input is recomputed, which costs each slot about this many of its producer's tasks.
const STALLED_TASKS_PER_SLOT: f64 = 2.0;
/// The recomputation also takes slots from its readers, which throws away about this much of a reader's task for each slot.
const PREEMPTED_TASKS_PER_SLOT: f64 = 0.5;
/// Losses that are closer than this are recovered from together.
const MIN_GAP_BETWEEN_LOSSES: Duration = Duration::from_millis(300);
/// A series of losses is over after this many times its mean gap without one.
const QUIET_GAPS: u32 = 3;
/// The messages and the file of one copy cost about as much as this many bytes.
const BYTES_PER_COPY: f64 = 256.0 * 1024.0;

/// The latest losses of workers, as far back as they have followed each other without a long break.
#[derive(Debug, Default)]
pub struct LossSeries {
    count: u32,
    first: Duration,
    last: Duration,
}

impl LossSeries {
    pub fn record(&mut self, now: Duration) {
        if self.count == 0 || (self.count > 1 && self.expected(now) == 0) {
            *self = Self { count: 1, first: now, last: now };
        } else if now >= self.last + MIN_GAP_BETWEEN_LOSSES {
            self.count += 1;
            self.last = now;
        }
    }

    /// Returns how many more losses to expect.
    pub fn expected(&self, now: Duration) -> u32 {
        let gaps = self.count.saturating_sub(1);
        let mean_gap = (self.last - self.first).checked_div(gaps).unwrap_or_default();
        if now <= self.last + mean_gap * QUIET_GAPS { gaps } else { 0 }
    }
}

/// What the finished tasks of each stage have cost.
#[derive(Debug, Default)]
pub struct StageCosts(Vec<StageCost>);

#[derive(Clone, Debug, Default)]
struct StageCost {
    tasks: f64,
    read_bytes: f64,
    run_bytes: f64,
    milliseconds: f64,
}

impl StageCosts {
    pub fn record(&mut self, stage: usize, read_bytes: u64, stats: &TaskStats) {
        self.0.resize(self.0.len().max(stage + 1), StageCost::default());
        let cost = &mut self.0[stage];
        cost.tasks += 1.0;
        cost.read_bytes += read_bytes as f64;
        cost.run_bytes += stats.run_bytes.0 as f64;
        cost.milliseconds += f64::from(stats.milliseconds);
    }

    /// Returns for each stage whether its runs are worth copying.
    pub fn worth_copying(&self, execution: &Execution, expected_losses: u32) -> Vec<bool> {
        let graph = &execution.graph;
        let bytes: f64 = self.0.iter().map(|cost| cost.read_bytes + cost.run_bytes).sum();
        let milliseconds: f64 = self.0.iter().map(|cost| cost.milliseconds).sum();
        let mut is_worthwhile = vec![false; graph.stage_count()];
        // The work that would be redone if all of a stage's runs were lost together with their holders.
        let mut at_risk: Vec<f64> = Vec::new();
        for (stage, cost) in self.0.iter().enumerate() {
            let scale = f64::from(graph[stage].expected_tasks()) / cost.tasks.max(1.0);
            let own =
                (cost.milliseconds / milliseconds.max(1.0) * bytes).max(cost.read_bytes + cost.run_bytes);
            let work = own * scale + graph[stage].node().producers.iter().map(|&it| at_risk[it]).sum::<f64>();
            // Each loss also takes a worker's runs and its copies, and all of those are copied again.
            let times_copied = 1.0 + 2.0 * f64::from(expected_losses) / execution.workers.all().len() as f64;
            let copying = (cost.run_bytes + cost.tasks * BYTES_PER_COPY) * scale * times_copied;
            let fits = graph[stage].expected_tasks() as usize <= super::MAX_SPARE_HOLDERS;
            let risk = MIN_RISK
                + if expected_losses > 0 {
                    f64::from(expected_losses) * share_per_loss(execution, stage)
                } else {
                    0.0
                };
            is_worthwhile[stage] = cost.tasks > 0.0 && fits && risk * work >= copying;
            at_risk.push(if is_worthwhile[stage] { 0.0 } else { work });
        }
        is_worthwhile
    }
}

/// Returns what one loss costs for the lack of a stage's runs, as a share of the cost of recomputing all of them.
fn share_per_loss(execution: &Execution, stage: usize) -> f64 {
    let graph = &execution.graph;
    let Some(consumer) = graph[stage].node().consumer.map(|consumer| &graph[consumer]) else { return 0.0 };
    let recomputed = 1.0 / execution.workers.all().len() as f64;
    let stalled = match consumer.is_merge() || graph[stage].is_merge() {
        // A merge goes on without a lost input, and a merged run has only a few readers.
        true => 0.0,
        false => {
            f64::from(execution.usable_slots())
                * (STALLED_TASKS_PER_SLOT / f64::from(graph[stage].expected_tasks())
                    + PREEMPTED_TASKS_PER_SLOT / f64::from(consumer.expected_tasks()))
        }
    };
    (recomputed + stalled.min(1.0)) * (1.0 - consumer.fraction_done())
}
