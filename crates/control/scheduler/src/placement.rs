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

use tidewater_types::{Member, WorkerId};

use crate::compact::mix;

/// With three copies, this gives each worker eight partners.
const LAYOUTS: usize = 4;
const SET_SIZE: usize = 3;
/// The mean number of workers between two fresh starts: how far a change of membership spreads.
const STRETCH: u64 = 48;
/// With fewer labels than these, a stretch would have too many of one, so there are no fresh starts.
const MANY_DOMAINS: usize = 8;

/// Copysets over one list of members. Any leader derives the same ones from the same list.
#[derive(Clone, Debug)]
pub struct Placement {
    /// In the order of their ids.
    members: Vec<Holder>,
    domains: usize,
}

#[derive(Clone, Debug)]
struct Holder {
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
        let holder = |(position, (&id, &label))| {
            let next = domains.len() as u32;
            let domain = *domains.entry(label).or_insert(next);
            Holder { id, domain, partners: [[position; SET_SIZE - 1]; LAYOUTS] }
        };
        let members = (0..).zip(&labels).map(holder).collect();
        let mut placement = Self { members, domains: domains.len() };
        (0..LAYOUTS).for_each(|layout| placement.lay_out(layout));
        placement
    }

    /// How many different labels there are, and so the most copies that a file can have.
    pub fn domains(&self) -> usize {
        self.domains
    }

    /// The other members of each of a worker's copysets.
    pub fn partners(&self, worker: WorkerId) -> Vec<Vec<WorkerId>> {
        let ids = |set: &[u32; SET_SIZE - 1]| {
            set.iter().map(|&at| self.members[at as usize].id).filter(|&id| id != worker).collect()
        };
        let own = self.members.binary_search_by_key(&worker, |holder| holder.id).into_iter();
        own.flat_map(|at| self.members[at].partners.iter().map(ids)).collect()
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
        let count = self.members.len() as u64;
        let position = |id: &WorkerId| self.members.binary_search_by_key(id, |holder| holder.id).ok();
        let mut taken: Vec<usize> = holders.iter().filter_map(position).collect();
        let mut added = Vec::new();
        let first_layout = (if holders.is_empty() { serial / count.max(1) } else { serial }) as usize;
        while holders.len() + added.len() < copies {
            let fits = |&at: &usize| {
                let holder = &self.members[at];
                taken.iter().all(|&other| self.members[other].domain != holder.domain) && usable(holder.id)
            };
            let partners = taken.iter().flat_map(|&at| {
                let layouts = (0..LAYOUTS).map(move |step| (first_layout % LAYOUTS + step) % LAYOUTS);
                layouts.flat_map(move |layout| self.members[at].partners[layout].map(|other| other as usize))
            });
            let start = if taken.is_empty() { serial } else { mix(serial) };
            let anyone = (0..count).map(|step| ((start % count + step) % count) as usize);
            let Some(next) = partners.chain(anyone).find(fits) else { break };
            taken.push(next);
            added.push(self.members[next].id);
        }
        added
    }

    fn lay_out(&mut self, layout: usize) {
        let hash = |holder: &Holder| mix(holder.id.0 ^ mix(layout as u64));
        let mut order: Vec<usize> = (0..self.members.len()).collect();
        order.sort_by_key(|&at| hash(&self.members[at]));
        let mut start = 0;
        for end in 1..=order.len() {
            let long_enough =
                self.domains >= MANY_DOMAINS && (end - start).min(order.len() - end) >= 4 * SET_SIZE;
            if end == order.len()
                || (long_enough && mix(hash(&self.members[order[end]])).is_multiple_of(STRETCH))
            {
                self.cut(layout, &order[start..end]);
                start = end;
            }
        }
    }

    /// Cuts one stretch into sets. Workers left over widen a set into a ring, in which each has the next
    /// two for partners, so that all carry the same load. Where labels forbid that, they borrow partners.
    fn cut(&mut self, layout: usize, stretch: &[usize]) {
        let differs = |set: &[usize], at: usize| {
            set.iter().all(|&other| self.members[other].domain != self.members[at].domain)
        };
        // A partner that two layouts shared would have twice as much to read after a death.
        let has_met = |set: &[usize], at: usize| {
            let earlier = self.members[at].partners[..layout].as_flattened();
            set.iter().any(|&other| earlier.contains(&(other as u32)))
        };
        let mut free: VecDeque<usize> = stretch.iter().copied().collect();
        let mut lenders = stretch.iter().copied().cycle();
        // Each with the number of its members that are not borrowed.
        let mut rings: Vec<(Vec<usize>, usize)> = Vec::new();
        while let Some(first) = free.pop_front() {
            let mut set = vec![first];
            while set.len() < SET_SIZE
                && let Some(found) = (free.iter().position(|&at| differs(&set, at) && !has_met(&set, at)))
                    .or_else(|| free.iter().position(|&at| differs(&set, at)))
            {
                set.extend(free.remove(found));
            }
            let owners = set.len();
            let can_widen = |(ring, count): &&mut (Vec<usize>, usize)| {
                *count == SET_SIZE && set.iter().all(|&at| differs(ring, at))
            };
            if owners < SET_SIZE
                && let Some((ring, count)) = rings.iter_mut().rev().find(can_widen)
            {
                ring.extend(set);
                *count += owners;
                continue;
            }
            while set.len() < SET_SIZE
                && let Some(lender) = lenders.by_ref().take(stretch.len()).find(|&at| differs(&set, at))
            {
                set.push(lender);
            }
            rings.push((set, owners));
        }
        for (ring, owners) in rings {
            for (position, &owner) in ring[..owners].iter().enumerate() {
                let next = |step: usize| ring[(position + step + 1) % ring.len()] as u32;
                self.members[owner].partners[layout] = std::array::from_fn(next);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Worker `n` has the label `n % labels`.
    fn placement(workers: impl Iterator<Item = u64>, labels: u64) -> Placement {
        let names: Vec<_> = (0..labels).map(|label| label.to_string()).collect();
        Placement::of(workers.map(|id| (WorkerId(id), names[(id % labels) as usize].as_str())).collect())
    }

    fn table(placement: &Placement) -> impl Iterator<Item = Vec<WorkerId>> {
        (0..(placement.members.len() * LAYOUTS) as u64)
            .map(|serial| placement.choose(&[], 3, serial, |_| true))
    }

    fn copysets(placement: &Placement) -> BTreeSet<BTreeSet<WorkerId>> {
        table(placement).map(BTreeSet::from_iter).collect()
    }

    #[test]
    fn copies_never_share_a_label_and_load_workers_evenly() {
        for (workers, labels) in
            [(1, 1), (2, 2), (6, 1), (6, 2), (4, 4), (8, 8), (15, 15), (99, 3), (800, 20), (800, 800)]
        {
            let mut loads = vec![0; workers as usize];
            for holders in table(&placement(0..workers, labels)) {
                let domains: BTreeSet<_> = holders.iter().map(|id| id.0 % labels).collect();
                assert_eq!((holders.len(), domains.len()), (3.min(labels as usize), holders.len()));
                holders.iter().for_each(|id| loads[id.0 as usize] += 1);
            }
            let mean = f64::from(loads.iter().sum::<u32>()) / workers as f64;
            assert!(
                loads.iter().all(|&load| (0.7..1.35).contains(&(f64::from(load) / mean))),
                "{workers}: {loads:?}"
            );
        }
    }

    #[test]
    fn a_worker_has_about_eight_partners_and_one_leaving_changes_few() {
        let before = copysets(&placement(0..800, 800));
        assert!((1060..1250).contains(&before.len()), "{}", before.len());
        let changed =
            |gone| copysets(&placement((0..800).filter(|&id| id != gone), 800)).difference(&before).count();
        let mean = (0..20).map(changed).sum::<usize>() / 20;
        assert!(mean < before.len() / 12, "{mean}");
    }

    #[test]
    fn most_workers_of_a_small_cluster_have_eight_different_partners() {
        for workers in [30, 47, 100] {
            let placement = placement(0..workers, workers);
            let partners = |id| BTreeSet::from_iter(placement.partners(WorkerId(id)).concat()).len();
            let with_eight = (0..workers).filter(|&id| partners(id) == 8).count() as u64;
            assert!(10 * with_eight >= 8 * workers, "{with_eight} of {workers}");
        }
    }

    #[test]
    fn repair_keeps_to_partners_and_skips_the_unusable() {
        let placement = placement(0..100, 100);
        let sets = copysets(&placement);
        for (serial, holders) in (0..).zip(table(&placement)) {
            let added = placement.choose(&holders[1..], 3, serial, |id| id != holders[0]);
            assert!(added.len() == 1 && !holders.contains(&added[0]));
            assert!(sets.iter().any(|set| set.contains(&added[0]) && set.contains(&holders[1])));
        }
    }
}
