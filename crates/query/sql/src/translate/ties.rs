//! Chooses the columns that break the ties of a window. That happens before pruning, so the row that wins a tie does not depend
//! on which columns are read afterwards.

use std::collections::HashMap;

use datafusion_expr::LogicalPlan;
use tidewater_expr::relation::{FrameBound, Ranking, WindowCall, WindowFunction};
use tidewater_nested::is_field;

use super::{Rows, Translator};
use crate::algebra::{ColumnId, Columns, Rel, scalars};
use crate::rules::is_unreadable;

impl Translator<'_> {
    /// All the columns of a SELECT's FROM, or of its groups, from left to right. `rows` is the translation of `input`.
    pub(super) fn tie_columns(&self, mut input: &LogicalPlan, rows: &Rows) -> Vec<ColumnId> {
        while let LogicalPlan::Window(sibling) = input {
            input = &sibling.input;
        }
        let schema = input.schema().as_arrow();
        // A struct that can be read stands for the fields that its table lists.
        let are_all_readable = !rows.values.iter().any(|it| is_unreadable(&it.typed.storage));
        let values = rows.values.iter().zip(schema.fields());
        let values = values.filter(|(_, field)| !(are_all_readable && is_field(schema, field.name())));
        let columns = values.flat_map(|(value, _)| scalars::reads(&value.typed.scalar));
        self.without_failures(&rows.rel, columns.chain(rows.order.iter().map(|key| key.column)).collect())
    }

    /// Replaces each column that can fail by those that it is computed from, so that breaking a tie fails no statement.
    pub(super) fn without_failures(&self, rel: &Rel, mut pending: Vec<ColumnId>) -> Vec<ColumnId> {
        let mut definitions = Vec::from_iter(rel.operators().flat_map(|operator| match operator {
            Rel::Map { definitions, .. } => &definitions[..],
            _ => &[],
        }));
        // A column has a greater id than those that it reads.
        definitions.sort_by_key(|definition| definition.column);
        let mut failing = HashMap::<ColumnId, Columns>::new();
        for definition in definitions {
            let reads = scalars::reads(&definition.scalar);
            if reads.iter().any(|it| failing.contains_key(it)) || self.plan.can_fail(&definition.scalar) {
                failing.insert(definition.column, reads);
            }
        }
        let mut unused = rel.columns();
        let mut ties = Vec::new();
        pending.reverse();
        while let Some(column) = pending.pop() {
            match failing.get(&column) {
                _ if !unused.remove(&column) || is_unreadable(self.plan.data_type(column)) => {}
                // A column that a sample has missed breaks no ties.
                _ if self.plan.name(column) == crate::wildcards::EXTRA_COLUMN => {}
                Some(reads) => pending.extend(reads.iter().rev()),
                None => ties.push(column),
            }
        }
        ties
    }
}

/// Whether a call can give two peers different results.
pub(super) fn tells_peers_apart(call: &WindowCall) -> bool {
    match call.function {
        WindowFunction::Ranking(Ranking::Rank | Ranking::DenseRank)
        | WindowFunction::PercentRank
        | WindowFunction::CumeDist => false,
        WindowFunction::Aggregate(_) | WindowFunction::Percentile { .. } => {
            [call.frame.start, call.frame.end].iter().any(|bound| matches!(bound, FrameBound::Rows(_)))
        }
        WindowFunction::Ranking(Ranking::RowNumber)
        | WindowFunction::Ntile(_)
        | WindowFunction::Shift { .. }
        | WindowFunction::Value { .. } => true,
    }
}
