//! Whether this executor's tasks write a job's result straight to its output. See [`DirectOutput`].

use std::cell::RefCell;

use arrow::datatypes::Schema;
use tidewater_export::{DirectOutput, DirectWriter, ReachableOutput};
use tidewater_memory::{OperatorBudgets, TaskBudget};
use tidewater_types::{Fragment, TaskError};

use crate::context::TaskContext;

/// What an executor has learnt about a job's output. It asks the storage only once.
#[derive(Default)]
pub struct OutputAccess(RefCell<Option<Option<ReachableOutput>>>);

impl OutputAccess {
    /// Returns `None` if the attempt must store its rows. `result` is the schema of the job's result.
    pub fn writer(
        &self,
        attempt: &TaskContext,
        result: &Schema,
        budget: OperatorBudgets,
    ) -> Result<Option<DirectWriter>, TaskError> {
        let Some(output) = DirectOutput::remove_from(&mut result.clone())? else { return Ok(None) };
        let needs_client = output.is_in_s3() && !attempt.job.physical.reads_object_store;
        let client = if needs_client { TaskBudget::S3_CLIENT.as_usize() } else { 0 };
        let memory = (budget.result + budget.wide_result).saturating_sub(client);
        let fits = !output.is_in_s3() || memory >= DirectOutput::MIN_S3_MEMORY;
        let fragment = match &attempt.task.fragment {
            Some(Fragment::Reduce(_, buckets)) => u16::try_from(buckets.start).ok(),
            _ => Some(0),
        };
        let Some(fragment) = fragment.filter(|_| fits) else { return Ok(None) };
        let open = || output.open(attempt.services.output_paths(output.is_in_s3())?).ok();
        let mut known = self.0.borrow_mut();
        let output = known.get_or_insert_with(open).as_ref();
        Ok(output.map(|output| output.writer(attempt.task_number(), fragment, memory, attempt.temp_dir)))
    }
}
