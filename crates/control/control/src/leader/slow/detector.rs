//! Detects slow workers with a controlled experiment, which tells them from an overloaded cluster.
//!
//! 1. A passive *symptom* (see [`super::meters`]) in two consecutive windows makes a worker a *suspect*.
//! 2. In a *trial*, the suspect and two healthy *controls* run the same probe at the same time. Each
//!    saturates the resource and reports its total throughput, which does not depend on what else is queued
//!    there.
//! 3. The suspect fails if both controls reach four times its throughput. It is slow once it has failed enough trials in a row
//!    to rule out a stall of a second or two, which any disk or link has now and then.
//!
//! Many suspects at once indicate overload, so then no trial starts. A slow worker keeps probing, and two
//! consecutive good probes clear it. Each relapse doubles the time before it can be cleared, in case the
//! probe is easier than real work.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{LoadMetric, Resource, ResourceProbe, Slowdown, WorkerId, WorkerLoad};

use super::links::LinkRates;
use super::meters::{Meters, Summary};
use crate::message::WorkerCommand;

const SYMPTOMS_FOR_TRIAL: u8 = 2;
const CONTROLS: usize = 2;
const SLOW_FACTOR: u64 = 4;
/// Links that are slower than this, in bytes per second, deliver in bursts that are further apart than a trial is long.
const MIN_STEADY_LINK_RATE: u64 = 500_000;
const TRIALS_OF_BURSTY_LINK: u64 = 6;
/// A disk that hangs has no throughput from which to derive its probe's limit, and the controls must show that their links are steady.
const MIN_PROBED_BYTES_PER_SECOND: u64 = 1 << 20;
/// A probe is limited to this many times the suspect's throughput. So a suspect passes if its probe triples
/// that throughput, which shows that the resource was not its limit.
const PROBE_FACTOR: u64 = 3 * SLOW_FACTOR;
/// A probe of a link has this many peers, so that no busy peer limits it.
const LINK_PROBE_PEERS: usize = 8;
/// At most one worker in this many may be suspected or slow at a time. One worker always may.
const WORKERS_PER_SLOW_WORKER: usize = 4;
/// Probes add to an overload. So only one trial runs at a time per this many workers, and trials pause after
/// a suspect passes.
const WORKERS_PER_TRIAL: usize = 32;
const PAUSE_AFTER_PASSED_TRIAL: Duration = Duration::from_secs(1);
/// For this long after a trial, a worker that keeps up with its controls is not suspected.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(30);
/// A failed trial confirms the one before only within this time.
const FAILED_TRIAL_LIFETIME: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between a slow worker's probes. A suspect that passes is left alone for as long, and for up
/// to four times as long if it keeps passing.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A probe is good if it reaches the controls' rate divided by this.
const RECOVERED_FACTOR: u64 = 3;
const GOOD_PROBES_TO_RECOVER: u8 = 2;
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);
/// A worker is cleared after this long whatever its probes show, because the whole cluster may have slowed
/// down.
const MAX_SLOW_TIME: Duration = Duration::from_secs(600);

/// The detector's state for every worker that has a session with this leader.
#[derive(Default)]
pub struct SlowWorkerDetector {
    meters: Meters,
    pub links: LinkRates,
    workers: BTreeMap<WorkerId, SlowHistory>,
    slow: BTreeMap<WorkerId, SlowStatus>,
    trials: Vec<ProbeTrial>,
    next_trial: Duration,
    /// For each metric, the rate at which the latest controls were saturated, and when.
    capacities: [Option<(u64, Duration)>; LoadMetric::ALL.len()],
    /// Workers take turns as controls and peers, so that one bad worker cannot distort every probe.
    turn: usize,
    commands: Vec<(WorkerId, WorkerCommand)>,
}

#[derive(Default)]
struct SlowHistory {
    has_new_load: bool,
    /// For each metric, the number of consecutive windows in which it has shown a symptom.
    symptom_windows: [u8; LoadMetric::ALL.len()],
    failed_trial: Option<FailedTrial>,
    /// Until this time, the result of a probe is expected.
    probing_until: Duration,
    next_probe: Duration,
    /// This is kept per metric, so that passing one trial does not hide a fault that another metric shows.
    passed_until: [Duration; LoadMetric::ALL.len()],
    passed_trials: u32,
    relapses: u32,
    cleared_at: Option<Duration>,
}

/// The latest failed trial, which another must confirm.
#[derive(Clone, Copy)]
struct FailedTrial {
    resource: Resource,
    rate: u64,
    at: Duration,
    /// How many have failed in a row.
    count: u64,
}

impl SlowHistory {
    fn failed_trial_of(&self, metric: LoadMetric) -> Option<FailedTrial> {
        self.failed_trial.filter(|failed| failed.resource == metric.resource())
    }

    /// Returns the metric to try next, which is the first with a symptom in the order of diagnosis. After a failed trial,
    /// only that resource is tried, and one window is enough.
    fn suspected_metric(&self) -> Option<LoadMetric> {
        let windows = |metric: LoadMetric| self.symptom_windows[metric as usize];
        let mut metrics = LoadMetric::ALL.into_iter().filter(|&metric| windows(metric) > 0);
        match self.failed_trial {
            Some(failed) => metrics.find(|metric| metric.resource() == failed.resource),
            None => metrics.next().filter(|&metric| windows(metric) >= SYMPTOMS_FOR_TRIAL),
        }
    }
}

struct ProbeTrial {
    metric: LoadMetric,
    max_rate: u64,
    /// The suspect and then the controls, with the results of their probes.
    results: Vec<(WorkerId, Option<u64>)>,
    deadline: Duration,
}

struct SlowStatus {
    slowness: Slowdown,
    since: Duration,
    good_probes: u8,
}

impl SlowWorkerDetector {
    pub fn get(&self, worker: WorkerId) -> Option<Slowdown> {
        self.slow.get(&worker).map(|status| status.slowness)
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerId, Slowdown)> {
        self.slow.iter().map(|(&worker, status)| (worker, status.slowness))
    }

    /// `slowness` is what a leader found in an earlier session of the worker.
    pub fn begin_session(
        &mut self,
        worker: WorkerId,
        address: &str,
        device: u64,
        slowness: Option<Slowdown>,
        now: Duration,
    ) {
        self.meters.add(worker, address, device);
        self.workers.insert(worker, SlowHistory::default());
        self.slow
            .extend(slowness.map(|slowness| (worker, SlowStatus { slowness, since: now, good_probes: 0 })));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.meters.remove(worker);
        self.links.remove(worker);
        self.workers.remove(&worker);
        self.slow.remove(&worker);
        self.trials.retain(|trial| trial.results.iter().all(|&(other, _)| other != worker));
    }

    pub fn record_load(&mut self, worker: WorkerId, load: WorkerLoad, now: Duration) {
        self.links.record(worker, &load, now);
        self.meters.record(worker, load, now);
        self.workers.entry(worker).and_modify(|history| history.has_new_load = true);
    }

    pub fn record_probe(&mut self, worker: WorkerId, rate: u64) {
        self.workers.entry(worker).and_modify(|history| history.probing_until = Duration::ZERO);
        let results = self.trials.iter_mut().flat_map(|trial| &mut trial.results);
        results.filter(|(other, _)| *other == worker).for_each(|(_, result)| _ = result.get_or_insert(rate));
        if let Some(status) = self.slow.get_mut(&worker) {
            let is_good = rate.saturating_mul(RECOVERED_FACTOR) >= status.slowness.peer_rate;
            status.good_probes = if is_good { status.good_probes.saturating_add(1) } else { 0 };
        }
    }

    /// Acts on what has been recorded since the last review. Returns commands that start probes or announce
    /// changes.
    pub(in crate::leader) fn review(&mut self, now: Duration) -> Vec<(WorkerId, WorkerCommand)> {
        let is_over = |trial: &mut ProbeTrial| {
            now >= trial.deadline || trial.results.iter().all(|(_, it)| it.is_some())
        };
        for trial in self.trials.extract_if(.., is_over).collect::<Vec<_>>() {
            self.conclude(&trial, now);
        }
        self.review_slow_workers(now);
        if self.workers.values().any(|history| history.has_new_load) {
            self.review_symptoms(now);
        }
        std::mem::take(&mut self.commands)
    }

    fn review_symptoms(&mut self, now: Duration) {
        let summary = self.meters.summarize(now);
        for (&worker, history) in self.workers.iter_mut().filter(|(_, history)| history.has_new_load) {
            let keeps_up = |metric| {
                let capacity =
                    self.capacities[metric as usize].filter(|&(_, at)| now < at + CAPACITY_LIFETIME);
                capacity.is_some_and(|(capacity, _)| {
                    self.meters.throughput(worker, metric, now) >= capacity / SLOW_FACTOR
                })
            };
            let earlier = std::mem::take(&mut history.symptom_windows);
            for metric in self.meters.symptoms(worker, &summary, now) {
                let index = metric as usize;
                if !self.slow.contains_key(&worker) && now >= history.passed_until[index] && !keeps_up(metric)
                {
                    history.symptom_windows[index] = earlier[index].saturating_add(1);
                }
            }
            history.failed_trial.take_if(|failed| now >= failed.at + FAILED_TRIAL_LIFETIME);
            history.has_new_load = false;
        }
        let suspects =
            self.workers.iter().filter_map(|(&worker, history)| Some((worker, history.suspected_metric()?)));
        let mut suspects: Vec<_> = suspects.collect();
        if now < self.next_trial || suspects.len() + self.slow.len() > self.max_slow_workers() {
            return;
        }
        suspects
            .sort_by_key(|&(worker, metric)| Reverse(self.workers[&worker].symptom_windows[metric as usize]));
        let max_trials = (self.workers.len() / WORKERS_PER_TRIAL).max(1);
        for (suspect, metric) in suspects {
            if self.trials.len() < max_trials && self.may_probe(suspect, metric, now) {
                self.begin_trial(suspect, metric, &summary, now);
            }
        }
    }

    fn begin_trial(&mut self, suspect: WorkerId, metric: LoadMetric, summary: &Summary, now: Duration) {
        // A lull between two trials must not lower the limit so far that the suspect passes at the rate that just failed.
        let failed_rate = self.workers[&suspect].failed_trial_of(metric).map_or(0, |failed| failed.rate);
        let mut max_rate =
            self.meters.throughput(suspect, metric, now).max(failed_rate).saturating_mul(PROBE_FACTOR);
        // A disk or a processor that does almost nothing while it is busy must still match the median.
        if metric.resource() != Resource::Link {
            max_rate = max_rate.max(summary.median_rates[metric as usize].unwrap_or(0));
        }
        if metric.resource() != Resource::Processor {
            max_rate = max_rate.max(MIN_PROBED_BYTES_PER_SECOND);
        }
        let mut workers = vec![suspect];
        for candidate in self.healthy_peers(suspect, metric, now) {
            let is_independent = workers.iter().all(|&other| !self.meters.share(candidate, other, metric));
            if workers.len() <= CONTROLS && is_independent && !self.is_probing(candidate, now) {
                workers.push(candidate);
            }
        }
        if workers.len() > CONTROLS {
            workers.iter().for_each(|&worker| self.probe(worker, metric, max_rate, now));
            let results = workers.into_iter().map(|worker| (worker, None)).collect();
            self.trials.push(ProbeTrial { metric, max_rate, results, deadline: now + PROBE_TIMEOUT });
        }
    }

    fn conclude(&mut self, trial: &ProbeTrial, now: Duration) {
        let &ProbeTrial { metric, max_rate, ref results, .. } = trial;
        let suspect = results[0].0;
        let rate_of = |&(worker, result): &(WorkerId, Option<u64>)| {
            Some(self.meters.machine_rate(worker, metric, result?, now).min(max_rate))
        };
        let Some(rates) = results.iter().map(rate_of).collect::<Option<Vec<u64>>>() else { return };
        tracing::debug!(%suspect, ?metric, ?rates, max_rate, "compared a suspect with two controls");
        for (&(control, _), &rate) in results.iter().zip(&rates).skip(1) {
            self.meters.record_baseline(control, metric, rate, now);
        }
        let rate = rates[0];
        let peer_rate = rates[1..].iter().copied().min().unwrap_or(0);
        // Controls that came near the probe's limit have not shown their capacity.
        let best_rate = rates[1..].iter().copied().max().filter(|&best| best < max_rate / 2);
        self.capacities[metric as usize] =
            best_rate.map(|best| (best, now)).or(self.capacities[metric as usize]);
        let history = self.workers.get_mut(&suspect).expect("a trial ends with any of its sessions");
        if rate.saturating_mul(SLOW_FACTOR) >= peer_rate {
            history.passed_until[metric as usize] =
                now + PROBE_INTERVAL * (1 << history.passed_trials.min(2));
            history.passed_trials += 1;
            history.failed_trial.take_if(|failed| failed.resource == metric.resource());
            self.next_trial = now + PAUSE_AFTER_PASSED_TRIAL;
            return;
        }
        let count = history.failed_trial_of(metric).map_or(1, |failed| failed.count + 1);
        if count < trials_needed(metric, peer_rate) {
            history.failed_trial = Some(FailedTrial { resource: metric.resource(), rate, at: now, count });
            // A disk's symptom comes and goes with the tasks, so waiting for it again could take seconds.
            if metric == LoadMetric::Disk {
                self.begin_trial(suspect, metric, &self.meters.summarize(now), now);
            }
            return;
        }
        let serving_bytes_per_second = match metric {
            // Every request may have to wait for a pause to end, however small it is.
            LoadMetric::Pauses => 0,
            // The cause may limit serving too, so only the observed sending rate can be relied on.
            LoadMetric::Processor | LoadMetric::Inbound => {
                self.meters.load(suspect, now).map_or(0, |load| load.sent_bytes_per_second)
            }
            LoadMetric::Disk | LoadMetric::Outbound => results[0].1.unwrap_or(0),
        };
        let slowness = Slowdown { metric, rate, peer_rate, serving_bytes_per_second };
        for worker in [suspect].into_iter().chain(self.meters.sharers(suspect, metric)).collect::<Vec<_>>() {
            if self.slow.len() < self.max_slow_workers() && !self.slow.contains_key(&worker) {
                self.declare_slow(worker, slowness, now);
            }
        }
    }

    fn declare_slow(&mut self, worker: WorkerId, slowness: Slowdown, now: Duration) {
        let history = self.workers.get_mut(&worker).expect("a worker with a meter has a session");
        let is_relapse = history.cleared_at.is_some_and(|at| now < at + MAX_SLOW_TIME);
        let relapses = if is_relapse { history.relapses + 1 } else { 0 };
        *history = SlowHistory { relapses, next_probe: now + PROBE_INTERVAL, ..SlowHistory::default() };
        let percent_of_peers = (100.0 * slowness.relative_rate()) as u32;
        tracing::warn!(%worker, resource = %slowness.metric.resource(), percent_of_peers, "is slow");
        self.slow.insert(worker, SlowStatus { slowness, since: now, good_probes: 0 });
        self.commands.push((worker, WorkerCommand::Slow(Some(slowness))));
    }

    /// Clears the slow workers that have recovered, and has the others probe again.
    fn review_slow_workers(&mut self, now: Duration) {
        for (worker, Slowdown { metric, peer_rate, .. }) in self.iter().collect::<Vec<_>>() {
            let SlowStatus { since, good_probes, .. } = self.slow[&worker];
            let history = self.workers.get_mut(&worker).expect("a slow worker has a session");
            let min_time = MIN_SLOW_TIME * (1 << history.relapses.min(8));
            if (good_probes >= GOOD_PROBES_TO_RECOVER && now >= since + min_time)
                || now >= since + MAX_SLOW_TIME
            {
                tracing::info!(%worker, "is no longer considered slow");
                history.cleared_at = Some(now);
                history.next_probe = now;
                self.meters.forget_rates(worker);
                self.slow.remove(&worker);
                self.commands.push((worker, WorkerCommand::Slow(None)));
            } else if self.may_probe(worker, metric, now) {
                // A link that is full in one direction is slow in both, so it must recover in both.
                let directions = [LoadMetric::Outbound, LoadMetric::Inbound];
                let is_link = directions.contains(&metric);
                let metric = if is_link { directions[usize::from(good_probes % 2)] } else { metric };
                self.probe(worker, metric, peer_rate, now);
                self.workers.entry(worker).and_modify(|history| history.next_probe = now + PROBE_INTERVAL);
            }
        }
    }

    fn probe(&mut self, worker: WorkerId, metric: LoadMetric, max_rate: u64, now: Duration) {
        let mut peers = Vec::new();
        if metric.resource() == Resource::Link {
            peers.extend(self.healthy_peers(worker, metric, now).into_iter().cycle().take(LINK_PROBE_PEERS));
        }
        self.workers.entry(worker).and_modify(|history| history.probing_until = now + PROBE_TIMEOUT);
        self.commands.push((worker, WorkerCommand::Probe(ResourceProbe { metric, max_rate, peers })));
    }

    /// Workers that share a resource would divide it between their probes, so they take turns.
    fn may_probe(&self, worker: WorkerId, metric: LoadMetric, now: Duration) -> bool {
        now >= self.workers[&worker].next_probe
            && !self.is_probing(worker, now)
            && !self.meters.sharers(worker, metric).any(|other| self.is_probing(other, now))
    }

    fn is_probing(&self, worker: WorkerId, now: Duration) -> bool {
        let mut in_trial = self.trials.iter().flat_map(|trial| &trial.results);
        now < self.workers[&worker].probing_until || in_trial.any(|&(other, _)| other == worker)
    }

    /// Returns the workers that report their load, have no symptom, and do not share the resource with this
    /// one.
    fn healthy_peers(&mut self, worker: WorkerId, metric: LoadMetric, now: Duration) -> Vec<WorkerId> {
        let is_healthy = |&(&peer, history): &(&WorkerId, &SlowHistory)| {
            history.symptom_windows.iter().all(|&windows| windows == 0)
                && !self.slow.contains_key(&peer)
                && self.meters.load(peer, now).is_some()
                && !self.meters.share(worker, peer, metric)
        };
        let mut peers: Vec<_> = self.workers.iter().filter(is_healthy).map(|(&peer, _)| peer).collect();
        self.turn += LINK_PROBE_PEERS + 1;
        let first = self.turn % peers.len().max(1);
        peers.rotate_left(first);
        peers
    }

    fn max_slow_workers(&self) -> usize {
        (self.workers.len() / WORKERS_PER_SLOW_WORKER).max(1)
    }
}

/// Oversubscribed cores starve one process or another for a second or two, and a flush or a neighbour holds up a disk as long.
fn trials_needed(metric: LoadMetric, peer_rate: u64) -> u64 {
    match metric {
        LoadMetric::Pauses => 1,
        LoadMetric::Inbound | LoadMetric::Outbound if peer_rate < MIN_STEADY_LINK_RATE => {
            TRIALS_OF_BURSTY_LINK
        }
        _ => 2,
    }
}
