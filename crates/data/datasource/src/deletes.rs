//! Removes the rows that a lake table has deleted without rewriting their file (merge-on-read).
//!
//! The client resolves Delta's deletion vectors and Iceberg's position deletes to one Roaring bitmap of row positions
//! for each file, so a worker knows neither format. Iceberg's equality deletes depend on the rows' values, so a worker
//! loads their keys into a hash set. Keys that outgrow it are turned into positions, by a sort on disk together with the rows' keys.

use std::collections::{HashSet, VecDeque};
use std::ops::{ControlFlow, Range};

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, BooleanBufferBuilder};
use arrow::compute::{FilterBuilder, cast};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tidewater_fileio::{
    DecodedColumns, FileOpener, OpenFile, ReadPool, Result, RowFilter, ScanError, ScanMemory, ScanOutput,
    ScanStats, SliceReader, corrupt,
};
use tidewater_memory::MemoryReservation;
use tidewater_parquet::ParquetSlice;
use tidewater_sort::ExternalSorter;
use tidewater_types::format;
use tidewater_types::{InputFile, PartitionColumns, ReadOptions};

use crate::partition_columns;
use crate::schema::decode_schema;

/// The keys of equality deletes get a scan's memory divided by this. The rest is for reading files.
const MEMORY_SHARES: usize = 4;

/// The decoded form of [`InputFile::deletes`].
#[derive(Default, Serialize, Deserialize)]
pub struct RowDeletes {
    /// A `RoaringTreemap` in its portable format, or nothing.
    positions: Vec<u8>,
    equality: Vec<EqualityDeletes>,
}

/// Parquet files of keys. A row that equals one of them, with NULL equal to NULL, is deleted.
#[derive(Serialize, Deserialize)]
pub struct EqualityDeletes {
    /// The key's columns, as [`crate::encode_schema`] encodes them.
    pub key_schema: Bytes,
    pub files: Vec<InputFile>,
}

impl RowDeletes {
    pub fn encode(mut positions: RoaringTreemap, equality: Vec<EqualityDeletes>) -> Bytes {
        let mut deletes = Self { positions: Vec::new(), equality };
        if !positions.is_empty() {
            positions.optimize();
            positions.serialize_into(&mut deletes.positions).expect("a vector can be written to");
        } else if deletes.equality.is_empty() {
            return Bytes::new();
        }
        format::encode_oldest(&deletes).into_boxed_slice().into()
    }

    /// Returns how many of a file's rows are deleted, unless only reading the file would tell.
    pub fn count(file: &InputFile) -> Option<u64> {
        if file.deletes.is_empty() {
            return Some(0);
        }
        let deletes = format::decode::<Self>(&file.deletes).ok().filter(|it| it.equality.is_empty())?;
        Some(RoaringTreemap::deserialize_from(&deletes.positions[..]).ok()?.len())
    }
}

/// What is deleted from one file, ready to be applied.
pub(crate) struct DeleteFilter {
    positions: RoaringTreemap,
    key_sets: Vec<KeySet>,
    _reserved: MemoryReservation,
}

impl DeleteFilter {
    /// Returns `None` if the file has no deletes. The filter is right only for the slice with these `bytes`.
    pub fn load(
        file: &InputFile,
        bytes: &Range<u64>,
        partitions: &PartitionColumns,
        options: &ReadOptions,
        open: &dyn FileOpener,
        budget: &ScanMemory,
    ) -> Result<Option<Self>> {
        if file.deletes.is_empty() {
            return Ok(None);
        }
        let reserve = |bytes: usize| budget.reserve(2 * bytes, "a bitmap of deleted rows");
        let mut reserved = reserve(file.deletes.len())?;
        let RowDeletes { positions, equality } = format::decode(&file.deletes).map_err(invalid)?;
        let mut positions = match positions.is_empty() {
            true => RoaringTreemap::new(),
            false => RoaringTreemap::deserialize_from(&positions[..]).map_err(invalid)?,
        };
        let source = Source { options, open, budget };
        let mut key_sets = Vec::new();
        for deletes in &equality {
            let mut set = KeySet::new(deletes, file, partitions)?;
            let memory = budget.total() / MEMORY_SHARES / equality.len();
            if set.load(deletes, memory, &source)?.is_continue() {
                key_sets.push(set);
            } else if budget.reads_to_end {
                set.add_positions(deletes, file, bytes, memory, &source, &mut positions)?;
                drop(reserved);
                reserved = reserve(positions.serialized_size())?;
            } else {
                return Err(budget.too_large(memory, KeySet::WHAT));
            }
        }
        Ok(Some(Self { positions, key_sets, _reserved: reserved }))
    }

    /// Returns the columns that the file must be read with: the wanted ones, and then the keys that they lack, other
    /// than partition columns.
    pub fn columns_to_read(&self, wanted: &SchemaRef) -> SchemaRef {
        let mut fields = wanted.fields().to_vec();
        for key in self.key_sets.iter().flat_map(KeySet::columns_in_file) {
            if !fields.iter().any(|field| field.name() == key.name()) {
                fields.push(key.clone());
            }
        }
        Schema::new(fields).into()
    }

    /// Wraps a slice that reads [`Self::columns_to_read`]. The result returns the first `wanted` of them.
    pub fn apply(self, mut slice: ParquetSlice, columns: SchemaRef, wanted: usize) -> impl SliceReader {
        let row_ranges = std::mem::take(&mut slice.row_ranges).into();
        LiveRows { slice, columns, wanted, row_ranges, deletes: self }
    }
}

fn invalid(error: impl ToString) -> ScanError {
    corrupt(format!("its deleted rows cannot be applied: {}", error.to_string()))
}

/// How a scan reads files.
struct Source<'a> {
    options: &'a ReadOptions,
    open: &'a dyn FileOpener,
    budget: &'a ScanMemory,
}

impl Source<'_> {
    fn read(&self, file: &InputFile, bytes: &Range<u64>, columns: &SchemaRef) -> Result<ParquetSlice> {
        let file = OpenFile::new(file, self.open, &ReadPool::default())?;
        // The keys need the room, so this reads only as far ahead as a sample does.
        let mut budget = self.budget.clone();
        budget.reads_to_end = false;
        ParquetSlice::open(file, bytes, columns, self.options, None, &budget)
    }
}

/// The keys of some equality deletes, in Arrow's row format.
struct KeySet {
    schema: SchemaRef,
    /// For each column of the key, the data file's partition value. An imported file does not hold that column itself.
    partition_values: Vec<Option<ArrayRef>>,
    converter: RowConverter,
    keys: HashSet<Box<[u8]>>,
    reserved: Vec<MemoryReservation>,
}

impl KeySet {
    /// What a key takes beyond its bytes: its allocation, and its entries while the table doubles.
    const BYTES_PER_KEY: usize = 80;
    const WHAT: &str = "a set of equality deletes";

    fn new(deletes: &EqualityDeletes, file: &InputFile, partitions: &PartitionColumns) -> Result<Self> {
        let schema = decode_schema(&deletes.key_schema).map_err(invalid)?;
        let fields = schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
        let converter = RowConverter::new(fields.collect()).map_err(invalid)?;
        let texts = partition_columns::texts(file, &schema, partitions)?;
        let partition_values = partition_columns::parse(&texts, &schema)?;
        Ok(Self { schema, partition_values, converter, keys: HashSet::new(), reserved: Vec::new() })
    }

    /// Breaks off, and leaves the set empty, if it would outgrow `max_bytes`.
    fn load(
        &mut self,
        deletes: &EqualityDeletes,
        max_bytes: usize,
        source: &Source,
    ) -> Result<ControlFlow<()>> {
        let (mut keys, mut reserved, mut held_bytes) = (HashSet::new(), Vec::new(), 0);
        let flow = self.visit_keys(deletes, source, |rows| {
            let bytes: usize = rows.iter().map(|row| row.data().len() + Self::BYTES_PER_KEY).sum();
            held_bytes += bytes;
            if held_bytes > max_bytes && !keys.is_empty() {
                return Ok(ControlFlow::Break(()));
            }
            reserved.push(source.budget.reserve(bytes, Self::WHAT)?);
            keys.extend(rows.iter().map(|row| row.data().into()));
            Ok(ControlFlow::Continue(()))
        })?;
        if flow.is_continue() {
            (self.keys, self.reserved) = (keys, reserved);
        }
        Ok(flow)
    }

    fn visit_keys(
        &self,
        deletes: &EqualityDeletes,
        source: &Source,
        mut visit: impl FnMut(Rows) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        for file in &deletes.files {
            // A sample must be able to recognize the limit on memory.
            let locate = |error: ScanError| {
                if error.is_too_large() { error } else { error.in_file(&file.name()).into() }
            };
            let mut slice = source.read(file, &(0..file.size.0), &self.schema).map_err(locate)?;
            while let Some(batch) = slice.next(None).map_err(locate)? {
                if visit(self.encode(batch.unfiltered().arrays.iter()).map_err(locate)?)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn columns_in_file(&self) -> impl Iterator<Item = &FieldRef> {
        self.schema.fields().iter().zip(&self.partition_values).filter(|it| it.1.is_none()).map(|it| it.0)
    }

    /// Adds the positions of a slice's deleted rows. A row's key is sorted with its position, and so follows an equal
    /// key of a delete, which has none.
    fn add_positions(
        &self,
        deletes: &EqualityDeletes,
        file: &InputFile,
        bytes: &Range<u64>,
        memory: usize,
        source: &Source,
        positions: &mut RoaringTreemap,
    ) -> Result<()> {
        let _reserved = source.budget.reserve(memory, Self::WHAT)?;
        let mut sorter = ExternalSorter::new(None, memory, &source.budget.spill_dir, || {});
        _ = self.visit_keys(deletes, source, |keys| {
            let nothing = BinaryArray::from_iter_values(keys.iter().map(|_| []));
            sorter.push(&keys.try_into_binary().map_err(invalid)?, &nothing)?;
            Ok(ControlFlow::Continue(()))
        })?;
        let columns = Schema::new(Vec::from_iter(self.columns_in_file().cloned())).into();
        let mut slice = source.read(file, bytes, &columns)?;
        let mut unread = std::mem::take(&mut slice.row_ranges).into_iter().flatten();
        while let Some(batch) = slice.next(None)? {
            let batch = batch.unfiltered();
            let keys = self.keys_of(&columns, &batch)?.try_into_binary().map_err(invalid)?;
            let places = Vec::from_iter(unread.by_ref().take(batch.rows).map(u64::to_be_bytes));
            sorter.push(&keys, &BinaryArray::from_iter_values(places))?;
        }
        drop(slice);
        let mut deleted_key = None;
        for batch in sorter.finish()? {
            let (keys, payloads) = batch?;
            for (key, payload) in keys.iter().flatten().zip(payloads.iter().flatten()) {
                match payload.try_into().map(u64::from_be_bytes) {
                    Ok(position) if deleted_key.as_deref() == Some(key) => _ = positions.insert(position),
                    Ok(_) => {}
                    Err(_) => deleted_key = Some(key.to_vec()),
                }
            }
        }
        Ok(())
    }

    /// The rows of a batch that the set deletes.
    fn matches(&self, columns: &Schema, batch: &DecodedColumns) -> Result<Vec<usize>> {
        let keys = self.keys_of(columns, batch)?;
        Ok((0..batch.rows).filter(|&row| self.keys.contains(keys.row(row).data())).collect())
    }

    /// `columns` are the batch's, and include [`Self::columns_in_file`].
    fn keys_of(&self, columns: &Schema, batch: &DecodedColumns) -> Result<Rows> {
        let key = self.schema.fields().iter().zip(&self.partition_values).map(|(field, value)| match value {
            Some(value) => partition_columns::repeat(value, batch.rows),
            None => batch.arrays[columns.index_of(field.name()).expect("every other key is read")].clone(),
        });
        self.encode(Vec::from_iter(key).iter())
    }

    fn encode<'a>(&self, arrays: impl Iterator<Item = &'a ArrayRef>) -> Result<Rows> {
        let logical = arrays.zip(self.schema.fields()).map(|(array, field)| cast(array, field.data_type()));
        let logical = logical.collect::<Result<Vec<_>, _>>().map_err(invalid)?;
        self.converter.convert_columns(&logical).map_err(invalid)
    }
}

/// A slice without its deleted rows.
struct LiveRows {
    slice: ParquetSlice,
    columns: SchemaRef,
    wanted: usize,
    /// The positions in the file of the rows that the slice has yet to return.
    row_ranges: VecDeque<Range<u64>>,
    deletes: DeleteFilter,
}

impl LiveRows {
    /// Returns, for each of the slice's next rows, whether its position is not deleted.
    fn next_positions(&mut self, rows: usize) -> BooleanBufferBuilder {
        let mut is_live = BooleanBufferBuilder::new(rows);
        while is_live.len() < rows {
            let range = self.row_ranges.front_mut().expect("a position for each row");
            let first_row = is_live.len();
            let start = range.start;
            range.start = range.end.min(start + (rows - first_row) as u64);
            is_live.append_n((range.start - start) as usize, true);
            let mut deleted = self.deletes.positions.iter();
            deleted.advance_to(start);
            for position in deleted.take_while(|&position| position < range.start) {
                is_live.set_bit(first_row + (position - start) as usize, false);
            }
            self.row_ranges.pop_front_if(|range| range.is_empty());
        }
        is_live
    }

    fn remove_deleted(&mut self, batch: DecodedColumns) -> Result<DecodedColumns> {
        let mut is_live = self.next_positions(batch.rows);
        for set in &self.deletes.key_sets {
            set.matches(&self.columns, &batch)?.into_iter().for_each(|row| is_live.set_bit(row, false));
        }
        let filter = FilterBuilder::new(&BooleanArray::new(is_live.finish(), None)).optimize().build();
        let arrays = batch.arrays[..self.wanted].iter().map(|array| filter.filter(array));
        Ok(DecodedColumns {
            rows: filter.count(),
            arrays: arrays.collect::<Result<_, _>>().map_err(invalid)?,
        })
    }
}

impl SliceReader for LiveRows {
    fn next(&mut self, filter: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>> {
        // Without the keys of the rows that a filter skips, their live rows could not be counted.
        let filter = filter.filter(|_| self.deletes.key_sets.is_empty());
        Ok(match self.slice.next(filter)? {
            Some(ScanOutput::Rows(columns)) => Some(match self.remove_deleted(columns)? {
                DecodedColumns { rows: 0, .. } => ScanOutput::Skipped(0),
                live => ScanOutput::Rows(live),
            }),
            Some(ScanOutput::Skipped(rows)) => {
                Some(ScanOutput::Skipped(self.next_positions(rows).finish().count_set_bits()))
            }
            None => None,
        })
    }

    fn stats(&self) -> ScanStats {
        self.slice.stats()
    }
}
