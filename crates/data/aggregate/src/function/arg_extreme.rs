//! `arg_min(value, order)` and `arg_max(value, order)`: the value of the row with the least or the greatest order.
//! As in DuckDB, they skip a row whose value is NULL. Spark's `min_by` and `max_by` may choose such a row, and keep the sign of a zero.
//!
//! Each row becomes one byte string that sorts as the pair (order, value) does, and a group keeps the extreme of
//! those. So a tie goes to the least or the greatest value, whichever way the rows meet.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, BinaryBuilder};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::key::valid_where;
use crate::ordinal::{self, StorageClass};
use crate::state::{Argument, CompleteGroups, Derived, Input, State};

static PAIRS: Derived = Derived { data_type: DataType::Binary, compute: |it| encode_pairs(it, false) };
static PAIRS_WITH_NULLS: Derived =
    Derived { data_type: DataType::Binary, compute: |it| encode_pairs(it, true) };

const WORD_BYTES: usize = size_of::<i64>();
/// An order that is a string ends with these bytes, so that it sorts before any string that it starts.
const END_OF_ORDER: [u8; 2] = [0, 0];
/// What stands for a zero byte within such a string.
const ESCAPED_ZERO: [u8; 2] = [0, 1];
/// The byte before every value that is not NULL, so that an empty string differs from NULL.
const START_OF_VALUE: u8 = 1;

pub enum ArgExtreme {
    Min,
    Max,
    MinBy,
    MaxBy,
}

impl ArgExtreme {
    fn state(&self) -> State {
        match self {
            Self::Min => State::Min(Input::Derived(&PAIRS)),
            Self::Max => State::Max(Input::Derived(&PAIRS)),
            Self::MinBy => State::Min(Input::Derived(&PAIRS_WITH_NULLS)),
            Self::MaxBy => State::Max(Input::Derived(&PAIRS_WITH_NULLS)),
        }
    }
}

impl AggregateFunction for ArgExtreme {
    fn names(&self) -> &'static [&'static str] {
        match self {
            Self::Min => &["arg_min", "argmin"],
            Self::Max => &["arg_max", "argmax"],
            Self::MinBy => &["min_by"],
            Self::MaxBy => &["max_by"],
        }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any, ParameterType::Any]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        arguments[0].clone()
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![self.state()]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let pairs = match self.state() {
            State::Min(pairs) => groups.min(pairs),
            State::Max(pairs) => groups.max(pairs),
            _ => unreachable!("its state is an extreme"),
        };
        let order_class = ordinal::class(groups.argument_type(1));
        let values = pairs.as_binary::<i32>().iter().map(|pair| value_of(pair?, order_class));
        let data_type = groups.argument_type(0);
        if ordinal::class(data_type) == StorageClass::Bytes {
            return Ok(ordinal::from_strings(data_type, values));
        }
        let word =
            |bytes: &[u8]| i64::from_be_bytes(bytes.try_into().expect("the bytes of a word")) ^ i64::MIN;
        let values = Vec::from_iter(values);
        let words = Vec::from_iter(values.iter().map(|value| value.map_or(0, word)));
        Ok(ordinal::from_words(data_type, &words, valid_where(words.len(), |row| values[row].is_some())))
    }
}

/// An argument in a form that is ordered as its values are.
enum Ordinals {
    Words(ScalarBuffer<i64>),
    Strings(BinaryArray),
}

impl Ordinals {
    fn of(Argument { field, array, .. }: Argument) -> Result<Self, Failure> {
        Ok(match ordinal::class(field.data_type()) {
            StorageClass::Narrow | StorageClass::Wide => Self::Words(ordinal::words(field, array)?),
            StorageClass::Bytes => Self::Strings(ordinal::strings(array)),
        })
    }

    /// Like [`Ordinals::of`], but -0 keeps its sign, and sorts just before 0.
    fn with_signs(value: Argument) -> Result<Self, Failure> {
        Ok(match value.field.data_type() {
            DataType::Float32 | DataType::Float64 => Self::Words(ordinal::words_with_signs(value.array)),
            nested if nested.is_nested() => Self::Strings(
                tidewater_nested::pack(&value.array.slice(0, value.array.len()))
                    .expect("a nested type of a plan can be packed"),
            ),
            _ => Self::of(value)?,
        })
    }

    fn append(&self, row: usize, pair: &mut Vec<u8>) {
        match self {
            Self::Words(words) => pair.extend_from_slice(&(words[row] ^ i64::MIN).to_be_bytes()),
            Self::Strings(strings) => pair.extend_from_slice(strings.value(row)),
        }
    }

    /// As [`Ordinals::append`], but what follows cannot change the order.
    fn append_delimited(&self, row: usize, pair: &mut Vec<u8>) {
        let Self::Strings(strings) = self else { return self.append(row, pair) };
        for (at, part) in strings.value(row).split(|&byte| byte == 0).enumerate() {
            if at > 0 {
                pair.extend_from_slice(&ESCAPED_ZERO);
            }
            pair.extend_from_slice(part);
        }
        pair.extend_from_slice(&END_OF_ORDER);
    }
}

/// A row whose order is NULL is skipped. A pair whose value is NULL ends after its order.
fn encode_pairs(arguments: &[Argument], keeps_null_values: bool) -> Result<ArrayRef, Failure> {
    let &[value, order] = arguments else { unreachable!("the function has two parameters") };
    let rows = value.array.len();
    let null_values = ordinal::nulls(value.array);
    let skipped_values = null_values.as_ref().filter(|_| !keeps_null_values);
    let nulls = NullBuffer::union(skipped_values, ordinal::nulls(order.array).as_ref());
    let values = if keeps_null_values { Ordinals::with_signs(value)? } else { Ordinals::of(value)? };
    let orders = Ordinals::of(order)?;
    let mut pairs = BinaryBuilder::with_capacity(rows, rows * 2 * WORD_BYTES);
    let mut pair = Vec::new();
    for row in 0..rows {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            pairs.append_null();
            continue;
        }
        pair.clear();
        orders.append_delimited(row, &mut pair);
        if null_values.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            pair.push(START_OF_VALUE);
            values.append(row, &mut pair);
        }
        pairs.append_value(&pair);
    }
    Ok(Arc::new(pairs.finish()))
}

fn value_of(pair: &[u8], order_class: StorageClass) -> Option<&[u8]> {
    let order_bytes = if order_class == StorageClass::Bytes {
        let end = pair.windows(END_OF_ORDER.len()).position(|bytes| bytes == END_OF_ORDER);
        end.expect("an order that is a string has an end") + END_OF_ORDER.len()
    } else {
        WORD_BYTES
    };
    pair[order_bytes..].strip_prefix(&[START_OF_VALUE])
}
