//! Exact sums, stored as multi-word integers with one vector for each signed *limb*.
//!
//! A sum is `limb[0] + limb[1] * 2^radix + limb[2] * 2^(2 * radix) + ...`. Limbs are added independently, and one
//! that overflows carries into the next. Nothing is rounded or lost on the way, so the order in which partials are
//! merged cannot change the result.
//!
//! Every finite double is a whole multiple of 2^-1074, so a floating-point sum is also a long integer (a Kulisch
//! accumulator), of which real data touches two or three limbs. It is rounded once, at the end. [`float`] converts
//! doubles to limbs.

pub mod float;
mod outliers;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, i256};
use num_bigint::{BigInt, BigUint, Sign};
use tidewater_types::Failure;

pub use self::float::UNIT as FLOAT_UNIT_EXPONENT;
pub use self::float::unless_zero;
use crate::ColumnVector;
use crate::key::{fill_nulls, valid_where};
use crate::merge::MergeOp;
use crate::ordinal::{self, WORD_DIGITS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sum {
    /// A sum of values that fit in a word.
    Short {
        scale: i8,
    },
    /// A sum of unsigned 64-bit integers or of wide decimals.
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

    pub fn vectors(self) -> usize {
        match self {
            Self::Short { .. } => 2,
            Self::Long { .. } => 3,
            Self::Float => float::VECTORS,
        }
    }

    /// Returns the merge operation of each vector, with the carry that it passes to the next.
    pub fn ops(self) -> Vec<MergeOp> {
        let op = |vector| match (self, vector) {
            (Self::Float, ..float::SCALED) => MergeOp::Add { carry: 1 << (64 - float::RADIX) },
            (Self::Float, float::OUTLIERS) => MergeOp::Opaque(&outliers::SUM),
            _ => MergeOp::Add { carry: 1 },
        };
        (0..self.vectors()).map(op).collect()
    }

    /// Appends each row's value as a sum of its own.
    pub fn encode(
        self,
        field: &Field,
        array: &dyn Array,
        vectors: &mut Vec<ColumnVector>,
    ) -> Result<(), Failure> {
        let nulls = ordinal::nulls(array);
        match (self, array.data_type()) {
            (Self::Short { .. }, _) => {
                vectors.extend([
                    fill_nulls(ordinal::words(field, array)?, nulls.as_ref(), 0),
                    ColumnVector::ZERO,
                ]);
            }
            (Self::Long { .. }, DataType::UInt64) => {
                vectors.extend(long_limbs(&widen::<u64, _>(array, nulls)))
            }
            (Self::Long { .. }, _) if nulls.is_none() => vectors.extend(long_limbs(&ordinal::native(array))),
            (Self::Long { .. }, _) => vectors.extend(long_limbs(&widen::<i128, _>(array, nulls))),
            (Self::Float, _) => vectors.extend(float::encode(&doubles(array))),
        }
        Ok(())
    }

    /// As [`Sum::encode`], but equal values always get equal vectors, so that the vectors can be part of a key.
    pub fn encode_canonical(
        self,
        field: &Field,
        array: &dyn Array,
        vectors: &mut Vec<ColumnVector>,
    ) -> Result<(), Failure> {
        if self != Self::Float {
            return self.encode(field, array, vectors);
        }
        vectors.extend(float::canonical(&doubles(array)));
        Ok(())
    }

    /// Returns the final sums. `counts` has the number of values in each, and a sum of no values is NULL.
    pub fn total(self, name: &str, vectors: &[ColumnVector], counts: &[i64]) -> Result<ArrayRef, Failure> {
        let (limbs, nulls) =
            (Limbs::new(self, vectors, counts.len()), valid_where(counts.len(), |row| counts[row] > 0));
        let (Self::Short { scale } | Self::Long { scale }) = self else {
            let only_scaled =
                limbs.scaled.as_ref().filter(|_| limbs.limbs.is_empty() && limbs.outliers.is_zero());
            // The conversion rounds to nearest, and multiplying by a power of two then loses nothing.
            let total = |row| match only_scaled.and_then(|scaled| scaled.small(row)) {
                Some(units) => nearest_double(units) * float::SCALED_LIMB_UNIT,
                None => limbs.float(row, 1),
            };
            let totals = (0..counts.len()).map(total).collect();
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

    /// Divides each exact sum by its count, and rounds once.
    pub fn mean(self, vectors: &[ColumnVector], counts: &[i64]) -> ArrayRef {
        let limbs = Limbs::new(self, vectors, counts.len());
        let mean = |(row, &count): (usize, &i64)| match self {
            _ if count == 0 => 0.0,
            Self::Float => limbs.float(row, count),
            Self::Short { scale } | Self::Long { scale } => limbs.decimal_mean(row, count, scale),
        };
        let means = counts.iter().enumerate().map(mean).collect();
        Arc::new(Float64Array::new(means, valid_where(counts.len(), |row| counts[row] > 0)))
    }
}

/// The finished sums of floats in some groups.
pub struct FloatSums(Limbs);

impl FloatSums {
    pub fn new(vectors: &[ColumnVector], groups: usize) -> Self {
        Self(Limbs::new(Sum::Float, vectors, groups))
    }

    /// Returns a group's sum in units of the smallest double, or `None` if it is not finite.
    pub fn exact(&self, group: usize) -> Option<BigInt> {
        let sum = self.0.big(group, 0);
        match self.0.outliers.string(group) {
            [] => Some(sum),
            state => Some(sum + outliers::total(state).ok()?),
        }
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

/// The values of a floating-point array, with zero for NULL.
fn doubles(array: &dyn Array) -> ScalarBuffer<f64> {
    let nulls = ordinal::nulls(array);
    if *array.data_type() == DataType::Float32 {
        return widen::<f32, _>(array, nulls).into();
    }
    fill_nulls(ordinal::native(array), nulls.as_ref(), 0).words(array.len()).into_inner().into()
}

/// Splits values into three limbs. The limbs are signed, so a small value of either sign uses only the first.
fn long_limbs(values: &[i128]) -> [ColumnVector; 3] {
    let mut excess = 0;
    let low_word = |&value: &i128| {
        excess |= (value >> 64) as i64 ^ (value as i64) >> 63;
        value as i64
    };
    let low = values.iter().map(low_word).collect();
    if excess == 0 {
        return [low, ColumnVector::ZERO, ColumnVector::ZERO];
    }
    let above = |value: i128| (value >> 64) + i128::from((value as i64) < 0);
    let limb =
        |limb: &dyn Fn(i128) -> i128| unless_zero(values.iter().map(|&value| limb(value) as i64).collect());
    [limb(&|value| value), limb(&above), limb(&|value| above(above(value)))]
}

/// The vectors of a finished sum that are not zero, with their positions.
struct Limbs {
    radix: usize,
    limbs: Vec<(usize, ScalarBuffer<i64>)>,
    outliers: ColumnVector,
    scaled: Option<Scaled>,
}

/// The part of a floating-point sum that came as scaled integers and residuals, each low limb first.
struct Scaled {
    integers: [ScalarBuffer<i64>; 2],
    residuals: [ScalarBuffer<i64>; 2],
}

impl Scaled {
    /// Returns the sum in units of [`float::SCALED_LIMB`], if it is certain to fit in 128 bits.
    #[inline]
    fn small(&self, row: usize) -> Option<i128> {
        /// The inverse modulo 2^128, by Newton's method. Multiplying by it divides a multiple exactly.
        const INVERSE: i128 = {
            let factor = float::SCALE_ODD_FACTOR as i128;
            let mut guess = factor;
            while guess.wrapping_mul(factor) != 1 {
                guess = guess.wrapping_mul(2i128.wrapping_sub(factor.wrapping_mul(guess)));
            }
            guess
        };
        let integer = i128::from(self.integers[0][row]);
        let scaled = (integer << float::RESIDUAL_BITS) + i128::from(self.residuals[0][row]);
        (self.integers[1][row] == 0 && self.residuals[1][row] == 0).then_some(scaled.wrapping_mul(INVERSE))
    }

    fn big(&self, row: usize) -> BigInt {
        let join = |[low, high]: &[ScalarBuffer<i64>; 2]| (BigInt::from(high[row]) << 64) + low[row];
        ((join(&self.integers) << float::RESIDUAL_BITS) + join(&self.residuals)) / float::SCALE_ODD_FACTOR
    }
}

impl Limbs {
    fn new(sum: Sum, vectors: &[ColumnVector], rows: usize) -> Self {
        let used = |vectors: &[ColumnVector], first_limb: usize| {
            let used = (first_limb..).zip(vectors).filter(|(_, vector)| !vector.is_zero());
            used.map(|(limb, vector)| (limb, vector.words(rows))).collect()
        };
        if sum != Sum::Float {
            return Self { radix: 64, limbs: used(vectors, 0), outliers: ColumnVector::ZERO, scaled: None };
        }
        let pair = |first: usize| [first, first + 1].map(|at| vectors[at].words(rows));
        let has_scaled = !vectors[float::SCALED..float::OUTLIERS].iter().all(ColumnVector::is_zero);
        Self {
            radix: float::RADIX,
            limbs: used(&vectors[..float::SCALED], float::LIMBS.start),
            outliers: vectors[float::OUTLIERS].clone(),
            scaled: has_scaled
                .then(|| Scaled { integers: pair(float::SCALED), residuals: pair(float::RESIDUAL) }),
        }
    }

    fn integer(&self, row: usize) -> i256 {
        let terms = self.limbs.iter().map(|(at, words)| i256::from(words[row]) << (at * 64) as u8);
        terms.fold(i256::ZERO, i256::wrapping_add)
    }

    /// The sum in units of limb `lowest`, if that fits 128 bits.
    fn small(&self, row: usize, lowest: usize) -> Option<i128> {
        let scaled = match &self.scaled {
            None => 0,
            Some(scaled) if lowest == float::SCALED_LIMB => scaled.small(row)?,
            Some(scaled) => {
                let shift = (float::SCALED_LIMB - lowest) * self.radix;
                scaled.small(row)?.checked_mul((shift < 127).then(|| 1 << shift)?)?
            }
        };
        self.limbs.iter().filter(|(_, words)| words[row] != 0).try_fold(scaled, |sum, (at, words)| {
            let shift = (at - lowest) * self.radix;
            let fits = shift + 65 - words[row].unsigned_abs().leading_zeros() as usize <= 127;
            fits.then(|| sum.checked_add(i128::from(words[row]) << shift))?
        })
    }

    fn big(&self, row: usize, lowest: usize) -> BigInt {
        let limbs = self.limbs.iter().map(|(at, words)| (*at, BigInt::from(words[row])));
        let scaled = self.scaled.iter().map(|scaled| (float::SCALED_LIMB, scaled.big(row)));
        limbs.chain(scaled).map(|(at, units)| units << ((at - lowest) * self.radix)).sum()
    }

    fn float(&self, row: usize, divisor: i64) -> f64 {
        if let state @ [_, ..] = self.outliers.string(row) {
            return match outliers::total(state) {
                Ok(units) => divide(units + self.big(row, 0), BigUint::from(divisor as u64), float::UNIT),
                Err(not_finite) => not_finite,
            };
        }
        let scaled = self.scaled.as_ref().map(|_| float::SCALED_LIMB);
        let lowest = self.limbs.first().map(|(at, _)| *at).into_iter().chain(scaled).min().unwrap_or(0);
        let exponent = (lowest * float::RADIX) as i64 + float::UNIT;
        match self.small(row, lowest) {
            Some(sum) if divisor == 1 || sum == 0 => round(sum < 0, sum.unsigned_abs(), exponent),
            Some(sum) => divide_small(sum, divisor as u64, exponent),
            None => divide(self.big(row, lowest), BigUint::from(divisor as u64), exponent),
        }
    }

    fn decimal_mean(&self, row: usize, count: i64, scale: i8) -> f64 {
        small_mean(self.small(row, 0), count as u64, scale)
            .unwrap_or_else(|| mean_of_units(self.big(row, 0), count as u64, scale))
    }
}

/// The double nearest to the mean of `count` decimals that have this sum and this scale.
pub fn decimal_mean(sum: arrow::datatypes::i256, count: u64, scale: i8) -> f64 {
    small_mean(sum.to_i128(), count, scale)
        .unwrap_or_else(|| mean_of_units(BigInt::from_signed_bytes_le(&sum.to_le_bytes()), count, scale))
}

/// One division gives the mean if both of its operands are exact as doubles.
#[inline]
fn small_mean(sum: Option<i128>, count: u64, scale: i8) -> Option<f64> {
    const EXACT: u128 = 1 << f64::MANTISSA_DIGITS;
    let divisor = 10u128.checked_pow(scale.try_into().ok()?)?.checked_mul(count.into())?;
    let sum = sum.filter(|sum| sum.unsigned_abs() < EXACT && divisor < EXACT)?;
    Some(sum as i64 as f64 / divisor as i64 as f64)
}

fn mean_of_units(sum: BigInt, count: u64, scale: i8) -> f64 {
    let count = BigUint::from(count);
    let power = BigUint::from(10u8).pow(scale.unsigned_abs().into());
    if scale < 0 { divide(sum * BigInt::from(power), count, 0) } else { divide(sum, count * power, 0) }
}

/// Equivalent to `integer as f64`, which is slower because it calls a function with many branches.
#[inline]
fn nearest_double(integer: i128) -> f64 {
    let shift = integer.unsigned_abs().leading_zeros() % u128::BITS;
    let shifted = integer.unsigned_abs() << shift;
    // The last of these 63 bits is a sticky bit: it is set if any lower bit is.
    let top = (shifted >> 65) as i64 | i64::from(shifted << 63 != 0);
    (top as f64 * float::power_of_two(65 - i64::from(shift))).copysign((integer >> 64) as i64 as f64)
}

/// The double nearest to `dividend / divisor * 2^exponent`.
pub fn divide(dividend: BigInt, divisor: BigUint, exponent: i64) -> f64 {
    let (sign, dividend) = dividend.into_parts();
    // The quotient has about 100 bits, so its last can be the sticky bit for the remainder.
    let shift = 100 + divisor.bits() as i64 - dividend.bits() as i64;
    let (dividend, divisor) = (dividend << shift.max(0), divisor << (-shift).max(0));
    let quotient = &dividend / &divisor;
    let inexact = &quotient * divisor != dividend;
    let quotient = u128::try_from(quotient).expect("about 100 bits");
    round(sign == Sign::Minus, quotient | u128::from(inexact), exponent - shift)
}

/// As [`divide`], for a dividend other than zero.
pub fn divide_small(dividend: i128, divisor: u64, exponent: i64) -> f64 {
    // The quotient then has at least 64 bits, so its last can be the sticky bit for the remainder.
    let shift = dividend.unsigned_abs().leading_zeros();
    let shifted = dividend.unsigned_abs() << shift;
    let quotient = shifted / u128::from(divisor);
    let inexact = quotient * u128::from(divisor) != shifted;
    round(dividend < 0, quotient | u128::from(inexact), exponent - i64::from(shift))
}

/// The double nearest to `magnitude * 2^exponent`, with ties going to the even one.
pub fn round(negative: bool, magnitude: u128, exponent: i64) -> f64 {
    if magnitude == 0 {
        return 0.0;
    }
    let top = exponent + i64::from(magnitude.ilog2());
    let last = (top - 52).max(float::UNIT);
    let mantissa = match last - exponent {
        dropped @ ..=0 => magnitude << -dropped,
        dropped @ 1..128 => {
            let (kept, rest, half) =
                (magnitude >> dropped, magnitude & ((1 << dropped) - 1), 1 << (dropped - 1));
            kept + u128::from(rest > half || (rest == half && kept & 1 == 1))
        }
        // The magnitude is less than the last place, and rounds up to it only from over half of it.
        128 => u128::from(magnitude > 1 << 127),
        _ => 0,
    };
    // The mantissa's leading bit, or its carry from rounding, lands in the exponent's field.
    let bits = (((last - float::UNIT) as u128) << 52) + mantissa;
    let value = f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64);
    if negative { -value } else { value }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::Float64Type;
    use proptest::prelude::*;

    use super::*;

    /// Adds every row of a batch to one sum, as a table does.
    fn add_batch(sums: &mut [i64], held: &mut Vec<u8>, vectors: &[ColumnVector], rows: usize) {
        let ops = Sum::Float.ops();
        for (first, vector) in vectors[..float::OUTLIERS].iter().enumerate() {
            for &word in vector.words(rows).iter() {
                let mut owed = (first, word);
                while let (sum, true) = sums[owed.0].overflowing_add(owed.1) {
                    let MergeOp::Add { carry } = ops[owed.0] else { unreachable!("limbs are added") };
                    sums[owed.0] = sum;
                    owed = (owed.0 + 1, owed.1.signum() * carry);
                }
                sums[owed.0] += owed.1;
            }
        }
        // The batch's outliers meet each other first, so that merged states meet too.
        let mut partial = Vec::new();
        (0..rows).for_each(|row| merge(&mut partial, vectors[float::OUTLIERS].string(row)));
        merge(held, &partial);
    }

    fn merge(held: &mut Vec<u8>, other: &[u8]) {
        let mut replacement = Vec::new();
        if held.is_empty() {
            replacement = other.to_vec();
        } else if !other.is_empty() {
            (outliers::SUM.merge)(held, other, &mut replacement);
        }
        if !replacement.is_empty() {
            *held = replacement;
        }
    }

    fn add_up(batches: &[Vec<f64>], encode: fn(&[f64]) -> Vec<ColumnVector>) -> Vec<ColumnVector> {
        let mut sums = vec![0i64; float::OUTLIERS];
        let mut outliers = Vec::new();
        batches.iter().for_each(|values| add_batch(&mut sums, &mut outliers, &encode(values), values.len()));
        let outliers = if outliers.is_empty() {
            ColumnVector::ZERO
        } else {
            ColumnVector::strings([&outliers[..]].into_iter())
        };
        sums.into_iter().map(ColumnVector::Constant).chain([outliers]).collect()
    }

    fn in_smallest_units(value: &f64) -> BigInt {
        let exponent = value.to_bits() >> 52 & 0x7ff;
        let fraction = value.to_bits() & ((1 << 52) - 1);
        let magnitude = if exponent == 0 {
            BigInt::from(fraction)
        } else {
            BigInt::from(fraction | 1 << 52) << (exponent - 1)
        };
        if value.is_sign_negative() { -magnitude } else { magnitude }
    }

    /// Compares the sum and the mean of each form with those of the values, in arbitrary precision.
    fn check(batches: &[Vec<f64>]) {
        let count = batches.iter().map(Vec::len).sum::<usize>() as i64;
        let exact: BigInt = batches.iter().flatten().map(in_smallest_units).sum();
        let first = |array: ArrayRef| array.as_primitive::<Float64Type>().value(0).to_bits();
        let expected = |divisor: i64| divide(exact.clone(), (divisor as u64).into(), float::UNIT).to_bits();
        for vectors in [add_up(batches, float::encode), add_up(batches, float::canonical)] {
            let outliers = outliers::total(vectors[float::OUTLIERS].string(0)).unwrap();
            assert_eq!(Limbs::new(Sum::Float, &vectors, 1).big(0, 0) + outliers, exact);
            assert_eq!(first(Sum::Float.total("sum", &vectors, &[count]).unwrap()), expected(1));
            assert_eq!(first(Sum::Float.mean(&vectors, &[count])), expected(count));
        }
    }

    fn batch() -> impl Strategy<Value = Vec<f64>> {
        let of = |value: BoxedStrategy<f64>| prop::collection::vec(value, 1..40);
        let decimal = (any::<i64>(), 16..64, 0..6, -2i64..3).prop_map(|(digits, shift, places, error)| {
            let nearest = (digits >> shift) as f64 / 10f64.powi(places);
            f64::from_bits(nearest.to_bits().wrapping_add_signed(if nearest == 0.0 { 0 } else { error }))
        });
        let near = move |center: u64| {
            let value = move |(bits, offset): (u64, u64)| {
                f64::from_bits(bits & !(0x7ff << 52) | (center + offset).min(0x7fe) << 52)
            };
            of((any::<u64>(), 0..120u64).prop_map(value).boxed())
        };
        prop_oneof![
            of((-1_000_000..1_000_000).prop_map(|cents| f64::from(cents) / 100.0).boxed()),
            decimal.prop_map(|value| vec![value]),
            prop_oneof![Just(0), 850..1150u64, 0..0x7ffu64].prop_flat_map(near),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]
        #[test]
        fn every_form_adds_up_to_the_same_exact_sum(batches in prop::collection::vec(batch(), 1..4)) {
            check(&batches);
        }

        #[test]
        fn a_long_integer_rounds_as_a_cast_does(integer: i128, shift in 0..128u32, zeros in 0..128u32) {
            let integer = integer >> shift >> zeros << zeros;
            prop_assert_eq!(nearest_double(integer).to_bits(), (integer as f64).to_bits());
        }
    }

    #[test]
    fn scaled_integers_and_residuals_carry() {
        let batches = vec![vec![268_435_455.37; 100_000]; 50];
        let vectors = add_up(&batches, float::encode);
        assert!(!vectors[float::SCALED + 1].is_zero() && !vectors[float::RESIDUAL + 1].is_zero());
        check(&batches);
    }

    #[test]
    fn the_limbs_at_both_ends_and_those_of_outliers_carry() {
        for exponent in [-900, -111, -110, -109, 125, 126, 127, 1000] {
            let just_below = float::power_of_two(exponent).next_down();
            check(&[vec![just_below; 200_000], vec![-3.0 * just_below; 100]]);
        }
    }

    #[test]
    fn a_mean_of_the_smallest_doubles_rounds_to_even() {
        let smallest = f64::from_bits(1);
        for zeros in 0..4 {
            (1..4).for_each(|count| check(&[vec![smallest; count], vec![0.0; zeros]]));
        }
    }

    #[test]
    fn money_packs_into_two_vectors_and_a_distinct_sum_does_not_depend_on_its_batch() {
        let used = |vectors: Vec<ColumnVector>| {
            Vec::from_iter((0..float::VECTORS).filter(|&at| !vectors[at].is_zero()))
        };
        assert_eq!(used(float::encode(&[0.01, 0.0, -49.99])), [float::SCALED, float::RESIDUAL]);
        let with_outliers = float::encode(&[0.01, f64::NAN, 1e250, -49.99]);
        assert_eq!(used(with_outliers), [float::SCALED, float::RESIDUAL, float::OUTLIERS]);

        let first_row = |values: Vec<f64>| {
            let mut vectors = Vec::new();
            let rows = values.len();
            let field = Field::new("x", DataType::Float64, true);
            Sum::Float.encode_canonical(&field, &Float64Array::from(values), &mut vectors).unwrap();
            Vec::from_iter(vectors.iter().map(|vector| vector.words(rows)[0]))
        };
        assert_eq!(first_row(vec![0.1]), first_row(vec![0.1, 1.0 / 3.0]));
    }
}
