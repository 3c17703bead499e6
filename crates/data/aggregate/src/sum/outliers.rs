//! The exact sum of the doubles that have no vectors of their own: NaN, the infinities, and the very large and small.
//!
//! It is an opaque state, so it costs nothing in the groups that have none. A few values are simply listed, with
//! zeros after them up to a power of two. More become one long integer that spans every double.

use num_bigint::BigInt;

use super::float::{RADIX, UNIT, outlier_state};
use crate::merge::Opaque;

pub static SUM: Opaque = Opaque { merge, max_bytes: LONG_FORM_BYTES, is_idempotent: false };

/// The 2,098 bits that doubles span, and 64 more to grow into.
const LIMBS: usize = 45;
/// The long form is the limbs, and then the sum of the values that are not finite, as a double.
const LONG_FORM_BYTES: usize = (LIMBS + 1) * size_of::<Word>();
const MAX_LISTED: usize = 32;

type Word = [u8; 8];
const UNUSED: Word = [0; 8];
const NAN: Word = f64::NAN.to_le_bytes();

/// The sum in units of the smallest double, unless it is not finite.
pub fn total(state: &[u8]) -> Result<BigInt, f64> {
    let mut sum = [UNUSED; LIMBS + 1];
    add_state(&mut sum, state);
    let not_finite = f64::from_le_bytes(sum[LIMBS]);
    if not_finite != 0.0 {
        return Err(f64::from_le_bytes(outlier_state(not_finite)));
    }
    let limbs = sum[..LIMBS].iter().enumerate().filter(|(_, limb)| **limb != UNUSED);
    Ok(limbs.map(|(at, &limb)| BigInt::from(i64::from_le_bytes(limb)) << (at * RADIX)).sum())
}

fn listed(state: &[u8]) -> &[Word] {
    let slots = state.as_chunks().0;
    &slots[..slots.partition_point(|&slot| slot != UNUSED)]
}

fn merge(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    // Some tools write NaN for every missing value, so it must not make a state grow.
    if *held == NAN || *other == NAN {
        return replacement.extend_from_slice(&NAN);
    }
    if held.len() == LONG_FORM_BYTES {
        return add_state(held.as_chunks_mut().0, other);
    }
    if other.len() == LONG_FORM_BYTES || listed(held).len() + listed(other).len() > MAX_LISTED {
        replacement.resize(LONG_FORM_BYTES, 0);
        add_state(replacement.as_chunks_mut().0, held);
        return add_state(replacement.as_chunks_mut().0, other);
    }
    let used = size_of_val(listed(held));
    let more = listed(other).as_flattened();
    match held.get_mut(used..used + more.len()) {
        Some(unused) => unused.copy_from_slice(more),
        None => {
            replacement.extend_from_slice(&held[..used]);
            replacement.extend_from_slice(more);
            replacement.resize(replacement.len().next_power_of_two(), 0);
        }
    }
}

/// Adds a state of either form to one of the long form.
fn add_state(sum: &mut [Word], state: &[u8]) {
    if state.len() != LONG_FORM_BYTES {
        return listed(state).iter().for_each(|&value| add_value(sum, f64::from_le_bytes(value)));
    }
    let words = state.as_chunks().0;
    (0..LIMBS).for_each(|at| add_to_limb(sum, at, i64::from_le_bytes(words[at])));
    add_value(sum, f64::from_le_bytes(words[LIMBS]));
}

fn add_value(sum: &mut [Word], value: f64) {
    if !value.is_finite() {
        sum[LIMBS] = (f64::from_le_bytes(sum[LIMBS]) + value).to_le_bytes();
        return;
    }
    const _: () = assert!(UNIT == -1074, "a mantissa's position counts from the smallest double");
    let exponent = (value.to_bits() >> 52) as usize & 0x7ff;
    let mantissa = value.to_bits() & ((1 << 52) - 1) | u64::from(exponent > 0) << 52;
    let position = exponent.saturating_sub(1);
    let shifted = u128::from(mantissa) << (position % RADIX);
    let sign = if value.is_sign_negative() { -1 } else { 1 };
    for step in 0..3 {
        let limb = (shifted >> (step * RADIX)) as i64 & ((1 << RADIX) - 1);
        add_to_limb(sum, position / RADIX + step, sign * limb);
    }
}

fn add_to_limb(sum: &mut [Word], at: usize, addend: i64) {
    let (limb, wrapped) = i64::from_le_bytes(sum[at]).overflowing_add(addend);
    sum[at] = limb.to_le_bytes();
    if wrapped {
        add_to_limb(sum, at + 1, addend.signum() << (64 - RADIX));
    }
}
