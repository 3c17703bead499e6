//! A cluster of `tidewater node` processes with chosen failure domains, started as an operator would.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use tidewater_audit::launcher;

use super::{BINARY, Outcome, Running, Signal, eventually, own_network, scratch, signal, tidewater};

/// Delays the writes of the thread named `log`, other than those of the watermark at offset 0.
const SLOW_LOG: &str = r#"
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t offset) {
    char thread[16];
    prctl(PR_GET_NAME, thread);
    if (offset > 0 && strcmp(thread, "log") == 0) usleep(500000);
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"#;

pub struct Machines {
    /// This field comes first, so that the processes are killed before their folders are removed.
    processes: Vec<Option<Running>>,
    pub addresses: Vec<String>,
    labels: Vec<String>,
    binaries: Vec<String>,
    memory_cap: &'static str,
    root: TempDir,
    /// Holds each machine's runtime folder, in tmpfs.
    memory: TempDir,
}

impl Machines {
    /// Starts one worker for each failure domain listed, and waits until all are up.
    pub fn start(labels: &[&str]) -> Self {
        Self::with_memory(labels, "64MiB")
    }

    pub fn with_memory(labels: &[&str], memory_cap: &'static str) -> Self {
        let mut machines = Self::stopped(labels, memory_cap);
        (0..labels.len()).for_each(|worker| machines.restart(worker));
        machines.run(&["cluster", "init"]).succeeded();
        machines
    }

    pub fn stopped(labels: &[&str], memory_cap: &'static str) -> Self {
        let network = own_network();
        Self {
            processes: labels.iter().map(|_| None).collect(),
            addresses: (1..=labels.len()).map(|host| format!("{network}{host}:7440")).collect(),
            labels: labels.iter().map(|label| label.to_string()).collect(),
            binaries: vec![BINARY.into(); labels.len()],
            memory_cap,
            root: scratch(),
            memory: tempfile::tempdir_in(tidewater_data_folder::DEFAULT_RUNTIME_DIR).unwrap(),
        }
    }

    pub fn path(&self, name: &str) -> String {
        self.root.path().join(name).to_str().unwrap().into()
    }

    pub fn data(&self, worker: usize) -> PathBuf {
        self.path(&format!("data-{worker}")).into()
    }

    pub fn runtime_dir(&self, worker: usize) -> PathBuf {
        let folder = self.memory.path().join(worker.to_string());
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    /// Starts a worker's process with these peers. The caller owns the process.
    pub fn spawn(&self, worker: usize, peers: &[String]) -> Running {
        Running::start(&mut self.node(worker, peers))
    }

    pub fn node(&self, worker: usize, peers: &[String]) -> Command {
        let binary = [&self.binaries[worker]];
        let mut node = launcher::node(&binary, self.data(worker), &self.addresses[worker], self.memory_cap);
        node.args(["--open", "--cores", "1", "--failure-domain", &self.labels[worker]]);
        node.args(["--health", &self.health_address(worker)]);
        node.arg("--runtime-dir").arg(self.runtime_dir(worker));
        node.args(peers.iter().flat_map(|peer| ["--peers", peer]));
        node
    }

    /// Chooses the program that a worker runs from its next start.
    pub fn install(&mut self, worker: usize, binary: &str) {
        self.binaries[worker] = binary.into();
    }

    pub fn restart(&mut self, worker: usize) {
        self.kill(worker);
        self.processes[worker] = Some(self.spawn(worker, &self.addresses));
    }

    pub fn restart_trusting_disk(&mut self, worker: usize) {
        self.kill(worker);
        self.processes[worker] = Some(Running::start(self.node(worker, &self.addresses).arg("--trust-disk")));
    }

    /// Restarts a worker so that each write of its log is delayed by half a second, while everything else
    /// runs at full speed.
    pub fn restart_with_slow_log(&mut self, worker: usize) {
        fs::write(self.path("slow.c"), SLOW_LOG).unwrap();
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-o", "slow.so", "slow.c"]).current_dir(&self.root);
        assert!(compile.status().unwrap().success());
        self.kill(worker);
        let mut node = self.node(worker, &self.addresses);
        self.processes[worker] = Some(Running::start(node.env("LD_PRELOAD", self.path("slow.so"))));
    }

    /// Starts a worker on an empty disk of this size, which only it sees.
    pub fn start_on_small_disk(&mut self, worker: usize, size: &str) {
        fs::create_dir(self.data(worker)).unwrap();
        let script =
            format!("mount -t tmpfs -o size={size} none {} && exec \"$@\"", self.data(worker).display());
        let node = self.node(worker, &self.addresses);
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", &script, "sh"]).arg(node.get_program()).args(node.get_args());
        self.processes[worker] = Some(Running::start(&mut command));
    }

    pub fn pid(&self, worker: usize) -> u32 {
        self.processes[worker].as_ref().expect("a running worker").pid()
    }

    pub fn signal(&self, worker: usize, sent: Signal) {
        signal(self.pid(worker), sent);
    }

    /// Asks the worker to stop, and returns what it logged.
    pub fn stop(&mut self, worker: usize) -> Outcome {
        self.signal(worker, Signal::TERM);
        self.processes[worker].take().expect("a running worker").wait()
    }

    pub fn kill(&mut self, worker: usize) {
        self.processes[worker] = None;
    }

    fn health_address(&self, worker: usize) -> String {
        self.addresses[worker].replace(":7440", ":7443")
    }

    /// Waits until the worker itself says that it has caught up and votes.
    pub fn await_ready(&self, worker: usize) {
        eventually("a worker to be ready", || {
            let mut stream = TcpStream::connect(self.health_address(worker)).ok()?;
            stream.write_all(b"GET /readyz HTTP/1.1\r\n\r\n").ok()?;
            io::read_to_string(stream).ok()?.starts_with("HTTP/1.1 200").then_some(())
        });
    }

    pub fn await_all_up(&self) {
        eventually("every worker to be up", || {
            let outcome = self.run(&["cluster", "status", "--json", "--leader-timeout", "2s"]);
            let status = (outcome.code == Some(0)).then(|| outcome.json())?;
            let workers = status["workers"].as_array().unwrap();
            let are_up = workers.iter().all(|worker| worker["state"] == "up");
            (are_up && workers.len() == self.addresses.len()).then_some(())
        });
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> Outcome {
        tidewater(&[arguments, &["--cluster", &self.addresses.join(",")]].concat())
    }

    /// Writes a CSV file with the column `n`, from 1 to `rows`, and returns its path.
    pub fn numbers(&self, rows: u64) -> String {
        let path = self.path(&format!("{rows}.csv"));
        let lines: String = (1..=rows).map(|n| format!("{n}\n")).collect();
        fs::write(&path, format!("n\n{lines}")).unwrap();
        path
    }

    #[track_caller]
    pub fn put(&self, table: &str, rows: u64) -> Outcome {
        self.run(&["table", "put", table, &self.numbers(rows)]).succeeded()
    }

    #[track_caller]
    pub fn check_rows(&self, table: &str, rows: u64) {
        let outcome = self.run(&["run", &format!("SELECT sum(n) AS n FROM {table}"), "--format", "csv"]);
        assert_eq!(outcome.succeeded().stdout, format!("n\n{}\n", rows * (rows + 1) / 2));
    }
}
