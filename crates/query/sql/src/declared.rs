//! The types that a column of a cluster table has although its storage type does not say so. The metadata of its field records them.

use arrow::datatypes::{DataType, Field};
use serde::{Deserialize, Serialize};

const KEY: &str = "tidewater.declared_type";

/// In UTC, Spark's two timestamp types are stored as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclaredTimestamp {
    Instant,
    WithoutZone,
}

impl DeclaredTimestamp {
    fn name(self) -> &'static str {
        match self {
            Self::Instant => "TIMESTAMP",
            Self::WithoutZone => "TIMESTAMP_NTZ",
        }
    }

    pub(crate) fn record_in(self, field: &mut Field) {
        if matches!(field.data_type(), DataType::Timestamp(_, None)) {
            field.metadata_mut().insert(KEY, self.name());
        }
    }

    pub(crate) fn of(field: &Field) -> Option<Self> {
        let name = field.metadata().get(KEY)?;
        [Self::Instant, Self::WithoutZone].into_iter().find(|declared| declared.name() == name)
    }

    /// The type that a column stands for, if it has instants and no zone. They are then in UTC.
    pub fn instant_of(field: &Field) -> Option<DataType> {
        match (field.data_type(), Self::of(field)?) {
            (DataType::Timestamp(unit, None), Self::Instant) => Some(crate::time_zone::utc(*unit)),
            _ => None,
        }
    }
}

/// Records that a column is a `CHAR` of this length.
pub fn declare_char(field: &mut Field, length: usize) {
    field.metadata_mut().insert(KEY, format!("CHAR({length})"));
}

pub fn char_length(field: &Field) -> Option<usize> {
    field.metadata().get(KEY)?.strip_prefix("CHAR(")?.strip_suffix(')')?.parse().ok()
}

/// Gives a column the declared type of another, if that has one.
pub fn declare_like(field: &mut Field, other: &Field) {
    if let Some(declared) = other.metadata().get(KEY) {
        field.metadata_mut().insert(KEY, declared);
    }
}
