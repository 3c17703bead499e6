//! A job's input files, and their division into splits.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::Since;
use crate::{ByteCount, Failure, FileId, FileList, ReadOptions, WorkerId, ensure_valid};

/// The files that a job reads, as they were when it was submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobInput {
    pub format: InputFormat,
    pub files: FileList,
    /// About how much of the input one map task reads.
    pub split_size: ByteCount,
    pub partition_columns: Box<PartitionColumns>,
    pub options: Box<ReadOptions>,
    /// If this is set, `files` has only one file, which holds the input's real list of files.
    pub stored_list: Option<StoredList>,
}

/// Describes a list of files that is too long for a plan, and is stored on the cluster as an unnamed table.
///
/// The table's one file starts with an index, which has a little-endian 64-bit offset for each split and one for the
/// end. The slices of each split follow. So a map task reads only its own files' entries, and the leader reads none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredList {
    pub splits: u32,
    /// The total size of the listed files.
    pub size: ByteCount,
}

impl StoredList {
    /// A job's lists are stored if they would take more of its plan than this, which is about 35,000 files.
    pub const MAX_INLINE_BYTES: ByteCount = ByteCount::mib(1);

    /// Returns the bytes of the index that say where a split's entry starts and ends.
    pub fn index_bytes(split: u32) -> Range<u64> {
        const OFFSET_BYTES: u64 = size_of::<u64>() as u64;
        u64::from(split) * OFFSET_BYTES..(u64::from(split) + 2) * OFFSET_BYTES
    }
}

/// The columns that have one value for each file, and the files that the filter has ruled out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionColumns {
    pub names: Vec<String>,
    /// Whether the values are in [`InputFile::partition_values`], and not in folder names such as `day=2027-01-01`.
    pub are_listed: bool,
    /// The number of files that were left out of the input because they cannot match the filter.
    pub pruned_files: u64,
    pub pruned_bytes: ByteCount,
}

/// A column that its table declares as `CHAR(n)`. The files may have its values without their padding, which the client
/// adds to the statement, so a worker never sees this.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CharColumn {
    pub name: String,
    pub length: usize,
    /// Whether it is a field of a struct. Spark pads that too, but not what it is compared with.
    pub is_field: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputFormat {
    Parquet,
    Csv,
    /// One JSON object on each line.
    Json,
}

impl fmt::Display for InputFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Parquet => "Parquet",
            Self::Csv => "CSV",
            Self::Json => "JSON lines",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputFile {
    /// It is the default unless a listing has found the file on a disk. It comes before the path, whose length varies,
    /// so that a [`FileList`] finds it at the same place in every entry.
    #[serde(with = "Since::<12>")]
    pub stamp: FileStamp,
    pub location: FileLocation,
    pub size: ByteCount,
    /// For text, the sorted offsets at which a split may begin. A record starts at each of them. A Parquet file may
    /// be split anywhere, because a row group belongs to the slice that contains its midpoint.
    pub split_offsets: Vec<u64>,
    /// The file's partition values, unless they are in its path. This and `deletes` are encoded, so that only the
    /// task that reads the file pays for decoding them. Empty bytes mean that there are none.
    pub partition_values: Bytes,
    /// The file's rows that have been deleted from its table.
    pub deletes: Bytes,
}

/// What tells a local file from another of the same path, size and modification time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStamp {
    /// A hash that two processes share if every path means the same file to both.
    pub mounts: u32,
    /// When the listing began, by the client's clock.
    pub listed_ns: i64,
    /// The file's change time (`ctime`).
    pub changed_ns: i64,
    /// The low bits of its inode number.
    pub inode: u32,
    /// A hash of its creation time, or zero if that is unknown. Only workers of release 0.3 read this and the next two.
    pub created: u16,
    /// A hash of its mode and its number of hard links.
    pub mode_and_links: u16,
    /// A hash of its user and its group.
    pub owner: u16,
    /// A hash of all its bytes, or zero. A file that still has these bytes is unchanged, whatever its change time.
    #[serde(with = "Since::<13>")]
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileLocation {
    /// A path that every worker can read. The job fails if the file's size, modification time or stamp changes.
    Path { path: String, modified_ns: i64 },
    /// A file of a cluster table, with the workers that held its replicas when the job was submitted.
    Stored { id: FileId, holders: Vec<WorkerId> },
    /// `s3://bucket/key`, at the endpoint that each worker has been given. The job fails if the object's
    /// size or ETag changes.
    Object { url: Box<str>, etag: Box<str> },
}

impl FileLocation {
    /// Returns a local path or an `s3://` location whose version is not checked. It is for a file that a table's
    /// metadata lists, and that is never rewritten. Its size is still checked.
    pub fn unversioned(path: String) -> Self {
        match path.starts_with("s3://") {
            true => Self::Object { url: path.into(), etag: Box::default() },
            false => Self::Path { path, modified_ns: Self::ANY_TIME },
        }
    }

    /// The modification time of an [unversioned](Self::unversioned) path.
    pub const ANY_TIME: i64 = i64::MIN;
}

impl InputFile {
    pub fn new(location: FileLocation, size: ByteCount) -> Self {
        Self {
            stamp: FileStamp::default(),
            location,
            size,
            split_offsets: Vec::new(),
            partition_values: Bytes::new(),
            deletes: Bytes::new(),
        }
    }

    /// Returns the workers that have this file on their own disk. The list is empty for an external file.
    pub fn holders(&self) -> &[WorkerId] {
        match &self.location {
            FileLocation::Path { .. } | FileLocation::Object { .. } => &[],
            FileLocation::Stored { holders, .. } => holders,
        }
    }

    /// Whether the file is in an object store, where even a small read takes tens of milliseconds.
    pub fn is_object_store(&self) -> bool {
        matches!(self.location, FileLocation::Object { .. })
    }

    /// Returns the file's name for use in messages.
    pub fn name(&self) -> String {
        match &self.location {
            FileLocation::Path { path, .. } => path.clone(),
            FileLocation::Object { url, .. } => url.to_string(),
            FileLocation::Stored { id, .. } => format!("table file {id}"),
        }
    }
}

/// The input of one map task: part of one file, or several consecutive small files.
pub type Split = Vec<FileSlice>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSlice {
    /// An index into [`JobInput::files`].
    pub file: u32,
    pub bytes: Range<u64>,
}

/// The splits of an input. They depend only on the input, and their memory grows with the files, not with the
/// splits.
#[derive(Clone, Debug)]
pub struct InputSplits {
    groups: Vec<FileGroup>,
    count: u32,
}

/// Either one file that is divided into several splits, or several files that form one split.
#[derive(Clone, Debug)]
struct FileGroup {
    first_split: u32,
    splits: u32,
    files: Range<u32>,
}

/// This exceeds any real file, and is small enough that sums of file sizes cannot overflow.
pub const MAX_FILE_SIZE: ByteCount = ByteCount(1 << 44);

/// A task decodes all the entries of its split, so these two limits bound its memory.
const MAX_LOCATION_BYTES: usize = 4200;
const MAX_FILES_PER_SPLIT: usize = 2048;

/// Opening a file costs about as much as reading this many bytes.
const OPEN_COST_BYTES: u64 = 64 << 10;
const OBJECT_OPEN_COST_BYTES: u64 = 512 << 10;

impl InputSplits {
    /// An input without files gets one empty split, so that every job has at least one map task.
    pub fn new(input: &JobInput) -> Self {
        if let Some(StoredList { splits, .. }) = input.stored_list {
            let count = splits.max(1);
            return Self { groups: vec![FileGroup { first_split: 0, splits: count, files: 0..0 }], count };
        }
        let target = input.split_size.0.max(1);
        let mut groups: Vec<FileGroup> = Vec::new();
        let mut count = 0u32;
        let mut filled = 0;
        let mut holders = Vec::new();
        for (index, file) in (0..).zip(input.files.iter()) {
            let splits = match input.format {
                InputFormat::Parquet => {
                    ((file.size.0 + target / 2) / target).clamp(1, u32::MAX.into()) as u32
                }
                InputFormat::Csv | InputFormat::Json => file.split_offsets.len() as u32 + 1,
            };
            let cost =
                file.size.0 + if file.is_object_store() { OBJECT_OPEN_COST_BYTES } else { OPEN_COST_BYTES };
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

    /// Yields the first split and the first file of each group of files.
    pub fn starts(&self, input: &JobInput) -> impl Iterator<Item = (u32, Option<InputFile>)> {
        // The replicas of a stored list say nothing about where the input is.
        let mut files = input.files.iter().filter(|_| input.stored_list.is_none());
        self.groups.iter().map(move |group| {
            let first = files.next();
            files.by_ref().take(group.files.len().saturating_sub(1)).for_each(drop);
            (group.first_split, first)
        })
    }

    /// Returns the slices of one split. `input` must be the input that these splits were computed from.
    /// For a [`StoredList`], the only slice is the split's place in the index, which a scan follows.
    pub fn get(&self, input: &JobInput, split: u32) -> Split {
        assert!(split < self.count, "split {split} of {}", self.count);
        if input.stored_list.is_some() {
            return vec![FileSlice { file: 0, bytes: StoredList::index_bytes(split) }];
        }
        let group = &self.groups[self.groups.partition_point(|group| group.first_split <= split) - 1];
        let part = split - group.first_split;
        let slice = |(index, file): (u32, InputFile)| {
            let cut = |part: u32| match input.format {
                _ if part == 0 => 0,
                _ if part == group.splits => file.size.0,
                InputFormat::Csv | InputFormat::Json => file.split_offsets[part as usize - 1],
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
    pub fn new(format: InputFormat, files: FileList, split_size: ByteCount) -> Self {
        Self {
            format,
            files,
            split_size,
            partition_columns: Box::default(),
            options: Box::default(),
            stored_list: None,
        }
    }

    pub fn check(&self) -> Result<(), Failure> {
        let is_valid = |file: InputFile| {
            let ends = [0].into_iter().chain(file.split_offsets.iter().copied()).chain([file.size.0]);
            let has_valid_offsets =
                ends.is_sorted() && (self.format != InputFormat::Parquet || file.split_offsets.is_empty());
            let location_bytes =
                postcard::experimental::serialized_size(&file.location).unwrap_or(usize::MAX);
            has_valid_offsets
                && file.size <= MAX_FILE_SIZE
                && location_bytes.max(size_of_val(file.holders())) <= MAX_LOCATION_BYTES
        };
        ensure_valid(self.files.iter().all(is_valid), "a file's name, size or split offsets are invalid")
    }

    pub fn size(&self) -> ByteCount {
        self.stored_list.map_or(self.files.size(), |list| list.size)
    }

    /// Returns the bytes of input in one of its splits. For a stored list it is their mean.
    pub fn size_of(&self, split: &Split) -> u64 {
        match self.stored_list {
            Some(list) => list.size.0 / u64::from(list.splits.max(1)),
            None => split.iter().map(|slice| slice.bytes.end.saturating_sub(slice.bytes.start)).sum(),
        }
    }

    /// Returns the first file of one of its splits, unless the list is stored.
    pub fn first_file(&self, split: &Split) -> Option<InputFile> {
        split.first().filter(|_| self.stored_list.is_none()).map(|slice| self.files.get(slice.file))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn splits_tile_every_file(sizes in prop::collection::vec(0u64..3_000_000, 0..30), target in 50_000u64..2_000_000) {
            let file = |&size| InputFile::new(FileLocation::Path { path: String::new(), modified_ns: 0 }, ByteCount(size));
            let files = sizes.iter().map(file).collect();
            let input = JobInput::new(InputFormat::Parquet, files, ByteCount(target));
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
