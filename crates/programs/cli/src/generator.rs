//! The job that fills a cluster table with sample scans, for `tidewater scans save`.
//!
//! It is an extension of the executor, so the planner and the query engine know nothing of it. The job has no input,
//! and each range of its one exchange writes one file. The files are therefore distributed, recovered, replicated
//! and committed like any result.

use tidewater_datagen::DatasetSpec;
use tidewater_executor::{Extension, WorkerServices};
use tidewater_types::format;
use tidewater_types::{
    ByteCount, Exchange, Failure, InputFormat, JobInput, JobPlan, OutputDestination, TaskDescription,
    TaskError, TaskStats, ensure_valid,
};

pub const EXTENSION: Extension = Extension { name: "generate scans", run };

/// An upper bound on a row's size, used for admission.
const BYTES_PER_SCAN: u64 = 32;
const MAX_FILES: u64 = 100_000;
const WRITER_BYTES: usize = 1 << 20;

pub fn plan(dataset: DatasetSpec, destination: OutputDestination) -> Result<JobPlan, Failure> {
    if !(1..=MAX_FILES).contains(&dataset.files()) {
        return Err(Failure::invalid(format!(
            "a table of scans has from 1 to {MAX_FILES} files: change --rows-per-file"
        )));
    }
    Ok(JobPlan {
        extension: Some(EXTENSION.name.into()),
        sql: format!("-- {} sample scans, from seed {}", dataset.rows, dataset.seed),
        inputs: vec![JobInput::new(InputFormat::Parquet, Default::default(), ByteCount(1))],
        side_inputs: Vec::new(),
        exchanges: vec![Exchange {
            name: "generate".into(),
            ranges: dataset.files() as u32,
            merges: Vec::new(),
            is_reduce_side_merge: false,
            is_splittable: false,
        }],
        physical_plan: format::encode_oldest(&dataset).into(),
        result_schema: tidewater_datasource::encode_schema(&DatasetSpec::schema()),
        work_factor: 0,
        estimates: Default::default(),
        room_for_plans: tidewater_memory::WorkerBudget::CLIENT_FRAMES,
        peak_disk: ByteCount(dataset.rows.saturating_mul(BYTES_PER_SCAN * u64::from(destination.replicas))),
        destination,
    })
}

/// The map task has nothing to read. Each reduce task writes the file that has its range's number.
fn run(
    plan: &JobPlan,
    task: &TaskDescription,
    services: &dyn WorkerServices,
) -> Result<TaskStats, TaskError> {
    let dataset = decode(plan)?;
    if !task.sources.is_empty() {
        let file = task.ranges.start.into();
        let rows = dataset.rows_of(file);
        let written = dataset.write_file(file, services.create_result_file(WRITER_BYTES)?);
        let written =
            written.map_err(|error| TaskError::Local(format!("could not write sample scans: {error}")))?;
        written.save(rows.end - rows.start)?;
    }
    Ok(TaskStats::default())
}

fn decode(plan: &JobPlan) -> Result<DatasetSpec, Failure> {
    let dataset: DatasetSpec = format::decode(&plan.physical_plan)
        .map_err(|_| Failure::invalid("the plan is malformed, or from another version of Tidewater"))?;
    let is_direct = matches!(&plan.exchanges[..], [only] if only.merges.is_empty() && !only.is_splittable);
    let has_files = dataset.rows_per_file > 0 && dataset.files() == u64::from(plan.exchanges[0].ranges);
    ensure_valid(is_direct && has_files, "its number of tasks differs from its number of files")?;
    Ok(dataset)
}
