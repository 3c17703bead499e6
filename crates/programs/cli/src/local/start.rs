//! Starts a local cluster's workers, and waits until they are up.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::Pid;
use tidewater_client::WorkerLiveness;
use tidewater_types::{Failure, FailureKind, QuorumRisk};
use tokio::time::{Instant, sleep, timeout};

use super::{LocalCluster, LocalWorker, kill, lock_cluster, process};
use crate::args::ClusterSize;
use crate::args::security::{AccessArgs, CredentialArgs};
use crate::error::{Error, Result};

/// How long a cluster may take to become ready. The same time is added for each 250 workers.
const START_TIMEOUT: Duration = Duration::from_secs(45);
/// How long each search for the leader lasts, before the processes are checked again.
const LEADER_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often the processes are checked while the cluster is being founded.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a supervisor gets to reap its workers after they have been killed.
const REAP_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum ClusterKind {
    /// Its workers outlive this process.
    Standing,
    /// Its workers end with this process, but it can save a table for the demo's later queries.
    Demo,
    /// Its workers end with this process, and it saves no tables.
    Temporary,
}

/// The outcome of [`LocalCluster::up`].
pub struct StartedCluster {
    pub cluster: LocalCluster,
    /// The numbers of the workers that were started, each with its reason for exiting if it has exited.
    pub workers: HashMap<usize, Option<String>>,
    supervisors: Vec<Child>,
    /// Carries the lines that the supervisors print when a worker exits.
    exits: (mpsc::Sender<String>, mpsc::Receiver<String>),
    /// The addresses of workers that a signal has paused. They are neither restarted nor awaited.
    pub paused: Vec<String>,
    /// The risk that the leader last reported.
    pub quorum_risk: Option<QuorumRisk>,
    kind: ClusterKind,
    replaces_lost_disks: bool,
}

impl LocalCluster {
    /// Starts every worker that is not running, and returns when all are up.
    pub async fn up(
        folder: &Path,
        size: ClusterSize,
        access: &AccessArgs,
        kind: ClusterKind,
        replaces_lost_disks: bool,
    ) -> Result<StartedCluster> {
        let _lock = lock_cluster(folder)?;
        let cluster = Self::create_or_grow(folder, size, access)?;
        cluster.check_addresses_are_own()?;
        let was_stopped = cluster.is_stopped();
        let mut started = StartedCluster {
            cluster,
            workers: HashMap::new(),
            supervisors: Vec::new(),
            exits: mpsc::channel(),
            paused: Vec::new(),
            quorum_risk: None,
            kind,
            replaces_lost_disks,
        };
        match started.start_and_wait().await {
            Err(error) if was_stopped => {
                started.stop_children();
                Err(error)
            }
            outcome => outcome.map(|()| started),
        }
    }
}

impl StartedCluster {
    pub fn stop_children(&mut self) {
        let mut workers = self.cluster.workers();
        workers.retain(|worker| self.workers.contains_key(&worker.number));
        let _ = kill(&workers);
        for mut supervisor in self.supervisors.drain(..) {
            if let Ok(Some(handle)) = process::open_pidfd(Pid::from_child(&supervisor)) {
                let _ = process::wait_for_exit(&handle, REAP_TIMEOUT);
            }
            // Any worker that the supervisor has restarted in the meantime dies with it.
            let _ = supervisor.kill();
            let _ = supervisor.wait();
        }
    }

    async fn start_and_wait(&mut self) -> Result<()> {
        let client = self.cluster.connect(None, &CredentialArgs::default(), LEADER_POLL_TIMEOUT)?;
        let limit = START_TIMEOUT * (1 + self.cluster.config.addresses.len() as u32 / 250);
        let began = Instant::now();
        if self.cluster.is_unfounded() {
            self.found(limit).await?;
        }
        loop {
            let workers = self.cluster.active_workers();
            // This is checked in every round, because a worker that was just killed may not have exited yet.
            let all_running = self.start_missing(&workers)?;
            let up: HashSet<_> = match client.cluster().await {
                Ok(cluster) => {
                    self.quorum_risk = cluster.quorum_risk();
                    let up = cluster.workers.into_iter().filter(|worker| worker.state == WorkerLiveness::Up);
                    up.map(|worker| worker.member.address).collect()
                }
                Err(_) => HashSet::new(),
            };
            let is_awaited = |worker: &&LocalWorker| {
                !up.contains(&worker.address) && !self.paused.contains(&worker.address)
            };
            let awaited = workers.iter().find(is_awaited);
            if all_running && awaited.is_none() && !up.is_empty() {
                return Ok(());
            }
            if began.elapsed() > limit {
                let log =
                    awaited.or(workers.first()).map_or(&self.cluster.folder, |worker| &worker.log).display();
                let advice = match up.is_empty()
                    && workers.iter().any(|it| !it.is_elastic && !it.has_joined())
                {
                    true => {
                        ". The others may be waiting for a worker whose folder is missing. If you cannot put it back, start \
                         the cluster with --replace-lost-disk, which can lose saved tables if another folder is old or damaged"
                    }
                    false => "",
                };
                let message = format!(
                    "only {} of {} workers were up after {limit:?}: see {log}{advice}",
                    up.len(),
                    workers.len()
                );
                return Err(Error::Unknown(message));
            }
            // Polling is fast at first, for a small cluster, and then slows down to spare a large cluster's
            // leader.
            sleep((began.elapsed() / 50).clamp(Duration::from_millis(2), Duration::from_millis(200))).await;
        }
    }

    /// Starts the workers of a new folder, and founds their cluster.
    async fn found(&mut self, limit: Duration) -> Result<()> {
        let client = self.cluster.connect(None, &CredentialArgs::default(), limit)?;
        let workers = self.cluster.workers();
        let addresses = self.cluster.addresses();
        let mut founding =
            std::pin::pin!(client.init(&addresses, &[], self.kind == ClusterKind::Temporary, limit));
        loop {
            self.start_missing(&workers)?;
            let outcome = timeout(EXIT_POLL_INTERVAL, &mut founding).await;
            self.cluster.record_founding()?;
            if let Ok(outcome) = outcome {
                return Ok(outcome.map(drop)?);
            }
        }
    }

    /// Starts each worker that has no process, and returns whether all were already running.
    fn start_missing(&mut self, workers: &[LocalWorker]) -> Result<bool> {
        for line in self.exits.1.try_iter() {
            let exit = line.split_once(' ').and_then(|(number, reason)| Some((number.parse().ok()?, reason)));
            self.workers.extend(exit.map(|(number, reason)| (number, Some(reason.into()))));
        }
        let mut all_running = true;
        let mut missing = Vec::new();
        self.paused.clear();
        for worker in workers {
            match worker.pid() {
                Some(pid) if !process::is_paused(pid) => continue,
                Some(_) if worker.data.exists() => {
                    self.paused.push(worker.address.clone());
                    continue;
                }
                // A paused worker without a data folder stands for a dead machine, and its address is needed
                // again.
                Some(_) => _ = kill(std::slice::from_ref(worker))?,
                None => {}
            }
            all_running = false;
            match self.workers.get(&worker.number) {
                Some(Some(reason)) => return Err(describe_exit(worker, reason).into()),
                Some(None) => {}
                None => missing.push(worker.number),
            }
        }
        if !missing.is_empty() {
            self.start_supervisor(&missing)?;
        }
        Ok(all_running)
    }

    fn start_supervisor(&mut self, workers: &[usize]) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("supervise").arg(&self.cluster.folder).args(workers.iter().map(usize::to_string));
        command
            .args((self.kind != ClusterKind::Standing).then(|| format!("--die-with={}", std::process::id())));
        command.args(self.replaces_lost_disks.then_some("--replace-lost-disk"));
        command.env_remove(crate::args::settings::VARIABLE);
        // The supervisor gets its own process group, so that Ctrl-C at the terminal does not reach it.
        command.process_group(0).current_dir("/");
        let mut supervisor =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let lines = BufReader::new(supervisor.stdout.take().expect("it is piped")).lines();
        let exits = self.exits.0.clone();
        thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| exits.send(line)));
        self.supervisors.push(supervisor);
        self.workers.extend(workers.iter().map(|&number| (number, None)));
        Ok(())
    }
}

fn describe_exit(worker: &LocalWorker, reason: &str) -> Failure {
    let log = fs::read_to_string(&worker.log).unwrap_or_default();
    let last_line = log.lines().last().unwrap_or_default();
    let message = format!(
        "the worker at {} ended ({reason}). {} ends: {last_line}",
        worker.address,
        worker.log.display()
    );
    Failure::new(FailureKind::Faults, message)
}
