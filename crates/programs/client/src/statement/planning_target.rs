//! What the planner is told of the cluster.

use tidewater_control::protocol::{CatalogVersion, WorkerLiveness};
use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{ByteCount, Failure, FailureKind, IoLimits, Member};

use crate::{Client, Result};

/// The workers that a statement is planned for.
#[derive(Default)]
pub struct PlanningTarget {
    pub workers: Vec<Member>,
    pub io_limits: IoLimits,
    /// That of the median worker, among those that have measured theirs.
    pub free_disk: Option<ByteCount>,
    pub spill_store: tidewater_types::SpillStoreUse,
    pub is_encrypted: bool,
    /// Whether the leader, and so every worker that runs a job's tasks, has the client's build, and no older one can
    /// take over.
    pub has_own_build: bool,
    /// Whether they have the release before the client's.
    pub has_old_workers: bool,
    /// The catalog's version when the workers were listed.
    pub as_of: CatalogVersion,
}

impl PlanningTarget {
    /// Describes the workers that are up now.
    pub async fn of(client: &Client) -> Result<Self> {
        let cluster = client.cluster().await?;
        let has_own_build = cluster.cluster_version == Build::CURRENT.formats.newest
            && cluster.workers.iter().any(|it| it.member.id == cluster.leader && it.build == Build::CURRENT);
        let has_old_workers = (cluster.workers.iter())
            .any(|it| it.member.id == cluster.leader && it.build.formats.newest < FormatVersion::V15);
        // To a leader that was only just elected, healthy workers still appear to be joining.
        let usable = cluster.workers.into_iter().filter(|w| w.state != WorkerLiveness::Down && !w.draining);
        let (slow, fast): (Vec<_>, Vec<_>) = usable.partition(|worker| worker.slowness.is_some());
        // Slow workers get no tasks while there are others, so the plan has no part for them.
        let mut usable = if fast.is_empty() { slow } else { fast };
        usable.sort_by_key(|worker| worker.member.id != cluster.leader);
        let io_limits = IoLimits::median(&usable.iter().map(|worker| worker.io_limits).collect::<Vec<_>>());
        let mut stores = Vec::from_iter(usable.iter().map(|worker| worker.spill_store));
        stores.sort_unstable();
        let spill_store = stores.get(stores.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut disks =
            Vec::from_iter(usable.iter().map(|worker| worker.free_disk).filter(|free| free.0 > 0));
        disks.sort_unstable();
        let free_disk = disks.get(disks.len() / 2).copied();
        let workers: Vec<_> = usable.into_iter().map(|worker| worker.member).collect();
        if workers.is_empty() {
            return Err(Failure::new(FailureKind::Refused, "every worker is down or draining").into());
        }
        let is_encrypted = client.leader.dialer.credentials().is_some_and(|it| it.encrypts());
        Ok(Self {
            workers,
            io_limits,
            free_disk,
            spill_store,
            is_encrypted,
            has_own_build,
            has_old_workers,
            as_of: cluster.as_of,
        })
    }
}
