//! The shape of a column of JSON arrays or objects. Each of its leaves has the evidence that a column has.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use tidewater_nested::json::{RawValue, elements, members, text_of};
use tidewater_nested::{MAX_DEPTH, list_of, struct_of};

use super::{MAX_NESTED_COLUMNS, syntax_of};
use crate::text::evidence::{ColumnEvidence, Sampling, Syntax};

/// What the sampled arrays and objects at one place in a column have held.
#[derive(Clone, Default)]
pub(in crate::text) struct NestedEvidence {
    elements: Option<ColumnEvidence>,
    fields: Option<Vec<(String, ColumnEvidence)>>,
}

impl NestedEvidence {
    pub fn observe(&mut self, value: &RawValue, depth: usize, row: usize, sampling: &Sampling) {
        let observe = |part: &mut ColumnEvidence, value: &RawValue| match syntax_of(value) {
            Syntax::JsonContainer => {
                part.containers.get_or_insert_default().observe(value, depth + 1, row, sampling)
            }
            syntax => text_of(value)
                .into_iter()
                .flatten()
                .for_each(|it| part.observe(it.as_bytes(), syntax, row, sampling)),
        };
        if depth >= MAX_DEPTH {
            return;
        }
        if let Some(elements) = elements(value) {
            let own = self.elements.get_or_insert_default();
            elements.into_iter().for_each(|element| observe(own, element));
        } else if let Some(members) = members(value) {
            self.fields.get_or_insert_default();
            for (key, value) in members {
                let name = text_of(key).ok().flatten().unwrap_or_default();
                self.field(&name).into_iter().for_each(|field| observe(field, value));
            }
        }
    }

    /// Returns `None` once the objects have too many keys to be structs.
    fn field(&mut self, name: &str) -> Option<&mut ColumnEvidence> {
        let fields =
            Some(self.fields.get_or_insert_default()).filter(|fields| fields.len() <= MAX_NESTED_COLUMNS)?;
        match fields.iter().position(|(known, _)| known == name) {
            Some(known) => Some(&mut fields[known].1),
            None => Some(&mut fields.push_mut((name.into(), ColumnEvidence::default())).1),
        }
    }

    pub fn add(&mut self, other: &Self) {
        other.elements.iter().for_each(|elements| self.elements.get_or_insert_default().add(elements));
        for (name, field) in other.fields.iter().flatten() {
            self.field(name).into_iter().for_each(|own| own.add(field));
        }
    }

    pub fn set_file(&mut self, file: &str) {
        let fields = self.fields.iter_mut().flatten().map(|(_, field)| field);
        self.elements.iter_mut().chain(fields).for_each(|part| part.set_file(file));
    }

    pub fn is_array(&self) -> bool {
        self.elements.is_some()
    }

    /// Each part, with the last step of its path.
    pub fn parts(&self) -> impl Iterator<Item = (&str, &ColumnEvidence)> {
        let fields = self.fields.iter().flatten().map(|(name, field)| (name.as_str(), field));
        self.elements.iter().map(|it| ("element", it)).chain(fields)
    }

    /// Returns `None` if the values are of several kinds. `type_of` gets each of the [parts](Self::parts).
    pub fn data_type(&self, mut type_of: impl FnMut(&str, &ColumnEvidence) -> DataType) -> Option<DataType> {
        let is_struct = |fields: &[(String, ColumnEvidence)]| {
            let names = HashSet::<String>::from_iter(fields.iter().map(|(name, _)| name.to_lowercase()));
            names.len() == fields.len() && (1..=MAX_NESTED_COLUMNS).contains(&fields.len())
        };
        let mut typed = self.parts().map(|(name, part)| (name, type_of(name, part)));
        match (&self.elements, &self.fields) {
            (Some(_), None) => typed.next().map(|(_, element)| list_of(element)),
            (None, Some(fields)) if is_struct(fields) => Some(struct_of(typed)),
            _ => None,
        }
    }
}
