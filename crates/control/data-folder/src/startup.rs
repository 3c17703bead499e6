//! Decides from which state a worker starts, given that its log may be damaged or missing.
//!
//! | The log is | Other workers can supply the rest if | The worker then |
//! |---|---|---|
//! | intact, or has a torn tail | | resumes |
//! | damaged after a valid prefix | the prefix names other members | resumes from the prefix, and treats it as an old disk |
//! | otherwise damaged, or missing | the worker has `--peers` | rejoins its own cluster under a new id |
//! | damaged or missing | they cannot | refuses to start, and leaves the log and the replicas untouched |
//!
//! A worker deletes the replicas that the catalog does not list for it. After the loss of a log, that could destroy
//! data: other logs may be damaged too, and the catalog lists nothing for a new id. So such a worker first
//! *quarantines* its replicas. It hard-links them into a folder from which it never deletes anything, together with
//! a copy of the damaged log.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidewater_consensus::{ConsensusConfig, LogWrite, PersistentState};
use tidewater_storage::{ReplicaName, list_replicas};
use tidewater_types::ClusterId;

use crate::folder::{DataFolderLayout, QUARANTINED_LOG_PREFIX, create_dir_durably};
use crate::lineage::LogLineage;
use crate::log_file::{LogContents, LogFile};
use crate::restart_marker::RestartMarker;
use crate::salvage::LogImage;

/// The log's file, and the restart marker that is kept in step with it.
pub struct MarkedLog {
    file: LogFile,
    runtime_dir: PathBuf,
    /// The marker is opened once the worker has an id. The inner value is `None` if there is no safe place for it.
    marker: OnceCell<Option<RestartMarker>>,
    /// The first write removes this file, because the log then names the worker's cluster.
    departure_marker: Option<PathBuf>,
}

impl MarkedLog {
    /// Returns once the write is durable. After an error, only the same write may be tried again.
    pub fn write(&mut self, write: &LogWrite) -> io::Result<()> {
        let open = || RestartMarker::open(&self.runtime_dir, write.cluster(), write.worker());
        let marker = self.marker.get_or_init(open);
        marker.iter().for_each(|marker| marker.set_pending(write.id()));
        self.file.write(write)?;
        marker.iter().for_each(|marker| marker.set_durable(write.id()));
        if let Some(path) = self.departure_marker.take() {
            let _ = fs::remove_file(path);
        }
        Ok(())
    }
}

/// Opens the log, and restricts `config` to what is safe with the state in which it was found.
pub fn open_log(
    layout: &DataFolderLayout,
    runtime_dir: &Path,
    config: &mut ConsensusConfig,
) -> io::Result<(MarkedLog, Option<PersistentState>)> {
    let mut contents = LogContents::read(&layout.log()).map_err(|error| explain_read_error(layout, error))?;
    let replicas = list_replicas(&layout.files())?;
    let cluster = cluster_of(layout, &contents, &replicas)?;
    if let Some((own, pinned)) = cluster.zip(config.former_cluster).filter(|(own, pinned)| own != pinned) {
        return Err(io::Error::other(format!("it belongs to cluster {own}, and --cluster-id is {pinned}")));
    }
    let departure_marker = Some(layout.departure_marker()).filter(|path| path.exists());
    match (cluster, config.former_cluster) {
        (None, Some(pinned)) => {
            tracing::info!(cluster = %pinned, "the data folder is empty, so this worker waits to join")
        }
        (None, None) => tracing::info!(
            "the data folder is empty, so this worker waits to join its peers' cluster. If there is none yet, found it with \
             `tidewater cluster init`"
        ),
        _ => {}
    }
    let was_discarded = layout.discarded_log_marker().exists();
    let is_lost = contents.is_damaged || (contents.saved.is_none() && cluster.is_some() && !was_discarded);

    if contents.is_damaged {
        // A sole member would elect itself, and would treat the prefix as the whole history.
        contents.saved.take_if(|saved| saved.committed_membership().len() == 1);
    }
    if let (None, Some(cluster)) = (&contents.saved, cluster) {
        if config.peers.iter().all(|peer| *peer == config.me.address) {
            return Err(cannot_rejoin(cluster, &contents));
        }
        tracing::warn!(
            %cluster,
            "the data folder has no usable log, so this worker waits until its own cluster admits it again. \
             If that cluster is gone, use `tidewater recover`. To join another, use an empty folder"
        );
        config.former_cluster = Some(cluster);
    }
    if is_lost {
        quarantine(layout, contents.is_damaged, &replicas)?;
        tracing::error!(
            files = replicas.len(),
            "the log was damaged or missing. What was left of it, and the table files, are kept in {}: remove \
             that folder once `tidewater table list` shows every table with all its copies",
            layout.quarantine().display()
        );
    }
    // Unlike an empty folder, one that holds what is left of the log cannot be a volume that is not mounted.
    config.replaces_lost_disk |= is_lost && !layout.quarantined_logs()?.is_empty();
    let file = LogFile::resume(layout, &contents)?;
    if file.lineage() == LogLineage::Cut && std::mem::take(&mut config.trust_disk) {
        tracing::error!(
            "--trust-disk is ignored, because this log was damaged and has not caught up since. Start the workers that \
             are down. If they are lost for good, use `tidewater recover`"
        );
    }
    // Even a current copy must begin a new epoch, which is all that shows the folder that it came from to be old.
    let is_copy = file.lineage() == LogLineage::Copy;
    let log = MarkedLog { file, runtime_dir: runtime_dir.into(), marker: OnceCell::new(), departure_marker };
    if let Some(saved) = &contents.saved {
        let marker = log.marker.get_or_init(|| RestartMarker::open(runtime_dir, saved.cluster(), saved.id()));
        config.is_log_current = !contents.is_damaged
            && !is_copy
            && marker.as_ref().is_some_and(|it| it.confirm(saved.last_write()));
        if !config.is_log_current {
            tracing::info!(
                "this machine has no record that it wrote this log last, so the log may be an old copy"
            );
        }
    }
    Ok((log, contents.saved))
}

/// An I/O error is not taken for damage. It may pass, and may strike every worker at once, as when shared storage is
/// offline. Cutting each log at the error would then lose commits that are intact.
fn explain_read_error(layout: &DataFolderLayout, error: io::Error) -> io::Error {
    if rustix::io::Errno::from_io_error(&error) != Some(rustix::io::Errno::IO) {
        return error;
    }
    io::Error::other(format!(
        "{} cannot be read: {error}. The log was left as it is, so start again once the disk works. If the error stays \
         and a majority of the workers is up, move that file away, and this worker rejoins with --peers. Otherwise \
         use `tidewater recover`",
        layout.log().display()
    ))
}

/// Returns the cluster that the log, the folder's marker and the replicas name. It fails if they disagree.
fn cluster_of(
    layout: &DataFolderLayout,
    contents: &LogContents,
    replicas: &[(ReplicaName, PathBuf)],
) -> io::Result<Option<ClusterId>> {
    let of_log = contents.saved.iter().map(|saved| (saved.cluster(), "its log"));
    let of_marks = layout.marked_clusters()?.into_iter().map(|cluster| (cluster, "its mark"));
    let of_replicas = replicas.iter().map(|(name, _)| (name.cluster, "a table file"));
    let mut named = of_log.chain(of_marks).chain(of_replicas);
    let Some((cluster, source)) = named.next() else { return Ok(None) };
    match named.find(|(other, _)| *other != cluster) {
        None => Ok(Some(cluster)),
        Some((other, other_source)) => Err(io::Error::other(format!(
            "it mixes two clusters: {source} is of cluster {cluster}, and {other_source} of cluster {other}. \
             Move out what does not belong there"
        ))),
    }
}

fn cannot_rejoin(cluster: ClusterId, contents: &LogContents) -> io::Error {
    let state = if contents.is_damaged { "damaged" } else { "missing" };
    io::Error::other(format!(
        "it belongs to cluster {cluster}, but its log is {state}. No table file was touched. If that cluster \
         has other workers, name them with --peers. If not, export the tables with `tidewater recover`, and \
         start a new cluster in an empty folder"
    ))
}

/// Keeps the replicas and a copy of an intact log that must be discarded, for `tidewater recover`.
pub fn quarantine_log(layout: &DataFolderLayout) -> io::Result<()> {
    quarantine(layout, true, &list_replicas(&layout.files())?)?;
    tracing::error!("the log and the table files are kept in {}", layout.quarantine().display());
    Ok(())
}

/// This is idempotent, so it can be repeated after a crash. The links take no space until the originals are
/// deleted.
fn quarantine(
    layout: &DataFolderLayout,
    has_log: bool,
    replicas: &[(ReplicaName, PathBuf)],
) -> io::Result<()> {
    let folder = layout.quarantine();
    create_dir_durably(&layout.quarantined_files())?;
    for (name, path) in replicas {
        match fs::hard_link(path, layout.quarantined_files().join(name.to_string())) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            linked => linked?,
        }
    }
    File::open(layout.quarantined_files())?.sync_all()?;
    if has_log {
        LogImage::read(&layout.log())?.copy_to(&folder, QUARANTINED_LOG_PREFIX)?;
    }
    Ok(())
}
