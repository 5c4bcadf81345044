//! A bridge is no excuse for a source that is slow to send its rows.

use std::collections::VecDeque;
use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::Watch;

const SLOW: NodeId = node(10);
const READER: NodeId = node(11);
const SPARE: NodeId = node(12);

#[test]
fn a_source_that_trickles_its_rows_over_a_bridge_is_replaced() {
    for period in [500, 1500, 4000].map(Duration::from_millis) {
        let peers = [(SLOW, BLOCKS), (READER, Span::new(4, 8)), (SPARE, BLOCKS)];
        let mut watch = Watch::new(peers.map(|(id, span)| Bench::holding(id, span)));
        watch.cuts.push([SLOW, READER]);
        watch.introduce(&[READER]);
        watch.ask(&request(600, 4));
        watch.run_until(|it| it.fed(CLIENT, READER) > 0);
        watch.introduce(&[SPARE]);
        let (bridged, mut held) = (watch.swarm.now, VecDeque::new());
        let mut next_row = bridged;
        while watch.tokens == 0 {
            watch.step(|it| match it.message {
                Message::Outputs { .. } if it.from == SLOW => {
                    held.push_back(it);
                    None
                }
                _ => Some(it),
            });
            if let Some(envelope) = held.pop_front_if(|_| watch.swarm.now >= next_row) {
                watch.deliver(envelope);
                next_row = watch.swarm.now + period;
            }
        }
        assert_eq!(watch.route, [SPARE, READER]);
        let wait = watch.swarm.now - bridged;
        assert!(wait < Duration::from_secs(10), "{wait:?} with a message in each {period:?}");
    }
}
