//! JSON text from nested values, and the reverse.
//!
//! `serde_json` checks the syntax, but a number stays text until the caller parses it as its leaf's type, so none is rounded on the way.

mod read;
mod write;

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
pub use serde_json::value::RawValue;

pub use self::read::{JsonReader, Misfit};
pub use self::write::JsonWriter;

/// The elements of an array.
pub fn elements(value: &RawValue) -> Option<Vec<&RawValue>> {
    value.get().starts_with('[').then(|| serde_json::from_str(value.get()).ok())?
}

/// The keys and the values of an object, as they are written.
pub fn members(value: &RawValue) -> Option<Vec<(&RawValue, &RawValue)>> {
    members_in(value.get())
}

/// It also checks the text's syntax. It gives `None` unless the first character opens an object.
pub fn members_in(text: &str) -> Option<Vec<(&RawValue, &RawValue)>> {
    text.starts_with('{').then(|| serde_json::from_str(text).ok().map(|Members(members)| members))?
}

/// A string's content, any other value as it is written, or `None` for null.
pub fn text_of(value: &RawValue) -> serde_json::Result<Option<Cow<'_, str>>> {
    Ok(match value.get() {
        "null" => None,
        written if !written.starts_with('"') => Some(written.into()),
        written if written.contains('\\') => Some(serde_json::from_str::<String>(written)?.into()),
        written => Some(written[1..written.len() - 1].into()),
    })
}

struct Members<'a>(Vec<(&'a RawValue, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(8)))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut object: A) -> Result<Self, A::Error> {
        while let Some(member) = object.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
