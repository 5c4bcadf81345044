//! Who can take a hop's positions back.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const STRANGER: NodeId = node(3);

#[test]
fn only_its_client_can_cut_a_hop_back_and_only_if_it_said_so_at_the_start() {
    for (revocable, cutter, left) in [(true, CLIENT, Some(2)), (true, STRANGER, None), (false, CLIENT, None)]
    {
        let mut bench = Bench::new();
        let old = Order { revocable, ..bench.order(100, Claim::New) };
        bench.give(CLIENT, &old).unwrap();
        bench.say(CLIENT, bench.prompt(old.key, 5));

        let (key, cut) = (HopKey { epoch: 2, ..old.key }, Some(Cut { hop: old.key, position: 2 }));
        let new = Order { key, cut, serial: 2, open: None, revocable: true, ..old.clone() };
        assert_eq!(bench.give(cutter, &new).map(|status| status.computed), left);

        bench.say(CLIENT, bench.prompt(old.key, 9));
        let now = if left.is_some() { new } else { old };
        assert_eq!(
            bench.give(CLIENT, &now).unwrap().computed,
            left.unwrap_or(9),
            "late rows name the old key"
        );
    }
}
