//! What a column chunk's statistics prove about its values.
//!
//! A row group that is pruned by mistake gives a wrong answer and no error, so whatever is in
//! doubt is treated as unknown:
//!
//! - Statistics count only if their writer is known to get them right: see [`CreatedBy`].
//! - The old `min` and `max` prune nothing. Writers compared them as signed bytes, whatever the type. But many
//!   writers repeat the new bounds there, so copies that differ may be damaged, and then neither counts.
//! - The new ones count only if the footer names the order that they were taken in.
//! - Bounds that contradict each other, their type or the count of NULLs prove nothing.
//! - Bounds are not used for types with no defined sort order, nor for decimals of varying length, which
//!   even current writers compare as unsigned bytes.
//! - Bounds leave NaN out, and NaN is the greatest float here. It is assumed, unless it was counted.
//! - A bound may have been truncated, so it is never taken for a value, unless the two are equal and
//!   neither is marked as inexact.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryArray, BooleanArray, Float32Array, Float64Array, StringArray, make_array,
    new_null_array,
};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use parquet::basic::Type;
use tidewater_fileio::{ByteStream, RangeReader, Result};

use super::convert::decimal_from_bytes;
use super::created_by::CreatedBy;
use super::page_statistics::PageLocations;
use super::schema::LeafColumn;
use super::thrift::{FieldType, ThriftReader, short_bytes};
use crate::statistics_checksum::StatisticsChecksum;
use crate::types::stored_type;

// The fields of Thrift's `ColumnOrder`.
const TYPE_DEFINED_ORDER: i64 = 1;
const IEEE_754_TOTAL_ORDER: i64 = 2;

#[derive(Clone, Default)]
pub(super) struct Statistics {
    min_value: Option<Vec<u8>>,
    max_value: Option<Vec<u8>>,
    null_count: Option<i64>,
    nan_count: Option<i64>,
    has_inexact_bound: bool,
    differs_from_old_bounds: bool,
    pub locations: PageLocations,
}

impl Statistics {
    pub fn read(reader: &mut impl ByteStream) -> Result<Self> {
        let mut read = Self::default();
        let mut old_max = None;
        let mut old_min = None;
        reader.fields(|reader, id, kind| match (id, kind) {
            (1, FieldType::BINARY) => short_bytes(reader).map(|bound| old_max = bound),
            (2, FieldType::BINARY) => short_bytes(reader).map(|bound| old_min = bound),
            (3, FieldType::I64) => reader.zigzag().map(|count| read.null_count = Some(count)),
            (5, FieldType::BINARY) => short_bytes(reader).map(|bound| read.max_value = bound),
            (6, FieldType::BINARY) => short_bytes(reader).map(|bound| read.min_value = bound),
            (7 | 8, FieldType::FALSE) => {
                read.has_inexact_bound = true;
                Ok(())
            }
            (9, FieldType::I64) => reader.zigzag().map(|count| read.nan_count = Some(count)),
            _ => reader.skip_value(kind),
        })?;
        read.differs_from_old_bounds = (old_max.is_some() && old_max != read.max_value)
            || (old_min.is_some() && old_min != read.min_value);
        Ok(read)
    }

    pub fn of_no_rows() -> Self {
        Self { null_count: Some(0), nan_count: Some(0), ..Self::default() }
    }

    pub fn of_index(
        [min_value, max_value]: [Option<Vec<u8>>; 2],
        [null_count, nan_count]: [Option<i64>; 2],
    ) -> Self {
        Self { min_value, max_value, null_count, nan_count, ..Self::default() }
    }

    /// Adds a page's statistics to those of the pages before it. Returns `None` if its bounds are unknown.
    pub fn add_page(&mut self, page: Self, rows: u64, leaf: &LeafColumn, kind: &DataType) -> Option<()> {
        let sum = |total: Option<i64>, own: Option<i64>| total?.checked_add(own.filter(|it| *it >= 0)?);
        self.null_count = sum(self.null_count, page.null_count);
        self.nan_count = sum(self.nan_count, page.nan_count);
        self.has_inexact_bound |= page.has_inexact_bound;
        self.differs_from_old_bounds |= page.differs_from_old_bounds;
        if rows == 0 || page.has_only_nulls(leaf, rows) {
            return Some(());
        }
        Self::widen(&mut self.min_value, page.min_value, false, leaf, kind)?;
        Self::widen(&mut self.max_value, page.max_value, true, leaf, kind)
    }

    /// Makes `bound` cover a page's bound too. Returns `None` if that is unknown, or is no value of the column.
    pub fn widen(
        bound: &mut Option<Vec<u8>>,
        of_page: Option<Vec<u8>>,
        is_upper: bool,
        leaf: &LeafColumn,
        kind: &DataType,
    ) -> Option<()> {
        let of_page = of_page?;
        let order = compare_bounds(&of_page, bound.as_ref().unwrap_or(&of_page), leaf, kind)?;
        if bound.is_none() || order == if is_upper { Ordering::Greater } else { Ordering::Less } {
            *bound = Some(of_page);
        }
        Some(())
    }

    pub fn add_to(&self, checksum: &mut StatisticsChecksum) {
        checksum
            .add([self.min_value.as_deref(), self.max_value.as_deref()], self.null_count.map(|it| it as u64));
    }

    pub fn has_only_nulls(&self, leaf: &LeafColumn, rows: u64) -> bool {
        let has_bounds = self.min_value.is_some() || self.max_value.is_some() || self.differs_from_old_bounds;
        !has_bounds && leaf.is_optional() && self.null_count == Some(rows as i64)
    }

    /// Returns the chunk's bounds in the form that [`PruningFn`](tidewater_fileio::PruningFn) takes.
    pub fn bounds_array(&self, leaf: &LeafColumn, logical: &DataType, rows: u64) -> Option<ArrayRef> {
        if self.differs_from_old_bounds {
            return None;
        }
        let null = new_null_array(logical, 1);
        let (min_value, max_value) = match (&self.min_value, &self.max_value) {
            (Some(min_value), Some(max_value)) => (min_value, max_value),
            _ if self.has_only_nulls(leaf, rows) => return Some(null),
            _ => return None,
        };
        // Equal bounds that were truncated cannot enclose the longer value that they came from.
        if !leaf.has_sort_order || (min_value == max_value && self.has_inexact_bound) {
            return None;
        }
        let bounds = self.decode_bounds([min_value, max_value], leaf, &stored_type(logical))?;
        // A cast that fails gives NULL, which is no bound.
        let bounds = cast(&bounds, logical).ok().filter(|bounds| bounds.null_count() == 0)?;
        let is_constant = min_value == max_value && !logical.is_floating();
        match (leaf.is_optional() && self.null_count != Some(0), is_constant) {
            (true, _) => concat(&[&bounds, &null]).ok(),
            (false, true) => Some(bounds.slice(0, 1)),
            (false, false) => Some(bounds),
        }
    }

    fn decode_bounds(&self, bounds: [&[u8]; 2], leaf: &LeafColumn, kind: &DataType) -> Option<ArrayRef> {
        fn ordered<T: PartialOrd>([min_value, max_value]: [Option<T>; 2]) -> Option<Vec<T>> {
            Some(vec![min_value?, max_value?]).filter(|bounds| bounds[0] <= bounds[1])
        }
        let has_nans = self.nan_count != Some(0);
        Some(match (leaf.physical, kind) {
            (Type::BOOLEAN, _) => {
                let truth = |bound: &[u8]| matches!(bound, [0 | 1]).then(|| bound == [1]);
                Arc::new(BooleanArray::from(ordered(bounds.map(truth))?))
            }
            (Type::FLOAT, _) => {
                let floats = ordered(bounds.map(|bound| bound.try_into().map(f32::from_le_bytes).ok()))?;
                Arc::new(Float32Array::from(vec![floats[0], if has_nans { f32::NAN } else { floats[1] }]))
            }
            (Type::DOUBLE, _) => {
                let floats = ordered(bounds.map(|bound| bound.try_into().map(f64::from_le_bytes).ok()))?;
                Arc::new(Float64Array::from(vec![floats[0], if has_nans { f64::NAN } else { floats[1] }]))
            }
            (_, DataType::Utf8) => {
                Arc::new(StringArray::from(ordered(bounds.map(|it| str::from_utf8(it).ok()))?))
            }
            (_, DataType::Binary) => Arc::new(BinaryArray::from(ordered(bounds.map(Some))?)),
            _ => {
                let width = kind.primitive_width()?;
                let numbers = ordered(bounds.map(|bound| decode_integer(bound, leaf, kind)))?;
                let bytes: Vec<u8> =
                    numbers.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width)).collect();
                let data = ArrayData::builder(kind.clone()).len(2).add_buffer(Buffer::from_slice_ref(bytes));
                make_array(data.build().ok()?)
            }
        })
    }
}

fn compare_bounds(left: &[u8], right: &[u8], leaf: &LeafColumn, kind: &DataType) -> Option<Ordering> {
    let float = |bound: &[u8]| match leaf.physical {
        Type::FLOAT => bound.try_into().ok().map(|it| f32::from_le_bytes(it).into()),
        _ => bound.try_into().ok().map(f64::from_le_bytes),
    };
    match (leaf.physical, kind) {
        (Type::FLOAT | Type::DOUBLE, _) => float(left)?.partial_cmp(&float(right)?),
        (Type::BOOLEAN, _) | (_, DataType::Utf8 | DataType::Binary) => Some(left.cmp(right)),
        _ => Some(decode_integer(left, leaf, kind)?.cmp(&decode_integer(right, leaf, kind)?)),
    }
}

/// Decodes an integer, a decimal's unscaled value or a time. Returns `None` if the column's type cannot hold it.
fn decode_integer(bound: &[u8], leaf: &LeafColumn, kind: &DataType) -> Option<i128> {
    let is_unsigned = kind.is_unsigned_integer();
    let number: i128 = match (leaf.physical, kind) {
        (Type::INT32, _) if is_unsigned => u32::from_le_bytes(bound.try_into().ok()?).into(),
        (Type::INT64, _) if is_unsigned => u64::from_le_bytes(bound.try_into().ok()?).into(),
        (Type::INT32, _) => i32::from_le_bytes(bound.try_into().ok()?).into(),
        (Type::INT64, _) => i64::from_le_bytes(bound.try_into().ok()?).into(),
        (_, DataType::Decimal128(..)) if leaf.width == Some(bound.len()) && !bound.is_empty() => {
            return decimal_from_bytes(bound).ok();
        }
        _ => return None,
    };
    let bits = 8 * kind.primitive_width().filter(|&width| width <= 16)? - usize::from(!is_unsigned);
    matches!(number >> bits, 0 | -1).then_some(number)
}

pub(super) fn read_created_by(reader: &mut RangeReader) -> Result<CreatedBy> {
    Ok(CreatedBy::parse(&short_bytes(reader)?.unwrap_or_default()))
}

/// Reads the footer's `column_orders`, and says for each of these leaves whether its bounds are in the
/// order of its type or, for floats, in IEEE's total order.
pub(super) fn read_known_orders(reader: &mut RangeReader, leaves: &[LeafColumn]) -> Result<Vec<bool>> {
    let mut known = vec![false; leaves.len()];
    for index in 0..reader.list()?.0 as usize {
        let mut order = None;
        reader.fields(|reader, id, kind| reader.skip_value(kind).map(|()| order = Some(id)))?;
        for (leaf, is_known) in leaves.iter().zip(&mut known).filter(|(leaf, _)| leaf.index == index) {
            let is_float = matches!(leaf.physical, Type::FLOAT | Type::DOUBLE);
            *is_known =
                order == Some(TYPE_DEFINED_ORDER) || (is_float && order == Some(IEEE_754_TOTAL_ORDER));
        }
    }
    Ok(known)
}
