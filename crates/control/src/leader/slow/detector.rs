//! Finding slow workers by comparing their measured rates, as peer-comparison failure detectors do.
//!
//! A window of a worker's load is a *strike* against it when all of these hold for one of its resources:
//!
//! - The resource is saturated, so it is what limits the worker. A slow disk with time to spare does no harm.
//! - Its rate is under a quarter of the lower quartile of the peers' rates. So a cluster that is slow
//!   everywhere has no slow worker, and neither has one whose machines differ twofold or erratically.
//! - That is still so when the work of the other workers that share the resource is added.
//!
//! Three strikes make a worker slow, and two good probes in a row clear it. Each relapse doubles the time
//! before it can be cleared again, in case its probes are easier than its work.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use tidewater_model::{Load, Measure, Slowness, WorkerId};

const SLOW_FACTOR: u64 = 4;
/// A probe is good if it reaches the peers' rate divided by this.
const RECOVERED_FACTOR: u64 = 3;
const STRIKES_FOR_VERDICT: u8 = 3;
const GOOD_PROBES_TO_RECOVER: u8 = 2;
const SATURATED_PERCENT: u8 = 70;
/// A disk or a link that keeps the processor busier than this is not holding the worker back by much.
const MAX_STARVED_PROCESSOR_PERCENT: u8 = 40;
/// A disk that is busier than this may be why the worker serves its readers slowly.
const MAX_IDLE_DISK_PERCENT: u8 = 50;
const MIN_PEERS: usize = 2;
/// At most one worker in this many is slow at a time, but one always can be.
const WORKERS_PER_SLOW_WORKER: usize = 4;
/// How long a load describes the present, and how long a rate is still compared with.
const LOAD_LIFETIME: Duration = Duration::from_millis(1200);
const RATE_LIFETIME: Duration = Duration::from_secs(10);
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);
/// A verdict ends after this long whatever the probes say, because the peers' rate may have been a fluke.
const MAX_SLOW_TIME: Duration = Duration::from_secs(600);

/// Every worker that has a session with this leader.
#[derive(Default)]
pub struct SlowWorkers {
    workers: BTreeMap<WorkerId, History>,
    verdicts: BTreeMap<WorkerId, Verdict>,
}

#[derive(Default)]
struct History {
    host: String,
    device: u64,
    load: Load,
    load_at: Duration,
    is_reviewed: bool,
    /// For each measure, the latest rate and when it was reported.
    rates: [Option<(u64, Duration)>; Measure::ALL.len()],
    strikes: u8,
    relapses: u32,
    cleared_at: Option<Duration>,
}

struct Verdict {
    slowness: Slowness,
    since: Duration,
    good_probes: u8,
}

/// What one review works out once for all workers.
struct Survey {
    medians: [Option<u64>; Measure::ALL.len()],
    /// The workers that many readers are waiting for.
    awaited: Vec<WorkerId>,
}

impl SlowWorkers {
    pub fn get(&self, worker: WorkerId) -> Option<Slowness> {
        self.verdicts.get(&worker).map(|verdict| verdict.slowness)
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerId, Slowness)> {
        self.verdicts.iter().map(|(&worker, verdict)| (worker, verdict.slowness))
    }

    /// `slowness` is the verdict that the worker has from an earlier session.
    pub fn begin_session(
        &mut self,
        worker: WorkerId,
        address: &str,
        device: u64,
        slowness: Option<Slowness>,
        now: Duration,
    ) {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).into();
        self.workers.insert(worker, History { host, device, is_reviewed: true, ..History::default() });
        self.verdicts.extend(slowness.map(|slowness| (worker, Verdict::new(slowness, now))));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.verdicts.remove(&worker);
    }

    pub fn record_load(&mut self, worker: WorkerId, load: Load, now: Duration) {
        let Some(history) = self.workers.get_mut(&worker) else { return };
        history.load = load;
        history.load_at = now;
        history.is_reviewed = false;
        for (latest, measure) in history.rates.iter_mut().zip(Measure::ALL) {
            *latest = measure.of(&load).rate.map(|rate| (rate, now)).or(*latest);
        }
    }

    pub fn record_probe(&mut self, worker: WorkerId, rate: u64, now: Duration) {
        let Some(Slowness { measure, peer_rate, .. }) = self.get(worker) else { return };
        // If the peers have become as slow, it is no longer worth doing without this worker.
        let peer_rate = self.peer_rate(worker, measure, now).map_or(peer_rate, |now| now.min(peer_rate));
        let is_good = rate.saturating_mul(RECOVERED_FACTOR) >= peer_rate;
        self.verdicts.entry(worker).and_modify(|verdict| {
            verdict.good_probes = if is_good { verdict.good_probes.saturating_add(1) } else { 0 }
        });
    }

    /// Judges the loads that have arrived since the last review. Returns the verdicts that have changed.
    pub fn review(&mut self, now: Duration) -> Vec<(WorkerId, Option<Slowness>)> {
        let mut changes: Vec<_> =
            self.clear_recovered(now).into_iter().map(|worker| (worker, None)).collect();
        let unreviewed = self.workers.iter_mut().filter_map(|(&worker, history)| {
            (!std::mem::replace(&mut history.is_reviewed, true)).then_some(worker)
        });
        let unreviewed: Vec<WorkerId> = unreviewed.collect();
        if unreviewed.is_empty() {
            return changes;
        }
        let survey = self.survey(now);
        for worker in unreviewed {
            if !self.verdicts.contains_key(&worker) {
                changes.extend(self.judge(worker, &survey, now).map(|slowness| (worker, Some(slowness))));
            }
        }
        changes
    }

    fn clear_recovered(&mut self, now: Duration) -> Vec<WorkerId> {
        let is_over = |worker: &WorkerId, verdict: &mut Verdict| {
            let min_time = MIN_SLOW_TIME * (1 << self.workers[worker].relapses.min(8));
            let has_recovered =
                verdict.good_probes >= GOOD_PROBES_TO_RECOVER && now >= verdict.since + min_time;
            has_recovered || now >= verdict.since + MAX_SLOW_TIME
        };
        let cleared: Vec<WorkerId> =
            self.verdicts.extract_if(.., is_over).map(|(worker, _)| worker).collect();
        for worker in &cleared {
            tracing::info!(%worker, "is no longer considered slow");
            let history = self.workers.get_mut(worker).expect("a slow worker has a session");
            history.cleared_at = Some(now);
            history.strikes = 0;
            history.rates = Default::default();
        }
        cleared
    }

    fn survey(&self, now: Duration) -> Survey {
        let median = |measure| {
            let mut rates: Vec<u64> = self.healthy().filter_map(|(_, it)| it.rate(measure, now)).collect();
            let middle = rates.len() / 2;
            (!rates.is_empty()).then(|| *rates.select_nth_unstable(middle).1)
        };
        let mut waiting_readers = BTreeMap::<WorkerId, usize>::new();
        for load in self.healthy().filter_map(|(_, history)| history.current_load(now)) {
            // A reader whose processor is saturated is only fetching ahead.
            if let Some(peer) = load.awaited_peer.filter(|_| load.processor.busy_percent < SATURATED_PERCENT)
            {
                *waiting_readers.entry(peer).or_default() += 1;
            }
        }
        // In a grid, a worker has about as many readers as the square root of the cluster's size.
        let min_readers = self.workers.len().isqrt().div_ceil(2).max(MIN_PEERS);
        waiting_readers.retain(|_, readers| *readers >= min_readers);
        Survey { medians: Measure::ALL.map(median), awaited: waiting_readers.into_keys().collect() }
    }

    fn judge(&mut self, worker: WorkerId, survey: &Survey, now: Duration) -> Option<Slowness> {
        let strike = Measure::ALL.into_iter().find_map(|measure| self.strike(worker, measure, survey, now));
        let has_room = self.verdicts.len() < (self.workers.len() / WORKERS_PER_SLOW_WORKER).max(1);
        let history = self.workers.get_mut(&worker)?;
        history.strikes = match strike {
            Some(_) => (history.strikes + 1).min(STRIKES_FOR_VERDICT),
            None => history.strikes.saturating_sub(1),
        };
        let slowness = strike.filter(|_| history.strikes == STRIKES_FOR_VERDICT && has_room)?;
        let is_relapse = history.cleared_at.is_some_and(|at| now < at + MAX_SLOW_TIME);
        history.relapses = if is_relapse { history.relapses + 1 } else { 0 };
        let percent_of_peers = (100.0 * slowness.relative_rate()) as u32;
        tracing::warn!(%worker, resource = %slowness.measure.resource(), percent_of_peers, "is slow");
        self.verdicts.insert(worker, Verdict::new(slowness, now));
        Some(slowness)
    }

    fn strike(&self, worker: WorkerId, measure: Measure, survey: &Survey, now: Duration) -> Option<Slowness> {
        let history = &self.workers[&worker];
        let rate = saturated_rate(measure, &history.load, survey.awaited.contains(&worker))?;
        // The median rules out nearly every worker without a pass over its peers.
        if rate.saturating_mul(SLOW_FACTOR) >= survey.medians[measure as usize]? {
            return None;
        }
        let peer_rate = self.peer_rate(worker, measure, now)?;
        let sharers =
            self.workers.iter().filter(|&(&id, other)| id != worker && history.shares(measure, other));
        let shared_rate = sharers
            .filter_map(|(_, other)| other.current_load(now))
            .map(|load| throughput(measure, load))
            .fold(rate, u64::saturating_add);
        let serving_bytes_per_second = match measure {
            // Every request may have to wait out a pause, however little it asks for.
            Measure::Pauses => 0,
            // Serving takes processor time too, so only what it is seen to send can be counted on.
            Measure::Processor => history.load.sent_bytes_per_second,
            Measure::Disk | Measure::Link => rate,
        };
        (shared_rate.saturating_mul(SLOW_FACTOR) < peer_rate).then_some(Slowness {
            measure,
            rate,
            peer_rate,
            serving_bytes_per_second,
        })
    }

    /// The lower quartile of the rates of the healthy workers that do not share the resource with this one.
    fn peer_rate(&self, worker: WorkerId, measure: Measure, now: Duration) -> Option<u64> {
        let history = self.workers.get(&worker)?;
        let peers = self.healthy().filter(|&(id, other)| id != worker && !history.shares(measure, other));
        let mut rates: Vec<u64> = peers.filter_map(|(_, other)| other.rate(measure, now)).collect();
        let quartile = rates.len() / 4;
        (rates.len() >= MIN_PEERS).then(|| *rates.select_nth_unstable(quartile).1)
    }

    fn healthy(&self) -> impl Iterator<Item = (WorkerId, &History)> {
        self.workers
            .iter()
            .map(|(&id, history)| (id, history))
            .filter(|(id, _)| !self.verdicts.contains_key(id))
    }
}

impl History {
    fn current_load(&self, now: Duration) -> Option<&Load> {
        (now < self.load_at + LOAD_LIFETIME).then_some(&self.load)
    }

    fn rate(&self, measure: Measure, now: Duration) -> Option<u64> {
        self.rates[measure as usize].filter(|&(_, at)| now < at + RATE_LIFETIME).map(|(rate, _)| rate)
    }

    /// Whether the two workers compete for the resource. Traffic over the loopback interface uses no link.
    fn shares(&self, measure: Measure, other: &Self) -> bool {
        let is_loopback =
            || self.host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        self.host == other.host
            && match measure {
                Measure::Pauses => false,
                Measure::Processor => true,
                Measure::Disk => self.device == other.device,
                Measure::Link => !is_loopback(),
            }
    }
}

impl Verdict {
    fn new(slowness: Slowness, since: Duration) -> Self {
        Self { slowness, since, good_probes: 0 }
    }
}

/// The resource's rate, if the resource is what limits the worker.
fn saturated_rate(measure: Measure, load: &Load, is_awaited: bool) -> Option<u64> {
    let usage = measure.of(load);
    let rate = usage.rate.filter(|_| usage.busy_percent >= SATURATED_PERCENT);
    let is_processor_starved = load.processor.busy_percent <= MAX_STARVED_PROCESSOR_PERCENT;
    match measure {
        Measure::Pauses | Measure::Processor => rate,
        Measure::Disk => rate.filter(|_| is_processor_starved),
        Measure::Link => {
            let is_disk_idle = load.disk.busy_percent <= MAX_IDLE_DISK_PERCENT;
            let outbound = (is_awaited && is_disk_idle).then_some(load.sent_bytes_per_second);
            // A link that carries nothing is cut, or its peers are dead. Timeouts deal with both.
            let slowest = rate.into_iter().chain(outbound).filter(|&rate| rate > 0).min();
            slowest.filter(|_| is_processor_starved)
        }
    }
}

fn throughput(measure: Measure, load: &Load) -> u64 {
    match measure {
        Measure::Link => load.inbound.throughput.max(load.sent_bytes_per_second),
        _ => measure.of(load).throughput,
    }
}
