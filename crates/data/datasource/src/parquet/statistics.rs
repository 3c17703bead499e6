//! What a column chunk's statistics prove about its values.
//!
//! A row group that is passed over by mistake gives a wrong answer and no error, so whatever is in
//! doubt is taken for unknown:
//!
//! - Statistics count only if their writer is known to get them right: see [`CreatedBy`].
//! - The old `min` and `max` are never read. Writers compared them as signed bytes, whatever the type.
//! - The new ones count only if the footer names the order that they were taken in.
//! - Bounds that contradict each other, their type or the count of NULLs prove nothing.
//! - Bounds are not used for types with no defined sort order, nor for decimals of varying length, which
//!   even current writers compare as unsigned bytes.
//! - Bounds leave NaN out, and NaN is the greatest float here. It is assumed, unless it was counted.
//! - A bound may have been cut short, so it is never taken for a value, unless the two are equal and
//!   neither is marked as inexact.

use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryArray, BooleanArray, Float32Array, Float64Array, StringArray, make_array,
    new_null_array,
};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use parquet::basic::Type;

use super::convert::decimal_from_bytes;
use super::created_by::CreatedBy;
use super::footer::Leaf;
use super::thrift::{Kind, Thrift};
use crate::lane::Lane;
use crate::schema::stored_type;
use crate::stream::Stream;
use crate::trouble::Result;

/// A longer bound is passed over, so that a footer cannot make a scan grow.
const LONGEST_BOUND: usize = 128;
// The fields of Thrift's `ColumnOrder`.
const TYPE_DEFINED_ORDER: i64 = 1;
const IEEE_754_TOTAL_ORDER: i64 = 2;

#[derive(Clone, Default)]
pub(super) struct Statistics {
    least: Option<Vec<u8>>,
    greatest: Option<Vec<u8>>,
    nulls: Option<i64>,
    nans: Option<i64>,
    has_inexact_bound: bool,
}

impl Statistics {
    pub fn read(lane: &mut Lane) -> Result<Self> {
        let mut read = Self::default();
        lane.fields(|lane, id, kind| match (id, kind) {
            (3, Kind::I64) => lane.zigzag().map(|count| read.nulls = Some(count)),
            (5, Kind::BINARY) => short_bytes(lane).map(|bound| read.greatest = bound),
            (6, Kind::BINARY) => short_bytes(lane).map(|bound| read.least = bound),
            (7 | 8, Kind::FALSE) => {
                read.has_inexact_bound = true;
                Ok(())
            }
            (9, Kind::I64) => lane.zigzag().map(|count| read.nans = Some(count)),
            _ => lane.pass(kind),
        })?;
        Ok(read)
    }

    /// The chunk's extent, as [`Sieve`](crate::Sieve) takes it.
    pub fn extent(&self, leaf: &Leaf, logical: &DataType, rows: u64) -> Option<ArrayRef> {
        let null = new_null_array(logical, 1);
        let (least, greatest) = match (&self.least, &self.greatest) {
            (Some(least), Some(greatest)) => (least, greatest),
            (None, None) if leaf.is_optional && self.nulls == Some(rows as i64) => return Some(null),
            _ => return None,
        };
        // Equal bounds that were truncated cannot enclose the longer value that they came from.
        if !leaf.has_sort_order || (least == greatest && self.has_inexact_bound) {
            return None;
        }
        let bounds = self.bounds([least, greatest], leaf, &stored_type(logical))?;
        // A cast that fails gives NULL, which is no bound.
        let bounds = cast(&bounds, logical).ok().filter(|bounds| bounds.null_count() == 0)?;
        let is_constant = least == greatest && !logical.is_floating();
        match (leaf.is_optional && self.nulls != Some(0), is_constant) {
            (true, _) => concat(&[&bounds, &null]).ok(),
            (false, true) => Some(bounds.slice(0, 1)),
            (false, false) => Some(bounds),
        }
    }

    fn bounds(&self, bounds: [&[u8]; 2], leaf: &Leaf, kind: &DataType) -> Option<ArrayRef> {
        fn ordered<T: PartialOrd>([least, greatest]: [Option<T>; 2]) -> Option<Vec<T>> {
            Some(vec![least?, greatest?]).filter(|bounds| bounds[0] <= bounds[1])
        }
        let has_nans = self.nans != Some(0);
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
                let numbers = ordered(bounds.map(|bound| whole_number(bound, leaf, kind)))?;
                let bytes: Vec<u8> =
                    numbers.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width)).collect();
                let data = ArrayData::builder(kind.clone()).len(2).add_buffer(Buffer::from_slice_ref(bytes));
                make_array(data.build().ok()?)
            }
        })
    }
}

/// An integer, a decimal's digits, or a time in its unit. None if the column's type cannot hold it.
fn whole_number(bound: &[u8], leaf: &Leaf, kind: &DataType) -> Option<i128> {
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

/// A string or a bound, unless it is long.
pub(super) fn short_bytes(lane: &mut Lane) -> Result<Option<Vec<u8>>> {
    let (length, mut bytes) = (lane.varint()? as usize, Vec::new());
    if length > LONGEST_BOUND {
        return lane.skip(length).map(|()| None);
    }
    lane.append_to(&mut bytes, length).map(|()| Some(bytes))
}

pub(super) fn read_created_by(lane: &mut Lane) -> Result<CreatedBy> {
    Ok(CreatedBy::parse(&short_bytes(lane)?.unwrap_or_default()))
}

/// Reads the footer's `column_orders`, and says for each of these leaves whether its bounds are in the
/// order of its type or, for floats, in IEEE's total order.
pub(super) fn read_known_orders(lane: &mut Lane, leaves: &[Leaf]) -> Result<Vec<bool>> {
    let mut known = vec![false; leaves.len()];
    for index in 0..lane.list()?.0 as usize {
        let mut order = None;
        lane.fields(|lane, id, kind| lane.pass(kind).map(|()| order = Some(id)))?;
        for (leaf, is_known) in leaves.iter().zip(&mut known).filter(|(leaf, _)| leaf.index == index) {
            let is_float = matches!(leaf.physical, Type::FLOAT | Type::DOUBLE);
            *is_known =
                order == Some(TYPE_DEFINED_ORDER) || (is_float && order == Some(IEEE_754_TOTAL_ORDER));
        }
    }
    Ok(known)
}
