//! Exporting a cluster's tables from whichever of its data folders survive, with no worker running.
//!
//! The data folders are only ever read. Recovery has two steps, and every run does both:
//!
//! 1. *Collect.* Each folder's logs, and each table file whose checksums verify, are copied into the
//!    output folder. Their names there depend only on their contents.
//! 2. *Assemble.* The collected log with the highest commit index is replayed, and each table whose files
//!    have all been collected is laid out as a folder of Parquet files. If the missing logs could have a later
//!    save, no table counts as recovered, and all are laid out as unconfirmed.
//!
//! So the folders need not be on one machine. Runs that share an output folder add up, in any order, and
//! so do output folders that are copied into one another. But a log proves nothing about what the cluster did after it
//! was collected, so `sighting` decides which still count.

mod definitions;
mod logs;
mod output;
mod report;
mod request_ids;
mod sighting;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tidewater_control::protocol::CatalogVersion;
use tidewater_types::{ByteCount, Failure, FailureKind, FileId, TableManifest, format};

use crate::logs::CollectedLogs;
use crate::output::{CommitStatus, OutputFolder};
pub use crate::report::{LogState, MissingFile, RecoveredTable, RecoveryReport, UnlistedFiles, WorkerLog};
pub use crate::request_ids::request_ids_beside;
use crate::request_ids::{REQUEST_IDS_FILE, UNCONFIRMED_REQUEST_IDS_FILE};
use crate::source::{FileReplicas, SourceFolder};

/// Collects `data_folders` into `output`, and assembles every table that can be. As each file is
/// collected, `progress` is given its size and that of all the files to collect.
///
/// `trusts_copies` is the operator's word that no folder is a copy from before its cluster last ran, and
/// `stopped_since` that the cluster has saved nothing since that time.
pub fn recover(
    data_folders: &[PathBuf],
    trusts_copies: bool,
    stopped_since: Option<SystemTime>,
    output: &Path,
    progress: impl Fn(ByteCount, ByteCount),
) -> Result<RecoveryReport, Failure> {
    let mut warnings = Vec::new();
    let sources = SourceFolder::read_all(data_folders, trusts_copies, &mut warnings)?;
    let mut folder = OutputFolder::open(output, &sources)?;
    let failed =
        |error: io::Error| Failure::new(FailureKind::Faults, format!("{}: {error}", output.display()));
    warnings.extend(collect(&sources, &mut folder, progress).map_err(failed)?);
    assemble(&mut folder, trusts_copies, stopped_since, warnings).map_err(failed)
}

/// Returns a warning for each file of which these folders hold only corrupt replicas.
fn collect(
    sources: &[SourceFolder],
    output: &mut OutputFolder,
    progress: impl Fn(ByteCount, ByteCount),
) -> io::Result<Vec<String>> {
    let mut wanted = BTreeMap::<FileId, FileReplicas>::new();
    for source in sources {
        for (name, path) in source.replicas.iter().filter(|(name, _)| !output.has_file(name.meta.id)) {
            let replicas =
                wanted.entry(name.meta.id).or_insert(FileReplicas { name: *name, paths: Vec::new() });
            replicas.paths.push(path.clone());
        }
    }
    let total = wanted.values().map(|replicas| replicas.name.meta.size).sum();
    let mut warnings = Vec::new();
    for replicas in wanted.values() {
        let tag = replicas.name.meta;
        if let Err(unreadable) = output.add_file(tag, |writer| replicas.write_to(writer))? {
            warnings.push(format!("file {} was not collected: {unreadable}", tag.id));
        }
        progress(tag.size, total);
    }
    // The earlier tables go before the logs that may outdate them come, so a run that fails leaves no such mixture.
    output.clear_tables()?;
    if !sources.is_empty() {
        output.add_logs(&Vec::from_iter(sources.iter().flat_map(|source| &source.logs)))?;
    }
    Ok(warnings)
}

fn assemble(
    output: &mut OutputFolder,
    trusts_copies: bool,
    stopped_since: Option<SystemTime>,
    mut warnings: Vec<String>,
) -> io::Result<RecoveryReport> {
    let logs = CollectedLogs::new(output.logs(stopped_since, &mut warnings)?, trusts_copies);
    if logs.leave_out_later_commits() {
        warnings.push("an old or damaged log has later commits than the intact ones, and was not used, since the cluster may have been restored".into());
    }
    let committed = logs.committed_catalog();
    let latest = logs.latest_catalog();
    output.write("definitions.sql", definitions::script(committed.definitions())?.as_bytes())?;
    output.write(REQUEST_IDS_FILE, &format::encode_oldest(&committed.write_filter()))?;
    output.write(UNCONFIRMED_REQUEST_IDS_FILE, &format::encode_oldest(&latest.write_filter()))?;

    let committed_files =
        BTreeMap::from_iter(committed.tables().map(|(_, version, manifest)| (version, manifest.files.len())));
    // An insert adds files to a table, and keeps its version.
    let is_newer = |(_, version, manifest): &(&str, CatalogVersion, TableManifest)| {
        version.0 > logs.commit_index()
            || committed_files.get(version).is_some_and(|&files| files < manifest.files.len())
    };
    let has_every_confirmed_save = logs.have_every_confirmed_save();
    let changing = BTreeSet::from_iter(latest.tables().filter(is_newer).map(|(name, ..)| name));
    let [committed_schemas, latest_schemas] =
        [&committed, &latest].map(|it| definitions::schemas_in(&it.definitions()));
    let mut tables = Vec::new();
    for (name, version, manifest) in committed.tables() {
        let status = match (has_every_confirmed_save, changing.contains(name)) {
            (true, _) => CommitStatus::Committed,
            (false, true) => CommitStatus::Previous,
            (false, false) => CommitStatus::Unconfirmed,
        };
        tables.push(assemble_table(
            output,
            status,
            &committed_schemas,
            name,
            version,
            &manifest,
            &mut warnings,
        )?);
    }
    let mut uncommitted = Vec::new();
    for (name, version, manifest) in latest.tables().filter(is_newer) {
        let status = CommitStatus::Unconfirmed;
        uncommitted.push(assemble_table(
            output,
            status,
            &latest_schemas,
            name,
            version,
            &manifest,
            &mut warnings,
        )?);
    }
    if logs.has_uncommitted_entries() {
        for (name, ..) in committed.tables().filter(|(name, ..)| !latest.has_table(name)) {
            warnings
                .push(format!("table {name} was being dropped, and no log says whether that was committed"));
        }
    }
    let published: BTreeSet<_> =
        committed.files().chain(latest.files()).filter_map(|id| output.job_of(id)).collect();
    let unlisted = output.files_by_job().into_iter().filter_map(|(job, files)| {
        let is_accounted_for = published.contains(&job) || committed.has_ended(job) || latest.has_ended(job);
        let was_running = committed.is_open(job) || latest.is_open(job);
        let path = output.folder_of(job);
        (!is_accounted_for).then(|| UnlistedFiles { job: job.to_string(), was_running, files, path })
    });
    let mut report = RecoveryReport {
        cluster: output.cluster().to_string(),
        has_every_confirmed_save,
        outvotes_one_old_log: logs.outvote_one_old_log(),
        workers: logs.workers(),
        tables,
        unlisted: unlisted.collect(),
        warnings,
        errors: Vec::new(),
    };
    report.explain_missing_files();
    report.explain_logs();
    uncommitted.into_iter().for_each(|table| report.add_uncommitted(table));
    Ok(report)
}

fn assemble_table(
    output: &mut OutputFolder,
    status: CommitStatus,
    schemas: &BTreeSet<String>,
    name: &str,
    version: CatalogVersion,
    manifest: &TableManifest,
    warnings: &mut Vec<String>,
) -> io::Result<RecoveredTable> {
    if manifest.files.iter().all(|file| output.has_file(file.id)) {
        for file in &manifest.files {
            warnings.extend(output.verify_file(file.id)?);
        }
    }
    let missing = manifest.files.iter().filter(|file| !output.has_file(file.id));
    let missing_files: Vec<_> = missing.map(MissingFile::new).collect();
    let path = missing_files.is_empty().then(|| output.publish(status, name, manifest)).transpose()?;
    Ok(RecoveredTable {
        put_as: definitions::put_as(name, schemas),
        name: name.into(),
        version: version.0,
        committed: status == CommitStatus::Committed,
        rows: manifest.rows(),
        files: manifest.files.len(),
        missing_files,
        path,
    })
}
