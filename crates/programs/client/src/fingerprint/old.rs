//! The fingerprints of releases up to 0.3.1. What those recorded can be compared only by computing the same digests, so
//! nothing here may change. Requests from before format 14 have only these, and a change to a lake table records them.

use tidewater_control::protocol::{
    BoundInputs, CatalogVersion, InputDetails, InputFingerprint, RequestFingerprint,
};
use tidewater_types::format::encode_oldest;
use xxhash_rust::xxh3::xxh3_64;

use super::{FoundInput, NO_FILES, fingerprint};
use crate::JobOptions;

impl FoundInput {
    /// An empty table counts too, so that zero means that no cluster table is read.
    fn stored_files(&self) -> u32 {
        if let Self::Cluster { state, .. } = self { 1 + state.files } else { 0 }
    }

    fn fingerprint(&self) -> InputFingerprint {
        match *self {
            Self::Cluster { state, .. } => InputFingerprint::Table(CatalogVersion(state.version)),
            Self::Empty => InputFingerprint::Absent,
            Self::Other(fingerprint) => fingerprint,
        }
    }
}

/// Fingerprints a statement that reads these tables, and saves to the table `destination`.
pub(crate) fn fingerprint_statement(
    sql: &str,
    paths: &[&str],
    inputs: &[FoundInput],
    destination: Option<&str>,
    options: &JobOptions,
) -> RequestFingerprint {
    let mut destination_version = None;
    let mut others = Vec::new();
    for input in inputs {
        match input {
            FoundInput::Cluster { name, state } if Some(name.as_str()) == destination => {
                destination_version = Some(CatalogVersion(state.version))
            }
            other => others.push(other),
        }
    }
    // A statement runs although one of its tables is empty, so that table must not hide a change in the rest.
    let are_all_empty = others.iter().all(|input| matches!(input, FoundInput::Empty));
    let in_detail = |input: &&FoundInput| match input {
        FoundInput::Empty if !are_all_empty => NO_FILES,
        input => input.fingerprint(),
    };
    let details = InputDetails {
        destination: destination_version,
        others: combine_inputs(others.iter().map(in_detail)),
        other_files: others.iter().map(|input| input.stored_files()).sum(),
        definitions: Some(0),
    };
    let input = combine_inputs(inputs.iter().map(FoundInput::fingerprint));
    RequestFingerprint {
        input,
        details: Some(details),
        ..fingerprint(sql, paths, BoundInputs::Gone, options)
    }
}

/// Adds the digest of the views and macros, unless the `first` try was of release 0.3.0, which recorded nothing of them.
pub(crate) fn with_definitions(
    mut fingerprint: RequestFingerprint,
    digest: Option<u32>,
    first: Option<RequestFingerprint>,
) -> RequestFingerprint {
    let lacks_them = |first: RequestFingerprint| {
        first.options == fingerprint.options && first.details.is_none_or(|it| it.definitions.is_none())
    };
    if let Some(digest) = digest.filter(|_| !first.is_some_and(lacks_them)) {
        fingerprint.options ^= digest;
        fingerprint.details.iter_mut().for_each(|details| details.definitions = Some(digest));
    }
    fingerprint
}

/// Adds what explicit lists declare to the details, so that the part which release 0.2.0 compares stays the same.
pub(crate) fn with_declarations(fingerprint: RequestFingerprint, digest: u32) -> RequestFingerprint {
    let add = |it: InputDetails| InputDetails { other_files: it.other_files.wrapping_add(digest), ..it };
    RequestFingerprint { details: fingerprint.details.map(add), ..fingerprint }
}

/// Adds the digest of lake tables' columns to the details, where release 0.2.0 does not look.
pub(crate) fn with_lake_columns(mut fingerprint: RequestFingerprint, digest: u64) -> RequestFingerprint {
    if let Some(InputDetails { others: InputFingerprint::Files { listed, read }, .. }) =
        &mut fingerprint.details
    {
        *listed ^= digest;
        *read ^= digest;
    }
    fingerprint
}

/// Returns the digests of the files that were listed, and of those that are read.
pub(crate) fn input_digests(input: InputFingerprint) -> [u64; 2] {
    match input {
        InputFingerprint::Files { listed, read } => [listed, read],
        other => [xxh3_64(&encode_oldest(&other)); 2],
    }
}

/// Combines the fingerprints of a statement's tables. One that is absent or unreadable decides for all.
fn combine_inputs(inputs: impl Iterator<Item = InputFingerprint>) -> InputFingerprint {
    use InputFingerprint::*;
    let combined = inputs.reduce(|one, other| match (one, other) {
        (Unreadable, _) | (_, Unreadable) => Unreadable,
        (Absent, _) | (_, Absent) => Absent,
        _ => {
            let [listed, read] =
                [0, 1].map(|at| input_digests(one)[at].rotate_left(1) ^ input_digests(other)[at]);
            Files { listed, read }
        }
    });
    combined.unwrap_or(Absent)
}

/// If an empty table has made the whole input count as absent, returns the fingerprint with the rest of the input.
pub(crate) fn beside_empty_tables(fingerprint: RequestFingerprint) -> Option<RequestFingerprint> {
    let others = fingerprint.details.filter(|_| fingerprint.input == InputFingerprint::Absent)?.others;
    let input = if others == InputFingerprint::Absent { NO_FILES } else { others };
    Some(RequestFingerprint { input, ..fingerprint })
}

/// If the request uses views or macros, returns the fingerprint that release 0.3.0 gave it.
pub(crate) fn without_definitions(fingerprint: RequestFingerprint) -> Option<RequestFingerprint> {
    let definitions = fingerprint.details?.definitions.filter(|&digest| digest != 0)?;
    Some(RequestFingerprint { options: fingerprint.options ^ definitions, ..fingerprint })
}

/// Returns two digests for the marker of an export. Attempts of one request agree on at least one of them, by
/// the same rule that the cluster applies to input files.
pub(crate) fn request_digests(fingerprint: RequestFingerprint) -> [u64; 2] {
    let inputs = match fingerprint.input {
        InputFingerprint::Files { listed, read } => {
            [InputFingerprint::Files { listed, read: 0 }, InputFingerprint::Files { listed: 0, read }]
        }
        other => [other; 2],
    };
    inputs.map(|input| {
        let bytes = encode_oldest(&RequestFingerprint { input, ..fingerprint });
        xxh3_64(&bytes)
    })
}

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check_stored("fingerprints", |formats| {
        let location = tidewater_types::FileLocation::Path { path: "/scans/1".into(), modified_ns: 5 };
        let listed =
            super::digest_files([tidewater_types::InputFile::new(location, tidewater_types::ByteCount(9))]);
        let input = combine_inputs(
            [InputFingerprint::Files { listed, read: 1 }, InputFingerprint::Table(Default::default())]
                .into_iter(),
        );
        let options = JobOptions {
            destination: tidewater_types::OutputDestination::new(Some("totals".into()), 3),
            overrides: tidewater_planner::PlanOverrides { fan_in: Some(4), ..Default::default() },
        };
        let request =
            RequestFingerprint { input, ..fingerprint("SELECT 1", &["/scans"], BoundInputs::Gone, &options) };
        let request = RequestFingerprint { bound: None, ..request };
        formats.add_value("request", &(request, request_digests(request)));
    });
}

#[test]
fn the_digests_for_markers_are_those_of_the_first_format_version() {
    let options = JobOptions {
        destination: tidewater_types::OutputDestination::new(None, 1),
        overrides: Default::default(),
    };
    let table =
        FoundInput::Cluster { name: "t".into(), state: tidewater_types::TableState { version: 7, files: 2 } };
    let old = RequestFingerprint {
        input: table.fingerprint(),
        ..fingerprint("SELECT 1", &[], BoundInputs::Gone, &options)
    };
    let new = with_declarations(fingerprint_statement("SELECT 1", &[], &[table], None, &options), 5);
    assert_ne!(new, old);
    assert_eq!(request_digests(new), request_digests(old));
}
