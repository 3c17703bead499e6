//! Decides whether what an output already holds under a job's id was written for the same request.
//!
//! A job's id comes from its request id, and a cluster refuses a reused one only while it remembers it. So an output
//! records two digests of the request beside the id, and a write is skipped only if one of them matches.
//!
//! Both also say [how the request wrote](super::write_mode), and a retry that would write in another way is refused.
//! Releases up to 0.3.1 left that out, so their records count for a retry of any kind.
//!
//! An insert into a cluster table changes neither digest. So a request that reads such tables records, in place of the
//! first, the second with an *insert mark* in its lowest bits.
//! The columns that an explicit list declares are marked in the same way.

use std::fmt::Display;

use tidewater_control::protocol::{InputFingerprint, RequestFingerprint};
use tidewater_types::{Cause, Failure};
use xxhash_rust::xxh3::xxh3_64;

use super::order::{LateDelivery, RequestOrder};
use super::write_mode::{self, WriteMode};
use crate::fingerprint::{beside_empty_tables, request_digests, without_definitions};
use crate::{Error, Result};

pub(super) type Digests = [u64; 2];

/// An insert mark is from 1 to this, and depends on the number of files in the tables.
const MAX_INSERT_MARK: u64 = (1 << 20) - 1;

/// What is known of the request that an output is written for.
#[derive(Clone, Copy, Debug)]
pub enum OutputRequest {
    /// The cluster has not seen the request before.
    New(RequestFingerprint),
    /// The statement runs without any cluster.
    Local(RequestFingerprint),
    /// The cluster has accepted the job before.
    Accepted {
        /// The request that it accepted, if the leader can tell.
        original: Option<RequestFingerprint>,
        /// The request that it has just recognized as a retry. `job wait` has none.
        retry: Option<RequestFingerprint>,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Owner {
    /// Such as "job 7".
    pub name: String,
    /// A statement that runs no job has none.
    pub order: Option<RequestOrder>,
    /// Present if another client has submitted the job.
    pub late: Option<LateDelivery>,
    /// The digests that an attempt of this request may have recorded, starting with those that this one records.
    digests: Vec<Digests>,
    /// If the request reads its own output, a digest that leaves that input out, and so outlasts the write. It is
    /// recorded in place of the first digest.
    lasting_digest: Option<u64>,
    /// Present if the request reads cluster tables or explicit lists, and the cluster has not compared it with an earlier attempt.
    insert_mark: Option<u64>,
    mode: WriteMode,
    /// The bits of the mode that an earlier write must have had too. `job wait` need not repeat its job's options.
    required_mode: u64,
    mismatch: Mismatch,
    /// Whether a record without digests counts as this request's. A job without a request id leaves such a record, and
    /// in release 0.2.0 so did `job wait` and a statement that ran without any cluster.
    accepts_no_digests: bool,
}

/// What it means if an output has other digests.
#[derive(Clone, Copy, Debug)]
enum Mismatch {
    /// The owner has not been bound to a request.
    Ignored,
    Undecidable,
    DifferentRequest,
}

impl Owner {
    pub fn new(name: String) -> Self {
        Self {
            name,
            order: None,
            late: None,
            digests: Vec::new(),
            lasting_digest: None,
            insert_mark: None,
            mode: WriteMode::default(),
            required_mode: WriteMode::BITS,
            mismatch: Mismatch::Ignored,
            accepts_no_digests: true,
        }
    }

    pub fn writing(self, mode: WriteMode) -> Self {
        Self { mode, ..self }
    }

    pub fn bind(&mut self, request: OutputRequest) {
        self.accepts_no_digests = !matches!(request, OutputRequest::New(_));
        self.mismatch = Mismatch::DifferentRequest;
        self.required_mode = match request {
            OutputRequest::Accepted { retry: None, .. } => self.mode.given_bits(),
            _ => WriteMode::BITS,
        };
        self.insert_mark = match request {
            OutputRequest::New(new) | OutputRequest::Local(new) => insert_mark(new),
            OutputRequest::Accepted { .. } => None,
        };
        let fingerprints = match request {
            OutputRequest::New(fingerprint) | OutputRequest::Local(fingerprint) => vec![fingerprint],
            OutputRequest::Accepted { original, retry } => {
                // The cluster also recognizes a retry whose input has gone, or has been replaced by the job's result.
                let has_same_files =
                    retry.is_some_and(|it| matches!(it.input, InputFingerprint::Files { .. }));
                let has_original_input =
                    original.is_some_and(|it| it.details.is_some() || it.input != InputFingerprint::Absent);
                if !has_original_input && !has_same_files {
                    self.mismatch = Mismatch::Undecidable;
                }
                let without_input = original.or(retry).map(|it| RequestFingerprint {
                    input: InputFingerprint::Absent,
                    details: None,
                    ..it
                });
                [original, retry, without_input].into_iter().flatten().collect()
            }
        };
        // Release 0.2.0 recorded nothing of the input if one table was empty, and such a record still counts.
        let forms = fingerprints.into_iter().flat_map(|it| beside_empty_tables(it).into_iter().chain([it]));
        let forms = forms.flat_map(|it| [it].into_iter().chain(without_definitions(it)));
        self.digests = forms.map(request_digests).collect();
    }

    /// The digests to record, if there is a request id.
    pub fn digests(&self) -> Option<Digests> {
        let [first, second] = self.digests.first()?.map(|it| self.with_mode(it));
        let marked = self.insert_mark.map(|mark| second ^ mark);
        Some([self.lasting_digest.map(|it| self.with_mode(it)).or(marked).unwrap_or(first), second])
    }

    /// The digest is hashed again, so that no record of an older release seems to have a mode.
    fn with_mode(&self, digest: u64) -> u64 {
        self.mode.record_in(xxh3_64(&digest.to_le_bytes()))
    }

    pub fn set_lasting_digest(&mut self, without_output: RequestFingerprint) {
        let without_output = beside_empty_tables(without_output).unwrap_or(without_output);
        self.lasting_digest =
            Some(request_digests(without_output)[0] ^ insert_mark(without_output).unwrap_or(0));
    }

    /// Returns whether a finished write, of whose digests these bits were kept, was made by this request from an
    /// earlier state of the output. An unfinished one must not be continued from the rows that it has written itself.
    pub fn has_lasting_digest(&self, recorded: Option<Digests>, mask: u64) -> bool {
        recorded
            .zip(self.lasting_digest)
            .is_some_and(|([first, _], own)| [own & mask, self.with_mode(own) & mask].contains(&first))
    }

    /// Checks what `place` has recorded under this owner's name.
    pub fn check(&self, place: &dyn Display, recorded: Option<Digests>) -> Result<()> {
        self.check_bits(place, recorded, u64::MAX)
    }

    /// Like [`Self::check`], for a place that keeps only these bits of each digest.
    pub fn check_bits(&self, place: &dyn Display, recorded: Option<Digests>, mask: u64) -> Result<()> {
        let is_recorded = |own: Digests, mask: u64| {
            let Some([first, second]) = recorded.map(|it| it.map(|it| it & mask)) else { return false };
            let mark = first ^ second;
            let has_had_insert =
                (1..=MAX_INSERT_MARK).contains(&mark) && self.insert_mark.is_some_and(|own| own != mark);
            own[0] & mask == first || (own[1] & mask == second && !has_had_insert)
        };
        let is_in_some_mode =
            |own: &Digests| is_recorded(own.map(|it| self.with_mode(it)), mask & !WriteMode::BITS);
        if let Some([_, second]) = recorded.filter(|_| self.digests.iter().any(is_in_some_mode)) {
            return self.mode.difference_from(second, mask & self.required_mode).map_or(
                Ok(()),
                |difference| {
                    let first = format!("{place} was written under this request id by a command that");
                    Err(write_mode::refusal(&first, difference).into())
                },
            );
        }
        let is_same = recorded
            .map_or(self.accepts_no_digests, |_| self.digests.iter().any(|&own| is_recorded(own, mask)));
        match self.mismatch {
            _ if is_same => Ok(()),
            Mismatch::Ignored => Ok(()),
            Mismatch::Undecidable => Err(Error::OutputUnknown(format!(
                "{place} was written under this request id, and the cluster cannot tell whether that was for the \
                 same request until its upgrade has ended. The original command can tell, if its input is unchanged"
            ))),
            Mismatch::DifferentRequest => Err(Failure::invalid(format!(
                "{place} holds the output of a different request that had the same request id: use a new id, or \
                 another output"
            )).because(Cause::Undeliverable)
            .into()),
        }
    }
}

fn insert_mark(request: RequestFingerprint) -> Option<u64> {
    let files = request.details?.other_files.checked_sub(1)?;
    Some(1 + u64::from(files) % MAX_INSERT_MARK)
}

pub(super) fn format_digests([first, second]: Digests, separator: char) -> String {
    format!("{first:016x}{separator}{second:016x}")
}

pub(super) fn parse_digests(text: &str, separator: char) -> Option<Digests> {
    let (first, second) = text.split_once(separator)?;
    Some([u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(second, 16).ok()?])
}

#[cfg(test)]
mod tests {
    use tidewater_planner::PlanOverrides;
    use tidewater_types::{OutputDestination, TableState};

    use super::*;
    use crate::JobOptions;
    use crate::fingerprint::{FoundInput, fingerprint_statement};

    fn request(files: u32, joined: Option<InputFingerprint>) -> RequestFingerprint {
        let destination = OutputDestination::new(None, 1);
        let options = JobOptions { destination, overrides: PlanOverrides::default() };
        let table = FoundInput::Cluster { name: "t".into(), state: TableState { version: 7, files } };
        let inputs = Vec::from_iter([table].into_iter().chain(joined.map(FoundInput::Other)));
        fingerprint_statement("SELECT 1", &[], &inputs, None, &options)
    }

    fn owner(request: OutputRequest) -> Owner {
        let mut owner = Owner::new("job 1".into());
        owner.bind(request);
        owner
    }

    #[test]
    fn an_output_is_not_that_of_a_request_whose_input_has_had_an_insert_since() {
        let inputs = [None, Some(InputFingerprint::Files { listed: 1, read: 2 })];
        for (joined, mask) in inputs.into_iter().flat_map(|it| [(it, u64::MAX), (it, (1 << 31) - 1)]) {
            let accepts = |request, recorded: Digests| {
                owner(request).check_bits(&"out", Some(recorded.map(|it| it & mask)), mask).is_ok()
            };
            let [first, later] = [0, 1].map(|files| request(files, joined));
            let recorded = owner(OutputRequest::New(first)).digests().unwrap();
            assert!(accepts(OutputRequest::New(first), recorded));
            assert!(!accepts(OutputRequest::New(later), recorded));
            assert!(accepts(OutputRequest::Accepted { original: None, retry: Some(later) }, recorded));

            // The records of release 0.2.0 are still recognized.
            assert!(accepts(OutputRequest::New(first), request_digests(first)));
        }
    }
}
