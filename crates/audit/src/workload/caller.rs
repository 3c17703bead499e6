//! Running the `tidewater` command, and recording each run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;

use super::content;
use crate::history::{Ask, Call, Event, Exit, Job, Millis, Recorder, Run, Stamp, State, Worker, now};
use crate::within;

/// How long a client looks for a leader.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// No call may last longer. A job's own stated bound is far more, but these jobs are small.
pub const CALL_BOUND: Duration = Duration::from_secs(150);

/// How to reach a cluster.
#[derive(Clone, Debug)]
pub struct Target {
    /// The `tidewater` program, after any that it is to be run through.
    pub command: Vec<String>,
    pub addresses: Vec<String>,
}

pub struct Caller {
    target: Target,
    scratch: PathBuf,
    pub history: Recorder,
    /// Numbers both requests and calls.
    next: AtomicU32,
    /// When each call that has not ended began.
    open: Mutex<BTreeMap<u32, Millis>>,
    /// When the latest job to have been followed to its end was sent.
    latest_job: Mutex<Millis>,
}

impl Caller {
    pub fn new(target: Target, scratch: &Path, history: &Path) -> io::Result<Self> {
        fs::create_dir_all(scratch)?;
        let (scratch, history) = (scratch.canonicalize()?, Recorder::open(history)?);
        let (open, latest_job) = (Mutex::default(), Mutex::default());
        Ok(Self { target, scratch, history, next: AtomicU32::new(1), open, latest_job })
    }

    pub fn new_stamp(&self) -> Stamp {
        Stamp { request: self.next.fetch_add(1, Ordering::Relaxed), sending: 1 }
    }

    pub fn folder(&self) -> io::Result<TempDir> {
        tempfile::tempdir_in(&self.scratch)
    }

    /// Whether every call begun before `then` has ended, and a job sent since has too.
    pub fn has_moved_on_from(&self, then: Millis) -> bool {
        *self.latest_job.lock() > then && self.open.lock().values().all(|&began| began > then)
    }

    /// Empty without an answer.
    pub fn status(&self) -> io::Result<Vec<Worker>> {
        Ok(self.call(Ask::Status, &["cluster", "status", "--json"], None)?.workers)
    }

    /// The versions of tables that the cluster says have fewer than `copies`.
    pub fn short_of(&self, copies: usize) -> io::Result<BTreeSet<String>> {
        let tables: Vec<Value> = serde_json::from_str(&self.insist(&["table", "list", "--json"])?)?;
        let short = tables.iter().filter(|table| table["copies"].as_u64() < Some(copies as u64));
        Ok(short.map(|table| format!("{} at {}", table["name"], table["version"])).collect())
    }

    pub fn get(&self, table: &str) -> io::Result<Call> {
        self.call(Ask::Get { table: table.into() }, &["table", "get", table, "output"], None)
    }

    pub fn drop_table(&self, table: &str) -> io::Result<Call> {
        self.call(Ask::Drop { table: table.into() }, &["table", "drop", table], None)
    }

    pub fn put(&self, table: &str, kill_after: Option<Duration>) -> io::Result<Call> {
        let (stamp, folder) = (self.new_stamp(), self.folder()?);
        let expected = content::write_numbers(stamp, folder.path())?;
        let arguments = ["table", "put", table, &folder.path().to_string_lossy()];
        self.call(Ask::Put { table: table.into(), stamp, expected }, &arguments, kill_after)
    }

    pub fn run(&self, run: &Run, flags: &[String], kill_after: Option<Duration>) -> io::Result<Call> {
        let sql = content::stamped_rollup(run.stamp);
        let mut arguments = vec!["run", &sql];
        arguments.extend(run.save.as_deref().map_or(["--output", "output"], |table| ["--save", table]));
        arguments.extend(if run.detach { &["--detach"][..] } else { &["--report", "report"] });
        arguments.extend(flags.iter().map(String::as_str));
        self.call(Ask::Run(run.clone()), &arguments, kill_after)
    }

    pub fn call(&self, ask: Ask, arguments: &[&str], kill_after: Option<Duration>) -> io::Result<Call> {
        let (folder, number, began) = (self.folder()?, self.next.fetch_add(1, Ordering::Relaxed), now());
        self.open.lock().insert(number, began);
        let exit = self.execute(arguments, folder.path(), kill_after);
        let ended = now();
        self.open.lock().remove(&number);

        let text = |name| fs::read_to_string(folder.path().join(name)).unwrap_or_default();
        let (exit, message) = (exit?, text("stderr"));
        let mut answer: Value = serde_json::from_str(&text("stdout")).unwrap_or_default();
        let job = match &ask {
            Ask::Run(run) if run.detach => (exit == Exit::Code(0)).then(|| accepted(text("stdout").trim())),
            Ask::Run(_) => reported(&text("report"), &message),
            _ => job_in(&answer),
        };
        if matches!(ask, Ask::Run(_)) && job.as_ref().is_some_and(|job| job.state != Some(State::Open)) {
            let mut latest = self.latest_job.lock();
            *latest = began.max(*latest);
        }
        let workers = match answer.get_mut("workers").filter(|_| ask == Ask::Status) {
            Some(workers) => serde_json::from_value(workers.take())?,
            None => Vec::new(),
        };
        let content = content::read(&folder.path().join("output"));
        let call = Call { began, ended, ask, exit, message, job, content, workers };
        self.history.record(&Event::Call(Box::new(call.clone())))?;
        Ok(call)
    }

    /// For setting up and for an operator's commands. They are not recorded, and have to succeed.
    /// Gives what was printed.
    pub fn insist(&self, arguments: &[&str]) -> io::Result<String> {
        let folder = self.folder()?;
        match self.execute(arguments, folder.path(), None)? {
            Exit::Code(0) => fs::read_to_string(folder.path().join("stdout")),
            exit => {
                let message = fs::read_to_string(folder.path().join("stderr"))?;
                Err(io::Error::other(format!("{arguments:?} ended with {exit:?}: {message}")))
            }
        }
    }

    fn execute(&self, arguments: &[&str], folder: &Path, kill_after: Option<Duration>) -> io::Result<Exit> {
        let mut child = Command::new(&self.target.command[0])
            .args(&self.target.command[1..])
            .args(arguments)
            .args(["--cluster", &self.target.addresses.join(",")])
            .args(["--patience", &format!("{}s", PATIENCE.as_secs())])
            .current_dir(folder)
            .stdin(Stdio::null())
            .stdout(File::create(folder.join("stdout"))?)
            .stderr(File::create(folder.join("stderr"))?)
            .spawn()?;
        let ended = within(kill_after.unwrap_or(CALL_BOUND), || !matches!(child.try_wait(), Ok(None)));
        child.kill()?;
        Ok(match child.wait()?.code() {
            Some(code) => Exit::Code(code),
            None if ended => Exit::Crashed,
            None if kill_after.is_some() => Exit::Killed,
            None => Exit::Hung,
        })
    }
}

fn accepted(id: &str) -> Job {
    Job { id: id.into(), state: Some(State::Open), cause: None, copies: 0 }
}

/// `run` writes a report even of a job that the cluster never took. Its state is the client's own
/// then, and the error does not name the job.
fn reported(report: &str, message: &str) -> Option<Job> {
    let report: Value = serde_json::from_str(report).ok()?;
    let mut job = job_in(&report)?;
    let was_taken = match report["state"].as_str()? {
        "failed" => message.contains(&format!("job {} failed", job.id)),
        state => state != "queued",
    };
    job.state = job.state.filter(|_| was_taken);
    Some(job)
}

fn job_in(report: &Value) -> Option<Job> {
    Some(Job {
        id: report.get("id")?.as_str()?.into(),
        state: serde_json::from_value(report["state"].clone()).ok(),
        cause: report["error"]["kind"].as_str().map(String::from),
        copies: report["output"]["copies"].as_u64()?,
    })
}
