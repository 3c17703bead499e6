//! Maps each SQL value to a word or a byte string that compares exactly as the value does.
//!
//! Floats are normalized first. The two zeros become one value, and all NaNs become one value that is the
//! greatest.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BooleanArray, NullArray, StringArray, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Field};
use tidewater_nested::{pack, unpack, with_canonical_floats};
use tidewater_types::Failure;

use crate::ColumnVector;

/// A decimal of up to this many digits fits a word.
pub const WORD_DIGITS: u8 = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StorageClass {
    /// A word of at most 32 significant bits, which leaves a spare value for NULL.
    Narrow,
    Wide,
    Bytes,
}

pub fn class(data_type: &DataType) -> StorageClass {
    match data_type {
        DataType::Utf8 | DataType::Binary => StorageClass::Bytes,
        DataType::List(_) | DataType::Map(..) | DataType::Struct(_) => StorageClass::Bytes,
        DataType::Decimal128(digits, _) if *digits > WORD_DIGITS => StorageClass::Bytes,
        other if other.primitive_width().is_some_and(|bytes| bytes >= 8) => StorageClass::Wide,
        _ => StorageClass::Narrow,
    }
}

/// The values of a primitive array, whatever its logical type.
pub fn native<T: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<T> {
    let data = array.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

pub fn primitive<T: ArrowNativeType>(
    data_type: &DataType,
    values: Vec<T>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    let data = ArrayData::builder(data_type.clone()).len(values.len()).add_buffer(Buffer::from_vec(values));
    make_array(data.nulls(nulls).build().expect("values of the type's width"))
}

/// Which rows are NULL, if any is.
pub fn nulls(array: &dyn Array) -> Option<NullBuffer> {
    array.logical_nulls().filter(|nulls| nulls.null_count() > 0)
}

/// Returns the words of a narrow or wide array. The words of NULL rows are unspecified.
pub fn words(field: &Field, array: &dyn Array) -> Result<ScalarBuffer<i64>, Failure> {
    fn map<T: ArrowNativeType>(array: &dyn Array, word: impl Fn(T) -> i64) -> ScalarBuffer<i64> {
        native::<T>(array).iter().map(|&value| word(value)).collect::<Vec<_>>().into()
    }
    Ok(match array.data_type() {
        DataType::Null => vec![0; array.len()].into(),
        DataType::Boolean => array.as_boolean().values().iter().map(i64::from).collect(),
        DataType::Int8 => map::<i8>(array, i64::from),
        DataType::Int16 => map::<i16>(array, i64::from),
        DataType::Int32 | DataType::Date32 | DataType::Decimal32(..) => map::<i32>(array, i64::from),
        DataType::UInt8 => map::<u8>(array, i64::from),
        DataType::UInt16 => map::<u16>(array, i64::from),
        DataType::UInt32 => map::<u32>(array, i64::from),
        DataType::UInt64 => map::<u64>(array, |value| value as i64 ^ i64::MIN),
        DataType::Float32 => map(array, word_of_single),
        DataType::Float64 => map(array, word_of_double),
        DataType::Decimal128(..) => {
            let too_long =
                |(row, &value): (usize, &i128)| value != i128::from(value as i64) && array.is_valid(row);
            if native::<i128>(array).iter().enumerate().any(too_long) {
                let (name, declared) = (field.name(), field.data_type());
                return Err(Failure::data(format!(
                    "a value of {name} has more digits than its type {declared}"
                )));
            }
            map::<i128>(array, |value| value as i64)
        }
        other if other.primitive_width() == Some(8) => native(array),
        other => return Err(Failure::internal(format!("{} has the unexpected type {other}", field.name()))),
    })
}

/// Like [`words`], for floats. But -0 has the word before that of 0, from which [`from_words`] restores it.
pub fn words_with_signs(array: &dyn Array) -> ScalarBuffer<i64> {
    let signed = |word: i64, is_negative: bool| word - i64::from(word == 0 && is_negative);
    match array.data_type() {
        DataType::Float32 => {
            native::<f32>(array).iter().map(|&it| signed(word_of_single(it), it.is_sign_negative())).collect()
        }
        _ => {
            native::<f64>(array).iter().map(|&it| signed(word_of_double(it), it.is_sign_negative())).collect()
        }
    }
}

pub fn from_words(data_type: &DataType, words: &[i64], nulls: Option<NullBuffer>) -> ArrayRef {
    fn map<T>(words: &[i64], value: impl Fn(i64) -> T) -> Vec<T> {
        words.iter().map(|&word| value(word)).collect()
    }
    match data_type {
        DataType::Null => Arc::new(NullArray::new(words.len())),
        DataType::Boolean => {
            Arc::new(BooleanArray::new(words.iter().map(|&word| word != 0).collect(), nulls))
        }
        DataType::UInt64 => primitive(data_type, map(words, |word| word ^ i64::MIN), nulls),
        DataType::Float32 => primitive(data_type, map(words, single_of), nulls),
        DataType::Float64 => primitive(data_type, map(words, double_of), nulls),
        _ => match data_type.primitive_width() {
            Some(1) => primitive(data_type, map(words, |word| word as i8), nulls),
            Some(2) => primitive(data_type, map(words, |word| word as i16), nulls),
            Some(4) => primitive(data_type, map(words, |word| word as i32), nulls),
            Some(16) => primitive(data_type, map(words, i128::from), nulls),
            _ => primitive(data_type, words.to_vec(), nulls),
        },
    }
}

fn word_of_single(value: f32) -> i64 {
    let bits = if value.is_nan() { f32::NAN } else { value + 0.0 }.to_bits() as i32;
    (bits ^ ((bits >> 31) & i32::MAX)).into()
}

fn word_of_double(value: f64) -> i64 {
    let bits = if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits() as i64;
    bits ^ ((bits >> 63) & i64::MAX)
}

fn single_of(word: i64) -> f32 {
    f32::from_bits((word as i32 ^ ((word as i32 >> 31) & i32::MAX)) as u32)
}

fn double_of(word: i64) -> f64 {
    f64::from_bits((word ^ ((word >> 63) & i64::MAX)) as u64)
}

/// The words of these values of a floating-point type.
pub fn float_words(data_type: &DataType, values: &[f64]) -> ColumnVector {
    match data_type {
        DataType::Float32 => values.iter().map(|&value| word_of_single(value as f32)).collect(),
        _ => values.iter().map(|&value| word_of_double(value)).collect(),
    }
}

/// The inverse of [`float_words`].
pub fn floats_of(data_type: &DataType, words: &[i64]) -> Vec<f64> {
    match data_type {
        DataType::Float32 => words.iter().map(|&word| single_of(word).into()).collect(),
        _ => words.iter().map(|&word| double_of(word)).collect(),
    }
}

/// Returns the strings of an array of [`StorageClass::Bytes`]. The strings of NULL rows are unspecified.
pub fn strings(array: &dyn Array) -> BinaryArray {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().clone().into(),
        DataType::Binary => array.as_binary().clone(),
        DataType::Dictionary(..) => {
            let array = array.as_any_dictionary();
            strings(
                &arrow::compute::take(array.values(), array.keys(), None)
                    .expect("keys within their dictionary"),
            )
        }
        nested if nested.is_nested() => with_canonical_floats(&array.slice(0, array.len()))
            .and_then(|values| pack(&values))
            .expect("a nested type of a plan can be packed"),
        _ => BinaryArray::from_iter_values(
            native::<i128>(array).iter().map(|value| (value ^ i128::MIN).to_be_bytes()),
        ),
    }
}

pub fn from_strings<'a>(data_type: &DataType, strings: impl Iterator<Item = Option<&'a [u8]>>) -> ArrayRef {
    if data_type.is_nested() {
        return unpack(strings, data_type).expect("the strings are packed values");
    }
    let strings: BinaryArray = strings.collect();
    match data_type {
        DataType::Utf8 => Arc::new(StringArray::from(strings)),
        DataType::Binary => Arc::new(strings),
        _ => {
            let value = |string: &[u8]| i128::from_be_bytes(string.try_into().expect("16 bytes")) ^ i128::MIN;
            let values = strings.iter().map(|string| string.map_or(0, value)).collect();
            primitive(data_type, values, strings.nulls().cloned())
        }
    }
}

/// About the size of the longest value, in bytes.
pub fn longest(array: &dyn Array) -> usize {
    let values = array.as_any_dictionary_opt().map_or(array, |array| array.values());
    let longest = || tidewater_nested::row_offsets(values).lengths().fold(0, usize::max);
    values.data_type().primitive_width().unwrap_or_else(longest)
}
