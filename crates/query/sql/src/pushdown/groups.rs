//! The groups of an aggregation that the workers can compute, and what follows it in the same tasks.

use arrow::datatypes::{DataType, FieldRef};
use datafusion_common::{DFSchema, Result, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion_expr::expr::{AggregateFunction, Sort};
use datafusion_expr::{Aggregate, Expr, GroupingSet, Limit, lit};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::{JobQuery, MAX_DIMENSIONS, MAX_OPERATORS, RankSelection, SortKey};
use tidewater_types::ByteCount;

use super::pipeline::{JobBuilder, Role, in_sequence};
use super::rows::{Input, Rows, Source, is_untyped_null};
use crate::aggregation::AggregationBuilder;
use crate::context::Context;
use crate::lower::{ExprLowerer, constant_integer};
use crate::names::{UniqueNames, display_name, without_id};

/// GROUPING gives a bit for each argument, in a signed 64-bit integer.
pub(super) const MAX_GROUPING_ARGUMENTS: usize = 63;

/// All expressions are over the aggregation's keys and aggregates.
pub struct Groups {
    input: Rows,
    pub aggregation: AggregationBuilder,
    /// Each condition sees only the groups that pass the ones before it.
    pub having: Vec<Expr>,
    /// One expression for each column of the plan.
    pub columns: Vec<Expr>,
    pub order: Vec<Sort>,
    pub limit: Option<RowRange>,
    pub ranks: Option<RankSelection>,
}

#[derive(Clone, Copy, Default)]
pub struct RowRange {
    pub offset: u64,
    pub limit: Option<u64>,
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

pub(super) fn position_or_push<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|known| *known == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

pub fn as_aggregate(call: Expr) -> Result<AggregateFunction> {
    match call.unalias() {
        Expr::AggregateFunction(call) => Ok(call),
        other => internal_err!("{other} is not an aggregate"),
    }
}

/// Whether an aggregate function picks one of the values of its first argument.
pub fn returns_its_argument(name: &str) -> bool {
    matches!(name, "min" | "max" | "any_value" | "arg_min" | "arg_max" | "min_by" | "max_by")
}

impl Groups {
    pub(super) fn new(input: Rows, keys: Vec<Expr>, sets: Vec<Vec<usize>>) -> Self {
        let aggregation = AggregationBuilder::new(keys.clone(), sets);
        let read = |(key, column)| if is_untyped_null(&key) { key } else { column };
        let columns = keys.into_iter().zip(aggregation.key_columns()).map(read).collect();
        Self { input, aggregation, having: Vec::new(), columns, order: Vec::new(), limit: None, ranks: None }
    }

    /// Groups by all of the rows' columns, as SELECT DISTINCT does.
    pub fn of_distinct(rows: Rows) -> Self {
        let mut keys = Vec::new();
        let positions = Vec::from_iter(rows.columns.iter().map(|column| position_or_push(&mut keys, column)));
        let set = Vec::from_iter(0..keys.len());
        let keys = keys.into_iter().cloned().collect();
        let mut groups = Self::new(rows, keys, vec![set]);
        groups.columns = positions.into_iter().map(|position| groups.columns[position].clone()).collect();
        groups
    }

    /// `inline` rewrites one of the aggregate's expressions over the inputs of `rows`.
    pub fn of_aggregate(
        context: &Context,
        rows: Rows,
        aggregate: &Aggregate,
        inline: &dyn Fn(&Expr) -> Result<Expr>,
    ) -> Result<Self> {
        let grouping = GroupingKeys::of(aggregate)?;
        let keys = grouping.keys.iter().copied().map(inline).collect::<Result<_>>()?;
        let lowerer = rows.lowerer(context);
        let mut groups = Self::new(rows, keys, grouping.sets.clone());
        groups.columns.extend(grouping.has_grouping_id.then(|| lit(ScalarValue::Null)));
        for call in &aggregate.aggr_expr {
            let column = groups.add_call(&lowerer, &grouping, call, inline)?;
            groups.columns.push(column);
        }
        Ok(groups)
    }

    /// Returns the column of a call of an aggregate function or of GROUPING.
    pub(super) fn add_call(
        &mut self,
        rows: &ExprLowerer,
        grouping: &GroupingKeys,
        call: &Expr,
        inline: &dyn Fn(&Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        let written = as_aggregate(call.clone())?;
        match AggregateFunctionRef::named(written.func.name()) {
            Some(function) => {
                let params = as_aggregate(inline(call)?)?.params;
                let column = self.aggregation.add_aggregate(rows, function, &params)?;
                let is_null = returns_its_argument(function.name()) && is_untyped_null(&params.args[0]);
                Ok(if is_null { lit(ScalarValue::Null) } else { column })
            }
            None => Ok(self.aggregation.add_grouping(grouping.positions(&written)?)),
        }
    }

    /// Replaces the columns. Those break the ties of a limit, which must go on keeping the same rows.
    pub fn project(&mut self, columns: Vec<Expr>) {
        let old = std::mem::replace(&mut self.columns, columns);
        if self.limit.is_none() || self.columns.starts_with(&old) {
            return;
        }
        for column in old {
            if column.any_column_refs() && self.order.iter().all(|key| key.expr != column) {
                // The workers put NULLs first when they break a tie.
                self.order.push(column.sort(true, true));
            }
        }
    }

    /// Makes the groups the source of further rows, for another aggregation to read. `schema` is that of their plan.
    pub fn into_rows(mut self, context: &Context, schema: &DFSchema) -> Result<Option<Rows>> {
        if self.columns.is_empty() {
            return Ok(None);
        }
        let mut size = self.input.size();
        match self.limit {
            None => self.order.clear(),
            Some(RowRange { limit: Some(_), .. }) => size = ByteCount(0),
            _ => {}
        }
        let (job, nominal_types) = self.finish(context, schema, None)?;
        let results = job.result_schema();
        let input = |(field, nominal): (&FieldRef, DataType)| Input {
            name: field.name().clone(),
            storage: field.data_type().clone(),
            nominal: Some(nominal),
        };
        let inputs = results.fields().iter().zip(nominal_types).map(input).collect::<Vec<_>>();
        let is_null = Vec::from_iter(inputs.iter().map(|input| input.nominal == Some(DataType::Null)));
        let fits = is_within_limits(&job);
        let mut rows = Rows::new(Source::Groups(job), inputs, size);
        for (column, _) in rows.columns.iter_mut().zip(is_null).filter(|&(_, is_null)| is_null) {
            *column = lit(ScalarValue::Null);
        }
        Ok(fits.then_some(rows))
    }

    /// Returns the job that ends with these groups, and the nominal type of each column of its result.
    pub fn finish(
        self,
        context: &Context,
        schema: &DFSchema,
        result_names: Option<&[String]>,
    ) -> Result<(JobQuery, Vec<DataType>)> {
        let mut job = JobBuilder::new(context);
        let mut input = job.build(self.input, Role::Main, self.aggregation.row_exprs())?;
        let columns = input.inputs.iter().map(Input::definition).collect();
        let filter = input.take_filter()?;
        let (mut query, groups) =
            self.aggregation.build(context, columns, &input.lowerer(context), filter)?;
        query.having =
            in_sequence(self.having)?.map(|having| groups.condition(&having, "HAVING")).transpose()?;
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
        if let Some(ranks) = self.ranks {
            query.order = query.order_for(&ranks);
            query.ranks = Some(ranks);
        }
        Ok((job.finish(input, query), nominal_types))
    }
}

pub fn is_within_limits(job: &JobQuery) -> bool {
    job.rows.dimensions.len() <= MAX_DIMENSIONS
        && job.rows.pipelines().all(|pipeline| pipeline.operators.len() <= MAX_OPERATORS)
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
