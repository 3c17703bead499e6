//! Divides an `ORDER BY` with a large `LIMIT` or an `OFFSET` among tasks.
//!
//! Only one task could count the rows of a sort. A window can number them in segments, and breaks ties in the same way.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use tidewater_expr::relation::{Frame, Ranking, SortSpec, WindowCall, WindowFunction, WindowSpec};
use tidewater_expr::{ColumnDef, Literal, NamedExpr, Operation, ScalarExpr, SerializedType, schema_of};
use tidewater_physical_plan::Operator;
use tidewater_sort::Sorter;
use tidewater_types::Failure;

use super::Cutter;
use super::dense_rank::unchanged;
use super::flow::{Distribution, Flow};
use super::sort::{TASK_ROWS, gathered_rows};
use crate::input_sample::{RowSample, workspace};

/// One task keeps fewer rows than the first in memory, and sorts fewer than the second in less time than more stages take.
const MIN_WANTED_ROWS: u64 = 100_000;
const MIN_GATHERED_ROWS: f64 = 2e6;

impl Cutter<'_> {
    /// Returns the window that numbers the rows of a sort, if that is worthwhile.
    pub(super) fn numbering(&self, flow: &Flow, spec: &SortSpec) -> Option<WindowSpec> {
        let column = ColumnDef { name: "place".into(), data_type: SerializedType(DataType::Int64) };
        let function = WindowFunction::Ranking(Ranking::RowNumber);
        let calls = vec![WindowCall { column, function, frame: Frame::WHOLE_PARTITION }];
        let window = WindowSpec { partition: Vec::new(), order: spec.order.clone(), calls, top: None };
        let is_worthwhile = (spec.limit.is_some() || spec.offset > 0)
            && !spec.order.is_empty()
            && wanted_rows(spec) >= MIN_WANTED_ROWS
            && gathered_rows(flow, wanted_rows(spec)) >= MIN_GATHERED_ROWS
            && flow.distribution != Distribution::OneTask
            && self.cluster.slots > 1
            && self.can_cut(flow, &window, &flow.columns);
        is_worthwhile.then_some(window)
    }

    /// Only the rows of the statement's result need to be in order afterwards.
    pub(super) fn limit_by_numbers(
        &mut self,
        mut flow: Flow,
        spec: &SortSpec,
        numbering: &WindowSpec,
        is_result: bool,
    ) -> Result<Flow, Failure> {
        let (wanted, width) = (wanted_rows(spec), flow.columns.len());
        let (sample, is_unlike_sample) = (kept_sample(&flow, spec), flow.is_unlike_sample);
        if (wanted as f64) < TASK_ROWS {
            flow.push(&Operator::Sort(SortSpec {
                limit: Some(wanted),
                offset: 0,
                kept_columns: width,
                ..spec.clone()
            }));
            flow.sample.total_rows = gathered_rows(&flow, wanted);
            flow.distribution = Distribution::Any;
        }
        let numbered = self.window(flow, numbering)?;
        let place = |symbol: &str, bound: u64| {
            let bound: ArrayRef = Arc::new(Int64Array::from(vec![bound as i64]));
            let bound = Literal::first_of(&bound, &DataType::Int64).expect("it is a number");
            ScalarExpr::Apply(
                Operation::Binary(symbol.into()),
                vec![ScalarExpr::Column(width), ScalarExpr::Literal(bound)],
            )
        };
        let filter = NamedExpr {
            column: ColumnDef { name: "LIMIT".into(), data_type: SerializedType(DataType::Boolean) },
            scalar: ScalarExpr::Apply(
                Operation::Binary("AND".into()),
                vec![place(">", spec.offset), place("<=", wanted)],
            ),
        };
        let outputs = unchanged(&numbered)[..width].to_vec();
        let kept = Flow { sample, is_unlike_sample, ..numbered.project(Some(filter), outputs)? };
        if is_result {
            return Ok(self.sort(kept, &SortSpec { limit: None, offset: 0, ..spec.clone() }));
        }
        let outputs = unchanged(&kept)[..spec.kept_columns].to_vec();
        kept.project(None, outputs)
    }
}

fn wanted_rows(spec: &SortSpec) -> u64 {
    spec.limit.map_or(u64::MAX, |limit| limit + spec.offset).min(i64::MAX as u64)
}

/// The first rows of a flow's sample, which stand for those that the limit keeps.
fn kept_sample(flow: &Flow, spec: &SortSpec) -> RowSample {
    let first_rows = flow.rows().min(wanted_rows(spec) as f64);
    let sorted = || {
        let count = (flow.sample.rows() as f64 * first_rows / flow.rows()).ceil() as u64;
        let mut sorter =
            Sorter::new(schema_of(&flow.columns), &spec.order, &workspace()).ok()?.with_limit(count);
        flow.sample.batches.iter().try_for_each(|batch| sorter.push(batch)).ok()?;
        sorter.finish().ok()?.collect::<Result<_, _>>().ok()
    };
    let batches = sorted().unwrap_or_else(|| flow.sample.batches.clone());
    RowSample { batches, total_rows: (first_rows - spec.offset as f64).max(1.0), ..flow.sample }
}
