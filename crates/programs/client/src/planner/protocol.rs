//! The messages between a planner process and its parent, which [`tidewater_sys::child`] carries.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::AllowedPaths;
use tidewater_planner::PlanOverrides;
use tidewater_sql::ExplainMode;
use tidewater_types::{ByteCount, Failure, InputFile, IoLimits, Member, OutputDestination, TaskError};

use crate::InputFingerprint;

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
    /// The step's `Result<T, Failure>`.
    Finished(Bytes),
}

/// One call to the planner. The method of [`super::Planner`] with the same name sends it.
#[derive(Serialize, Deserialize)]
pub enum PlannerStep {
    TableName { sql: String },
    AnyTableName { sql: String },
    OpenPath { path: String, allowed: AllowedPaths },
    OpenTable { files: Vec<InputFile>, schema: Bytes },
    Describe { sql: String, schema: Bytes },
    StartSelection,
    NextRows,
    Bind { sql: String },
    BindPath { sql: String, path: String, allowed: AllowedPaths },
    PlanJob(Box<JobRequest>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StatementKind {
    Job(ExplainMode),
    /// The statement only selects rows, so the planner process answers it without a job.
    Selection,
}

/// What the parent learns about a statement that reads external files.
#[derive(Serialize, Deserialize)]
pub struct BoundStatement {
    pub explain: ExplainMode,
    pub state: InputFingerprint,
    pub csv_size: ByteCount,
}

/// The arguments of [`tidewater_planner::plan`], without the query and its input.
#[derive(Serialize, Deserialize)]
pub struct JobRequest {
    pub sql: String,
    pub workers: Vec<Member>,
    pub speeds: IoLimits,
    pub is_encrypted: bool,
    pub destination: OutputDestination,
    pub overrides: PlanOverrides,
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
