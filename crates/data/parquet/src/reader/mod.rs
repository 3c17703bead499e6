//! Reads the row groups of one slice of a file as batches.

mod annotations;
mod calendar;
mod codec;
mod column;
mod convert;
mod created_by;
mod encodings;
mod expand;
mod field;
mod footer;
mod levels;
mod lz4;
mod nested;
mod page;
mod page_header;
mod page_statistics;
mod projection;
mod pruning;
mod rle;
mod schema;
mod snappy;
mod statistics;
mod thrift;
mod true_statistics;
mod values;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::datatypes::{FieldRef, SchemaRef};
use tidewater_fileio::{
    BATCH_ROWS, DecodedColumns, OpenFile, Result, RowFilter, ScanError, ScanMemory, ScanOutput, ScanStats,
    SliceReader, corrupt,
};
use tidewater_types::ReadOptions;

pub(crate) use self::annotations::BACKUP_DESCRIPTION_KEY;
pub use self::annotations::{
    Annotations, DECLARED_TYPE_KEY, DESCRIPTION_KEY, PARTITION_TYPE_PREFIX, digits_of,
    schema_with_description,
};
use self::codec::{Codec, WINDOW_MEMORY};
use self::column::ColumnReader;
use self::encodings::VALUE_MEMORY;
use self::field::FieldReader;
use self::footer::{ColumnChunk, RowGroupSelection};
pub use self::footer::{Footer, MAGIC};
use self::nested::{LeafBuffer, NestedReader, Shape};
use self::projection::{ProjectedColumn, ProjectedField, project};
pub use self::pruning::Pruning;
pub use self::schema::FileColumn;
pub use self::true_statistics::rows_within_statistics;

/// Reads the row groups of one slice of a file.
///
/// Every column reads them in the footer's order, which keeps the values of a row together. A range reader only moves
/// forward, so if a column's next chunk lies earlier in the file, all columns are reopened for another *pass*. Nearly
/// every file takes one pass.
///
/// Only a page itself says how large a window its decompressor needs. If dictionaries and other pages have taken that
/// memory by then, a new pass with more headroom starts at the current row group.
pub struct ParquetSlice {
    file: OpenFile,
    budget: ScanMemory,
    wanted: SchemaRef,
    /// One for each wanted column.
    fields: Vec<ProjectedField>,
    /// For each of their leaves, its chunk in each row group.
    chunks: Vec<Arc<[ColumnChunk]>>,
    /// The row group that is being read, and how many of its rows have been returned.
    row_group: usize,
    row_in_group: u64,
    always_compressed: bool,
    /// The current pass's reader for each of `fields`, unless that is NULL in the whole file.
    columns: Vec<Option<FieldReader>>,
    rows_left: u64,
    rows_left_in_pass: u64,
    batch_rows: usize,
    stats: ScanStats,
    pub pruned_row_groups: u64,
    /// The positions in the file of the rows that it returns or skips, in that order.
    pub row_ranges: Vec<Range<u64>>,
}

impl ParquetSlice {
    pub fn open(
        mut file: OpenFile,
        slice: &Range<u64>,
        wanted: &SchemaRef,
        options: &ReadOptions,
        pruning: Option<Pruning>,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let (fields, selection, said_to_be_null) =
            project(&mut file, slice, wanted, options, pruning, budget)?;
        if !said_to_be_null.fields().is_empty() {
            Self::confirm_nulls(file.without_prefetched_ranges(), slice, &said_to_be_null.into(), budget)?;
        }
        Self::of_projection(file, wanted, fields, selection, budget)
    }

    /// A footer has no checksum, so this reads the columns in their own types. Pages of NULLs are tiny.
    fn confirm_nulls(
        mut file: OpenFile,
        slice: &Range<u64>,
        columns: &SchemaRef,
        budget: &ScanMemory,
    ) -> Result<()> {
        let (fields, selection, _) =
            project(&mut file, slice, columns, &ReadOptions::default(), None, budget)?;
        let mut reader = Self::of_projection(file, columns, fields, selection, budget)?;
        while let Some(batch) = reader.next(None)? {
            for (column, values) in columns.fields().iter().zip(batch.unfiltered().arrays) {
                if values.logical_null_count() < values.len() {
                    return Err(corrupt("its footer says that it is only NULL, but it has values")
                        .in_column(column.name()));
                }
            }
        }
        Ok(())
    }

    fn of_projection(
        file: OpenFile,
        wanted: &SchemaRef,
        fields: Vec<ProjectedField>,
        selection: RowGroupSelection,
        budget: &ScanMemory,
    ) -> Result<Self> {
        selection.chunks.iter().try_for_each(|chunks| check_disjoint(chunks))?;
        let row_bytes: usize =
            wanted.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(4) + 4).sum();
        Ok(Self {
            budget: budget.clone(),
            wanted: wanted.clone(),
            fields,
            chunks: selection.chunks.into_iter().map(Arc::from).collect(),
            row_group: 0,
            row_in_group: 0,
            always_compressed: selection.created_by.always_compresses_pages(),
            columns: Vec::new(),
            rows_left: selection.rows,
            rows_left_in_pass: 0,
            pruned_row_groups: selection.pruned_row_groups,
            row_ranges: selection.row_ranges,
            batch_rows: (budget.batch / 2 / row_bytes.max(1)).clamp(1, BATCH_ROWS),
            stats: ScanStats {
                file_bytes: file.size,
                rows: selection.file_rows,
                wanted_bytes: selection.wanted_bytes,
                dictionary_bytes: 0,
                row_group_bytes: file.size.checked_div(selection.file_row_groups),
            },
            file,
        })
    }

    /// The next row groups, for as long as every column's chunks follow each other in the file.
    fn next_pass(&self) -> Range<usize> {
        let ascending = |chunks: &Arc<[ColumnChunk]>| {
            let pairs = chunks[self.row_group..].windows(2);
            1 + pairs.take_while(|pair| pair[0].bytes.end <= pair[1].bytes.start).count()
        };
        self.row_group..self.row_group + self.chunks.iter().map(ascending).min().unwrap_or(0)
    }

    /// The byte ranges that each column will read first.
    pub fn first_ranges(&self) -> Vec<Vec<Range<u64>>> {
        let row_groups = if self.rows_left > 0 { self.next_pass() } else { 0..0 };
        let ranges = |chunks: &[ColumnChunk]| chunks.iter().map(|chunk| chunk.bytes.clone()).collect();
        self.chunks.iter().map(|chunks| ranges(&chunks[row_groups.clone()])).collect()
    }

    /// Opens every column at the start of the current row group.
    fn start_pass(&mut self) -> Result<()> {
        // The last pass's memory is released before the next one reserves its own.
        self.stats = self.stats();
        self.columns.clear();
        let row_groups = self.next_pass();
        let pass = Vec::from_iter(self.chunks.iter().map(|chunks| &chunks[row_groups.clone()]));
        let rows =
            |chunks: &&[ColumnChunk]| chunks.iter().map(|chunk| chunk.rows).fold(0, u64::saturating_add);
        self.rows_left_in_pass = pass.first().map_or(self.rows_left, rows) - self.row_in_group;
        assert!(
            (1..=self.rows_left).contains(&self.rows_left_in_pass),
            "a pass has some of the slice's rows"
        );

        // Read buffers are proportional to their columns' sizes, so that all columns read equally many rows ahead.
        let size = |chunks: &[ColumnChunk]| {
            chunks.iter().map(|chunk| chunk.bytes.end - chunk.bytes.start).sum::<u64>()
        };
        let total = pass.iter().map(|chunks| size(chunks)).sum::<u64>().max(1);
        let budget = &if needs_little_memory(&pass) && !self.file.is_remote() {
            self.budget.with_read_slab(total)
        } else {
            self.budget.clone()
        };
        let fields = self.wanted.fields();
        let shares =
            |(field, projected): (&FieldRef, &ProjectedField)| match field.data_type().primitive_width() {
                Some(_) => 0,
                // A leaf of a nested column also holds what it has decoded ahead.
                None if field.data_type().is_nested() => 2 * projected.leaves.len(),
                None => 1,
            };
        let variable_width: usize = fields.iter().zip(&self.fields).map(shares).sum();
        let max_batch_bytes = budget.batch / 2 / variable_width.max(1);
        let readers = pass.iter().map(|chunks| chunks.iter().map(|chunk| chunk.bytes.clone()));
        let file = self.file.stage_ranges(readers, budget)?;
        let mut all_chunks = self.chunks.iter();
        let mut open = |leaf: &ProjectedColumn, is_part: bool| {
            let shared = all_chunks.next().expect("chunks for each leaf").clone();
            let chunks = &shared[row_groups.clone()];
            let memory = (budget.read_ahead as f64 * size(chunks) as f64 / total as f64) as usize;
            let reader = file.range_reader(chunks.iter().map(|chunk| chunk.bytes.clone()), memory, budget)?;
            let own = if is_part { chunks.to_vec() } else { Vec::new() };
            let as_rows = move |at: usize| ColumnChunk { rows: shared[at].values, ..shared[at].clone() };
            let chunks = row_groups.clone().map(as_rows);
            ColumnReader::new(leaf, chunks, self.always_compressed, reader, max_batch_bytes, budget)
                .map(|it| (it, own))
        };
        let mut open_field = |ProjectedField { shape, leaves }: &ProjectedField, field: &FieldRef| {
            Ok(match shape {
                Shape::Missing => None,
                Shape::Leaf(_) => Some(FieldReader::Flat(open(&leaves[0], false)?.0.into())),
                Shape::Group { .. } => {
                    let buffer = |leaf| {
                        let (reader, chunks) = open(leaf, true)?;
                        Ok(LeafBuffer::new(leaf, reader, chunks, max_batch_bytes, budget))
                    };
                    let leaves = leaves.iter().map(buffer).collect::<Result<_>>()?;
                    Some(FieldReader::Nested(NestedReader::new(
                        shape.clone(),
                        field.data_type().clone(),
                        leaves,
                    )))
                }
            })
        };
        let columns = self.fields.iter().zip(fields).map(|(projected, field)| {
            open_field(projected, field).map_err(|error: ScanError| error.in_column(field.name()))
        });
        self.columns = columns.collect::<Result<_>>()?;
        Ok(())
    }

    fn next_batch(&mut self, filter: Option<RowFilter>) -> Result<ScanOutput<DecodedColumns>> {
        if self.rows_left_in_pass == 0 {
            self.start_pass()?;
            self.columns.iter_mut().flatten().for_each(|column| column.skip(self.row_in_group));
        }
        let mut rows = self.rows_left_in_pass.min(self.batch_rows as u64) as usize;
        let mut arrays = vec![None; self.columns.len()];
        // A batch stays within its row group only if at least one column's pages limit it.
        let reads_pages = |filter: &RowFilter| {
            self.columns.iter().zip(filter.reads).any(|(column, &reads)| reads && column.is_some())
        };
        if let Some(filter) = filter.filter(reads_pages) {
            rows = self.decode(rows, |column| filter.reads[column], &mut arrays)?;
            let read = Vec::from_iter(arrays.iter().map(|array| Some(array.as_ref()?.slice(0, rows))));
            if !(filter.may_keep_any)(rows, &read) {
                self.finish_batch(rows, arrays);
                return Ok(ScanOutput::Skipped(rows));
            }
        }
        let missing = Vec::from_iter(arrays.iter().map(Option::is_none));
        rows = self.decode(rows, |column| missing[column], &mut arrays)?;
        Ok(ScanOutput::Rows(DecodedColumns { rows, arrays: self.finish_batch(rows, arrays) }))
    }

    /// Decodes from one page of each chosen column, and returns how many rows all of them then have: at
    /// least one, and at most `rows`.
    fn decode(
        &mut self,
        mut rows: usize,
        is_chosen: impl Fn(usize) -> bool,
        arrays: &mut [Option<ArrayRef>],
    ) -> Result<usize> {
        let fields = self.wanted.fields();
        let chosen = || (0..fields.len()).filter(|&at| is_chosen(at));
        for at in chosen() {
            let Some(column) = &mut self.columns[at] else { continue };
            rows = rows.min(column.available_rows().map_err(|error| error.in_column(fields[at].name()))?);
        }
        for at in chosen() {
            let array = match &mut self.columns[at] {
                Some(column) => column.read(rows).map_err(|error| error.in_column(fields[at].name()))?,
                None => new_null_array(fields[at].data_type(), rows),
            };
            rows = rows.min(array.len());
            arrays[at] = Some(array);
        }
        Ok(rows)
    }

    /// Positions every column just after these rows, and returns the decoded arrays, truncated to them.
    fn finish_batch(&mut self, rows: usize, mut arrays: Vec<Option<ArrayRef>>) -> Vec<ArrayRef> {
        for (column, array) in self.columns.iter_mut().zip(&mut arrays) {
            match (column, array) {
                (Some(column), Some(array)) => column.push_back_excess(array, rows),
                (Some(column), None) => column.skip(rows as u64),
                (None, Some(array)) => *array = array.slice(0, rows),
                (None, None) => {}
            }
        }
        self.advance(rows as u64);
        arrays.into_iter().flatten().collect()
    }

    fn advance(&mut self, rows: u64) {
        self.rows_left -= rows;
        self.rows_left_in_pass -= rows;
        let Some(chunks) = self.chunks.first() else { return };
        self.row_in_group += rows;
        assert!(self.row_in_group <= chunks[self.row_group].rows, "a batch stays within a row group");
        if self.row_in_group == chunks[self.row_group].rows {
            self.row_group += 1;
            self.row_in_group = 0;
        }
    }
}

/// A footer that gives two row groups the same bytes would count their rows twice.
fn check_disjoint(chunks: &[ColumnChunk]) -> Result<()> {
    let mut ranges = Vec::from_iter(chunks.iter().map(|chunk| &chunk.bytes));
    ranges.sort_by_key(|range| range.start);
    if ranges.windows(2).any(|pair| pair[0].end > pair[1].start) {
        return Err(corrupt("two column chunks overlap"));
    }
    Ok(())
}

/// Whether these columns stream through small windows and small dictionaries.
fn needs_little_memory(columns: &[&[ColumnChunk]]) -> bool {
    const SMALL_DICTIONARIES: u64 = 1 << 20;
    /// The windows of more columns than this need the memory that reading further ahead would take.
    const MAX_COLUMNS: usize = 48;
    let largest = |chunks: &&[ColumnChunk]| chunks.iter().map(|chunk| chunk.dictionary_size).max();
    columns.len() <= MAX_COLUMNS
        && columns
            .iter()
            .copied()
            .flatten()
            .all(|chunk| matches!(chunk.codec, Codec::Uncompressed | Codec::Snappy))
        && columns.iter().filter_map(largest).sum::<u64>() <= SMALL_DICTIONARIES
}

impl SliceReader for ParquetSlice {
    fn next(&mut self, filter: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>> {
        if self.rows_left == 0 {
            return Ok(None);
        }
        loop {
            let error = match self.next_batch(filter) {
                Ok(batch) => return Ok(Some(batch)),
                Err(error) => error,
            };
            let refused = error.bytes_refused_for(WINDOW_MEMORY).or(error.bytes_refused_for(VALUE_MEMORY));
            self.budget = refused.and_then(|bytes| self.budget.with_headroom_for(bytes)).ok_or(error)?;
            self.rows_left_in_pass = 0;
        }
    }

    fn stats(&self) -> ScanStats {
        let in_pass = self.columns.iter().flatten().map(FieldReader::largest_dictionaries).sum();
        ScanStats { dictionary_bytes: self.stats.dictionary_bytes.max(in_pass), ..self.stats }
    }
}
