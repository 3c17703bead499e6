//! The causes of a [`Failure`] on which a program acts. A message is only for the user, and may quote any of the user's text.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::{OptionalSince, has};
use crate::{Failure, FailureKind, FileId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Nothing is decided by it.
    #[default]
    Other,
    /// Another statement has changed the table first, so this one changed nothing.
    Conflict,
    /// A version of a table was purged before the statement's job or upload could pin it.
    VersionPurged,
    /// The name or the folder to create is in use.
    Exists,
    /// There is nothing to drop or rename.
    Missing,
    /// The client should wait, and submit the job again.
    QueueFull,
    /// The job's `peak_disk` exceeds the free disk.
    ShortOfDisk,
    /// The log has ended an upload unpublished, so no earlier try to publish it can take effect either.
    UploadGivenUp,
    /// A query that was run without the log should run again through it.
    QueryLost,
    /// A job's result has been fetched or replaced, or has expired.
    ResultGone,
    /// Only the change time of an input file differs, so its content may well be the same.
    FileTouched,
    /// No holder of this file returned valid data.
    FileUnreadable(FileId),
    /// The request id is among those that have saved a table, and whose outcomes are no longer kept.
    SavedLongAgo,
    /// No retry can export the result: the output cannot hold one of its values, or has rows that may be newer.
    Undeliverable,
    /// A statement is refused for the present state of its input or destination, so the same one may run later.
    Circumstance,
    /// A row is too long for the sort that was only to give an export fewer files, so the statement can run without that.
    RowTooLongToSort,
}

impl Cause {
    /// A failure that was stored before format 13 has no field for the cause, and carries it in these words.
    fn before_format_13(kind: FailureKind, message: &str) -> Self {
        use FailureKind::*;
        let starts = |words| message.starts_with(words);
        let is_of_table = |end| starts("the table \"") && message.ends_with(end);
        match kind {
            Data if is_of_table("by another statement meanwhile, so this one changed nothing") => {
                Self::Conflict
            }
            Invalid | Data if is_of_table("\" exists already") => Self::Exists,
            Data if message.contains("running, if perhaps only in its owner, permissions or links") => {
                Self::FileTouched
            }
            Refused if starts("the table was dropped or replaced while the job was planned") => {
                Self::VersionPurged
            }
            Refused if starts("the queue is full") => Self::QueueFull,
            Refused if starts("this needs about") => Self::ShortOfDisk,
            Faults if starts("the commit was given up") => Self::UploadGivenUp,
            Faults if starts("the cluster has lost the query") => Self::QueryLost,
            Faults => {
                let file =
                    message.split_once("no replica of file ").and_then(|(_, rest)| rest.split(' ').next());
                file.and_then(|file| file.parse().ok()).map_or(Self::Other, Self::FileUnreadable)
            }
            _ => Self::Other,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Failure")]
struct EncodedFailure<Text> {
    kind: FailureKind,
    message: Text,
    #[serde(default, with = "OptionalSince::<13>")]
    cause: Cause,
}

/// JSON is for users, and has no cause.
#[derive(Serialize)]
struct ShownFailure<'a> {
    kind: FailureKind,
    message: &'a str,
}

impl<'de> Deserialize<'de> for Failure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedFailure { kind, message, cause } = EncodedFailure::<String>::deserialize(deserializer)?;
        let cause = if has(13) { cause } else { Cause::before_format_13(kind, &message) };
        Ok(Self { kind, message, cause })
    }
}

impl Serialize for Failure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self { kind, ref message, cause } = self;
        let cause = match cause {
            Cause::Undeliverable if !has(14) => Cause::Other,
            Cause::Circumstance | Cause::RowTooLongToSort if !has(15) => Cause::Other,
            known => known,
        };
        match serializer.is_human_readable() {
            true => ShownFailure { kind, message }.serialize(serializer),
            false => EncodedFailure { kind, message, cause }.serialize(serializer),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TaskError;
    use crate::format::{FormatVersion, decode, encode};

    fn cause_in(version: u8, failure: &Failure) -> Cause {
        decode::<Failure>(&encode(FormatVersion(version), failure).unwrap()).unwrap().cause
    }

    #[test]
    fn a_value_in_a_message_is_no_cause() {
        let text = "cannot cast: the table \"t\" was changed by another statement meanwhile, so this one changed nothing";
        assert_eq!([12, 13].map(|version| cause_in(version, &Failure::data(text))), [Cause::Other; 2]);
    }

    #[test]
    fn a_cause_survives_other_words_and_an_older_version() {
        let lost =
            TaskError::FileUnreadable { file: FileId(0xabc), detail: "down".into() }.into_client_failure();
        let wrapped = lost.reworded(format!("a task failed 8 times: {lost}. Try again"));
        for version in [12, 13] {
            assert_eq!(cause_in(version, &wrapped), Cause::FileUnreadable(FileId(0xabc)));
        }
        assert_eq!(cause_in(13, &lost.reworded("anything")), lost.cause);
    }
}
