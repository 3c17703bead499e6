//! The state of a script in the Spark dialect: its variables, its settings and its current schema.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::Failure;

use super::lexer::{as_written, spark_statements_of, tokenize};
use super::statements::{self, Statement};
use super::{Dialect, settings};
use crate::MAX_SQL_BYTES;

/// The rest of the state is kept in variables too, so that one process can hand all of it to another.
const SCHEMA: &str = "tidewater.schema";
const TEMPORARY_VIEW: &str = "tidewater.temporary_view.";
const MAX_VARIABLE_DEPTH: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SparkSession {
    /// As in Spark, variables and settings share their names.
    variables: BTreeMap<String, String>,
}

/// A statement that is ready for the planner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    pub sql: String,
    /// The zone that the script has set.
    pub time_zone: Option<String>,
}

impl SparkSession {
    pub fn new(variables: &[(String, String)]) -> Result<Self, Failure> {
        let mut session = Self::default();
        variables.iter().try_for_each(|(name, value)| session.set(name, value))?;
        Ok(session)
    }

    /// With these, [`Self::new`] gives the same session.
    pub fn variables(&self) -> impl Iterator<Item = (&String, &String)> {
        self.variables.iter()
    }

    /// Translates a whole script, so that none of it runs if a later statement is known to be refused. It works on any thread.
    pub fn translate_script(&mut self, script: &str) -> Result<Vec<Step>, Failure> {
        crate::on_planning_stack(|| {
            let mut steps = Vec::new();
            for statement in spark_statements_of(script) {
                steps.extend(self.translate(statement)?);
            }
            steps.iter().try_for_each(|step| crate::summarize(&step.sql).map(drop))?;
            Ok(steps)
        })
    }

    /// Translates the one statement of a client that has no session. A text that was translated before stays as it is.
    pub fn translate_alone(mut self, sql: &str) -> Result<String, Failure> {
        if Dialect::of_statement(sql).is_spark() {
            return Ok(sql.into());
        }
        let statements = spark_statements_of(sql);
        let [statement] = statements[..] else {
            return Err(Failure::invalid(format!("expected one statement, but found {}", statements.len())));
        };
        match <[Step; 1]>::try_from(self.translate(statement)?) {
            Ok([step]) => Ok(step.sql),
            Err(_) => Err(Failure::invalid(
                "this statement needs a session, and the gateway keeps none: start it with --var",
            )),
        }
    }

    /// One statement may become several steps, or none.
    fn translate(&mut self, statement: &str) -> Result<Vec<Step>, Failure> {
        let text = self.substitute(&as_written(&tokenize(statement)), 0)?;
        let mut steps = Vec::new();
        for statement in statements::read(&tokenize(&text), self)? {
            match statement {
                Statement::Set(name, value) => self.set(&name, &value)?,
                Statement::Reset(name) => _ = self.variables.remove(&name),
                Statement::Use(schema) => self.set(SCHEMA, &schema)?,
                Statement::Temporary(view) => self.set(&format!("{TEMPORARY_VIEW}{view}"), "")?,
                Statement::Dropped(view) => _ = self.variables.remove(&format!("{TEMPORARY_VIEW}{view}")),
                Statement::Sql(sql) => steps.push(self.step(sql)),
            }
        }
        Ok(steps)
    }

    fn step(&self, sql: String) -> Step {
        let dialect =
            if self.has(settings::ANSI, "false") { Dialect::SparkWithoutAnsi } else { Dialect::Spark };
        Step { sql: dialect.statement_mark() + &sql, time_zone: self.time_zone().map(String::from) }
    }

    pub fn time_zone(&self) -> Option<&str> {
        self.variables.get(settings::TIME_ZONE).map(String::as_str)
    }

    pub(super) fn has(&self, setting: &str, value: &str) -> bool {
        self.variables.get(setting).is_some_and(|it| it.eq_ignore_ascii_case(value))
    }

    /// The schema of a table whose name has none, unless that is the default one.
    pub(super) fn schema_of(&self, table: &str) -> Option<&String> {
        let is_temporary = self.variables.contains_key(&format!("{TEMPORARY_VIEW}{}", table.to_lowercase()));
        self.schema().filter(|_| !is_temporary)
    }

    pub(super) fn schema(&self) -> Option<&String> {
        self.variables.get(SCHEMA).filter(|it| *it != statements::DEFAULT_SCHEMA)
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), Failure> {
        let name = without_namespace(name);
        settings::check(name, value)?;
        self.variables.insert(name.into(), value.into());
        Ok(())
    }

    /// Spark puts an empty text in place of a variable that has no value, which hides a mistake.
    fn substitute(&self, text: &str, depth: usize) -> Result<String, Failure> {
        let mut out = String::new();
        let mut rest = text;
        while let Some((before, after)) = rest.split_once("${") {
            out += before;
            let Some((name, after)) =
                after.split_once('}').filter(|it| !it.0.is_empty() && !it.0.contains(char::is_whitespace))
            else {
                out += "${";
                rest = after;
                continue;
            };
            let value = self.variables.get(without_namespace(name)).ok_or_else(|| {
                Failure::invalid(format!("the variable {name} has no value: give --var {name}=VALUE"))
            })?;
            if depth == MAX_VARIABLE_DEPTH || out.len() > MAX_SQL_BYTES {
                return Err(Failure::invalid(format!(
                    "the variable {name} refers to itself, or is too long"
                )));
            }
            out += &self.substitute(value, depth + 1)?;
            rest = after;
        }
        Ok(out + rest)
    }
}

fn without_namespace(name: &str) -> &str {
    let namespaces = ["hivevar:", "hiveconf:", "spark:", "sparkconf:"];
    namespaces.iter().find_map(|it| name.strip_prefix(it)).unwrap_or(name)
}
