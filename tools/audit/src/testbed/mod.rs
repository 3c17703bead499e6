//! A testbed of machines that are emulated on this one, each with a `tidewater node`.
//!
//! With root, each machine has its own network namespace and file system. Without root, machines are plain
//! processes and folders, and [`Testbed::sandbox`] is `None`. They then cannot be partitioned, and their
//! disks cannot fill, hang or lose power.

mod cgroup;
mod disk;
mod files;
mod sandbox;

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Duration;

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process, kill_process_group};
use tempfile::TempDir;

pub use self::cgroup::Cgroup;
pub use self::disk::Disk;
pub use self::files::BitFlip;
pub use self::sandbox::Sandbox;
use self::sandbox::shell;
use crate::history::{Observation, Recorder};
use crate::process_tree::{self, MemoryWatch};
use crate::workload::{BUCKET, ClusterTarget, ServiceOptions};
use crate::{launcher, wait_until};

const PORT: u16 = 7440;
/// How long a worker's children may take to exit after SIGKILL.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
pub struct TestbedOptions {
    /// The `tidewater` program
    #[arg(long, default_value = "target/release/tidewater")]
    pub program: PathBuf,
    #[arg(long, default_value_t = 5)]
    pub workers: usize,
    /// Each worker's memory cap
    #[arg(long, default_value_t = 64)]
    pub memory_mib: u64,
    /// Put each worker in a cgroup whose limit is exactly its memory cap
    #[arg(long)]
    pub cgroups: bool,
    #[command(flatten)]
    pub services: ServiceOptions,
}

struct Machine {
    address: String,
    /// The mount point of the machine's disk.
    mount: PathBuf,
    /// The worker leads a process group, which includes its executors.
    process: Option<Child>,
    memory: Option<MemoryWatch>,
    cgroup: Option<Cgroup>,
    /// How much of the worker's log has been searched for crashes.
    searched_log_bytes: usize,
}

pub struct Testbed {
    /// The program that the workers run. Tests wrap it to inject bugs.
    pub program: PathBuf,
    /// The founders, followed by one spare machine.
    machines: Vec<Machine>,
    pub sandbox: Option<Sandbox>,
    cap_bytes: u64,
    /// Holds each machine's `--runtime-dir`, which outlives its worker but not a power loss.
    tmpfs: TempDir,
    /// The address at which workers reach the clients' machine.
    client_ip: String,
    services: ServiceOptions,
    history: Recorder,
}

impl Testbed {
    /// Creates the machines without starting workers. It fails if cgroups are asked for and the host allows none.
    pub fn new(layout: &TestbedOptions, folder: &Path, history: &Path) -> io::Result<Self> {
        let folder = folder.canonicalize()?;
        let mounts: Vec<_> = (0..=layout.workers).map(|machine| folder.join(machine.to_string())).collect();
        mounts.iter().try_for_each(fs::create_dir)?;
        // The clients run on the last host.
        let sandbox = Sandbox::new(mounts.len() + 1, &folder).and_then(|sandbox| {
            mounts.iter().try_for_each(|mount| Disk { sandbox: &sandbox, mount }.make()).map(|()| sandbox)
        });
        let sandbox = sandbox.inspect_err(|error| eprintln!("The machines have no sandbox: {error}")).ok();
        let (high, low) = (rand::random_range(1..255), rand::random::<u8>());
        let ip =
            |host| sandbox.as_ref().map_or(format!("127.{high}.{low}.{}", host + 1), |_| Sandbox::ip(host));
        let client_ip = ip(mounts.len());
        let cap_bytes = layout.memory_mib << 20;
        let machine = |(number, mount)| {
            let address = format!("{}:{PORT}", ip(number));
            let name = format!("tidewater-audit-{high}-{low}-{number}");
            let cgroup = layout.cgroups.then(|| Cgroup::new(&name, cap_bytes)).transpose()?;
            Ok(Machine { address, mount, process: None, memory: None, cgroup, searched_log_bytes: 0 })
        };
        let machines = mounts.into_iter().enumerate().map(machine).collect::<io::Result<_>>()?;
        Ok(Self {
            program: layout.program.canonicalize()?,
            machines,
            sandbox,
            cap_bytes,
            tmpfs: tempfile::tempdir_in("/dev/shm")?,
            client_ip,
            services: layout.services.clone(),
            history: Recorder::open(history)?,
        })
    }

    pub fn founders(&self) -> usize {
        self.machines.len() - 1
    }

    pub fn spare(&self) -> usize {
        self.founders()
    }

    pub fn client_host(&self) -> usize {
        self.machines.len()
    }

    pub fn address(&self, machine: usize) -> &str {
        &self.machines[machine].address
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&machine| self.machines[machine].process.is_some()).collect()
    }

    pub fn target(&self) -> ClusterTarget {
        ClusterTarget {
            command_prefix: self
                .sandbox
                .as_ref()
                .map_or(Vec::new(), |net| net.on_network_of(self.client_host())),
            host: self.client_ip.clone(),
            program: self.program.clone(),
            services: self.services.clone(),
            addresses: (0..self.founders()).map(|machine| self.address(machine).into()).collect(),
        }
    }

    pub fn disk(&self, machine: usize) -> io::Result<Disk<'_>> {
        Ok(Disk { sandbox: self.require_sandbox()?, mount: &self.machines[machine].mount })
    }

    pub fn require_sandbox(&self) -> io::Result<&Sandbox> {
        self.sandbox.as_ref().ok_or_else(|| io::Error::other("this fault needs namespaces and loop devices"))
    }

    /// Returns the path at which this process reaches the worker's data folder.
    fn data(&self, machine: usize) -> PathBuf {
        let data = self.machines[machine].mount.join("data");
        self.sandbox.as_ref().map_or(data.clone(), |sandbox| sandbox.outside(&data))
    }

    fn runtime_dir(&self, machine: usize) -> PathBuf {
        self.tmpfs.path().join(machine.to_string())
    }

    /// Discards the machine's memory, and whatever was not fsynced. Its worker must have been killed.
    pub fn lose_power(&self, machine: usize) -> io::Result<()> {
        shell(&[], &format!("rm -rf '{}'", self.runtime_dir(machine).display()))?;
        self.disk(machine)?.lose_power()
    }

    /// Starts a worker unless it is running. The worker is killed when the calling thread ends.
    pub fn start(&mut self, machine: usize) -> io::Result<()> {
        let Machine { address, mount, process: None, cgroup, .. } = &self.machines[machine] else {
            return Ok(());
        };
        fs::create_dir_all(self.runtime_dir(machine))?;
        let mut words: Vec<String> = cgroup.iter().flat_map(Cgroup::enter).collect();
        words.extend(self.sandbox.iter().flat_map(|sandbox| sandbox.on(machine)));
        words.push(self.program.to_string_lossy().into());
        let process = launcher::node(&words, mount.join("data"), address, &self.cap_bytes.to_string())
            .args(["--peers", &self.target().addresses.join(",")])
            .args(["--failure-domain", &format!("machine-{machine}"), "--cores", "1"])
            .args(["--die-with", &std::process::id().to_string()])
            .arg("--runtime-dir")
            .arg(self.runtime_dir(machine))
            // Credentials, if there are any, take precedence over `TIDEWATER_OPEN`.
            .envs([("TIDEWATER_OPEN", "true"), ("TIDEWATER_ALLOW_PATH", &format!("/,s3://{BUCKET}"))])
            .envs(self.services.environment(&self.client_ip)?)
            // If this process's group were orphaned, the kernel would send SIGHUP to its paused members.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().append(true).create(true).open(mount.with_extension("log"))?)
            .spawn()?;
        self.machines[machine].memory = Some(MemoryWatch::start(process.id()));
        self.machines[machine].process = Some(process);
        Ok(())
    }

    /// Signals the worker and its executors at once.
    pub fn signal(&self, machine: usize, signal: Signal) -> io::Result<()> {
        let process = self.machines[machine].process.as_ref();
        Ok(process.map_or(Ok(()), |process| kill_process_group(Pid::from_child(process), signal))?)
    }

    /// Kills the worker's executors and not the worker. Returns how many there were.
    pub fn kill_executors(&self, machine: usize) -> usize {
        let executors =
            self.machines[machine].process.iter().flat_map(|it| process_tree::descendants(it.id()));
        let pids = executors.filter_map(|pid| Pid::from_raw(pid as i32));
        pids.filter(|&pid| kill_process(pid, Signal::KILL).is_ok()).count()
    }

    /// Pauses the worker and its executors, and returns after resuming them.
    pub fn pause_with_executors(&self, machine: usize, pause: std::time::Duration) -> io::Result<()> {
        let Some(process) = &self.machines[machine].process else { return Ok(()) };
        self.signal(machine, Signal::STOP)?;
        // A stopped worker reaps no children, so none of these pids can be reused meanwhile.
        let executors: Vec<Pid> = process_tree::descendants(process.id())
            .into_iter()
            .filter_map(|pid| Pid::from_raw(pid as i32))
            .collect();
        // An executor that has just ended needs no signal.
        let signal_executors = |signal| executors.iter().for_each(|&pid| _ = kill_process(pid, signal));
        signal_executors(Signal::STOP);
        std::thread::sleep(pause);
        signal_executors(Signal::CONT);
        self.signal(machine, Signal::CONT)
    }

    /// Kills these workers and their executors at the same moment, and records their peak memory.
    pub fn kill(&mut self, machines: &[usize]) -> io::Result<()> {
        machines.iter().try_for_each(|&machine| self.signal(machine, Signal::STOP))?;
        for &machine in machines {
            self.has_ended(machine)?;
            self.record_memory(machine)?;
            let Some(mut process) = self.machines[machine].process.take() else { continue };
            let executors = process_tree::descendants(process.id());
            kill_process_group(Pid::from_child(&process), Signal::KILL)?;
            process.wait()?;
            if !wait_until(EXIT_TIMEOUT, || !executors.iter().any(|&pid| process_tree::is_alive(pid))) {
                return Err(io::Error::other(format!("the executors {executors:?} outlived their machine")));
            }
        }
        Ok(())
    }

    /// Sends SIGTERM to the whole process group, as systemd does.
    pub fn ask_to_stop(&self, machine: usize) -> io::Result<()> {
        self.signal(machine, Signal::TERM)
    }

    /// Records the peak memory of a worker that has ended or is about to.
    fn record_memory(&mut self, machine: usize) -> io::Result<()> {
        let Some(bytes) = self.machines[machine].memory.take().map(|watch| watch.peak_bytes()) else {
            return Ok(());
        };
        let Machine { address, cgroup, .. } = &self.machines[machine];
        // The kernel prefers to kill an executor, which costs only a retry and so is visible nowhere else.
        if let Some(count @ 1..) = cgroup.as_ref().map(Cgroup::oom_kills).transpose()? {
            self.history.record_observation(Observation::OomKills { worker: address.clone(), count })?;
        }
        self.history.record_observation(Observation::PeakMemory {
            worker: address.clone(),
            bytes,
            cap: self.cap_bytes,
        })
    }

    /// Returns whether the worker's process has exited. An unprompted exit with an error is recorded as a
    /// crash.
    pub fn has_ended(&mut self, machine: usize) -> io::Result<bool> {
        self.record_logged_crashes(machine)?;
        let Some(process) = &mut self.machines[machine].process else { return Ok(true) };
        let Some(status) = process.try_wait()? else { return Ok(false) };
        self.record_memory(machine)?;
        let Machine { address, mount, process, .. } = &mut self.machines[machine];
        *process = None;
        if !status.success() {
            let log = fs::read_to_string(mount.with_extension("log"))?;
            let how = format!("{status}, after {:?}", log.lines().rev().take(3).collect::<Vec<_>>());
            self.history.record_observation(Observation::Crashed { worker: address.clone(), how })?;
        }
        Ok(true)
    }

    /// Only the log shows a task that crashed and was retried, or a worker that crashed just before it was killed.
    fn record_logged_crashes(&mut self, machine: usize) -> io::Result<()> {
        let Machine { address, mount, searched_log_bytes, .. } = &mut self.machines[machine];
        let log = fs::read(mount.with_extension("log")).unwrap_or_default();
        let end = log.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let start = std::mem::replace(searched_log_bytes, end);
        for line in String::from_utf8_lossy(&log[start..end]).lines() {
            let worker = address.clone();
            if line.contains("previous process of this worker crashed") {
                self.history.record_observation(Observation::Crashed { worker, how: line.into() })?;
            } else if line.contains("an attempt failed") && line.contains("it crashed") {
                let job = line.split_whitespace().find_map(|field| field.strip_prefix("job=")).unwrap_or("?");
                self.history.record_observation(Observation::TaskCrashed {
                    worker,
                    job: job.into(),
                    how: line.into(),
                })?;
            }
        }
        Ok(())
    }

    pub fn wipe(&self, machine: usize) -> io::Result<()> {
        shell(&[], &format!("rm -rf '{}'", self.data(machine).display()))
    }

    /// Saves a copy of the machine's disk.
    pub fn back_up(&self, machine: usize) -> io::Result<()> {
        let (data, copy) = (self.data(machine), self.machines[machine].mount.with_extension("old"));
        self.signal(machine, Signal::STOP)?;
        // A thread that was in the kernel may still remove a file during the copy, which is harmless.
        let copied =
            shell(&[], &format!("rm -rf '{1}'; cp -a '{0}' '{1}' || true", data.display(), copy.display()));
        self.signal(machine, Signal::CONT).and(copied)
    }

    /// Replaces the machine's disk with the saved copy.
    pub fn restore(&self, machine: usize) -> io::Result<()> {
        let (data, copy) = (self.data(machine), self.machines[machine].mount.with_extension("old"));
        shell(&[], &format!("rm -rf '{0}'; cp -a '{1}' '{0}'; sync -f '{0}'", data.display(), copy.display()))
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        let mut processes: Vec<_> =
            self.machines.iter_mut().filter_map(|machine| machine.process.take()).collect();
        for process in &processes {
            let _ = kill_process_group(Pid::from_child(process), Signal::KILL);
        }
        // This thaws the disks. Otherwise a process might never exit.
        self.sandbox = None;
        processes.iter_mut().for_each(|process| drop(process.wait()));
        for Machine { mount, .. } in &self.machines {
            let _ = fs::remove_file(mount.with_extension("image"));
            let _ = fs::remove_dir_all(mount.with_extension("old"));
            let _ = fs::remove_dir_all(mount);
        }
    }
}
