//! The encoding of every value that another release of Tidewater may read: messages, plans and the log.
//!
//! An encoded value is one byte with its [`FormatVersion`], followed by the value in postcard's encoding, which has no
//! field names or tags. As in Kafka's protocol, the *writer* picks a version that its readers know, and the version
//! decides which fields are present. A reader therefore never skips anything, and refuses a version that is too new.
//!
//! | What is written | Its version |
//! |---|---|
//! | A message on a connection | The newest that both ends support |
//! | A log entry, a snapshot or a record of the log file | The cluster version, which every member supports |
//! | A value whose readers are not known yet, such as a physical plan | The oldest that can hold it |
//!
//! A field or a variant is added with [`Since`] or [`OptionalSince`]. `docs/design/formats.md` has the rules.

mod evolution;
mod untrusted;
mod version;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::evolution::has;
pub use self::evolution::{OptionalSince, Since, with_version};
pub use self::untrusted::decode_untrusted;
pub use self::version::{Build, FormatVersion, Release, VersionRange};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("it has format version {0}, and this program supports {supported}", supported = VersionRange::CURRENT)]
    Unsupported(FormatVersion),
    #[error("it uses a feature that format version {0} does not have")]
    NeedsNewerVersion(FormatVersion),
    #[error("it has too many values, or is nested too deeply")]
    LimitExceeded,
    #[error("it is malformed")]
    Malformed,
}

/// Encodes a value as this version has it. It fails if the value uses something that was added later.
pub fn encode<T: Serialize + ?Sized>(version: FormatVersion, value: &T) -> Result<Vec<u8>, FormatError> {
    append(Vec::new(), version, value)
}

/// Like [`encode`], but appends to `bytes`.
pub fn append<T: Serialize + ?Sized>(
    mut bytes: Vec<u8>,
    version: FormatVersion,
    value: &T,
) -> Result<Vec<u8>, FormatError> {
    let encoded = with_version(version, || {
        // The size is computed first, because a buffer that grows by doubling briefly takes three times the memory.
        bytes.reserve(1 + postcard::experimental::serialized_size(value)?);
        bytes.push(version.0);
        postcard::to_extend(value, bytes)
    });
    encoded.map_err(|_| FormatError::NeedsNewerVersion(version))
}

/// Encodes a value in the oldest version that can hold it. All releases that can do so produce the same bytes.
pub fn encode_oldest<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut versions = VersionRange::READABLE.iter();
    versions.find_map(|version| encode(version, value).ok()).expect("the newest version holds any value")
}

/// Returns the version of an encoded value, if this program can read it.
pub fn version_of(bytes: &[u8]) -> Result<FormatVersion, FormatError> {
    let version = FormatVersion(*bytes.first().ok_or(FormatError::Malformed)?);
    if VersionRange::READABLE.contains(version) {
        Ok(version)
    } else {
        Err(FormatError::Unsupported(version))
    }
}

/// Decodes a value that fills `bytes`. Use [`decode_untrusted`] for a recursive or dense type from a client.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(FormatError::Malformed),
    }
}

/// Decodes the value at the start of `bytes`, and also returns what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), FormatError> {
    with_version(version_of(bytes)?, || postcard::take_from_bytes(&bytes[1..]))
        .or(Err(FormatError::Malformed))
}

/// Fails unless the value that is being serialized may contain bytes that were already encoded in `version`.
pub(crate) fn check_nested<E: serde::ser::Error>(version: FormatVersion) -> Result<(), E> {
    evolution::require(version.0)
}
