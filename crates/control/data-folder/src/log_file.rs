//! The Raft log on this worker's disk. It is a write-ahead log in one file, with a checksummed record for each
//! write.
//!
//! The consensus module keeps the whole log in memory and reads the file only at startup, so the file needs no
//! index or cache. A write that replaces the whole state creates a new file, which is renamed into place.
//!
//! The file starts with a *watermark*, which is the length up to which it is known to be fsynced. The watermark
//! advances only after an fsync, so it is never ahead of the disk. An invalid record after the watermark is a torn
//! write from a crash, and is dropped. An invalid record before it, or a file that ends before it, is corruption.
//! This module only reports corruption. `startup` decides what to do about it.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use tidewater_consensus::{LogWrite, PersistentState};
use tidewater_types::format::{self, Build, FormatError};
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::DataFolderLayout;
use crate::format::{FORMAT_MARKER, mark_format, other_version};
use crate::lineage::{self, LogLineage, OriginMarker};

/// The watermark and its checksum.
const WATERMARK_BYTES: u64 = 16;
/// A record's length and checksum.
const HEADER_BYTES: u64 = 16;
/// The size of a ballast file, which is deleted when the disk fills. The log can then record the cleanup that frees
/// more.
const BALLAST_BYTES: usize = 256 << 10;

/// Tells a record from every other that its worker has written, since each holds the id of its write.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecordId {
    pub offset: u64,
    pub checksum: u64,
    pub commit_index: u64,
}

impl RecordId {
    pub fn is_in(self, log: &Path) -> bool {
        let mut header = [0; HEADER_BYTES as usize];
        File::open(log).and_then(|file| file.read_exact_at(&mut header, self.offset)).is_ok()
            && header[8..] == self.checksum.to_le_bytes()
    }
}

/// What a log file holds.
#[derive(Debug, Default)]
pub struct LogContents {
    /// The state after all records before the first invalid one. It is `None` if there are no such records.
    pub saved: Option<PersistentState>,
    /// Whether records that had been fsynced are corrupt or missing.
    pub is_damaged: bool,
    /// Where the last good record ends.
    end: u64,
    last_record: RecordId,
}

impl LogContents {
    /// Reads a log without changing it. A file that does not exist is an empty log, and is not damaged.
    pub(crate) fn read(path: &Path) -> io::Result<Self> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            file => file?,
        };
        let length = file.metadata()?.len();
        if length >= WATERMARK_BYTES && !path.with_file_name(FORMAT_MARKER).try_exists()? {
            return Err(other_version(path));
        }
        Self::parse(BufReader::new(file), length, path)
    }

    /// Reads the `length` bytes of the log at `path` from `reader`.
    pub(crate) fn parse(mut reader: impl Read, length: u64, path: &Path) -> io::Result<Self> {
        if length < WATERMARK_BYTES {
            return Ok(Self { is_damaged: true, ..Self::default() });
        }
        let mut first_bytes = [0; WATERMARK_BYTES as usize];
        reader.read_exact(&mut first_bytes)?;
        let mut saved = None;
        let mut end = WATERMARK_BYTES;
        let mut last_record = RecordId::default();
        while let Some((record, checksum)) = read_record(&mut reader, length - end)? {
            let write: LogWrite = format::decode(&record).map_err(|error| match error {
                FormatError::Unsupported(version) => io::Error::other(Build::CURRENT.refusal(version)),
                _ => other_version(path),
            })?;
            last_record = RecordId { offset: end, checksum, commit_index: write.commit_index() };
            saved = Some(PersistentState::after(saved, write));
            end += HEADER_BYTES + record.len() as u64;
        }
        // Without a watermark, every byte must be assumed to have been fsynced.
        let durable_end = decode_watermark(first_bytes).unwrap_or(length);
        Ok(Self { is_damaged: end < durable_end || saved.is_none(), saved, end, last_record })
    }
}

pub struct LogFile {
    layout: DataFolderLayout,
    folder: PathBuf,
    /// This is `None` until the first write. The file is created by a rename, so it never exists without a record.
    file: Option<File>,
    /// Where the last durable record ends.
    end: u64,
    lineage: LogLineage,
    origin: Option<OriginMarker>,
}

impl LogFile {
    /// Continues the log after `contents`, and discards whatever else the file holds.
    pub fn resume(layout: &DataFolderLayout, contents: &LogContents) -> io::Result<Self> {
        let folder = layout.log_folder();
        fs::create_dir_all(&folder)?;
        let mut log = Self {
            layout: layout.clone(),
            folder,
            file: None,
            end: contents.end,
            lineage: LogLineage::Original,
            origin: None,
        };
        if let Some(saved) = &contents.saved {
            if contents.is_damaged {
                lineage::mark_cut(&log.folder)?;
            }
            log.lineage = LogLineage::of(layout, saved)?;
            let file = File::options().write(true).open(layout.log())?;
            let dropped_bytes = file.metadata()?.len() - contents.end;
            if dropped_bytes > 0 {
                tracing::warn!("dropping the last {dropped_bytes} bytes of {}", layout.log().display());
                file.set_len(contents.end)?;
            }
            // The last process may have died between a write, or a rename, and its sync.
            file.sync_all()?;
            log.file = Some(file);
            log.advance_watermark();
            layout.mark_member(saved.cluster());
            if log.lineage == LogLineage::Original {
                // A full disk must not stop the start.
                let _ = log.mark_original(contents.last_record);
            } else {
                lineage::revoke_origin_markers(&log.folder)?;
            }
        } else {
            layout.remove_log()?;
            mark_format(&log.folder)?;
        }
        for ancestor in log.folder.canonicalize()?.ancestors().take(2) {
            File::open(ancestor)?.sync_all()?;
        }
        log.create_ballast();
        Ok(log)
    }

    /// Returns once the write is durable. After an error, only the same write may be tried again.
    pub fn write(&mut self, write: &LogWrite) -> io::Result<()> {
        let mut record = format::append(vec![0; HEADER_BYTES as usize], write.version(), write)
            .map_err(io::Error::other)?;
        let (header, body) = record.split_at_mut(HEADER_BYTES as usize);
        header[..8].copy_from_slice(&(body.len() as u64).to_le_bytes());
        let offset = if write.replaces_all() { WATERMARK_BYTES } else { self.end };
        let id = RecordId { offset, checksum: xxh3_64(body), commit_index: write.commit_index() };
        header[8..].copy_from_slice(&id.checksum.to_le_bytes());
        let is_first = self.file.is_none();
        let result = if write.replaces_all() { self.replace(&record, id) } else { self.append(&record) };
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
            let _ = fs::remove_file(self.folder.join("ballast"));
        }
        if is_first && result.is_ok() {
            self.layout.mark_member(write.cluster());
        }
        if result.is_ok()
            && (write.is_caught_up() || self.lineage == LogLineage::Original)
            && let Err(error) = self.mark_original(id)
        {
            tracing::warn!(%error, "could not record that the log is current");
        }
        result
    }

    pub fn lineage(&self) -> LogLineage {
        self.lineage
    }

    fn mark_original(&mut self, last: RecordId) -> io::Result<()> {
        self.origin = Some(match self.origin.take() {
            Some(origin) => origin.advance(last)?,
            None => {
                let origin = OriginMarker::create(&self.folder, last)?;
                origin.remove_other_markers(&self.folder)?;
                File::open(&self.folder)?.sync_all()?;
                origin
            }
        });
        self.lineage = LogLineage::Original;
        Ok(())
    }

    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let file = self.file.as_ref().expect("the first write replaces all");
        file.write_all_at(record, self.end)?;
        file.sync_data()?;
        // A deleted file takes writes for as long as it is open, but no restart would find them.
        if file.metadata()?.nlink() == 0 && !self.layout.log().try_exists()? {
            return Err(io::Error::other(format!("{} has been deleted", self.layout.log().display())));
        }
        self.end += record.len() as u64;
        self.advance_watermark();
        Ok(())
    }

    /// The next fsync or the kernel's writeback makes the watermark durable. An old watermark is still correct, so
    /// a failure to write it is ignored.
    fn advance_watermark(&self) {
        if let Some(file) = &self.file {
            let _ = file.write_all_at(&encode_watermark(self.end), 0);
        }
    }

    fn replace(&mut self, record: &[u8], id: RecordId) -> io::Result<()> {
        let staged = self.folder.join("log.new");
        let end = WATERMARK_BYTES + record.len() as u64;
        let file = File::create(&staged)?;
        file.write_all_at(&encode_watermark(end), 0)?;
        file.write_all_at(record, WATERMARK_BYTES)?;
        file.sync_data()?;
        let is_original = self.lineage == LogLineage::Original;
        // Both logs have a marker until the rename is durable.
        let origin = is_original.then(|| OriginMarker::create(&self.folder, id)).transpose()?;
        fs::rename(&staged, self.layout.log())?;
        File::open(&self.folder)?.sync_all()?;
        origin.iter().try_for_each(|origin| origin.remove_other_markers(&self.folder))?;
        self.origin = origin;
        self.file = Some(file);
        self.end = end;
        self.create_ballast();
        Ok(())
    }

    /// Creates the ballast file, unless the disk is too full for it.
    fn create_ballast(&self) {
        let path = self.folder.join("ballast");
        if !path.exists() && fs::write(&path, vec![0; BALLAST_BYTES]).is_err() {
            let _ = fs::remove_file(path);
        }
    }
}

fn encode_watermark(end: u64) -> [u8; WATERMARK_BYTES as usize] {
    let checksum = xxh3_64(&end.to_le_bytes());
    (u128::from(checksum) << 64 | u128::from(end)).to_le_bytes()
}

fn decode_watermark(bytes: [u8; WATERMARK_BYTES as usize]) -> Option<u64> {
    let end = u128::from_le_bytes(bytes) as u64;
    (encode_watermark(end) == bytes).then_some(end)
}

/// Returns `None` unless the remaining `left` bytes start with a complete record whose checksum matches.
fn read_record(reader: &mut impl Read, left: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
    let Some(room) = left.checked_sub(HEADER_BYTES) else { return Ok(None) };
    let mut length = [0; 8];
    let mut checksum = [0; 8];
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut checksum)?;
    let length = u64::from_le_bytes(length);
    if length > room {
        return Ok(None);
    }
    let mut record = vec![0; length as usize];
    reader.read_exact(&mut record)?;
    let checksum = u64::from_le_bytes(checksum);
    Ok((xxh3_64(&record) == checksum).then_some((record, checksum)))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_consensus::{Consensus, ConsensusConfig, FoundingRequest};
    use tidewater_types::{ByteCount, Member, WorkerId};

    use super::*;

    /// The writes of a one-worker cluster that commits some commands and takes a snapshot or two.
    fn writes() -> Vec<LogWrite> {
        let address = "here".to_owned();
        let failure_domain = "here".to_owned();
        let me = Member { id: WorkerId(0), address, failure_domain, memory: ByteCount::mib(64), cores: 1 };
        let config =
            ConsensusConfig { snapshot_threshold: ByteCount::kib(1), ..ConsensusConfig::new(me, vec![], 1) };
        let mut consensus = Consensus::new(config, None, Duration::ZERO);
        consensus
            .found(Duration::ZERO, FoundingRequest { founders: vec!["here".into()], is_temporary: false });
        let mut writes = Vec::new();
        for now in (1..=20).map(Duration::from_secs) {
            consensus.handle_timeout(now);
            let _ = consensus.propose(now, "a command".into());
            while let Some(write) = consensus.poll_write() {
                writes.push(write);
                consensus.handle_written(now);
                while consensus.poll_event().is_some() {}
                consensus.compact_if_due(now, ByteCount(0), || "a state".into());
            }
        }
        assert!(writes.iter().filter(|write| write.replaces_all()).count() > 1);
        writes
    }

    fn open(layout: &DataFolderLayout) -> (LogFile, Option<PersistentState>) {
        let contents = LogContents::read(&layout.log()).unwrap();
        assert!(!contents.is_damaged);
        (LogFile::resume(layout, &contents).unwrap(), contents.saved)
    }

    #[test]
    fn every_write_is_read_back() {
        let folder = tempfile::tempdir().unwrap();
        let mut expected = None;
        for write in writes() {
            let (mut log, saved) = open(&DataFolderLayout::new(folder.path()));
            assert_eq!(saved, expected);
            log.write(&write).unwrap();
            expected = Some(PersistentState::after(expected, write));
        }
    }

    #[test]
    fn a_log_that_has_been_deleted_confirms_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let (mut log, writes) = (open(&DataFolderLayout::new(folder.path())).0, writes());
        log.write(&writes[0]).unwrap();
        fs::remove_dir_all(folder.path()).unwrap();
        assert!(writes[1..].iter().all(|write| log.write(write).is_err()));
    }

    #[test]
    fn a_log_that_is_restored_to_any_earlier_write_is_a_copy() {
        let restores = [
            "cp -a backup/. log",
            "cp backup/log log/log",
            "rm log/origin-* && cp -a backup/. log",
            "rm log/* && cp -al links/. log",
        ];
        let writes = writes();
        for restore in restores {
            for (backed_up, later) in (1..writes.len()).map(|count| writes.split_at(count)) {
                let folder = tempfile::tempdir_in(crate::DEFAULT_RUNTIME_DIR).unwrap();
                let layout = DataFolderLayout::new(folder.path());
                let run = |script| {
                    let mut shell = std::process::Command::new("sh");
                    assert!(shell.args(["-c", script]).current_dir(&folder).status().unwrap().success());
                };
                let lineage = || LogLineage::of(&layout, &layout.read_log().unwrap().saved.unwrap()).unwrap();
                let mut log = open(&layout).0;
                backed_up.iter().for_each(|write| log.write(write).unwrap());
                // Birth times have the resolution of the kernel's tick.
                run("cp -a log backup && cp -al log links && chmod -R go-rwx . && sleep 0.02");
                later.iter().for_each(|write| log.write(write).unwrap());
                assert_eq!(lineage(), LogLineage::Original);
                let latest = fs::read(layout.log()).unwrap();
                run(restore);
                let is_old = fs::read(layout.log()).unwrap() != latest;
                assert_eq!(lineage() == LogLineage::Copy, is_old, "{restore}");
            }
        }
    }

    /// The file's bytes and the state that they hold, after each of the first four writes.
    fn history(layout: &DataFolderLayout) -> Vec<(Vec<u8>, Option<PersistentState>)> {
        let (mut log, mut state) = open(layout);
        let mut history = Vec::new();
        for write in writes().into_iter().take(4) {
            log.write(&write).unwrap();
            state = Some(PersistentState::after(state, write));
            history.push((fs::read(layout.log()).unwrap(), state.clone()));
        }
        history
    }

    fn read(layout: &DataFolderLayout, bytes: &[u8]) -> LogContents {
        fs::write(layout.log(), bytes).unwrap();
        let contents = LogContents::read(&layout.log()).unwrap();
        assert_eq!(fs::read(layout.log()).unwrap(), bytes);
        contents
    }

    #[test]
    fn a_cut_or_a_flipped_bit_anywhere_is_reported_and_leaves_an_earlier_state() {
        let folder = tempfile::tempdir().unwrap();
        let layout = DataFolderLayout::new(folder.path());
        let mut history = history(&layout);
        let (whole, latest) = history.pop().unwrap();
        let is_reported = |contents: LogContents| {
            let is_earlier = history.iter().any(|(_, state)| *state == contents.saved);
            contents.is_damaged && (is_earlier || contents.saved.is_none())
        };
        for at in 0..whole.len() {
            assert!(is_reported(read(&layout, &whole[..at])), "cut at byte {at}");
            let mut flipped = whole.clone();
            flipped[at] ^= 0x10;
            let contents = read(&layout, &flipped);
            if at < WATERMARK_BYTES as usize {
                assert!(!contents.is_damaged && contents.saved == latest, "no record is lost at byte {at}");
            } else {
                assert!(is_reported(contents), "flipped at byte {at}");
            }
        }
    }

    #[test]
    fn an_append_that_a_crash_interrupted_is_not_damage() {
        let folder = tempfile::tempdir().unwrap();
        let layout = DataFolderLayout::new(folder.path());
        let [.., (before, state), (after, _)] = &history(&layout)[..] else { unreachable!() };
        let record = &after[before.len()..];
        for written in 0..record.len() {
            let garbage: Vec<u8> = record[written..].iter().map(|byte| !byte).collect();
            for rest in [&[][..], &garbage] {
                let contents = read(&layout, &[before, &record[..written], rest].concat());
                assert!(!contents.is_damaged && contents.saved == *state, "after {written} bytes");
            }
        }
        open(&layout);
        assert_eq!(fs::read(layout.log()).unwrap(), *before);
    }
}
