//! Puts a statement's names in the schema that USE has chosen. It edits the text, as the expansion of views does.

use std::ops::ControlFlow;

use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{self, ObjectName, Spanned, Statement, Visitor};
use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, ObjectKind};

use crate::define::{self, INFORMATION_SCHEMA};
use crate::parse::{TableFinder, as_path, parse_one};
use crate::statement::StatementKind;
use crate::table_ref::parts_of;
use crate::text::Offsets;
use crate::walk::Walk;

/// Where a name is looked for that does not say so itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CurrentSchema {
    /// An attached catalog, or `None` for the cluster's own.
    pub catalog: Option<String>,
    /// Its levels. It is empty for the cluster's default schema.
    pub schema: Vec<String>,
}

impl CurrentSchema {
    /// `kept` has the names that mean the same in every schema, in lower case.
    pub fn qualify(&self, sql: &str, kept: &[String]) -> Result<String, Failure> {
        self.edit(sql, kept).map_err(|error| crate::statement_plan::planning_failure(&error))
    }

    fn edit(&self, sql: &str, kept: &[String]) -> Result<String> {
        let mut edits = Vec::new();
        let mut is_schema = false;
        let names = if let Some(statement) = crate::table_statements::parse(sql)? {
            Vec::from_iter(statement.subject)
        } else if let Some(defining) = define::parse(sql)? {
            let (StatementKind::Define { change, .. } | StatementKind::DefineInCatalog { change, .. }) =
                &defining.kind
            else {
                unreachable!("it defines a name")
            };
            is_schema = change.action.kind() == ObjectKind::Schema;
            if let Some(range) = defining.query_range {
                edits.push((range.clone(), self.edit(&sql[range], kept)?));
            }
            Vec::from_iter(
                Some(defining.name)
                    .filter(|_| !defining.is_temporary && change.action.kind() != ObjectKind::Macro),
            )
        } else {
            tables_in(&parse_one(sql)?)?
        };
        let offsets = Offsets::of(sql);
        for name in names.iter().filter(|name| as_path(name).is_none()) {
            let parts = Vec::from_iter(parts_of(name).iter().map(|part| part.value.to_lowercase()));
            let schema = match &parts[..] {
                _ if kept.contains(&parts.join(".")) && !is_schema => continue,
                [_] if !is_schema => &self.schema[..],
                [first, _] if !is_schema && first != INFORMATION_SCHEMA => &[],
                [_] => &[],
                _ => continue,
            };
            let prefix = self
                .catalog
                .iter()
                .chain(schema)
                .map(|part| format!("{}.", ast::Ident::with_quote('"', part)));
            let start = offsets.range(name.span())?.start;
            edits.push((start..start, prefix.collect()));
        }
        edits.sort_by_key(|(range, _)| range.start);
        edits.dedup();
        crate::expand::apply(sql, edits)
    }
}

fn tables_in(statement: &Statement) -> Result<Vec<ObjectName>> {
    struct Finder(Vec<ObjectName>);

    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<()> {
            match statement {
                Statement::Insert(ast::Insert { table: ast::TableObject::TableName(name), .. })
                | Statement::CreateTable(ast::CreateTable { name, temporary: false, .. })
                | Statement::OptimizeTable { name, .. }
                | Statement::ExplainTable { table_name: name, .. } => self.0.push(name.clone()),
                Statement::Drop { names, .. } => self.0.extend(names.iter().cloned()),
                Statement::Truncate(truncate) => {
                    self.0.extend(truncate.table_names.iter().map(|it| it.name.clone()))
                }
                _ => {}
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
            self.0.extend(crate::partitions::argument_of(factor));
            ControlFlow::Continue(())
        }
    }

    let mut finder =
        Finder(TableFinder::search(statement)?.references.into_iter().map(|(name, _)| name).collect());
    _ = statement.walk(&mut finder);
    Ok(finder.0)
}
