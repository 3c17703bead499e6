//! A deserializer that invents values, and writes down what each type asks it for.
//!
//! It picks variants at random, so many values together describe every type that the first one can contain.
//! `serde-reflection` does the same, but needs each nested enum to be named, and most of ours are private.

use std::any::type_name;
use std::collections::BTreeSet;
use std::mem;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

#[derive(Default)]
pub(crate) struct Tracer {
    pub lines: BTreeSet<String>,
    /// The description of the field that is being generated.
    text: String,
    /// The types that are being generated, outermost first.
    open: Vec<&'static str>,
    /// Whether a type is being generated inside itself. Values are then as small as possible, and are not described.
    is_recursing: bool,
    /// The Rust type of the field that is being generated.
    field_type: &'static str,
    random: u64,
}

impl Tracer {
    pub fn generate<T: DeserializeOwned>(&mut self, name: &str) -> T {
        let value =
            T::deserialize(&mut *self).unwrap_or_else(|error| panic!("cannot invent a {name}: {error}"));
        self.lines.insert(format!("type {name} = {}", mem::take(&mut self.text)));
        value
    }

    /// Knuth's linear congruential generator.
    fn random_below(&mut self, limit: usize) -> usize {
        self.random =
            self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.random >> 33) as usize % limit
    }

    /// Generates a named type, whose visitor is `V`. The enclosing type's line gets only its name.
    fn named<V, T>(
        &mut self,
        name: &str,
        run: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let was_recursing = self.is_recursing;
        self.is_recursing |= self.open.contains(&type_name::<V>());
        self.open.push(type_name::<V>());
        let outer = mem::replace(&mut self.text, format!("type {name}"));
        let value = run(self);
        let line = mem::replace(&mut self.text, outer + name);
        if !self.is_recursing {
            self.lines.insert(line);
        }
        self.open.pop();
        self.is_recursing = was_recursing;
        value
    }

    /// Generates `count` values between brackets. `names` is empty unless they are the fields of a struct.
    fn list<T>(
        &mut self,
        [opening, closing]: [&str; 2],
        count: usize,
        names: &'static [&'static str],
        visit: impl FnOnce(Elements<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.text += opening;
        let value = visit(Elements { tracer: self, left: count, names });
        self.text.truncate(self.text.trim_end_matches(", ").len());
        self.text += closing;
        value
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.text += stringify!($type);
            visitor.$visit((1 + self.random_below(255)) as $type)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Tracer {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_i128 visit_i128 i128, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard cannot decode a type that depends on tags"))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "bool";
        visitor.visit_bool(true)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "char";
        visitor.visit_char('c')
    }

    /// The only strings that a decoder validates are the names of aggregate functions and of Arrow types.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "string";
        visitor.visit_str(if self.field_type.contains("AggregateFunction") { "sum" } else { "Int64" })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "bytes";
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "optional ";
        if self.is_recursing { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "()";
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    /// A newtype is encoded as its content, so its name is left out.
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.list(["[", "]"], usize::from(!self.is_recursing), &[], |elements| visitor.visit_seq(elements))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.list(["(", ")"], len, &[], |elements| visitor.visit_seq(elements))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.list(["[(", ")]"], 2 * usize::from(!self.is_recursing), &[], |elements| {
            visitor.visit_map(elements)
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(name, |tracer| de::VariantAccess::struct_variant(tracer, fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(name, |tracer| {
            let index = if tracer.is_recursing { 0 } else { tracer.random_below(variants.len()) };
            tracer.text += &format!("#{index:02} {}", variants[index]);
            visitor.visit_enum(Variant { tracer, index: index as u32 })
        })
    }
}

struct Elements<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    names: &'static [&'static str],
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let label = self.names.split_off_first().map(|name| format!("{name}: ")).unwrap_or_default();
        let outer = mem::take(&mut self.tracer.text);
        self.tracer.field_type = type_name::<S>();
        let value = seed.deserialize(&mut *self.tracer)?;
        let text = mem::replace(&mut self.tracer.text, outer);
        // A field of a later version asks for nothing.
        if !text.is_empty() {
            self.tracer.text += &format!("{label}{text}, ");
        }
        Ok(Some(value))
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(de::SeqAccess::next_element_seed(self, seed)?.expect("each key has a value"))
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: u32,
}

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Tracer;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self.tracer))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Tracer {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.list(["(", ")"], 1, &[], |mut elements| de::MapAccess::next_value_seed(&mut elements, seed))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.list([" { ", " }"], fields.len(), fields, |elements| visitor.visit_seq(elements))
    }
}
