//! Tests of the detector, with hand-written loads and probe results.

use std::time::Duration;

use tidewater_types::{LoadMetric, Utilization, WorkerId, WorkerLoad};

use super::SlowWorkerDetector;
use crate::message::WorkerCommand;

const WINDOW: Duration = Duration::from_millis(500);
/// The tests' rates are in this unit.
const UNIT: u64 = 10_000;

struct DetectorHarness {
    slow: SlowWorkerDetector,
    size: u64,
    now: Duration,
    /// The rate that each worker's probe measures.
    capacity: fn(u64) -> u64,
    probes: usize,
}

impl DetectorHarness {
    fn new(size: u64, workers_per_host: u64, capacity: fn(u64) -> u64) -> Self {
        let mut slow = SlowWorkerDetector::default();
        for id in 0..size {
            let address = format!("host{}:{id}", id / workers_per_host);
            slow.begin_session(WorkerId(id), &address, 0, None, Duration::ZERO);
        }
        Self { slow, size, now: Duration::ZERO, capacity, probes: 0 }
    }

    fn probe_twice(&mut self, id: u64, rate: u64) {
        (0..2).for_each(|_| self.slow.record_probe(WorkerId(id), rate * UNIT));
    }

    /// Returns the workers that are slow after this many windows. A probe takes one window.
    fn run(&mut self, windows: u32, load_of: impl Fn(u64) -> WorkerLoad) -> Vec<(u64, LoadMetric)> {
        for _ in 0..windows {
            self.now += WINDOW;
            (0..self.size).for_each(|id| self.slow.record_load(WorkerId(id), load_of(id), self.now));
            for (worker, command) in self.slow.review(self.now) {
                if matches!(command, WorkerCommand::Probe(_)) {
                    self.slow.record_probe(worker, (self.capacity)(worker.0) * UNIT);
                    self.probes += 1;
                }
            }
        }
        self.slow.iter().map(|(id, slowness)| (id.0, slowness.metric)).collect()
    }
}

fn first_has_a_tenth(id: u64) -> u64 {
    if id == 0 { 100 } else { 1000 }
}

fn usage(busy_percent: u8, rate: u64) -> Utilization {
    let rate = rate * UNIT;
    Utilization { busy_percent, rate: Some(rate), throughput: rate * u64::from(busy_percent) / 100 }
}

/// Returns the loads when each worker's resource is saturated at `rate`. For outbound links, readers wait for
/// the first worker and so measure no rate themselves.
fn saturated(metric: LoadMetric, rate: fn(u64) -> u64) -> impl Fn(u64) -> WorkerLoad {
    move |id| {
        let usage = usage(100, rate(id));
        let idle = WorkerLoad::default();
        match metric {
            LoadMetric::Pauses => WorkerLoad { pauses: usage, ..idle },
            LoadMetric::Processor => WorkerLoad { processor: usage, ..idle },
            LoadMetric::Disk => WorkerLoad { disk: usage, ..idle },
            LoadMetric::Inbound => WorkerLoad { inbound: usage, ..idle },
            LoadMetric::Outbound if id == 0 => WorkerLoad { sent_bytes_per_second: rate(id) * UNIT, ..idle },
            LoadMetric::Outbound => WorkerLoad { awaited_peer: Some(WorkerId(0)), ..idle },
        }
    }
}

#[test]
fn a_tenth_of_any_resource_is_slow_after_two_windows_and_its_trials() {
    for metric in LoadMetric::ALL {
        for size in [3, 16, 400] {
            let mut cluster = DetectorHarness::new(size, 1, first_has_a_tenth);
            let windows = 2 + u32::from(metric != LoadMetric::Pauses);
            assert_eq!(cluster.run(windows, saturated(metric, first_has_a_tenth)), []);
            assert_eq!(cluster.run(1, saturated(metric, first_has_a_tenth)), [(0, metric)]);
        }
    }
}

/// Returns whether a worker is named whose resource has these rates for so many windows, and is then like the others'.
fn is_named_for_a_stall(metric: LoadMetric, windows: u32, stalled: fn(u64) -> u64) -> bool {
    let mut cluster = DetectorHarness::new(16, 1, stalled);
    cluster.run(windows, saturated(metric, stalled));
    cluster.capacity = |_| 1000;
    !cluster.run(2, saturated(metric, stalled)).is_empty()
}

#[test]
fn a_disk_that_stalls_for_one_trial_is_not_slow() {
    assert_eq!([2, 3].map(|it| is_named_for_a_stall(LoadMetric::Disk, it, first_has_a_tenth)), [false, true]);
}

#[test]
fn among_slow_links_a_verdict_takes_more_trials() {
    let starved = |id| if id == 0 { 3 } else { 35 };
    assert_eq!([6, 7].map(|it| is_named_for_a_stall(LoadMetric::Inbound, it, starved)), [false, true]);
}

#[test]
fn a_disk_that_hangs_in_an_idle_cluster_is_slow() {
    let hung = |id| if id == 0 { 0 } else { 1000 };
    let load = |id| if id == 0 { saturated(LoadMetric::Disk, hung)(id) } else { WorkerLoad::default() };
    assert_eq!(DetectorHarness::new(3, 1, hung).run(4, load), [(0, LoadMetric::Disk)]);
}

#[test]
fn a_slow_link_is_found_while_every_processor_and_disk_is_busy() {
    for metric in [LoadMetric::Inbound, LoadMetric::Outbound] {
        let busy = usage(100, 1000);
        let load =
            |id| WorkerLoad { processor: busy, disk: busy, ..saturated(metric, first_has_a_tenth)(id) };
        assert_eq!(DetectorHarness::new(16, 1, first_has_a_tenth).run(4, load), [(0, metric)]);
    }
}

#[test]
fn nobody_is_slow_if_all_are_or_if_machines_differ_twofold() {
    let capacities: [fn(u64) -> u64; 3] =
        [|id| if id == 0 { 500 } else { 1000 }, |_| 10, |id| if id < 8 { 100 } else { 1000 }];
    for metric in LoadMetric::ALL {
        for capacity in capacities {
            // Only the first worker is awaited, so by that metric the third cluster has just one suspect.
            if metric != LoadMetric::Outbound || capacity(1) != 100 {
                assert_eq!(DetectorHarness::new(16, 1, capacity).run(20, saturated(metric, capacity)), []);
            }
        }
    }
}

#[test]
fn a_worker_that_is_only_short_of_its_share_passes_its_trials_and_is_seldom_probed() {
    for metric in LoadMetric::ALL {
        let mut cluster = DetectorHarness::new(16, 1, |_| 1000);
        assert_eq!(cluster.run(120, saturated(metric, first_has_a_tenth)), []);
        assert!((3..=30).contains(&cluster.probes), "{}", cluster.probes);
    }
}

#[test]
fn a_source_that_sends_as_fast_as_the_last_controls_is_not_probed_again() {
    let mut cluster = DetectorHarness::new(16, 1, |_| 1000);
    assert_eq!(cluster.run(50, saturated(LoadMetric::Outbound, |_| 1000)), []);
    assert_eq!(cluster.probes, 3);
    cluster.capacity = first_has_a_tenth;
    assert_eq!(
        cluster.run(4, saturated(LoadMetric::Outbound, first_has_a_tenth)),
        [(0, LoadMetric::Outbound)]
    );
}

#[test]
fn a_link_that_stays_slow_in_either_direction_is_not_cleared() {
    for slow_direction in [LoadMetric::Inbound, LoadMetric::Outbound] {
        let mut cluster = DetectorHarness::new(16, 1, first_has_a_tenth);
        assert_eq!(
            cluster.run(4, saturated(LoadMetric::Inbound, first_has_a_tenth)),
            [(0, LoadMetric::Inbound)]
        );
        for _ in 0..100 {
            cluster.now += WINDOW;
            for (worker, command) in cluster.slow.review(cluster.now) {
                let WorkerCommand::Probe(probe) = command else { panic!("{command:?}") };
                cluster
                    .slow
                    .record_probe(worker, UNIT * if probe.metric == slow_direction { 100 } else { 1000 });
            }
        }
    }
}

#[test]
fn the_only_busy_worker_is_tried_once_and_is_slow_only_if_it_fails() {
    for metric in [LoadMetric::Processor, LoadMetric::Disk] {
        let alone =
            |rate| move |id| if id == 0 { saturated(metric, rate)(id) } else { WorkerLoad::default() };
        assert_eq!(
            DetectorHarness::new(3, 1, first_has_a_tenth).run(4, alone(first_has_a_tenth)),
            [(0, metric)]
        );
        let mut healthy = DetectorHarness::new(3, 1, |_| 1000);
        assert_eq!(healthy.run(100, alone(|_| 1000)), []);
        assert_eq!(healthy.probes, 3);
    }
}

#[test]
fn a_slow_disk_that_keeps_the_processor_busy_is_harmless() {
    let load =
        |id| WorkerLoad { processor: usage(90, 1000), ..saturated(LoadMetric::Disk, first_has_a_tenth)(id) };
    assert_eq!(DetectorHarness::new(16, 1, first_has_a_tenth).run(20, load), []);
}

#[test]
fn a_worker_that_loses_out_to_others_on_its_machine_is_not_slow() {
    for metric in [LoadMetric::Processor, LoadMetric::Disk, LoadMetric::Inbound] {
        for workers_per_host in [4, 16] {
            let mut cluster = DetectorHarness::new(16, workers_per_host, first_has_a_tenth);
            assert_eq!(cluster.run(20, saturated(metric, first_has_a_tenth)), []);
        }
    }
}

#[test]
fn all_the_workers_of_a_slow_machine_are_named_together() {
    for metric in [LoadMetric::Processor, LoadMetric::Disk, LoadMetric::Inbound] {
        let share = |id| first_has_a_tenth(id / 4);
        let named = DetectorHarness::new(16, 4, share).run(4, saturated(metric, share));
        assert_eq!(named, [0, 1, 2, 3].map(|id| (id, metric)));
    }
}

#[test]
fn a_source_that_readers_wait_for_is_slow_only_if_it_sends_little() {
    let check = |sent: fn(u64) -> u64, expected: &[(u64, LoadMetric)]| {
        assert_eq!(DetectorHarness::new(16, 1, sent).run(5, saturated(LoadMetric::Outbound, sent)), expected);
    };
    check(first_has_a_tenth, &[(0, LoadMetric::Outbound)]);
    check(|id| if id == 0 { 500 } else { 1000 }, &[]);
    check(|id| if id == 0 { 0 } else { 1000 }, &[]);
}

#[test]
fn good_probes_clear_a_worker_and_a_relapse_makes_that_take_longer() {
    let mut cluster = DetectorHarness::new(16, 1, first_has_a_tenth);
    let idle = |_| WorkerLoad::default();
    let status = [(0, LoadMetric::Disk)];
    cluster.run(4, saturated(LoadMetric::Disk, first_has_a_tenth));
    assert_eq!(cluster.run(100, idle), status);
    cluster.probe_twice(0, 900);
    assert_eq!(cluster.run(1, idle), []);

    assert_eq!(cluster.run(4, saturated(LoadMetric::Disk, first_has_a_tenth)), status);
    cluster.capacity = |_| 900;
    cluster.probe_twice(0, 900);
    assert_eq!(cluster.run(15, idle), status);
    assert_eq!(cluster.run(1, idle), []);
}

/// The worker may recover just after a probe. The next two are then 2 s and 4 s later, and one window ends the second.
#[test]
fn a_recovered_worker_is_cleared_by_the_second_probe_that_the_leader_requests() {
    for slow_windows in 100..104 {
        let mut cluster = DetectorHarness::new(16, 1, first_has_a_tenth);
        let idle = |_| WorkerLoad::default();
        let status = [(0, LoadMetric::Disk)];
        cluster.run(4, saturated(LoadMetric::Disk, first_has_a_tenth));
        assert_eq!(cluster.run(slow_windows, idle), status);
        cluster.capacity = |_| 900;
        cluster.probes = 0;
        let recovered_at = cluster.now;
        while cluster.probes < 2 {
            assert_eq!(cluster.run(1, idle), status);
        }
        assert_eq!(cluster.run(1, idle), []);
        assert!(cluster.now - recovered_at <= 9 * WINDOW);
    }
}
