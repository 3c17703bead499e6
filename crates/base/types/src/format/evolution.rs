//! Serde adapters for the fields and variants that a format version adds.
//!
//! Serde passes no context to a field, so the version that is being encoded or decoded is kept in a thread-local.
//! Outside [`super::encode`] and [`super::decode`] it is the newest, so JSON and the pipes to a child process have
//! every field.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use super::FormatVersion;

thread_local! {
    static VERSION: Cell<FormatVersion> = const { Cell::new(FormatVersion::NEWEST) };
}

/// Runs an encoder or a decoder in this version.
pub fn with_version<T>(version: FormatVersion, run: impl FnOnce() -> T) -> T {
    let outer = VERSION.replace(version);
    let result = run();
    VERSION.set(outer);
    result
}

pub(crate) fn has(version: u8) -> bool {
    VERSION.get() >= FormatVersion(version)
}

pub(super) fn require<E: ser::Error>(version: u8) -> Result<(), E> {
    if has(version) { Ok(()) } else { Err(E::custom("the value needs a newer format version")) }
}

/// Marks a field or a variant that format version `N` added, and that must never be dropped silently for an
/// older reader.
///
/// - On a field, write `#[serde(with = "Since::<N>")]`. An older version lacks the field, and reads as its default.
///   Any other value fails to encode in an older version.
/// - On a variant, write `#[serde(serialize_with = "Since::<N>::variant")]`. The variant must be the last, and have
///   one unnamed field. It fails to encode in an older version.
pub struct Since<const N: u8>;

impl<const N: u8> Since<N> {
    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if !has(N) && *value == T::default() {
            serializer.serialize_unit()
        } else {
            Self::variant(value, serializer)
        }
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if has(N) { T::deserialize(deserializer) } else { Ok(T::default()) }
    }

    pub fn variant<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        require(N).and_then(|()| value.serialize(serializer))
    }
}

/// Marks a field that format version `N` added, and whose loss is harmless, such as a figure in a report.
///
/// Write `#[serde(with = "OptionalSince::<N>")]`. An older version lacks the field whatever its value, and reads as its
/// default.
pub struct OptionalSince<const N: u8>;

impl<const N: u8> OptionalSince<N> {
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if has(N) { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        Since::<N>::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{FormatError, decode, encode};

    const OLD: FormatVersion = FormatVersion::FIRST;
    const NEW: FormatVersion = FormatVersion(OLD.0 + 1);

    #[derive(Serialize)]
    enum Before {
        Run { task: u64, last: bool },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum After {
        Run {
            task: u64,
            #[serde(with = "Since::<{ NEW.0 }>")]
            limit: Option<u32>,
            #[serde(with = "OptionalSince::<{ NEW.0 }>")]
            note: String,
            last: bool,
        },
        #[serde(serialize_with = "Since::<{ NEW.0 }>::variant")]
        Pause(u64),
    }

    fn run(limit: Option<u32>, note: &str) -> After {
        After::Run { task: 7, limit, note: note.into(), last: true }
    }

    #[test]
    fn an_older_version_has_exactly_the_bytes_that_its_release_wrote() {
        let before = encode(OLD, &Before::Run { task: 7, last: true }).unwrap();
        assert_eq!(encode(OLD, &run(None, "dropped")).unwrap(), before);
        assert_eq!(decode(&before), Ok(run(None, "")));
    }

    #[test]
    fn what_an_older_version_cannot_hold_is_refused() {
        for value in [run(Some(1), ""), After::Pause(1)] {
            assert_eq!(encode(OLD, &value), Err(FormatError::NeedsNewerVersion(OLD)));
            let bytes = encode(NEW, &value).unwrap();
            assert_eq!(with_version(NEW, || postcard::from_bytes(&bytes[1..])), Ok(value));
        }
    }

    #[test]
    fn a_newer_version_is_never_read() {
        let newer = FormatVersion(FormatVersion::NEWEST.0 + 1);
        assert_eq!(decode::<u8>(&[newer.0, 1]), Err(FormatError::Unsupported(newer)));
    }
}
