//! Parses JSON values as a nested type, one level at a time.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, StructArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Fields};

use super::{RawValue, elements, members, text_of};
use crate::{Lists, children};

/// The position of a value that does not fit its type.
pub struct Misfit(pub usize);

/// No value is JSON's null.
type Values<'a> = [Option<&'a RawValue>];

pub struct JsonReader<'a> {
    /// It also gets the keys of maps, which must not become NULL.
    pub leaf: &'a dyn Fn(&Values, &DataType) -> Result<ArrayRef, Misfit>,
    /// Whether nothing may be lost. A key must then be a field of its struct, and a value must be of its type's kind.
    /// Otherwise such a key is ignored, and such a value is NULL, with the lists and maps that it is directly in.
    pub is_strict: bool,
    /// Whether a key may have another case than its field.
    pub ignores_case: bool,
    /// Whether a string in the place of an array or an object stands for NULL, so that nothing is lost.
    pub means_null: &'a dyn Fn(&str) -> bool,
    /// Is told of the bytes that absent fields will take, which the size of the text does not bound. It may refuse them.
    pub reserve: &'a dyn Fn(usize) -> Result<(), Misfit>,
}

impl JsonReader<'_> {
    pub fn read(&self, mut values: Vec<Option<&RawValue>>, data_type: &DataType) -> Result<ArrayRef, Misfit> {
        values.iter_mut().for_each(|value| _ = value.take_if(|it| it.get() == "null"));
        let array = match data_type {
            DataType::Struct(fields) => self.structs(&values, fields)?,
            DataType::List(_) | DataType::Map(..) => self.lists(&values, data_type)?,
            leaf => return (self.leaf)(&values, leaf),
        };
        let is_missing = |value| text_of(value).ok().flatten().is_some_and(|it| (self.means_null)(&it));
        let is_lost =
            |&row: &usize| self.is_strict && array.is_null(row) && !values[row].is_none_or(is_missing);
        (0..values.len()).find(is_lost).map_or(Ok(array.clone()), |row| Err(Misfit(row)))
    }

    fn structs(&self, values: &Values, fields: &Fields) -> Result<ArrayRef, Misfit> {
        let mut parts = vec![Vec::new(); fields.len()];
        let mut are_valid = vec![false; values.len()];
        for (row, value) in values.iter().enumerate() {
            let Some(members) = value.and_then(members) else { continue };
            are_valid[row] = true;
            let has_key =
                |name: &str| members.iter().any(|it| text_of(it.0).ok().flatten().as_deref() == Some(name));
            for &(key, value) in &members {
                let key = text_of(key).ok().flatten().unwrap_or_default();
                let is_respelled =
                    |name: &str| self.ignores_case && name.eq_ignore_ascii_case(&key) && !has_key(name);
                let in_any_case = || fields.iter().position(|it| is_respelled(it.name()));
                match fields.iter().position(|field| *field.name() == key).or_else(in_any_case) {
                    Some(field) => parts[field].push((row, value)),
                    None if self.is_strict && value.get() != "null" => return Err(Misfit(row)),
                    None => {}
                }
            }
        }
        let parts = parts.into_iter().zip(fields).map(|(present, field)| {
            let width = field.data_type().primitive_width().unwrap_or(size_of::<i32>());
            (self.reserve)(values.len().saturating_sub(present.len()) * width)?;
            let mut part = vec![None; values.len()];
            present.into_iter().for_each(|(row, value)| part[row] = Some(value));
            self.read(part, field.data_type())
        });
        Ok(Arc::new(StructArray::new(
            fields.clone(),
            parts.collect::<Result<_, _>>()?,
            Some(are_valid.into()),
        )))
    }

    fn lists(&self, values: &Values, data_type: &DataType) -> Result<ArrayRef, Misfit> {
        let fields = children(data_type);
        let mut parts = vec![Vec::new(); fields.len()];
        let mut offsets = vec![0];
        let mut add = |value: &Option<_>| {
            let is_valid = match &mut parts[..] {
                [keys, values] => value.and_then(members).map(|mut members| {
                    // A key that is repeated has its last value.
                    let mut seen = HashSet::new();
                    members.reverse();
                    members.retain(|(key, _)| !self.is_strict || seen.insert(text_of(key).ok().flatten()));
                    members.reverse();
                    keys.extend(members.iter().map(|member| Some(member.0)));
                    values.extend(members.iter().map(|member| Some(member.1)));
                }),
                all => value.and_then(elements).map(|elements| all[0].extend(elements.into_iter().map(Some))),
            };
            offsets.push(parts[0].len() as i32);
            is_valid.is_some()
        };
        let mut are_valid = Vec::from_iter(values.iter().map(&mut add));
        let are_given =
            Vec::from_iter(parts[fields.len() - 1].iter().map(|it| it.is_some_and(|it| it.get() != "null")));
        let row_of =
            |Misfit(element)| Misfit(offsets.partition_point(|&start| start as usize <= element) - 1);
        let parts = parts.into_iter().zip(fields).map(|(values, field)| self.read(values, field.data_type()));
        let mut parts = parts.collect::<Result<Vec<_>, _>>().map_err(row_of)?;
        for (is_valid, ends) in are_valid.iter_mut().zip(offsets.windows(2)).filter(|_| !self.is_strict) {
            let is_lost = |element: usize| are_given[element] && parts[fields.len() - 1].is_null(element);
            *is_valid &= !(ends[0] as usize..ends[1] as usize).any(is_lost);
        }
        let nulls = Some(NullBuffer::from(are_valid));
        let elements: ArrayRef = match data_type {
            DataType::List(_) => parts.remove(0),
            _ => Arc::new(StructArray::try_new(fields.into(), parts, None).map_err(|_| Misfit(0))?),
        };
        let lists = Lists { offsets: OffsetBuffer::new(offsets.into()), elements, nulls };
        lists.into_array(data_type).map_err(|_| Misfit(0))
    }
}
