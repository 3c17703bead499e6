//! Decides whether what an output already holds under a job's id was written for the same request.
//!
//! A job's id comes from its request id, and a cluster refuses a reused one only while it remembers it. So an output
//! records two digests of the request beside the id, and a write is skipped only if one of them matches.
//! Both also say [how the request wrote](super::write_mode), and a retry that would write in another way is refused.
//! The [records of older releases](super::old_digests) do not say that, and count for a retry of any kind.

use std::fmt::Display;

use tidewater_control::protocol::RequestFingerprint;
use tidewater_types::{Cause, Failure};

use super::baseline::Baseline;
use super::old_digests::OldDigests;
use super::write_mode::{self, WriteMode};
use crate::fingerprint::request_digests;
use crate::{Error, Result};

pub(super) type Digests = [u64; 2];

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

/// How the rows come to this client.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Delivery {
    /// No job in the cluster's log has them, so no other client can deliver them.
    Unlogged,
    /// It has begun the request itself.
    First,
    /// Another client has begun the request, and saw this at the output.
    Late(Baseline),
}

#[derive(Clone, Debug)]
pub(super) struct Owner {
    /// Such as "job 7".
    pub name: String,
    pub delivery: Delivery,
    /// The digests that an attempt of this request may have recorded, starting with those that this one records.
    digests: Vec<Digests>,
    /// If the request reads its own output, a digest that leaves that input out, and so outlasts the write. It is
    /// recorded in place of the first digest.
    lasting_digest: Option<u64>,
    old: OldDigests,
    /// Whether the cluster has kept only the old fingerprint of a job from before format 14.
    records_old_digests: bool,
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
            delivery: Delivery::Unlogged,
            digests: Vec::new(),
            lasting_digest: None,
            old: OldDigests::default(),
            records_old_digests: false,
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
        let (first, retry) = match request {
            OutputRequest::New(new) | OutputRequest::Local(new) => (Some(new), Some(new)),
            OutputRequest::Accepted { original, retry } => (original.or(retry), retry),
        };
        self.accepts_no_digests = !matches!(request, OutputRequest::New(_));
        self.required_mode = if retry.is_some() { WriteMode::BITS } else { self.mode.given_bits() };
        self.mismatch =
            if self.old.bind(request) { Mismatch::DifferentRequest } else { Mismatch::Undecidable };
        self.records_old_digests |= first.is_some_and(|it| it.bound.is_none());
        self.digests = [first, retry].into_iter().flatten().filter_map(request_digests).collect();
    }

    /// The digests to record, if there is a request id.
    pub fn digests(&self) -> Option<Digests> {
        if self.records_old_digests {
            return self.old.to_record(|digest| self.mode.record_in(digest));
        }
        let &[first, second] = self.digests.first()?;
        Some([self.lasting_digest.unwrap_or(first), second].map(|digest| self.mode.record_in(digest)))
    }

    pub fn set_lasting_digest(&mut self, without_output: RequestFingerprint) {
        self.lasting_digest = request_digests(without_output).map(|[first, _]| first);
        self.old.set_lasting_digest(without_output);
    }

    /// Returns whether a finished write, of whose digests these bits were kept, was made by this request from an
    /// earlier state of the output. An unfinished one must not be continued from the rows that it has written itself.
    pub fn has_lasting_digest(&self, recorded: Option<Digests>, mask: u64) -> bool {
        let with_mode = [self.lasting_digest, self.old.lasting].map(|it| Some(self.mode.record_in(it?)));
        let mut forms = with_mode.into_iter().chain([self.old.lasting]).flatten();
        recorded.is_some_and(|[first, _]| forms.any(|own| own & mask == first))
    }

    /// Whether this request has recorded these bits, in whichever mode.
    fn has_recorded(&self, recorded: Digests, mask: u64) -> bool {
        let mask = mask & !WriteMode::BITS;
        let recorded = recorded.map(|digest| digest & mask);
        let as_recorded = |digest| self.mode.record_in(digest) & mask;
        self.digests.iter().any(|own| (0..2).any(|at| as_recorded(own[at]) == recorded[at]))
            || self.old.match_record(recorded, as_recorded)
    }

    /// Checks what `place` has recorded under this owner's name.
    pub fn check(&self, place: &dyn Display, recorded: Option<Digests>) -> Result<()> {
        self.check_bits(place, recorded, u64::MAX)
    }

    /// Like [`Self::check`], for a place that keeps only these bits of each digest.
    pub fn check_bits(&self, place: &dyn Display, recorded: Option<Digests>, mask: u64) -> Result<()> {
        if let Some([_, second]) = recorded.filter(|&it| self.has_recorded(it, mask)) {
            return self.mode.difference_from(second, mask & self.required_mode).map_or(
                Ok(()),
                |difference| {
                    let first = format!("{place} was written under this request id by a command that");
                    Err(write_mode::refusal(&first, difference).into())
                },
            );
        }
        let is_same =
            recorded.map_or(self.accepts_no_digests, |it| self.old.match_record(it, |digest| digest & mask));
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

pub(super) fn format_digests([first, second]: Digests, separator: char) -> String {
    format!("{first:016x}{separator}{second:016x}")
}

pub(super) fn parse_digests(text: &str, separator: char) -> Option<Digests> {
    let (first, second) = text.split_once(separator)?;
    Some([u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(second, 16).ok()?])
}

#[cfg(test)]
mod tests {
    use tidewater_control::protocol::{BoundRequest, InputFingerprint};
    use tidewater_planner::PlanOverrides;
    use tidewater_types::{OutputDestination, TableState};

    use super::*;
    use crate::JobOptions;
    use crate::fingerprint::{FoundInput, bind_inputs, old};

    fn request(files: u32, joined: Option<InputFingerprint>) -> RequestFingerprint {
        let destination = OutputDestination::new(None, 1);
        let options = JobOptions { destination, overrides: PlanOverrides::default() };
        let table = FoundInput::Cluster { name: "t".into(), state: TableState { version: 7, files } };
        let inputs = Vec::from_iter([table].into_iter().chain(joined.map(FoundInput::Other)));
        let bound = BoundRequest { inputs: bind_inputs(&inputs, None, (0, 0)).1, ..BoundRequest::default() };
        RequestFingerprint {
            bound: Some(bound),
            ..old::fingerprint_statement("SELECT 1", &[], &inputs, None, &options)
        }
    }

    fn owner(request: OutputRequest, records_old_digests: bool) -> Owner {
        let mut owner = Owner { records_old_digests, ..Owner::new("job 1".into()) };
        owner.bind(request);
        owner
    }

    #[test]
    fn an_output_is_not_that_of_a_request_whose_input_has_had_an_insert_since() {
        let inputs = [None, Some(InputFingerprint::Files { listed: 1, read: 2 })];
        for (joined, mask) in inputs.into_iter().flat_map(|it| [(it, u64::MAX), (it, (1 << 31) - 1)]) {
            let accepts = |request, recorded: Digests| {
                owner(request, false).check_bits(&"out", Some(recorded.map(|it| it & mask)), mask).is_ok()
            };
            let [first, later] = [0, 1].map(|files| request(files, joined));
            let [recorded, as_old] =
                [false, true].map(|is_old| owner(OutputRequest::New(first), is_old).digests().unwrap());
            for recorded in [recorded, as_old] {
                assert!(accepts(OutputRequest::New(first), recorded));
                assert!(!accepts(OutputRequest::New(later), recorded));
                assert!(accepts(
                    OutputRequest::Accepted { original: Some(first), retry: Some(later) },
                    recorded
                ));
            }
            assert!(accepts(OutputRequest::Accepted { original: None, retry: Some(later) }, as_old));

            // `job wait` has only what the cluster has kept.
            let original = Some(RequestFingerprint { bound: None, ..first });
            assert!(accepts(OutputRequest::Accepted { original, retry: None }, as_old));
            // The records of release 0.2.0 are still recognized.
            assert!(accepts(OutputRequest::New(first), old::request_digests(first)));
        }
    }
}
