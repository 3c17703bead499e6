//! Workers that serve and fetch runs over loopback.

mod ahead;
mod faults;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_rpc::{Dialer, PeerIdentity, RpcListener, Service};
use tidewater_run::{Buckets, ChecksumSeed, RunBuilder, RunMemory, SpillSink, SpillSummary};
use tidewater_sys::{SharedMemory, SharedSlice};
use tidewater_types::{
    AttemptId, ByteCount, ClusterId, Coverage, FailureKind, HashRanges, JobId, Partitioning, Redirect,
    RunRedirect, RunSource, RunTag, SourceList, StageId, TaskDescription, TaskError, TaskStats, WorkerId,
};
use tokio::runtime::Runtime;

use super::*;
use crate::protocol::{RunSelection, ShuffleRequest, TransferExtent};

const JOB: JobId = JobId(1);
const BUCKETS: u32 = 4;
/// Room for two serving buffers.
const SERVING_BYTES: usize = 768 << 10;

/// What each run holds of each bucket.
type Contents = BTreeMap<(AttemptId, u32), Vec<u8>>;

struct Cluster {
    runtime: Runtime,
    /// Worker `n` is at position `n - 1`.
    workers: Vec<ShuffleService>,
    dialers: Vec<Dialer>,
    sources: Vec<RunSource>,
    contents: Contents,
}

impl Cluster {
    fn start(workers: u64) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let mut addresses = Vec::new();
        let mut dialers = Vec::new();
        let start = |worker| {
            let dialer = Dialer::new(PeerIdentity { cluster: ClusterId(1), worker }, None);
            let runs = RunStore::new(SERVING_BYTES);
            let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
            addresses.push((worker, listener.address().unwrap().to_string()));
            let served = runs.clone();
            runtime.spawn(listener.serve(dialer.clone(), move |arrival| {
                let runs = served.clone();
                tokio::spawn(async move { runs.serve(arrival.open().unwrap()).await });
            }));
            dialers.push(dialer.clone());
            ShuffleService::new(runs, dialer, runtime.handle().clone())
        };
        let workers: Vec<_> = (1..=workers).map(WorkerId).map(start).collect();
        for dialer in &dialers {
            addresses.iter().for_each(|(worker, address)| dialer.set_address(*worker, address));
        }
        Self { runtime, workers, dialers, sources: Vec::new(), contents: BTreeMap::new() }
    }

    /// Adds a run of arbitrary bytes, which works because the shuffle does not parse blocks.
    fn add_run(&mut self, holder: u64, split: u32, bucket_bytes: usize) -> AttemptId {
        self.add_run_covering(holder, Coverage::one(split), bucket_bytes)
    }

    fn add_run_covering(&mut self, holder: u64, coverage: Coverage, bucket_bytes: usize) -> AttemptId {
        let split = coverage.iter().next().unwrap_or(0);
        let attempt = AttemptId { term: 1, serial: self.contents.len() as u32 };
        let mut run = RunBuilder::new(
            "".into(),
            ChecksumSeed::new(JOB, attempt),
            Buckets::all(BUCKETS),
            RunMemory::new(1 << 30),
        );
        assert!(run.reserve_memory(BUCKETS as usize * bucket_bytes).unwrap());
        for bucket in 0..BUCKETS {
            let bytes: Vec<u8> =
                (0..bucket_bytes as u32).map(|at| (at % 251 + split + 7 * bucket) as u8).collect();
            run.append(&bytes, &[(bucket + 1) * bucket_bytes as u32]).unwrap();
            self.contents.insert((attempt, bucket), bytes);
        }
        let bucket_ends = (1..=BUCKETS).map(|count| count * bucket_bytes as u32).collect();
        run.finish_spill(SpillSummary { file_offset: None, bucket_ends, rows: 1, packed_bytes: 1 }).unwrap();
        let stored =
            StoredRun { run: run.finish(), tag: RunTag::InputOf(StageId(1)), coverage, output: [7].into() };
        self.workers[holder as usize - 1].runs().insert(JOB, attempt, stored);
        match self.sources.iter_mut().find(|source| source.holder == WorkerId(holder)) {
            Some(source) => source.runs = source.runs.iter().chain([attempt]).collect(),
            None => self
                .sources
                .push(RunSource { holder: WorkerId(holder), runs: [attempt].into_iter().collect() }),
        }
        attempt
    }

    fn task(&self, splits: u32, input_bytes: u64) -> TaskDescription {
        TaskDescription {
            job: JOB,
            attempt: AttemptId { term: 2, serial: 1 },
            stage: StageId(1),
            materialized: Default::default(),
            consumer: None,
            fragment: None,
            wave: None,
            input_pass: None,
            output_pass: None,
            max_input_bytes: None,
            guide: Default::default(),
            ranges: HashRanges { start: 0, end: 1 },
            coverage: Coverage::all(splits),
            sources: SourceList::new(self.sources.clone().into(), 1),
            input_bytes: ByteCount(input_bytes),
            replica_targets: Vec::new(),
            skips_local_replica: false,
            avoids_store: false,
        }
    }

    /// Fetches every bucket as a span of its own, on the first worker. With an estimate of a bucket's size,
    /// it does so without asking for the sizes first.
    fn fetch(&self, splits: u32, memory: usize, estimate: Option<u64>) -> Result<Contents, TaskError> {
        let task = self.task(splits, estimate.unwrap_or(0));
        let shuffle = &self.workers[0];
        let attempt = AttemptHandle::default();
        let mut fetched = Contents::new();
        if estimate.is_some() {
            for bucket in 0..BUCKETS {
                read_span(
                    &mut shuffle.fetch_all(&task, bucket..bucket + 1, buffers(memory), &attempt),
                    bucket,
                    &mut fetched,
                )?;
            }
        } else {
            let stats = shuffle.map_output_stats(&task, 0..BUCKETS, BUCKETS, usize::MAX, &attempt, None)?;
            let spans = (0..BUCKETS).map(|bucket| bucket..bucket + 1).collect();
            let mut fetcher = shuffle.fetch_spans(&task, &stats, spans, buffers(memory), &attempt);
            (0..BUCKETS).try_for_each(|bucket| read_span(&mut fetcher, bucket, &mut fetched))?;
        }
        Ok(fetched)
    }
}

fn buffers(bytes: usize) -> SharedSlice {
    // SAFETY: nothing else uses this memory.
    unsafe { SharedMemory::create(bytes).unwrap().0.slice(0..bytes) }
}

fn read_span(fetcher: &mut ShuffleFetcher, bucket: u32, fetched: &mut Contents) -> Result<(), TaskError> {
    let mut unfinished_source = None;
    while let Some(transfer) = fetcher.next(&mut TaskStats::default())? {
        assert!(unfinished_source.is_none_or(|holder| holder == transfer.holder));
        unfinished_source = (!transfer.is_last_of_source).then_some(transfer.holder);
        let mut bytes = &transfer.data[..];
        for segment in &transfer.segments {
            let bytes = bytes.split_off(..segment.bytes as usize).unwrap();
            fetched.entry((segment.run, bucket)).or_default().extend(bytes);
        }
    }
    Ok(())
}

#[test]
fn every_byte_arrives_once_and_in_its_span_whatever_the_memory_and_the_estimate() {
    let mut cluster = Cluster::start(5);
    for split in 0..20 {
        cluster.add_run(u64::from(split % 5 + 1), split, [1, 700, 30_000, 500_000][split as usize % 4]);
    }
    for memory in [20_000, 300_001, 16 << 20] {
        for estimate in [None, Some(0), Some(2_600_000), Some(1 << 30)] {
            assert!(
                cluster.fetch(20, memory, estimate).unwrap() == cluster.contents,
                "{memory}, {estimate:?}"
            );
        }
    }
}

#[test]
fn a_table_of_sizes_that_does_not_fit_is_not_kept() {
    let mut cluster = Cluster::start(5);
    for split in 0..20 {
        cluster.add_run(u64::from(split % 5 + 1), split, [1, 700, 30_000, 500_000][split as usize % 4]);
    }
    let (shuffle, task, attempt) = (&cluster.workers[0], cluster.task(20, 0), AttemptHandle::default());
    let spans = Vec::from_iter((0..BUCKETS).map(|bucket| bucket..bucket + 1));
    let table_bytes = 5 * BUCKETS as usize * size_of::<u64>();
    let stats = |end, memory| shuffle.map_output_stats(&task, 0..end, end, memory, &attempt, None).unwrap();
    assert_eq!(stats(BUCKETS, 0).packed_sizes, stats(BUCKETS, table_bytes).packed_sizes);
    for (end, memory, has_sizes) in
        [(BUCKETS, table_bytes, true), (BUCKETS, table_bytes - 1, false), (1, table_bytes, false)]
    {
        let stats = stats(end, memory);
        assert!(stats.sizes.by_source(&spans).all(|(.., sizes)| sizes.is_some() == has_sizes));
        let mut fetcher = shuffle.fetch_spans(&task, &stats, spans.clone(), buffers(300_001), &attempt);
        let mut fetched = Contents::new();
        (0..BUCKETS).for_each(|bucket| read_span(&mut fetcher, bucket, &mut fetched).unwrap());
        assert!(fetched == cluster.contents && fetcher.coverage() == Ok(&task.coverage));
    }
    let limited = TaskDescription { max_input_bytes: Some(ByteCount(1000)), ..task.clone() };
    let refusal =
        |memory| shuffle.map_output_stats(&limited, 0..BUCKETS, BUCKETS, memory, &attempt, None).err();
    assert!(
        matches!(refusal(0), Some(TaskError::InputTooLarge { .. })) && refusal(0) == refusal(table_bytes)
    );
}

#[test]
fn sources_that_overlap_or_leave_a_gap_are_refused() {
    for (splits, wanted) in [([0, 0], "overlap"), ([0, 2], "and not")] {
        let mut cluster = Cluster::start(2);
        cluster.add_run(1, splits[0], 10);
        cluster.add_run(2, splits[1], 10);
        for estimate in [None, Some(20)] {
            let Err(TaskError::Fatal(failure)) = cluster.fetch(2, 4096, estimate) else {
                panic!("{splits:?} was accepted")
            };
            assert!(failure.kind == FailureKind::Internal && failure.message.contains(wanted), "{failure}");
        }
    }
}

#[test]
fn a_run_that_is_gone_is_named() {
    let mut cluster = Cluster::start(2);
    cluster.add_run(2, 0, 10);
    let gone = cluster.add_run(2, 1, 10);
    cluster.workers[1].runs().remove(JOB, |run| run == gone);
    assert!(matches!(cluster.fetch(2, 4096, None), Err(TaskError::RunLost { run, .. }) if run == gone));
}

/// If each stalled reader kept a buffer until its timeout, the healthy reader's request would time out first.
#[test]
fn readers_that_stall_do_not_starve_a_healthy_one() {
    let mut cluster = Cluster::start(2);
    let run = cluster.add_run(2, 0, 8 << 20);
    let selection = RunSelection {
        job: JOB,
        tag: RunTag::InputOf(StageId(1)),
        runs: [run].into_iter().collect(),
        buckets: 0..BUCKETS,
    };
    let request = ShuffleRequest::Transfer(selection, TransferExtent::Bytes(0..32 << 20));
    let stall =
        |_| cluster.runtime.block_on(cluster.dialers[0].call(WorkerId(2), Service::Shuffle, &request));
    let _stalled: Vec<_> = (0..12).map(stall).map(Result::unwrap).collect();
    assert!(cluster.fetch(1, 4 << 20, None).unwrap() == cluster.contents);
}

/// A span takes a few bytes however many runs it names, so one request could name millions.
#[test]
fn a_request_that_repeats_runs_is_refused() {
    let mut cluster = Cluster::start(1);
    let run = cluster.add_run(1, 0, 10);
    let runs = std::iter::repeat_n(run, 1000).collect();
    let selection = RunSelection { job: JOB, tag: RunTag::InputOf(StageId(1)), runs, buckets: 0..BUCKETS };
    assert!(cluster.runtime.block_on(cluster.workers[0].runs().clone().describe(selection)).is_err());
}

#[test]
fn a_redirected_reader_keeps_what_it_has_read_and_gets_the_rest_from_the_new_runs() {
    let mut cluster = Cluster::start(4);
    let kept = cluster.add_run(1, 0, 1000);
    let old = [cluster.add_run(2, 1, 1000), cluster.add_run(2, 2, 1000)];
    let task = cluster.task(3, 0);
    let new = [cluster.add_run(3, 1, 900), cluster.add_run(4, 2, 1100)];
    let shuffle = &cluster.workers[0];
    let attempt = AttemptHandle::default();
    let stats = shuffle.map_output_stats(&task, 0..BUCKETS, BUCKETS, usize::MAX, &attempt, None).unwrap();
    let spans = (0..BUCKETS).map(|bucket| bucket..bucket + 1).collect();
    let mut fetcher = shuffle.fetch_spans(&task, &stats, spans, buffers(6000), &attempt);
    let mut fetched = Contents::new();
    read_span(&mut fetcher, 0, &mut fetched).unwrap();

    cluster.dialers[0].set_dead(WorkerId(2), true);
    let moves = (0..2).map(|at| RunRedirect { old: old[at], new: new[at], holder: WorkerId(3 + at as u64) });
    attempt.redirects.add(Redirect::Moved(moves.collect()));
    (1..BUCKETS).for_each(|bucket| read_span(&mut fetcher, bucket, &mut fetched).unwrap());

    assert_eq!(fetcher.coverage(), Ok(&Coverage::all(3)));
    let is_expected = |&(run, bucket): &(AttemptId, u32)| run == kept || old.contains(&run) == (bucket == 0);
    cluster.contents.retain(|key, _| is_expected(key));
    assert!(fetched == cluster.contents);
}

#[test]
fn a_reader_waits_for_a_dead_source_to_be_replaced_and_checks_the_replacement() {
    for (split, is_right) in [(1, true), (0, false)] {
        let mut cluster = Cluster::start(3);
        let kept = cluster.add_run(1, 0, 1000);
        let old = cluster.add_run(2, 1, 1000);
        let task = cluster.task(2, 2000);
        let new = cluster.add_run(3, split, 1000);
        cluster.dialers[0].set_dead(WorkerId(2), true);
        let attempt = AttemptHandle::default();
        let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(6000), &attempt);
        assert_eq!(fetcher.next(&mut TaskStats::default()).unwrap().unwrap().segments[0].run, kept);
        let mut fetched = Contents::new();
        let outcome = std::thread::scope(|scope| {
            let reading = scope.spawn(|| read_span(&mut fetcher, 0, &mut fetched));
            attempt.redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
            reading.join().unwrap()
        });
        assert_eq!(outcome.is_ok(), is_right, "{outcome:?}");
        assert!(fetched.keys().eq([&(new, 0)]));
    }
}

#[test]
fn a_reader_is_redirected_from_one_run_to_the_fragments_that_replace_it() {
    let mut cluster = Cluster::start(4);
    let kept = cluster.add_run(1, 0, 1000);
    let old = cluster.add_run(2, 1, 1000);
    let task = cluster.task(2, 2000);
    let partitioning = Partitioning { buckets: 16, spreads_values: false };
    let new = [(3, 0..5), (4, 5..16)].map(|(holder, buckets)| RunRedirect {
        old,
        new: cluster.add_run_covering(holder, Coverage::partial(1, partitioning, buckets), 500),
        holder: WorkerId(holder),
    });
    cluster.dialers[0].set_dead(WorkerId(2), true);
    for moves in [&new[..], &new[..1]] {
        let attempt = AttemptHandle::default();
        let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(6000), &attempt);
        attempt.redirects.add(Redirect::Moved(moves.into()));
        let mut fetched = Contents::new();
        match read_span(&mut fetcher, 0, &mut fetched) {
            Ok(()) => assert!(fetched.keys().map(|&(run, _)| run).eq([kept, new[0].new, new[1].new])),
            Err(error) => assert!(moves.len() == 1 && error.to_string().contains("buckets 0..5"), "{error}"),
        }
    }
}

#[test]
fn a_task_is_handed_back_only_if_its_exact_size_is_over_its_limit() {
    let mut cluster = Cluster::start(3);
    let sizes = [(1, 100), (2, 5000), (3, 100)];
    for (split, (holder, bytes)) in (0..).zip(sizes) {
        cluster.add_run(holder, split, bytes);
    }
    for limit in [5199, 5200] {
        let task = TaskDescription { max_input_bytes: Some(ByteCount(limit)), ..cluster.task(3, 3000) };
        let attempt = AttemptHandle::default();
        let with_sizes =
            cluster.workers[0].map_output_stats(&task, 0..1, BUCKETS, usize::MAX, &attempt, None).map(drop);
        let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(60_000), &attempt);
        for outcome in [with_sizes, read_span(&mut fetcher, 0, &mut Contents::new())] {
            match outcome {
                Err(TaskError::InputTooLarge { mut bytes_by_holder, .. }) if limit < 5200 => {
                    bytes_by_holder.sort();
                    assert_eq!(
                        bytes_by_holder,
                        sizes.map(|(id, bytes)| (WorkerId(id), ByteCount(bytes as u64)))
                    );
                }
                outcome => assert_eq!((outcome, limit), (Ok(()), 5200)),
            }
        }
    }
}
