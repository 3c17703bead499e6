//! Reads the second copy of a column chunk's statistics, from its page index or else from its pages' headers.
//!
//! A footer has no checksum, and a row group that it rules out is not read, so damage to it would lose rows without an
//! error. The pages' own statistics lie elsewhere in the file. A row group is pruned only if they rule it out too.

use std::ops::Range;

use arrow::datatypes::DataType;
use tidewater_fileio::{ByteStream, OpenFile, RangeReader, Result, ScanMemory, corrupt};

use super::page_header::{PageHeader, PageType};
use super::schema::LeafColumn;
use super::statistics::Statistics;
use super::thrift::{FieldType, ThriftReader, short_bytes};

/// On a disk, small reads pass over the pages between the headers. A request to an object store costs more than those bytes.
const LOCAL_READ_AHEAD: usize = 16 << 10;

/// Where the footer says that a chunk's pages and their index are.
#[derive(Clone, Default)]
pub(super) struct PageLocations {
    pub pages: Range<u64>,
    pub index: Option<Range<u64>>,
}

/// A chunk of a flat column, whose statistics are wanted.
pub(super) struct WantedChunk {
    pub locations: PageLocations,
    pub leaf: LeafColumn,
    /// The type in which its bounds are ordered.
    pub kind: DataType,
    pub rows: u64,
}

impl WantedChunk {
    fn bytes(&self) -> Range<u64> {
        self.locations.index.clone().unwrap_or(self.locations.pages.clone())
    }
}

/// Returns the statistics that each chunk's pages add up to. They are unknown where a page lacks them, and from the first
/// failure on: the row group is then read, which reports a failure that lasts.
pub(super) fn read(file: &OpenFile, chunks: &[WantedChunk], budget: &ScanMemory) -> Vec<Option<Statistics>> {
    let mut found = vec![None; chunks.len()];
    let mut order = Vec::from_iter(0..chunks.len());
    order.sort_by_key(|&at| chunks[at].bytes().start);
    // A reader only moves forward, and within the file.
    let mut end = 0;
    order.retain(|&at| {
        let bytes = chunks[at].bytes();
        let is_valid = end <= bytes.start && !bytes.is_empty() && bytes.end <= file.size;
        end = if is_valid { bytes.end } else { end };
        is_valid
    });
    let memory = if file.is_remote() { budget.read_ahead / 2 } else { LOCAL_READ_AHEAD };
    let ranges = || order.iter().map(|&at| chunks[at].bytes());
    // The downloads that have begun are for the row groups that are needed, and must be left to their readers.
    let staged = file.without_prefetched_ranges().stage_ranges([ranges()], budget);
    let Ok(mut reader) = staged.and_then(|file| file.range_reader(ranges(), memory, budget)) else {
        return found;
    };
    for at in order {
        let chunk = &chunks[at];
        let read = if chunk.locations.index.is_some() { from_index } else { from_headers };
        match reader.seek(chunk.bytes()).and_then(|()| read(&mut reader, chunk)) {
            Ok(statistics) => found[at] = statistics,
            Err(_) => break,
        }
    }
    found
}

fn from_headers(reader: &mut RangeReader, chunk: &WantedChunk) -> Result<Option<Statistics>> {
    let mut total = Statistics::of_no_rows();
    let mut rows = 0;
    loop {
        let mut statistics = Statistics::default();
        let header = PageHeader::read_with_statistics(reader, Some(&mut statistics))?;
        if let PageType::Data(page) = header.page_type {
            rows += page.rows as u64;
            if total.add_page(statistics, page.rows as u64, &chunk.leaf, &chunk.kind).is_none() {
                return Ok(None);
            }
        }
        let Range { start, end } = reader.remaining();
        let next = start + header.compressed_size;
        if next >= end {
            return Ok((next == end && rows == chunk.rows).then_some(total));
        }
        reader.seek(next..end)?;
    }
}

/// Reads Thrift's `ColumnIndex`, which has a list for each statistic, with an element for each page.
fn from_index(reader: &mut RangeReader, chunk: &WantedChunk) -> Result<Option<Statistics>> {
    /// This limits the memory for one flag of each page.
    const MAX_PAGES: u64 = 1 << 16;
    let mut is_all_null = Vec::new();
    let mut bounds = [None, None];
    let mut counts = [None, None];
    let mut are_bounds_known = true;
    reader.fields(|reader, id, kind| {
        if kind != FieldType::LIST || !matches!(id, 1..=3 | 5 | 8) {
            return reader.skip_value(kind);
        }
        let pages = reader.list()?.0;
        if pages > MAX_PAGES || (id > 1 && pages != is_all_null.len() as u64) {
            return Err(corrupt("its page index has lists of different lengths"));
        }
        for page in 0..pages as usize {
            match id {
                1 => is_all_null.push(reader.array()? == [1]),
                2 | 3 => {
                    let bound = short_bytes(reader)?;
                    let side = id as usize - 2;
                    are_bounds_known &= is_all_null[page]
                        || Statistics::widen(&mut bounds[side], bound, side == 1, &chunk.leaf, &chunk.kind)
                            .is_some();
                }
                _ => {
                    let sum: &mut i64 = counts[usize::from(id == 8)].get_or_insert(0);
                    // A negative count means that it is unknown.
                    *sum =
                        sum.saturating_add(Some(reader.zigzag()?).filter(|it| *it >= 0).unwrap_or(i64::MAX));
                }
            }
        }
        Ok(())
    })?;
    Ok(are_bounds_known.then(|| Statistics::of_index(bounds, counts)))
}
