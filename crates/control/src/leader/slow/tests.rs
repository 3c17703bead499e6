//! The detector, given loads by hand.

use std::time::Duration;

use tidewater_model::{Load, Measure, Usage, WorkerId};

use super::SlowWorkers;

const WINDOW: Duration = Duration::from_millis(500);

struct Cluster {
    slow: SlowWorkers,
    size: u64,
    now: Duration,
}

impl Cluster {
    fn new(size: u64, workers_per_host: u64) -> Self {
        let mut slow = SlowWorkers::default();
        for id in 0..size {
            let address = format!("host{}:{id}", id / workers_per_host);
            slow.begin_session(WorkerId(id), &address, 0, None, Duration::ZERO);
        }
        Self { slow, size, now: Duration::ZERO }
    }

    /// Returns the workers that are slow after this many windows.
    fn run(&mut self, windows: u32, load_of: impl Fn(u64) -> Load) -> Vec<(u64, Measure)> {
        for _ in 0..windows {
            self.now += WINDOW;
            (0..self.size).for_each(|id| self.slow.record_load(WorkerId(id), load_of(id), self.now));
            self.slow.review(self.now);
        }
        self.slow.iter().map(|(id, slowness)| (id.0, slowness.measure)).collect()
    }

    fn probe_twice(&mut self, id: u64, rate: u64) {
        (0..2).for_each(|_| self.slow.record_probe(WorkerId(id), rate, self.now));
    }
}

fn usage(busy_percent: u8, rate: u64) -> Usage {
    Usage { busy_percent, rate: Some(rate), throughput: rate * u64::from(busy_percent) / 100 }
}

fn saturated(measure: Measure, rate: u64) -> Load {
    let mut load = Load::default();
    *match measure {
        Measure::Pauses => &mut load.pauses,
        Measure::Processor => &mut load.processor,
        Measure::Disk => &mut load.disk,
        Measure::Link => &mut load.inbound,
    } = usage(100, rate);
    load
}

fn first_at_a_tenth(measure: Measure) -> impl Fn(u64) -> Load {
    move |id| saturated(measure, if id == 0 { 100 } else { 1000 })
}

#[test]
fn a_tenth_of_any_resource_is_slow_at_the_third_window() {
    for measure in Measure::ALL {
        for size in [3, 16, 400] {
            let mut cluster = Cluster::new(size, 1);
            assert_eq!(cluster.run(2, first_at_a_tenth(measure)), []);
            assert_eq!(cluster.run(1, first_at_a_tenth(measure)), [(0, measure)]);
        }
    }
}

#[test]
fn nobody_is_slow_if_all_are_or_if_machines_differ_twofold() {
    for measure in Measure::ALL {
        let mut cluster = Cluster::new(16, 1);
        assert_eq!(cluster.run(20, |id| saturated(measure, if id == 0 { 500 } else { 1000 })), []);
        assert_eq!(cluster.run(20, |_| saturated(measure, 10)), []);
        assert_eq!(cluster.run(20, |id| saturated(measure, if id < 8 { 100 } else { 1000 })), []);
    }
}

#[test]
fn a_slow_disk_that_keeps_the_processor_busy_is_harmless() {
    let load = |id| Load { processor: usage(90, 1000), ..first_at_a_tenth(Measure::Disk)(id) };
    assert_eq!(Cluster::new(16, 1).run(20, load), []);
}

#[test]
fn a_worker_that_loses_out_to_others_on_its_machine_is_not_slow() {
    for measure in [Measure::Processor, Measure::Disk, Measure::Link] {
        for workers_per_host in [4, 16] {
            assert_eq!(Cluster::new(16, workers_per_host).run(20, first_at_a_tenth(measure)), []);
        }
    }
}

#[test]
fn a_source_that_readers_wait_for_is_slow_only_if_it_sends_little() {
    for (sent_bytes_per_second, expected) in [(100, vec![(0, Measure::Link)]), (500, vec![]), (0, vec![])] {
        let load = |id| match id {
            0 => Load { sent_bytes_per_second, ..Load::default() },
            _ => Load { inbound: usage(10, 1000), awaited_peer: Some(WorkerId(0)), ..Load::default() },
        };
        assert_eq!(Cluster::new(16, 1).run(5, load), expected);
    }
}

#[test]
fn good_probes_clear_a_worker_and_a_relapse_makes_that_take_longer() {
    let mut cluster = Cluster::new(16, 1);
    let idle = |_| Load::default();
    let verdict = [(0, Measure::Disk)];
    cluster.run(3, first_at_a_tenth(Measure::Disk));
    cluster.probe_twice(0, 100);
    assert_eq!(cluster.run(100, idle), verdict);
    cluster.probe_twice(0, 900);
    assert_eq!(cluster.run(1, idle), []);

    cluster.run(3, first_at_a_tenth(Measure::Disk));
    cluster.probe_twice(0, 900);
    assert_eq!(cluster.run(15, idle), verdict);
    assert_eq!(cluster.run(1, idle), []);
}
