//! `tidewater cluster`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde::Serialize;
use tidewater_client::{
    ClusterStatus, InitializedCluster, MIN_MEMBERS_TO_RESIZE, WorkerLiveness, WorkerStatus,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, ClusterId, IoLimits, QuorumRisk, Resource, WorkerId};

use super::{ClusterLocation, connect, warn_of_quorum_risk};
use crate::args::security::AccessArgs;
use crate::args::{ClusterArgs, ClusterCommand, ClusterSize};
use crate::error::Result;
use crate::local::{ClusterKind, LocalCluster, LocalWorker};
use crate::terminal::report::percent;
use crate::terminal::{count, duration, note, print, print_json, table};

const SHARED_MACHINE: &str =
    "Its replicas share one machine: they survive the loss of a worker, but not of this machine's disk.";

pub async fn execute(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up { folder, size, access, replace_lost_disk } => {
            up(&folder.cluster, size, &access, replace_lost_disk).await?
        }
        ClusterCommand::Init { target, temporary, without } => init(&target, &without, temporary).await?,
        ClusterCommand::Status(target) => status(&target).await?,
        ClusterCommand::Down(folder) => {
            let stopped = count(LocalCluster::open(&folder.cluster)?.down()? as u64, "worker");
            note(format!("Stopped {stopped}. The data stays in {}.", folder.cluster.display()));
        }
        ClusterCommand::Drain { worker, target } if worker.is_elastic() => {
            connect(&target)?.drain(worker).await?;
            note(format!("Draining {worker}. It exits once no job needs it."));
        }
        ClusterCommand::Drain { worker, target } => {
            connect(&target)?.drain(worker).await?;
            note(format!(
                "Draining {worker}. It leaves `cluster status` once its replicas have moved. Keep it running until \
                 then, or use `cluster remove` if it is dead."
            ));
        }
        ClusterCommand::Finalize(target) => finalize(&target).await?,
        ClusterCommand::Remove { worker, target } => remove(worker, &target).await?,
    }
    Ok(())
}

async fn up(folder: &Path, size: ClusterSize, access: &AccessArgs, replaces_lost_disks: bool) -> Result<()> {
    let began = Instant::now();
    let started = LocalCluster::up(folder, size, access, ClusterKind::Standing, replaces_lost_disks).await?;
    note(format!(
        "The cluster in {} is up: {} of {}, of which {} started now, in {}.\n{SHARED_MACHINE}",
        folder.display(),
        count(started.cluster.active_workers().len() as u64, "worker"),
        started.cluster.memory(),
        indicatif::HumanCount(started.workers.len() as u64),
        duration(began.elapsed().as_secs_f64())
    ));
    warn_of_quorum_risk(started.quorum_risk);
    if !started.paused.is_empty() {
        note(format!(
            "These workers are paused by a signal, and were left alone: {}.",
            started.paused.join(", ")
        ));
    }
    Ok(())
}

async fn init(target: &ClusterArgs, without: &[String], is_temporary: bool) -> Result<()> {
    let location = ClusterLocation::of(&target.cluster)?;
    let client = location.connect(target.pin, &target.keys, target.leader_timeout)?;
    let InitializedCluster { is_new, status } = match &location {
        ClusterLocation::Addresses(addresses) => {
            client.init(addresses, without, is_temporary, target.leader_timeout.leader_timeout).await?
        }
        // The first `cluster up` has founded it.
        ClusterLocation::Local(_) => {
            InitializedCluster { is_new: false, status: client.cluster_of_any_version().await? }
        }
    };
    let id = client.cluster_id().expect("its leader has answered");
    let workers = count(status.members().count() as u64, "worker");
    note(match is_new {
        true => format!("Founded cluster {id}, with {workers}."),
        false => format!("Nothing was changed, because cluster {id} exists already. It has {workers}."),
    });
    if is_new && !is_temporary {
        warn_of_quorum_risk(status.quorum_risk());
        if status.members().count() < MIN_MEMBERS_TO_RESIZE {
            note("warning: a cluster of fewer than three workers can never grow.");
        }
    }
    if target.json {
        print_json(&Status::new(Some(id), Some(&status), Vec::new()))?;
    }
    Ok(())
}

async fn finalize(target: &ClusterArgs) -> Result<()> {
    let client = connect(target)?;
    let cluster = client.cluster_of_any_version().await?;
    let version = cluster.newest_version();
    if version == cluster.cluster_version {
        note(format!(
            "There is nothing to finalize. No worker supports a newer format version than {version}."
        ));
    } else {
        client.finalize(version).await?;
        note(format!("The upgrade is finalized. The cluster has format version {version}."));
    }
    Ok(())
}

async fn remove(worker: WorkerId, target: &ClusterArgs) -> Result<()> {
    let location = ClusterLocation::of(&target.cluster)?;
    let client = location.connect(target.pin, &target.keys, target.leader_timeout)?;
    let leaving =
        client.cluster_of_any_version().await?.workers.into_iter().find(|known| known.member.id == worker);
    client.remove(worker).await?;
    if let ClusterLocation::Local(local) = location {
        local.mark_removed(worker, leaving.map(|left| left.member.address).as_deref())?;
    }
    note(format!("Removed {worker}."));
    Ok(())
}

#[derive(Serialize)]
struct Status {
    /// This is `None` if the cluster was never founded.
    cluster_id: Option<String>,
    /// This is `None` when there is no leader.
    term: Option<u64>,
    /// The cluster version. This is `None` when there is no leader.
    format_version: Option<FormatVersion>,
    replicas_share_a_machine: bool,
    warnings: Vec<String>,
    workers: Vec<WorkerJson>,
}

#[derive(Serialize)]
struct WorkerJson {
    /// This is empty while no leader knows the worker.
    id: String,
    role: &'static str,
    state: WorkerLiveness,
    leader: bool,
    address: String,
    #[serde(flatten)]
    details: Option<WorkerDetails>,
    #[serde(flatten)]
    process: Option<Process>,
}

/// What the leader knows about a worker.
#[derive(Serialize)]
struct WorkerDetails {
    /// The release that the worker ran when it last started.
    version: String,
    draining: bool,
    /// This is set if the worker was found to be slow.
    slow: Option<Slow>,
    /// This is set if a recent job excluded the worker, although it is alive.
    excluded: Option<Excluded>,
    /// This is set if the worker is down.
    down_for_s: Option<u64>,
    failure_domain: String,
    cores: u32,
    memory_bytes: ByteCount,
    peak_rss_bytes: ByteCount,
    free_disk_bytes: ByteCount,
    #[serde(rename = "speeds")]
    io_limits: IoLimits,
}

#[derive(Serialize)]
struct Slow {
    resource: Resource,
    /// The resource's throughput as a fraction of that of the other workers.
    relative_rate: f64,
}

#[derive(Serialize)]
struct Excluded {
    job: String,
    reason: String,
    /// This is zero while the job is running.
    ended_s_ago: u64,
}

/// What this machine knows about a local worker.
#[derive(Serialize)]
struct Process {
    pid: Option<i32>,
    data_dir: PathBuf,
}

/// Lists the workers. A local cluster's processes are listed even if there is no leader to ask.
async fn status(target: &ClusterArgs) -> Result<()> {
    let location = ClusterLocation::of(&target.cluster)?;
    let (answer, cluster_id) = match &location {
        ClusterLocation::Local(local) if local.is_stopped() => (Ok(None), local.id()),
        _ => {
            let client = location.connect(target.pin, &target.keys, target.leader_timeout)?;
            (client.cluster_of_any_version().await.map(Some), client.cluster_id())
        }
    };
    let local_workers = match (&location, &answer) {
        (_, Err(tidewater_client::Error::Failed(failure))) => return Err(failure.clone().into()),
        (ClusterLocation::Local(local), _) => local.workers(),
        (_, Err(error)) => return Err(error.clone().into()),
        (_, Ok(_)) => Vec::new(),
    };
    let status = Status::new(cluster_id, answer.as_ref().ok().and_then(Option::as_ref), local_workers);
    if target.json { print_json(&status) } else { status.print() }?;
    Ok(answer.map(drop)?)
}

impl Status {
    fn new(id: Option<ClusterId>, cluster: Option<&ClusterStatus>, local_workers: Vec<LocalWorker>) -> Self {
        let known = cluster.iter().flat_map(|cluster| &cluster.workers).map(|worker| WorkerJson {
            id: worker.member.id.to_string(),
            role: worker.member.id.role(),
            state: worker.state,
            leader: cluster.is_some_and(|cluster| cluster.leader == worker.member.id),
            address: worker.member.address.clone(),
            details: Some(WorkerDetails {
                version: worker.build.release.to_string(),
                draining: worker.draining,
                slow: worker
                    .slowness
                    .map(|it| Slow { resource: it.metric.resource(), relative_rate: it.relative_rate() }),
                excluded: worker.exclusion.as_ref().map(|it| Excluded {
                    job: it.job.to_string(),
                    reason: it.reason.clone(),
                    ended_s_ago: it.ago.as_secs(),
                }),
                down_for_s: worker.down_for.map(|time| time.as_secs()),
                failure_domain: worker.member.failure_domain.clone(),
                cores: worker.member.cores,
                memory_bytes: worker.member.memory,
                peak_rss_bytes: worker.peak_rss,
                free_disk_bytes: worker.free_disk,
                io_limits: worker.io_limits,
            }),
            process: None,
        });
        let term = cluster.map(|cluster| cluster.term);
        let workers = known.collect();
        let mut warnings: Vec<_> =
            cluster.and_then(ClusterStatus::quorum_risk).iter().map(QuorumRisk::to_string).collect();
        warnings.extend(cluster.and_then(upgrade_warning));
        for worker in cluster.iter().flat_map(|cluster| &cluster.workers) {
            warnings.extend(slowness_warning(worker).into_iter().chain(exclusion_warning(worker)));
        }
        let mut status = Self {
            cluster_id: id.map(|id| id.to_string()),
            term,
            format_version: cluster.map(|cluster| cluster.cluster_version),
            replicas_share_a_machine: !local_workers.is_empty(),
            warnings,
            workers,
        };
        local_workers.into_iter().for_each(|local| status.add(local));
        status
    }

    fn add(&mut self, local: LocalWorker) {
        let pid = local.pid().map(|pid| pid.as_raw_pid());
        let at = match self.workers.iter().rposition(|worker| worker.address == local.address) {
            Some(at) => at,
            // The worker was drained or removed.
            None if pid.is_none() && self.term.is_some() && (!local.is_elastic || local.is_removed()) => {
                return;
            }
            None => {
                let id = String::new();
                let state = WorkerLiveness::Joining;
                let address = local.address;
                self.workers.push(WorkerJson {
                    id,
                    role: if local.is_elastic { "elastic" } else { "member" },
                    state,
                    leader: false,
                    address,
                    details: None,
                    process: None,
                });
                self.workers.len() - 1
            }
        };
        self.workers[at].process = Some(Process { pid, data_dir: local.data });
        if pid.is_none() {
            self.workers[at].state = WorkerLiveness::Down;
        }
    }

    fn print(&self) -> std::io::Result<()> {
        let rows = self.workers.iter().map(|worker| {
            let state = match worker.state {
                WorkerLiveness::Down => "down",
                _ if worker.details.as_ref().is_some_and(|details| details.draining) => "draining",
                _ if worker.details.as_ref().is_some_and(|details| details.excluded.is_some()) => "excluded",
                _ if worker.leader => "leader",
                _ if worker.details.as_ref().is_some_and(|details| details.slow.is_some()) => "slow",
                WorkerLiveness::Up => "up",
                WorkerLiveness::Joining => "joining",
            };
            let detail =
                |text: fn(&WorkerDetails) -> String| worker.details.as_ref().map(text).unwrap_or_default();
            vec![
                worker.id.clone(),
                state.into(),
                worker.address.clone(),
                detail(|details| details.version.clone()),
                detail(|details| details.failure_domain.clone()),
                detail(|details| details.cores.to_string()),
                detail(|details| format!("{} of {}", details.peak_rss_bytes, details.memory_bytes)),
                detail(|details| details.free_disk_bytes.to_string()),
                worker.role.into(),
            ]
        });
        print(table(
            &[
                "worker",
                "state",
                "address",
                "version",
                "failure domain",
                ">cores",
                ">peak memory",
                ">free disk",
                "role",
            ],
            rows,
        ))?;
        if let Some(id) = &self.cluster_id {
            note(format!("The cluster's id is {id}."));
        }
        if self.replicas_share_a_machine {
            note(format!("This is a local cluster. {SHARED_MACHINE}"));
        }
        self.warnings.iter().for_each(|warning| note(format!("warning: {warning}.")));
        Ok(())
    }
}

fn upgrade_warning(cluster: &ClusterStatus) -> Option<String> {
    let builds: BTreeSet<_> = cluster.workers.iter().map(|worker| worker.build).collect();
    if builds.len() > 1 {
        return Some(
            "the workers run different versions, and only those of the leader's version run tasks".into(),
        );
    }
    (cluster.newest_version() > cluster.cluster_version).then(|| {
        "the upgrade can still be rolled back, and its new features are off until `tidewater cluster finalize`".into()
    })
}

fn slowness_warning(worker: &WorkerStatus) -> Option<String> {
    let slowness = worker.slowness?;
    Some(format!(
        "{} has a slow {}, with {} of the other workers' rate, and gets no tasks until it recovers",
        worker.member.id,
        slowness.metric.resource(),
        percent(slowness.relative_rate())
    ))
}

fn exclusion_warning(worker: &WorkerStatus) -> Option<String> {
    let exclusion = worker.exclusion.as_ref()?;
    let when = match exclusion.ago.as_secs() {
        0 => "excludes it".into(),
        seconds => format!("excluded it until {} ago", duration(seconds as f64)),
    };
    Some(format!("{} is alive, but job {} {when}: {}", worker.member.id, exclusion.job, exclusion.reason))
}
