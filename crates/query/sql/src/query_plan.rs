//! The plan of a whole statement: its jobs, and what runs over their results.
//!
//! A scalar subquery that does not refer to the enclosing query is a constant, as in
//! `WHERE day = (SELECT max(day) FROM scans)`. It is evaluated first, in a phase of its own, and the rest is then
//! planned again with its value. The workers can thus run the enclosing aggregation, and can prune by that value.

use arrow::datatypes::{DataType, SchemaRef};
use datafusion_common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion_common::{DataFusionError, Result, ScalarValue};
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Subquery, lit};
use tidewater_expr::compile::root_cause;
use tidewater_types::Failure;

use crate::context::Context;
use crate::local::{LocalPlan, LocalRows, Resolver};
use crate::lower::typed_literal;
use crate::origins::{self, ColumnOrigins};
use crate::parse::{ParsedStatement, parse};
use crate::pushdown::{WorkerQuery, push_down};
use crate::statement::{PlanningCatalog, StatementKind};
use crate::{bind, deferred, insert, sorts, time_zone};

pub struct QueryPlan {
    context: Context,
    /// The untyped plan, with the subqueries that have been evaluated replaced by their values.
    plan: LogicalPlan,
    result_names: Vec<String>,
    inserted_into: Option<SchemaRef>,
    phases: Vec<QueryPhase>,
}

/// Some jobs, which run in this order, and then a plan over their results.
pub struct QueryPhase {
    pub jobs: Vec<WorkerQuery>,
    /// It is `None` only in the last phase, if the result of its last job is that of the statement.
    pub local: Option<LocalPlan>,
    nominal_types: Vec<DataType>,
}

impl QueryPlan {
    /// The calling thread needs a stack of [`crate::PLANNING_STACK_BYTES`], and must also call the other methods,
    /// because it keeps the time zone.
    pub fn new(sql: &str, catalog: PlanningCatalog) -> Result<Self, Failure> {
        let plan = || {
            let ParsedStatement { summary, query } = parse(sql)?;
            time_zone::set(catalog.time_zone.as_deref())?;
            let listing = Vec::from_iter(catalog.listing.iter().map(|name| vec![name.clone()]));
            let context = Context::new(catalog.tables);
            let Some(mut query) = query else {
                return match summary.kind {
                    StatementKind::ShowTables => Self::of_text(context, &["name"], listing),
                    _ => Self::of_text(context, &["rows"], Vec::new()),
                };
            };
            let mut names = bind::bind(&context, &mut query)?;
            let mut plan = sorts::drop_unneeded(&context, deferred::expand(context.plan_query(query)?)?)?;
            let mut inserted_into = None;
            if let StatementKind::Insert { name, columns } = &summary.kind {
                let table = &*inserted_into.insert(context.table(name)?.schema.clone());
                plan = insert::conform(&context, plan, table, columns)?;
                names = table.fields().iter().map(|field| field.name().clone()).collect();
            }
            let planned = Self { inserted_into, ..Self::of_logical_plan(context, plan, names)? };
            if summary.kind != StatementKind::Describe {
                return Ok(planned);
            }
            let schema = planned.result_schema();
            let rows = schema
                .fields()
                .iter()
                .map(|field| vec![field.name().clone(), sql_type_name(field.data_type())]);
            Self::of_text(planned.context, &["column_name", "data_type"], rows.collect())
        };
        plan().map_err(|error| planning_failure(&error))
    }

    fn of_text(context: Context, names: &[&str], rows: Vec<Vec<String>>) -> Result<Self> {
        let count = rows.len();
        // VALUES needs at least one row, which the limit then drops.
        let rows = rows.into_iter().chain([vec![String::new(); names.len()]]);
        let values =
            LogicalPlanBuilder::values(rows.map(|row| row.into_iter().map(lit).collect()).collect())?;
        Self::of_logical_plan(
            context,
            values.limit(0, Some(count))?.build()?,
            names.iter().map(|&it| it.into()).collect(),
        )
    }

    fn of_logical_plan(context: Context, plan: LogicalPlan, result_names: Vec<String>) -> Result<Self> {
        let mut planned = Self { context, plan, result_names, inserted_into: None, phases: Vec::new() };
        planned.plan_phases()?;
        Ok(planned)
    }

    /// The phases that are still to run, in order. Only the first is final: in the others, NULL stands for each
    /// subquery that has yet to be evaluated.
    pub fn phases(&self) -> &[QueryPhase] {
        &self.phases
    }

    pub fn result_schema(&self) -> SchemaRef {
        let last = self.phases.last().expect("there is always a phase");
        last.local
            .as_ref()
            .map_or_else(|| last.jobs[last.jobs.len() - 1].query.result_schema(), LocalPlan::schema)
    }

    /// The values of an INSERT count as those of the columns that they go to.
    pub fn result_origins(&self) -> Vec<ColumnOrigins> {
        match &self.inserted_into {
            Some(table) => table.fields().iter().map(|column| Some(vec![column.clone()])).collect(),
            None => origins::of_plan(&self.context, &self.plan),
        }
    }

    /// Completes the first phase, which must not be the last, with the rows of its local plan.
    pub fn complete_subquery(&mut self, rows: LocalRows) -> Result<(), Failure> {
        let mut value = None;
        for batch in rows {
            let batch = batch?;
            for row in 0..batch.num_rows() {
                if value.replace(ScalarValue::try_from_array(batch.column(0), row)).is_some() {
                    return Err(Failure::data("a subquery that is used as a value gave more than one row"));
                }
            }
        }
        let mut complete = || -> Result<()> {
            let subquery = first_constant_subquery(&self.plan)?.expect("only the last phase has no subquery");
            self.plan = self.phases[0].substitute(self.plan.clone(), &subquery, value.take().transpose()?)?;
            self.plan_phases()
        };
        complete().map_err(|error| planning_failure(&error))
    }

    fn plan_phases(&mut self) -> Result<()> {
        self.phases.clear();
        let mut plan = self.plan.clone();
        while let Some(subquery) = first_constant_subquery(&plan)? {
            // A second row is enough to tell that there are too many.
            let limited = LogicalPlanBuilder::from(subquery.subquery.clone()).limit(0, Some(2))?.build()?;
            let phase = QueryPhase::of(&self.context, &limited, None)?;
            plan = phase.substitute(plan, &subquery, None)?;
            self.phases.push(phase);
        }
        self.phases.push(match push_down(&self.context, &plan, Some(&self.result_names))? {
            Some(job) => {
                let mut phase =
                    QueryPhase { nominal_types: job.nominal_types.clone(), jobs: Vec::new(), local: None };
                job.add_to(&mut phase.jobs, &self.context);
                phase
            }
            None => QueryPhase::of(&self.context, &plan, Some(&self.result_names))?,
        });
        Ok(())
    }
}

impl QueryPhase {
    /// Whether the result of the job at this position is that of the statement.
    pub fn is_final(&self, job: usize) -> bool {
        self.local.is_none() && job + 1 == self.jobs.len()
    }

    fn of(context: &Context, plan: &LogicalPlan, result_names: Option<&[String]>) -> Result<Self> {
        let (jobs, local, nominal_types) = Resolver::resolve(context, plan, result_names)?;
        Ok(Self { jobs, local: Some(local), nominal_types })
    }

    /// Replaces this phase's subquery by its value, or by NULL.
    fn substitute(
        &self,
        plan: LogicalPlan,
        subquery: &Subquery,
        value: Option<ScalarValue>,
    ) -> Result<LogicalPlan> {
        let schema = self.local.as_ref().expect("a subquery has a local plan").schema();
        let value = value.map_or_else(|| ScalarValue::try_from(schema.field(0).data_type()), Ok)?;
        let constant = typed_literal(value, &self.nominal_types[0]);
        let replace = |expr| match &expr {
            Expr::ScalarSubquery(found) if found == subquery => Ok(Transformed::yes(constant.clone())),
            _ => Ok(Transformed::no(expr)),
        };
        deferred::rewrite_expressions(plan, &replace)
    }
}

/// Finds a scalar subquery that has no reference to an enclosing query, and no other such subquery within it.
fn first_constant_subquery(plan: &LogicalPlan) -> Result<Option<Subquery>> {
    let mut found = None;
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|expr| match expr {
                Expr::ScalarSubquery(subquery) if !has_outer_reference(&subquery.subquery)? => {
                    found = Some(subquery.clone());
                    Ok(TreeNodeRecursion::Stop)
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    })?;
    let Some(outermost) = found else { return Ok(None) };
    Ok(first_constant_subquery(&outermost.subquery)?.or(Some(outermost)))
}

pub(crate) fn has_outer_reference(plan: &LogicalPlan) -> Result<bool> {
    let search = plan.apply_with_subqueries(|node| {
        Ok(if node.contains_outer_reference() {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

/// DataFusion's own messages name the ids and the deferred functions of the untyped plan.
pub(crate) fn planning_failure(error: &DataFusionError) -> Failure {
    let ungrouped = error
        .diagnostic()
        .and_then(|it| it.message.strip_prefix('\'')?.split_once("' must appear in GROUP BY"));
    Failure::invalid(match ungrouped {
        Some((column, _)) => {
            let name =
                column.split_once('#').and_then(|(_, rest)| rest.split_once('.')).map_or(column, |it| it.1);
            format!(
                "column \"{}\" must be in GROUP BY or inside an aggregate",
                crate::names::without_id(name)
            )
        }
        None => root_cause(error),
    })
}

fn sql_type_name(data_type: &DataType) -> String {
    use DataType::*;
    match data_type {
        Int8 => "TINYINT".into(),
        Int16 => "SMALLINT".into(),
        Int32 => "INT".into(),
        Int64 => "BIGINT".into(),
        UInt8 => "TINYINT UNSIGNED".into(),
        UInt16 => "SMALLINT UNSIGNED".into(),
        UInt32 => "INT UNSIGNED".into(),
        UInt64 => "BIGINT UNSIGNED".into(),
        Float32 => "FLOAT".into(),
        Float64 => "DOUBLE".into(),
        Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        Utf8 => "STRING".into(),
        Date32 => "DATE".into(),
        Time64(_) => "TIME".into(),
        Timestamp(_, None) => "TIMESTAMP_NTZ".into(),
        Timestamp(_, Some(_)) => "TIMESTAMPTZ".into(),
        Duration(_) => "INTERVAL".into(),
        Boolean | Binary => data_type.to_string().to_uppercase(),
        other => other.to_string(),
    }
}
