//! Parses a file's footer (`FileMetaData`): its schema, and the locations of the wanted column chunks.
//!
//! The footer is read as a stream, and only what one slice needs is kept. The fully decoded footer of a wide file
//! with many row groups would be larger than a small worker's memory.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::DataType;
use tidewater_fileio::{
    ByteStream, FooterPart, OpenFile, RangeReader, Result, ScanError, ScanMemory, corrupt,
};
use tidewater_memory::MemoryReservation;

use super::annotations::Annotations;
use super::calendar::Calendar;
use super::codec::Codec;
use super::created_by::CreatedBy;
use super::page_statistics::PageLocations;
use super::schema::{FileColumn, LeafColumn, decode_schema_cached, skip_schema};
use super::statistics::{Statistics, read_created_by, read_known_orders};
use super::thrift::{FieldType, ThriftReader, required, short_bytes};
use crate::parts::replace_parts;
use crate::statistics_checksum::{self, StatisticsChecksum};

pub const MAGIC: &[u8; 4] = b"PAR1";
/// About what the library allocates for each element of a schema.
const ELEMENT_BYTES: usize = 640;
/// This limits the index of any footer to 32 KiB.
const MAX_INDEX_PARTS: u64 = 1024;
/// The read-ahead for a footer of which only a part is needed.
const INDEXED_READ_AHEAD: usize = 128 << 10;

#[derive(Clone)]
pub(super) struct ColumnChunk {
    pub bytes: Range<u64>,
    pub codec: Codec,
    pub uncompressed_size: usize,
    /// The compressed size of the dictionary page, or zero if the footer does not give its offset.
    pub dictionary_size: u64,
    pub rows: u64,
    /// The number of its levels. It exceeds that of its rows only within a list or a map.
    pub values: u64,
}

/// The row groups that one slice reads.
#[derive(Default)]
pub(super) struct RowGroupSelection {
    /// For each wanted leaf, its chunks in the footer's order of row groups.
    pub chunks: Vec<Vec<ColumnChunk>>,
    pub rows: u64,
    /// The positions of those rows in the file, as ranges in ascending order.
    pub row_ranges: Vec<Range<u64>>,
    pub pruned_row_groups: u64,
    /// The remaining fields describe the whole file.
    pub file_rows: u64,
    pub file_row_groups: u64,
    pub wanted_bytes: u64,
    pub created_by: CreatedBy,
    pub calendar: Calendar,
    pub statistics_checksum: Option<String>,
    /// The indices of the wanted leaves whose statistics must not be used.
    pub unreliable_leaves: Vec<usize>,
}

/// Says whether a row group is needed, from the statistics of each leaf and its count of rows.
type IsNeeded<'a> = &'a dyn Fn(&[Statistics], u64) -> bool;

pub struct Footer {
    pub columns: Arc<[FileColumn]>,
    leaves: usize,
    encoded_schema: Vec<u8>,
    /// A reader that is positioned just after the schema.
    reader: RangeReader,
    data: Range<u64>,
    _reserved: MemoryReservation,
}

impl Footer {
    pub fn read(file: &mut OpenFile, budget: &ScanMemory) -> Result<Self> {
        let size = file.size;
        let length = match file.load_tail(budget)?.last_chunk::<8>() {
            Some(&[a, b, c, d, ref magic @ ..]) if magic == MAGIC => {
                u64::from(u32::from_le_bytes([a, b, c, d]))
            }
            Some([.., b'P', b'A', b'R', b'E']) => {
                return Err(ScanError::Unsupported("encrypted Parquet".into()));
            }
            _ => return Err(corrupt("it does not end as a Parquet file does")),
        };
        let start =
            (size - 8).checked_sub(length).ok_or_else(|| corrupt("its footer is longer than itself"))?;
        let is_indexed = file.footer_index.as_ref().is_some_and(|index| index.get().is_some());
        let read_ahead = if is_indexed && !file.is_remote() { INDEXED_READ_AHEAD } else { usize::MAX };
        let mut reader = file.reader_at(start..size - 8, read_ahead.min(budget.read_ahead / 2), budget)?;
        let mut last = 0;
        loop {
            match reader.field(last)?.ok_or_else(|| corrupt("its footer has no schema"))? {
                (2, _) => break,
                (id, kind) => last = reader.skip_value(kind).map(|()| id)?,
            }
        }
        let schema_start = reader.remaining().start;
        let elements = skip_schema(&mut reader)?;
        let schema = schema_start..reader.remaining().start;
        let length = (schema.end - schema.start) as usize;
        let reserved = budget.reserve(elements * ELEMENT_BYTES + 4 * length, "a schema")?;
        // The header of field 2, a list: the library then takes this for the start of a footer.
        let mut encoded_schema = vec![0x29];
        file.reader_at(schema, 0, budget)?.append_to(&mut encoded_schema, length)?;
        let (columns, leaves) = decode_schema_cached(&encoded_schema)?;
        Ok(Self {
            columns,
            leaves,
            encoded_schema,
            reader,
            data: MAGIC.len() as u64..start,
            _reserved: reserved,
        })
    }

    /// Returns the name and the type of each column, for a table's schema, and reads the rest of the footer for its
    /// annotations. A duration is a BIGINT, as in Spark and DuckDB, unless our own writer may have written it.
    pub fn into_column_types(self, budget: &ScanMemory) -> Result<(Vec<(String, DataType)>, Annotations)> {
        let columns = self.columns.clone();
        let annotations = self.into_annotations(budget)?;
        let duration = |path: &str| {
            let is_number =
                !annotations.is_from_arrow_rs || annotations.numeric_durations.iter().any(|it| it == path);
            annotations.unit_of(path).filter(|_| !is_number).map(DataType::Duration)
        };
        let typed = |it: &FileColumn| (it.name.clone(), replace_parts(&it.name, &it.logical, &duration));
        Ok((columns.iter().map(typed).collect(), annotations))
    }

    /// Returns the names of the columns that the statistics show to be NULL in every row.
    pub fn into_null_columns(self, budget: &ScanMemory) -> Result<Vec<String>> {
        let columns = Vec::from_iter(self.columns.iter().filter_map(|it| Some((it.name.clone(), it.leaf?))));
        let leaves = Vec::from_iter(columns.iter().map(|(_, leaf)| *leaf));
        let columns = std::cell::RefCell::new(columns);
        let observe = |statistics: &[Statistics], rows| {
            columns.borrow_mut().retain(|(_, leaf)| statistics[leaf.index].has_only_nulls(leaf, rows));
            false
        };
        let unreliable =
            self.select_row_groups(&leaves, &(0..u64::MAX), Some(&observe), budget)?.unreliable_leaves;
        let reliable = columns.into_inner().into_iter().filter(|(_, leaf)| !unreliable.contains(&leaf.index));
        Ok(reliable.map(|(name, _)| name).collect())
    }

    pub(super) fn into_statistics_checksum(self, budget: &ScanMemory) -> Result<String> {
        let leaves = self.columns.iter().filter(|it| !it.is_field).flat_map(FileColumn::leaves);
        let leaves = Vec::from_iter(leaves.filter_map(|it| it.leaf));
        let checksum = std::cell::RefCell::new(StatisticsChecksum::default());
        let observe = |statistics: &[Statistics], _| {
            statistics.iter().for_each(|it| it.add_to(&mut checksum.borrow_mut()));
            false
        };
        self.select_row_groups(&leaves, &(0..u64::MAX), Some(&observe), budget)?;
        Ok(checksum.into_inner().finish())
    }

    /// Returns Spark's schema in JSON, or nothing.
    pub fn into_spark_schema(mut self, budget: &ScanMemory) -> Result<Vec<u8>> {
        Ok(Annotations::read(None, &mut self.reader, budget)?.spark_schema)
    }

    pub(super) fn into_annotations(mut self, budget: &ScanMemory) -> Result<Annotations> {
        Annotations::read(Some(&self.encoded_schema), &mut self.reader, budget)
    }

    /// Selects the row groups whose midpoint lies in `slice`, so that each row group belongs to exactly one slice.
    pub(super) fn select_row_groups(
        mut self,
        wanted: &[LeafColumn],
        slice: &Range<u64>,
        is_needed: Option<IsNeeded>,
        budget: &ScanMemory,
    ) -> Result<RowGroupSelection> {
        let mut selection =
            RowGroupSelection { chunks: vec![Vec::new(); wanted.len()], ..RowGroupSelection::default() };
        let (mut last, mut stated_rows) = (2, None);
        let mut known_orders = vec![false; wanted.len()];
        let mut has_row_groups = false;
        while let Some((id, kind)) = self.reader.field(last)? {
            last = id;
            match (id, kind) {
                (3, _) => stated_rows = Some(required(Some(self.reader.zigzag()?))?),
                (2, _) => return Err(corrupt("its footer has two schemas")),
                (4, _) if has_row_groups => return Err(corrupt("its footer has two lists of row groups")),
                (4, _) => {
                    has_row_groups = true;
                    self.read_row_groups(wanted, slice, is_needed, budget, &mut selection)?;
                }
                (5, FieldType::LIST) => selection.read_keys(&mut self.reader)?,
                (6, FieldType::BINARY) => selection.created_by = read_created_by(&mut self.reader)?,
                (7, FieldType::LIST) if is_needed.is_some() => {
                    known_orders = read_known_orders(&mut self.reader, wanted)?
                }
                _ => self.reader.skip_value(kind)?,
            }
        }
        for (leaf, is_order_known) in wanted.iter().zip(known_orders) {
            // A leaf with no sort order has only its null count to offer, which needs none.
            let is_order_usable = is_order_known || !leaf.has_sort_order;
            if !is_order_usable || !selection.created_by.has_reliable_statistics(leaf.physical) {
                selection.unreliable_leaves.push(leaf.index);
            }
        }
        if stated_rows != Some(selection.file_rows) {
            return Err(corrupt("its row groups do not add up to its count of rows"));
        }
        Ok(selection)
    }

    /// Reads the list of row groups. It skips what the file's index shows to be outside the slice, or else fills that index.
    fn read_row_groups(
        &mut self,
        wanted: &[LeafColumn],
        slice: &Range<u64>,
        is_needed: Option<IsNeeded>,
        budget: &ScanMemory,
        selection: &mut RowGroupSelection,
    ) -> Result<()> {
        let index = self.reader.file.footer_index.clone().unwrap_or_default();
        let mut known_parts = index.get().into_iter().flatten();
        let mut parts = Vec::new();
        let mut chunks = Vec::new();
        let mut statistics = vec![Statistics::default(); is_needed.map_or(0, |_| self.leaves)];
        let mut needs_statistics = vec![false; self.leaves];
        wanted.iter().for_each(|leaf| needs_statistics[leaf.index] = is_needed.is_some());
        let count = self.reader.list()?.0;
        let per_part = count.div_ceil(MAX_INDEX_PARTS).max(1);
        let mut unread = self.reader.remaining();
        for first in (0..count).step_by(per_part as usize) {
            let is_outside =
                |part: &&FooterPart| part.midpoints.end <= slice.start || slice.end <= part.midpoints.start;
            if let Some(part) = known_parts.next().filter(is_outside) {
                (unread.start, selection.file_rows) = (part.end, part.rows_so_far);
                continue;
            }
            self.reader.seek(unread)?;
            let mut midpoints = self.data.end..0;
            for _ in 0..per_part.min(count - first) {
                statistics.fill(Statistics::default());
                let Some((rows, middle)) = self.row_group(&mut chunks, &mut statistics, &needs_statistics)?
                else {
                    continue;
                };
                midpoints = midpoints.start.min(middle)..midpoints.end.max(middle + 1);
                let is_here = slice.contains(&middle);
                let is_pruned = is_here && is_needed.is_some_and(|it| !it(&statistics, rows));
                selection.pruned_row_groups += u64::from(is_pruned);
                selection.add(wanted, &chunks, rows, is_here && !is_pruned)?;
                let kept_bytes =
                    selection.chunks.iter().map(|kept| kept.capacity() * size_of::<ColumnChunk>()).sum();
                if kept_bytes > 2 * budget.read_ahead {
                    return Err(budget.too_large(kept_bytes, "a list of row groups"));
                }
            }
            unread = self.reader.remaining();
            parts.push(FooterPart { midpoints, end: unread.start, rows_so_far: selection.file_rows });
        }
        index.get_or_init(|| parts);
        self.reader.seek(unread)
    }

    /// Reads a row group's column chunks, and the statistics of the leaves that need them. Returns its row count
    /// and its midpoint, or `None` if it has no rows.
    fn row_group(
        &mut self,
        chunks: &mut Vec<ColumnChunkMetadata>,
        statistics: &mut [Statistics],
        needs_statistics: &[bool],
    ) -> Result<Option<(u64, u64)>> {
        let (mut rows, leaves) = (None, self.leaves);
        chunks.clear();
        self.reader.fields(|reader, id, kind| match id {
            1 if reader.list()?.0 == leaves as u64 && chunks.is_empty() => (0..leaves).try_for_each(|leaf| {
                buffered_column_chunk(reader, statistics.get_mut(leaf).filter(|_| needs_statistics[leaf]))
                    .map(|chunk| chunks.push(chunk))
            }),
            1 => Err(corrupt("a row group's columns are not the schema's")),
            3 => reader.zigzag().map(|count| rows = Some(count)),
            _ => reader.skip_value(kind),
        })?;
        let rows = required(rows)?;
        if rows == 0 {
            return Ok(None);
        }
        let (mut start, mut end) = (self.data.end, self.data.start);
        for chunk in chunks.iter() {
            let bytes = chunk.bytes()?;
            (start, end) = (start.min(bytes.start), end.max(bytes.end));
        }
        if chunks.len() != leaves || start < self.data.start || end > self.data.end {
            return Err(corrupt("a row group lies outside the file"));
        }
        Ok(Some((rows, start.midpoint(end))))
    }
}

impl RowGroupSelection {
    /// Reads the footer's `key_value_metadata`.
    fn read_keys(&mut self, reader: &mut RangeReader) -> Result<()> {
        for _ in 0..reader.list()?.0 {
            let mut key = None;
            let mut value = None;
            reader.fields(|reader, id, kind| match (id, kind) {
                (1, FieldType::BINARY) => short_bytes(reader).map(|bytes| key = bytes),
                (2, FieldType::BINARY) => short_bytes(reader).map(|bytes| value = bytes),
                _ => reader.skip_value(kind),
            })?;
            let value = String::from_utf8_lossy(value.as_deref().unwrap_or_default());
            match key.unwrap_or_default() {
                key if key == statistics_checksum::KEY.as_bytes() => {
                    self.statistics_checksum = Some(value.into())
                }
                key => self.calendar.add(&key, &value),
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        wanted: &[LeafColumn],
        chunks: &[ColumnChunkMetadata],
        rows: u64,
        is_kept: bool,
    ) -> Result<()> {
        self.file_row_groups += 1;
        let first_row = self.file_rows;
        self.file_rows = first_row.saturating_add(rows);
        match self.row_ranges.last_mut() {
            Some(last) if is_kept && last.end == first_row => last.end = self.file_rows,
            _ => self.row_ranges.extend(is_kept.then_some(first_row..self.file_rows)),
        }
        self.rows = self.rows.saturating_add(if is_kept { rows } else { 0 });
        for (leaf, kept) in wanted.iter().zip(&mut self.chunks) {
            let metadata = &chunks[leaf.index];
            if metadata.is_encrypted {
                return Err(ScanError::Unsupported("an encrypted column".into()));
            }
            let numbers = &metadata.numbers;
            if numbers[PHYSICAL_TYPE] != Some(leaf.physical as i64) {
                return Err(corrupt("a column chunk's type is not the schema's"));
            }
            let bytes = metadata.bytes()?;
            self.wanted_bytes = self.wanted_bytes.saturating_add(bytes.end - bytes.start);
            if is_kept {
                let codec = Codec::from_id(required(numbers[CODEC])?)?;
                let uncompressed_size = required(numbers[TOTAL_UNCOMPRESSED_SIZE])? as usize;
                let dictionary_size = required(numbers[DATA_PAGE_OFFSET])? - bytes.start;
                let values =
                    if leaf.max_repetition_level > 0 { required(numbers[NUM_VALUES])? } else { rows };
                kept.push(ColumnChunk { bytes, codec, uncompressed_size, dictionary_size, rows, values });
            }
        }
        Ok(())
    }
}

// The fields of Thrift's `ColumnMetaData`.
const PHYSICAL_TYPE: usize = 1;
const CODEC: usize = 4;
const NUM_VALUES: usize = 5;
const TOTAL_UNCOMPRESSED_SIZE: usize = 6;
const TOTAL_COMPRESSED_SIZE: usize = 7;
const DATA_PAGE_OFFSET: usize = 9;
const DICTIONARY_PAGE_OFFSET: usize = 11;
const STATISTICS: i64 = 12;

/// What the footer says about one column chunk, apart from its statistics.
#[derive(Default)]
struct ColumnChunkMetadata {
    /// The numeric fields of `ColumnMetaData`, by field id.
    numbers: [Option<i64>; 12],
    is_encrypted: bool,
}

impl ColumnChunkMetadata {
    fn bytes(&self) -> Result<Range<u64>> {
        let data = required(self.numbers[DATA_PAGE_OFFSET])?;
        // Some writers say that there is no dictionary with an offset of 0.
        let dictionary = self.numbers[DICTIONARY_PAGE_OFFSET].filter(|&offset| offset > 0);
        let start = dictionary.map_or(data, |offset| data.min(offset as u64));
        Ok(start..start + required(self.numbers[TOTAL_COMPRESSED_SIZE])?)
    }
}

/// Decoding a column chunk is several times faster from a slice.
fn buffered_column_chunk(
    reader: &mut RangeReader,
    mut statistics: Option<&mut Statistics>,
) -> Result<ColumnChunkMetadata> {
    let mut unread = reader.fill(1)?;
    let buffered = unread.len();
    // Decoding from the slice fails if the chunk continues beyond the buffer. It is then decoded from the
    // reader, which also reports any real error.
    let Ok(metadata) = column_chunk(&mut unread, statistics.as_deref_mut()) else {
        return column_chunk(reader, statistics);
    };
    let decoded = buffered - unread.len();
    reader.consume(decoded);
    Ok(metadata)
}

fn column_chunk(
    reader: &mut impl ByteStream,
    mut statistics: Option<&mut Statistics>,
) -> Result<ColumnChunkMetadata> {
    let mut metadata = ColumnChunkMetadata::default();
    let mut index = [None; 2];
    reader.fields(|reader, id, kind| match (id, kind) {
        (1, _) if reader.fill(1)?.first() != Some(&0) => {
            Err(ScanError::Unsupported("a column in another file".into()))
        }
        (3, FieldType::STRUCT) => {
            let read = reader.numbers_and(|reader, id, kind| match (id, kind, &mut statistics) {
                (STATISTICS, FieldType::STRUCT, Some(slot)) => {
                    Statistics::read(reader).map(|read| **slot = read)
                }
                _ => reader.skip_value(kind),
            });
            read.map(|numbers| metadata.numbers = numbers)
        }
        // The offset and the length of its page index.
        (6 | 7, _) if statistics.is_some() => {
            reader.zigzag().map(|it| index[id as usize - 6] = u64::try_from(it).ok())
        }
        // A file with a plaintext footer may still have encrypted columns.
        (8, FieldType::STRUCT) => reader.skip_value(kind).map(|()| metadata.is_encrypted = true),
        _ => reader.skip_value(kind),
    })?;
    if let Some(statistics) = statistics {
        let index = index[0].zip(index[1]).map(|(start, length)| start..start + length);
        statistics.locations = PageLocations { pages: metadata.bytes().unwrap_or_default(), index };
    }
    Ok(metadata)
}
