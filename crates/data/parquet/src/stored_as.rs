//! The Parquet types that a query sees as plainer ones, such as a UUID as BINARY.
//!
//! A field's metadata remembers the original type, so that a column which is only passed on is written as it was read.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::errors::Result;
use parquet::schema::types::{BasicTypeInfo, Type, TypePtr};

use crate::digits_of;

const KEY: &str = "tidewater.stored_as";
const UUID_BYTES: i32 = 16;
const UNITS: [TimeUnit; 4] =
    [TimeUnit::Second, TimeUnit::Millisecond, TimeUnit::Microsecond, TimeUnit::Nanosecond];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredAs {
    Uuid,
    Json,
    Bson,
    Enum,
    HalfFloat,
    FixedBinary(i32),
    /// A duration that a query sees as a number of its units.
    Duration(TimeUnit),
    TimeMillis,
}

impl StoredAs {
    pub(crate) fn in_file(info: &BasicTypeInfo, arrow: &DataType) -> Option<Self> {
        Some(match (info.converted_type(), arrow) {
            _ if info.logical_type_ref() == Some(&LogicalType::Uuid) => Self::Uuid,
            (ConvertedType::JSON, _) => Self::Json,
            (ConvertedType::BSON, _) => Self::Bson,
            (ConvertedType::ENUM, _) => Self::Enum,
            (_, DataType::Float16) => Self::HalfFloat,
            (_, &DataType::FixedSizeBinary(length)) => Self::FixedBinary(length),
            _ => return None,
        })
    }

    /// A field that has been given another type since has none.
    pub fn of(field: &Field) -> Option<Self> {
        if *field.data_type() == Self::TimeMillis.array_type() {
            return Some(Self::TimeMillis);
        }
        let name = field.metadata().get(KEY)?;
        let length = name.strip_prefix("BINARY(").and_then(|rest| rest.strip_suffix(')')?.parse().ok());
        let named = [Self::Uuid, Self::Json, Self::Bson, Self::Enum, Self::HalfFloat, Self::TimeMillis];
        let named = named.into_iter().chain(UNITS.map(Self::Duration));
        let found = named.chain(length.map(Self::FixedBinary)).find(|it| it.name() == *name)?;
        (found.query_type() == *field.data_type()).then_some(found)
    }

    /// Records this in the field, or that the field has an ordinary type.
    pub fn mark(mut field: Field, stored_as: Option<Self>) -> Field {
        match stored_as {
            Some(stored_as) => _ = field.metadata_mut().insert(KEY, stored_as.name()),
            None => _ = field.metadata_mut().remove(KEY),
        }
        field
    }

    /// Whether a field of a file's Arrow schema was written from a plainer type.
    pub(crate) fn is_marked(field: &Field) -> bool {
        field.metadata().get(KEY).is_some()
    }

    pub fn name(self) -> String {
        match self {
            Self::Uuid => "UUID".into(),
            Self::Json => "JSON".into(),
            Self::Bson => "BSON".into(),
            Self::Enum => "ENUM".into(),
            Self::HalfFloat => "FLOAT16".into(),
            Self::FixedBinary(length) => format!("BINARY({length})"),
            Self::Duration(unit) => format!("DURATION({})", digits_of(unit)),
            Self::TimeMillis => "TIME(3)".into(),
        }
    }

    fn query_type(self) -> DataType {
        match self {
            Self::Uuid | Self::Bson | Self::FixedBinary(_) => DataType::Binary,
            Self::Json | Self::Enum => DataType::Utf8,
            Self::HalfFloat => DataType::Float32,
            Self::Duration(_) => DataType::Int64,
            Self::TimeMillis => DataType::Time64(TimeUnit::Microsecond),
        }
    }

    /// The type of the arrays that are encoded.
    pub(crate) fn array_type(self) -> DataType {
        match self {
            Self::Uuid => DataType::FixedSizeBinary(UUID_BYTES),
            Self::FixedBinary(length) => DataType::FixedSizeBinary(length),
            Self::HalfFloat => DataType::Float16,
            Self::Duration(unit) => DataType::Duration(unit),
            Self::TimeMillis => DataType::Time32(TimeUnit::Millisecond),
            other => other.query_type(),
        }
    }

    /// Adds to a column of [`Self::array_type`] what Arrow's type does not say.
    pub(crate) fn annotate(self, column: &TypePtr) -> Result<TypePtr> {
        let (logical, length) = match self {
            Self::Uuid => (LogicalType::Uuid, UUID_BYTES),
            Self::Json => (LogicalType::Json, -1),
            Self::Bson => (LogicalType::Bson, -1),
            Self::Enum => (LogicalType::Enum, -1),
            Self::HalfFloat | Self::FixedBinary(_) | Self::Duration(_) | Self::TimeMillis => {
                return Ok(column.clone());
            }
        };
        let builder = Type::primitive_type_builder(column.name(), column.get_physical_type());
        let builder = builder.with_repetition(column.get_basic_info().repetition()).with_length(length);
        let id = Some(column.get_basic_info()).filter(|info| info.has_id()).map(BasicTypeInfo::id);
        builder.with_id(id).with_logical_type(Some(logical)).build().map(Arc::new)
    }
}
