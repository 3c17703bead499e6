//! Converts rows to the column vectors of records, and back. Every bit of a value survives, so -0.0 stays negative.
//!
//! A column has one vector that marks its NULLs, and one or two for its values, which are zero or empty where it is NULL.
//! Equal rows therefore have equal records. A vector of zeros takes no room in a run.

use arrow::array::BinaryArray;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use tidewater_batch::{Column, Rows, Strings, Values};
use tidewater_record::{ColumnVector, ColumnarBatch, hash_vectors};
use tidewater_types::RowTally;

const TALLY_SEED: u64 = 0x1319_8a2e_0370_7344;

pub fn encode(buckets: ColumnVector, rows: &Rows) -> ColumnarBatch {
    let mut vectors = vec![buckets];
    for Column { values, nulls } in &rows.columns {
        let null_rows = nulls.as_ref().map(|nulls| !nulls.inner());
        let null_rows = null_rows.as_ref();
        vectors.push(null_rows.map_or(ColumnVector::ZERO, |rows| rows.iter().map(i64::from).collect()));
        let vector = match values {
            Values::I64(numbers) if nulls.is_none() => ColumnVector::Words(numbers.clone()),
            Values::I8(numbers) => words(numbers, null_rows, i64::from),
            Values::I16(numbers) => words(numbers, null_rows, i64::from),
            Values::I32(numbers) => words(numbers, null_rows, i64::from),
            Values::I64(numbers) => words(numbers, null_rows, i64::from),
            Values::U8(numbers) => words(numbers, null_rows, i64::from),
            Values::U16(numbers) => words(numbers, null_rows, i64::from),
            Values::U32(numbers) => words(numbers, null_rows, i64::from),
            Values::U64(numbers) => words(numbers, null_rows, |number| number as i64),
            Values::F32(numbers) => words(numbers, null_rows, |number| number.to_bits().into()),
            Values::F64(numbers) => words(numbers, null_rows, |number| number.to_bits() as i64),
            Values::I128(numbers) => {
                vectors.push(words(numbers, null_rows, |number| number as i64));
                // This is zero if the number fits the low word, even if it is negative.
                words(numbers, null_rows, |number| (number >> 64) as i64 ^ number as i64 >> 63)
            }
            Values::Strings(strings) => bytes(strings, null_rows),
        };
        vectors.push(vector);
    }
    ColumnarBatch { rows: rows.count, vectors }
}

fn words<T: Copy>(numbers: &[T], null_rows: Option<&BooleanBuffer>, word: impl Fn(T) -> i64) -> ColumnVector {
    let mut words = Vec::from_iter(numbers.iter().map(|&number| word(number)));
    null_rows.iter().flat_map(|rows| rows.set_indices()).for_each(|row| words[row] = 0);
    ColumnVector::Words(words.into())
}

fn bytes(strings: &Strings, null_rows: Option<&BooleanBuffer>) -> ColumnVector {
    match null_rows.filter(|rows| rows.set_indices().any(|row| !strings.get(row).is_empty())) {
        Some(is_null) => ColumnVector::strings((0..is_null.len()).map(|row| match is_null.value(row) {
            true => &[],
            false => strings.get(row),
        })),
        None => {
            let offsets = OffsetBuffer::new(strings.offsets.clone());
            ColumnVector::Bytes(BinaryArray::new(offsets, strings.bytes.clone(), None))
        }
    }
}

/// `layout` has the columns that were encoded, and need have no rows.
pub fn decode(records: &ColumnarBatch, layout: &Rows) -> Rows {
    let count = records.rows;
    let mut vectors = records.vectors.iter().skip(1);
    let mut next = || vectors.next().cloned().unwrap_or(ColumnVector::ZERO);
    let column = |like: &Column| {
        let null_rows = Some(next()).filter(|vector| !vector.is_zero()).map(|vector| vector.words(count));
        let nulls =
            null_rows.map(|it| NullBuffer::new(BooleanBuffer::collect_bool(count, |row| it[row] == 0)));
        let vector = next();
        let words = || vector.words(count);
        let values = match like.values {
            Values::I8(_) => Values::I8(words().iter().map(|&word| word as i8).collect()),
            Values::I16(_) => Values::I16(words().iter().map(|&word| word as i16).collect()),
            Values::I32(_) => Values::I32(words().iter().map(|&word| word as i32).collect()),
            Values::I64(_) => Values::I64(words()),
            Values::U8(_) => Values::U8(words().iter().map(|&word| word as u8).collect()),
            Values::U16(_) => Values::U16(words().iter().map(|&word| word as u16).collect()),
            Values::U32(_) => Values::U32(words().iter().map(|&word| word as u32).collect()),
            Values::U64(_) => Values::U64(words().into_inner().into()),
            Values::F32(_) => Values::F32(words().iter().map(|&word| f32::from_bits(word as u32)).collect()),
            Values::F64(_) => Values::F64(words().into_inner().into()),
            Values::I128(_) => {
                let whole = |(&low, &high): (&i64, &i64)| i128::from(low) ^ i128::from(high) << 64;
                Values::I128(words().iter().zip(&next().words(count)).map(whole).collect())
            }
            Values::Strings(_) => Values::Strings(match &vector {
                ColumnVector::Bytes(array) => {
                    Strings { offsets: array.offsets().inner().clone(), bytes: array.values().clone() }
                }
                _ => Strings { offsets: vec![0; count + 1].into(), bytes: Buffer::default() },
            }),
        };
        Column { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }
    };
    Rows { count, columns: layout.columns.iter().map(column).collect() }
}

/// `hashes` is only a buffer.
pub fn tally(records: &ColumnarBatch, hashes: &mut Vec<u64>) -> RowTally {
    hash_vectors(&records.vectors, records.rows, TALLY_SEED, hashes);
    RowTally { rows: records.rows as u64, checksum: hashes.iter().copied().fold(0, u64::wrapping_add) }
}
