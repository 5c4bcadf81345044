//! A repair may borrow cache that others have reserved, and never at their cost.

use relay_protocol::*;

use crate::bench::*;

const OWNER: NodeId = node(1);
const BORROWER: NodeId = node(2);
/// Together they are more than the cache.
const OWNED: u32 = 6000;
const BORROWED: u32 = 4000;

impl Bench {
    fn open_filled(&mut self, client: NodeId, positions: u32, claim: Claim, rows: u32) -> Option<Order> {
        self.open(client, positions, claim, 0).inspect(|order| self.fill(client, order.key, rows))
    }
}

#[test]
fn only_a_repair_may_borrow_and_only_from_a_session_that_will_be_gone_in_time() {
    let is_granted = |owners_rows, claim| {
        let mut bench = Bench::new();
        bench.open_filled(OWNER, OWNED, Claim::New, owners_rows).unwrap();
        bench.open_filled(BORROWER, BORROWED, claim, 8).is_some()
    };
    assert!(is_granted(OWNED - 100, Claim::Repair));
    assert!(!is_granted(OWNED - 100, Claim::New));
    assert!(!is_granted(100, Claim::Repair));
}

#[test]
fn when_the_cache_runs_out_the_borrower_goes_whichever_of_them_has_filled_it() {
    let left = CACHE - (OWNED - 100);
    for (borrowers_rows, owners_rows) in [(left + 1, OWNED - 100), (left, OWNED - 99)] {
        let mut bench = Bench::new();
        let owned = bench.open_filled(OWNER, OWNED, Claim::New, OWNED - 100).unwrap();
        let borrowed = bench.open_filled(BORROWER, BORROWED, Claim::Repair, left).unwrap();
        assert_eq!(bench.give(BORROWER, &borrowed).unwrap().computed, left);

        bench.fill(BORROWER, borrowed.key, borrowers_rows);
        bench.fill(OWNER, owned.key, owners_rows);
        assert!(bench.give(BORROWER, &borrowed).is_none());
        assert_eq!(bench.give(OWNER, &owned).unwrap().computed, owners_rows);
    }
}

#[test]
fn a_standby_that_is_called_on_may_borrow_and_goes_first_though_it_was_opened_first() {
    let mut bench = Bench::new();
    let mut standby = bench.open_filled(BORROWER, BORROWED, Claim::Staged, 100).unwrap();
    let owned = bench.open_filled(OWNER, OWNED, Claim::New, OWNED - 100).unwrap();
    standby.need.claim = Claim::Repair;
    bench.give(BORROWER, &standby).unwrap();

    bench.fill(BORROWER, standby.key, BORROWED);
    assert!(bench.give(BORROWER, &standby).is_none() && bench.give(OWNER, &owned).is_some());
}

#[test]
fn a_repair_may_borrow_in_one_block_and_displace_a_stalled_session_in_another() {
    let mut bench = Bench::new();
    let mut give = |client, span, positions, rows, rank| {
        let mut order = bench.order(positions, Claim::Repair);
        (order.need.span, order.need.rank) = (span, rank);
        order.duty.lacking = (rank == 0).then_some(Span::new(4, 8));
        bench.give(client, &order).unwrap();
        bench.fill(client, order.key, rows);
        Order { open: None, ..order }
    };
    let owned = give(OWNER, Span::new(0, 1), OWNED, OWNED - 100, 1);
    let stalled = give(node(3), Span::new(1, 2), OWNED, 8, 0);
    give(BORROWER, Span::new(0, 2), BORROWED, 8, 1);
    assert!(bench.give(OWNER, &owned).is_some() && bench.give(node(3), &stalled).is_none());
}
