//! The hash table of a broadcast join: one dimension's rows, indexed by key.
//!
//! A single key of up to 64 bits is stored in its hash table entry, so a lookup misses the cache only once. Any other
//! key is compared as bytes, in Arrow's row format. The rows that share a key form a linked list. A row with a NULL in
//! its key matches nothing, so it is not stored.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, new_empty_array};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, concat, filter_record_batch};
use arrow::datatypes::{ArrowNativeType, DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use hashbrown::{DefaultHashBuilder, HashTable};
use tidewater_datasource::cast_to_schema;
use tidewater_expr::{Dimension, schema_of};
use tidewater_types::Failure;

use super::batch::RowSizes;

/// The end of a list of rows.
pub(super) const NO_ROW: u32 = u32::MAX;

pub struct JoinTable {
    index: KeyIndex,
    /// For each row, the next row with the same key.
    next: Vec<u32>,
    payload: Vec<ArrayRef>,
    row_sizes: RowSizes,
    has_null_key: bool,
}

/// Maps each distinct key to the first of its rows.
struct KeyIndex {
    types: Vec<DataType>,
    converter: RowConverter,
    hasher: DefaultHashBuilder,
    entries: HashTable<KeyEntry>,
    /// The distinct keys, back to back.
    key_bytes: Vec<u8>,
}

struct KeyEntry {
    /// The two halves of a key that is a word. For any other key, its start and its end in `key_bytes`.
    key: [u32; 2],
    first_row: u32,
}

/// The keys of a batch. A join without keys has the same word in every row.
enum EncodedKeys {
    Words(Vec<u64>),
    Bytes(Rows),
}

pub(super) struct JoinTableBuilder {
    table: JoinTable,
    schema: SchemaRef,
    is_key_set: bool,
    /// The pieces of each payload column so far, in order.
    pieces: Vec<Vec<ArrayRef>>,
}

impl JoinTable {
    /// Offsets into keys and strings have 31 bits, so a table must stay well below 2 GiB.
    pub const MAX_BYTES: usize = 3 << 29;

    pub fn rows(&self) -> usize {
        self.next.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let payload: usize = self.payload.iter().map(|column| column.get_buffer_memory_size()).sum();
        self.index.entries.allocation_size()
            + self.index.key_bytes.len()
            + size_of_val(&self.next[..])
            + payload
    }

    /// An upper bound on the size of a row's payload. It is zero for [`NO_ROW`].
    pub(super) fn payload_bytes(&self, row: u32) -> usize {
        if row == NO_ROW { 0 } else { self.row_sizes.bytes(row as usize) }
    }

    pub(super) fn has_unique_keys(&self) -> bool {
        self.index.entries.len() == self.rows()
    }

    pub(super) fn has_null_key(&self) -> bool {
        self.has_null_key
    }

    pub(super) fn payload(&self) -> &[ArrayRef] {
        &self.payload
    }

    pub(super) fn next_row(&self, row: u32) -> u32 {
        self.next[row as usize]
    }

    /// The first row for each of `count` keys, or [`NO_ROW`].
    pub(super) fn first_rows(&self, count: usize, keys: &[ArrayRef]) -> Result<Vec<u32>, Failure> {
        let KeyIndex { entries, hasher, key_bytes, .. } = &self.index;
        let first_row = |entry: Option<&KeyEntry>| entry.map_or(NO_ROW, |entry| entry.first_row);
        let mut rows: Vec<u32> = match self.index.encode(count, keys)? {
            EncodedKeys::Words(words) => words
                .into_iter()
                .map(|word| first_row(entries.find(hasher.hash_one(word), |entry| entry.word() == word)))
                .collect(),
            EncodedKeys::Bytes(keys) => keys
                .iter()
                .map(|key| key.data())
                .map(|key| {
                    first_row(entries.find(hasher.hash_one(key), |entry| entry.bytes(key_bytes) == key))
                })
                .collect(),
        };
        if let Some(nulls) = key_nulls(keys) {
            (!nulls.inner()).set_indices().for_each(|row| rows[row] = NO_ROW);
        }
        Ok(rows)
    }
}

impl KeyIndex {
    fn encode(&self, count: usize, keys: &[ArrayRef]) -> Result<EncodedKeys, Failure> {
        let logical = keys.iter().zip(&self.types).map(|(key, data_type)| cast(key, data_type));
        let logical = logical.collect::<Result<Vec<_>, _>>().map_err(join_failure)?;
        Ok(match &logical[..] {
            [] => EncodedKeys::Words(vec![0; count]),
            [key] if key.data_type().primitive_width() == Some(4) => EncodedKeys::Words(words::<u32>(key)),
            [key] if key.data_type().primitive_width() == Some(8) => EncodedKeys::Words(words::<u64>(key)),
            _ => EncodedKeys::Bytes(self.converter.convert_columns(&logical).map_err(join_failure)?),
        })
    }

    /// Returns the head of the list of rows for one of `keys`. It is [`NO_ROW`] for a new key.
    fn first_row_mut(&mut self, keys: &EncodedKeys, row: usize) -> &mut u32 {
        let Self { entries, hasher, key_bytes, .. } = self;
        let entry = match keys {
            EncodedKeys::Words(words) => {
                let word = words[row];
                let entry = entries.entry(
                    hasher.hash_one(word),
                    |it| it.word() == word,
                    |it| hasher.hash_one(it.word()),
                );
                entry.or_insert(KeyEntry { key: [word as u32, (word >> 32) as u32], first_row: NO_ROW })
            }
            EncodedKeys::Bytes(keys) => {
                let key = keys.row(row).data();
                let is_equal = |entry: &KeyEntry| entry.bytes(key_bytes) == key;
                let entry =
                    entries.entry(hasher.hash_one(key), is_equal, |it| hasher.hash_one(it.bytes(key_bytes)));
                entry.or_insert_with(|| {
                    let start = key_bytes.len() as u32;
                    key_bytes.extend_from_slice(key);
                    KeyEntry { key: [start, key_bytes.len() as u32], first_row: NO_ROW }
                })
            }
        };
        &mut entry.into_mut().first_row
    }
}

impl KeyEntry {
    fn word(&self) -> u64 {
        u64::from(self.key[0]) | u64::from(self.key[1]) << 32
    }

    fn bytes<'a>(&self, key_bytes: &'a [u8]) -> &'a [u8] {
        &key_bytes[self.key[0] as usize..self.key[1] as usize]
    }
}

/// The bits of an array whose values are as wide as `T`. The SQL front end has normalised any floats.
fn words<T: ArrowNativeType + Into<u64>>(array: &dyn Array) -> Vec<u64> {
    array.to_data().buffer::<T>(0)[..array.len()].iter().map(|&bits| bits.into()).collect()
}

/// Returns which rows have no NULL in any key, or `None` if that is true of all.
fn key_nulls(keys: &[ArrayRef]) -> Option<NullBuffer> {
    let nulls =
        keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
    nulls.filter(|nulls| nulls.null_count() > 0)
}

impl JoinTableBuilder {
    pub fn new(dimension: &Dimension) -> Result<Self, Failure> {
        let types: Vec<_> = dimension.keys.iter().map(|key| key.data_type.0.clone()).collect();
        let index = KeyIndex {
            converter: RowConverter::new(types.iter().cloned().map(SortField::new).collect())
                .map_err(join_failure)?,
            types,
            hasher: DefaultHashBuilder::default(),
            entries: HashTable::new(),
            key_bytes: Vec::new(),
        };
        Ok(Self {
            table: JoinTable {
                index,
                next: Vec::new(),
                payload: Vec::new(),
                row_sizes: RowSizes::default(),
                has_null_key: false,
            },
            schema: schema_of(dimension.keys.iter().chain(&dimension.payload)),
            is_key_set: dimension.is_key_set,
            pieces: dimension
                .payload
                .iter()
                .map(|column| vec![new_empty_array(&column.data_type.0)])
                .collect(),
        })
    }

    pub fn memory_bytes(&self) -> usize {
        let pieces = self.pieces.iter().flatten();
        self.table.memory_bytes() + pieces.map(|piece| piece.get_buffer_memory_size()).sum::<usize>()
    }

    /// Adds rows that have the dimension's keys, followed by its payload.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<(), Failure> {
        if self.memory_bytes() > JoinTable::MAX_BYTES {
            return Err(Failure::data("a dimension table is too large to join"));
        }
        let batch = self.without_null_keys(cast_to_schema(batch, &self.schema)?)?;
        let (keys, payload) = batch.columns().split_at(self.table.index.types.len());
        let JoinTable { index, next, .. } = &mut self.table;
        let encoded = index.encode(batch.num_rows(), keys)?;
        for row in 0..batch.num_rows() {
            let first_row = index.first_row_mut(&encoded, row);
            if !self.is_key_set || *first_row == NO_ROW {
                next.push(std::mem::replace(first_row, next.len() as u32));
            }
        }
        self.pieces.iter_mut().zip(payload).try_for_each(|(pieces, column)| append(pieces, column))
    }

    fn without_null_keys(&mut self, batch: RecordBatch) -> Result<RecordBatch, Failure> {
        let keys = &batch.columns()[..self.table.index.types.len()];
        let Some(nulls) = key_nulls(keys) else { return Ok(batch) };
        self.table.has_null_key = true;
        filter_record_batch(&batch, &BooleanArray::new(nulls.into_inner(), None)).map_err(join_failure)
    }

    pub fn finish(self) -> Result<JoinTable, Failure> {
        let mut table = self.table;
        table.index.key_bytes.shrink_to_fit();
        table.next.shrink_to_fit();
        table.payload =
            self.pieces.into_iter().map(|pieces| concatenate(&pieces)).collect::<Result<_, _>>()?;
        table.row_sizes = RowSizes::of(&table.payload);
        Ok(table)
    }
}

/// Adds a piece to a column, and joins the last pieces while they are of similar length. Many small pieces would
/// fragment the heap, whose holes count against the executor's memory limit.
fn append(pieces: &mut Vec<ArrayRef>, column: &ArrayRef) -> Result<(), Failure> {
    pieces.push(column.clone());
    while let [.., earlier, last] = &pieces[..]
        && earlier.len() <= last.len() * 2
    {
        let last_two = pieces.split_off(pieces.len() - 2);
        pieces.push(concatenate(&last_two)?);
    }
    Ok(())
}

fn concatenate(pieces: &[ArrayRef]) -> Result<ArrayRef, Failure> {
    concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>()).map_err(join_failure)
}

pub(super) fn join_failure(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot join rows: {error}"))
}
