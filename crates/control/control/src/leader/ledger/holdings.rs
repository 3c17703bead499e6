//! What the catalog says that each worker holds.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{ByteCount, WorkerId};

use crate::catalog::{TableFile, TableStatus};
use crate::context::ControlContext;
use crate::leader::absences::Absences;
use crate::protocol::CatalogVersion;

/// For this long after a version is purged, workers may still be deleting its files, or may not have reported the space.
const CLEANUP_PERIOD: Duration = Duration::from_secs(4);

/// These count the planned moves as finished.
#[derive(Default)]
pub(in crate::leader) struct Holdings {
    workers: BTreeMap<WorkerId, Held>,
    /// The size of the absent replicas for which nothing stands in yet.
    pub(super) awaited: ByteCount,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    /// The replicas of named tables, and those of results and retired versions.
    pub stored: u64,
    pub passing: u64,
    /// The part of both that it will give up if absent holders return.
    pub standing_in: u64,
}

impl Holdings {
    /// This visits every file.
    pub fn of(cx: &ControlContext, absences: &Absences) -> Self {
        let mut holdings = Self::default();
        for (_, table, file) in cx.catalog.tables.files() {
            let planned = cx.catalog.tables.move_of(file.id);
            // The newest holders come first.
            let holders = || {
                let staying =
                    file.holders().filter(|&holder| planned.is_none_or(|it| it.from != Some(holder)));
                planned.map(|it| it.to).filter(|&to| !file.is_held_by(to)).into_iter().chain(staying)
            };
            let absent = holders().filter(|&holder| absences.may_return(holder)).count();
            let mut stand_ins = holders().count().saturating_sub(table.replicas.into()).min(absent);
            let size = counted_size(file.size);
            holdings.awaited.0 += size * (absent - stand_ins) as u64;
            for holder in holders() {
                let held = holdings.workers.entry(holder).or_default();
                match table.status {
                    TableStatus::Named => held.stored += size,
                    _ => held.passing += size,
                }
                if stand_ins > 0 && !absences.contains(holder) {
                    held.standing_in += size;
                    stand_ins -= 1;
                }
            }
        }
        holdings
    }

    pub(super) fn of_worker(&self, worker: WorkerId) -> Held {
        self.workers.get(&worker).copied().unwrap_or_default()
    }

    pub(super) fn add(&mut self, worker: WorkerId, size: ByteCount) {
        self.workers.entry(worker).or_default().stored += counted_size(size);
    }
}

/// A client states the sizes of its files, and no sum of them may overflow.
fn counted_size(size: ByteCount) -> u64 {
    size.0.min(1 << 38)
}

/// When each retired version of a table was last in the catalog, and the size of its replicas.
#[derive(Default)]
pub(super) struct Retired(BTreeMap<CatalogVersion, (Duration, u64)>);

impl Retired {
    /// A version that `is_used` frees nothing, least of all for the job that reads it.
    pub fn track(&mut self, cx: &ControlContext, is_used: impl Fn(CatalogVersion) -> bool) {
        let size = |file: &TableFile| file.size.0.saturating_mul(file.holders().count() as u64);
        for (version, table) in cx.catalog.tables.iter().filter(|(_, it)| it.status == TableStatus::Retired) {
            if is_used(version) {
                self.0.remove(&version);
                continue;
            }
            let first_seen = || (cx.uptime, table.files.iter().map(size).fold(0, u64::saturating_add));
            self.0.entry(version).or_insert_with(first_seen).0 = cx.uptime;
        }
        self.0.retain(|_, (seen, _)| cx.uptime < *seen + CLEANUP_PERIOD);
    }

    /// The space of dropped and replaced tables, which the workers may not report as free yet.
    pub fn bytes(&self) -> u64 {
        self.0.values().map(|&(_, size)| size).fold(0, u64::saturating_add)
    }
}
