//! The range of some words, and the frame of reference that stores them in few bits.

use serde::{Deserialize, Serialize};
use tidewater_sys::vectorized;

use crate::inverse;

/// The lowest `width` bits.
#[inline(always)]
pub fn mask(width: usize) -> u64 {
    !u64::MAX.unbounded_shl(width as u32)
}

pub fn width_of(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

/// The words `base + number * step`, for the numbers of up to `width` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameOfReference {
    pub base: i64,
    pub step: u64,
    pub width: u8,
}

impl FrameOfReference {
    /// The frame that holds every word.
    pub const FULL: Self = Self { base: 0, step: 1, width: 64 };

    /// Returns values and a base such that `value - base` is the number of each word. A word outside the frame
    /// gets a number that is too wide.
    #[inline(never)]
    pub fn numbers<'a>(self, words: &'a [u64], quotients: &'a mut Vec<u64>) -> (&'a [u64], u64) {
        let base = self.base as u64;
        if self.step == 1 {
            return (words, base);
        }
        // Multiplying by the inverse and rotating divides a multiple of `step` exactly, and turns anything else
        // into a number that is too wide, or into one that multiplies back all the same.
        let twos = self.step.trailing_zeros();
        let inverse = inverse(self.step >> twos);
        quotients.resize(words.len(), 0);
        vectorized!(&mut quotients[..], |quotients| {
            let pairs = quotients.iter_mut().zip(words.iter().map(|word| word.wrapping_sub(base)));
            if inverse == 1 {
                for (quotient, offset) in pairs {
                    *quotient = offset.rotate_right(twos);
                }
            } else {
                for (quotient, offset) in pairs {
                    *quotient = offset.wrapping_mul(inverse).rotate_right(twos);
                }
            }
        });
        (&quotients[..], 0)
    }

    pub fn numbers_of(self, words: &[i64]) -> Vec<u64> {
        let words: Vec<_> = words.iter().map(|&word| word as u64).collect();
        let mut quotients = Vec::new();
        let (values, base) = self.numbers(&words, &mut quotients);
        values.iter().map(|value| value.wrapping_sub(base)).collect()
    }

    /// The base that a decoder adds while unpacking. If the step is not one, [`FrameOfReference::scale`] adds it
    /// later.
    pub fn early_base(self) -> u64 {
        if self.step == 1 { self.base as u64 } else { 0 }
    }

    /// Turns numbers to which [`FrameOfReference::early_base`] has been added into words.
    #[inline(never)]
    pub fn scale(self, numbers: &mut [u64]) {
        let Self { base, step, width } = self;
        let add = |product: u64| product.wrapping_add(base as u64);
        // AVX2 multiplies only 32 bits at a time.
        match u32::try_from(step) {
            Ok(1) => {}
            _ if step.is_power_of_two() => {
                numbers.iter_mut().for_each(|it| *it = add(*it << step.trailing_zeros()))
            }
            Ok(step) if width <= 32 => {
                numbers.iter_mut().for_each(|it| *it = add(u64::from(*it as u32) * u64::from(step)))
            }
            _ => numbers.iter_mut().for_each(|it| *it = add(it.wrapping_mul(step))),
        }
    }

    pub fn is_valid(self) -> bool {
        self.step > 0 && self.width > 0 && u32::from(self.width) + self.step.trailing_zeros() <= 64
    }
}

/// The range of some words.
#[derive(Clone, Copy, Debug)]
pub struct ValueRange {
    pub min: i64,
    pub max: i64,
    /// The greatest common divisor of the differences. Timestamps in microseconds are often whole milliseconds or
    /// seconds.
    pub step: u64,
}

fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

impl ValueRange {
    pub fn of(words: &[i64]) -> Self {
        let (min, max) =
            words.iter().fold((i64::MAX, i64::MIN), |(min, max), &word| (word.min(min), word.max(max)));
        let mut step = 0;
        for word in words {
            step = gcd(word.abs_diff(min), step);
            if step == 1 {
                break;
            }
        }
        Self { min, max, step }
    }

    pub fn join(self, other: Self) -> Self {
        let step = gcd(gcd(self.step, other.step), self.min.abs_diff(other.min));
        Self { min: self.min.min(other.min), max: self.max.max(other.max), step }
    }

    /// Returns a frame with `slack` spare bits, or `None` if the words are all equal.
    pub fn frame(self, slack: u8, is_rising: bool) -> Option<FrameOfReference> {
        let steps = self.max.abs_diff(self.min).checked_div(self.step).filter(|&steps| steps > 0)?;
        let width = width_of(steps) + slack;
        if u32::from(width) + self.step.trailing_zeros() >= 64 {
            return Some(FrameOfReference::FULL);
        }
        let spare = mask(width.into()) - steps;
        let below = match self.min as u64 / self.step {
            to_zero if self.min >= 0 && to_zero <= spare => to_zero,
            _ if is_rising => spare / 8,
            _ => spare / 2,
        };
        Some(FrameOfReference {
            base: self.min.wrapping_sub(below.wrapping_mul(self.step) as i64),
            step: self.step,
            width,
        })
    }
}
