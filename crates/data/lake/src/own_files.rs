//! The names by which VACUUM knows the files that Tidewater has written for one table, although no version may have them.
//!
//! Such a name has a random part, and then a hash of that part and the table's id. So it holds wherever the table is moved, and not
//! for a file that is moved in from another table.

use xxhash_rust::xxh3::xxh3_64;

use crate::storage::new_uuid;

const FOLDER_PREFIX: &str = "tidewater-";
const UUID_LENGTH: usize = 36;
/// Some stores limit the length of a key, so a folder's name has only 16 digits. The random ones hold 56 bits.
const NONCE: Digits = Digits { count: 11, radix: 36 };
const FOLDER_HASH: Digits = Digits { count: 5, radix: 36 };
const FOLDER_NAME_LENGTH: usize = FOLDER_PREFIX.len() + NONCE.count + FOLDER_HASH.count;
/// It takes the place of a UUID's last group.
const UUID_HASH: Digits = Digits { count: 12, radix: 16 };

#[derive(Clone, Copy)]
struct Digits {
    count: usize,
    radix: u32,
}

impl Digits {
    fn spell(self, number: u64) -> String {
        let radix = u64::from(self.radix);
        let digit = |place| char::from_digit((number / radix.pow(place) % radix) as u32, self.radix);
        (0..self.count as u32).rev().filter_map(digit).collect()
    }
}

/// The start of the name of the data folder with this nonce, in any table.
pub fn data_folder_start(nonce: u64) -> String {
    format!("{FOLDER_PREFIX}{}", NONCE.spell(nonce))
}

/// Returns a nonce that gives a data folder's name.
pub fn data_folder_nonce(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix(FOLDER_PREFIX)?.get(..NONCE.count)?, NONCE.radix).ok()
}

/// Returns the folder of one of Tidewater's writes that a path is in, whichever table that was for.
pub(crate) fn folder_of_write(path: &str) -> Option<&str> {
    let mut folders = path.match_indices('/').map(|(slash, _)| &path[..slash]);
    folders.find(|folder| folder.rsplit('/').next().is_some_and(|name| name.starts_with(FOLDER_PREFIX)))
}

pub(crate) struct OwnFiles {
    table_id: String,
}

impl OwnFiles {
    pub fn of(table_id: &str) -> Self {
        Self { table_id: table_id.into() }
    }

    /// Names a folder of data files. The caller may append to that name.
    pub fn folder_name(&self, nonce: u64) -> String {
        self.with_hash(&data_folder_start(nonce), FOLDER_HASH)
    }

    /// Returns the UUID for the names of one snapshot's manifests and manifest list.
    pub fn new_manifest_uuid(&self) -> String {
        self.with_hash(&new_uuid()[..UUID_LENGTH - UUID_HASH.count], UUID_HASH)
    }

    /// Takes a path within the table's folder.
    pub fn contains(&self, path: &str) -> bool {
        let (folders, name) = path.rsplit_once('/').unwrap_or(("", path));
        match name.strip_suffix(".avro") {
            Some(list) if list.starts_with("snap-") => {
                self.has_hash(list.get(list.len().saturating_sub(UUID_LENGTH)..), UUID_HASH)
            }
            Some(manifest) => self.has_hash(manifest.get(..UUID_LENGTH), UUID_HASH),
            None => {
                name.ends_with(".parquet")
                    && folders.split('/').any(|it| self.has_hash(it.get(..FOLDER_NAME_LENGTH), FOLDER_HASH))
            }
        }
    }

    fn with_hash(&self, text: &str, hash: Digits) -> String {
        format!("{text}{}", hash.spell(xxh3_64(format!("{} {text}", self.table_id).as_bytes())))
    }

    fn has_hash(&self, name: Option<&str>, hash: Digits) -> bool {
        name.is_some_and(|name| {
            name.get(..name.len().saturating_sub(hash.count))
                .is_some_and(|it| self.with_hash(it, hash) == name)
        })
    }
}

#[test]
fn a_name_holds_only_for_the_table_that_it_was_made_for() {
    let [own, other] = ["own", "other"].map(OwnFiles::of);
    let (folder, uuid) = (own.folder_name(7), own.new_manifest_uuid());
    assert_eq!(
        data_folder_nonce(&own.folder_name(u64::MAX)).map(|it| own.folder_name(it)),
        Some(own.folder_name(u64::MAX))
    );
    let paths = [
        format!("{folder}/day=1/a.parquet"),
        format!("data/{folder}-more/a.parquet"),
        format!("metadata/{uuid}-m12.avro"),
        format!("metadata/snap-5-1-{uuid}.avro"),
    ];
    assert!(paths.iter().all(|path| own.contains(path) && !other.contains(path)));
    let others = [&format!("{folder}/notes.txt"), "tidewater-0000000000000007/a.parquet", "snap-é.avro"];
    assert!(!others.iter().any(|path| own.contains(path)));
}
