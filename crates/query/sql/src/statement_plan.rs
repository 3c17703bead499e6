//! Plans a statement: from its text to one relational plan.

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{DataFusionError, Result, ScalarValue};
use datafusion_expr::{LogicalPlan, LogicalPlanBuilder, Subquery, lit};
use tidewater_expr::compile::root_cause;
use tidewater_expr::relation::RelationalPlan;
use tidewater_types::{ColumnUse, ColumnUses, Failure};

use crate::algebra::{Columns, Plan};
use crate::change::{AFFECTED_FILES, ChangeStep};
use crate::column_uses::notes::Noting;
use crate::column_uses::trace;
use crate::context::Context;
use crate::declared::{self, DeclaredType, declare_like};
use crate::emit::emit;
use crate::names::sql_type_name;
use crate::optimize::{Estimator, TableColumns, optimize, read_only_for_ties};
use crate::origins::{self, ColumnOrigins};
use crate::parse::{ParsedStatement, parse};
use crate::partitions::{LISTED_ROWS, PARTITIONS, name_for};
use crate::spark::{Dialect, view_columns};
use crate::statement::{PlanningCatalog, StatementKind};
use crate::translate::{Output, Purpose, Translator};
use crate::{bind, deferred, insert, time_zone, view_zones};

pub struct StatementPlan {
    statement: UntypedStatement,
    main: EmittedPlan,
    prerequisite: Option<(Subquery, EmittedPlan)>,
}

#[derive(Default)]
struct EmittedPlan {
    plan: RelationalPlan,
    /// See [`Output::declared_types`].
    declared_types: Vec<Option<DeclaredType>>,
    /// See [`Output::nominal_types`].
    nominal_types: Vec<DataType>,
    read_only_for_ties: TableColumns,
}

struct UntypedStatement {
    context: Context,
    plan: LogicalPlan,
    result_names: Vec<String>,
    inserted_into: Option<SchemaRef>,
    is_stored_source: bool,
    /// Whether the result has exactly the types that Spark gives it.
    has_spark_types: bool,
    is_definition: bool,
    /// These two have an entry for each column of the result, or none.
    char_lengths: Vec<Option<usize>>,
    declared_types: Vec<Option<DeclaredType>>,
    /// The subqueries that have been computed as prerequisites.
    known_values: Vec<(Subquery, ScalarValue)>,
}

impl StatementPlan {
    /// The calling thread needs a stack of [`crate::PLANNING_STACK_BYTES`], and must also call the other methods,
    /// because it keeps the time zone.
    pub fn new(sql: &str, catalog: PlanningCatalog) -> Result<Self, Failure> {
        let statement = UntypedStatement::new(sql, catalog).map_err(|error| planning_failure(&error))?;
        let mut planned = Self { statement, main: EmittedPlan::default(), prerequisite: None };
        planned.update().map_err(|error| planning_failure(&error))?;
        Ok(planned)
    }

    /// While there is a [prerequisite](Self::prerequisite), this has the right columns, but must not be run.
    pub fn plan(&self) -> &RelationalPlan {
        &self.main.plan
    }

    /// A plan of one row and one column, whose value must be [supplied](Self::supply) before the statement can run. There is one
    /// only if a subquery stands where planning needs a constant, as in `LIMIT (SELECT n FROM settings)`.
    pub fn prerequisite(&self) -> Option<&RelationalPlan> {
        self.prerequisite.as_ref().map(|(_, emitted)| &emitted.plan)
    }

    /// The columns of a table that the prerequisite, or else the plan, reads only to break ties.
    pub fn read_only_for_ties(&self, table: usize) -> Vec<String> {
        let next = self.prerequisite.as_ref().map_or(&self.main, |(_, emitted)| emitted);
        next.read_only_for_ties.iter().filter(|it| it.0 == table).map(|it| it.1.clone()).collect()
    }

    /// Plans the statement again with the value of its prerequisite. It may then have another.
    pub fn supply(&mut self, value: &dyn arrow::array::Array) -> Result<(), Failure> {
        let (subquery, _) = self.prerequisite.take().expect("there is a prerequisite");
        let supply = || {
            self.statement.known_values.push((subquery, ScalarValue::try_from_array(value, 0)?));
            self.update()
        };
        supply().map_err(|error| planning_failure(&error))
    }

    pub fn result_schema(&self) -> SchemaRef {
        self.plan().result_schema()
    }

    /// The [result's schema](Self::result_schema), with the types that a table of it must record.
    pub fn declared_schema(&self) -> SchemaRef {
        let UntypedStatement { char_lengths, declared_types, inserted_into, .. } = &self.statement;
        let mut fields = Vec::from_iter(self.result_schema().fields().iter().map(|it| it.as_ref().clone()));
        if let Some(table) = inserted_into {
            fields.iter_mut().zip(table.fields()).for_each(|(field, column)| declare_like(field, column));
            return Schema::new(fields).into();
        }
        for declarations in [&self.main.declared_types, declared_types] {
            for (field, declared) in fields.iter_mut().zip(declarations) {
                declared.inspect(|it| it.record_in(field));
            }
        }
        if self.statement.is_definition && self.statement.has_spark_types {
            for (field, nominal) in fields.iter_mut().zip(&self.main.nominal_types) {
                view_columns::describe(field, nominal);
            }
        }
        if char_lengths.iter().any(Option::is_some) {
            for ((field, &length), origins) in fields.iter_mut().zip(char_lengths).zip(self.result_origins())
            {
                // A union is compared as its first branch is, but the values of the others must not be padded later.
                let is_alike = |origin: &FieldRef| declared::char_length(origin) == length;
                if let Some(length) = length.filter(|_| origins.is_some_and(|all| all.iter().all(is_alike))) {
                    declared::declare_char(field, length);
                }
            }
        }
        Schema::new(fields).into()
    }

    /// The values of an INSERT count as those of the columns that they go to.
    pub fn result_origins(&self) -> Vec<ColumnOrigins> {
        match &self.statement.inserted_into {
            Some(table) => table.fields().iter().map(|column| Some(vec![column.clone()])).collect(),
            None => origins::of_plan(&self.statement.context, &self.statement.plan),
        }
    }

    /// Adds what the statement does with the columns of each of the catalog's tables. Returns the number of places in which it
    /// may round an exact number to a double.
    pub fn add_uses(&self, tables: &mut [ColumnUses]) -> Result<usize, Failure> {
        let UntypedStatement { context, plan, result_names, .. } = &self.statement;
        let mut trace_with = |noting| {
            context.noting.set(noting);
            let translated = self.statement.translate(plan, Purpose::Result(result_names));
            context.noting.set(Noting::Nothing);
            translated.map(|(plan, output, _)| trace::add_uses(&plan, &output, tables))
        };
        if let Ok(roundings) = trace_with(Noting::All) {
            return Ok(roundings);
        }
        let roundings = trace_with(Noting::AllButCodes).map_err(|error| planning_failure(&error))?;
        // Any of the codes may have become a number.
        for uses in tables.iter_mut().flat_map(|it| it.by_path.values_mut()) {
            uses.insert(ColumnUse::BesideText);
            uses.extend(uses.contains(&ColumnUse::StoredAsText).then_some(ColumnUse::RetypesText));
        }
        Ok(roundings)
    }

    /// How often the statement reads this table as it is written, with a CTE or a view counted at each use.
    pub fn written_scans(&self, table: usize) -> usize {
        let UntypedStatement { context, plan, .. } = &self.statement;
        let mut count = 0;
        let visited = plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                count +=
                    usize::from(context.table_position(scan.table_name.table()).is_ok_and(|it| it == table));
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.map_or(usize::MAX, |_| count)
    }

    /// See [`Context::outer_names`].
    pub(crate) fn outer_names(&self) -> Vec<String> {
        self.statement.context.outer_names.borrow().iter().cloned().collect()
    }

    /// The names, in lower case, that mean aliases only because no table has such a column.
    pub fn alias_names(&self) -> Vec<String> {
        self.statement.context.alias_names.borrow().iter().cloned().collect()
    }

    fn update(&mut self) -> Result<()> {
        let statement = &self.statement;
        let purpose = if statement.is_stored_source { Purpose::StoredSource } else { Purpose::Result };
        let (plan, mut needed) =
            statement.plan_with_stand_ins(&statement.plan, purpose(&statement.result_names))?;
        self.main = plan;
        while let Some(subquery) = needed {
            let value = datafusion_expr::Expr::ScalarSubquery(subquery.clone());
            let query = LogicalPlanBuilder::empty(true).project([value])?.build()?;
            let (plan, own) = statement.plan_with_stand_ins(&query, Purpose::Prerequisite)?;
            self.prerequisite = Some((subquery, plan));
            needed = own;
        }
        Ok(())
    }
}

impl UntypedStatement {
    fn new(sql: &str, catalog: PlanningCatalog) -> Result<Self> {
        let ParsedStatement { summary, query, change } = parse(sql, &catalog.names)?;
        time_zone::set(catalog.time_zone.as_deref())?;
        let mut context =
            Context::new(catalog.tables, catalog.now.unwrap_or_else(std::time::SystemTime::now));
        for (function, calls) in [(PARTITIONS, catalog.partitions), (LISTED_ROWS, catalog.listed_rows)] {
            for (argument, rows) in calls {
                let name = crate::TableName::new(crate::SCHEMA, &name_for(function, &argument));
                context.add_known_table(name.to_string(), rows);
            }
        }
        let Some(mut query) = query else { return Self::of_text(context, &["rows"], Vec::new()) };
        let dialect = Dialect::of_statement(sql);
        context.has_inline_tables = dialect.is_spark();
        let mut target = match &summary.kind {
            StatementKind::Insert { name, columns } => Some((name.as_str(), columns.clone())),
            _ => None,
        };
        if let Some(change) = change {
            let columns;
            (query, columns) = change.query(catalog.step, &context)?;
            target = (catalog.step == ChangeStep::Rewrite).then_some((AFFECTED_FILES, columns));
        }
        let runs = !catalog.only_describes
            && !matches!(summary.kind, StatementKind::Describe | StatementKind::Define { .. });
        let foreign_views = if runs { view_zones::made_in_other_zones(&query) } else { Vec::new() };
        context.dialect = dialect.of_operators(&query);
        let _dialect = dialect.enter();
        let (mut result_names, char_lengths): (Vec<_>, _) =
            bind::bind(&context, &mut query)?.into_iter().unzip();
        let mut plan = deferred::expand(context.plan_query(query)?)?;
        foreign_views.iter().try_for_each(|view| view.check(&context))?;
        let mut inserted_into = None;
        if let Some((name, columns)) = &target {
            let table = &*inserted_into.insert(tidewater_nested::top_level(&context.table(name)?.schema));
            plan = insert::conform(&context, plan, table, columns, &result_names)?;
            result_names = table.fields().iter().map(|field| field.name().clone()).collect();
        }
        let statement = Self {
            context,
            plan,
            result_names,
            inserted_into,
            has_spark_types: dialect.is_spark()
                && target.is_none()
                && !matches!(summary.kind, StatementKind::Change { .. }),
            is_definition: matches!(summary.kind, StatementKind::Define { .. }),
            is_stored_source: catalog.step == ChangeStep::Source,
            char_lengths,
            declared_types: summary.declared_types.clone(),
            known_values: Vec::new(),
        };
        if summary.kind != StatementKind::Describe {
            return Ok(statement);
        }
        let schema = statement
            .plan_with_stand_ins(&statement.plan, Purpose::Result(&statement.result_names))?
            .0
            .plan
            .result_schema();
        let rows =
            schema.fields().iter().map(|field| vec![field.name().clone(), sql_type_name(field.data_type())]);
        Self::of_text(statement.context, &["column_name", "data_type"], rows.collect())
    }

    fn of_text(context: Context, names: &[&str], rows: Vec<Vec<String>>) -> Result<Self> {
        let is_empty = rows.is_empty();
        // VALUES needs at least one row, which a limit then drops.
        let rows = rows.into_iter().chain(is_empty.then(|| vec![String::new(); names.len()]));
        let values =
            LogicalPlanBuilder::values(rows.map(|row| row.into_iter().map(lit).collect()).collect())?;
        let plan = values.limit(0, is_empty.then_some(0))?.build()?;
        Ok(Self::of_plan(context, plan, names.iter().map(|&name| name.into()).collect()))
    }

    fn of_plan(context: Context, plan: LogicalPlan, result_names: Vec<String>) -> Self {
        Self {
            context,
            plan,
            result_names,
            inserted_into: None,
            is_stored_source: false,
            has_spark_types: false,
            is_definition: false,
            char_lengths: Vec::new(),
            declared_types: Vec::new(),
            known_values: Vec::new(),
        }
    }

    /// If a query can be planned only with literals for its constant subqueries, they are NULL, and the one that
    /// planning stopped at is returned.
    fn plan_with_stand_ins(
        &self,
        query: &LogicalPlan,
        purpose: Purpose,
    ) -> Result<(EmittedPlan, Option<Subquery>)> {
        let (mut plan, mut output, needed) = self.translate(query, purpose)?;
        let estimator = Estimator::new(self.context.tables());
        let returned = Columns::from_iter(
            output.columns.iter().copied().chain(output.order.iter().map(|key| key.column)),
        );
        optimize(&mut plan, &estimator, &mut output.rel, &returned);
        let read_only_for_ties = read_only_for_ties(&plan, &output.rel, &returned);
        let (declared_types, nominal_types) = (output.declared_types.clone(), output.nominal_types.clone());
        let emitted = emit(&mut plan, self.context.tables(), &Estimator::new(self.context.tables()), output)?;
        emitted.check().map_err(|failure| DataFusionError::Internal(failure.to_string()))?;
        Ok((EmittedPlan { plan: emitted, declared_types, nominal_types, read_only_for_ties }, needed))
    }

    fn translate(&self, query: &LogicalPlan, purpose: Purpose) -> Result<(Plan, Output, Option<Subquery>)> {
        let known = |subquery: &Subquery| {
            self.known_values.iter().find(|it| it.0 == *subquery).map(|it| it.1.clone())
        };
        let if_known = |subquery: &Subquery| known(subquery).map(Some);
        let or_null = |subquery: &Subquery| Some(known(subquery));
        let _dialect = self.context.dialect.enter();
        let purpose = match purpose {
            Purpose::Result(names) if self.has_spark_types => Purpose::SparkResult(names),
            other => other,
        };
        let mut translator = Translator::new(&self.context, &if_known);
        let mut translated = translator.statement(query, purpose);
        let needed = translator.unknown_values.pop().filter(|_| translated.is_err());
        if needed.is_some() {
            translator = Translator::new(&self.context, &or_null);
            translated = translator.statement(query, purpose);
        }
        Ok((translator.plan, translated?, needed))
    }
}

/// Returns `None` if the plan has a [prerequisite](StatementPlan::prerequisite).
pub(crate) fn emitted(context: Context, plan: LogicalPlan) -> Result<Option<RelationalPlan>> {
    let names = Vec::from_iter((0..plan.schema().fields().len()).map(|it| it.to_string()));
    let statement = UntypedStatement::of_plan(context, plan, names);
    let (emitted, needed) =
        statement.plan_with_stand_ins(&statement.plan, Purpose::Result(&statement.result_names))?;
    Ok(needed.is_none().then_some(emitted.plan))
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
