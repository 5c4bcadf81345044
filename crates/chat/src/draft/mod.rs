//! Guesses a session's next tokens, so that one trip through the chain can confirm several. No token depends on a guess.
//! journal/drafter.md has the figures.

mod lookup;
mod shelf;
mod small_model;
#[cfg(test)]
mod tests;

use self::lookup::Lookup;
use self::small_model::{Reading, SmallModel};
use crate::grammar::DraftGrammar;
use crate::{Draft, Grammar, History, Model, ModelError, PickError, Sampling};
use std::sync::Arc;

/// A way to guess, which all sessions of a client share.
///
/// ```
/// use relay_chat::Drafter;
/// use relay_model::{Model, Sampling};
///
/// let model = Model::open(&"seeded:1".parse()?)?;
/// let mut drafts = Drafter::lookup(&model).open(&model.encode("lanternfish and lant"), Sampling::default(), 0);
/// assert_eq!(drafts.guess(|| true).map(|draft| draft.token), Some(b'e'.into()));
/// assert_eq!(drafts.guess(|| true).map(|draft| draft.token), Some(b'r'.into()));
/// # Ok::<(), relay_model::ModelError>(())
/// ```
#[derive(Clone)]
pub struct Drafter {
    /// Of the swarm's model.
    vocabulary: u32,
    end_tokens: Arc<[u32]>,
    small_model: Option<Arc<SmallModel>>,
}

/// One session's text, with the guesses that have been added to it.
pub struct DraftSession {
    drafter: Drafter,
    text: History,
    sampling: Sampling,
    grammar: Option<DraftGrammar>,
    source: Source,
}

enum Source {
    Lookup(Lookup),
    SmallModel(Reading),
    /// The grammar has failed. The session's own copy of it decides what that means.
    Nothing,
}

impl Drafter {
    /// Guesses that a session repeats its own text. It takes microseconds. The ends of `target` are loaded.
    pub fn lookup(target: &Model) -> Drafter {
        let info = target.info();
        Drafter { vocabulary: info.vocabulary, end_tokens: info.end_tokens[..].into(), small_model: None }
    }

    /// Guesses what `model` would sample with the same noise, and loads all of it. A session that outgrows its context,
    /// or the memory that it may take, goes on by [lookup](Self::lookup).
    pub fn small_model(target: &Model, model: Model) -> Result<Drafter, ModelError> {
        target.load_ends()?;
        model.load_ends()?;
        // Sizes may differ, since models of one family pad their heads differently.
        let mut tokens = 0..target.info().vocabulary.max(model.info().vocabulary);
        if let Some(token) = tokens.find(|&token| target.token_spelling(token) != model.token_spelling(token))
        {
            let [drafter, target] = [&model, target].map(|model| model.info().name.clone());
            return Err(ModelError::OtherVocabulary { drafter, target, token });
        }
        Ok(Drafter { small_model: Some(Arc::new(SmallModel::load(model)?)), ..Drafter::lookup(target) })
    }

    /// Begins a session, and reads nothing yet. What a small model has read for it serves later sessions of the same `scope`.
    pub fn open(&self, prompt: &[u32], sampling: Sampling, scope: u64) -> DraftSession {
        let source = match &self.small_model {
            Some(model) => Source::SmallModel(Reading::new(model.clone(), scope)),
            None => Source::Lookup(Lookup::default()),
        };
        DraftSession {
            drafter: self.clone(),
            text: History::of_prompt(prompt),
            sampling,
            grammar: None,
            source,
        }
    }
}

impl DraftSession {
    /// The same, and it guesses only what `grammar` allows in the answer.
    pub fn within(self, grammar: Option<&Grammar>) -> DraftSession {
        DraftSession { grammar: grammar.map(Grammar::for_drafts), ..self }
    }

    /// The text is now its first `kept` tokens, and then `tokens`. The prompt always stays.
    pub fn correct(&mut self, kept: u32, tokens: &[u32]) {
        let kept = (kept.max(self.text.prompt_len) as usize).min(self.text.tokens.len());
        let kept_anyway = shared_prefix(&self.text.tokens[kept..], tokens);
        match &mut self.source {
            Source::Lookup(lookup) => lookup.truncate(&self.text.tokens, kept + kept_anyway),
            Source::SmallModel(reading) => reading.truncate(kept + kept_anyway),
            Source::Nothing => {}
        }
        self.text.tokens.truncate(kept);
        self.text.tokens.extend(tokens);
    }

    /// Whether the next guess takes only microseconds, and waits for nothing.
    pub fn is_quick(&self) -> bool {
        match &self.source {
            Source::Lookup(lookup) => self.grammar.is_none() && lookup.is_quick(&self.text.tokens),
            Source::SmallModel(_) => false,
            Source::Nothing => true,
        }
    }

    /// Guesses the next token, and adds it to the text. `None` if it has no guess, or expects the answer to end here.
    ///
    /// A small model first reads what is new of the text, and gives up between two chunks unless the guess `is_wanted`.
    pub fn guess(&mut self, is_wanted: impl Fn() -> bool) -> Option<Draft> {
        let draft = self.try_guess(is_wanted).unwrap_or_else(|error| {
            tracing::debug!("a session goes on without drafts: {error}");
            self.source = Source::Nothing;
            None
        });
        let draft = draft.filter(|draft| !self.drafter.end_tokens.contains(&draft.token))?;
        self.text.tokens.push(draft.token);
        Some(draft)
    }

    fn try_guess(&mut self, is_wanted: impl Fn() -> bool) -> Result<Option<Draft>, PickError> {
        let DraftSession { drafter: Drafter { vocabulary, .. }, text, sampling, grammar, source } = self;
        if let Source::SmallModel(reading) = source
            && !reading.make_room(&text.tokens)
        {
            *source = Source::Lookup(Lookup::default());
        }
        let answer = &text.tokens[text.prompt_len as usize..];
        let mut allowed = || grammar.as_mut().map(|it| it.allowed_after(answer, *vocabulary)).transpose();
        Ok(match source {
            Source::Lookup(lookup) => {
                let votes = lookup.votes(&text.tokens);
                let allowed = if votes.is_empty() { None } else { allowed()? };
                lookup::elect(votes, allowed.as_deref(), sampling, text)
            }
            Source::SmallModel(reading) => {
                let Some(mut logits) = reading.logits(&text.tokens, is_wanted) else { return Ok(None) };
                logits.truncate(*vocabulary as usize);
                let own = small_model::draw(&logits, sampling, text);
                match allowed()?.zip(grammar.as_mut()) {
                    Some((mut allowed, grammar))
                        if !own.as_ref().is_some_and(|it| allowed[it.token as usize]) =>
                    {
                        own.iter().try_for_each(|it| grammar.overrule(it.token, &mut allowed))?;
                        crate::sampler::mask(&mut logits, &allowed);
                        small_model::draw(&logits, sampling, text)
                    }
                    _ => own,
                }
            }
            Source::Nothing => None,
        })
    }
}

/// How many tokens two texts begin with alike.
pub(crate) fn shared_prefix<T: PartialEq>(a: &[T], b: &[T]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}
