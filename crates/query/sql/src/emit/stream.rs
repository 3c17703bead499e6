//! Rows for which some filters and computed columns have yet to be emitted.

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue, internal_datafusion_err};
use tidewater_expr::relation::{JoinSpec, JoinType, NodeId, Relation};
use tidewater_expr::{AggregateQuery, ColumnDef, NamedExpr, Operation, ScalarExpr, SerializedType, types};

use super::{Emitted, Emitter};
use crate::algebra::scalars::{self, Definitions};
use crate::algebra::{ColumnId, Columns, Definition, Term};
use crate::names::UniqueNames;

/// Each join lists all the columns before it, so the plan of a chain grows with the square of its length. The values of more
/// constant subqueries than this are first gathered into wider rows.
const MAX_CHAINED_CONSTANTS: usize = 48;
const GATHERED_CONSTANTS: usize = 24;

pub struct Stream {
    pub node: NodeId,
    /// An aggregation of `node` that has no select list yet. With one, the rest of the stream is about its groups.
    pub groups: Option<Box<AggregateQuery>>,
    /// The id of each column of the node, or of each group column.
    pub layout: Vec<ColumnId>,
    /// These and the definitions read only the layout, and constant subqueries.
    pub filters: Vec<Term>,
    pub definitions: Definitions,
    pub rows: u64,
}

impl Stream {
    pub fn value_of(&self, column: ColumnId) -> ScalarExpr {
        self.definitions.get(&column).cloned().unwrap_or(ScalarExpr::Column(column))
    }

    /// The constant subqueries that the filters and some columns read.
    fn constants(&self, outputs: &[ColumnId]) -> Columns {
        let outputs = outputs.iter().filter_map(|column| self.definitions.get(column));
        let all = self.filters.iter().map(|term| &term.scalar).chain(outputs);
        all.flat_map(scalars::nodes).filter_map(scalars::as_constant).collect()
    }
}

impl Emitter<'_> {
    pub(super) fn reader_of(&self, node: NodeId, layout: Vec<ColumnId>) -> Stream {
        // Past its scan, a column without a type is stored as an integer. It is NULL in any case.
        let is_scan = matches!(self.emitted.nodes[node].relation, Relation::Scan { .. });
        let untyped = layout.iter().filter(|&&column| !is_scan && self.plan.data_type(column).is_null());
        let definitions = untyped.map(|&column| (column, scalars::literal(ScalarValue::Null))).collect();
        let rows = self.emitted.nodes[node].estimated_rows;
        Stream { node, groups: None, layout, filters: Vec::new(), definitions, rows }
    }

    pub(super) fn define(
        &mut self,
        stream: Stream,
        definition: &Definition,
        needed: &Columns,
    ) -> Result<Stream> {
        let (mut stream, scalar) = self.inline(stream, &definition.scalar, needed)?;
        stream.definitions.insert(definition.column, scalar);
        Ok(stream)
    }

    pub(super) fn filter(&mut self, stream: Stream, term: &Term, needed: &Columns) -> Result<Stream> {
        let (mut stream, scalar) = self.inline(stream, &term.scalar, needed)?;
        stream.filters.push(Term { scalar, ..term.clone() });
        Ok(stream)
    }

    /// Rewrites an expression over the stream's layout. If it would grow too large, the `needed` columns are computed first.
    fn inline(
        &mut self,
        stream: Stream,
        scalar: &ScalarExpr,
        needed: &Columns,
    ) -> Result<(Stream, ScalarExpr)> {
        if let Some(inlined) = scalars::inline(scalar, &stream.definitions) {
            return Ok((stream, inlined));
        }
        let known = Columns::from_iter(stream.layout.iter().chain(stream.definitions.keys()).copied());
        let columns = Vec::from_iter(&known & needed);
        let node = self.finish(stream, &columns)?;
        self.inline(self.reader_of(node, columns), scalar, needed)
    }

    /// Emits what the stream has collected, as a node that has exactly these columns.
    pub(super) fn finish(&mut self, mut stream: Stream, columns: &[ColumnId]) -> Result<NodeId> {
        let is_selectable = |&column: &ColumnId| types::logical(self.plan.data_type(column)).is_some();
        if !columns.is_empty()
            && columns.iter().all(is_selectable)
            && stream.constants(columns).is_empty()
            && let Some(mut query) = stream.groups.take()
        {
            query.having = condition(&stream.filters, &stream.layout, "HAVING")?;
            query.select = self.outputs(&stream, columns)?;
            let mut names = UniqueNames::default();
            query.select.iter_mut().for_each(|it| it.column.name = names.claim(&it.column.name));
            return Ok(self.emitted.push(Relation::Aggregate { input: stream.node, query }, stream.rows));
        }
        let stream = self.over_node(stream, columns)?;
        let filter = condition(&stream.filters, &stream.layout, "WHERE")?;
        let outputs = self.outputs(&stream, columns)?;
        let unchanged = self.emitted.columns(stream.node).iter().cloned().enumerate();
        let unchanged = unchanged.map(|(at, column)| NamedExpr { column, scalar: ScalarExpr::Column(at) });
        if filter.is_none() && unchanged.eq(outputs.iter().cloned()) {
            return Ok(stream.node);
        }
        Ok(self.emitted.push(Relation::Project { input: stream.node, filter, outputs }, stream.rows))
    }

    /// Makes the stream read a node that has all that its filters and these columns need.
    pub(super) fn over_node(&mut self, mut stream: Stream, columns: &[ColumnId]) -> Result<Stream> {
        if let Some(mut query) = stream.groups.take() {
            let all = query.group_columns.iter().cloned().enumerate();
            query.select =
                all.map(|(at, column)| NamedExpr { column, scalar: ScalarExpr::Column(at) }).collect();
            if query.select.is_empty() {
                // An aggregation must have a result.
                let column = self.plan.add_column("true", DataType::Boolean);
                query.select.push(NamedExpr {
                    column: self.plan.columns[column].clone(),
                    scalar: scalars::literal(true),
                });
                stream.layout.push(column);
            }
            stream.node = self.emitted.push(Relation::Aggregate { input: stream.node, query }, stream.rows);
        }
        let constants = stream.constants(columns).into_iter();
        let mut values =
            constants.map(|it| self.subplan(self.plan.constants[&it])).collect::<Result<Vec<_>>>()?;
        while values.len() > MAX_CHAINED_CONSTANTS {
            let gather = |group: &[_]| {
                let row =
                    self.emitted.push(Relation::Values { columns: Vec::new(), rows: vec![Vec::new()] }, 1);
                self.with_values((row, Vec::new()), group)
            };
            values = values.chunks(GATHERED_CONSTANTS).map(gather).collect();
        }
        (stream.node, stream.layout) = self.with_values((stream.node, stream.layout), &values);
        Ok(stream)
    }

    /// Adds to each row of a node the columns of others that have one row.
    fn with_values(&mut self, (mut left, mut layout): Emitted, values: &[Emitted]) -> Emitted {
        for (right, columns) in values {
            let spec = JoinSpec { kind: JoinType::Single, keys: Vec::new(), condition: None };
            let rows = self.emitted.nodes[left].estimated_rows;
            left = self.emitted.push(Relation::Join { left, right: *right, spec }, rows);
            layout.extend(columns);
        }
        (left, layout)
    }

    pub(super) fn outputs(&self, stream: &Stream, columns: &[ColumnId]) -> Result<Vec<NamedExpr>> {
        let output = |&id: &ColumnId| {
            let mut column = self.plan.columns[id].clone();
            let mut scalar = positional(&stream.value_of(id), &stream.layout)?;
            if column.data_type.0.is_null() {
                column.data_type = SerializedType(DataType::Int32);
                scalar = ScalarExpr::Apply(Operation::Cast(column.data_type.clone()), vec![scalar]);
            }
            Ok(NamedExpr { column, scalar })
        };
        columns.iter().map(output).collect()
    }
}

pub fn condition(terms: &[Term], layout: &[ColumnId], clause: &str) -> Result<Option<NamedExpr>> {
    if terms.is_empty() {
        return Ok(None);
    }
    let Term { scalar, text, .. } = Term::all(terms);
    let column = ColumnDef { name: format!("{clause} {text}"), data_type: SerializedType(DataType::Boolean) };
    Ok(Some(NamedExpr { column, scalar: positional(&scalar, layout)? }))
}

fn positional(scalar: &ScalarExpr, layout: &[ColumnId]) -> Result<ScalarExpr> {
    let scalar = scalars::replace(scalar, &|node| scalars::as_constant(node).map(ScalarExpr::Column));
    let positional = scalar.map_columns(&|column| position_in(layout, column).ok());
    positional.ok_or_else(|| internal_datafusion_err!("an expression reads a column that its input lacks"))
}

pub fn position_in(layout: &[ColumnId], column: ColumnId) -> Result<usize> {
    let position = layout.iter().position(|&it| it == column);
    position.ok_or_else(|| internal_datafusion_err!("an operator reads a column that its input lacks"))
}
