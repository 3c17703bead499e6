//! Chooses which of the collected logs to replay, and decides whether they can be behind.

use std::collections::BTreeSet;

use tidewater_consensus::PersistentState;
use tidewater_control::ReplayedCatalog;
use tidewater_types::format::FormatVersion;
use tidewater_types::{Member, WorkerId};

use crate::report::{LogState, WorkerLog};

pub(crate) struct CollectedLog {
    pub saved: PersistentState,
    pub state: LogState,
    pub lacks_origin: bool,
}

pub(crate) struct CollectedLogs {
    logs: Vec<CollectedLog>,
    /// Whether only the intact logs are replayed. If they suffice, any other may be from a history that a restore has abandoned.
    replays_only_intact: bool,
}

impl CollectedLogs {
    pub fn new(mut logs: Vec<CollectedLog>, trusts_copies: bool) -> Self {
        // The operator may overrule this, since a worker can also have died just before it recorded its own new epoch.
        let is_outdated = PersistentState::outdated_by(logs.iter().map(|log| &log.saved));
        let memberships = Vec::from_iter(logs.iter().map(|log| log.saved.committed_membership()));
        let predates_upgrade = |log: &CollectedLog| {
            let mut builds = memberships.iter().filter_map(|membership| membership.build(log.saved.id()));
            log.lacks_origin && builds.any(|build| build.formats.newest >= FormatVersion::V13)
        };
        for log in
            logs.iter_mut().filter(|log| !trusts_copies && (is_outdated(&log.saved) || predates_upgrade(log)))
        {
            log.state = log.state.min(LogState::PossiblyOld);
        }
        // The other logs may know of further members, so the intact ones must suffice by both accounts.
        let mut collected = Self { logs, replays_only_intact: false };
        collected.replays_only_intact = collected.have_every_confirmed_save();
        collected.replays_only_intact &= collected.have_every_confirmed_save();
        collected
    }

    fn saved(&self) -> impl Iterator<Item = &PersistentState> {
        let is_replayed = |log: &&CollectedLog| !self.replays_only_intact || log.state == LogState::Intact;
        self.logs.iter().filter(is_replayed).map(|log| &log.saved)
    }

    /// Whether a log that is not replayed has commits beyond the end of those that are. The folders may have been rolled back.
    pub fn leave_out_later_commits(&self) -> bool {
        let end = self.saved().map(|saved| saved.last_term_and_index().1).max().unwrap_or(0);
        self.logs.iter().any(|log| log.saved.commit_index() > end)
    }

    /// Committed entries are the same in every log, so this one has all that any other records as committed.
    fn furthest_committed(&self) -> Option<&PersistentState> {
        self.saved().max_by_key(|saved| saved.commit_index())
    }

    /// The log that would win an election among these.
    fn most_up_to_date(&self) -> Option<&PersistentState> {
        self.saved().max_by_key(|saved| saved.last_term_and_index())
    }

    pub fn commit_index(&self) -> u64 {
        self.furthest_committed().map_or(0, PersistentState::commit_index)
    }

    pub fn has_uncommitted_entries(&self) -> bool {
        self.most_up_to_date().is_some_and(|saved| saved.last_term_and_index().1 > self.commit_index())
    }

    pub fn committed_catalog(&self) -> ReplayedCatalog {
        let replay = |saved: &PersistentState| ReplayedCatalog::new(saved, saved.commit_index());
        self.furthest_committed().map(replay).unwrap_or_default()
    }

    /// The catalog as it would be if every entry of the most up-to-date log were committed.
    pub fn latest_catalog(&self) -> ReplayedCatalog {
        self.most_up_to_date().map(|saved| ReplayedCatalog::new(saved, u64::MAX)).unwrap_or_default()
    }

    /// Returns the last known members, and the state of each one's collected log.
    pub fn workers(&self) -> Vec<WorkerLog> {
        let Some(membership) = self.furthest_committed().map(PersistentState::committed_membership) else {
            return Vec::new();
        };
        let describe = |member: &Member| WorkerLog {
            id: member.id.to_string(),
            address: member.address.clone(),
            failure_domain: member.failure_domain.clone(),
            log: self.state_of(member.id),
        };
        membership.members().map(describe).collect()
    }

    /// Whether the members without an intact log cannot have confirmed a save among themselves. That takes a majority, and
    /// two failure domains unless the cluster has only one.
    pub fn have_every_confirmed_save(&self) -> bool {
        self.suffice_without(None)
    }

    /// Whether they have every confirmed save even if one is from a volume that was rolled back, which leaves no trace.
    pub fn outvote_one_old_log(&self) -> bool {
        self.have_every_confirmed_save()
            && !self.leave_out_later_commits()
            && self.saved().all(|saved| self.suffice_without(Some(saved.id())))
    }

    fn suffice_without(&self, doubted: Option<WorkerId>) -> bool {
        let Some(membership) = self.furthest_committed().map(PersistentState::committed_membership) else {
            return false;
        };
        let is_lost = |id| Some(id) == doubted || self.state_of(id) != LogState::Intact;
        let domains = count_domains(membership.members());
        let lost_domains = count_domains(membership.members().filter(|member| is_lost(member.id)));
        !membership.is_empty() && (lost_domains < domains.min(2) || !membership.is_majority(is_lost))
    }

    fn state_of(&self, id: WorkerId) -> LogState {
        self.logs
            .iter()
            .filter(|log| log.saved.id() == id)
            .map(|log| log.state)
            .max()
            .unwrap_or(LogState::Absent)
    }
}

fn count_domains<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len()
}
