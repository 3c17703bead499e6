//! Passes the control plane's crash note, which lists the running tasks, to the next process, and detects how this
//! process ended.
//!
//! | This process             | The next process finds                        | It concludes                 |
//! |--------------------------|-----------------------------------------------|------------------------------|
//! | gets a fatal signal      | the signal's number at the start of the file  | a crash                      |
//! | is killed for its memory | that the kernel's OOM kill counts have risen  | a crash                      |
//! | gets any other SIGKILL   | unchanged counts                              | no crash                     |
//! | loses power              | a different boot id                           | no crash                     |
//! | exits normally           | no file                                       | no crash                     |
//!
//! The file is never fsynced, because it matters only within one boot. A separate thread writes it, because the
//! control thread must not wait for the disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tidewater_control::{ControlEvent, CrashCause};
use tidewater_sys::crash::{self, OomCounters};
use xxhash_rust::xxh3::xxh3_64;

/// The start of the line that a worker logs after a crash. Monitoring and tests look for it.
pub const CRASH_MESSAGE: &str = "the previous process of this worker crashed";
/// The counts are written again this often, so that an earlier kill of another process does not count.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The file starts with room for a fatal signal's number and its thread's tag.
const HEADER_BYTES: usize = 2;
const DATA_THREAD_TAG: u8 = 1;

/// The boot id, the OOM kill counts of the host and of the cgroup, and the note. A checksum follows in the file.
type NoteFile<'a> = (&'a str, u64, Option<(u64, u64)>, &'a [u8]);

/// What the previous process left.
#[derive(Debug, PartialEq)]
struct PreviousCrash {
    note: Vec<u8>,
    cause: Option<CrashCause>,
    in_data_thread: bool,
}

pub(crate) struct CrashNoteWriter(Arc<WriterState>);

#[derive(Default)]
struct WriterState {
    /// Empty while the worker runs no task, and has no crash to report.
    note: Mutex<Bytes>,
    changed: Condvar,
}

impl CrashNoteWriter {
    /// Starts the writer's thread. It also returns an event for the control plane, if the previous process left a
    /// note.
    pub fn start(data: &Path) -> io::Result<(Self, Option<ControlEvent>)> {
        let path = note_path(data);
        let found = fs::read(&path).ok().and_then(|bytes| decode(&bytes, &OomCounters::read()));
        if let Some(PreviousCrash { cause: Some(cause), .. }) = &found {
            tracing::error!("{CRASH_MESSAGE}: it {cause}");
        }
        let shared = Arc::new(WriterState::default());
        let for_thread = shared.clone();
        thread::Builder::new().name("crash-note".into()).spawn(move || for_thread.keep_writing(&path))?;
        let event = found.map(|PreviousCrash { note, cause, in_data_thread }| ControlEvent::CrashNoteFound {
            note: note.into(),
            cause,
            in_data_thread,
        });
        Ok((Self(shared), event))
    }

    pub fn save(&self, note: Option<Bytes>) {
        *self.0.note.lock() = note.unwrap_or_default();
        self.0.changed.notify_one();
    }
}

/// Marks the calling thread as one that serves other workers.
pub(crate) fn tag_data_thread() {
    crash::tag_thread(DATA_THREAD_TAG);
}

/// Removes the note before a normal exit.
pub(crate) fn discard(data: &Path) {
    let _ = fs::remove_file(note_path(data));
}

/// Whether the last worker in this data folder, which is known to have got a SIGKILL, was killed for lack of memory
/// while it ran tasks.
pub fn was_killed_for_memory(data: &Path) -> bool {
    let found = fs::read(note_path(data)).ok().and_then(|bytes| decode(&bytes, &OomCounters::read()));
    found.is_some_and(|found| found.cause == Some(CrashCause::OutOfMemory))
}

fn note_path(data: &Path) -> PathBuf {
    data.join("crash-note")
}

fn create(path: &Path) -> io::Result<File> {
    let file = File::create(path)?;
    crash::record_fatal_signals(file.try_clone()?);
    Ok(file)
}

impl WriterState {
    /// A write that fails, as on a full disk, only loses evidence.
    fn keep_writing(&self, path: &Path) {
        let mut file = create(path);
        let mut written = Bytes::new();
        loop {
            written = self.next_note(&written);
            let bytes = encode(&written, &OomCounters::read());
            match &file {
                Ok(file) => drop(file.write_all_at(&bytes, HEADER_BYTES as u64)),
                Err(_) => file = create(path),
            }
        }
    }

    /// Waits until the note changes, or until the counts beside it are due to be refreshed.
    fn next_note(&self, written: &Bytes) -> Bytes {
        let mut note = self.note.lock();
        if written.is_empty() {
            self.changed.wait_while(&mut note, |note| note.is_empty());
        } else {
            self.changed.wait_while_for(&mut note, |note| note == written, REFRESH_INTERVAL);
        }
        note.clone()
    }
}

fn encode(note: &[u8], counters: &OomCounters) -> Vec<u8> {
    let record: NoteFile = (&counters.boot_id, counters.on_host, counters.in_cgroup, note);
    let mut bytes = postcard::to_stdvec(&record).expect("plain data can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8], now: &OomCounters) -> Option<PreviousCrash> {
    let (&[signal, tag], record) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let (note, earlier) = decode_record(record).unwrap_or_default();
    let cause = match i32::from(signal) {
        0 => (!note.is_empty() && now.has_kill_since(&earlier)).then_some(CrashCause::OutOfMemory),
        crash::SIGABRT => Some(CrashCause::Abort),
        signal => Some(CrashCause::Signal(signal)),
    };
    Some(PreviousCrash { note: note.into(), cause, in_data_thread: tag == DATA_THREAD_TAG })
}

/// The file is overwritten in place, so the end of a longer record may follow the checksum.
fn decode_record(bytes: &[u8]) -> Option<(&[u8], OomCounters)> {
    let ((boot_id, on_host, in_cgroup, note), rest): (NoteFile, _) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
    let counters = OomCounters { boot_id: boot_id.into(), on_host, in_cgroup };
    rest.starts_with(&checksum.to_le_bytes()).then_some((note, counters))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_a_crash_only_with_a_signal_or_a_risen_count() {
        let before = OomCounters { boot_id: "a".into(), on_host: 1, in_cgroup: None };
        let after = OomCounters { on_host: 2, ..before.clone() };
        let file = |header: [u8; 2], note| [&header, &*encode(note, &before), b"a longer record"].concat();
        let found = |note: &[u8], cause, in_data_thread| {
            Some(PreviousCrash { note: note.into(), cause, in_data_thread })
        };

        let mut bytes = file([0, 0], b"note");
        assert_eq!(decode(&bytes, &before), found(b"note", None, false));
        assert_eq!(decode(&bytes, &after), found(b"note", Some(CrashCause::OutOfMemory), false));
        assert_eq!(decode(&file([0, 0], b""), &after), found(b"", None, false));
        assert_eq!(decode(&file([6, 1], b"note"), &before), found(b"note", Some(CrashCause::Abort), true));
        bytes[9] ^= 1;
        assert_eq!(decode(&bytes, &after), found(b"", None, false));
    }
}
