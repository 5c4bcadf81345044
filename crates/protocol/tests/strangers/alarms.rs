//! A peer tells its clients of a source that has fallen silent, and each client asks that source for itself.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::*;

const SOURCE: NodeId = node(2);
const OTHER_CLIENT: NodeId = node(3);
const BYSTANDER: NodeId = node(4);

/// A peer with replicas that read `SOURCE`: two of one client, and a standby of another. A third client's has no source.
struct Reader {
    bench: Bench,
    ids: [ReplicaId; 3],
    rows: u32,
}

impl Reader {
    fn new() -> Reader {
        let mut bench = Bench::new();
        bench.open(BYSTANDER, 1000, REPAIR, 1).unwrap();
        let ids = [(CLIENT, REPAIR), (CLIENT, REPAIR), (OTHER_CLIENT, STANDBY)].map(|(client, claim)| {
            let mut spec = bench.spec(1000, claim);
            let (contact, id) = (contact(SOURCE), ReplicaId { epoch: 2, ..spec.id });
            spec.source = Some(Source { contact, id, capability: 0, from: 0, warn_after_ms: None });
            bench.start(client, spec, 0).unwrap().id
        });
        Reader { bench, ids, rows: 0 }
    }

    /// Has the source send a burst of one to eight rows after each of some `gaps`, and returns all that the peer sends meanwhile.
    fn feed(&mut self, gaps: impl IntoIterator<Item = f32>) -> Sent {
        let mut sent = Vec::new();
        for gap in gaps {
            sent.extend(self.bench.wait(gap));
            for _ in 0..=self.rows % 8 {
                sent.extend(self.bench.say(SOURCE, inputs(self.ids[0], tokens(1, self.rows..self.rows + 1))));
                self.rows += 1;
            }
        }
        sent
    }

    /// One that has learnt its source's rhythm.
    fn settled() -> Reader {
        let mut reader = Reader::new();
        reader.feed([0.1; 120]);
        reader
    }
}

fn questions(sent: &Sent) -> usize {
    sent.iter().filter(|it| matches!(it, (SOURCE, Message::Starving(_)))).count()
}

fn alarmed(sent: &Sent) -> Vec<NodeId> {
    let alarms = sent.iter().filter(|it| matches!(it.1, Message::Alarm { silent: SOURCE, .. }));
    alarms.map(|it| it.0).collect()
}

#[test]
fn a_silent_source_is_asked_once_and_each_of_its_readers_clients_is_told_once() {
    let mut reader = Reader::settled();
    let (first, then) = (reader.bench.wait(0.2), reader.bench.wait(10.0));
    assert_eq!((questions(&first), alarmed(&first)), (1, vec![]));
    assert_eq!((questions(&then), alarmed(&then)), (0, vec![CLIENT, OTHER_CLIENT]));
}

#[test]
fn a_source_that_answers_raises_no_alarm_and_is_not_asked_again() {
    let mut reader = Reader::settled();
    assert_eq!(questions(&reader.bench.wait(0.2)), 1);
    reader.bench.say(SOURCE, Message::Load(reader.bench.peer.advert().load));
    let sent = reader.bench.wait(10.0);
    assert_eq!((questions(&sent), alarmed(&sent)), (0, vec![]));
}

#[test]
fn a_source_whose_rows_come_in_uneven_bursts_is_never_asked() {
    let gaps = [0.3, 0.01, 0.26, 0.05, 0.32, 0.2].into_iter().cycle().take(120);
    assert_eq!(questions(&Reader::new().feed(gaps)), 0);
}

#[test]
fn rows_that_a_replica_has_already_set_no_watch() {
    let mut reader = Reader::settled();
    let repeats = (0..50).flat_map(|_| {
        reader.bench.say(SOURCE, prompt(reader.ids[0], 1));
        reader.bench.wait(0.2)
    });
    assert_eq!(questions(&repeats.collect()), 1);
}

#[test]
fn a_peer_that_was_frozen_or_is_short_of_cpu_blames_nobody() {
    for late in [Duration::from_secs(2), Duration::from_millis(50)] {
        let (mut bench, mut sent) = (Reader::settled().bench, Vec::new());
        for _ in 0..20 {
            bench.now = bench.peer.poll_timeout().unwrap() + late;
            sent.extend(bench.feed(Input::Timeout));
        }
        assert_eq!(alarmed(&sent), [], "{late:?} late");
    }
}

#[test]
fn a_client_is_told_once_of_a_reader_that_the_swarm_finds_down() {
    let (mut bench, copy) = (Bench::new(), Bench::holding(SOURCE, Span::new(4, 8)));
    let spec = bench.spec(100, REPAIR);
    bench.start(CLIENT, spec.clone(), 50).unwrap();
    bench.open(BYSTANDER, 100, REPAIR, 50).unwrap();
    bench.say(SOURCE, Message::Gossip(vec![GossipEntry::new(copy.peer.advert().clone())]));
    bench.say(SOURCE, Message::Subscribe(Box::new(subscribe(&spec, SOURCE))));
    // It answers none of the probes that every member gets.
    assert_eq!([1.0, 20.0].map(|seconds| alarmed(&bench.wait(seconds))), [vec![], vec![CLIENT]]);
}

const FRONT: NodeId = node(5);
const BACK: NodeId = node(6);
const SPARE: NodeId = node(7);

/// A session on two hops, the first of which has a standby.
fn under_way() -> Watch {
    let peers = [(FRONT, 0, 4, 1.0), (BACK, 4, 8, 1.0), (SPARE, 0, 4, 10.0)];
    let mut watch =
        Watch::new(peers.map(|(id, start, end, ms)| Bench::costing(id, Span::new(start, end), ms)));
    watch.introduce(&[BACK, SPARE]);
    watch.ask(&request(400, 500));
    watch.run_until(|it| it.tokens == 50);
    assert_eq!(watch.route, [FRONT, BACK]);
    watch
}

/// Has a `reporter` raise an alarm about a `silent` peer at every token for some `seconds`, in the name of the last hop's replica.
/// Says how often the client then pings that peer.
fn pings(watch: &mut Watch, reporter: NodeId, silent: NodeId, seconds: u64) -> u32 {
    let (id, end) = (watch.opened(BACK).unwrap().0, watch.swarm.now + Duration::from_secs(seconds));
    let (mut pings, mut tokens) = (0, 0);
    while watch.swarm.now < end {
        if std::mem::replace(&mut tokens, watch.tokens) != watch.tokens {
            watch.deliver(Envelope { from: reporter, to: CLIENT, message: Message::Alarm { id, silent } });
        }
        watch.step(|it| {
            pings +=
                u32::from(it.from == CLIENT && it.to == silent && matches!(it.message, Message::Ping { .. }));
            Some(it)
        });
        assert_eq!(watch.route, [FRONT, BACK]);
    }
    pings
}

#[test]
fn false_alarms_move_no_session_and_bring_only_a_few_questions() {
    let mut watch = under_way();
    let usual = pings(&mut under_way(), BYSTANDER, FRONT, 15);
    assert_eq!(pings(&mut watch, BACK, FRONT, 15), usual + 4);
    watch.run_until(Watch::is_done);
}

#[test]
fn only_a_replica_s_own_peer_is_heeded_and_only_about_its_neighbours() {
    for (reporter, silent) in [(BYSTANDER, FRONT), (SPARE, FRONT), (BACK, SPARE), (BACK, BYSTANDER)] {
        assert_eq!(pings(&mut under_way(), reporter, silent, 2), 0, "{reporter:?} of {silent:?}");
    }
}

#[test]
fn a_client_that_is_short_of_cpu_heeds_no_alarm() {
    let mut watch = under_way();
    watch.swarm.lag = Duration::from_millis(20);
    let settled = watch.swarm.now + Duration::from_secs(15);
    watch.run_until(|it| it.swarm.now >= settled);
    assert_eq!(pings(&mut watch, BACK, FRONT, 2), 0);
}

#[test]
fn a_true_alarm_moves_a_session_sooner_than_its_own_poll_would() {
    let [unwarned, warned] = [false, true].map(|is_warned| {
        let mut watch = under_way();
        let (id, lost) = (watch.opened(BACK).unwrap().0, watch.swarm.now);
        watch.away.push(FRONT);
        if is_warned {
            watch.deliver(Envelope { from: BACK, to: CLIENT, message: Message::Alarm { id, silent: FRONT } });
        }
        watch.run_until(|it| it.route == [SPARE, BACK]);
        let took = watch.swarm.now - lost;
        watch.run_until(Watch::is_done);
        took
    });
    assert!(warned < unwarned, "{warned:?} against {unwarned:?}");
}
