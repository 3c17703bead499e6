//! The record kinds of a query, and the conversions between them.
//!
//! A record is a list of column vectors. [`Grouping`] knows which vectors hold the keys, the DISTINCT values and
//! the aggregate states in each kind, so it converts one kind to another by rearranging vectors, without copying
//! them.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Field, Int32Type};
use tidewater_types::{ByteCount, Failure};
use tidewater_vector::all_rows_where;

use crate::common_groups::{CommonGroups, RARE};
use crate::forms::split_by_form;
use crate::key::{DictionaryRemap, KeyCodec, KeyDictionary, KeyShape};
use crate::merge::MergeOp;
use crate::neighbours::Runs;
use crate::ordinal::{self, StorageClass};
use crate::state_layout::StateLayout;
use crate::sum::Sum;
use crate::sum::residuals::subtract_predictions;
use crate::table::TableSchema;
use crate::{AggregateExpr, BATCH_BYTES, ColumnVector, ColumnarBatch, RecordKindId};

/// What a record holds. `column` is an index into the query's DISTINCT columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// Partial aggregates of one grouping set, routed by their key.
    Partials { set: usize },
    /// One set's key and a DISTINCT value, routed by both. Equal pairs can be combined on the way, and even a
    /// single hot value spreads over the cluster. The cost is that each row makes one record for every set.
    Pairs { column: usize, set: usize },
    /// Input rows with the keys of all sets, and optionally their measures, routed by their DISTINCT value alone.
    ///
    /// If all of a row's groups are [common](CommonGroups), it travels *bare*: its only measure is its count of rows. Both forms
    /// have the same hash.
    Rows { column: usize, is_bare: bool },
}

#[derive(Debug)]
pub struct Grouping {
    keys: Vec<KeyCodec>,
    /// The index of each key's first vector, followed by the total number of key vectors.
    key_starts: Vec<usize>,
    sets: Vec<Vec<usize>>,
    aggregated_sets: usize,
    states: StateLayout,
    distinct: Vec<DistinctColumn>,
    schemas: Arc<[TableSchema]>,
    common: Option<CommonGroups>,
}

#[derive(Debug)]
struct DistinctColumn {
    argument: usize,
    codec: KeyCodec,
    /// The column's vectors in a group's state: the count, and then the limbs of the sum, if there is one.
    states: Range<usize>,
}

impl DistinctColumn {
    /// The column's vectors in a record: the value, followed by the limbs that it adds to a DISTINCT sum.
    fn vectors(&self) -> usize {
        self.codec.vectors() + self.states.len() - 1
    }
}

impl Grouping {
    /// `keys` and `arguments` each come with the dictionary that the plan holds for them. The sets after the first
    /// `aggregated_sets` only count their rows, and their other aggregates are NULL.
    pub fn new(
        keys: impl IntoIterator<Item = (Field, KeyDictionary)>,
        sets: &[Vec<usize>],
        aggregated_sets: usize,
        arguments: impl IntoIterator<Item = (Field, KeyDictionary)>,
        aggregates: &[AggregateExpr],
    ) -> Self {
        let keys: Vec<_> =
            keys.into_iter().map(|(field, dictionary)| KeyCodec::new(field, &dictionary)).collect();
        let key_starts =
            (0..=keys.len()).map(|end| keys[..end].iter().map(KeyCodec::vectors).sum()).collect();
        let (arguments, dictionaries): (Vec<_>, Vec<_>) = arguments.into_iter().unzip();
        let states = StateLayout::new(&arguments, &dictionaries, aggregates);
        let column = |(argument, states): (usize, _)| DistinctColumn {
            argument,
            codec: KeyCodec::new(arguments[argument].clone(), &dictionaries[argument]),
            states,
        };
        let distinct: Vec<_> = states.distinct_columns().map(column).collect();
        let set_vectors = || sets.iter().map(|set| set.iter().map(|&key| keys[key].vectors()).sum::<usize>());
        let ops = |set| if set < aggregated_sets { states.ops.clone() } else { states.ops[..1].into() };
        let partials = set_vectors().enumerate().map(|(set, keys)| TableSchema { keys, ops: ops(set) });
        let pairs = distinct
            .iter()
            .flat_map(|column| set_vectors().map(|keys| TableSchema::keys_only(keys + column.vectors())));
        let schemas = partials.chain(pairs).collect();
        Self {
            keys,
            key_starts,
            sets: sets.to_vec(),
            aggregated_sets,
            states,
            distinct,
            schemas,
            common: None,
        }
    }

    /// Makes this many of each key's smallest `codes` common. That has no effect if there would be too many common groups, or if
    /// the query has a percentile or a DISTINCT sum.
    pub fn with_common_codes(self, codes: &[u32]) -> Self {
        let only_counts = self.distinct.iter().all(|column| column.states.len() == 1);
        let is_suitable = only_counts && self.aggregated_sets == self.sets();
        Self {
            common: CommonGroups::new(codes, &self.key_starts, &self.sets).filter(|_| is_suitable),
            ..self
        }
    }

    pub fn common_groups(&self) -> Option<&CommonGroups> {
        self.common.as_ref()
    }

    /// For each key, how many codes its dictionary has.
    pub fn dictionary_codes(&self) -> Vec<u32> {
        self.keys.iter().map(|codec| codec.shape().small_codes as u32).collect()
    }

    pub fn sets(&self) -> usize {
        self.sets.len()
    }

    /// The sets that have more than a count of rows. Only these count DISTINCT values.
    pub fn aggregated_sets(&self) -> Range<usize> {
        0..self.aggregated_sets
    }

    pub fn distinct_columns(&self) -> usize {
        self.distinct.len()
    }

    /// A DISTINCT column's position among the query's arguments.
    pub fn distinct_argument(&self, column: usize) -> usize {
        self.distinct[column].argument
    }

    /// The number of kinds that an exchange carries.
    pub fn kinds(&self) -> usize {
        self.schemas.len() + self.distinct.len() * (1 + usize::from(self.common.is_some()))
    }

    pub fn id(&self, kind: RecordKind) -> RecordKindId {
        RecordKindId::at(match kind {
            RecordKind::Partials { set } => set,
            RecordKind::Pairs { column, set } => (column + 1) * self.sets() + set,
            RecordKind::Rows { column, is_bare } => {
                self.schemas.len() + column + usize::from(is_bare) * self.distinct.len()
            }
        })
    }

    pub fn kind(&self, id: RecordKindId) -> RecordKind {
        match (id.index() / self.sets(), id.index() % self.sets()) {
            _ if id.index() >= self.schemas.len() => {
                let at = id.index() - self.schemas.len();
                RecordKind::Rows { column: at % self.distinct.len(), is_bare: at >= self.distinct.len() }
            }
            (0, set) => RecordKind::Partials { set },
            (after, set) => RecordKind::Pairs { column: after - 1, set },
        }
    }

    /// The other form of a kind of rows, if they have two.
    pub fn other_form(&self, id: RecordKindId) -> Option<RecordKindId> {
        let (RecordKind::Rows { column, is_bare }, Some(_)) = (self.kind(id), &self.common) else {
            return None;
        };
        Some(self.id(RecordKind::Rows { column, is_bare: !is_bare }))
    }

    /// The schemas of the kinds that can be combined, which are numbered first.
    pub(crate) fn schemas(&self) -> Arc<[TableSchema]> {
        self.schemas.clone()
    }

    /// Returns the records in the form that is smallest in a run. A [`Combiner`](crate::Combiner) takes either form.
    pub fn compact<'a>(&self, id: RecordKindId, records: &'a ColumnarBatch) -> Cow<'a, ColumnarBatch> {
        match self.kind(id) {
            RecordKind::Partials { set } => subtract_predictions(&self.schemas[set], records),
            _ => Cow::Borrowed(records),
        }
    }

    /// Divides partials into parts that are smaller in a run, if it can.
    pub fn split_by_form(&self, id: RecordKindId, records: &ColumnarBatch) -> Option<Vec<ColumnarBatch>> {
        let RecordKind::Partials { set } = self.kind(id) else { return None };
        split_by_form(&self.schemas[set], records)
    }

    /// The vectors whose hash decides where a record goes.
    pub fn routing_vectors<'a>(&self, id: RecordKindId, records: &'a ColumnarBatch) -> &'a [ColumnVector] {
        match self.kind(id) {
            RecordKind::Rows { column, .. } => self.value_vectors(column, records),
            _ => &records.vectors[..self.schemas[id.index()].keys],
        }
    }

    /// The last key of a set that only counts rows is the value of a percentile. If a word of the set's partials sorts those
    /// values, this returns its position. The vectors before it are the group's key.
    pub fn ranked_word(&self, set: usize) -> Option<usize> {
        let value = &self.keys[*self.sets[set].last()?];
        (set >= self.aggregated_sets && value.keeps_order()).then(|| self.schemas[set].keys - value.vectors())
    }

    /// If there are very many grouping sets, maps each set's hashes into its own interval of the hash space.
    ///
    /// A reducer needs a table for every set that it receives, and thousands of tables do not fit. The intervals
    /// are spread evenly and overlap many times, so large sets and small ones still balance out.
    pub fn cluster_by_set(&self, id: RecordKindId, hashes: &mut [u64]) {
        const MAX_OVERLAPPING_SETS: usize = 64;
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let shift = (self.sets() / MAX_OVERLAPPING_SETS).max(1).ilog2();
        if shift > 0 && !matches!(self.kind(id), RecordKind::Rows { .. }) {
            let start = u64::from(id.0).wrapping_mul(GOLDEN_RATIO);
            hashes.iter_mut().for_each(|hash| *hash = start.wrapping_add(*hash >> shift));
        }
    }

    /// How the states of an aggregated set are merged.
    pub(crate) fn ops(&self) -> &[MergeOp] {
        &self.states.ops
    }

    /// How many of the states come before those of the DISTINCT columns.
    pub(crate) fn measure_vectors(&self) -> usize {
        self.distinct.first().map_or(self.ops().len(), |column| column.states.start)
    }

    pub(crate) fn key_vectors_of(&self, set: usize) -> usize {
        self.schemas[set].keys
    }

    pub(crate) fn key_shape(&self, set: usize) -> KeyShape {
        match self.sets[set][..] {
            [key] => self.keys[key].shape(),
            ref keys => KeyShape { small_codes: keys.is_empty().into(), has_other_words: false },
        }
    }

    // A record of `RecordKind::Rows` is: every key, the value, what it adds to a sum, and any measures.

    fn key_vectors(&self) -> usize {
        self.key_starts[self.keys.len()]
    }

    /// Which vectors of [`RecordKind::Rows`] hold the value.
    pub fn value_range(&self, column: usize) -> Range<usize> {
        self.key_vectors()..self.key_vectors() + self.distinct[column].codec.vectors()
    }

    pub(crate) fn value_vectors<'a>(&self, column: usize, rows: &'a ColumnarBatch) -> &'a [ColumnVector] {
        &rows.vectors[self.value_range(column)]
    }

    pub(crate) fn distinct_vectors(&self, column: usize) -> Range<usize> {
        self.distinct[column].states.clone()
    }

    pub(crate) fn key_of(&self, set: usize, keys: &[ColumnVector]) -> Vec<ColumnVector> {
        self.vectors_of_set(set).map(|at| keys[at].clone()).collect()
    }

    /// The positions of a set's key among the vectors of all keys.
    pub(crate) fn vectors_of_set(&self, set: usize) -> impl Iterator<Item = usize> {
        self.sets[set].iter().flat_map(|&key| self.key_starts[key]..self.key_starts[key + 1])
    }

    /// Builds a set's partials from a key and some measures. The remaining states are set to their identities.
    pub(crate) fn partials(
        &self,
        set: usize,
        mut key: Vec<ColumnVector>,
        measures: &[ColumnVector],
        rows: usize,
    ) -> ColumnarBatch {
        let ops = &self.schemas[set].ops;
        key.extend(measures.iter().take(ops.len()).cloned());
        key.extend(ops.iter().skip(measures.len()).map(|op| ColumnVector::Constant(op.identity())));
        ColumnarBatch { rows, vectors: key }
    }

    /// Makes each partial count its DISTINCT value once. `sum` is what the value adds to a DISTINCT sum.
    fn counting(&self, column: usize, mut partials: ColumnarBatch, sum: &[ColumnVector]) -> ColumnarBatch {
        let count = partials.vectors.len() - self.states.ops.len() + self.distinct[column].states.start;
        partials.vectors[count] = ColumnVector::Constant(1);
        partials.vectors[count + 1..][..sum.len()].clone_from_slice(sum);
        partials
    }

    /// Returns a group without rows if the set has no key, because SQL gives one result row even for an empty
    /// input.
    pub fn empty_group(&self, set: usize) -> Option<ColumnarBatch> {
        self.sets[set].is_empty().then(|| self.partials(set, Vec::new(), &[], 1))
    }

    pub(crate) fn carried_measures<'a>(&self, column: usize, rows: &'a ColumnarBatch) -> &'a [ColumnVector] {
        &rows.vectors[self.key_vectors() + self.distinct[column].vectors()..]
    }

    /// Converts what records of [`RecordKind::Rows`] still owe to one set to partials. A common group has had their measures at
    /// the map, so it gets nothing, unless its rows were [counted twice](CommonGroups::checked_set).
    pub fn measures_of(
        &self,
        column: usize,
        set: usize,
        rows: &ColumnarBatch,
    ) -> impl Iterator<Item = ColumnarBatch> + use<> {
        let partials = |measures| self.partials(set, self.key_of(set, &rows.vectors), measures, rows.rows);
        let owed = match (self.carried_measures(column, rows), &self.common) {
            ([], _) => [None, None],
            (measures, None) => [Some(partials(measures)), None],
            (measures, Some(common)) => {
                let mut positions = Vec::new();
                common.locate(set, &rows.vectors, rows.rows, &mut positions);
                let taken_back = (set == common.checked_set).then(|| {
                    let counts = [measures[0].words(rows.rows).iter().map(|count| -count).collect()];
                    let all = self.partials(set, self.key_of(set, &rows.vectors), &counts, rows.rows);
                    take_some(&all, &all_rows_where(&positions, |position| position != RARE))
                });
                let rare = all_rows_where(&positions, |position| position == RARE);
                [take_some(&partials(measures), &rare), taken_back.flatten()]
            }
        };
        owed.into_iter().flatten()
    }

    /// Converts records of [`RecordKind::Rows`] to one set's [`RecordKind::Pairs`], dropping their measures.
    pub fn pairs_of(&self, column: usize, set: usize, rows: &ColumnarBatch) -> ColumnarBatch {
        let mut vectors = self.key_of(set, &rows.vectors);
        vectors.extend_from_slice(&rows.vectors[self.key_vectors()..][..self.distinct[column].vectors()]);
        ColumnarBatch { rows: rows.rows, vectors }
    }

    /// Converts pairs that are known to be unique to partials that count each pair once.
    pub fn count_pairs(&self, column: usize, set: usize, pairs: &ColumnarBatch) -> ColumnarBatch {
        let (key, value) = pairs.vectors.split_at(self.schemas[set].keys);
        let partials = self.partials(set, key.to_vec(), &[], pairs.rows);
        self.counting(column, partials, &value[self.distinct[column].codec.vectors()..])
    }

    /// The states of records of [`RecordKind::Rows`], as if each were the first with its group and value.
    pub(crate) fn states_to_count(&self, column: usize, rows: &ColumnarBatch) -> Vec<ColumnVector> {
        let (value, measures) = rows.vectors[self.key_vectors()..].split_at(self.distinct[column].vectors());
        let identities = self.ops()[measures.len()..].iter().map(|op| ColumnVector::Constant(op.identity()));
        let states =
            ColumnarBatch { rows: rows.rows, vectors: measures.iter().cloned().chain(identities).collect() };
        self.counting(column, states, &value[self.distinct[column].codec.vectors()..]).vectors
    }

    /// How many input rows some partials stand for.
    pub fn rows_in(&self, set: usize, partials: &ColumnarBatch) -> u64 {
        self.row_counts(set, partials).iter().sum::<i64>() as u64
    }

    pub(crate) fn row_counts(&self, set: usize, partials: &ColumnarBatch) -> ScalarBuffer<i64> {
        partials.vectors[self.schemas[set].keys].words(partials.rows)
    }

    pub fn has_key(&self, set: usize) -> bool {
        !self.sets[set].is_empty()
    }

    pub(crate) fn keys_of(
        &self,
        set: usize,
        partials: &ColumnarBatch,
    ) -> impl Iterator<Item = (&Field, ArrayRef)> {
        let mut vectors = &partials.vectors[..];
        self.sets[set].iter().map(move |&key| {
            let codec = &self.keys[key];
            (
                &codec.field,
                codec.decode(vectors.split_off(..codec.vectors()).expect("the key's vectors"), partials.rows),
            )
        })
    }

    /// How many groups to finish at a time. A batch of groups may have far more, because its vectors of zeros take no
    /// memory until they are finished.
    pub fn finish_step_rows(&self) -> usize {
        const FINISHED_VALUE_BYTES: usize = 16;
        let columns = self.keys.len() + self.states.aggregate_count();
        (4 * BATCH_BYTES / (FINISHED_VALUE_BYTES * columns.max(1) + self.states.padded_bytes())).max(1)
    }

    /// The keys and the aggregates' results of complete groups.
    pub fn finish(
        &self,
        set: usize,
        groups: &ColumnarBatch,
    ) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>), Failure> {
        let keys = self.keys_of(set, groups).map(|(_, key)| key).collect();
        Ok((keys, self.aggregates_of(set, groups)?))
    }

    pub fn aggregates_of(&self, set: usize, groups: &ColumnarBatch) -> Result<Vec<ArrayRef>, Failure> {
        let states = &groups.vectors[self.schemas[set].keys..];
        self.states.finish(states, groups.rows, set >= self.aggregated_sets)
    }
}

fn take_some(batch: &ColumnarBatch, rows: &[u32]) -> Option<ColumnarBatch> {
    (!rows.is_empty()).then(|| batch.take(rows))
}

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
        let codecs = grouping.keys.iter().chain(grouping.distinct.iter().map(|column| &column.codec));
        let strings = codecs.clone().map(|codec| &codec.field).filter(is_string).count()
            + grouping.states.ops.iter().filter(|op| op.holds_strings()).count();
        let remaps = codecs.map(|_| DictionaryRemap::default()).collect();
        let argument_remaps = grouping.states.fields().map(|_| DictionaryRemap::default()).collect();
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
        let states = &self.grouping.states;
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
        let arguments = &grouping.states.with_derived(arguments, self.max_value_bytes)?;
        let fields = grouping.keys.iter().map(|codec| &codec.field).chain(grouping.states.fields());
        for (at, (field, array)) in fields.zip(keys.iter().chain(arguments)).enumerate() {
            if !self.has_short_dictionary(at, array) {
                self.check_lengths(field, array)?;
            }
        }
        let mut encoded =
            EncodedInput { grouping, rows, keys: Vec::new(), measures: Vec::new(), values: Vec::new() };
        for ((codec, array), remap) in grouping.keys.iter().zip(keys).zip(&mut self.remaps) {
            codec.encode(array, remap, &mut encoded.keys)?;
        }
        grouping.states.encode(arguments, &mut self.argument_remaps, &mut encoded.measures)?;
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
        self.add_values(encoded, &grouping.states.with_derived(arguments, self.max_value_bytes)?)
    }

    fn add_values(
        &mut self,
        mut encoded: EncodedInput<'a>,
        arguments: &[ArrayRef],
    ) -> Result<EncodedInput<'a>, Failure> {
        let grouping = self.grouping;
        for (column, remap) in grouping.distinct.iter().zip(&mut self.remaps[grouping.keys.len()..]) {
            let (field, array, mut vectors) = (&column.codec.field, &arguments[column.argument], Vec::new());
            column.codec.encode(array, remap, &mut vectors)?;
            if column.states.len() > 1 {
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
        let starts = &self.grouping.key_starts;
        ColumnarBatch { rows: self.rows, vectors: self.keys[starts[key]..starts[key + 1]].to_vec() }
    }

    /// The rows' measures, as one set's [`RecordKind::Partials`].
    pub fn partials(&self, set: usize) -> ColumnarBatch {
        self.grouping.partials(set, self.grouping.key_of(set, &self.keys), &self.measures, self.rows)
    }

    /// The rows as [`RecordKind::Rows`], with or without their measures.
    pub fn rows(&self, column: usize, with_measures: bool) -> ColumnarBatch {
        let measures = if with_measures { &self.measures[..] } else { &[] };
        ColumnarBatch {
            rows: self.rows,
            vectors: [&self.keys[..], &self.values[column].0, measures].concat(),
        }
    }

    /// The rows as bare [`RecordKind::Rows`].
    pub fn bare_rows(&self, column: usize) -> ColumnarBatch {
        let mut rows = self.rows(column, false);
        rows.vectors.push(self.measures[0].clone());
        rows
    }

    /// For each row, whether it is in a group that is not common.
    pub fn are_rare(&self) -> Vec<bool> {
        let Some(common) = &self.grouping.common else { return vec![true; self.rows] };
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
