//! Finds the tables that a query reads, and tells them from its CTEs.

use std::ops::ControlFlow;

use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{self, Visit, Visitor};

use crate::parse::{control_flow, refers_to_cte, refuse, table_name};
use crate::walk::Walk;

/// Collects the names in FROM clauses that are not those of CTEs.
#[derive(Default)]
pub struct TableFinder {
    pub tables: Vec<String>,
    pub has_partitions: bool,
    /// Each place that names a table, with whether it gives an alias.
    pub references: Vec<(ast::ObjectName, bool)>,
    ctes: VisibleCtes,
}

impl TableFinder {
    pub fn search(syntax: &impl Visit) -> Result<Self> {
        let mut finder = Self::default();
        syntax.walk(&mut finder).break_value().map_or(Ok(finder), Err)
    }

    pub fn add(&mut self, name: &String) {
        if !self.tables.contains(name) {
            self.tables.push(name.clone());
        }
    }
}

/// The CTEs of each query around the place that a visitor has come to.
#[derive(Default)]
pub struct VisibleCtes(Vec<Ctes>);

struct Ctes {
    names: Vec<String>,
    /// A query's CTEs are visited first, and each becomes visible only after its own definition.
    visited: usize,
}

impl VisibleCtes {
    pub fn enter(&mut self, query: &ast::Query) -> Result<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.push(Ctes { names: ctes.map(|cte| cte.alias.name.value.clone()).collect(), visited: 0 });
        refuse(&[(query.with.as_ref().is_some_and(|with| with.recursive), "WITH RECURSIVE")])
    }

    pub fn leave(&mut self) {
        self.0.pop();
        if let Some(parent) = self.0.last_mut() {
            parent.visited += 1;
        }
    }

    pub fn contains(&self, name: &ast::ObjectName) -> bool {
        self.0
            .iter()
            .flat_map(|ctes| ctes.names.iter().take(ctes.visited))
            .any(|cte| refers_to_cte(name, cte))
    }
}

impl Visitor for TableFinder {
    type Break = datafusion_common::DataFusionError;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Self::Break> {
        control_flow(self.ctes.enter(query))
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Self::Break> {
        self.ctes.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<Self::Break> {
        let ast::TableFactor::Table { name, alias, args: None, .. } = factor else {
            if let Some(table) = crate::partitions::table_of(factor) {
                self.add(&table);
                self.has_partitions = true;
            }
            return ControlFlow::Continue(());
        };
        if self.ctes.contains(name) {
            return ControlFlow::Continue(());
        }
        self.references.push((name.clone(), alias.is_some()));
        control_flow(table_name(name).map(|name| self.add(&name)))
    }
}
