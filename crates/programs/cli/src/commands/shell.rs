//! `tidewater shell`, which reads statements at a prompt.
//!
//! Each statement is a `tidewater run` of its own, on the same terminal. So it shows progress and takes Ctrl-C as that
//! command does, and an interrupted one leaves nothing running in the shell.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::process::{Command, Output, Stdio};

use rustyline::completion::Completer;
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Editor, Helper, Highlighter, Hinter, Validator};
use tidewater_client::{ScalarFunction, TemporarySchema, is_complete_script, statements_of};
use tidewater_types::Failure;

use super::ClusterLocation;
use crate::args::{ShellArgs, settings};
use crate::error::Result;
use crate::interrupt::Interrupts;
use crate::local::TemporaryCluster;

const HISTORY_FILE: &str = ".tidewater_history";
const KEYWORDS: &str = "ALTER ANALYZE BETWEEN CASE CAST CREATE CUBE DELETE DESCRIBE DISTINCT DROP EXISTS EXPLAIN FROM GROUP \
    HAVING INSERT INTERVAL JOIN LIMIT LOCATION MERGE OPTIMIZE ORDER OVER PARTITION QUALIFY ROLLUP SCHEMA SELECT SHOW TABLE \
    TEMPORARY UNION UPDATE USING VALUES VIEW WHERE WITH";
const NAMES_QUERY: &str = "SELECT table_schema, table_name, column_name FROM information_schema.columns";

pub async fn shell(args: ShellArgs) -> Result<()> {
    let _interrupts = Interrupts::listen()?;
    let mut flags = settings::words()?.split_off(1);
    flags.remove(flags.iter().position(|word| word == "shell").expect("it is the command"));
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
    temporary.keep_alive(&client);
    flags.push(format!("--session={}", temporary.id).into());
    let outcome = tokio::task::block_in_place(|| read_statements(Session { flags, words: OnceCell::new() }));
    temporary.close().await;
    outcome
}

fn read_statements(session: Session) -> Result<()> {
    let is_interactive = io::stdin().is_terminal();
    let history = std::env::home_dir().filter(|_| is_interactive).map(|home| home.join(HISTORY_FILE));
    let config = Config::builder().completion_type(CompletionType::List).build();
    let mut editor = Editor::<_, FileHistory>::with_config(config).map_err(io::Error::other)?;
    editor.set_helper(Some(session));
    history.iter().for_each(|path| _ = editor.load_history(path));
    let (mut script, mut setting) = (String::new(), String::new());
    loop {
        match editor.readline(if script.is_empty() { "tidewater> " } else { "        -> " }) {
            Ok(line) if script.is_empty() && matches!(line.trim_matches([' ', ';']), "exit" | "quit") => {
                break;
            }
            Ok(line) => script.extend([&line, "\n"]),
            Err(ReadlineError::Interrupted) => script.clear(),
            Err(ReadlineError::Eof) if is_interactive || script.is_empty() => break,
            Err(ReadlineError::Eof) if !script.ends_with(';') => script.push(';'),
            Err(ReadlineError::Eof) => {
                return Err(Failure::invalid("the input ends inside a quote or a comment").into());
            }
            Err(error) => return Err(io::Error::other(error).into()),
        }
        if !is_complete_script(&script) {
            continue;
        }
        let script = std::mem::take(&mut script);
        _ = editor.add_history_entry(script.trim());
        history.iter().for_each(|path| _ = editor.append_history(path));
        let session = editor.helper_mut().expect("it was set");
        session.words.take();
        for statement in statements_of(&script)? {
            if !session.run(&format!("{setting}{statement}"), None)?.status.success() {
                if is_interactive {
                    break;
                }
                return Err(Failure::data("a statement failed, so the rest of the input was not run").into());
            }
            if statement.get(..3).is_some_and(|word| word.eq_ignore_ascii_case("SET")) {
                setting = format!("{statement}\n;");
            }
        }
    }
    Ok(())
}

#[derive(Helper, Highlighter, Hinter, Validator)]
struct Session {
    flags: Vec<OsString>,
    /// The words to complete, once they have been needed since the last statement.
    words: OnceCell<BTreeSet<String>>,
}

impl Session {
    /// With a `format`, the rows are returned and not shown.
    fn run(&self, sql: &str, format: Option<&str>) -> io::Result<Output> {
        let mut command = Command::new("/proc/self/exe");
        command.args(["run", "--file=-"]).args(&self.flags).stdin(Stdio::piped());
        if let Some(format) = format {
            command.args(["--format", format]).stdout(Stdio::piped()).stderr(Stdio::null());
        }
        let mut child = command.spawn()?;
        // A child that refuses its flags reads nothing, and says why.
        _ = child.stdin.take().expect("it is piped").write_all(sql.as_bytes());
        child.wait_with_output()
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
