//! The job that fills a cluster table with sample scans, for `tidewater scans save`.
//!
//! It is an extension of the executor, so the planner and the query engine know nothing of it. The job has no input,
//! and each range of its one exchange writes one file. The files are therefore distributed, recovered, replicated
//! and committed like any result.

use tidewater_datagen::DatasetSpec;
use tidewater_executor::{Extension, WorkerServices};
use tidewater_types::format;
use tidewater_types::{
    ByteCount, Failure, JobPlan, OutputDestination, StagePlan, StageSink, StageSource, TaskDescription,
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
        stages: stages(&dataset),
        inputs: Vec::new(),
        side_inputs: Vec::new(),
        exchanges: Vec::new(),
        physical_plan: format::encode_oldest(&dataset).into(),
        result_schema: tidewater_datasource::encode_schema(&DatasetSpec::schema()),
        work_factor: 0,
        time_limit_s: None,
        estimates: Default::default(),
        room_for_plans: tidewater_memory::WorkerBudget::CLIENT_FRAMES,
        peak_disk: ByteCount(dataset.rows.saturating_mul(BYTES_PER_SCAN * u64::from(destination.replicas))),
        destination,
    })
}

fn stages(dataset: &DatasetSpec) -> Vec<StagePlan> {
    let source = StageSource::Generated { tasks: dataset.files().try_into().unwrap_or(0) };
    vec![StagePlan { source, broadcasts: Vec::new(), sink: StageSink::Files }]
}

/// Each task writes the file that has its number.
fn run(
    plan: &JobPlan,
    task: &TaskDescription,
    services: &dyn WorkerServices,
) -> Result<TaskStats, TaskError> {
    let dataset = decode(plan)?;
    let file = task.key().position.into();
    let rows = dataset.rows_of(file);
    let written = dataset.write_file(file, services.create_result_file(WRITER_BYTES)?);
    let written =
        written.map_err(|error| TaskError::Local(format!("could not write sample scans: {error}")))?;
    written.save(rows.end - rows.start)?;
    Ok(TaskStats::default())
}

fn decode(plan: &JobPlan) -> Result<DatasetSpec, Failure> {
    let dataset: DatasetSpec = format::decode(&plan.physical_plan)
        .map_err(|_| Failure::invalid("the plan is malformed, or from another version of Tidewater"))?;
    let has_files = dataset.rows_per_file > 0 && plan.stages == stages(&dataset);
    ensure_valid(has_files, "its number of tasks differs from its number of files")?;
    Ok(dataset)
}
