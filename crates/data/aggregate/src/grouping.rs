//! A query's records: the streams that they travel in, and how one kind is made from another.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Field, Int32Type};
use tidewater_types::{ByteCount, Failure};

use crate::key::{Dictionary, KeyCodec, Recoding};
use crate::ordinal::{self, Class};
use crate::state::States;
use crate::sum::Sum;
use crate::table::Shape;
use crate::{Aggregate, BATCH_BYTES, Batch, CommonWords, Lane, StreamId};

/// A kind of record. `column` counts among the query's DISTINCT columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// Partial aggregates of one grouping set, routed by their key.
    Partials { set: usize },
    /// One set's key and a value, routed by both. Equal pairs can be combined on the way, and even one
    /// value spreads over the cluster. But each row makes a record for every set.
    Pairs { column: usize, set: usize },
    /// Input rows with the keys of all sets and perhaps their measures, routed by their value alone.
    Rows { column: usize },
}

#[derive(Debug)]
pub struct Grouping {
    keys: Vec<KeyCodec>,
    /// Where each key's lanes start, and after the last, how many there are.
    key_starts: Vec<usize>,
    sets: Vec<Vec<usize>>,
    states: States,
    distinct: Vec<DistinctColumn>,
    shapes: Arc<[Shape]>,
}

#[derive(Debug)]
struct DistinctColumn {
    argument: usize,
    codec: KeyCodec,
    /// Its lanes in a group's state: the count, and then the limbs of any sum.
    states: Range<usize>,
}

impl DistinctColumn {
    /// In a record, the value is followed by what it adds to the sum.
    fn lanes(&self) -> usize {
        self.codec.lanes() + self.states.len() - 1
    }
}

impl Grouping {
    /// `keys` and `arguments` each come with the dictionary that the plan holds for them.
    pub fn new(
        keys: impl IntoIterator<Item = (Field, Dictionary)>,
        sets: &[Vec<usize>],
        arguments: impl IntoIterator<Item = (Field, Dictionary)>,
        aggregates: &[Aggregate],
    ) -> Self {
        let keys: Vec<_> =
            keys.into_iter().map(|(field, dictionary)| KeyCodec::new(field, &dictionary)).collect();
        let key_starts = (0..=keys.len()).map(|end| keys[..end].iter().map(KeyCodec::lanes).sum()).collect();
        let (arguments, dictionaries): (Vec<_>, Vec<_>) = arguments.into_iter().unzip();
        let states = States::new(&arguments, &dictionaries, aggregates);
        let column = |(argument, states): (usize, _)| DistinctColumn {
            argument,
            codec: KeyCodec::new(arguments[argument].clone(), &dictionaries[argument]),
            states,
        };
        let distinct: Vec<_> = states.distinct_columns().map(column).collect();
        let set_lanes = || sets.iter().map(|set| set.iter().map(|&key| keys[key].lanes()).sum::<usize>());
        let partials = set_lanes().map(|keys| Shape { keys, ops: states.ops.clone() });
        let pairs = distinct
            .iter()
            .flat_map(|column| set_lanes().map(|keys| Shape::keys_only(keys + column.lanes())));
        let shapes = partials.chain(pairs).collect();
        Self { keys, key_starts, sets: sets.to_vec(), states, distinct, shapes }
    }

    pub fn sets(&self) -> usize {
        self.sets.len()
    }

    pub fn distinct_columns(&self) -> usize {
        self.distinct.len()
    }

    /// A DISTINCT column's position among the query's arguments.
    pub fn distinct_argument(&self, column: usize) -> usize {
        self.distinct[column].argument
    }

    pub fn streams(&self) -> usize {
        self.shapes.len() + self.distinct.len()
    }

    pub fn id(&self, stream: Stream) -> StreamId {
        StreamId::at(match stream {
            Stream::Partials { set } => set,
            Stream::Pairs { column, set } => (column + 1) * self.sets() + set,
            Stream::Rows { column } => self.shapes.len() + column,
        })
    }

    pub fn stream(&self, id: StreamId) -> Stream {
        match (id.index() / self.sets(), id.index() % self.sets()) {
            _ if id.index() >= self.shapes.len() => Stream::Rows { column: id.index() - self.shapes.len() },
            (0, set) => Stream::Partials { set },
            (after, set) => Stream::Pairs { column: after - 1, set },
        }
    }

    /// The shapes of the streams that can be combined, which are numbered first.
    pub(crate) fn shapes(&self) -> Arc<[Shape]> {
        self.shapes.clone()
    }

    /// The lanes whose hash decides where a record goes.
    pub fn routing_lanes<'a>(&self, id: StreamId, records: &'a Batch) -> &'a [Lane] {
        match self.stream(id) {
            Stream::Rows { column } => self.value_lanes(column, records),
            _ => &records.lanes[..self.shapes[id.index()].keys],
        }
    }

    /// Where there are very many sets, moves each one's hashes into a stretch of the hash space of its own.
    ///
    /// A reader needs a table for every set that it meets, and thousands do not fit. The stretches are
    /// spread evenly and overlap many times over, so that large sets and small ones still even out.
    pub fn confine(&self, id: StreamId, hashes: &mut [u64]) {
        const SETS_AT_ONCE: usize = 64;
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let shift = (self.sets() / SETS_AT_ONCE).max(1).ilog2();
        if shift > 0 && !matches!(self.stream(id), Stream::Rows { .. }) {
            let start = u64::from(id.0).wrapping_mul(GOLDEN_RATIO);
            hashes.iter_mut().for_each(|hash| *hash = start.wrapping_add(*hash >> shift));
        }
    }

    /// The common words of the key that starts at this lane of [`Stream::Rows`].
    pub fn common(&self, lane: usize) -> Option<&CommonWords> {
        self.keys.get(self.key_starts.binary_search(&lane).ok()?)?.common.as_ref()
    }

    // A record of `Stream::Rows` is: every key, the value, what it adds to a sum, and any measures.

    fn key_lanes(&self) -> usize {
        self.key_starts[self.keys.len()]
    }

    /// Which lanes of [`Stream::Rows`] hold the value.
    pub fn value_range(&self, column: usize) -> Range<usize> {
        self.key_lanes()..self.key_lanes() + self.distinct[column].codec.lanes()
    }

    pub(crate) fn value_lanes<'a>(&self, column: usize, rows: &'a Batch) -> &'a [Lane] {
        &rows.lanes[self.value_range(column)]
    }

    pub(crate) fn distinct_lanes(&self, column: usize) -> Range<usize> {
        self.distinct[column].states.clone()
    }

    fn key_of(&self, set: usize, keys: &[Lane]) -> Vec<Lane> {
        let lanes =
            self.sets[set].iter().flat_map(|&key| &keys[self.key_starts[key]..self.key_starts[key + 1]]);
        lanes.cloned().collect()
    }

    /// Partials with these measures, and nothing in the lanes after them.
    fn partials(&self, mut key: Vec<Lane>, measures: &[Lane], rows: usize) -> Batch {
        key.extend_from_slice(measures);
        key.extend(self.states.ops[measures.len()..].iter().map(|op| Lane::Constant(op.identity())));
        Batch { rows, lanes: key }
    }

    /// Makes partials count a value once each. `sum` is what the value adds to a DISTINCT sum.
    fn counting(&self, column: usize, mut partials: Batch, sum: &[Lane]) -> Batch {
        let count = partials.lanes.len() - self.states.ops.len() + self.distinct[column].states.start;
        partials.lanes[count] = Lane::Constant(1);
        partials.lanes[count + 1..][..sum.len()].clone_from_slice(sum);
        partials
    }

    /// A group that no row is in. With no key, SQL wants one even from an empty input.
    pub fn empty_group(&self, set: usize) -> Option<Batch> {
        self.sets[set].is_empty().then(|| self.partials(Vec::new(), &[], 1))
    }

    /// The measures that records of [`Stream::Rows`] carry, if they carry any, as one set's partials.
    pub fn measures_of(&self, column: usize, set: usize, rows: &Batch) -> Option<Batch> {
        let measures = &rows.lanes[self.key_lanes() + self.distinct[column].lanes()..];
        (!measures.is_empty()).then(|| self.partials(self.key_of(set, &rows.lanes), measures, rows.rows))
    }

    /// Records of [`Stream::Rows`] as one set's [`Stream::Pairs`], leaving their measures behind.
    pub fn pairs_of(&self, column: usize, set: usize, rows: &Batch) -> Batch {
        let mut lanes = self.key_of(set, &rows.lanes);
        lanes.extend_from_slice(&rows.lanes[self.key_lanes()..][..self.distinct[column].lanes()]);
        Batch { rows: rows.rows, lanes }
    }

    /// Pairs that are known to be unique, as partials that count each once.
    pub fn count_pairs(&self, column: usize, set: usize, pairs: &Batch) -> Batch {
        let (key, value) = pairs.lanes.split_at(self.shapes[set].keys);
        let partials = self.partials(key.to_vec(), &[], pairs.rows);
        self.counting(column, partials, &value[self.distinct[column].codec.lanes()..])
    }

    /// Records of [`Stream::Rows`] as partials, as if each were the first of its group and value.
    pub(crate) fn partials_to_count(&self, column: usize, set: usize, rows: &Batch) -> Batch {
        let (value, measures) = rows.lanes[self.key_lanes()..].split_at(self.distinct[column].lanes());
        let partials = self.partials(self.key_of(set, &rows.lanes), measures, rows.rows);
        self.counting(column, partials, &value[self.distinct[column].codec.lanes()..])
    }

    /// How many input rows some partials stand for.
    pub fn rows_in(&self, set: usize, partials: &Batch) -> u64 {
        self.row_counts(set, partials).iter().sum::<i64>() as u64
    }

    pub(crate) fn row_counts(&self, set: usize, partials: &Batch) -> ScalarBuffer<i64> {
        partials.lanes[self.shapes[set].keys].words(partials.rows)
    }

    pub fn has_key(&self, set: usize) -> bool {
        !self.sets[set].is_empty()
    }

    pub(crate) fn keys_of(&self, set: usize, partials: &Batch) -> impl Iterator<Item = (&Field, ArrayRef)> {
        let mut lanes = &partials.lanes[..];
        self.sets[set].iter().map(move |&key| {
            let codec = &self.keys[key];
            (
                &codec.field,
                codec.decode(lanes.split_off(..codec.lanes()).expect("the key's lanes"), partials.rows),
            )
        })
    }

    /// The keys and the aggregates' results of complete groups.
    pub fn finish(&self, set: usize, groups: &Batch) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>), Failure> {
        let keys = self.keys_of(set, groups).map(|(_, key)| key).collect();
        Ok((keys, self.states.finish(&groups.lanes[self.shapes[set].keys..], groups.rows)?))
    }
}

/// Turns evaluated input rows into lanes.
pub struct Encoder<'a> {
    grouping: &'a Grouping,
    recodings: Vec<Recoding>,
    /// For each argument and derived column, in case its minimum or maximum is wanted.
    argument_recodings: Vec<Recoding>,
    longest_value: usize,
}

/// Input rows as lanes, from which the records of any stream are put together without copying.
pub struct Encoded<'a> {
    grouping: &'a Grouping,
    rows: usize,
    keys: Vec<Lane>,
    measures: Vec<Lane>,
    /// For each DISTINCT column, its lanes and its NULLs.
    values: Vec<(Vec<Lane>, Option<NullBuffer>)>,
}

impl<'a> Encoder<'a> {
    /// No record made from what this accepts has more than `record_bytes` of strings.
    pub fn new(grouping: &'a Grouping, record_bytes: usize) -> Self {
        let is_string = |field: &&Field| ordinal::class(field.data_type()) == Class::Bytes;
        let codecs = grouping.keys.iter().chain(grouping.distinct.iter().map(|column| &column.codec));
        let strings = codecs.clone().map(|codec| &codec.field).filter(is_string).count()
            + grouping.states.ops.iter().filter(|op| op.holds_strings()).count();
        let recodings = codecs.map(|_| Recoding::default()).collect();
        let argument_recodings = grouping.states.fields().map(|_| Recoding::default()).collect();
        Self { grouping, recodings, argument_recodings, longest_value: record_bytes / strings.max(1) }
    }

    /// How many rows to encode at a time. Most lanes stay zero, but any may be used.
    pub fn step_rows(&self) -> usize {
        (8 * BATCH_BYTES / (8 * self.grouping.states.ops.len())).max(16)
    }

    pub fn encode(
        &mut self,
        rows: usize,
        keys: &[ArrayRef],
        arguments: &[ArrayRef],
    ) -> Result<Encoded<'a>, Failure> {
        let grouping = self.grouping;
        let arguments = &grouping.states.with_derived(arguments)?;
        let fields = grouping.keys.iter().map(|codec| &codec.field).chain(grouping.states.fields());
        for (field, array) in fields.zip(keys.iter().chain(arguments)) {
            self.check_lengths(field, array)?;
        }
        let mut encoded =
            Encoded { grouping, rows, keys: Vec::new(), measures: Vec::new(), values: Vec::new() };
        let (key_recodings, value_recodings) = self.recodings.split_at_mut(keys.len());
        for ((codec, array), recoding) in grouping.keys.iter().zip(keys).zip(key_recodings) {
            codec.encode(array, recoding, &mut encoded.keys)?;
        }
        grouping.states.encode(arguments, &mut self.argument_recodings, &mut encoded.measures)?;
        for (column, recoding) in grouping.distinct.iter().zip(value_recodings) {
            let (field, array, mut lanes) = (&column.codec.field, &arguments[column.argument], Vec::new());
            column.codec.encode(array, recoding, &mut lanes)?;
            if column.states.len() > 1 {
                Sum::of(field.data_type()).encode_canonical(field, array, &mut lanes)?;
            }
            encoded.values.push((lanes, ordinal::nulls(array)));
        }
        Ok(encoded)
    }

    fn check_lengths(&self, field: &Field, array: &dyn Array) -> Result<(), Failure> {
        let values = array.as_any_dictionary_opt().map_or(array, |array| array.values());
        if !matches!(values.data_type(), DataType::Utf8 | DataType::Binary)
            || ordinal::strings(values).values().len() <= self.longest_value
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
        if longest <= self.longest_value {
            return Ok(());
        }
        Err(Failure::data(format!(
            "a value of {} in {} is too large for the memory cap, which leaves room for {}: give the workers more memory",
            ByteCount(longest as u64),
            field.name(),
            ByteCount(self.longest_value as u64),
        )))
    }
}

impl Encoded<'_> {
    /// The rows' measures, as one set's [`Stream::Partials`].
    pub fn partials(&self, set: usize) -> Batch {
        self.grouping.partials(self.grouping.key_of(set, &self.keys), &self.measures, self.rows)
    }

    /// The rows as [`Stream::Rows`], with or without their measures.
    pub fn rows(&self, column: usize, with_measures: bool) -> Batch {
        let measures = if with_measures { &self.measures[..] } else { &[] };
        Batch { rows: self.rows, lanes: [&self.keys[..], &self.values[column].0, measures].concat() }
    }

    /// The rows in which a DISTINCT column is NULL, and so counts for nothing.
    pub fn nulls(&self, column: usize) -> Option<&NullBuffer> {
        self.values[column].1.as_ref()
    }
}
