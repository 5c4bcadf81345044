//! Holds the wire to `docs/PROTOCOL.md`. Postcard names no field, so a reordered field or variant would otherwise go
//! unnoticed until two builds met.

#[expect(dead_code, reason = "only some of it is needed here")]
#[path = "../strangers/bench.rs"]
mod bench;
mod growth;
mod later;
mod samples;

use std::collections::BTreeSet;
use std::fmt::Write;

use relay_protocol::*;
use serde::Serialize;

use crate::bench::{BLOCKS, Bench, MODEL, NEWCOMER, chain, first_hash, node, prompt, subscription, tokens};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wire/golden.txt");

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

#[test]
fn every_message_has_its_golden_bytes() {
    use {Class::*, PeerState::*};
    let mut lines: Vec<_> = samples::messages().iter().map(|(name, it)| (*name, encode(it))).collect();
    let refusals = [Refusal::Full(Span::new(1, 2)), Refusal::Backlogged, Refusal::NotHeld, Refusal::Unknown];
    lines.extend([
        ("each Scope", encode(&[Scope::Home, Scope::Shard, Scope::Blocks(Span::new(1, 2))])),
        ("each PeerState", encode(&[Loading, Serving, Draining, Gone, Returning])),
        ("each Role", encode(&[Role::Active, Role::Standby])),
        ("each Class", encode(&[Decode, Repair, Prefill, Background])),
        ("each Refusal", encode(&refusals)),
        ("a capability token", encode(&Secret([1; 16]).capability(NodeId([2; 32])))),
    ]);
    let mut text = String::new();
    for (name, bytes) in lines {
        let hex: Vec<_> = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        writeln!(text, "{name}: {}", hex.concat()).unwrap();
    }
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(GOLDEN, &text).unwrap();
    }
    let golden = std::fs::read_to_string(GOLDEN).unwrap();
    let changed: Vec<_> = text.lines().filter(|&line| !golden.lines().any(|old| old == line)).collect();
    assert!(changed.is_empty(), "the wire has changed; see the end of docs/PROTOCOL.md: {changed:#?}");
    assert_eq!(text.lines().count(), golden.lines().count());
}

#[test]
fn every_message_has_a_sample_that_decodes_to_itself() {
    let mut numbers = BTreeSet::new();
    for (name, message) in samples::messages() {
        let bytes = encode(&message);
        assert_eq!(decode(&bytes), Ok(Some(message)), "{name}");
        numbers.insert(bytes[0]);
    }
    let exists = |&number: &u8| decode::<Message>(&[number]) != Ok(None);
    assert_eq!(numbers, (0..128).filter(exists).collect());
}

#[test]
fn a_peer_takes_and_makes_the_specified_hash_chain() {
    let (mut bench, client) = (Bench::new(), node(1));
    let spec = ReplicaSpec { copy: Some(subscription(1, Class::Prefill)), ..bench.spec(2, NEWCOMER) };
    bench.give(client, &spec).expect("an idle peer has room");

    let (mut hash, mut prefixes) = (first_hash(BLOCKS.end), Vec::new());
    for (_, message) in [bench.say(client, prompt(spec.id, 2)), bench.wait(1.0)].concat() {
        let Message::Outputs { rows, .. } = message else { continue };
        for (&prefix, row) in rows.prefixes.iter().zip(rows.values.chunks(MODEL.info().width)) {
            hash = chain(hash, prefix, row);
            prefixes.push(prefix);
        }
        assert_eq!(rows.hash, hash);
    }
    assert_eq!(prefixes, tokens(1, 0..2).prefixes.to_vec());
}
