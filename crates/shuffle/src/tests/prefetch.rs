//! A task gets the same bytes, however many of them were prefetched.

use tidewater_model::{Destination, Exchange, Format, Input, JobPlan};

use super::*;

/// Tells the prefetcher of the first worker, which is assigned the first half of the buckets, of a task.
fn start_task(cluster: &Cluster, stage: u8, range: u32) {
    let prefetchers = vec![WorkerId(1), WorkerId(2)];
    let exchange = Exchange {
        name: String::new(),
        ranges: BUCKETS,
        merges: Vec::new(),
        merges_on_reducers: false,
        prefetchers,
    };
    let plan = JobPlan {
        sql: String::new(),
        input: Input {
            format: Format::Parquet,
            files: Default::default(),
            split_size: ByteCount(1),
            folders: Default::default(),
        },
        exchanges: vec![exchange],
        program: Default::default(),
        result_schema: Default::default(),
        destination: Destination { table: None, copies: 2 },
        grouping_sets: 1,
        disk: ByteCount(0),
        expected: Default::default(),
    };
    let task = Task {
        job: JOB,
        attempt: AttemptId { term: 2, serial: 0 },
        stage: StageId(stage),
        ranges: Ranges::one(range),
        covers: Coverage::one(0),
        sources: SourceList::default(),
        input_bytes: ByteCount(0),
        copies: Vec::new(),
    };
    cluster.workers[0].prefetch_ahead_of(&plan, &task);
}

fn await_prefetched(cluster: &Cluster, bytes: u64) -> TaskStats {
    let mut stats = TaskStats::default();
    let started = std::time::Instant::now();
    while stats.received_bytes.0 < bytes {
        assert!(
            started.elapsed() < Duration::from_secs(120),
            "only {} were prefetched",
            stats.received_bytes
        );
        std::thread::sleep(Duration::from_millis(5));
        cluster.workers[0].report_prefetched(JOB, &mut stats);
    }
    assert_eq!(stats.received_bytes.0, bytes);
    stats
}

fn cluster_with_runs(folder: &std::path::Path, memory: ByteCount) -> Cluster {
    let mut cluster = Cluster::start(2);
    let prefetchers = Prefetchers::new(folder.into(), RunMemory::new(memory.as_usize()), memory);
    cluster.workers[0].prefetchers = Arc::new(prefetchers);
    for (split, bucket_bytes) in (0..).zip([700, 0, 600_001, 30_000]) {
        cluster.add_run(2, split, bucket_bytes);
    }
    cluster
}

const PREFETCHED_BYTES: u64 = 2 * (700 + 600_001 + 30_000);

#[track_caller]
fn check_fetch(cluster: &Cluster, splits: u32) {
    let mut expected = cluster.contents.clone();
    expected.retain(|_, bytes| !bytes.is_empty());
    for memory in [20_000, 300_001, 16 << 20] {
        assert!(cluster.fetch(splits, memory, None).unwrap() == expected, "with {memory} bytes");
    }
}

#[test]
fn a_transfer_joins_prefetched_runs_with_later_ones() {
    for (memory, is_on_disk) in [(ByteCount::mib(1), true), (ByteCount::mib(256), false)] {
        let folder = tempfile::tempdir().unwrap();
        let mut cluster = cluster_with_runs(folder.path(), memory);
        start_task(&cluster, 0, 0);
        assert_eq!(await_prefetched(&cluster, PREFETCHED_BYTES).spilled_bytes.0 > 0, is_on_disk);
        check_fetch(&cluster, 4);
        // Once its last range has been started, the worker prefetches no more.
        start_task(&cluster, 1, 1);
        cluster.add_run(2, 4, 50_000);
        check_fetch(&cluster, 5);
        cluster.workers[0].drop_job(JOB);
        let dropped = std::time::Instant::now();
        while std::fs::read_dir(folder.path()).unwrap().count() > 0 {
            assert!(dropped.elapsed() < Duration::from_secs(120), "files outlive their job");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

#[test]
fn a_cache_that_cannot_be_read_or_written_is_passed_by() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = cluster_with_runs(folder.path(), ByteCount::mib(1));
    start_task(&cluster, 0, 0);
    await_prefetched(&cluster, PREFETCHED_BYTES);
    for file in std::fs::read_dir(folder.path()).unwrap() {
        std::fs::write(file.unwrap().path(), []).unwrap();
    }
    check_fetch(&cluster, 4);

    let cluster = cluster_with_runs(&folder.path().join("missing"), ByteCount::mib(1));
    start_task(&cluster, 0, 0);
    check_fetch(&cluster, 4);
}
