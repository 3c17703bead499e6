//! Marks the files that `table get` writes, so that `table put` can tell them from one partition of an export.
//!
//! The mark is the start of the id in a file's name. It survives a copy, and other readers and older releases see an ordinary export.

use tidewater_types::FileId;

const MARK: u64 = 0x7ab1_e9e7;

pub(crate) fn marked(id: FileId) -> FileId {
    FileId(MARK << 32 | u64::from((id.0 >> 32 ^ id.0) as u32))
}

pub(crate) fn is_marked(exported_name: &str) -> bool {
    exported_name.contains(&format!("-{MARK:08x}"))
}
