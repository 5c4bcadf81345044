//! The director, under a driver whose nodes do nothing but load and answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use relay_lab::history::{Cause, End, History, Mode, PeerState};
use relay_lab::hosts::{Host, Hosts, Kind, Part};
use relay_lab::scenario::Scenario;
use relay_lab::world::{Command, Director, Node, Observation, Progress, RunOptions, Session};
use relay_model::{Model, ModelSpec};
use relay_protocol::{NodeId, PeerEvent, Span};

const LANTERNFISH: &str = include_str!("../../../scenarios/lanternfish.toml");
const SECOND: u64 = 1_000_000_000;

/// Each peer serves at once the block of its number, and every session goes through one of the first three.
/// Sessions end `session_s` after asking, with `end`.
fn run(settings: &[&str], session_s: u64, end: Progress) -> History {
    run_part(None, settings, session_s, end)
}

fn run_part(part: Option<&Part>, settings: &[&str], session_s: u64, end: Progress) -> History {
    let settings: Vec<_> =
        ["load.open_sessions=60"].iter().chain(settings).map(ToString::to_string).collect();
    let scenario = Scenario::parse(LANTERNFISH, &settings).unwrap();
    let model = Model::open(&ModelSpec::Hashed(96)).unwrap();
    let mut director = Director::new(&scenario, model.info(), &RunOptions::default());
    part.inspect(|part| director.keep_to(part));
    let first: Vec<Node> = director.peers().take(3).collect();
    (0..3).for_each(|nth| director.identify(first[nth], NodeId([nth as u8; 32])));
    let mut endings = BTreeSet::<(u64, Session)>::new();
    while let Some(due) = director.poll_timeout() {
        if endings.first().is_some_and(|&(at, _)| at <= due) {
            let (at, session) = endings.pop_first().unwrap();
            director.observe(at, Observation::Session(session, end.clone()));
            continue;
        }
        director.advance(due);
        while let Some(command) = director.poll_command() {
            match command {
                Command::Start { node, .. } if node >= first[0] => {
                    let block = (node.0 - first[0].0) as u16 % 96;
                    director.observe(
                        due,
                        Observation::Peer(node, PeerEvent::Loading(Span::new(block, block + 1))),
                    );
                    director.observe(
                        due,
                        Observation::Peer(node, PeerEvent::Serving(Span::new(block, block + 1))),
                    );
                }
                Command::Ask { session, .. } => {
                    let route = vec![(NodeId([session.0 as u8 % 3; 32]), Span::new(0, 96))];
                    director.observe(due, Observation::Session(session, Progress::Route(route)));
                    if matches!(end, Progress::Done(_)) {
                        let (digest, spent) = Default::default();
                        let token = Progress::Token { index: 0, id: 7, digest, spent };
                        director.observe(due, Observation::Session(session, token));
                    }
                    endings.insert((due + session_s * SECOND, session));
                }
                _ => {}
            }
        }
    }
    director.into_history(Mode::Simulated)
}

fn run_well(settings: &[&str], session_s: u64) -> History {
    run(settings, session_s, Progress::Done(Default::default()))
}

fn downs(history: &History, ms: i64) -> BTreeSet<&str> {
    let lines = history.peers.iter().filter(|line| line.state == PeerState::Down && line.ms == ms);
    lines.map(|line| line.peer.as_str()).collect()
}

#[test]
fn faster_software_meets_the_same_world() {
    let event = "events.0.who={ random = 50 }";
    let (fast, slow) = (run_well(&[event], 7), run_well(&[event], 100));
    assert!(fast.peers == slow.peers && fast.faults == slow.faults);
    assert_eq!(downs(&fast, 180_000).len(), 50);
    let asked = |history: &History| -> BTreeSet<_> {
        history.sessions.iter().map(|s| (s.client.clone(), s.prompt.clone(), s.seed, s.max_tokens)).collect()
    };
    assert!(asked(&slow).len() > 200 && asked(&slow).is_subset(&asked(&fast)));
}

#[test]
fn hosts_share_out_one_world() {
    let host = |nth: u8| Host {
        address: [10, 0, 0, nth].into(),
        region: ["us-east", "us-west", "europe", "asia"][usize::from(nth % 4)].into(),
        runs: if nth < 4 { vec![Kind::Peers] } else { vec![Kind::Peers, Kind::Clients] },
        weight: if nth == 2 { 3 } else { 1 },
    };
    let hosts = (0..10).map(host).collect();
    let hosts = Hosts { port: 7000, real_delays: Default::default(), real_links: false, hosts };
    let (settings, done) = (["events.0.who={ random = 57 }"], Progress::Done(Default::default()));
    let part = |index| Part::new(hosts.clone(), index, SystemTime::UNIX_EPOCH).unwrap();
    let parts: Vec<_> = (0..10).map(|nth| run_part(Some(&part(nth)), &settings, 100, done.clone())).collect();

    let first_draws = |histories: &[History]| {
        let peers = histories.iter().flat_map(|history| &history.peers).filter(|line| line.ms < 0);
        let sessions =
            histories.iter().flat_map(|history| &history.sessions).filter(|s| s.asked_ms < 100_000);
        let mut draws: Vec<_> = peers.map(|line| format!("{} {}", line.peer, line.region)).collect();
        draws.extend(sessions.map(|s| format!("{} {} {:?}", s.client, s.asked_ms, s.prompt)));
        draws.sort();
        draws
    };
    let whole = run_well(&settings, 100);
    assert_eq!(parts.iter().map(|part| part.sessions.len()).sum::<usize>(), whole.sessions.len());
    assert_eq!(first_draws(&parts), first_draws(&[whole]));
    assert_eq!(parts.iter().map(|part| downs(part, 180_000).len()).sum::<usize>(), 57);
    let peers = |nth: usize| parts[nth].peers.iter().filter(|line| line.ms < 0).count() as f64;
    assert!((peers(2) / peers(6) - 3.0).abs() < 0.1, "europe's hosts have the weights 3 and 1");
    for (part, host) in parts.iter().zip(&hosts.hosts) {
        assert!(part.peers.iter().all(|line| line.region == host.region));
        assert!(part.sessions.iter().all(|session| session.region == host.region));
    }
}

#[test]
fn time_zero_waits_for_the_last_peer_and_the_dht() {
    let history = run_well(&[], 100);
    let joins = history.peers.iter().filter(|line| line.ms < 0).map(|line| line.ms);
    assert_eq!((joins.clone().min(), joins.max()), (Some(-51_972), Some(-32_000)));
}

#[test]
fn slots_open_evenly_and_ask_again() {
    let times = |history: History| history.sessions.iter().map(|s| s.asked_ms).collect::<Vec<_>>();
    assert_eq!(times(run_well(&["load.open_sessions=2"], 200)), [0, 30_000, 200_000, 230_000]);

    let busy = Progress::Failed { refusal: true, error: "busy".into() };
    let history = run(&["load.open_sessions=1"], 150, busy);
    assert_eq!((history.sessions[0].end, history.sessions[2].end), (End::Refused, End::Cancelled));
    assert_eq!(times(history), [0, 155_000, 310_000]);
}

const TURNS: [&str; 3] = [
    "load.open_sessions=1",
    "load.turns={ count = [3, 3], think_s = [5, 5] }",
    "load.prefixes={ count = 1, tokens = 2000, zipf = 1 }",
];

#[test]
fn each_turn_continues_the_one_before_on_the_same_client() {
    let sessions = run_well(&TURNS, 50).sessions;
    let asked: Vec<_> = sessions.iter().map(|s| (s.asked_ms / 1000, s.turn.unwrap())).take(5).collect();
    assert_eq!(asked, [(0, 0), (55, 1), (110, 2), (160, 0), (215, 1)]);
    for pair in sessions[..3].windows(2) {
        assert_eq!((&pair[0].client, &pair[0].conversation), (&pair[1].client, &pair[1].conversation));
        let added = pair[1].prompt.strip_prefix(&[&pair[0].prompt[..], &[7]].concat()[..]).unwrap();
        assert!((1..=1024).contains(&added.len()), "a follow-up has no new prefix");
    }
    assert_ne!(sessions[3].conversation, sessions[0].conversation);
    assert_eq!(sessions[3].prompt[..2000], sessions[0].prompt[..2000]);
}

#[test]
fn a_refused_turn_is_asked_again_as_it_was() {
    let sessions = run(&TURNS, 100, Progress::Failed { refusal: true, error: "busy".into() }).sessions;
    let [first, again] = [0, 1].map(|nth| &sessions[nth]);
    assert_eq!((again.asked_ms, again.turn), (105_000, Some(0)));
    assert_eq!(
        (&again.client, &again.prompt, &again.conversation),
        (&first.client, &first.prompt, &first.conversation)
    );
    assert_ne!(again.seed, first.seed);
}

#[test]
fn events_find_their_victims() {
    let calm = "churn={ median_uptime_s = 1e9, exits = { crash = 1 } }";
    assert_eq!(downs(&run_well(&[calm], 100), 180_000), BTreeSet::from(["p0", "p1", "p2"]));
    for (who, victims) in [("holders_of = 5", 8), ("holders_of = 5, spare = 3", 5), ("class = 'rig'", 105)] {
        let history = run_well(&[calm, &format!("events.0.who={{ {who} }}")], 100);
        assert_eq!(downs(&history, 180_000).len(), victims, "{who}");
        assert!(history.peers.iter().all(|line| line.ms <= 180_000), "an event's victims are not replaced");
    }
}

#[test]
fn a_cut_region_holds_its_newcomers_but_not_the_spared() {
    let cut = "events.0={ at_s = 0, do = 'cut', who = { region = 'asia', spare = 2 }, for_s = 999 }";
    let history = run_well(&[cut, "churn.median_uptime_s=360"], 100);
    let in_asia = history.peers.iter().filter(|line| line.region == "asia").map(|line| &line.peer);
    let cut = &history.cuts[0];
    assert_eq!(cut.spared.len(), 2);
    assert!(cut.spared.iter().all(|spared| !cut.peers.contains(spared)));
    assert_eq!(in_asia.collect::<BTreeSet<_>>(), cut.peers.iter().chain(&cut.spared).collect());
}

#[test]
fn churn_replaces_each_exit_with_a_peer_of_its_class() {
    let history = run_well(&["events=[]", "churn.median_uptime_s=360"], 100);
    let first_exits = history
        .peers
        .iter()
        .filter(|line| line.cause.is_some() && line.peer[1..].parse::<u32>().unwrap() < 700);
    assert!((310..390).contains(&first_exits.count()), "half of the 700 should reach their median");

    let (mut exits, mut arrivals) = (BTreeMap::<_, Vec<i64>>::new(), BTreeMap::<_, Vec<i64>>::new());
    for line in history.peers.iter().filter(|line| line.ms > 0) {
        // These leavers take all their 10 s.
        let notice = if line.cause == Some(Cause::Leave) { 10_000 } else { 0 };
        match line.state {
            PeerState::Down => exits.entry(&line.class).or_default().push(line.ms - notice),
            PeerState::Loading => arrivals.entry(&line.class).or_default().push(line.ms),
            _ => {}
        }
    }
    for (class, mut exits) in exits {
        exits.sort();
        let pairs: Vec<_> = exits.iter().zip(&arrivals[class]).filter(|(exit, _)| **exit < 320_000).collect();
        assert_eq!(pairs.len(), exits.iter().filter(|&&exit| exit < 320_000).count());
        assert!(pairs.iter().all(|&(exit, arrival)| (0..=30_000).contains(&(arrival - exit))));
    }
}

#[test]
fn a_peer_has_a_line_from_its_start_however_long_it_takes_to_choose_its_blocks() {
    let scenario = Scenario::parse(LANTERNFISH, &[]).unwrap();
    let model = Model::open(&ModelSpec::Hashed(96)).unwrap();
    let mut director = Director::new(&scenario, model.info(), &RunOptions::default());
    director.advance(60 * SECOND);
    let lines = director.into_history(Mode::Simulated).peers;
    assert_eq!(lines.iter().filter(|line| line.state == PeerState::Loading).count(), 700);
}
