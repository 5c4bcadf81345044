//! The header of one GGUF file: its metadata, and where each tensor lies.

use super::files::File;
use super::import::Stored;
use serde_json::{Map, Value};
use std::io;
use std::sync::Arc;

/// The largest real header, with a vocabulary of 200,000, takes 13 MB. A stranger's must not fill the memory.
const MOST_BYTES: u64 = 64 << 20;
const MOST_VALUES: u64 = 4 << 20;
/// Of arrays within arrays. Each takes some of the stack.
const MOST_DEPTH: u8 = 16;

/// How much is read at a time, which may be a request to a web server.
const READ_BYTES: u64 = 1 << 20;

/// The name of each of GGML's type numbers. The empty ones were withdrawn.
const TYPES: [&str; 41] = [
    "F32", "F16", "Q4_0", "Q4_1", "", "", "Q5_0", "Q5_1", "Q8_0", "Q8_1", "Q2_K", "Q3_K", "Q4_K", "Q5_K",
    "Q6_K", "Q8_K", "IQ2_XXS", "IQ2_XS", "IQ3_XXS", "IQ1_S", "IQ4_NL", "IQ3_S", "IQ2_S", "IQ4_XS", "I8",
    "I16", "I32", "I64", "F64", "IQ1_M", "BF16", "", "", "", "TQ1_0", "TQ2_0", "", "", "", "MXFP4", "NVFP4",
];

pub struct Header {
    /// An object, with the file's own keys.
    pub metadata: Value,
    pub tensors: Vec<(String, Stored)>,
}

impl Header {
    pub fn read(file: &Arc<File>) -> Result<Header, String> {
        let mut reader = Reader { file, bytes: Vec::new(), at: 0, values: 0 };
        reader.header().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => "it is cut short, within its header; download it again".into(),
            io::ErrorKind::InvalidData => format!("it is no GGUF file that we can read ({error})"),
            _ => format!("cannot read its header: {error}"),
        })
    }
}

struct Reader<'a> {
    file: &'a Arc<File>,
    /// The start of the file.
    bytes: Vec<u8>,
    at: usize,
    /// How many have been read.
    values: u64,
}

impl Reader<'_> {
    fn header(&mut self) -> io::Result<Header> {
        if self.take(4)? != b"GGUF" {
            return Err(invalid("it does not begin with `GGUF`"));
        }
        let version = self.u32()?;
        if !(2..=3).contains(&version) {
            return Err(invalid(format!("its version is {version}, and not 2 or 3")));
        }
        let (tensor_count, key_count) = (self.u64()?, self.u64()?);
        let mut metadata = Map::new();
        for _ in 0..key_count {
            let (key, kind) = (self.string()?, self.u32()?);
            let value = self.value(kind, 0)?;
            if metadata.get(&key).is_some_and(|earlier| *earlier != value) {
                return Err(invalid(format!("it has two values for `{key}`")));
            }
            metadata.insert(key, value);
        }
        let mut tensors: Vec<_> = (0..tensor_count).map(|_| self.tensor()).collect::<io::Result<_>>()?;

        let alignment = metadata.get("general.alignment").and_then(Value::as_u64).unwrap_or(32);
        let start = (self.at as u64)
            .checked_next_multiple_of(alignment)
            .ok_or(invalid("its alignment is impossible"))?;
        tensors.iter_mut().for_each(|(_, tensor)| tensor.offset = tensor.offset.saturating_add(start));
        Ok(Header { metadata: metadata.into(), tensors })
    }

    fn tensor(&mut self) -> io::Result<(String, Stored)> {
        let name = self.string()?;
        let mut shape: Vec<_> =
            (0..self.u32()?).map(|_| Ok(self.u64()? as usize)).collect::<io::Result<_>>()?;
        shape.reverse();
        let number = self.u32()?;
        let kind = TYPES.get(number as usize).filter(|name| !name.is_empty());
        let kind = kind.map_or_else(|| format!("GGML's type {number}"), |&name| name.into());
        Ok((name, Stored { kind, shape, file: self.file.clone(), offset: self.u64()? }))
    }

    /// A value that lies within `depth` arrays.
    fn value(&mut self, kind: u32, depth: u8) -> io::Result<Value> {
        self.values += 1;
        if self.values > MOST_VALUES {
            return Err(invalid("its metadata is too long"));
        }
        Ok(match kind {
            0 => u8::from_le_bytes(self.array()?).into(),
            1 => i8::from_le_bytes(self.array()?).into(),
            2 => u16::from_le_bytes(self.array()?).into(),
            3 => i16::from_le_bytes(self.array()?).into(),
            4 => self.u32()?.into(),
            5 => i32::from_le_bytes(self.array()?).into(),
            6 => float(f32::from_le_bytes(self.array()?).into()),
            7 => (self.array()? != [0]).into(),
            8 => self.string()?.into(),
            9 if depth == MOST_DEPTH => return Err(invalid("its metadata's arrays are nested too deeply")),
            9 => {
                let kind = self.u32()?;
                (0..self.u64()?).map(|_| self.value(kind, depth + 1)).collect::<io::Result<_>>()?
            }
            10 => self.u64()?.into(),
            11 => i64::from_le_bytes(self.array()?).into(),
            12 => float(f64::from_le_bytes(self.array()?)),
            other => return Err(invalid(format!("its metadata has a value of type {other}"))),
        })
    }

    fn string(&mut self) -> io::Result<String> {
        let length = self.u64()?;
        Ok(String::from_utf8_lossy(self.take(length)?).into_owned())
    }

    fn u32(&mut self) -> io::Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    fn u64(&mut self) -> io::Result<u64> {
        self.array().map(u64::from_le_bytes)
    }

    fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        Ok(self.take(N as u64)?.try_into().expect("it took as many"))
    }

    fn take(&mut self, count: u64) -> io::Result<&[u8]> {
        let (start, end, known) = (self.at, count.saturating_add(self.at as u64), self.bytes.len());
        if end > self.file.length() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if end > MOST_BYTES {
            return Err(invalid("its header is too long"));
        }
        if end > known as u64 {
            self.bytes.resize(end.next_multiple_of(READ_BYTES).min(self.file.length()) as usize, 0);
            self.file.read_exact_at(&mut self.bytes[known..], known as u64)?;
        }
        self.at = end as usize;
        Ok(&self.bytes[start..self.at])
    }
}

/// JSON would make null of a NaN or an infinity, and the setting would then pass for absent. As text it is refused.
fn float(value: f64) -> Value {
    if value.is_finite() { value.into() } else { value.to_string().into() }
}

fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}
