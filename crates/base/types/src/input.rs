//! A job's pinned input, and how it is cut into splits.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ByteCount, Failure, FileId, FileList, WorkerId, require};

/// The files that a job reads, as they were when it was submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub format: Format,
    pub files: FileList,
    /// About how much of the input one map task reads.
    pub split_size: ByteCount,
    pub folders: Box<Folders>,
}

/// What the names of the input's folders say, where they are like `day=2027-01-01`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders {
    /// The columns whose values are in those names, and not in the files.
    pub columns: Vec<String>,
    /// The files that are not in the input, because the filter rules their folders out.
    pub pruned_files: u64,
    pub pruned_bytes: ByteCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Parquet,
    Csv,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputFile {
    pub location: Location,
    pub size: ByteCount,
    /// For CSV, the offsets at which the file may be cut, in order: a record starts at each.
    /// Parquet may be cut anywhere, because a row group belongs to the slice that holds its middle.
    pub cuts: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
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
            Location::Path { .. } | Location::Object { .. } => &[],
            Location::Stored { holders, .. } => holders,
        }
    }

    /// Whether each read of it waits tens of milliseconds, however small it is.
    pub fn is_far(&self) -> bool {
        matches!(self.location, Location::Object { .. })
    }

    /// What to call the file in a message.
    pub fn name(&self) -> String {
        match &self.location {
            Location::Path { path, .. } => path.clone(),
            Location::Object { url, .. } => url.to_string(),
            Location::Stored { id, .. } => format!("table file {id}"),
        }
    }
}

/// What one map task reads: a part of one file, or several small files that lie together.
pub type Split = Vec<Slice>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// A position in [`Input::files`].
    pub file: u32,
    pub bytes: Range<u64>,
}

/// An input's splits. They are a pure function of the input, and take space per file, not per split.
#[derive(Clone, Debug)]
pub struct Splits {
    groups: Vec<Group>,
    count: u32,
}

/// One file in several splits, or several files in one.
#[derive(Clone, Debug)]
struct Group {
    first_split: u32,
    splits: u32,
    files: Range<u32>,
}

/// Larger than any real one, and small enough that sums of sizes do not wrap.
pub const LARGEST_FILE: ByteCount = ByteCount(1 << 44);

/// A task unpacks its split's part of the list, so both of these bound its memory.
const MOST_PLACE_BYTES: usize = 4200;
const MOST_FILES_IN_SPLIT: usize = 2048;

/// Opening a file costs about as much as reading this many bytes.
const OPEN_COST_BYTES: u64 = 64 << 10;
const FAR_OPEN_COST_BYTES: u64 = 512 << 10;

impl Splits {
    /// An input with no files still has one split, an empty one, so that every job runs alike.
    pub fn of(input: &Input) -> Self {
        let target = input.split_size.0.max(1);
        let mut groups: Vec<Group> = Vec::new();
        let (mut count, mut filled, mut holders) = (0u32, 0, Vec::new());
        for (index, file) in (0..).zip(input.files.iter()) {
            let splits = match input.format {
                Format::Parquet => ((file.size.0 + target / 2) / target).clamp(1, u32::MAX.into()) as u32,
                Format::Csv => file.cuts.len() as u32 + 1,
            };
            let cost = file.size.0 + if file.is_far() { FAR_OPEN_COST_BYTES } else { OPEN_COST_BYTES };
            let joins = |group: &&mut Group| {
                (splits, group.splits) == (1, 1)
                    && filled + cost <= target
                    && group.files.len() < MOST_FILES_IN_SPLIT
                    && holders == file.holders()
            };
            if let Some(group) = groups.last_mut().filter(joins) {
                group.files.end += 1;
                filled += cost;
            } else {
                groups.push(Group { first_split: count, splits, files: index..index + 1 });
                count = count.saturating_add(splits);
                filled = cost;
                file.holders().clone_into(&mut holders);
            }
        }
        if groups.is_empty() {
            groups.push(Group { first_split: 0, splits: 1, files: 0..0 });
        }
        groups.shrink_to_fit();
        Self { groups, count: count.max(1) }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// The first split of each file, or of each group of small files, with that file or the group's first.
    pub fn starts(&self, input: &Input) -> impl Iterator<Item = (u32, Option<InputFile>)> {
        let mut files = input.files.iter();
        self.groups.iter().map(move |group| {
            let first = files.next();
            files.by_ref().take(group.files.len().saturating_sub(1)).for_each(drop);
            (group.first_split, first)
        })
    }

    /// The slices of one split. `input` is the one that these splits were made from.
    pub fn get(&self, input: &Input, split: u32) -> Split {
        assert!(split < self.count, "split {split} of {}", self.count);
        let group = &self.groups[self.groups.partition_point(|group| group.first_split <= split) - 1];
        let part = split - group.first_split;
        let slice = |(index, file): (u32, InputFile)| {
            let cut = |part: u32| match input.format {
                _ if part == 0 => 0,
                _ if part == group.splits => file.size.0,
                Format::Csv => file.cuts[part as usize - 1],
                Format::Parquet => {
                    (u128::from(file.size.0) * u128::from(part) / u128::from(group.splits)) as u64
                }
            };
            Slice { file: index, bytes: cut(part)..cut(part + 1) }
        };
        group.files.clone().zip(input.files.starting_at(group.files.start)).map(slice).collect()
    }
}

impl Input {
    pub fn check(&self) -> Result<(), Failure> {
        let is_sound = |file: InputFile| {
            let ends = [0].into_iter().chain(file.cuts.iter().copied()).chain([file.size.0]);
            let is_cut_well = ends.is_sorted() && (self.format == Format::Csv || file.cuts.is_empty());
            let place_bytes = postcard::experimental::serialized_size(&file.location).unwrap_or(usize::MAX);
            is_cut_well
                && file.size <= LARGEST_FILE
                && place_bytes.max(size_of_val(file.holders())) <= MOST_PLACE_BYTES
        };
        require(self.files.iter().all(is_sound), "a file's name, size or cuts make no sense")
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
                location: Location::Path { path: String::new(), modified_ns: 0 },
                size: ByteCount(size),
                cuts: vec![],
            };
            let files = sizes.iter().map(file).collect();
            let input = Input { format: Format::Parquet, files, split_size: ByteCount(target), folders: Box::default() };
            let splits = Splits::of(&input);
            let mut read = vec![0; sizes.len()];
            for slice in (0..splits.count()).flat_map(|split| splits.get(&input, split)) {
                prop_assert_eq!(slice.bytes.start, read[slice.file as usize]);
                read[slice.file as usize] = slice.bytes.end;
            }
            prop_assert_eq!(read, sizes);
        }
    }
}
