//! Replica placement by copyset replication (Cidon et al., USENIX ATC 2013).
//!
//! A file is lost when all its holders die together, so the fewer different sets of holders there are, the
//! less likely any loss is. But a dead worker's share of reading and repair falls on its partners, so it
//! should have several. Each worker is therefore in about [`PERMUTATIONS`] *copysets*.
//!
//! Each permutation orders the workers by a hash of their ids, and is cut into copysets whose members are in
//! different failure domains. The cutting restarts at workers that the same hash selects, as in
//! content-defined chunking. A worker that joins or leaves therefore changes only the copysets in its own
//! *segment*.
//!
//! [`ReplicaPlacement::place`] chooses the holders of every upload, save and repair. It leaves the copysets only for a worker that
//! [fits](Fit) better, and otherwise picks among them so that the workers hold about as much each.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

use tidewater_types::{Member, WorkerId};

use crate::containers::splitmix64;
use crate::rooms::{Fit, Rating};

/// With three replicas, four permutations give each worker eight partners.
const PERMUTATIONS: usize = 4;
const COPYSET_SIZE: usize = 3;
/// The mean number of workers in a segment, which is how far a change of membership spreads.
const MEAN_SEGMENT_LENGTH: u64 = 48;
/// With fewer failure domains than this, a segment would have too many workers from one, so there is only one
/// segment.
const MIN_DOMAINS_FOR_SEGMENTS: usize = 8;

/// A writer's own replica saves a transfer, which is worth this much crowding.
const WRITER_CROWDING: u8 = 1;

/// Copysets over one list of members. Any leader derives the same ones from the same list.
#[derive(Clone, Debug)]
pub struct ReplicaPlacement {
    /// The members, sorted by id.
    members: Vec<CopysetMember>,
    domains: usize,
}

#[derive(Clone, Debug)]
struct CopysetMember {
    id: WorkerId,
    domain: u32,
    /// The positions of the other members of its copyset, for each permutation. Its own position fills the
    /// gaps if there are too few.
    partners: [[u32; COPYSET_SIZE - 1]; PERMUTATIONS],
}

impl ReplicaPlacement {
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        Self::from_failure_domains(
            members.into_iter().map(|member| (member.id, member.failure_domain.as_str())).collect(),
        )
    }

    pub(crate) fn from_failure_domains(domain_names: BTreeMap<WorkerId, &str>) -> Self {
        let mut domains = BTreeMap::new();
        let holder = |(position, (&id, &failure_domain))| {
            let next = domains.len() as u32;
            let domain = *domains.entry(failure_domain).or_insert(next);
            CopysetMember { id, domain, partners: [[position; COPYSET_SIZE - 1]; PERMUTATIONS] }
        };
        let members = (0..).zip(&domain_names).map(holder).collect();
        let mut placement = Self { members, domains: domains.len() };
        (0..PERMUTATIONS).for_each(|permutation| placement.add_permutation(permutation));
        placement
    }

    /// Returns the number of failure domains, which is the most replicas that a file can have.
    pub fn failure_domain_count(&self) -> usize {
        self.domains
    }

    /// The other members of each of a worker's copysets.
    pub fn partners(&self, worker: WorkerId) -> Vec<Vec<WorkerId>> {
        let ids = |set: &[u32; COPYSET_SIZE - 1]| {
            set.iter().map(|&at| self.members[at as usize].id).filter(|&id| id != worker).collect()
        };
        let own = self.members.binary_search_by_key(&worker, |holder| holder.id).into_iter();
        own.flat_map(|at| self.members[at].partners.iter().map(ids)).collect()
    }

    /// Returns the workers to add to `holders` so that a file has `replicas` replicas, each in its own failure domain.
    ///
    /// `serial` is any number that differs from file to file. Consecutive numbers spread a table's files evenly. The file's
    /// `writer` is among them unless others are rated better, since its replica costs no transfer. Fewer workers are returned only if
    /// no further failure domain has one that `rate` admits. Each is rated at most once.
    pub fn place(
        &self,
        holders: &[WorkerId],
        writer: Option<WorkerId>,
        replicas: usize,
        serial: u64,
        rate: impl Fn(WorkerId) -> Option<Rating>,
    ) -> Vec<WorkerId> {
        let count = self.members.len();
        let position = |id: &WorkerId| self.members.binary_search_by_key(id, |holder| holder.id).ok();
        let held = Vec::from_iter(holders.iter().filter_map(position));
        let ratings = vec![OnceCell::new(); count];
        let rate = |id| {
            let allowance = if Some(id) == writer { WRITER_CROWDING } else { 0 };
            rate(id).map(|it| Rating { crowding: it.crowding.saturating_sub(allowance), ..it })
        };
        let rating_of = |at: usize| *ratings[at].get_or_init(|| rate(self.members[at].id));
        let search = Search { placement: self, rating_of: &rating_of, held: holders.len(), replicas, serial };

        let is_new = holders.is_empty();
        let writer = writer.as_ref().and_then(position).filter(|&at| is_new && rating_of(at).is_some());
        let best_first = std::iter::once_with(|| search.best_first()).flatten().take(usize::from(is_new));
        let firsts = writer.into_iter().chain(best_first).map(Some).chain((!is_new).then_some(None));
        let turn = if is_new && writer.is_none() { serial / count.max(1) as u64 } else { serial };
        let choices = firsts.flat_map(|first| (0..PERMUTATIONS).map(move |step| (first, step)));
        let choices = choices.map(|(first, step)| {
            search.complete(&held, first, (turn as usize % PERMUTATIONS + step) % PERMUTATIONS)
        });
        let best = first_best(choices.filter(|_| replicas > holders.len()), |choice| choice.flaws);
        best.map_or(Vec::new(), |choice| choice.added.iter().map(|&at| self.members[at].id).collect())
    }

    fn add_permutation(&mut self, permutation: usize) {
        let hash = |holder: &CopysetMember| splitmix64(holder.id.0 ^ splitmix64(permutation as u64));
        let mut order: Vec<usize> = (0..self.members.len()).collect();
        order.sort_by_key(|&at| hash(&self.members[at]));
        let mut start = 0;
        for end in 1..=order.len() {
            let long_enough = self.domains >= MIN_DOMAINS_FOR_SEGMENTS
                && (end - start).min(order.len() - end) >= 4 * COPYSET_SIZE;
            if end == order.len()
                || (long_enough
                    && splitmix64(hash(&self.members[order[end]])).is_multiple_of(MEAN_SEGMENT_LENGTH))
            {
                self.form_copysets(permutation, &order[start..end]);
                start = end;
            }
        }
    }

    /// Cuts one segment into copysets. Leftover workers widen a copyset into a ring, in which each worker's
    /// partners are the next two, so that all carry the same load. Where failure domains forbid that,
    /// leftover workers borrow partners from other copysets.
    fn form_copysets(&mut self, permutation: usize, segment: &[usize]) {
        let differs = |set: &[usize], at: usize| {
            set.iter().all(|&other| self.members[other].domain != self.members[at].domain)
        };
        // A partner that two permutations shared would have twice as much to read after a death.
        let shares_earlier_copyset = |set: &[usize], at: usize| {
            let earlier = self.members[at].partners[..permutation].as_flattened();
            set.iter().any(|&other| earlier.contains(&(other as u32)))
        };
        let mut free: VecDeque<usize> = segment.iter().copied().collect();
        let mut candidates = segment.iter().copied().cycle();
        // Each ring is stored with the number of its members that are not borrowed.
        let mut rings: Vec<(Vec<usize>, usize)> = Vec::new();
        while let Some(first) = free.pop_front() {
            let mut set = vec![first];
            while set.len() < COPYSET_SIZE
                && let Some(found) =
                    (free.iter().position(|&at| differs(&set, at) && !shares_earlier_copyset(&set, at)))
                        .or_else(|| free.iter().position(|&at| differs(&set, at)))
            {
                set.extend(free.remove(found));
            }
            let owners = set.len();
            let can_widen = |(ring, count): &&mut (Vec<usize>, usize)| {
                *count == COPYSET_SIZE && set.iter().all(|&at| differs(ring, at))
            };
            if owners < COPYSET_SIZE
                && let Some((ring, count)) = rings.iter_mut().rev().find(can_widen)
            {
                ring.extend(set);
                *count += owners;
                continue;
            }
            while set.len() < COPYSET_SIZE
                && let Some(candidate) = candidates.by_ref().take(segment.len()).find(|&at| differs(&set, at))
            {
                set.push(candidate);
            }
            rings.push((set, owners));
        }
        for (ring, owners) in rings {
            for (position, &owner) in ring[..owners].iter().enumerate() {
                let next = |step: usize| ring[(position + step + 1) % ring.len()] as u32;
                self.members[owner].partners[permutation] = std::array::from_fn(next);
            }
        }
    }
}

/// One call of [`ReplicaPlacement::place`]. Workers are named by their positions.
struct Search<'a> {
    placement: &'a ReplicaPlacement,
    rating_of: &'a dyn Fn(usize) -> Option<Rating>,
    held: usize,
    replicas: usize,
    serial: u64,
}

struct Choice {
    added: Vec<usize>,
    flaws: Flaws,
}

/// What is wrong with a choice, the worst kind first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    lacking: usize,
    misfit: u32,
    crowded: u32,
    /// The workers from outside the copyset.
    strays: u32,
}

impl Search<'_> {
    fn all_from(&self, start: u64) -> impl Iterator<Item = usize> {
        let count = self.placement.members.len() as u64;
        (0..count).map(move |step| ((start % count + step) % count) as usize)
    }

    fn best_first(&self) -> Option<usize> {
        let rated = self.all_from(self.serial).filter_map(|at| Some((at, (self.rating_of)(at)?)));
        first_best(rated, |&(_, rating)| rating).map(|(at, _)| at)
    }

    /// Adds the workers that fit best, and among those the partners in this permutation first.
    fn complete(&self, held: &[usize], first: Option<usize>, permutation: usize) -> Choice {
        let members = &self.placement.members;
        let mut taken = Vec::from_iter(held.iter().copied().chain(first));
        let replicas = |taken: &[usize]| self.held + taken.len() - held.len();
        let mut flaws = Flaws::default();
        let has_last_resort = first.and_then(self.rating_of).is_some_and(|it| it.fit.is_last_resort());
        while replicas(&taken) < self.replicas.min(if has_last_resort { 2 } else { usize::MAX }) {
            let partners = taken.iter().flat_map(|&at| {
                let permutations = (0..PERMUTATIONS).map(move |step| (permutation + step) % PERMUTATIONS);
                permutations.flat_map(move |it| members[at].partners[it].map(|other| other as usize))
            });
            let rated = partners
                .chain(self.all_from(splitmix64(self.serial)))
                .filter(|&at| taken.iter().all(|&other| members[other].domain != members[at].domain))
                .filter_map(|at| Some((at, (self.rating_of)(at)?.fit)))
                .filter(|(_, fit)| replicas(&taken) < 2 || !fit.is_last_resort());
            let Some((next, _)) = first_best(rated, |&(_, fit): &(_, Fit)| fit) else { break };
            let is_partner = |&at: &usize| members[at].partners[permutation].contains(&(next as u32));
            flaws.strays += u32::from(!taken.first().is_some_and(is_partner));
            taken.push(next);
        }
        flaws.lacking = self.replicas.saturating_sub(replicas(&taken));
        let added = taken.split_off(held.len());
        for rating in added.iter().filter_map(|&at| (self.rating_of)(at)) {
            // One worse fit outweighs any number of better ones.
            flaws.misfit += 5u32.pow(rating.fit as u32) - 1;
            flaws.crowded += u32::from(rating.crowding).pow(2);
        }
        Choice { added, flaws }
    }
}

/// Returns the first item with the least key. It looks no further than one whose key is the default, which must be the least of all.
fn first_best<T, K: Ord + Default>(items: impl Iterator<Item = T>, key: impl Fn(&T) -> K) -> Option<T> {
    let mut best: Option<T> = None;
    for item in items {
        if key(&item) == K::default() {
            return Some(item);
        } else if best.as_ref().is_none_or(|best| key(&item) < key(best)) {
            best = Some(item);
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_types::ByteCount;

    use super::*;
    use crate::rooms::ReplicaRoom;

    /// Worker `n` is in failure domain `n % domain_count`.
    fn placement(workers: impl Iterator<Item = u64>, domain_count: u64) -> ReplicaPlacement {
        let names: Vec<_> = (0..domain_count).map(|failure_domain| failure_domain.to_string()).collect();
        ReplicaPlacement::from_failure_domains(
            workers.map(|id| (WorkerId(id), names[(id % domain_count) as usize].as_str())).collect(),
        )
    }

    fn table(placement: &ReplicaPlacement) -> impl Iterator<Item = Vec<WorkerId>> {
        (0..(placement.members.len() * PERMUTATIONS) as u64)
            .map(|serial| placement.place(&[], None, 3, serial, |_| Some(Rating::default())))
    }

    fn copysets(placement: &ReplicaPlacement) -> BTreeSet<BTreeSet<WorkerId>> {
        table(placement).map(BTreeSet::from_iter).collect()
    }

    #[test]
    fn replicas_never_share_a_failure_domain_and_load_workers_evenly() {
        for (workers, domain_count) in
            [(1, 1), (2, 2), (6, 1), (6, 2), (4, 4), (8, 8), (15, 15), (99, 3), (800, 20), (800, 800)]
        {
            let mut loads = vec![0; workers as usize];
            for holders in table(&placement(0..workers, domain_count)) {
                let domains: BTreeSet<_> = holders.iter().map(|id| id.0 % domain_count).collect();
                assert_eq!((holders.len(), domains.len()), (3.min(domain_count as usize), holders.len()));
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
            let added = placement
                .place(&holders[1..], None, 3, serial, |id| (id != holders[0]).then(Rating::default));
            assert!(added.len() == 1 && !holders.contains(&added[0]));
            assert!(sets.iter().any(|set| set.contains(&added[0]) && set.contains(&holders[1])));
        }
    }

    #[test]
    fn a_better_fit_comes_before_the_copysets_and_a_last_resort_takes_no_third_replica() {
        let placement = placement(0..100, 100);
        let place = |writer, fit_of: &dyn Fn(u64) -> Fit| {
            let placed = placement.place(&[], Some(WorkerId(writer)), 3, 7, |id| Some(fit_of(id.0).into()));
            BTreeSet::from_iter(placed.iter().map(|id| id.0))
        };
        assert_eq!(place(0, &|id| if id < 97 { Fit::Scant } else { Fit::Ample }), [97, 98, 99].into());
        assert_eq!(place(0, &|id| if id < 2 { Fit::Slow } else { Fit::Full }), [0, 1].into());
        assert!((0..100).all(|writer| place(writer, &|_| Fit::Tight).contains(&writer)));
    }

    /// A tenth of the workers write four times as many files as the others.
    #[test]
    fn uneven_writers_load_the_workers_evenly_and_add_no_copyset() {
        let placement = placement(0..100, 100);
        let (sets, mut loads, mut local) = (copysets(&placement), [0; 100], 0);
        for serial in 0..13_000 {
            let writer = WorkerId(if serial % 130 < 100 { serial % 130 } else { serial % 10 });
            let mean = ByteCount(3 * serial / 100);
            let rate = |id: WorkerId| {
                let room = ReplicaRoom { stored: ByteCount(loads[id.0 as usize]), ..ReplicaRoom::UNKNOWN };
                Some(room.rate(ByteCount(1), mean))
            };
            let holders = placement.place(&[], Some(writer), 3, serial / 130, rate);
            holders.iter().for_each(|id| loads[id.0 as usize] += 1);
            local += u64::from(holders.contains(&writer));
            assert!(sets.contains(&BTreeSet::from_iter(holders)));
        }
        assert!(loads.iter().all(|&load| load < 390 * 11 / 10), "{loads:?}");
        assert!(local > 12_000, "{local}");
    }
}
