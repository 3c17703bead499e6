//! The names by which VACUUM knows the files that Tidewater has written for one table, although no version may have them.
//!
//! Such a name has a random part, and then a hash of that part and the table's id. So it holds wherever the table is moved, and not
//! for a file that is moved in from another table.

use xxhash_rust::xxh3::xxh3_64;

const FOLDER_PREFIX: &str = "tidewater-";

pub(crate) struct OwnFiles {
    table_id: String,
}

impl OwnFiles {
    pub fn of(table_id: &str) -> Self {
        Self { table_id: table_id.into() }
    }

    /// Names a folder of data files.
    pub fn folder_name(&self, nonce: u64) -> String {
        self.signed(&format!("{FOLDER_PREFIX}{nonce:016x}"))
    }

    fn signed(&self, text: &str) -> String {
        format!("{text}{:012x}", xxh3_64(format!("{} {text}", self.table_id).as_bytes()) >> 16)
    }
}
