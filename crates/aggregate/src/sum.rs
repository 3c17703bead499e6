//! Exact sums, as lanes of signed *limbs*.
//!
//! A sum is `limb[0] + limb[1] * 2^radix + limb[2] * 2^(2 * radix) + ...`. Limbs are added lane by
//! lane, and one that wraps carries into the next. Nothing is ever rounded or lost on the way, so the
//! order in which partials meet cannot change the result.
//!
//! Every finite double is a whole multiple of 2^-1074, so a floating-point sum is just a long
//! integer, of which real data touches two or three limbs. It is rounded once, at the end.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, i256};
use num_bigint::{BigInt, BigUint, Sign};
use tidewater_model::Failure;

use crate::Lane;
use crate::key::{fill_nulls, valid_where};
use crate::ordinal::{self, WORD_DIGITS};

/// Short of a word, so that a limb takes 2^15 values before it first carries.
const FLOAT_RADIX: usize = 48;
/// The 2,098 bits that doubles span, and 64 more to grow into.
const FLOAT_LIMBS: usize = 45;
/// The exponent of the smallest double.
const FLOAT_UNIT: i64 = -1074;
/// After a float's limbs come the counts of the values that are not numbers.
const NAN: usize = FLOAT_LIMBS;
const PLUS_INFINITY: usize = FLOAT_LIMBS + 1;
const MINUS_INFINITY: usize = FLOAT_LIMBS + 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sum {
    /// Of values that fit a word.
    Short {
        scale: i8,
    },
    /// Of unsigned 64-bit integers and wide decimals.
    Long {
        scale: i8,
    },
    Float,
}

impl Sum {
    pub fn of(data_type: &DataType) -> Self {
        match *data_type {
            DataType::Float32 | DataType::Float64 => Self::Float,
            DataType::UInt64 => Self::Long { scale: 0 },
            DataType::Decimal128(digits, scale) if digits > WORD_DIGITS => Self::Long { scale },
            DataType::Decimal128(_, scale) => Self::Short { scale },
            _ => Self::Short { scale: 0 },
        }
    }

    pub fn lanes(self) -> usize {
        match self {
            Self::Short { .. } => 2,
            Self::Long { .. } => 3,
            Self::Float => MINUS_INFINITY + 1,
        }
    }

    /// What a limb adds to the next when it wraps upwards.
    pub fn carry(self) -> i64 {
        if self == Self::Float { 1 << (64 - FLOAT_RADIX) } else { 1 }
    }

    /// At most how many lanes other than zero [`Sum::encode`] makes of these values.
    pub fn lanes_for(self, array: &dyn Array) -> usize {
        let touched = |value: f64| match (value.to_bits() >> 52) as usize & 0x7ff {
            _ if value == 0.0 => 0,
            exponent => 0b111u64 << (exponent.saturating_sub(1) / FLOAT_RADIX),
        };
        match array.data_type() {
            DataType::Float64 => {
                let values = ordinal::native::<f64>(array);
                values.iter().fold(0, |limbs, &value| limbs | touched(value)).count_ones() as usize
            }
            // The 277 bits that they span.
            DataType::Float32 => 8,
            _ => self.lanes(),
        }
    }

    /// Appends each row's value as a sum of its own.
    pub fn encode(self, field: &Field, array: &dyn Array, lanes: &mut Vec<Lane>) -> Result<(), Failure> {
        let nulls = ordinal::nulls(array);
        match (self, array.data_type()) {
            (Self::Short { .. }, _) => {
                lanes.extend([fill_nulls(ordinal::words(field, array)?, nulls.as_ref(), 0), Lane::ZERO]);
            }
            (Self::Long { .. }, DataType::UInt64) => lanes.extend(long_limbs(&widen::<u64, _>(array, nulls))),
            (Self::Long { .. }, _) if nulls.is_none() => lanes.extend(long_limbs(&ordinal::native(array))),
            (Self::Long { .. }, _) => lanes.extend(long_limbs(&widen::<i128, _>(array, nulls))),
            (Self::Float, DataType::Float32) => lanes.extend(float_limbs(&widen::<f32, _>(array, nulls))),
            (Self::Float, _) => lanes.extend(float_limbs(&widen::<f64, _>(array, nulls))),
        }
        Ok(())
    }

    /// The sums. `counts` says how many values went into each: with none, it is NULL.
    pub fn total(self, name: &str, lanes: &[Lane], counts: &[i64]) -> Result<ArrayRef, Failure> {
        let (limbs, nulls) =
            (Limbs::new(self, lanes, counts.len()), valid_where(counts.len(), |row| counts[row] > 0));
        let (Self::Short { scale } | Self::Long { scale }) = self else {
            let totals = (0..counts.len()).map(|row| limbs.float(row, 1)).collect();
            return Ok(Arc::new(Float64Array::new(totals, nulls)));
        };
        let limit = 10u128.pow(DECIMAL128_MAX_PRECISION.into());
        let total = |row| limbs.integer(row).to_i128().filter(|total| total.unsigned_abs() < limit);
        let totals: Option<Vec<i128>> = match &limbs.limbs[..] {
            [(0, words)] => Some(words.iter().map(|&word| word.into()).collect()),
            _ => (0..counts.len()).map(total).collect(),
        };
        let totals =
            totals.ok_or_else(|| Failure::data(format!("{name} overflows: it needs more than 38 digits")))?;
        Ok(ordinal::primitive(&DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale), totals, nulls))
    }

    /// Each exact sum over its count, rounded once.
    pub fn mean(self, lanes: &[Lane], counts: &[i64]) -> ArrayRef {
        let limbs = Limbs::new(self, lanes, counts.len());
        let mean = |(row, &count): (usize, &i64)| match self {
            _ if count == 0 => 0.0,
            Self::Float => limbs.float(row, count),
            Self::Short { scale } | Self::Long { scale } => limbs.decimal_mean(row, count, scale),
        };
        let means = counts.iter().enumerate().map(mean).collect();
        Arc::new(Float64Array::new(means, valid_where(counts.len(), |row| counts[row] > 0)))
    }
}

/// The array's values in a wider type, with zero for NULL.
fn widen<T: arrow::datatypes::ArrowNativeType, W: From<T> + Default>(
    array: &dyn Array,
    nulls: Option<NullBuffer>,
) -> Vec<W> {
    let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
    let values = ordinal::native::<T>(array);
    values
        .iter()
        .enumerate()
        .map(|(row, &value)| if is_null(row) { W::default() } else { value.into() })
        .collect()
}

fn unless_zero(words: Vec<i64>) -> Lane {
    if words.iter().all(|&word| word == 0) { Lane::ZERO } else { Lane::Words(words.into()) }
}

/// The limbs are signed, so a small value of either sign has only its first.
fn long_limbs(values: &[i128]) -> [Lane; 3] {
    if values.iter().fold(true, |all, &value| all & (value == i128::from(value as i64))) {
        return [values.iter().map(|&value| value as i64).collect(), Lane::ZERO, Lane::ZERO];
    }
    let above = |value: i128| (value >> 64) + i128::from((value as i64) < 0);
    let limb =
        |limb: &dyn Fn(i128) -> i128| unless_zero(values.iter().map(|&value| limb(value) as i64).collect());
    [limb(&|value| value), limb(&above), limb(&|value| above(above(value)))]
}

fn float_limbs(values: &[f64]) -> impl Iterator<Item = Lane> + use<> {
    let mut lanes = vec![Vec::new(); Sum::Float.lanes()];
    let mut set = |lane: usize, row: usize, word: i64| {
        if lanes[lane].is_empty() {
            if word == 0 {
                return;
            }
            lanes[lane] = vec![0; values.len()];
        }
        lanes[lane][row] = word;
    };
    for (row, &value) in values.iter().enumerate() {
        let (exponent, fraction) =
            ((value.to_bits() >> 52) as usize & 0x7ff, value.to_bits() & ((1 << 52) - 1));
        if !value.is_finite() {
            let kind = if value > 0.0 { PLUS_INFINITY } else { MINUS_INFINITY };
            set(if value.is_nan() { NAN } else { kind }, row, 1);
            continue;
        }
        let (mantissa, position) =
            if exponent == 0 { (fraction, 0) } else { (fraction | 1 << 52, exponent - 1) };
        let shifted = u128::from(mantissa) << (position % FLOAT_RADIX);
        let sign = if value.is_sign_negative() { -1 } else { 1 };
        for step in 0..3 {
            let limb = (shifted >> (step * FLOAT_RADIX)) as i64 & ((1 << FLOAT_RADIX) - 1);
            set(position / FLOAT_RADIX + step, row, sign * limb);
        }
    }
    lanes.into_iter().map(|words| if words.is_empty() { Lane::ZERO } else { Lane::Words(words.into()) })
}

/// The lanes of a finished sum that are not zero, with their positions.
struct Limbs {
    radix: usize,
    limbs: Vec<(usize, ScalarBuffer<i64>)>,
    not_numbers: Vec<(usize, ScalarBuffer<i64>)>,
}

impl Limbs {
    fn new(sum: Sum, lanes: &[Lane], rows: usize) -> Self {
        let used = lanes.iter().enumerate().filter(|(_, lane)| !lane.is_zero());
        let (limbs, not_numbers) =
            used.map(|(at, lane)| (at, lane.words(rows))).partition(|(at, _)| *at < FLOAT_LIMBS);
        Self { radix: if sum == Sum::Float { FLOAT_RADIX } else { 64 }, limbs, not_numbers }
    }

    fn integer(&self, row: usize) -> i256 {
        let terms = self.limbs.iter().map(|(at, words)| i256::from(words[row]) << (at * 64) as u8);
        terms.fold(i256::ZERO, i256::wrapping_add)
    }

    /// The sum in units of limb `lowest`, if that fits 128 bits.
    fn small(&self, row: usize, lowest: usize) -> Option<i128> {
        self.limbs.iter().filter(|(_, words)| words[row] != 0).try_fold(0i128, |sum, (at, words)| {
            let shift = (at - lowest) * self.radix;
            let fits = shift + 65 - words[row].unsigned_abs().leading_zeros() as usize <= 127;
            fits.then(|| sum.checked_add(i128::from(words[row]) << shift))?
        })
    }

    fn big(&self, row: usize, lowest: usize) -> BigInt {
        self.limbs.iter().map(|(at, words)| BigInt::from(words[row]) << ((at - lowest) * self.radix)).sum()
    }

    fn float(&self, row: usize, divisor: i64) -> f64 {
        let seen = |kind| self.not_numbers.iter().any(|(at, counts)| *at == kind && counts[row] > 0);
        match (seen(NAN), seen(PLUS_INFINITY), seen(MINUS_INFINITY)) {
            (true, ..) | (_, true, true) => return f64::NAN,
            (_, true, _) => return f64::INFINITY,
            (_, _, true) => return f64::NEG_INFINITY,
            _ => {}
        }
        let lowest = self.limbs.first().map_or(0, |(at, _)| *at);
        let exponent = (lowest * FLOAT_RADIX) as i64 + FLOAT_UNIT;
        match self.small(row, lowest) {
            Some(sum) if divisor == 1 => round(sum < 0, sum.unsigned_abs(), exponent),
            _ => divide(self.big(row, lowest), BigUint::from(divisor as u64), exponent),
        }
    }

    fn decimal_mean(&self, row: usize, count: i64, scale: i8) -> f64 {
        const EXACT: u128 = 1 << f64::MANTISSA_DIGITS;
        let divisor =
            u32::try_from(scale).ok().and_then(|scale| 10u128.checked_pow(scale)?.checked_mul(count as u128));
        if let (Some(sum), Some(divisor @ ..EXACT)) = (self.small(row, 0), divisor)
            && sum.unsigned_abs() < EXACT
        {
            return sum as i64 as f64 / divisor as i64 as f64;
        }
        let (sum, count) = (self.big(row, 0), BigUint::from(count as u64));
        let power = BigUint::from(10u8).pow(scale.unsigned_abs().into());
        if scale < 0 { divide(sum * BigInt::from(power), count, 0) } else { divide(sum, count * power, 0) }
    }
}

/// The double nearest to `dividend / divisor * 2^exponent`.
fn divide(dividend: BigInt, divisor: BigUint, exponent: i64) -> f64 {
    let (sign, dividend) = dividend.into_parts();
    // A quotient of about 100 bits has many to spare, and its last stands for any remainder.
    let shift = 100 + divisor.bits() as i64 - dividend.bits() as i64;
    let (dividend, divisor) = (dividend << shift.max(0), divisor << (-shift).max(0));
    let quotient = &dividend / &divisor;
    let inexact = &quotient * divisor != dividend;
    let quotient = u128::try_from(quotient).expect("about 100 bits");
    round(sign == Sign::Minus, quotient | u128::from(inexact), exponent - shift)
}

/// The double nearest to `magnitude * 2^exponent`, with ties going to the even one.
fn round(negative: bool, magnitude: u128, exponent: i64) -> f64 {
    if magnitude == 0 {
        return 0.0;
    }
    let top = exponent + i64::from(magnitude.ilog2());
    let last = (top - 52).max(FLOAT_UNIT);
    let mantissa = match last - exponent {
        dropped @ ..=0 => magnitude << -dropped,
        dropped @ 1..128 => {
            let (kept, rest, half) =
                (magnitude >> dropped, magnitude & ((1 << dropped) - 1), 1 << (dropped - 1));
            kept + u128::from(rest > half || (rest == half && kept & 1 == 1))
        }
        _ => 0,
    };
    // The mantissa's leading bit, or its carry from rounding, lands in the exponent's field.
    let bits = (((last - FLOAT_UNIT) as u128) << 52) + mantissa;
    let value = f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64);
    if negative { -value } else { value }
}
