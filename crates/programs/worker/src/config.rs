//! A worker's configuration, and the errors that can stop a worker.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_data_folder::DataFolderError;
use tidewater_datasource::AllowedPaths;
use tidewater_rpc::{Credentials, NO_WORKER};
use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{ByteCount, ClusterId, Failure, Member, WorkerId};

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The folder for the log, replicas and runs. It is created if necessary.
    pub data: PathBuf,
    /// A folder in tmpfs, for the restart marker.
    pub runtime_dir: PathBuf,
    pub listen: SocketAddr,
    /// The address for HTTP health checks, if they are enabled.
    pub health: Option<SocketAddr>,
    /// Where others reach this worker, as `host:port`, if not at `listen`.
    pub advertise: Option<String>,
    /// Whether the worker only runs tasks and holds runs, with no vote, log or replicas.
    pub is_elastic: bool,
    /// The seeds of the cluster to join, which are used while the data folder has no log.
    pub peers: Vec<String>,
    /// The only cluster that this worker may belong to. With it, the worker is never a founder.
    pub cluster_id: Option<ClusterId>,
    /// The memory cap, which covers the worker and its executors.
    pub memory: ByteCount,
    pub cores: u32,
    /// The machine or rack. By default, the workers that share a kernel share a failure domain.
    pub failure_domain: Option<String>,
    /// The limit on data bytes per second, in each direction.
    pub network_rate: Option<ByteCount>,
    /// The limits that the operator has stated, for the planner.
    pub io_limits: tidewater_types::IoLimits,
    /// The operator's assurance that the data folder is not an old copy, which lets the worker vote immediately.
    pub trust_disk: bool,
    /// The operator's assurance that the data folder of the member that had this address is gone for good.
    pub replaces_lost_disk: bool,
    /// How long the worker may wait after SIGTERM for the jobs that need it.
    pub grace: Duration,
    /// Without credentials, anyone who can reach `listen` is trusted.
    pub credentials: Option<Credentials>,
    /// The paths that jobs may read here.
    pub allowed_paths: AllowedPaths,
    /// An S3 prefix or a shared folder that may hold runs too, and whether every run is saved there.
    pub spill_store: Option<String>,
    pub writes_through: bool,
    /// A hash of the sources from which this program was built.
    pub source_hash: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Invalid(#[from] Failure),
    #[error("could not listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Folder(#[from] DataFolderError),
    #[error("this worker cannot join, because {0}")]
    JoinRefused(String),
    #[error("{}", Build::CURRENT.refusal(*.0))]
    Unsupported(FormatVersion),
    #[error("the worker failed: {0}")]
    System(#[from] io::Error),
}

impl WorkerConfig {
    /// Whether all its peers are names of its own socket. A sole member from release 0.2 takes any other peer for a sign that
    /// its folder is a backup from before the cluster grew, and waits.
    pub(crate) async fn has_only_itself_as_peer(&self, address: &str) -> bool {
        const LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
        let is_local =
            |it: &SocketAddr| it.ip().is_loopback() || std::net::UdpSocket::bind((it.ip(), 0)).is_ok();
        let is_own = |it: &SocketAddr| {
            *it == self.listen || self.listen.ip().is_unspecified() && it.port() == self.listen.port()
        };
        for peer in self.peers.iter().filter(|&peer| peer != address) {
            let Ok(Ok(found)) = tokio::time::timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host(peer)).await
            else {
                return false;
            };
            let found = Vec::from_iter(found);
            if !(found.iter().any(is_own) && found.iter().all(is_local)) {
                return false;
            }
        }
        true
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.credentials.as_ref().is_some_and(Credentials::encrypts)
    }

    /// Returns this worker's record, in which a member has no id yet. `bound` is the address on which it actually listens.
    pub(crate) fn member(&self, bound: SocketAddr) -> Result<Member, WorkerError> {
        if self.advertise.is_none() && bound.ip().is_unspecified() {
            let message = format!("nobody can connect to {bound}: say where this worker is with --advertise");
            return Err(Failure::invalid(message).into());
        }
        let failure_domain = match &self.failure_domain {
            Some(failure_domain) => failure_domain.clone(),
            None => kernel_name()?,
        };
        let address = self.advertise.clone().unwrap_or(bound.to_string());
        let id = if self.is_elastic { WorkerId::elastic(&address) } else { NO_WORKER };
        Ok(Member { id, address, failure_domain, memory: self.memory, cores: self.cores.max(1) })
    }
}

/// Names the running kernel. Containers have host names of their own, but share their machine's boot id. A reboot changes
/// the name for all of a machine's workers, and none of them is up again until its record has the new one.
fn kernel_name() -> Result<String, Failure> {
    const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
    /// Two of 4,000 machines have the same 48 bits once in 35 million times, and would then only count as one.
    const DIGITS: usize = 12;
    let boot_id = std::fs::read_to_string(BOOT_ID).map_err(|error| {
        Failure::invalid(format!(
            "{BOOT_ID} cannot be read ({error}): name this machine with --failure-domain"
        ))
    })?;
    Ok("kernel-".chars().chain(boot_id.chars().filter(char::is_ascii_hexdigit).take(DIGITS)).collect())
}
