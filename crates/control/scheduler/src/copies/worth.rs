//! The rule that decides which runs get a copy: those whose expected cost of recomputation is above the cost of copying.
//!
//! A worker is lost with all its runs. Recomputing its share of a stage therefore means recomputing its share of the
//! producers too, back to the input or to a stage that has copies. All costs are in bytes. A stage that is slow for its
//! size counts as the bytes that the job handles, on average, in the same time.
//!
//! While one loss follows another, as many more are expected as there have been, and so larger runs are copied too.

use tidewater_types::TaskStats;

use crate::execution::Execution;

/// The chance that a run is lost while it is needed, before the job has lost a worker. It is far above the true one,
/// because a late loss idles the whole cluster. Copies then add at most this share to the work that they protect.
const MIN_RISK: f64 = 1.0 / 16.0;
/// Beyond this, a run would seem more than likely to be lost, and copies of the largest would crowd out those that matter.
const MAX_LOST_SHARE: f64 = 0.5;
/// A job that computes much and moves little still copies at this rate.
const MIN_BYTES_PER_MILLISECOND: f64 = 4000.0;
/// The messages and the file of one copy cost about as much as this many bytes.
const BYTES_PER_COPY: f64 = 256.0 * 1024.0;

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
    pub fn worth_copying(&self, execution: &Execution, expected_losses: u32, max_copies: usize) -> Vec<bool> {
        let graph = &execution.graph;
        let lost_share =
            (f64::from(expected_losses) / execution.workers.all().len() as f64).min(MAX_LOST_SHARE);
        let bytes: f64 = self.0.iter().map(|cost| cost.read_bytes + cost.run_bytes).sum();
        let milliseconds: f64 = self.0.iter().map(|cost| cost.milliseconds).sum();
        let bytes_per_millisecond = (bytes / milliseconds.max(1.0)).max(MIN_BYTES_PER_MILLISECOND);
        let is_short_of_disk = graph.stages().iter().any(|stage| stage.pass.is_some());
        let mut is_worthwhile = vec![false; graph.stage_count()];
        // The work that would be redone if all of a stage's runs were lost together with their holders.
        let mut at_risk: Vec<f64> = Vec::new();
        for (stage, cost) in self.0.iter().enumerate() {
            let scale = f64::from(graph[stage].expected_tasks()) / cost.tasks.max(1.0);
            let own = (cost.milliseconds * bytes_per_millisecond).max(cost.read_bytes + cost.run_bytes);
            let work = own * scale + graph[stage].node().producers.iter().map(|&it| at_risk[it]).sum::<f64>();
            // Each loss also takes a worker's runs and its copies, and all of those are copied again.
            let times_copied = 1.0 + 2.0 * lost_share;
            let copying = (cost.run_bytes + cost.tasks * BYTES_PER_COPY) * scale * times_copied;
            let fits = graph[stage].expected_tasks() as usize <= max_copies && !is_short_of_disk;
            let risk = MIN_RISK + lost_share;
            is_worthwhile[stage] = cost.tasks > 0.0 && fits && risk * work >= copying;
            at_risk.push(if is_worthwhile[stage] { 0.0 } else { work });
        }
        is_worthwhile
    }
}
