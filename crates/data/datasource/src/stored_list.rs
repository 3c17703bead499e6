//! Writes and reads a [`StoredList`], which is how a job of a million files keeps them out of its plan.

use std::io::{self, Write};
use std::ops::Range;

use tidewater_fileio::{ByteStream, FileOpener, OpenFile, ReadPool, Result, ScanMemory, corrupt};
use tidewater_memory::MemoryReservation;
use tidewater_types::format;
use tidewater_types::{ByteCount, FileList, InputFile, InputFormat, InputSplits, JobInput, StoredList};

/// One split: its files, and the slice of each.
pub(crate) type SplitEntry = (FileList, Vec<Range<u64>>);

const READ_BYTES: usize = 128 << 10;

/// Writes the entries of the file that stores an input's list. Returns its description, and the index that precedes them.
pub fn encode_list(input: &JobInput, entries: &mut impl Write) -> io::Result<(StoredList, Vec<u8>)> {
    let splits = InputSplits::new(input);
    let mut end = StoredList::index_bytes(splits.count() - 1).end;
    let mut index = end.to_le_bytes().to_vec();
    for split in 0..splits.count() {
        let slices = splits.get(input, split);
        let files = input.files.starting_at(slices.first().map_or(0, |slice| slice.file)).take(slices.len());
        let files = files.map(|file| InputFile { split_offsets: Vec::new(), ..file });
        let entry: SplitEntry = (files.collect(), slices.iter().map(|slice| slice.bytes.clone()).collect());
        let encoded = format::encode_oldest(&entry);
        entries.write_all(&encoded)?;
        end += encoded.len() as u64;
        index.extend(end.to_le_bytes());
    }
    Ok((StoredList { splits: splits.count(), size: input.size() }, index))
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
