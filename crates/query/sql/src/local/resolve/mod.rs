//! Rebuilds the untyped plan of a query as one that DataFusion can run.
//!
//! It works from the root down. The first subplan on each path that the workers can run becomes a job, whose
//! result is a leaf. Every node above the leaves is built again with real types. Its columns correspond to those
//! of the untyped node by position, and have names that are unique in the whole plan.

mod conditions;
mod correlated;
mod expressions;
mod loops;
mod outer_references;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::datasource::provider_as_source;
use datafusion_common::tree_node::TreeNode;
use datafusion_common::{
    DFSchema, DFSchemaRef, JoinConstraint, JoinType, Result, ScalarValue, internal_err, not_impl_err,
    plan_err,
};
use datafusion_expr::expr::{AggregateFunction, WindowFunction};
use datafusion_expr::utils::{conjunction, split_conjunction};
use datafusion_expr::{
    Aggregate, Distinct, DistinctOn, Expr, ExprSchemable, Filter, GroupingSet, Join, LogicalPlan,
    LogicalPlanBuilder, Sort, Union, Values, Window, WindowFunctionDefinition, lit,
};
use tidewater_expr::ScalarExpr;

use self::expressions::comparable;
use self::loops::{Loops, has_subqueries, input_with_references, reject_aggregate_of_outer_columns};
use super::functions::{self, TypedCall};
use super::input::{InputId, InputProvider};
use super::scalar::Value;
use super::{Fallback, LocalPlan};
use super::{calendar_frames, frames};
use crate::context::Context;
use crate::lower::{self, ExprLowerer};
use crate::names::{UniqueNames, column};
use crate::pushdown::{GroupingKeys, RowRange, WorkerQuery, as_aggregate, push_down, reads_other_plans};
use crate::sorts::needs_input_order;
use crate::typed::{CALENDAR_DURATION, DURATION};
use crate::{coerce, rules};

/// A query may run at most this many jobs. Each use of a CTE counts, unless it makes the same job.
const MAX_JOBS: usize = 64;
/// DataFusion drops a sort whose order no operator asks for, unless it has a limit. No sort reaches this one.
pub(super) const ALL_ROWS: usize = 1 << 48;

pub struct Resolver<'a> {
    context: &'a Context,
    jobs: Vec<WorkerQuery>,
    tables: Vec<usize>,
    names: UniqueNames,
    /// The columns of the enclosing queries, with the innermost last.
    outer: Vec<Columns>,
    /// Whether the order of the current node's rows can show in the result.
    keeps_order: bool,
    /// Whether a window function without an ORDER BY depends on that order.
    feeds_window: bool,
    /// Whether an aggregation or a window of the current subquery lies above the current node.
    is_below_aggregation: bool,
    loops: Loops,
    /// The number of nested loops around the current node.
    loop_depth: usize,
    max_loop_depth: usize,
    /// Whether an equality that can fail is tested after its join, if it has guards that read both sides.
    defers_keys: bool,
    /// The names of the sides of each such equality that has become a key.
    unguarded_keys: Vec<String>,
}

struct ResolvedQuery {
    jobs: Vec<WorkerQuery>,
    local: LocalPlan,
    nominal_types: Vec<DataType>,
    unguarded_keys: Vec<String>,
}

/// A rebuilt node.
struct Resolved {
    plan: LogicalPlan,
    /// How to read each column of the untyped node from `plan`.
    values: Vec<Value>,
}

/// The columns that an untyped expression refers to, and what each has become.
#[derive(Clone)]
struct Columns {
    schema: DFSchemaRef,
    values: Vec<Value>,
    /// The plan that `values` are read from, if there is just one.
    rows: Option<LogicalPlan>,
}

impl Columns {
    fn of(untyped: &LogicalPlan, resolved: &Resolved) -> Self {
        Self {
            schema: untyped.schema().clone(),
            values: resolved.values.clone(),
            rows: Some(resolved.plan.clone()),
        }
    }

    fn get(&self, column: &datafusion_common::Column) -> Option<&Value> {
        self.schema.maybe_index_of_column(column).map(|position| &self.values[position])
    }
}

impl<'a> Resolver<'a> {
    /// Returns the jobs of a query, the plan that runs over their results, and its columns' nominal types.
    /// `result_names` is as for [`push_down`].
    pub fn resolve(
        context: &'a Context,
        plan: &LogicalPlan,
        result_names: Option<&[String]>,
    ) -> Result<(Vec<WorkerQuery>, LocalPlan, Vec<DataType>)> {
        let ResolvedQuery { jobs, mut local, nominal_types, unguarded_keys } =
            Self::resolve_subqueries(context, plan, result_names, false)?;
        if !unguarded_keys.is_empty()
            && let Ok(guarded) = Self::resolve_subqueries(context, plan, result_names, true)
            && guarded.jobs == jobs
        {
            local.loop_depth = local.loop_depth.max(guarded.local.loop_depth);
            local.fallback = Some(Fallback { plan: guarded.local.plan, keys: unguarded_keys });
        }
        Ok((jobs, local, nominal_types))
    }

    /// Prefers joins to nested loops.
    fn resolve_subqueries(
        context: &'a Context,
        plan: &LogicalPlan,
        result_names: Option<&[String]>,
        defers_keys: bool,
    ) -> Result<ResolvedQuery> {
        let resolve = |loops| Self::resolve_with(context, plan, result_names, loops, defers_keys);
        if !has_subqueries(plan)? {
            return resolve(Loops::None);
        }
        for loops in [Loops::None, Loops::Correlated] {
            if let Ok(resolved) = resolve(loops)
                && resolved.local.can_be_planned()?
            {
                return Ok(resolved);
            }
        }
        resolve(Loops::All)
    }

    fn resolve_with(
        context: &'a Context,
        plan: &LogicalPlan,
        result_names: Option<&[String]>,
        loops: Loops,
        defers_keys: bool,
    ) -> Result<ResolvedQuery> {
        let mut resolver = Self {
            context,
            jobs: Vec::new(),
            tables: Vec::new(),
            names: UniqueNames::default(),
            outer: Vec::new(),
            keeps_order: true,
            feeds_window: false,
            is_below_aggregation: false,
            loops,
            loop_depth: 0,
            max_loop_depth: 0,
            defers_keys,
            unguarded_keys: Vec::new(),
        };
        let Resolved { plan, mut values } = resolver.node(plan)?;
        for (value, name) in values.iter_mut().zip(result_names.unwrap_or_default()) {
            *value = Value {
                name: name.clone(),
                ..value.as_duration()?.map(|it| lower::to_supported_type(coerce::as_duration(it)?, name))?
            };
        }
        let schema = schema_of(&values);
        let nominal_types = values.iter().map(|value| value.nominal.clone()).collect();
        let plan = resolver.project(plan, values)?.plan;
        let Self { jobs, tables, max_loop_depth: loop_depth, unguarded_keys, .. } = resolver;
        let local = LocalPlan { plan, fallback: None, schema, tables, loop_depth };
        Ok(ResolvedQuery { jobs, local, nominal_types, unguarded_keys })
    }

    fn node(&mut self, plan: &LogicalPlan) -> Result<Resolved> {
        if let Some(job) = push_down(self.context, plan, None)? {
            return self.job_result(job);
        }
        let keeps_order = self.keeps_order;
        let feeds_window = self.feeds_window;
        if let Some(is_needed) = needs_input_order(plan) {
            self.keeps_order = is_needed;
            self.feeds_window = is_needed && matches!(plan, LogicalPlan::Window(_));
        }
        let is_below_aggregation = self.is_below_aggregation;
        self.is_below_aggregation |= self.loops == Loops::None
            && !self.outer.is_empty()
            && matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
        let mut resolved = self.operator(plan)?;
        self.is_below_aggregation = is_below_aggregation;
        self.keeps_order = keeps_order;
        self.feeds_window = feeds_window;
        if feeds_window && let LogicalPlan::Sort(sort) = &mut resolved.plan {
            sort.fetch = Some(ALL_ROWS);
        }
        Ok(resolved)
    }

    fn operator(&mut self, plan: &LogicalPlan) -> Result<Resolved> {
        match plan {
            LogicalPlan::TableScan(scan) => self.table(scan.table_name.table(), None),
            LogicalPlan::SubqueryAlias(alias) => self.node(&alias.input),
            LogicalPlan::EmptyRelation(_) => Ok(Resolved { plan: plan.clone(), values: Vec::new() }),
            LogicalPlan::Values(values) => self.literal_rows(values),
            LogicalPlan::Projection(projection) => {
                let (input, columns) = self.input(&projection.input)?;
                let values = self.values(&projection.expr, &columns)?;
                self.project(input.plan, values)
            }
            LogicalPlan::Filter(filter) => self.filter(filter),
            LogicalPlan::Sort(sort) => self.sort(sort),
            LogicalPlan::Limit(limit) => {
                let RowRange { offset, limit: fetch } = RowRange::of(self.context, limit)?;
                let input = self.node(&limit.input)?;
                let limited = LogicalPlanBuilder::new(input.plan)
                    .limit(offset as usize, fetch.map(|it| it as usize))?;
                Ok(Resolved { plan: limited.build()?, values: input.values })
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let input = self.node(input)?;
                self.distinct(input)
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.distinct_on(distinct),
            LogicalPlan::Union(union) => self.union(union),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            other => not_impl_err!("{}", other.display()),
        }
    }

    fn input(&mut self, plan: &LogicalPlan) -> Result<(Resolved, Columns)> {
        let resolved = self.node(plan)?;
        let columns = Columns::of(plan, &resolved);
        Ok((resolved, columns))
    }

    /// Returns a value as it will be read from a new column.
    fn new_column(&mut self, name: &str, storage: DataType, nominal: DataType) -> (String, Value) {
        let unique = self.names.claim(name);
        let value = Value::new(column(&unique), name, storage, nominal);
        (unique, value)
    }

    /// Gives each value a new column. Returns the aliased expressions, and the values that read them.
    fn new_columns(&mut self, values: Vec<Value>) -> (Vec<Expr>, Vec<Value>) {
        let alias = |Value { expr, name, storage, nominal, has_no_months }| {
            let (unique, value) = self.new_column(&name, storage, nominal);
            (expr.alias(unique), Value { has_no_months, ..value })
        };
        values.into_iter().map(alias).unzip()
    }

    fn project(&mut self, input: LogicalPlan, values: Vec<Value>) -> Result<Resolved> {
        let (exprs, values) = self.new_columns(values);
        Ok(Resolved { plan: LogicalPlanBuilder::new(input).project(exprs)?.build()?, values })
    }

    fn job_result(&mut self, job: WorkerQuery) -> Result<Resolved> {
        let schema = job.query.result_schema();
        let nominal_types = job.nominal_types.clone();
        let position = job.add_to(&mut self.jobs, self.context);
        if self.jobs.len() > MAX_JOBS {
            return plan_err!("the query needs more than {MAX_JOBS} jobs");
        }
        let description = format!("the result of job {}", position + 1);
        let mut leaf = self.leaf(InputId::JobResult(position), description, schema, None)?;
        for (value, nominal) in leaf.values.iter_mut().zip(nominal_types) {
            if nominal.is_null() {
                value.expr = lit(ScalarValue::Null);
                value.storage = DataType::Null;
            }
            value.nominal = nominal;
        }
        Ok(leaf)
    }

    fn table(&mut self, name: &str, filter: Option<ScalarExpr>) -> Result<Resolved> {
        let position = self.context.table_position(name)?;
        self.tables.push(position);
        let schema = self.context.tables()[position].schema.clone();
        self.leaf(InputId::Table(position), format!("the table {name}"), schema, filter)
    }

    fn leaf(
        &mut self,
        id: InputId,
        description: String,
        stored: SchemaRef,
        filter: Option<ScalarExpr>,
    ) -> Result<Resolved> {
        let mut fields = Vec::new();
        let mut values = Vec::new();
        for field in stored.fields() {
            let storage = field.data_type();
            let (unique, value) =
                self.new_column(field.name(), storage.clone(), rules::nominal_type(storage));
            fields.push(Field::new(unique, storage.clone(), true));
            values.push(value);
        }
        let provider = InputProvider {
            id,
            description,
            stored,
            renamed: Schema::new(fields).into(),
            filter,
            keeps_order: self.keeps_order,
        };
        let scan = LogicalPlanBuilder::scan("input", provider_as_source(Arc::new(provider)), None)?;
        // The aliases drop the table's qualifier, so that every column in the plan is known by its name alone.
        let unqualified =
            scan.schema().columns().into_iter().map(|it| Expr::Column(it.clone()).alias(it.name));
        let unqualified = Vec::from_iter(unqualified);
        Ok(Resolved { plan: scan.project(unqualified)?.build()?, values })
    }

    fn literal_rows(&mut self, untyped: &Values) -> Result<Resolved> {
        let no_columns = Columns { schema: DFSchema::empty().into(), values: Vec::new(), rows: None };
        let rows = untyped.values.iter().map(|row| self.values(row, &no_columns)).collect::<Result<_>>()?;
        let rows = unify_columns(rows)?;
        let mut fields = Vec::new();
        let mut values = Vec::new();
        for (first, field) in rows[0].iter().zip(untyped.schema.fields()) {
            let (unique, value) = self.new_column(field.name(), first.storage.clone(), first.nominal.clone());
            fields.push(Field::new(unique, first.storage.clone(), true));
            values.push(Value { has_no_months: first.has_no_months, ..value });
        }
        let rows = rows.into_iter().map(|row| row.into_iter().map(|value| value.expr).collect()).collect();
        let schema = DFSchema::try_from(Schema::new(fields))?.into();
        Ok(Resolved { plan: LogicalPlan::Values(Values { schema, values: rows }), values })
    }

    fn filter(&mut self, filter: &Filter) -> Result<Resolved> {
        let input = match &*filter.input {
            LogicalPlan::SubqueryAlias(alias) if let LogicalPlan::TableScan(scan) = &*alias.input => {
                let conjuncts =
                    split_conjunction(&filter.predicate).into_iter().filter(|it| !reads_other_plans(it));
                let lowerer = ExprLowerer::new(self.context, scan.source.schema());
                let pruning =
                    conjunction(conjuncts.cloned()).and_then(|it| lowerer.condition(&it, "WHERE").ok());
                self.table(scan.table_name.table(), pruning.map(|it| it.scalar))?
            }
            other => self.node(other)?,
        };
        let is_over_join = matches!(*filter.input, LogicalPlan::Join(_));
        let columns = Columns::of(&filter.input, &input);
        if self.is_below_aggregation && filter.predicate.contains_outer() {
            let plan = self.correlated_filter(input.plan, &filter.predicate, &columns, is_over_join)?;
            return Ok(Resolved { plan, values: input.values });
        }
        let predicate = self.condition(&filter.predicate, &columns, is_over_join)?;
        Ok(Resolved {
            plan: LogicalPlan::Filter(Filter::try_new(predicate, input.plan.into())?),
            values: input.values,
        })
    }

    fn sort(&mut self, sort: &Sort) -> Result<Resolved> {
        let (Resolved { mut plan, mut values }, columns) = self.input(&input_with_references(sort)?)?;
        values.truncate(sort.input.schema().fields().len());
        let mut keys = self.sort_keys_without_ties(&sort.expr, &columns)?;
        // DataFusion sorts each branch of a union by itself, and then rejects its own plan if a computed key is constant
        // in one of them. It cannot move the sort below a projection that computes the key.
        if plan.exists(|node| Ok(matches!(node, LogicalPlan::Union(_))))? {
            let mut outputs = Vec::from_iter(plan.schema().columns().into_iter().map(Expr::Column));
            for key in keys.iter_mut().filter(|key| key.expr.try_as_col().is_none()) {
                let name = self.names.claim("key");
                outputs.push(std::mem::replace(&mut key.expr, column(&name)).alias(name));
            }
            plan = LogicalPlanBuilder::new(plan).project(outputs)?.build()?;
        }
        Ok(Resolved { plan: LogicalPlan::Sort(Sort { expr: keys, input: plan.into(), fetch: None }), values })
    }

    fn distinct_on(&mut self, distinct: &DistinctOn) -> Result<Resolved> {
        let (input, columns) = self.input(&distinct.input)?;
        let keys = self.keys(&distinct.on_expr, &columns)?.into_iter().map(|key| key.expr).collect();
        let order = distinct.sort_expr.as_ref().map(|order| self.sort_keys(order, &columns)).transpose()?;
        let select = self.values(&distinct.select_expr, &columns)?;
        let (select, values) = self.new_columns(select);
        let distinct = DistinctOn::try_new(keys, select, order, input.plan.into())?;
        Ok(Resolved { plan: LogicalPlan::Distinct(Distinct::On(distinct)), values })
    }

    fn union(&mut self, union: &Union) -> Result<Resolved> {
        let inputs = union.inputs.iter().map(|input| self.node(input)).collect::<Result<Vec<_>>>()?;
        let rows = unify_columns(inputs.iter().map(|input| input.values.clone()).collect())?;
        let (_, values) = self.new_columns(rows[0].clone());
        let mut branches = Vec::new();
        for (input, row) in inputs.into_iter().zip(rows) {
            let exprs =
                row.into_iter().zip(&values).map(|(value, output)| value.expr.alias(output.expr.to_string()));
            branches.push(Arc::new(LogicalPlanBuilder::new(input.plan).project(exprs)?.build()?));
        }
        Ok(Resolved { plan: LogicalPlan::Union(Union::try_new_with_loose_types(branches)?), values })
    }

    fn join(&mut self, join: &Join) -> Result<Resolved> {
        let (left, left_columns) = self.input(&join.left)?;
        let (right, right_columns) = self.input(&join.right)?;
        // Only INTERSECT and EXCEPT have keys at this point. The optimizer finds the others in the filter.
        let mut keys = Vec::new();
        let mut common = Vec::new();
        for (left_key, right_key) in &join.on {
            let pair = [self.value(left_key, &left_columns)?, self.value(right_key, &right_columns)?];
            common
                .push(unify_columns(pair.iter().map(|key| vec![key.clone()]).collect())?.remove(0).remove(0));
            let [left_key, right_key] = pair;
            keys.push(Value::compared(left_key, right_key)?.map(|key| key.expr).into());
        }
        let both = [left.values.clone(), right.values.clone()].concat();
        let mut filter = None;
        if let Some(condition) = &join.filter {
            let schema = join.left.schema().join(join.right.schema())?.into();
            filter = Some(self.condition(
                condition,
                &Columns { schema, values: both.clone(), rows: None },
                true,
            )?);
        }
        let values = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => left.values,
            JoinType::RightSemi | JoinType::RightAnti => right.values,
            _ => both,
        };
        let [left, right] = [left.plan, right.plan].map(Arc::new);
        let join = Join::try_new(
            left,
            right,
            keys,
            filter,
            join.join_type,
            JoinConstraint::On,
            join.null_equality,
            false,
        )?;
        let plan = LogicalPlan::Join(join);
        if common.is_empty() || common == values {
            return Ok(Resolved { plan, values });
        }
        // Rows of the left side that were distinct may be equal in the type that both sides have in common.
        self.distinct(Resolved { plan, values: common })
    }

    fn distinct(&mut self, input: Resolved) -> Result<Resolved> {
        let keys = input.values.iter().map(comparable).collect::<Result<_>>()?;
        let Resolved { plan, values } = self.project(input.plan, keys)?;
        Ok(Resolved { plan: LogicalPlan::Distinct(Distinct::All(plan.into())), values })
    }

    fn aggregate(&mut self, aggregate: &Aggregate) -> Result<Resolved> {
        let (input, columns) = self.input(&aggregate.input)?;
        let grouping = GroupingKeys::of(aggregate)?;
        // The keys are computed beforehand, since grouping sets and GROUPING identify them as columns.
        let keys = self.keys(grouping.keys.iter().copied(), &columns)?;
        let (key_exprs, keys) = self.new_columns(keys);
        let mut calls = Vec::new();
        for call in &aggregate.aggr_expr {
            reject_aggregate_of_outer_columns(call)?;
            let call = as_aggregate(call.clone())?;
            let arguments = match call.func.name() {
                crate::context::GROUPING => {
                    Vec::from_iter(grouping.positions(&call)?.iter().map(|&at| keys[at].clone()))
                }
                _ => self.arguments(&call.params.args, call.params.filter.as_deref(), &columns)?,
            };
            let (function, typed) = functions::aggregate(call.func.name(), &arguments)?;
            let filter = self.call_filter(call.params.filter.as_deref(), &columns)?;
            let exprs = typed.arguments.clone();
            let distinct =
                call.params.distinct && functions::removes_duplicates(call.func.name(), &arguments)?;
            let resolved = AggregateFunction::new_udf(function, exprs, distinct, filter, Vec::new(), None);
            calls.push(call_value(Expr::AggregateFunction(resolved), call.func.name(), &arguments, typed));
        }
        let passed_on = input.plan.schema().columns().into_iter().map(Expr::Column);
        let projected = LogicalPlanBuilder::new(input.plan).project(passed_on.chain(key_exprs))?.build()?;
        let key_sets =
            grouping.sets.iter().map(|set| Vec::from_iter(set.iter().map(|&at| keys[at].expr.clone())));
        let mut key_sets = Vec::from_iter(key_sets);
        let group_by = match key_sets.len() {
            1 => key_sets.remove(0),
            _ => vec![Expr::GroupingSet(GroupingSet::GroupingSets(key_sets))],
        };
        let (mut exprs, results) = self.new_columns(calls);
        if exprs.is_empty() && group_by.is_empty() {
            exprs.push(datafusion::functions_aggregate::count::count(lit(1)).alias(self.names.claim("rows")));
        }
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(projected.into(), group_by, exprs)?);
        let grouping_id = grouping.has_grouping_id.then(null_value);
        let results = cast_results(results, &plan)?;
        self.project(plan, keys.into_iter().chain(grouping_id).chain(results).collect())
    }

    fn window(&mut self, window: &Window) -> Result<Resolved> {
        let (input, columns) = self.input(&window.input)?;
        let mut calls = Vec::new();
        for call in &window.window_expr {
            let Expr::WindowFunction(call) = call.clone().unalias() else {
                return internal_err!("{call} is not a window function");
            };
            let WindowFunction { fun, mut params } = *call;
            let arguments = self.arguments(&params.args, params.filter.as_deref(), &columns)?;
            params.distinct = params.distinct && functions::removes_duplicates(fun.name(), &arguments)?;
            let (function, typed) = match &fun {
                WindowFunctionDefinition::WindowUDF(function) => {
                    (fun.clone(), functions::window(self.context, function, arguments.clone())?)
                }
                WindowFunctionDefinition::AggregateUDF(function) => {
                    let (function, typed) =
                        functions::aggregate_over_frames(function.name(), &arguments, &mut params.distinct)?;
                    (function.into(), typed)
                }
            };
            params.args = typed.arguments.clone();
            params.partition_by =
                self.keys(&params.partition_by, &columns)?.into_iter().map(|key| key.expr).collect();
            let mut order = self.ordered_keys(&params.order_by, &columns)?;
            if let Some(key) = order.first_mut() {
                *key = frames::type_offsets(&mut params.window_frame, key)?;
            }
            for (key, value) in params.order_by.iter_mut().zip(&order) {
                key.expr = value.expr.clone();
            }
            params.filter = self.call_filter(params.filter.as_deref(), &columns)?;
            let mut call = WindowFunction { fun: function, params };
            if let Some(key) = order.first() {
                call = calendar_frames::rewrite(call, key)?;
            }
            calls.push(call_value(call.into(), fun.name(), &arguments, typed));
        }
        let (exprs, results) = self.new_columns(calls);
        let plan = LogicalPlanBuilder::window_plan(input.plan, exprs)?;
        let results = cast_results(results, &plan)?;
        self.project(plan, [input.values, results].concat())
    }
}

fn null_value() -> Value {
    Value::new(lit(ScalarValue::Null), "NULL", DataType::Null, DataType::Null)
}

fn call_value(expr: Expr, function: &str, arguments: &[Value], typed: TypedCall) -> Value {
    let has_no_months = typed.storage == CALENDAR_DURATION && arguments.iter().all(brings_no_months);
    let arguments = Vec::from_iter(arguments.iter().map(|argument| argument.name.as_str())).join(", ");
    Value {
        has_no_months,
        ..Value::new(expr, &format!("{function}({arguments})"), typed.storage, typed.nominal)
    }
}

/// Whether an interval that is chosen from this value and others gets no months from this one.
fn brings_no_months(value: &Value) -> bool {
    value.has_no_months || value.storage.is_null() || value.storage.is_numeric() || value.storage == DURATION
}

/// Casts the results of DataFusion's functions to the types that they have here.
fn cast_results(results: Vec<Value>, plan: &LogicalPlan) -> Result<Vec<Value>> {
    let cast = |result: Value| match result.nominal {
        DataType::Null => Ok(Value { name: result.name, ..null_value() }),
        _ => Ok(Value { expr: result.expr.cast_to(&result.storage, plan.schema())?, ..result }),
    };
    results.into_iter().map(cast).collect()
}

/// Casts the values in each column of some rows to their common type.
fn unify_columns(mut rows: Vec<Vec<Value>>) -> Result<Vec<Vec<Value>>> {
    for position in 0..rows.first().map_or(0, Vec::len) {
        let column = Vec::from_iter(rows.iter().map(|row| row[position].clone()));
        let has_no_months = column.iter().all(brings_no_months);
        let are_alike =
            column.iter().all(|it| it.storage == column[0].storage && it.nominal == column[0].nominal);
        let column = if are_alike { column } else { Value::map_all(&column, coerce::unify)? };
        for (row, value) in rows.iter_mut().zip(column) {
            row[position] =
                Value { has_no_months: has_no_months && value.storage == CALENDAR_DURATION, ..value };
        }
    }
    Ok(rows)
}

fn schema_of(values: &[Value]) -> SchemaRef {
    Schema::new(Vec::from_iter(
        values.iter().map(|value| Field::new(&value.name, value.storage.clone(), true)),
    ))
    .into()
}
