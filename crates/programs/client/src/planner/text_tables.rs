//! Plans a statement, and holds what it does with the columns of its text files against what inference has left open.

use arrow::datatypes::DataType;
use tidewater_sql::{PlanningCatalog, StatementPlan};
use tidewater_types::{ColumnUse, ColumnUses, Failure, InputFormat};

use super::session::BoundTable;

/// A decimal would be narrower, but would make each division beside it one of decimals.
const NARROWEST_NUMBER: DataType = DataType::Int8;

pub(super) fn plan_over(
    sql: &str,
    catalog: &mut PlanningCatalog,
    inputs: &mut [BoundTable],
) -> Result<StatementPlan, Failure> {
    for (input, info) in inputs.iter_mut().zip(&mut catalog.tables).filter(|it| it.0.table.may_lack_columns())
    {
        input.table.read_structs_whole(&tidewater_sql::starred_names(sql, &catalog.names)?);
        info.schema = input.table.schema.clone();
    }
    // Each call of `partitions` is a table too, after the others.
    let tables = inputs.len() + catalog.partitions.len();
    if inputs.iter().all(|input| input.table.format == InputFormat::Parquet) {
        let plan = StatementPlan::new(sql, catalog.clone())?;
        if inputs.iter().any(|input| input.table.has_guessed_partitions()) {
            let mut uses = vec![ColumnUses::default(); tables];
            plan.add_uses(&mut uses)?;
            settle(&plan, catalog, inputs, &uses)?;
        }
        return Ok(plan);
    }
    let named = tidewater_sql::column_names(sql, &catalog.names)?;
    let uses = vec![ColumnUses { named, ..ColumnUses::default() }; tables];
    inputs.iter_mut().zip(&uses).for_each(|(input, uses)| input.table.settle_headers(uses));
    let trial =
        Trial::best(sql, catalog, inputs, &uses).map_err(|it| with_likely_cause(it, inputs, &uses))?;
    for (input, columns) in inputs.iter().zip(trial.unchecked_columns(inputs)) {
        input.table.check_blank(columns, &*input.opener)?;
    }
    settle(&trial.plan, catalog, inputs, &trial.uses)?;
    Ok(trial.plan)
}

/// A scan reports the doubts that are left. But a column that is not scanned, as under `LIMIT 0` or in `partitions`, still gives its
/// type to a union.
fn settle(
    plan: &StatementPlan,
    catalog: &PlanningCatalog,
    inputs: &mut [BoundTable],
    uses: &[ColumnUses],
) -> Result<(), Failure> {
    let reads = plan.plan().table_reads();
    let (uses, uses_of_listings) = uses.split_at(inputs.len());
    for (position, (input, uses)) in inputs.iter_mut().zip(uses).enumerate() {
        input.table.settle_doubts(uses);
        let mut unscanned = uses.clone();
        for field in reads.iter().filter(|read| read.table == position).flat_map(|read| read.columns.fields())
        {
            unscanned.by_path.remove(&field.name().to_lowercase());
        }
        input.table.check_retyping(&unscanned)?;
        for ((name, _), uses) in catalog.partitions.iter().zip(uses_of_listings) {
            if *name == catalog.tables[position].name {
                input.table.check_retyping(uses)?;
            }
        }
    }
    Ok(())
}

/// A plan for one choice of types for the columns that have no values.
struct Trial {
    plan: StatementPlan,
    uses: Vec<ColumnUses>,
    roundings: usize,
}

impl Trial {
    /// A scan checks that a column without a type has no values. But the plan may take it for a constant, and not read it. For each
    /// table, this returns the columns that have lost their type of text, and that one of the statement's scans does not read.
    fn unchecked_columns(&self, inputs: &[BoundTable]) -> Vec<Vec<String>> {
        let reads = self.plan.plan().table_reads();
        let of_table = |(position, input): (usize, &BoundTable)| {
            let mut columns = input.table.retyped_empty_columns();
            let scans = if columns.is_empty() { 0 } else { self.plan.written_scans(position) };
            columns.retain(|name| {
                let own = reads.iter().filter(|read| read.table == position);
                own.filter(|read| read.columns.fields().find(name).is_some()).count() < scans
            });
            columns
        };
        inputs.iter().enumerate().map(of_table).collect()
    }

    /// A column with no values is text unless it needs another type. It then has the null type, or else the narrowest
    /// number, if the doubles that are computed from NULL would round other values.
    fn best(
        sql: &str,
        catalog: &mut PlanningCatalog,
        inputs: &mut [BoundTable],
        named: &[ColumnUses],
    ) -> Result<Self, Failure> {
        let mut try_now = |inputs: &[BoundTable]| {
            for (input, info) in inputs.iter().zip(&mut catalog.tables) {
                info.schema = input.table.schema.clone();
            }
            let plan = StatementPlan::new(sql, catalog.clone())?;
            let mut uses = named.to_vec();
            plan.add_uses(&mut uses).map(|roundings| Self { plan, uses, roundings })
        };
        let retype = |inputs: &mut [BoundTable], uses: &[ColumnUses], kind: Option<ColumnUse>, from, to| {
            inputs.iter_mut().zip(uses).fold(false, |any, (input, uses)| {
                let is_wanted = |name: &str| kind.is_none_or(|kind| uses.of(name).contains(&kind));
                any | input.table.retype_empty_columns(is_wanted, &from, &to)
            })
        };
        let mut trial = try_now(inputs).or_else(|failure| {
            if inputs.iter().all(|it| it.table.has_values_everywhere()) {
                return Err(failure);
            }
            let schemas = Vec::from_iter(inputs.iter().map(|it| it.table.schema.clone()));
            let has_changed = retype(inputs, named, None, DataType::Utf8, DataType::Null);
            let mut trial = has_changed.then(|| try_now(inputs).ok()).flatten();
            if trial.is_none() {
                // The files are searched only if that can help.
                inputs.iter_mut().for_each(|it| it.table.untype_parts(|_| true));
                try_now(inputs).map_err(|_| failure.clone())?;
            }
            while let Some(untyped) = trial {
                let unchecked = untyped.unchecked_columns(inputs);
                if unchecked.iter().all(Vec::is_empty) {
                    return Ok(untyped);
                }
                // Those that can stay text need no search.
                for (input, columns) in inputs.iter_mut().zip(unchecked) {
                    let is_wanted = |name: &str| columns.iter().any(|it| it == name);
                    input.table.retype_empty_columns(is_wanted, &DataType::Null, &DataType::Utf8);
                }
                trial = try_now(inputs).ok();
            }
            for (input, schema) in
                inputs.iter_mut().zip(schemas).filter(|it| !it.0.table.has_values_everywhere())
            {
                input.table.schema = schema;
                input.table.untype_blank_parts(&*input.opener)?;
            }
            try_now(inputs).map_err(|_| failure)
        })?;
        while retype(inputs, &trial.uses, Some(ColumnUse::Converted), DataType::Utf8, DataType::Null) {
            trial = try_now(inputs)?;
        }
        if trial.roundings == 0
            || !retype(inputs, &trial.uses, Some(ColumnUse::Floated), DataType::Null, NARROWEST_NUMBER)
        {
            return Ok(trial);
        }
        let Some(exact) = try_now(inputs).ok().filter(|it| it.roundings < trial.roundings) else {
            retype(inputs, named, None, NARROWEST_NUMBER, DataType::Null);
            return try_now(inputs);
        };
        if retype(inputs, &exact.uses, Some(ColumnUse::BesideText), NARROWEST_NUMBER, DataType::Null) {
            return Err(Failure::invalid(
                "a column has no values, and the query uses it both as a number and as text. State its type, as in \
                 PATH#types=COLUMN:VARCHAR",
            ));
        }
        Ok(exact)
    }
}

fn with_likely_cause(mut failure: Failure, inputs: &[BoundTable], uses: &[ColumnUses]) -> Failure {
    let likely_cause = |(BoundTable { table, .. }, uses): (&BoundTable, &ColumnUses)| match failure
        .message
        .contains("unknown column")
    {
        _ if table.schema.fields().is_empty() && !table.files.is_empty() => Err(Failure::invalid(format!(
            "{} is empty, so its table has no columns",
            table.files.get(0).name()
        ))),
        true => table.check_headers(),
        false => table.check_named_columns(uses, failure.message.contains("strptime cannot")),
    };
    if let Err(doubt) = inputs.iter().zip(uses).try_for_each(likely_cause) {
        failure.message = format!("{failure}\n{doubt}");
    }
    // A file may be empty only because it is still being written.
    if inputs.iter().any(|it| it.table.schema.fields().is_empty()) { failure.for_now() } else { failure }
}
