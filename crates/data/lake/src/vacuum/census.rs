//! Which files a table's metadata names, and for what.

use std::collections::HashMap;

use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::description::now_ms;

/// Why a file is named. A file that has several reasons has the last of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// Only versions that are too old have it.
    Expired,
    /// It is an expired deletion vector of a data file that stays. Spark's RESTORE checks only that the data file exists.
    Restorable,
    Retained,
    /// Another catalog entry of the same table has it.
    Shared,
    Tagged,
    Current,
}

pub(crate) struct Census {
    /// The table's folder, with a slash at its end.
    prefix: String,
    pub started_ms: i64,
    retain_s: u64,
    /// Every version that has been current since this time is kept.
    pub cutoff_ms: i64,
    /// By a hash of the path within the folder, so that a file takes about 35 bytes.
    needs: HashMap<[u8; 16], Need>,
    /// The ids of the snapshots that Iceberg's metadata is to lose.
    pub expired_versions: Vec<i64>,
    /// Whether the folder has metadata that the table's own does not account for, and that may name any file.
    pub has_later_metadata: bool,
    /// Whether a commit since the statement began has forbidden VACUUM, or has lengthened the retention.
    pub is_protected: bool,
    pub has_marked_rows: bool,
}

impl Census {
    pub fn new(root: &str, retain_s: u64) -> Self {
        let started_ms = now_ms();
        Self {
            prefix: format!("{root}/"),
            started_ms,
            retain_s,
            cutoff_ms: started_ms
                .saturating_sub(retain_s.saturating_mul(1000).try_into().unwrap_or(i64::MAX)),
            needs: HashMap::new(),
            expired_versions: Vec::new(),
            has_later_metadata: false,
            is_protected: false,
            has_marked_rows: false,
        }
    }

    /// Takes the retention of a later version, or the refusal to vacuum that version.
    pub fn obey(&mut self, retention_s: Result<u64, Failure>) {
        self.is_protected |= retention_s.map_or(true, |it| it > self.retain_s);
    }

    /// Takes a [normalized](crate::storage::normalize) location. One that is needed must be spelled as a listing of the folder spells
    /// it. Otherwise it might be another name of a listed file, which would then be deleted.
    pub fn record(&mut self, location: &str, need: Need) -> Result<(), Failure> {
        self.record_sized(location, None, need)
    }

    /// An expired version names only a file of its size, since a loader may have moved another file to that name.
    pub fn record_sized(&mut self, location: &str, size: Option<u64>, need: Need) -> Result<(), Failure> {
        let is_plain = |path: &&str| path.split('/').all(|part| !matches!(part, "" | "." | ".."));
        match location.strip_prefix(&self.prefix).filter(is_plain) {
            Some(path) => {
                let known =
                    self.needs.entry(key_of(path, size.filter(|_| need == Need::Expired))).or_insert(need);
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
    pub fn need_of(&self, path: &str, size: Option<u64>) -> Option<Need> {
        self.needs.get(&key_of(path, None)).or_else(|| self.needs.get(&key_of(path, size))).copied()
    }

    pub fn need_at(&self, location: &str, size: Option<u64>) -> Option<Need> {
        self.need_of(location.strip_prefix(&self.prefix)?, size)
    }

    pub fn has_expired_files(&self) -> bool {
        self.needs.values().any(|need| *need == Need::Expired)
    }
}

fn key_of(path: &str, size: Option<u64>) -> [u8; 16] {
    xxh3_128_with_seed(path.as_bytes(), size.unwrap_or(u64::MAX)).to_le_bytes()
}
