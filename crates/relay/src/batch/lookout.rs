//! The batch's one clock for what is missing. Its requests cannot keep that: at a hole they wait in silence or are told `busy`,
//! and a gateway that hangs tells them nothing.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::requests::Needs;

/// A look makes the gateway survey its swarm, so there are about this many in a stall's time-out, and none while answers come.
const LOOKS: u32 = 100;
const SHORTEST_REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Lookout(Mutex<BTreeMap<Needs, Asked>>);

/// The requests that need the same holders.
#[derive(Default)]
struct Asked {
    open: usize,
    was_answered: bool,
    /// Since when, and what.
    missing: Option<(Instant, String)>,
}

impl Lookout {
    /// Watches over the holders that a request `needs` while `ask` runs.
    pub fn during<T, E>(
        &self,
        needs: &Needs,
        ask: impl FnOnce() -> anyhow::Result<Result<T, E>>,
    ) -> anyhow::Result<Result<T, E>> {
        self.kinds().entry(needs.clone()).or_default().open += 1;
        let outcome = ask();
        self.kinds().entry(needs.clone()).and_modify(|asked| {
            asked.open -= 1;
            if let Ok(Ok(_)) = outcome {
                (asked.was_answered, asked.missing) = (true, None);
            }
        });
        outcome
    }

    /// What the last look has missed.
    pub fn missing(&self) -> Option<String> {
        self.kinds().values().filter(|asked| asked.open > 0).find_map(|asked| Some(asked.missing.clone()?.1))
    }

    /// Returns once `look` has failed for one kind of request throughout `timeout`.
    pub fn watch(&self, timeout: Duration, look: impl Fn(&Needs) -> anyhow::Result<()>) -> anyhow::Error {
        loop {
            std::thread::sleep((timeout / LOOKS).max(SHORTEST_REST));
            for needs in self.unanswered() {
                let (began, seen) = (Instant::now(), look(&needs));
                let mut kinds = self.kinds();
                let asked = kinds.entry(needs).or_default();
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

    /// The kinds that have open requests, and have had no answer since the last call.
    fn unanswered(&self) -> Vec<Needs> {
        let is_waiting = |asked: &mut Asked| !std::mem::take(&mut asked.was_answered) && asked.open > 0;
        self.kinds()
            .iter_mut()
            .filter_map(|(needs, asked)| is_waiting(asked).then_some(needs))
            .cloned()
            .collect()
    }

    fn kinds(&self) -> MutexGuard<'_, BTreeMap<Needs, Asked>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}
