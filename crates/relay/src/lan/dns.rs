//! The two messages of DNS service discovery (RFC 6763) that nodes use: who offers our service, and "I do".
//!
//! Each packet is read by itself and then forgotten, so whatever a stranger sends takes no memory.

use std::net::Ipv4Addr;

use simple_dns::rdata::{RData, SRV, TXT};
use simple_dns::{CLASS, Name, Packet, PacketFlag, ParsingOptions, QTYPE, Question, ResourceRecord, TYPE};

const SERVICE: &str = "_relay-chain._tcp.local";
/// How long other programs may remember an answer.
const LIFETIME_S: u32 = 120;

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
    let mut packet = Packet::new_query(0);
    packet.questions.push(Question::new(service(), TYPE::PTR.into(), CLASS::IN.into(), false));
    packet.build_bytes_vec().expect("the service's name is sound")
}

/// `label` tells this node from others, in at most 63 bytes.
pub fn answer(label: &str, instance: &Instance) -> simple_dns::Result<Vec<u8>> {
    let (name, host) = (format!("{label}.{SERVICE}"), format!("{label}.local"));
    let (name, host) = (Name::new(&name)?, Name::new(&host)?);
    let texts = instance.properties.iter().try_fold(TXT::new(), |texts, text| texts.with_string(text))?;
    let place = SRV { priority: 0, weight: 0, port: instance.port, target: host.clone() };
    let record = |name, data| ResourceRecord::new(name, CLASS::IN, LIFETIME_S, data);
    let mut packet = Packet::new_reply(0);
    packet.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
    packet.answers.push(record(service(), RData::PTR(name.clone().into())));
    packet.additional_records = vec![
        record(name.clone(), RData::SRV(place)),
        record(name, RData::TXT(texts)),
        record(host, RData::A(instance.ip.into())),
    ];
    packet.build_bytes_vec()
}

/// Whether a packet asks for our service.
pub fn is_question(packet: &[u8]) -> bool {
    let Some(packet) = parse(packet).filter(|it| !it.has_flags(PacketFlag::RESPONSE)) else { return false };
    let mut ours = packet.questions.iter().filter(|question| question.qname == service());
    ours.any(|question| matches!(question.qtype, QTYPE::TYPE(TYPE::PTR) | QTYPE::ANY))
}

/// The nodes that a packet tells all about.
pub fn instances(packet: &[u8]) -> Vec<Instance> {
    let Some(packet) = parse(packet).filter(|it| it.has_flags(PacketFlag::RESPONSE)) else { return vec![] };
    let records = || packet.answers.iter().chain(&packet.additional_records);
    let instance = |record: &ResourceRecord| {
        let RData::SRV(place) = &record.rdata else { return None };
        let addresses = records().filter_map(|other| match &other.rdata {
            RData::A(address) if other.name == place.target => Some(address.address),
            _ => None,
        });
        let texts = records().find_map(|other| match &other.rdata {
            RData::TXT(texts) if other.name == record.name => Some(texts),
            _ => None,
        })?;
        let properties = texts.iter_raw().filter_map(|(key, value)| {
            Some(format!("{}={}", String::from_utf8_lossy(key), String::from_utf8_lossy(value?)))
        });
        Some(Instance {
            ip: addresses.min()?.into(),
            port: place.port,
            properties: properties.take(16).collect(),
        })
    };
    records().filter(|record| record.name.is_subdomain_of(&service())).filter_map(instance).collect()
}

fn service() -> Name<'static> {
    Name::new_unchecked(SERVICE)
}

fn parse(packet: &[u8]) -> Option<Packet<'_>> {
    Packet::parse_with(packet, ParsingOptions::new().mdns(true).with_derived_budget(packet.len())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: u16 = 1;
    const PTR: u16 = 12;
    const TXT: u16 = 16;
    const SRV: u16 = 33;
    const AUTHORITATIVE_ANSWER: u16 = 0x8400;
    const SERVICE: &[u8] = b"\x0c_relay-chain\x04_tcp\x05local\0";

    fn words(words: &[u16]) -> Vec<u8> {
        words.iter().flat_map(|word| word.to_be_bytes()).collect()
    }

    fn ada() -> Instance {
        Instance { ip: Ipv4Addr::new(192, 168, 7, 1), port: 4001, properties: vec!["id=Ada".into()] }
    }

    #[test]
    fn a_question_and_an_answer_are_understood_and_not_taken_for_each_other() {
        let (question, answer) = (question(), answer("Ada", &ada()).unwrap());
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
        for sound in [question(), answer("Ada", &ada()).unwrap()] {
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
