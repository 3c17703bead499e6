//! The cluster's members, and which of them are draining.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_consensus::{MIN_MEMBERS_TO_RESIZE, Membership};
use tidewater_types::format::{FormatVersion, Since};
use tidewater_types::{ByteCount, Failure, FailureKind, Member, StoredFile, WorkerId};

use super::{MAX_REPLICAS, refusal};
use crate::protocol::CatalogVersion;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Members {
    /// This is not serialized, because consensus stores it in its own part of a snapshot.
    #[serde(skip)]
    membership: Option<Arc<Membership>>,
    /// The draining workers, each with the version at which it began to drain.
    draining: BTreeMap<WorkerId, CatalogVersion>,
    #[serde(with = "Since::<13>")]
    pub split_domains: SplitDomains,
}

/// The failure domains that held a majority when they were split. The other members' logs may still show each as one.
/// A domain that has removed all other members is here too, since their logs still show it as unable to confirm anything.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SplitDomains {
    pub former_members: BTreeSet<BTreeSet<WorkerId>>,
    /// How many splits there have ever been.
    pub count: u64,
}

impl Members {
    pub fn get(&self, id: WorkerId) -> Option<&Member> {
        self.membership.as_ref()?.member(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Member> {
        self.membership.iter().flat_map(|membership| membership.members())
    }

    pub fn count(&self) -> usize {
        self.membership.as_ref().map_or(0, |membership| membership.len())
    }

    /// The cluster version at the position in the log that the catalog has reached.
    pub fn cluster_version(&self) -> FormatVersion {
        self.membership.as_ref().map(|membership| membership.cluster_version()).unwrap_or_default()
    }

    pub fn smallest_cap(&self) -> ByteCount {
        self.iter().map(|member| member.memory).min().unwrap_or_default()
    }

    pub fn is_draining(&self, id: WorkerId) -> bool {
        self.draining.contains_key(&id)
    }

    pub fn draining(&self) -> impl Iterator<Item = (WorkerId, CatalogVersion)> {
        self.draining.iter().map(|(&id, &since)| (id, since))
    }

    /// Returns the members that are not draining.
    pub fn active(&self) -> impl Iterator<Item = &Member> {
        self.iter().filter(|member| !self.is_draining(member.id))
    }

    /// Returns the number of failure domains that have a member which is not draining.
    pub fn active_domains(&self) -> usize {
        domains(self.active())
    }

    /// Whether the members, including those that are draining, are in several failure domains.
    pub fn span_failure_domains(&self) -> bool {
        domains(self.iter()) > 1
    }

    pub fn is_temporary(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.is_temporary())
    }

    /// Refuses to drain or remove a worker if too few would stay.
    pub fn check_enough_without(&self, id: WorkerId) -> Result<(), Failure> {
        let staying = self.active().filter(|member| member.id != id).count();
        if staying >= MIN_MEMBERS_TO_RESIZE || self.is_temporary() {
            Ok(())
        } else if self.count() >= MIN_MEMBERS_TO_RESIZE {
            Err(refusal(format!(
                "without {id}, the cluster would have fewer than three workers: first add another. A new worker with an \
                 empty folder at the address of a dead one replaces it"
            )))
        } else {
            Err(refusal(format!(
                "{id} cannot leave, because a cluster of fewer than three workers keeps its size: found another cluster, \
                 and copy the tables with `table get` and `table put`"
            )))
        }
    }

    /// Returns the first of a file's `holders` in each failure domain. The others add nothing to its safety.
    pub fn one_per_domain(&self, holders: impl Iterator<Item = WorkerId>) -> impl Iterator<Item = WorkerId> {
        let mut seen = [None; MAX_REPLICAS];
        holders.enumerate().filter_map(move |(position, holder)| {
            let domain = Some(&self.get(holder)?.failure_domain);
            let is_first = !seen.contains(&domain);
            seen[position] = domain;
            is_first.then_some(holder)
        })
    }

    /// Refuses a save if several workers all share one failure domain. Only a cluster of one may keep a
    /// single replica.
    pub fn check_failure_domains(&self) -> Result<(), Failure> {
        if let Some(membership) = &self.membership
            && !self.split_domains.former_members.iter().all(|former| has_outsider(membership, former))
        {
            return Err(refusal(
                "a saved table needs replicas in two failure domains, and the last worker outside the others' has been \
                 removed: add a worker on another machine. Until then, a new --failure-domain does not count",
            ));
        }
        let Some(domain) = only_domain(self.active()) else { return Ok(()) };
        Err(refusal(format!(
            "a saved table needs replicas in two failure domains, and all the workers are in \
             \"{domain}\": add a worker on another machine. If they are on separate machines already, start each \
             with a --failure-domain that names its machine or rack"
        )))
    }

    /// Checks that each file has replicas in two failure domains, unless there is only one worker.
    pub fn check_replicas(&self, mut files: impl Iterator<Item = StoredFile>) -> Result<(), Failure> {
        self.check_failure_domains()?;
        let needed = self.active_domains().clamp(1, 2);
        let reached = |file: &StoredFile| domains(file.holders.iter().filter_map(|&id| self.get(id)));
        let Some(file) = files.find(|file| reached(file) < needed) else { return Ok(()) };
        let message = format!(
            "file {} has replicas in {} failure domains, and is not saved with fewer than {needed}",
            file.id,
            reached(&file)
        );
        Err(Failure::new(FailureKind::Faults, message))
    }

    pub(super) fn set_membership(&mut self, membership: Arc<Membership>) {
        self.draining.retain(|&id, _| membership.member(id).is_some());
        // Release 0.2 may have begun a drain that could now never end, since such a cluster neither shrinks nor grows.
        if membership.cluster_version() > FormatVersion::V11 && membership.has_fixed_size() {
            self.draining.clear();
        }
        let keeps_unseen_splits = membership.cluster_version() >= FormatVersion::V15;
        if let Some(before) = self.membership.clone()
            && membership.cluster_version() >= FormatVersion::V13
        {
            // With no member outside a domain, no log can be unaware of its split.
            let split = split_majority(&before, &membership)
                .filter(|former| !keeps_unseen_splits || has_outsider(&before, former));
            let left_alone = left_alone(&before, &membership).filter(|_| keeps_unseen_splits);
            for former in split.into_iter().chain(left_alone) {
                self.split_domains.former_members.insert(former);
                self.split_domains.count += 1;
            }
        }
        if !keeps_unseen_splits {
            self.split_domains.former_members.retain(|former| has_outsider(&membership, former));
        }
        self.membership = Some(membership);
    }

    pub(super) fn drain(&mut self, id: WorkerId, at: CatalogVersion) -> Result<(), Failure> {
        if self.get(id).is_none() {
            return Err(Failure::invalid(format!("{id} is not a member of the cluster")));
        }
        // The leader has checked this, but another drain may have been on its way. Release 0.2 had no such rule.
        if self.cluster_version() > FormatVersion::V11 {
            self.check_enough_without(id)?;
        }
        if self.active().all(|member| member.id == id) {
            return Err(Failure::invalid(format!("{id} is the last worker: add another before draining it")));
        }
        if self.check_failure_domains().is_ok()
            && let Some(domain) = only_domain(self.active().filter(|member| member.id != id))
        {
            return Err(refusal(format!(
                "without {id}, all the workers would be in the failure domain \"{domain}\", and tables would be left with \
                 one replica: first add a worker with another --failure-domain"
            )));
        }
        self.draining.entry(id).or_insert(at);
        Ok(())
    }
}

/// Returns the members of a failure domain that had a majority, if they no longer share one.
fn split_majority(before: &Membership, after: &Membership) -> Option<BTreeSet<WorkerId>> {
    let has_moved =
        |old: &&Member| after.member(old.id).is_some_and(|new| new.failure_domain != old.failure_domain);
    let mut left = before.members().filter(has_moved).map(|moved| {
        BTreeSet::from_iter(
            before.members().filter(|it| it.failure_domain == moved.failure_domain).map(|it| it.id),
        )
    });
    left.find(|ids| {
        before.is_majority(|id| ids.contains(&id))
            && domains(ids.iter().filter_map(|&id| after.member(id))) > 1
    })
}

/// Returns the members of the one failure domain that is left, if the last member outside it has just been removed.
fn left_alone(before: &Membership, after: &Membership) -> Option<BTreeSet<WorkerId>> {
    let staying = || before.members().filter(|member| after.member(member.id).is_some());
    let is_alone = only_domain(staying()).is_some() && domains(before.members()) > 1 && !after.is_temporary();
    is_alone.then(|| staying().map(|member| member.id).collect())
}

fn has_outsider(membership: &Membership, former: &BTreeSet<WorkerId>) -> bool {
    membership.members().any(|member| !former.contains(&member.id))
}

fn domains<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len()
}

/// Returns the failure domain of these members, if there are several members and all share it.
fn only_domain<'a>(mut members: impl Iterator<Item = &'a Member>) -> Option<&'a str> {
    let first = members.next()?;
    let second = members.next()?;
    (second.failure_domain == first.failure_domain
        && members.all(|member| member.failure_domain == first.failure_domain))
    .then_some(&first.failure_domain)
}

#[cfg(test)]
mod tests {
    use tidewater_types::format::{Build, Release, VersionRange, decode, encode};

    use super::*;

    /// Only consensus can make a membership, so this decodes one.
    fn membership(count: u64, version: FormatVersion) -> Arc<Membership> {
        let build = Build { release: Release([0, 2, 1]), formats: VersionRange::READABLE };
        let record = |&id: &WorkerId| {
            let name = id.to_string();
            (
                id,
                Member {
                    id,
                    address: name.clone(),
                    failure_domain: name,
                    memory: ByteCount::mib(64),
                    cores: 1,
                },
                0_u64,
                build,
            )
        };
        let ids = Vec::from_iter((1..=count).map(WorkerId));
        let fields = (
            Vec::from_iter(ids.iter().map(record)),
            &ids,
            &ids[..0],
            &ids[..0],
            count,
            0_u64,
            version,
            false,
        );
        Arc::new(decode(&encode(FormatVersion::NEWEST, &fields).unwrap()).unwrap())
    }

    #[test]
    fn an_upgrade_calls_off_a_drain_only_if_the_cluster_keeps_its_size() {
        for count in [2, 3] {
            let mut members = Members::default();
            members.set_membership(membership(count, FormatVersion::V11));
            members.drain(WorkerId(2), CatalogVersion(1)).unwrap();
            members.set_membership(membership(count, FormatVersion::NEWEST));
            assert_eq!(members.is_draining(WorkerId(2)), count == 3);
        }
    }
}
