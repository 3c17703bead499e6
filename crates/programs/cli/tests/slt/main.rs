//! Runs each sqllogictest file in this folder through the binary, on a cluster of its own.
//!
//! `CREATE FILE name AS query` has DuckDB write the query's rows as Parquet.
//! Any other statement goes to `tidewater run`. An error starts with its exit code.
//! A query that was tiny, and so ran in the client, must give the same rows as a job.

#[path = "../common/mod.rs"]
mod common;

use common::{Cluster, Outcome};
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};

struct Tidewater {
    cluster: Cluster,
    /// The `--table` flag of each table that has been created.
    tables: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("exit {code}: {message}")]
struct Exit {
    code: i32,
    message: String,
}

impl Tidewater {
    fn command(&self, sql: &str, flags: &[&str]) -> Outcome {
        let tables = Vec::from_iter(self.tables.iter().map(String::as_str));
        self.cluster.run(&[&["run", sql], flags, &tables].concat())
    }

    #[track_caller]
    fn check_as_job(&self, sql: &str, expected: &str) {
        let job = self.command(sql, &["--detach"]).succeeded().stdout;
        let found = self.cluster.run(&["job", "wait", job.trim(), "--format", "csv"]).succeeded().stdout;
        let [mut found, mut expected] = [&found, expected].map(|rows| Vec::from_iter(rows.lines()));
        if !sql.rsplit(')').next().unwrap().contains("ORDER BY") {
            found.sort_unstable();
            expected.sort_unstable();
        }
        assert_eq!(found, expected, "a job gives other rows for {sql}");
    }
}

/// Only a single statement can be detached.
fn is_one_query(sql: &str) -> bool {
    !sql.contains(';') && ["SELECT", "WITH", "FROM", "VALUES", "("].iter().any(|start| sql.starts_with(start))
}

impl DB for Tidewater {
    type Error = Exit;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Exit> {
        if let Some((name, rows)) = sql.strip_prefix("CREATE FILE ").and_then(|rest| rest.split_once(" AS")) {
            let path = self.cluster.path(&format!("{name}.parquet"));
            common::duckdb(&format!("COPY ({rows}) TO '{path}'"));
            self.tables.push(format!("--table={name}={path}"));
            return Ok(DBOutput::StatementComplete(0));
        }
        let outcome = self.command(sql, &["--format", "csv"]);
        if outcome.code != Some(0) {
            return Err(Exit {
                code: outcome.code.unwrap_or(-1),
                message: outcome.stderr.replace('\n', " "),
            });
        }
        if outcome.stdout.is_empty() {
            return Ok(DBOutput::StatementComplete(0));
        }
        if is_one_query(sql) && !outcome.stderr.contains("Job ") {
            self.check_as_job(sql, &outcome.stdout);
        }
        // No value in these files has a comma or a line break.
        let cell = |text: &str| if text.is_empty() { "NULL".into() } else { text.to_owned() };
        let rows = outcome.stdout.lines().skip(1).map(|line| line.split(',').map(cell).collect());
        Ok(DBOutput::Rows { types: Vec::new(), rows: rows.collect() })
    }
}

fn check(script: &str) {
    let mut runner =
        Runner::new(|| async { Ok(Tidewater { cluster: Cluster::start(3), tables: Vec::new() }) });
    if let Err(error) = runner.run_file(format!("{}/tests/slt/{script}", env!("CARGO_MANIFEST_DIR"))) {
        panic!("{}", error.display(false));
    }
}

/// Makes a test of each file.
macro_rules! files {
    ($($name:ident,)*) => {$(
        #[test]
        fn $name() {
            check(concat!(stringify!($name), ".slt"));
        }
    )*};
}

files! {
    aggregates,
    casts,
    changes,
    clauses,
    conversions,
    dates,
    errors,
    frames,
    grouping_sets,
    guards,
    join_guards,
    literals,
    meanings,
    nested_queries,
    numbers,
    patterns,
    refusals,
    scopes,
    storing,
    subqueries,
    syntax,
    tables,
    time_zones,
    windows,
}
