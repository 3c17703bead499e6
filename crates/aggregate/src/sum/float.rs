//! Turns doubles into the lanes of an exact sum (a superaccumulator).
//!
//! A value can be written in the lanes in more than one way, and all ways add up to the same sum. A batch
//! takes the first of these that applies to all of its values:
//!
//! 1. **Scaled.** Money and measurements are usually the doubles nearest to short decimals. Ten thousand
//!    times such a value is a small integer plus a small residual, and one fused multiply-add gives the
//!    residual exactly. The two take less than half the bits of the value's own mantissa and exponent.
//! 2. **Split.** If the values span few limbs, one vector pass for each limb rounds its part off.
//! 3. **Canonical.** Each value's mantissa is shifted into its three limbs, a row at a time.

use std::ops::RangeInclusive;

use super::unless_zero;
use crate::Lane;

/// Short of a word, so that a limb takes 2^15 values before it first carries.
pub const RADIX: usize = 48;
/// The 2,098 bits that doubles span, and 64 more to grow into.
pub const LIMBS: usize = 45;
/// The exponent of the smallest double.
pub const UNIT: i64 = -1074;
/// After the limbs come the counts of the values that are not numbers.
pub const NAN: usize = LIMBS;
pub const PLUS_INFINITY: usize = LIMBS + 1;
pub const MINUS_INFINITY: usize = LIMBS + 2;
/// Last come the sums of the scaled integers and of their residuals, each in two limbs of 64 bits.
pub const SCALED: usize = LIMBS + 3;
pub const RESIDUAL: usize = SCALED + 2;
pub const LANES: usize = RESIDUAL + 2;

/// It covers four decimal places. With fewer, both lanes hold multiples of 10, which a run packs away.
const SCALE: f64 = 10_000.0;
/// The scale is this times 2^4.
pub const SCALE_ODD_FACTOR: u32 = 625;
/// A residual counts in units of 2^-62.
pub const RESIDUAL_BITS: u32 = 62;
/// A residual's unit divided by 2^4 is the unit of this limb.
pub const SCALED_LIMB: usize = 21;
const _: () = assert!(UNIT + (SCALED_LIMB * RADIX) as i64 == -(RESIDUAL_BITS as i64) - 4);
pub const SCALED_LIMB_UNIT: f64 = power_of_two(UNIT + (SCALED_LIMB * RADIX) as i64);
/// A smaller value could have bits below the residual's unit.
const MIN_SCALED: f64 = power_of_two(-14);
const MAX_SCALED: f64 = power_of_two(30);
/// A residual below this is less than 2^50 units, so a double holds it exactly.
const MAX_RESIDUAL: f64 = power_of_two(-12);

/// With more limbs than this, the passes cost more than the canonical form.
const MAX_SPLIT_LIMBS: usize = 6;
/// The [`Rounder`] of a higher limb would be infinite.
const HIGHEST_SPLIT_LIMB: usize = 42;

const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// Adding 1.5 * 2^52 units rounds a value of under 2^51 units to a whole number of them. That number is
/// then in the low bits of the sum.
#[derive(Clone, Copy)]
struct Rounder(f64);

impl Rounder {
    const fn with_unit(exponent: i64) -> Self {
        Self(1.5 * power_of_two(exponent + 52))
    }

    #[inline(always)]
    fn units_in(self, sum: f64) -> i64 {
        sum.to_bits().wrapping_sub(self.0.to_bits()) as i64
    }
}

/// The lanes of these values, in the cheapest form that they all have.
pub fn encode(values: &[f64]) -> Vec<Lane> {
    let mut lanes = vec![Lane::ZERO; LANES];
    if let Some([integers, residuals]) = scaled(values) {
        lanes[SCALED] = unless_zero(integers);
        lanes[RESIDUAL] = unless_zero(residuals);
        return lanes;
    }
    let limbs = limbs_spanned(values);
    if limbs.clone().count() > MAX_SPLIT_LIMBS || *limbs.end() > HIGHEST_SPLIT_LIMB {
        return canonical(values);
    }
    let mut rest = values.to_vec();
    for limb in limbs.rev() {
        let rounder = Rounder::with_unit(UNIT + (limb * RADIX) as i64);
        let round_off = |rest: &mut f64| {
            let sum = *rest + rounder.0;
            *rest -= sum - rounder.0;
            rounder.units_in(sum)
        };
        lanes[limb] = unless_zero(rest.iter_mut().map(round_off).collect());
    }
    debug_assert!(rest.iter().all(|&rest| rest == 0.0), "the lowest limb takes all that is left");
    lanes
}

/// From the lowest to the highest limb in which any value has a bit. Infinities and NaNs count as the largest.
pub fn limbs_spanned(values: &[f64]) -> RangeInclusive<usize> {
    // Magnitudes are ordered as their bits are. Taking one from each puts zero last instead of first.
    let magnitudes = || values.iter().map(|value| value.to_bits() as i64 & i64::MAX);
    let least = magnitudes().fold(i64::MAX, |least, bits| least.min((bits - 1) & i64::MAX)).saturating_add(1);
    let most = magnitudes().fold(0, i64::max);
    let lowest_bit = |bits: i64| ((bits >> 52) as usize).saturating_sub(1);
    lowest_bit(least.min(most)) / RADIX..=(lowest_bit(most) + 52) / RADIX
}

/// For each value, the integer nearest to it times [`SCALE`] and the exact residual, if all of those are small.
fn scaled(values: &[f64]) -> Option<[Vec<i64>; 2]> {
    const INTEGER: Rounder = Rounder::with_unit(0);
    const FRACTION: Rounder = Rounder::with_unit(-(RESIDUAL_BITS as i64));
    let rounded = |value: f64| value.mul_add(SCALE, INTEGER.0);
    let mut misfits = 0u64;
    let residual_of = |&value: &f64| {
        let residual = value.mul_add(SCALE, INTEGER.0 - rounded(value));
        let is_in_range = (value.abs() < MAX_SCALED) & ((value.abs() >= MIN_SCALED) | (value == 0.0));
        misfits |= u64::from(!(is_in_range & (residual.abs() < MAX_RESIDUAL)));
        FRACTION.units_in(residual + FRACTION.0)
    };
    let residuals = values.iter().map(residual_of).collect();
    (misfits == 0)
        .then(|| [values.iter().map(|&value| INTEGER.units_in(rounded(value))).collect(), residuals])
}

/// The one form in which a value's lanes do not depend on the other values of its batch.
pub fn canonical(values: &[f64]) -> Vec<Lane> {
    let mut lanes = vec![Vec::new(); LANES];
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
        let exponent = (value.to_bits() >> 52) as usize & 0x7ff;
        let fraction = value.to_bits() & ((1 << 52) - 1);
        if !value.is_finite() {
            let kind = if value > 0.0 { PLUS_INFINITY } else { MINUS_INFINITY };
            set(if value.is_nan() { NAN } else { kind }, row, 1);
            continue;
        }
        let (mantissa, position) =
            if exponent == 0 { (fraction, 0) } else { (fraction | 1 << 52, exponent - 1) };
        let shifted = u128::from(mantissa) << (position % RADIX);
        let sign = if value.is_sign_negative() { -1 } else { 1 };
        for step in 0..3 {
            let limb = (shifted >> (step * RADIX)) as i64 & ((1 << RADIX) - 1);
            set(position / RADIX + step, row, sign * limb);
        }
    }
    lanes.into_iter().map(unless_zero).collect()
}
