//! Starting a local cluster's workers, and waiting until they are up.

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
use tidewater_client::WorkerState;
use tidewater_types::{Failure, FailureKind, QuorumRisk};
use tokio::time::{Instant, sleep};

use super::{LocalCluster, Slot, kill, process, take_turn};
use crate::args::Size;
use crate::args::security::{Keys, Locks};
use crate::error::{Error, Result};

/// How long a cluster may take to be ready: this much, and as much again for each 250 workers.
const STARTING: Duration = Duration::from_secs(45);
/// How long one look for the leader lasts, before the processes are looked at again.
const LOOK: Duration = Duration::from_secs(2);
/// How long a supervisor whose workers have been killed is given to reap them.
const REAP_TIMEOUT: Duration = Duration::from_secs(1);

/// What [`LocalCluster::up`] did.
pub struct Started {
    pub cluster: LocalCluster,
    /// The numbers of the slots whose workers it started, with the reason for each that has ended.
    pub workers: HashMap<usize, Option<String>>,
    supervisors: Vec<Child>,
    /// What the supervisors print.
    exits: (mpsc::Sender<String>, mpsc::Receiver<String>),
    /// The addresses of workers that somebody has frozen. They are left alone, and not waited for.
    pub frozen: Vec<String>,
    /// As the leader last described the cluster.
    pub quorum_risk: Option<QuorumRisk>,
    /// Whether the workers end when this process does.
    tied: bool,
}

impl LocalCluster {
    /// Starts every worker that is not running, and returns when all are up.
    pub async fn up(folder: &Path, size: Size, locks: &Locks, tied: bool) -> Result<Started> {
        let _turn = take_turn(folder)?;
        let cluster = Self::lay_out(folder, size, locks)?;
        let was_stopped = cluster.is_stopped();
        let mut started = Started {
            cluster,
            workers: HashMap::new(),
            supervisors: Vec::new(),
            exits: mpsc::channel(),
            frozen: Vec::new(),
            quorum_risk: None,
            tied,
        };
        match started.bring_up().await {
            Err(error) if was_stopped => {
                started.stop_children();
                Err(error)
            }
            outcome => outcome.map(|()| started),
        }
    }
}

impl Started {
    pub fn stop_children(&mut self) {
        let mut slots = self.cluster.slots();
        slots.retain(|slot| self.workers.contains_key(&slot.number));
        let _ = kill(&slots);
        for mut supervisor in self.supervisors.drain(..) {
            if let Ok(Some(handle)) = process::handle_of(Pid::from_child(&supervisor)) {
                let _ = process::await_end(&handle, REAP_TIMEOUT);
            }
            // Any worker that it has started since dies with it.
            let _ = supervisor.kill();
            let _ = supervisor.wait();
        }
    }

    async fn bring_up(&mut self) -> Result<()> {
        let client = self.cluster.connect(None, &Keys::default(), LOOK)?;
        let limit = STARTING * (1 + self.cluster.roster.addresses.len() as u32 / 250);
        let began = Instant::now();
        loop {
            let slots = self.cluster.filled_slots();
            // Looked at in every round, because a worker that was just killed may still have been dying.
            let all_running = self.tend(&slots)?;
            let up: HashSet<_> = match client.cluster().await {
                Ok(cluster) => {
                    self.quorum_risk = cluster.quorum_risk();
                    let up = cluster.workers.into_iter().filter(|worker| worker.state == WorkerState::Up);
                    up.map(|worker| worker.member.address).collect()
                }
                Err(_) => HashSet::new(),
            };
            let is_awaited =
                |slot: &&Slot| !up.contains(&slot.address) && !self.frozen.contains(&slot.address);
            let awaited = slots.iter().find(is_awaited);
            if all_running && awaited.is_none() && !up.is_empty() {
                return Ok(());
            }
            if began.elapsed() > limit {
                let log = awaited.or(slots.first()).map_or(&self.cluster.folder, |slot| &slot.log).display();
                let message = format!(
                    "only {} of {} workers were up after {limit:?}: see {log}",
                    up.len(),
                    slots.len()
                );
                return Err(Error::Unknown(message));
            }
            // Quick while a small cluster may be about to be ready, and light on a large one's leader.
            sleep((began.elapsed() / 50).clamp(Duration::from_millis(2), Duration::from_millis(200))).await;
        }
    }

    /// Starts a process for each slot that has none, and says whether all were running already.
    fn tend(&mut self, slots: &[Slot]) -> Result<bool> {
        for line in self.exits.1.try_iter() {
            let exit = line.split_once(' ').and_then(|(number, reason)| Some((number.parse().ok()?, reason)));
            self.workers.extend(exit.map(|(number, reason)| (number, Some(reason.into()))));
        }
        let mut all_running = true;
        let mut missing = Vec::new();
        self.frozen.clear();
        for slot in slots {
            match slot.pid() {
                Some(pid) if !process::is_frozen(pid) => continue,
                Some(_) if slot.data.exists() => {
                    self.frozen.push(slot.address.clone());
                    continue;
                }
                // Frozen and without its disk: a dead machine, whose address is needed.
                Some(_) => _ = kill(std::slice::from_ref(slot))?,
                None => {}
            }
            all_running = false;
            match self.workers.get(&slot.number) {
                Some(Some(reason)) => return Err(describe_exit(slot, reason).into()),
                Some(None) => {}
                None => missing.push(slot.number),
            }
        }
        if !missing.is_empty() {
            self.start_supervisor(&missing)?;
        }
        Ok(all_running)
    }

    fn start_supervisor(&mut self, slots: &[usize]) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("supervise").arg(&self.cluster.folder).args(slots.iter().map(usize::to_string));
        command.args(self.tied.then(|| format!("--die-with={}", std::process::id())));
        command.env_remove(crate::args::settings::VARIABLE);
        // In a process group of its own, Ctrl-C at the terminal does not reach it.
        command.process_group(0).current_dir("/");
        let mut supervisor =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let lines = BufReader::new(supervisor.stdout.take().expect("it is piped")).lines();
        let exits = self.exits.0.clone();
        thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| exits.send(line)));
        self.supervisors.push(supervisor);
        self.workers.extend(slots.iter().map(|&number| (number, None)));
        Ok(())
    }
}

fn describe_exit(slot: &Slot, reason: &str) -> Failure {
    let log = fs::read_to_string(&slot.log).unwrap_or_default();
    let last_line = log.lines().last().unwrap_or_default();
    let message =
        format!("the worker at {} ended ({reason}). {} ends: {last_line}", slot.address, slot.log.display());
    Failure::new(FailureKind::Faults, message)
}
