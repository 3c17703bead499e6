//! The replicated log on this worker's disk: one file of checksummed records, one for each write.
//!
//! Consensus keeps the whole log in memory and reads this only at a start, so it needs no index and
//! no cache. A write that replaces everything starts a new file, which is renamed into place.
//!
//! Reading stops at the first record that is torn or corrupt. What comes before it is an old copy of
//! the disk, which consensus assumes of every restart anyway.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidewater_consensus::{Saved, Write};
use xxhash_rust::xxh3::xxh3_64;

/// An empty file, whose name says how the log is encoded. Raise the number with any change to what consensus
/// or the catalog writes there, plans and reports included.
const FORMAT_MARK: &str = "format-3";
/// A record's length and checksum.
const HEADER_BYTES: u64 = 16;
/// Space that is given up when the disk fills, so that the log can record the clean-up that frees more.
const BALLAST_BYTES: usize = 256 << 10;

pub struct LogFile {
    folder: PathBuf,
    file: File,
    /// Where the last durable record ends.
    end: u64,
}

impl LogFile {
    /// Creates `folder` if need be, and reads what it holds.
    pub fn open(folder: &Path) -> io::Result<(Self, Option<Saved>)> {
        fs::create_dir_all(folder)?;
        let path = folder.join("log");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let length = file.metadata()?.len();
        if length == 0 {
            File::create(folder.join(FORMAT_MARK))?;
        } else if !folder.join(FORMAT_MARK).try_exists()? {
            return Err(other_version(&path));
        }
        let mut reader = BufReader::new(&file);
        let (mut saved, mut end) = (None, 0);
        while let Some(record) = read_record(&mut reader, length - end)? {
            let write = postcard::from_bytes(&record).map_err(|_| other_version(&path))?;
            saved = Some(Saved::after(saved, write));
            end += HEADER_BYTES + record.len() as u64;
        }
        if end < length {
            tracing::warn!("dropping {} torn or corrupt bytes from {}", length - end, path.display());
            file.set_len(end)?;
        }
        // The last process may have died between a write, or a rename, and its sync.
        file.sync_all()?;
        for ancestor in folder.canonicalize()?.ancestors().take(2) {
            File::open(ancestor)?.sync_all()?;
        }
        let log = Self { folder: folder.to_owned(), file, end };
        log.take_on_ballast();
        Ok((log, saved))
    }

    /// Returns once the write is durable. After an error, only the same write may be tried again.
    pub fn write(&mut self, write: &Write) -> io::Result<()> {
        let size = postcard::experimental::serialized_size(write).map_err(io::Error::other)?;
        let mut record = vec![0; HEADER_BYTES as usize + size];
        let (header, body) = record.split_at_mut(HEADER_BYTES as usize);
        postcard::to_slice(write, body).map_err(io::Error::other)?;
        header[..8].copy_from_slice(&(body.len() as u64).to_le_bytes());
        header[8..].copy_from_slice(&xxh3_64(body).to_le_bytes());
        let result = if write.replaces_all() { self.replace(&record) } else { self.append(&record) };
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
            let _ = fs::remove_file(self.folder.join("ballast"));
        }
        result
    }

    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        self.file.write_all_at(record, self.end)?;
        self.file.sync_data()?;
        self.end += record.len() as u64;
        Ok(())
    }

    fn replace(&mut self, record: &[u8]) -> io::Result<()> {
        let staged = self.folder.join("log.new");
        let file = File::create(&staged)?;
        file.write_all_at(record, 0)?;
        file.sync_data()?;
        fs::rename(&staged, self.folder.join("log"))?;
        File::open(&self.folder)?.sync_all()?;
        (self.file, self.end) = (file, record.len() as u64);
        self.take_on_ballast();
        Ok(())
    }

    /// A disk that has no room for it goes without.
    fn take_on_ballast(&self) {
        let path = self.folder.join("ballast");
        if !path.exists() && fs::write(&path, vec![0; BALLAST_BYTES]).is_err() {
            let _ = fs::remove_file(path);
        }
    }
}

fn other_version(log: &Path) -> io::Error {
    io::Error::other(format!(
        "{} was written by a version of Tidewater with another format: run that version to `table get` what \
         you need, and give this one an empty folder",
        log.display()
    ))
}

/// Gives nothing unless a whole and sound record lies within the `left` bytes that remain.
fn read_record(reader: &mut impl Read, left: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(room) = left.checked_sub(HEADER_BYTES) else { return Ok(None) };
    let (mut length, mut checksum) = ([0; 8], [0; 8]);
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut checksum)?;
    let length = u64::from_le_bytes(length);
    if length > room {
        return Ok(None);
    }
    let mut record = vec![0; length as usize];
    reader.read_exact(&mut record)?;
    Ok((xxh3_64(&record) == u64::from_le_bytes(checksum)).then_some(record))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_consensus::{Config, Consensus};
    use tidewater_model::{ByteCount, Member, WorkerId};

    use super::*;

    /// The writes of a one-worker cluster that commits some commands and takes a snapshot or two.
    fn writes() -> Vec<Write> {
        let (address, label) = ("here".to_owned(), "here".to_owned());
        let me = Member { id: WorkerId(0), address, label, memory: ByteCount::mib(64), cores: 1 };
        let config = Config { compact_after: ByteCount::kib(1), ..Config::new(me, vec![], 1) };
        let mut consensus = Consensus::new(config, None, Duration::ZERO);
        let mut writes = Vec::new();
        for now in (1..=20).map(Duration::from_secs) {
            consensus.handle_timeout(now);
            let _ = consensus.propose(now, "a command".into());
            while let Some(write) = consensus.poll_write() {
                writes.push(write);
                consensus.handle_written(now);
                while consensus.poll_event().is_some() {}
                consensus.compact_if_due(now, || "a state".into());
            }
        }
        assert!(writes.iter().filter(|write| write.replaces_all()).count() > 1);
        writes
    }

    #[test]
    fn every_write_is_read_back() {
        let folder = tempfile::tempdir().unwrap();
        let mut expected = None;
        for write in writes() {
            let (mut log, saved) = LogFile::open(folder.path()).unwrap();
            assert_eq!(saved, expected);
            log.write(&write).unwrap();
            expected = Some(Saved::after(expected, write));
        }
    }

    #[test]
    fn a_cut_or_a_flipped_bit_anywhere_leaves_an_earlier_state() {
        let folder = tempfile::tempdir().unwrap();
        let (mut log, _) = LogFile::open(folder.path()).unwrap();
        let mut states = vec![None];
        for write in writes().into_iter().take(4) {
            log.write(&write).unwrap();
            states.push(Some(Saved::after(states.last().cloned().flatten(), write)));
        }
        states.pop();
        let path = folder.path().join("log");
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x10;
            for damaged in [&whole[..at], &flipped] {
                fs::write(&path, damaged).unwrap();
                assert!(states.contains(&LogFile::open(folder.path()).unwrap().1), "at byte {at}");
            }
        }
    }
}
