//! One column in a plain layout, and the kernels that move and compare its values.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BooleanArray, NullArray, StringArray, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Int32Type};
use tidewater_nested::{pack, unpack};
use tidewater_sys::{prefetch, prefetch_to_l2};
use tidewater_types::Failure;

use crate::value::{Order, Value};

/// Stands for a missing row among the numbers of rows.
pub const NO_ROW: u32 = u32::MAX;
/// A string of up to this many bytes is copied without a call or a branch on its length.
const SHORT_STRING_BYTES: usize = 64;
const PREFETCH_ROWS: usize = 32;
const CACHE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Column {
    /// The values of NULL rows are unspecified.
    pub values: Values,
    pub nulls: Option<NullBuffer>,
}

/// A Boolean takes a byte. A nested value is [packed](pack) into a string.
#[derive(Clone, Debug)]
pub enum Values {
    I8(ScalarBuffer<i8>),
    I16(ScalarBuffer<i16>),
    I32(ScalarBuffer<i32>),
    I64(ScalarBuffer<i64>),
    I128(ScalarBuffer<i128>),
    U8(ScalarBuffer<u8>),
    U16(ScalarBuffer<u16>),
    U32(ScalarBuffer<u32>),
    U64(ScalarBuffer<u64>),
    F32(ScalarBuffer<f32>),
    F64(ScalarBuffer<f64>),
    Strings(Strings),
}

#[derive(Clone, Debug)]
pub struct Strings {
    /// There is one more than there are rows.
    pub offsets: ScalarBuffer<i32>,
    pub bytes: Buffer,
}

/// Matches [`Values`] with one arm for all buffers of a [`Value`], and one for [`Strings`].
#[macro_export]
macro_rules! match_values {
    ($values:expr, $numbers:pat => $fixed:expr, $strings:pat => $variable:expr $(,)?) => {
        match $values {
            $crate::Values::I8($numbers) => $fixed,
            $crate::Values::I16($numbers) => $fixed,
            $crate::Values::I32($numbers) => $fixed,
            $crate::Values::I64($numbers) => $fixed,
            $crate::Values::I128($numbers) => $fixed,
            $crate::Values::U8($numbers) => $fixed,
            $crate::Values::U16($numbers) => $fixed,
            $crate::Values::U32($numbers) => $fixed,
            $crate::Values::U64($numbers) => $fixed,
            $crate::Values::F32($numbers) => $fixed,
            $crate::Values::F64($numbers) => $fixed,
            $crate::Values::Strings($strings) => $variable,
        }
    };
}

impl Column {
    /// `array` may have any physical type that a scan returns for `data_type`.
    pub fn of(array: &ArrayRef, data_type: &DataType) -> Result<Self, Failure> {
        if let Some(dictionary) = array.as_dictionary_opt::<Int32Type>() {
            // The key of a NULL may be any number.
            let mut keys = Vec::from_iter(dictionary.keys().values().iter().map(|&key| key as u32));
            let nulls = if_any(dictionary.logical_nulls());
            nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| keys[row] = NO_ROW));
            return Ok(Self { values: Self::of(dictionary.values(), data_type)?.take_values(&keys), nulls });
        }
        if array.data_type() != data_type && !data_type.is_null() {
            let converted = tidewater_expr::to_logical(array, data_type);
            return Self::of(&converted.map_err(|error| Failure::data(error.to_string()))?, data_type);
        }
        let strings = |offsets: &OffsetBuffer<i32>, bytes: &Buffer| {
            Values::Strings(Strings { offsets: offsets.inner().clone(), bytes: bytes.clone() })
        };
        let values = match (data_type, data_type.primitive_width()) {
            (DataType::Null, _) => {
                return Ok(Self::new(vec![0u8; array.len()], Some(NullBuffer::new_null(array.len()))));
            }
            (DataType::Boolean, _) => Values::U8(array.as_boolean().values().iter().map(u8::from).collect()),
            (DataType::Utf8, _) => strings(array.as_string().offsets(), array.as_string::<i32>().values()),
            (DataType::Binary, _) => strings(array.as_binary().offsets(), array.as_binary::<i32>().values()),
            (DataType::List(_) | DataType::Map(..) | DataType::Struct(_), _) => {
                let packed = pack(array).map_err(|error| Failure::data(error.to_string()))?;
                strings(packed.offsets(), packed.values())
            }
            (DataType::Float32, _) => numbers::<f32>(array),
            (DataType::Float64, _) => numbers::<f64>(array),
            (DataType::UInt8, _) => numbers::<u8>(array),
            (DataType::UInt16, _) => numbers::<u16>(array),
            (DataType::UInt32, _) => numbers::<u32>(array),
            (DataType::UInt64, _) => numbers::<u64>(array),
            (_, Some(1)) => numbers::<i8>(array),
            (_, Some(2)) => numbers::<i16>(array),
            (_, Some(4)) => numbers::<i32>(array),
            (_, Some(8)) => numbers::<i64>(array),
            (_, Some(16)) => numbers::<i128>(array),
            _ => return Err(Failure::data(format!("values of type {data_type} cannot be joined or sorted"))),
        };
        Ok(Self { values, nulls: if_any(array.logical_nulls()) })
    }

    pub fn new<T: Value>(values: Vec<T>, nulls: Option<NullBuffer>) -> Self {
        Self { values: T::wrap(values.into()), nulls: if_any(nulls) }
    }

    /// `data_type` must be the one that the column was made for.
    pub fn into_array(self, data_type: &DataType) -> ArrayRef {
        let len = self.rows();
        match (data_type, self.values) {
            (DataType::Null, _) => Arc::new(NullArray::new(len)),
            (DataType::Boolean, Values::U8(bytes)) => Arc::new(BooleanArray::new(
                BooleanBuffer::collect_bool(len, |row| bytes[row] != 0),
                self.nulls,
            )),
            (_, values) => match_values!(values,
                numbers => primitive_array(data_type, len, numbers.into_inner(), self.nulls),
                Strings { offsets, bytes } => match data_type {
                    DataType::Utf8 => Arc::new(StringArray::new(OffsetBuffer::new(offsets), bytes, self.nulls)),
                    DataType::Binary => Arc::new(BinaryArray::new(OffsetBuffer::new(offsets), bytes, self.nulls)),
                    nested => unpack(&BinaryArray::new(OffsetBuffer::new(offsets), bytes, self.nulls), nested)
                        .expect("the strings are packed values"),
                },
            ),
        }
    }

    pub fn rows(&self) -> usize {
        match_values!(&self.values, numbers => numbers.len(), strings => strings.offsets.len() - 1)
    }

    /// The size of its rows, which may be only a part of its buffers.
    pub fn bytes(&self) -> usize {
        let values = match_values!(&self.values,
            numbers => numbers.inner().len(),
            strings => strings.offsets.inner().len() + strings.span().len(),
        );
        values + self.rows().div_ceil(8)
    }

    #[inline(always)]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        let values = match_values!(&self.values,
            numbers => Value::wrap(numbers.slice(rows.start, rows.len())),
            Strings { offsets, bytes } => {
                Values::Strings(Strings { offsets: offsets.slice(rows.start, rows.len() + 1), bytes: bytes.clone() })
            },
        );
        Self { values, nulls: if_any(self.nulls.as_ref().map(|nulls| nulls.slice(rows.start, rows.len()))) }
    }

    pub fn take(&self, rows: &[u32]) -> Self {
        Self {
            values: self.take_values(rows),
            nulls: self.nulls.as_ref().and_then(|nulls| take_nulls(nulls, rows)),
        }
    }

    /// Like [`Self::take`], but [`NO_ROW`] gives NULL.
    pub fn take_or_null(&self, rows: &[u32]) -> Self {
        match self.nulls {
            Some(_) => self.take(rows),
            None => Self { values: self.take_values(rows), nulls: nulls_unless(rows, |row| row != NO_ROW) },
        }
    }

    fn take_values(&self, rows: &[u32]) -> Values {
        match_values!(&self.values,
            numbers => take_numbers(numbers, rows),
            strings => Values::Strings(strings.take(rows)),
        )
    }

    /// Compares one of its rows with one of a column of the same type.
    #[inline]
    pub fn compare(&self, row: usize, other: &Self, other_row: usize, order: Order) -> Ordering {
        let nulls = (self.is_null(row), other.is_null(other_row));
        if nulls.0 | nulls.1 {
            return if order.nulls_first { nulls.1.cmp(&nulls.0) } else { nulls.0.cmp(&nulls.1) };
        }
        let ascending = match_values!(&self.values,
            numbers => numbers[row].compare(Value::unwrap(&other.values)[other_row], order.is_bitwise),
            strings => strings.get(row).cmp(other.strings().get(other_row)),
        );
        if order.descending { ascending.reverse() } else { ascending }
    }

    /// Whether one of its rows is not distinct from one of a column of the same type.
    #[inline]
    pub fn equals(&self, row: usize, other: &Self, other_row: usize) -> bool {
        let nulls = (self.is_null(row), other.is_null(other_row));
        if nulls.0 | nulls.1 {
            return nulls.0 == nulls.1;
        }
        match_values!(&self.values,
            numbers => numbers[row].equals(Value::unwrap(&other.values)[other_row]),
            strings => strings.get(row) == other.strings().get(other_row),
        )
    }

    /// Sets the bits of `mark` for each row but the first that is distinct from the row before it.
    pub fn mark_changes(&self, mark: u8, marks: &mut [u8]) {
        #[inline(always)]
        fn apply(
            nulls: &Option<NullBuffer>,
            are_equal: impl Iterator<Item = bool>,
            mark: u8,
            marks: &mut [u8],
        ) {
            let rows = marks.iter_mut().skip(1).zip(are_equal);
            let Some(nulls) = nulls else {
                return rows.for_each(|(marks, is_equal)| *marks |= mark * u8::from(!is_equal));
            };
            for (before, (marks, is_equal)) in rows.enumerate() {
                let valid = (nulls.is_valid(before), nulls.is_valid(before + 1));
                *marks |= mark * u8::from((valid.0 != valid.1) | (valid.0 & !is_equal));
            }
        }
        match_values!(&self.values,
            numbers => apply(&self.nulls, numbers.windows(2).map(|pair| pair[0].equals(pair[1])), mark, marks),
            strings => apply(&self.nulls, (1..marks.len()).map(|row| strings.equals_previous(row)), mark, marks),
        );
    }

    /// The column must hold strings.
    #[inline(always)]
    pub fn strings(&self) -> &Strings {
        let Values::Strings(strings) = &self.values else {
            unreachable!("the plan's types have been checked")
        };
        strings
    }
}

impl Strings {
    /// The bytes of a string in each of its digits. The last byte of a digit says how many are left.
    pub const DIGIT_BYTES: usize = 7;

    #[inline(always)]
    pub fn get(&self, row: usize) -> &[u8] {
        &self.bytes[self.offsets[row] as usize..self.offsets[row + 1] as usize]
    }

    /// Strings compare as their digits do. A string goes on after a digit if that ends in a byte over
    /// [`Self::DIGIT_BYTES`].
    #[inline(always)]
    pub fn digit(&self, row: usize, position: usize) -> u64 {
        let start = self.offsets[row] as usize + position * Self::DIGIT_BYTES;
        let left = (self.offsets[row + 1] as usize).saturating_sub(start).min(Self::DIGIT_BYTES + 1);
        let rest = self.bytes.get(start..).unwrap_or_default();
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 8];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        u64::from_be_bytes(word) & !(u64::MAX >> (8 * left.min(Self::DIGIT_BYTES))) | left as u64
    }

    #[inline(always)]
    pub fn goes_on_after(digit: u64) -> bool {
        digit as u8 > Self::DIGIT_BYTES as u8
    }

    /// The part of `bytes` that the rows use.
    pub fn span(&self) -> Range<usize> {
        self.offsets[0] as usize..self.offsets[self.offsets.len() - 1] as usize
    }

    #[inline(always)]
    fn equals_previous(&self, row: usize) -> bool {
        let [before, start, end] = [row - 1, row, row + 1].map(|at| self.offsets[at] as usize);
        match (self.bytes[before..].first_chunk(), self.bytes[start..].first_chunk()) {
            (Some(&left), Some(&right)) if end - start <= size_of::<u128>() => {
                let same_bits =
                    (u128::from_le_bytes(left) ^ u128::from_le_bytes(right)).trailing_zeros() as usize;
                (start - before == end - start) & (same_bits >= 8 * (end - start))
            }
            _ => self.bytes[before..start] == self.bytes[start..end],
        }
    }

    /// A row that does not exist gives an empty string.
    fn take(&self, rows: &[u32]) -> Self {
        let source = (&self.offsets[..], self.bytes.as_slice());
        let mut starts = vec![0; rows.len()];
        let mut offsets = vec![0; rows.len() + 1];
        let mut total = 0;
        for (at, ((&row, start), end)) in rows.iter().zip(&mut starts).zip(&mut offsets[1..]).enumerate() {
            prefetch(source.0, rows.get(at + PREFETCH_ROWS).map_or(0, |&row| row as usize));
            if let Some(&[from, to]) = source.0.get(row as usize..row as usize + 2) {
                *start = from as u32;
                total += (to - from) as usize;
            }
            *end = total as i32;
        }
        assert!(total <= i32::MAX as usize, "batches are cut by their size");
        let mut bytes = vec![0u8; total + SHORT_STRING_BYTES];
        match total / rows.len().max(1) {
            ..=12 => copy_strings::<16>(source.1, &starts, &offsets, &mut bytes),
            13..=24 => copy_strings::<32>(source.1, &starts, &offsets, &mut bytes),
            _ => copy_strings::<SHORT_STRING_BYTES>(source.1, &starts, &offsets, &mut bytes),
        }
        bytes.truncate(total);
        Self { offsets: offsets.into(), bytes: Buffer::from_vec(bytes) }
    }
}

fn copy_strings<const SHORT: usize>(source: &[u8], starts: &[u32], offsets: &[i32], bytes: &mut [u8]) {
    for (at, (&start, ends)) in starts.iter().zip(offsets.windows(2)).enumerate() {
        let ahead = starts.get(at + PREFETCH_ROWS).map_or(0, |&start| start as usize);
        prefetch(source, ahead);
        prefetch(source, ahead + SHORT - 1);
        let len = (ends[1] - ends[0]) as usize;
        let from = &source[start as usize..];
        let to = &mut bytes[ends[0] as usize..];
        match from.first_chunk::<SHORT>() {
            Some(chunk) if len <= SHORT => to[..SHORT].copy_from_slice(chunk),
            _ => copy_long(&from[..len], to),
        }
    }
}

/// NULL for each item that fails a test. It is `None` if all pass.
#[inline(always)]
pub fn nulls_unless<T: Copy>(items: &[T], is_valid: impl Fn(T) -> bool) -> Option<NullBuffer> {
    let byte_of =
        |items: &[T]| items.iter().rev().fold(0, |bits, &item| bits << 1 | u8::from(is_valid(item)));
    let (whole, rest) = items.as_chunks::<8>();
    let bits = Vec::from_iter(whole.iter().map(|items| byte_of(items)).chain([byte_of(rest)]));
    if_any(Some(NullBuffer::new(BooleanBuffer::new(Buffer::from_vec(bits), 0, items.len()))))
}

/// [`NO_ROW`] gives NULL.
fn take_nulls(nulls: &NullBuffer, rows: &[u32]) -> Option<NullBuffer> {
    let (bits, offset) = (nulls.validity(), nulls.offset());
    nulls_unless(rows, |row| {
        let at = offset + row as usize;
        bits.get(at / 8).unwrap_or(&0) >> (at % 8) & 1 != 0
    })
}

/// The compiler would otherwise merge the copy of a short string into this call.
#[inline(never)]
fn copy_long(from: &[u8], to: &mut [u8]) {
    to[..from.len()].copy_from_slice(from);
}

fn if_any(nulls: Option<NullBuffer>) -> Option<NullBuffer> {
    nulls.filter(|nulls| nulls.null_count() > 0)
}

fn numbers<T: Value>(array: &dyn Array) -> Values {
    let data = array.to_data();
    let bytes =
        data.buffers()[0].slice_with_length(data.offset() * size_of::<T>(), data.len() * size_of::<T>());
    // An interval is aligned for its fields, and not for its whole width.
    let is_aligned = bytes.as_ptr().cast::<T>().is_aligned();
    T::wrap(if is_aligned { bytes } else { Buffer::from_slice_ref(bytes.as_slice()) }.into())
}

fn primitive_array(data_type: &DataType, len: usize, values: Buffer, nulls: Option<NullBuffer>) -> ArrayRef {
    let data = ArrayData::builder(data_type.clone()).len(len).add_buffer(values).nulls(nulls);
    make_array(data.build().expect("the values have the type's width"))
}

/// A row that does not exist gives an unspecified value.
fn take_numbers<T: Value>(numbers: &[T], rows: &[u32]) -> Values {
    T::wrap(match numbers.len().checked_sub(1) {
        Some(last) if size_of_val(numbers) > CACHE_BYTES => {
            let take = |(at, &row): (usize, &u32)| {
                prefetch_to_l2(numbers, rows[(at + 2 * PREFETCH_ROWS).min(rows.len() - 1)] as usize);
                numbers[last.min(row as usize)]
            };
            Vec::from_iter(rows.iter().enumerate().map(take)).into()
        }
        Some(last) => Vec::from_iter(rows.iter().map(|&row| numbers[last.min(row as usize)])).into(),
        None => vec![T::default(); rows.len()].into(),
    })
}
