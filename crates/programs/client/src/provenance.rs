//! Records which paths a job has read, so that a later client can tell whether the job's result is too old to replace them.
//!
//! The record follows the result's schema, which the cluster keeps for as long as the result and does not look into. A
//! reader of a schema ignores whatever follows it. The layout never changes:
//!
//! ```text
//! SCHEMA  Vec<PathInput>, in postcard  its length, in 4 little-endian bytes  MARK
//! ```

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_datasource::{AllowedPaths, FileOpener, PathOpener, TableSpec};
use tidewater_types::{Cause, Failure, FileList, FileLocation};
use xxhash_rust::xxh3::xxh3_64;

use crate::fingerprint::{digest_files, is_known_empty, resolved};
use crate::links::{enclosing_tables, linked_folders};

const MARK: &[u8] = b"\0tidewater inputs 1";
/// If a glob or a list has files in more folders than this, the folders above them are recorded instead.
const MAX_FOLDERS: usize = 512;

/// A table that was given by a path. It holds only digests, since a path may have a password.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathInput {
    /// Of all of its files, before any pruning.
    files: u64,
    /// The folders that have some of its files, at any depth.
    folders: BTreeSet<u32>,
    /// The folders in which anything may belong to it.
    trees: BTreeSet<u32>,
}

impl PathInput {
    /// This blocks.
    pub(crate) fn new(table: &str, files: &FileList) -> Self {
        let path = TableSpec::parse(table).map_or_else(|_| table.into(), |spec| spec.path);
        let root = resolved(&path);
        let mut seen = HashSet::new();
        // Folders outside the root, with at most `depth` components. Each says whether it stands for deeper ones.
        let mut others = BTreeMap::new();
        let mut depth = usize::MAX;
        let own_folders = files.iter().map(|file| file.name()).filter_map(|name| {
            let folder = name.rsplit_once('/').map_or(".", |(folder, _)| folder);
            let is_new = seen.insert(xxh3_64(folder.as_bytes()));
            is_new.then(|| if folder.contains("://") { folder.into() } else { resolved(folder) })
        });
        for folder in own_folders.chain(linked_folders(files)) {
            if !folder.starts_with(&root) {
                insert_cut(&mut others, (folder, false), depth);
            }
            while others.len() > MAX_FOLDERS {
                depth = others.keys().map(|it| it.components().count()).max().expect("it has some") - 1;
                std::mem::take(&mut others).into_iter().for_each(|it| insert_cut(&mut others, it, depth));
            }
        }
        others.insert(root, true);
        Self {
            files: digest_resolved(files),
            folders: others.keys().flat_map(|folder| enclosing_tables(folder)).map(digest).collect(),
            trees: others.iter().filter(|(_, is_tree)| **is_tree).map(|(tree, _)| digest(tree)).collect(),
        }
    }

    /// Whether it may have files in the output, whose links have been resolved.
    pub(crate) fn overlaps(&self, output: &Path) -> bool {
        let is_hidden =
            |it: &Path| it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(['.', '_']));
        let visible = output.ancestors().take_while(|folder| !is_hidden(folder));
        self.folders.contains(&digest(output))
            || visible.filter_map(Path::parent).any(|folder| self.trees.contains(&digest(folder)))
    }
}

/// Like [`digest_files`], but the same whatever links lead to the files' folders. This blocks.
fn digest_resolved(files: &FileList) -> u64 {
    let mut last_folder = (String::new(), PathBuf::new());
    files.iter().fold(0, |all, mut file| {
        if let FileLocation::Path { path, .. } = &mut file.location
            && let Some((folder, name)) = path.rsplit_once('/')
        {
            if last_folder.0 != folder {
                last_folder = (folder.into(), resolved(folder));
            }
            *path = last_folder.1.join(name).to_string_lossy().into();
        }
        xxh3_64([all, digest_files([file])].map(u64::to_le_bytes).as_flattened())
    })
}

fn insert_cut(folders: &mut BTreeMap<PathBuf, bool>, (folder, is_tree): (PathBuf, bool), depth: usize) {
    let is_cut = folder.components().count() > depth;
    *folders.entry(folder.components().take(depth).collect()).or_default() |= is_tree || is_cut;
}

/// A slash at the end makes no difference.
fn digest(folder: &Path) -> u32 {
    xxh3_64(folder.components().as_path().as_os_str().as_encoded_bytes()) as u32
}

/// Appends the record to an encoded schema.
pub(crate) fn with_inputs(schema: Bytes, inputs: &[PathInput]) -> Bytes {
    if inputs.is_empty() {
        return schema;
    }
    with_record(&schema, &inputs, MARK)
}

pub(crate) fn with_record(schema: &[u8], record: &impl Serialize, mark: &[u8]) -> Bytes {
    let record = postcard::to_allocvec(record).expect("it has only plain values");
    [schema, &record[..], &(record.len() as u32).to_le_bytes(), mark].concat().into()
}

/// Returns what precedes the last record, and that record, if it has this mark.
fn split_record<'a>(schema: &'a [u8], mark: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (rest, length) = schema.strip_suffix(mark)?.split_last_chunk()?;
    Some(rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?))
}

pub(crate) fn record_after<T: DeserializeOwned>(schema: &[u8], mark: &[u8]) -> Option<T> {
    postcard::from_bytes(split_record(schema, mark)?.1).ok()
}

pub(crate) fn without_record<'a>(schema: &'a [u8], mark: &[u8]) -> &'a [u8] {
    split_record(schema, mark).map_or(schema, |(rest, _)| rest)
}

pub(crate) fn without_inputs(schema: &[u8]) -> &[u8] {
    without_record(schema, MARK)
}

/// Gives an encoded schema the record that `other` has.
pub(crate) fn with_inputs_of(schema: Bytes, other: &[u8]) -> Bytes {
    with_inputs(schema, &inputs_after(other).unwrap_or_default())
}

/// The result of a job from a client of 0.2.0 has no record.
fn inputs_after(schema: &[u8]) -> Option<Vec<PathInput>> {
    record_after(schema, MARK)
}

/// The inputs of the result with this encoded schema that may have files in the output. This blocks.
pub(crate) fn inputs_in(output: &str, schema: &[u8]) -> Vec<PathInput> {
    let output = resolved(output);
    inputs_after(schema).into_iter().flatten().filter(|input| input.overlaps(&output)).collect()
}

/// Fails unless the output has no files, or exactly those that each of the inputs had. This blocks.
pub(crate) fn check_unchanged(output: &str, inputs: &[PathInput]) -> Result<(), Failure> {
    if is_known_empty(output) {
        return Ok(());
    }
    let opener: Arc<dyn FileOpener> = Arc::new(PathOpener);
    let files =
        digest_resolved(&tidewater_lake::open_table(output, &AllowedPaths::unrestricted(), &opener)?.files);
    if inputs.iter().all(|input| input.files == files) {
        return Ok(());
    }
    Err(Failure::invalid(format!(
        "the job read from {output}, which does not hold exactly the files that the job found. Its result \
         could erase what another writer has done since, so nothing was written. Run the statement again with \
         `run --output`, and with a new request id if it has one"
    )).because(Cause::Undeliverable))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};
    use tidewater_datasource::{decode_schema, encode_schema};
    use tidewater_types::{ByteCount, FileLocation, InputFile};

    use super::*;

    fn input(table: &str, folders: impl IntoIterator<Item = String>) -> PathInput {
        let file = |folder| FileLocation::Path { path: format!("{folder}/part"), modified_ns: 0 };
        let files = folders.into_iter().map(|folder| InputFile::new(file(folder), ByteCount(1)));
        PathInput::new(table, &files.collect())
    }

    fn overlaps<const N: usize>(input: PathInput, outputs: [&str; N]) -> [bool; N] {
        let schema = with_inputs(Bytes::new(), &[input]);
        outputs.map(|output| !inputs_in(output, &schema).is_empty())
    }

    #[test]
    fn a_table_overlaps_the_folders_above_and_below_its_path() {
        let table = || input("/lake/t#format=csv", ["/lake/t/day=1".into()]);
        assert_eq!(overlaps(table(), ["/lake", "/lake/t/", "/lake/t/a/b"]), [true; 3]);
        assert_eq!(
            overlaps(table(), ["/lake/t2", "/lake/t/_out", "/lake/t/.a/b", "s3://lake/t"]),
            [false; 4]
        );
    }

    #[test]
    fn objects_overlap_the_prefixes_above_them() {
        let glob = input("s3://lake/*/*", ["s3://lake/t/day=1".into()]);
        assert_eq!(overlaps(glob, ["s3://lake/t/", "s3://lake/u", "s3://other/t"]), [true, false, false]);
    }

    #[test]
    fn folders_that_exist_overlap_like_any_others() {
        let root = tempfile::tempdir().unwrap();
        let [above, table, below] = ["", "/t", "/t/out"].map(|it| format!("{}{it}", root.path().display()));
        std::fs::create_dir_all(&below).unwrap();
        assert_eq!(overlaps(input(&table, []), [&above, &table, &below]), [true; 3]);
    }

    #[test]
    fn a_glob_overlaps_only_the_folders_that_have_its_files() {
        let days = |count| input("/lake/d*/*/*", (0..count).map(|it| format!("/lake/d{}/{it}", it % 2)));
        let outputs = ["/lake/d0", "/lake/d1/1", "/lake/d1/out", "/lake/totals"];
        assert_eq!(overlaps(days(2), outputs), [true, true, false, false]);
        assert_eq!(overlaps(days(10_000), outputs), [true, true, true, false]);
        assert!(with_inputs(Bytes::new(), &[days(10_000)]).len() < 200);
    }

    #[test]
    fn the_record_keeps_its_layout_and_leaves_the_schema_as_it_is() {
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        assert_eq!(inputs_after(&encode_schema(&schema)), None);
        let inputs = [PathInput { files: 1, folders: [2, 3].into(), trees: [3].into() }];
        let recorded = with_inputs(encode_schema(&schema), &inputs);
        assert!(recorded.ends_with(b"\x01\x01\x02\x02\x03\x01\x03\x07\0\0\0\0tidewater inputs 1"));
        assert_eq!(*decode_schema(&recorded).unwrap(), schema);
        assert_eq!(inputs_after(&recorded).unwrap(), inputs);
    }
}
