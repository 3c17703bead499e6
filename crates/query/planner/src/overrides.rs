//! The user's settings for one job.

use serde::{Deserialize, Serialize};
use tidewater_memory::TaskBudget;
use tidewater_types::{ByteCount, Failure, IoLimits};

pub const MAX_LEVELS: u32 = 16;

/// Settings that replace the planner's own choices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanOverrides {
    pub fan_in: Option<u32>,
    pub levels: Option<u32>,
    /// Whether an exchange of one level is a reduce-side merge.
    pub merge_on_reducers: Option<bool>,
    /// A limit on a task's memory, below what the workers could give it.
    pub task_memory: Option<ByteCount>,
    pub split_size: Option<ByteCount>,
    pub compress: Option<bool>,
    pub time_limit_s: Option<u32>,
    /// Link and disk speeds that replace those that the workers state.
    pub io_limits: IoLimits,
    /// Plans as if the input were this large. Such a plan can be explained, and must not be run.
    pub input_size: Option<ByteCount>,
    /// With these, the plan's description says what the job costs. They change nothing else.
    pub prices: Option<crate::Prices>,
}

impl PlanOverrides {
    pub(crate) const MIN_SPLIT_SIZE: ByteCount = ByteCount::kib(1);

    pub(crate) fn check(&self) -> Result<(), Failure> {
        let refusal = if self.fan_in.is_some_and(|fan_in| fan_in < 2) {
            "--fan-in must be at least 2".into()
        } else if self.levels.is_some_and(|levels| !(1..=MAX_LEVELS).contains(&levels)) {
            format!("--levels must be from 1 to {}", MAX_LEVELS)
        } else if self.task_memory.is_some_and(|memory| memory < TaskBudget::MIN) {
            format!("--task-memory is too small to work: give at least {}", TaskBudget::MIN)
        } else if self.split_size.is_some_and(|size| size < Self::MIN_SPLIT_SIZE) {
            format!("--split-size must be at least {}", Self::MIN_SPLIT_SIZE)
        } else if self.time_limit_s == Some(0) {
            "--time-limit must be at least a second".into()
        } else {
            return Ok(());
        };
        Err(Failure::invalid(refusal))
    }
}
