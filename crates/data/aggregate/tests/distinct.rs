//! Compares the distinct counter with a naive reference, on random queries and rows, with each instruction set.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use proptest::prelude::*;
use tidewater_aggregate::{
    AggregateExpr, AggregateFunctionRef, BatchSink, ColumnarBatch, Combiner, CommonMeasures, DistinctCounter,
    Grouping, InputEncoder, KeyDictionary, RecordKind, StampCounter,
};

const KEYS: usize = 3;
/// The first two arguments have no NULLs, so that they can be DISTINCT columns here.
const ARGUMENTS: usize = 4;
const FUNCTIONS: [&str; 4] = ["count", "sum", "min", "max"];

/// The key of a group with its set, and its aggregates, all as text.
type Answer = BTreeMap<(usize, Vec<Option<String>>), Vec<Option<String>>>;

/// How a column's numbers are drawn.
#[derive(Clone, Debug)]
struct Column {
    data_type: DataType,
    seed: u64,
    /// Of up to 2 to the power of this many values, the first are the commonest.
    bits: u32,
    multiplier: i64,
    null_period: u64,
    outlier_period: u64,
}

impl Column {
    fn number(&self, row: usize) -> Option<i64> {
        let random = |stream| xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), self.seed ^ stream);
        let number = match random(0).is_multiple_of(self.outlier_period) {
            true => random(1) as i64,
            false => ((random(1) % (1 << (random(2) % u64::from(self.bits + 1)))) as i64)
                .wrapping_mul(self.multiplier),
        };
        let number = if self.data_type == DataType::Int32 { (number as i32).into() } else { number };
        (!random(3).is_multiple_of(self.null_period)).then_some(number)
    }

    fn array(&self, rows: &[usize]) -> ArrayRef {
        cast(&Int64Array::from_iter(rows.iter().map(|&row| self.number(row))), &self.data_type).unwrap()
    }

    fn with_dictionary(&self, sample: &[usize], max_words: usize) -> (Field, KeyDictionary) {
        let field = Field::new("x", self.data_type.clone(), true);
        let mut dictionary = KeyDictionary::learn(&field, &[self.array(sample)]);
        match max_words % 2 {
            0 => dictionary.learn_words(&field, &[self.array(sample)], max_words),
            _ => dictionary.learn_many_words(&field, &[self.array(sample)], &[], 2, max_words),
        }
        // Strings are not compressed in every plan, nor before `cluster finalize`.
        if sample.len().is_multiple_of(2) {
            dictionary.learn_to_compress(&field, &[self.array(sample)]);
        }
        (field, dictionary)
    }
}

fn column() -> impl Strategy<Value = Column> {
    let types = prop::sample::select(vec![DataType::Int32, DataType::Int64, DataType::Int64, DataType::Utf8]);
    let multipliers = prop_oneof![Just(1), Just(-1), 0..1i64 << 32, any::<i64>()];
    let period = || prop::sample::select(vec![u64::MAX, u64::MAX, 1000, 50, 3]);
    (types, any::<u64>(), 0..14u32, multipliers, period(), period()).prop_map(
        |(data_type, seed, bits, multiplier, null_period, outlier_period)| Column {
            data_type,
            seed,
            bits,
            multiplier,
            null_period,
            outlier_period,
        },
    )
}

#[derive(Debug)]
struct Query {
    keys: Vec<Column>,
    arguments: Vec<Column>,
    sets: Vec<Vec<usize>>,
    /// Each function, with its argument and whether it has DISTINCT.
    aggregates: Vec<(&'static str, usize, bool)>,
    rows: usize,
}

fn query() -> impl Strategy<Value = Query> {
    use prop::collection::vec;
    let set =
        prop_oneof![3 => vec(0..KEYS, 1), 1 => prop::sample::subsequence(Vec::from_iter(0..KEYS), 0..=KEYS)];
    let aggregate = (prop::sample::select(&FUNCTIONS[..]), 0..ARGUMENTS, any::<bool>());
    (vec(column(), KEYS), vec(column(), ARGUMENTS), vec(set, 1..7), vec(aggregate, 0..12), 1..3000usize)
        .prop_map(|(keys, mut arguments, sets, mut aggregates, rows)| {
            arguments[..2].iter_mut().for_each(|column| column.null_period = u64::MAX);
            aggregates
                .retain(|&(function, at, _)| function != "sum" || arguments[at].data_type != DataType::Utf8);
            for (function, at, distinct) in &mut aggregates {
                *distinct &= *at < 2 && FUNCTIONS[..2].contains(function);
            }
            aggregates.push(("count", 0, true));
            Query { keys, arguments, sets, aggregates, rows }
        })
}

impl Query {
    fn reference(&self) -> Answer {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (set, keys) in self.sets.iter().enumerate() {
            for row in 0..self.rows {
                let key = keys.iter().map(|&key| Some(self.keys[key].number(row)?.to_string())).collect();
                groups.entry((set, key)).or_default().push(row);
            }
        }
        let aggregate = |rows: &[usize], &(function, at, distinct): &(&str, usize, bool)| {
            let column = &self.arguments[at];
            let mut numbers = Vec::from_iter(rows.iter().filter_map(|&row| column.number(row)));
            if distinct {
                numbers = Vec::from_iter(BTreeSet::from_iter(numbers));
            }
            numbers.sort_by_cached_key(|&number| {
                ((column.data_type == DataType::Utf8).then(|| number.to_string()), number)
            });
            match function {
                "count" => Some(numbers.len().to_string()),
                "sum" => numbers
                    .iter()
                    .map(|&number| i128::from(number))
                    .reduce(|a, b| a + b)
                    .map(|sum| sum.to_string()),
                "min" => numbers.first().map(i64::to_string),
                _ => numbers.last().map(i64::to_string),
            }
        };
        groups
            .into_iter()
            .map(|(key, rows)| (key, self.aggregates.iter().map(|it| aggregate(&rows, it)).collect()))
            .collect()
    }

    fn grouping(&self, sampled: usize, max_words: usize) -> Grouping {
        let sample = Vec::from_iter(0..sampled);
        let aggregates = self.aggregates.iter().map(|&(function, at, distinct)| AggregateExpr {
            function: AggregateFunctionRef::named(function).unwrap(),
            arguments: vec![at],
            distinct,
            name: function.into(),
        });
        Grouping::new(
            self.keys.iter().map(|column| column.with_dictionary(&sample, max_words)),
            &self.sets,
            self.sets.len(),
            self.arguments.iter().map(|column| column.with_dictionary(&sample, 0)),
            &Vec::from_iter(aggregates),
        )
    }

    /// The partitions whose numbers are in the mask `in_parts` are treated as those that are too large are.
    fn count(&self, grouping: &Grouping, memory: usize, partitions: i64, in_parts: u32) -> Answer {
        let mut counter = DistinctCounter::new(grouping, Some(0), memory);
        let [mut totals, mut pairs] = [0; 2].map(|_| Combiner::new(grouping, 1 << 30, 0.0));
        let mut add =
            |kind, batch: ColumnarBatch| totals.add(kind, &batch, &mut |_, _| panic!("there is room"));
        for column in 0..grouping.distinct_columns() {
            let values = &self.arguments[grouping.distinct_argument(column)];
            let partition_of = |row: usize| values.number(row).unwrap() % partitions;
            let mut rows = Vec::from_iter(0..self.rows);
            rows.sort_by_cached_key(|&row| partition_of(row));
            for rows in rows.chunk_by(|&a, &b| partition_of(a) == partition_of(b)) {
                let [keys, arguments] = [&self.keys, &self.arguments]
                    .map(|it| Vec::from_iter(it.iter().map(|column| column.array(rows))));
                let encoded =
                    InputEncoder::new(grouping, usize::MAX).encode(rows.len(), &keys, &arguments).unwrap();
                // Setting some rows aside, as a map task does, must change nothing.
                let all = encoded.rows(column, column == 0);
                let aside =
                    Vec::from_iter((0..all.rows as u32).filter(|&at| rows[at as usize] % 7 == 0 || at == 0));
                let joined = ColumnarBatch::concat(&[all.without(&aside), all.take(&aside)]);
                match in_parts >> partition_of(rows[0]).abs() & 1 {
                    0 => counter.count(column, &joined, &mut add).unwrap(),
                    _ => count_in_parts(grouping, &mut counter, column, &[joined], &mut pairs, &mut add),
                }
            }
        }
        count_pairs(grouping, pairs, &mut add);
        counter.flush(&mut add).unwrap();
        Self::finish(grouping, totals)
    }

    /// Runs a compact shuffle. The partitions whose numbers are in the mask `as_pairs` are treated as those of a hot value are.
    /// The bare rows of the `lost` partition do not arrive.
    fn count_compactly(
        &self,
        grouping: &Grouping,
        [map_memory, memory]: [usize; 2],
        partitions: i64,
        as_pairs: u32,
        lost: Option<i64>,
    ) -> (Combiner, usize) {
        let mut measures = CommonMeasures::new(grouping, map_memory).unwrap();
        let (mut stamps, mut rare) =
            (StampCounter::new(grouping).unwrap(), DistinctCounter::new(grouping, Some(0), memory));
        let [mut totals, mut pairs] = [0; 2].map(|_| Combiner::new(grouping, 1 << 30, 0.0));
        let mut add =
            |kind, batch: ColumnarBatch| totals.add(kind, &batch, &mut |_, _| panic!("there is room"));
        let mut lost_rows = 0;
        for column in 0..grouping.distinct_columns() {
            let values = &self.arguments[grouping.distinct_argument(column)];
            let partition_of = |row: usize| values.number(row).unwrap().rem_euclid(partitions);
            let mut rows = Vec::from_iter(0..self.rows);
            rows.sort_by_cached_key(|&row| partition_of(row));
            for rows in rows.chunk_by(|&a, &b| partition_of(a) == partition_of(b)) {
                let [keys, arguments] = [&self.keys, &self.arguments]
                    .map(|it| Vec::from_iter(it.iter().map(|column| column.array(rows))));
                let encoded =
                    InputEncoder::new(grouping, usize::MAX).encode(rows.len(), &keys, &arguments).unwrap();
                let mut forms = vec![encoded.rows(column, column == 0)];
                if column == 0 {
                    let is_rare = measures.add(&encoded, &mut add).unwrap();
                    assert_eq!(is_rare, encoded.are_rare());
                    let (full, mut bare): (Vec<_>, Vec<_>) =
                        (0..rows.len() as u32).partition(|&row| is_rare[row as usize]);
                    if lost == Some(partition_of(rows[0])) {
                        lost_rows += std::mem::take(&mut bare).len();
                    }
                    forms = vec![forms[0].take(&full), encoded.bare_rows(column).take(&bare)];
                    forms.retain(|form| form.rows > 0);
                }
                if as_pairs >> partition_of(rows[0]) & 1 == 0 && !forms.is_empty() {
                    stamps.count(column, &forms, &mut rare, &mut add).unwrap();
                    continue;
                }
                if partition_of(rows[0]) % 2 == 1 {
                    count_in_parts(grouping, &mut rare, column, &forms, &mut pairs, &mut add);
                    continue;
                }
                for (form, set) in
                    forms.iter().flat_map(|form| (0..grouping.sets()).map(move |set| (form, set)))
                {
                    let kind = grouping.id(RecordKind::Partials { set });
                    grouping.measures_of(column, set, form).for_each(|owed| add(kind, owed).unwrap());
                    let kind = grouping.id(RecordKind::Pairs { column, set });
                    pairs.add(kind, &grouping.pairs_of(column, set, form), &mut |_, _| panic!()).unwrap();
                }
            }
        }
        count_pairs(grouping, pairs, &mut add);
        measures.flush(&mut add).unwrap();
        stamps.flush(&mut add).unwrap();
        rare.flush(&mut add).unwrap();
        (totals, lost_rows)
    }

    fn finish(grouping: &Grouping, mut totals: Combiner) -> Answer {
        let mut answer = Answer::new();
        let mut keep = |kind, groups: ColumnarBatch| {
            let RecordKind::Partials { set } = grouping.kind(kind) else { panic!("not partials") };
            let columns: [_; 2] = grouping.finish(set, &groups).unwrap().into();
            let columns = columns
                .map(|arrays| Vec::from_iter(arrays.iter().map(|it| cast(it, &DataType::Utf8).unwrap())));
            for row in 0..groups.rows {
                let cell = |array: &ArrayRef| {
                    array.is_valid(row).then(|| array.as_string::<i32>().value(row).into())
                };
                let [key, aggregates] = columns.each_ref().map(|arrays| arrays.iter().map(cell).collect());
                assert!(answer.insert((set, key), aggregates).is_none(), "a key has two encodings");
            }
            Ok(())
        };
        totals.flush(&mut keep).unwrap();
        answer
    }
}

fn count_in_parts(
    grouping: &Grouping,
    counter: &mut DistinctCounter,
    column: usize,
    forms: &[ColumnarBatch],
    pairs: &mut Combiner,
    add: BatchSink,
) {
    let mut emit = |kind, records: ColumnarBatch| match grouping.kind(kind) {
        RecordKind::Pairs { .. } => pairs.add(kind, &records, &mut |_, _| panic!("there is room")),
        _ => add(kind, records),
    };
    for part in forms.iter().flat_map(|rows| rows.chunks(rows.rows.div_ceil(4))) {
        counter.count_part(column, &part, &mut emit).unwrap();
    }
    counter.end_parts();
}

fn count_pairs(grouping: &Grouping, mut pairs: Combiner, add: BatchSink) {
    let mut count = |kind, unique: ColumnarBatch| {
        let RecordKind::Pairs { column, set } = grouping.kind(kind) else { panic!("not pairs") };
        add(grouping.id(RecordKind::Partials { set }), grouping.count_pairs(column, set, &unique))
    };
    pairs.flush(&mut count).unwrap();
}

#[test]
fn a_narrow_count_goes_past_sixteen_bits() {
    let column = |bits: u32| Column {
        data_type: DataType::Int64,
        seed: bits.into(),
        bits,
        multiplier: 1,
        null_period: u64::MAX,
        outlier_period: if bits == 0 { u64::MAX } else { 1 },
    };
    let query = Query {
        keys: vec![column(0)],
        arguments: vec![column(1), column(2)],
        sets: vec![vec![0]],
        aggregates: vec![("count", 0, true), ("count", 1, true)],
        rows: 70_000,
    };
    assert_eq!(query.count(&query.grouping(0, 0), 1 << 20, 16, 0), query.reference());
}

proptest! {
    #[test]
    fn a_compact_shuffle_agrees_with_a_naive_reference_and_notices_lost_rows(
        mut query in query(),
        (sampled, max_words) in (0..1000usize, 0..300usize),
        codes in [1..60u32, 1..60u32, 1..60u32],
        memory in [prop_oneof![0..20_000usize, 0..4usize << 20], prop_oneof![0..20_000usize, 0..4usize << 20]],
        partitions in 1..20i64,
        as_pairs in prop_oneof![Just(0), any::<u32>()],
    ) {
        query.aggregates.retain(|&(function, _, distinct)| function != "sum" || !distinct);
        let expected = query.reference();
        let grouping = query.grouping(sampled, max_words).with_common_codes(&codes);
        for is_portable in [false, true] {
            tidewater_sys::force_portable_loops(is_portable);
            let (totals, _) = query.count_compactly(&grouping, memory, partitions, as_pairs, None);
            prop_assert!(Query::finish(&grouping, totals) == expected, "portable: {is_portable}");
        }
        let (mut totals, lost_rows) = query.count_compactly(&grouping, memory, partitions, as_pairs, Some(0));
        let mut grouped_rows = 0;
        totals.flush(&mut |kind, groups| {
            grouped_rows += grouping.rows_in(kind.index(), &groups) as usize;
            Ok(())
        }).unwrap();
        prop_assert_eq!(grouped_rows, query.rows * query.sets.len() + lost_rows);
    }

    #[test]
    fn the_counter_agrees_with_a_naive_reference(
        query in query(),
        (sampled, max_words) in (0..1000usize, 0..300usize),
        memory in prop_oneof![0..20_000usize, 0..4usize << 20],
        partitions in 1..20i64,
        in_parts in prop_oneof![Just(0), any::<u32>()],
    ) {
        let expected = query.reference();
        let grouping = query.grouping(sampled, max_words);
        for is_portable in [false, true] {
            tidewater_sys::force_portable_loops(is_portable);
            prop_assert!(query.count(&grouping, memory, partitions, in_parts) == expected, "portable: {is_portable}");
        }
    }
}
