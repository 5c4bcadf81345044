//! Tries every lie against the rule, in a model of three blocks.
//!
//! A row is true or false, and a hash names its row. An honest replica passes on what it is given. A liar's replica sends each of its
//! readers whichever it likes, and claims whatever it likes. Any receipt may be late. The chains are cut in every way.

use super::ways::judge;
use super::*;
use crate::client::testing::id;

const BLOCKS: u16 = 3;
const TRUE: RunningHash = RunningHash(0);
const FALSE: RunningHash = RunningHash(1);
const LIARS: [u8; 2] = [100, 101];

#[derive(Clone, Copy, Debug)]
struct Slot {
    /// The route is 0.
    chain: usize,
    span: Span,
    peer: u8,
}

/// One way for a position to go.
struct Run {
    receipts: Vec<Receipt>,
    row: RunningHash,
}

fn cuts() -> impl Iterator<Item = Vec<Span>> + Clone {
    (0..1 << (BLOCKS - 1)).map(|inner: u16| {
        let ends = Vec::from_iter((0..=BLOCKS).filter(|&at| at % BLOCKS == 0 || inner >> (at - 1) & 1 == 1));
        ends.windows(2).map(|it| Span::new(it[0], it[1])).collect()
    })
}

/// Honest peers for these `chains`, but for the slots whose bits are set in one of the `liars`.
fn slots(chains: &[&[Span]], liars: &[u32]) -> Vec<Slot> {
    let spans =
        chains.iter().enumerate().flat_map(|(chain, spans)| spans.iter().map(move |&span| (chain, span)));
    let peer = |index: u8| liars.iter().position(|bits| bits >> index & 1 == 1).map_or(index, |it| LIARS[it]);
    spans.zip(0..).map(|((chain, span), index)| Slot { chain, span, peer: peer(index) }).collect()
}

/// Calls `visit` with every run. A replica reads the route where it `reads_hops` and can, or else its own chain.
fn for_each_run(slots: &[Slot], reads_hops: bool, mut visit: impl FnMut(Run)) {
    let lies = |index: usize| LIARS.contains(&slots[index].peer);
    let source = |it: &Slot| {
        let wanted = if reads_hops { 0 } else { it.chain };
        let ending = (0..slots.len()).filter(|&index| slots[index].span.end == it.span.start);
        ending.min_by_key(|&index| (slots[index].chain != wanted, slots[index].chain != it.chain))
    };
    // The client is the last reader.
    let sources =
        Vec::from_iter(slots.iter().map(source).chain([slots.iter().rposition(|it| it.chain == 0)]));
    let lied_to = Vec::from_iter((0..sources.len()).filter(|&reader| sources[reader].is_some_and(lies)));
    let choices = |index| if lies(index) { 5 } else { 2 };
    for sent in 0..1_u128 << lied_to.len() {
        let given = |reader| {
            let mut upstream = std::iter::successors(Some(reader), |&it| sources[it]);
            upstream
                .find_map(|it| lied_to.iter().position(|&other| other == it))
                .map_or(TRUE, |it| RunningHash(sent >> it & 1))
        };
        let given = Vec::from_iter((0..sources.len()).map(given));
        for mut claims in 0..(0..slots.len()).map(choices).product() {
            let mut receipts = Vec::new();
            for (index, slot) in slots.iter().enumerate() {
                let claim: u128 = claims % choices(index);
                claims /= choices(index);
                let Some(claim) = claim.checked_sub(1) else { continue };
                let [input, output] =
                    if lies(index) { [claim >> 1, claim & 1].map(RunningHash) } else { [given[index]; 2] };
                receipts.push(Receipt {
                    peer: id(slot.peer),
                    span: slot.span,
                    input,
                    output,
                    trust: Trust::None,
                });
            }
            receipts.sort_by_key(|it| it.span.start);
            visit(Run { receipts, row: given[slots.len()] });
        }
    }
}

impl Run {
    fn verdict(&self) -> Verdict {
        judge(&self.receipts, TRUE, &[(BLOCKS, self.row)])
    }
}

/// Calls `visit` with the slots of every cut of a route and its witnesses, with one liar in up to four of them.
fn for_each_placing(mut visit: impl FnMut(&[Slot], bool)) {
    for (route, witnesses) in cuts().flat_map(|route| cuts().map(move |witnesses| (route.clone(), witnesses)))
    {
        for liar in (1..1_u32 << (route.len() + witnesses.len())).filter(|it| it.count_ones() <= 4) {
            [true, false]
                .into_iter()
                .for_each(|reads_hops| visit(&slots(&[&route, &witnesses], &[liar]), reads_hops));
        }
    }
}

#[test]
fn no_single_liar_gets_a_false_row_confirmed_and_two_only_as_a_hop_and_its_own_witness() {
    let mut false_rows = 0;
    for_each_placing(|slots, reads_hops| {
        for_each_run(slots, reads_hops, |run| {
            false_rows += usize::from(run.row == FALSE);
            assert!(run.row == TRUE || run.verdict() != Verdict::Confirmed, "{slots:?}: {:?}", run.receipts);
        });
    });
    let mut winners = Vec::new();
    for (spans, reads_hops) in cuts().flat_map(|it| [(it.clone(), true), (it, false)]) {
        for (one, other) in (0..2 * spans.len()).flat_map(|other| (0..other).map(move |one| (one, other))) {
            let slots = slots(&[&spans, &spans], &[1 << one, 1 << other]);
            for_each_run(&slots, reads_hops, |run| {
                false_rows += usize::from(run.row == FALSE);
                let has_won = run.row == FALSE && run.verdict() == Verdict::Confirmed;
                winners.extend(has_won.then_some((slots[one].span, slots[other].span)));
            });
        }
    }
    assert!(!winners.is_empty() && winners.iter().all(|(one, other)| one == other));
    assert_eq!(false_rows, 1_103_200, "as many as an independent enumeration found");
}

#[test]
fn a_verdict_against_some_peers_names_the_liar() {
    let names_the_liar = |slots: &[Slot], run: Run| match run.verdict() {
        Verdict::Split { peers, .. } | Verdict::Outvoted { peers, .. } => {
            assert!(peers.contains(&id(LIARS[0])), "{peers:?} in {slots:?}: {:?}", run.receipts)
        }
        _ => {}
    };
    for_each_placing(|slots, reads_hops| for_each_run(slots, reads_hops, |run| names_the_liar(slots, run)));
    for (route, third) in cuts().flat_map(|route| cuts().map(move |third| (route.clone(), third))) {
        for liar in 0..2 * route.len() + third.len() {
            let slots = slots(&[&route, &route, &third], &[1 << liar]);
            for_each_run(&slots, true, |run| names_the_liar(&slots, run));
        }
    }
}

/// A ledger whose first position has these receipts, each from its peer, its blocks and their hashes.
fn ledger(receipts: &[(u8, [u16; 2], [u128; 2])]) -> Ledger {
    let mut ledger = Ledger::new(BLOCKS, 0);
    receipts.iter().for_each(|&receipt| add(&mut ledger, receipt));
    ledger
}

fn add(ledger: &mut Ledger, (peer, ends, hashes): (u8, [u16; 2], [u128; 2])) {
    let points = [0, 1].map(|it| (ends[it], RunningHash(hashes[it])));
    ledger.add(0, id(peer), u32::from(peer) << 8 | u32::from(ends[0]), &points);
}

const ROW: [Point; 1] = [(BLOCKS, TRUE)];
const FRONT: Span = Span::new(0, 1);

fn sole_in_front(peer: u8) -> SoleHolders {
    SoleHolders::new(FRONT, |_| Some(id(peer)))
}

#[test]
fn a_third_holder_decides_a_split_and_only_the_hop_that_lied_is_outvoted() {
    let (none, blocks) = (SoleHolders::default(), FRONT);
    let mut ledger =
        ledger(&[(1, [0, 1], [0, 7]), (2, [1, 3], [7, 8]), (3, [0, 1], [0, 0]), (4, [1, 3], [0, 0])]);
    assert_eq!(ledger.judge_next(&none, TRUE, &[]), Verdict::Split { blocks, peers: vec![id(1), id(3)] });
    add(&mut ledger, (5, [0, 1], [0, 0]));
    assert_eq!(ledger.judge_next(&none, TRUE, &[]), Verdict::Outvoted { blocks, peers: vec![id(1)] });
}

#[test]
fn a_replica_s_first_word_stands() {
    let mut ledger = ledger(&[(1, [0, 3], [0, 0]), (1, [0, 3], [0, 7]), (2, [0, 3], [0, 0])]);
    assert_eq!(ledger.judge_next(&SoleHolders::default(), TRUE, &ROW), Verdict::Confirmed);
}

#[test]
fn a_replica_that_joins_with_another_history_is_outvoted_by_the_last_token() {
    let (mut ledger, none) = (ledger(&[(1, [0, 3], [0, 0]), (2, [0, 3], [0, 0])]), SoleHolders::default());
    ledger.confirm(TRUE, &ROW);
    add(&mut ledger, (3, [0, 3], [0, 7]));
    assert_eq!(ledger.judge_last(&none), Verdict::Outvoted { blocks: Span::new(0, 3), peers: vec![id(3)] });
    ledger.strike(|_, _, _| true);
    assert_eq!(ledger.judge_last(&none), Verdict::Confirmed);
}

#[test]
fn a_sole_holder_needs_no_witness_in_its_own_blocks_alone_and_outvotes_nobody() {
    let sole = sole_in_front(1);
    let mut ledger = ledger(&[(1, [0, 1], [0, 0]), (1, [1, 3], [0, 0])]);
    assert_eq!(ledger.judge_next(&sole, TRUE, &ROW), Verdict::Open);
    add(&mut ledger, (2, [1, 3], [0, 0]));
    assert_eq!(ledger.judge_next(&sole, TRUE, &ROW), Verdict::Confirmed);
    ledger.confirm(TRUE, &ROW);
    assert_eq!(ledger.rests_on(), [(id(1), FRONT)]);
    add(&mut ledger, (3, [0, 1], [0, 7]));
    assert_eq!(ledger.contested(), Some(FRONT));
    assert_eq!(ledger.judge_last(&sole), Verdict::Split { blocks: FRONT, peers: vec![id(1), id(3)] });
    add(&mut ledger, (4, [0, 1], [0, 7]));
    assert_eq!(ledger.judge_last(&sole), Verdict::Outvoted { blocks: FRONT, peers: vec![id(1)] });
}

#[test]
fn tokens_that_rest_on_a_convict_stand_once_its_successor_has_come_to_the_same_rows() {
    for (output, stands) in [(0, true), (7, false)] {
        let mut ledger = ledger(&[(1, [0, 1], [0, 0]), (2, [1, 3], [0, 0]), (3, [1, 3], [0, 0])]);
        assert_eq!(ledger.judge_next(&sole_in_front(1), TRUE, &ROW), Verdict::Confirmed);
        ledger.confirm(TRUE, &ROW);
        ledger.disown(id(1));
        assert_eq!(ledger.judge_last(&sole_in_front(4)), Verdict::Open);
        add(&mut ledger, (4, [0, 1], [0, output]));
        assert_eq!(ledger.judge_last(&sole_in_front(4)) == Verdict::Confirmed, stands);
        assert_eq!(ledger.is_shaken(), !stands);
    }
}

#[test]
fn a_wider_hop_of_a_sole_holder_does_not_stand_for_its_word_once_it_is_convicted() {
    let mut ledger = ledger(&[(1, [0, 1], [0, 0]), (2, [1, 3], [0, 0])]);
    ledger.add(0, id(1), 9, &[(0, TRUE), (BLOCKS, TRUE)]);
    assert_eq!(ledger.judge_next(&sole_in_front(1), TRUE, &ROW), Verdict::Confirmed);
    ledger.confirm(TRUE, &ROW);
    assert_eq!(ledger.rests_on(), [(id(1), FRONT)]);
    ledger.disown(id(1));
    assert_eq!(ledger.judge_last(&sole_in_front(4)), Verdict::Open);
    assert!(ledger.is_shaken());
}

#[test]
fn a_recorded_boundary_is_confirmed_like_the_last() {
    let (mut ledger, none) = (Ledger::new(BLOCKS, 0), SoleHolders::default());
    (1..=2).for_each(|peer| ledger.add(0, id(peer), peer.into(), &[(0, TRUE), (2, TRUE), (3, TRUE)]));
    let verdicts = [FALSE, TRUE].map(|recorded| ledger.judge_next(&none, TRUE, &[(2, recorded), ROW[0]]));
    assert_eq!(verdicts, [Verdict::Misfed { boundary: 2, reader: None }, Verdict::Confirmed]);
}
