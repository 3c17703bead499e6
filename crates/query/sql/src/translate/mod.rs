//! Translates DataFusion's untyped plan of a statement to the typed [algebra](crate::algebra), from its leaves up.
//!
//! Each column of an untyped operator becomes a [`Value`], which says how to read it. A sort adds no operator. Its order is
//! carried upwards until a limit, a window or the result uses it, or another operator ends it.

mod aggregates;
mod expressions;
mod file_texts;
mod frames;
mod generators;
mod guards;
mod inline_tables;
mod joins;
mod modes;
mod ordered;
mod repeated_sets;
mod sequence;
mod sets;
mod stored;
mod subqueries;
mod ties;
mod windows;
mod zeros;

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{Column, DFSchemaRef, Result, ScalarValue, not_impl_err, plan_err};
use datafusion_expr::{Distinct, Expr, LogicalPlan, Projection, Sort, Subquery, SubqueryAlias};
use tidewater_expr::relation::SortColumn;

use self::expressions::readable;
use self::ties::Replaced;
pub use self::ties::tells_peers_apart;
use crate::algebra::{ColumnId, Definition, Limit, Plan, Rel, Renaming, scalars};
use crate::change::STORED_SOURCE;
use crate::coerce;
use crate::context::Context;
use crate::declared::{DeclaredType, scanned_value};
use crate::lower::{to_supported_type, whole_number};
use crate::names::{display_name, without_id};
use crate::optimize::is_selective_join;
use crate::rules::is_unreadable;
use crate::typed::TypedExpr;

pub struct Translator<'a> {
    context: &'a Context,
    pub plan: Plan,
    /// The constant subqueries that stand as literals. One without a value is a NULL of its type.
    known_values: &'a dyn Fn(&Subquery) -> Option<Option<ScalarValue>>,
    /// The other constant subqueries, each after those within it.
    pub unknown_values: Vec<Subquery>,
    /// Whether the statement only selects one constant subquery, whose value planning needs.
    is_prerequisite: bool,
    /// The scopes of the enclosing queries, with the innermost last.
    outer: Vec<Scope>,
    /// The [aggregates that subqueries read](crate::bind::OUTER_AGGREGATE) from those queries, by their numbers.
    outer_aggregates: HashMap<Expr, Value>,
    /// The CTEs that are used more than once, by their ids. The rows are there from the first use on.
    repeated: HashMap<String, Option<Rows>>,
    /// The number of nodes in the expressions of the current operator.
    lowered_nodes: usize,
    /// Whether an aggregate of the statement makes a list in [`Rows::sequence`].
    collects_in_sequence: bool,
    /// Whether one does that, or picks the first or the last row.
    follows_sequence: bool,
}

/// What a statement's rows are for, which decides their types.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// The columns have these names, and the types that users see.
    Result(&'a [String]),
    /// The columns have these names, and the types that Spark gives them.
    SparkResult(&'a [String]),
    /// The columns have these names, and later steps of a MERGE read them.
    StoredSource(&'a [String]),
    /// Planning needs its one value.
    Prerequisite,
}

/// What a statement returns.
pub struct Output {
    pub rel: Rel,
    pub columns: Vec<ColumnId>,
    pub order: Vec<SortColumn>,
    /// For each column, what its type may fail to say.
    pub declared_types: Vec<Option<DeclaredType>>,
    /// The nominal type of each column's value, in which a NULL may still have no type.
    pub nominal_types: Vec<DataType>,
}

/// A translated operator.
#[derive(Clone, Default)]
struct Rows {
    rel: Rel,
    /// One for each column of the untyped operator.
    values: Vec<Value>,
    order: Vec<SortColumn>,
    /// The order that a generator or a window has left, in one of Spark's tasks. Only Spark's aggregates follow it.
    sequence: Vec<sequence::SequenceKey>,
}

/// An expression over the columns of a relation. It is mostly a bare column. But a constant or an interval is written out
/// wherever it is read, because the rules for types depend on more than its type.
#[derive(Clone)]
struct Value {
    typed: TypedExpr,
    /// What plans and error messages call it.
    name: String,
}

/// The columns that an untyped expression can refer to, and what each has become.
#[derive(Clone)]
struct Scope {
    schema: DFSchemaRef,
    values: Vec<Value>,
}

impl Scope {
    fn get(&self, column: &Column) -> Option<&Value> {
        self.schema.maybe_index_of_column(column).map(|position| &self.values[position])
    }
}

impl Rows {
    fn unordered(rel: Rel, values: Vec<Value>) -> Self {
        Self { rel, values, order: Vec::new(), sequence: Vec::new() }
    }
}

impl Value {
    fn map(&self, step: impl FnOnce(TypedExpr) -> Result<TypedExpr>) -> Result<Self> {
        Ok(Self { typed: step(readable(self)?)?, name: self.name.clone() })
    }

    /// This value as it is read from a column that holds it. A bare NULL is stored as an integer, but can take any type.
    fn read_from(&self, column: ColumnId) -> Result<Self> {
        self.read_as(TypedExpr::column(column, &self.typed.storage))
    }

    fn read_as(&self, stored: TypedExpr) -> Result<Self> {
        let typed = match &self.typed.nominal {
            DataType::Null => TypedExpr::constant(ScalarValue::Null)?,
            nominal => stored.with_nominal(nominal.clone()).untagged()?,
        };
        Ok(Self { typed: typed.picked_from(&self.typed), name: self.name.clone() })
    }

    fn rename(&mut self, renaming: &Renaming) {
        self.typed.scalar = renaming.scalar(&self.typed.scalar);
        if let Some(kind) = &mut self.typed.kind {
            kind.is_calendar.scalar = renaming.scalar(&kind.is_calendar.scalar);
        }
    }
}

impl<'a> Translator<'a> {
    pub fn new(
        context: &'a Context,
        known_values: &'a dyn Fn(&Subquery) -> Option<Option<ScalarValue>>,
    ) -> Self {
        Self {
            context,
            plan: Plan::default(),
            known_values,
            unknown_values: Vec::new(),
            is_prerequisite: false,
            outer: Vec::new(),
            outer_aggregates: HashMap::new(),
            repeated: HashMap::new(),
            lowered_nodes: 0,
            collects_in_sequence: false,
            follows_sequence: false,
        }
    }

    pub fn statement(&mut self, plan: &LogicalPlan, purpose: Purpose) -> Result<Output> {
        self.is_prerequisite = matches!(purpose, Purpose::Prerequisite);
        self.repeated = repeated_aliases(plan)?.map(|alias| (alias, None)).collect();
        self.collects_in_sequence = ordered::follows_sequence(plan, &["first", "last"])?;
        self.follows_sequence = ordered::follows_sequence(plan, &[])?;
        let Rows { rel, values, order, .. } = self.rows(plan)?;
        let mut definitions = Vec::new();
        let mut declared_types = Vec::new();
        for (position, value) in values.iter().enumerate() {
            let (name, typed) = match purpose {
                Purpose::Result(names) => {
                    let name = &names[position];
                    (name, to_supported_type(coerce::as_duration(readable(value)?)?, name)?)
                }
                Purpose::SparkResult(names) => {
                    let typed = crate::spark::rules::narrowed(coerce::as_duration(readable(value)?)?)?;
                    (&names[position], to_supported_type(typed, &names[position])?)
                }
                Purpose::StoredSource(names) => (&names[position], stored::as_stored(value)?),
                Purpose::Prerequisite => {
                    (&value.name, aggregates::packed_if_interval(expressions::storable(value)?.typed)?)
                }
            };
            declared_types.push(DeclaredType::of_value(&typed));
            definitions
                .push(Definition { column: self.plan.add_column(name, typed.storage), scalar: typed.scalar });
        }
        if matches!(purpose, Purpose::StoredSource(_)) {
            definitions.extend(self.texts_to_store(&values));
        }
        let columns = definitions.iter().map(|it| it.column).collect();
        let nominal_types = values.into_iter().map(|it| it.typed.nominal).collect();
        Ok(Output { rel: rel.map(definitions), columns, order, declared_types, nominal_types })
    }

    pub fn type_of_only_column(&mut self, plan: &LogicalPlan) -> Result<DataType> {
        self.repeated = repeated_aliases(plan)?.map(|alias| (alias, None)).collect();
        Ok(self.rows(plan)?.values.remove(0).typed.storage)
    }

    fn rows(&mut self, plan: &LogicalPlan) -> Result<Rows> {
        let enclosing_nodes = std::mem::take(&mut self.lowered_nodes);
        let rows = match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan.table_name.table()),
            LogicalPlan::SubqueryAlias(alias) => self.alias(alias),
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => Ok(Rows::default()),
            LogicalPlan::Values(values) => self.literal_rows(values),
            LogicalPlan::Projection(projection) => Ok(self.projection(projection)?.0),
            LogicalPlan::Filter(filter) => {
                let (mut rows, scope) = self.input(&filter.input)?;
                self.filter(&mut rows.rel, &scope, &filter.predicate, clause_over(&filter.input))?;
                Ok(rows)
            }
            LogicalPlan::Sort(sort) => self.sort(sort),
            LogicalPlan::Limit(limit) => self.limit(limit),
            LogicalPlan::Distinct(Distinct::All(input)) => {
                self.rows_in_any_number(input).and_then(|rows| self.distinct(rows))
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.distinct_on(distinct),
            LogicalPlan::Union(union) => {
                let branches = union.inputs.iter().map(|input| self.rows(input)).collect::<Result<_>>()?;
                self.union_in_sequence(branches)
            }
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            other => not_impl_err!("{}", other.display()),
        };
        self.lowered_nodes = enclosing_nodes;
        rows
    }

    fn input(&mut self, plan: &LogicalPlan) -> Result<(Rows, Scope)> {
        let rows = self.rows(plan)?;
        let scope = Scope { schema: plan.schema().clone(), values: rows.values.clone() };
        Ok((rows, scope))
    }

    fn scan(&mut self, name: &str) -> Result<Rows> {
        let table = self.context.table_position(name)?;
        let mut columns = Vec::new();
        let mut values = Vec::new();
        for field in self.context.tables()[table].schema.fields() {
            let column = self.plan.add_column(field.name(), field.data_type().clone());
            let typed = scanned_value(column, field)?;
            columns.push(column);
            values.push(Value { typed, name: field.name().clone() });
        }
        // Only a scan shows where a traced column comes from.
        let is_traced = self.context.noting.get() != crate::column_uses::notes::Noting::Nothing;
        let Some(known) = self.context.known_rows.get(&table).filter(|_| !is_traced) else {
            columns.extend(self.scanned_texts(table, &values));
            return Ok(Rows::unordered(Rel::Scan { table, columns }, values));
        };
        let row = |row| {
            known
                .columns()
                .iter()
                .map(|it| {
                    tidewater_expr::Literal::new(&datafusion_common::ScalarValue::try_from_array(it, row)?)
                })
                .collect()
        };
        Ok(Rows::unordered(
            Rel::Values { columns, rows: (0..known.num_rows()).map(row).collect::<Result<_>>()? },
            values,
        ))
    }

    /// DataFusion writes a CTE out at each use, under the CTE's id.
    fn alias(&mut self, alias: &SubqueryAlias) -> Result<Rows> {
        let id = alias.alias.table();
        if without_id(id) == STORED_SOURCE && self.context.table(STORED_SOURCE).is_ok() {
            return self.stored_source(&alias.input);
        }
        let Some(known) = self.repeated.remove(id) else { return self.rows(&alias.input) };
        let mut rows = known.map_or_else(|| self.rows(&alias.input), Ok)?;
        // The columns of an enclosing query may have other ids at the next use.
        let reads_outer =
            |value: &Value| scalars::reads(&value.typed.scalar).iter().any(|&it| !rows.rel.has_column(it));
        if !rows.rel.free_columns().is_empty() || rows.values.iter().any(reads_outer) {
            return Ok(rows);
        }
        // A shared relation has every column that any reader needs, for every row that any reader keeps.
        let part = self.plan.shareable_part(&mut rows.rel);
        let may_fail = |it: &Rel| match it {
            Rel::Scan { table, .. } => !self.context.tables()[*table].guarding_columns.is_empty(),
            _ => self.plan.has_column_that_can_fail(it),
        };
        if is_selective_join(part) && !part.operators().any(may_fail) {
            self.plan.share(part);
        }
        let copy = self.duplicate(&mut rows);
        self.repeated.insert(id.into(), Some(rows));
        Ok(copy)
    }

    fn duplicate(&mut self, rows: &mut Rows) -> Rows {
        let (rel, renaming) = self.plan.duplicate(&mut rows.rel);
        let mut copy = Rows {
            rel,
            values: rows.values.clone(),
            order: rows.order.clone(),
            sequence: rows.sequence.clone(),
        };
        copy.values.iter_mut().for_each(|value| value.rename(&renaming));
        copy.order.iter_mut().for_each(|key| key.column = renaming.of(key.column));
        copy.sequence.iter_mut().for_each(|key| key.rename(&renaming));
        copy
    }

    /// Also returns the scope of the projection's input.
    fn projection(&mut self, projection: &Projection) -> Result<(Rows, Scope)> {
        let (mut rows, scope) = self.input(&projection.input)?;
        sequence::follow_select_list(&mut rows.sequence, projection, &scope);
        let values = projection.expr.iter().map(|expr| self.selected(&mut rows.rel, &scope, expr));
        rows.values = values.collect::<Result<_>>()?;
        Ok((rows, scope))
    }

    /// Translates an entry of a select list.
    fn selected(&mut self, rel: &mut Rel, scope: &Scope, expr: &Expr) -> Result<Value> {
        let mut value = self.value(rel, scope, expr)?;
        // Unlike an integer literal, a column has all the digits of its type.
        value.typed.literal_digits = None;
        let TypedExpr { storage, kind, .. } = &value.typed;
        let is_written_out = value.typed.value().is_some()
            || kind.is_some()
            || is_unreadable(storage)
            || matches!(storage, DataType::Interval(_) | DataType::Null);
        if is_written_out { Ok(value) } else { self.passed_on(rel, &value) }
    }

    fn sort(&mut self, sort: &Sort) -> Result<Rows> {
        // A subquery in a key may refer to columns that the select list lacks.
        let enclosing = self.outer.len();
        let mut rows = match &*sort.input {
            LogicalPlan::Projection(projection) => {
                let (rows, hidden) = self.projection(projection)?;
                self.outer.push(hidden);
                rows
            }
            other => self.rows(other)?,
        };
        let scope = Scope { schema: sort.input.schema().clone(), values: rows.values.clone() };
        rows.order = self.sort_keys(&mut rows.rel, &scope, &sort.expr)?;
        rows.sequence.clear();
        self.outer.truncate(enclosing);
        Ok(rows)
    }

    fn limit(&mut self, limit: &datafusion_expr::Limit) -> Result<Rows> {
        let offset = self.row_count(limit.skip.as_deref(), "OFFSET")?.unwrap_or(0);
        let count = self.row_count(limit.fetch.as_deref(), "LIMIT")?;
        let mut rows = self.rows(&limit.input)?;
        if count.is_none() && offset == 0 {
            return Ok(rows);
        }
        let mut ties = Vec::new();
        if !rows.order.is_empty() {
            let can_differ = |it: &&Value| !is_unreadable(&it.typed.storage) && it.typed.value().is_none();
            for value in rows.values.iter().filter(can_differ) {
                ties.push(self.store(&mut rows.rel, value)?.0);
            }
            ties = self.sources_of(&mut rows.rel, ties, Replaced::Scanned)?;
        } else if !rows.rel.is_in_file_order() {
            // Other rows are taken as they come, so that the scan can stop early.
            ties = self.tie_columns(&limit.input, &mut rows)?;
        }
        let limit = Limit { input: rows.rel, order: rows.order.clone(), ties, limit: count, offset };
        Ok(Rows { rel: Rel::Limit(limit.into()), ..rows })
    }

    fn row_count(&mut self, expr: Option<&Expr>, clause: &str) -> Result<Option<u64>> {
        let Some(expr) = expr else { return Ok(None) };
        let count = self.value(&mut Rel::default(), &no_columns(), expr);
        match count.and_then(|count| whole_number(count.typed)) {
            Ok(count) if count.is_none_or(|count| count >= 0) => Ok(count.map(i64::unsigned_abs)),
            _ => {
                plan_err!("{clause} takes a whole number that is not negative, unlike {}", display_name(expr))
            }
        }
    }
}

fn no_columns() -> Scope {
    Scope { schema: datafusion_common::DFSchema::empty().into(), values: Vec::new() }
}

/// The clause that a filter over this input was written in.
fn clause_over(input: &LogicalPlan) -> &'static str {
    match input {
        LogicalPlan::Aggregate(_) => "HAVING",
        LogicalPlan::Window(_) => "QUALIFY",
        _ => "WHERE",
    }
}

/// The binder's aliases that occur more than once, other than within a second occurrence of another. Those that DataFusion adds
/// have no ids, and are not unique.
fn repeated_aliases(plan: &LogicalPlan) -> Result<impl Iterator<Item = String>> {
    let mut counts = HashMap::<String, usize>::new();
    plan.apply_with_subqueries(|node| {
        let LogicalPlan::SubqueryAlias(alias) = node else { return Ok(TreeNodeRecursion::Continue) };
        let count = counts.entry(alias.alias.table().into()).or_default();
        *count += 1;
        Ok(if *count > 1 { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    Ok(counts
        .into_iter()
        .filter(|(alias, count)| *count > 1 && without_id(alias) != alias)
        .map(|(alias, _)| alias))
}
