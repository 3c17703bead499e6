//! Tells a scan which split its slot will read next, so that its downloads do not pause between two tasks.

use std::time::{Duration, Instant};

use tidewater_datasource::SplitScan;
use tidewater_types::StageSource;

use crate::context::{JobContext, TaskContext};

const ASK_INTERVAL: Duration = Duration::from_millis(5);

pub struct NextSplit<'a> {
    attempt: &'a TaskContext<'a>,
    /// The position in the plan of the input that is being scanned.
    input: usize,
    ask_at: Instant,
}

impl<'a> NextSplit<'a> {
    pub fn new(attempt: &'a TaskContext<'a>, input: usize) -> Self {
        Self { attempt, input, ask_at: Instant::now() }
    }

    /// Call this between batches.
    pub fn offer_to(&mut self, scan: &mut SplitScan) {
        if !scan.wants_next_split() || Instant::now() < self.ask_at {
            return;
        }
        self.ask_at = Instant::now() + ASK_INTERVAL;
        let JobContext { plan, splits, .. } = self.attempt.job;
        if let Some(next) = self.attempt.services.next_task().filter(|it| it.stage == self.attempt.task.stage)
            && let Some(split) = next.coverage.iter().next()
            && let StageSource::Inputs(inputs) = &self.attempt.edges().source
            && let (input, slices) = splits.get(&plan.inputs, splits.of_inputs(inputs.clone()).start + split)
            && input == self.input
        {
            scan.set_next_split(&plan.inputs[input], slices);
        }
    }
}
