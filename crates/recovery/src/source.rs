//! Reading a surviving data folder. Nothing here opens a file for writing.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidewater_machine::{ALIGN, Pages};
use tidewater_model::Failure;
use tidewater_net::ClusterId;
use tidewater_node::{Layout, salvage_log};
use tidewater_store::{CopyName, OfflineCopy, list_copies};

const BLOCK_BYTES: usize = 4 << 20;

pub(crate) struct DataFolder {
    /// With no symbolic links in it.
    pub path: PathBuf,
    /// The cluster of each log and table file in it.
    pub clusters: Vec<ClusterId>,
    pub logs: Vec<PathBuf>,
    /// Its worker has restarted from part of a damaged log, so the present log may look intact but be old.
    pub has_lost_a_log: bool,
    pub copies: Vec<(CopyName, PathBuf)>,
}

impl DataFolder {
    pub fn read(path: &Path) -> Result<Self, Failure> {
        let refuse = |why: String| Failure::invalid(format!("the data folder {}: {why}", path.display()));
        let folder = Self::list(path).map_err(|error| refuse(error.to_string()))?;
        if folder.logs.is_empty() && folder.copies.is_empty() {
            return Err(refuse("it has no log and no table files. Name what a worker had as --data".into()));
        }
        Ok(folder)
    }

    fn list(path: &Path) -> io::Result<Self> {
        let path = path.canonicalize()?;
        let layout = Layout::new(&path);
        let mut logs = layout.quarantined_logs()?;
        let has_lost_a_log = !logs.is_empty();
        if layout.log().try_exists()? {
            logs.push(layout.log());
        }
        let copies = [list_copies(&layout.files())?, list_copies(&layout.quarantined_files())?].concat();
        let mut clusters: Vec<_> = copies.iter().map(|(name, _)| name.cluster).collect();
        for log in &logs {
            clusters.extend(salvage_log(log)?.saved.map(|saved| ClusterId(saved.cluster())));
        }
        Ok(Self { path, clusters, logs, has_lost_a_log, copies })
    }
}

/// All the copies of one table file.
pub(crate) struct Copies {
    pub name: CopyName,
    pub paths: Vec<PathBuf>,
}

/// Says which copy could not be read, and why.
pub(crate) type Unreadable = String;

impl Copies {
    /// Writes the file's bytes, taking each page from any copy in which its checksum verifies. The outer
    /// error is the writer's, and the inner one says that some page is sound in no copy.
    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<Result<(), Unreadable>> {
        let opened: Vec<_> = self.paths.iter().map(|path| OfflineCopy::open(self.name, path)).collect();
        let mut buffer = Pages::new(BLOCK_BYTES);
        for block in split(0..self.name.tag.size.0, BLOCK_BYTES) {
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
        opened: &[io::Result<OfflineCopy>],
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
