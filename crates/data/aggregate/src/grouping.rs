//! The record kinds of a query, and the conversions between them.
//!
//! A record is a list of column vectors. [`Grouping`] knows which vectors hold the keys, the DISTINCT values and
//! the aggregate states in each kind, so it converts one kind to another by rearranging vectors, without copying
//! them.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Field;
use tidewater_types::Failure;
use tidewater_vector::{MARKER, all_rows_where};

use crate::common_groups::{CommonGroups, RARE};
use crate::forms::split_by_form;
use crate::key::{KeyCodec, KeyDictionary, KeyShape};
use crate::merge::MergeOp;
use crate::single_rows::SingleRows;
use crate::state_layout::StateLayout;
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
    singles: Arc<SingleRows>,
    distinct: Vec<DistinctColumn>,
    schemas: Arc<[TableSchema]>,
    common: Option<CommonGroups>,
}

#[derive(Debug)]
pub(crate) struct DistinctColumn {
    pub argument: usize,
    pub codec: KeyCodec,
    /// The column's vectors in a group's state: the count, and then the limbs of the sum, if there is one.
    states: Range<usize>,
}

impl DistinctColumn {
    pub fn has_sum(&self) -> bool {
        self.states.len() > 1
    }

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
            singles: states.single_rows(&[]).into(),
            states,
            distinct,
            schemas,
            common: None,
        }
    }

    /// Makes this many of each key's smallest `codes` common. That has no effect if there would be too many common groups, or if
    /// the query has a percentile or a DISTINCT sum.
    pub fn with_common_codes(self, codes: &[u32]) -> Self {
        let only_counts = self.distinct.iter().all(|column| !column.has_sum());
        let is_suitable = only_counts && self.aggregated_sets == self.sets();
        Self {
            common: CommonGroups::new(codes, &self.key_starts, &self.sets).filter(|_| is_suitable),
            ..self
        }
    }

    /// Says that the arguments with the same number in `sources` are equal wherever they are not NULL, as one with a FILTER and one
    /// without are. Each number is the position of one of them.
    pub fn with_argument_sources(self, sources: &[usize]) -> Self {
        Self { singles: self.states.single_rows(sources).into(), ..self }
    }

    pub fn common_groups(&self) -> Option<&CommonGroups> {
        self.common.as_ref()
    }

    /// For each key, how many codes its dictionary has.
    pub fn dictionary_codes(&self) -> Vec<u32> {
        self.keys.iter().map(|codec| codec.common_codes() as u32).collect()
    }

    /// Builds the tables that its keys and DISTINCT values would otherwise build when they are first encoded.
    pub fn build_tables(&self) {
        self.keys
            .iter()
            .chain(self.distinct.iter().map(|column| &column.codec))
            .for_each(KeyCodec::build_tables);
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

    pub(crate) fn singles(&self) -> &Arc<SingleRows> {
        &self.singles
    }

    /// Divides partials into parts that are smaller in a run, if it can. Only a [`Combiner`](crate::Combiner) may read those.
    pub fn split_by_form(&self, id: RecordKindId, records: &ColumnarBatch) -> Option<Vec<ColumnarBatch>> {
        let RecordKind::Partials { set } = self.kind(id) else { return None };
        split_by_form(&self.schemas[set], &self.singles, records)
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

    pub(crate) fn key_codecs(&self) -> &[KeyCodec] {
        &self.keys
    }

    pub(crate) fn columns(&self) -> &[DistinctColumn] {
        &self.distinct
    }

    pub(crate) fn states(&self) -> &StateLayout {
        &self.states
    }

    /// How the states of an aggregated set are merged.
    pub(crate) fn ops(&self) -> &[MergeOp] {
        &self.states.ops
    }

    /// How many of the states come before those of the DISTINCT columns.
    pub(crate) fn measure_vectors(&self) -> usize {
        self.states.measure_vectors()
    }

    pub(crate) fn key_vectors_of(&self, set: usize) -> usize {
        self.schemas[set].keys
    }

    pub(crate) fn key_shape(&self, set: usize) -> KeyShape {
        let shapes = || self.sets[set].iter().map(|&key| self.keys[key].shape());
        KeyShape {
            may_be_many: self.sets[set].len() > 1 || shapes().any(|shape| shape.may_be_many),
            is_mostly_literals: shapes().any(|shape| shape.is_mostly_literals),
        }
    }

    /// The position of each vector of a set's key among those of all keys. A key's first comes with how many common codes it has.
    pub(crate) fn codes_of_vectors(&self, set: usize) -> impl Iterator<Item = (usize, Option<usize>)> {
        self.sets[set].iter().flat_map(move |&key| {
            let codes = move |vector| (vector == self.key_starts[key]).then(|| self.keys[key].common_codes());
            self.vectors_of_key(key).map(move |vector| (vector, codes(vector)))
        })
    }

    // A record of `RecordKind::Rows` is: every key, the value, what it adds to a sum, and any measures.

    pub(crate) fn key_vectors(&self) -> usize {
        self.key_starts[self.keys.len()]
    }

    /// The positions of one key among the vectors of all keys.
    pub(crate) fn vectors_of_key(&self, key: usize) -> Range<usize> {
        self.key_starts[key]..self.key_starts[key + 1]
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
        self.sets[set].iter().flat_map(|&key| self.vectors_of_key(key))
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

    /// Where the measures start in records of [`RecordKind::Rows`], if they have any.
    pub(crate) fn first_measure(&self, column: usize) -> usize {
        self.key_vectors() + self.distinct[column].vectors()
    }

    /// The measures of records of [`RecordKind::Rows`], in the form that adds up.
    pub(crate) fn carried_measures<'a>(
        &self,
        column: usize,
        rows: &'a ColumnarBatch,
    ) -> Cow<'a, [ColumnVector]> {
        self.singles.unpacked(&rows.vectors[self.first_measure(column)..], 0, rows.rows)
    }

    /// How many input rows each record of [`RecordKind::Rows`] stands for, if they carry measures.
    pub(crate) fn carried_counts(&self, column: usize, rows: &ColumnarBatch) -> Option<ColumnVector> {
        let unpacked = |count: i64| if count == MARKER { 1 } else { count };
        Some(match rows.vectors.get(self.first_measure(column))? {
            ColumnVector::Words(counts) => counts.iter().copied().map(unpacked).collect(),
            constant => ColumnVector::Constant(unpacked(constant.word(0))),
        })
    }

    /// Returns records of [`RecordKind::Rows`] with their measures in the form that adds up, to spare each set converting them.
    pub fn unpacked_rows(&self, column: usize, rows: &ColumnarBatch) -> ColumnarBatch {
        let vectors =
            self.singles.unpacked(&rows.vectors, self.first_measure(column), rows.rows).into_owned();
        ColumnarBatch { rows: rows.rows, vectors }
    }

    /// Converts what records of [`RecordKind::Rows`] still owe to one set to partials. A common group has had their measures at
    /// the map, so it gets nothing, unless its rows were [counted twice](CommonGroups::checked_set).
    pub fn measures_of(
        &self,
        column: usize,
        set: usize,
        rows: &ColumnarBatch,
    ) -> impl Iterator<Item = ColumnarBatch> + use<> {
        let partials = |measures: &[ColumnVector]| {
            self.partials(set, self.key_of(set, &rows.vectors), measures, rows.rows)
        };
        let owed = match (&self.carried_measures(column, rows)[..], &self.common) {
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
        let value = &rows.vectors[self.key_vectors()..self.first_measure(column)];
        let measures = self.carried_measures(column, rows);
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
