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

pub(crate) struct OwnFiles {
    table_id: String,
    /// Where its writes put their folders, and their manifests. A file of such a name anywhere else is somebody's copy.
    data_folder: String,
    manifest_folder: Option<String>,
}

impl OwnFiles {
    /// The folders are [normalized](crate::storage::normalize).
    pub fn new(table_id: String, data_folder: String, manifest_folder: Option<String>) -> Self {
        Self { table_id, data_folder, manifest_folder }
    }

    /// Names a folder of data files.
    pub fn folder_name(&self, nonce: u64) -> String {
        self.with_hash(&data_folder_start(nonce), FOLDER_HASH)
    }

    /// Returns the UUID for the names of one snapshot's manifests and manifest list.
    pub fn new_manifest_uuid(&self) -> String {
        self.with_hash(&new_uuid()[..UUID_LENGTH - UUID_HASH.count], UUID_HASH)
    }

    /// Returns the name of the folder of one of Tidewater's writes that a file is in, whichever table that was for, and the rest of
    /// the file's path.
    pub fn split_at_write<'a>(&self, location: &'a str) -> Option<(&'a str, &'a str)> {
        let path = location.strip_prefix(&self.data_folder)?.strip_prefix('/')?;
        path.split_once('/').filter(|(folder, _)| folder.starts_with(FOLDER_PREFIX))
    }

    pub fn contains(&self, location: &str) -> bool {
        let (folder, name) = location.rsplit_once('/').unwrap_or_default();
        match name.strip_suffix(".avro").filter(|_| self.manifest_folder.as_deref() == Some(folder)) {
            Some(list) if list.starts_with("snap-") => {
                self.has_hash(list.get(list.len().saturating_sub(UUID_LENGTH)..), UUID_HASH)
            }
            Some(manifest) => self.has_hash(manifest.rsplit_once("-m").map(|(uuid, _)| uuid), UUID_HASH),
            None => self.split_at_write(location).is_some_and(|(write, rest)| {
                let is_in_partitions = rest.split('/').rev().skip(1).all(|it| it.contains('='));
                name.ends_with(".parquet") && is_in_partitions && self.has_hash(Some(write), FOLDER_HASH)
            }),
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
fn a_name_holds_only_for_the_table_and_the_place_that_it_was_made_for() {
    let [own, other] =
        ["own", "other"].map(|id| OwnFiles::new(id.into(), "/t/data".into(), Some("/t/metadata".into())));
    let (folder, uuid) = (own.folder_name(u64::MAX), own.new_manifest_uuid());
    assert_eq!(data_folder_nonce(&folder).map(|it| own.folder_name(it)).as_ref(), Some(&folder));
    let written = [
        format!("/t/data/{folder}/day=1/a.parquet"),
        format!("/t/metadata/{uuid}-m12.avro"),
        format!("/t/metadata/snap-5-1-{uuid}.avro"),
    ];
    assert!(written.iter().all(|path| own.contains(path) && !other.contains(path)));
    let copies = [
        format!("/t/data/{folder}/notes.txt"),
        format!("/t/data/{folder}.old/a.parquet"),
        format!("/t/data/{folder}/hold/a.parquet"),
        format!("/t/data/hold/{folder}/a.parquet"),
        format!("/t/hold/{uuid}-m0.avro"),
        "/t/metadata/snap-é.avro".into(),
    ];
    assert!(!copies.iter().any(|path| own.contains(path)));
}
