//! The division of a task's memory between the two ends of its stage.

use tidewater_memory::{MapRequirements, OperatorBudgets, TaskBudget};
use tidewater_types::ByteCount;

/// A Parquet writer with more memory than this would only make row groups that are too large.
const MAX_RESULT_BYTES: usize = 192 << 20;

#[derive(Clone, Copy)]
pub enum SourceKind {
    Scan {
        columns: usize,
        dictionaries: ByteCount,
    },
    /// An aggregation's hash table.
    Groups,
    /// An exchange whose rows are joined or sorted, in the memory of [`OperatorBudgets::table`].
    Rows,
}

#[derive(Clone, Copy)]
pub enum SinkKind {
    Aggregation { combines: bool },
    Rows,
    Files { columns: usize },
}

pub fn stage_budget(budget: TaskBudget, source: SourceKind, sink: SinkKind) -> OperatorBudgets {
    let mut shares = match (source, sink) {
        (SourceKind::Groups, SinkKind::Files { columns }) => return budget.group(columns),
        (SourceKind::Rows, SinkKind::Files { columns }) => return budget.order(columns),
        (SourceKind::Scan { columns, dictionaries }, _) => {
            let combines = matches!(sink, SinkKind::Aggregation { combines: true });
            budget.map(MapRequirements { columns, dictionaries, combines })
        }
        (SourceKind::Groups | SourceKind::Rows, _) => budget.group_to_aggregation(),
    };
    if matches!(source, SourceKind::Rows) {
        shares.table += std::mem::take(&mut shares.overflow);
    }
    if !matches!(sink, SinkKind::Aggregation { .. }) {
        shares.buffer += std::mem::take(&mut shares.combiner);
    }
    if matches!(sink, SinkKind::Files { .. }) {
        shares.result = (std::mem::take(&mut shares.buffer) / 4 * 3).min(MAX_RESULT_BYTES);
    }
    shares
}
