//! Finds the activations in any value that can be encoded.
//!
//! A model's width is not known when the code is compiled, so activations travel as a variable-length sequence of
//! floats. The only other such sequences are prompts, and those hold nothing but token ids. Floats in named
//! fields, tuples and fixed arrays are figures of the control plane.

use std::fmt::Error;

use serde::Serialize;
use serde::ser::{self, Serializer};

/// How many floats of `value` belong to activations.
pub(super) fn activation_floats(value: &impl Serialize, vocabulary: u32) -> u64 {
    let mut counter = Counter { vocabulary, floats: 0 };
    value.serialize(&mut counter).expect("counting cannot fail");
    counter.floats
}

/// A serializer that writes nothing. Each of its methods answers with the float that it was given, if any.
struct Counter {
    vocabulary: u32,
    floats: u64,
}

type Seen = Result<Option<f32>, Error>;

/// A variable-length sequence under way.
struct Sequence<'a> {
    counter: &'a mut Counter,
    floats: u64,
    are_token_ids: bool,
}

impl ser::SerializeSeq for Sequence<'_> {
    type Ok = Option<f32>;
    type Error = Error;

    fn serialize_element<T: ?Sized + Serialize>(&mut self, element: &T) -> Result<(), Error> {
        if let Some(float) = element.serialize(&mut *self.counter)? {
            let id = float as u32;
            self.floats += 1;
            self.are_token_ids &= id as f32 == float && id < self.counter.vocabulary;
        }
        Ok(())
    }

    fn end(self) -> Seen {
        if !self.are_token_ids {
            self.counter.floats += self.floats;
        }
        Ok(None)
    }
}

/// Methods for values that hold no sequence, and for those that begin a compound value.
macro_rules! pass_over {
    (plain: $($plain:ident($($a:ty),*))*; compound: $($compound:ident($($b:ty),*))*) => {
        // Inlined, a loop over bytes or integers vanishes, in builds without link-time optimisation too.
        $(#[inline]
        fn $plain(self, $(_: $a),*) -> Seen {
            Ok(None)
        })*
        $(fn $compound(self, $(_: $b),*) -> Result<Self, Error> {
            Ok(self)
        })*
    };
}

impl<'a> Serializer for &'a mut Counter {
    type Ok = Option<f32>;
    type Error = Error;
    type SerializeSeq = Sequence<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    pass_over! {
        plain: serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
            serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
            serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
            serialize_none() serialize_unit() serialize_unit_struct(&'static str)
            serialize_unit_variant(&'static str, u32, &'static str);
        compound: serialize_tuple(usize) serialize_tuple_struct(&'static str, usize)
            serialize_tuple_variant(&'static str, u32, &'static str, usize) serialize_map(Option<usize>)
            serialize_struct(&'static str, usize) serialize_struct_variant(&'static str, u32, &'static str, usize)
    }

    fn serialize_f32(self, float: f32) -> Seen {
        Ok(Some(float))
    }

    fn serialize_f64(self, float: f64) -> Seen {
        Ok(Some(float as f32))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Sequence<'a>, Error> {
        Ok(Sequence { counter: self, floats: 0, are_token_ids: true })
    }

    fn serialize_some<T: ?Sized + Serialize>(self, inner: &T) -> Seen {
        inner.serialize(self)
    }

    fn serialize_newtype_struct<T: ?Sized + Serialize>(self, _: &'static str, inner: &T) -> Seen {
        inner.serialize(self)
    }

    fn serialize_newtype_variant<T: ?Sized + Serialize>(
        self,
        _: &'static str,
        _: u32,
        _: &'static str,
        inner: &T,
    ) -> Seen {
        inner.serialize(self)
    }

    /// As on the wire.
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Looks for sequences inside each part of a compound value.
macro_rules! look_inside {
    ($($compound:ident: $($method:ident($($name:ty)?))*;)*) => {$(
        impl ser::$compound for &mut Counter {
            type Ok = Option<f32>;
            type Error = Error;

            $(fn $method<T: ?Sized + Serialize>(&mut self, $(_: $name,)? part: &T) -> Result<(), Error> {
                part.serialize(&mut **self).map(drop)
            })*

            fn end(self) -> Seen {
                Ok(None)
            }
        }
    )*};
}

look_inside! {
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key() serialize_value();
    SerializeStruct: serialize_field(&'static str);
    SerializeStructVariant: serialize_field(&'static str);
}
