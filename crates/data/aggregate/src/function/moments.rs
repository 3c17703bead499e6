//! Variance, standard deviation, covariance and correlation, from exact sums of values and of their products.
//!
//! The textbook formula `n * sum(x * y) - sum(x) * sum(y)` is known for cancelling every significant digit, but only
//! because its sums are rounded. Here they are not. A product of two doubles is exactly the sum of two others (the
//! rounded product, and the error that a fused multiply-add finds), and sums of doubles are [exact](crate::sum). The
//! formula is evaluated in long integers and rounded once. Unlike with Welford's updates, the result therefore does
//! not depend on the order of the rows.
//!
//! The arguments are first converted to doubles, as in Spark. A product that overflows a double gives NaN.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Float64Type};
use num_bigint::{BigInt, BigUint, Sign};
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::state::{Argument, CompleteGroups, Derived, Input, State};
use crate::sum::{FLOAT_UNIT_EXPONENT, FloatSums, divide};

/// The inputs that give the co-moment of two arguments, or of one with itself.
struct Terms {
    left: &'static Derived,
    right: &'static Derived,
    rounded_product: Derived,
    product_error: Derived,
}

static X: Derived = Derived { data_type: DataType::Float64, compute: |arguments| value(arguments, 0) };
static Y: Derived = Derived { data_type: DataType::Float64, compute: |arguments| value(arguments, 1) };
static XX: Terms = Terms::of::<0, 0>(&X, &X);
static XY: Terms = Terms::of::<0, 1>(&X, &Y);
static YY: Terms = Terms::of::<1, 1>(&Y, &Y);

/// Whether the rows are a sample, so that the divisor is one less than their number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Divisor {
    Sample,
    Population,
}

#[derive(Clone, Copy, Debug)]
pub enum Moment {
    Variance(Divisor),
    StandardDeviation(Divisor),
    Covariance(Divisor),
    Correlation,
}

impl Moment {
    /// The number of [`Terms::inputs`].
    pub(super) const SUMS_PER_PAIR: usize = 4;

    pub(super) fn named(name: &str) -> Option<Self> {
        let with_divisor =
            |divisor| [Self::Variance(divisor), Self::StandardDeviation(divisor), Self::Covariance(divisor)];
        let all = [Divisor::Sample, Divisor::Population].into_iter().flat_map(with_divisor);
        all.chain([Self::Correlation]).find(|moment| moment.names().contains(&name))
    }

    /// The positions of the two arguments of each co-moment that it needs.
    pub(super) fn pairs(self) -> &'static [[usize; 2]] {
        match self {
            Self::Variance(_) | Self::StandardDeviation(_) => &[[0, 0]],
            Self::Covariance(_) => &[[0, 1]],
            Self::Correlation => &[[0, 1], [0, 0], [1, 1]],
        }
    }

    fn terms(self) -> Vec<&'static Terms> {
        self.pairs().iter().map(|[left, right]| [&XX, &XY, &YY][left + right]).collect()
    }

    /// The result for a group of `count` rows. `sums` has one entry for each of [`Self::pairs`].
    pub(super) fn result(self, count: u64, sums: impl Iterator<Item = ExactSums>) -> Option<f64> {
        let lost_degrees = match self {
            Self::Variance(rows) | Self::StandardDeviation(rows) | Self::Covariance(rows) => {
                u64::from(rows == Divisor::Sample)
            }
            Self::Correlation => 1,
        };
        if count <= lost_degrees {
            return None;
        }
        let exact = sums.map(|sums| co_moment(sums, count));
        let Some(exact) = exact.collect::<Option<Vec<_>>>() else { return Some(f64::NAN) };
        let covariance = || {
            let divisor = BigUint::from(count) * (count - lost_degrees);
            divide(exact[0].clone(), divisor, 2 * FLOAT_UNIT_EXPONENT)
        };
        // A variance can be negative only if squares have underflowed.
        let variance = || if exact[0].sign() == Sign::Plus { covariance() } else { 0.0 };
        match self {
            Self::Variance(_) => Some(variance()),
            Self::StandardDeviation(_) => Some(variance().sqrt()),
            Self::Covariance(_) => Some(covariance()),
            Self::Correlation => correlation(&exact[0], &exact[1], &exact[2]),
        }
    }
}

impl AggregateFunction for Moment {
    fn names(&self) -> &'static [&'static str] {
        match self {
            Self::Variance(Divisor::Sample) => &["var_samp", "variance", "var"],
            Self::Variance(Divisor::Population) => &["var_pop"],
            Self::StandardDeviation(Divisor::Sample) => &["stddev_samp", "stddev", "std"],
            Self::StandardDeviation(Divisor::Population) => &["stddev_pop"],
            Self::Covariance(Divisor::Sample) => &["covar_samp"],
            Self::Covariance(Divisor::Population) => &["covar_pop"],
            Self::Correlation => &["corr"],
        }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        match self {
            Self::Variance(_) | Self::StandardDeviation(_) => &[ParameterType::Number],
            Self::Covariance(_) | Self::Correlation => &[ParameterType::Number; 2],
        }
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        DataType::Float64
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        self.terms().into_iter().flat_map(Terms::inputs).map(State::Sum).collect()
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let sums_of = |terms: &'static Terms| terms.inputs().map(|input| groups.float_sums(input));
        let sums: Vec<[FloatSums; _]> = Vec::from_iter(self.terms().into_iter().map(sums_of));
        let counts = groups.count(Input::Derived(&X));
        let result = |(group, &count): (usize, &i64)| {
            self.result(count as u64, sums.iter().map(|sums| sums.each_ref().map(|sum| sum.exact(group))))
        };
        Ok(Arc::new(Float64Array::from_iter(counts.iter().enumerate().map(result))))
    }
}

impl Terms {
    const fn of<const LEFT: usize, const RIGHT: usize>(
        left: &'static Derived,
        right: &'static Derived,
    ) -> Self {
        let rounded_product = Derived {
            data_type: DataType::Float64,
            compute: |arguments| combine(arguments, [LEFT, RIGHT], |x, y| x * y),
        };
        let product_error = Derived {
            data_type: DataType::Float64,
            compute: |arguments| combine(arguments, [LEFT, RIGHT], |x, y| x.mul_add(y, -(x * y))),
        };
        Self { left, right, rounded_product, product_error }
    }

    fn inputs(&'static self) -> [Input; 4] {
        [self.left, self.right, &self.rounded_product, &self.product_error].map(Input::Derived)
    }
}

/// The sums of [`Terms::inputs`] in one group, in units of the smallest double. A sum that is not finite is `None`.
type ExactSums = [Option<BigInt>; Moment::SUMS_PER_PAIR];

/// Returns `n * sum(x * y) - sum(x) * sum(y)` in units of the square of the smallest double, or `None` if a sum is
/// not finite.
fn co_moment([left, right, rounded_products, errors]: ExactSums, count: u64) -> Option<BigInt> {
    let products = (rounded_products? + errors?) << -FLOAT_UNIT_EXPONENT;
    Some(products * count - left? * right?)
}

/// It is NULL if either argument is constant. Dividing the squares keeps it within -1 and 1.
fn correlation(xy: &BigInt, xx: &BigInt, yy: &BigInt) -> Option<f64> {
    if xx.sign() != Sign::Plus || yy.sign() != Sign::Plus {
        return None;
    }
    let magnitude = divide(xy * xy, xx.magnitude() * yy.magnitude(), 0).min(1.0).sqrt();
    Some(if xy.sign() == Sign::Minus { -magnitude } else { magnitude })
}

fn value(arguments: &[Argument], position: usize) -> Result<ArrayRef, Failure> {
    combine(arguments, [position; 2], |value, _| value)
}

/// Applies an operation to two of the arguments, as doubles. The result is NULL where any argument at all is.
fn combine(
    arguments: &[Argument],
    positions: [usize; 2],
    operation: impl Fn(f64, f64) -> f64,
) -> Result<ArrayRef, Failure> {
    let left = doubles(arguments[positions[0]])?;
    let right = if positions[0] == positions[1] { left.clone() } else { doubles(arguments[positions[1]])? };
    let nulls = arguments
        .iter()
        .fold(None, |nulls, argument| NullBuffer::union(nulls.as_ref(), argument.array.nulls()));
    let results = left.values().iter().zip(right.values()).map(|(&left, &right)| operation(left, right));
    Ok(Arc::new(Float64Array::new(results.collect(), nulls)))
}

fn doubles(Argument { field, array, .. }: Argument) -> Result<Float64Array, Failure> {
    let converted = arrow::compute::cast(array, &DataType::Float64)
        .map_err(|error| Failure::internal(format!("{} is not a number: {error}", field.name())))?;
    Ok(converted.as_primitive::<Float64Type>().clone())
}
