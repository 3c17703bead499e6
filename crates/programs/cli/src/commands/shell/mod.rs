//! `tidewater shell`, which reads statements at a prompt.
//!
//! Each statement is a `tidewater run` of its own, on the same terminal. So it shows progress and takes Ctrl-C as that
//! command does, and an interrupted one leaves nothing running in the shell.

mod input;
mod keyboard;
mod tty;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustyline::completion::Completer;
use rustyline::{Helper, Highlighter, Hinter, Validator};
use signal_hook::consts::SIGINT;
use tidewater_client::{
    Client, Planner, PlannerLimits, ScalarFunction, SessionNames, SparkSession, StatementKind,
    TemporarySchema, creates_temporary, is_complete_script, is_complete_spark_script,
    is_in_transaction_after, on_planning_stack, spark_statements_of, statements_of,
};
use tidewater_types::{Failure, FailureKind};

use self::input::{Input, Line};
use self::keyboard::Keyboard;
use super::ClusterLocation;
use crate::args::{PlanningArgs, ShellArgs, settings};
use crate::error::{Error, Result};
use crate::interrupt::Interrupts;
use crate::local::TemporaryCluster;
use crate::terminal::note;

const KEYWORDS: &str = "ALTER ANALYZE BETWEEN CASE CAST CREATE CUBE DELETE DESCRIBE DISTINCT DROP EXISTS EXPLAIN FROM GROUP \
    HAVING INSERT INTERVAL JOIN LIMIT LOCATION MERGE OPTIMIZE ORDER OVER PARTITION QUALIFY ROLLUP SCHEMA SELECT SHOW TABLE \
    TEMPORARY UNION UPDATE USING VALUES VIEW WHERE WITH";
const NAMES_QUERY: &str = "SELECT table_schema, table_name, column_name FROM information_schema.columns";

pub async fn shell(args: ShellArgs) -> Result<()> {
    let interrupts = Interrupts::listen()?;
    let is_signalled = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGINT, is_signalled.clone())?;
    let mut flags = settings::words()?.split_off(1);
    flags.remove(flags.iter().position(|word| word == "shell").expect("it is the command"));
    let keyboard = io::stdin().is_terminal().then(Keyboard::open).transpose()?.map(Arc::new);
    let (cluster, _workers) = match args.cluster {
        Some(cluster) => (cluster, None),
        None => {
            let (folder, workers) = TemporaryCluster::for_session(args.size).await?;
            flags.push(format!("--cluster={folder}").into());
            (folder, Some(workers))
        }
    };
    let client = ClusterLocation::of(&cluster)?.connect(args.pin, &args.keys, args.leader_timeout)?;
    let temporary = TemporarySchema::new(None);
    let session = Session {
        flags,
        names: SessionNames::new(&args.catalogs, &args.tables),
        time_zone: None,
        spark: args.planning.spark_session()?,
        planner_limits: args.planning.limits(PlanningArgs::client_memory()),
        keyboard,
        is_signalled,
        words: OnceCell::new(),
    };
    let outcome = tokio::task::block_in_place(|| read_statements(interrupts, session, &temporary, &client));
    temporary.close().await;
    outcome
}

fn read_statements(
    interrupts: Interrupts,
    session: Session,
    temporary: &TemporarySchema,
    client: &Client,
) -> Result<()> {
    let is_interactive = session.keyboard.is_some();
    let mut input = Input::new(session, interrupts)?;
    let mut script = String::new();
    // Its statements would each commit, and may have been pasted before the refusal could be seen.
    let mut is_in_refused_transaction = false;
    loop {
        match input.read(if script.is_empty() { "tidewater> " } else { "        -> " })? {
            Line::Text(line) if script.is_empty() && is_exit_command(&line) => break,
            Line::Text(line) => script.extend([&line, "\n"]),
            Line::Interrupted if is_interactive => script.clear(),
            Line::Interrupted => return Err(cancelled()),
            Line::End if is_interactive || script.is_empty() => break,
            Line::End if !script.ends_with(';') => script.push(';'),
            Line::End => return Err(Failure::invalid("the input ends inside a quote or a comment").into()),
        }
        let is_spark = input.session().spark.is_some();
        if !(if is_spark { is_complete_spark_script } else { is_complete_script })(&script) {
            continue;
        }
        let script = std::mem::take(&mut script);
        input.remember(&script);
        let session = input.session();
        session.words.take();
        let mut has_failed = false;
        for statement in if is_spark { spark_statements_of(&script) } else { statements_of(&script)? } {
            let is_refused = is_in_refused_transaction;
            is_in_refused_transaction = is_in_transaction_after(
                if is_spark { first_words(statement) } else { statement },
                is_refused,
            )?;
            if is_refused && !std::mem::replace(&mut has_failed, true) {
                note(match is_in_refused_transaction {
                    true => {
                        "This was not run, because transactions are not supported. To go on, type ROLLBACK;"
                    }
                    false => "Nothing in that transaction was run, and nor is the rest of this input.",
                });
            }
            if has_failed {
                continue;
            }
            let outcome = match is_spark {
                true => session.execute_spark(statement, temporary, client),
                false => session.execute_own(statement, temporary, client),
            };
            match outcome {
                Ok(()) => {}
                Err(Error::Statement { .. }) if is_interactive => has_failed = true,
                Err(error) if is_interactive => {
                    error.report();
                    has_failed = true;
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

/// The start of a statement that every dialect reads alike.
fn first_words(statement: &str) -> &str {
    statement
        .split(|it: char| !it.is_ascii_alphabetic() && !it.is_ascii_whitespace())
        .next()
        .unwrap_or_default()
}

fn is_exit_command(line: &str) -> bool {
    matches!(line.trim_matches([' ', ';', '\r']), "exit" | "quit")
}

fn cancelled() -> Error {
    Failure::new(FailureKind::Cancelled, "cancelled by Ctrl-C, so the rest of the input was not run").into()
}

#[derive(Clone, Helper, Highlighter, Hinter, Validator)]
struct Session {
    flags: Vec<OsString>,
    names: SessionNames,
    /// What SET TIME ZONE has chosen, in the default dialect.
    time_zone: Option<String>,
    /// What the statements so far have set, in the Spark dialect.
    spark: Option<SparkSession>,
    planner_limits: PlannerLimits,
    keyboard: Option<Arc<Keyboard>>,
    /// No statement starts while this is set. The signal handler sets it, whereas [`Interrupts`] counts a moment later.
    is_signalled: Arc<AtomicBool>,
    /// The words to complete, once they have been needed since the last statement.
    words: OnceCell<BTreeSet<String>>,
}

impl Session {
    /// Creates the temporary schema before the first statement that needs it. Until then there is nothing to expire.
    fn share_temporary_schema(
        &mut self,
        statement: &str,
        schema: &TemporarySchema,
        client: &Client,
    ) -> Result<()> {
        if creates_temporary(statement) && !schema.is_open() {
            tokio::runtime::Handle::current().block_on(schema.open(client))?;
            self.flags.push(format!("--session={}", schema.id).into());
        }
        Ok(())
    }

    fn execute_own(&mut self, statement: &str, schema: &TemporarySchema, client: &Client) -> Result<()> {
        self.share_temporary_schema(statement, schema, client)?;
        let setting = self.time_zone.iter().map(|zone| format!("SET TIME ZONE '{zone}';"));
        self.execute(&String::from_iter(setting.chain([statement.into()])))?;
        // The statement has succeeded. Only one that names a temporary table can fail here, and that sets nothing.
        let kind = on_planning_stack(|| Ok(self.names.follow(statement).ok().map(|it| it.kind)))?;
        if let Some(StatementKind::SetTimeZone(zone)) = kind {
            self.time_zone = Some(zone);
        }
        Ok(())
    }

    /// The statement's process gets the session as variables. What the statement sets lasts only if it succeeds.
    fn execute_spark(&mut self, statement: &str, schema: &TemporarySchema, client: &Client) -> Result<()> {
        let mut after = self.spark.clone().expect("the dialect is Spark's");
        after.names = self.names.clone();
        let planner = Planner::new(self.planner_limits);
        let translating = planner.translate_script(statement.into(), after);
        let (steps, after) = tokio::runtime::Handle::current().block_on(translating)?;
        for step in steps {
            self.share_temporary_schema(&step.sql, schema, client)?;
        }
        self.execute(statement)?;
        self.names = after.names.clone();
        self.spark = Some(after);
        Ok(())
    }

    fn execute(&self, sql: &str) -> Result<()> {
        let status = self.run(sql, None)?.status;
        match status.code() {
            Some(0) => Ok(()),
            Some(code @ 1..=4) => Err(Error::Statement { code: code as u8 }),
            // `run` handles this signal from before it reads its statement.
            _ if status.signal() == Some(SIGINT) => Err(cancelled()),
            _ => Err(Error::Unknown(format!(
                "the statement's process ended with {status}, so its outcome is unknown"
            ))),
        }
    }

    /// With a `format`, the rows are returned and not shown.
    fn run(&self, sql: &str, format: Option<&str>) -> Result<Output> {
        let mut command = Command::new("/proc/self/exe");
        command.args(["run", "--file=-"]).args(&self.flags).stdin(Stdio::piped());
        command.arg(format!("--current-schema={}", serde_json::json!(self.names.current)));
        for (name, value) in self.spark.iter().flat_map(SparkSession::variables) {
            command.arg(format!("--var={name}={value}"));
        }
        if let Some(format) = format {
            command.args(["--format", format]).stdout(Stdio::piped()).stderr(Stdio::null());
        }
        let child = match &self.keyboard {
            Some(keyboard) => keyboard.start_statement(&mut command)?,
            None => command.spawn()?,
        };
        let output = self.send_statement(sql, child);
        self.keyboard.iter().for_each(|keyboard| keyboard.end_statement());
        output
    }

    fn send_statement(&self, sql: &str, mut child: Child) -> Result<Output> {
        // Any later Ctrl-C reaches the child too.
        if self.is_signalled.load(Ordering::SeqCst)
            || self.keyboard.as_deref().is_some_and(Keyboard::is_interrupted)
        {
            child.kill()?;
            child.wait()?;
            return Err(cancelled());
        }
        // A child that refuses its flags reads nothing, and says why.
        _ = child.stdin.take().expect("it is piped").write_all(sql.as_bytes());
        Ok(child.wait_with_output()?)
    }

    fn find_words(&self) -> BTreeSet<String> {
        let listed = self.run(NAMES_QUERY, Some("csv")).map(|output| output.stdout).unwrap_or_default();
        let listed = String::from_utf8_lossy(&listed);
        let names = listed.lines().skip(1).flat_map(|line| line.split(','));
        let functions =
            ScalarFunction::all().filter(|it| it.reference.is_some()).flat_map(|it| it.names).copied();
        names.chain(KEYWORDS.split_whitespace()).chain(functions).map(String::from).collect()
    }
}

impl Completer for Session {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        end: usize,
        _: &rustyline::Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let start = line[..end].trim_end_matches(|it: char| it.is_alphanumeric() || it == '_').len();
        let typed = line[start..end].to_lowercase();
        let words = self.words.get_or_init(|| self.find_words()).iter();
        Ok((
            start,
            words
                .filter(|word| !typed.is_empty() && word.to_lowercase().starts_with(&typed))
                .cloned()
                .collect(),
        ))
    }
}
