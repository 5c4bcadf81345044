//! Changes a few fields of a message, whatever fields messages have.

use arbitrary::Arbitrary;
use postcard::ser_flavors::Flavor;
use relay_protocol::{Message, Rows};

use super::nodes::{MODEL, NODES, id};

const FLOATS: [f32; 12] =
    [0.0, -1.0, 0.5, 255.0, 9_999.0, 9e8, 1e-3, 1e-40, f32::MAX, f32::INFINITY, f32::NEG_INFINITY, f32::NAN];

/// So many single bytes in a row are a key, a seal or a signature, and count as one field.
const RUN: usize = 16;

#[derive(Arbitrary)]
pub struct Forgeries(Forgery, Option<(Forgery, Option<Forgery>)>);

#[derive(Arbitrary, Clone, Copy)]
struct Forgery {
    field: u16,
    change: Change,
}

#[derive(Arbitrary, Clone, Copy)]
enum Change {
    Add(i8),
    /// All ones, in this many bits.
    Ones(u8),
    Float(u8),
    Bytes([u8; 4]),
    /// To what another field has.
    Copy(u16),
    /// Shortens a list, or takes the value out of an option.
    Cut(u8),
    /// Lengthens a list, whose length is the field, by repeating the fields after it.
    Repeat(u8),
    /// Puts this node's id in the place of the next one.
    Name(u8),
    /// Gives rows so many more values, or fewer, and sets the last.
    Values(i8, u8),
}

impl Forgeries {
    /// Changed rows get the hash that their receiver will work out, if `earlier` has the rows before them.
    pub fn apply<'a>(&self, honest: &Message, earlier: impl Iterator<Item = &'a Message>) -> Message {
        let all = [Some(self.0), self.1.map(|more| more.0), self.1.and_then(|more| more.1)];
        let mut forged =
            all.iter().flatten().fold(honest.clone(), |so_far, one| one.apply(&so_far).unwrap_or(so_far));
        if let (Some(honest), Message::Inputs { rows: forged, .. } | Message::Outputs { rows: forged, .. }) =
            (rows(honest), &mut forged)
            && forged.hash == honest.hash
        {
            let model = MODEL.info();
            let before = earlier.filter_map(rows).filter(|rows| rows.end() == honest.start);
            let befores = before.map(|rows| Some(rows.hash)).chain([None]);
            let right = befores
                .flat_map(|before| (0..=model.blocks).map(move |boundary| (boundary, before)))
                .find(|&(boundary, before)| honest.hash_after(model, boundary, before) == Some(honest.hash));
            forged.hash =
                right.and_then(|(at, before)| forged.hash_after(model, at, before)).unwrap_or(honest.hash);
        }
        forged
    }
}

fn rows(message: &Message) -> Option<&Rows> {
    match message {
        Message::Inputs { rows, .. } | Message::Outputs { rows, .. } => Some(rows),
        _ => None,
    }
}

fn float(which: u8) -> f32 {
    FLOATS[usize::from(which) % FLOATS.len()]
}

impl Forgery {
    /// `None` if what it makes is no message.
    fn apply(self, message: &Message) -> Option<Message> {
        let Fields { mut bytes, starts, .. } =
            postcard::serialize_with_flavor(message, Fields::default()).ok()?;
        let fields = |first: u16, count: usize| {
            let first = usize::from(first) % starts.len();
            starts[first]..starts.get(first + count).copied().unwrap_or(bytes.len())
        };
        let field = fields(self.field, 1);
        let with = |count: u8| fields(self.field, 1 + usize::from(count));
        let number = postcard::from_bytes::<u64>(&bytes[field.clone()]).unwrap_or_default();
        let encode = |number: u64| postcard::to_stdvec(&number).expect("a number always encodes");
        let (old, new) = match self.change {
            Change::Add(step) => (field, encode(number.wrapping_add_signed(step.into()))),
            Change::Ones(bits) => (field, encode(u64::MAX.unbounded_shr(64 - u32::from(bits % 65)))),
            Change::Float(which) => (field, float(which).to_le_bytes().into()),
            Change::Bytes(new) => (field.clone(), new.into_iter().cycle().take(field.len()).collect()),
            Change::Copy(other) => (field, bytes[fields(other, 1)].into()),
            Change::Cut(count) => (with(count), encode(number.saturating_sub(1))),
            Change::Repeat(count) => {
                let item = &bytes[field.end..with(count).end];
                (field, [&encode(number.wrapping_add(1)), item].concat())
            }
            Change::Name(node) => {
                let is_name = |bytes: &[u8]| (0..NODES).any(|node| id(node).0 == bytes);
                let name = field.start + bytes[field.start..].windows(32).position(is_name)?;
                (name..name + 32, id(usize::from(node) % (NODES + 2)).0.into())
            }
            Change::Values(more, last) => {
                let mut message = message.clone();
                let (Message::Inputs { rows, .. } | Message::Outputs { rows, .. }) = &mut message else {
                    return None;
                };
                rows.values.resize(rows.values.len().checked_add_signed((more / 32).into())?, 1.0);
                *rows.values.last_mut()? = float(last);
                return Some(message);
            }
        };
        bytes.splice(old, new);
        postcard::from_bytes(&bytes).ok()
    }
}

/// An encoding, and where its fields start. Postcard writes each number, tag and length in a call of its own.
#[derive(Default)]
struct Fields {
    bytes: Vec<u8>,
    starts: Vec<usize>,
    /// How many of the last are single bytes.
    run: usize,
}

impl Flavor for Fields {
    type Output = Fields;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.starts.push(self.bytes.len());
        self.bytes.extend(bytes);
        self.run = 0;
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.starts.push(self.bytes.len());
        self.bytes.push(byte);
        self.run = (self.run + 1) % RUN;
        if self.run == 0 {
            self.starts.truncate(self.starts.len() - (RUN - 1));
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Fields> {
        Ok(self)
    }
}
