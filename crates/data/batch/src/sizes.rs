//! Upper bounds on the sizes of rows, by which batches are cut before they are made.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Int32Type};

use crate::column::Column;
use crate::match_values;

const MAX_SHORT_STRING_BYTES: usize = 128;

/// The most that a batch or a block may hold. One row is always allowed.
#[derive(Clone, Copy, Debug)]
pub struct SizeLimit {
    pub rows: usize,
    pub bytes: usize,
}

#[derive(Default)]
pub struct RowSizes {
    /// What the columns without long strings take at most.
    fixed_bytes: usize,
    /// The other columns are measured row by row, so that a few long strings do not make every row count as long.
    long_columns: Vec<LongStrings>,
}

struct LongStrings {
    offsets: ScalarBuffer<i32>,
    dictionary_keys: Option<ScalarBuffer<i32>>,
}

impl RowSizes {
    pub fn of<'a>(columns: impl IntoIterator<Item = &'a Column>) -> Self {
        fn width<T>(_: &[T]) -> usize {
            size_of::<T>()
        }
        let mut sizes = Self::default();
        for column in columns {
            match_values!(&column.values,
                numbers => sizes.fixed_bytes += width(numbers),
                strings => sizes.add_strings(&strings.offsets, None),
            );
        }
        sizes
    }

    /// The sizes that the rows have once their dictionaries are decoded.
    pub fn of_arrays<'a>(arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Self {
        let mut sizes = Self::default();
        for array in arrays {
            let (values, keys) = match array.as_dictionary_opt::<Int32Type>() {
                Some(dictionary) => (dictionary.values(), Some(dictionary.keys().values())),
                None => (array, None),
            };
            match values.data_type() {
                DataType::Utf8 => sizes.add_strings(values.as_string().offsets().inner(), keys),
                DataType::Binary => sizes.add_strings(values.as_binary().offsets().inner(), keys),
                nested if nested.is_nested() => {
                    sizes.add_strings(tidewater_nested::row_offsets(values).inner(), keys)
                }
                decimal if decimal.is_decimal() => sizes.fixed_bytes += size_of::<i128>(),
                DataType::Null | DataType::Boolean => sizes.fixed_bytes += 1,
                other => {
                    let mean = || values.get_buffer_memory_size() / values.len().max(1);
                    sizes.fixed_bytes += other.primitive_width().unwrap_or_else(mean);
                }
            }
        }
        sizes
    }

    fn add_strings(&mut self, offsets: &ScalarBuffer<i32>, keys: Option<&ScalarBuffer<i32>>) {
        self.fixed_bytes += size_of::<i32>();
        let strings = LongStrings { offsets: offsets.clone(), dictionary_keys: keys.cloned() };
        let longest = match keys {
            Some(keys) if offsets.len() > 8 * keys.len() => {
                (0..keys.len()).map(|row| strings.bytes(row)).fold(0, usize::max)
            }
            _ => offsets[1..].iter().zip(offsets.iter()).map(|(end, start)| end - start).fold(0, i32::max)
                as usize,
        };
        match longest {
            ..=MAX_SHORT_STRING_BYTES => self.fixed_bytes += longest,
            _ => self.long_columns.push(strings),
        }
    }

    /// A bound that holds for every row, unless some are long.
    pub fn uniform_bytes(&self) -> Option<usize> {
        self.long_columns.is_empty().then_some(self.fixed_bytes)
    }

    /// A row that does not exist has no long strings.
    #[inline]
    pub fn bytes(&self, row: usize) -> usize {
        self.fixed_bytes + self.long_columns.iter().map(|column| column.bytes(row)).sum::<usize>()
    }

    /// Cuts a list of `count` rows into pieces within a limit.
    pub fn pieces(
        &self,
        count: usize,
        limit: SizeLimit,
        row_at: impl Fn(usize) -> usize,
    ) -> impl Iterator<Item = Range<usize>> {
        Self::cut(count, limit, self.uniform_bytes(), move |at| self.bytes(row_at(at)))
    }

    /// Like [`Self::pieces`], for any items. It measures them one by one only without `uniform_bytes`.
    pub fn cut(
        count: usize,
        limit: SizeLimit,
        uniform_bytes: Option<usize>,
        bytes_at: impl Fn(usize) -> usize,
    ) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let left = Some(count - start).filter(|&left| left > 0)?;
            let rows = match uniform_bytes {
                Some(bytes) => {
                    left.div_ceil(left.div_ceil((limit.bytes / bytes.max(1)).clamp(1, limit.rows)))
                }
                None => {
                    let mut bytes = 0;
                    let fits = |&at: &usize| {
                        bytes += bytes_at(at);
                        bytes <= limit.bytes
                    };
                    (start..count).take(limit.rows).take_while(fits).count().max(1)
                }
            };
            start += rows;
            Some(start - rows..start)
        })
    }
}

impl LongStrings {
    #[inline]
    fn bytes(&self, row: usize) -> usize {
        // The key of a NULL may be any number.
        let key = |keys: &ScalarBuffer<i32>| keys.get(row).map_or(u32::MAX, |&key| key as u32) as usize;
        let at = self.dictionary_keys.as_ref().map_or(row, key);
        self.offsets.get(at..at + 2).map_or(0, |ends| (ends[1] - ends[0]) as usize)
    }
}
