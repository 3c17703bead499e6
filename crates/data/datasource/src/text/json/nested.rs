//! Infers the type of a column of JSON arrays or objects.

use arrow::datatypes::DataType;
use tidewater_nested::json::{RawValue, elements, members, text_of};
use tidewater_nested::{MAX_DEPTH, list_of, struct_of};

use super::MAX_NESTED_COLUMNS;
use crate::text::types::TypeEvidence;

/// What the sampled values at one place in a column have been.
#[derive(Clone, Default)]
pub(in crate::text) struct NestedEvidence {
    elements: Option<Box<Self>>,
    fields: Option<Vec<(String, Self)>>,
    scalars: TypeEvidence,
    has_strings: bool,
    has_bare_values: bool,
}

impl NestedEvidence {
    pub fn observe(&mut self, value: &RawValue, depth: usize) {
        if depth < MAX_DEPTH
            && let Some(elements) = elements(value)
        {
            let own = self.elements.get_or_insert_default();
            elements.into_iter().for_each(|element| own.observe(element, depth + 1));
        } else if depth < MAX_DEPTH
            && let Some(members) = members(value)
        {
            self.fields.get_or_insert_default();
            for (key, value) in members {
                let name = text_of(key).ok().flatten().unwrap_or_default();
                self.field(&name).into_iter().for_each(|field| field.observe(value, depth + 1));
            }
        } else if let Ok(Some(text)) = text_of(value) {
            // An empty string is a value, which only text can hold.
            self.scalars.observe(if text.is_empty() { value.get() } else { &text }.as_bytes());
            self.has_strings |= value.get().starts_with('"');
            self.has_bare_values |= !value.get().starts_with('"');
        }
    }

    /// Returns `None` once the objects have too many keys to be structs.
    fn field(&mut self, name: &str) -> Option<&mut Self> {
        let fields =
            Some(self.fields.get_or_insert_default()).filter(|fields| fields.len() <= MAX_NESTED_COLUMNS)?;
        match fields.iter().position(|(known, _)| known == name) {
            Some(known) => Some(&mut fields[known].1),
            None => Some(&mut fields.push_mut((name.into(), Self::default())).1),
        }
    }

    pub fn add(&mut self, other: &Self) {
        other.elements.iter().for_each(|elements| self.elements.get_or_insert_default().add(elements));
        for (name, field) in other.fields.iter().flatten() {
            self.field(name).into_iter().for_each(|own| own.add(field));
        }
        self.scalars.add(&other.scalars);
        self.has_strings |= other.has_strings;
        self.has_bare_values |= other.has_bare_values;
    }

    /// A part whose values are of several kinds is text.
    pub fn data_type(&self) -> DataType {
        let is_struct = |fields: &[(String, Self)]| {
            let names = std::collections::HashSet::<String>::from_iter(
                fields.iter().map(|(name, _)| name.to_lowercase()),
            );
            names.len() == fields.len() && (1..=MAX_NESTED_COLUMNS).contains(&fields.len())
        };
        match (&self.elements, &self.fields, self.has_strings, self.has_bare_values) {
            (Some(elements), None, false, false) => list_of(elements.data_type()),
            (None, Some(fields), false, false) if is_struct(fields) => {
                struct_of(fields.iter().map(|it| (&it.0, it.1.data_type())))
            }
            (None, None, false, true) => self.scalars.data_type(),
            (None, None, true, false) if self.scalars.data_type().is_temporal() => self.scalars.data_type(),
            _ => DataType::Utf8,
        }
    }
}
