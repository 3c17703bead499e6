//! The types that a table's column has although its storage type does not say so.
//!
//! The metadata of its field records such a type, in a cluster table's schema and in the Parquet files that Tidewater writes. A
//! scan gives it to the column's value, and a result takes it from the value, so that a table means what its query did.

use std::fmt;

use arrow::datatypes::{DataType, Field};
use datafusion_sql::sqlparser::ast;
use serde::{Deserialize, Serialize};
use tidewater_parquet::DECLARED_TYPE_KEY;

use crate::clock::Clock;
use crate::typed::TypedExpr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclaredType {
    /// In UTC, Spark's two timestamp types are stored as one.
    Instant,
    WithoutZone,
    Char(usize),
    Varchar(usize),
    /// These two are the nominal types of sums, which are stored with 38 digits.
    BigInt,
    Decimal(u8),
}

impl fmt::Display for DeclaredType {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Instant => write!(out, "TIMESTAMP"),
            Self::WithoutZone => write!(out, "TIMESTAMP_NTZ"),
            Self::Char(length) => write!(out, "CHAR({length})"),
            Self::Varchar(length) => write!(out, "VARCHAR({length})"),
            Self::BigInt => write!(out, "BIGINT"),
            Self::Decimal(precision) => write!(out, "DECIMAL({precision})"),
        }
    }
}

impl DeclaredType {
    pub fn of(field: &Field) -> Option<Self> {
        let name = field.metadata().get(DECLARED_TYPE_KEY)?;
        let number = name.strip_suffix(')').and_then(|it| it.split_once('(')?.1.parse().ok()).unwrap_or(0);
        let with_number = [Self::Char(number), Self::Varchar(number), Self::Decimal(number as u8)];
        let mut all = [Self::Instant, Self::WithoutZone, Self::BigInt].into_iter().chain(with_number);
        all.find(|it| it.to_string() == *name && it.fits(field.data_type()))
    }

    /// What CREATE TABLE or ADD COLUMN declares.
    pub(crate) fn of_column(column: &ast::ColumnDef) -> datafusion_common::Result<Option<Self>> {
        match part_with_length(&column.data_type) {
            None => Ok(Self::named(&column.data_type)),
            Some(part) => datafusion_common::not_impl_err!(
                "{part} inside the column {}, since only a whole column's length is enforced: write STRING",
                column.name
            ),
        }
    }

    fn named(name: &ast::DataType) -> Option<Self> {
        use ast::CharacterLength::IntegerLength;
        use ast::DataType::*;
        Some(match *name {
            Timestamp(_, ast::TimezoneInfo::WithoutTimeZone) | TimestampNtz(_) => Self::WithoutZone,
            Timestamp(_, ast::TimezoneInfo::None) | Datetime(_) => Self::Instant,
            Char(Some(IntegerLength { length, .. })) => Self::Char(length as usize),
            Varchar(Some(IntegerLength { length, .. }))
            | Nvarchar(Some(IntegerLength { length, .. }))
            | CharVarying(Some(IntegerLength { length, .. }))
            | CharacterVarying(Some(IntegerLength { length, .. }))
            | String(Some(length)) => Self::Varchar(length as usize),
            _ => return None,
        })
    }

    /// What a result's column must record of its value. Only the binder knows of a `CHAR`.
    pub(crate) fn of_value(value: &TypedExpr) -> Option<Self> {
        match (&value.storage, &value.nominal) {
            (DataType::Decimal128(..), nominal) if nominal.is_integer() => Some(Self::BigInt),
            (DataType::Decimal128(stored, _), DataType::Decimal128(nominal, _)) if nominal < stored => {
                Some(Self::Decimal(*nominal))
            }
            _ => (Clock::of(value) == Some(Clock::Declared)).then_some(Self::Instant),
        }
    }

    fn fits(self, storage: &DataType) -> bool {
        match (self, storage) {
            (Self::Instant | Self::WithoutZone, DataType::Timestamp(_, None))
            | (Self::Char(_) | Self::Varchar(_), DataType::Utf8)
            | (Self::BigInt, DataType::Decimal128(_, 0)) => true,
            (Self::Decimal(own), &DataType::Decimal128(stored, scale)) => {
                (scale.max(1) as u8..stored).contains(&own)
            }
            _ => false,
        }
    }

    pub fn record_in(self, field: &mut Field) {
        if self.fits(field.data_type()) {
            field.metadata_mut().insert(DECLARED_TYPE_KEY, self.to_string());
        }
    }

    /// The type that a column stands for, if it has instants and no zone. They are then in UTC.
    pub fn instant_of(field: &Field) -> Option<DataType> {
        match (Self::of(field)?, field.data_type()) {
            (Self::Instant, DataType::Timestamp(unit, _)) => Some(crate::time_zone::utc(*unit)),
            _ => None,
        }
    }
}

/// The first `CHAR(n)` or `VARCHAR(n)` within a nested type.
fn part_with_length(name: &ast::DataType) -> Option<&ast::DataType> {
    use ast::ArrayElemTypeDef::{AngleBracket, SquareBracket};
    let parts: Vec<&ast::DataType> = match name {
        ast::DataType::Array(AngleBracket(element) | SquareBracket(element, _)) => vec![element],
        ast::DataType::Map(key, value, _) => vec![key, value],
        ast::DataType::Struct(fields, _) => fields.iter().map(|field| &field.field_type).collect(),
        _ => Vec::new(),
    };
    parts.into_iter().find_map(|part| match DeclaredType::named(part) {
        Some(DeclaredType::Char(_) | DeclaredType::Varchar(_)) => Some(part),
        _ => part_with_length(part),
    })
}

/// The value of a table's column, whose instants are in the session's zone.
pub(crate) fn scanned_value(column: usize, field: &Field) -> datafusion_common::Result<TypedExpr> {
    let stored = TypedExpr::column(column, field.data_type());
    let declared = DeclaredType::of(field);
    let mut typed = match (declared, field.data_type()) {
        (Some(DeclaredType::Instant), DataType::Timestamp(unit, _)) => match crate::time_zone::utc(*unit) {
            in_utc if crate::time_zone::is_utc() => stored.with_nominal(in_utc),
            in_utc => stored.cast(&in_utc)?,
        },
        (Some(DeclaredType::BigInt), _) => stored.with_nominal(DataType::Int64),
        (Some(DeclaredType::Decimal(precision)), DataType::Decimal128(_, scale)) => {
            stored.with_nominal(DataType::Decimal128(precision, *scale))
        }
        _ => stored,
    };
    if let Some(in_session) = crate::time_zone::in_session(&typed.storage) {
        typed = typed.cast(&in_session)?;
    }
    typed.clock = match declared {
        Some(DeclaredType::Instant) => Some(Clock::Declared),
        _ => Clock::of_type(field.data_type()),
    };
    Ok(typed)
}

/// Records that a column is a `CHAR` of this length.
pub fn declare_char(field: &mut Field, length: usize) {
    DeclaredType::Char(length).record_in(field);
}

pub fn char_length(field: &Field) -> Option<usize> {
    if let Some(DeclaredType::Char(length)) = DeclaredType::of(field) { Some(length) } else { None }
}

/// Gives a column the declared type of another, if that has one.
pub fn declare_like(field: &mut Field, other: &Field) {
    DeclaredType::of(other).inspect(|declared| declared.record_in(field));
}
