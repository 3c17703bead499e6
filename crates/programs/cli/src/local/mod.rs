//! A cluster on one machine. Each worker is a real process with its own port, folder and failure domain.
//!
//! ```text
//! DIR/cluster.json   the workers' addresses and roles, their memory cap, and the path of their credentials
//! DIR/local-keys/    the key of the workers and their clients, unless `cluster up` was given credentials
//! DIR/workers/3/     the data folder of the third worker
//! DIR/logs/3.log
//! DIR/locks/3        locked for as long as that worker's process lives
//! DIR/locks/supervisors
//! DIR/tidewater-unfounded   exists until the cluster has been founded, which happens only once for a folder
//! ```
//!
//! A [`LocalWorker`] keeps its number, its role and its address permanently, but a member gets a new id whenever its data
//! is lost. Each cluster has its own loopback IP address, so no other program takes a stopped worker's port,
//! and no other cluster answers there. A worker that was drained or removed is not started again until the
//! cluster is asked to grow.

mod access;
mod process;
mod start;
mod supervisor;
mod temporary;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, MIN_MEMBERS_TO_RESIZE};
use tidewater_data_folder::{
    DEFAULT_RUNTIME_DIR, DataFolderLayout, departure_marker, mark_departure, remove_restart_markers,
};
use tidewater_memory::ConnectionLimits;
use tidewater_sys::available_memory;
use tidewater_types::{ByteCount, ClusterId, Failure, FailureKind, Member, WorkerId};

pub use process::{die_with, lock_exclusive};
pub use start::{ClusterKind, StartedCluster};
pub use supervisor::supervise;
pub use temporary::{TemporaryCluster, clean_up};

use crate::args::ClusterSize;
use crate::args::security::{AccessArgs, CredentialArgs};
use crate::error::{Result, invalid_path};

const DEFAULT_MEMORY: ByteCount = ByteCount::mib(64);
const CONFIG_FILE: &str = "cluster.json";
const KEYS_FOLDER: &str = "local-keys";
const SUBFOLDERS: [&str; 4] = ["workers", "logs", "locks", KEYS_FOLDER];
const UNFOUNDED_MARKER: &str = "tidewater-unfounded";
/// These ports are below the kernel's ephemeral range.
const PORTS: std::ops::Range<u16> = 20_000..32_000;
/// A killed process exits at once, unless it is blocked in the disk's driver.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// A killed worker loses its lock a moment before its port.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct LocalCluster {
    folder: PathBuf,
    config: ClusterConfig,
}

#[derive(Default, Serialize, Deserialize)]
struct ClusterConfig {
    memory: ByteCount,
    /// The number of workers that the cluster was created with.
    founders: usize,
    addresses: Vec<SocketAddr>,
    /// The numbers of the elastic workers.
    #[serde(default)]
    elastic: BTreeSet<usize>,
    credentials: Option<PathBuf>,
    #[serde(default)]
    allow_paths: Vec<String>,
    /// Like the memory cap, a change applies to each worker from its next start.
    network_rate: Option<ByteCount>,
    cores: Option<u32>,
}

pub struct LocalWorker {
    number: usize,
    pub is_elastic: bool,
    pub address: String,
    pub data: PathBuf,
    log: PathBuf,
    lock: PathBuf,
}

impl LocalWorker {
    /// Returns `None` when the worker's process is not running.
    pub fn pid(&self) -> Option<Pid> {
        process::holder(&self.lock)
    }

    fn has_joined(&self) -> bool {
        let layout = DataFolderLayout::new(&self.data);
        // A folder that cannot be read is left for the worker to report.
        layout.log().exists() || !layout.marked_clusters().is_ok_and(|clusters| clusters.is_empty())
    }

    pub fn is_removed(&self) -> bool {
        departure_marker(&self.data).exists()
    }
}

impl LocalCluster {
    pub fn open(folder: &Path) -> Result<Self> {
        Self::find(folder)?.ok_or_else(|| {
            let folder = folder.display();
            Failure::invalid(format!("{folder} holds no cluster: `tidewater cluster up` starts one")).into()
        })
    }

    fn find(folder: &Path) -> Result<Option<Self>> {
        let folder = path::absolute(folder).map_err(invalid_path(folder))?;
        let path = folder.join(CONFIG_FILE);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(invalid_path(&path))?,
        };
        let config = serde_json::from_slice(&text).map_err(|error| invalid_path(&path)(error.into()))?;
        let cluster = Self { folder, config };
        cluster.record_founding().map_err(invalid_path(&cluster.folder))?;
        Ok(Some(cluster))
    }

    /// Creates the cluster's folder, or adds workers to its configuration. It starts no process.
    fn create_or_grow(folder: &Path, size: ClusterSize, access: &AccessArgs) -> Result<Self> {
        let found = Self::find(folder)?;
        let is_new = found.as_ref().is_none_or(Self::is_unfounded);
        let mut cluster = match found {
            Some(cluster) => cluster,
            None => {
                check_unclaimed(folder)?;
                let founders = size_of_new_cluster(size);
                let config = ClusterConfig { memory: DEFAULT_MEMORY, founders, ..ClusterConfig::default() };
                Self { folder: path::absolute(folder)?, config }
            }
        };
        if !is_new {
            cluster.check_not_emptied()?;
        }
        cluster.update_access(access)?;
        let (empty, filled): (Vec<_>, Vec<_>) =
            cluster.workers().into_iter().partition(LocalWorker::is_removed);
        let config = &mut cluster.config;
        let present = filled.len();
        let present_elastic = filled.iter().filter(|worker| worker.is_elastic).count();
        let present_members = present - present_elastic;
        let wanted_elastic = size.elastic.map_or(present_elastic, |elastic| elastic as usize);
        let usual =
            if present == 0 { config.founders } else { present.max(present_members + wanted_elastic) };
        let wanted = size.workers.map_or(usual, |workers| workers as usize);
        if wanted < present {
            return Err(Failure::invalid(format!(
                "the cluster in {} has {present} workers, and --workers cannot shrink it: see `cluster drain`",
                folder.display()
            ))
            .into());
        }
        let wanted_members = wanted.saturating_sub(wanted_elastic);
        if wanted_members == 0 {
            return Err(Failure::invalid(
                "--elastic must be less than --workers, because a cluster needs members",
            )
            .into());
        }
        if wanted_members < present_members || wanted_elastic < present_elastic {
            return Err(Failure::invalid(format!(
                "the cluster in {} has {present_members} members and {present_elastic} elastic workers, and none can change \
                 its role: raise --workers with --elastic, or see `cluster drain`",
                folder.display()
            ))
            .into());
        }
        if !is_new && wanted_members > present_members && present_members < MIN_MEMBERS_TO_RESIZE {
            let message = format!(
                "the cluster in {} has fewer than three workers, so it keeps its size: start a larger one in another \
                 folder, and copy the tables with `table get` and `table put`",
                folder.display()
            );
            return Err(Failure::new(FailureKind::Refused, message).into());
        }
        config.memory = size.memory.unwrap_or(config.memory);
        ConnectionLimits::check_cluster_size(config.memory, wanted_members, wanted_elastic)?;
        config.network_rate = size.network_rate.or(config.network_rate);
        config.cores = size.cores.or(config.cores);
        let mut reused = Vec::new();
        for (is_elastic, added) in
            [(false, wanted_members - present_members), (true, wanted_elastic - present_elastic)]
        {
            let vacant =
                Vec::from_iter(empty.iter().filter(|worker| worker.is_elastic == is_elastic).take(added));
            let known = config.addresses.len();
            config.grow_to(known + added - vacant.len())?;
            config.elastic.extend((known + 1..=config.addresses.len()).filter(|_| is_elastic));
            reused.extend(vacant);
        }
        if is_new {
            File::create(folder.join(UNFOUNDED_MARKER)).map_err(invalid_path(folder))?;
        }
        for worker in reused {
            fs::remove_file(departure_marker(&worker.data)).map_err(invalid_path(&worker.data))?;
        }
        cluster.save().map_err(invalid_path(folder))?;
        cluster.ensure_key()?;
        Ok(cluster)
    }

    /// Returns the id of the cluster that most of the data folders belong to. The id is not stored anywhere
    /// else, so it cannot be stale after the cluster is founded again.
    pub fn id(&self) -> Option<ClusterId> {
        let mut folders = BTreeMap::<ClusterId, usize>::new();
        for worker in self.workers().iter().filter(|worker| !worker.is_elastic) {
            for cluster in DataFolderLayout::new(&worker.data).marked_clusters().unwrap_or_default() {
                *folders.entry(cluster).or_default() += 1;
            }
        }
        let marks: usize = folders.values().sum();
        folders.into_iter().find(|&(_, count)| 2 * count > marks).map(|(id, _)| id)
    }

    /// Creates a client that is pinned to this cluster's id, unless another id is given.
    pub fn connect(
        &self,
        pinned: Option<ClusterId>,
        given: &CredentialArgs,
        leader_timeout: Duration,
    ) -> Result<Client> {
        Ok(Client::pinned(
            self.addresses(),
            pinned.or_else(|| self.id()),
            leader_timeout,
            Some(self.client_credentials(given)?),
        ))
    }

    /// A copy of this folder has the same addresses, keys and cluster id, so a client cannot tell the workers of the two
    /// apart. But if no worker of this folder runs, whatever listens at their addresses is not this cluster.
    fn check_addresses_are_own(&self) -> Result<(), Failure> {
        let is_taken = |address: &&SocketAddr| {
            TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
        };
        let began = Instant::now();
        while self.is_stopped() {
            let workers = self.workers();
            let active =
                self.config.addresses.iter().zip(&workers).filter(|(_, worker)| !worker.is_removed());
            let Some(address) = active.map(|(address, _)| address).find(is_taken) else { break };
            if began.elapsed() > PORT_RELEASE_TIMEOUT {
                let message = format!(
                    "no worker of the cluster in {} is running, but another program listens at its address {address}. A copy \
                     of a cluster's folder has the addresses of the original, so first stop the other with `cluster down`",
                    self.folder.display()
                );
                return Err(Failure::new(FailureKind::Refused, message));
            }
            std::thread::sleep(PORT_POLL_INTERVAL);
        }
        Ok(())
    }

    fn save(&self) -> std::io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
        draft.write_all(&serde_json::to_vec_pretty(&self.config)?)?;
        draft.as_file().sync_all()?;
        draft.persist(self.folder.join(CONFIG_FILE))?;
        // The configuration is written first, because it marks these folders as belonging to the cluster.
        self.make_private_folders()?;
        tidewater_sys::sync_folder(&self.folder)
    }

    /// Whether the folder is new, or every `cluster up` so far was interrupted before it founded the cluster.
    fn is_unfounded(&self) -> bool {
        self.folder.join(UNFOUNDED_MARKER).exists()
    }

    /// Removes the marker of a new folder once a worker has joined. Every command does this, in case the one that founded
    /// the cluster was killed.
    fn record_founding(&self) -> std::io::Result<()> {
        if !self.is_unfounded() || !self.workers().iter().any(LocalWorker::has_joined) {
            return Ok(());
        }
        match fs::remove_file(self.folder.join(UNFOUNDED_MARKER)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => tidewater_sys::sync_folder(&self.folder),
        }
    }

    fn check_not_emptied(&self) -> Result<(), Failure> {
        if self.workers().iter().any(LocalWorker::has_joined) {
            return Ok(());
        }
        let message = format!(
            "{0} had a cluster, but no folder in {0}/workers has its log any more, so no worker was started. Mount or \
             restore those folders. To start a new, empty cluster, use another folder or delete this one",
            self.folder.display()
        );
        Err(Failure::new(FailureKind::Refused, message))
    }

    pub fn workers(&self) -> Vec<LocalWorker> {
        let worker = |(number, address): (usize, &SocketAddr)| LocalWorker {
            number,
            is_elastic: self.config.elastic.contains(&number),
            address: address.to_string(),
            data: self.folder.join(format!("workers/{number}")),
            log: self.folder.join(format!("logs/{number}.log")),
            lock: self.folder.join(format!("locks/{number}")),
        };
        (1..).zip(&self.config.addresses).map(worker).collect()
    }

    /// Returns the workers that have not been drained or removed.
    pub fn active_workers(&self) -> Vec<LocalWorker> {
        self.workers().into_iter().filter(|worker| !worker.is_removed()).collect()
    }

    /// Marks a worker as removed, so that it is not restarted. If it is only paused, it rejoins when it
    /// resumes. `address` is unknown if the cluster had removed the worker already.
    pub fn mark_removed(&self, id: WorkerId, address: Option<&str>) -> Result<()> {
        let is_it = |worker: &&LocalWorker| match address {
            Some(address) => worker.address == address,
            None => {
                worker.pid().is_none_or(process::is_paused)
                    && DataFolderLayout::new(&worker.data).worker_id() == Some(id)
            }
        };
        for worker in self.workers().iter().filter(is_it) {
            mark_departure(&worker.data).map_err(invalid_path(&worker.data))?;
        }
        Ok(())
    }

    /// Returns the addresses of the members.
    pub fn addresses(&self) -> Vec<String> {
        self.workers().into_iter().filter(|worker| !worker.is_elastic).map(|worker| worker.address).collect()
    }

    pub fn memory(&self) -> ByteCount {
        self.config.memory
    }

    pub fn is_stopped(&self) -> bool {
        self.workers().iter().all(|worker| worker.pid().is_none())
    }

    /// Kills every worker, and returns how many were running. It uses SIGKILL because a worker must survive a
    /// power cut anyway, and a paused one would not handle SIGTERM.
    pub fn down(&self) -> Result<usize> {
        let _lock = lock_cluster(&self.folder)?;
        let running = kill(&self.workers())?;
        // A supervisor may have been about to restart a worker, or may just have done so.
        while process::holder(&self.supervisors_lock()).is_some() {
            if let Some(supervisor) = process::kill_holder(&self.supervisors_lock())?
                && !process::wait_for_exit(&supervisor, EXIT_TIMEOUT)?
            {
                break;
            }
        }
        kill(&self.workers())?;
        if let Some(cluster) = self.id() {
            remove_restart_markers(DEFAULT_RUNTIME_DIR.as_ref(), cluster);
        }
        Ok(running)
    }

    /// Each supervisor holds a shared lock on this file.
    fn supervisors_lock(&self) -> PathBuf {
        self.folder.join("locks/supervisors")
    }
}

impl ClusterConfig {
    fn grow_to(&mut self, workers: usize) -> Result<()> {
        let random_ip =
            || Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let last = self.addresses.last().copied().unwrap_or_else(|| (random_ip(), PORTS.start).into());
        // A program that listens on all addresses occupies its port on this address too.
        let free = (last.port() + 1..PORTS.end).map(|port| SocketAddr::new(last.ip(), port));
        let free = free.filter(|address| TcpListener::bind(address).is_ok());
        self.addresses.extend(free.take(workers - self.addresses.len()));
        if self.addresses.len() < workers {
            let message = format!("there are not {workers} free ports on {}", last.ip());
            return Err(Failure::new(FailureKind::Refused, message).into());
        }
        Ok(())
    }
}

/// Returns the workers that a new local cluster of this size would have. If their stated cores do not fit
/// this machine, they are planned as separate machines.
pub fn hypothetical_members(size: ClusterSize) -> Vec<Member> {
    let workers = size_of_new_cluster(size);
    let are_apart = size.cores.is_some_and(|cores| workers * cores as usize > usable_cores());
    let member = |number: usize| Member {
        id: WorkerId(number as u64),
        address: if are_apart { format!("host-{number}:0") } else { String::new() },
        failure_domain: failure_domain(number),
        memory: size.memory.unwrap_or(DEFAULT_MEMORY),
        cores: size.cores.unwrap_or(cores_per_worker(workers)),
    };
    (1..=workers).map(member).collect()
}

/// Returns the size of a cluster that runs one query. Unless the user has chosen a size, that is one worker
/// with all the cores and most of the free memory, because more workers would only add copying between them.
pub fn size_for_one_query(size: ClusterSize) -> ClusterSize {
    match available_memory() {
        Some(available) if size.workers.is_none() && size.elastic.is_none() && size.memory.is_none() => {
            ClusterSize { workers: Some(1), memory: Some(worker_memory_within(ByteCount(available))), ..size }
        }
        _ => size,
    }
}

/// Leaves a quarter for the page cache and other programs, and at least enough for the client.
fn worker_memory_within(available: ByteCount) -> ByteCount {
    const CLIENT_MEMORY: ByteCount = ByteCount::mib(96);
    let bytes = available.0.saturating_sub(CLIENT_MEMORY.0.max(available.0 / 4));
    ByteCount::mib(bytes >> 20).max(DEFAULT_MEMORY)
}

/// Returns the number of cores that this process may use, given its affinity and its cgroup's quota.
pub fn usable_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn size_of_new_cluster(size: ClusterSize) -> usize {
    let with_three_members = MIN_MEMBERS_TO_RESIZE + size.elastic.unwrap_or(0) as usize;
    size.workers.map_or(default_workers().max(with_three_members), |workers| workers as usize)
}

fn default_workers() -> usize {
    usable_cores().clamp(3, 8)
}

fn cores_per_worker(workers: usize) -> u32 {
    (usable_cores() / workers).max(1) as u32
}

/// Each local worker is its own failure domain, so that files get all their replicas.
fn failure_domain(number: usize) -> String {
    format!("local-{number}")
}

/// A new cluster may share its folder with other files, but must not take over a subfolder that exists.
fn check_unclaimed(folder: &Path) -> Result<(), Failure> {
    let Some(name) = SUBFOLDERS.iter().find(|name| folder.join(name).symlink_metadata().is_ok()) else {
        return Ok(());
    };
    Err(Failure::invalid(format!(
        "{} has no {CONFIG_FILE}, so it is not a cluster's folder, but it already holds \"{name}\": choose another \
         folder. If it was a cluster's, `tidewater recover` can export the tables from its workers' folders",
        folder.display()
    )))
}

/// Takes a lock that keeps two commands from starting or stopping a cluster's workers at once. Every holder
/// releases it in bounded time.
fn lock_cluster(folder: &Path) -> Result<File> {
    let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder)).map_err(invalid_path(folder))?;
    lock.lock()?;
    Ok(lock)
}

/// Kills workers, and returns how many were running. All are signaled before any is awaited, so that none
/// starts to recover from the others' deaths.
fn kill(workers: &[LocalWorker]) -> Result<usize> {
    tidewater_sys::process::raise_open_file_limit();
    let mut dying = Vec::new();
    for worker in workers {
        dying.extend(process::kill_holder(&worker.lock)?.map(|handle| (handle, &worker.address)));
    }
    for (handle, address) in &dying {
        if !process::wait_for_exit(handle, EXIT_TIMEOUT)? {
            let message =
                format!("the worker at {address} was killed, but is still there after {EXIT_TIMEOUT:?}");
            return Err(Failure::new(FailureKind::Faults, message).into());
        }
    }
    Ok(dying.len())
}
