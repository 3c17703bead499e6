//! The messages between a planner process and its parent, which [`tidewater_sys::child`] carries.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::RecordBatch;

use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::AllowedPaths;
use tidewater_planner::{CostEstimate, PlanOverrides, PlannedJob};
use tidewater_types::{ByteCount, Failure, InputFile, IoLimits, Member, OutputDestination, TaskError};

use super::ParameterMessage;
use crate::names::ListedRows;
use crate::provenance::PathInput;
use tidewater_control::protocol::InputFingerprint;

#[derive(Serialize, Deserialize)]
pub enum ToChild {
    Run {
        step: PlannerStep,
        memory: ByteCount,
    },
    /// The answer to [`ToParent::Read`].
    Bytes {
        id: u64,
        outcome: Result<Bytes, TaskError>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum ToParent {
    /// Requests part of a cluster table's file. Many reads may be outstanding.
    Read { id: u64, file: InputFile, bytes: Range<u64> },
    /// The next message is the step's `Result<T, Failure>`. It may have a long list of files, which neither side copies.
    Finished,
}

/// Each step is sent by the method of [`super::Planner`] that has its name.
#[derive(Serialize, Deserialize)]
pub enum PlannerStep {
    Summarize {
        sql: String,
        names: tidewater_sql::SessionNames,
    },
    TranslateScript {
        script: String,
        session: tidewater_sql::SparkSession,
    },
    Translate {
        sql: String,
        session: tidewater_sql::SparkSession,
    },
    CountParameters {
        sql: String,
    },
    BindParameters {
        sql: String,
        messages: Vec<ParameterMessage>,
    },
    DescribePath {
        path: String,
        allowed: AllowedPaths,
    },
    Expand {
        sql: String,
        names: tidewater_sql::SessionNames,
        definitions: Vec<(String, tidewater_types::Definition)>,
    },
    OpenTarget {
        path: String,
        allowed: AllowedPaths,
    },
    Bind(Box<BindRequest>),
    FingerprintOutside {
        table: usize,
        path: String,
        output: String,
    },
    Explain(Box<JobRequest>),
    Advance(Box<JobRequest>),
    AddResult(StoredTable),
    ChangeEffect,
    RevalidateChange,
    NextRows,
    /// Forgets the statement, so that the process can take another.
    Reset,
}

#[derive(Serialize, Deserialize)]
pub struct BindRequest {
    pub sql: String,
    pub names: tidewater_sql::SessionNames,
    pub kind: tidewater_sql::StatementKind,
    /// The tables of the statement's summary, by name and in that order.
    pub tables: Vec<(String, TableSource)>,
    pub allowed: AllowedPaths,
    pub listed_rows: BTreeMap<String, ListedRows>,
    pub time_zone: Option<String>,
    pub only_describes: bool,
}

impl BindRequest {
    /// The path of each table that has one.
    pub(super) fn paths(&self) -> Vec<Option<String>> {
        Vec::from_iter(self.tables.iter().map(|(_, source)| match source {
            TableSource::Path(path) => Some(path.clone()),
            TableSource::Stored(_) => None,
        }))
    }
}

#[derive(Serialize, Deserialize)]
pub enum TableSource {
    Path(String),
    Stored(StoredTable),
}

/// A cluster table or a job's result, whose bytes the child gets from its parent.
#[derive(Serialize, Deserialize)]
pub struct StoredTable {
    pub files: Vec<InputFile>,
    pub schema: Bytes,
}

/// What the parent learns about a statement once it has been planned.
#[derive(Serialize, Deserialize)]
pub struct BoundStatement {
    pub result_schema: Bytes,
    /// The value of `now()`.
    pub now_us: u64,
    /// One for each table. Those of cluster tables are not used.
    pub fingerprints: Vec<InputFingerprint>,
    /// A digest of what the explicit lists among the tables declare, or zero if there are none.
    pub declarations: u32,
    /// A digest of the columns of lake tables that the statement reads, or zero if it reads no such table.
    pub lake_columns: u64,
    /// The positions of the tables that have the UUID and the version of the lake table that it changes.
    pub target_names: Vec<usize>,
    /// The UUIDs of the lake tables among them.
    pub lake_uuids: Vec<String>,
    /// One for each table that is given by a path.
    pub path_inputs: Vec<PathInput>,
    /// Whether the child can run it without a job.
    pub is_tiny: bool,
    /// Whether its own job comes after others, which compute values that planning needs.
    pub has_prerequisite: bool,
    /// The size of the CSV files that the jobs read.
    pub csv_size: ByteCount,
}

/// The parts of a [`tidewater_planner::PlanRequest`] that the child does not have.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobRequest {
    pub workers: Vec<Member>,
    pub io_limits: IoLimits,
    pub free_disk: Option<ByteCount>,
    /// How most workers use a spill store.
    pub spill_store: tidewater_types::SpillStoreUse,
    pub is_encrypted: bool,
    pub has_old_workers: bool,
    pub destination: OutputDestination,
    pub overrides: PlanOverrides,
    /// The positions of the result's columns by which its output is partitioned.
    pub partition_columns: Vec<usize>,
    /// Whether even a tiny statement must be a job.
    pub needs_job: bool,
    /// Whether the input files get [digests](tidewater_types::FileStamp::digest), since the statement may be unable to restart.
    pub needs_digests: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Explanation {
    /// Describes the job's stages, with the reason for each choice.
    pub text: String,
    pub estimate: CostEstimate,
}

#[derive(Serialize, Deserialize)]
pub enum PlannerProgress {
    /// The statement needs this job next.
    Job { planned: Box<PlannedJob>, is_final: bool },
    /// The statement's rows can now be read.
    Rows { schema: Bytes },
}

/// Whether a batch has so much text that it should be sent in parts, because the parent has no limit on its memory.
pub fn should_be_split(batch: &RecordBatch) -> bool {
    const MAX_TEXT_BYTES: usize = 2 << 20;
    let texts = batch.columns().iter().filter(|column| column.data_type().primitive_width().is_none());
    let sizes = texts.map(|column| tidewater_nested::bytes_of(column));
    batch.num_rows() > 1 && sizes.sum::<usize>() > MAX_TEXT_BYTES
}

pub fn encode_batch(batch: &RecordBatch) -> Result<Bytes, Failure> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).map_err(ipc_error)?;
    writer.write(batch).map_err(ipc_error)?;
    Ok(writer.into_inner().map_err(ipc_error)?.into())
}

pub fn decode_batch(bytes: &[u8]) -> Result<RecordBatch, Failure> {
    let batch = StreamReader::try_new(bytes, None).map_err(ipc_error)?.next();
    batch.ok_or_else(|| Failure::internal("the planner sent no rows"))?.map_err(ipc_error)
}

fn ipc_error(error: ArrowError) -> Failure {
    Failure::internal(format!("the planner's rows cannot be passed on: {error}"))
}
