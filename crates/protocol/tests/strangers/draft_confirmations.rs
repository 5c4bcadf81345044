//! After a change of route among drafts, the client takes a hop's word for each of the session's own rows, and for no other.

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::drafts::rows;
use crate::swarm::*;
use crate::watch::{FalseLog, Watch};

/// Asks for a drafted answer, and returns its true text.
fn ask_drafted(watch: &mut Watch, request: Request) -> Vec<u32> {
    let Request { prompt, sampling, max_tokens, .. } = &request;
    let right = Reference::new(MODEL.clone()).unwrap().run(prompt, sampling, *max_tokens);
    let truth = [&prompt[..], &right.tokens].concat();
    watch.ask(&Request { is_drafted: true, ..request });
    truth
}

/// Answers the client's orders with the `guess` for each position.
fn draft(watch: &mut Watch, mut guess: impl FnMut(usize) -> Option<u32>) {
    while let Some(order) = watch.swarm.client.poll_draft_order() {
        let token = guess(order.from as usize + order.tokens.len());
        let draft = token.map(|token| Draft { token, confidence: 0.95 });
        watch.swarm.client.on_draft(watch.swarm.now, order.session, draft);
    }
}

/// One hop forges the row of a right draft, the last sends the first another token in its place, and both leave. The client has an
/// output that came of the forgery by the time that the other token's row replaces it.
fn outlives_a_replaced_forgery(names_rows: bool) {
    const FORGED: u32 = 14;
    let [first, forger, reader, last, next_source, next_last] = [10, 11, 12, 13, 14, 15].map(node);
    let starts = [(first, 0), (forger, 2), (reader, 4), (last, 6), (next_source, 2), (next_last, 6)];
    let mut watch = Watch::new(starts.map(|(id, start)| Bench::holding(id, Span::new(start, start + 2))));
    watch.introduce(&[forger, reader, last]);
    let truth = ask_drafted(&mut watch, request(10, 30));
    let mut other = truth[..=FORGED as usize].to_vec();
    other[FORGED as usize] ^= 1;

    let (mut log, mut has_forged, mut has_misled) = (FalseLog::new(4), false, false);
    while !(has_forged && has_misled) {
        draft(&mut watch, |position| (position == FORGED as usize).then(|| truth[position]));
        watch.step(|mut envelope| {
            let link = (envelope.from, envelope.to);
            match envelope.rows_mut() {
                Some(sent) if link == (forger, reader) => {
                    log.forge(sent, FORGED);
                    has_forged = sent.drafts > 0;
                }
                Some(sent) if link == (last, first) && sent.start == FORGED => {
                    (*sent, has_misled) = (rows(&other, FORGED as usize, 0), true);
                }
                Some(sent) if link == (last, CLIENT) && sent.end() >= FORGED => return None,
                _ => {}
            }
            Some(envelope)
        });
    }
    watch.introduce(&[next_source, next_last]);
    watch.lose(&[forger, last]);

    let (mut held, mut has_forged_output) = (Vec::new(), false);
    while !has_forged_output {
        watch.step(|mut envelope| {
            let (link, end) = ((envelope.from, envelope.to), envelope.rows_mut().map_or(0, |it| it.end()));
            has_forged_output = link == (next_last, CLIENT) && end > FORGED;
            if link == (next_source, reader) {
                held.push(envelope);
                return None;
            }
            Some(envelope).filter(|_| link != (next_last, first))
        });
    }
    watch.cuts.push([next_last, first]);
    held.into_iter().for_each(|envelope| watch.deliver(envelope));
    while !watch.is_done() {
        watch.step(|mut envelope| {
            if let (CLIENT, Message::Inputs { rows, .. }, false) =
                (envelope.to, &mut envelope.message, names_rows)
            {
                rows.hash = RunningHash::ZERO;
            }
            Some(envelope)
        });
    }
}

#[test]
fn the_row_of_another_token_does_not_confirm_a_departed_hop_s_forged_draft() {
    outlives_a_replaced_forgery(true);
}

#[test]
#[should_panic(expected = "result 5 is wrong")]
fn it_would_if_confirmations_named_only_a_position() {
    outlives_a_replaced_forgery(false);
}
