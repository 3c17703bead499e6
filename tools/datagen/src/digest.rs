//! A fingerprint of a rollup's rows that does not depend on their order.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use arrow::array::{Array, AsArray, Decimal128Array, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use arrow::error::ArrowError;
use xxhash_rust::xxh3::xxh3_128;

/// The number of rows and the sum of their 128-bit hashes. The digests of a result's parts add up to the digest of
/// the whole, and a duplicated row changes both numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultDigest {
    pub rows: u64,
    pub hash: u128,
}

/// The rollup's columns other than `depot`, in the order in which [`ResultDigest::of_row`] takes them.
const NUMBERS: [&str; 9] = [
    "route_id",
    "customer_id",
    "level",
    "scans",
    "weight_g",
    "charge",
    "first_scan",
    "last_scan",
    "shipments",
];

impl ResultDigest {
    /// Money is in cents, and times are in microseconds.
    pub(crate) fn of_row(depot: Option<&str>, numbers: [Option<i128>; 9]) -> Self {
        let mut cells = [[0; 17]; 10];
        let depot = depot.map(|name| xxh3_128(name.as_bytes()) as i128);
        for (cell, value) in cells.iter_mut().zip(numbers.into_iter().chain([depot])) {
            cell[0] = value.is_some().into();
            cell[1..].copy_from_slice(&value.unwrap_or(0).to_le_bytes());
        }
        Self { rows: 1, hash: xxh3_128(cells.as_flattened()) }
    }

    /// The digest of some rows of the rollup's result. Columns are found by name, and may have any exact type.
    pub fn of_batch(batch: &RecordBatch) -> Result<Self, ArrowError> {
        let column = |name: &str| Ok::<_, ArrowError>(batch.column(batch.schema().index_of(name)?));
        let depots = cast(column("depot")?, &DataType::Utf8)?;
        let numbers = NUMBERS.iter().map(|name| whole_numbers(name, column(name)?));
        let numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        let row = |(row, depot)| {
            let number = |index: usize| numbers[index].is_valid(row).then(|| numbers[index].value(row));
            Self::of_row(depot, std::array::from_fn(number))
        };
        Ok(depots.as_string::<i32>().iter().enumerate().map(row).sum())
    }
}

fn whole_numbers(name: &str, column: &dyn Array) -> Result<Decimal128Array, ArrowError> {
    let exact = DataType::Decimal128(38, if name == "charge" { 2 } else { 0 });
    let numbers = match column.data_type() {
        kind if kind.is_floating() => return Err(ArrowError::CastError(format!("{name} is not exact"))),
        DataType::Timestamp(..) => {
            let multiply = cast(column, &DataType::Timestamp(TimeUnit::Microsecond, None))?;
            cast(&cast(&multiply, &DataType::Int64)?, &exact)?
        }
        _ => cast(column, &exact)?,
    };
    Ok(numbers.as_primitive().clone())
}

fn cast(column: &dyn Array, to: &DataType) -> Result<arrow::array::ArrayRef, ArrowError> {
    cast_with_options(column, to, &CastOptions { safe: false, ..CastOptions::default() })
}

impl Add for ResultDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, hash: self.hash.wrapping_add(other.hash) }
    }
}

impl Sum for ResultDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Add::add)
    }
}

impl fmt::Display for ResultDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows, digest {:032x}", self.rows, self.hash)
    }
}
