//! Finds out what a script would need in order to run, without looking at any table.

use std::collections::BTreeSet;

use serde::Serialize;
use tidewater_types::Failure;

use super::lexer::{as_written, spark_statements_of, tokenize};
use super::rewrite::BETWEEN_REFUSALS;
use super::{SparkSession, Target};
use crate::{StatementKind, TableRef};

/// What stands in for a variable that has no value.
const STAND_IN: &str = "tidewater_variable_";

#[derive(Debug, Default, Serialize)]
pub struct Needs {
    pub statements: usize,
    /// The line on which a statement starts, and why it is refused.
    pub refusals: Vec<(usize, String)>,
    /// Those that it uses, and that have no value.
    pub variables: BTreeSet<String>,
    /// The tables that it uses, and does not create.
    pub tables: BTreeSet<String>,
}

impl SparkSession {
    /// Parses each statement, and goes on after one that is refused. It works on any thread.
    pub fn needs_of(mut self, script: &str) -> Result<Needs, Failure> {
        crate::on_planning_stack(move || {
            let mut needs = Needs::default();
            let mut created = BTreeSet::new();
            for statement in spark_statements_of(script) {
                needs.statements += 1;
                if let Err(refusal) = self.add_needs(statement, &mut needs, &mut created) {
                    let start = statement.as_ptr().addr() - script.as_ptr().addr();
                    let line = 1 + script[..start].matches('\n').count();
                    let reasons = refusal.message.split(BETWEEN_REFUSALS);
                    needs.refusals.extend(reasons.map(|it| (line, it.replace(STAND_IN, "$"))));
                }
            }
            Ok(needs)
        })
    }

    fn add_needs(
        &mut self,
        statement: &str,
        needs: &mut Needs,
        created: &mut BTreeSet<String>,
    ) -> Result<(), Failure> {
        for name in self.unknown_variables(&as_written(&tokenize(statement))) {
            self.stand_in(
                &name,
                format!("{STAND_IN}{}", name.replace(|it: char| !it.is_alphanumeric(), "_")),
            );
            needs.variables.insert(name);
        }
        for step in self.translate(statement)? {
            let summary = self.names.follow(&step.sql)?;
            let names =
                summary.tables.iter().filter(|it| matches!(TableRef::from_key(it), TableRef::Name(_)));
            let names = names.map(|it| it.to_lowercase()).filter(|it| !created.contains(it));
            needs.tables.extend(names.map(|it| it.replace(STAND_IN, "$")));
            if matches!(summary.kind, StatementKind::CreateTable { .. } | StatementKind::Define { .. }) {
                created.extend(summary.kind.target().map(str::to_lowercase));
            }
            if let Target::Table(insert) = step.target
                && let Some(refusal) = insert.refusal
            {
                return Err(Failure::invalid(format!("unless the table is a plain folder, {refusal}")));
            }
        }
        Ok(())
    }
}
