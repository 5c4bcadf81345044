//! Runs the sessions of one request, a few at a time.
//!
//! A request may hold a thousand prompts, and a small swarm has room for a few. It must not be refused as busy
//! because of its own sessions, so one that is refused while others run waits for one of them to end. Peers learn of
//! that end a moment later, so a request that has begun also outlasts some refusals with none running.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use serde_json::Value;
use tokio::time::Instant;

use crate::error::ApiError;

/// Enough for peers to batch, and few enough to leave the gateway's other callers their turn.
pub const MOST_AT_ONCE: usize = 16;

/// Together they outlast a peer's word that it is full.
const PAUSE: Duration = Duration::from_secs(1);
const MOST_PAUSES: u32 = 10;

/// What a task of a request yields.
pub enum Step<T> {
    Output(T),
    Notice(Value),
}

/// The steps of one choice or one prompt. Nothing follows an error.
pub type Task<T> = BoxStream<'static, Result<Step<T>, ApiError>>;

/// The task that calls `advance` on a state until that gives `None`.
pub fn task<S, T, F>(state: Result<S, ApiError>, advance: impl FnMut(S) -> F + Send + 'static) -> Task<T>
where
    S: Send + 'static,
    T: Send + 'static,
    F: Future<Output = Result<Option<(Step<T>, S)>, ApiError>> + Send + 'static,
{
    match state {
        Ok(state) => stream::try_unfold(state, advance).boxed(),
        Err(error) => std::future::ready(Err(error)).into_stream().boxed(),
    }
}

/// The steps of tasks `0..count`, each with its task's number. The first error ends them all.
pub fn run<T: Send + 'static>(
    count: usize,
    most_at_once: usize,
    start: impl FnMut(usize) -> Task<T> + Send + 'static,
) -> impl Stream<Item = Result<(usize, Step<T>), ApiError>> + Send + Unpin + 'static {
    let batch = Batch {
        start: Box::new(start),
        waiting: (0..count).collect(),
        steps: SelectAll::new(),
        running: 0,
        window: most_at_once.min(count),
        may_retry: vec![false; count],
        pauses_left: 0,
        unserved_since: Some(Instant::now()),
    };
    let next = async |mut batch: Batch<T>| Ok(batch.next().await?.map(|step| (step, batch)));
    stream::try_unfold(batch, next).boxed()
}

/// Runs tasks `0..count` to their ends, and gives each output to `take` with its task's number. Its error
/// ends them all.
pub async fn collect<T: Send + 'static>(
    count: usize,
    most_at_once: usize,
    start: impl FnMut(usize) -> Task<T> + Send + 'static,
    mut take: impl FnMut(usize, T) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let mut steps = run(count, most_at_once, start);
    while let Some((index, step)) = steps.try_next().await? {
        if let Step::Output(output) = step {
            take(index, output)?;
        }
    }
    Ok(())
}

/// A task's number, and its next step or `None` for its end.
type Numbered<T> = (usize, Option<Result<Step<T>, ApiError>>);

struct Batch<T> {
    start: Box<dyn FnMut(usize) -> Task<T> + Send>,
    waiting: BTreeSet<usize>,
    steps: SelectAll<BoxStream<'static, Numbered<T>>>,
    running: usize,
    /// How many may run at once. A refusal lowers it to as many as were let in.
    window: usize,
    /// For each task, whether it has given no output yet, and was started beside others or with a pause left.
    may_retry: Vec<bool>,
    /// Each output renews them.
    pauses_left: u32,
    /// Until a task has had a chain, none can have been refused for long because of another.
    unserved_since: Option<Instant>,
}

impl<T: Send + 'static> Batch<T> {
    async fn next(&mut self) -> Result<Option<(usize, Step<T>)>, ApiError> {
        loop {
            while self.running < self.window
                && let Some(index) = self.waiting.pop_first()
            {
                self.launch(index);
            }
            match self.steps.next().await {
                None => return Ok(None),
                Some((index, Some(Ok(step)))) => {
                    if matches!(step, Step::Output(_)) {
                        (self.may_retry[index], self.pauses_left) = (false, MOST_PAUSES);
                    }
                    if !matches!(&step, Step::Notice(notice) if notice["event"] != "route") {
                        self.unserved_since = None;
                    }
                    return Ok(Some((index, step)));
                }
                Some((index, Some(Err(error)))) => {
                    self.running -= 1;
                    let is_hopeless =
                        self.running == 0 && self.unserved_since.is_some_and(|since| since.elapsed() > PAUSE);
                    if error.code != "busy" || !self.may_retry[index] || is_hopeless {
                        return Err(error);
                    }
                    if self.running == 0 && self.pauses_left > 0 {
                        self.pauses_left -= 1;
                        tokio::time::sleep(PAUSE).await;
                    }
                    self.window = self.running.max(1);
                    self.waiting.insert(index);
                }
                Some((_, None)) => self.running -= 1,
            }
        }
    }

    /// A task's last word is its error or else `None`.
    fn launch(&mut self, index: usize) {
        let steps = stream::unfold(Some((self.start)(index)), move |task| async move {
            let mut task = task?;
            let step = task.next().await;
            let rest = matches!(step, Some(Ok(_))).then_some(task);
            Some(((index, step), rest))
        });
        self.steps.push(steps.boxed());
        self.running += 1;
        self.may_retry[index] = self.window > 1 || self.pauses_left > 0;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    /// The outputs of 40 tasks that each need one of so many places.
    async fn run_with_places(places: usize) -> Result<Vec<usize>, ApiError> {
        let places = Arc::new(Semaphore::new(places));
        let start = move |index: usize| {
            let place = places.clone().try_acquire_owned().map_err(|_| ApiError::unavailable("busy", ""));
            task(place.map(|place| (place, Some(index))), async |(place, mut output): (_, Option<usize>)| {
                tokio::task::yield_now().await;
                Ok(output.take().map(|output| (Step::Output(output), (place, None))))
            })
        };
        let mut outputs = Vec::new();
        collect(40, MOST_AT_ONCE, start, |_, output| {
            outputs.push(output);
            Ok(())
        })
        .await?;
        outputs.sort_unstable();
        Ok(outputs)
    }

    #[tokio::test]
    async fn a_batch_is_refused_only_if_there_is_room_for_none_of_it() {
        for places in [1, 3, 100] {
            assert_eq!(run_with_places(places).await.unwrap(), Vec::from_iter(0..40));
        }
        assert_eq!(run_with_places(0).await.unwrap_err().code, "busy");
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_of_which_nothing_is_let_in_waits_no_longer_than_one_session() {
        let (began, wait) = (Instant::now(), Duration::from_secs(28));
        let start = move |_| {
            task::<_, (), _>(Ok(wait), async |wait| {
                tokio::time::sleep(wait).await;
                Err(ApiError::unavailable("busy", ""))
            })
        };
        assert_eq!(collect(40, MOST_AT_ONCE, start, |_, _| Ok(())).await.unwrap_err().code, "busy");
        assert_eq!(began.elapsed(), wait);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_has_begun_outlasts_a_short_refusal_and_not_a_long_one() {
        for (full_for, expected) in [(5 * PAUSE, Ok(())), (60 * PAUSE, Err("busy"))] {
            let free_at = tokio::time::Instant::now() + full_for;
            let start = move |index: usize| {
                let is_let_in = index < MOST_AT_ONCE || tokio::time::Instant::now() >= free_at;
                let output =
                    is_let_in.then_some(Some(index)).ok_or_else(|| ApiError::unavailable("busy", ""));
                task(output, async |output: Option<usize>| Ok(output.map(|it| (Step::Output(it), None))))
            };
            assert_eq!(
                collect(40, MOST_AT_ONCE, start, |_, _| Ok(())).await.map_err(|error| error.code),
                expected
            );
        }
    }
}
