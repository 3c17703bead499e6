//! Tests that rows give exact answers after passing through combiners of any size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, Int64Type};
use proptest::prelude::*;
use tidewater_aggregate::{
    AggregateExpr, AggregateFunctionRef, ColumnarBatch, Combiner, DistinctCounter, Grouping, InputEncoder,
    KeyDictionary, RecordKind,
};
use tidewater_types::Failure;

/// `SELECT key, function(argument) GROUP BY key`.
fn grouping(argument: &DataType, function: &str, distinct: bool) -> Grouping {
    let column =
        |name, data_type: &DataType| [(Field::new(name, data_type.clone(), true), KeyDictionary::default())];
    let function = AggregateFunctionRef::named(function).unwrap();
    let aggregate = AggregateExpr { function, arguments: vec![0], distinct, name: "f(x)".into() };
    Grouping::new(column("key", &DataType::Int64), &[vec![0]], 1, column("x", argument), &[aggregate])
}

/// Combines the rows in `memory` bytes, and then aggregates the partials in a table that holds them all.
fn answer(
    keys: &[Option<i64>],
    argument: ArrayRef,
    function: &str,
    distinct: bool,
    memory: usize,
) -> Result<Vec<(ArrayRef, ArrayRef)>, Failure> {
    let grouping = grouping(argument.data_type(), function, distinct);
    let rows = InputEncoder::new(&grouping, usize::MAX).encode(
        keys.len(),
        &[Arc::new(Int64Array::from(keys.to_vec()))],
        &[argument],
    )?;
    let (mut first, mut second) =
        (Combiner::new(&grouping, memory, 0.01), Combiner::new(&grouping, 1 << 30, 0.0));
    let mut pass_on =
        |kind, batch: ColumnarBatch| second.add(kind, &batch, &mut |_, _| panic!("there is room"));
    let mut partials = rows.partials(0);
    if distinct {
        // As in a map task, a row whose value is NULL bypasses the counter, but still creates its group.
        let is_null = |row: &u32| rows.nulls(0).is_some_and(|nulls| nulls.is_null(*row as usize));
        let (nulls, values): (Vec<_>, Vec<_>) = (0..keys.len() as u32).partition(is_null);
        if !values.is_empty() {
            let values = rows.rows(0, true).take(&values);
            let mut counter = DistinctCounter::new(&grouping, Some(0), memory);
            counter.count(0, &values, &mut pass_on).and_then(|()| counter.flush(&mut pass_on)).unwrap();
        }
        partials = partials.take(&nulls);
    }
    first.add(grouping.id(RecordKind::Partials { set: 0 }), &partials, &mut pass_on).unwrap();
    first.flush(&mut pass_on).unwrap();
    let mut groups = Vec::new();
    let mut keep = |_, batch| {
        groups.push(batch);
        Ok(())
    };
    second.flush(&mut keep).unwrap();
    let finish = |batch| grouping.finish(0, batch).map(|(keys, values)| (keys[0].clone(), values[0].clone()));
    groups.iter().map(finish).collect()
}

fn float(function: &str, values: &[f64]) -> f64 {
    let argument = Arc::new(Float64Array::from(values.to_vec()));
    answer(&vec![None; values.len()], argument, function, false, 0).unwrap()[0]
        .1
        .as_primitive::<Float64Type>()
        .value(0)
}

fn sums(groups: Vec<(ArrayRef, ArrayRef)>) -> BTreeMap<Option<i64>, Option<i128>> {
    let pairs = groups.iter().flat_map(|(keys, sums)| {
        keys.as_primitive::<Int64Type>().iter().zip(sums.as_primitive::<Decimal128Type>())
    });
    pairs.collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn integer_sums_never_wrap(
        rows in prop::collection::vec((prop::option::of(0..3000i64), prop::option::of(any::<i64>())), 1..6000),
        few in 1..3000i64,
        memory in 0..300_000usize,
        distinct: bool,
    ) {
        // Rounding makes values repeat.
        let rows: Vec<_> = rows.iter().map(|(key, value)| (key.map(|key| key % few), value.map(|value| value >> 59 << 59))).collect();
        let counted: Vec<_> = if distinct { BTreeSet::from_iter(rows.clone()).into_iter().collect() } else { rows.clone() };
        let mut expected = BTreeMap::<_, Option<i128>>::new();
        for (key, value) in counted {
            let sum = expected.entry(key).or_default();
            *sum = value.map(|value| sum.unwrap_or(0) + i128::from(value)).or(*sum);
        }
        let (keys, values): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        prop_assert_eq!(sums(answer(&keys, Arc::new(Int64Array::from(values)), "sum", distinct, memory).unwrap()), expected);
    }

    /// A single hardware addition or division is correctly rounded, so it serves as the reference.
    #[test]
    fn floats_are_rounded_once(a: f64, b: f64, noise in prop::collection::vec(any::<f64>(), 0..50), count in 1..20usize) {
        let cancelling = noise.iter().copied().chain(noise.iter().map(|value| -value));
        let values: Vec<_> = [a].into_iter().chain(cancelling).chain([b]).collect();
        prop_assert_eq!(float("sum", &values), a + b);
        let mut padded = vec![0.0; count];
        padded[0] = a;
        prop_assert_eq!(float("avg", &padded), a / count as f64);
    }
}

#[test]
fn float_sums_follow_ieee_754_at_the_edges() {
    assert_eq!(float("sum", &[f64::MAX, f64::MAX, -f64::MAX]), f64::MAX);
    assert_eq!(float("sum", &[f64::MAX, f64::MAX]), f64::INFINITY);
    assert_eq!(float("avg", &[f64::MAX, f64::MAX]), f64::MAX);
    assert_eq!(float("sum", &[5e-324; 3]), 1.5e-323);
    assert_eq!(float("sum", &[1.0, f64::NEG_INFINITY]), f64::NEG_INFINITY);
    assert!(float("sum", &[f64::INFINITY, f64::NEG_INFINITY]).is_nan());
    assert_eq!(float("sum", &vec![0.1; 1 << 20]), 0.1 * f64::from(1 << 20));
}

#[test]
fn only_the_final_sum_has_to_fit() {
    let most = 10i128.pow(38) - 1;
    let sum = |values: Vec<i128>| {
        answer(&vec![None; values.len()], Arc::new(Decimal128Array::from(values)), "sum", false, 0).map(sums)
    };
    assert_eq!(sum(vec![most, most, most, -most, -most]).unwrap()[&None], Some(most));
    assert_eq!(sum(vec![most, 1]).unwrap_err().message, "f(x) overflows: it needs more than 38 digits");
}

#[test]
fn a_full_table_keeps_its_frequent_groups_and_loses_no_row() {
    const ROWS: i64 = 400_000;
    const FREQUENT_KEYS: i64 = 100;
    let grouping = grouping(&DataType::Int64, "sum", false);
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(
        (0..ROWS).map(|row| if row % 2 == 0 { row / 2 % FREQUENT_KEYS } else { -row }),
    ));
    let ones: ArrayRef = Arc::new(Int64Array::from(vec![1; ROWS as usize]));
    let rows = InputEncoder::new(&grouping, usize::MAX).encode(ROWS as usize, &[keys], &[ones]).unwrap();
    let mut combiner = Combiner::new(&grouping, 256 << 10, 0.01);
    let mut partials = Vec::new();
    let mut keep = |_, batch: ColumnarBatch| {
        let (keys, sums) = grouping.finish(0, &batch).unwrap();
        let keys = keys[0].as_primitive::<Int64Type>().values().iter().copied();
        partials.extend(keys.zip(sums[0].as_primitive::<Decimal128Type>().values().iter().copied()));
        Ok(())
    };
    combiner.add(grouping.id(RecordKind::Partials { set: 0 }), &rows.partials(0), &mut keep).unwrap();
    combiner.flush(&mut keep).unwrap();
    assert_eq!(partials.iter().map(|(_, sum)| sum).sum::<i128>(), ROWS.into());
    // The first eviction empties the table, and the dozens that follow keep the frequent keys.
    assert_eq!(partials.iter().filter(|(key, _)| *key >= 0).count() as i64, 2 * FREQUENT_KEYS);
}

/// Values that a sum holds as scaled integers, as limbs or as outliers.
fn numbers() -> impl Strategy<Value = Vec<f64>> {
    let amount = || (-9_000_000..9_000_000).prop_map(|cents| f64::from(cents) / 100.0);
    let near_amount =
        (amount(), 1..900u64).prop_map(|(it, error)| f64::from_bits((it + 0.5).to_bits() + error));
    let odd = prop::sample::select(vec![f64::NAN, f64::INFINITY, -0.0, 1e300, 5e-324]);
    let of = |value: BoxedStrategy<f64>| prop::collection::vec(value, 60);
    prop_oneof![
        of(amount().boxed()),
        of(near_amount.boxed()),
        of((-1e9..1e9).boxed()),
        of(prop_oneof![9 => amount(), 1 => odd].boxed()),
        of(any::<f64>().boxed()),
    ]
}

proptest! {
    #[test]
    fn packed_rows_and_partials_give_the_same_groups_to_the_bit(
        numbers in numbers(),
        data_type in prop::sample::select(vec![DataType::Float64, DataType::Float32, DataType::Int64, DataType::UInt64]),
        nulls in prop::array::uniform3(prop_oneof![Just(0), Just(u64::MAX), any::<u64>()]),
        calls in prop::collection::vec((prop::sample::select(vec!["count", "sum", "min", "max"]), 0..3usize), 1..9),
    ) {
        let rows = numbers.len();
        let filtered = nulls.map(|nulls| {
            let values = numbers.iter().enumerate().map(|(row, &value)| (nulls >> row & 1 == 0).then_some(value));
            arrow::compute::cast(&Float64Array::from_iter(values), &data_type).unwrap()
        });
        let key: ArrayRef = Arc::new(Int64Array::from_iter_values((0..rows as i64).map(|row| row % 50)));
        let arguments = [&filtered[..], std::slice::from_ref(&key)].concat();
        let column = |array: &ArrayRef| (Field::new("x", array.data_type().clone(), true), KeyDictionary::default());
        let aggregate = |&(function, at): &(&str, usize)| AggregateExpr {
            function: AggregateFunctionRef::named(function).unwrap(),
            arguments: vec![at],
            distinct: at == 3,
            name: function.into(),
        };
        let aggregates = Vec::from_iter(calls.iter().chain([&("count", 3)]).map(aggregate));
        let grouping = Grouping::new([column(&key)], &[vec![0]], 1, arguments.iter().map(column), &aggregates)
            .with_argument_sources(&[0, 0, 0, 3]);
        let kind = grouping.id(RecordKind::Partials { set: 0 });
        let combine = |batches: &[ColumnarBatch]| {
            let (mut combiner, mut groups) = (Combiner::new(&grouping, 1 << 30, 0.0), Vec::new());
            batches.iter().for_each(|batch| combiner.add(kind, batch, &mut |_, _| panic!("there is room")).unwrap());
            combiner.flush(&mut |_, batch| {
                groups.push(batch);
                Ok(())
            }).unwrap();
            ColumnarBatch::concat(&groups)
        };
        let finish = |batches: &[ColumnarBatch]| {
            let (keys, results) = grouping.finish(0, &combine(batches)).unwrap();
            let order = arrow::compute::sort_to_indices(&keys[0], None, None).unwrap();
            arrow::compute::take_arrays(&results, &order, None).unwrap()
        };
        let input = InputEncoder::new(&grouping, usize::MAX).encode(rows, &[key], &arguments).unwrap();
        let expected = finish(&[input.partials(0)]);
        prop_assert_eq!(&finish(&Vec::from_iter(grouping.measures_of(0, 0, &input.rows(0, true)))), &expected);
        for partials in [input.partials(0), combine(&[input.partials(0)])] {
            let Some(parts) = grouping.split_by_form(kind, &partials) else { continue };
            prop_assert_eq!(&finish(&parts), &expected);
            prop_assert_eq!(&finish(&[ColumnarBatch::concat(&parts)]), &expected);
        }
    }
}
