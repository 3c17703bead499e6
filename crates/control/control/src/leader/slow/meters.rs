//! Each worker's latest measurements, and the passive *symptoms* in them that it may be slow.
//!
//! Queueing distorts all of these symptoms, so they only make a worker a suspect.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use tidewater_types::{LoadMetric, WorkerId, WorkerLoad};

/// A saturated resource is a symptom if its rate is below the median divided by this.
const SUSPECT_FACTOR: u64 = 3;
const SATURATED_PERCENT: u8 = 70;
/// If the processor is busier than this, a slow disk is not holding its own worker back by much.
const MAX_STARVED_PROCESSOR_PERCENT: u8 = 40;
const MIN_WAITING_READERS: usize = 2;
/// How long a load report counts as current. The next constant is how long a rate counts towards the median.
const LOAD_LIFETIME: Duration = Duration::from_millis(1200);
const RATE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Meters(BTreeMap<WorkerId, Meter>);

#[derive(Default)]
struct Meter {
    host: String,
    device: u64,
    load: Option<(WorkerLoad, Duration)>,
    /// For each metric, the latest rate and when it was reported.
    rates: [Option<(u64, Duration)>; LoadMetric::ALL.len()],
}

/// The cluster-wide figures that one review computes once.
pub struct Summary {
    /// A metric has no median unless two workers have a rate.
    pub median_rates: [Option<u64>; LoadMetric::ALL.len()],
    /// The workers that many readers are waiting for.
    awaited: Vec<WorkerId>,
}

impl Meters {
    pub fn add(&mut self, worker: WorkerId, address: &str, device: u64) {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).into();
        self.0.insert(worker, Meter { host, device, ..Meter::default() });
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    pub fn record(&mut self, worker: WorkerId, load: WorkerLoad, now: Duration) {
        let Some(meter) = self.0.get_mut(&worker) else { return };
        meter.load = Some((load, now));
        for (latest, metric) in meter.rates.iter_mut().zip(LoadMetric::ALL) {
            *latest = metric.usage_in(&load).rate.map(|rate| (rate, now)).or(*latest);
        }
    }

    /// Gives a worker that has no recent rate the result of its probe, so that others can be compared with it.
    pub fn record_baseline(&mut self, worker: WorkerId, metric: LoadMetric, rate: u64, now: Duration) {
        let Some(meter) = self.0.get_mut(&worker) else { return };
        let latest = &mut meter.rates[metric as usize];
        if latest.is_none_or(|(_, at)| now >= at + RATE_LIFETIME) {
            *latest = Some((rate, now));
        }
    }

    /// Drops the rates of a worker that has recovered, which would otherwise lower the median for a minute.
    pub fn forget_rates(&mut self, worker: WorkerId) {
        self.0.entry(worker).and_modify(|meter| meter.rates = Default::default());
    }

    pub fn load(&self, worker: WorkerId, now: Duration) -> Option<&WorkerLoad> {
        let (load, at) = self.0.get(&worker)?.load.as_ref()?;
        (now < *at + LOAD_LIFETIME).then_some(load)
    }

    pub fn summarize(&self, now: Duration) -> Summary {
        let median = |metric: LoadMetric| {
            let rates = self.0.values().filter_map(|meter| meter.rates[metric as usize]);
            let mut rates: Vec<u64> =
                rates.filter(|&(_, at)| now < at + RATE_LIFETIME).map(|(rate, _)| rate).collect();
            let middle = rates.len() / 2;
            (rates.len() >= 2).then(|| *rates.select_nth_unstable(middle).1)
        };
        let mut waiting_readers = BTreeMap::<WorkerId, usize>::new();
        for peer in self.0.keys().filter_map(|&worker| self.load(worker, now)?.awaited_peer) {
            *waiting_readers.entry(peer).or_default() += 1;
        }
        // In a grid, a worker has about as many readers as the square root of the cluster's size.
        let min_readers = self.0.len().isqrt().div_ceil(2).max(MIN_WAITING_READERS);
        waiting_readers.retain(|_, readers| *readers >= min_readers);
        Summary { median_rates: LoadMetric::ALL.map(median), awaited: waiting_readers.into_keys().collect() }
    }

    /// Returns the metrics by which a worker seems to be held back, or to hold others back.
    pub fn symptoms(
        &self,
        worker: WorkerId,
        summary: &Summary,
        now: Duration,
    ) -> impl Iterator<Item = LoadMetric> {
        let load = self.load(worker, now).copied().unwrap_or_default();
        let is_awaited = summary.awaited.contains(&worker);
        LoadMetric::ALL.into_iter().filter(move |&metric| {
            let usage = metric.usage_in(&load);
            let median = summary.median_rates[metric as usize];
            // If no other worker has a rate, only a trial can show what is normal.
            let is_low = |rate: u64| median.is_none_or(|median| rate.saturating_mul(SUSPECT_FACTOR) < median);
            let is_saturated_and_low =
                || usage.busy_percent >= SATURATED_PERCENT && usage.rate.is_some_and(is_low);
            match metric {
                LoadMetric::Pauses | LoadMetric::Processor => is_saturated_and_low(),
                LoadMetric::Disk => {
                    (is_awaited || load.processor.busy_percent <= MAX_STARVED_PROCESSOR_PERCENT)
                        && is_saturated_and_low()
                }
                // A link that carries nothing is cut, or its peers are dead. Timeouts handle both cases.
                LoadMetric::Inbound => usage.throughput > 0 && is_saturated_and_low(),
                // Readers that wait for one source measure no rate, so there is nothing to compare it with.
                LoadMetric::Outbound => usage.throughput > 0 && is_awaited,
            }
        })
    }

    /// Returns the latest throughput of a worker's resource, including that of the workers that share it.
    pub fn throughput(&self, worker: WorkerId, metric: LoadMetric, now: Duration) -> u64 {
        let own = self.load(worker, now).map_or(0, |load| metric.usage_in(load).throughput);
        self.machine_rate(worker, metric, own, now)
    }

    /// Converts a worker's `rate` to that of the shared resource. Byte rates add up. A processor's rate is
    /// that of one slot, so the highest among the workers counts.
    pub fn machine_rate(&self, worker: WorkerId, metric: LoadMetric, rate: u64, now: Duration) -> u64 {
        let loads = self.sharers(worker, metric).filter_map(|other| self.load(other, now));
        let combine = if metric == LoadMetric::Processor { u64::max } else { u64::saturating_add };
        loads.map(|load| metric.usage_in(load).throughput).fold(rate, combine)
    }

    /// The other workers that compete with this one for a resource.
    pub fn sharers(&self, worker: WorkerId, metric: LoadMetric) -> impl Iterator<Item = WorkerId> {
        self.0.keys().copied().filter(move |&other| other != worker && self.share(worker, other, metric))
    }

    /// Whether two workers use the same resource. Traffic over the loopback interface uses no link.
    pub fn share(&self, first: WorkerId, second: WorkerId, metric: LoadMetric) -> bool {
        let [one, other] = [first, second].map(|worker| &self.0[&worker]);
        let is_loopback =
            || one.host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        first == second
            || one.host == other.host
                && match metric {
                    LoadMetric::Pauses => false,
                    LoadMetric::Processor => true,
                    LoadMetric::Disk => one.device == other.device,
                    LoadMetric::Inbound | LoadMetric::Outbound => !is_loopback(),
                }
    }
}
