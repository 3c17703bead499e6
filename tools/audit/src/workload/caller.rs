//! Running the `tidewater` command or a Flight SQL client, and recording each run.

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
use super::services::{BUCKET, Bucket, Gateway, Services};
use crate::history::{Ask, Call, Door, Event, Exit, Job, Millis, Recorder, Run, Stamp, State, Worker, now};
use crate::within;

/// How long a client looks for a leader.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// No call may last longer. A job's own stated bound is far more, but these jobs are small.
pub const CALL_BOUND: Duration = Duration::from_secs(150);

/// How to reach a cluster.
#[derive(Clone, Debug)]
pub struct Target {
    /// What to put before a command to run it on the clients' machine.
    pub through: Vec<String>,
    /// How workers reach that machine.
    pub host: String,
    pub program: PathBuf,
    pub addresses: Vec<String>,
    pub services: Services,
}

impl Target {
    pub(super) fn command(&self, program: &Path) -> io::Result<Command> {
        let words: Vec<&Path> = self.through.iter().map(Path::new).chain([program]).collect();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).envs(self.services.environment(&self.host)?).stdin(Stdio::null());
        Ok(command)
    }

    pub(super) fn place(&self) -> [String; 2] {
        [format!("--cluster={}", self.addresses.join(",")), format!("--patience={}s", PATIENCE.as_secs())]
    }
}

pub struct Caller {
    target: Target,
    scratch: PathBuf,
    gateway: Option<Gateway>,
    bucket: Option<Bucket>,
    pub history: Recorder,
    /// Numbers both requests and calls.
    next: AtomicU32,
    /// When each call that has not ended began.
    open: Mutex<BTreeMap<u32, Millis>>,
    /// When the latest job to have been followed to its end was sent.
    latest_job: Mutex<Millis>,
    /// The number of each sending of a rollup, by its request and the time at which it began.
    sendings: Mutex<BTreeMap<(u32, Millis), u32>>,
}

impl Caller {
    pub fn new(target: Target, scratch: &Path, history: &Path) -> io::Result<Self> {
        fs::create_dir_all(scratch)?;
        let (scratch, history) = (scratch.canonicalize()?, Recorder::open(history)?);
        let (open, latest_job) = (Mutex::default(), Mutex::default());
        let (gateway, bucket) = (Gateway::start(&target, &scratch)?, Bucket::start(&target, &scratch)?);
        Ok(Self {
            target,
            scratch,
            gateway,
            bucket,
            history,
            next: AtomicU32::new(1),
            open,
            latest_job,
            sendings: Mutex::default(),
        })
    }

    /// Those besides the command line.
    pub fn doors(&self) -> Vec<Door> {
        let gateway = self.gateway.iter().map(|_| Door::Gateway);
        gateway.chain(self.bucket.iter().map(|_| Door::S3)).collect()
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

    /// Through the gateway.
    pub fn select(&self, table: &str, kill_after: Option<Duration>) -> io::Result<Call> {
        let sql = format!("SELECT * FROM {table}");
        self.call_by(Door::Gateway, Ask::Get { table: table.into() }, &[&sql], kill_after)
    }

    pub fn run(
        &self,
        door: Door,
        run: &Run,
        flags: &[String],
        kill_after: Option<Duration>,
    ) -> io::Result<Call> {
        let sql = content::stamped_rollup(run);
        // The earlier sending has ended, and must not share a millisecond with this one.
        std::thread::sleep(Duration::from_millis(1));
        self.sendings.lock().insert((run.stamp.request, now()), run.stamp.sending);
        let output = match door {
            Door::Command => "output".into(),
            Door::S3 => format!("s3://{BUCKET}/{}", run.stamp.request),
            Door::Gateway => return self.call_by(door, Ask::Run(run.clone()), &[&sql], kill_after),
        };
        let mut arguments = vec!["run", &sql];
        arguments.extend(run.save.as_deref().map_or(["--output", &output], |table| ["--save", table]));
        arguments.extend(if run.detach { &["--detach"][..] } else { &["--report", "report"] });
        arguments.extend(flags.iter().map(String::as_str));
        self.call_by(door, Ask::Run(run.clone()), &arguments, kill_after)
    }

    /// The latest sending of a request to have begun by `time`. With none it is 0, which no write has.
    fn sending_at(&self, request: u32, time: Millis) -> u32 {
        let sendings = self.sendings.lock();
        sendings.range((request, 0)..=(request, time)).next_back().map_or(0, |(_, &sending)| sending)
    }

    pub fn call(&self, ask: Ask, arguments: &[&str], kill_after: Option<Duration>) -> io::Result<Call> {
        self.call_by(Door::Command, ask, arguments, kill_after)
    }

    fn call_by(
        &self,
        door: Door,
        ask: Ask,
        arguments: &[&str],
        kill_after: Option<Duration>,
    ) -> io::Result<Call> {
        let (folder, number, began) = (self.folder()?, self.next.fetch_add(1, Ordering::Relaxed), now());
        self.open.lock().insert(number, began);
        let bucket = self.bucket.as_ref().filter(|_| door == Door::S3);
        let export =
            bucket.zip(ask.request()).map(|(bucket, request)| bucket.folder.join(request.to_string()));
        // An export is so brief that a kill at a random time would seldom meet one.
        let is_doomed = |after| match &export {
            Some(export) => export.exists(),
            None => Duration::from_millis(now().saturating_sub(began)) > after,
        };
        let exit = self.execute(door, arguments, folder.path(), || kill_after.is_some_and(is_doomed));
        let ended = now();
        self.open.lock().remove(&number);

        let text = |name| fs::read_to_string(folder.path().join(name)).unwrap_or_default();
        let (exit, message) = (exit?, text("stderr"));
        let mut answer: Value = serde_json::from_str(&text("stdout")).unwrap_or_default();
        let job = match &ask {
            Ask::Run(run) if run.detach => (exit == Exit::Code(0)).then(|| accepted(text("stdout").trim())),
            Ask::Hostile { .. } if arguments.contains(&"--detach") => {
                (exit == Exit::Code(0)).then(|| accepted(text("stdout").trim()))
            }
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
        let sending_at = |request, time| self.sending_at(request, time);
        let content = match &export {
            Some(export) => content::read_export(export, &sending_at),
            None => content::read(&folder.path().join("output"), &sending_at),
        };
        let call = Call { began, ended, door, ask, exit, message, job, content, workers };
        self.history.record(&Event::Call(Box::new(call.clone())))?;
        Ok(call)
    }

    /// For setting up and for an operator's commands. They are not recorded, and have to succeed.
    /// Gives what was printed.
    pub fn insist(&self, arguments: &[&str]) -> io::Result<String> {
        let folder = self.folder()?;
        match self.execute(Door::Command, arguments, folder.path(), || false)? {
            Exit::Code(0) => fs::read_to_string(folder.path().join("stdout")),
            exit => {
                let message = fs::read_to_string(folder.path().join("stderr"))?;
                Err(io::Error::other(format!("{arguments:?} ended with {exit:?}: {message}")))
            }
        }
    }

    fn execute(
        &self,
        door: Door,
        arguments: &[&str],
        folder: &Path,
        is_doomed: impl Fn() -> bool,
    ) -> io::Result<Exit> {
        let gateway = self.gateway.as_ref().filter(|_| door == Door::Gateway);
        let mut command = self.target.command(gateway.map_or(&self.target.program, |it| &it.python))?;
        match gateway {
            Some(gateway) => command.args(["-c", include_str!("flight.py"), &gateway.uri]).args(arguments),
            None => command.args(arguments).args(self.target.place()),
        };
        let mut child = command
            .current_dir(folder)
            .stdout(File::create(folder.join("stdout"))?)
            .stderr(File::create(folder.join("stderr"))?)
            .spawn()?;
        let mut ended = false;
        let is_timely = within(CALL_BOUND, || {
            ended = !matches!(child.try_wait(), Ok(None));
            ended || is_doomed()
        });
        child.kill()?;
        Ok(match child.wait()?.code() {
            Some(code) => Exit::Code(code),
            None if ended => Exit::Crashed,
            None if is_timely => Exit::Killed,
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
