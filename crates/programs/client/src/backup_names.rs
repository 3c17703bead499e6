//! Marks the files that `table get` writes, so that `table put` can tell them from one partition of an export.
//!
//! The mark is the start of the id in a file's name. It survives a copy, and other readers and older releases see an ordinary export.

use tidewater_datasource::SCHEMA_PART;
use tidewater_types::FileId;

const MARK: u64 = 0x7ab1_e9e7;

pub(crate) fn marked(id: FileId) -> FileId {
    FileId(MARK << 32 | u64::from((id.0 >> 32 ^ id.0) as u32))
}

/// Whether this is the file without rows that has the description of a table, in a backup or in the output of a recovery.
pub(crate) fn may_have_description(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    name == SCHEMA_PART || name.contains(&format!("-{}", marked(FileId(0))))
}

pub(crate) fn is_marked(exported_name: &str) -> bool {
    exported_name.contains(&format!("-{MARK:08x}"))
}
