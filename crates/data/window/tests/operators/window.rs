//! The window against a reference that lists each row's frame.

use arrow::datatypes::{DataType, i256};
use datafusion_common::ScalarValue;
use rand::prelude::*;
use tidewater_aggregate::{
    AggregateExpr, AggregateFunctionRef, DistinctEffect, MovingAggregate, ParameterType, decimal_mean,
};
use tidewater_batch::{Rows, Workspace};
use tidewater_expr::relation::{
    Frame, FrameBound, FrameRow, PartitionTop, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};
use tidewater_expr::{Literal, Percentile, schema_of};
use tidewater_sort::RangeBounds;
use tidewater_window::{Carry, CarryWriter, Segmentation, Window};

use crate::table::*;

/// Two columns for the partition and two for the order come before these.
const FIRST_KEY: usize = 2;
const ANY: usize = 4;
const NUMBER: usize = 5;
const DOUBLE: usize = 6;
const BOOLEAN: usize = 7;
const RANGE_BOUNDS: [usize; 2] = [8, 9];

/// The sorted rows of a partition, and the number of each one's group of peers.
struct Partition<'a> {
    spec: &'a WindowSpec,
    rows: &'a [Row],
    groups: Vec<usize>,
}

fn reference(spec: &WindowSpec, table: &Table) -> Vec<Row> {
    let keys = Vec::from_iter(spec.partition.iter().map(|&column| SortColumn {
        column,
        descending: false,
        nulls_first: true,
    }));
    let mut rows = table.rows.clone();
    rows.sort_by(|a, b| {
        compare_by(&keys, a, b).then(compare_by(&spec.order, a, b)).then_with(|| compare_whole(a, b))
    });
    let mut output = Vec::new();
    for rows in rows.chunk_by(|a, b| compare_by(&keys, a, b).is_eq()) {
        let peers = rows.chunk_by(|a, b| compare_by(&spec.order, a, b).is_eq());
        let groups = peers.enumerate().flat_map(|(group, peers)| vec![group; peers.len()]).collect();
        let partition = Partition { spec, rows, groups };
        for at in (0..rows.len())
            .filter(|&at| spec.top.is_none_or(|top| partition.rank(top.ranking, at) as u64 <= top.limit))
        {
            output.push(
                rows[at]
                    .iter()
                    .cloned()
                    .chain(spec.calls.iter().map(|call| partition.result(call, at)))
                    .collect(),
            );
        }
    }
    output.sort_by(compare_whole);
    output
}

impl Partition<'_> {
    fn rank(&self, ranking: Ranking, at: usize) -> usize {
        1 + match ranking {
            Ranking::RowNumber => at,
            Ranking::Rank => self.groups.partition_point(|&group| group < self.groups[at]),
            Ranking::DenseRank => self.groups[at],
        }
    }

    fn frame(&self, frame: Frame, at: usize) -> Vec<&Row> {
        let against = |bound, other: usize| match bound {
            FrameBound::Unbounded => std::cmp::Ordering::Equal,
            FrameBound::Rows(offset) => (other as i64 - at as i64).cmp(&offset),
            FrameBound::Groups(offset) => (self.groups[other] as i64 - self.groups[at] as i64).cmp(&offset),
            FrameBound::Value(column) => {
                compare_in(&self.spec.order[0], &self.rows[other][FIRST_KEY], &self.rows[at][column])
            }
        };
        let is_within =
            |&other: &usize| against(frame.start, other).is_ge() && against(frame.end, other).is_le();
        (0..self.rows.len()).filter(is_within).map(|other| &self.rows[other]).collect()
    }

    fn result(&self, call: &WindowCall, at: usize) -> ScalarValue {
        let count = self.rows.len();
        let values = |rows: Vec<&Row>, column: usize, skips_nulls: bool| {
            Vec::from_iter(
                rows.into_iter()
                    .map(|row| row[column].clone())
                    .filter(|value| !(skips_nulls && value.is_null())),
            )
        };
        let result = match call.function.clone() {
            WindowFunction::Ranking(ranking) => Some((self.rank(ranking, at) as i64).into()),
            WindowFunction::PercentRank => {
                Some(((self.rank(Ranking::Rank, at) - 1) as f64 / (count - 1).max(1) as f64).into())
            }
            WindowFunction::CumeDist => {
                Some((self.frame(Frame::UP_TO_PEERS, at).len() as f64 / count as f64).into())
            }
            WindowFunction::Ntile(tiles) => {
                let mut dealt = Vec::from_iter((0..count as u64).map(|row| row % tiles));
                dealt.sort();
                Some((dealt[at] as i64 + 1).into())
            }
            WindowFunction::Shift { value, offset: 0, .. } => Some(self.rows[at][value].clone()),
            WindowFunction::Shift { value, offset, default, ignore_nulls } => {
                let rows = if offset < 0 {
                    self.rows[..at].iter().rev().collect()
                } else {
                    self.rows[at + 1..].iter().collect()
                };
                values(rows, value, ignore_nulls)
                    .into_iter()
                    .nth(offset.unsigned_abs() as usize - 1)
                    .or(default.value().ok())
            }
            WindowFunction::Value { value, row, ignore_nulls } => {
                let mut values = values(self.frame(call.frame, at), value, ignore_nulls);
                if let FrameRow::Nth(nth) = row {
                    values.into_iter().nth(nth as usize - 1)
                } else {
                    values.pop()
                }
            }
            WindowFunction::Aggregate(expr) => {
                aggregate(&expr, &call.column.data_type.0, self.frame(call.frame, at))
            }
            WindowFunction::Percentile { value, fraction, distinct } => {
                percentile(values(self.frame(call.frame, at), value, true), fraction, distinct)
            }
        };
        result.unwrap_or_else(|| (&call.column.data_type.0).try_into().unwrap())
    }
}

fn units(value: &ScalarValue) -> i128 {
    match *value {
        ScalarValue::Int64(Some(number)) => number.into(),
        ScalarValue::Decimal128(Some(units), ..) => units,
        _ => unreachable!(),
    }
}

fn double(value: &ScalarValue) -> f64 {
    match *value {
        ScalarValue::Float64(Some(number)) if number.is_nan() => f64::NAN,
        ScalarValue::Float64(Some(number)) => number + 0.0,
        ScalarValue::Int64(_) => units(value) as f64,
        _ => units(value) as f64 / 100.0,
    }
}

fn aggregate(expr: &AggregateExpr, result: &DataType, mut rows: Vec<&Row>) -> Option<ScalarValue> {
    let name = expr.function.name();
    let (Some(&first), Some(&last)) = (expr.arguments.first(), expr.arguments.last()) else {
        return Some((rows.len() as i64).into());
    };
    rows.retain(|row| !row[last].is_null() && (name.ends_with("_by") || !row[first].is_null()));
    if expr.distinct || name == "approx_count_distinct" {
        rows.sort_by(|a, b| compare(&a[first], &b[first]));
        rows.dedup_by(|a, b| compare(&a[first], &b[first]).is_eq());
    }
    let order = |a: &&Row, b: &&Row| {
        let by = |compare: fn(&ScalarValue, &ScalarValue) -> std::cmp::Ordering| {
            compare(&a[last], &b[last]).then(compare(&a[first], &b[first]))
        };
        by(compare).then(by(compare_exactly))
    };
    let sum = || rows.iter().map(|row| units(&row[first])).sum::<i128>();
    let scale = |data_type: &DataType| if *data_type == DECIMAL { 2 } else { 0 };
    Some(match name {
        "count" | "approx_count_distinct" => (rows.len() as i64).into(),
        "count_if" => (rows.iter().filter(|row| row[first] == true.into()).count() as i64).into(),
        "min" | "bool_and" | "arg_min" | "min_by" => rows.into_iter().min_by(order)?[first].clone(),
        "max" | "bool_or" | "arg_max" | "max_by" => rows.into_iter().max_by(order)?[first].clone(),
        "sum" if first == NUMBER => ScalarValue::Decimal128(rows.first().map(|_| sum()), 38, scale(result)),
        "avg" if first == NUMBER => {
            let scale = scale(&rows.first()?[first].data_type());
            decimal_mean(i256::from_i128(sum()), rows.len() as u64, scale).into()
        }
        _ => {
            let mut moving = MovingAggregate::named(name).unwrap();
            rows.iter().rev().for_each(|row| moving.add(&[double(&row[first]), double(&row[last])]));
            moving.result().into()
        }
    })
}

fn percentile(mut values: Vec<ScalarValue>, fraction: u64, is_distinct: bool) -> Option<ScalarValue> {
    values.sort_by(compare);
    values.dedup_by(|a, b| is_distinct && compare(a, b).is_eq());
    let position = fraction as f64 / Percentile::ONE as f64 * values.len().checked_sub(1)? as f64;
    let [near, far] = [position.floor(), position.ceil()].map(|rank| double(&values[rank as usize]));
    let is_between = position.fract() > 0.0 && near != far;
    Some(if is_between { near * (1.0 - position.fract()) + far * position.fract() } else { near }.into())
}

fn random_offset(random: &mut StdRng) -> i64 {
    *[0, 0, -1, -1, 1, 1, -3, 2, -150, 150, i64::MIN, i64::MAX].choose(random).unwrap()
}

fn random_function(random: &mut StdRng, table: &Table) -> WindowFunction {
    let any = &table.columns[ANY].data_type.0;
    let count = *[1, 2, 7, 100, u64::MAX].choose(random).unwrap();
    match random.random_range(0..14) {
        0 => WindowFunction::Ranking(random_ranking(random)),
        1 => [WindowFunction::PercentRank, WindowFunction::CumeDist, WindowFunction::Ntile(count)]
            .choose(random)
            .unwrap()
            .clone(),
        2 | 3 => {
            let default = if random.random() { value(any, 9, false) } else { any.try_into().unwrap() };
            let default = Literal::new(&default).unwrap();
            WindowFunction::Shift {
                value: ANY,
                offset: random_offset(random),
                default,
                ignore_nulls: random.random(),
            }
        }
        4 | 5 => {
            let row = if random.random() { FrameRow::Last } else { FrameRow::Nth(count) };
            WindowFunction::Value { value: ANY, row, ignore_nulls: random.random() }
        }
        6 => {
            let fraction = Percentile::ONE / 4 * random.random_range(0..=4);
            WindowFunction::Percentile { value: DOUBLE, fraction, distinct: random.random() }
        }
        7..10 => random_aggregate(
            AggregateFunctionRef::named(["sum", "avg", "count"].choose(random).unwrap()).unwrap(),
            random,
            table,
        ),
        _ => {
            let all = AggregateFunctionRef::all().filter(|it| {
                !it.parameters().contains(&ParameterType::Binary) && !it.name().contains("bitmap")
            });
            random_aggregate(all.choose(random).unwrap(), random, table)
        }
    }
}

fn random_aggregate(function: AggregateFunctionRef, random: &mut StdRng, table: &Table) -> WindowFunction {
    let argument = |parameter: &ParameterType| match parameter {
        ParameterType::Any => *[ANY, ANY, DOUBLE].choose(random).unwrap(),
        ParameterType::Number => *[NUMBER, DOUBLE].choose(random).unwrap(),
        ParameterType::Boolean => BOOLEAN,
        ParameterType::Binary => unreachable!("no window has a state that grows"),
    };
    let arguments = Vec::from_iter(function.parameters().iter().map(argument));
    let types = Vec::from_iter(arguments.iter().map(|&at| table.columns[at].data_type.0.clone()));
    let distinct =
        function.distinct_effect(&types) == DistinctEffect::Deduplicates && random.random_bool(0.3);
    WindowFunction::Aggregate(AggregateExpr { function, arguments, distinct, name: "call".into() })
}

fn random_ranking(random: &mut StdRng) -> Ranking {
    *[Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank].choose(random).unwrap()
}

fn random_case(random: &mut StdRng) -> (WindowSpec, Table) {
    let has_ranges = random.random_bool(0.4);
    let top = random
        .random_bool(0.15)
        .then(|| PartitionTop { ranking: random_ranking(random), limit: random.random_range(0..4) });
    let mut types = Vec::from_iter((0..=ANY).map(|_| random_type(random)));
    types.extend([
        if random.random() { DataType::Int64 } else { DECIMAL },
        DataType::Float64,
        DataType::Boolean,
    ]);
    if has_ranges {
        types[FIRST_KEY] = DataType::Int32;
    }
    let count = *[0, 1, 40, 200, 600].choose(random).unwrap() * if top.is_some() { 15 } else { 1 };
    let distinct = *[3, 20, 1000].choose(random).unwrap();
    let mut table = Table::random(random, &types, count, distinct);
    for _ in RANGE_BOUNDS.iter().filter(|_| has_ranges) {
        let offset = ScalarValue::from(random.random_range(-30..30));
        table.columns.push(column_def(DataType::Int32));
        table.rows.iter_mut().for_each(|row| row.push(row[FIRST_KEY].add(&offset).unwrap()));
    }
    let call = |random: &mut StdRng| {
        let function = if top.is_some() {
            WindowFunction::Ranking(random_ranking(random))
        } else {
            random_function(random, &table)
        };
        let [start, end] =
            RANGE_BOUNDS.map(|column| match random.random_range(0..3 + u8::from(has_ranges)) {
                0 => FrameBound::Unbounded,
                1 => FrameBound::Rows(random_offset(random)),
                2 => FrameBound::Groups(random_offset(random)),
                _ => FrameBound::Value(column),
            });
        let frame = *[Frame::UP_TO_PEERS, Frame::WHOLE_PARTITION]
            .get(random.random_range(0..8))
            .unwrap_or(&Frame { start, end });
        WindowCall { column: column_def(function.result_type(&table.columns).unwrap()), function, frame }
    };
    let calls = (0..random.random_range(usize::from(top.is_none())..4)).map(|_| call(random)).collect();
    let order_end = FIRST_KEY + random.random_range(usize::from(has_ranges)..=2);
    let order = random_keys(random, FIRST_KEY..order_end);
    (WindowSpec { partition: (0..random.random_range(0..=FIRST_KEY)).collect(), order, calls, top }, table)
}

#[test]
fn agrees_with_listing_each_frame() {
    for_each_seed(400, |random| {
        let (spec, table) = random_case(random);
        let expected = reference(&spec, &table);
        let spilled_bytes = for_each_budget(|workspace| {
            let mut window = Window::new(&spec, &table.columns, workspace).unwrap();
            table.shuffled_batches(random).iter().for_each(|batch| window.push(batch).unwrap());
            let mut found = finish(window, &spec, &table);
            found.sort_by(compare_whole);
            assert_same_rows(&found, &expected, &(&spec, workspace.memory()));
        });
        assert!(spilled_bytes > 0 || expected.len() < 500);
    });
}

fn finish(window: Window, spec: &WindowSpec, table: &Table) -> Vec<Row> {
    let mut found = Vec::new();
    let finished = window.finish(&mut |batch| {
        found.extend(rows_of(batch, &spec.output_columns(&table.columns)));
        Ok(())
    });
    finished.map(|()| found).unwrap()
}

/// Sends a producer's rows and carries to the segments of one partition, and returns the carries.
fn produce(
    spec: &WindowSpec,
    table: &Table,
    bounds: &RangeBounds,
    segments: &mut [Window],
    workspace: &Workspace,
    random: &mut StdRng,
) -> Vec<Row> {
    // The segments of another partition come first.
    const FIRST: u32 = 2;
    let schema = schema_of(&table.columns);
    let mut writer = CarryWriter::new(spec, &schema, &[FIRST, segments.len() as u32], workspace).unwrap();
    for batch in table.shuffled_batches(random).iter().filter(|batch| batch.num_rows() > 0) {
        let rows = Rows::of(batch, &schema).unwrap();
        let targets = bounds.ranges(&rows);
        writer.add(&rows, &Vec::from_iter(targets.iter().map(|segment| FIRST + segment))).unwrap();
        targets
            .iter()
            .enumerate()
            .for_each(|(row, &to)| segments[to as usize].push(&batch.slice(row, 1)).unwrap());
    }
    let mut sent = Vec::new();
    let mut send = |carry: Carry, rows: &Rows, targets: &[u32]| {
        let schema = carry.schema(spec, &schema);
        let columns =
            Vec::from_iter(schema.fields().iter().map(|field| column_def(field.data_type().clone())));
        for (row, values) in rows_of(&rows.clone().into_batch(&schema), &columns).into_iter().enumerate() {
            let Some(to) = targets[row].checked_sub(FIRST) else { continue };
            segments[to as usize].push_carry(carry, rows.slice(row..row + 1))?;
            sent.push([vec![(carry as u8).into(), to.into()], values].concat());
        }
        Ok(())
    };
    writer.finish(&mut send).unwrap();
    sent.sort_by(compare_whole);
    sent
}

#[test]
fn segments_with_carries_agree_with_the_whole_partition() {
    let cut_cases = std::cell::Cell::new(0);
    for_each_seed(500, |random| {
        let (mut spec, table) = random_case(random);
        let schema = schema_of(&table.columns);
        spec.partition.clear();
        let alone = spec.clone();
        spec.calls.retain(|call| {
            Segmentation::of(&WindowSpec { calls: vec![call.clone()], ..alone.clone() }, &schema).is_some()
        });
        let segmentation =
            Segmentation::of(&spec, &schema).filter(|_| !spec.calls.is_empty() && !table.rows.is_empty());
        let Some(Segmentation { order, .. }) = segmentation else { return };
        cut_cases.update(|cases| cases + 1);
        let sample = Rows::of(&table.shuffled_batches(random)[0], &schema).unwrap();
        let mut bounds = Vec::from_iter((0..sample.count.min(20)).map(|row| order.bound_at(&sample, row)));
        bounds.sort();
        let ranges = RangeBounds::new(order, &bounds);
        let expected = reference(&spec, &table);
        let producer_rows = table.rows.len().div_ceil(random.random_range(1..4));
        let mut first_attempt = None;
        for_each_budget(|workspace| {
            let mut segments = Vec::from_iter(
                (0..=bounds.len()).map(|_| Window::for_segment(&spec, &table.columns, workspace).unwrap()),
            );
            let parts = table
                .rows
                .chunks(producer_rows)
                .map(|rows| Table { columns: table.columns.clone(), rows: rows.to_vec() });
            let carries = Vec::from_iter(
                parts.flat_map(|part| produce(&spec, &part, &ranges, &mut segments, workspace, random)),
            );
            assert_same_rows(&carries, first_attempt.get_or_insert_with(|| carries.clone()), &spec);
            let mut found =
                Vec::from_iter(segments.into_iter().flat_map(|window| finish(window, &spec, &table)));
            found.sort_by(compare_whole);
            assert_same_rows(&found, &expected, &spec);
        });
    });
    assert!(cut_cases.get() > 100);
}
