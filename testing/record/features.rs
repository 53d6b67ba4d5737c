//! Lists what a value holds, so that a few values can be chosen that hold everything between them.
//!
//! `run.py` copies this into a scratch copy of `kedge-core`. No release has it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Error,
    hash::{DefaultHasher, Hash, Hasher},
};

use serde::{Serialize, Serializer, ser};

/// A type, and a field or a variant of it.
pub type Part = (&'static str, &'static str);

#[derive(Default)]
pub struct Features {
    /// In the order of the encoding.
    pub variants: Vec<Part>,
    /// Each field, and whether it holds more than zeros.
    pub filled: BTreeSet<(Part, bool)>,
    /// The sum of the hashes of what each field holds.
    pub contents: BTreeMap<Part, u64>,
    pub sentences: BTreeSet<String>,
    /// The sum of the hashes of all that is not zero so far.
    sum: u64,
    within: Vec<&'static str>,
}

impl Features {
    pub fn of<T: Serialize + ?Sized>(value: &T) -> Self {
        let mut features = Self::default();
        let written = crate::format::Format::NEWEST.during(|| value.serialize(&mut features));
        written.map(|()| features).unwrap()
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        let variants = self.variants.iter().map(|(of, it)| format!("{of}::{it}"));
        let fields = self.filled.iter();
        variants.chain(fields.map(|((of, it), is)| format!("{of}.{it}={is}")))
    }

    fn add<T: Hash + Default + PartialEq>(&mut self, value: T) -> Result<(), Error> {
        if value != T::default() {
            let mut hasher = DefaultHasher::new();
            value.hash(&mut hasher);
            self.sum = self.sum.wrapping_add(hasher.finish());
        }
        Ok(())
    }

    fn variant(&mut self, part: Part, index: u32) -> Result<&mut Self, Error> {
        self.variants.push(part);
        self.add(index).map(|()| self)
    }

    fn field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<(), Error> {
        let (part, before) = ((*self.within.last().unwrap(), name), self.sum);
        value.serialize(&mut *self)?;
        let added = self.sum.wrapping_sub(before);
        self.filled.insert((part, added != 0));
        let contents = self.contents.entry(part).or_default();
        *contents = contents.wrapping_add(added);
        Ok(())
    }
}

type Name = &'static str;
type Done = Result<(), Error>;

macro_rules! plain {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Done {
            self.add(value)
        }
    )*};
}

impl Serializer for &mut Features {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    plain!(serialize_bool bool, serialize_char char, serialize_bytes &[u8]);
    plain!(serialize_u8 u8, serialize_u16 u16, serialize_u32 u32, serialize_u64 u64, serialize_u128 u128);
    plain!(serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64, serialize_i128 i128);

    fn is_human_readable(&self) -> bool {
        false
    }
    fn serialize_f32(self, value: f32) -> Done {
        self.add(value.to_bits())
    }
    fn serialize_f64(self, value: f64) -> Done {
        self.add(value.to_bits())
    }
    fn serialize_str(self, value: &str) -> Done {
        if value.contains(' ') {
            self.sentences.insert(value.into());
        }
        self.add(value)
    }
    fn serialize_none(self) -> Done {
        Ok(())
    }
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.add(true).and(value.serialize(self))
    }
    fn serialize_unit(self) -> Done {
        Ok(())
    }
    fn serialize_unit_struct(self, _: Name) -> Done {
        Ok(())
    }
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Done {
        value.serialize(self)
    }
    fn serialize_unit_variant(self, of: Name, index: u32, name: Name) -> Done {
        self.variant((of, name), index).map(drop)
    }
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        of: Name,
        index: u32,
        name: Name,
        value: &T,
    ) -> Done {
        value.serialize(self.variant((of, name), index)?)
    }
    fn serialize_tuple_variant(
        self,
        of: Name,
        index: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.variant((of, name), index)
    }
    fn serialize_struct_variant(
        self,
        of: Name,
        index: u32,
        name: Name,
        len: usize,
    ) -> Result<Self, Error> {
        self.variant((of, name), index)?.serialize_struct(name, len)
    }
    fn serialize_struct(self, name: Name, _: usize) -> Result<Self, Error> {
        self.within.push(name);
        Ok(self)
    }
    fn serialize_seq(self, len: Option<usize>) -> Result<Self, Error> {
        self.add(len.unwrap_or_default()).map(|()| self)
    }
    fn serialize_map(self, len: Option<usize>) -> Result<Self, Error> {
        self.serialize_seq(len)
    }
    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }
    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self)
    }
}

macro_rules! unnamed {
    ($($trait:ident: $($method:ident)*),*) => {$(
        impl ser::$trait for &mut Features {
            type Ok = ();
            type Error = Error;
            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
                value.serialize(&mut **self)
            })*
            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

unnamed!(SerializeSeq: serialize_element, SerializeTuple: serialize_element);
unnamed!(SerializeTupleStruct: serialize_field, SerializeTupleVariant: serialize_field);
unnamed!(SerializeMap: serialize_key serialize_value);

macro_rules! named {
    ($($trait:ident),*) => {$(
        impl ser::$trait for &mut Features {
            type Ok = ();
            type Error = Error;
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Done {
                self.field(name, value)
            }
            fn end(self) -> Done {
                self.within.pop();
                Ok(())
            }
        }
    )*};
}

named!(SerializeStruct, SerializeStructVariant);
