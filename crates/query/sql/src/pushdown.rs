//! Decides which parts of a logical plan run on the workers.
//!
//! [`push_down`] folds a plan from its table scan upwards. Projections and filters are inlined into expressions
//! over the table ([`Rows`]). An aggregation turns those into [`Groups`], into which further projections, filters,
//! a sort and a limit are inlined in the same way. A plan that ends as groups is one job. Any other node stops
//! the folding, and DataFusion runs it in the client.

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{DFSchema, Result, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion_expr::expr::{AggregateFunction, Sort};
use datafusion_expr::{Aggregate, Distinct, Expr, GroupingSet, Limit, LogicalPlan, lit, when};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::{AggregateQuery, SortKey};

use crate::aggregation::AggregationBuilder;
use crate::context::Context;
use crate::lower::{check_size, constant_integer};
use crate::names::{UniqueNames, column, display_name, without_id};

/// GROUPING gives a bit for each argument, in a signed 64-bit integer.
const MAX_GROUPING_ARGUMENTS: usize = 63;

/// A subplan that the workers run as one job.
#[derive(Clone, Debug, PartialEq)]
pub struct WorkerQuery {
    pub query: AggregateQuery,
    /// The tables that it reads, as positions in [`crate::PlanningCatalog::tables`].
    pub tables: Vec<usize>,
    /// The nominal type of each column of its result.
    pub(crate) nominal_types: Vec<DataType>,
}

/// Returns the job that computes a plan, or `None` if the workers cannot run all of it.
///
/// `result_names` is given if the plan is a whole statement. Its columns then get those names, and the types that
/// users see.
pub fn push_down(
    context: &Context,
    plan: &LogicalPlan,
    result_names: Option<&[String]>,
) -> Result<Option<WorkerQuery>> {
    let Some(Folded::Groups(groups)) = fold(context, plan)? else { return Ok(None) };
    groups.finish(context, plan.schema(), result_names).map(Some)
}

enum Folded {
    Rows(Rows),
    Groups(Box<Groups>),
}

/// The filtered rows of one table. All expressions are over the table's own columns.
struct Rows {
    table: usize,
    filter: Option<Expr>,
    /// One expression for each column of the plan.
    columns: Vec<Expr>,
}

/// The groups of an aggregation. All expressions are over its keys and aggregates.
struct Groups {
    table: usize,
    aggregation: AggregationBuilder,
    having: Option<Expr>,
    /// One expression for each column of the plan.
    columns: Vec<Expr>,
    order: Vec<Sort>,
    limit: Option<RowRange>,
}

#[derive(Clone, Copy, Default)]
pub struct RowRange {
    pub offset: u64,
    pub limit: Option<u64>,
}

fn fold(context: &Context, plan: &LogicalPlan) -> Result<Option<Folded>> {
    if let LogicalPlan::TableScan(scan) = plan {
        let columns = scan.projected_schema.fields().iter().map(|field| column(field.name())).collect();
        let table = context.table_position(scan.table_name.table())?;
        return Ok(Some(Folded::Rows(Rows { table, filter: None, columns })));
    }
    let [input] = plan.inputs()[..] else { return Ok(None) };
    if plan.expressions().iter().any(reads_other_plans) {
        return Ok(None);
    }
    let Some(mut folded) = fold(context, input)? else { return Ok(None) };
    let columns = std::mem::take(folded.columns());
    let inline = |expr: &Expr| substitute(expr, input.schema(), &columns);
    match (plan, &mut folded) {
        (LogicalPlan::Projection(projection), _) => {
            *folded.columns() = projection.expr.iter().map(inline).collect::<Result<_>>()?;
            return Ok(Some(folded));
        }
        (LogicalPlan::Aggregate(aggregate), Folded::Rows(rows)) => {
            return Ok(Some(Groups::of_aggregate(context, rows, aggregate, &inline)?.into()));
        }
        (LogicalPlan::Distinct(Distinct::All(_)), Folded::Rows(rows)) => {
            return Ok(Some(Groups::of_distinct(context, rows, &columns).into()));
        }
        (LogicalPlan::SubqueryAlias(_), _) => {}
        (LogicalPlan::Filter(filter), Folded::Rows(rows)) => {
            add_condition(&mut rows.filter, inline(&filter.predicate)?)?
        }
        (_, Folded::Rows(_)) => return Ok(None),
        (_, Folded::Groups(groups)) if groups.limit.is_some() => return Ok(None),
        (LogicalPlan::Filter(filter), Folded::Groups(groups)) => {
            add_condition(&mut groups.having, inline(&filter.predicate)?)?
        }
        (LogicalPlan::Sort(sort), Folded::Groups(groups)) => {
            groups.order =
                sort.expr.iter().map(|key| Ok(key.with_expr(inline(&key.expr)?))).collect::<Result<_>>()?
        }
        (LogicalPlan::Limit(limit), Folded::Groups(groups)) => {
            groups.limit = Some(RowRange::of(context, limit)?)
        }
        (LogicalPlan::Distinct(Distinct::All(_)), Folded::Groups(groups))
            if groups.aggregation.is_identified_by(&columns) => {}
        _ => return Ok(None),
    }
    *folded.columns() = columns;
    Ok(Some(folded))
}

impl Folded {
    fn columns(&mut self) -> &mut Vec<Expr> {
        match self {
            Self::Rows(rows) => &mut rows.columns,
            Self::Groups(groups) => &mut groups.columns,
        }
    }
}

impl From<Groups> for Folded {
    fn from(groups: Groups) -> Self {
        Self::Groups(groups.into())
    }
}

/// Whether an expression has a subquery, or refers to an enclosing query.
pub fn reads_other_plans(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, OuterReferenceColumn, ScalarSubquery, SetComparison};
    let reads = |node: &Expr| {
        Ok(matches!(
            node,
            ScalarSubquery(_) | InSubquery(_) | Exists(_) | SetComparison(_) | OuterReferenceColumn(..)
        ))
    };
    expr.exists(reads).expect("the test cannot fail")
}

/// Replaces each column of `schema` in an expression by its definition.
fn substitute(expr: &Expr, schema: &DFSchema, definitions: &[Expr]) -> Result<Expr> {
    let inlined = expr.clone().unalias().transform_up(|node| match &node {
        Expr::Column(column) => Ok(Transformed::yes(definitions[schema.index_of_column(column)?].clone())),
        _ => Ok(Transformed::no(node)),
    });
    check_size(inlined.data()?)
}

/// Unlike AND, CASE is sure to keep the rows that an earlier filter drops from a later one.
fn add_condition(filter: &mut Option<Expr>, condition: Expr) -> Result<()> {
    *filter = Some(match filter.take() {
        Some(earlier) => when(earlier, condition).end()?,
        None => condition,
    });
    Ok(())
}

/// The grouping of an aggregation, whose columns are its keys, perhaps a grouping id, and its aggregates.
pub struct GroupingKeys<'a> {
    pub keys: Vec<&'a Expr>,
    /// Each set is a list of positions in `keys`.
    pub sets: Vec<Vec<usize>>,
    /// DataFusion adds this column for its own use. No expression reads it.
    pub has_grouping_id: bool,
}

impl<'a> GroupingKeys<'a> {
    pub fn of(aggregate: &'a Aggregate) -> Result<Self> {
        let (sets, has_grouping_id) = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => (&sets[..], true),
            _ => (std::slice::from_ref(&aggregate.group_expr), false),
        };
        let mut keys = Vec::new();
        let sets =
            sets.iter().map(|set| set.iter().map(|key| position_or_push(&mut keys, key)).collect()).collect();
        if keys.len() + usize::from(has_grouping_id) + aggregate.aggr_expr.len()
            != aggregate.schema.fields().len()
        {
            return internal_err!("two keys of GROUP BY are spelled differently, but are the same");
        }
        Ok(Self { keys, sets, has_grouping_id })
    }

    /// Returns the arguments of a GROUPING call, as positions among the keys.
    pub fn positions(&self, call: &AggregateFunction) -> Result<Vec<usize>> {
        let params = &call.params;
        if params.distinct
            || params.filter.is_some()
            || !(1..=MAX_GROUPING_ARGUMENTS).contains(&params.args.len())
        {
            return not_impl_err!(
                "GROUPING with DISTINCT, FILTER, no keys or more than {MAX_GROUPING_ARGUMENTS}"
            );
        }
        let position = |argument: &Expr| match self.keys.iter().position(|key| *key == argument) {
            Some(position) => Ok(position),
            None => plan_err!("GROUPING of {}, which is not in GROUP BY", display_name(argument)),
        };
        params.args.iter().map(position).collect()
    }
}

fn position_or_push<'a>(exprs: &mut Vec<&'a Expr>, expr: &'a Expr) -> usize {
    exprs.iter().position(|known| *known == expr).unwrap_or_else(|| {
        exprs.push(expr);
        exprs.len() - 1
    })
}

pub fn as_aggregate(call: Expr) -> Result<AggregateFunction> {
    match call.unalias() {
        Expr::AggregateFunction(call) => Ok(call),
        other => internal_err!("{other} is not an aggregate"),
    }
}

impl Groups {
    fn new(context: &Context, rows: &mut Rows, keys: Vec<Expr>, sets: Vec<Vec<usize>>) -> Self {
        let table = context.tables()[rows.table].schema.clone();
        let aggregation = AggregationBuilder::new(table, rows.filter.take(), keys, sets);
        let columns = aggregation.key_columns();
        Self { table: rows.table, aggregation, having: None, columns, order: Vec::new(), limit: None }
    }

    /// Groups by all of these columns, as SELECT DISTINCT does.
    fn of_distinct(context: &Context, rows: &mut Rows, columns: &[Expr]) -> Self {
        let mut keys = Vec::new();
        let positions = Vec::from_iter(columns.iter().map(|column| position_or_push(&mut keys, column)));
        let set = Vec::from_iter(0..keys.len());
        let mut groups = Self::new(context, rows, keys.into_iter().cloned().collect(), vec![set]);
        groups.columns = positions.into_iter().map(|position| groups.columns[position].clone()).collect();
        groups
    }

    fn of_aggregate(
        context: &Context,
        rows: &mut Rows,
        aggregate: &Aggregate,
        inline: &dyn Fn(&Expr) -> Result<Expr>,
    ) -> Result<Self> {
        let grouping = GroupingKeys::of(aggregate)?;
        let keys = grouping.keys.iter().copied().map(inline).collect::<Result<_>>()?;
        let mut groups = Self::new(context, rows, keys, grouping.sets.clone());
        groups.columns.extend(grouping.has_grouping_id.then(|| lit(ScalarValue::Null)));
        for call in &aggregate.aggr_expr {
            let written = as_aggregate(call.clone())?;
            groups.columns.push(match AggregateFunctionRef::named(written.func.name()) {
                Some(function) => {
                    groups.aggregation.add_aggregate(context, function, &as_aggregate(inline(call)?)?)?
                }
                None => groups.aggregation.add_grouping(grouping.positions(&written)?),
            });
        }
        Ok(groups)
    }

    fn finish(
        self,
        context: &Context,
        schema: &DFSchema,
        result_names: Option<&[String]>,
    ) -> Result<WorkerQuery> {
        let (mut query, groups) = self.aggregation.build(context)?;
        query.having = self.having.map(|having| groups.condition(&having, "HAVING")).transpose()?;
        let mut names = UniqueNames::default();
        let mut nominal_types = Vec::new();
        for (position, (expr, field)) in self.columns.iter().zip(schema.fields()).enumerate() {
            let (output, nominal) = match (result_names, without_id(field.name())) {
                (Some(names), _) => groups.result(expr, names[position].clone())?,
                (None, alias) if alias != field.name() => groups.value(expr, names.claim(alias))?,
                (None, _) => groups.value(expr, names.claim(&display_name(expr)))?,
            };
            query.select.push(output);
            // A bare NULL is stored as an integer, but must still take any type in a UNION.
            nominal_types.push(if *expr == lit(ScalarValue::Null) { DataType::Null } else { nominal });
        }
        for key in self.order {
            let expression = groups.sort_key(&key.expr)?;
            query.order.push(SortKey { expression, descending: !key.asc, nulls_first: key.nulls_first });
        }
        RowRange { offset: query.offset, limit: query.limit } = self.limit.unwrap_or_default();
        Ok(WorkerQuery { query, tables: vec![self.table], nominal_types })
    }
}

impl RowRange {
    pub fn of(context: &Context, limit: &Limit) -> Result<Self> {
        let row_count = |expr: &Option<Box<Expr>>, clause: &str| {
            let Some(expr) = expr else { return Ok(None) };
            match constant_integer(expr, context) {
                Ok(count) if count.is_none_or(|count| count >= 0) => Ok(count.map(i64::unsigned_abs)),
                _ => plan_err!(
                    "{clause} takes a whole number that is not negative, unlike {}",
                    display_name(expr)
                ),
            }
        };
        Ok(Self {
            offset: row_count(&limit.skip, "OFFSET")?.unwrap_or(0),
            limit: row_count(&limit.fetch, "LIMIT")?,
        })
    }
}
