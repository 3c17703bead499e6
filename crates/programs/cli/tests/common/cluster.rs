//! A local cluster, and its workers as `cluster status` shows them.

use std::path::PathBuf;
use std::process::Command;
use std::thread;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_rpc::{Credentials, Dialer, PeerIdentity};

use super::{
    BINARY, Outcome, Running, Signal, command, eventually, is_alive, peak_kib, python_path, scratch, signal,
    watch_memory,
};

/// One entry of `cluster status --json`.
#[derive(Clone, Debug, serde::Deserialize)]
pub struct Worker {
    pub id: String,
    /// Releases before 0.3 give none.
    #[serde(default)]
    pub role: String,
    pub state: String,
    pub leader: bool,
    pub address: String,
    /// This is `None` when the process is not running.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    /// The peak of the worker and its executors, as the worker measures it.
    pub peak_rss_bytes: Option<u64>,
}

impl Worker {
    #[track_caller]
    pub fn signal(&self, sent: Signal) {
        signal(self.pid.expect("a running worker"), sent);
    }

    pub fn peak_kib(&self) -> u64 {
        peak_kib(self.pid.unwrap_or_else(|| panic!("{self:?} has died")))
    }

    /// Kills the process, and waits until it is gone.
    #[track_caller]
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        eventually("a worker to die", || self.pid.filter(|&pid| !is_alive(pid)));
    }
}

/// A local cluster in a scratch folder. It is stopped, and the folder removed, when this is dropped.
pub struct Cluster {
    root: TempDir,
    /// The environment of the cluster's workers and clients.
    environment: Vec<(&'static str, String)>,
    are_crashes_allowed: bool,
}

impl Cluster {
    #[track_caller]
    pub fn start(workers: usize) -> Self {
        Self::with_memory(workers, "64MiB")
    }

    #[track_caller]
    pub fn with_memory(workers: usize, memory: &str) -> Self {
        Self::with_environment(workers, memory, Vec::new())
    }

    #[track_caller]
    pub fn with_environment(workers: usize, memory: &str, environment: Vec<(&'static str, String)>) -> Self {
        Self::with_options(&["--workers", &workers.to_string(), "--memory", memory], environment)
    }

    /// The options are those of `cluster up`.
    #[track_caller]
    pub fn with_options(options: &[&str], environment: Vec<(&'static str, String)>) -> Self {
        let cluster = Self { root: scratch(), environment, are_crashes_allowed: false };
        cluster.run(&[&["cluster", "up"], options].concat()).succeeded();
        cluster.watch_memory();
        cluster
    }

    /// Restarts the workers that are not running.
    #[track_caller]
    pub fn up(&self) {
        self.run(&["cluster", "up"]).succeeded();
        self.watch_memory();
    }

    #[track_caller]
    fn watch_memory(&self) {
        self.workers().iter().filter_map(|worker| worker.pid).for_each(watch_memory);
    }

    /// Returns a path for the test's own files, next to the cluster's folder.
    pub fn path(&self, name: &str) -> String {
        self.root.path().join(name).to_str().unwrap().into()
    }

    pub fn folder(&self) -> String {
        self.path("cluster")
    }

    /// Returns the value of `--credentials` for a client that names addresses, and for a worker that is started by hand.
    pub fn keys(&self) -> String {
        self.path("cluster/local-keys")
    }

    pub fn credentials(&self) -> Option<Credentials> {
        Some(Credentials::for_client(self.keys().as_ref()).unwrap())
    }

    pub fn dialer(&self) -> Dialer {
        Dialer::with_credentials(PeerIdentity::UNKNOWN, None, self.credentials())
    }

    /// Returns a command that runs the binary with these arguments and the cluster's key, but without `--cluster`.
    pub fn command_with_key(&self, arguments: &[&str]) -> Command {
        command(&[arguments, &["--credentials", &self.keys()]].concat())
    }

    /// Returns a command that runs the binary with these arguments and `--cluster`.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = command(&[arguments, &["--cluster", &self.folder()]].concat());
        command.envs(self.environment.clone());
        command
    }

    /// Runs `code` beside the cluster's folder. It can import `harness`, and the files in `tests/SUITE`.
    pub fn python(&self, suite: &str, code: &str) -> Command {
        let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");
        let mut python = Command::new(python_path());
        python.args(["-B", "-c", code]).current_dir(self.path("")).envs(self.environment.clone());
        python.env("PYTHONPATH", format!("{tests}/{suite}:{tests}/common"));
        python.env("BINARY", BINARY).env("TIDEWATER_CLUSTER", self.folder());
        python
    }

    pub fn spawn(&self, arguments: &[&str]) -> Running {
        Running::start(&mut self.command(arguments))
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> Outcome {
        self.spawn(arguments).wait()
    }

    /// Runs a command with `--json`, and parses its output.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.run(&[arguments, &["--json"]].concat()).json()
    }

    #[track_caller]
    pub fn workers(&self) -> Vec<Worker> {
        serde_json::from_value(self.run_json(&["cluster", "status"])["workers"].take()).unwrap()
    }

    #[track_caller]
    pub fn leader(&self) -> Worker {
        self.workers().into_iter().find(|worker| worker.leader).expect("a leader")
    }

    /// Without this, a test fails if any worker has crashed, even though that worker was restarted.
    pub fn allow_crashes(&mut self) {
        self.are_crashes_allowed = true;
    }

    /// Counts the crashes that the workers have logged.
    pub fn crashes(&self) -> usize {
        self.count_in_logs(tidewater_worker::CRASH_MESSAGE)
    }

    /// Counts how often the workers have logged a message.
    pub fn count_in_logs(&self, message: &str) -> usize {
        let logs = std::fs::read_dir(self.path("cluster/logs")).into_iter().flatten().flatten();
        let texts = logs.map(|log| std::fs::read_to_string(log.path()).unwrap_or_default());
        texts.map(|text| text.matches(message).count()).sum()
    }

    /// Prints the end of each worker's log.
    fn print_logs(&self) {
        for log in std::fs::read_dir(self.path("cluster/logs")).into_iter().flatten().flatten() {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            eprintln!(
                "---- {}\n{}",
                log.path().display(),
                lines[lines.len().saturating_sub(20)..].join("\n")
            );
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.command(&["cluster", "down"]).output();
        if thread::panicking() {
            self.print_logs();
        } else if !self.are_crashes_allowed && self.crashes() > 0 {
            self.print_logs();
            panic!("a worker crashed during a job");
        }
    }
}

/// Checks that no worker has died or exceeded 64 MiB with its executors, as measured from outside and by
/// itself.
#[track_caller]
pub fn check_workers(cluster: &Cluster) {
    const CAP_KIB: u64 = 64 << 10;
    for worker in cluster.workers() {
        let peak_kib = worker.peak_kib();
        assert!(peak_kib <= CAP_KIB, "{worker:?} reached {peak_kib} KiB");
        assert!(
            worker.peak_rss_bytes.unwrap_or(0) <= CAP_KIB << 10,
            "{worker:?} went over with its executors"
        );
    }
}
