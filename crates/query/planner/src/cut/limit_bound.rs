//! Gives the scans below `ORDER BY` with `LIMIT` a filter on the first sort key, so that they can prune row groups.
//!
//! The sample's rows are rows of the input. So if `n` are wanted, none of them comes after the sample's `n`th. The answer
//! does not depend on the sample being true, because the job fails if fewer than `n` rows pass the filter.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use tidewater_expr::relation::SortColumn;
use tidewater_expr::{ColumnDef, Literal, NamedExpr, Operation, ScalarExpr, SerializedType, schema_of};
use tidewater_physical_plan::{Branch, Operator, Source};
use tidewater_sort::Sorter;
use tidewater_types::InputFormat;

use super::Cutter;
use super::flow::Flow;
use crate::input_sample::workspace;

/// The bound is a part of the plan.
const MAX_BOUND_BYTES: usize = 1 << 10;

impl Cutter<'_> {
    /// Returns whether it has added the filter.
    pub(super) fn filter_by_sampled_bound(&self, flow: &mut Flow, key: &SortColumn, wanted: u64) -> bool {
        let scanned_column = |branch: &Branch| {
            let Source::Table(scan) = branch.source else { return None };
            match &branch.operators[..] {
                _ if self.job.scans[scan].table.format != InputFormat::Parquet => None,
                [] => Some(key.column),
                [Operator::Project { outputs, .. }]
                    if let ScalarExpr::Column(at) = outputs[key.column].scalar =>
                {
                    Some(at)
                }
                _ => None,
            }
        };
        let Some(columns) = flow.branches.iter().map(scanned_column).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let Some(condition) = sampled_key(flow, key, wanted).and_then(|bound| is_not_after(&bound, key))
        else {
            return false;
        };
        for (branch, column) in flow.branches.iter_mut().zip(columns) {
            add_filter(branch, condition.map_columns(&|_| Some(column)).expect("it has a position"));
        }
        true
    }
}

/// The key of the sample's last wanted row.
fn sampled_key(flow: &Flow, key: &SortColumn, wanted: u64) -> Option<ArrayRef> {
    let column = &flow.columns[key.column];
    // Other types may be compared in another order than they are sorted in.
    let is_simple = match &column.data_type.0 {
        DataType::Utf8 | DataType::Date32 | DataType::Timestamp(..) => true,
        other => other.is_integer() || other.is_decimal(),
    };
    let has_enough = (1..=flow.sample.rows() as u64 / 2).contains(&wanted);
    if !is_simple || !has_enough || flow.sample.ignores_filter || !flow.sample.is_partial() {
        return None;
    }
    let order = [SortColumn { column: 0, ..*key }];
    let mut sorter = Sorter::new(schema_of([column]), &order, &workspace()).ok()?.with_limit(wanted);
    for batch in &flow.sample.batches {
        sorter.push(&batch.project(&[key.column]).ok()?).ok()?;
    }
    let last = sorter.finish().ok()?.last()?.ok()?;
    Some(last.column(0).slice(last.num_rows().checked_sub(1)?, 1))
}

/// A condition on the first column.
fn is_not_after(bound: &ArrayRef, key: &SortColumn) -> Option<ScalarExpr> {
    let is_null = ScalarExpr::Apply(Operation::IsNull, vec![ScalarExpr::Column(0)]);
    if bound.is_null(0) {
        return key.nulls_first.then_some(is_null);
    }
    let bound =
        Literal::first_of(bound, bound.data_type()).ok().filter(|it| it.bytes() <= MAX_BOUND_BYTES)?;
    let is_within =
        binary(ScalarExpr::Column(0), if key.descending { ">=" } else { "<=" }, ScalarExpr::Literal(bound));
    Some(if key.nulls_first { binary(is_null, "OR", is_within) } else { is_within })
}

fn add_filter(branch: &mut Branch, condition: ScalarExpr) {
    let unchanged = |(at, column): (usize, &ColumnDef)| NamedExpr {
        column: column.clone(),
        scalar: ScalarExpr::Column(at),
    };
    let (filter, outputs) = match branch.operators.pop() {
        Some(Operator::Project { filter, outputs }) => (filter, outputs),
        _ => (None, branch.columns.iter().enumerate().map(unchanged).collect()),
    };
    let filter = match filter {
        Some(NamedExpr { column, scalar }) => NamedExpr { column, scalar: binary(condition, "AND", scalar) },
        None => {
            let column = ColumnDef { name: "LIMIT".into(), data_type: SerializedType(DataType::Boolean) };
            NamedExpr { column, scalar: condition }
        }
    };
    branch.operators.push(Operator::Project { filter: Some(filter), outputs });
}

fn binary(left: ScalarExpr, symbol: &str, right: ScalarExpr) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Binary(symbol.into()), vec![left, right])
}
