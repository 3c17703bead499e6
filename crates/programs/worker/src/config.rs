//! How a worker is set up, and why it may fail to start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_datasource::AllowedPaths;
use tidewater_rpc::{Credentials, NO_WORKER};
use tidewater_types::{ByteCount, Failure, Member};

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The folder for the log, table files and runs. It is made if need be.
    pub data: PathBuf,
    /// A folder in tmpfs, for the restart marker.
    pub runtime_dir: PathBuf,
    pub listen: SocketAddr,
    /// Where to answer probes over HTTP, if anywhere.
    pub health: Option<SocketAddr>,
    /// Where others reach this worker, as `host:port`, if not at `listen`.
    pub advertise: Option<String>,
    /// Addresses of the cluster to join, used only while the data folder is empty. Workers that are
    /// in their own list found a cluster if all of them are empty. With none, it founds one alone.
    pub peers: Vec<String>,
    /// The cap on the whole process.
    pub memory: ByteCount,
    pub cores: u32,
    /// The machine or rack. The default is the host's name.
    pub failure_domain: Option<String>,
    /// The most bytes of data a second, each way.
    pub network_rate: Option<ByteCount>,
    /// The limits that the operator has stated, for the planner.
    pub io_limits: tidewater_types::IoLimits,
    /// The operator's word that the data folder is not an old copy, so that the worker may vote at once.
    pub trust_disk: bool,
    /// After SIGTERM, how long it may wait for the jobs that need it.
    pub grace: Duration,
    /// With none, anyone who can reach `listen` is believed.
    pub credentials: Option<Credentials>,
    /// The paths that jobs may read here.
    pub allowed_paths: AllowedPaths,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Invalid(#[from] Failure),
    #[error("could not listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("another worker is using the data folder {}", .0.display())]
    FolderInUse(PathBuf),
    #[error("could not use the data folder {}: {source}", folder.display())]
    Folder { folder: PathBuf, source: io::Error },
    #[error("this worker was removed from its cluster, and needs --peers to join again")]
    Removed,
    #[error("the worker could not go on: {0}")]
    System(#[from] io::Error),
}

impl WorkerConfig {
    /// This worker as others will know it, once it has an id. `bound` is where it really listens.
    pub(crate) fn member(&self, bound: SocketAddr) -> Result<Member, WorkerError> {
        if self.advertise.is_none() && bound.ip().is_unspecified() {
            let message =
                format!("nobody can connect to {bound}: say where this worker is with --advertise");
            return Err(Failure::invalid(message).into());
        }
        let failure_domain = match &self.failure_domain {
            Some(failure_domain) => failure_domain.clone(),
            None => std::fs::read_to_string("/proc/sys/kernel/hostname")?.trim().into(),
        };
        let address = self.advertise.clone().unwrap_or(bound.to_string());
        Ok(Member { id: NO_WORKER, address, failure_domain: failure_domain, memory: self.memory, cores: self.cores.max(1) })
    }
}
