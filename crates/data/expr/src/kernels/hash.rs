//! Spark's `xxhash64` and `hash`. The second is MurmurHash3, except that each of a string's last bytes is mixed in as a whole word, so no library has it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type};
use datafusion_common::{Result, exec_err};
use tidewater_nested::{Lists, with_canonical_floats};

use super::convert;

const SEED: u32 = 42;

/// Hashes a row's value with a seed.
type Hasher = Box<dyn Fn(usize, u32) -> u32>;

pub fn murmur3(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let hash = in_turn(operands)?;
    Ok(Arc::new(Int32Array::from_iter_values((0..operands[0].len()).map(|row| hash(row, SEED) as i32))))
}

/// Each hash is the seed of the next.
fn in_turn(arrays: &[ArrayRef]) -> Result<Hasher> {
    let hashers = arrays.iter().map(hasher).collect::<Result<Vec<_>>>()?;
    Ok(Box::new(move |row, seed| hashers.iter().fold(seed, |seed, hash| hash(row, seed))))
}

fn hasher(array: &ArrayRef) -> Result<Hasher> {
    use DataType::*;
    macro_rules! words {
        ($array:expr, $type:ty) => {{
            let values = $array.as_primitive::<$type>().clone();
            Box::new(move |row, seed| of_bytes(&values.value(row).to_le_bytes(), seed))
        }};
    }
    let hash: Hasher = match *array.data_type() {
        Null | Boolean | Int8 | Int16 | Int32 | Date32 => words!(convert(array, &Int32)?, Int32Type),
        Int64 | Timestamp(..) | Duration(_) => words!(convert(array, &Int64)?, Int64Type),
        Float32 => words!(with_canonical_floats(array)?, Float32Type),
        Float64 => words!(with_canonical_floats(array)?, Float64Type),
        Utf8 | Binary => {
            let strings = convert(array, &Binary)?.as_binary::<i32>().clone();
            Box::new(move |row, seed| of_bytes(strings.value(row), seed))
        }
        Decimal128(precision, _) => {
            let decimals = array.as_primitive::<Decimal128Type>().clone();
            Box::new(move |row, seed| match decimals.value(row) {
                unscaled if precision <= 18 => of_bytes(&(unscaled as i64).to_le_bytes(), seed),
                // Java's BigInteger has the fewest bytes that hold the sign.
                unscaled => of_bytes(
                    &unscaled.to_be_bytes()
                        [((unscaled ^ unscaled >> 127).leading_zeros() as usize - 1) / 8..],
                    seed,
                ),
            })
        }
        Struct(_) => in_turn(array.as_struct().columns())?,
        List(_) => {
            let lists = Lists::of(array)?;
            let hash = hasher(&lists.elements)?;
            Box::new(move |row, seed| lists.range(row).fold(seed, |seed, element| hash(element, seed)))
        }
        ref other => return exec_err!("hash cannot take {other}"),
    };
    Ok(match array.logical_nulls() {
        Some(nulls) => Box::new(move |row, seed| if nulls.is_valid(row) { hash(row, seed) } else { seed }),
        None => hash,
    })
}

#[inline]
fn of_bytes(bytes: &[u8], seed: u32) -> u32 {
    let mix = |hash: u32, word: u32| {
        let word = word.wrapping_mul(0xcc9e_2d51).rotate_left(15).wrapping_mul(0x1b87_3593);
        (hash ^ word).rotate_left(13).wrapping_mul(5).wrapping_add(0xe654_6b64)
    };
    let (words, rest) = bytes.as_chunks();
    let words =
        words.iter().map(|&word| u32::from_le_bytes(word)).chain(rest.iter().map(|&byte| byte as i8 as u32));
    let hash = words.fold(seed, mix) ^ bytes.len() as u32;
    let hash = (hash ^ hash >> 16).wrapping_mul(0x85eb_ca6b);
    let hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2_ae35);
    hash ^ hash >> 16
}

/// The library's function panics if all its operands are constants, so it is given only arrays.
pub fn xxhash64(operands: &[ArrayRef]) -> Result<ArrayRef> {
    use datafusion_expr::{ColumnarValue, ScalarFunctionArgs};
    let field = |kind: &DataType| Arc::new(arrow::datatypes::Field::new("", kind.clone(), true));
    let rows = operands.first().map_or(0, |it| it.len());
    let call = ScalarFunctionArgs {
        args: operands.iter().cloned().map(ColumnarValue::Array).collect(),
        arg_fields: operands.iter().map(|it| field(it.data_type())).collect(),
        number_rows: rows,
        return_field: field(&DataType::Int64),
        config_options: crate::compile::OPTIONS.clone(),
    };
    datafusion_spark::function::hash::xxhash64().invoke_with_args(call)?.into_array(rows)
}
