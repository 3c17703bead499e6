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

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::{Member, WorkerId};

use crate::containers::splitmix64;

/// With three replicas, four permutations give each worker eight partners.
const PERMUTATIONS: usize = 4;
const COPYSET_SIZE: usize = 3;
/// The mean number of workers in a segment, which is how far a change of membership spreads.
const MEAN_SEGMENT_LENGTH: u64 = 48;
/// With fewer failure domains than this, a segment would have too many workers from one, so there is only one
/// segment.
const MIN_DOMAINS_FOR_SEGMENTS: usize = 8;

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

    /// Returns the workers to add to `holders` so that a file has `replicas` replicas, each in its own
    /// failure domain.
    ///
    /// `serial` is any number that differs from file to file. Consecutive numbers spread a table's files
    /// evenly. Fewer workers are returned only if no further failure domain has a `usable` worker.
    pub fn choose(
        &self,
        holders: &[WorkerId],
        replicas: usize,
        serial: u64,
        usable: impl Fn(WorkerId) -> bool,
    ) -> Vec<WorkerId> {
        let count = self.members.len() as u64;
        let position = |id: &WorkerId| self.members.binary_search_by_key(id, |holder| holder.id).ok();
        let mut taken: Vec<usize> = holders.iter().filter_map(position).collect();
        let mut added = Vec::new();
        let first_permutation = (if holders.is_empty() { serial / count.max(1) } else { serial }) as usize;
        while holders.len() + added.len() < replicas {
            let fits = |&at: &usize| {
                let holder = &self.members[at];
                taken.iter().all(|&other| self.members[other].domain != holder.domain) && usable(holder.id)
            };
            let partners = taken.iter().flat_map(|&at| {
                let permutations = (0..PERMUTATIONS)
                    .map(move |step| (first_permutation % PERMUTATIONS + step) % PERMUTATIONS);
                permutations.flat_map(move |permutation| {
                    self.members[at].partners[permutation].map(|other| other as usize)
                })
            });
            let start = if taken.is_empty() { serial } else { splitmix64(serial) };
            let all_members = (0..count).map(|step| ((start % count + step) % count) as usize);
            let Some(next) = partners.chain(all_members).find(fits) else { break };
            taken.push(next);
            added.push(self.members[next].id);
        }
        added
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Worker `n` is in failure domain `n % domain_count`.
    fn placement(workers: impl Iterator<Item = u64>, domain_count: u64) -> ReplicaPlacement {
        let names: Vec<_> = (0..domain_count).map(|failure_domain| failure_domain.to_string()).collect();
        ReplicaPlacement::from_failure_domains(
            workers.map(|id| (WorkerId(id), names[(id % domain_count) as usize].as_str())).collect(),
        )
    }

    fn table(placement: &ReplicaPlacement) -> impl Iterator<Item = Vec<WorkerId>> {
        (0..(placement.members.len() * PERMUTATIONS) as u64)
            .map(|serial| placement.choose(&[], 3, serial, |_| true))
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
            let added = placement.choose(&holders[1..], 3, serial, |id| id != holders[0]);
            assert!(added.len() == 1 && !holders.contains(&added[0]));
            assert!(sets.iter().any(|set| set.contains(&added[0]) && set.contains(&holders[1])));
        }
    }
}
