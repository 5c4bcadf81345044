//! The two messages of DNS service discovery (RFC 6763) that nodes use: who offers our service, and "I do".
//!
//! Each packet is read by itself and then forgotten, so whatever a stranger sends takes no memory.

use std::net::Ipv4Addr;

/// As a packet spells it: each label after its length.
const SERVICE: &[u8] = b"\x0c_relay-chain\x04_tcp\x05local\0";
const LOCAL: &[u8] = b"\x05local\0";

const A: u16 = 1;
const PTR: u16 = 12;
const TXT: u16 = 16;
const SRV: u16 = 33;
const ANY: u16 = 255;
const INTERNET: u16 = 1;
/// The flags of an answer that its own subject gives.
const AUTHORITATIVE_ANSWER: u16 = 0x8400;
/// How long other programs may remember an answer.
const LIFETIME_S: u32 = 120;

/// By RFC 1035.
const MOST_NAME_BYTES: usize = 255;
/// A name's end may be a pointer to another, and pointers can go round in a circle.
const MOST_POINTERS: usize = 16;

/// What a node says of itself.
#[derive(Debug, PartialEq)]
pub struct Instance {
    pub ip: Ipv4Addr,
    pub port: u16,
    /// Each is `key=value`, in at most 255 bytes.
    pub properties: Vec<String>,
}

impl Instance {
    pub fn property(&self, key: &str) -> Option<&str> {
        self.properties.iter().find_map(|property| property.strip_prefix(key)?.strip_prefix('='))
    }
}

pub fn question() -> Vec<u8> {
    [&words(&[0, 0, 1, 0, 0, 0]), SERVICE, &words(&[PTR, INTERNET])].concat()
}

/// `label` tells this node from others, in at most 63 bytes.
pub fn answer(label: &str, instance: &Instance) -> Vec<u8> {
    let counted = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let (name, host) = ([&counted(label), SERVICE].concat(), [&counted(label), LOCAL].concat());
    let record = |name: &[u8], kind, data: &[u8]| {
        [name, &words(&[kind, INTERNET]), &LIFETIME_S.to_be_bytes(), &words(&[data.len() as u16]), data]
            .concat()
    };
    [
        words(&[0, AUTHORITATIVE_ANSWER, 0, 1, 0, 3]),
        record(SERVICE, PTR, &name),
        record(&name, SRV, &[words(&[0, 0, instance.port]), host.clone()].concat()),
        record(&name, TXT, &instance.properties.iter().flat_map(|text| counted(text)).collect::<Vec<_>>()),
        record(&host, A, &instance.ip.octets()),
    ]
    .concat()
}

/// Whether a packet asks for our service.
pub fn is_question(packet: &[u8]) -> bool {
    let mut reader = Reader { packet, at: 0 };
    let Some([_, 0..0x8000, questions, ..]) = reader.words::<6>() else { return false };
    let mut questions = (0..questions).map_while(|_| reader.question());
    questions.any(|(name, kind)| name == SERVICE && matches!(kind, PTR | ANY))
}

/// The nodes that a packet tells all about.
pub fn instances(packet: &[u8]) -> Vec<Instance> {
    let records = records(packet).unwrap_or_default();
    let instance = |service: &Record| {
        let mut data = service.data.clone();
        let ([_, _, port], host) = (data.words()?, data.name()?);
        let addresses = records.iter().filter(|record| record.kind == A && record.name == host);
        let ip = addresses.filter_map(|record| <[u8; 4]>::try_from(record.data.rest()).ok()).min()?.into();
        let mut texts =
            records.iter().find(|record| record.kind == TXT && record.name == service.name)?.data.clone();
        let properties = std::iter::from_fn(|| Some(String::from_utf8_lossy(texts.counted()?).into_owned()));
        Some(Instance {
            ip,
            port,
            properties: properties.filter(|text| text.contains('=')).take(16).collect(),
        })
    };
    records
        .iter()
        .filter(|record| record.kind == SRV && record.name.ends_with(SERVICE))
        .filter_map(instance)
        .collect()
}

struct Record<'a> {
    name: Vec<u8>,
    kind: u16,
    data: Reader<'a>,
}

/// Those of an answer, as far as they are sound.
fn records(packet: &[u8]) -> Option<Vec<Record<'_>>> {
    let mut reader = Reader { packet, at: 0 };
    let [_, 0x8000..=0xffff, questions, ..] = reader.words::<6>()? else { return None };
    (0..questions).try_for_each(|_| reader.question().map(drop))?;
    Some(std::iter::from_fn(|| reader.record()).collect())
}

fn words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// Each method gives `None` if the packet ends too soon, or is unsound.
#[derive(Clone)]
struct Reader<'a> {
    /// From its first byte, which pointers count from.
    packet: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    fn rest(&self) -> &'a [u8] {
        self.packet.get(self.at..).unwrap_or_default()
    }

    fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        let bytes = self.rest().get(..count)?;
        self.at += count;
        Some(bytes)
    }

    fn counted(&mut self) -> Option<&'a [u8]> {
        let count = self.bytes(1)?[0];
        self.bytes(count.into())
    }

    fn words<const N: usize>(&mut self) -> Option<[u16; N]> {
        let bytes = self.bytes(2 * N)?;
        Some(std::array::from_fn(|nth| u16::from_be_bytes([bytes[2 * nth], bytes[2 * nth + 1]])))
    }

    /// In lower case, and without pointers.
    fn name(&mut self) -> Option<Vec<u8>> {
        let (mut name, mut cursor, mut pointers) = (Vec::new(), self.clone(), 0);
        while name.len() <= MOST_NAME_BYTES && pointers <= MOST_POINTERS {
            let is_pointer = *cursor.rest().first()? >= 0xc0;
            let part = if is_pointer { cursor.bytes(2)? } else { cursor.counted()? };
            if pointers == 0 {
                self.at = cursor.at;
            }
            if is_pointer {
                (cursor.at, pointers) = (u16::from_be_bytes([part[0] & 0x3f, part[1]]).into(), pointers + 1);
                continue;
            }
            name.push(part.len() as u8);
            name.extend(part.iter().map(u8::to_ascii_lowercase));
            if part.is_empty() {
                return Some(name);
            }
        }
        None
    }

    fn question(&mut self) -> Option<(Vec<u8>, u16)> {
        let (name, [kind, _class]) = (self.name()?, self.words()?);
        Some((name, kind))
    }

    fn record(&mut self) -> Option<Record<'a>> {
        let (name, [kind, _class, _, _, length]) = (self.name()?, self.words()?);
        let at = self.at;
        self.bytes(length.into())?;
        Some(Record { name, kind, data: Reader { packet: &self.packet[..self.at], at } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ada() -> Instance {
        Instance { ip: Ipv4Addr::new(192, 168, 7, 1), port: 4001, properties: vec!["id=Ada".into()] }
    }

    #[test]
    fn a_question_and_an_answer_are_understood_and_not_taken_for_each_other() {
        let (question, answer) = (question(), answer("Ada", &ada()));
        assert!(is_question(&question) && !is_question(&answer));
        assert_eq!((instances(&question), instances(&answer)), (vec![], vec![ada()]));
    }

    #[test]
    fn so_is_an_answer_whose_names_are_compressed_as_other_responders_do() {
        let record = |name: &[u8], kind, data: &[u8]| {
            [name, &words(&[kind, 0x8001, 0, 120, data.len() as u16]), data].concat()
        };
        let packet = [
            words(&[0, AUTHORITATIVE_ANSWER, 0, 1, 0, 3]),
            record(SERVICE, PTR, b"\x03Ada\xc0\x0c"),
            record(b"\xc0\x2f", SRV, b"\0\0\0\0\x0f\xa1\x03Ada\xc0\x1e"),
            record(b"\xc0\x2f", TXT, b"\x06id=Ada"),
            record(b"\x03ADA\xc0\x1e", A, &[192, 168, 7, 1]),
        ];
        assert_eq!(instances(&packet.concat()), [ada()]);
    }

    #[test]
    fn no_cut_or_changed_byte_makes_a_reader_panic_or_go_round_in_circles() {
        for sound in [question(), answer("Ada", &ada())] {
            for at in 0..sound.len() {
                let with = |bytes: &[u8]| {
                    [&sound[..at], bytes, sound.get(at + bytes.len()..).unwrap_or(&[])].concat()
                };
                let changed = (0..=255).flat_map(|byte| [with(&[byte]), with(&[0xc0, byte])]);
                for packet in changed.chain([sound[..at].to_vec()]) {
                    assert!(instances(&packet).len() + usize::from(is_question(&packet)) <= 1);
                }
            }
        }
    }
}
