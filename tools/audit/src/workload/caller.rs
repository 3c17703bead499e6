//! Runs the `tidewater` command or a Flight SQL client, and records each call.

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

use super::services::{BUCKET, Bucket, Gateway, ServiceOptions};
use super::{content, queries};
use crate::history::{
    Exit, HistoryEvent, Interface, Millis, ObservedJob, ObservedState, Operation, RecordedCall, Recorder,
    RollupRequest, WorkerEntry, WriteId, now,
};
use crate::wait_until;

/// How long a client looks for a leader.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// No call may last longer. The documented bound on a job is far longer, but these jobs are small.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(150);

const NUMBERS_PER_FILE: i64 = 20_000;

/// How to reach a cluster.
#[derive(Clone, Debug)]
pub struct ClusterTarget {
    /// A prefix that runs a command on the clients' machine.
    pub command_prefix: Vec<String>,
    /// The address at which workers reach that machine.
    pub host: String,
    pub program: PathBuf,
    pub addresses: Vec<String>,
    pub services: ServiceOptions,
}

impl ClusterTarget {
    pub(super) fn command(&self, program: &Path) -> io::Result<Command> {
        let words: Vec<&Path> = self.command_prefix.iter().map(Path::new).chain([program]).collect();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).envs(self.services.environment(&self.host)?).stdin(Stdio::null());
        Ok(command)
    }

    pub fn found(&self) -> io::Result<()> {
        let init = ["cluster", "init", "--cluster", &self.addresses.join(",")];
        let output = self.command(&self.program)?.args(init).output()?;
        match output.status.success() {
            true => Ok(()),
            false => Err(io::Error::other(String::from_utf8_lossy(&output.stderr))),
        }
    }

    pub(super) fn place(&self) -> [String; 2] {
        [
            format!("--cluster={}", self.addresses.join(",")),
            format!("--leader-timeout={}s", LEADER_TIMEOUT.as_secs()),
        ]
    }
}

pub struct CallRecorder {
    target: ClusterTarget,
    scratch: PathBuf,
    gateway: Option<Gateway>,
    bucket: Option<Bucket>,
    pub history: Recorder,
    /// The size of each file of an upload, in rows.
    pub(super) numbers_per_file: i64,
    /// How long a call may run before it is killed. The checker reports one that exceeds [`CALL_TIMEOUT`]
    /// in any case.
    pub patience: Duration,
    /// The next number for a request or a call.
    next: AtomicU32,
    /// The start time of each call that has not ended.
    open: Mutex<BTreeMap<u32, Millis>>,
    /// The submission time of the latest job that was followed to its end.
    latest_job: Mutex<Millis>,
    /// The number of each submission of a rollup, by its request and its start time.
    submissions: Mutex<BTreeMap<(u32, Millis), u32>>,
}

impl CallRecorder {
    pub fn new(target: ClusterTarget, scratch: &Path, history: &Path) -> io::Result<Self> {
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
            numbers_per_file: NUMBERS_PER_FILE,
            patience: CALL_TIMEOUT,
            next: AtomicU32::new(1),
            open,
            latest_job,
            submissions: Mutex::default(),
        })
    }

    /// Returns the available interfaces other than the command line.
    pub fn interfaces(&self) -> Vec<Interface> {
        let gateway = self.gateway.iter().map(|_| Interface::Gateway);
        gateway.chain(self.bucket.iter().map(|_| Interface::S3)).collect()
    }

    pub fn new_write_id(&self) -> WriteId {
        WriteId { request: self.next.fetch_add(1, Ordering::Relaxed), submission: 1 }
    }

    pub fn folder(&self) -> io::Result<TempDir> {
        tempfile::tempdir_in(&self.scratch)
    }

    /// Returns whether every call that began before `then` has ended, and so has a job submitted since.
    pub fn has_progressed_since(&self, then: Millis) -> bool {
        *self.latest_job.lock() > then && self.open.lock().values().all(|&began| began > then)
    }

    /// Lists the workers. The list is empty if the cluster does not answer.
    pub fn status(&self) -> io::Result<Vec<WorkerEntry>> {
        Ok(self.call(Operation::Status, &["cluster", "status", "--json"], None)?.workers)
    }

    /// Returns the table versions that the cluster reports with fewer than `copies` replicas.
    pub fn under_replicated(&self, copies: usize) -> io::Result<BTreeSet<String>> {
        let tables: Vec<Value> = serde_json::from_str(&self.run_checked(&["table", "list", "--json"])?)?;
        let short = tables.iter().filter(|table| table["copies"].as_u64() < Some(copies as u64));
        Ok(short.map(|table| format!("{} at {}", table["name"], table["version"])).collect())
    }

    pub fn get(&self, table: &str) -> io::Result<RecordedCall> {
        self.call(Operation::Get { table: table.into() }, &["table", "get", table, "output"], None)
    }

    pub fn drop_table(&self, table: &str) -> io::Result<RecordedCall> {
        self.call(Operation::Drop { table: table.into() }, &["table", "drop", table], None)
    }

    pub fn put(&self, table: &str, kill_after: Option<Duration>) -> io::Result<RecordedCall> {
        let (write_id, folder) = (self.new_write_id(), self.folder()?);
        let expected = content::write_numbers(write_id, self.numbers_per_file, folder.path())?;
        let arguments = ["table", "put", table, &folder.path().to_string_lossy()];
        self.call(Operation::Put { table: table.into(), write_id, expected }, &arguments, kill_after)
    }

    /// Reads a table through the gateway.
    pub fn select(&self, table: &str, kill_after: Option<Duration>) -> io::Result<RecordedCall> {
        let sql = format!("SELECT * FROM {table}");
        self.call_by(Interface::Gateway, Operation::Get { table: table.into() }, &[&sql], kill_after)
    }

    pub fn run(
        &self,
        interface: Interface,
        run: &RollupRequest,
        flags: &[String],
        kill_after: Option<Duration>,
    ) -> io::Result<RecordedCall> {
        let sql = queries::tagged_rollup(run);
        // The previous submission has ended, and must not share a millisecond with this one.
        std::thread::sleep(Duration::from_millis(1));
        self.submissions.lock().insert((run.write_id.request, now()), run.write_id.submission);
        let output = match interface {
            Interface::Command => "output".into(),
            Interface::S3 => format!("s3://{BUCKET}/{}", run.write_id.request),
            Interface::Gateway => {
                return self.call_by(interface, Operation::Run(run.clone()), &[&sql], kill_after);
            }
        };
        let mut arguments = vec!["run", &sql];
        arguments.extend(run.save.as_deref().map_or(["--output", &output], |table| ["--save", table]));
        arguments.extend(if run.detach { &["--detach"][..] } else { &["--report", "report"] });
        if run.is_partitioned {
            arguments.extend(["--partition-by", queries::PARTITION_COLUMN]);
        }
        arguments.extend(flags.iter().map(String::as_str));
        self.call_by(interface, Operation::Run(run.clone()), &arguments, kill_after)
    }

    /// Returns the latest submission of a request that had begun by `time`, or 0, which no write has.
    fn submission_at(&self, request: u32, time: Millis) -> u32 {
        let submissions = self.submissions.lock();
        submissions.range((request, 0)..=(request, time)).next_back().map_or(0, |(_, &submission)| submission)
    }

    pub fn call(
        &self,
        operation: Operation,
        arguments: &[&str],
        kill_after: Option<Duration>,
    ) -> io::Result<RecordedCall> {
        self.call_by(Interface::Command, operation, arguments, kill_after)
    }

    fn call_by(
        &self,
        interface: Interface,
        operation: Operation,
        arguments: &[&str],
        kill_after: Option<Duration>,
    ) -> io::Result<RecordedCall> {
        let (folder, number, began) = (self.folder()?, self.next.fetch_add(1, Ordering::Relaxed), now());
        self.open.lock().insert(number, began);
        let bucket = self.bucket.as_ref().filter(|_| interface == Interface::S3);
        let export =
            bucket.zip(operation.request()).map(|(bucket, request)| bucket.folder.join(request.to_string()));
        // An export is so brief that a kill at a random time would seldom meet one.
        let should_kill = |after| match &export {
            Some(export) => export.exists(),
            None => Duration::from_millis(now().saturating_sub(began)) > after,
        };
        let exit = self.execute(interface, arguments, folder.path(), || kill_after.is_some_and(should_kill));
        let ended = now();
        self.open.lock().remove(&number);

        let text = |name| fs::read_to_string(folder.path().join(name)).unwrap_or_default();
        let (exit, message) = (exit?, text("stderr"));
        let mut answer: Value = serde_json::from_str(&text("stdout")).unwrap_or_default();
        let job = match &operation {
            Operation::Run(run) if run.detach => {
                (exit == Exit::Code(0)).then(|| accepted(text("stdout").trim()))
            }
            Operation::Hostile { .. } if arguments.contains(&"--detach") => {
                (exit == Exit::Code(0)).then(|| accepted(text("stdout").trim()))
            }
            Operation::Run(_) => reported(&text("report"), &message),
            _ => job_in(&answer),
        };
        if matches!(operation, Operation::Run(_))
            && job.as_ref().is_some_and(|job| job.state != Some(ObservedState::Open))
        {
            let mut latest = self.latest_job.lock();
            *latest = began.max(*latest);
        }
        let workers = match answer.get_mut("workers").filter(|_| operation == Operation::Status) {
            Some(workers) => serde_json::from_value(workers.take())?,
            None => Vec::new(),
        };
        let submission_at = |request, time| self.submission_at(request, time);
        let content = match &export {
            Some(export) => content::read_export(export, &submission_at),
            None => content::read(&folder.path().join("output"), &submission_at),
        };
        let call = RecordedCall { began, ended, interface, operation, exit, message, job, content, workers };
        self.history.record(&HistoryEvent::Call(Box::new(call.clone())))?;
        Ok(call)
    }

    /// Runs a command that must succeed, without recording it, and returns its output. It is for setup and
    /// for an operator's commands.
    pub fn run_checked(&self, arguments: &[&str]) -> io::Result<String> {
        let folder = self.folder()?;
        match self.execute(Interface::Command, arguments, folder.path(), || false)? {
            Exit::Code(0) => fs::read_to_string(folder.path().join("stdout")),
            exit => {
                let message = fs::read_to_string(folder.path().join("stderr"))?;
                Err(io::Error::other(format!("{arguments:?} ended with {exit:?}: {message}")))
            }
        }
    }

    fn execute(
        &self,
        interface: Interface,
        arguments: &[&str],
        folder: &Path,
        should_kill: impl Fn() -> bool,
    ) -> io::Result<Exit> {
        let gateway = self.gateway.as_ref().filter(|_| interface == Interface::Gateway);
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
        let is_timely = wait_until(self.patience, || {
            ended = !matches!(child.try_wait(), Ok(None));
            ended || should_kill()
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

fn accepted(id: &str) -> ObservedJob {
    ObservedJob { id: id.into(), state: Some(ObservedState::Open), cause: None, copies: 0 }
}

/// `run` writes a report even for a job that the cluster never accepted. The state then comes from the
/// client, and the error does not name the job.
fn reported(report: &str, message: &str) -> Option<ObservedJob> {
    let report: Value = serde_json::from_str(report).ok()?;
    let mut job = job_in(&report)?;
    let was_taken = match report["job_state"].as_str()? {
        "failed" => message.contains(&format!("job {} failed", job.id)),
        state => state != "queued",
    };
    job.state = job.state.filter(|_| was_taken);
    Some(job)
}

fn job_in(report: &Value) -> Option<ObservedJob> {
    Some(ObservedJob {
        id: report.get("id")?.as_str()?.into(),
        state: serde_json::from_value(report["job_state"].clone()).ok(),
        cause: report["error"]["kind"].as_str().filter(|_| report["job_state"] == "failed").map(String::from),
        copies: report["output"]["copies"].as_u64()?,
    })
}
