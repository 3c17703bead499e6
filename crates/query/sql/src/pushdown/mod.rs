//! Decides which parts of a logical plan run on the workers.
//!
//! [`push_down`] folds a plan from its table scans upwards. Projections, filters, `UNION ALL`, joins to smaller tables
//! and tests of subqueries are collected as [`Rows`]. An aggregation turns those into [`Groups`], into which further
//! projections, filters, a sort and a limit are inlined. Groups can in turn be the source of rows for another
//! aggregation. A plan that ends as groups is one job. Groups that are a dimension or a branch of a union are a job
//! of their own, which runs before it. Any other node stops the folding, and DataFusion runs it in the client.

mod groups;
mod join_order;
mod percentiles;
mod pipeline;
mod rows;
mod subquery;

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion_common::{DFSchema, Result};
use datafusion_expr::expr::{Exists, InSubquery};
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{Distinct, Expr, Join, LogicalPlan};
use tidewater_expr::JobQuery;

pub use self::groups::{GroupingKeys, RowRange, as_aggregate, returns_its_argument};
use self::groups::{Groups, is_within_limits};
pub use self::percentiles::{check_interpolated, fraction_of};
use self::rows::Rows;
use self::subquery::{SubqueryTest, join_subquery};
use crate::context::Context;
use crate::guards::SubqueryGuards;
use crate::lower::{as_column, check_size};

/// A subplan that the workers run as one job.
#[derive(Clone, Debug, PartialEq)]
pub struct WorkerQuery {
    /// Its scans name their tables by position in [`crate::PlanningCatalog::tables`]. The positions after those stand for
    /// the results of the earlier jobs of its phase.
    pub query: JobQuery,
    /// The nominal type of each column of its result.
    pub(crate) nominal_types: Vec<DataType>,
}

impl WorkerQuery {
    /// The table of each scan, in the order of the job's inputs.
    pub fn tables(&self) -> Vec<usize> {
        self.query.rows.all_scans().map(|scan| scan.table).collect()
    }

    /// Adds the job to those of a phase, after the jobs whose results it reads, and returns its position. A job that is
    /// there already runs only once.
    pub(crate) fn add_to(mut self, jobs: &mut Vec<Self>, context: &Context) -> usize {
        for scan in self.query.rows.all_scans_mut() {
            if let Some(query) = context.job_of_table(scan.table) {
                scan.table =
                    context.tables().len() + Self { query, nominal_types: Vec::new() }.add_to(jobs, context);
            }
        }
        jobs.iter().position(|known| known.query == self.query).unwrap_or_else(|| {
            jobs.push(self);
            jobs.len() - 1
        })
    }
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
    let Some(Folded::Groups(groups)) = fold(context, plan, Scope::Closed)? else { return Ok(None) };
    let (query, nominal_types) = groups.finish(context, plan.schema(), result_names)?;
    Ok(is_within_limits(&query).then_some(WorkerQuery { query, nominal_types }))
}

enum Folded {
    Rows(Box<Rows>),
    Groups(Box<Groups>),
}

/// Whether the filters at the top of a plan may refer to an enclosing query.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    Closed,
    Correlated,
}

fn fold(context: &Context, plan: &LogicalPlan, scope: Scope) -> Result<Option<Folded>> {
    let rows = match plan {
        LogicalPlan::TableScan(scan) => {
            Some(Rows::of_table(context, context.table_position(scan.table_name.table())?))
        }
        LogicalPlan::SubqueryAlias(alias) => return fold(context, &alias.input, scope),
        LogicalPlan::Join(join) => fold_join(context, join)?,
        LogicalPlan::Union(_) => {
            let branches =
                union_branches(plan).into_iter().map(|branch| fold_rows(context, branch, Scope::Closed));
            let Some(branches) = branches.collect::<Result<Option<_>>>()? else { return Ok(None) };
            Some(Rows::union_in_order(context, branches)?)
        }
        _ => return fold_unary(context, plan, scope),
    };
    Ok(rows.map(|rows| Folded::Rows(rows.into())))
}

fn fold_rows(context: &Context, plan: &LogicalPlan, scope: Scope) -> Result<Option<Rows>> {
    match fold(context, plan, scope)? {
        Some(Folded::Rows(rows)) => Ok(Some(*rows)),
        Some(Folded::Groups(groups)) => groups.into_rows(context, plan.schema()),
        None => Ok(None),
    }
}

/// DataFusion plans a chain of `UNION ALL` as nested pairs. One in parentheses on the right has types of its own.
fn union_branches(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Union(union) => {
            let mut branches = union_branches(&union.inputs[0]);
            branches.extend(union.inputs[1..].iter().map(|input| &**input));
            branches
        }
        _ => vec![plan],
    }
}

fn fold_join(context: &Context, join: &Join) -> Result<Option<Rows>> {
    // Only INTERSECT and EXCEPT have keys at this point, and they take NULLs to be equal.
    if !join.on.is_empty() || join.filter.as_ref().is_some_and(reads_other_plans) {
        return Ok(None);
    }
    let Some(left) = fold_rows(context, &join.left, Scope::Closed)? else { return Ok(None) };
    let Some(right) = fold_rows(context, &join.right, Scope::Closed)? else { return Ok(None) };
    let schema = join.left.schema().join(join.right.schema())?;
    let condition = |columns: &[Expr]| {
        join.filter.as_ref().map(|filter| substitute(filter, &schema, columns, &HashMap::new())).transpose()
    };
    Rows::join(context, join.join_type, [left, right], condition)
}

fn fold_unary(context: &Context, plan: &LogicalPlan, scope: Scope) -> Result<Option<Folded>> {
    let [input] = plan.inputs()[..] else { return Ok(None) };
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    if plan.contains_outer_reference() && !(is_filter && scope == Scope::Correlated) {
        return Ok(None);
    }
    let input_scope =
        if is_filter || matches!(plan, LogicalPlan::Projection(_)) { scope } else { Scope::Closed };
    let rows = match fold(context, input, input_scope)? {
        Some(Folded::Groups(mut groups)) => {
            if !plan.expressions().iter().any(reads_other_plans)
                && extend_groups(context, &mut groups, plan, input.schema())?
            {
                return Ok(Some(Folded::Groups(groups)));
            }
            groups.into_rows(context, input.schema())?
        }
        Some(Folded::Rows(rows)) => Some(*rows),
        None => None,
    };
    rows.map_or(Ok(None), |rows| extend_rows(context, rows, plan, input.schema()))
}

/// Inlines a node into the tasks that finish the groups. Returns false, and changes nothing, if that is not possible.
fn extend_groups(
    context: &Context,
    groups: &mut Groups,
    plan: &LogicalPlan,
    input: &DFSchema,
) -> Result<bool> {
    let inline = |expr: &Expr| substitute(expr, input, &groups.columns, &HashMap::new());
    match plan {
        LogicalPlan::Projection(projection) => {
            groups.project(projection.expr.iter().map(inline).collect::<Result<_>>()?)
        }
        _ if groups.limit.is_some() => return Ok(false),
        LogicalPlan::Filter(filter) => groups.having.push(inline(&filter.predicate)?),
        LogicalPlan::Sort(sort) => {
            groups.order =
                sort.expr.iter().map(|key| Ok(key.with_expr(inline(&key.expr)?))).collect::<Result<_>>()?;
        }
        LogicalPlan::Limit(limit) => groups.limit = Some(RowRange::of(context, limit)?),
        LogicalPlan::Distinct(Distinct::All(_)) => {
            return Ok(groups.aggregation.is_identified_by(&groups.columns));
        }
        _ => return Ok(false),
    }
    Ok(true)
}

fn extend_rows(
    context: &Context,
    mut rows: Rows,
    plan: &LogicalPlan,
    input: &DFSchema,
) -> Result<Option<Folded>> {
    let columns = rows.columns.clone();
    let plan = &guard_subqueries(context, &rows, plan, input)?;
    let Some(tests) = join_subqueries(context, &mut rows, plan, input)? else { return Ok(None) };
    let inline = |expr: &Expr| substitute(expr, input, &columns, &tests);
    match plan {
        LogicalPlan::Projection(projection) => {
            rows.columns = projection.expr.iter().map(inline).collect::<Result<_>>()?
        }
        LogicalPlan::Filter(filter) => rows.filters.push(inline(&filter.predicate)?),
        LogicalPlan::Aggregate(aggregate) if percentiles::has_percentiles(aggregate) => {
            let groups = percentiles::plan(context, rows, aggregate, &inline)?;
            return Ok(groups.map(|groups| Folded::Groups(groups.into())));
        }
        LogicalPlan::Aggregate(aggregate) => {
            return Ok(Some(Folded::Groups(Groups::of_aggregate(context, rows, aggregate, &inline)?.into())));
        }
        LogicalPlan::Distinct(Distinct::All(_)) => {
            return Ok(Some(Folded::Groups(Groups::of_distinct(rows).into())));
        }
        _ => return Ok(None),
    }
    Ok(Some(Folded::Rows(rows.into())))
}

fn guard_subqueries(
    context: &Context,
    rows: &Rows,
    plan: &LogicalPlan,
    input: &DFSchema,
) -> Result<LogicalPlan> {
    let lowerer = rows.lowerer(context);
    let can_fail = |value: &Expr| {
        substitute(value, input, &rows.columns, &HashMap::new()).is_ok_and(|value| lowerer.can_fail(&value))
    };
    let guards = SubqueryGuards { input, can_fail: &can_fail, is_lazy: &|_| false };
    let guard_all = |exprs: &mut [Expr]| {
        exprs
            .iter_mut()
            .try_for_each(|expr| guards.apply(std::mem::take(expr)).map(|guarded| *expr = guarded))
    };
    let mut plan = plan.clone();
    match &mut plan {
        LogicalPlan::Projection(projection) => guard_all(&mut projection.expr)?,
        LogicalPlan::Filter(filter) => {
            filter.predicate = guards.apply_to_filter(std::mem::take(&mut filter.predicate))?
        }
        LogicalPlan::Aggregate(aggregate) => {
            guard_all(&mut aggregate.group_expr)?;
            guard_all(&mut aggregate.aggr_expr)?;
        }
        _ => {}
    }
    Ok(plan)
}

/// Joins each subquery of a node's IN and EXISTS to `rows`, and returns what each of those tests has become.
fn join_subqueries(
    context: &Context,
    rows: &mut Rows,
    plan: &LogicalPlan,
    input: &DFSchema,
) -> Result<Option<HashMap<Expr, Expr>>> {
    let mut tests = Vec::new();
    for expr in plan.expressions() {
        // From the leaves up, because the value of one IN may contain another.
        expr.transform_up(|node| {
            if has_subquery(&node) && !tests.contains(&node) {
                tests.push(node.clone());
            }
            Ok(Transformed::no(node))
        })?;
    }
    let columns = rows.columns.clone();
    let outer = |column: &_| Some(columns[input.maybe_index_of_column(column)?].clone());
    let mut outcomes = HashMap::new();
    for node in tests {
        let (test, subquery, is_negated) = match &node {
            Expr::Exists(Exists { subquery, negated }) => (SubqueryTest::Exists, subquery, *negated),
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                let is_conjunct = matches!(plan, LogicalPlan::Filter(filter) if split_conjunction(&filter.predicate).contains(&&node));
                let value = substitute(expr, input, &columns, &outcomes)?;
                (SubqueryTest::In { value, is_filter: is_conjunct && !negated }, subquery, *negated)
            }
            _ => return Ok(None),
        };
        // Duplicates change the outcome of neither test.
        let subquery = match &*subquery.subquery {
            LogicalPlan::Distinct(Distinct::All(rows)) => rows,
            other => other,
        };
        let Some(subquery) = fold_rows(context, subquery, Scope::Correlated)? else { return Ok(None) };
        let Some(outcome) = join_subquery(context, rows, test, subquery, &outer)? else { return Ok(None) };
        outcomes.insert(node, if is_negated { !outcome } else { outcome });
    }
    Ok(Some(outcomes))
}

fn has_subquery(node: &Expr) -> bool {
    matches!(node, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_))
}

/// Whether an expression has a subquery, or refers to an enclosing query.
pub fn reads_other_plans(expr: &Expr) -> bool {
    expr.contains_outer() || contains_subquery(expr)
}

pub fn contains_subquery(expr: &Expr) -> bool {
    expr.exists(|node| Ok(has_subquery(node))).expect("the test cannot fail")
}

/// Replaces each column of `schema` in an expression by its definition, and each test of a subquery by its outcome.
fn substitute(
    expr: &Expr,
    schema: &DFSchema,
    definitions: &[Expr],
    outcomes: &HashMap<Expr, Expr>,
) -> Result<Expr> {
    let inlined = expr.clone().unalias().transform_down(|node| {
        let replacement = match &node {
            Expr::Column(column) => as_column(&definitions[schema.index_of_column(column)?])?,
            test if has_subquery(test) => outcomes[test].clone(),
            _ => return Ok(Transformed::no(node)),
        };
        Ok(Transformed::new(replacement, true, TreeNodeRecursion::Jump))
    });
    check_size(inlined.data()?)
}
