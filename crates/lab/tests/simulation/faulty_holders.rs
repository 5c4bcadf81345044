//! Answers that begin on a block's only holder, which computes wrongly, and what their client does once it knows better.

use relay_lab::fuzz::{Options, trial};
use relay_lab::history::{End, Ms, Session};
use relay_lab::scenario::Fault;
use relay_lab::sim::{Simulation, Tap};
use relay_lab::world::Node;
use relay_protocol::{Request, Strategy, Verify};

use crate::story::{Story, pause_ms};

const BACK: [u16; 2] = [4, 8];

/// How requests are verified, the peers, and whether the client can compute a block itself.
type Swarm = (Verify, &'static [[u16; 2]], bool);

/// A private swarm, and a public one with one chain and with two.
fn swarms(true_answers: &[bool]) -> impl Iterator<Item = Swarm> {
    let (one, two): (&[_], &[_]) = (&[[0, 4], BACK], &[[0, 4], [0, 4], BACK]);
    let kinds = [(Verify::Off, one), (Verify::WherePossible, one), (Verify::WherePossible, two)];
    true_answers.iter().flat_map(move |&has_them| kinds.map(|(verify, pins)| (verify, pins, has_them)))
}

/// How each request in turn is verified.
struct Asks(std::vec::IntoIter<Verify>);

impl Tap for Asks {
    fn request(&mut self, request: &mut Request) {
        *request = request.clone().verifying(self.0.next().unwrap());
    }
}

/// The client makes one of these requests every 30 s. Gives the holder of [`BACK`] too, once that has served twenty tokens.
fn under_way((_, pins, true_answers): Swarm, asks: &[Verify]) -> (Story, Node) {
    let mut story = asking(Strategy { true_answers, ..Strategy::default() }, pins, asks).started();
    story.run_until_delivered(20);
    let first = story.server_of(BACK[0]);
    (story, first)
}

fn asking(strategy: Strategy, pins: &[[u16; 2]], asks: &[Verify]) -> Story {
    asking_every(30, strategy, pins, asks)
}

fn asking_every(seconds: usize, strategy: Strategy, pins: &[[u16; 2]], asks: &[Verify]) -> Story {
    let ask = |nth| format!("{{ at_s = {}, do = 'surge', sessions = 1, for_s = 0 }}", seconds * nth);
    let events = format!("events=[{}]", Vec::from_iter((0..asks.len()).map(ask)).join(","));
    let caches = Vec::from_iter((0..pins.len()).map(|nth| format!("peers.{nth}.cache_positions=65536")));
    let mut settings = vec!["expect={ verified = true }", "load.output_tokens=[2000, 2000]", &events];
    settings.extend(caches.iter().map(String::as_str));
    Story::unstarted(strategy, pins, &settings).tapped(Asks(Vec::from(asks).into_iter()))
}

/// The same, and that holder then lies for so long.
fn spoilt(swarm: Swarm, asks: &[Verify], for_s: f64) -> (Story, Node) {
    let (mut story, faulty) = under_way(swarm, asks);
    story.simulation.strike(faulty, Fault::Lie { for_s });
    story.run_until_delivered(40);
    (story, faulty)
}

/// Adds so many honest holders of [`BACK`], too slow to draw a session away.
fn join(story: &mut Story, count: usize, faulty: Node) -> Vec<Node> {
    (0..count).for_each(|_| story.add_peer(BACK));
    story.simulation.run_for(5.0);
    let honest = Vec::from_iter(story.simulation.director().holders_of(BACK[0]).filter(|&it| it != faulty));
    assert_eq!(honest.len(), count);
    honest.iter().for_each(|&it| story.simulation.strike(it, Fault::Slow { factor: 5.0, for_s: 1000.0 }));
    honest
}

fn last_token_ms(session: &Session) -> Ms {
    session.tokens.last().unwrap().ms
}

#[track_caller]
fn is_soon_distrusted(session: &Session) {
    assert_eq!(session.end, End::Failed, "{:?}", session.notices);
    assert!(session.error.as_ref().unwrap().contains("not to be trusted"), "{:?}", session.error);
    assert!(session.ended_ms - last_token_ms(session) < 10_000, "{:?}", session.notices);
}

#[test]
fn an_answer_that_a_newcomer_contradicts_does_not_go_back_to_its_first_holder() {
    for swarm @ (verify, ..) in swarms(&[false, true]) {
        let (mut story, faulty) = spoilt(swarm, &[verify], 1000.0);
        join(&mut story, 1, faulty);
        story.simulation.strike(faulty, Fault::Freeze { for_s: 3.0 });
        story.simulation.run_for(30.0);
        is_soon_distrusted(story.session());
    }
}

#[test]
fn an_answer_takes_no_more_tokens_from_a_holder_that_another_request_has_caught() {
    for (verify, pins, true_answers) in swarms(&[false, true]) {
        let strategy = Strategy { true_answers, ..Strategy::default() };
        let mut story = asking_every(15, strategy, pins, &[verify, Verify::WherePossible]).started();
        story.run_until_delivered(20);
        let faulty = story.server_of(BACK[0]);
        join(&mut story, 2, faulty);
        // A verified answer tests its sole holders itself, at 10 s and at 20 s.
        story.simulation.run_for(11.0 - last_token_ms(story.session()) as f64 / 1000.0);
        story.simulation.strike(faulty, Fault::Lie { for_s: 1000.0 });
        story.simulation.run_for(50.0);
        let [first, second] = &story.judge().0.sessions[..] else { panic!() };
        is_soon_distrusted(first);
        let caught_ms = second.liars.first().expect("the second request has caught it").1;
        assert!((15_000..=caught_ms + 100).contains(&last_token_ms(first)) && caught_ms < 20_000);
    }
}

#[test]
fn a_convicted_holder_serves_no_later_request_until_it_passes_the_test() {
    for swarm @ (verify, ..) in swarms(&[false, true]) {
        let (mut story, faulty) = spoilt(swarm, &[verify; 4], 70.0);
        let honest = join(&mut story, 2, faulty);
        story.simulation.strike(faulty, Fault::Freeze { for_s: 3.0 });
        story.simulation.run_for(15.0);
        is_soon_distrusted(story.session());
        honest.into_iter().for_each(|it| story.simulation.strike(it, Fault::Leave));
        story.simulation.run_for(80.0);
        let sessions = story.judge().0.sessions;
        let error = sessions[1].error.as_deref().unwrap_or_default();
        assert!(sessions[1].tokens.is_empty() && error.contains("holder of blocks 4..8"), "{error}");
        assert_eq!(sessions[3].end, End::Done, "{:?}", sessions[3].error);
    }
}

#[test]
fn a_sole_holder_whose_answers_to_the_test_change_is_convicted() {
    let swarm = swarms(&[true]).last().unwrap();
    let (mut story, first) = under_way(swarm, &[swarm.0; 2]);
    story.strike_server_of(0, Fault::Slow { factor: 50.0, for_s: 3.0 });
    story.simulation.run_for(1.0);
    story.simulation.strike(first, Fault::Lie { for_s: 1000.0 });
    story.simulation.run_for(60.0);
    let sessions = story.judge().0.sessions;
    assert_eq!((sessions[0].end, sessions[0].liars.len()), (End::Failed, 1));
    assert!(sessions[1].tokens.is_empty());
}

/// Adds a holder of [`BACK`] that lies from its start.
fn join_faulty(story: &mut Story, first: Node) -> Node {
    story.add_peer(BACK);
    let newcomer =
        |simulation: &Simulation| simulation.director().holders_of(BACK[0]).find(|&it| it != first);
    story.simulation.run_until(|simulation| newcomer(simulation).is_some());
    let faulty = newcomer(&story.simulation).unwrap();
    story.simulation.strike(faulty, Fault::Lie { for_s: 1000.0 });
    faulty
}

#[test]
fn a_faulty_newcomer_ends_no_right_answer_whose_client_can_compute_the_block() {
    for swarm in swarms(&[true]) {
        let (mut story, first) = under_way(swarm, &[swarm.0]);
        join_faulty(&mut story, first);
        story.simulation.run_for(35.0);
        story.simulation.strike(first, Fault::Freeze { for_s: 3.0 });
        assert_eq!(story.ends_well().liars.len(), 1);
    }
}

#[test]
fn nor_does_it_get_requests_refused_while_it_stays_or_after_it_has_left() {
    for swarm in swarms(&[true]) {
        let (mut story, first) = under_way(swarm, &[swarm.0, Verify::WherePossible, Verify::WherePossible]);
        let faulty = join_faulty(&mut story, first);
        story.simulation.run_for(50.0);
        story.simulation.strike(faulty, Fault::Leave);
        story.simulation.run_for(15.0);
        let sessions = story.judge().0.sessions;
        assert!(sessions.iter().any(|it| !it.liars.is_empty()), "it has never been met");
        assert_eq!(Vec::from_iter(sessions.iter().map(|it| it.end)), [End::Done; 3]);
    }
}

#[test]
fn no_answer_that_has_been_contradicted_waits_for_good() {
    let public = Options { liars: true, where_possible: true, ..Options::default() };
    for (seed, drafts) in [(7_710_166, true), (900, false)] {
        let problems = trial(seed, &Options { drafts, ..public.clone() }).unwrap().problems;
        assert!(problems.is_empty(), "{seed}: {}", problems[0].story);
    }
}

/// The only holder of [`BACK`] lies, from before the first request if it `is_faulty_at_once`. It dies as soon as an honest one has joined.
fn serves_the_next_request_after_a_faulty_holder_s_death(is_faulty_at_once: bool) {
    let mut story = asking(Strategy::default(), &[[0, 4], BACK], &[Verify::WherePossible; 3]).started();
    let faulty = story.simulation.director().holders_of(BACK[0]).next().unwrap();
    if !is_faulty_at_once {
        story.run_until_delivered(20);
    }
    story.simulation.strike(faulty, Fault::Lie { for_s: 1000.0 });
    story.run_until_delivered(40);
    story.add_peer(BACK);
    story.simulation.run_until(|simulation| simulation.director().holders_of(BACK[0]).count() == 2);
    story.simulation.strike(faulty, Fault::Crash);
    story.simulation.run_for(90.0);
    let sessions = story.judge().0.sessions;
    is_soon_distrusted(&sessions[0]);
    assert!(!sessions[2].tokens.is_empty(), "the sound holder is barred: {:?}", sessions[2].error);
}

// Known issue: journal/bugs/verifying-a-dead-faulty-holder-bars-its-successor.md
#[test]
#[should_panic(expected = "the sound holder is barred")]
fn a_sound_holder_serves_once_the_faulty_one_that_it_contradicted_is_dead() {
    serves_the_next_request_after_a_faulty_holder_s_death(false);
}

#[test]
fn it_does_if_that_one_was_faulty_when_the_answer_began() {
    serves_the_next_request_after_a_faulty_holder_s_death(true);
}

/// Two holders outvote a third, and then one of them leaves.
#[test]
fn an_answer_goes_on_with_one_sound_holder_beside_one_that_has_been_outvoted() {
    let mut story =
        asking(Strategy::default(), &[[0, 4], [0, 4], BACK, BACK, BACK], &[Verify::WherePossible]).started();
    story.run_until_delivered(20);
    story.strike_server_of(BACK[0], Fault::Lie { for_s: 1000.0 });
    story.run_until_delivered(200);
    assert_eq!(story.session().liars.len(), 1);
    story.strike_server_of(BACK[0], Fault::Leave);
    story.simulation.run_for(300.0);
    let session = &story.judge().0.sessions[0];
    assert!(session.end == End::Done && pause_ms(&session.tokens) < 10_000, "the answer has stalled");
}
