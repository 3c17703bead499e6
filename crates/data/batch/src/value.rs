//! The order of values, as unsigned *digits* of 64 bits that compare as the values do.

use std::cmp::Ordering;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;

use crate::column::Values;

/// How the values of one column are ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
    /// Whether it tells apart the floats that SQL takes for equal: the two zeros, and the NaNs.
    pub is_bitwise: bool,
}

/// A value of fixed width.
pub trait Value: ArrowNativeType {
    /// How many digits decide the order in SQL.
    const DIGITS: usize = 1;
    /// How many digits tell all values apart.
    const BITWISE_DIGITS: usize = Self::DIGITS;

    /// Digit 0 is the most significant.
    fn digit(self, position: usize) -> u64;

    fn wrap(values: ScalarBuffer<Self>) -> Values;

    /// The values must have this type.
    fn unwrap(values: &Values) -> &ScalarBuffer<Self>;

    #[inline(always)]
    fn digits(is_bitwise: bool) -> usize {
        if is_bitwise { Self::BITWISE_DIGITS } else { Self::DIGITS }
    }

    #[inline(always)]
    fn compare(self, other: Self, is_bitwise: bool) -> Ordering {
        let first = self.digit(0).cmp(&other.digit(0));
        if Self::digits(is_bitwise) == 1 { first } else { first.then(self.digit(1).cmp(&other.digit(1))) }
    }

    #[inline(always)]
    fn equals(self, other: Self) -> bool {
        (self.digit(0) == other.digit(0)) & (Self::DIGITS == 1 || self.digit(1) == other.digit(1))
    }
}

const SIGN: u64 = 1 << 63;

macro_rules! values {
    ($($variant:ident($native:ty) $digits:literal $bitwise:literal |$value:ident, $position:pat_param| $digit:expr;)*) => {$(
        impl Value for $native {
            const DIGITS: usize = $digits;
            const BITWISE_DIGITS: usize = $bitwise;

            #[inline(always)]
            fn digit(self, $position: usize) -> u64 {
                let $value = self;
                $digit
            }

            fn wrap(values: ScalarBuffer<Self>) -> Values {
                Values::$variant(values)
            }

            #[inline(always)]
            fn unwrap(values: &Values) -> &ScalarBuffer<Self> {
                let Values::$variant(values) = values else { unreachable!("the plan's types have been checked") };
                values
            }
        }
    )*};
}

values! {
    I8(i8) 1 1 |value, _| value as u64 ^ SIGN;
    I16(i16) 1 1 |value, _| value as u64 ^ SIGN;
    I32(i32) 1 1 |value, _| value as u64 ^ SIGN;
    I64(i64) 1 1 |value, _| value as u64 ^ SIGN;
    I128(i128) 2 2 |value, position| decimal_digit(value, position);
    U8(u8) 1 1 |value, _| value.into();
    U16(u16) 1 1 |value, _| value.into();
    U32(u32) 1 1 |value, _| value.into();
    U64(u64) 1 1 |value, _| value;
    F32(f32) 1 2 |value, position| if position == 0 { float_digit(value.into()) } else { value.to_bits().into() };
    F64(f64) 1 2 |value, position| if position == 0 { float_digit(value) } else { value.to_bits() };
}

/// The bias gives all decimals that fit 64 bits the same first digit. It cannot overflow with 38 decimal digits.
#[inline(always)]
fn decimal_digit(value: i128, position: usize) -> u64 {
    let biased = value.wrapping_add(SIGN.into());
    if position == 0 { (biased >> 64) as u64 ^ SIGN } else { biased as u64 }
}

/// The two zeros are one value, and all NaNs are one value that is the greatest.
#[inline(always)]
fn float_digit(value: f64) -> u64 {
    let bits = if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits();
    bits ^ ((bits as i64 >> 63) as u64 | SIGN)
}
