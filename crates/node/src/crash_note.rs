//! Getting the control plane's crash note to the next process, together with how this one ended.
//!
//! | This process              | The note travels                          | The next process concludes |
//! |---------------------------|-------------------------------------------|----------------------------|
//! | gets a fatal signal       | in memory, as it restarts in place        | a crash                    |
//! | is killed for its memory  | in a file, with the kernel's kill counts  | a crash, since they rose   |
//! | gets another SIGKILL      | in that file                              | nothing                    |
//! | loses power               | in that file, if at all                   | nothing: the boot differs  |
//! | stops in good order       | nowhere                                   | nothing                    |
//!
//! The file is never fsynced, since it matters only within one boot. A thread of its own writes it,
//! because the control thread must not wait for the disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tidewater_control::{CrashCause, Event};
use tidewater_machine::crash::{self, OomCounters, PreviousCrash};
use xxhash_rust::xxh3::xxh3_64;

/// The start of the line that a worker logs after a crash. Monitoring and tests look for it, because a
/// restart in place does not change the process's id.
pub const CRASH_MESSAGE: &str = "the previous process of this worker crashed";
/// The counts are written again this often, so that an earlier kill of another process does not count.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The boot's id, the host's and the cgroup's counts, and the note. A checksum follows it in the file.
type Record<'a> = (&'a str, u64, Option<(u64, u64)>, &'a [u8]);

pub(crate) struct CrashNoteWriter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Empty while the worker takes part in no job.
    note: Mutex<Bytes>,
    changed: Condvar,
}

impl CrashNoteWriter {
    /// Also returns what the previous process left, for the control plane.
    pub fn start(data: &Path, restart: Option<PreviousCrash>) -> io::Result<(Self, Option<Event>)> {
        let path = note_path(data);
        let found = match restart {
            Some(PreviousCrash { signal: crash::SIGABRT, note }) => Some((note, Some(CrashCause::Abort))),
            Some(PreviousCrash { signal, note }) => Some((note, Some(CrashCause::Signal(signal)))),
            None => fs::read(&path).ok().and_then(|bytes| decode(&bytes, &OomCounters::read())),
        };
        if let Some((_, Some(cause))) = &found {
            tracing::error!("{CRASH_MESSAGE} during a job: it {cause}");
        }
        let shared = Arc::new(Shared::default());
        let for_thread = shared.clone();
        thread::Builder::new().name("crash-note".into()).spawn(move || for_thread.keep_writing(&path))?;
        Ok((Self(shared), found.map(|(note, cause)| Event::CrashNoteFound { note: note.into(), cause })))
    }

    pub fn save(&self, note: Option<Bytes>) {
        crash::set_note(note.as_deref());
        *self.0.note.lock() = note.unwrap_or_default();
        self.0.changed.notify_one();
    }
}

/// For a process that ends in good order.
pub(crate) fn discard(data: &Path) {
    crash::set_note(None);
    let _ = fs::remove_file(note_path(data));
}

fn note_path(data: &Path) -> PathBuf {
    data.join("crash-note")
}

impl Shared {
    /// A write that fails, as on a full disk, only loses evidence.
    fn keep_writing(&self, path: &Path) {
        let mut file = File::create(path);
        let mut written = Bytes::new();
        loop {
            written = self.next_note(&written);
            let bytes = encode(&written, &OomCounters::read());
            match &file {
                Ok(file) => drop(file.write_all_at(&bytes, 0)),
                Err(_) => file = File::create(path),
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
    let record: Record = (&counters.boot_id, counters.on_host, counters.in_cgroup, note);
    let mut bytes = postcard::to_stdvec(&record).expect("plain data can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// The file is overwritten in place, so the end of a longer record may follow the checksum.
fn decode(bytes: &[u8], now: &OomCounters) -> Option<(Vec<u8>, Option<CrashCause>)> {
    let ((boot_id, on_host, in_cgroup, note), rest): (Record, _) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
    if note.is_empty() || !rest.starts_with(&checksum.to_le_bytes()) {
        return None;
    }
    let earlier = OomCounters { boot_id: boot_id.into(), on_host, in_cgroup };
    Some((note.into(), now.show_a_kill_since(&earlier).then_some(CrashCause::OutOfMemory)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_evidence_only_if_it_is_intact_and_a_kill_was_counted() {
        let before = OomCounters { boot_id: "boot".into(), on_host: 3, in_cgroup: None };
        let after = OomCounters { on_host: 4, ..before.clone() };
        let mut bytes = encode(b"note", &before);
        bytes.extend(b"the end of a longer record");
        assert_eq!(decode(&bytes, &before), Some((b"note".into(), None)));
        assert_eq!(decode(&bytes, &after), Some((b"note".into(), Some(CrashCause::OutOfMemory))));
        assert_eq!(decode(&encode(b"", &before), &after), None);
        bytes[9] ^= 1;
        assert_eq!(decode(&bytes, &after), None);
    }
}
