//! Fails a statement whose result would differ if the schemas of its tables had come from all of their files.

use std::collections::HashSet;

use tidewater_datasource::InputTable;
use tidewater_expr::TableRead;
use tidewater_sql::{PlanningCatalog, StatementPlan};
use tidewater_types::{Failure, InputFile};

use super::session::{BoundTable, prune};

pub(super) fn guard(
    sql: &str,
    plan: &StatementPlan,
    catalog: &PlanningCatalog,
    inputs: &mut [BoundTable],
) -> Result<(), Failure> {
    let sampled = Vec::from_iter((0..inputs.len()).filter(|&table| inputs[table].table.may_lack_columns()));
    let (names, searched) = tidewater_sql::names_assumed_absent(sql, plan, catalog, &sampled);
    for position in searched {
        let BoundTable { table, opener, .. } = &inputs[position];
        table.check_absent(&names, &scanned_files(plan, position, table), &**opener)?;
    }
    let aliases = plan.alias_names();
    for position in tidewater_sql::tables_reached_by(sql, catalog, &sampled, &aliases) {
        let BoundTable { table, opener, .. } = &mut inputs[position];
        let pruned = pruned_by_aliases(sql, plan, catalog, position, table);
        table.refuse_hidden_columns(&aliases, &pruned, &**opener)?;
    }
    for table in tidewater_sql::tables_read_whole(sql, catalog, sampled)? {
        inputs[table].table.refuse_other_columns();
    }
    Ok(())
}

/// The files that are pruned, but would be read if the aliases meant columns of their table.
fn pruned_by_aliases(
    sql: &str,
    plan: &StatementPlan,
    catalog: &PlanningCatalog,
    position: usize,
    table: &InputTable,
) -> Vec<InputFile> {
    if table.partition_columns.names.is_empty() {
        return Vec::new();
    }
    let with = |names: &[String]| tidewater_sql::plan_with_columns(sql, catalog, &[position], names).ok();
    let aliases = plan.alias_names();
    // An alias in GROUP BY mostly makes the statement invalid, and must not hide the others.
    let others = match with(&aliases) {
        None if aliases.len() > 1 => aliases.chunks(1).filter_map(with).collect(),
        all => Vec::from_iter(all),
    };
    let mut pruned =
        HashSet::<String>::from_iter(others.iter().flat_map(|it| scanned_files(it, position, table)));
    if !pruned.is_empty() {
        pruned = &pruned - &scanned_files(plan, position, table);
    }
    table.files.iter().filter(|file| !pruned.is_empty() && pruned.contains(&file.name())).collect()
}

/// The names of the table's files that pruning leaves.
fn scanned_files(plan: &StatementPlan, position: usize, table: &InputTable) -> HashSet<String> {
    let left_by = |read: &TableRead| {
        let mut pruned = table.clone();
        prune(&mut pruned, read);
        pruned.files.to_vec()
    };
    let files = match plan.prerequisite() {
        Some(_) => table.files.to_vec(),
        None => {
            plan.plan().table_reads().iter().filter(|it| it.table == position).flat_map(left_by).collect()
        }
    };
    files.iter().map(|file| file.name()).collect()
}
