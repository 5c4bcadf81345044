//! How the wire grows without splitting a swarm.
//!
//! Postcard names no field, so a reader can skip or miss fields only at an end that it knows. A frame has one, so a message can grow, and so can
//! a struct that is all of a message. A struct inside one is a [`Record`], whose length goes before it.
//!
//! A new field goes last, with `#[serde(default)]`, and its default means "as before". A new message goes last too. Whatever a node must not
//! ignore needs one of the [`Features`](crate::Features).

use serde::de::value::{SeqAccessDeserializer, U32Deserializer};
use serde::de::{self, DeserializeSeed, Error as _, Visitor};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Result<T, E = postcard::Error> = std::result::Result<T, E>;

/// Reads a message or a frame that a build of any age has written. `None` if it is of a kind that this one does not know.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<Option<T>> {
    let mut rest = Rest { bytes, is_unknown: false };
    T::deserialize(&mut rest).map(Some).or_else(|error| if rest.is_unknown { Ok(None) } else { Err(error) })
}

/// A struct that can grow wherever it stands. It derives serde's traits with `#[serde(remote = "Self")]`, and is named in [`records`].
pub(crate) trait Record: Sized {
    fn write_fields<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;

    fn read_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error>;

    /// The bytes to send in the place of its fields.
    fn original(&self) -> Option<&[u8]> {
        None
    }

    /// It has just been read from these bytes.
    fn on_read(&mut self, _bytes: &[u8]) {}
}

/// Makes each of these structs a [`Record`].
macro_rules! records {
    ($($name:ty),*) => {$(
        impl $crate::growth::Record for $name {
            fn write_fields<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$name>::serialize(self, serializer)
            }

            fn read_fields<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$name>::deserialize(deserializer)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::growth::Delimited(self).serialize(serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::growth::Delimited::deserialize(deserializer).map(|record| record.0)
            }
        }
    )*};
}
pub(crate) use records;

/// A record after its length. A format that names its fields needs none, and sees the plain struct.
pub(crate) struct Delimited<T>(pub T);

impl<T: Record> Serialize for Delimited<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.0.write_fields(serializer);
        }
        match self.0.original() {
            Some(bytes) => serializer.serialize_bytes(bytes),
            None => {
                with_bytes(self.0, |bytes| serializer.serialize_bytes(bytes)).map_err(S::Error::custom)?
            }
        }
    }
}

impl<'de, T: Record> Deserialize<'de> for Delimited<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return T::read_fields(deserializer).map(Delimited);
        }
        let bytes = Deserialize::deserialize(deserializer)?;
        let fields = SeqAccessDeserializer::new(Rest { bytes, is_unknown: false });
        let mut record = T::read_fields(fields).map_err(D::Error::custom)?;
        record.on_read(bytes);
        Ok(Delimited(record))
    }
}

/// Lends the encoding of a record's fields. Nearly all are small enough for the stack.
pub(crate) fn with_bytes<T: Record, R>(record: &T, borrow: impl FnOnce(&[u8]) -> R) -> Result<R> {
    struct Fields<'a, T>(&'a T);

    impl<T: Record> Serialize for Fields<'_, T> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            self.0.write_fields(serializer)
        }
    }

    match postcard::to_slice(&Fields(record), &mut [0; 320]) {
        Ok(bytes) => Ok(borrow(bytes)),
        Err(_) => Ok(borrow(&postcard::to_stdvec(&Fields(record))?)),
    }
}

/// All that is left of a frame or a record. It reads as postcard does, but a struct's fields end where the bytes do.
struct Rest<'de> {
    bytes: &'de [u8],
    /// It has met a variant beyond the last.
    is_unknown: bool,
}

/// Methods of [`Deserializer`] for values that cannot grow.
macro_rules! as_postcard {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value> {
            postcard::Deserializer::from_bytes(self.bytes).$method($($argument,)* visitor)
        }
    )*};
}

type Name = &'static str;

impl<'de> Deserializer<'de> for &mut Rest<'de> {
    type Error = postcard::Error;

    fn deserialize_struct<V: Visitor<'de>>(self, _: Name, _: &[Name], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: Name, variants: &[Name], visitor: V) -> Result<V::Value> {
        self.is_unknown = postcard::from_bytes::<u32>(self.bytes)? as usize >= variants.len();
        visitor.visit_enum(self)
    }

    as_postcard! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool() deserialize_char()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_f32() deserialize_f64()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_seq() deserialize_map()
        deserialize_unit() deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple(count: usize) deserialize_tuple_struct(name: Name, count: usize)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Rest<'de> {
    type Error = postcard::Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        let mut reader = postcard::Deserializer::from_bytes(self.bytes);
        let field = seed.deserialize(&mut reader)?;
        self.bytes = reader.finalize()?;
        Ok(Some(field))
    }
}

impl<'de> de::EnumAccess<'de> for &mut Rest<'de> {
    type Error = postcard::Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        let number;
        (number, self.bytes) = postcard::take_from_bytes(self.bytes)?;
        Ok((seed.deserialize(U32Deserializer::<postcard::Error>::new(number))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Rest<'de> {
    type Error = postcard::Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[Name], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }
}
