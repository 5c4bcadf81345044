//! Many sessions that start at the same moment.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

#[test]
fn each_session_of_a_burst_opens_one_replica_on_a_lone_peer_whose_queue_grows_meanwhile() {
    const SESSIONS: usize = 16;
    let mut swarm = Swarm::new(vec![Bench::costing(PEER, Span::new(0, 8), 30.0)]);
    swarm.ask(4, 1);
    swarm.run_for_tokens(1);
    swarm.peers[0].hold_work();
    let end = swarm.now + Duration::from_secs(1);
    (0..SESSIONS).for_each(|_| _ = swarm.ask(300, 4));
    let mut opened = std::collections::BTreeSet::new();
    while swarm.now < end {
        if let Seen::Message(envelope) = swarm.next() {
            opened.extend(envelope.opening().map(|spec| spec.id));
            swarm.deliver(envelope);
        }
    }
    assert_eq!(opened.len(), SESSIONS);
}
