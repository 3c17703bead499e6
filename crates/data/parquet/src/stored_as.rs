//! The Parquet types that a query sees as plainer ones, such as a UUID as BINARY.
//!
//! A field's metadata remembers the original type, so that a column which is only passed on is written as it was read.
//! A query drops the metadata inside a nested type, so such a column has an entry for each leaf, under that leaf's path.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::errors::Result;
use parquet::schema::types::{BasicTypeInfo, Type, TypePtr};

use crate::digits_of;
use crate::parts::child_paths;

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
    /// The type of a column without values, which a result has as INT.
    Null,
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
        if let Some(own) =
            [Self::TimeMillis, Self::Null].into_iter().find(|it| *field.data_type() == it.array_type())
        {
            return Some(own);
        }
        let name = field.metadata().get(KEY)?;
        let length = name.strip_prefix("BINARY(").and_then(|rest| rest.strip_suffix(')')?.parse().ok());
        let named =
            [Self::Uuid, Self::Json, Self::Bson, Self::Enum, Self::HalfFloat, Self::TimeMillis, Self::Null];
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

    /// Like [`Self::of`], for each leaf of a column in order. A path starts after the column's name, as `.element.id` does.
    pub fn of_leaves(column: &Field) -> Vec<(String, Option<Self>)> {
        let mut found = Vec::new();
        map_leaf_fields(&Self::with_marked_leaves(column), "", &mut |path, leaf| {
            found.push((path.into(), Self::of(&leaf)));
            leaf
        });
        found
    }

    /// Like [`Self::mark`], with what `of_path` gives for each of the paths of [`Self::of_leaves`], in order.
    pub fn mark_leaves(column: &Field, mut of_path: impl FnMut(&str) -> Option<Self>) -> Field {
        let mut marked = column.clone();
        for key in column.metadata().keys().filter(|key| key.starts_with(KEY)) {
            marked.metadata_mut().remove(key);
        }
        map_leaf_fields(column, "", &mut |path, leaf| {
            if let Some(stored_as) = of_path(path) {
                marked.metadata_mut().insert(format!("{KEY}{path}"), stored_as.name());
            }
            leaf
        });
        marked
    }

    /// Copies what [`Self::mark_leaves`] has recorded to the leaves themselves.
    pub(crate) fn with_marked_leaves(column: &Field) -> Field {
        map_leaf_fields(column, "", &mut |path, mut leaf| {
            if let Some(name) = column.metadata().get(&format!("{KEY}{path}")) {
                leaf.metadata_mut().insert(KEY, name);
            }
            leaf
        })
    }

    /// A column's type, with the null type wherever it is stored so. Such a part fits any type of a destination.
    pub fn with_null_types(column: &Field) -> DataType {
        let restore = &mut |_: &str, leaf: Field| match Self::of(&leaf) {
            Some(Self::Null) => Self::mark(leaf, None).with_data_type(DataType::Null),
            _ => Self::mark(leaf, None),
        };
        map_leaf_fields(&Self::with_marked_leaves(column), "", restore).data_type().clone()
    }

    /// Returns two units that differ, if these columns have durations in the same place. A cast would not convert them.
    pub fn conflicting_units(one: &Field, other: &Field) -> Option<(TimeUnit, TimeUnit)> {
        Self::of_leaves(one).into_iter().zip(Self::of_leaves(other)).find_map(|pair| match pair {
            ((_, Some(Self::Duration(one))), (_, Some(Self::Duration(other)))) if one != other => {
                Some((one, other))
            }
            _ => None,
        })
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
            Self::Null => "NULL".into(),
        }
    }

    fn query_type(self) -> DataType {
        match self {
            Self::Uuid | Self::Bson | Self::FixedBinary(_) => DataType::Binary,
            Self::Json | Self::Enum => DataType::Utf8,
            Self::HalfFloat => DataType::Float32,
            Self::Duration(_) => DataType::Int64,
            Self::TimeMillis => DataType::Time64(TimeUnit::Microsecond),
            Self::Null => DataType::Int32,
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
            Self::Null => DataType::Null,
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
            Self::HalfFloat | Self::FixedBinary(_) | Self::Duration(_) | Self::TimeMillis | Self::Null => {
                return Ok(column.clone());
            }
        };
        let builder = Type::primitive_type_builder(column.name(), column.get_physical_type());
        let builder = builder.with_repetition(column.get_basic_info().repetition()).with_length(length);
        let id = Some(column.get_basic_info()).filter(|info| info.has_id()).map(BasicTypeInfo::id);
        builder.with_id(id).with_logical_type(Some(logical)).build().map(Arc::new)
    }
}

/// Keeps the names and the metadata of the fields around the leaves.
fn map_leaf_fields(field: &Field, path: &str, leaf: &mut dyn FnMut(&str, Field) -> Field) -> Field {
    let children = child_paths(path, field.data_type());
    let mut children = Vec::from_iter(children.map(|(path, child)| map_leaf_fields(child, &path, leaf)));
    field.clone().with_data_type(match field.data_type() {
        DataType::List(_) => DataType::List(children.remove(0).into()),
        DataType::Map(entries, is_sorted) => {
            let entries = entries.as_ref().clone().with_data_type(DataType::Struct(children.into()));
            DataType::Map(entries.into(), *is_sorted)
        }
        DataType::Struct(_) => DataType::Struct(children.into()),
        _ => return leaf(path, field.clone()),
    })
}
