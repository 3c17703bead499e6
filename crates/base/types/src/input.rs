//! A job's pinned input, and how it is cut into splits.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ByteCount, Failure, FileId, FileList, WorkerId, ensure_valid};

/// The files that a job reads, as they were when it was submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobInput {
    pub format: InputFormat,
    pub files: FileList,
    /// About how much of the input one map task reads.
    pub split_size: ByteCount,
    pub partition_columns: Box<PartitionColumns>,
}

/// What the names of the input's folders say, where they are like `day=2027-01-01`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionColumns {
    /// The columns whose values are in those names, and not in the files.
    pub names: Vec<String>,
    /// The files that are not in the input, because the filter rules their folders out.
    pub pruned_files: u64,
    pub pruned_bytes: ByteCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputFormat {
    Parquet,
    Csv,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputFile {
    pub location: FileLocation,
    pub size: ByteCount,
    /// For CSV, the offsets at which the file may be cut, in order: a record starts at each.
    /// Parquet may be cut anywhere, because a row group belongs to the slice that holds its middle.
    pub split_offsets: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileLocation {
    /// A path that every worker can read. The job fails if the file's size or time changes.
    Path { path: String, modified_ns: i64 },
    /// A file of a cluster table, with its holders at the time of submitting.
    Stored { id: FileId, holders: Vec<WorkerId> },
    /// `s3://bucket/key`, at the endpoint that each worker has been given. The job fails if the object's
    /// size or ETag changes.
    Object { url: Box<str>, etag: Box<str> },
}

impl InputFile {
    /// The workers that can read this file from their own disk. Empty when all are equally near.
    pub fn holders(&self) -> &[WorkerId] {
        match &self.location {
            FileLocation::Path { .. } | FileLocation::Object { .. } => &[],
            FileLocation::Stored { holders, .. } => holders,
        }
    }

    /// Whether each read of it waits tens of milliseconds, however small it is.
    pub fn is_object_store(&self) -> bool {
        matches!(self.location, FileLocation::Object { .. })
    }

    /// What to call the file in a message.
    pub fn name(&self) -> String {
        match &self.location {
            FileLocation::Path { path, .. } => path.clone(),
            FileLocation::Object { url, .. } => url.to_string(),
            FileLocation::Stored { id, .. } => format!("table file {id}"),
        }
    }
}

/// What one map task reads: a part of one file, or several small files that lie together.
pub type Split = Vec<FileSlice>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSlice {
    /// A position in [`Input::files`].
    pub file: u32,
    pub bytes: Range<u64>,
}

/// An input's splits. They are a pure function of the input, and take space per file, not per split.
#[derive(Clone, Debug)]
pub struct InputSplits {
    groups: Vec<FileGroup>,
    count: u32,
}

/// One file in several splits, or several files in one.
#[derive(Clone, Debug)]
struct FileGroup {
    first_split: u32,
    splits: u32,
    files: Range<u32>,
}

/// Larger than any real one, and small enough that sums of sizes do not wrap.
pub const MAX_FILE_SIZE: ByteCount = ByteCount(1 << 44);

/// A task unpacks its split's part of the list, so both of these bound its memory.
const MAX_LOCATION_BYTES: usize = 4200;
const MAX_FILES_PER_SPLIT: usize = 2048;

/// Opening a file costs about as much as reading this many bytes.
const OPEN_COST_BYTES: u64 = 64 << 10;
const OBJECT_OPEN_COST_BYTES: u64 = 512 << 10;

impl InputSplits {
    /// An input with no files still has one split, an empty one, so that every job runs alike.
    pub fn new(input: &JobInput) -> Self {
        let target = input.split_size.0.max(1);
        let mut groups: Vec<FileGroup> = Vec::new();
        let (mut count, mut filled, mut holders) = (0u32, 0, Vec::new());
        for (index, file) in (0..).zip(input.files.iter()) {
            let splits = match input.format {
                InputFormat::Parquet => ((file.size.0 + target / 2) / target).clamp(1, u32::MAX.into()) as u32,
                InputFormat::Csv => file.split_offsets.len() as u32 + 1,
            };
            let cost = file.size.0 + if file.is_object_store() { OBJECT_OPEN_COST_BYTES } else { OPEN_COST_BYTES };
            let joins = |group: &&mut FileGroup| {
                (splits, group.splits) == (1, 1)
                    && filled + cost <= target
                    && group.files.len() < MAX_FILES_PER_SPLIT
                    && holders == file.holders()
            };
            if let Some(group) = groups.last_mut().filter(joins) {
                group.files.end += 1;
                filled += cost;
            } else {
                groups.push(FileGroup { first_split: count, splits, files: index..index + 1 });
                count = count.saturating_add(splits);
                filled = cost;
                file.holders().clone_into(&mut holders);
            }
        }
        if groups.is_empty() {
            groups.push(FileGroup { first_split: 0, splits: 1, files: 0..0 });
        }
        groups.shrink_to_fit();
        Self { groups, count: count.max(1) }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// The first split of each file, or of each group of small files, with that file or the group's first.
    pub fn starts(&self, input: &JobInput) -> impl Iterator<Item = (u32, Option<InputFile>)> {
        let mut files = input.files.iter();
        self.groups.iter().map(move |group| {
            let first = files.next();
            files.by_ref().take(group.files.len().saturating_sub(1)).for_each(drop);
            (group.first_split, first)
        })
    }

    /// The slices of one split. `input` is the one that these splits were made from.
    pub fn get(&self, input: &JobInput, split: u32) -> Split {
        assert!(split < self.count, "split {split} of {}", self.count);
        let group = &self.groups[self.groups.partition_point(|group| group.first_split <= split) - 1];
        let part = split - group.first_split;
        let slice = |(index, file): (u32, InputFile)| {
            let cut = |part: u32| match input.format {
                _ if part == 0 => 0,
                _ if part == group.splits => file.size.0,
                InputFormat::Csv => file.split_offsets[part as usize - 1],
                InputFormat::Parquet => {
                    (u128::from(file.size.0) * u128::from(part) / u128::from(group.splits)) as u64
                }
            };
            FileSlice { file: index, bytes: cut(part)..cut(part + 1) }
        };
        group.files.clone().zip(input.files.starting_at(group.files.start)).map(slice).collect()
    }
}

impl JobInput {
    pub fn check(&self) -> Result<(), Failure> {
        let is_valid = |file: InputFile| {
            let ends = [0].into_iter().chain(file.split_offsets.iter().copied()).chain([file.size.0]);
            let has_valid_offsets = ends.is_sorted() && (self.format == InputFormat::Csv || file.split_offsets.is_empty());
            let location_bytes = postcard::experimental::serialized_size(&file.location).unwrap_or(usize::MAX);
            has_valid_offsets
                && file.size <= MAX_FILE_SIZE
                && location_bytes.max(size_of_val(file.holders())) <= MAX_LOCATION_BYTES
        };
        ensure_valid(self.files.iter().all(is_valid), "a file's name, size or cuts make no sense")
    }

    pub fn size(&self) -> ByteCount {
        self.files.size()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn splits_tile_every_file(sizes in prop::collection::vec(0u64..3_000_000, 0..30), target in 50_000u64..2_000_000) {
            let file = |&size| InputFile {
                location: FileLocation::Path { path: String::new(), modified_ns: 0 },
                size: ByteCount(size),
                split_offsets: vec![],
            };
            let files = sizes.iter().map(file).collect();
            let input = JobInput { format: InputFormat::Parquet, files, split_size: ByteCount(target), partition_columns: Box::default() };
            let splits = InputSplits::new(&input);
            let mut read = vec![0; sizes.len()];
            for slice in (0..splits.count()).flat_map(|split| splits.get(&input, split)) {
                prop_assert_eq!(slice.bytes.start, read[slice.file as usize]);
                read[slice.file as usize] = slice.bytes.end;
            }
            prop_assert_eq!(read, sizes);
        }
    }
}
