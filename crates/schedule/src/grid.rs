//! Laying the workers out: map crews by where the input lies, then the rows and columns of the grid.
//!
//! An exchange starts with one *team* of all the workers. Each level cuts every team into rows of about
//! `fan_in`, and gives each of its parts to one member of each row. The members for one part, one from
//! each row, are a team of the next level. The teams that are left at the end are the columns.
//!
//! Every exchange starts from the same order, so those of one shape use the same pairs of workers.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_model::{FileId, InputFile, Location, WorkerId};

use crate::Schedule;
use crate::compact::{Bits, Queue, mix};
use crate::crew::{Crew, Line, Place, Seat};
use crate::stage::State;
use crate::workers::Who;

/// Finds the map crew for a list of holders, and the stretch of input for a file.
#[derive(Debug, Default)]
pub struct Directory {
    /// No holders means that every worker is equally near.
    crews: BTreeMap<Vec<Who>, u32>,
    /// Sorted. Made when a file first moves, which most jobs never see.
    homes: Vec<(FileId, u32)>,
}

/// A member of a team, and the crew and the part in the stage before that put it there.
#[derive(Clone, Copy)]
struct Recruit {
    worker: Option<Who>,
    from: Option<(usize, usize)>,
}

impl Schedule {
    pub(crate) fn lay_out(&mut self, now: Duration) {
        self.lay_out_input(now);
        let mut order: Vec<Who> = self.workers.usable().collect();
        // Small jobs and the heads of trees would otherwise all fall to the same few workers.
        let turn = mix(self.job.0) as usize % order.len().max(1);
        order.rotate_left(turn);
        let everyone: Vec<_> = order.iter().map(|&who| Recruit { worker: Some(who), from: None }).collect();
        let mut teams = Vec::new();
        for stage in 1..self.stages.len() {
            if !self.stages[stage - 1].is_merge() {
                teams = vec![everyone.clone()];
            }
            teams = self.lay_out_stage(stage, &teams);
        }
        order.iter().for_each(|&who| self.find_places(who));
        (1..self.stages.len()).for_each(|stage| self.plan_pairs(stage, order.len()));
        self.budget.fix(order.len());
    }

    fn lay_out_input(&mut self, now: Duration) {
        let (plan, splits) = (self.plan.clone(), self.splits.clone());
        for (split, file) in splits.starts(&plan.input) {
            let crew = self.map_crew(file.as_ref().map_or(&[], InputFile::holders), now);
            self.stages[0].homes.push((split, crew));
        }
        self.stages[0].homes.shrink_to_fit();
        self.stages[0].crews.shrink_to_fit();
    }

    fn map_crew(&mut self, holders: &[WorkerId], now: Duration) -> u32 {
        let mut members: Vec<Who> =
            holders.iter().filter_map(|&id| self.workers.find_or_add(id, now)).collect();
        members.sort_unstable();
        members.dedup();
        if let Some(&crew) = self.directory.crews.get(&members) {
            return crew;
        }
        let crew = self.stages[0].crews.len();
        self.stages[0].crews.push(Crew::default());
        let everyone = self.workers.usable().filter(|_| members.is_empty());
        let seated: Vec<Who> = everyone.chain(members.iter().copied()).collect();
        seated.into_iter().for_each(|who| self.seat(who, 0, crew));
        self.directory.crews.insert(members, crew as u32);
        crew as u32
    }

    /// Makes a stage's crews from the teams for each part before, and gives the teams for its own parts.
    fn lay_out_stage(&mut self, stage: usize, teams: &[Vec<Recruit>]) -> Vec<Vec<Recruit>> {
        let (fan_in, is_merge) = (self.stages[stage].fan_in as usize, self.stages[stage].is_merge());
        let width = if is_merge { self.stages[stage].width as usize } else { 0 };
        let mut next = vec![Vec::new(); teams.len() * width];
        for (part, team) in teams.iter().enumerate() {
            // A row that is a little long has members to spare. In one too short, some do double duty.
            let rows = if width > 1 { team.len() / fan_in } else { team.len().div_ceil(fan_in) }.max(1);
            for row in 0..rows {
                let crew = self.stages[stage].crews.len();
                let pool = (!is_merge).then_some(part as u32);
                self.stages[stage].crews.push(Crew { part: part as u32, pool, ..Crew::default() });
                for recruit in &team[row * team.len() / rows..(row + 1) * team.len() / rows] {
                    recruit.worker.into_iter().for_each(|who| self.seat(who, stage, crew));
                    if let Some((before, slice)) = recruit.from {
                        self.stages[stage - 1].crews[before].onward[slice] = crew as u32;
                    }
                }
                let made = &mut self.stages[stage].crews[crew];
                let seats = made.members.len().max(1);
                made.owners = (0..width).map(|slice| ((slice + crew) % width % seats) as u32).collect();
                made.onward = vec![0; width];
                for (slice, &owner) in made.owners.iter().enumerate() {
                    let worker = made.members.get(owner as usize).map(|seat| seat.worker);
                    next[part * width + slice].push(Recruit { worker, from: Some((crew, slice)) });
                }
            }
        }
        next
    }

    /// Puts a worker into the smallest row and column of each exchange where it has none yet.
    pub(crate) fn find_places(&mut self, who: Who) {
        if let Some(&anywhere) = self.directory.crews.get(&Vec::new()) {
            self.seat(who, 0, anywhere as usize);
        }
        for stage in 1..self.stages.len() {
            let is_inner = self.stages[stage].is_merge() && self.stages[stage - 1].is_merge();
            if !is_inner && self.workers[who].places_in(stage).next().is_none() {
                let crews = &self.stages[stage].crews;
                let smallest = (0..crews.len()).min_by_key(|&crew| crews[crew].slots);
                smallest.into_iter().for_each(|crew| self.seat(who, stage, crew));
            }
        }
    }

    fn seat(&mut self, who: Who, stage: usize, crew: usize) {
        let worker = &mut self.workers[who];
        if worker.is_in(stage, crew) {
            return;
        }
        let joined = &mut self.stages[stage].crews[crew];
        let place = Place { stage: stage as u8, crew: crew as u32, seat: joined.members.len() as u32 };
        worker.places.insert(worker.places.partition_point(|other| other.stage <= place.stage), place);
        joined.members.push(Seat { worker: who, queue: Queue::default() });
        joined.slots += if worker.is_usable() { worker.slots } else { 0 };
    }

    /// Notes the pairs that a stage will use if all its work stays in its place.
    fn plan_pairs(&mut self, stage: usize, workers: usize) {
        let (before, this) = (&self.stages[stage - 1], &self.stages[stage]);
        let mut sources = vec![Bits::default(); this.crews.len()];
        if before.is_merge() {
            for crew in before.crews.iter().filter(|crew| !crew.members.is_empty()) {
                for (&owner, &onward) in crew.owners.iter().zip(&crew.onward) {
                    sources[onward as usize].insert(crew.members[owner as usize].worker.into());
                }
            }
        } else {
            sources = this.crews.iter().map(|crew| crew.workers().map(u32::from).collect()).collect();
        }
        // With few ranges most workers never reduce, and it is not yet known which will.
        let all_reduce = !this.is_merge() && 2 * this.ranges as usize >= workers;
        for (crew, sources) in this.crews.iter().zip(&sources) {
            let owners = crew.owners.iter().filter_map(|&owner| crew.members.get(owner as usize));
            for seat in owners.chain(crew.members.iter().filter(|_| all_reduce)) {
                self.budget.planned.link(seat.worker, sources);
            }
        }
    }

    /// Deals each crew's splits out in stretches, so that a worker reads on through one file.
    pub(crate) fn deal_splits(&mut self) {
        for (number, crew) in self.stages[0].crews.iter_mut().enumerate() {
            let mut seats: Vec<_> =
                crew.members.iter_mut().filter(|seat| self.workers[seat.worker].is_usable()).collect();
            let turn = mix(self.job.0 ^ number as u64) as usize % seats.len().max(1);
            seats.rotate_left(turn);
            while let Some(seat) = seats.pop() {
                seat.queue = crew.shared.split_off(crew.shared.len() / (seats.len() as u32 + 1));
            }
            crew.shared = crew.shared.split_off(u32::MAX);
        }
    }

    /// Gives a file's splits to the crew of its new holders.
    pub(crate) fn rehome(&mut self, file: FileId, holders: &[WorkerId], now: Duration) {
        if self.directory.homes.is_empty() {
            let files = (0..).zip(self.splits.starts(&self.plan.input)).filter_map(|(home, (_, file))| {
                match file?.location {
                    Location::Stored { id, .. } => Some((id, home)),
                    Location::Path { .. } | Location::Object { .. } => None,
                }
            });
            self.directory.homes = files.collect();
            self.directory.homes.sort_unstable();
        }
        let Ok(found) = self.directory.homes.binary_search_by_key(&file, |&(id, _)| id) else { return };
        let home = self.directory.homes[found].1 as usize;
        let crew = self.map_crew(holders, now);
        let map = &mut self.stages[0];
        let splits = map.homes[home].0..map.homes.get(home + 1).map_or(map.tasks().end, |next| next.0);
        let ready: Vec<u32> = splits.filter(|&split| map.state(split) == State::Ready).collect();
        ready.iter().for_each(|&split| map.set_state(split, State::Blocked));
        map.homes[home].1 = crew;
        for split in ready {
            map.set_state(split, State::Ready);
            let line = if map.counted.contains(split) { Line::Urgent } else { Line::Shared };
            map.crews[crew as usize].line(line).push(split);
        }
    }
}
