//! Wrong arithmetic: in verified sessions, and in the replays of ordinary ones.

use std::collections::BTreeSet;

use relay_lab::fuzz;
use relay_lab::history::{End, Reason, Session};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_lab::world::Node;
use relay_protocol::Work;

use crate::storms;
use crate::story::{Story, pause_ms};

const VERIFIED: &[&str] = &["expect={ verified = true }"];
const THREE_OF_EACH: &[[u16; 2]] = &[[0, 4], [0, 4], [0, 4], [4, 8], [4, 8], [4, 8]];
const FOR_GOOD: Fault = Fault::Lie { for_s: 1000.0 };

fn name(story: &Story, node: Node) -> String {
    story.simulation.director().spec(node).name.clone()
}

fn liars(session: &Session) -> Vec<&str> {
    let mut names: Vec<&str> = session.liars.iter().map(|(name, _)| name.as_str()).collect();
    names.sort_unstable();
    names
}

/// The peers of `block` that are not in the session's route.
fn spares(story: &Story, block: u16) -> Vec<Node> {
    story.simulation.director().holders_of(block).filter(|&node| node != story.server_of(block)).collect()
}

#[test]
fn liars_in_one_chain_are_dropped_together_and_their_neighbours_keep_their_caches() {
    /// Fails if a hop of the last blocks starts from scratch.
    struct NoReplay;
    impl Tap for NoReplay {
        fn work(&mut self, work: &mut Work) {
            if let Work::Batch(jobs) = work {
                assert!(!jobs.iter().any(|job| job.slot.is_replica() && job.span.end == 8 && job.start == 0));
            }
        }
    }
    let pins = [[0, 2], [0, 2], [0, 2], [2, 4], [2, 4], [2, 4], [4, 8], [4, 8]];
    let mut story = Story::with(&pins, VERIFIED);
    story.run_until_delivered(50);
    let struck = [0, 2].map(|block| story.server_of(block));
    struck.iter().for_each(|&node| story.simulation.strike(node, FOR_GOOD));
    let names = struck.map(|node| name(&story, node));
    assert_eq!(liars(&story.tapped(NoReplay).ends_well()), names);
}

#[test]
fn a_liar_in_the_witness_is_dropped_too() {
    let mut story = Story::with(THREE_OF_EACH, VERIFIED);
    story.run_until_delivered(50);
    let witness = story.session().witnesses.last().unwrap().chain[1].peer.clone();
    let node = spares(&story, 7).into_iter().find(|&node| name(&story, node) == witness).unwrap();
    story.simulation.strike(node, FOR_GOOD);
    assert_eq!(liars(&story.ends_well()), [witness]);
}

/// The one peer whose hops start at block 5 lies in sessions, and is honest when it is examined.
struct Deliberate;

impl Tap for Deliberate {
    fn work(&mut self, work: &mut Work) {
        let Work::Batch(jobs) = work else { return };
        for job in jobs.iter_mut().filter(|job| job.span.start == 5 && job.start + job.positions > 60) {
            job.values[0] = -job.values[0];
        }
    }
}

#[test]
fn a_liar_that_passes_the_exam_is_outvoted_by_a_third_holder() {
    let mut story = Story::with(&[[0, 5], [5, 8], [0, 8]], VERIFIED).tapped(Deliberate);
    story.run_until_delivered(1);
    story.simulation.run_for(0.1);
    story.add_peer([0, 8]);
    let session = story.ends_well();
    assert!(turncoats(&session).is_empty());
    let last = [&session.routes, &session.witnesses].map(|routes| &routes.last().unwrap().chain);
    assert!(liars(&session).is_empty() && last.iter().all(|chain| chain.len() == 1), "{last:?}");
}

#[test]
fn with_nobody_to_decide_no_disputed_token_is_delivered() {
    let mut story = Story::with(&[[0, 5], [5, 8], [0, 8]], VERIFIED).tapped(Deliberate);
    story.simulation.run_for(60.0);
    assert_eq!(story.session().tokens.len(), 61 - 32, "one for each position before the lie");
    assert!(story.session().notices.last().unwrap().reason().is_some());
}

#[test]
fn two_chains_are_found_wherever_every_block_has_two_holders() {
    // The two fast ones make the best chain, and leave block 4 no other holder.
    let pins = [[0, 5], [4, 8], [0, 4], [5, 8]];
    Story::with(&pins, &[VERIFIED[0], "peers.2.step_ms=5", "peers.3.step_ms=5"]).ends_well();
}

#[test]
fn the_other_chain_s_peers_are_not_taken_for_full_ones() {
    let mut story = Story::with(&[[0, 8], [0, 8]], VERIFIED);
    story.run_until_delivered(50);
    story.strike_server_of(0, Fault::Freeze { for_s: 2.2 });
    let reasons: Vec<_> = story.ends_well().notices.iter().filter_map(|notice| notice.reason()).collect();
    assert_eq!(reasons, [Reason::Repairing]);
}

/// The peers that were ever in its route, and also ever in its witness.
fn turncoats(session: &Session) -> Vec<String> {
    let [route, witness] = [&session.routes, &session.witnesses].map(|routes| {
        routes.iter().flat_map(|route| &route.chain).map(|hop| hop.peer.clone()).collect::<BTreeSet<_>>()
    });
    route.intersection(&witness).cloned().collect()
}

/// The peers that have been shown as the witnesses of their own hops.
fn self_witnesses(session: &Session) -> Vec<&str> {
    let pairs = session.routes.iter().zip(&session.witnesses).flat_map(|(route, witnesses)| {
        route.chain.iter().flat_map(|hop| witnesses.chain.iter().map(move |witness| (hop, witness)))
    });
    let own = pairs.filter(|(a, b)| a.peer == b.peer && a.start < b.end && b.start < a.end);
    own.map(|(hop, _)| hop.peer.as_str()).collect()
}

/// A verified session whose route has had two holders of block 0, and the third, which is its witness's.
fn lopsided() -> (Story, Node) {
    lopsided_for(200)
}

fn lopsided_for(tokens: u32) -> (Story, Node) {
    let length = format!("load.output_tokens=[{tokens}, {tokens}]");
    let mut story = Story::with(&[[0, 4], [0, 4], [4, 8], [4, 8]], &[VERIFIED[0], &length]);
    story.run_until_delivered(20);
    let (first, witness) = (story.server_of(0), spares(&story, 0)[0]);
    story.add_peer([0, 4]);
    story.simulation.strike(first, Fault::Freeze { for_s: 6.0 });
    story.simulation.run_for(7.0);
    assert!(story.session().routes.len() > 1);
    (story, witness)
}

#[test]
fn no_peer_is_its_own_witness_when_one_is_lost_and_another_holder_soon_comes() {
    let (mut story, witness) = lopsided();
    // It takes some seconds to start.
    story.add_peer([0, 4]);
    story.simulation.run_for(2.0);
    story.simulation.strike(witness, Fault::Crash);
    let session = story.ends_well();
    assert!(self_witnesses(&session).is_empty() && session.unverified.is_empty(), "{:?}", session.witnesses);
}

#[test]
fn a_long_prompt_is_not_begun_again_for_a_hop_that_is_silent_for_a_fraction_of_its_time() {
    let mut settings = Vec::from_iter((0..3).map(|nth| format!("peers.{nth}.position_ms=2")));
    settings.extend(
        [VERIFIED[0], "load.prompt_tokens={ median = 3500, sigma = 0, max = 3500 }"].map(String::from),
    );
    let mut story = Story::with(&[[0, 8]; 3], &Vec::from_iter(settings.iter().map(String::as_str)));
    story.simulation.run_for(2.0);
    story.strike_server_of(0, Fault::Freeze { for_s: 6.0 });
    story.simulation.run_for(35.0);
    assert!(story.session().routes.len() > 1, "the route has yet to use the spare holder");
    let witness = story.session().witnesses.last().unwrap().chain[0].peer.clone();
    let node = spares(&story, 0).into_iter().find(|&node| name(&story, node) == witness).unwrap();
    story.simulation.strike(node, Fault::Freeze { for_s: 7.0 });
    let (mut history, violations) = story.judge();
    // A prompt that advances is seen through, however late: journal/bugs/admission-a-slowed-prompt-is-not-refused.md.
    assert!(violations.iter().all(|it| it.kind == relay_lab::check::Breach::LateAnswer), "{violations:?}");
    let session = history.sessions.swap_remove(0);
    assert_eq!(session.end, relay_lab::history::End::Done);
    assert!(self_witnesses(&session).is_empty() && session.tokens[0].ms < 80_000, "{:?}", session.tokens[0]);
}

#[test]
fn a_peer_changes_roles_rather_than_leave_a_session_with_two_holders_stalled() {
    let (mut story, witness) = lopsided();
    story.simulation.strike(witness, Fault::Crash);
    assert!(!turncoats(&story.ends_well()).is_empty());
}

#[test]
fn nor_does_it_wait_until_a_peer_that_is_leaving_has_gone() {
    let (mut story, witness) = lopsided_for(2000);
    let before = story.session().tokens.len();
    story.simulation.strike(witness, Fault::Leave);
    let session = story.ends_well();
    assert!(!turncoats(&session).is_empty());
    let pause_ms = pause_ms(&session.tokens[before..]);
    assert!(pause_ms < 2000, "it paused for {pause_ms} ms");
}

#[test]
fn once_a_block_has_lost_one_of_two_holders_only_the_tokens_come_that_both_have_computed() {
    for fault in [Fault::Crash, Fault::Vanish] {
        let mut story = Story::with(&[[0, 8], [0, 8]], &[VERIFIED[0], "peers.1.step_ms=60"]);
        story.run_until_delivered(20);
        let is_fast = |&node: &Node| story.simulation.director().spec(node).class == "peer0";
        let fast = story.simulation.director().holders_of(0).find(is_fast).unwrap();
        story.simulation.strike(fast, fault);
        // The slow one needs a quarter of a minute for the 32 tokens that wait for it.
        story.simulation.run_for(20.0);
        let delivered = story.session().tokens.len();
        assert!(delivered <= 20 + 64, "{delivered}");
        story.simulation.run_for(10.0);
        assert_eq!(story.session().tokens.len(), delivered);
        assert_eq!(story.session().notices.last().unwrap().reason(), Some(Reason::Capacity));
        story.add_peer([0, 8]);
        story.simulation.run_until(|simulation| simulation.director().holders_of(0).count() == 2);
        story.expect_token_within(5.0);
    }
}

#[test]
fn an_ordinary_session_outlives_a_replacement_that_lies() {
    let mut story = Story::new(&[[0, 4], [0, 4], [4, 8]]);
    story.run_until_delivered(50);
    let (liar, lost) = (spares(&story, 0)[0], story.server_of(0));
    story.simulation.strike(liar, FOR_GOOD);
    // The session does not know this one yet, and so tries the liar first.
    story.add_peer([0, 4]);
    story.simulation.run_for(1.0);
    story.simulation.strike(lost, Fault::Crash);
    let liar = name(&story, liar);
    let session = story.ends_well();
    let firsts: Vec<_> = session.routes.iter().map(|route| &route.chain[0].peer).collect();
    assert!(firsts.contains(&&liar) && firsts.last() != Some(&&liar), "{firsts:?}");
}

/// A session whose first hop has lied for 40 tokens, and has then crashed.
fn misled(pins: &[[u16; 2]]) -> Story {
    let mut story = Story::new(pins);
    story.run_until_delivered(20);
    story.strike_server_of(0, FOR_GOOD);
    story.run_until_delivered(60);
    story.strike_server_of(0, Fault::Crash);
    story
}

fn ends_disproved(story: Story) -> Session {
    let session = story.judge().0.sessions.swap_remove(0);
    assert_eq!(session.end, End::Failed);
    assert!(session.error.as_ref().unwrap().contains("not to be trusted"), "{:?}", session.error);
    session
}

#[test]
fn an_ordinary_session_says_so_when_its_tokens_prove_wrong() {
    ends_disproved(misled(THREE_OF_EACH));
}

/// The one holder that is left may be the liar, for all that the client knows.
#[test]
fn with_nobody_to_decide_it_soon_says_so_too_without_a_further_token() {
    let mut story = misled(&THREE_OF_EACH[1..]);
    story.simulation.run_for(1.0);
    let delivered = story.session().tokens.len();
    story.simulation.run_for(9.0);
    assert_eq!(story.session().end, End::Failed);
    assert!(delivered <= 61 && ends_disproved(story).tokens.len() == delivered);
}

#[test]
fn no_liar_gets_a_token_past_a_few_hundred_random_storms() {
    storms::are_outlived(0..200, &fuzz::Options { liars: true, ..storms::ordinary() });
}

#[test]
fn no_false_tap_copy_or_alarm_gets_a_token_past_random_storms() {
    for forgery in [fuzz::Forgery::Taps, fuzz::Forgery::Copies, fuzz::Forgery::Alarms] {
        storms::are_outlived(0..30, &fuzz::Options { forge: Some(forgery), ..storms::ordinary() });
    }
}

#[test]
fn the_fuzzer_s_session_outlasts_a_spell_in_which_both_its_chains_lie() {
    use relay_lab::fuzz::{Options, Symptom, trial};
    let public = Options {
        drafts: true,
        liars: true,
        where_possible: true,
        real_transport: true,
        ..Options::default()
    };
    assert!(trial(50294, &public).unwrap().problems.iter().all(|it| it.symptom != Symptom::Failed));
}
