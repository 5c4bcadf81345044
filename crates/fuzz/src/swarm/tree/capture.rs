//! From a value to its tree.

use serde::de::value::Error;
use serde::ser::{self, Serialize, Serializer};

use super::{Kind, Tree};

impl Tree {
    pub fn of(value: &(impl Serialize + ?Sized)) -> Tree {
        value.serialize(Field("")).expect("every message has a tree")
    }

    fn push(&mut self, label: &'static str, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        self.children.push(value.serialize(Field(label))?);
        self.number += u64::from(self.kind == Kind::List);
        Ok(())
    }

    fn around(mut self, value: &(impl Serialize + ?Sized)) -> Result<Tree, Error> {
        self.push(self.label, value).map(|()| self)
    }
}

/// Captures a value that stands in the field of this name.
struct Field(&'static str);

type Name = &'static str;
type Captured = Result<Tree, Error>;

/// Methods of [`Serializer`] that only start a tree, with a label (by default the field's), a kind and a number.
macro_rules! starts {
    ($($method:ident($($argument:tt: $type:ty),*) => $kind:ident($number:expr) $($label:ident)?;)*) => {$(
        fn $method(self, $($argument: $type),*) -> Captured {
            Ok(Tree::new([$($label,)? self.0][0], Kind::$kind, $number))
        }
    )*};
}

impl Serializer for Field {
    type Ok = Tree;
    type Error = Error;
    type SerializeSeq = Tree;
    type SerializeTuple = Tree;
    type SerializeTupleStruct = Tree;
    type SerializeTupleVariant = Tree;
    type SerializeMap = Tree;
    type SerializeStruct = Tree;
    type SerializeStructVariant = Tree;

    starts! {
        serialize_bool(value: bool) => Integer(value.into());
        serialize_char(value: char) => Integer(value.into());
        serialize_u8(value: u8) => Integer(value.into());
        serialize_u16(value: u16) => Integer(value.into());
        serialize_u32(value: u32) => Integer(value.into());
        serialize_u64(value: u64) => Integer(value);
        serialize_i8(value: i8) => Integer(value as u64);
        serialize_i16(value: i16) => Integer(value as u64);
        serialize_i32(value: i32) => Integer(value as u64);
        serialize_i64(value: i64) => Integer(value as u64);
        serialize_f32(value: f32) => Float(f64::from(value).to_bits());
        serialize_f64(value: f64) => Float(value.to_bits());
        serialize_none() => Option(0);
        serialize_unit() => Record(0);
        serialize_unit_struct(name: Name) => Record(0) name;
        serialize_unit_variant(name: Name, index: u32, _: Name) => Variant(index.into()) name;
        serialize_seq(_: Option<usize>) => List(0);
        serialize_map(_: Option<usize>) => List(0);
        serialize_tuple(_: usize) => Record(0);
        serialize_tuple_struct(name: Name, _: usize) => Record(0) name;
        serialize_struct(name: Name, _: usize) => Record(0) name;
        serialize_tuple_variant(name: Name, index: u32, _: Name, _: usize) => Variant(index.into()) name;
        serialize_struct_variant(name: Name, index: u32, _: Name, _: usize) => Variant(index.into()) name;
    }

    fn serialize_str(self, text: &str) -> Captured {
        self.collect_seq(text.bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Captured {
        self.collect_seq(bytes)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Captured {
        Tree::new(self.0, Kind::Option, 1).around(value)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Captured {
        Tree::new(name, Kind::Record, 0).around(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Captured {
        Tree::new(name, Kind::Variant, index.into()).around(value)
    }

    /// So a record shows its fields, and not their bytes.
    fn is_human_readable(&self) -> bool {
        true
    }
}

/// Has a tree collect its children, which take the name of their field or else their parent's label.
macro_rules! collects {
    ($($trait:ident::$method:ident($($field:ident)?);)*) => {$(
        impl ser::$trait for Tree {
            type Ok = Tree;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($field: Name,)? value: &T) -> Result<(), Error> {
                self.push([$($field,)? self.label][0], value)
            }

            fn end(self) -> Captured {
                Ok(self)
            }
        }
    )*};
}

collects! {
    SerializeSeq::serialize_element();
    SerializeTuple::serialize_element();
    SerializeTupleStruct::serialize_field();
    SerializeTupleVariant::serialize_field();
    SerializeStructVariant::serialize_field(field);
}

impl ser::SerializeStruct for Tree {
    type Ok = Tree;
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Result<(), Error> {
        self.push(field, value)
    }

    /// The wire leaves off only a flag that is not set.
    fn skip_field(&mut self, field: Name) -> Result<(), Error> {
        self.push(field, &false)
    }

    fn end(self) -> Captured {
        Ok(self)
    }
}

/// A map is a list of its keys and values in turn.
impl ser::SerializeMap for Tree {
    type Ok = Tree;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.push(self.label, key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.push(self.label, value)
    }

    fn end(self) -> Captured {
        Ok(self)
    }
}
