//! The parent process of a local cluster's workers, which restarts those that crash.
//!
//! One supervisor starts all the workers that one `cluster up` or `run` finds missing, and exits after the
//! last of them. A crash is a fatal signal, or a kill by the kernel for lack of memory. A worker that exits
//! by itself, or that a user kills, stays down until the next `cluster up`.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitOptions};
use tidewater_data_folder::{DataFolderLayout, LogLineage};
use tidewater_sys::crash::FATAL_SIGNALS;

use super::{LocalCluster, LocalWorker, cores_per_worker, failure_domain, process};
use crate::error::{Result, invalid_path};

/// The delay before a restart. It doubles with each crash of a worker that has not run for `MAX_BACKOFF`.
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(10);
/// How often the workers are polled while a restart is pending.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The maximum number of seed addresses that a joining worker is given.
const MAX_SEEDS: usize = 32;

struct SupervisedWorker {
    local: LocalWorker,
    started: Instant,
    /// The delay before this process was started.
    backoff: Duration,
}

struct Supervisor {
    /// The path is resolved once, because the file may be replaced while the cluster runs.
    program: PathBuf,
    cluster: LocalCluster,
    /// The addresses of the members. Those whose folders belong to the cluster come first.
    seeds: Vec<String>,
    running: HashMap<Pid, SupervisedWorker>,
    replaces_lost_disks: bool,
    /// The workers that have crashed, ordered by the time of their restart and then by their number.
    crashed: BTreeMap<(Instant, usize), SupervisedWorker>,
}

/// The supervisor's main loop. For each worker that exits and stays down, it prints the number and the
/// reason.
pub fn supervise(
    folder: &Path,
    numbers: &[usize],
    die_with: Option<i32>,
    replaces_lost_disks: bool,
) -> Result<()> {
    die_with.map(process::die_with).transpose()?;
    tidewater_sys::set_private_umask();
    let cluster = LocalCluster::open(folder)?;
    let _held = process::lock_shared(&cluster.supervisors_lock())?;
    let program = std::env::current_exe()?;
    let seeds = seed_addresses(&cluster);
    let replaces_lost_disks = replaces_lost_disks || may_replace_lost_disks(&cluster);
    let mut supervisor = Supervisor {
        program,
        cluster,
        seeds,
        replaces_lost_disks,
        running: HashMap::new(),
        crashed: BTreeMap::new(),
    };
    for local in supervisor.cluster.workers().into_iter().filter(|local| numbers.contains(&local.number)) {
        supervisor.start(local, Duration::ZERO);
    }
    while !(supervisor.running.is_empty() && supervisor.crashed.is_empty()) {
        let options = if supervisor.crashed.is_empty() { WaitOptions::empty() } else { WaitOptions::NOHANG };
        match rustix::process::wait(options) {
            Ok(Some((pid, status))) => supervisor.handle_exit(pid, ExitStatus::from_raw(status.as_raw())),
            _ => thread::sleep(POLL_INTERVAL),
        }
        supervisor.restart_due();
    }
    Ok(())
}

/// All the data folders are in the cluster's own, so a missing one was deleted, and no snapshot can have rolled back only
/// some. The others may then go on without it, unless one of them was restored or damaged.
fn may_replace_lost_disks(cluster: &LocalCluster) -> bool {
    let members = cluster.active_workers().into_iter().filter(|worker| !worker.is_elastic);
    let (present, lost): (Vec<_>, Vec<_>) =
        members.map(|worker| DataFolderLayout::new(&worker.data)).partition(|layout| layout.log().exists());
    let is_original = |layout: &DataFolderLayout| {
        let saved = layout.read_log().ok().filter(|log| !log.is_damaged).and_then(|log| log.saved);
        saved.is_some_and(|saved| LogLineage::of(layout, &saved).is_ok_and(|it| it == LogLineage::Original))
    };
    !lost.is_empty() && present.iter().all(is_original)
}

impl Supervisor {
    fn handle_exit(&mut self, pid: Pid, status: ExitStatus) {
        let Some(worker) = self.running.remove(&pid) else { return };
        let has_crashed = status.signal().is_some_and(|signal| {
            FATAL_SIGNALS.contains(&signal)
                || (signal == Signal::KILL.as_raw()
                    && tidewater_worker::was_killed_for_memory(&worker.local.data))
        });
        if !has_crashed {
            return report(&worker.local, status);
        }
        let backoff = match worker.started.elapsed() < MAX_BACKOFF {
            true => (2 * worker.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF),
            false => MIN_BACKOFF,
        };
        self.crashed
            .insert((Instant::now() + backoff, worker.local.number), SupervisedWorker { backoff, ..worker });
    }

    fn restart_due(&mut self) {
        while let Some(due) = self.crashed.first_entry().filter(|entry| entry.key().0 <= Instant::now()) {
            let SupervisedWorker { local, backoff, .. } = due.remove();
            // Meanwhile another command may have changed the settings, or have started or removed this worker.
            let Ok(cluster) = LocalCluster::open(&self.cluster.folder) else { continue };
            self.seeds = seed_addresses(&cluster);
            self.cluster = cluster;
            if local.pid().is_none() && !local.is_removed() {
                self.start(local, backoff);
            }
        }
    }

    fn start(&mut self, local: LocalWorker, backoff: Duration) {
        match self.spawn(&local) {
            Ok(pid) => {
                drop(self.running.insert(pid, SupervisedWorker { local, started: Instant::now(), backoff }))
            }
            Err(error) => report(&local, error),
        }
    }

    fn spawn(&self, local: &LocalWorker) -> Result<Pid> {
        let log =
            File::options().append(true).create(true).open(&local.log).map_err(invalid_path(&local.log))?;
        let config = &self.cluster.config;
        let mut command = Command::new(&self.program);
        command.arg("node").arg("--data").arg(&local.data).arg("--lock-file").arg(&local.lock);
        // No copy of the only worker's folder can be from before the cluster grew, as one of release 0.2 otherwise may.
        let members = self.cluster.workers().into_iter().filter(|it| !it.is_elastic && !it.is_removed());
        command.args((!local.is_elastic && members.take(2).count() == 1).then_some("--trust-disk"));
        let is_lost = !local.is_elastic && !DataFolderLayout::new(&local.data).log().exists();
        command.args((is_lost && self.replaces_lost_disks).then_some("--replace-lost-disk"));
        command.args([
            "--listen",
            &local.address,
            "--advertise",
            &local.address,
            "--failure-domain",
            &failure_domain(local.number),
        ]);
        command.args(local.is_elastic.then_some("--elastic")).env_remove("TIDEWATER_ELASTIC");
        command.args(["--memory", &config.memory.0.to_string()]);
        command
            .args(["--cores", &config.cores.unwrap_or(cores_per_worker(config.addresses.len())).to_string()]);
        command.args(config.network_rate.map(|rate| format!("--network-rate={}", rate.0)));
        command
            .env_remove("TIDEWATER_HEALTH")
            .env_remove("TIDEWATER_RUNTIME_DIR")
            .env_remove("TIDEWATER_CLUSTER_ID");
        command.env_remove("TIDEWATER_CREDENTIALS").env_remove("TIDEWATER_ALLOW_PATH");
        command.arg("--credentials").arg(self.cluster.credentials_folder());
        command.args(config.allow_paths.iter().flat_map(|prefix| ["--allow-path", prefix]));
        command.args(["--die-with", &std::process::id().to_string()]);
        command.args(["--peers", &self.peers(local).join(",")]);
        command.process_group(0).current_dir("/").stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        Ok(Pid::from_child(&command.spawn()?))
    }

    /// The list is never empty, so that it overrides the environment.
    fn peers(&self, local: &LocalWorker) -> Vec<String> {
        let others = self.seeds.iter().filter(|&address| *address != local.address);
        let peers = Vec::from_iter(others.take(MAX_SEEDS).cloned());
        if peers.is_empty() { vec![local.address.clone()] } else { peers }
    }
}

fn seed_addresses(cluster: &LocalCluster) -> Vec<String> {
    let mut workers = cluster.active_workers();
    workers.retain(|worker| !worker.is_elastic);
    workers.sort_by_cached_key(|worker| !worker.has_joined());
    workers.into_iter().map(|worker| worker.address).collect()
}

/// Errors are ignored, because nothing reads this output once the starting command has exited.
fn report(local: &LocalWorker, reason: impl std::fmt::Display) {
    let _ = writeln!(io::stdout(), "{} {reason}", local.number);
}
