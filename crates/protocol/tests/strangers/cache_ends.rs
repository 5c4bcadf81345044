//! Requests that reach the end of their holders' KV caches.

use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::sole_holders::{ALL, sized};
use crate::swarm::*;

#[derive(Debug, Default)]
struct Outcome {
    tokens: u32,
    routes: u32,
    longest_wait: Duration,
    error: Option<GenerateError>,
}

fn ask(swarm: &mut Swarm, request: Request) -> Outcome {
    ask_while(swarm, request, |_, _, _| true)
}

/// Each message, with the number of tokens so far, is first shown to `passes`. Every draft is right, and so must every token be.
fn ask_while(
    swarm: &mut Swarm,
    request: Request,
    mut passes: impl FnMut(&mut Swarm, u32, &Envelope) -> bool,
) -> Outcome {
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 2100).tokens;
    let truth = [&request.prompt[..], &right].concat();
    let (mut outcome, mut since) = (Outcome::default(), swarm.now);
    swarm.latency = Duration::from_millis(2);
    swarm.client.ask(swarm.now, Request { stall_timeout: Duration::from_secs(40), ..request });
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let token = truth[order.from as usize + order.tokens.len()];
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.99 }));
        }
        outcome.longest_wait = outcome.longest_wait.max(swarm.now - since);
        match swarm.next() {
            Seen::Message(envelope) if passes(swarm, outcome.tokens, &envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { id, .. }) => {
                assert_eq!(id, right[outcome.tokens as usize]);
                (outcome.tokens, since) = (outcome.tokens + 1, swarm.now);
            }
            Seen::Event(SessionEvent::Route(_)) => outcome.routes += 1,
            Seen::Event(SessionEvent::Done(_)) => return outcome,
            Seen::Event(SessionEvent::Failed(error)) => return Outcome { error: Some(error), ..outcome },
            _ => {}
        }
    }
}

#[test]
fn a_named_limit_that_just_fills_the_context_is_refused_like_any_other_that_is_too_large() {
    let context = MODEL.info().context;
    let outcome = ask(&mut sized(&[(ALL, 256)]), request(3, context - 3));
    let error = GenerateError::TooLarge { positions: context - 1, most_positions: 256, blocks: ALL };
    assert_eq!((outcome.tokens, outcome.error), (0, Some(error)));
}
