//! The plans in a log of format version 10 or 11.
//!
//! Such a job never runs again, but its entries are replayed, and may have published a table. Whether it was accepted
//! depended on the size of its plan, once the files of its tables had been listed there. So this module keeps the
//! layout of those plans as far as their inputs. It must never change.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, FormatVersion};
use tidewater_types::{FileList, WorkerId};

use super::{TableFile, Tables};
use crate::protocol::CatalogVersion;

/// The position of the variant that locates a file of a cluster table.
const STORED_LOCATION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct PlanPrefix {
    sql: String,
    extension: Option<String>,
    inputs: Vec<Input>,
    side_inputs: Vec<Input>,
}

#[derive(Serialize, Deserialize)]
struct Input {
    format: u8,
    files: Bytes,
    split_size: u64,
    partition_columns: (Vec<String>, bool, u64, u64),
    typing: (bool, bool, Vec<String>),
    csv: (u8, Option<u8>, Option<u8>, bool, String, Vec<String>),
    column_mapping: Vec<(String, Option<i32>, Option<Vec<String>>)>,
    snapshot: Option<String>,
    stored_list: Option<(u32, u64)>,
}

pub(super) fn is_old(plan: &[u8]) -> bool {
    format::version_of(plan).is_ok_and(|version| version <= FormatVersion::V11)
}

/// Adds its table's files to each input that lists none, byte for byte as the plan's own release did.
pub(super) fn with_files(plan: &[u8], reads: &[Option<CatalogVersion>], tables: &Tables) -> Bytes {
    let (mut prefix, rest): (PlanPrefix, _) =
        format::decode_prefix(plan).expect("a leader has encoded the plan");
    let entry = |file: &TableFile| {
        let holders: Vec<WorkerId> = file.holders().collect();
        let empty_lists = [0u8; 3];
        format::encode_oldest(&(STORED_LOCATION, file.id, holders, file.size, empty_lists))
    };
    for (input, read) in prefix.inputs.iter_mut().chain(&mut prefix.side_inputs).zip(reads) {
        if let Some(table) = read.and_then(|version| tables.get(version)).filter(|_| input.files.is_empty()) {
            input.files = FileList::pack(table.files.iter().map(entry));
        }
    }
    [&super::command::encode_like(plan, &prefix), rest].concat().into()
}
