//! The readers that a version of a table may have from before this leader's term.
//!
//! A lease is only in the memory of the leader that granted it, so a new one must wait for as long as a lease lasts. If leaders keep
//! changing, none would get that far. So each logs for how long the retired versions have gone unread, and the next counts on from there.
//! A version with such an entry gets no lease until another entry has taken it back, so no entry outlasts a renewal that was answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::format::FormatVersion;

use crate::catalog::{CatalogCommand, TableStatus};
use crate::context::ControlContext;
use crate::protocol::{CatalogVersion, LEASE_DURATION};

const LOG_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LOGGED_VERSIONS: usize = 1024;

pub(super) struct InheritedReaders {
    /// The catalog's version and the time at which the term began.
    latest: CatalogVersion,
    began: Duration,
    unread_before: BTreeMap<CatalogVersion, Duration>,
    /// The inherited versions that have had a reader in this term.
    read: BTreeSet<CatalogVersion>,
    /// The position of the latest entry, and the versions in it.
    proposed: (CatalogVersion, BTreeSet<CatalogVersion>),
    next_entry: Duration,
}

impl InheritedReaders {
    pub fn new(cx: &ControlContext) -> Self {
        Self {
            latest: cx.catalog.version,
            began: cx.uptime,
            unread_before: cx.catalog.unread.clone(),
            read: BTreeSet::new(),
            proposed: Default::default(),
            next_entry: cx.uptime + LOG_INTERVAL,
        }
    }

    /// For how long no earlier leader can have granted a lease on the version.
    fn unread_for(&self, cx: &ControlContext, version: CatalogVersion) -> Duration {
        cx.uptime - self.began + self.unread_before.get(&version).copied().unwrap_or_default()
    }

    pub fn may_read(&self, cx: &ControlContext, version: CatalogVersion) -> bool {
        version <= self.latest && self.unread_for(cx, version) < LEASE_DURATION
    }

    /// Records that a reader asks for a lease, and returns whether it may be told yet that it has one.
    pub fn admit(&mut self, cx: &ControlContext, version: CatalogVersion) -> bool {
        self.read.extend((version <= self.latest).then_some(version));
        !cx.catalog.unread.contains_key(&version) && !self.proposed.1.contains(&version)
    }

    pub fn log(&mut self, cx: &mut ControlContext) {
        if cx.catalog.version < self.proposed.0 || cx.consensus.cluster_version() < FormatVersion::V15 {
            return;
        }
        let tables = &cx.catalog.tables;
        self.read.retain(|&version| tables.get(version).is_some());
        let retired = tables.iter().filter(|(_, table)| table.status == TableStatus::Retired);
        let unread =
            retired.map(|(version, _)| version).filter(|it| *it <= self.latest && !self.read.contains(it));
        let unread = BTreeSet::from_iter(unread.take(MAX_LOGGED_VERSIONS));
        let is_outdated = cx.catalog.unread.keys().any(|version| self.read.contains(version));
        if is_outdated
            || cx.uptime >= self.next_entry && unread.iter().any(|&version| self.may_read(cx, version))
        {
            let times =
                unread.iter().map(|&version| (version, self.unread_for(cx, version).min(LEASE_DURATION)));
            if let Some(at) = cx.propose(&CatalogCommand::RecordUnread(times.collect())) {
                (self.proposed, self.next_entry) = ((at, unread), cx.uptime + LOG_INTERVAL);
            }
        }
    }
}
