//! What a request was bound to. Each part has a field of its own, and a rule of its own for when a retry may differ in it.

use serde::{Deserialize, Serialize};

use crate::version::CatalogVersion;

pub(super) const UNREADABLE: &str = "cannot be compared with this request, since the statement is now refused or its input can no longer be read";
pub(super) const REPLACED: &str = "read an earlier version of the table, which has been replaced since";
pub(super) const OTHER_INPUT: &str = "read a different input";

/// Its size is fixed, since the catalog keeps thousands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundRequest {
    /// A digest of the options that override the planner.
    pub overrides: u32,
    /// A digest of the views and macros that it uses. A retry has none if a name is gone, which may have been a view's.
    pub definitions: Option<u32>,
    /// The version of the table that it saves to, if it also reads that. Its own job changes this input.
    pub own_table: Option<CatalogVersion>,
    /// All other inputs.
    pub inputs: BoundInputs,
    pub export: Option<IntendedExport>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BoundInputs {
    /// Digests, each of a sequence in the order of the statement's tables.
    Found {
        /// Each cluster table's version and number of files.
        tables: u32,
        /// The columns that are read from lake tables, and those that explicit lists of files declare.
        columns: u32,
        /// The names, sizes and modification times or ETags of all files at the paths.
        listed: u64,
        /// The same, of the files that are left after partition pruning.
        read: u64,
    },
    /// All of them are empty, or one no longer exists.
    #[default]
    Gone,
    /// Something is at a path, but the statement cannot be bound to it.
    Unreadable,
}

/// How a request writes to its output. A retry may copy the result to any other output, in any way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntendedExport {
    /// A digest of the output's path, with its links resolved.
    pub output: u64,
    pub replaces_partitions: bool,
}

impl IntendedExport {
    pub fn difference_to(self, retry: Self) -> Option<&'static str> {
        match (self.replaces_partitions, retry.replaces_partitions) {
            _ if self.output != retry.output => None,
            (true, false) => Some("had --replace-partitions"),
            (false, true) => Some("did not have --replace-partitions"),
            _ => None,
        }
    }
}

/// What the catalog knows of the table that a request both reads and saves to.
pub(crate) struct OwnTable<'a> {
    /// The version that the first try published, if that still exists.
    pub result: Option<CatalogVersion>,
    /// Gives the version from which swaps alone have led to another.
    pub origin: &'a dyn Fn(CatalogVersion) -> CatalogVersion,
}

impl OwnTable<'_> {
    /// Whether another request has replaced it between two reads. Like an insert, a swap leaves it the same table.
    pub(super) fn was_replaced(&self, first: CatalogVersion, now: CatalogVersion) -> bool {
        let is_swap_of = |later, earlier| ((self.origin)(later)..=later).contains(&earlier);
        !(is_swap_of(now, first) || is_swap_of(first, now) || Some(now) == self.result)
    }
}

impl BoundRequest {
    pub(super) fn difference_to(self, retry: Self, own_table: &OwnTable) -> Option<&'static str> {
        if let Some(difference) = self.export.and_then(|first| first.difference_to(retry.export?)) {
            return Some(difference);
        } else if self.overrides != retry.overrides {
            return Some("had different planner options");
        } else if retry.definitions.is_some_and(|it| Some(it) != self.definitions) {
            return Some("used a view or a macro that has changed since");
        }
        match (self.own_table, retry.own_table) {
            // A script may delete its input before it is retried, and then no newer answer exists.
            _ if retry.inputs == BoundInputs::Gone && self.inputs != BoundInputs::Gone => None,
            (Some(first), Some(now)) if own_table.was_replaced(first, now) => Some(REPLACED),
            (None, Some(_)) => Some(OTHER_INPUT),
            _ => self.inputs.change_to(retry.inputs),
        }
    }
}

impl BoundInputs {
    /// Describes the change, if a new job could now give a different answer.
    fn change_to(self, now: Self) -> Option<&'static str> {
        use BoundInputs::*;
        match (self, now) {
            (_, Gone) => None,
            (_, Unreadable) => Some(UNREADABLE),
            (Gone | Unreadable, _) => Some(OTHER_INPUT),
            (Found { tables, .. }, Found { tables: now, .. }) if tables != now => {
                Some("read a table that has been replaced, or has had rows inserted since")
            }
            // A filter on `now()` changes which files are read, and new partitions that the filter rules out change which
            // are listed. Neither alone makes this another request.
            (Found { listed, read, .. }, Found { listed: listed_now, read: read_now, .. })
                if listed != listed_now && read != read_now =>
            {
                Some("read other files: some have been added, changed or removed since")
            }
            (Found { columns, .. }, Found { columns: now, .. }) => (columns != now).then_some(
                "read a lake table whose columns have changed since, or a list of files that declared other columns",
            ),
        }
    }
}
