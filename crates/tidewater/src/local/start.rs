//! Starting a local cluster's workers, and waiting until they are up.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use tidewater_client::WorkerState;
use tidewater_model::{Failure, FailureKind, QuorumRisk};
use tokio::time::{Instant, sleep};

use super::{LocalCluster, Slot, cores_each, kill, label, process, take_turn};
use crate::args::Size;
use crate::args::security::{Keys, Locks};
use crate::error::{Error, Result, unusable};

/// How long a cluster may take to be ready: this much, and as much again for each 250 workers.
const STARTING: Duration = Duration::from_secs(45);
/// How long one look for the leader lasts, before the processes are looked at again.
const LOOK: Duration = Duration::from_secs(2);
/// How many workers one that joins later is told of.
const PEERS_OF_A_JOINER: usize = 32;

/// What [`LocalCluster::up`] did.
pub struct Started {
    pub cluster: LocalCluster,
    /// The processes that it started, by the number of their slot.
    pub children: HashMap<usize, Child>,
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
        let mut started =
            Started { cluster, children: HashMap::new(), frozen: Vec::new(), quorum_risk: None, tied };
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
        for child in self.children.values_mut() {
            let _ = child.kill();
        }
        for (_, mut child) in self.children.drain() {
            let _ = child.wait();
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
        let mut all_running = true;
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
            match self.children.get_mut(&slot.number) {
                Some(child) => check_alive(child, slot)?,
                None => drop(self.children.insert(slot.number, self.spawn(slot)?)),
            }
        }
        Ok(all_running)
    }

    fn spawn(&self, slot: &Slot) -> Result<Child> {
        let log = File::options().append(true).create(true).open(&slot.log).map_err(unusable(&slot.log))?;
        let roster = &self.cluster.roster;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg("--data").arg(&slot.data).arg("--hold").arg(&slot.lock);
        command.args([
            "--listen",
            &slot.address,
            "--advertise",
            &slot.address,
            "--label",
            &label(slot.number),
        ]);
        command.args(["--memory", &roster.memory.0.to_string()]);
        command.args(["--cores", &cores_each(roster.addresses.len()).to_string()]);
        command.args(roster.network_rate.map(|rate| format!("--network-rate={}", rate.0)));
        command.env_remove(crate::args::settings::VARIABLE).env_remove("TIDEWATER_HEALTH");
        command.env_remove("TIDEWATER_CREDENTIALS").env_remove("TIDEWATER_ALLOW_PATH");
        if let Some(folder) = &roster.credentials {
            command.arg("--credentials").arg(folder);
        }
        command.args(roster.allow_paths.iter().flat_map(|prefix| ["--allow-path", prefix]));
        if self.tied {
            command.args(["--die-with", &std::process::id().to_string()]);
        }
        command.args(["--peers", &self.peers(slot).join(",")]);
        // In a process group of its own, Ctrl-C at the terminal does not reach it.
        Ok(command
            .process_group(0)
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()?)
    }

    /// A worker that is among its own peers is a founder.
    fn peers(&self, slot: &Slot) -> Vec<String> {
        let mut addresses = self.cluster.addresses();
        let founders = self.cluster.roster.founders;
        if slot.number <= founders {
            addresses.truncate(founders);
        } else {
            addresses.retain(|address| *address != slot.address);
            addresses.truncate(PEERS_OF_A_JOINER);
        }
        addresses
    }
}

fn check_alive(child: &mut Child, slot: &Slot) -> Result<()> {
    let Some(status) = child.try_wait()? else { return Ok(()) };
    let log = fs::read_to_string(&slot.log).unwrap_or_default();
    let last_words = log.lines().last().unwrap_or_default();
    let message =
        format!("the worker at {} ended ({status}). {} ends: {last_words}", slot.address, slot.log.display());
    Err(Failure::new(FailureKind::Faults, message).into())
}
