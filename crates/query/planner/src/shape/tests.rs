//! Tests of the topology that the planner chooses for rows like the rollup's, on several kinds of machine.

use tidewater_memory::{OperatorBudgets, WorkerBudget};
use tidewater_types::IoLimits;

use super::*;
use crate::sample::KeyStats;
use crate::strategy::RecordFlow;

fn cluster_of(workers: u32, cores: u32, memory: ByteCount, io_limits: IoLimits) -> ClusterModel {
    let plan = WorkerBudget::new(memory, cores);
    ClusterModel {
        merge_scale: 1.0,
        workers,
        slots: workers * plan.slots,
        memory,
        run_memory: plan.runs,
        io_limits,
        free_disk: None,
        spill_store: Default::default(),
        shares_one_host: false,
    }
}

fn rows_of_rollup(rows: f64, task: ByteCount) -> ExchangeFlow {
    let share = |percent| task.as_usize() * percent / 100;
    ExchangeFlow {
        kind: ExchangeKind::Distinct,
        parts: vec![RecordFlow {
            records: rows,
            record_bytes: 24.0,
            key_stats: None,
            compression_ratio: 0.82,
        }],
        feared_groups: 0.0,
        max_ranges: u32::MAX,
        is_final: false,
        is_compact: false,
        producer: OperatorBudgets { buffer: share(62), ..OperatorBudgets::default() },
        merger: OperatorBudgets { buffer: share(62), ..OperatorBudgets::default() },
        reducer: OperatorBudgets { rows: share(35), table: share(5), ..OperatorBudgets::default() },
    }
}

/// The first exchange's topology.
fn choice(workers: u32, cores: u32, memory: ByteCount, rows_each: f64, io_limits: IoLimits) -> Topology {
    first_exchange(workers, cores, memory, rows_each, io_limits).0
}

/// Its topology and its number of ranges.
fn first_exchange(
    workers: u32,
    cores: u32,
    memory: ByteCount,
    rows_each: f64,
    io_limits: IoLimits,
) -> (Topology, u32) {
    let plan = WorkerBudget::new(memory, cores);
    let rows = rows_each * f64::from(workers);
    let flows = [rows_of_rollup(rows, plan.task)];
    let cluster = cluster_of(workers, cores, memory, io_limits);
    let bytes = ByteCount((rows * 28.0) as u64);
    let splits = (bytes.0 / cluster.split_size(bytes, rows, plan.task).0) as u32;
    let map = Phase { load: Load::scan(6.0 * rows, bytes.0 as f64), tasks: splits };
    let planned = exchanges(&flows, cluster, map, PlanOverrides::default());
    (planned[0].topology, planned[0].exchange.ranges)
}

fn io_limits(link_mb: u64, disk_mb: u64, reads: u64) -> IoLimits {
    IoLimits {
        link_bytes_per_s: Some(link_mb * 1_000_000),
        disk_bytes_per_s: Some(disk_mb * 1_000_000),
        disk_operations_per_s: Some(reads),
    }
}

#[test]
fn a_low_iops_disk_avoids_the_direct_exchange() {
    let with_reads = |reads| choice(16, 1, ByteCount::mib(64), 48e6, io_limits(215, 2000, reads));
    assert_eq!(with_reads(50_000), Topology::Direct);
    assert_ne!(with_reads(1000), Topology::Direct);
}

/// These are the choices that were fastest on four-core VMs, with four workers sharing each one's link.
#[test]
fn large_clusters_merge_on_the_reducers() {
    for link_mb in [70, 110, 215] {
        let with_workers =
            |workers| choice(workers, 1, ByteCount::mib(64), 48e6, io_limits(link_mb, 2000, 100_000));
        assert_eq!(with_workers(52), Topology::Direct, "{link_mb} MB/s");
        assert_eq!(with_workers(399), Topology::ReduceSideMerge, "{link_mb} MB/s");
    }
}

#[test]
fn an_owner_counts_its_part_in_a_few_long_tasks() {
    let exchange = first_exchange(799, 1, ByteCount::mib(64), 40e6, IoLimits::default());
    assert_eq!(exchange, (Topology::ReduceSideMerge, 799 * 8));
}

#[test]
fn the_ranges_of_a_grid_do_not_take_the_slots_a_second_round() {
    let flow = &rows_of_rollup(1e9, ByteCount::mib(40));
    let cluster = cluster_of(263, 1, ByteCount::mib(64), IoLimits::default());
    let planner = ExchangePlanner { flow, cluster, producer: Phase { load: Load::default(), tasks: 1000 } };
    assert_eq!([263, 526, 230, 7].map(|ranges| planner.ranges_in_parts(ranges, 20)), [260, 520, 240, 20]);
}

#[test]
fn a_bucket_of_groups_leaves_its_tables_room_to_double() {
    let mut key_stats = KeyStats::default();
    key_stats.table_bytes = 64.0;
    let budget = OperatorBudgets { buffer: 8 << 20, table: 19 << 20, ..OperatorBudgets::default() };
    let flows = [ExchangeFlow {
        kind: ExchangeKind::Group,
        parts: vec![RecordFlow {
            records: 8e6,
            record_bytes: 16.0,
            key_stats: Some(key_stats),
            compression_ratio: 1.0,
        }],
        feared_groups: 8e6,
        max_ranges: u32::MAX,
        is_final: true,
        is_compact: false,
        producer: budget,
        merger: budget,
        reducer: budget,
    }];
    let cluster = cluster_of(4, 1, ByteCount::mib(64), IoLimits::default());
    let planned =
        &exchanges(&flows, cluster, Phase { load: Load::default(), tasks: 20 }, PlanOverrides::default())[0];
    let buckets = planned.exchange.ranges * planned.spec.buckets_per_range;
    assert!(flows[0].memory_fills() / f64::from(buckets) < 0.5, "{buckets} buckets");
}

#[test]
fn ranges_that_are_read_from_a_spill_store_fit_the_memory_for_reading_ahead() {
    use tidewater_types::SpillStoreUse;
    let memory = ByteCount(16_000_000_000);
    let run_memory = tidewater_memory::WorkerBudget::new(memory, 4).runs;
    let largest = |spill_store, free_disk| {
        let cluster = ClusterModel {
            free_disk: Some(ByteCount(free_disk)),
            spill_store,
            ..cluster_of(200, 4, memory, IoLimits::default())
        };
        cluster.max_range_from_store(62.5e12)
    };
    assert_eq!(largest(SpillStoreUse::None, 237_000_000_000), None);
    assert_eq!(largest(SpillStoreUse::WhenNeeded, 1_000_000_000_000), None);
    for range in
        [largest(SpillStoreUse::WhenNeeded, 237_000_000_000), largest(SpillStoreUse::WriteThrough, 1 << 40)]
    {
        assert!(range.unwrap() * 800.0 / 200.0 < run_memory.0 as f64 / 2.0);
    }
}

#[test]
fn a_job_that_is_planned_on_five_workers_has_ranges_for_two_hundred() {
    let ranges = |workers: u32| {
        let rows_each = 3.5e12 / f64::from(workers);
        first_exchange(workers, 4, ByteCount::mib(16 << 10), rows_each, io_limits(1000, 1000, 50_000)).1
    };
    assert!(ranges(5) >= ranges(200) / 2, "{} and {}", ranges(5), ranges(200));
}

#[test]
fn input_from_s3_is_estimated_by_the_link_and_local_input_by_the_disk() {
    let (slow, fast, bytes) = (10_000_000, 10_000_000_000, 16e9);
    let seconds = |downloaded_bytes, link, disk| {
        let limits =
            IoLimits { link_bytes_per_s: Some(link), disk_bytes_per_s: Some(disk), ..IoLimits::default() };
        let scan = Phase { load: Load { downloaded_bytes, ..Load::scan(0.0, bytes) }, tasks: 640 };
        estimate(&[], &[scan], cluster_of(16, 4, ByteCount::mib(1800), limits)).seconds
    };
    let transfer_s = bytes / 16.0 / slow as f64;
    assert!(seconds(bytes, slow, fast) > transfer_s && seconds(bytes, fast, slow) < transfer_s / 10.0);
    assert!(seconds(0.0, fast, slow) > transfer_s && seconds(0.0, slow, fast) < transfer_s / 10.0);
}
