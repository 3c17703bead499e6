//! The workers that keep being lost and returning, such as one that crashes under its supervisor.
//!
//! A worker that returns has the only free slots, so it would be given its own lost work, and would lose it again before
//! its readers had finished. Jobs therefore exclude such a worker until it has stayed up for a while. The leader keeps the
//! record, so that each job need not find the worker anew.
//!
//! Its runs are recomputed only if it stays up too briefly to serve them. On a long night, they may be hours of work.
//!
//! If most workers are lost in turn, none is worse than the others. So a worker is excluded only for its losses beyond the median.
//! Nor does a loss count that many workers share, as when a rack is cut off, unless the worker had only just returned.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_scheduler::JobScheduler;
use tidewater_types::WorkerId;

const MIN_LOSSES_FOR_EXCLUSION: u32 = 2;
/// How long a worker must stay up to be used again. It doubles each time that the worker is used again and then lost.
const MIN_EXCLUSION: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: u32 = 5;
/// A worker has a clean record once its last loss is this old.
const LOSS_RETENTION: Duration = Duration::from_secs(3600);
/// Losses are shared if one worker in this many, and at least the second number, are lost within this time.
const WORKERS_PER_SHARED_LOSS: usize = 10;
const MIN_SHARED_LOSSES: usize = 3;
const SHARED_LOSS_WINDOW: Duration = Duration::from_secs(10);
/// Once that share of the workers, and more than this many, have been lost one by one, some are lost twice by chance.
const MIN_WORKERS_FOR_CHANCE: usize = 10;
/// Workers that are lost together again within this time of their return keep restarting together.
const MIN_STAY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct LossHistory(BTreeMap<WorkerId, LossRecord>);

#[derive(Default)]
struct LossRecord {
    /// The losses that cost a job some work.
    losses: u32,
    lost_at: Duration,
    returned_at: Option<Duration>,
    /// Whether it had been back for at least [`MIN_EXCLUSION`] before its last loss.
    had_stayed_up: bool,
    /// Whether its last loss has been counted, and will not be if it turns out to be shared.
    may_be_excused: bool,
}

impl LossRecord {
    /// Returns when the worker may be used again, unless it may be now.
    fn excluded_until(&self, usual_losses: u32, now: Duration) -> Option<Duration> {
        let doublings = self.losses.checked_sub(usual_losses + MIN_LOSSES_FOR_EXCLUSION)?.min(MAX_DOUBLINGS);
        let until = self.returned_at.unwrap_or(now) + MIN_EXCLUSION * (1 << doublings);
        (now < until.min(self.lost_at + LOSS_RETENTION)).then_some(until)
    }
}

impl LossHistory {
    /// Records a loss. One during an exclusion only makes that start again, so a worker that is repaired after many
    /// restarts is soon used. Any other counts only if a job `was_needed` there.
    pub fn worker_lost(&mut self, worker: WorkerId, was_needed: bool, workers: usize, now: Duration) {
        self.0.retain(|_, record| now < record.lost_at + LOSS_RETENTION);
        let usual = self.usual_losses(workers);
        let is_excluded = self.0.get(&worker).is_some_and(|it| it.excluded_until(usual, now).is_some());
        if !is_excluded && !was_needed {
            return;
        }
        let record = self.0.entry(worker).or_default();
        record.losses += u32::from(!is_excluded);
        record.lost_at = now;
        record.may_be_excused = !is_excluded && record.returned_at.is_none_or(|it| now >= it + MIN_STAY);
        record.had_stayed_up = record.returned_at.take().is_some_and(|it| now >= it + MIN_EXCLUSION);
        let recent = Vec::from_iter(self.0.values_mut().filter(|it| now < it.lost_at + SHARED_LOSS_WINDOW));
        if recent.len() >= MIN_SHARED_LOSSES.max(workers / WORKERS_PER_SHARED_LOSS) {
            recent.into_iter().for_each(|it| it.losses -= u32::from(std::mem::take(&mut it.may_be_excused)));
        }
    }

    pub fn worker_returned(&mut self, worker: WorkerId, now: Duration) {
        if let Some(record) = self.0.get_mut(&worker) {
            record.returned_at.get_or_insert(now);
        }
    }

    /// Makes a job exclude every worker that has not yet stayed up for long enough.
    pub fn apply(&self, schedule: &mut JobScheduler, workers: usize, now: Duration) {
        let usual = self.usual_losses(workers);
        for (&worker, record) in &self.0 {
            if let Some(until) = record.excluded_until(usual, now) {
                schedule.worker_keeps_being_lost(worker, until, record.had_stayed_up, now);
            }
        }
    }

    fn usual_losses(&self, workers: usize) -> u32 {
        let mut counts = Vec::from_iter(self.0.values().map(|record| record.losses));
        counts.sort_unstable_by(|a, b| b.cmp(a));
        let many = MIN_WORKERS_FOR_CHANCE.max(workers / WORKERS_PER_SHARED_LOSS);
        let is_second_by_chance = counts.get(many).is_some_and(|&losses| losses > 0);
        counts.get(workers / 2).copied().unwrap_or(0).max(is_second_by_chance.into())
    }
}

#[test]
fn a_worker_that_keeps_restarting_stands_out_although_all_have_been_lost_before() {
    let mut history = LossHistory::default();
    let mut is_excluded_after_loss = |worker| {
        history.worker_lost(WorkerId(worker), true, 5, Duration::ZERO);
        history.worker_returned(WorkerId(worker), Duration::ZERO);
        history.0[&WorkerId(worker)].excluded_until(history.usual_losses(5), Duration::ZERO).is_some()
    };
    assert_eq!([0, 1, 2, 3, 4, 0].map(&mut is_excluded_after_loss), [false; 6]);
    assert!(is_excluded_after_loss(0));
}

#[test]
fn a_rack_that_is_cut_off_is_excluded_only_if_it_does_not_stay() {
    let excluded_after_cuts = |stay_s: u64| {
        let (mut history, mut now) = (LossHistory::default(), Duration::ZERO);
        for _ in 0..3 {
            now += Duration::from_secs(stay_s);
            (0..8).for_each(|worker| history.worker_lost(WorkerId(worker), true, 24, now));
            now += Duration::from_secs(25);
            (0..8).for_each(|worker| history.worker_returned(WorkerId(worker), now));
        }
        history.0.values().filter(|it| it.excluded_until(history.usual_losses(24), now).is_some()).count()
    };
    assert_eq!([20, 5].map(excluded_after_cuts), [0, 8]);
}

#[test]
fn a_second_loss_excludes_no_worker_of_a_fleet_that_keeps_losing_others() {
    let excluded_after = |losses: &[u64]| {
        let (mut history, mut now) = (LossHistory::default(), Duration::ZERO);
        for worker in losses.iter().copied().map(WorkerId) {
            now += Duration::from_secs(2);
            history.worker_lost(worker, true, 100, now);
            history.worker_returned(worker, now);
        }
        history.0.values().filter(|it| it.excluded_until(history.usual_losses(100), now).is_some()).count()
    };
    let fleet = Vec::from_iter(0..20);
    let histories = [vec![0, 0], [&fleet[..], &[0]].concat(), [&fleet[..], &[0, 0]].concat()];
    assert_eq!(histories.map(|it| excluded_after(&it)), [1, 0, 1]);
}
