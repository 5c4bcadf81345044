//! A client's drafter. A toy model's guesses would prove nothing, so this one replays a trained pair's hits and confidences.

use std::collections::VecDeque;
use std::sync::LazyLock;

use relay_model::Reference;
use relay_protocol::{Draft, DraftOrder, Request, SessionId};
use rustc_hash::FxHashMap;

use crate::link::Nanos;
use crate::scenario::{Drafts, Guesser};
use crate::world::draw::Key;

/// A drafter remembers so many texts of sessions that have ended.
const MOST_REMEMBERED: usize = 256;

/// For each recorded answer and each of its tokens: whether the drafter hit it, and its confidence.
static RECORD: LazyLock<Vec<Vec<(bool, f32)>>> = LazyLock::new(|| {
    let entry = |it: &str| (it.starts_with('+'), it[1..].parse::<f32>().expect("it is a number") / 100.0);
    let answers = include_str!("drafts.txt").lines().filter(|line| !line.starts_with('#'));
    answers.map(|line| line.split(' ').skip(1).map(entry).collect()).collect()
});

#[derive(Default)]
pub(super) struct Drafter {
    sessions: FxHashMap<SessionId, Text>,
    ended: VecDeque<Vec<u32>>,
}

/// What it knows of one session.
struct Text {
    request: Request,
    /// The prompt and the true answer, which it works out for the first order.
    truth: Vec<u32>,
    /// How many tokens its own text has, and how many at its start are the true ones.
    length: u32,
    right: u32,
    /// The tokens of the prompt that it has yet to pay for.
    unread: u32,
}

impl Drafter {
    pub fn open(&mut self, id: SessionId, request: Request) {
        let common = |text: &Vec<u32>| text.iter().zip(&request.prompt).take_while(|(a, b)| a == b).count();
        let length = request.prompt.len() as u32;
        let unread = length - self.ended.iter().map(common).max().unwrap_or(0) as u32;
        self.sessions.insert(id, Text { request, truth: Vec::new(), length, right: length, unread });
    }

    pub fn close(&mut self, id: SessionId) {
        if let Some(Text { mut truth, right, .. }) = self.sessions.remove(&id) {
            truth.truncate(right as usize);
            self.ended.truncate(MOST_REMEMBERED - 1);
            self.ended.push_front(truth);
        }
    }

    /// Its answer, and how long that takes. There is none for a session that has ended.
    pub fn guess(
        &mut self,
        drafts: &Drafts,
        model: &Reference,
        order: &DraftOrder,
    ) -> Option<(Option<Draft>, Nanos)> {
        let text = self.sessions.get_mut(&order.session)?;
        let Request { prompt, sampling, max_tokens, .. } = &text.request;
        // An answer with no limit ends long before its `max_tokens`.
        let position = order.from as usize + order.tokens.len();
        if text.truth.len() <= position {
            let tokens = (4 * position as u32).min(*max_tokens);
            text.truth = [&prompt[..], &model.run(prompt, sampling, tokens).tokens].concat();
        }
        assert!(order.from <= text.length, "an order keeps only what the drafter has");
        (text.length, text.right) = (order.from, text.right.min(order.from));
        order.tokens.iter().for_each(|&token| text.push(token));
        // It takes in a correction as it makes a draft, and any further tokens as it reads a prompt.
        let told = order.tokens.len() as u32;
        let read = std::mem::take(&mut text.unread) + told.saturating_sub(1);
        let ms = drafts.draft_ms * f64::from(1 + told.min(1)) + drafts.prompt_ms * f64::from(read);
        let draft = text.guess(drafts.guesser);
        draft.iter().for_each(|draft| text.push(draft.token));
        Some((draft, (ms * 1e6) as Nanos))
    }
}

impl Text {
    fn push(&mut self, token: u32) {
        let is_right = self.right == self.length && self.truth.get(self.length as usize) == Some(&token);
        (self.length, self.right) = (self.length + 1, self.right + u32::from(is_right));
    }

    fn guess(&self, guesser: Guesser) -> Option<Draft> {
        let (key, index) =
            (Key(self.request.sampling.seed), self.length as usize - self.request.prompt.len());
        let answer = &RECORD[(key.child("answer", 0).0 % RECORD.len() as u64) as usize];
        let (is_hit, confidence) = match guesser {
            Guesser::Recorded => answer[index % answer.len()],
            Guesser::Right => (true, 1.0),
            Guesser::Wrong => (false, 1.0),
            Guesser::Wild => match key.child("guess", index as u64).0 % 16 {
                0 => return None,
                1 => return Some(Draft { token: u32::MAX, confidence: 1.0 }),
                2 => (true, f32::NAN),
                lot => (lot > 5, f32::INFINITY),
            },
        };
        let token = *self.truth.get(self.length as usize)?;
        let other = token.checked_sub(1).unwrap_or(1);
        Some(Draft { token: if is_hit && self.right == self.length { token } else { other }, confidence })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use relay_model::{Model, ModelSpec, Sampling};

    use super::*;

    #[test]
    fn the_record_is_whole() {
        let hits = RECORD.iter().flatten().filter(|(is_hit, _)| *is_hit).count();
        assert_eq!((RECORD.len(), RECORD.iter().flatten().count(), 1000 * hits / 23_267), (72, 23_267, 755));
    }

    #[test]
    fn it_pays_for_an_unread_prompt_and_for_a_correction_and_is_right_only_after_true_tokens() {
        let model = Reference::new(Arc::new(Model::open(&ModelSpec::Hashed(4)).unwrap())).unwrap();
        let drafts = Drafts { draft_ms: 20.0, prompt_ms: 2.0, guesser: Guesser::Right };
        let request = Request::new(vec![1; 10], 5, Sampling::new(1, 0.8));
        let (truth, mut drafter) =
            (model.run(&request.prompt, &request.sampling, 5).tokens, Drafter::default());
        let guess = |drafter: &mut Drafter, id, from, tokens: &[u32]| {
            let order = DraftOrder { session: SessionId(id), from, tokens: tokens.to_vec() };
            let (draft, time) = drafter.guess(&drafts, &model, &order).unwrap();
            (draft.unwrap().token, time / 1_000_000)
        };
        drafter.open(SessionId(1), request.clone());
        assert_eq!(guess(&mut drafter, 1, 10, &[]), (truth[0], 40));
        assert_ne!(guess(&mut drafter, 1, 10, &[truth[0] ^ 1]).0, truth[1]);
        assert_eq!(guess(&mut drafter, 1, 10, &truth[..2]), (truth[2], 42));
        drafter.close(SessionId(1));
        drafter.open(SessionId(2), request);
        assert_eq!(guess(&mut drafter, 2, 10, &[]), (truth[0], 20));
    }
}
