use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use proptest::prelude::*;
use tidewater_memory::DownloadBudget;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::TaskError;

use super::{DownloadWindow, StagedFile};
use crate::{DownloadSink, ReadAt, RemoteFile, ScanMemory};

const MIB: u64 = 1 << 20;

/// An object that answers at once, and fails from `broken_at` on.
#[derive(Default)]
struct Object {
    downloaded_bytes: AtomicU64,
    requests: AtomicU64,
    broken_at: Option<u64>,
}

fn content(bytes: Range<u64>) -> Vec<u8> {
    bytes.map(|offset| (offset % 251) as u8).collect()
}

impl RemoteFile for Object {
    fn download(&self, bytes: Range<u64>, mut sink: Box<dyn DownloadSink>) {
        self.requests.fetch_add(1, Relaxed);
        self.downloaded_bytes.fetch_add(bytes.end - bytes.start, Relaxed);
        let outcome = match self.broken_at.is_some_and(|at| bytes.end > at) {
            true => Err(TaskError::ObjectStoreOutage("down".into(), false)),
            false => content(bytes).chunks(50_000).try_for_each(|chunk| sink.receive(chunk)),
        };
        sink.finish(outcome);
    }
}

fn window_of(memory: u64) -> ScanMemory {
    let memory = memory as usize;
    let mut budget = ScanMemory::new(0);
    let limits = DownloadBudget {
        memory,
        ahead_bytes: memory / 2,
        request_bytes: 256 << 10,
        large_request_bytes: 256 << 10,
        requests: 4,
        min_requests_ahead: 1,
    };
    budget.downloads = DownloadWindow::new(limits);
    budget
}

fn without_disk(mut budget: ScanMemory) -> ScanMemory {
    budget.spill_dir = tempfile::tempdir().unwrap().path().into();
    budget
}

fn check_read(file: &StagedFile, bytes: Range<u64>) -> Result<(), TaskError> {
    let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&bytes));
    let filled = file.read(bytes.clone(), &mut buffer)?;
    assert!(buffer[filled] == content(bytes.clone()), "{bytes:?}");
    Ok(())
}

fn readers(ranges: impl IntoIterator<Item = (u64, u64)>) -> Vec<Vec<Range<u64>>> {
    ranges.into_iter().map(|(start, length)| std::iter::once(start..start + length).collect()).collect()
}

#[test]
fn readers_that_advance_together_or_skip_need_no_disk_and_each_byte_once() {
    let object = Arc::new(Object::default());
    let budget = without_disk(window_of(3 * MIB));
    let columns = [(0, 20 * MIB), (20 * MIB, 5 * MIB), (40 * MIB, MIB)];
    let file = StagedFile::new(object.clone(), &readers(columns), &budget);
    for step in 0..256 {
        for (start, length) in columns {
            let bytes = start + length / 256 * step..start + length / 256 * (step + 1);
            if start == 0 && step % 32 > 9 { file.skip(bytes) } else { check_read(&file, bytes).unwrap() }
        }
    }
    assert!(object.downloaded_bytes.load(Relaxed) <= 26 * MIB);
    assert!(object.requests.load(Relaxed) <= 26 * 4);
}

#[test]
fn the_window_moves_on_to_the_next_file_and_gets_back_the_memory_of_a_dropped_one() {
    let budget = without_disk(window_of(2 * MIB));
    let [dropped, current, next] = [(); 3].map(|()| Arc::new(Object::default()));
    let stage = |object: &Arc<Object>| StagedFile::new(object.clone(), &readers([(0, 4 * MIB)]), &budget);
    (0..4).for_each(|_| drop(stage(&dropped)));
    let files = [stage(&current), stage(&next)];
    assert_eq!(next.downloaded_bytes.load(Relaxed), 0);
    check_read(&files[0], 0..4 * MIB).unwrap();
    assert!((MIB / 2..=2 * MIB).contains(&next.downloaded_bytes.load(Relaxed)));
}

#[test]
fn a_failed_download_fails_only_the_reads_of_its_bytes() {
    let object = Arc::new(Object { broken_at: Some(MIB), ..Object::default() });
    let file = StagedFile::new(object, &readers([(0, 2 * MIB)]), &window_of(8 * MIB));
    check_read(&file, 0..MIB).unwrap();
    assert!(matches!(check_read(&file, MIB..MIB + 1), Err(TaskError::ObjectStoreOutage(..))));
}

#[test]
fn a_large_task_reads_adjacent_columns_in_large_requests_without_disk() {
    let row_groups = |column: u64| {
        Vec::from_iter((0..24).map(|group| (4 * group + column) * 2 * MIB).map(|at| at..at + 2 * MIB))
    };
    let columns = Vec::from_iter((0..4).map(row_groups));
    let object = Arc::new(Object::default());
    let mut budget = without_disk(ScanMemory::new(0));
    let limits = DownloadBudget::new(160 << 20);
    // This object answers before the readers can free anything, as in `window_of`.
    budget.downloads = DownloadWindow::new(DownloadBudget { ahead_bytes: limits.memory / 2, ..limits });
    let file = StagedFile::new(object.clone(), &columns, &budget);
    (0..96).for_each(|chunk| check_read(&file, 2 * chunk * MIB..2 * (chunk + 1) * MIB).unwrap());
    assert_eq!(object.downloaded_bytes.load(Relaxed), 192 * MIB);
    assert!(object.requests.load(Relaxed) <= 192 / 16);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The wanted ranges may overlap, as those of a damaged footer do.
    #[test]
    fn any_reads_get_the_right_bytes_with_any_memory(
        wanted in prop::collection::vec((0..2 * MIB, 1..MIB), 0..6),
        reads in prop::collection::vec((0..3 * MIB, 1..MIB / 2, any::<bool>()), 0..20),
        memory in 0..MIB,
    ) {
        let file = StagedFile::new(Arc::new(Object::default()), &readers(wanted), &window_of(memory));
        for (start, length, is_skipped) in reads {
            if is_skipped { file.skip(start..start + length) } else { check_read(&file, start..start + length).unwrap() }
        }
    }
}
