//! The leaves of a plan: what each scan needs from its table, and the rows of VALUES.

use arrow::array::{RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::datatypes::SchemaRef;
use datafusion_common::{Result, ScalarValue};
use tidewater_types::Failure;

use super::{NodeId, Relation, RelationalPlan};
use crate::pruning::PruningPredicate;
use crate::query::{ColumnDef, schema_of};
use crate::scalar::{Literal, Operation, ScalarExpr};

/// What one scan needs from its table.
pub struct TableRead {
    pub table: usize,
    pub columns: SchemaRef,
    pub pruning: Option<PruningPredicate>,
}

impl RelationalPlan {
    /// One entry for each scan.
    pub fn table_reads(&self) -> Vec<TableRead> {
        (0..self.nodes.len()).filter_map(|node| self.table_read(node)).collect()
    }

    /// Returns `None` unless the node is a scan.
    pub fn table_read(&self, node: NodeId) -> Option<TableRead> {
        let Relation::Scan { table, columns, .. } = &self.nodes[node].relation else { return None };
        let filter = self.filter_above(node).and_then(|filter| conditions_within(filter, columns.len()));
        let pruning = filter.map(|filter| PruningPredicate::for_filter(schema_of(columns), &filter));
        Some(TableRead { table: *table, columns: schema_of(columns), pruning })
    }

    /// The filter of a node's only reader. Scalar subqueries may lie between them.
    fn filter_above(&self, node: NodeId) -> Option<&ScalarExpr> {
        let reads = |at: NodeId| self.nodes[at].relation.inputs().into_iter().map(move |input| (at, input));
        let mut readers = (node..self.nodes.len()).flat_map(reads).filter(|&(_, input)| input == node);
        let (reader, _) = readers.next().filter(|_| readers.next().is_none())?;
        match &self.nodes[reader].relation {
            Relation::Project { filter, .. } => Some(&filter.as_ref()?.scalar),
            Relation::Aggregate { query, .. } => Some(&query.filter.as_ref()?.scalar),
            Relation::Join { left, spec, .. } if *left == node && spec.is_scalar_subquery() => {
                self.filter_above(reader)
            }
            _ => None,
        }
    }
}

/// Those parts of a conjunction that read only this many of the first columns.
fn conditions_within(filter: &ScalarExpr, columns: usize) -> Option<ScalarExpr> {
    filter.map_columns(&|at| (at < columns).then_some(at)).or_else(|| match filter {
        ScalarExpr::Apply(and @ Operation::Binary(symbol), operands) if symbol == "AND" => {
            let parts = operands.iter().filter_map(|operand| conditions_within(operand, columns));
            parts.reduce(|left, right| ScalarExpr::Apply(and.clone(), vec![left, right]))
        }
        _ => None,
    })
}

/// Each row must have a value for each column.
pub fn batch_of_values(columns: &[ColumnDef], rows: &[Vec<Literal>]) -> Result<RecordBatch, Failure> {
    let array = |(at, column): (usize, &ColumnDef)| match rows {
        [] => Ok(new_empty_array(&column.data_type.0)),
        _ => ScalarValue::iter_to_array(rows.iter().map(|row| row[at].value()).collect::<Result<Vec<_>>>()?),
    };
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    let arrays = columns.iter().enumerate().map(array).collect::<Result<_>>();
    arrays
        .and_then(|arrays| Ok(RecordBatch::try_new_with_options(schema_of(columns), arrays, &options)?))
        .map_err(|error| Failure::invalid(format!("some values do not fit their columns: {error}")))
}
