//! The sort and its ranges against a plain sort.

use std::path::Path;

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use rand::prelude::*;
use tidewater_batch::{Rows, Workspace};
use tidewater_expr::relation::SortColumn;
use tidewater_expr::schema_of;
use tidewater_sort::{RangeBounds, RowOrder, Sorter};

use crate::table::*;

fn random_table(random: &mut StdRng) -> Table {
    let types = Vec::from_iter((0..random.random_range(0..5)).map(|_| random_type(random)));
    let count = *[0, 1, 30, 1000, 9000].choose(random).unwrap();
    let distinct = *[3, 50, 100_000].choose(random).unwrap();
    Table::random(random, &types, count, distinct)
}

#[test]
fn agrees_with_a_plain_sort() {
    for_each_seed(80, |random| {
        let table = random_table(random);
        let key_count = random.random_range(0..=table.columns.len());
        let keys = random_keys(random, 0..key_count);
        let limit = *[None, None, None, Some(0), Some(1), Some(10), Some(700), Some(u64::MAX)]
            .choose(random)
            .unwrap();
        let mut expected = table.rows.clone();
        expected.sort_by(|a, b| compare_by(&keys, a, b).then_with(|| compare_whole(a, b)));
        expected.truncate(limit.unwrap_or(u64::MAX) as usize);
        let spilled_bytes = for_each_budget(|workspace| {
            let sorter = Sorter::new(schema_of(&table.columns), &keys, workspace).unwrap();
            let mut sorter = limit.into_iter().fold(sorter, Sorter::with_limit);
            table.shuffled_batches(random).iter().for_each(|batch| sorter.push(batch).unwrap());
            let found = Vec::from_iter(
                sorter.finish().unwrap().flat_map(|batch| rows_of(&batch.unwrap(), &table.columns)),
            );
            assert_same_rows(&found, &expected, &(&keys, limit, workspace.memory()));
        });
        assert!(spilled_bytes > 0 || expected.len() < 1000);
    });
}

#[test]
fn a_row_is_in_the_range_of_the_last_bound_that_does_not_come_after_it() {
    for_each_seed(40, |random| {
        let table = random_table(random);
        let keys = random_keys(random, 0..table.columns.len().min(2));
        let schema = schema_of(&table.columns);
        let Some(batch) = table.shuffled_batches(random).into_iter().find(|batch| batch.num_rows() > 0)
        else {
            return;
        };
        let rows = Rows::of(&batch, &schema).unwrap();
        let order = RowOrder::new(&schema, &keys);
        let mut bounds = Vec::from_iter((0..rows.count).step_by(7).map(|row| order.bound_at(&rows, row)));
        bounds.sort();
        let ranges = RangeBounds::new(order.clone(), &bounds).ranges(&rows);
        for (row, &range) in ranges.iter().enumerate() {
            assert_eq!(range as usize, bounds.partition_point(|bound| *bound <= order.bound_at(&rows, row)));
        }
        let mut sorted = Vec::from_iter(rows_of(&batch, &table.columns).into_iter().zip(ranges));
        sorted.sort_by(|(a, _), (b, _)| compare_by(&keys, a, b).then_with(|| compare_whole(a, b)));
        assert!(sorted.is_sorted_by_key(|(_, range)| range));
    });
}

/// It would not end if every NULL were read once for each few bytes of the string.
#[test]
fn one_long_string_among_many_nulls_is_read_once() {
    let mut rows = vec![vec![ScalarValue::Utf8(None)]; 500_000];
    rows[0][0] = ScalarValue::Utf8(Some("x".repeat(4 << 20)));
    let table = Table { columns: vec![column_def(DataType::Utf8)], rows };
    let workspace = Workspace::new(256 << 20, Path::new("unused"), || {});
    let key = SortColumn { column: 0, descending: false, nulls_first: false };
    let mut sorter = Sorter::new(schema_of(&table.columns), &[key], &workspace).unwrap();
    table
        .shuffled_batches(&mut StdRng::seed_from_u64(0))
        .iter()
        .for_each(|batch| sorter.push(batch).unwrap());
    assert_eq!(rows_of(&sorter.finish().unwrap().next().unwrap().unwrap(), &table.columns)[0], table.rows[0]);
}
