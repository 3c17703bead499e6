//! The plan of a job that fills a table with sample scans.
//!
//! It is an ordinary job without input: each range of its one exchange writes one file. The files are therefore
//! distributed, recovered, replicated and committed like any result.

use tidewater_datagen::DatasetSpec;
use tidewater_types::{ByteCount, Exchange, Failure, InputFormat, JobInput, JobPlan, OutputDestination};

use crate::{JobKind, PlannedJob};

/// An upper bound on a row's size, used for admission.
const BYTES_PER_SCAN: u64 = 32;
const MAX_FILES: u64 = 100_000;

pub fn plan_scans(dataset: DatasetSpec, destination: OutputDestination) -> Result<PlannedJob, Failure> {
    if !(1..=MAX_FILES).contains(&dataset.files()) {
        return Err(Failure::invalid(format!(
            "a table of scans has from 1 to {MAX_FILES} files: change --rows-per-file"
        )));
    }
    let plan = JobPlan {
        sql: format!("-- {} sample scans, from seed {}", dataset.rows, dataset.seed),
        input: JobInput {
            format: InputFormat::Parquet,
            files: Default::default(),
            split_size: ByteCount(1),
            partition_columns: Default::default(),
        },
        exchanges: vec![Exchange {
            name: "generate".into(),
            ranges: dataset.files() as u32,
            merges: Vec::new(),
            is_reduce_side_merge: false,
            is_splittable: false,
        }],
        physical_plan: JobKind::Scans(dataset).to_bytes().into(),
        result_schema: tidewater_datasource::encode_schema(&DatasetSpec::schema()),
        grouping_sets: 0,
        estimates: Default::default(),
        peak_disk: ByteCount(dataset.rows.saturating_mul(BYTES_PER_SCAN * u64::from(destination.replicas))),
        destination,
    };
    Ok(PlannedJob {
        plan,
        explanation: format!("Each of {} tasks writes one file.\n", dataset.files()),
        estimate: Default::default(),
    })
}
