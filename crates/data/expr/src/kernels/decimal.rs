//! Arithmetic on decimals: the exact result, rounded half up to the result's scale, or an overflow.
//!
//! A batch whose operands fit in 64 bits needs no checks on the way. Otherwise each row is tried in 128 bits, and then
//! in 256, which hold any product of two decimals.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Decimal128Array};
use arrow::compute::{binary, try_binary};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, i256};
use arrow::error::ArrowError;
use datafusion_common::{Result, exec_err};

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
    /// Division that truncates to a whole number.
    Quotient,
    Remainder,
}

pub fn add(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Add, operands)
}

pub fn subtract(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Subtract, operands)
}

pub fn multiply(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Multiply, operands)
}

pub fn divide(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Divide, operands)
}

pub fn quotient(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Quotient, operands)
}

pub fn remainder(operands: &[ArrayRef]) -> Result<ArrayRef> {
    compute(Operator::Remainder, operands)
}

/// Rounds half to even to 34 significant digits, as Scala's `BigDecimal` does. The second operand says whether a positive value is
/// rounded too.
pub fn to_34_digits(operands: &[ArrayRef]) -> Result<ArrayRef> {
    const KEPT_DIGITS: u32 = 34;
    let result_type = operands[0].data_type();
    let limit = 10u128.pow(digits(&operands[0])?.0);
    let rounds_positive = super::convert(&operands[1], &DataType::Boolean)?.as_boolean().true_count() > 0;
    let results =
        operands[0].as_primitive::<Decimal128Type>().try_unary::<_, Decimal128Type, _>(|value| {
            let magnitude = value.unsigned_abs();
            if magnitude < 10u128.pow(KEPT_DIGITS) || value > 0 && !rounds_positive {
                return Ok(value);
            }
            let step = 10u128.pow(magnitude.ilog10() + 1 - KEPT_DIGITS);
            let is_odd = magnitude / step % 2;
            match (magnitude + step / 2 - 1 + is_odd) / step * step {
                rounded if rounded < limit => Ok(rounded as i128 * value.signum()),
                _ => Err(overflow(result_type)),
            }
        })?;
    Ok(Arc::new(results.with_data_type(result_type.clone())))
}

/// Takes the two operands, and then an array of the result's type.
#[inline(always)]
fn compute(operator: Operator, operands: &[ArrayRef]) -> Result<ArrayRef> {
    let [(_, left_scale), (_, right_scale), (precision, scale)] =
        [digits(&operands[0])?, digits(&operands[1])?, digits(&operands[2])?];
    let common = left_scale.max(right_scale);
    let exponents = match operator {
        Operator::Multiply => [0, 0, left_scale + right_scale - scale],
        Operator::Divide => {
            let shift = scale + right_scale - left_scale;
            [shift.max(0), (-shift).max(0), 0]
        }
        Operator::Quotient => [common - left_scale, common - right_scale, -scale],
        _ => [common - left_scale, common - right_scale, common - scale],
    };
    let narrow = Factors::<i128>::new(exponents);
    let Some(wide) = Factors::<i256>::new(exponents) else {
        return exec_err!("{} cannot be the result for these decimals", operands[2].data_type());
    };
    let divides = matches!(operator, Operator::Divide | Operator::Quotient | Operator::Remainder);
    let limit = 10u128.pow(precision);
    let result_type = operands[2].data_type();
    let [left, right] = [0, 1].map(|at| operands[at].as_primitive::<Decimal128Type>());
    if let Some(results) = compute_in_words(operator, exponents, left, right, limit) {
        return Ok(Arc::new(results.with_data_type(result_type.clone())));
    }
    let results = try_binary::<_, _, _, Decimal128Type>(left, right, |left, right| {
        if divides && right == 0 {
            return Err(ArrowError::DivideByZero);
        }
        let result = narrow.as_ref().and_then(|factors| factors.apply(operator, left, right));
        let result =
            result.or_else(|| wide.apply(operator, i256::from_i128(left), i256::from_i128(right))?.to_i128());
        result.filter(|result| result.unsigned_abs() < limit).ok_or_else(|| overflow(result_type))
    })?;
    Ok(Arc::new(results.with_data_type(result_type.clone())))
}

/// Returns `None` unless the operands fit in 64 bits, nothing is rounded, and every result is below `limit`.
#[inline(always)]
fn compute_in_words(
    operator: Operator,
    exponents: [i32; 3],
    left: &Decimal128Array,
    right: &Decimal128Array,
    limit: u128,
) -> Option<Decimal128Array> {
    let factors = Factors::<i64>::new(exponents).filter(|factors| factors.result == 1)?;
    let is_exact = matches!(operator, Operator::Add | Operator::Subtract | Operator::Multiply);
    // Gives `n` such that no value's magnitude exceeds 2^n, or `None` if some value needs over 64 bits.
    let bits = |decimals: &Decimal128Array| {
        let magnitudes = decimals.values().iter().fold(0, |all, &value| all | value ^ value >> 127);
        Some(i128::BITS - magnitudes.leading_zeros()).filter(|&bits| bits < i64::BITS)
    };
    let product = |a: i64, b: i64| i128::from(a) * i128::from(b);
    let (left_bound, right_bound) = (1u128 << bits(left).filter(|_| is_exact)?, 1u128 << bits(right)?);
    let bound = match operator {
        Operator::Multiply => left_bound * right_bound,
        _ => left_bound * factors.left as u128 + right_bound * factors.right as u128,
    };
    let results = (bound < limit).then(|| {
        binary(left, right, |left, right| match operator {
            Operator::Multiply => product(left as i64, right as i64),
            Operator::Add => product(left as i64, factors.left) + product(right as i64, factors.right),
            _ => product(left as i64, factors.left) - product(right as i64, factors.right),
        })
    });
    results?.ok()
}

#[cold]
fn overflow(result_type: &DataType) -> ArrowError {
    ArrowError::ArithmeticOverflow(format!("the result does not fit {result_type}"))
}

/// Returns the precision and the scale.
fn digits(decimals: &ArrayRef) -> Result<(u32, i32)> {
    match *decimals.data_type() {
        DataType::Decimal128(precision @ ..=DECIMAL128_MAX_PRECISION, scale) => {
            Ok((precision.into(), scale.into()))
        }
        ref other => exec_err!("{other} is not a decimal"),
    }
}

/// The powers of ten by which the operands are multiplied, and by which the exact result is divided.
struct Factors<T> {
    left: T,
    right: T,
    result: T,
}

impl<T: ArrowNativeTypeOp> Factors<T> {
    fn new([left, right, result]: [i32; 3]) -> Option<Self> {
        let power = |exponent: i32| T::usize_as(10).pow_checked(exponent.try_into().ok()?).ok();
        Some(Self { left: power(left)?, right: power(right)?, result: power(result)? })
    }

    /// Returns `None` if a step overflows. The divisor must not be zero.
    #[inline(always)]
    fn apply(&self, operator: Operator, left: T, right: T) -> Option<T> {
        let scaled =
            |value: T, factor: T| if factor == T::ONE { Some(value) } else { value.mul_checked(factor).ok() };
        let left = scaled(left, self.left)?;
        let right = scaled(right, self.right)?;
        let exact = match operator {
            Operator::Add => left.add_checked(right).ok()?,
            Operator::Subtract => left.sub_checked(right).ok()?,
            Operator::Multiply => left.mul_checked(right).ok()?,
            Operator::Divide => divide_half_up(left, right)?,
            Operator::Quotient => left.div_checked(right).ok()?,
            Operator::Remainder => left.mod_checked(right).ok()?,
        };
        if self.result == T::ONE { Some(exact) } else { divide_half_up(exact, self.result) }
    }
}

fn divide_half_up<T: ArrowNativeTypeOp>(dividend: T, divisor: T) -> Option<T> {
    let magnitude = |value: T| if value < T::ZERO { value.neg_checked().ok() } else { Some(value) };
    let quotient = dividend.div_checked(divisor).ok()?;
    let remainder = magnitude(dividend.sub_wrapping(quotient.mul_wrapping(divisor)))?;
    if remainder < magnitude(divisor)?.sub_wrapping(remainder) {
        return Some(quotient);
    }
    let is_negative = (dividend < T::ZERO) != (divisor < T::ZERO);
    if is_negative { quotient.sub_checked(T::ONE) } else { quotient.add_checked(T::ONE) }.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One long operand sends the whole batch down the checked path, which gives the reference.
    #[test]
    fn operands_that_fit_in_words_give_the_same_results_and_overflows() {
        let decimals = |values: &[i128], precision, scale| -> ArrayRef {
            Arc::new(
                Decimal128Array::from(values.to_vec()).with_data_type(DataType::Decimal128(precision, scale)),
            )
        };
        let edges =
            [0, 1, 999, 1000, 1 << 62, i64::MAX.into(), 1 << 63, 1 << 64].map(|it: i128| [it, -it, !it]);
        let edges = edges.as_flattened();
        let long_null = |value: i128, scale| -> ArrayRef {
            let array = Decimal128Array::new(vec![value, i128::MAX].into(), Some(vec![true, false].into()));
            Arc::new(array.with_data_type(DataType::Decimal128(38, scale)))
        };
        for (kernel, scale) in
            [(add as fn(&[ArrayRef]) -> _, 18), (subtract, 2), (multiply, 2), (multiply, 1)]
        {
            for (&left, &right) in edges.iter().flat_map(|left| edges.iter().map(move |right| (left, right)))
            {
                for precision in [19, 20, 38] {
                    let right_scale = if scale == 18 { 18 } else { 0 };
                    let result = decimals(&[0], precision, scale);
                    let first = |results: Result<ArrayRef>| {
                        Some(results.ok()?.as_primitive::<Decimal128Type>().value(0))
                    };
                    let alone = kernel(&[
                        decimals(&[left], 38, 2),
                        decimals(&[right], 38, right_scale),
                        result.clone(),
                    ]);
                    let checked = kernel(&[long_null(left, 2), long_null(right, right_scale), result]);
                    assert_eq!(first(alone), first(checked), "{left}, {right}, {precision}, {scale}");
                }
            }
        }
    }
}
