//! Writes and reads a [`StoredList`], which is how a job of a million files keeps them out of its plan.

use std::ops::Range;

use tidewater_fileio::{ByteStream, FileOpener, OpenFile, ReadPool, Result, ScanMemory, corrupt};
use tidewater_memory::MemoryReservation;
use tidewater_types::format;
use tidewater_types::{ByteCount, FileList, InputFile, InputFormat, InputSplits, JobInput, StoredList};

/// One split: its files, and the slice of each.
pub(crate) type SplitEntry = (FileList, Vec<Range<u64>>);

const READ_BYTES: usize = 128 << 10;

/// Returns the description and the content of the file that stores an input's list.
pub fn encode_list(input: &JobInput) -> (StoredList, Vec<u8>) {
    let splits = InputSplits::new(input);
    let mut bytes = vec![0; StoredList::index_bytes(splits.count() - 1).end as usize];
    for split in 0..splits.count() {
        let slices = splits.get(input, split);
        let files =
            slices.iter().map(|slice| InputFile { split_offsets: Vec::new(), ..input.files.get(slice.file) });
        let entry: SplitEntry = (files.collect(), slices.iter().map(|slice| slice.bytes.clone()).collect());
        let start = bytes.len() as u64;
        bytes.extend(format::encode_oldest(&entry));
        let offsets = [start, bytes.len() as u64].map(u64::to_le_bytes);
        bytes[StoredList::index_bytes(split).start as usize..][..size_of_val(&offsets)]
            .copy_from_slice(offsets.as_flattened());
    }
    (StoredList { splits: splits.count(), size: input.size() }, bytes)
}

/// The slices of one split of a stored list.
pub(crate) struct ListedSplit {
    pub slices: Vec<(InputFile, Range<u64>)>,
    /// The memory of the entry, which may hold large bitmaps of deleted rows.
    pub reserved: MemoryReservation,
}

/// Reads the split that has this place in the index. A client wrote the list, so it is checked as a plan is.
pub(crate) fn read_split(
    list: &InputFile,
    index_bytes: Range<u64>,
    format: InputFormat,
    open: &dyn FileOpener,
    budget: &ScanMemory,
) -> Result<ListedSplit> {
    let file = OpenFile::new(list, open, &ReadPool::default())?;
    let invalid = || corrupt("it is not a valid list of files");
    let reader = |bytes: Range<u64>| match bytes.start <= bytes.end && bytes.end <= file.size {
        true => file.reader_at(bytes, READ_BYTES, budget),
        false => Err(invalid()),
    };
    let mut index = reader(index_bytes)?;
    let bytes = u64::from_le_bytes(index.array()?)..u64::from_le_bytes(index.array()?);
    let mut entry = reader(bytes.clone())?;
    let length = (bytes.end - bytes.start) as usize;
    let reserved = budget.reserve(2 * length, "a split's list of files and deleted rows")?;
    let mut encoded = Vec::with_capacity(length);
    entry.append_to(&mut encoded, length)?;
    let (files, ranges): SplitEntry = format::decode(&encoded).map_err(|_| invalid())?;
    drop(encoded);
    let input = JobInput::new(format, files, ByteCount(0));
    input.check().map_err(|_| invalid())?;
    let slices = Vec::from_iter(input.files.iter().zip(ranges));
    let is_within =
        |(file, bytes): &(InputFile, Range<u64>)| bytes.start <= bytes.end && bytes.end <= file.size.0;
    if slices.len() != input.files.len() || !slices.iter().all(is_within) {
        return Err(invalid());
    }
    Ok(ListedSplit { slices, reserved })
}
