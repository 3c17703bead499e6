//! Exact sums, averages and moments of doubles, over rows that can also be removed, as those of a window's frame are.
//!
//! Subtracting a value from a rounded sum does not undo adding it. So the finite values are summed as long integers, and
//! the others are counted. The result is the one that the workers give for the same rows.

use num_bigint::{BigInt, BigUint};

use super::moments::Moment;
use crate::sum::{FLOAT_UNIT_EXPONENT, divide, divide_small, round};

const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;

#[derive(Clone, Debug)]
pub struct MovingAggregate {
    function: Function,
    rows: u64,
    sums: Vec<MovingSum>,
}

#[derive(Clone, Copy, Debug)]
enum Function {
    Sum,
    Average,
    Moment(Moment),
}

#[derive(Clone, Debug, Default)]
struct MovingSum {
    /// The sum of the latest values, in units of the smallest double times 2 to the power of `shift`. Values of similar
    /// sizes never leave it.
    recent: i128,
    shift: u32,
    /// The sum of the other finite values, in units of the smallest double.
    finite: BigInt,
    nans: i64,
    positive_infinities: i64,
    negative_infinities: i64,
}

impl MovingAggregate {
    /// Returns `None` unless the function of this name is a sum, an average or a moment.
    pub fn named(name: &str) -> Option<Self> {
        let (function, sums) = match name {
            "sum" => (Function::Sum, 1),
            "avg" => (Function::Average, 1),
            _ => {
                let moment = Moment::named(name)?;
                (Function::Moment(moment), Moment::SUMS_PER_PAIR * moment.pairs().len())
            }
        };
        Some(Self { function, rows: 0, sums: vec![MovingSum::default(); sums] })
    }

    /// Adds the arguments of a row that has no NULL among them.
    pub fn add(&mut self, arguments: &[f64]) {
        self.change(arguments, 1);
    }

    /// Removes a row that was added.
    pub fn remove(&mut self, arguments: &[f64]) {
        self.change(arguments, -1);
    }

    /// Removes all rows.
    pub fn clear(&mut self) {
        self.rows = 0;
        self.sums.fill_with(MovingSum::default);
    }

    /// Adds a row if `sign` is 1, and removes it if that is -1. A row may be removed before it is added.
    pub fn change(&mut self, arguments: &[f64], sign: i64) {
        self.rows = self.rows.wrapping_add_signed(sign);
        let Function::Moment(moment) = self.function else { return self.sums[0].change(arguments[0], sign) };
        for (&[left, right], sums) in moment.pairs().iter().zip(self.sums.chunks_mut(Moment::SUMS_PER_PAIR)) {
            let [x, y] = [arguments[left], arguments[right]];
            for (sum, term) in sums.iter_mut().zip([x, y, x * y, x.mul_add(y, -(x * y))]) {
                sum.change(term, sign);
            }
        }
    }

    pub fn result(&self) -> Option<f64> {
        match self.function {
            _ if self.rows == 0 => None,
            Function::Sum => Some(self.sums[0].divided_by(1)),
            Function::Average => Some(self.sums[0].divided_by(self.rows)),
            Function::Moment(moment) => {
                let pairs = self.sums.as_chunks().0.iter();
                moment.result(self.rows, pairs.map(|sums| sums.each_ref().map(MovingSum::exact)))
            }
        }
    }

    /// Adds the rows of another aggregate of the same function, given its [`Self::state`].
    pub fn merge(&mut self, mut state: &[u8]) {
        self.rows = self.rows.wrapping_add_signed(take_word(&mut state));
        for sum in &mut self.sums {
            sum.nans += take_word(&mut state);
            sum.positive_infinities += take_word(&mut state);
            sum.negative_infinities += take_word(&mut state);
            let zeros = take_word(&mut state);
            let length = take_word(&mut state) as usize;
            let digits = state.split_off(..length).expect("a state is whole");
            sum.finite += BigInt::from_signed_bytes_le(digits) << zeros;
        }
    }

    /// Encodes the sums. Equal sums have equal encodings, which only the same build may read.
    pub fn state(&self) -> Vec<u8> {
        let mut state = self.rows.to_le_bytes().to_vec();
        for sum in &self.sums {
            let zeros = sum.units().trailing_zeros().unwrap_or(0) as i64;
            let digits = (sum.units() >> zeros).to_signed_bytes_le();
            let words =
                [sum.nans, sum.positive_infinities, sum.negative_infinities, zeros, digits.len() as i64];
            state.extend(words.into_iter().flat_map(i64::to_le_bytes).chain(digits));
        }
        state
    }

    /// About how much memory it takes beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.sums.iter().map(|sum| size_of::<MovingSum>() + sum.finite.bits() as usize / 8).sum()
    }
}

fn take_word(state: &mut &[u8]) -> i64 {
    let (word, rest) = state.split_first_chunk().expect("a state is whole");
    *state = rest;
    i64::from_le_bytes(*word)
}

impl MovingSum {
    fn change(&mut self, value: f64, sign: i64) {
        match value {
            0.0 => {}
            f64::INFINITY => self.positive_infinities += sign,
            f64::NEG_INFINITY => self.negative_infinities += sign,
            _ if value.is_nan() => self.nans += sign,
            _ => {
                let bits = value.abs().to_bits();
                // A subnormal number has no implicit leading bit, and the unit of the smallest normal one.
                let shift = (bits >> FRACTION_BITS).saturating_sub(1);
                let mantissa = (bits - (shift << FRACTION_BITS)) as i64;
                let zeros = mantissa.trailing_zeros();
                let odd = (mantissa >> zeros) * if value < 0.0 { -sign } else { sign };
                self.add_units(odd.into(), shift as u32 + zeros);
            }
        }
    }

    fn add_units(&mut self, units: i128, shift: u32) {
        let common = if self.recent == 0 { shift } else { shift.min(self.shift) };
        // Two bits stay free, for the sign and for the carry.
        let aligned = |units: i128, shift: u32| {
            let gap = shift.saturating_sub(common);
            (units.unsigned_abs().leading_zeros() >= gap + 2).then(|| units << gap)
        };
        (self.recent, self.shift) = match aligned(self.recent, self.shift).zip(aligned(units, shift)) {
            Some((recent, units)) => (recent + units, common),
            None => {
                self.finite = self.units();
                (units, shift)
            }
        };
    }

    /// The sum of the finite values, in units of the smallest double.
    fn units(&self) -> BigInt {
        (BigInt::from(self.recent) << self.shift) + &self.finite
    }

    fn not_finite(&self) -> Option<f64> {
        match (self.nans, self.positive_infinities, self.negative_infinities) {
            (0, 0, 0) => None,
            (0, _, 0) => Some(f64::INFINITY),
            (0, 0, _) => Some(f64::NEG_INFINITY),
            _ => Some(f64::NAN),
        }
    }

    fn exact(&self) -> Option<BigInt> {
        self.not_finite().is_none().then(|| self.units())
    }

    fn divided_by(&self, divisor: u64) -> f64 {
        let exponent = FLOAT_UNIT_EXPONENT + i64::from(self.shift);
        self.not_finite().unwrap_or_else(|| match self.recent {
            _ if self.finite != BigInt::ZERO => {
                divide(self.units(), BigUint::from(divisor), FLOAT_UNIT_EXPONENT)
            }
            sum if divisor == 1 || sum == 0 => round(sum < 0, sum.unsigned_abs(), exponent),
            sum => divide_small(sum, divisor, exponent),
        })
    }
}
