//! Helpers for tests with real processes: the binary, local clusters and Python.

// Each test binary compiles this module, and uses a different part of it.
#![allow(dead_code, unused_imports)]

mod cluster;
mod gateway;
mod machines;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::Read;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

pub use cluster::{Cluster, Worker, check_workers};
pub use gateway::{Gateway, TOKEN, write_token};
pub use machines::Machines;
use parking_lot::Mutex;
use rustix::process::Pid;
pub use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tidewater_audit::launcher;
use tidewater_audit::process_tree::MemoryWatch;
pub use tidewater_audit::process_tree::{descendants, is_alive};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
/// This is far longer than anything takes, even on a loaded machine, so exceeding it means a hang.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(180);
/// The flags of a small query's two routes. With a deadline its job is in the log, and its result has replicas.
pub const ROUTES: [&[&str]; 2] = [&[], &["--deadline", "1h"]];

/// Creates a folder on the same disk as the build, because /tmp may be in memory.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// Returns a prefix of loopback addresses that no other test uses, such as "127.3.77.".
pub fn own_network() -> String {
    eventually("a free network", || {
        let network = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
        // The socket stays bound until this process ends, which keeps every other test from the same choice.
        std::mem::forget(UdpSocket::bind(format!("{network}254:7439")).ok()?);
        Some(network)
    })
}

pub fn read_json(path: &str) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Waits until `found` returns a value.
#[track_caller]
pub fn eventually<T>(what: &str, found: impl FnMut() -> Option<T>) -> T {
    within(HANG_TIMEOUT, what, found)
}

#[track_caller]
fn within<T>(limit: Duration, what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = found() {
            return value;
        }
        assert!(started.elapsed() < limit, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Runs a script that can import `duckdb` and `pyarrow`, and returns its output.
#[track_caller]
pub fn python(script: &str, arguments: &[&str]) -> String {
    // Without `__file__`, DuckDB takes the script for an interactive session, and prints a progress bar when it is slow.
    let script = format!("__file__ = 'script'\n{script}");
    Running::start(Command::new(python_path()).arg("-c").arg(script).args(arguments))
        .wait()
        .succeeded()
        .stdout
}

pub fn python_path() -> PathBuf {
    let path = in_repository("target/venv/bin/python");
    assert!(path.exists(), "the tests need DuckDB and pyarrow: run `cargo xtask setup`");
    path
}

/// Runs statements in DuckDB, and returns the rows of the last as lines of comma-separated values.
#[track_caller]
pub fn duckdb(sql: &str) -> Vec<String> {
    let script = "import duckdb, sys\n\
        for row in duckdb.execute(sys.argv[1]).fetchall(): print(*row, sep=',')";
    python(script, &[sql]).lines().map(String::from).collect()
}

/// Returns a command that runs the binary with these arguments.
pub fn command(arguments: &[impl AsRef<OsStr>]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("TIDEWATER_CLUSTER");
    command
}

/// Returns the command of a worker with a cap of 64 MiB.
pub fn node(data: impl AsRef<Path>, listen: &str) -> Command {
    launcher::node(&[BINARY], data, listen, "64MiB")
}

/// Runs the binary until it exits.
#[track_caller]
pub fn tidewater(arguments: &[&str]) -> Outcome {
    Running::start(&mut command(arguments)).wait()
}

pub fn signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

static MEMORY_WATCHES: Mutex<BTreeMap<u32, MemoryWatch>> = Mutex::new(BTreeMap::new());

/// Samples the memory of a process and its descendants from now on, unless that is being done already.
pub fn watch_memory(pid: u32) {
    let mut watches = MEMORY_WATCHES.lock();
    watches.retain(|_, watch| !watch.has_ended());
    watches.entry(pid).or_insert_with(|| MemoryWatch::start(pid));
}

/// Returns the peak memory of a living process: alone since it started, or with its descendants since
/// [`watch_memory`].
pub fn peak_kib(pid: u32) -> u64 {
    watch_memory(pid);
    let peak_bytes = MEMORY_WATCHES.lock().get(&pid).map(MemoryWatch::peak_bytes);
    peak_bytes.filter(|_| is_alive(pid)).expect("a living process") >> 10
}

pub fn peak_mib(pid: u32) -> f64 {
    peak_kib(pid) as f64 / 1024.0
}

/// A process whose output is being collected. It is killed if this is dropped.
pub struct Running {
    child: Child,
    line: String,
    /// The standard output and the standard error so far, and the threads that read them.
    outputs: [Arc<Mutex<Vec<u8>>>; 2],
    readers: Vec<JoinHandle<()>>,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        fn collect(mut pipe: impl Read + Send + 'static, bytes: Arc<Mutex<Vec<u8>>>) -> JoinHandle<()> {
            thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let count @ 1.. = pipe.read(&mut buffer).unwrap() {
                    bytes.lock().extend(&buffer[..count]);
                }
            })
        }
        let mut child =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let outputs: [Arc<Mutex<_>>; 2] = Default::default();
        let readers = vec![
            collect(child.stdout.take().unwrap(), outputs[0].clone()),
            collect(child.stderr.take().unwrap(), outputs[1].clone()),
        ];
        Self { child, line: format!("{command:?}"), outputs, readers }
    }

    /// Whether its standard error has these words so far.
    pub fn has_said(&self, words: &str) -> bool {
        String::from_utf8_lossy(&self.outputs[1].lock()).contains(words)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait(self) -> Outcome {
        self.wait_within(HANG_TIMEOUT)
    }

    /// Waits for a script that compares hundreds of commands with another engine, and limits each to [`HANG_TIMEOUT`].
    #[track_caller]
    pub fn wait_for_comparisons(self) -> Outcome {
        self.wait_within(5 * HANG_TIMEOUT)
    }

    #[track_caller]
    fn wait_within(mut self, limit: Duration) -> Outcome {
        let status = within(limit, &self.line, || self.child.try_wait().unwrap());
        self.readers.drain(..).for_each(|reader| reader.join().unwrap());
        let [stdout, stderr] =
            self.outputs.each_ref().map(|it| String::from_utf8_lossy(&it.lock()).into_owned());
        Outcome { code: status.code(), stdout, stderr, line: self.line.clone() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{} had said:\n{}", self.line, String::from_utf8_lossy(&self.outputs[1].lock()));
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[derive(Clone, Debug)]
pub struct Outcome {
    /// This is `None` when a signal ended the process.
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

    /// Checks that the statement ran once. A small query whose job is lost runs again, and may then succeed.
    #[track_caller]
    pub fn ran_once(self) -> Self {
        assert!(!self.stderr.contains("starts again"), "{}\n{}", self.line, self.stderr);
        self
    }

    /// Checks the exit code, and that standard error contains `words`.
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

/// Returns the sorted names in a folder. A missing folder has none.
pub fn names_in(folder: impl AsRef<Path>) -> Vec<String> {
    let entries = std::fs::read_dir(folder).into_iter().flatten();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Sets a flag when it is dropped, so that a helper thread stops even if the test panics.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs a script of the tests, which takes the binary and a scratch folder before its own arguments.
pub fn check_cases(script: &str, arguments: &[&str]) {
    let scratch = scratch();
    let mut command = Command::new(python_path());
    command.arg("-B").arg(format!("{}/tests/{script}", env!("CARGO_MANIFEST_DIR")));
    command.env("PYTHONPATH", in_repository("tools/launcher"));
    let status = command.arg(BINARY).arg(scratch.path()).args(arguments).status().unwrap();
    assert!(status.success(), "some cases failed: see above");
}
