//! Turns doubles into the vectors of an exact sum (a superaccumulator).
//!
//! A value can be written in the vectors in more than one way, and all ways add up to the same sum.
//!
//! 1. **Scaled.** Money and measurements are usually the doubles nearest to short decimals. Ten thousand
//!    times such a value is a small integer plus a small residual, and one fused multiply-add gives the
//!    residual exactly. The two take less than half the bits of the value's own mantissa and exponent.
//! 2. **Split.** In a batch with any other value, one vector pass for each limb rounds its part off.
//! 3. **An outlier.** Only the limbs from about 10^-33 to 10^38 have vectors. A value beyond them, or one that is
//!    not finite, goes to a vector of [`outliers`](super::outliers), and leaves the rest of its batch as it would be without it.

use std::ops::Range;

use tidewater_sys::vectorized;

use crate::ColumnVector;

/// A limb has fewer bits than a word, so that 2^15 values can be added before it first carries.
pub const RADIX: usize = 48;
/// The exponent of the smallest double, which is the unit of limb zero.
pub const UNIT: i64 = -1074;
/// The limbs that values are split among. They have the first vectors.
pub const LIMBS: Range<usize> = 19..25;
/// The next limb takes only carries. Then come the sums of the scaled integers and of their residuals, each in two
/// limbs of 64 bits.
pub const SCALED: usize = LIMBS.end - LIMBS.start + 1;
pub const RESIDUAL: usize = SCALED + 2;
pub const OUTLIERS: usize = RESIDUAL + 2;
pub const VECTORS: usize = OUTLIERS + 1;

/// A smaller value could have bits below the first limb.
const MIN_SPLIT: f64 = power_of_two(exponent_of(LIMBS.start) + 52);
const MAX_SPLIT: f64 = power_of_two(exponent_of(LIMBS.end));

/// This covers four decimal places. With fewer places both vectors hold multiples of 10, which the row codec
/// removes.
const SCALE: f64 = 10_000.0;
/// The scale is this times 2^4.
pub const SCALE_ODD_FACTOR: u32 = 625;
/// A residual counts in units of 2^-62.
pub const RESIDUAL_BITS: u32 = 62;
/// A residual's unit divided by 2^4 is the unit of this limb.
pub const SCALED_LIMB: usize = 21;
const _: () = assert!(exponent_of(SCALED_LIMB) == -(RESIDUAL_BITS as i64) - 4);
pub const SCALED_LIMB_UNIT: f64 = power_of_two(exponent_of(SCALED_LIMB));
/// A smaller value could have bits below the residual's unit.
const MIN_SCALED: f64 = power_of_two(-14);
const MAX_SCALED: f64 = power_of_two(30);
/// A residual below this is less than 2^50 units, so a double holds it exactly.
const MAX_RESIDUAL: f64 = power_of_two(-12);

/// The exponent of a limb's unit.
const fn exponent_of(limb: usize) -> i64 {
    UNIT + (limb * RADIX) as i64
}

pub const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// Adding 1.5 * 2^52 units rounds a value of under 2^51 units to a whole number of them. That number is
/// then in the low bits of the sum.
#[derive(Clone, Copy)]
struct Rounder(f64);

const INTEGER: Rounder = Rounder::with_unit(0);
const FRACTION: Rounder = Rounder::with_unit(-(RESIDUAL_BITS as i64));

impl Rounder {
    const fn with_unit(exponent: i64) -> Self {
        Self(1.5 * power_of_two(exponent + 52))
    }

    #[inline(always)]
    fn units_in(self, sum: f64) -> i64 {
        sum.to_bits().wrapping_sub(self.0.to_bits()) as i64
    }
}

/// Encodes these values in the cheapest form that holds all of them.
pub fn encode(values: &[f64]) -> Vec<ColumnVector> {
    let mut vectors = vec![ColumnVector::ZERO; VECTORS];
    if write_scaled(values, &mut vectors) {
        return vectors;
    }
    let mut values = values.to_vec();
    vectors[OUTLIERS] = take_outliers(&mut values);
    if vectors[OUTLIERS].is_zero() || !write_scaled(&values, &mut vectors) {
        write_split(limbs_spanned(&values), values, &mut vectors);
    }
    vectors
}

/// Encodes values in the one form that does not depend on the other values of the batch.
pub fn canonical(values: &[f64]) -> Vec<ColumnVector> {
    let mut vectors = vec![ColumnVector::ZERO; VECTORS];
    let mut values = values.to_vec();
    vectors[OUTLIERS] = take_outliers(&mut values);
    write_split(LIMBS, values, &mut vectors);
    vectors
}

/// Encodes values in limbs and as outliers.
pub fn split(mut values: Vec<f64>) -> Vec<ColumnVector> {
    let mut vectors = vec![ColumnVector::ZERO; VECTORS];
    vectors[OUTLIERS] = take_outliers(&mut values);
    write_split(limbs_spanned(&values), values, &mut vectors);
    vectors
}

/// The inverse of [`split`] for sums of one value, or `None` if they have neither limbs nor outliers.
///
/// The limbs are added from the highest on. Each partial sum is then the value rounded to that limb's unit, so it is exact.
pub fn unscaled_value(sums: &[ColumnVector], rows: usize) -> Option<Vec<f64>> {
    let mut values = None;
    for (limb, vector) in LIMBS.zip(sums).rev().filter(|(_, vector)| !vector.is_zero()) {
        let (words, unit) = (vector.words(rows), power_of_two(exponent_of(limb)));
        let words = &words[..];
        vectorized!(&mut values.get_or_insert_with(|| vec![0.0; rows])[..], |values| {
            values.iter_mut().zip(words).for_each(|(value, &word)| *value += word as f64 * unit)
        });
    }
    sums[OUTLIERS].for_each_string(|row, state| {
        values.get_or_insert_with(|| vec![0.0; rows])[row] = state.try_into().map_or(0.0, f64::from_le_bytes);
    });
    values
}

/// Subtracts from each residual the one that its scaled integer predicts, or adds that again. The difference is zero for an amount
/// such as 12.34.
pub fn with_predictions(
    integers: &ColumnVector,
    residuals: &ColumnVector,
    rows: usize,
    apply: impl Fn(i64, i64) -> i64,
) -> ColumnVector {
    if integers.is_zero() {
        return residuals.clone();
    }
    let change = |(&integer, &residual)| apply(residual, predicted_residual(integer));
    unless_zero(integers.words(rows).iter().zip(&residuals.words(rows)[..]).map(change).collect())
}

/// The values that have these scaled integers, and these differences from the predicted residuals.
///
/// The correction is under 2^-25 and the value over 2^-14, so the correction's own rounding is far below the value's last place.
pub fn scaled_values(integers: &ColumnVector, differences: &ColumnVector, rows: usize) -> Vec<f64> {
    const CORRECTION_UNIT: f64 = power_of_two(-(RESIDUAL_BITS as i64)) / SCALE;
    let (integers, differences) = (integers.words(rows), differences.words(rows));
    let (integers, differences) = (&integers[..], &differences[..]);
    let mut values = vec![0.0; rows];
    vectorized!(&mut values[..], |values| {
        for (value, (&integer, &difference)) in values.iter_mut().zip(integers.iter().zip(differences)) {
            *value = integer as f64 / SCALE + difference as f64 * CORRECTION_UNIT;
        }
    });
    values
}

/// Replaces each outlier with zero, and returns their vector.
fn take_outliers(values: &mut [f64]) -> ColumnVector {
    let has_limbs = |value: f64| (value.abs() < MAX_SPLIT) & ((value.abs() >= MIN_SPLIT) | (value == 0.0));
    if values.iter().fold(true, |all, &value| all & has_limbs(value)) {
        return ColumnVector::ZERO;
    }
    let take = |value: &mut f64| (!has_limbs(*value)).then(|| outlier_state(std::mem::take(value)));
    let states: Vec<_> = values.iter_mut().map(take).collect();
    ColumnVector::strings(states.iter().map(|state| state.as_slice().as_flattened()))
}

fn write_split(limbs: Range<usize>, mut rest: Vec<f64>, vectors: &mut [ColumnVector]) {
    for limb in limbs.rev() {
        let rounder = Rounder::with_unit(exponent_of(limb));
        let round_off = |rest: &mut f64| {
            let sum = *rest + rounder.0;
            *rest -= sum - rounder.0;
            rounder.units_in(sum)
        };
        vectors[limb - LIMBS.start] = unless_zero(rest.iter_mut().map(round_off).collect());
    }
    debug_assert!(rest.iter().all(|&rest| rest == 0.0), "the lowest limb takes all that is left");
}

/// From the lowest to the highest limb in which any value has a bit. None is an outlier.
fn limbs_spanned(values: &[f64]) -> Range<usize> {
    // Magnitudes are ordered as their bits are. Taking one from each puts zero last instead of first.
    let magnitudes = || values.iter().map(|value| value.to_bits() as i64 & i64::MAX);
    let least = magnitudes().fold(i64::MAX, |least, bits| least.min((bits - 1) & i64::MAX)).saturating_add(1);
    let most = magnitudes().fold(0, i64::max);
    let lowest_bit = |bits: i64| ((bits >> 52) as usize).saturating_sub(1);
    (lowest_bit(least.min(most)) / RADIX).max(LIMBS.start)..(lowest_bit(most) + 52) / RADIX + 1
}

/// Writes the integer nearest to each value times [`SCALE`] and the exact residual, and returns true, if all of
/// those are small.
fn write_scaled(values: &[f64], vectors: &mut [ColumnVector]) -> bool {
    let rounded = |value: f64| value.mul_add(SCALE, INTEGER.0);
    let mut exceptions = 0u64;
    let residual_of = |&value: &f64| {
        let residual = value.mul_add(SCALE, INTEGER.0 - rounded(value));
        let is_in_range = (value.abs() < MAX_SCALED) & ((value.abs() >= MIN_SCALED) | (value == 0.0));
        exceptions |= u64::from(!(is_in_range & (residual.abs() < MAX_RESIDUAL)));
        FRACTION.units_in(residual + FRACTION.0)
    };
    let residuals = values.iter().map(residual_of).collect();
    if exceptions == 0 {
        vectors[SCALED] = unless_zero(values.iter().map(|&value| INTEGER.units_in(rounded(value))).collect());
        vectors[RESIDUAL] = unless_zero(residuals);
    }
    exceptions == 0
}

/// The residual of the double that is nearest to this scaled integer. It is zero for zero. For a large integer it means
/// nothing, but is still the same on every machine, because no step can give a NaN.
#[inline(always)]
fn predicted_residual(integer: i64) -> i64 {
    const HALF_RANGE: i64 = 1 << 44;
    let integer = (integer.wrapping_add(HALF_RANGE) & (2 * HALF_RANGE - 1)) - HALF_RANGE;
    // Unlike a cast, this conversion vectorizes.
    let integer = f64::from_bits(INTEGER.0.to_bits().wrapping_add_signed(integer)) - INTEGER.0;
    FRACTION.units_in((integer / SCALE).mul_add(SCALE, -integer) + FRACTION.0)
}

pub fn unless_zero(words: Vec<i64>) -> ColumnVector {
    // Whole chunks are tested, because a loop that can stop at any word is not vectorized.
    let is_zero = words.chunks(64).all(|chunk| chunk.iter().fold(0, |bits, word| bits | word) == 0);
    if is_zero { ColumnVector::ZERO } else { ColumnVector::Words(words.into()) }
}

/// The state of a sum of one outlier. Equal values have equal states.
pub fn outlier_state(value: f64) -> [u8; 8] {
    if value.is_nan() { f64::NAN } else { value }.to_le_bytes()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{ColumnVector, RESIDUAL, SCALED, encode, with_predictions};

    proptest! {
        #[test]
        fn an_amount_needs_no_residual(amounts in prop::collection::vec(-1i64 << 40..1 << 40, 1..20)) {
            let values = Vec::from_iter(amounts.iter().map(|&amount| amount as f64 / 10_000.0));
            let sums = encode(&values);
            prop_assert!(with_predictions(&sums[SCALED], &sums[RESIDUAL], values.len(), i64::wrapping_sub).is_zero());
        }

        #[test]
        fn any_residual_is_restored(integer: i64, shift in 0..64, residual: i64) {
            let integers = ColumnVector::Constant(integer >> shift);
            let written = with_predictions(&integers, &ColumnVector::Constant(residual), 1, i64::wrapping_sub);
            let restored = with_predictions(&integers, &written, 1, i64::wrapping_add);
            prop_assert_eq!(restored.words(1)[0], residual);
        }
    }
}
