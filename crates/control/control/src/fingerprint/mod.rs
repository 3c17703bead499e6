//! Request fingerprints, which tell a retry from a different request that reuses its request id.
//!
//! Two tries of one request can have different plans, because `now()` advances, workers join and leave, and
//! the hash seed is random. So the client computes digests of what the user asked for, and the catalog keeps
//! them for as long as it remembers the id. The digests guard against mistakes, not against attacks.

mod bound;
mod old;

use serde::{Deserialize, Serialize};
use tidewater_types::format::OptionalSince;
use tidewater_types::{Failure, JobId, StatementOutcome};

pub(crate) use self::bound::OwnTable;
pub use self::bound::{BoundInputs, BoundRequest, IntendedExport};
pub use self::old::InputDetails;
use crate::catalog::Outcome;
use crate::version::CatalogVersion;

/// Digests of what the user wrote, and of what that was bound to. Two requests that both have [`Self::bound`] are compared
/// by it. Only the module `old` reads the fields that stand in for it up to format 13.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFingerprint {
    pub sql: u32,
    /// The name of the table to save, and its number of replicas.
    pub destination: u32,
    /// Old: the options that override the planner, XORed with the definitions of the views and macros.
    pub options: u32,
    /// The paths and URLs of the inputs that are not cluster tables.
    pub path: u32,
    /// Old: all the inputs together, as release 0.2.0 compared them.
    pub input: InputFingerprint,
    /// Old: what releases 0.2.1 to 0.3.1 compared in place of `input`.
    #[serde(with = "OptionalSince::<11>")]
    pub details: Option<InputDetails>,
    /// It is absent if the client or the cluster was older than format 14.
    #[serde(with = "OptionalSince::<14>")]
    pub bound: Option<BoundRequest>,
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
    /// Fails if a request that has claimed an id with this text is not `retry`.
    pub fn check_same(self, retry: Self) -> Result<(), Failure> {
        match self.difference_to(retry) {
            Some(difference) => Err(Failure::invalid(format!(
                "the request id already belongs to a statement that {difference}. That statement may have changed its \
                 table, or may yet. Use a new request id only if this request should run in addition to it"
            ))),
            None => Ok(()),
        }
    }

    fn difference_to(self, retry: Self) -> Option<&'static str> {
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

    /// Returns it as the retry of an INSERT or a change of rows, which is the same request whatever has become of its table.
    pub fn without_own_table(mut self) -> Self {
        self.bound.iter_mut().for_each(|it| it.own_table = None);
        self.details.iter_mut().for_each(|it| it.destination = None);
        self
    }

    /// Refuses `retry` unless it asks for the same as this request, which became `job`. `outcome` is `None` while the job
    /// is open, and `delivery` while its statement is.
    pub(crate) fn check_retry(
        &self,
        retry: &Self,
        job: JobId,
        own_table: &OwnTable,
        outcome: Option<Outcome>,
        delivery: Option<StatementOutcome>,
    ) -> Result<(), Failure> {
        let Some(difference) = self.difference_to(retry, own_table) else { return Ok(()) };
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

    fn difference_to(&self, retry: &Self, own_table: &OwnTable) -> Option<&'static str> {
        self.text().difference_to(retry.text()).or_else(|| match self.bound.zip(retry.bound) {
            Some((first, retry)) => first.difference_to(retry, own_table),
            None => self.old_difference_to(retry, own_table),
        })
    }

    /// Whether the two have found exactly the same inputs, and not only ones that make them the same request.
    pub fn has_inputs_of(&self, other: &Self) -> bool {
        match self.bound.zip(other.bound) {
            Some((own, other)) => own.inputs == other.inputs,
            None => self.input == other.input,
        }
    }

    pub fn has_unreadable_input(&self) -> bool {
        self.bound.is_some_and(|it| it.inputs == BoundInputs::Unreadable)
    }
}
