//! Visits the keys of a JSON object, and those of the objects in it, without building any value.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// Receives a key's full name, its depth and its value, and returns whether to visit the keys inside that value.
pub(super) type VisitKey<'a> = dyn FnMut(&str, usize, &RawValue) -> serde_json::Result<bool> + 'a;

/// Which keys are visited inside the objects of a key that is repeated.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum NestedKeys {
    /// They directly follow their object.
    OfEveryCopy,
    /// They follow all the keys beside their object.
    OfLastCopy,
}

pub(super) fn visit_object(
    text: &str,
    prefix: &mut String,
    depth: usize,
    nested: NestedKeys,
    visit: &mut VisitKey,
) -> serde_json::Result<()> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    deserializer.deserialize_map(ObjectVisitor { prefix, depth, nested, visit })?;
    deserializer.end()
}

struct ObjectVisitor<'a, 'b> {
    /// The names of the objects around this one, each followed by a dot.
    prefix: &'a mut String,
    depth: usize,
    nested: NestedKeys,
    visit: &'a mut VisitKey<'b>,
}

impl ObjectVisitor<'_, '_> {
    /// Visits the object whose name is in `prefix`.
    fn descend<E: serde::de::Error>(&mut self, object: &RawValue) -> Result<(), E> {
        self.prefix.push('.');
        visit_object(object.get(), self.prefix, self.depth + 1, self.nested, self.visit).map_err(E::custom)
    }
}

impl<'de> Visitor<'de> for ObjectVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        #[derive(serde::Deserialize)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

        let prefix_length = self.prefix.len();
        let mut postponed: Vec<(Cow<str>, &RawValue)> = Vec::new();
        while let Some((Name(name), value)) = map.next_entry::<Name, &RawValue>()? {
            self.prefix.truncate(prefix_length);
            self.prefix.push_str(&name);
            let descends = (self.visit)(self.prefix, self.depth, value).map_err(serde::de::Error::custom)?;
            postponed.retain(|(earlier, _)| *earlier != name);
            if descends && value.get().starts_with('{') {
                match self.nested {
                    NestedKeys::OfEveryCopy => self.descend(value)?,
                    NestedKeys::OfLastCopy => postponed.push((name, value)),
                }
            }
        }
        for (name, object) in postponed {
            self.prefix.truncate(prefix_length);
            self.prefix.push_str(&name);
            self.descend(object)?;
        }
        Ok(())
    }
}
