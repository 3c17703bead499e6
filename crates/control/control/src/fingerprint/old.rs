//! Compares two requests as releases up to 0.3.1 did, if either was recorded or sent without its bound form.
//!
//! This decides what old log entries do, so it must never change.

use serde::{Deserialize, Serialize};
use tidewater_types::format::OptionalSince;

use super::bound::{OTHER_INPUT, REPLACED, UNREADABLE};
use super::{InputFingerprint, OwnTable, RequestFingerprint};
use crate::version::CatalogVersion;

/// A request's inputs, with the table that it saves to set apart, because its own job changes that table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDetails {
    /// The version of the table that the request saves to, if it also reads it.
    pub destination: Option<CatalogVersion>,
    /// The other inputs together. Tables that are empty make this absent only if all of them are.
    /// Its digests also cover the columns that are read from lake tables.
    pub others: InputFingerprint,
    /// The number of the other cluster tables plus that of their files, which every insert raises. Inserts into the
    /// destination are left out. The job may have made them, and its retry saves nothing whoever did.
    /// A digest of the columns that explicit lists of files declare is added to it.
    pub other_files: u32,
    /// The bits of [`RequestFingerprint::options`] that views and macros have flipped. Release 0.3.0 left those out.
    #[serde(with = "OptionalSince::<13>")]
    pub definitions: Option<u32>,
}

impl RequestFingerprint {
    /// Whether a cluster of any release compares its files. One empty table hid all others from release 0.2.0.
    pub fn has_comparable_files(&self) -> bool {
        matches!(self.input, InputFingerprint::Files { .. })
    }

    pub(super) fn old_difference_to(&self, retry: &Self, own_table: &OwnTable) -> Option<&'static str> {
        if self.options != retry.options {
            return Some("had different planner options, or used a view or a macro that has changed since");
        }
        let was_read = |input| !matches!(input, InputFingerprint::Absent | InputFingerprint::Unreadable);
        // One empty table makes all of `input` absent, although the others were read.
        let is_comparable = |(first, now): &(InputDetails, InputDetails)| {
            was_read(retry.input) || was_read(now.others) || first.others == now.others
        };
        match self.details.zip(retry.details).filter(is_comparable) {
            Some((first, now)) => first.change_to(now, own_table),
            None => self.input.change_to(retry.input, own_table.result),
        }
    }
}

impl InputDetails {
    fn change_to(self, now: Self, own_table: &OwnTable) -> Option<&'static str> {
        let change = match (self.destination, now.destination) {
            (Some(first), Some(now)) => own_table.was_replaced(first, now).then_some(REPLACED),
            (None, Some(_)) => Some(OTHER_INPUT),
            (_, None) => None,
        };
        let insert = (self.other_files != now.other_files).then_some(
            "read a table that has had rows inserted since, or a list of files that declared other columns",
        );
        change.or(self.others.change_to(now.others, None)).or(insert)
    }
}

impl InputFingerprint {
    fn change_to(self, now: Self, result: Option<CatalogVersion>) -> Option<&'static str> {
        match (self, now) {
            (_, Self::Absent) => None,
            (_, Self::Unreadable) => Some(UNREADABLE),
            (Self::Files { listed, read }, Self::Files { listed: listed_now, read: read_now }) => {
                (listed != listed_now && read != read_now)
                    .then_some("read other files: some have been added, changed or removed since, or a lake table's columns have")
            }
            (Self::Table(version), Self::Table(current)) => {
                (current != version && Some(current) != result).then_some(REPLACED)
            }
            _ => Some(OTHER_INPUT),
        }
    }
}
