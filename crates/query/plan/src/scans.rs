//! The plan that fills a table with sample scans.
//!
//! It is an ordinary job with nothing to read: each range of its one exchange writes one file. So it
//! is spread, recovered, copied and committed like any result.

use tidewater_datagen::Night;
use tidewater_types::{ByteCount, Destination, Exchange, Failure, Format, Input, JobPlan};

use crate::{Planned, Work};

/// An upper bound, for admission.
const BYTES_PER_SCAN: u64 = 32;
const MOST_FILES: u64 = 100_000;

pub fn plan_scans(night: Night, destination: Destination) -> Result<Planned, Failure> {
    if !(1..=MOST_FILES).contains(&night.files()) {
        return Err(Failure::invalid(format!(
            "a table of scans has from 1 to {MOST_FILES} files: change --rows-per-file"
        )));
    }
    let plan = JobPlan {
        sql: format!("-- {} sample scans, from seed {}", night.rows, night.seed),
        input: Input {
            format: Format::Parquet,
            files: Default::default(),
            split_size: ByteCount(1),
            folders: Default::default(),
        },
        exchanges: vec![Exchange {
            name: "generate".into(),
            ranges: night.files() as u32,
            merges: Vec::new(),
            merges_on_reducers: false,
            is_splittable: false,
        }],
        program: Work::Scans(night).to_bytes().into(),
        result_schema: tidewater_datasource::encode_schema(&Night::schema()),
        grouping_sets: 0,
        expected: Default::default(),
        disk: ByteCount(night.rows.saturating_mul(BYTES_PER_SCAN * u64::from(destination.copies))),
        destination,
    };
    Ok(Planned {
        plan,
        explanation: format!("Each of {} tasks writes one file.\n", night.files()),
        estimate: Default::default(),
    })
}
