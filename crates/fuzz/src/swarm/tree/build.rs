//! From a tree back to a value.

use std::borrow::Cow;
use std::cell::OnceCell;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, Error as _, Visitor};

use super::{Kind, Tree};

/// A value with more parts is not built. Lists within lists would multiply without end.
const MOST_PARTS: u32 = 100_000;
const MOST_BYTE_STRINGS: usize = 64;

static BLANK: Tree = Tree::new("", Kind::Blank, 0);

/// Supplies what a tree lacks.
pub trait Source {
    /// A tree of this label and kind. Any children that it lacks are asked for in turn.
    fn supply(&mut self, label: &'static str, kind: Kind) -> Tree;
}

impl Tree {
    /// `None` if the value would be too large, or its type rejects it.
    pub fn build<T: DeserializeOwned>(&self, source: &mut dyn Source) -> Option<T> {
        let buffers = [const { OnceCell::new() }; MOST_BYTE_STRINGS];
        T::deserialize(Field {
            tree: self,
            label: "",
            work: &mut Work { source, parts: 0, buffers: buffers.iter() },
        })
        .ok()
    }
}

struct Work<'a> {
    source: &'a mut dyn Source,
    parts: u32,
    /// Unused places for the byte strings that a type may borrow while it is built.
    buffers: std::slice::Iter<'a, OnceCell<Vec<u8>>>,
}

/// Builds the value that stands in the field of this name.
struct Field<'a, 'w> {
    tree: &'a Tree,
    label: &'static str,
    work: &'a mut Work<'w>,
}

/// Hands out the children of a tree, as many as the type wants.
struct Children<'a, 'w> {
    tree: Cow<'a, Tree>,
    names: Names,
    wanted: std::ops::Range<usize>,
    work: &'a mut Work<'w>,
}

type Name = &'static str;
type Names = &'static [Name];

impl<'a, 'w> Field<'a, 'w> {
    /// Its own tree if that is of the `kind` that the type asks for, and else a new one.
    fn open(self, name: Option<Name>, kind: Kind) -> Result<Children<'a, 'w>, Error> {
        self.work.parts += 1;
        if self.work.parts > MOST_PARTS {
            return Err(Error::custom("too large"));
        }
        let tree = match self.tree.kind == kind && name.is_none_or(|name| name == self.tree.label) {
            true => Cow::Borrowed(self.tree),
            false => Cow::Owned(self.work.source.supply(name.unwrap_or(self.label), kind)),
        };
        Ok(Children { wanted: 0..tree.number as usize, tree, names: &[], work: self.work })
    }

    fn number(self, kind: Kind) -> Result<u64, Error> {
        Ok(self.open(None, kind)?.tree.number)
    }
}

impl<'w> Children<'_, 'w> {
    fn child(&mut self, index: usize) -> Field<'_, 'w> {
        let children = &self.tree.children;
        let index = if self.tree.kind == Kind::List { index % children.len().max(1) } else { index };
        let label = self.names.get(index).copied().unwrap_or(self.tree.label);
        Field { tree: children.get(index).unwrap_or(&BLANK), label, work: self.work }
    }

    fn visit<V: Visitor<'w>>(self, count: usize, names: Names, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Children { wanted: 0..count, names, ..self })
    }
}

/// Methods of [`Deserializer`], each with the names that it has for itself and its visitor.
macro_rules! methods {
    ($self:ident, $visitor:ident; $($method:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>($self, $($argument: $type,)* $visitor: V) -> Result<V::Value, Error> {
            $body
        }
    )*};
}

impl<'de> Deserializer<'de> for Field<'_, 'de> {
    type Error = Error;

    methods! { self, visitor;
        deserialize_bool() => visitor.visit_bool(self.number(Kind::Integer)? % 2 == 1);
        deserialize_char() => visitor.visit_char((self.number(Kind::Integer)? as u8).into());
        deserialize_u8() => visitor.visit_u8(self.number(Kind::Integer)? as u8);
        deserialize_u16() => visitor.visit_u16(self.number(Kind::Integer)? as u16);
        deserialize_u32() => visitor.visit_u32(self.number(Kind::Integer)? as u32);
        deserialize_u64() => visitor.visit_u64(self.number(Kind::Integer)?);
        deserialize_i8() => visitor.visit_i8(self.number(Kind::Integer)? as i8);
        deserialize_i16() => visitor.visit_i16(self.number(Kind::Integer)? as i16);
        deserialize_i32() => visitor.visit_i32(self.number(Kind::Integer)? as i32);
        deserialize_i64() => visitor.visit_i64(self.number(Kind::Integer)? as i64);
        deserialize_f32() => visitor.visit_f32(f64::from_bits(self.number(Kind::Float)?) as f32);
        deserialize_f64() => visitor.visit_f64(f64::from_bits(self.number(Kind::Float)?));
        deserialize_bytes() => {
            let buffer = self.work.buffers.next().ok_or(Error::custom("too many byte strings"))?;
            let bytes = Vec::deserialize(self)?;
            visitor.visit_borrowed_bytes(buffer.get_or_init(|| bytes))
        };
        deserialize_byte_buf() => visitor.visit_byte_buf(Vec::deserialize(self)?);
        deserialize_str() => self.deserialize_string(visitor);
        deserialize_string() => visitor.visit_str(&String::from_utf8_lossy(&Vec::deserialize(self)?));
        deserialize_option() => match self.open(None, Kind::Option)? {
            option if option.tree.number == 0 => visitor.visit_none(),
            mut option => visitor.visit_some(option.child(0)),
        };
        deserialize_unit() => visitor.visit_unit();
        deserialize_unit_struct(_: Name) => visitor.visit_unit();
        deserialize_seq() => visitor.visit_seq(self.open(None, Kind::List)?);
        deserialize_map() => visitor.visit_map(self.open(None, Kind::List)?);
        deserialize_tuple(count: usize) => self.open(None, Kind::Record)?.visit(count, &[], visitor);
        deserialize_newtype_struct(name: Name) =>
            visitor.visit_newtype_struct(self.open(Some(name), Kind::Record)?.child(0));
        deserialize_tuple_struct(name: Name, count: usize) =>
            self.open(Some(name), Kind::Record)?.visit(count, &[], visitor);
        deserialize_struct(name: Name, fields: Names) =>
            self.open(Some(name), Kind::Record)?.visit(fields.len(), fields, visitor);
        deserialize_enum(name: Name, variants: Names) =>
            visitor.visit_enum(Children { wanted: 0..variants.len(), ..self.open(Some(name), Kind::Variant)? });
        deserialize_identifier() => self.deserialize_any(visitor);
        deserialize_ignored_any() => self.deserialize_any(visitor);
        deserialize_any() => Err(Error::invalid_type(de::Unexpected::Other("a value that describes itself"), &visitor));
    }

    /// So a record shows its fields, and not their bytes.
    fn is_human_readable(&self) -> bool {
        true
    }
}

impl<'de> de::SeqAccess<'de> for Children<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.wanted.next().map(|index| seed.deserialize(self.child(index))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Children<'_, 'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        let index = self.wanted.next().unwrap_or(self.wanted.end);
        seed.deserialize(self.child(index))
    }
}

impl<'de> de::EnumAccess<'de> for Children<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        let index = self.tree.number % self.wanted.end as u64;
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Children<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.child(0))
    }

    methods! { self, visitor;
        tuple_variant(count: usize) => self.visit(count, &[], visitor);
        struct_variant(fields: Names) => self.visit(fields.len(), fields, visitor);
    }
}
