//! What the tests of real processes share: the binary, local clusters and Python.

// Each test binary compiles this module, and uses a different part of it.
#![allow(dead_code)]

mod gateway;

use std::ffi::OsStr;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

#[allow(unused_imports)]
pub use gateway::{Gateway, TOKEN};
use rustix::process::Pid;
pub use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

/// Far longer than anything takes, even on a loaded machine. Past it, something has hung.
pub const HANG: Duration = Duration::from_secs(180);

/// A folder on the same disk as the build, because /tmp may be memory.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Waits until `found` gives a value.
#[track_caller]
pub fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = found() {
            return value;
        }
        assert!(started.elapsed() < HANG, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Runs a script where `duckdb` and `pyarrow` can be imported, and gives what it printed.
#[track_caller]
pub fn python(script: &str, arguments: &[&str]) -> String {
    Running::start(Command::new(python_path()).arg("-c").arg(script).args(arguments))
        .wait()
        .succeeded()
        .stdout
}

pub fn python_path() -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/venv/bin/python");
    assert!(path.exists(), "the tests need DuckDB and pyarrow: run `cargo xtask setup`");
    path
}

/// Runs statements in DuckDB, and gives the rows of the last as lines of comma-separated values.
#[track_caller]
pub fn duckdb(sql: &str) -> Vec<String> {
    let script = "import duckdb, sys\n\
        duckdb.execute('SET enable_progress_bar = false')\n\
        for row in duckdb.execute(sys.argv[1]).fetchall(): print(*row, sep=',')";
    python(script, &[sql]).lines().map(String::from).collect()
}

/// The binary, with these arguments.
pub fn command(arguments: &[impl AsRef<OsStr>]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.args(arguments).env_remove("TIDEWATER_CLUSTER");
    command
}

/// Runs the binary to its end.
#[track_caller]
pub fn tidewater(arguments: &[&str]) -> Outcome {
    Running::start(&mut command(arguments)).wait()
}

pub fn signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Whether any thread of the process is left. The first shows as a zombie while the others still hold its files.
pub fn is_alive(pid: u32) -> bool {
    let has_ended = |status: &str| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    std::fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| !has_ended(&status))
}

/// A process whose output is being collected. It is killed if this is dropped.
pub struct Running {
    child: Child,
    line: String,
    outputs: Vec<JoinHandle<String>>,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        fn collect(mut pipe: impl Read + Send + 'static) -> JoinHandle<String> {
            thread::spawn(move || {
                let mut bytes = Vec::new();
                pipe.read_to_end(&mut bytes).unwrap();
                String::from_utf8_lossy(&bytes).into_owned()
            })
        }
        let mut child =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let outputs = vec![collect(child.stdout.take().unwrap()), collect(child.stderr.take().unwrap())];
        Self { child, line: format!("{command:?}"), outputs }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait(mut self) -> Outcome {
        let status = eventually(&self.line, || self.child.try_wait().unwrap());
        let mut next = || self.outputs.remove(0).join().unwrap();
        Outcome { code: status.code(), stdout: next(), stderr: next(), line: self.line.clone() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[derive(Clone, Debug)]
pub struct Outcome {
    /// None when a signal ended the process.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
    line: String,
}

impl Outcome {
    #[track_caller]
    pub fn succeeded(self) -> Self {
        self.ended_with(0, "")
    }

    /// Checks the exit code, and that standard error has these words.
    #[track_caller]
    pub fn ended_with(self, code: i32, words: &str) -> Self {
        let Self { line, stdout, stderr, .. } = &self;
        assert!(
            self.code == Some(code) && stderr.contains(words),
            "{line}\nwanted exit code {code} and '{words}', got {:?}\n{stdout}\n{stderr}",
            self.code
        );
        self
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.succeeded().stdout).unwrap()
    }
}

/// One entry of `cluster status --json`.
#[derive(Clone, Debug, serde::Deserialize)]
pub struct Worker {
    pub id: String,
    pub state: String,
    pub leader: bool,
    pub address: String,
    /// None when its process is not running.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
}

impl Worker {
    #[track_caller]
    pub fn signal(&self, sent: Signal) {
        signal(self.pid.expect("a running worker"), sent);
    }

    /// The most memory that its process has had, as the kernel counts it.
    pub fn peak_kib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid.unwrap())).unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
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
    /// For its workers and its clients.
    environment: Vec<(&'static str, String)>,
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
        let cluster = Self { root: scratch(), environment };
        cluster.run(&[&["cluster", "up"], options].concat()).succeeded();
        cluster
    }

    /// Restarts the workers that are not running.
    #[track_caller]
    pub fn up(&self) {
        self.run(&["cluster", "up"]).succeeded();
    }

    /// A path for the test's own files, beside the cluster's folder.
    pub fn path(&self, name: &str) -> String {
        self.root.path().join(name).to_str().unwrap().into()
    }

    pub fn folder(&self) -> String {
        self.path("cluster")
    }

    /// The binary, with these arguments and `--cluster`.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = command(&[arguments, &["--cluster", &self.folder()]].concat());
        command.envs(self.environment.clone());
        command
    }

    pub fn spawn(&self, arguments: &[&str]) -> Running {
        Running::start(&mut self.command(arguments))
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> Outcome {
        self.spawn(arguments).wait()
    }

    /// Runs a command with `--json`, and gives its answer.
    #[track_caller]
    pub fn ask(&self, arguments: &[&str]) -> Value {
        self.run(&[arguments, &["--json"]].concat()).json()
    }

    #[track_caller]
    pub fn workers(&self) -> Vec<Worker> {
        serde_json::from_value(self.ask(&["cluster", "status"])["workers"].take()).unwrap()
    }

    #[track_caller]
    pub fn leader(&self) -> Worker {
        self.workers().into_iter().find(|worker| worker.leader).expect("a leader")
    }

    /// The end of each worker's log.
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
        }
    }
}

/// No worker has died, and none has ever been over 64 MiB as the kernel counts it.
#[track_caller]
pub fn check_workers(cluster: &Cluster) {
    const CAP_KIB: u64 = 64 << 10;
    for worker in cluster.workers() {
        let pid = worker.pid.unwrap_or_else(|| panic!("{worker:?} has died"));
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_kib: u64 = peak.trim().trim_end_matches(" kB").parse().unwrap();
        assert!(peak_kib <= CAP_KIB, "{worker:?} reached {peak_kib} KiB");
    }
}
