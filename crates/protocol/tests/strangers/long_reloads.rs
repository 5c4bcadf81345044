//! A second holder that has been loading for minutes confirms nothing, and a new client knows that.

use relay_protocol::*;

use crate::bench::*;
use crate::false_adverts::signed;
use crate::sole_holders::*;

#[test]
fn a_liar_beside_a_holder_that_loads_serves_only_blocks_that_the_user_has_been_warned_of() {
    for state in [PeerState::Returning, PeerState::Loading] {
        let [usual, strict] = [Verify::WherePossible, Verify::Always].map(|verify| {
            let mut swarm = with_liar(&[BACK, BACK], FRONT);
            swarm.gossip([signed(Advert {
                state,
                ..Advert::clone(Bench::holding(node(20), FRONT).peer.advert())
            })]);
            ask(&mut swarm, by_default().verifying(verify), &[FORGES])
        });
        assert_eq!(usual.unverified, [(0, vec![FRONT])]);
        lacks_a_witness(strict);
    }
}
