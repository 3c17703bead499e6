//! Builds the operators that produce some [`Rows`].
//!
//! Each operator passes on only the inputs that a later one reads, so a scan reads no other columns, and a dimension
//! holds no others.

use std::collections::{HashMap, HashSet};

use datafusion_common::Result;
use datafusion_expr::{Expr, when};
use tidewater_expr::{
    AggregateQuery, ColumnDef, Dimension, JobQuery, Join, JoinKind, MAX_AGGREGATIONS, NamedExpr, Pipeline,
    RowOperator, RowPlan, ScalarExpr, TableScan,
};

use super::join_order::{JoinStep, conjuncts, order_joins, reads_only, take_filters};
use super::rows::{Input, Rows, Source, define, lowerer_over, storable, unify_branches};
use crate::coerce;
use crate::context::Context;
use crate::lower::{ExprLowerer, to_supported_type};
use crate::names::display_name;
use crate::typed::TypedExpr;

pub struct JobBuilder<'a> {
    context: &'a Context,
    dimensions: Vec<Dimension>,
}

/// Pipelines that are being built. Each further operator is added to all of them.
pub struct OpenPipelines {
    start: Start,
    /// The columns that the pipelines produce so far.
    pub inputs: Vec<Input>,
    /// The conditions that the next operator must apply, in order.
    filters: Vec<Expr>,
}

/// Where in a job some rows are used.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// They are the input of the aggregation, so an aggregation that produces them can be part of the same job.
    Main,
    /// They are a dimension or a branch of a union, which can only be scanned.
    Side,
}

enum Start {
    Scans(Vec<TableScan>),
    /// A job so far, and the pipeline that follows its last aggregation.
    Groups(JobQuery, Pipeline),
}

impl<'a> JobBuilder<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, dimensions: Vec::new() }
    }

    /// Builds pipelines that produce at least the inputs that the `wanted` expressions read.
    pub fn build<'e>(
        &mut self,
        rows: Rows,
        role: Role,
        wanted: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<OpenPipelines> {
        let lowerer = rows.lowerer(self.context);
        let (filters, steps) = order_joins(&lowerer, &rows.inputs, rows.joins, rows.filters)?;
        // Working backwards gives the inputs that are still needed after each join.
        let mut needed = names_in(wanted);
        let mut needed_after = Vec::new();
        for step in steps.iter().rev() {
            needed.extend(names_in(step.filters.iter().chain(&step.condition)));
            needed_after.push(needed.clone());
            needed.extend(names_in(step.keys.iter().map(|(probe, _)| probe)));
        }
        let mut open = self.start(rows.source, role, rows.inputs, filters, needed)?;
        for (step, needed) in steps.into_iter().zip(needed_after.iter().rev()) {
            self.join(&mut open, step, needed)?;
        }
        Ok(open)
    }

    /// Ends the pipelines with an aggregation that reads their columns and applies their filter.
    pub fn finish(self, open: OpenPipelines, aggregation: AggregateQuery) -> JobQuery {
        let mut job = match open.start {
            Start::Scans(scans) => {
                JobQuery { rows: RowPlan { scans, ..RowPlan::default() }, aggregations: Vec::new() }
            }
            Start::Groups(mut job, link) => {
                job.rows.links.push(link);
                job
            }
        };
        job.rows.dimensions = self.dimensions;
        job.aggregations.push(aggregation);
        job
    }

    fn start(
        &mut self,
        source: Source,
        role: Role,
        mut inputs: Vec<Input>,
        filters: Vec<Expr>,
        mut needed: HashSet<String>,
    ) -> Result<OpenPipelines> {
        let pipeline_over = |inputs: &[Input]| Pipeline {
            columns: inputs.iter().map(Input::definition).collect(),
            operators: Vec::new(),
        };
        let start = match source {
            Source::Union(branches) => return self.union(branches, inputs, filters, needed),
            Source::Table(table) => {
                needed.extend(names_in(&filters));
                inputs.retain(|input| needed.contains(&input.name));
                Start::Scans(vec![TableScan { table, pipeline: pipeline_over(&inputs) }])
            }
            Source::Groups(mut job) => {
                needed.extend(names_in(&filters));
                // An aggregation must have at least one result column.
                if !inputs.iter().any(|input| needed.contains(&input.name)) {
                    needed.insert(inputs[0].name.clone());
                }
                inputs.retain(|input| needed.contains(&input.name));
                let last = job.aggregations.last_mut().expect("a job has an aggregation");
                // The columns break ties in an order, so all uses of one CTE with a limit must keep the same ones.
                if !last.is_ordered() {
                    last.select.retain(|item| inputs.iter().any(|input| input.name == item.column.name));
                }
                if role == Role::Main && !last.is_ordered() && job.aggregations.len() < MAX_AGGREGATIONS {
                    assert!(
                        self.dimensions.is_empty(),
                        "a source is built before the dimensions that are joined to it"
                    );
                    self.dimensions = std::mem::take(&mut job.rows.dimensions);
                    Start::Groups(job, pipeline_over(&inputs))
                } else {
                    Start::Scans(vec![TableScan {
                        table: self.context.result_table(job),
                        pipeline: pipeline_over(&inputs),
                    }])
                }
            }
        };
        Ok(OpenPipelines { start, inputs, filters })
    }

    fn union(
        &mut self,
        mut branches: Vec<Rows>,
        inputs: Vec<Input>,
        filters: Vec<Expr>,
        mut needed: HashSet<String>,
    ) -> Result<OpenPipelines> {
        let filters = self.push_into_branches(&mut branches, &inputs, filters)?;
        needed.extend(names_in(&filters));
        let (positions, inputs): (Vec<_>, Vec<_>) =
            inputs.into_iter().enumerate().filter(|(_, input)| needed.contains(&input.name)).unzip();
        let mut built = Vec::new();
        let mut values_by_input = vec![Vec::new(); inputs.len()];
        for branch in branches {
            let exprs = Vec::from_iter(positions.iter().map(|&position| branch.columns[position].clone()));
            let open = self.build(branch, Role::Side, &exprs)?;
            let lowerer = open.lowerer(self.context);
            for (values, expr) in values_by_input.iter_mut().zip(&exprs) {
                values.push(lowerer.typed(expr)?);
            }
            built.push((open, Vec::new()));
        }
        for (input, values) in inputs.iter().zip(values_by_input) {
            for ((_, outputs), value) in built.iter_mut().zip(unify_branches(values, &input.name)?) {
                outputs.push((input.clone(), value.scalar));
            }
        }
        let mut scans = Vec::new();
        for (mut open, outputs) in built {
            open.project(self.context, outputs)?;
            scans.extend(open.into_scans());
        }
        Ok(OpenPipelines { start: Start::Scans(scans), inputs, filters })
    }

    /// Moves filters into the branches of a union, where they can prune files. Returns those that cannot move, because
    /// they read an input to which some branch's value must first be converted.
    fn push_into_branches(
        &self,
        branches: &mut [Rows],
        inputs: &[Input],
        filters: Vec<Expr>,
    ) -> Result<Vec<Expr>> {
        let mut unconverted = names_in(&filters);
        for branch in &*branches {
            let lowerer = branch.lowerer(self.context);
            for (input, expr) in inputs.iter().zip(&branch.columns) {
                if unconverted.contains(&input.name)
                    && Input::of_value(input.name.clone(), &lowerer.typed(expr)?) != *input
                {
                    unconverted.remove(&input.name);
                }
            }
        }
        let mut pending = conjuncts(filters, &lowerer_over(self.context, inputs.iter()));
        let movable = take_filters(&mut pending, |term| reads_only(term, &unconverted));
        for branch in branches {
            let definitions: HashMap<_, _> =
                inputs.iter().map(|input| input.name.as_str()).zip(branch.columns.clone()).collect();
            for filter in &movable {
                branch.filters.push(define(filter.clone(), &definitions)?);
            }
        }
        Ok(take_filters(&mut pending, |_| true))
    }

    /// Adds a join, after a projection that computes its keys. `needed` names the inputs that are read from then on.
    fn join(&mut self, open: &mut OpenPipelines, step: JoinStep, needed: &HashSet<String>) -> Result<()> {
        let JoinStep { kind, dimension, inputs, mark, keys, condition, filters } = step;
        let (payload, definitions): (Vec<_>, Vec<_>) = inputs
            .into_iter()
            .zip(dimension.columns.clone())
            .filter(|(input, _)| needed.contains(&input.name))
            .unzip();
        let mut build =
            self.build(dimension, Role::Side, keys.iter().map(|(_, build)| build).chain(&definitions))?;
        let probe_lowerer = open.lowerer(self.context);
        let build_lowerer = build.lowerer(self.context);

        let kept = open.inputs.iter().enumerate().filter(|(_, input)| needed.contains(&input.name));
        let mut probe_outputs =
            Vec::from_iter(kept.map(|(position, input)| (input.clone(), ScalarExpr::Column(position))));
        let mut build_outputs = Vec::new();
        let mut key_positions = Vec::new();
        for (probe_key, build_key) in &keys {
            let values = coerce::unify_compared(vec![
                probe_lowerer.typed(probe_key)?,
                build_lowerer.typed(build_key)?,
            ])?;
            let [probe_value, build_value]: [TypedExpr; 2] =
                values.try_into().ok().expect("there is one for each side");
            // The name of a key must not be mistaken for that of an input.
            let probe_output = output(format!("the join key {}", display_name(probe_key)), probe_value)?;
            let known = probe_outputs.iter().position(|(_, scalar)| *scalar == probe_output.1);
            key_positions.push(known.unwrap_or(probe_outputs.len()));
            probe_outputs.extend(known.is_none().then_some(probe_output));
            build_outputs.push(output(display_name(build_key), build_value)?);
        }
        for (input, definition) in payload.iter().zip(&definitions) {
            let mut value = build_lowerer.typed(definition)?;
            if let Some(stored) = definition.try_as_col()
                && let Some(position) = build.inputs.iter().position(|it| it.name == stored.name)
            {
                // Lowering moves an instant to the session's zone. Whatever reads the payload will do that.
                value = TypedExpr::column(position, &build.inputs[position].storage);
            }
            if value.storage != input.storage {
                value = storable(value, &input.name)?;
            }
            build_outputs.push((input.clone(), value.scalar));
        }
        build.project(self.context, build_outputs)?;
        open.project(self.context, probe_outputs)?;

        let joined = lowerer_over(self.context, open.inputs.iter().chain(&payload));
        let condition = condition.map(|condition| joined.condition(&condition, "ON")).transpose()?;
        let is_key_set = matches!(kind, JoinKind::Exists | JoinKind::In) && payload.is_empty();
        let dimension = self.add_dimension(build, keys.len(), is_key_set);
        open.push(RowOperator::Join(Join { kind, dimension, keys: key_positions, condition }));
        open.inputs.extend(mark.map_or(payload, |mark| vec![mark]));
        open.filters = filters;
        Ok(())
    }

    /// Returns the dimension's position. A table that is joined twice in the same way is held only once.
    fn add_dimension(&mut self, build: OpenPipelines, key_count: usize, is_key_set: bool) -> usize {
        let mut keys: Vec<ColumnDef> = build.inputs.iter().map(Input::definition).collect();
        let payload = keys.split_off(key_count);
        let scans = build.into_scans();
        let name = |scan: &TableScan| {
            self.context.tables().get(scan.table).map_or("a subquery's result", |table| &table.name)
        };
        let mut names = Vec::from_iter(scans.iter().map(name));
        names.dedup();
        let dimension = Dimension { name: names.join(" and "), scans, keys, payload, is_key_set };
        self.dimensions.iter().position(|known| *known == dimension).unwrap_or_else(|| {
            self.dimensions.push(dimension);
            self.dimensions.len() - 1
        })
    }
}

impl OpenPipelines {
    pub fn lowerer<'a>(&self, context: &'a Context) -> ExprLowerer<'a> {
        lowerer_over(context, self.inputs.iter())
    }

    pub fn take_filter(&mut self) -> Result<Option<Expr>> {
        in_sequence(std::mem::take(&mut self.filters))
    }

    fn project(&mut self, context: &Context, outputs: Vec<(Input, ScalarExpr)>) -> Result<()> {
        let filter = self
            .take_filter()?
            .map(|filter| self.lowerer(context).condition(&filter, "WHERE"))
            .transpose()?;
        let (inputs, outputs) = outputs
            .into_iter()
            .map(|(input, scalar)| {
                let output = NamedExpr { column: input.definition(), scalar };
                (input, output)
            })
            .unzip();
        self.inputs = inputs;
        self.push(RowOperator::Project { filter, outputs });
        Ok(())
    }

    fn push(&mut self, operator: RowOperator) {
        match &mut self.start {
            Start::Scans(scans) => {
                scans.iter_mut().for_each(|scan| scan.pipeline.operators.push(operator.clone()))
            }
            Start::Groups(_, link) => link.operators.push(operator),
        }
    }

    fn into_scans(self) -> Vec<TableScan> {
        match self.start {
            Start::Scans(scans) => scans,
            Start::Groups(..) => {
                unreachable!("rows in a side role are always scanned")
            }
        }
    }
}

/// Combines conditions into one. Unlike AND, CASE is sure to keep the rows that an earlier one drops from a later one.
pub fn in_sequence(conditions: Vec<Expr>) -> Result<Option<Expr>> {
    let mut conditions = conditions.into_iter();
    let Some(first) = conditions.next() else { return Ok(None) };
    conditions.try_fold(first, |earlier, later| when(earlier, later).end()).map(Some)
}

fn output(name: String, value: TypedExpr) -> Result<(Input, ScalarExpr)> {
    let value = to_supported_type(value, &name)?;
    Ok((Input::of_value(name, &value), value.scalar))
}

fn names_in<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> HashSet<String> {
    exprs.into_iter().flat_map(Expr::column_refs).map(|column| column.name.clone()).collect()
}
