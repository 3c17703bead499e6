//! Lets several tasks compute `dense_rank` over a hot partition.
//!
//! Producers cannot send carries for it, because their counts of distinct keys do not add up. So a first window marks one row
//! in each group of peers, and the second counts the marks up to each row's peers.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef};
use tidewater_expr::relation::{Frame, Ranking, WindowCall, WindowFunction, WindowSpec};
use tidewater_expr::{ColumnDef, Literal, NamedExpr, Operation, ScalarExpr, SerializedType, schema_of};
use tidewater_types::Failure;
use tidewater_window::Segmentation;

use super::Cutter;
use super::flow::Flow;

/// A second exchange pays if the hottest partition has the rows of this many slots.
const MIN_HOT_SLOTS: f64 = 2.0;

impl Cutter<'_> {
    /// Whether a window's hot partitions can be cut into segments, within the memory that producers have for their carries.
    pub(super) fn can_cut(&self, flow: &Flow, spec: &WindowSpec, columns: &[ColumnDef]) -> bool {
        const CARRIES_SHARE: usize = 16;
        let memory = self.resources.task_memory(self.request.overrides).as_usize() / CARRIES_SHARE;
        let row_bytes = flow.row_bytes() as usize;
        Segmentation::of(spec, &schema_of(columns))
            .is_some_and(|it| it.min_memory(columns.len(), row_bytes) <= memory)
    }

    /// Returns the second window, if the rewrite is worthwhile. The marks are its input's last column.
    pub(super) fn counting_marks(
        &self,
        flow: &Flow,
        spec: &WindowSpec,
        hottest_share: f64,
    ) -> Option<WindowSpec> {
        let mut counting = spec.clone();
        for call in counting
            .calls
            .iter_mut()
            .filter(|call| call.function == WindowFunction::Ranking(Ranking::DenseRank))
        {
            call.frame = Frame::UP_TO_PEERS;
            call.function = WindowFunction::Aggregate(AggregateExpr {
                function: AggregateFunctionRef::COUNT,
                arguments: vec![flow.columns.len()],
                distinct: false,
                name: call.column.name.clone(),
            });
        }
        let is_worthwhile = counting != *spec
            && hottest_share * f64::from(self.cluster.slots) >= MIN_HOT_SLOTS
            && self.can_cut(flow, &counting, &[&flow.columns[..], &[mark_column()]].concat());
        is_worthwhile.then_some(counting)
    }

    pub(super) fn count_marks(&mut self, flow: Flow, counting: &WindowSpec) -> Result<Flow, Failure> {
        let mark = flow.columns.len();
        let function = WindowFunction::Ranking(Ranking::RowNumber);
        let numbering = WindowSpec {
            partition: counting
                .partition
                .iter()
                .copied()
                .chain(counting.order.iter().map(|key| key.column))
                .collect(),
            order: Vec::new(),
            calls: vec![WindowCall { column: mark_column(), function, frame: Frame::WHOLE_PARTITION }],
            top: None,
        };
        let numbered = self.window(flow, &numbering)?;
        let one: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        let one = ScalarExpr::Literal(Literal::first_of(&one, &DataType::Int64).expect("it is a number"));
        let is_first =
            ScalarExpr::Apply(Operation::Binary("=".into()), vec![ScalarExpr::Column(mark), one.clone()]);
        let mut outputs = unchanged(&numbered);
        outputs[mark].scalar = ScalarExpr::Apply(Operation::Case, vec![is_first, one]);
        let counted = self.window(numbered.project(None, outputs)?, counting)?;
        let mut outputs = unchanged(&counted);
        outputs.remove(mark);
        counted.project(None, outputs)
    }
}

fn mark_column() -> ColumnDef {
    ColumnDef { name: "place among peers".into(), data_type: SerializedType(DataType::Int64) }
}

pub(super) fn unchanged(flow: &Flow) -> Vec<NamedExpr> {
    flow.columns
        .iter()
        .cloned()
        .enumerate()
        .map(|(at, column)| NamedExpr { column, scalar: ScalarExpr::Column(at) })
        .collect()
}
