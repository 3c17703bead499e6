//! The state of a script in the Spark dialect: its variables, its settings and its temporary views.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_types::Failure;

use super::folders::{Column, CsvSource, Export, Insert, listed, unknown_columns};
use super::lexer::{Kind, Token, as_written, spark_statements_of, tokenize};
use super::statements::{self, Statement};
use super::{Dialect, settings};
use crate::{MAX_SQL_BYTES, SessionNames};

/// The names of those views are kept in variables too, with the time zones that they were made in, so that one process can hand all of it to another.
const TEMPORARY_VIEW: &str = "tidewater.temporary_view.";
/// A variable whose name is this and the start of a location gives the text that replaces that start.
const RELOCATION: &str = "tidewater.location.";
const MAX_VARIABLE_DEPTH: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SparkSession {
    /// As in Spark, variables and settings share their names.
    variables: BTreeMap<String, String>,
    /// The values with which the session began, and to which RESET returns.
    first_values: BTreeMap<String, String>,
    /// The names that were SET after the last step.
    unused: BTreeSet<String>,
    /// It follows each USE, since a new table's catalog decides what its clauses mean.
    pub names: SessionNames,
}

/// A statement that is ready for the planner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    pub sql: String,
    /// The zone that the script has set.
    pub time_zone: Option<String>,
    pub target: Target,
}

/// The files that a step is about, if its SQL alone does not say enough.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Target {
    #[default]
    None,
    /// The step declares a table in this folder, which may have to be made.
    NewFolder(String),
    /// The step declares a table or a view of these files, and must be [given its columns](Step::with_columns).
    Csv(CsvSource),
    /// The step is a query.
    Folder(Export),
    /// The step is an INSERT, which must be [resolved](Step::resolved) once its table is known.
    Table(Insert),
}

impl Step {
    pub fn with_columns(self, columns: &[Column]) -> Result<Self, Failure> {
        let sql = self.sql.replacen(&listed(&unknown_columns())?, &listed(columns)?.replace('\'', "''"), 1);
        Ok(Self { sql, target: Target::None, ..self })
    }

    /// Takes the path of the table of an INSERT, if that has one.
    pub fn resolved(self, path: Option<&str>) -> Result<Self, Failure> {
        let Target::Table(insert) = &self.target else { return Ok(self) };
        match (path.map(|it| insert.to_folder(it)).transpose()?.flatten(), &insert.refusal) {
            (Some((query, export)), _) => {
                let sql = Dialect::of_statement(&self.sql).statement_mark() + &query;
                Ok(Self { sql, target: Target::Folder(export), ..self })
            }
            (None, Some(refusal)) => Err(Failure::invalid(refusal)),
            (None, None) => Ok(Self { target: Target::None, ..self }),
        }
    }
}

impl SparkSession {
    pub fn new(variables: &[(String, String)]) -> Result<Self, Failure> {
        let mut session = Self::default();
        variables.iter().try_for_each(|(name, value)| session.set(name, value))?;
        Ok(Self { first_values: session.variables.clone(), ..session })
    }

    /// With these, [`Self::new`] gives a session in which a statement means the same.
    pub fn variables(&self) -> impl Iterator<Item = (&String, &String)> {
        self.variables.iter()
    }

    /// Translates a whole script, so that none of it runs if a later statement is known to be refused. It works on any thread.
    pub fn translate_script(&mut self, script: &str) -> Result<Vec<Step>, Failure> {
        crate::on_planning_stack(|| {
            let mut steps = Vec::new();
            for statement in spark_statements_of(script) {
                for step in self.translate(statement)? {
                    self.names.follow(&step.sql)?;
                    steps.push(step);
                }
            }
            Ok(steps)
        })
    }

    /// Refuses a SET that no statement has followed, unless a new session would be the same without it.
    pub fn check_nothing_is_lost(&self) -> Result<(), Failure> {
        let is_lost = |name: &&String| {
            let Some(value) = self.variables.get(*name) else { return false };
            settings::is_change(name, self.first_values.get(*name), value)
        };
        match self.unused.iter().find(is_lost) {
            Some(name) => Err(Failure::invalid(format!(
                "SET {name} lasts only for the rest of its script: put it in one script with the statements that need it"
            ))),
            None => Ok(()),
        }
    }

    /// Translates the one statement of a client that has no session. A text that was translated before stays as it is.
    pub fn translate_alone(self, sql: &str) -> Result<String, Failure> {
        self.only_step(sql).map(|step| step.sql)
    }

    /// Like [`Self::translate_alone`]. The step's only possible target is a new folder.
    pub fn only_step(mut self, sql: &str) -> Result<Step, Failure> {
        if Dialect::of_statement(sql).is_spark() {
            return Ok(Step { sql: sql.into(), ..Step::default() });
        }
        let statements = spark_statements_of(sql);
        let [statement] = statements[..] else {
            return Err(Failure::invalid(format!("expected one statement, but found {}", statements.len())));
        };
        let mut steps = self.translate(statement)?;
        if steps.is_empty() && !tokenize(statement)[0].is_any("set reset") {
            // It has no effect, but its client expects a result.
            steps.push(self.step("SELECT 1 AS done LIMIT 0".into(), Target::None));
        }
        match <[Step; 1]>::try_from(steps) {
            Ok([Step { target: Target::Folder(_) | Target::Csv(_), .. }]) => {
                statements::unsupported("through the gateway, writing a directory or inferring columns")
            }
            Ok([step]) => step.resolved(None),
            Err(_) => Err(Failure::invalid(
                "this statement needs a session, and the gateway keeps none: start it with --var",
            )),
        }
    }

    /// One statement may become several steps, or none.
    pub(super) fn translate(&mut self, statement: &str) -> Result<Vec<Step>, Failure> {
        let written = tokenize(statement);
        // A stray quote or comment in a value would hide the statements after it.
        let quoted =
            written.iter().filter(|it| it.kind == Kind::Quoted).map(|it| it.text.matches(';').count());
        if written[0].is("set") && statement.matches(';').count() > quoted.sum() {
            return Err(Failure::invalid(
                "syntax error: a quote or a comment in this SET holds a semicolon. Close it, or put the value in backticks",
            ));
        }
        let text = self.substitute(&as_written(&written), 0)?;
        let mut steps = Vec::new();
        let tokens = tokenize(&text);
        let statements = statements::read(&text, &tokens, self)?;
        self.check_zones_of_views(&tokens, &statements)?;
        for statement in statements {
            match statement {
                Statement::Set(name, value) => {
                    self.set(&name, &value)?;
                    self.unused.insert(without_namespace(&name).into());
                }
                Statement::Reset(name) => self.reset(without_namespace(&name))?,
                Statement::Temporary(view) => {
                    let zone = self.time_zone().unwrap_or_default().to_owned();
                    self.set(&format!("{TEMPORARY_VIEW}{view}"), &zone)?;
                }
                Statement::Dropped(view) => _ = self.variables.remove(&format!("{TEMPORARY_VIEW}{view}")),
                Statement::Targeted(sql, target) => steps.push(self.step(sql, target)),
                Statement::Sql(sql) => steps.push(self.step(sql, Target::None)),
            }
        }
        if !steps.is_empty() {
            self.unused.clear();
        }
        Ok(steps)
    }

    /// In Spark a view keeps the time zone that it was made in, but a plan has only one.
    fn check_zones_of_views(&self, tokens: &[Token], statements: &[Statement]) -> Result<(), Failure> {
        for (name, zone) in &self.variables {
            let Some(view) = name.strip_prefix(TEMPORARY_VIEW) else { continue };
            let ends_it = |it: &Statement| matches!(it, Statement::Temporary(own) | Statement::Dropped(own) if own == view);
            let names_it = |it: &Token| view.rsplit(':').next() == Some(&it.value().to_lowercase());
            if zone != self.time_zone().unwrap_or_default()
                && tokens.iter().any(names_it)
                && !statements.iter().any(ends_it)
            {
                return statements::unsupported(format!(
                    "the view {view}, which was made in another time zone,"
                ));
            }
        }
        Ok(())
    }

    fn step(&self, sql: String, target: Target) -> Step {
        let dialect =
            if self.has(settings::ANSI, "false") { Dialect::SparkWithoutAnsi } else { Dialect::Spark };
        Step { sql: dialect.statement_mark() + &sql, time_zone: self.time_zone().map(String::from), target }
    }

    pub fn time_zone(&self) -> Option<&str> {
        self.variables.get(settings::TIME_ZONE).map(String::as_str)
    }

    pub(super) fn has(&self, setting: &str, value: &str) -> bool {
        self.variables.get(setting).is_some_and(|it| it.eq_ignore_ascii_case(value))
    }

    pub(super) fn is_temporary(&self, view: &str) -> bool {
        self.variables.contains_key(&format!("{TEMPORARY_VIEW}{}", view.to_lowercase()))
    }

    /// Turns a location, as Hadoop spells it, into a path. Whatever comes before a colon in its first part is a scheme.
    pub(super) fn path_of(&self, written: &str) -> Result<String, Failure> {
        let location = self.relocated(written);
        let Some((scheme, rest)) = location.split_once(':').filter(|it| !it.0.contains('/')) else {
            return plain_path(location);
        };
        let host = rest.strip_prefix("//").map(|it| it.split('/').next().unwrap_or_default());
        match (&*scheme.to_lowercase(), host) {
            ("s3" | "s3a" | "s3n", Some(bucket)) if !bucket.is_empty() => plain_path(format!("s3:{rest}")),
            ("file", None | Some("")) if rest.starts_with('/') => {
                plain_path(rest.strip_prefix("//").unwrap_or(rest).into())
            }
            (_, host) => Err(Failure::invalid(format!(
                "a location in {scheme}: needs --var {RELOCATION}{scheme}:{}=FOLDER",
                if host.is_some() { "//HOST" } else { "/START" }
            ))),
        }
    }

    /// The longest start that ends at a slash applies.
    fn relocated(&self, location: &str) -> String {
        let moved = |(name, value): (&String, &String)| {
            let rest = location.strip_prefix(name.strip_prefix(RELOCATION)?.trim_end_matches('/'))?;
            (rest.is_empty() || rest.starts_with('/'))
                .then(|| format!("{}{rest}", value.trim_end_matches('/')))
        };
        self.variables.iter().rev().find_map(moved).unwrap_or(location.into())
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), Failure> {
        let name = without_namespace(name);
        settings::check(name, value)?;
        self.variables.insert(name.into(), value.into());
        Ok(())
    }

    fn reset(&mut self, name: &str) -> Result<(), Failure> {
        settings::check_name(name)?;
        self.variables.remove(name);
        self.variables.extend(self.first_values.get(name).map(|value| (name.into(), value.clone())));
        Ok(())
    }

    pub(super) fn unknown_variables(&self, mut text: &str) -> Vec<String> {
        let mut names = Vec::new();
        while let Some([_, name, after]) = first_variable(text) {
            names.extend((!self.variables.contains_key(name)).then(|| name.into()));
            text = after;
        }
        names
    }

    pub(super) fn stand_in(&mut self, name: &str, value: String) {
        self.variables.insert(name.into(), value);
    }

    /// Spark puts an empty text in place of a variable that has no value, which hides a mistake.
    fn substitute(&self, mut text: &str, depth: usize) -> Result<String, Failure> {
        let mut out = String::new();
        while let Some([before, name, after]) = first_variable(text) {
            let value = self.variables.get(name).ok_or_else(|| {
                Failure::invalid(format!("the variable {name} has no value: give --var {name}=VALUE"))
            })?;
            if depth == MAX_VARIABLE_DEPTH || out.len() > MAX_SQL_BYTES {
                return Err(Failure::invalid(format!(
                    "the variable {name} refers to itself, or is too long"
                )));
            }
            out.extend([before, &self.substitute(value, depth + 1)?]);
            text = after;
        }
        Ok(out + text)
    }
}

/// Refuses a location that Tidewater would read as more than a path.
fn plain_path(path: String) -> Result<String, Failure> {
    match path.is_empty() || path.contains('#') || path.starts_with('@') {
        true => statements::unsupported("a location that is empty, starts with @ or has a #"),
        false => Ok(path),
    }
}

/// Returns the text before the first `${name}`, the name, and the text after it.
fn first_variable(text: &str) -> Option<[&str; 3]> {
    text.match_indices("${").find_map(|(start, _)| {
        let rest = &text[start + "${".len()..];
        let (name, after) = rest.split_at(rest.find(|it: char| it == '}' || it.is_whitespace())?);
        let after = after.strip_prefix('}').filter(|_| !name.is_empty())?;
        Some([&text[..start], without_namespace(name), after])
    })
}

fn without_namespace(name: &str) -> &str {
    let namespaces = ["hivevar:", "hiveconf:", "spark:", "sparkconf:"];
    namespaces.iter().find_map(|it| name.strip_prefix(it)).unwrap_or(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(script: &str) -> Result<usize, Failure> {
        SparkSession::default().translate_script(script).map(|steps| steps.len())
    }

    #[test]
    fn a_missing_semicolon_never_hides_the_next_statement() {
        for first in [
            "ANALYZE TABLE t PARTITION (a = 1, b) COMPUTE STATISTICS",
            "ANALYZE TABLE t COMPUTE STATISTICS FOR COLUMNS a, b",
            "ANALYZE TABLE t COMPUTE STATISTICS NOSCAN",
            "CLEAR CACHE",
            "CACHE TABLE t",
            "UNCACHE TABLE IF EXISTS s.t",
            "MSCK REPAIR TABLE t SYNC PARTITIONS",
            "REFRESH TABLE t",
            "ALTER TABLE t RECOVER PARTITIONS",
            "ALTER TABLE t ADD IF NOT EXISTS PARTITION (a = 'x') PARTITION (a = DATE '2027-01-01')",
            "ALTER TABLE t ADD COLUMNS (a INT)",
            "ALTER TABLE t WRITE ORDERED BY a DESC NULLS LAST, bucket(4, b)",
            "ALTER TABLE t WRITE DISTRIBUTED BY PARTITION LOCALLY ORDERED BY (a, b)",
            "ALTER TABLE t WRITE UNORDERED",
            "SET day = 2027-01-01",
            "SET empty =",
            "SET query = SELECT 1\nUNION ALL\nSELECT 2",
            "SET source = /data/*/scans/*.parquet",
            "SET spark.app.name = nightly insert",
            "RESET day",
            "CREATE DATABASE d",
            "TRUNCATE TABLE t PARTITION (a = -1)",
        ] {
            let own = steps(first).unwrap();
            assert_eq!(steps(&format!("{first};\nINSERT INTO t VALUES (1); SET z = */;")).unwrap(), own + 1);
            assert!(steps(&format!("{first}\nINSERT INTO t VALUES (1)")).is_err(), "{first}");
        }
    }

    #[test]
    fn a_setting_never_hides_the_next_statement() {
        for script in [
            "SET a = it's; DROP TABLE t",
            "SET a = it's; DROP TABLE t; SET b = it's",
            "SET a = /*/x; DROP TABLE t",
            "SET a = x--y;\nSELECT 1",
            "SET spark.sql.shuffle.partitions = 8 DROP TABLE t",
        ] {
            assert!(steps(script).is_err(), "{script}");
        }
    }

    #[test]
    fn a_setting_keeps_what_looks_like_a_comment() {
        let value = |script: &str, base: &str| {
            let mut session = SparkSession::new(&[("base".into(), base.into())]).unwrap();
            session.translate_script(script).unwrap();
            session.variables["out"].clone()
        };
        for base in ["a--b", "a -- b", "a /* b */ c", "--", "a--b;c"] {
            assert_eq!(value("SET out = ${base}/x; -- note", base), format!("{base}/x"));
            assert_eq!(value("SET out = ${base} -- note\n;", base), base);
        }
        assert_eq!(value("SET out = a--b/x\n;", ""), "a--b/x");
    }

    #[test]
    fn a_table_has_a_listed_format_and_each_clause_once() {
        for clauses in ["USING orc", "USING org.example.Other", "STORED AS AVRO", "USING delta USING parquet"]
        {
            assert!(steps(&format!("CREATE TABLE t (n INT) {clauses}")).is_err(), "{clauses}");
        }
        assert!(steps("CREATE TABLE t (at DATE) USING delta PARTITIONED BY (days(at))").is_err());
    }
}
