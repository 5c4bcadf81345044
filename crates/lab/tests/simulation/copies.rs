//! Copies of hops' inputs, and the uplinks that carry them.

use relay_lab::history::Copies;
use relay_lab::scenario::Fault;

use crate::story::{LONG, Story, TWO_OF_EACH};

#[test]
fn a_hop_counts_as_copied_only_while_another_peer_has_its_inputs() {
    let mut story = Story::with(TWO_OF_EACH, LONG);
    story.run_until_delivered(400);
    let lost_ms = story.session().tokens[399].ms;
    story.strike_server_of(4, Fault::Crash);

    let stocks = story.judge().0.stocks;
    let next = stocks.partition_point(|it| it.ms < lost_ms);
    assert_eq!(stocks[next - 1].copies, Copies { hops: 2, begun: 2, current: 2 });
    assert_eq!(stocks[next + 2].copies, Copies { hops: 2, begun: 1, current: 1 });
}
