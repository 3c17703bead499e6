//! Checks that each table is a linearizable register: one order of its changes must explain every read.
//!
//! No two writes have the same id, so no search is needed (Gibbons and Korach, "Testing Shared Memories",
//! 1997). A *version* is a write together with the reads that saw it. It must have been current from the
//! earliest end of any of those calls until the latest beginning. Two versions conflict if each must come
//! before the other.
//!
//! Drops cannot be told apart, so a read that finds no table needs only some drop that could explain it.

use std::collections::BTreeMap;

use super::jobs::RequestHistories;
use super::{CheckReport, Promise};
use crate::history::{Exit, Millis, Operation, RecordedCall};

#[derive(Clone, Copy)]
struct Version<'a> {
    made_by: &'a RecordedCall,
    /// The change had been made by this time. It is the maximum for a change that may not have been made.
    from: Millis,
    /// The version was current at some time no earlier than this.
    until: Millis,
}

impl<'a> Version<'a> {
    fn new(made_by: &'a RecordedCall, confirmed: Option<Millis>) -> Self {
        Self { made_by, from: confirmed.unwrap_or(Millis::MAX), until: made_by.began }
    }

    fn seen_by(self, read: &RecordedCall) -> Self {
        Self { from: self.from.min(read.ended), until: self.until.max(read.began), ..self }
    }

    fn clashes_with(&self, other: &Self) -> bool {
        !std::ptr::eq(self.made_by, other.made_by) && self.from < other.until && other.from < self.until
    }
}

#[derive(Default)]
struct Table<'a> {
    writes: BTreeMap<u32, Version<'a>>,
    drops: Vec<Version<'a>>,
    /// The calls that were told that there is no such table.
    misses: Vec<&'a RecordedCall>,
}

pub fn check(calls: &[&RecordedCall], requests: &RequestHistories, report: &mut CheckReport) {
    let mut tables = BTreeMap::<&str, Table>::new();
    for (&number, request) in &requests.0 {
        if let Some((table, first)) = request.submissions().find_map(|sent| Some((sent.table?, sent.call))) {
            tables.entry(table).or_default().writes.insert(number, Version::new(first, request.confirmed()));
        }
    }
    for &call in calls {
        let (Operation::Get { table } | Operation::Drop { table }) = &call.operation else { continue };
        let table = tables.entry(table).or_default();
        match (&call.operation, call.exit) {
            (_, Exit::Code(2)) => table.misses.push(call),
            (Operation::Drop { .. }, Exit::Code(1 | 3)) => {}
            (Operation::Drop { .. }, _) => {
                table.drops.push(Version::new(call, call.succeeded().then_some(call.ended)))
            }
            _ => {
                for write_id in call.content.iter().flat_map(|content| &content.write_ids) {
                    table
                        .writes
                        .entry(write_id.request)
                        .and_modify(|version| *version = version.seen_by(call));
                }
            }
        }
    }
    tables.values().for_each(|table| table.check(report));
}

impl Table<'_> {
    fn check(&self, report: &mut CheckReport) {
        let versions: Vec<_> = self.writes.values().chain(&self.drops).collect();
        for (position, one) in versions.iter().enumerate() {
            if let Some(other) = versions[position + 1..].iter().find(|other| one.clashes_with(other)) {
                let what = format!(
                    "{:?} was read until {}, though {:?} had replaced it by {}, or the other way round",
                    one.made_by.operation, one.until, other.made_by.operation, other.from
                );
                report.add_violation(Promise::Saved, one.from.max(other.from), what);
            }
        }
        for &miss in &self.misses {
            let never_written = self.writes.values().all(|write| write.from >= miss.began);
            let explains = |drop: &Version| {
                let dropped = drop.seen_by(miss);
                drop.made_by.began <= miss.ended
                    && !self.writes.values().any(|write| dropped.clashes_with(write))
            };
            if !never_written && !self.drops.iter().any(explains) {
                report.report_call(Promise::Saved, miss, "a saved table is gone, and no drop explains it");
            }
        }
    }
}
