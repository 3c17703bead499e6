//! Conversions from Parquet's physical values to Arrow's.
//!
//! None of them rounds, truncates or wraps: a value that its column's type cannot hold is an error.

use std::ops::RangeInclusive;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{
    DataType, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType, i256,
};
use tidewater_fileio::{Result, ScanError, corrupt};

const NANOSECONDS_PER_MICROSECOND: i64 = 1000;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
const JULIAN_DAY_OF_UNIX_EPOCH: i64 = 2_440_588;

/// Appends each of the plain values of `N` bytes, by a conversion that cannot fail.
#[inline]
pub(super) fn each<const N: usize, T>(
    plain: &[u8],
    out: &mut Vec<T>,
    convert: impl Fn([u8; N]) -> T,
) -> Result<()> {
    out.extend(plain.as_chunks().0.iter().map(|&bytes| convert(bytes)));
    Ok(())
}

/// As [`each`], but stops at the first value that cannot be converted.
#[inline]
fn try_each<const N: usize, T>(
    plain: &[u8],
    out: &mut Vec<T>,
    convert: impl Fn([u8; N]) -> Result<T>,
) -> Result<()> {
    plain.as_chunks().0.iter().try_for_each(|&bytes| convert(bytes).map(|value| out.push(value)))
}

/// Appends 8-bit or 16-bit integers, which Parquet stores in 32 bits.
#[inline]
pub(super) fn narrowed<T>(
    plain: &[u8],
    out: &mut Vec<T>,
    valid: RangeInclusive<i32>,
    narrow: impl Fn(i32) -> T,
) -> Result<()> {
    let stored = plain.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes));
    // Stopping at the first bad value would keep the loop scalar.
    if stored.filter(|value| !valid.contains(value)).count() > 0 {
        return Err(out_of_range());
    }
    each(plain, out, |bytes| narrow(i32::from_le_bytes(bytes)))
}

/// A two's complement number of at most 16 bytes.
#[inline]
pub(super) fn big_endian(bytes: &[u8]) -> i128 {
    debug_assert!(bytes.len() <= size_of::<i128>());
    let sign = bytes.first().map_or(0, |&first| i128::from(first as i8 >> 7));
    bytes.iter().fold(sign, |number, &byte| number << 8 | i128::from(byte))
}

/// A decimal's unscaled value. Any bytes before the last 16 must only extend its sign.
#[inline]
pub(super) fn decimal_from_bytes(bytes: &[u8]) -> Result<i128> {
    let (extension, significant) = bytes.split_at(bytes.len().saturating_sub(size_of::<i128>()));
    let number = big_endian(significant);
    let sign = if number < 0 { u8::MAX } else { 0 };
    if extension.iter().all(|&byte| byte == sign) { Ok(number) } else { Err(out_of_range()) }
}

/// As [`decimal_from_bytes`], for a decimal of over 38 digits.
pub(super) fn wide_decimal_from_bytes(bytes: &[u8]) -> Result<i256> {
    let mut extended = [bytes.first().map_or(0, |&first| (first as i8 >> 7) as u8); size_of::<i256>()];
    let start = extended.len().checked_sub(bytes.len()).ok_or_else(out_of_range)?;
    extended[start..].copy_from_slice(bytes);
    Ok(i256::from_be_bytes(extended))
}

/// Refuses decimals with more digits than their type declares. The engine and the result writer choose
/// the width of a decimal by its precision, and would cut such a value short.
pub(super) fn check_precision(array: &ArrayRef) -> Result<()> {
    fn fits<T: DecimalType<Native: Ord>>(array: &ArrayRef, precision: u8) -> bool {
        // The slots of NULLs hold zero. Finding the extremes vectorizes, and a test of each value would not.
        let values = array.as_primitive::<T>().values().iter();
        let zero = T::Native::default();
        let extremes = values.fold([zero; 2], |[min, max], &value| [min.min(value), max.max(value)]);
        extremes.into_iter().all(|value| T::is_valid_decimal_precision(value, precision))
    }
    let (precision, all_fit) = match *array.data_type() {
        DataType::Decimal32(precision, _) => (precision, fits::<Decimal32Type>(array, precision)),
        DataType::Decimal64(precision, _) => (precision, fits::<Decimal64Type>(array, precision)),
        DataType::Decimal128(precision, _) => (precision, fits::<Decimal128Type>(array, precision)),
        DataType::Decimal256(precision, _) => (precision, fits::<Decimal256Type>(array, precision)),
        _ => return Ok(()),
    };
    if all_fit {
        Ok(())
    } else {
        Err(corrupt(format!("a decimal has more than the declared {precision} digits")))
    }
}

/// Appends each of the plain INT96 timestamps, as [`int96_microseconds`] converts it.
pub(super) fn int96_timestamps(plain: &[u8], out: &mut Vec<i64>) -> Result<()> {
    /// Times with fewer bits than these, up to the year 87,000, need no check for overflow.
    const NANOSECOND_BITS: u32 = 47;
    const DAY_BITS: u32 = 25;
    let start = out.len();
    let mut unusual = 0;
    out.extend(plain.as_chunks().0.iter().map(|&[nanoseconds @ .., a, b, c, d]: &[u8; 12]| {
        let nanoseconds = u64::from_le_bytes(nanoseconds);
        let day = u32::from_le_bytes([a, b, c, d]);
        let per_microsecond = NANOSECONDS_PER_MICROSECOND as u64;
        unusual |=
            (nanoseconds % per_microsecond) | (nanoseconds >> NANOSECOND_BITS) | u64::from(day >> DAY_BITS);
        let midnight = (i64::from(day) - JULIAN_DAY_OF_UNIX_EPOCH).wrapping_mul(MICROSECONDS_PER_DAY);
        midnight.wrapping_add((nanoseconds / per_microsecond) as i64)
    }));
    if unusual == 0 {
        return Ok(());
    }
    out.truncate(start);
    try_each(plain, out, int96_microseconds)
}

/// Like [`int96_timestamps`], but drops any nanoseconds.
pub(super) fn truncated_int96_timestamps(plain: &[u8], out: &mut Vec<i64>) -> Result<()> {
    try_each(plain, out, |mut bytes: [u8; 12]| {
        let [nanoseconds @ .., _, _, _, _] = &mut bytes;
        let exact = i64::from_le_bytes(*nanoseconds);
        *nanoseconds = (exact - exact % NANOSECONDS_PER_MICROSECOND).to_le_bytes();
        int96_microseconds(bytes)
    })
}

/// Converts an INT96 timestamp, which is nanoseconds into the day and then the Julian day, to
/// microseconds since 1970. Only microseconds reach the years 1 and 9999 that Spark writes, and the type
/// is chosen before any value is seen, so a value with finer digits is refused.
#[inline]
fn int96_microseconds([nanoseconds @ .., a, b, c, d]: [u8; 12]) -> Result<i64> {
    const UNIX_EPOCH: i64 = JULIAN_DAY_OF_UNIX_EPOCH * MICROSECONDS_PER_DAY;
    let nanoseconds = i64::from_le_bytes(nanoseconds);
    if nanoseconds % NANOSECONDS_PER_MICROSECOND != 0 {
        return Err(finer_than_microseconds());
    }
    let day = i128::from(i32::from_le_bytes([a, b, c, d]));
    let julian =
        day * i128::from(MICROSECONDS_PER_DAY) + i128::from(nanoseconds / NANOSECONDS_PER_MICROSECOND);
    match i64::try_from(julian) {
        // Spark adds the epoch in 64 bits, which wraps after the year 287,000. Wrapping back undoes that.
        Ok(julian) => Ok(julian.wrapping_sub(UNIX_EPOCH)),
        Err(_) => i64::try_from(julian - i128::from(UNIX_EPOCH)).map_err(|_| out_of_range()),
    }
}

#[cold]
fn finer_than_microseconds() -> ScanError {
    ScanError::InvalidData(
        "an INT96 timestamp has nanoseconds, which would be lost because INT96 is read in microseconds: \
         write the column as a 64-bit TIMESTAMP(NANOS), or round it to microseconds"
            .into(),
    )
}

#[cold]
fn out_of_range() -> ScanError {
    corrupt("a value is outside the range of its column's type")
}
