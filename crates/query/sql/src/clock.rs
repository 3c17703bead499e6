//! Tracks whether DuckDB would call a time local or an instant, which decides the direction of its `AT TIME ZONE`.
//!
//! No type says that. In Spark, and so here, `TIMESTAMP '…'` and the result of `date_trunc` are always instants.

use arrow::datatypes::DataType;

use crate::typed::TypedExpr;

/// What is computed from several times has the greatest of their clocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clock {
    Local,
    /// It comes from a column that is [declared](crate::declared) as TIMESTAMP. So it is an instant, even where it is stored
    /// without a zone. DuckDB's TIMESTAMP is local, so `AT TIME ZONE` takes the time that the table has, which is in UTC.
    Declared,
    Unknown,
    Instant,
}

impl Clock {
    pub fn of_type(data_type: &DataType) -> Option<Self> {
        match data_type {
            DataType::Timestamp(_, Some(_)) => Some(Self::Instant),
            DataType::Timestamp(_, None) | DataType::Date32 => Some(Self::Local),
            _ => None,
        }
    }

    /// It is `None` unless the value is a time, or a nested value that was made from one.
    pub fn of(value: &TypedExpr) -> Option<Self> {
        match (Self::of_type(&value.nominal), Self::of_type(&value.storage)) {
            (Some(Self::Local), _) => Some(Self::Local),
            (Some(_), Some(Self::Local)) => value.clock.or(Some(Self::Unknown)),
            (_, by_type) => value.clock.or(by_type),
        }
    }

    /// The clock of what is computed from these operands. A text is read as a local time.
    pub fn of_all<'a>(operands: impl IntoIterator<Item = &'a TypedExpr>) -> Self {
        let of_parts = |it: &TypedExpr| {
            tidewater_nested::leaves(&it.storage).into_iter().filter_map(Self::of_type).max()
        };
        operands
            .into_iter()
            .filter_map(|it| Self::of(it).or_else(|| of_parts(it)))
            .max()
            .unwrap_or(Self::Local)
    }

    /// The clock of an instant to which these operands are converted.
    pub fn of_conversion(operands: &[TypedExpr]) -> Self {
        if Self::of_all(operands) == Self::Declared { Self::Declared } else { Self::Instant }
    }

    /// Records this as the clock of a result that has times.
    pub fn given_to(self, result: TypedExpr) -> TypedExpr {
        let has_times =
            tidewater_nested::leaves(&result.storage).iter().any(|it| matches!(it, DataType::Timestamp(..)));
        TypedExpr { clock: has_times.then_some(self), ..result }
    }
}
