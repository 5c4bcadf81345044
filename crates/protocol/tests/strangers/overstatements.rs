//! A standby that never takes its inputs, and is called on.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::*;

const FRONT: NodeId = node(2);
const BACK: NodeId = node(3);
const DEAF: NodeId = node(4);
const SPARE: NodeId = node(5);

/// Until its hop is lost the standby says that it has so many `rows`, and from then on so many `later`. Without those it answers only pings.
/// Gives the longest wait.
fn fail_over_to_a_standby_that_claimed(rows: u32, later: Option<u32>) -> Duration {
    let peers = [(FRONT, 0, 4, 1.0), (BACK, 4, 8, 1.0), (DEAF, 4, 8, 3.0), (SPARE, 4, 8, 4.0)];
    let mut watch =
        Watch::new(peers.map(|(id, start, end, ms)| Bench::costing(id, Span::new(start, end), ms)));
    // So far away that the next poll comes before an answer is overdue.
    watch.swarm.latency = Duration::from_millis(300);
    let claiming = |rows: Option<u32>| {
        move |mut it: Envelope| {
            if let (DEAF, Message::Status(status)) = (it.from, &mut it.message) {
                (status.received, status.computed) = (rows?, rows?);
            }
            Some(it).filter(|it| it.to != DEAF || it.message.kind() != Kind::Replay)
        }
    };
    watch.introduce(&[BACK]);
    watch.ask(&request(400, 60));
    watch.run_until(|it| it.tokens == 1);
    watch.introduce(&[DEAF]);
    while watch.tokens < 15 {
        watch.step(claiming(Some(rows)));
    }
    assert!(watch.route == [FRONT, BACK] && watch.opened(DEAF).is_some(), "it has no standby");
    watch.introduce(&[SPARE]);
    watch.lose(&[BACK]);
    while !watch.is_done() {
        watch.step(claiming(later));
    }
    watch.longest_wait
}

fn is_in_time(wait: Duration) {
    assert!(wait <= Duration::from_secs(10), "it waited for {wait:?}");
}

#[test]
fn a_session_leaves_a_standby_that_admits_to_having_no_rows() {
    fail_over_to_a_standby_that_claimed(0, Some(0));
}

#[test]
fn a_session_leaves_a_standby_that_had_claimed_more_rows_than_it_has() {
    is_in_time(fail_over_to_a_standby_that_claimed(400, Some(0)));
}

#[test]
fn a_session_leaves_a_standby_that_goes_on_claiming_them() {
    fail_over_to_a_standby_that_claimed(400, Some(400));
}

#[test]
fn a_session_leaves_a_standby_that_answers_only_pings_once_it_is_called_on() {
    fail_over_to_a_standby_that_claimed(400, None);
}

// Known issue: journal/bugs/k18b-a-deaf-standby-far-away.md
#[test]
#[should_panic(expected = "it waited for")]
fn so_it_does_within_ten_seconds_though_the_standby_never_contradicts_itself() {
    let claims = [(0, Some(0)), (400, Some(400)), (400, None)];
    let waits = claims.map(|(rows, later)| fail_over_to_a_standby_that_claimed(rows, later));
    assert!(waits.iter().all(|wait| wait.as_secs() < 15), "worse than is known: {waits:?}");
    waits.into_iter().for_each(is_in_time);
}
