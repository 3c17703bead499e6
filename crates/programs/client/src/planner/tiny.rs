//! Runs a statement that is too small for a cluster in the planner process, with the operators that the workers use.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tidewater_datasource::{FileOpener, InputTable, decode_schema};
use tidewater_exec::LocalJob;
use tidewater_expr::RowEvaluator;
use tidewater_expr::relation::{Relation, RelationalPlan};
use tidewater_memory::WorkerBudget;
use tidewater_planner::PlanOverrides;
use tidewater_types::{ByteCount, Failure, InputFormat, JobPlan, MAX_FILE_SIZE, Member, TaskError, WorkerId};

use super::protocol::JobRequest;
use crate::snapshot;

const MAX_INPUT_SIZE: ByteCount = ByteCount::mib(1);
/// A LIMIT is tiny if its rows are among this many at the start of its table, in this many files and bytes.
const MAX_LEADING_ROWS: usize = 100_000;
const MAX_LEADING_FILES: usize = 16;
const MAX_LEADING_BYTES: usize = 64 << 20;
const MAX_MEMORY: ByteCount = ByteCount::mib(1024);

pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch, Failure>> + Send>;

/// Whether a plan reads no table, or does little work on few rows. `tables` has one entry for each of its scans. If only
/// the first files of a table are needed, the others are removed.
pub fn narrow(plan: &RelationalPlan, tables: &mut [InputTable], open: &Arc<dyn FileOpener>) -> bool {
    let combines_rows = |it: &Relation| matches!(it, Relation::Join { .. } | Relation::Aggregate { .. });
    if plan.nodes.iter().any(|node| combines_rows(&node.relation)) {
        return tables.is_empty();
    }
    if tables.iter().map(InputTable::size).sum::<ByteCount>() <= MAX_INPUT_SIZE {
        return true;
    }
    let [table] = tables else { return false };
    leading_files(plan, table, open)
        .map(|count| table.files = table.files.iter().take(count).collect())
        .is_some()
}

/// If a plan only takes the first rows that pass a filter, returns how many files those are in.
fn leading_files(plan: &RelationalPlan, table: &InputTable, open: &Arc<dyn FileOpener>) -> Option<usize> {
    let mut filters = Vec::new();
    let mut wanted = None;
    for (position, node) in plan.nodes.iter().enumerate().skip(1) {
        match &node.relation {
            _ if node.relation.inputs() != [position - 1] => return None,
            _ if wanted.is_some() => {}
            Relation::Project { input, filter, outputs } => {
                filters.push(RowEvaluator::projecting(plan.columns(*input), filter.as_ref(), outputs).ok()?)
            }
            Relation::Sort { spec, .. } if spec.order.is_empty() => wanted = Some(spec.limit? + spec.offset),
            _ => return None,
        }
    }
    let mut wanted = wanted.filter(|&rows| rows <= MAX_LEADING_ROWS as u64)? as usize;
    let [mut rows, mut bytes] = [0; 2];
    let columns =
        InputTable { files: Default::default(), schema: plan.table_read(0)?.columns, ..table.clone() };
    for (count, file) in (1..).zip(table.files.iter().take(MAX_LEADING_FILES)) {
        let one_file = InputTable { files: vec![file.clone()].into(), ..columns.clone() };
        for batch in snapshot::read(one_file, plan.table_read(0)?.pruning, open.clone()) {
            let batch = batch.ok()?;
            rows += batch.num_rows();
            bytes += batch.get_array_memory_size();
            wanted = wanted.saturating_sub(kept_rows(&filters, &batch).ok()?);
            if wanted == 0 {
                return Some(count);
            } else if rows > MAX_LEADING_ROWS || bytes > MAX_LEADING_BYTES {
                return None;
            }
        }
    }
    None
}

fn kept_rows(filters: &[RowEvaluator], batch: &RecordBatch) -> Result<usize, Failure> {
    let Some((first, rest)) = filters.split_first().filter(|_| batch.num_rows() > 0) else {
        return Ok(batch.num_rows());
    };
    let kept = first.slices(batch).map(|rows| rows.map(|it| tidewater_batch::batch_of(it.count, it.keys)));
    kept.map(|batch| kept_rows(rest, &batch?)).sum()
}

/// Plans for one worker, which stands for this process and has half of its `memory`.
pub fn request(original: &JobRequest, memory: ByteCount) -> JobRequest {
    let memory = ByteCount(memory.0 / 2).clamp(WorkerBudget::MIN_CAP, MAX_MEMORY);
    let worker =
        Member { id: WorkerId(1), address: String::new(), failure_domain: String::new(), memory, cores: 1 };
    JobRequest {
        workers: vec![worker],
        io_limits: Default::default(),
        free_disk: None,
        spill_store: Default::default(),
        is_encrypted: false,
        has_old_workers: false,
        destination: original.destination.clone(),
        overrides: PlanOverrides { split_size: Some(MAX_FILE_SIZE), ..PlanOverrides::default() },
        partition_columns: Vec::new(),
        needs_job: false,
        needs_digests: false,
    }
}

/// `plan` was made for a [`request`], and `open` reads its inputs.
pub fn run(plan: JobPlan, request: &JobRequest, open: Arc<dyn FileOpener>) -> Result<Batches, Failure> {
    let schema = decode_schema(&plan.result_schema)?;
    let memory = WorkerBudget::new(request.workers[0].memory, 1);
    let run = || {
        let mut job = LocalJob::new(plan, memory, open, &std::env::temp_dir())?;
        Ok((job.run()?, job.file_opener()))
    };
    let (files, opener) = run().map_err(TaskError::into_client_failure)?;
    Ok(Box::new(snapshot::read(InputTable::new(InputFormat::Parquet, files, schema), None, opener)))
}
