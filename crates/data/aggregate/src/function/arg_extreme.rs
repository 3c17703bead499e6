//! `arg_min(value, order)` and `arg_max(value, order)`: the value of the row with the least or the greatest order.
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

static PAIRS: Derived = Derived { data_type: DataType::Binary, compute: encode_pairs };

const WORD_BYTES: usize = size_of::<i64>();
/// An order that is a string ends with these bytes, so that it sorts before any string that it starts.
const END_OF_ORDER: [u8; 2] = [0, 0];
/// What stands for a zero byte within such a string.
const ESCAPED_ZERO: [u8; 2] = [0, 1];

pub enum ArgExtreme {
    Min,
    Max,
}

impl AggregateFunction for ArgExtreme {
    fn names(&self) -> &'static [&'static str] {
        match self {
            Self::Min => &["arg_min", "argmin"],
            Self::Max => &["arg_max", "argmax"],
        }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any, ParameterType::Any]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        arguments[0].clone()
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        match self {
            Self::Min => vec![State::Min(Input::Derived(&PAIRS))],
            Self::Max => vec![State::Max(Input::Derived(&PAIRS))],
        }
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let pairs = match self {
            Self::Min => groups.min(Input::Derived(&PAIRS)),
            Self::Max => groups.max(Input::Derived(&PAIRS)),
        };
        let order_class = ordinal::class(groups.argument_type(1));
        let values = pairs.as_binary::<i32>().iter().map(|pair| Some(value_of(pair?, order_class)));
        let data_type = groups.argument_type(0);
        if ordinal::class(data_type) == StorageClass::Bytes {
            return Ok(ordinal::from_strings(data_type, values));
        }
        let word =
            |bytes: &[u8]| i64::from_be_bytes(bytes.try_into().expect("the bytes of a word")) ^ i64::MIN;
        let words: Vec<_> = values.map(|value| value.map_or(0, word)).collect();
        Ok(ordinal::from_words(data_type, &words, valid_where(words.len(), |row| pairs.is_valid(row))))
    }
}

/// An argument in a form that is ordered as its values are.
enum Ordinals {
    Words(ScalarBuffer<i64>),
    Strings(BinaryArray),
}

impl Ordinals {
    fn of(Argument { field, array }: Argument) -> Result<Self, Failure> {
        Ok(match ordinal::class(field.data_type()) {
            StorageClass::Narrow | StorageClass::Wide => Self::Words(ordinal::words(field, array)?),
            StorageClass::Bytes => Self::Strings(ordinal::strings(array)),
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

/// A row in which either argument is NULL is skipped.
fn encode_pairs(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let &[value, order] = arguments else { unreachable!("the function has two parameters") };
    let rows = value.array.len();
    let nulls = NullBuffer::union(ordinal::nulls(value.array).as_ref(), ordinal::nulls(order.array).as_ref());
    let values = Ordinals::of(value)?;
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
        values.append(row, &mut pair);
        pairs.append_value(&pair);
    }
    Ok(Arc::new(pairs.finish()))
}

fn value_of(pair: &[u8], order_class: StorageClass) -> &[u8] {
    if order_class != StorageClass::Bytes {
        return &pair[WORD_BYTES..];
    }
    let end = pair.windows(END_OF_ORDER.len()).position(|bytes| bytes == END_OF_ORDER);
    &pair[end.expect("an order that is a string has an end") + END_OF_ORDER.len()..]
}
