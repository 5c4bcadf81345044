//! The batch's one clock for what is missing. Its requests cannot keep that: at a hole they wait in silence or are told `busy`,
//! and a gateway that hangs tells them nothing.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A look makes the gateway survey its swarm, so there are about this many in a stall's time-out, and none while answers come.
const LOOKS: u32 = 100;
const SHORTEST_REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Lookout(Mutex<BTreeMap<String, Asked>>);

/// The requests that name one model, and so go to one swarm.
#[derive(Default)]
struct Asked {
    open: usize,
    was_answered: bool,
    /// Since when, and what.
    missing: Option<(Instant, String)>,
}

impl Lookout {
    /// Watches over the swarm of `model` while `ask` runs.
    pub fn during<T, E>(
        &self,
        model: &str,
        ask: impl FnOnce() -> anyhow::Result<Result<T, E>>,
    ) -> anyhow::Result<Result<T, E>> {
        self.models().entry(model.into()).or_default().open += 1;
        let outcome = ask();
        self.models().entry(model.into()).and_modify(|asked| {
            asked.open -= 1;
            if let Ok(Ok(_)) = outcome {
                (asked.was_answered, asked.missing) = (true, None);
            }
        });
        outcome
    }

    /// What the last look has missed.
    pub fn missing(&self) -> Option<String> {
        self.models().values().filter(|asked| asked.open > 0).find_map(|asked| Some(asked.missing.clone()?.1))
    }

    /// Returns once `look` has failed for one model throughout `timeout`.
    pub fn watch(&self, timeout: Duration, look: impl Fn(&str) -> anyhow::Result<()>) -> anyhow::Error {
        loop {
            std::thread::sleep((timeout / LOOKS).max(SHORTEST_REST));
            for model in self.unanswered() {
                let (began, seen) = (Instant::now(), look(&model));
                let mut models = self.models();
                let asked = models.entry(model).or_default();
                let since = asked.missing.take().map(|(since, _)| since);
                match seen {
                    // One look proves nothing, since this machine may have slept through it.
                    Err(error) if since.is_some_and(|since| since.elapsed() >= timeout) => return error,
                    Err(error) => asked.missing = Some((since.unwrap_or(began), error.to_string())),
                    Ok(()) => {}
                }
            }
        }
    }

    /// The models that have open requests, and have had no answer since the last call.
    fn unanswered(&self) -> Vec<String> {
        let is_waiting = |asked: &mut Asked| !std::mem::take(&mut asked.was_answered) && asked.open > 0;
        self.models()
            .iter_mut()
            .filter_map(|(model, asked)| is_waiting(asked).then_some(model))
            .cloned()
            .collect()
    }

    fn models(&self) -> MutexGuard<'_, BTreeMap<String, Asked>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}
