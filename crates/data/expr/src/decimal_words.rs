//! Computes sums, differences and products of narrow decimals in 64 bits, with no check for each row.
//!
//! SQL's types make the product of two prices a decimal of 38 digits, but its values are small. So each batch's largest
//! magnitudes are carried through the expression, as in interval arithmetic. If no step can leave a word or its type, and
//! none rounds, the results are exactly those of the general kernels. Any other batch is left to those kernels.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Decimal32Type, Decimal64Type};
use datafusion_common::ScalarValue;

use crate::kernels::{DECIMAL_ADD, DECIMAL_MULTIPLY, DECIMAL_SUBTRACT};
use crate::query::ColumnDef;
use crate::scalar::{Operation, ScalarExpr};

/// An expression on unscaled integers.
pub enum DecimalWords {
    Column(usize),
    Constant(i64),
    Sum(Box<[Self; 2]>),
    Product(Box<[Self; 2]>),
    /// The same values, which must have at most this many digits.
    Limited(Box<Self>, u8),
}

/// The values `words * factor + offset`. Constants thus cost no pass over the rows.
struct Values {
    words: Option<ScalarBuffer<i64>>,
    factor: i64,
    offset: i64,
    /// No value's magnitude is greater.
    bound: i64,
}

impl DecimalWords {
    /// Returns `None` unless the expression is of this kind, and gives decimals of type `result`.
    pub fn compile(scalar: &ScalarExpr, input: &[ColumnDef], result: &DataType) -> Option<Self> {
        Some(Self::cast(Self::with_scale(scalar, input)?, result)?.0)
    }

    fn with_scale(scalar: &ScalarExpr, input: &[ColumnDef]) -> Option<(Self, i8)> {
        let arithmetic = |symbol: &str, left, right| {
            let (left, right) = (Self::with_scale(left, input)?, Self::with_scale(right, input)?);
            let scale = left.1.max(right.1);
            let sign = match symbol {
                "*" => return Some((Self::Product([left.0, right.0].into()), left.1.checked_add(right.1)?)),
                "+" => 1,
                "-" => -1,
                _ => return None,
            };
            Some((
                Self::Sum([Self::rescale(left, scale)?, Self::rescale(right, scale)?.times(sign)].into()),
                scale,
            ))
        };
        match scalar {
            &ScalarExpr::Column(at) => match input.get(at)?.data_type.0 {
                DataType::Decimal128(_, scale) => Some((Self::Column(at), scale)),
                _ => None,
            },
            ScalarExpr::Literal(literal) => match literal.value().ok()? {
                ScalarValue::Decimal128(Some(value), _, scale) => {
                    Some((Self::Constant(value.try_into().ok()?), scale))
                }
                _ => None,
            },
            ScalarExpr::Apply(operation, operands) => match (operation, &operands[..]) {
                (Operation::Binary(symbol), [left, right]) => arithmetic(symbol, left, right),
                (Operation::Cast(to), [value]) => Self::cast(Self::with_scale(value, input)?, &to.0),
                (Operation::Call(name), [left, right, ScalarExpr::Literal(result)]) => {
                    let kernels = [(DECIMAL_ADD, "+"), (DECIMAL_SUBTRACT, "-"), (DECIMAL_MULTIPLY, "*")];
                    let (_, symbol) = kernels.into_iter().find(|(kernel, _)| kernel.name() == name)?;
                    let (exact, scale) = arithmetic(symbol, left, right)?;
                    Self::cast((exact, scale), result.data_type()).filter(|(_, cast)| *cast == scale)
                }
                _ => None,
            },
        }
    }

    fn times(self, factor: i64) -> Self {
        Self::Product([self, Self::Constant(factor)].into())
    }

    fn rescale((words, from): (Self, i8), to: i8) -> Option<Self> {
        Some(words.times(10i64.checked_pow(to.checked_sub(from)?.try_into().ok()?)?))
    }

    fn cast(value: (Self, i8), to: &DataType) -> Option<(Self, i8)> {
        let &DataType::Decimal128(digits, scale) = to else { return None };
        Some((Self::Limited(Self::rescale(value, scale)?.into(), digits), scale))
    }

    /// Returns `None` if a column is not held in words, or if some row might overflow.
    pub fn evaluate(&self, columns: &[ArrayRef], result: &DataType) -> Option<ArrayRef> {
        let mut nulls = None;
        let values = self.values(columns, &mut nulls)?;
        let wide = Vec::from_iter(values.each()?.map(i128::from));
        Some(Arc::new(Decimal128Array::new(wide.into(), nulls).with_data_type(result.clone())))
    }

    fn values(&self, columns: &[ArrayRef], nulls: &mut Option<NullBuffer>) -> Option<Values> {
        let plain =
            |words: ScalarBuffer<i64>, bound| Values { words: Some(words), factor: 1, offset: 0, bound };
        // A constant operand comes second.
        let mut both = |[left, right]: &[Self; 2]| {
            let (left, right) = (left.values(columns, nulls)?, right.values(columns, nulls)?);
            Some(if left.words.is_some() { (left, right) } else { (right, left) })
        };
        Some(match self {
            Self::Sum(operands) => {
                let (left, right) = both(operands)?;
                let bound = left.bound.checked_add(right.bound)?;
                match right.words {
                    Some(_) => plain(
                        Vec::from_iter(left.each()?.zip(right.each()?).map(|(a, b)| a + b)).into(),
                        bound,
                    ),
                    None => Values { offset: left.offset.wrapping_add(right.offset), bound, ..left },
                }
            }
            Self::Product(operands) => {
                let (left, right) = both(operands)?;
                let bound = left.bound.checked_mul(right.bound)?;
                let [factor, offset] = [left.factor, left.offset].map(|it| it.wrapping_mul(right.offset));
                match right.words {
                    Some(_) => plain(
                        Vec::from_iter(left.each()?.zip(right.each()?).map(|(a, b)| a * b)).into(),
                        bound,
                    ),
                    None => Values { words: left.words, factor, offset, bound },
                }
            }
            &Self::Constant(offset) => {
                Values { words: None, factor: 0, offset, bound: offset.checked_abs()? }
            }
            Self::Limited(value, digits) => {
                let limit = 10i64.saturating_pow((*digits).into());
                value.values(columns, nulls).filter(|values| values.bound < limit)?
            }
            &Self::Column(at) => {
                let words = match columns[at].as_primitive_opt::<Decimal32Type>() {
                    Some(halves) => {
                        Vec::from_iter(halves.values().iter().map(|&half| i64::from(half))).into()
                    }
                    None => columns[at].as_primitive_opt::<Decimal64Type>()?.values().clone(),
                };
                *nulls = NullBuffer::union(nulls.as_ref(), columns[at].nulls());
                let bound = words.iter().fold(0, |union, word| union | word ^ word >> 63).checked_add(1)?;
                plain(words, bound)
            }
        })
    }
}

impl Values {
    /// The true values fit in words, so it does not matter if a step wraps.
    fn each(&self) -> Option<impl Iterator<Item = i64>> {
        let Self { factor, offset, .. } = *self;
        Some(self.words.as_ref()?.iter().map(move |word| word.wrapping_mul(factor).wrapping_add(offset)))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal64Array, RecordBatch};
    use arrow::datatypes::Schema;
    use proptest::prelude::*;

    use super::*;
    use crate::compile::compile_as;
    use crate::scalar::{Literal, SerializedType};

    const COLUMN: DataType = DataType::Decimal128(18, 2);

    fn literal(value: Option<i128>, digits: u8, scale: i8) -> ScalarExpr {
        ScalarExpr::Literal(Literal::new(&ScalarValue::Decimal128(value, digits, scale)).unwrap())
    }

    fn expression() -> impl Strategy<Value = ScalarExpr> {
        let constant = (-999..999i128, 0..3i8).prop_map(|(value, scale)| literal(Some(value), 3, scale));
        prop_oneof![3 => (0..2usize).prop_map(ScalarExpr::Column), 1 => constant].prop_recursive(
            3,
            8,
            2,
            |inner| {
                (inner.clone(), inner, 0..7usize, 8..=38u8, 0..9i8).prop_map(
                    |(left, right, choice, digits, scale)| match choice {
                        0..3 => ScalarExpr::Apply(
                            Operation::Binary(["+", "-", "*"][choice].into()),
                            vec![left, right],
                        ),
                        3..6 => {
                            let name = [DECIMAL_ADD, DECIMAL_SUBTRACT, DECIMAL_MULTIPLY][choice - 3].name();
                            ScalarExpr::Apply(
                                Operation::Call(name.into()),
                                vec![left, right, literal(None, digits, scale)],
                            )
                        }
                        _ => ScalarExpr::Apply(
                            Operation::Cast(SerializedType(DataType::Decimal128(digits, scale))),
                            vec![left],
                        ),
                    },
                )
            },
        )
    }

    #[test]
    fn any_result_is_that_of_the_general_kernels() {
        let input = ["a", "b"].map(|name| ColumnDef { name: name.into(), data_type: SerializedType(COLUMN) });
        let schema = Arc::new(Schema::new(input.each_ref().map(ColumnDef::field).to_vec()));
        let computed = std::cell::Cell::new(0);
        proptest!(ProptestConfig::with_cases(3000), |(scalar in expression(), numbers in any::<[[Option<i64>; 3]; 2]>(), shift in 4..64)| {
            let columns = numbers.map(|numbers| {
                let array = Decimal64Array::from_iter(numbers.map(|number| Some(number? >> shift)));
                Arc::new(array.with_data_type(DataType::Decimal64(18, 2))) as ArrayRef
            });
            let Some((_, scale @ ..=30)) = DecimalWords::with_scale(&scalar, &input) else { return Ok(()) };
            let result = DataType::Decimal128(38, scale);
            let scalar = ScalarExpr::Apply(Operation::Cast(SerializedType(result.clone())), vec![scalar]);
            if let Some(found) = DecimalWords::compile(&scalar, &input, &result).and_then(|it| it.evaluate(&columns, &result)) {
                let logical = columns.map(|column| crate::to_logical(&column, &COLUMN).unwrap());
                let batch = RecordBatch::try_new(schema.clone(), logical.to_vec()).unwrap();
                let expected = compile_as(&scalar, &schema, &result).unwrap().evaluate(&batch).unwrap();
                prop_assert_eq!(&found, &expected.into_array(3).unwrap());
                computed.set(computed.get() + 1);
            }
        });
        assert!(computed.get() > 300, "only {} were computed in words", computed.get());
    }
}
