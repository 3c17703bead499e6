//! Fetches the small files of a cluster table concurrently, for a reader that takes them one at a time.
//!
//! A job's result has at least one file for each reduce task. Read in turn, each small file costs a new connection and
//! several round trips. So when a file is opened, background threads fetch the next ones whole. A large file is read
//! as usual, because a scan's own read-ahead hides its latency.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use tidewater_sys::{DirectFile, PageBuffer, spawn_thread};
use tidewater_types::{FileId, FileLocation, InputFile, TaskError};

use crate::{FileOpener, ReadAt};

const MAX_FILE_BYTES: u64 = 4 << 20;
const MAX_FILES_AHEAD: usize = 64;
const MAX_BYTES_AHEAD: u64 = 32 << 20;
const THREAD_STACK_BYTES: usize = 256 << 10;

/// Wraps an opener whose caller will open `files` in order. Any other file, or order, works without the speedup.
pub fn prefetch_files(files: &[InputFile], inner: Arc<dyn FileOpener>) -> Arc<dyn FileOpener> {
    let small =
        files.iter().filter(|file| stored_id(file).is_some() && (1..=MAX_FILE_BYTES).contains(&file.size.0));
    let window = PrefetchWindow { waiting: small.cloned().collect(), ..PrefetchWindow::default() };
    Arc::new(Prefetcher { inner, window: Mutex::new(window) })
}

fn stored_id(file: &InputFile) -> Option<FileId> {
    match file.location {
        FileLocation::Stored { id, .. } => Some(id),
        _ => None,
    }
}

struct Prefetcher {
    inner: Arc<dyn FileOpener>,
    window: Mutex<PrefetchWindow>,
}

#[derive(Default)]
struct PrefetchWindow {
    waiting: VecDeque<InputFile>,
    started: HashMap<FileId, JoinHandle<Result<FetchedFile, TaskError>>>,
    started_bytes: u64,
}

impl PrefetchWindow {
    fn fill(&mut self, inner: &Arc<dyn FileOpener>) {
        while self.started.len() < MAX_FILES_AHEAD
            && self.started_bytes < MAX_BYTES_AHEAD
            && let Some(file) = self.waiting.pop_front()
        {
            let id = stored_id(&file).expect("only stored files wait");
            let size = file.size.0;
            let inner = inner.clone();
            let builder = thread::Builder::new().name("prefetch".into()).stack_size(THREAD_STACK_BYTES);
            // Without a thread, the file is read when it is opened.
            if let Ok(fetching) = spawn_thread(builder, move || FetchedFile::fetch(&*inner, &file)) {
                self.started.insert(id, fetching);
                self.started_bytes += size;
            }
        }
    }
}

impl FileOpener for Prefetcher {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let mut window = self.window.lock();
        window.fill(&self.inner);
        let Some(fetching) = stored_id(file).and_then(|id| window.started.remove(&id)) else {
            drop(window);
            return self.inner.open(file);
        };
        window.started_bytes -= file.size.0;
        drop(window);
        Ok(Arc::new(fetching.join().expect("a panic ends the process")?))
    }
}

struct FetchedFile {
    buffer: PageBuffer,
    filled: Range<usize>,
}

impl FetchedFile {
    fn fetch(opener: &dyn FileOpener, file: &InputFile) -> Result<Self, TaskError> {
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&(0..file.size.0)));
        let filled = opener.open(file)?.read(0..file.size.0, &mut buffer)?;
        Ok(Self { buffer, filled })
    }
}

impl ReadAt for FetchedFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let wanted = self.buffer[self.filled.clone()].get(bytes.start as usize..bytes.end as usize);
        let wanted =
            wanted.ok_or_else(|| TaskError::Local(format!("bytes {bytes:?} are not within the file")))?;
        let filled = DirectFile::position_in_buffer(&bytes);
        buffer[filled.clone()].copy_from_slice(wanted);
        Ok(filled)
    }

    fn is_cached(&self, _bytes: &Range<u64>) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use tidewater_types::ByteCount;

    use super::*;

    /// No file opens until a whole window of them is being opened.
    struct Gate(Barrier);

    struct Filled(u8);

    impl FileOpener for Gate {
        fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
            self.0.wait();
            Ok(Arc::new(Filled(stored_id(file).unwrap().0 as u8)))
        }
    }

    impl ReadAt for Filled {
        fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
            buffer.fill(self.0);
            Ok(DirectFile::position_in_buffer(&bytes))
        }
    }

    #[test]
    fn small_files_are_fetched_together_and_each_reader_gets_its_own() {
        let file =
            |id| InputFile::new(FileLocation::Stored { id: FileId(id), holders: Vec::new() }, ByteCount(100));
        let files: Vec<_> = (0..MAX_FILES_AHEAD as u64).map(file).collect();
        let opener = prefetch_files(&files, Arc::new(Gate(Barrier::new(MAX_FILES_AHEAD))));
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&(7..9)));
        for (id, file) in files.iter().enumerate() {
            let filled = opener.open(file).unwrap().read(7..9, &mut buffer).unwrap();
            assert_eq!(buffer[filled], [id as u8; 2]);
        }
    }
}
