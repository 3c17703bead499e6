//! Plans a statement, and holds what it does with the columns of its text files against what inference has left open.

use tidewater_sql::{PlanningCatalog, StatementPlan};
use tidewater_types::{ColumnUse, ColumnUses, Failure, InputFormat};

use super::session::BoundTable;

pub(super) fn plan_over(
    sql: &str,
    catalog: &mut PlanningCatalog,
    inputs: &mut [BoundTable],
) -> Result<StatementPlan, Failure> {
    if inputs.iter().all(|input| input.table.format == InputFormat::Parquet) {
        return StatementPlan::new(sql, catalog.clone());
    }
    let named = tidewater_sql::column_names(sql)?;
    let mut uses = vec![ColumnUses { named, ..ColumnUses::default() }; inputs.len()];
    inputs.iter_mut().zip(&uses).for_each(|(input, uses)| input.table.settle_headers(uses));
    let planned = plan_with_uses(sql, catalog, inputs, &mut uses);
    planned.map_err(|failure| with_likely_cause(failure, inputs, &uses))
}

fn plan_with_uses(
    sql: &str,
    catalog: &mut PlanningCatalog,
    inputs: &mut [BoundTable],
    uses: &mut [ColumnUses],
) -> Result<StatementPlan, Failure> {
    tidewater_sql::add_written_uses(sql, catalog.clone(), uses)?;
    inputs.iter_mut().zip(&*uses).for_each(|(input, uses)| input.table.settle_doubts(uses));
    let mut plan_now = |inputs: &[BoundTable]| {
        for (input, info) in inputs.iter().zip(&mut catalog.tables) {
            info.schema = input.table.schema.clone();
        }
        StatementPlan::new(sql, catalog.clone())
    };
    // A column with no values is text only where it needs no other type, as it does in `sum` or beside a number.
    let mut plan = plan_now(inputs).or_else(|failure| {
        let has_changed =
            inputs.iter_mut().fold(false, |any, it| any | it.table.untype_empty_columns(|_| true));
        has_changed.then(|| plan_now(inputs).ok()).flatten().ok_or(failure)
    })?;
    loop {
        let mut all_uses = uses.to_vec();
        plan.add_implied_uses(&mut all_uses)?;
        let mut has_changed = false;
        for (input, uses) in inputs.iter_mut().zip(&all_uses) {
            has_changed |=
                input.table.untype_empty_columns(|name| uses.of(name).contains(&ColumnUse::Converted));
        }
        if !has_changed {
            inputs.iter_mut().zip(&all_uses).for_each(|(input, uses)| input.table.doubt_conversions(uses));
            return Ok(plan);
        }
        plan = plan_now(inputs)?;
    }
}

fn with_likely_cause(mut failure: Failure, inputs: &[BoundTable], uses: &[ColumnUses]) -> Failure {
    let likely_cause = |(BoundTable { table, .. }, uses): (&BoundTable, &ColumnUses)| match failure
        .message
        .contains("unknown column")
    {
        _ if table.schema.fields().is_empty() && !table.files.is_empty() => {
            Err(Failure::invalid(format!("{} is empty, so its table has no columns", table.files[0].name())))
        }
        true => table.check_headers(),
        false => table.check_named_columns(uses),
    };
    if let Err(doubt) = inputs.iter().zip(uses).try_for_each(likely_cause) {
        failure.message = format!("{failure}\n{doubt}");
    }
    failure
}
