//! Runs that share a worker's memory: appended together, evicted, read meanwhile, and on a disk that fails.
//!
//! `RunMemory` does not parse blocks, so the tests use arbitrary bytes.

use std::ops::Range;
use std::path::Path;

use tidewater_run::{Buckets, ChecksumSeed, Run, RunBuilder, RunMemory, RunSlice, SpillSink, SpillSummary};
use tidewater_sys::PageBuffer;
use tidewater_types::{AttemptId, JobId, StageId, TaskError};

const JOB: JobId = JobId(1);
const BUCKETS: u32 = 64;
const MEMORY_BYTES: usize = 16 << 20;

/// What a run holds of a bucket: about 3 KB, and sometimes nothing.
fn block(run: u32, bucket: u32) -> Vec<u8> {
    let length = (run * 7919 + bucket * 104_729) % 6500;
    (0..length.saturating_sub(300)).map(|at| (at % 251 + 3 * run + 11 * bucket) as u8).collect()
}

/// One spill of a run, passed to its builder a piece at a time.
struct Writer {
    builder: RunBuilder,
    bytes: Vec<u8>,
    bucket_ends: Vec<u32>,
    appended: usize,
}

impl Writer {
    fn new(folder: &Path, memory: &RunMemory, stage: u16, run: u32) -> Self {
        let checksum_seed = ChecksumSeed::new(JOB, AttemptId { term: 1, serial: run });
        let path = folder.join(format!("{stage}-{run}.run"));
        let builder = RunBuilder::new(path, checksum_seed, Buckets::all(BUCKETS), memory.clone());
        let mut builder = builder.with_stage(JOB, StageId(stage), None);
        let mut bytes = Vec::new();
        let mut bucket_ends = Vec::new();
        for bucket in 0..BUCKETS {
            bytes.extend(block(run, bucket));
            bucket_ends.push(bytes.len() as u32);
        }
        assert!(builder.reserve_memory(bytes.len()).unwrap());
        Self { builder, bytes, bucket_ends, appended: 0 }
    }

    /// Appends up to `count` more bytes, and returns whether any are left.
    fn append(&mut self, count: usize) -> Result<bool, TaskError> {
        let end = self.bytes.len().min(self.appended + count);
        let ended_by = |position: usize| self.bucket_ends.partition_point(|&end| end as usize <= position);
        let reported = if self.appended == 0 { 0 } else { ended_by(self.appended) };
        self.builder.append(&self.bytes[self.appended..end], &self.bucket_ends[reported..ended_by(end)])?;
        self.appended = end;
        Ok(end < self.bytes.len())
    }

    fn finish(mut self) -> Result<Run, TaskError> {
        while self.append(50_000)? {}
        let spill =
            SpillSummary { file_offset: None, bucket_ends: self.bucket_ends, rows: 1, packed_bytes: 1 };
        self.builder.finish_spill(spill).map(|()| self.builder.finish())
    }
}

fn write(folder: &Path, memory: &RunMemory, stage: u16, runs: Range<u32>) -> Vec<(u32, Run)> {
    runs.map(|run| (run, Writer::new(folder, memory, stage, run).finish().unwrap())).collect()
}

fn slices_of(runs: &[(u32, Run)], buckets: Range<u32>) -> Vec<(usize, RunSlice)> {
    Run::slices(&Vec::from_iter(runs.iter().map(|(_, run)| run)), &buckets).unwrap()
}

fn read(mut slices: Vec<RunSlice>) -> Result<Vec<u8>, (usize, std::io::Error)> {
    let mut buffer = PageBuffer::new(64 << 10);
    let mut bytes = Vec::new();
    while !slices.is_empty() {
        let before = bytes.len();
        RunSlice::read_front(&slices, &mut buffer)?.into_iter().for_each(|part| bytes.extend(&buffer[part]));
        let mut count = (bytes.len() - before) as u64;
        slices.retain_mut(|slice| {
            let taken = count.min(slice.bytes());
            count -= taken;
            slice.narrow(taken..slice.bytes());
            slice.bytes() > 0
        });
    }
    Ok(bytes)
}

/// Each run's block must come back whole, exactly once.
fn check(runs: &[(u32, Run)], buckets: Range<u32>) {
    for bucket in buckets {
        let (mut owners, slices): (Vec<_>, Vec<_>) = slices_of(runs, bucket..bucket + 1).into_iter().unzip();
        owners.dedup();
        let expected: Vec<u8> = owners.iter().flat_map(|&at| block(runs[at].0, bucket)).collect();
        assert!(read(slices).unwrap() == expected, "bucket {bucket}");
        owners.sort();
        assert!(owners.into_iter().eq((0..runs.len()).filter(|&at| !block(runs[at].0, bucket).is_empty())));
    }
}

fn resident_bytes(runs: &[(u32, Run)], buckets: Range<u32>) -> usize {
    let mut buffer = vec![0; 8 << 10];
    slices_of(runs, buckets).iter().filter_map(|(_, slice)| slice.copy_if_resident(&mut buffer)).sum()
}

fn bytes_on_disk(folder: &Path) -> u64 {
    std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn only_what_does_not_fit_is_written_and_it_is_written_once() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::new(MEMORY_BYTES);
    let mut runs = write(folder.path(), &memory, 0, 0..50);
    assert_eq!(bytes_on_disk(folder.path()), 0);
    runs.extend(write(folder.path(), &memory, 0, 50..300));
    let total: u64 = runs.iter().map(|(_, run)| run.bytes()).sum();
    let written = bytes_on_disk(folder.path());
    assert!(
        (total - MEMORY_BYTES as u64..total - MEMORY_BYTES as u64 / 2).contains(&written),
        "{written} of {total}"
    );
    assert_eq!((memory.take_evicted_bytes(JobId(2)), memory.take_evicted_bytes(JOB)), (0, written));
    check(&runs, 0..BUCKETS);

    runs.retain(|(run, _)| run % 3 == 0);
    check(&runs, 0..BUCKETS);
    drop(runs);
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_block_that_arrives_in_pieces_between_other_runs_pieces_is_read_whole() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::new(MEMORY_BYTES);
    let mut writers: Vec<_> = (0..120).map(|run| Writer::new(folder.path(), &memory, 0, run)).collect();
    for _ in 0..150 {
        writers.iter_mut().for_each(|writer| assert!(writer.append(1000).unwrap()));
    }
    // Some attempts fail halfway.
    let sealed = (0..).zip(writers).filter(|(run, _)| run % 7 != 0);
    check(&Vec::from_iter(sealed.map(|(run, writer)| (run, writer.finish().unwrap()))), 0..BUCKETS);
}

#[test]
fn a_later_stage_displaces_what_has_been_served_and_it_stays_readable() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::new(MEMORY_BYTES);
    let first = write(folder.path(), &memory, 0, 0..70);
    check(&first, 0..BUCKETS / 2);
    let second = write(folder.path(), &memory, 1, 0..30);
    assert!(bytes_on_disk(folder.path()) > 0);
    let unserved: u64 = slices_of(&first, BUCKETS / 2..BUCKETS).iter().map(|(_, slice)| slice.bytes()).sum();
    assert_eq!(resident_bytes(&first, BUCKETS / 2..BUCKETS) as u64, unserved);
    check(&first, 0..BUCKETS);
    check(&second, 0..BUCKETS);
}

#[test]
fn of_logs_that_are_read_in_turns_those_that_were_just_read_are_evicted() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::new(MEMORY_BYTES);
    let mut runs = write(folder.path(), &memory, 0, 0..40);
    check(&runs, 0..BUCKETS / 4 * 3);
    runs.extend(write(folder.path(), &memory, 0, 40..150));
    let next = BUCKETS / 4 * 3..BUCKETS;
    let bytes: u64 = slices_of(&runs, next.clone()).iter().map(|(_, slice)| slice.bytes()).sum();
    assert_eq!(resident_bytes(&runs, next) as u64, bytes);
    check(&runs, 0..BUCKETS);
}

#[test]
fn a_slow_reader_does_not_keep_memory_from_being_reclaimed() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::new(MEMORY_BYTES);
    let runs = write(folder.path(), &memory, 0, 0..60);
    let located: Vec<_> = slices_of(&runs, 0..BUCKETS).into_iter().map(|(_, slice)| slice).collect();
    let expected = read(located.clone()).unwrap();
    let reclaimed = memory.reclaim(MEMORY_BYTES / 4 * 3).unwrap();
    assert!(resident_bytes(&runs, 0..BUCKETS) <= MEMORY_BYTES / 4);
    drop((runs, reclaimed));
    assert!(read(located).unwrap() == expected);
}

#[test]
fn writing_reading_and_reclaiming_can_happen_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::with_background_eviction(MEMORY_BYTES).unwrap();
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let (folder, memory) = (folder.path(), &memory);
            scope.spawn(move || {
                let mut runs = Vec::new();
                for round in 0..16 {
                    let first = thread * 1000 + round * 6;
                    let _reclaimed = memory.reclaim((round as usize % 4) << 19).unwrap();
                    runs.extend(write(folder, memory, thread as u16 % 2, first..first + 6));
                    check(&runs, round * 4..round * 4 + 4);
                }
                check(&runs, 0..BUCKETS);
            });
        }
    });
}

#[test]
fn an_eviction_that_fails_costs_only_the_run_that_is_being_written() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("missing");
    let memory = RunMemory::new(MEMORY_BYTES);
    let mut runs = Vec::new();
    let error = loop {
        let run = runs.len() as u32;
        match Writer::new(&folder, &memory, 0, run).finish() {
            Ok(sealed) => runs.push((run, sealed)),
            Err(error) => break error,
        }
    };
    assert!(matches!(&error, TaskError::Local(cause) if cause.contains("missing")), "{error}");
    assert!(memory.reclaim(MEMORY_BYTES / 2).is_none());
    check(&runs, 0..BUCKETS);

    std::fs::create_dir(&folder).unwrap();
    runs.extend(write(&folder, &memory, 0, 500..600));
    check(&runs, 0..BUCKETS);
}

#[test]
fn an_eviction_file_that_is_cut_short_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let runs = write(folder.path(), &RunMemory::new(MEMORY_BYTES), 0, 0..150);
    for file in std::fs::read_dir(folder.path()).unwrap() {
        std::fs::write(file.unwrap().path(), b"").unwrap();
    }
    assert!(read(slices_of(&runs, 0..BUCKETS).into_iter().map(|(_, slice)| slice).collect()).is_err());
}

#[test]
fn room_is_made_for_the_spills_of_open_runs_before_they_come() {
    let folder = tempfile::tempdir().unwrap();
    let memory = RunMemory::with_background_eviction(MEMORY_BYTES).unwrap();
    let runs = write(folder.path(), &memory, 0, 0..60);
    assert_eq!(memory.take_evicted_bytes(JOB), 0);
    let open = Vec::from_iter((60..100).map(|run| Writer::new(folder.path(), &memory, 0, run)));
    while memory.take_evicted_bytes(JOB) == 0 {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    check(&runs, 0..BUCKETS);
    drop(open);
}
