//! Builds sample values of a type from its `Deserialize` implementation, so that a new variant or field
//! needs no sample written by hand.

use std::collections::{BTreeSet, VecDeque};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Returns values that together have every variant of every enum in `T`. Each `Option` is `Some`, each
/// collection has one element, and the integers of one value differ.
pub fn build_samples<T: DeserializeOwned>() -> Vec<T> {
    let mut sampler =
        Sampler { pending_choices: VecDeque::from([Vec::new()]), ..Sampler::default() };
    let mut samples = Vec::new();
    while let Some(choices) = sampler.pending_choices.pop_front() {
        (sampler.choices, sampler.enum_count, sampler.integer_count) = (choices, 0, 0);
        let sample = T::deserialize(&mut sampler);
        samples.push(sample.unwrap_or_else(|error| panic!("{:?}: {error}", sampler.choices)));
    }
    samples
}

#[derive(Default)]
struct Sampler {
    /// The variant index of each enum in the current value, in encoding order.
    choices: Vec<u32>,
    enum_count: usize,
    integer_count: u8,
    /// The name and variants of each enum for which `pending_choices` has been extended.
    known_enums: BTreeSet<(&'static str, &'static [&'static str])>,
    pending_choices: VecDeque<Vec<u32>>,
}

impl Sampler {
    fn take_integer(&mut self) -> u8 {
        self.integer_count = self.integer_count % 127 + 1;
        self.integer_count
    }
}

/// Wider types get larger values, so that the bytes show a change of a type.
macro_rules! sample_integers {
    ($($method:ident $visit:ident $type:ident $offset:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($offset + self.take_integer() as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    sample_integers! {
        deserialize_u8 visit_u8 u8 128;
        deserialize_u16 visit_u16 u16 1_000;
        deserialize_u32 visit_u32 u32 1_000_000;
        deserialize_u64 visit_u64 u64 10_000_000_000;
        deserialize_u128 visit_u128 u128 100_000_000_000_000_000_000;
        deserialize_i8 visit_i8 i8 -128;
        deserialize_i16 visit_i16 i16 -1_000;
        deserialize_i32 visit_i32 i32 -1_000_000;
        deserialize_i64 visit_i64 i64 -10_000_000_000;
        deserialize_i128 visit_i128 i128 -100_000_000_000_000_000_000;
        deserialize_f32 visit_f32 f32 0.5;
        deserialize_f64 visit_f64 f64 0.5;
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(serde::de::Error::custom("the type has no sample"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.take_integer().is_multiple_of(2))
    }

    /// Cluster IDs and serial numbers are strings of 32 hex digits.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(hex::encode([self.take_integer(); 16]))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(vec![self.take_integer()])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { sampler: self, remaining_count: count })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements { sampler: self, remaining_count: 1 })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.known_enums.insert((name, variants)) {
            let build_choices = |index| [&self.choices[..], &[index]].concat();
            self.pending_choices.extend((1..variants.len() as u32).map(build_choices));
        }
        visitor.visit_enum(self)
    }
}

impl<'de> EnumAccess<'de> for &mut Sampler {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        self.enum_count += 1;
        self.choices.resize(self.choices.len().max(self.enum_count), 0);
        Ok((seed.deserialize(U32Deserializer::new(self.choices[self.enum_count - 1]))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

struct Elements<'a> {
    sampler: &'a mut Sampler,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}
