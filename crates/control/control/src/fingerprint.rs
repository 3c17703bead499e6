//! Request fingerprints, which tell a retry from a different request that reuses its request id.
//!
//! Two tries of one request can have different plans, because `now()` advances, workers join and leave, and
//! the hash seed is random. So the client computes digests of what the user asked for, and the catalog keeps
//! them for as long as it remembers the id. The digests guard against mistakes, not against attacks.

use serde::{Deserialize, Serialize};
use tidewater_types::format::OptionalSince;
use tidewater_types::{Failure, JobId, StatementOutcome};

use crate::catalog::Outcome;
use crate::version::CatalogVersion;

/// Digests of everything in a request that decides what its job computes and saves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFingerprint {
    pub sql: u32,
    /// The name of the table to save, and its number of replicas.
    pub destination: u32,
    /// The options that override the planner, and the definitions of the views and macros that the request uses.
    pub options: u32,
    /// The path or URL of the input, if it is not a cluster table.
    pub path: u32,
    /// All the inputs together, as release 0.2.0 compared them.
    pub input: InputFingerprint,
    /// Two fingerprints that both have this are compared by it. One digest in the markers of exports leaves it out,
    /// and so is the same in every release.
    #[serde(with = "OptionalSince::<11>")]
    pub details: Option<InputDetails>,
    #[serde(with = "OptionalSince::<14>")]
    pub export: Option<IntendedExport>,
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

/// What the client found when it looked at the request's input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputFingerprint {
    /// Digests of the names, sizes and modification times or ETags of files.
    Files {
        /// The digest of all the files at the path.
        listed: u64,
        /// The digest of the files that are left after partition pruning.
        read: u64,
    },
    Table(CatalogVersion),
    /// The table has been dropped, or nothing is left at the path.
    #[default]
    Absent,
    /// Something is at the path, but it cannot be read as a table.
    Unreadable,
}

/// The part of a fingerprint that depends only on what the user wrote.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RequestText {
    sql: u32,
    destination: u32,
    path: u32,
}

impl RequestText {
    pub fn difference_to(self, retry: Self) -> Option<&'static str> {
        if self.sql != retry.sql {
            Some("had different SQL")
        } else if self.destination != retry.destination {
            Some("had a different --save or --replicas")
        } else {
            (self.path != retry.path).then_some("had a different --table")
        }
    }
}

impl RequestFingerprint {
    pub(crate) fn text(&self) -> RequestText {
        RequestText { sql: self.sql, destination: self.destination, path: self.path }
    }

    /// Refuses `retry` unless it asks for the same as this request, which became `job`. `result` is the
    /// version of the table that the job published, if that still exists. `outcome` is `None` while the job is open,
    /// and `delivery` while its statement is.
    pub(crate) fn check_retry(
        &self,
        retry: &Self,
        job: JobId,
        result: Option<CatalogVersion>,
        outcome: Option<Outcome>,
        delivery: Option<StatementOutcome>,
    ) -> Result<(), Failure> {
        let difference = if let Some(difference) = self.text().difference_to(retry.text()) {
            difference
        } else if let Some(difference) = self.export.and_then(|first| first.difference_to(retry.export?)) {
            difference
        } else if self.options != retry.options {
            "had different planner options, or used a view or a macro that has changed since"
        } else if let Some(change) = self.input_change_to(retry, result) {
            change
        } else {
            return Ok(());
        };
        let advice = match outcome {
            Some(Ok(())) if matches!(delivery, Some(StatementOutcome::NotApplied(_))) => {
                "That job's result was not delivered. Use a new request id to run this request in its place"
            }
            Some(Ok(())) if delivery != Some(StatementOutcome::Applied) => {
                "That job's result may or may not have been delivered. Look at its output before you use a new request id"
            }
            Some(Ok(())) => {
                "That job has succeeded, and whatever it saves has been published. Use a new request id only if this \
                 request should run in addition to it"
            }
            None => {
                "That job has not ended, and may still publish. Use a new request id only if this request should run \
                 in addition to it"
            }
            Some(Err(_)) => {
                "That job failed, and published nothing. Use a new request id to run this request"
            }
        };
        Err(Failure::invalid(format!(
            "the request id already belongs to job {job}, which {difference}. {advice}, or `tidewater job wait {job}` \
             for the outcome of that job"
        )))
    }

    /// Returns a retry as it would be if its destination had had no swaps between its read and that of the `first` try.
    pub(crate) fn before_swaps(
        mut self,
        first: &Self,
        origin: impl Fn(CatalogVersion) -> CatalogVersion,
    ) -> Self {
        if let Some(InputDetails { destination: Some(now), .. }) = &mut self.details
            && let Some(InputDetails { destination: Some(read), .. }) = first.details
            && ((origin(*now)..=*now).contains(&read) || (origin(read)..=read).contains(now))
        {
            *now = read;
        }
        self
    }

    fn input_change_to(&self, retry: &Self, result: Option<CatalogVersion>) -> Option<&'static str> {
        let was_read = |input| !matches!(input, InputFingerprint::Absent | InputFingerprint::Unreadable);
        // One empty table makes all of `input` absent, although the others were read.
        let is_comparable = |(first, now): &(InputDetails, InputDetails)| {
            was_read(retry.input) || was_read(now.others) || first.others == now.others
        };
        match self.details.zip(retry.details).filter(is_comparable) {
            Some((first, now)) => first.change_to(now, result),
            None => self.input.change_to(retry.input, result),
        }
    }
}

impl InputDetails {
    fn change_to(self, now: Self, result: Option<CatalogVersion>) -> Option<&'static str> {
        let destination =
            |details: Self| details.destination.map_or(InputFingerprint::Absent, InputFingerprint::Table);
        let change = destination(self).change_to(destination(now), result);
        let insert = (self.other_files != now.other_files).then_some(
            "read a table that has had rows inserted since, or a list of files that declared other columns",
        );
        change.or(self.others.change_to(now.others, None)).or(insert)
    }
}

impl InputFingerprint {
    /// Describes the change, if a new job could now give a different answer.
    fn change_to(self, now: Self, result: Option<CatalogVersion>) -> Option<&'static str> {
        match (self, now) {
            // A script may delete its input before it is retried, and then no newer answer exists.
            (_, Self::Absent) => None,
            (_, Self::Unreadable) => Some(
                "cannot be compared with this request, since the statement is now refused or its input can no longer be read",
            ),
            // A filter on `now()` changes which files are read, and new partitions that the filter rules
            // out change which are listed. Neither alone makes this another request.
            (Self::Files { listed, read }, Self::Files { listed: listed_now, read: read_now }) => {
                (listed != listed_now && read != read_now)
                    .then_some("read other files: some have been added, changed or removed since, or a lake table's columns have")
            }
            // A job may replace the table that it reads.
            (Self::Table(version), Self::Table(current)) => (current != version && Some(current) != result)
                .then_some("read an earlier version of the table, which has been replaced since"),
            _ => Some("read a different input"),
        }
    }
}
