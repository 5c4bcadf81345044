//! The yardstick for pace.
//!
//! It is computed from the scenario alone, as `blocks * c + (blocks / s + 1) * (r / 2 + w)`. Here `s` is the mean span, and `c`
//! the mean of `step_ms + position_ms` over all held blocks. `r` is the round trip inside a region, and `w` the time to send
//! `position_bytes` up a peer's link, both as means over the peers.

use crate::scenario::{PeerClass, Scenario};

/// What one token would take through idle peers of average size and speed, with nothing failing.
pub fn idle_chain_ms(scenario: &Scenario) -> f64 {
    let Scenario { model, network, peers, .. } = scenario;
    let count: f64 = peers.iter().map(|class| f64::from(class.count)).sum();
    let mean = |of: &dyn Fn(&PeerClass) -> f64| {
        peers.iter().map(|class| f64::from(class.count) * of(class)).sum::<f64>() / count
    };

    let span = mean(&mean_span);
    let compute = mean(&|class| mean_span(class) * (class.step_ms + class.position_ms)) / span;
    let round_trip = mean(&|class| {
        let weighted =
            class.regions.iter().enumerate().map(|(region, weight)| weight * network.rtt_ms[region][region]);
        weighted.sum::<f64>() / class.regions.iter().sum::<f64>()
    });
    let send = mean(&|class| scenario.activation_ms(class.up_mbit));

    let blocks = f64::from(model.blocks);
    blocks * compute + (blocks / span + 1.0) * (round_trip / 2.0 + send)
}

fn mean_span(class: &PeerClass) -> f64 {
    match (class.pin, class.span) {
        (Some([start, end]), _) => f64::from(end - start),
        (None, Some([least, most])) => (f64::from(least) + f64::from(most)) / 2.0,
        (None, None) => unreachable!("a valid class has a span or a pin"),
    }
}
