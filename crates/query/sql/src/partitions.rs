//! `FROM partitions(t)`, whose rows the caller makes from its listing of `t`.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, ObjectName, TableFactor, Visit, Visitor,
};

use crate::parse::{parse, table_name};

/// Returns `t` for `partitions(t)`.
pub(crate) fn table_of(factor: &TableFactor) -> Option<String> {
    table_name(&argument_of(factor)?).ok()
}

pub(crate) fn argument_of(factor: &TableFactor) -> Option<ObjectName> {
    let TableFactor::Table { name, args: Some(list), .. } = factor else { return None };
    let parts = match &list.args[..] {
        _ if !name.to_string().eq_ignore_ascii_case("partitions") || list.settings.is_some() => return None,
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Identifier(table)))] => vec![table.clone()],
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::CompoundIdentifier(parts)))] => parts.clone(),
        _ => return None,
    };
    Some(parts.into())
}

/// The name under which planning knows the partitions of a table.
pub(crate) fn name_for(table: &str) -> String {
    format!("partitions({table})")
}

/// The tables that a statement needs in [`PlanningCatalog::partitions`](crate::PlanningCatalog::partitions).
pub fn listed_partitions(sql: &str) -> Vec<String> {
    struct Finder(Vec<String>);

    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
            self.0.extend(table_of(factor));
            ControlFlow::Continue(())
        }
    }

    let mut finder = Finder(Vec::new());
    if sql.to_ascii_lowercase().contains("partitions")
        && let Ok(statement) = parse(sql)
    {
        let _ = statement.query.visit(&mut finder);
    }
    finder.0
}
