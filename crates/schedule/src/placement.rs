//! Which workers hold the copies of a file.
//!
//! A file is lost when all its holders die together, so the fewer different sets of holders there
//! are, the less likely any loss is. But a dead worker's share of reading and repair falls on its
//! partners, so it should have several. Each worker is therefore in about [`LAYOUTS`] *copysets*.
//!
//! A layout is one shuffled order of the workers, cut into sets whose labels differ. The order comes
//! from a hash of each id, and the cuts start afresh at workers chosen by the same hash, so a worker
//! that joins or leaves disturbs only the sets near it.

use std::collections::{BTreeMap, VecDeque};

use tidewater_model::{Member, WorkerId};

use crate::compact::mix;

/// With three copies, this gives each worker eight partners.
const LAYOUTS: usize = 4;
const SET_SIZE: usize = 3;
/// The mean number of workers between two fresh starts: how far a change of membership spreads.
const STRETCH: u64 = 48;

/// Copysets over one list of members. Any leader derives the same ones from the same list.
#[derive(Clone, Debug)]
pub struct Placement {
    /// In the order of their ids.
    seats: Vec<Seat>,
    domains: usize,
}

#[derive(Clone, Debug)]
struct Seat {
    id: WorkerId,
    domain: u32,
    /// The others in its copyset, for each layout. Its own position stands in where there are too few.
    partners: [[u32; SET_SIZE - 1]; LAYOUTS],
}

impl Placement {
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        Self::of(members.into_iter().map(|member| (member.id, member.label.as_str())).collect())
    }

    pub(crate) fn of(labels: BTreeMap<WorkerId, &str>) -> Self {
        let mut domains = BTreeMap::new();
        let seat = |(position, (&id, &label))| {
            let next = domains.len() as u32;
            let domain = *domains.entry(label).or_insert(next);
            Seat { id, domain, partners: [[position; SET_SIZE - 1]; LAYOUTS] }
        };
        let seats = (0..).zip(&labels).map(seat).collect();
        let mut placement = Self { seats, domains: domains.len() };
        (0..LAYOUTS).for_each(|layout| placement.lay_out(layout));
        placement
    }

    /// How many different labels there are, and so the most copies that a file can have.
    pub fn domains(&self) -> usize {
        self.domains
    }

    /// The workers to add to `holders` so that a file has `copies` copies, no two under one label.
    ///
    /// `serial` is any number that differs from file to file. Consecutive ones spread a table's files
    /// evenly. Fewer are returned only when no further label has a `usable` worker.
    pub fn choose(
        &self,
        holders: &[WorkerId],
        copies: usize,
        serial: u64,
        usable: impl Fn(WorkerId) -> bool,
    ) -> Vec<WorkerId> {
        let count = self.seats.len() as u64;
        let position = |id: &WorkerId| self.seats.binary_search_by_key(id, |seat| seat.id).ok();
        let mut taken: Vec<usize> = holders.iter().filter_map(position).collect();
        let mut added = Vec::new();
        let first_layout = (if holders.is_empty() { serial / count.max(1) } else { serial }) as usize;
        while holders.len() + added.len() < copies {
            let fits = |&at: &usize| {
                let seat = &self.seats[at];
                taken.iter().all(|&other| self.seats[other].domain != seat.domain) && usable(seat.id)
            };
            let partners = taken.iter().flat_map(|&at| {
                let layouts = (0..LAYOUTS).map(move |step| (first_layout % LAYOUTS + step) % LAYOUTS);
                layouts.flat_map(move |layout| self.seats[at].partners[layout].map(|other| other as usize))
            });
            let start = if taken.is_empty() { serial } else { mix(serial) };
            let anyone = (0..count).map(|step| ((start % count + step) % count) as usize);
            let Some(next) = partners.chain(anyone).find(fits) else { break };
            taken.push(next);
            added.push(self.seats[next].id);
        }
        added
    }

    fn lay_out(&mut self, layout: usize) {
        let hash = |seat: &Seat| mix(seat.id.0 ^ mix(layout as u64));
        let mut order: Vec<usize> = (0..self.seats.len()).collect();
        order.sort_by_key(|&at| hash(&self.seats[at]));
        let mut start = 0;
        for end in 1..=order.len() {
            let long_enough = (end - start).min(order.len() - end) >= 4 * SET_SIZE;
            if end == order.len()
                || (long_enough && mix(hash(&self.seats[order[end]])).is_multiple_of(STRETCH))
            {
                self.cut(layout, &order[start..end]);
                start = end;
            }
        }
    }

    /// Cuts one stretch into sets. Those left over at its end borrow partners from its start.
    fn cut(&mut self, layout: usize, stretch: &[usize]) {
        let mut free: VecDeque<usize> = stretch.iter().copied().collect();
        let mut lenders = stretch.iter().copied().cycle();
        while let Some(first) = free.pop_front() {
            let mut set = vec![first];
            let differs = |set: &[usize], at: usize| {
                set.iter().all(|&other| self.seats[other].domain != self.seats[at].domain)
            };
            while set.len() < SET_SIZE
                && let Some(found) = free.iter().position(|&at| differs(&set, at))
            {
                set.extend(free.remove(found));
            }
            let owners = set.len();
            while set.len() < SET_SIZE
                && let Some(lender) = lenders.by_ref().take(stretch.len()).find(|&at| differs(&set, at))
            {
                set.push(lender);
            }
            for &owner in &set[..owners] {
                let others = set.iter().filter(|&&other| other != owner);
                for (slot, &other) in self.seats[owner].partners[layout].iter_mut().zip(others) {
                    *slot = other as u32;
                }
            }
        }
    }
}
