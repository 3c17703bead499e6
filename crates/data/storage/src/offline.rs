//! Lists and reads a folder of replicas without a running worker, and without changing the folder.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use crate::local::{LocalReplica, ReplicaReader};
use tidewater_types::{ByteCount, ClusterId};

use crate::ReplicaMeta;

/// A replica's file name. It includes the cluster id, so the replica's origin is known even if the log is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaName {
    pub cluster: ClusterId,
    pub meta: ReplicaMeta,
}

impl fmt::Display for ReplicaName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}-{}", self.meta.id, self.meta.owner, self.meta.size.0, self.cluster)
    }
}

impl ReplicaName {
    /// Opens the replica of this name at `path`, for sequential reading.
    pub fn open(self, path: &Path) -> io::Result<ReplicaReader> {
        LocalReplica { path: path.into(), file: self.meta.id, size: self.meta.size }.open_caching(1)
    }

    /// Returns `None` unless the file has exactly the name that the store would give a replica.
    pub(crate) fn parse(path: &Path) -> Option<Self> {
        let text = path.file_name()?.to_str()?;
        let [id, owner, size, cluster] = text.split('-').collect::<Vec<_>>()[..] else { return None };
        let meta = ReplicaMeta {
            id: id.parse().ok()?,
            owner: owner.parse().ok()?,
            size: ByteCount(size.parse().ok()?),
        };
        let name = Self { cluster: ClusterId(u64::from_str_radix(cluster, 16).ok()?), meta };
        (name.to_string() == text).then_some(name)
    }
}

/// Lists the replicas in a folder, with their paths. A missing folder has none.
pub fn list_replicas(folder: &Path) -> io::Result<Vec<(ReplicaName, PathBuf)>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut replicas = Vec::new();
    for entry in entries {
        let path = entry?.path();
        replicas.extend(ReplicaName::parse(&path).map(|name| (name, path)));
    }
    Ok(replicas)
}
