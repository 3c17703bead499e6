//! Encodes evaluated input rows as column vectors, from which the map puts together the records of each kind.

use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Field, Int32Type};
use tidewater_types::{ByteCount, Failure};

use crate::common_groups::RARE;
use crate::key::DictionaryRemap;
use crate::neighbours::Runs;
use crate::ordinal::{self, StorageClass};
use crate::sum::Sum;
use crate::{BATCH_BYTES, ColumnVector, ColumnarBatch, Grouping};

/// Turns evaluated input rows into vectors.
pub struct InputEncoder<'a> {
    grouping: &'a Grouping,
    remaps: Vec<DictionaryRemap>,
    /// One for each argument and derived column. They are used for the minimum and the maximum of strings.
    argument_remaps: Vec<DictionaryRemap>,
    max_value_bytes: usize,
    /// For each key and argument, its last dictionary of strings, and whether all of those are short enough.
    checked: Vec<Option<(Weak<dyn Array>, bool)>>,
}

/// Input rows as vectors, from which the records of any kind are put together without copying.
pub struct EncodedInput<'a> {
    grouping: &'a Grouping,
    rows: usize,
    keys: Vec<ColumnVector>,
    measures: Vec<ColumnVector>,
    /// For each DISTINCT column, its vectors and its NULLs.
    values: Vec<(Vec<ColumnVector>, Option<NullBuffer>)>,
}

impl<'a> InputEncoder<'a> {
    /// The encoder rejects any value that could give a record more than `record_bytes` of strings.
    pub fn new(grouping: &'a Grouping, record_bytes: usize) -> Self {
        let is_string = |field: &&Field| ordinal::class(field.data_type()) == StorageClass::Bytes;
        let codecs =
            grouping.key_codecs().iter().chain(grouping.columns().iter().map(|column| &column.codec));
        let strings = codecs.clone().map(|codec| &codec.field).filter(is_string).count()
            + grouping.states().ops.iter().filter(|op| op.holds_strings()).count();
        let remaps = codecs.map(|_| DictionaryRemap::default()).collect();
        let argument_remaps = grouping.states().fields().map(|_| DictionaryRemap::default()).collect();
        Self {
            grouping,
            remaps,
            argument_remaps,
            checked: Vec::new(),
            max_value_bytes: record_bytes / strings.max(1),
        }
    }

    /// How many of these rows to encode at a time. This allows for every state vector being used, although most stay zero.
    pub fn step_rows(&self, arguments: &[ArrayRef]) -> usize {
        let states = self.grouping.states();
        let by_strings = 4 * BATCH_BYTES / states.derived_row_bytes(arguments).max(1);
        (8 * BATCH_BYTES / (8 * states.ops.len())).max(16).min(by_strings.max(1))
    }

    pub fn encode(
        &mut self,
        rows: usize,
        keys: &[ArrayRef],
        arguments: &[ArrayRef],
    ) -> Result<EncodedInput<'a>, Failure> {
        let grouping = self.grouping;
        let arguments = &grouping.states().with_derived(arguments, self.max_value_bytes)?;
        let fields = grouping.key_codecs().iter().map(|codec| &codec.field).chain(grouping.states().fields());
        for (at, (field, array)) in fields.zip(keys.iter().chain(arguments)).enumerate() {
            if !self.has_short_dictionary(at, array) {
                self.check_lengths(field, array)?;
            }
        }
        let mut encoded =
            EncodedInput { grouping, rows, keys: Vec::new(), measures: Vec::new(), values: Vec::new() };
        for ((codec, array), remap) in grouping.key_codecs().iter().zip(keys).zip(&mut self.remaps) {
            codec.encode(array, remap, &mut encoded.keys)?;
        }
        grouping.states().encode(arguments, &mut self.argument_remaps, &mut encoded.measures)?;
        self.add_values(encoded, arguments)
    }

    /// Encodes only the DISTINCT values, which are enough to route the rows. Every key is zero, and there is no measure.
    pub fn encode_values(
        &mut self,
        rows: usize,
        arguments: &[ArrayRef],
    ) -> Result<EncodedInput<'a>, Failure> {
        let grouping = self.grouping;
        let keys = vec![ColumnVector::ZERO; grouping.key_vectors()];
        let encoded = EncodedInput { grouping, rows, keys, measures: Vec::new(), values: Vec::new() };
        self.add_values(encoded, &grouping.states().with_derived(arguments, self.max_value_bytes)?)
    }

    fn add_values(
        &mut self,
        mut encoded: EncodedInput<'a>,
        arguments: &[ArrayRef],
    ) -> Result<EncodedInput<'a>, Failure> {
        let grouping = self.grouping;
        for (column, remap) in grouping.columns().iter().zip(&mut self.remaps[grouping.key_codecs().len()..])
        {
            let (field, array, mut vectors) = (&column.codec.field, &arguments[column.argument], Vec::new());
            column.codec.encode(array, remap, &mut vectors)?;
            if column.has_sum() {
                Sum::of(field.data_type()).encode_canonical(field, array, &mut vectors)?;
            }
            encoded.values.push((vectors, ordinal::nulls(array)));
        }
        Ok(encoded)
    }

    /// Many consecutive batches share a dictionary, so it is checked once for all of them.
    fn has_short_dictionary(&mut self, column: usize, array: &dyn Array) -> bool {
        let values = array.as_any_dictionary_opt().map(|array| array.values());
        let Some(values) = values.filter(|it| matches!(it.data_type(), DataType::Utf8 | DataType::Binary))
        else {
            return false;
        };
        self.checked.resize(self.checked.len().max(column + 1), None);
        let dictionary = Arc::downgrade(values);
        self.checked[column].take_if(|(last, _)| !last.ptr_eq(&dictionary));
        let is_short =
            || ordinal::strings(values).offsets().lengths().fold(0, usize::max) <= self.max_value_bytes;
        self.checked[column].get_or_insert_with(|| (dictionary, is_short())).1
    }

    fn check_lengths(&self, field: &Field, array: &dyn Array) -> Result<(), Failure> {
        let values = array.as_any_dictionary_opt().map_or(array, |array| array.values());
        if values.data_type().is_nested() {
            // Packing makes no value this many times as large.
            const MAX_GROWTH: usize = 64;
            let longest = tidewater_nested::row_offsets(values).lengths().fold(0, usize::max);
            if longest <= self.max_value_bytes / MAX_GROWTH {
                return Ok(());
            }
        } else if !matches!(values.data_type(), DataType::Utf8 | DataType::Binary)
            || ordinal::strings(values).values().len() <= self.max_value_bytes
        {
            return Ok(());
        }
        let strings = ordinal::strings(values);
        let length = |at: usize| strings.value_length(at) as usize;
        let longest = match array.as_dictionary_opt::<Int32Type>() {
            Some(array) => array.keys().iter().flatten().map(|key| length(key as usize)).max(),
            None => ordinal::strings(array).iter().flatten().map(<[u8]>::len).max(),
        };
        let longest = longest.unwrap_or(0);
        if longest <= self.max_value_bytes {
            return Ok(());
        }
        Err(Failure::data(format!(
            "a value of {} in {} is too large for the memory cap, which leaves room for {}: give the workers more memory",
            ByteCount(longest as u64),
            field.name(),
            ByteCount(self.max_value_bytes as u64),
        )))
    }
}

impl EncodedInput<'_> {
    /// Makes one row of each run of rows with equal keys and DISTINCT values, unless that would gain too little.
    pub fn merge_neighbours(&self) -> Option<Self> {
        let compared = Vec::from_iter(self.keys.iter().chain(self.values.iter().flat_map(|it| &it.0)));
        // A table with one group already reduces its records in registers.
        if compared.is_empty() {
            return None;
        }
        let runs = Runs::find(&compared, self.rows)?;
        let firsts = &runs.first_rows[..];
        let take = |vectors: &[ColumnVector]| vectors.iter().map(|vector| vector.take(firsts)).collect();
        let take_nulls =
            |nulls: &NullBuffer| firsts.iter().map(|&row| nulls.is_valid(row as usize)).collect();
        Some(Self {
            grouping: self.grouping,
            rows: firsts.len(),
            measures: runs.merge(self.grouping.ops(), &self.measures)?,
            keys: take(&self.keys),
            values: self
                .values
                .iter()
                .map(|(value, nulls)| (take(value), nulls.as_ref().map(take_nulls)))
                .collect(),
        })
    }

    /// The vectors of every key.
    pub fn keys(&self) -> ColumnarBatch {
        ColumnarBatch { rows: self.rows, vectors: self.keys.clone() }
    }

    /// The vectors of one key.
    pub fn key(&self, key: usize) -> ColumnarBatch {
        ColumnarBatch { rows: self.rows, vectors: self.keys[self.grouping.vectors_of_key(key)].to_vec() }
    }

    /// The rows' measures, as one set's [`RecordKind::Partials`](crate::RecordKind::Partials).
    pub fn partials(&self, set: usize) -> ColumnarBatch {
        self.grouping.partials(set, self.grouping.key_of(set, &self.keys), &self.measures, self.rows)
    }

    /// The rows as [`RecordKind::Rows`](crate::RecordKind::Rows), with or without their measures.
    pub fn rows(&self, column: usize, with_measures: bool) -> ColumnarBatch {
        let measures = if with_measures { &self.measures[..] } else { &[] };
        let mut vectors = [&self.keys[..], &self.values[column].0, measures].concat();
        let singles = self.grouping.singles();
        // Merged neighbours count their rows.
        if singles.can_pack(measures.len()) && matches!(measures[0], ColumnVector::Constant(1)) {
            singles.pack(&mut vectors[self.grouping.first_measure(column)..], self.rows);
        }
        ColumnarBatch { rows: self.rows, vectors }
    }

    /// The rows as bare [`RecordKind::Rows`](crate::RecordKind::Rows).
    pub fn bare_rows(&self, column: usize) -> ColumnarBatch {
        let mut rows = self.rows(column, false);
        rows.vectors.push(self.measures[0].clone());
        rows
    }

    /// For each row, whether it is in a group that is not common.
    pub fn are_rare(&self) -> Vec<bool> {
        let Some(common) = self.grouping.common_groups() else { return vec![true; self.rows] };
        let mut positions = Vec::new();
        (0..self.grouping.sets()).for_each(|set| common.locate(set, &self.keys, self.rows, &mut positions));
        (0..self.rows).map(|row| positions[row..].iter().step_by(self.rows).any(|&at| at == RARE)).collect()
    }

    pub fn count(&self) -> usize {
        self.rows
    }

    pub(crate) fn key_vectors(&self) -> &[ColumnVector] {
        &self.keys
    }

    pub fn measures(&self) -> &[ColumnVector] {
        &self.measures
    }

    /// The rows in which a DISTINCT column is NULL. Those rows are not counted.
    pub fn nulls(&self, column: usize) -> Option<&NullBuffer> {
        self.values[column].1.as_ref()
    }
}
