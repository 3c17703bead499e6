//! The folder that recovery writes.
//!
//! ```text
//! tidewater-recovery-CLUSTER   says that the folder is a recovery's, and of which cluster
//! logs/                        every log collected so far, and when
//! files/JOB/ID-HASH.parquet    every table file collected so far, under the job or upload that made it
//! tables/NAME/                 each table's newest committed version, as hard links into files/
//! unconfirmed/NAME/            a newer version that may or may not have been committed
//! definitions.sql              the committed schemas, remembered tables, macros and views
//! tidewater-request-ids*       the request ids of the writes
//! ```
//!
//! The last four are rebuilt by every run. Each file and each table appears whole, by a rename.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};
use std::time::SystemTime;

use tidewater_data_folder::LogImage;
use tidewater_datasource::{
    ResultWriter, SCHEMA_PART, decode_schema, is_table_format_folder, schema_with_description,
};
use tidewater_sql::DeclaredType;
use tidewater_storage::ReplicaMeta;
use tidewater_sys::{HashingWriter, sync_folder};
use tidewater_types::{ClusterId, Failure, FileId, JobId, TableManifest};
use xxhash_rust::xxh3::xxh3_64;

use crate::logs::CollectedLog;
use crate::report::LogState;
use crate::sighting::Sightings;
use crate::source::{SourceFolder, SourceLog, Unreadable};

const MARKER_PREFIX: &str = "tidewater-recovery-";
const LOG_PREFIX: &str = "log-";
/// The prefix of a log that must be treated as damaged, even if its checksums are correct.
const SUSPECT_LOG_PREFIX: &str = "log-suspect-";
const NO_ORIGIN_LOG_PREFIX: &str = "log-no-origin-";
const TEMP_PREFIX: &str = ".draft-";
const SCHEMA_PART_WRITER_BYTES: usize = 1 << 20;
/// File systems allow 255 bytes in a name, and a truncated name needs 17 more for its hash.
const MAX_FOLDER_NAME_BYTES: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitStatus {
    /// The last confirmed save of the table.
    Committed,
    /// The newest version in the logs, which may never have been committed, or may have been replaced since.
    Unconfirmed,
    /// The version before that, if the logs cannot show that it is the last confirmed one either.
    Previous,
}

pub(crate) struct OutputFolder {
    root: PathBuf,
    cluster: ClusterId,
    files: BTreeMap<FileId, CollectedFile>,
    /// The names of the sightings that this run has added.
    sightings: Vec<String>,
    /// The marker file. It is locked, so that runs that share the folder take turns.
    _lock: File,
}

struct CollectedFile {
    job: JobId,
    hash: u64,
    /// This is false for a file from an earlier run, which may have been corrupted by a copy since.
    is_verified: bool,
}

impl OutputFolder {
    /// Opens a folder that is new, empty, or from an earlier recovery of the same cluster as `sources`.
    pub fn open(path: &Path, sources: &[SourceFolder]) -> Result<Self, Failure> {
        let refuse = |why: String| Failure::invalid(format!("the output folder {} {why}", path.display()));
        let unusable = |error: io::Error| {
            Failure::unusable_path(&error, refuse(format!("cannot be used: {error}")).message)
        };
        let root = path::absolute(path).map_err(unusable)?;
        // Creating the missing folder would make the path lead somewhere else than where it was checked.
        if let Some(last_up) = root.ancestors().find(|it| it.ends_with("..")) {
            fs::metadata(last_up).map_err(unusable)?;
        }
        let existing = root.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()).unwrap_or_default();
        if let Some(source) = sources.iter().find(|source| existing.starts_with(&source.path)) {
            return Err(refuse(format!("is inside the data folder {}", source.path.display())));
        }
        let names = names_in(&root).map_err(unusable)?;
        let marked: Vec<_> =
            names.iter().filter_map(|name| parse_hex(name.strip_prefix(MARKER_PREFIX)?)).collect();
        if marked.is_empty() && names.iter().any(|name| name != "lost+found") {
            return Err(refuse("is not empty, and is not an earlier recovery's: choose another".into()));
        }
        let of_output = marked.into_iter().map(|cluster| (ClusterId(cluster), path));
        let of_sources =
            sources.iter().flat_map(|source| source.clusters.iter().map(|id| (*id, &*source.path)));
        let cluster = only_cluster(of_output.chain(of_sources))?;
        Self::take(root, cluster).map_err(unusable)
    }

    fn take(root: PathBuf, cluster: ClusterId) -> io::Result<Self> {
        fs::create_dir_all(&root)?;
        let lock = File::create(root.join(format!("{MARKER_PREFIX}{cluster}")))?;
        match lock.lock() {
            Err(error) if error.kind() == ErrorKind::Unsupported => {}
            locked => locked?,
        }
        for name in ["logs", "files", "tables", "unconfirmed"] {
            fs::create_dir_all(root.join(name))?;
        }
        root.ancestors().take(2).try_for_each(sync_folder)?;
        let mut folder = Self { root, cluster, files: BTreeMap::new(), sightings: Vec::new(), _lock: lock };
        for job in names_in(&folder.root.join("files"))?.iter().filter_map(|name| parse_hex(name)).map(JobId)
        {
            for name in names_in(&folder.folder_of(job))? {
                if let Some((id, hash)) = parse_collected_name(&name) {
                    folder.files.insert(id, CollectedFile { job, hash, is_verified: false });
                }
            }
        }
        Ok(folder)
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn add_logs(&mut self, logs: &[&SourceLog]) -> io::Result<()> {
        let folder = self.root.join("logs");
        self.sightings = Sightings::names_for(logs);
        for name in &self.sightings {
            File::create(folder.join(name))?;
        }
        sync_folder(&folder)?;
        logs.iter().try_for_each(|log| {
            let prefix = match (log.is_suspect, log.lacks_origin) {
                (true, _) => SUSPECT_LOG_PREFIX,
                (false, true) => NO_ORIGIN_LOG_PREFIX,
                (false, false) => LOG_PREFIX,
            };
            log.image.copy_to(&folder, prefix)
        })
    }

    /// Reads the collected logs. One that cannot be read is left out with a warning.
    pub fn logs(
        &self,
        stopped_since: Option<SystemTime>,
        warnings: &mut Vec<String>,
    ) -> io::Result<Vec<CollectedLog>> {
        let folder = self.root.join("logs");
        let names = names_in(&folder)?;
        let sightings = Sightings::parse(&names, &self.sightings, stopped_since);
        let mut logs = Vec::new();
        for name in names.iter().filter(|name| name.starts_with(LOG_PREFIX)) {
            let path = folder.join(name);
            match LogImage::read(&path).and_then(|image| image.salvage()) {
                Ok(log) => {
                    let state = match sightings.is_current(name) {
                        _ if log.is_damaged || name.starts_with(SUSPECT_LOG_PREFIX) => LogState::Damaged,
                        true => LogState::Intact,
                        false => LogState::PossiblyOld,
                    };
                    let lacks_origin = name.starts_with(NO_ORIGIN_LOG_PREFIX);
                    logs.extend(log.saved.map(|saved| CollectedLog { saved, state, lacks_origin }));
                }
                Err(error) => warnings.push(format!("{} was left out: {error}", path.display())),
            }
        }
        Ok(logs)
    }

    pub fn write(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let mut temp = temp_builder(0o666).tempfile_in(&self.root)?;
        temp.write_all(contents)?;
        temp.as_file().sync_all()?;
        temp.persist(self.root.join(name))?;
        sync_folder(&self.root)
    }

    pub fn has_file(&self, id: FileId) -> bool {
        self.files.contains_key(&id)
    }

    pub fn job_of(&self, id: FileId) -> Option<JobId> {
        self.files.get(&id).map(|file| file.job)
    }

    pub fn files_by_job(&self) -> BTreeMap<JobId, usize> {
        let mut counts = BTreeMap::new();
        self.files.values().for_each(|file| *counts.entry(file.job).or_default() += 1);
        counts
    }

    pub fn folder_of(&self, job: JobId) -> PathBuf {
        self.root.join("files").join(job.to_string())
    }

    fn path_of(&self, id: FileId) -> PathBuf {
        let CollectedFile { job, hash, .. } = self.files[&id];
        self.folder_of(job).join(format!("{id}-{hash:016x}.parquet"))
    }

    /// Adds the file that `write` produces, unless that finds its source unreadable.
    pub fn add_file(
        &mut self,
        tag: ReplicaMeta,
        write: impl FnOnce(&mut dyn Write) -> io::Result<Result<(), Unreadable>>,
    ) -> io::Result<Result<(), Unreadable>> {
        let temp = temp_builder(0o666).tempfile_in(&self.root)?;
        let mut writer = HashingWriter::new(temp.as_file());
        if let Err(unreadable) = write(&mut writer)? {
            return Ok(Err(unreadable));
        }
        let hash = writer.finish().1;
        temp.as_file().sync_all()?;
        let folder = self.folder_of(tag.owner);
        fs::create_dir_all(&folder)?;
        self.files.insert(tag.id, CollectedFile { job: tag.owner, hash, is_verified: true });
        temp.persist(self.path_of(tag.id))?;
        folder.ancestors().take(2).try_for_each(sync_folder).map(Ok)
    }

    /// Checks a collected file against the hash in its name. One that fails is set aside, with a warning.
    pub fn verify_file(&mut self, id: FileId) -> io::Result<Option<String>> {
        if self.files[&id].is_verified {
            return Ok(None);
        }
        let path = self.path_of(id);
        let mut sink = HashingWriter::new(io::sink());
        io::copy(&mut File::open(&path)?, &mut sink)?;
        if sink.finish().1 == self.files[&id].hash {
            return Ok(None);
        }
        self.files.remove(&id);
        fs::rename(&path, path.with_extension("corrupt"))?;
        Ok(Some(format!("{} has changed since it was collected: collect it again", path.display())))
    }

    /// Removes the tables of earlier runs. It fails if a table's folder has a file that could not be rebuilt.
    pub fn clear_tables(&self) -> io::Result<()> {
        let is_replaceable =
            |name: &str| name == SCHEMA_PART || parse_part_name(name).is_some_and(|id| self.has_file(id));
        for parent in
            [CommitStatus::Committed, CommitStatus::Unconfirmed].map(|status| self.parent_of(status))
        {
            for table in names_in(&parent)?.iter().map(|name| parent.join(name)) {
                if let Some(name) = names_in(&table)?.iter().find(|name| !is_replaceable(name)) {
                    let path = table.join(name);
                    let message =
                        format!("{} is not among the collected files: move it away", path.display());
                    return Err(io::Error::other(message));
                }
                // Rename the folder first, so that a crash cannot leave part of a table under its name.
                let discarded = temp_builder(0o777).tempdir_in(&self.root)?;
                fs::rename(table, discarded.path())?;
            }
        }
        Ok(())
    }

    /// Creates the folder of a table whose files have all been collected, and returns its path.
    pub fn publish(&self, status: CommitStatus, name: &str, manifest: &TableManifest) -> io::Result<PathBuf> {
        let mut temp = temp_builder(0o777).tempdir_in(&self.root)?;
        for (position, file) in manifest.files.iter().enumerate() {
            let part = temp.path().join(format!("part-{position:06}-{}.parquet", file.id));
            link_or_copy(&self.path_of(file.id), &part)?;
        }
        let schema = decode_schema(&manifest.schema).map_err(io::Error::other)?;
        let described = schema_with_description(&schema, &schema);
        let has_declared_types = schema.fields().iter().any(|it| DeclaredType::of(it).is_some());
        if manifest.files.is_empty() || has_declared_types || described.is_some() {
            let schema = described.map_or(schema, Into::into);
            let file = File::create(temp.path().join(SCHEMA_PART))?;
            let writer =
                ResultWriter::new(file, schema, SCHEMA_PART_WRITER_BYTES).map_err(io::Error::other)?;
            writer.finish().map_err(io::Error::other)?.sync_all()?;
        }
        sync_folder(temp.path())?;
        // No table's folder has a dot in its name.
        let suffix = if status == CommitStatus::Previous { ".previous" } else { "" };
        let target = self.parent_of(status).join(folder_name(name) + suffix);
        fs::rename(temp.path(), &target)?;
        temp.disable_cleanup(true);
        sync_folder(&self.parent_of(status))?;
        Ok(target)
    }

    fn parent_of(&self, status: CommitStatus) -> PathBuf {
        self.root.join(match status {
            CommitStatus::Committed => "tables",
            CommitStatus::Unconfirmed | CommitStatus::Previous => "unconfirmed",
        })
    }
}

fn only_cluster<'a>(mut found: impl Iterator<Item = (ClusterId, &'a Path)>) -> Result<ClusterId, Failure> {
    let nothing =
        || Failure::invalid("found no readable log and no table file: name data folders with --data");
    let (cluster, place) = found.next().ok_or_else(nothing)?;
    match found.find(|(other, _)| *other != cluster) {
        None => Ok(cluster),
        Some((other, other_place)) => Err(Failure::invalid(format!(
            "{} has data of cluster {cluster}, and {} of cluster {other}: recover one cluster at a time",
            place.display(),
            other_place.display()
        ))),
    }
}

/// A table's name may be any text, so all but plain characters are percent-encoded. So are the underscores of a name
/// such as `_delta_log`, which would make readers refuse the folder and its neighbours.
fn folder_name(table: &str) -> String {
    let is_reserved = is_table_format_folder(table);
    let encode = |byte: u8| match byte {
        b'_' if is_reserved => "%5F".into(),
        b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'_' | b'-' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    let name: String = table.bytes().map(encode).collect();
    if name.len() <= MAX_FOLDER_NAME_BYTES {
        return name;
    }
    format!("{}~{:016x}", &name[..MAX_FOLDER_NAME_BYTES], xxh3_64(table.as_bytes()))
}

fn parse_hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16)
}

fn parse_collected_name(name: &str) -> Option<(FileId, u64)> {
    let (id, hash) = name.strip_suffix(".parquet")?.split_once('-')?;
    Some((FileId(parse_hex(id)?), parse_hex(hash)?))
}

fn parse_part_name(name: &str) -> Option<FileId> {
    let (_, id) = name.strip_prefix("part-")?.strip_suffix(".parquet")?.split_once('-')?;
    parse_hex(id).map(FileId)
}

/// The umask narrows `mode`, as for anything else that is created.
fn temp_builder(mode: u32) -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(TEMP_PREFIX).permissions(Permissions::from_mode(mode));
    builder
}

/// Some network file systems have no hard links.
fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to).or_else(|_| fs::copy(from, to).and_then(|_| File::open(to)?.sync_all()))
}

/// A folder that does not exist has no entries.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_name_cannot_leave_its_folder_or_outgrow_a_file_name() {
        assert_eq!(folder_name("totals_2027-01"), "totals_2027-01");
        assert_eq!(folder_name("../a b"), "%2E%2E%2Fa%20b");
        let long = ["a", "b"].map(|last| folder_name(&("/".repeat(254) + last)));
        assert!(long[0] != long[1] && long[0].len() <= 255);
    }
}
