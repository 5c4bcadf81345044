//! A session with a replica for each of a peer's four blocks, and so with twice the rows that the peer has memory for.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const READER: NodeId = node(2);
const SMALL_CACHE: u32 = 1024;
const LENGTH: u32 = 1000;

fn small_peer() -> Bench {
    Bench::sized(PEER, BLOCKS, 1.0, SMALL_CACHE)
}

/// Opens a chain of four pieces, if all are granted. The specs that it returns have their secrets.
fn open_pieces(bench: &mut Bench, session: u64) -> Option<Vec<ReplicaSpec>> {
    let mut pieces = Vec::<ReplicaSpec>::new();
    for block in BLOCKS.blocks() {
        let mut spec = bench.spec(LENGTH, NEWCOMER);
        (spec.id.session, spec.id.epoch) = (SessionId(session), 10 + u32::from(block));
        spec.open.as_mut().unwrap().span = Span::new(block, block + 1);
        spec.source = pieces.last().map(|before| Source {
            contact: contact(PEER),
            id: before.id,
            capability: before.open.unwrap().secret.capability(PEER),
            from: 0,
            warn_after_ms: None,
        });
        bench.give(CLIENT, &spec)?;
        pieces.push(spec);
    }
    Some(pieces)
}

fn statuses(bench: &mut Bench, pieces: &[ReplicaSpec]) -> Vec<Status> {
    let status = |it: &ReplicaSpec| bench.give(CLIENT, &ReplicaSpec { open: None, ..it.clone() });
    pieces.iter().map(status).collect::<Option<_>>().expect("a piece has been evicted")
}

fn prefilled() -> (Bench, Vec<ReplicaSpec>) {
    let mut bench = small_peer();
    let pieces = open_pieces(&mut bench, 1).expect("the pieces fit as one replica would");
    bench.say(CLIENT, prompt(pieces[0].id, LENGTH));
    bench.wait(2.0);
    (bench, pieces)
}

fn read_from(bench: &mut Bench, piece: &ReplicaSpec, from: u32) -> Sent {
    let mut subscribe = subscribe(piece, READER);
    subscribe.subscription = Subscription { from, ..subscription(from + 1, Class::Repair) };
    [bench.say(READER, Message::Subscribe(Box::new(subscribe))), bench.wait(2.0)].concat()
}

#[test]
fn pieces_fill_the_kv_cache_as_one_replica_does_and_forget_only_what_they_must() {
    let (mut bench, pieces) = prefilled();
    let statuses = statuses(&mut bench, &pieces);
    assert!(statuses.iter().all(|it| it.computed == LENGTH), "{statuses:?}");
    let kept = statuses.iter().filter(|it| it.old_rows == OldRows::Kept).count();
    assert!((1..=2).contains(&kept), "{statuses:?}");
    assert!(open_pieces(&mut bench, 2).is_none(), "the KV cache is full");
}

#[test]
fn a_reader_gets_the_newest_rows_and_its_wish_for_forgotten_ones_only_reaches_the_client() {
    let (mut bench, pieces) = prefilled();
    let index =
        statuses(&mut bench, &pieces).iter().position(|it| it.old_rows == OldRows::Forgotten).unwrap();
    let sent = read_from(&mut bench, &pieces[index], 0);
    let told = sent.iter().filter_map(|sent| match sent {
        (CLIENT, Message::Status(status)) => Some((status.id, status.old_rows)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), [(pieces[index].id, OldRows::WantedBy(2))]);
    assert_eq!(rows_to(READER, &sent), 0);
    assert_eq!(statuses(&mut bench, &pieces)[index].old_rows, OldRows::Forgotten);
    assert_eq!(rows_to(READER, &read_from(&mut bench, &pieces[index], LENGTH - 50)), 50);
}

#[test]
fn pieces_wait_for_slow_readers_whose_rows_would_not_fit_the_memory() {
    let mut bench = small_peer();
    let pieces = open_pieces(&mut bench, 1).unwrap();
    for piece in &pieces {
        let mut slow = subscribe(piece, READER);
        slow.subscription.mbit = 10.0;
        bench.say(READER, Message::Subscribe(Box::new(slow)));
    }
    let mut rows = rows_to(READER, &bench.say(CLIENT, prompt(pieces[0].id, LENGTH)));
    rows += rows_to(READER, &bench.wait(25.0));
    assert!(statuses(&mut bench, &pieces).iter().all(|it| it.computed == LENGTH));
    assert_eq!(rows, 4 * LENGTH);
}

#[test]
fn rows_pass_from_piece_to_piece_without_waiting_for_the_link() {
    let mut bench = small_peer();
    let pieces = open_pieces(&mut bench, 1).unwrap();
    // The link would need 1.3 s for each boundary.
    bench.say(CLIENT, prompt(pieces[0].id, LENGTH));
    assert!(statuses(&mut bench, &pieces).iter().all(|it| it.computed == LENGTH));
}
