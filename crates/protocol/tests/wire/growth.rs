//! Builds of different ages understand each other. `crates/relay/tests/swarm/later.rs` shows it on real connections.

use std::fmt::Debug;
use std::sync::Arc;

use relay_protocol::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bench::{BLOCKS, Bench, NEWCOMER, node};
use crate::later::{LATER_FIELDS, later_advert};
use crate::{encode, samples};

#[test]
fn every_message_may_have_further_fields() {
    for (name, message) in samples::messages() {
        assert_eq!(decode(&[&encode(&message), LATER_FIELDS].concat()), Ok(Some(message)), "{name}");
    }
}

#[test]
fn an_unknown_message_is_skipped_but_a_known_one_must_be_whole() {
    assert_eq!(decode::<Message>(&[&encode(&5000_u32), LATER_FIELDS].concat()), Ok(None));
    let close = encode(&Message::Close { id: samples::spec().id, retain: true });
    assert!((0..close.len()).all(|length| decode::<Message>(&close[..length]).is_err()));
}

#[test]
fn a_demand_says_that_it_is_spare_only_if_it_is() {
    let spare = samples::spec().demand;
    let usual = Demand { is_spare: false, ..spare };
    assert_eq!([&encode(&usual)[1..], &[1]].concat(), encode(&spare)[1..]);
    assert_eq!(postcard::from_bytes(&encode(&usual)), Ok(usual));
}

#[test]
fn a_record_may_have_further_fields_wherever_it_stands() {
    fn grows<T: Serialize + DeserializeOwned + PartialEq + Debug>(record: T) {
        let fields: Vec<u8> = postcard::from_bytes(&encode(&record)).unwrap();
        assert!(postcard::from_bytes::<T>(&encode(&fields[..1].to_vec())).is_err(), "{record:?}");
        let later = encode(&([&fields, LATER_FIELDS].concat(), "next"));
        assert_eq!(postcard::from_bytes(&later), Ok((record, "next")));
    }
    let spec = samples::spec();
    grows(spec.open.unwrap());
    grows(spec.demand);
    grows(spec.source.clone().unwrap());
    grows(spec.copy.unwrap());
    grows(spec.receipts.unwrap());
    grows(spec);
    grows(samples::LOAD);
}

#[test]
fn a_later_build_reads_a_field_that_today_s_lacks_as_its_default() {
    #[derive(Debug, PartialEq, Deserialize)]
    enum Later {
        Ping {
            stamp: u64,
            advert: Option<Advert>,
            #[serde(default)]
            colour: Option<u8>,
        },
    }
    let ping = encode(&Message::Ping { stamp: 7, advert: None });
    let read = |colour| Ok(Some(Later::Ping { stamp: 7, advert: None, colour }));
    assert_eq!(decode(&ping), read(None));
    assert_eq!(decode(&[&ping[..], &[1, 9]].concat()), read(Some(9)));
}

/// The adverts that a peer passes on, once it has been told of these.
fn passed_on(adverts: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut bench = Bench::new();
    for bytes in adverts {
        let advert: Arc<Advert> = postcard::from_bytes(bytes).unwrap();
        bench.say(node(9), Message::Gossip(vec![GossipEntry::new(advert)]));
    }
    let sent = bench.say(node(1), Message::Sync { scope: Scope::Blocks(BLOCKS), known: Default::default() });
    let [(_, Message::SyncReply { entries, .. })] = &sent[..] else { panic!("{sent:?}") };
    entries.iter().map(|entry| encode(&entry.advert)).collect()
}

fn later_peer(number: u16, further: &[u8]) -> Vec<u8> {
    later_advert(Bench::of(node(number)).peer.advert(), further, &ToyKeys(node(number)))
}

#[test]
fn a_later_advert_is_passed_on_unchanged_unless_it_is_too_long() {
    let adverts = [later_peer(2, LATER_FIELDS), later_peer(3, &[7; 200])];
    let passed = passed_on(&adverts);
    assert_eq!(adverts.map(|advert| passed.contains(&advert)), [true, false]);
}

#[test]
fn a_peer_refuses_a_replica_that_needs_a_feature_which_it_lacks() {
    let is_granted = [Features::ALL, Features(1 << 40)].map(|needs| {
        let mut bench = Bench::new();
        let mut spec = bench.spec(10, NEWCOMER);
        spec.open.as_mut().unwrap().needs = needs;
        bench.give(node(1), &spec).is_some()
    });
    assert_eq!(is_granted, [true, false]);
}
