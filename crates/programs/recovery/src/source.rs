//! Reading a surviving data folder. Nothing here opens a file for writing.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidewater_consensus::PersistentState;
use tidewater_data_folder::{DataFolderLayout, LogContents, LogImage, LogLineage};
use tidewater_storage::{ReplicaName, ReplicaReader, list_replicas};
use tidewater_sys::{ALIGN, PageBuffer};
use tidewater_types::{ClusterId, Failure};

const BLOCK_BYTES: usize = 4 << 20;

pub(crate) struct SourceFolder {
    /// The canonical path, without symbolic links.
    pub path: PathBuf,
    /// The cluster id of each log and table file in the folder.
    pub clusters: Vec<ClusterId>,
    pub logs: Vec<SourceLog>,
    pub replicas: Vec<(ReplicaName, PathBuf)>,
}

pub(crate) struct SourceLog {
    pub image: LogImage,
    /// Whether it may look intact and be old. That is so if it was quarantined or could be read only in part, or if
    /// the worker has restarted from part of a damaged log and may not have caught up since.
    pub is_suspect: bool,
    /// Whether it is a copy that the operator has not vouched for.
    pub may_be_backup: bool,
    /// See [`LogLineage::is_unrecorded`].
    pub lacks_origin: bool,
}

struct SalvagedLog {
    contents: LogContents,
    is_unchanged_copy: bool,
}

impl SalvagedLog {
    /// Whether `current` lacks nothing that its worker acknowledged, although this log was quarantined in its folder.
    fn is_superseded_by(&self, current: &PersistentState) -> bool {
        match &self.contents.saved {
            // A copy that was damaged later may have lost the claim with which the worker restarted.
            Some(prefix) if prefix.id() == current.id() => {
                self.is_unchanged_copy && current.has_caught_up_since(prefix)
            }
            // The worker rejoined under a new id, which has forgotten nothing. If the old id is still a member, it is
            // judged by this log. A log that was quarantined undamaged has saves that the cluster never got.
            Some(_) => self.contents.is_damaged,
            // The same holds if the worker found no state either. But if the copy was damaged later, the worker may
            // have restarted from a part of it.
            None => self.is_unchanged_copy,
        }
    }
}

impl SourceFolder {
    /// Reads as much as possible of each folder, with a warning for every unreadable part. Damage in one
    /// folder never prevents the use of the others. It fails only if nothing can be read in any folder.
    pub fn read_all(
        paths: &[PathBuf],
        trusts_copies: bool,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<Self>, Failure> {
        let folders = Vec::from_iter(paths.iter().map(|path| Self::read(path, trusts_copies, warnings)));
        if !folders.is_empty() && folders.iter().all(Self::is_empty) {
            return Err(Failure::invalid(warnings.join("; ")));
        }
        Ok(folders)
    }

    fn is_empty(&self) -> bool {
        self.logs.is_empty() && self.replicas.is_empty()
    }

    fn read(path: &Path, trusts_copies: bool, warnings: &mut Vec<String>) -> Self {
        let mut warn = |what: &Path, error: &io::Error| {
            warnings.push(format!("{} could not be read: {error}", what.display()))
        };
        let path = path.canonicalize().inspect_err(|error| warn(path, error)).unwrap_or_else(|_| path.into());
        let layout = DataFolderLayout::new(&path);
        let quarantined = layout.quarantined_logs().inspect_err(|error| warn(&path, error));
        let mut folder = Self { path, clusters: Vec::new(), logs: Vec::new(), replicas: Vec::new() };
        for files in [layout.files(), layout.quarantined_files()] {
            folder
                .replicas
                .extend(list_replicas(&files).inspect_err(|error| warn(&files, error)).unwrap_or_default());
        }
        folder.clusters.extend(folder.replicas.iter().map(|(name, _)| name.cluster));
        // Adds a log as a suspect one. It returns what was read, unless the disk has failed.
        let mut add_log =
            |log: &Path| match LogImage::read(log).and_then(|image| Ok((image.salvage()?, image))) {
                Ok((contents, image)) => {
                    let is_whole = image.read_error.as_ref().inspect(|error| warn(log, error)).is_none();
                    folder.clusters.extend(contents.saved.as_ref().map(|saved| saved.cluster()));
                    let is_unchanged_copy = image.is_unchanged_copy();
                    folder.logs.push(SourceLog {
                        image,
                        is_suspect: true,
                        may_be_backup: false,
                        lacks_origin: false,
                    });
                    is_whole.then_some(SalvagedLog { contents, is_unchanged_copy })
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                Err(error) => {
                    warn(log, &error);
                    None
                }
            };
        let prefixes = quarantined.map(|logs| Vec::from_iter(logs.iter().map(|log| add_log(log))));
        let current = add_log(&layout.log()).and_then(|log| log.contents.saved);
        if let (Some(current), Ok(prefixes)) = (current, prefixes)
            && prefixes.iter().all(|prefix| prefix.as_ref().is_some_and(|it| it.is_superseded_by(&current)))
        {
            let lineage = LogLineage::of(&layout, &current).unwrap_or(LogLineage::Copy);
            let log = folder.logs.last_mut().expect("the current log was added last");
            log.is_suspect = lineage == LogLineage::Cut;
            log.may_be_backup = lineage == LogLineage::Copy && !trusts_copies;
            log.lacks_origin = LogLineage::is_unrecorded(&layout);
        }
        if folder.is_empty() {
            warnings.push(format!(
                "the data folder {}: it has no log and no table files that can be read. Name what a worker had as --data",
                folder.path.display()
            ));
        }
        folder
    }
}

/// All the replicas of one table file.
pub(crate) struct FileReplicas {
    pub name: ReplicaName,
    pub paths: Vec<PathBuf>,
}

/// A message that says which replica could not be read, and why.
pub(crate) type Unreadable = String;

impl FileReplicas {
    /// Writes the file's bytes, taking each page from any replica in which its checksum verifies. The outer
    /// error is the writer's. The inner error means that some page is corrupt in every replica.
    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<Result<(), Unreadable>> {
        let opened: Vec<_> = self.paths.iter().map(|path| self.name.open(path)).collect();
        let mut buffer = PageBuffer::new(BLOCK_BYTES);
        for block in split(0..self.name.meta.size.0, BLOCK_BYTES) {
            if let Ok(place) = self.read_any(&opened, block.clone(), &mut buffer) {
                writer.write_all(&buffer[place])?;
                continue;
            }
            for page in split(block, ALIGN) {
                match self.read_any(&opened, page, &mut buffer) {
                    Ok(place) => writer.write_all(&buffer[place])?,
                    Err(unreadable) => return Ok(Err(unreadable)),
                }
            }
        }
        Ok(Ok(()))
    }

    fn read_any(
        &self,
        opened: &[io::Result<ReplicaReader>],
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Result<Range<usize>, Unreadable> {
        let mut failures = Vec::new();
        for (path, copy) in self.paths.iter().zip(opened) {
            let copy = copy.as_ref().map_err(io::Error::to_string);
            match copy.and_then(|copy| copy.read(bytes.clone(), buffer).map_err(|error| error.to_string())) {
                Ok(place) => return Ok(place),
                Err(error) => failures.push(format!("{}: {error}", path.display())),
            }
        }
        Err(failures.join("; "))
    }
}

fn split(bytes: Range<u64>, piece_bytes: usize) -> impl Iterator<Item = Range<u64>> {
    bytes.clone().step_by(piece_bytes).map(move |start| start..bytes.end.min(start + piece_bytes as u64))
}
