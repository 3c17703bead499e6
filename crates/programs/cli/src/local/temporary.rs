//! A cluster that lasts for one command, and leaves nothing behind even if that command is killed.
//!
//! The kernel kills its workers when this process exits. A small *cleaner* process removes its folder. The
//! cleaner reads a pipe from this process, and that pipe closes however this process exits.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs, io};

use tidewater_types::ByteCount;

use super::{ClusterKind, LocalCluster, StartedCluster};
use crate::args::ClusterSize;
use crate::args::security::AccessArgs;
use crate::error::{Result, invalid_path};

const PREFIX: &str = "tidewater-temporary-";
/// An empty file, without which the cleaner removes nothing.
const OWNERSHIP_MARKER: &str = "tidewater-temporary";
const CLUSTER: &str = "cluster";
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub struct TemporaryCluster {
    folder: PathBuf,
    cleaner: Child,
    started: Option<StartedCluster>,
}

impl TemporaryCluster {
    /// Creates the folder, without starting workers.
    pub fn new() -> Result<Self> {
        let parent_folder = parent_folder();
        let folder = tempfile::Builder::new()
            .prefix(PREFIX)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(&parent_folder)
            .map_err(invalid_path(&parent_folder))?;
        fs::File::create(folder.path().join(OWNERSHIP_MARKER)).map_err(invalid_path(&parent_folder))?;
        let mut command = Command::new(env::current_exe()?);
        command.arg("clean-up").arg(folder.path()).process_group(0);
        let cleaner = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { folder: folder.keep(), cleaner, started: None })
    }

    /// Starts a cluster for several statements, and returns it with the value of `--cluster` that reaches it.
    pub async fn for_session(size: ClusterSize) -> Result<(String, Self)> {
        let mut cluster = Self::new()?;
        cluster.start(super::size_for_one_query(size), ClusterKind::Temporary).await?;
        Ok((cluster.folder.join(CLUSTER).display().to_string(), cluster))
    }

    /// Returns the folder, for other files that should be removed with the cluster.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn free_disk(&self) -> Option<ByteCount> {
        let system = rustix::fs::statvfs(&self.folder).ok()?;
        Some(ByteCount(system.f_bavail * system.f_frsize)).filter(|free| free.0 > 0)
    }

    /// Starts the workers. Await this on the main thread, because the kernel ties a child to the thread that
    /// started it.
    pub async fn start(&mut self, size: ClusterSize, kind: ClusterKind) -> Result<&LocalCluster> {
        let started =
            LocalCluster::up(&self.folder.join(CLUSTER), size, &AccessArgs::default(), kind, false).await?;
        Ok(&self.started.insert(started).cluster)
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if let Some(started) = &mut self.started {
            started.stop_children();
        }
        // Waiting closes the cleaner's pipe first.
        let _ = self.cleaner.wait();
    }
}

/// The cleaner's main function.
pub fn clean_up(folder: &Path) -> Result<()> {
    if !folder.join(OWNERSHIP_MARKER).is_file() {
        return Err(invalid_path(folder)(io::Error::other("not a temporary cluster's folder")).into());
    }
    io::copy(&mut io::stdin(), &mut io::sink())?;
    if let Some(cluster) = LocalCluster::find(&folder.join(CLUSTER))? {
        cluster.down()?;
    }
    // The removal is retried once, because a worker that was just starting may add a file during it.
    Ok(fs::remove_dir_all(folder).or_else(|_| fs::remove_dir_all(folder))?)
}

/// Returns `TMPDIR` if it is set, and otherwise a folder on a real disk, because spilling to tmpfs fills
/// memory.
fn parent_folder() -> PathBuf {
    let on_disk = |folder: &&str| {
        rustix::fs::statfs(*folder).is_ok_and(|system| system.f_type as u64 != TMPFS_MAGIC)
            && tempfile::tempfile_in(folder).is_ok()
    };
    match env::var_os("TMPDIR") {
        Some(chosen) => chosen.into(),
        None => ["/tmp", "/var/tmp", "."].into_iter().find(on_disk).unwrap_or("/tmp").into(),
    }
}
