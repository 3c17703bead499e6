//! Which files a table's metadata names, and for what.

use std::collections::HashMap;

use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_128;

use crate::description::now_ms;

/// Why a file is named. A file that has several reasons has the last of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// Only versions that are too old have it.
    Expired,
    Retained,
    Tagged,
    Current,
}

pub(crate) struct Census {
    /// The table's folder, with a slash at its end.
    prefix: String,
    pub started_ms: i64,
    /// Every version that has been current since this time is kept.
    pub cutoff_ms: i64,
    /// By a hash of the path within the folder, so that a file takes about 35 bytes.
    needs: HashMap<[u8; 16], Need>,
    /// The ids of the snapshots that Iceberg's metadata is to lose.
    pub expired_versions: Vec<i64>,
    /// Whether another table has, or had, the same folder. A file that this one has never named may then be the other's.
    pub is_folder_shared: bool,
    pub has_marked_rows: bool,
}

impl Census {
    pub fn new(root: &str, cutoff_ms: i64) -> Self {
        Self {
            prefix: format!("{root}/"),
            started_ms: now_ms(),
            cutoff_ms,
            needs: HashMap::new(),
            expired_versions: Vec::new(),
            is_folder_shared: false,
            has_marked_rows: false,
        }
    }

    /// Takes a [normalized](crate::storage::normalize) location. One that is needed must be spelled as a listing of the folder spells
    /// it. Otherwise it might be another name of a listed file, which would then be deleted.
    pub fn record(&mut self, location: &str, need: Need) -> Result<(), Failure> {
        let is_plain = |path: &&str| path.split('/').all(|part| !matches!(part, "" | "." | ".."));
        match location.strip_prefix(&self.prefix).filter(is_plain) {
            Some(path) => {
                let known = self.needs.entry(key_of(path)).or_insert(need);
                *known = need.max(*known);
                Ok(())
            }
            None if need == Need::Expired => Ok(()),
            None => Err(Failure::invalid(format!(
                "VACUUM is refused, since the table has a file that is not plainly within {}: {location}",
                self.prefix
            ))),
        }
    }

    /// Takes a path within the folder.
    pub fn need_of(&self, path: &str) -> Option<Need> {
        self.needs.get(&key_of(path)).copied()
    }

    pub fn need_at(&self, location: &str) -> Option<Need> {
        self.need_of(location.strip_prefix(&self.prefix)?)
    }

    pub fn has_expired_files(&self) -> bool {
        self.needs.values().any(|need| *need == Need::Expired)
    }
}

fn key_of(path: &str) -> [u8; 16] {
    xxh3_128(path.as_bytes()).to_le_bytes()
}
