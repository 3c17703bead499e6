//! Evening out the work between crews, and the bytes between workers.
//!
//! A worker that has run out of work may be asked to help another crew, as its *guest*. That has a
//! price: a guest of a map crew reads the input over the network, and a guest of a column adds pairs.
//! So guests go only where they shorten the job, or where no member is left to do the work.

use std::time::Duration;

use tidewater_model::ByteCount;

use crate::Schedule;
use crate::compact::Bits;
use crate::crew::Place;
use crate::stage::TaskId;
use crate::workers::Who;

/// Sending a split can cost its holder as much as mapping it, so every holder must be this far behind.
const ROUNDS_FOR_REMOTE_READS: f64 = 4.0;
/// With less than this left, a column's own members start its last tasks about as soon as a guest.
const ROUNDS_FOR_GUESTS: f64 = 0.5;
/// A fast worker stops reducing when it has received this much more than the median worker will.
const MOST_OVER_MEDIAN: f64 = 1.35;
/// Below this, an uneven share costs nothing that is worth waiting for.
const SMALL_SHARE: ByteCount = ByteCount::mib(8);

/// A crew that could use guests.
struct Opening {
    stage: usize,
    crew: usize,
    /// The workers that a guest would read from.
    sources: Bits,
    is_deserted: bool,
}

impl Schedule {
    /// Wakes the members of every crew that has work, and finds guests among those who are still idle.
    pub(crate) fn balance(&mut self, now: Duration) {
        let mut openings = Vec::new();
        for stage in 0..self.stages.len() - usize::from(!self.can_save()) {
            for crew in 0..self.stages[stage].crews.len() {
                if self.wants_guests(stage, crew, now) {
                    let is_deserted = self.is_deserted(stage, crew, now);
                    openings.push(Opening { stage, crew, sources: Bits::default(), is_deserted });
                }
            }
        }
        let is_free = |&who: &Who| self.workers[who].idle && self.workers[who].guest_of.is_none();
        let mut free: Vec<Who> = self.workers.usable().filter(is_free).collect();
        if !free.is_empty() {
            openings.iter_mut().for_each(|it| it.sources = self.holders_for(it.stage, it.crew));
        }
        let rounds = |this: &Self, it: &Opening| this.stages[it.stage].crews[it.crew].rounds();
        while !free.is_empty()
            && let Some(neediest) = (0..openings.len())
                .max_by(|&a, &b| rounds(self, &openings[a]).total_cmp(&rounds(self, &openings[b])))
        {
            if !self.enlist(&openings[neediest], &mut free, now) {
                openings.swap_remove(neediest);
            }
        }
        for who in self.workers.all() {
            let worker = &self.workers[who];
            let has_work =
                |place: &Place| self.stages[usize::from(place.stage)].crews[place.crew as usize].ready > 0;
            let is_called = worker.guest_of.is_some() || !worker.errands.is_empty();
            if worker.idle && (is_called || worker.places.iter().any(has_work)) {
                self.wake(who, now);
            }
        }
        self.measure_median();
    }

    /// Makes a guest of the free worker that would add the fewest pairs, if there is one that may go.
    fn enlist(&mut self, opening: &Opening, free: &mut Vec<Who>, now: Duration) -> bool {
        let &Opening { stage, crew, is_deserted, .. } = opening;
        let host = &self.stages[stage].crews[crew];
        // Its members must serve whatever is read, so more guests than this would only use up pairs.
        let is_full = stage > 0 && !is_deserted && host.guest_slots >= host.slots;
        if is_full || host.ready <= host.guest_slots || !self.wants_guests(stage, crew, now) {
            return false;
        }
        let mut best: Option<(u32, usize)> = None;
        for (at, &who) in free.iter().enumerate() {
            if !self.workers[who].is_in(stage, crew) && (is_deserted || self.is_through(who, stage)) {
                let offer = (self.budget.planned.cost(who, &opening.sources), at);
                best = Some(best.map_or(offer, |best| best.min(offer)));
            }
        }
        let after_loss = self.has_had_a_loss();
        let Some((_, at)) = best.filter(|&(pairs, _)| is_deserted || self.budget.affords(pairs, after_loss))
        else {
            return false;
        };
        let who = free.swap_remove(at);
        self.budget.planned.link(who, &opening.sources);
        self.workers[who].guest_of = Some((stage, crew));
        self.stages[stage].crews[crew].guest_slots += self.workers[who].slots;
        true
    }

    /// Whether a worker's own columns have nothing left to start. One that is only held up will have.
    fn is_through(&self, who: Who, stage: usize) -> bool {
        let this = &self.stages[stage];
        let is_over =
            |crew: usize| this.batches.get(crew).is_none_or(|it| it.wanted <= this.crews[crew].running);
        self.workers[who].places_in(stage).all(|place| is_over(place.crew as usize))
    }

    fn wants_guests(&self, stage: usize, crew: usize, now: Duration) -> bool {
        let this = &self.stages[stage];
        let host = &this.crews[crew];
        if host.ready == 0 || self.must_ease_off(stage, crew) {
            return false;
        }
        let is_behind =
            |who| !self.workers[who].is_usable() || self.backlog(who, 0) > ROUNDS_FOR_REMOTE_READS;
        let is_late = match this.is_map() {
            true => host.workers().all(is_behind),
            false => !this.is_merge() && host.rounds() > ROUNDS_FOR_GUESTS,
        };
        is_late || self.is_deserted(stage, crew, now)
    }

    fn is_deserted(&self, stage: usize, crew: usize, now: Duration) -> bool {
        let patience = self.patience();
        self.stages[stage].crews[crew].workers().all(|who| self.workers[who].is_absent(now, patience))
    }

    /// Whether a column is to run at a third of its pace, because a member is redoing a map. A worker
    /// serves its readers before it runs its own task, so they could starve what another column awaits.
    pub(crate) fn must_ease_off(&self, stage: usize, crew: usize) -> bool {
        let (this, column) = (&self.stages[stage], &self.stages[stage].crews[crew]);
        let is_mapping = |who: Who| self.workers[who].attempts.iter().any(|(_, task)| task.stage == 0);
        !(this.is_map() || this.is_merge())
            && self.attempts.first_key_value().is_some_and(|((task, _), _)| task.stage == 0)
            && 3 * column.running > column.slots
            && column.workers().any(is_mapping)
    }

    /// The holders of the runs that a column reads.
    fn holders_for(&self, stage: usize, crew: usize) -> Bits {
        let this = &self.stages[stage];
        if this.is_map() || this.is_merge() {
            return Bits::default();
        }
        let inputs = self.inputs(TaskId { stage, index: crew as u32 * this.width });
        inputs.filter_map(|input| self.accepted(input)).map(|(holder, _)| holder.into()).collect()
    }

    /// A guest of a column has been paid for, and stays to the end. A remote read is paid for each time.
    pub(crate) fn take_as_guest(&mut self, who: Who, now: Duration) -> Option<TaskId> {
        let (stage, crew) = self.workers[who].guest_of?;
        self.dismiss_guest(who);
        let stays = match stage {
            0 => self.wants_guests(stage, crew, now),
            _ => (self.can_save() || !self.is_last(stage)) && !self.must_ease_off(stage, crew),
        };
        let index = stays.then(|| self.stages[stage].pop_any(crew))??;
        self.workers[who].guest_of = Some((stage, crew));
        self.stages[stage].crews[crew].guest_slots += self.workers[who].slots;
        Some(TaskId { stage, index })
    }

    pub(crate) fn dismiss_guest(&mut self, who: Who) {
        if let Some((stage, crew)) = self.workers[who].guest_of.take() {
            self.stages[stage].crews[crew].guest_slots -= self.workers[who].slots;
        }
    }

    fn measure_median(&mut self) {
        let share = |who| self.workers[who].received.0 / u64::from(self.workers[who].slots);
        let mut shares: Vec<u64> = self.workers.usable().map(share).collect();
        let middle = shares.len() / 2;
        self.median_received = if shares.is_empty() { 0 } else { *shares.select_nth_unstable(middle).1 };
    }

    /// Whether one more range would put a worker too far above the median.
    pub(crate) fn has_received_enough(&self, who: Who, place: Place) -> bool {
        let (worker, stage) = (&self.workers[who], &self.stages[usize::from(place.stage)]);
        let crew = &stage.crews[place.crew as usize];
        if stage.is_map() || crew.running == 0 || self.median_received < SMALL_SHARE.0 {
            return false;
        }
        let range = (stage.batches[place.crew as usize].bytes / u64::from(stage.width)) as f64;
        let median = self.median_received as f64 + range * (crew.rounds() + 1.0);
        let own = worker.received.0 as f64 + range * (worker.attempts.len() + 1) as f64;
        own / f64::from(worker.slots) > median * MOST_OVER_MEDIAN
    }
}
