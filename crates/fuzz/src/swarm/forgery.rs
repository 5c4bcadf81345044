//! Changes one field of a message, whatever fields messages have.

use arbitrary::Arbitrary;
use postcard::ser_flavors::Flavor;
use relay_protocol::Message;

const FLOATS: [f32; 12] =
    [0.0, -1.0, 0.5, 255.0, 9_999.0, 9e8, 1e-3, 1e-40, f32::MAX, f32::INFINITY, f32::NEG_INFINITY, f32::NAN];

#[derive(Arbitrary, Clone, Copy)]
pub struct Forgery {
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
}

impl Forgery {
    /// `None` if what it makes is no message.
    pub fn apply(self, message: &Message) -> Option<Message> {
        let mut fields = postcard::serialize_with_flavor(message, Fields::default()).ok()?;
        let at = usize::from(self.field) % fields.len();
        let number = postcard::from_bytes::<u64>(&fields[at]).unwrap_or_default();
        let encode = |number: u64| postcard::to_stdvec(&number).expect("a number always encodes");
        let following = |count: u8| at + 1..fields.len().min(at + 1 + usize::from(count));
        fields[at] = match self.change {
            Change::Add(step) => encode(number.wrapping_add_signed(step.into())),
            Change::Ones(bits) => encode(u64::MAX.unbounded_shr(64 - u32::from(bits % 65))),
            Change::Float(which) => FLOATS[usize::from(which) % FLOATS.len()].to_le_bytes().into(),
            Change::Bytes(bytes) => bytes[..fields[at].len().min(4)].into(),
            Change::Copy(other) => fields[usize::from(other) % fields.len()].clone(),
            Change::Cut(count) => {
                fields.drain(following(count));
                encode(number.saturating_sub(1))
            }
            Change::Repeat(count) => {
                [encode(number.wrapping_add(1)), fields[following(count)].concat()].concat()
            }
        };
        postcard::from_bytes(&fields.concat()).ok()
    }
}

/// Postcard writes each number, tag and length in a call of its own.
#[derive(Default)]
struct Fields(Vec<Vec<u8>>);

impl Flavor for Fields {
    type Output = Vec<Vec<u8>>;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.push(bytes.into());
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Self::Output> {
        Ok(self.0)
    }
}
