//! The digests that releases up to 0.3.1 recorded in an output, from a request's [old fingerprint](crate::fingerprint::old).
//!
//! An insert into a cluster table changes neither of the two. So a request that reads such tables records, in place of the
//! first, the second with an *insert mark* in its lowest bits. The columns that an explicit list declares are marked too.

use tidewater_control::protocol::{InputFingerprint, RequestFingerprint};

use super::owner::{Digests, OutputRequest};
use crate::fingerprint::old::{beside_empty_tables, request_digests, without_definitions};

/// An insert mark is from 1 to this, and depends on the number of files in the tables.
const MAX_INSERT_MARK: u64 = (1 << 20) - 1;

#[derive(Clone, Debug, Default)]
pub(super) struct OldDigests {
    /// What an attempt of the request may have recorded, starting with what this one would.
    forms: Vec<Digests>,
    /// Present if the request reads cluster tables or explicit lists, and the cluster has not compared it with an earlier attempt.
    insert_mark: Option<u64>,
    /// It leaves out the output that the request reads, and is recorded in place of the first digest.
    pub lasting: Option<u64>,
}

impl OldDigests {
    /// Returns whether enough is known of the request's input to say that other digests are another request's.
    pub fn bind(&mut self, request: OutputRequest) -> bool {
        let (fingerprints, is_decidable);
        match request {
            OutputRequest::New(new) | OutputRequest::Local(new) => {
                self.insert_mark = insert_mark(new);
                (fingerprints, is_decidable) = (vec![new], true);
            }
            OutputRequest::Accepted { original, retry } => {
                self.insert_mark = None;
                // The cluster also recognizes a retry whose input has gone, or has been replaced by the job's result.
                is_decidable = retry.is_some_and(|it| it.has_comparable_files())
                    || original
                        .is_some_and(|it| it.details.is_some() || it.input != InputFingerprint::Absent);
                let without_input = original.or(retry).map(|it| RequestFingerprint {
                    input: InputFingerprint::Absent,
                    details: None,
                    ..it
                });
                fingerprints = [original, retry, without_input].into_iter().flatten().collect();
            }
        }
        // Release 0.2.0 recorded nothing of the input if one table was empty, and such a record still counts.
        let forms = fingerprints.into_iter().flat_map(|it| beside_empty_tables(it).into_iter().chain([it]));
        let forms = forms.flat_map(|it| [it].into_iter().chain(without_definitions(it)));
        self.forms = forms.map(request_digests).collect();
        is_decidable
    }

    pub fn set_lasting_digest(&mut self, without_output: RequestFingerprint) {
        let without_output = beside_empty_tables(without_output).unwrap_or(without_output);
        self.lasting = Some(request_digests(without_output)[0] ^ insert_mark(without_output).unwrap_or(0));
    }

    /// `as_recorded` gives the form in which the output keeps a digest.
    pub fn to_record(&self, as_recorded: impl Fn(u64) -> u64) -> Option<Digests> {
        let [first, second] = self.forms.first()?.map(&as_recorded);
        let marked = self.insert_mark.map(|mark| second ^ mark);
        Some([self.lasting.map(as_recorded).or(marked).unwrap_or(first), second])
    }

    pub fn match_record(&self, [first, second]: Digests, as_recorded: impl Fn(u64) -> u64) -> bool {
        let mark = first ^ second;
        let has_had_insert =
            (1..=MAX_INSERT_MARK).contains(&mark) && self.insert_mark.is_some_and(|own| own != mark);
        self.forms
            .iter()
            .any(|own| as_recorded(own[0]) == first || as_recorded(own[1]) == second && !has_had_insert)
    }
}

fn insert_mark(request: RequestFingerprint) -> Option<u64> {
    let files = request.details?.other_files.checked_sub(1)?;
    Some(1 + u64::from(files) % MAX_INSERT_MARK)
}
