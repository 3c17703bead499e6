//! Takes nested arrays apart, and puts them together.
//!
//! A nested array may hold values that none of its rows has: those beside a slice, and those under a NULL. The parts that this
//! module returns have no such values, so they can neither fail a conversion nor cost time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, UInt32Array, new_null_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{is_null, nullif, take};
use arrow::datatypes::{DataType, Field, Float32Type, Float64Type};
use arrow::error::{ArrowError, Result};

use crate::types::leaves;

/// The rows of a list array, or of a map array, whose elements are structs of a key and a value.
#[derive(Clone)]
pub struct Lists {
    /// They start at zero. A NULL row has no elements.
    pub offsets: OffsetBuffer<i32>,
    pub elements: ArrayRef,
    pub nulls: Option<NullBuffer>,
}

impl Lists {
    pub fn of(array: &dyn Array) -> Result<Self> {
        let Some((offsets, all)) = offsets_and_elements(array) else {
            return Err(ArrowError::InvalidArgumentError(format!(
                "{} is not an array or a map",
                array.data_type()
            )));
        };
        let nulls = array.nulls().cloned();
        let range = |row: usize| offsets[row] as u32..offsets[row + usize::from(array.is_valid(row))] as u32;
        if offsets.has_non_empty_nulls(nulls.as_ref()) {
            let elements = take(all, &UInt32Array::from_iter_values((0..array.len()).flat_map(range)), None)?;
            let offsets = OffsetBuffer::from_lengths((0..array.len()).map(|row| range(row).len()));
            return Ok(Self { offsets, elements, nulls });
        }
        let elements = all.slice(offsets[0] as usize, (offsets[array.len()] - offsets[0]) as usize);
        let offsets =
            if offsets[0] == 0 { offsets.clone() } else { OffsetBuffer::from_lengths(offsets.lengths()) };
        Ok(Self { offsets, elements, nulls })
    }

    pub fn rows(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    pub fn is_valid(&self, row: usize) -> bool {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
    }

    /// The positions of a row's elements.
    #[inline]
    pub fn range(&self, row: usize) -> Range<usize> {
        self.offsets[row] as usize..self.offsets[row + 1] as usize
    }

    pub fn into_list(self) -> Result<ArrayRef> {
        let data_type = crate::list_of(self.elements.data_type().clone());
        self.into_array(&data_type)
    }

    /// The type must be a list or a map of such elements.
    pub fn into_array(self, data_type: &DataType) -> Result<ArrayRef> {
        let Self { offsets, elements, nulls } = self;
        Ok(match (data_type, elements.as_struct_opt()) {
            (DataType::List(field), _) => {
                Arc::new(ListArray::try_new(field.clone(), offsets, elements, nulls)?)
            }
            (DataType::Map(field, is_sorted), Some(entries)) => {
                Arc::new(MapArray::try_new(field.clone(), offsets, entries.clone(), nulls, *is_sorted)?)
            }
            _ => {
                return Err(ArrowError::InvalidArgumentError(format!(
                    "{data_type} is not an array or a map"
                )));
            }
        })
    }
}

pub(crate) fn offsets_and_elements(array: &dyn Array) -> Option<(&OffsetBuffer<i32>, &dyn Array)> {
    match array.as_map_opt() {
        Some(maps) => Some((maps.offsets(), maps.entries())),
        None => array.as_list_opt().map(|lists| (lists.offsets(), &**lists.values())),
    }
}

/// The fields of some structs, each of which is NULL where its struct is.
pub fn fields_of(structs: &StructArray) -> Result<Vec<ArrayRef>> {
    if structs.null_count() == 0 {
        return Ok(structs.columns().to_vec());
    }
    let is_missing = is_null(structs)?;
    structs.columns().iter().map(|field| nullif(field, &is_missing)).collect()
}

/// The values of each leaf, in order. Those of a slice of lists may include values of the rows around it.
pub fn leaf_arrays(array: &ArrayRef) -> Vec<ArrayRef> {
    match array.data_type() {
        DataType::List(_) => leaf_arrays(array.as_list::<i32>().values()),
        DataType::Map(..) => array.as_map().entries().columns().iter().flat_map(leaf_arrays).collect(),
        DataType::Struct(_) => array.as_struct().columns().iter().flat_map(leaf_arrays).collect(),
        _ => vec![array.clone()],
    }
}

/// Converts an array to a type of the same shape. `leaf` converts each leaf whose type differs. Fields match by position.
pub fn convert(
    array: &ArrayRef,
    to: &DataType,
    leaf: &dyn Fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if array.data_type() == to {
        return Ok(array.clone());
    }
    map_children(array, to, &|child, to| convert(child, to, leaf))?.map_or_else(|| leaf(array, to), Ok)
}

/// Turns -0 into 0 and every NaN into one, at any depth, so that values which SQL takes for equal have the same bits.
pub fn with_canonical_floats(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Float32 => {
            let floats = array.as_primitive::<Float32Type>();
            Arc::new(floats.unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + 0.0 }))
        }
        DataType::Float64 => {
            let floats = array.as_primitive::<Float64Type>();
            Arc::new(floats.unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + 0.0 }))
        }
        own if leaves(own).iter().any(|leaf| leaf.is_floating()) => {
            map_children(array, own, &|child, _| with_canonical_floats(child))?
                .unwrap_or_else(|| array.clone())
        }
        _ => array.clone(),
    })
}

/// Returns `None` unless the array and the type are nested alike.
fn map_children(
    array: &ArrayRef,
    to: &DataType,
    child: &dyn Fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<Option<ArrayRef>> {
    use DataType::{List, Map, Null, Struct};
    Ok(Some(match (array.data_type(), to) {
        (Null, List(_) | Map(..) | Struct(_)) => new_null_array(to, array.len()),
        (List(_), List(element)) | (Map(..), Map(element, _)) => {
            let lists = Lists::of(array)?;
            Lists { elements: child(&lists.elements, element.data_type())?, ..lists }.into_array(to)?
        }
        (Struct(own), Struct(fields)) if own.len() == fields.len() => {
            let columns = fields_of(array.as_struct())?;
            let convert = |(column, field): (&ArrayRef, &Arc<Field>)| child(column, field.data_type());
            let columns = columns.iter().zip(fields).map(convert).collect::<Result<_>>()?;
            Arc::new(StructArray::try_new_with_length(
                fields.clone(),
                columns,
                array.nulls().cloned(),
                array.len(),
            )?)
        }
        _ => return Ok(None),
    }))
}
