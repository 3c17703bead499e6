//! Turns the optimized algebra into a [`RelationalPlan`], in which columns have positions.
//!
//! Filters and computed columns collect in a [`Stream`], until an operator needs its input. They then become one projection,
//! or a part of the aggregation before or after them. Each operator gets only the columns that it or a later one reads.

mod aggregate;
mod percentiles;
mod stream;

use std::collections::HashMap;

use datafusion_common::Result;
use tidewater_expr::relation::{
    GenerateSpec, JoinKey, JoinSpec, NodeId, Relation, RelationalPlan, SortColumn, SortSpec,
};
use tidewater_expr::{ColumnDef, Operation, ScalarExpr, SortKey};

pub use self::aggregate::MAX_GROUPING_ARGUMENTS;
use self::stream::{Stream, condition, position_in};
use crate::algebra::{ColumnId, Columns, Join, Limit, Plan, Rel, SubplanId, Term, Window, scalars};
use crate::optimize::Estimator;
use crate::statement::TableInfo;
use crate::translate::Output;

const MAX_COUNTED_GROUPS: u64 = 1_000_000;

/// A node and its columns.
type Emitted = (NodeId, Vec<ColumnId>);

struct Emitter<'a> {
    plan: &'a mut Plan,
    tables: &'a [TableInfo],
    estimator: &'a Estimator,
    emitted: RelationalPlan,
    subplans: HashMap<SubplanId, Emitted>,
}

pub fn emit(
    plan: &mut Plan,
    tables: &[TableInfo],
    estimator: &Estimator,
    output: Output,
) -> Result<RelationalPlan> {
    let Output { rel, columns, order, .. } = output;
    let mut emitter =
        Emitter { plan, tables, estimator, emitted: RelationalPlan::default(), subplans: HashMap::new() };
    match limit_on_top(emitter.plan, rel) {
        Rel::Limit(limit) if order.is_empty() || order == limit.order => emitter.sort(&limit, &columns)?,
        rel if order.is_empty() => emitter.node(&rel, &columns)?,
        input => emitter.sort(&Limit { input, order, ties: Vec::new(), limit: None, offset: 0 }, &columns)?,
    };
    Ok(emitter.emitted)
}

/// Computes the result's columns below its limit if they cannot fail, so that its rows need no second sort.
fn limit_on_top(plan: &Plan, rel: Rel) -> Rel {
    match rel {
        Rel::Map { input, definitions } if !definitions.iter().any(|it| plan.can_fail(&it.scalar)) => {
            match limit_on_top(plan, *input) {
                Rel::Limit(limit) => {
                    Rel::Limit(Limit { input: limit.input.map(definitions), ..*limit }.into())
                }
                input => input.map(definitions),
            }
        }
        _ => rel,
    }
}

impl Emitter<'_> {
    /// Emits a node that has exactly these columns.
    fn node(&mut self, rel: &Rel, columns: &[ColumnId]) -> Result<NodeId> {
        let stream = self.stream(rel, &columns.iter().copied().collect())?;
        self.finish(stream, columns)
    }

    /// Emits a node with those of the `needed` columns that `rel` has, and also returns them.
    fn node_with(&mut self, rel: &Rel, needed: &Columns) -> Result<Emitted> {
        let columns = Vec::from_iter(&rel.columns() & needed);
        Ok((self.node(rel, &columns)?, columns))
    }

    fn stream(&mut self, rel: &Rel, needed: &Columns) -> Result<Stream> {
        let of_inputs = needed | &rel.reads();
        let rows = self.estimator.of(self.plan, rel).rows as u64;
        let (relation, layout) = match rel {
            Rel::Scan { table, columns } => {
                let name = self.tables[*table].name.clone();
                (
                    Relation::Scan { table: *table, name, columns: self.definitions_of(columns) },
                    columns.clone(),
                )
            }
            Rel::Values { columns, rows } => (
                Relation::Values { columns: self.definitions_of(columns), rows: rows.clone() },
                columns.clone(),
            ),
            Rel::Join(join) => self.join(join, needed)?,
            Rel::Window(window) => self.window(window, &of_inputs)?,
            Rel::Generate { input, spec, columns } => {
                let mut layout = Vec::from_iter(&input.columns() & needed);
                let kept_columns = layout.len();
                let source = crate::names::position_or_push(&mut layout, spec.source);
                let input = self.node(input, &layout)?;
                layout.splice(kept_columns.., *columns);
                (Relation::Generate { input, spec: GenerateSpec { source, ..*spec }, kept_columns }, layout)
            }
            Rel::Union { columns, branches } => {
                let inputs =
                    branches.iter().map(|(branch, own)| self.node(branch, own)).collect::<Result<_>>()?;
                (Relation::UnionAll { inputs }, columns.clone())
            }
            Rel::Shared { subplan, columns } => {
                let (node, layout) = self.subplan(*subplan)?;
                let own = |shared| columns.iter().find(|pair| pair.1 == shared).map(|pair| pair.0);
                let layout =
                    layout.into_iter().map(|it| own(it).unwrap_or_else(|| self.plan.add_column_like(it)));
                let layout = layout.collect();
                return Ok(self.reader_of(node, layout));
            }
            Rel::Map { input, definitions } => {
                let stream = self.stream(input, &of_inputs)?;
                return definitions.iter().try_fold(stream, |stream, it| self.define(stream, it, &of_inputs));
            }
            Rel::Filter { input, terms } => {
                let stream = self.stream(input, &of_inputs)?;
                let stream =
                    terms.iter().try_fold(stream, |stream, it| self.filter(stream, it, &of_inputs))?;
                return Ok(Stream { rows, ..stream });
            }
            Rel::Aggregate(aggregate) => return self.aggregate(aggregate, &rel.reads(), rows),
            Rel::Limit(limit) => {
                let mut columns = Vec::new();
                for column in limit.ties.iter().copied().chain(&rel.columns() & needed) {
                    crate::names::position_or_push(&mut columns, column);
                }
                let node = self.sort(limit, &columns)?;
                return Ok(self.reader_of(node, columns));
            }
        };
        let node = self.emitted.push(relation, rows);
        Ok(self.reader_of(node, layout))
    }

    fn definitions_of(&self, columns: &[ColumnId]) -> Vec<ColumnDef> {
        columns.iter().map(|&column| self.plan.columns[column].clone()).collect()
    }

    fn subplan(&mut self, subplan: SubplanId) -> Result<Emitted> {
        if !self.subplans.contains_key(&subplan) {
            let needed = self.plan.read_columns[&subplan].clone();
            let emitted = self.node_with(&self.plan.subplans[subplan].clone(), &needed)?;
            self.subplans.insert(subplan, emitted);
        }
        Ok(self.subplans[&subplan].clone())
    }

    fn join(&mut self, join: &Join, needed: &Columns) -> Result<(Relation, Vec<ColumnId>)> {
        let [mut left, mut right] = [join.left.clone(), join.right.clone()];
        let [left_columns, right_columns] = [&left, &right].map(Rel::columns);
        let mut keys = Vec::from_iter(join.compared.map(|[left, right]| JoinKey {
            left,
            right,
            null_equals_null: false,
        }));
        let mut others = Vec::new();
        for term in &join.terms {
            match scalars::as_key(&term.scalar, &left_columns, &right_columns).filter(|_| !term.can_fail) {
                Some((left_key, symbol, right_key)) => keys.push(JoinKey {
                    left: self.column_for(&mut left, left_key)?,
                    right: self.column_for(&mut right, right_key)?,
                    null_equals_null: symbol == scalars::NOT_DISTINCT,
                }),
                None => others.push(self.with_constants_from(&mut right, term)?),
            }
        }
        let mut needed = needed | &Term::all(&others).reads();
        needed.extend(keys.iter().flat_map(|key| [key.left, key.right]));
        let (left, mut layout) = self.node_with(&left, &needed)?;
        let (right, right_layout) = self.node_with(&right, &needed)?;
        for key in &mut keys {
            key.left = position_in(&layout, key.left)?;
            key.right = position_in(&right_layout, key.right)?;
        }
        let condition = condition(&others, &[&layout[..], &right_layout].concat(), "ON")?;
        layout.extend(if join.kind.has_right_columns() { right_layout } else { Vec::from_iter(join.mark) });
        Ok((Relation::Join { left, right, spec: JoinSpec { kind: join.kind, keys, condition } }, layout))
    }

    fn column_for(&mut self, rel: &mut Rel, scalar: &ScalarExpr) -> Result<ColumnId> {
        let names = Vec::from_iter(scalars::reads(scalar).into_iter().map(|column| self.plan.name(column)));
        let name = scalars::as_constant(scalar)
            .map_or_else(|| format!("key({})", names.join(", ")), |it| self.plan.name(it).into());
        Ok(self.plan.define(rel, scalar.clone(), &name, self.plan.type_of(scalar)?))
    }

    /// A join's condition can read only its inputs, so each constant subquery in it becomes a column of one.
    fn with_constants_from(&mut self, input: &mut Rel, term: &Term) -> Result<Term> {
        let mut scalar = term.scalar.clone();
        for constant in scalars::nodes(&term.scalar).filter(|node| scalars::as_constant(node).is_some()) {
            scalar = scalars::substitute(
                &scalar,
                constant,
                &ScalarExpr::Column(self.column_for(input, constant)?),
            );
        }
        Ok(Term { scalar, ..term.clone() })
    }

    fn window(&mut self, window: &Window, needed: &Columns) -> Result<(Relation, Vec<ColumnId>)> {
        // A window orders peers by its input's columns, from the first.
        let mut others = &window.input.columns() & needed;
        let mut layout = Vec::from_iter(window.ties.iter().copied().filter(|column| others.remove(column)));
        layout.extend(others);
        let input = self.node(&window.input, &layout)?;
        let mut spec = window.spec.clone();
        spec.for_each_column(|column| {
            *column = position_in(&layout, *column).expect("a window reads its input")
        });
        layout.extend(&window.columns);
        Ok((Relation::Window { input, spec }, layout))
    }

    /// Emits a node that has exactly these columns, and whose rows are in the limit's order.
    fn sort(&mut self, sort: &Limit, outputs: &[ColumnId]) -> Result<NodeId> {
        let Limit { limit, offset, .. } = *sort;
        let read = outputs.iter().chain(&sort.ties).chain(sort.order.iter().map(|key| &key.column));
        let mut stream = self.stream(&sort.input, &read.copied().collect())?;
        let order = order_with_ties(sort, outputs, &stream);
        let mut columns = outputs.to_vec();
        let mut position_of = |key: &SortColumn| {
            let known = columns.iter().position(|&it| stream.value_of(it) == stream.value_of(key.column));
            columns.extend(known.is_none().then_some(key.column));
            SortColumn { column: known.unwrap_or(columns.len() - 1), ..*key }
        };
        let mut order = Vec::from_iter(order.iter().map(&mut position_of));
        let rows = stream.rows.min(limit.unwrap_or(u64::MAX));
        // An aggregation counts its rows in one task, and a sort can divide that.
        let counted_rows =
            limit.map_or(if offset > 0 { u64::MAX } else { 0 }, |it| it.saturating_add(offset));
        let ends_own_aggregation =
            stream.groups.is_some() && counted_rows.min(stream.rows) <= MAX_COUNTED_GROUPS;
        stream.rows = if ends_own_aggregation { rows } else { stream.rows };
        let input = self.finish(stream, &columns)?;
        let node = &mut self.emitted.nodes[input];
        if let Relation::Aggregate { query, .. } = &mut node.relation
            && ends_own_aggregation
            && !outputs.is_empty()
        {
            query.order = order.iter().map(|key| sort_key(query.select[key.column].clone(), key)).collect();
            (query.limit, query.offset) = (limit, offset);
            query.select.truncate(outputs.len());
            node.columns.truncate(outputs.len());
            return Ok(input);
        }
        // A sort without keys may keep any rows. With one, the other columns break the ties.
        if order.is_empty() && !sort.ties.is_empty() {
            order.push(SortColumn { column: 0, descending: false, nulls_first: true });
        }
        let spec = SortSpec { order, limit, offset, kept_columns: outputs.len() };
        Ok(self.emitted.push(Relation::Sort { input, spec }, rows))
    }
}

/// Both a sort and an aggregation break ties by their output, with NULLs first. If that would keep other rows than the limit's
/// own columns do, those become keys.
fn order_with_ties(sort: &Limit, outputs: &[ColumnId], stream: &Stream) -> Vec<SortColumn> {
    let deciding = |columns: &[ColumnId]| {
        let mut values = Vec::new();
        for &column in sort.order.iter().map(|key| &key.column).chain(columns) {
            crate::names::position_or_push(&mut values, stream.value_of(column));
        }
        values.retain(|value| !scalars::reads(value).is_empty());
        values
    };
    let ties = if deciding(outputs).starts_with(&deciding(&sort.ties)) { &[][..] } else { &sort.ties };
    let ties = ties.iter().map(|&column| SortColumn { column, descending: false, nulls_first: true });
    sort.order.iter().copied().chain(ties).collect()
}

fn sort_key(mut expression: tidewater_expr::NamedExpr, key: &SortColumn) -> SortKey {
    if tidewater_nested::leaves(&expression.column.data_type.0).iter().any(|leaf| leaf.is_floating()) {
        expression.scalar = ScalarExpr::Apply(Operation::Canonical, vec![expression.scalar]);
    }
    SortKey { expression, descending: key.descending, nulls_first: key.nulls_first }
}
