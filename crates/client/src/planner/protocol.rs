//! The messages between a planner process and its parent.
//!
//! A frame is its length, a message, and then a payload of raw bytes, which may be empty.

use std::io;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_format::{Allowed, Source, decode_schema, encode_schema};
use tidewater_model::{Destination, Failure, Folders, Format, InputFile, Member, Speeds, TaskError};
use tidewater_plan::Overrides;
use tidewater_sql::Query;

pub const LENGTH_BYTES: usize = size_of::<u64>();

#[derive(Serialize, Deserialize)]
pub enum ToChild {
    Run(Step),
    /// The answer to [`ToParent::Read`]. The payload is the bytes that were read.
    Bytes {
        id: u64,
        outcome: Result<(), TaskError>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum ToParent {
    /// Asks for part of a cluster table's file. Many reads may be outstanding.
    Read { id: u64, file: InputFile, bytes: Range<u64> },
    /// The payload is the step's `Result<T, Failure>`.
    Finished,
}

/// Each is sent by the method of [`super::Planner`] that has its name.
#[derive(Serialize, Deserialize)]
pub enum Step {
    TableName { sql: String },
    AnyTableName { sql: String },
    PlanStatement { sql: String, schema: Vec<u8> },
    PlanReading { sql: String, schema: Vec<u8> },
    Pin { path: String, allowed: Allowed },
    BindPath { sql: String, path: String, allowed: Allowed },
    PlanJob(Box<JobRequest>, PinnedSource),
}

/// As [`tidewater_plan::Request`], without the input.
#[derive(Serialize, Deserialize)]
pub struct JobRequest {
    pub sql: String,
    pub query: Query,
    pub allowed: Allowed,
    pub workers: Vec<Member>,
    pub speeds: Speeds,
    pub is_encrypted: bool,
    pub destination: Destination,
    pub overrides: Overrides,
}

/// A [`Source`] with its schema encoded.
#[derive(Serialize, Deserialize)]
pub struct PinnedSource {
    format: Format,
    files: Vec<InputFile>,
    schema: Vec<u8>,
    folders: Folders,
}

impl From<Source> for PinnedSource {
    fn from(Source { format, files, schema, folders }: Source) -> Self {
        Self { format, files, schema: encode_schema(&schema).into(), folders }
    }
}

impl TryFrom<PinnedSource> for Source {
    type Error = Failure;

    fn try_from(PinnedSource { format, files, schema, folders }: PinnedSource) -> Result<Self, Failure> {
        Ok(Self { format, files, schema: decode_schema(&schema)?, folders })
    }
}

pub fn encode(message: &impl Serialize, payload: &[u8]) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(io::Error::other)?;
    frame.extend_from_slice(payload);
    let length = (frame.len() - LENGTH_BYTES) as u64;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// Splits what follows a frame's length into the message and the payload.
pub fn decode<T: DeserializeOwned>(mut body: Vec<u8>) -> io::Result<(T, Vec<u8>)> {
    let (message, payload) = postcard::take_from_bytes(&body).map_err(io::Error::other)?;
    let message_bytes = body.len() - payload.len();
    body.drain(..message_bytes);
    Ok((message, body))
}
