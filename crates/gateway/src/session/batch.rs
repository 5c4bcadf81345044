//! Runs the sessions of one request, a few at a time.
//!
//! A request may hold a thousand prompts, and a small swarm has room for a few. It must not be refused as busy
//! because of its own sessions, so one that is refused while others run waits for one of them to end. Peers learn of
//! that end a moment later, so a request that has begun also outlasts some refusals with none running.
//!
//! To the swarm each session is a newcomer, which is soon refused if blocks lack a holder. But a request that has had output is under
//! way, so its further sessions ask again until it has been stalled for as long as a session may be.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use serde_json::Value;
use tokio::time::Instant;

use super::head_start::head_start;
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
    stall_timeout: Duration,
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
        stall_timeout,
        advanced: None,
        prefilled: vec![0; count],
        has_output: vec![false; count],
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
    stall_timeout: Duration,
    start: impl FnMut(usize) -> Task<T> + Send + 'static,
    mut take: impl FnMut(usize, T) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let mut steps = run(count, most_at_once, stall_timeout, start);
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
    stall_timeout: Duration,
    /// When it last had an output, or after one the progress of a prompt.
    advanced: Option<Instant>,
    /// For each task, the most progress that any of its sessions has told of.
    prefilled: Vec<u64>,
    has_output: Vec<bool>,
    /// Until a task has had a chain, none can have been refused for long because of another.
    unserved_since: Option<Instant>,
}

impl<T: Send + 'static> Batch<T> {
    async fn next(&mut self) -> Result<Option<(usize, Step<T>)>, ApiError> {
        loop {
            while self.running < self.window
                && let Some(index) = self.waiting.pop_first()
            {
                self.launch(index, None);
            }
            match self.steps.next().await {
                None => return Ok(None),
                Some((index, Some(Ok(mut step)))) => {
                    self.note(index, &mut step);
                    return Ok(Some((index, step)));
                }
                Some((index, Some(Err(error)))) => {
                    self.running -= 1;
                    self.retry(index, error).await?;
                }
                Some((_, None)) => self.running -= 1,
            }
        }
    }

    fn note(&mut self, index: usize, step: &mut Step<T>) {
        if !matches!(&step, Step::Notice(notice) if notice["event"] != "route") {
            self.unserved_since = None;
        }
        match step {
            Step::Output(_) => {
                (self.may_retry[index], self.has_output[index]) = (false, true);
                (self.pauses_left, self.advanced) = (MOST_PAUSES, Some(Instant::now()));
            }
            // It never falls, though a task may take several sessions.
            Step::Notice(notice) if notice["event"] == "progress" => {
                self.prefilled[index] = self.prefilled[index].max(notice["done"].as_u64().unwrap_or(0));
                notice["done"] = self.prefilled[index].into();
                self.advanced = self.advanced.map(|_| Instant::now());
            }
            Step::Notice(_) => {}
        }
    }

    /// Has a task that has failed started again, unless its `error` must end them all.
    async fn retry(&mut self, index: usize, error: ApiError) -> Result<(), ApiError> {
        let is_under_way =
            !self.has_output[index] && self.advanced.is_some_and(|at| at.elapsed() < self.stall_timeout);
        let is_hopeless =
            self.running == 0 && self.unserved_since.is_some_and(|since| since.elapsed() > PAUSE);
        match error.code {
            "no_holder" | "unreachable" if is_under_way => self.launch(index, Some(PAUSE)),
            "busy" if is_under_way || self.may_retry[index] && !is_hopeless => {
                if self.running == 0 && self.advanced.is_some() {
                    self.pauses_left = self.pauses_left.saturating_sub(1);
                    tokio::time::sleep(PAUSE).await;
                }
                self.window = self.running.max(1);
                self.waiting.insert(index);
            }
            _ => return Err(error),
        }
        Ok(())
    }

    /// A task's last word is its error or else `None`.
    fn launch(&mut self, index: usize, delay: Option<Duration>) {
        let mut task = (self.start)(index);
        if let Some(delay) = delay {
            task = tokio::time::sleep(delay).map(|()| task).flatten_stream().boxed();
        }
        let steps = stream::unfold(Some(head_start(task)), move |task| async move {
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

    const STALL_TIMEOUT: Duration = Duration::from_secs(50);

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
        collect(40, MOST_AT_ONCE, STALL_TIMEOUT, start, |_, output| {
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
        assert_eq!(
            collect(40, MOST_AT_ONCE, STALL_TIMEOUT, start, |_, _| Ok(())).await.unwrap_err().code,
            "busy"
        );
        assert_eq!(began.elapsed(), wait);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_has_begun_outlasts_refusals_and_faults_until_its_stall_time_out() {
        let cases = |code| [(code, 5, Ok(())), (code, 45, Ok(())), (code, 60, Err(code))];
        for (code, seconds, expected) in ["busy", "no_holder", "unreachable"].into_iter().flat_map(cases) {
            let full_for = Duration::from_secs(seconds);
            let free_at = tokio::time::Instant::now() + full_for;
            let start = move |index: usize| {
                let is_let_in = index < MOST_AT_ONCE || tokio::time::Instant::now() >= free_at;
                let output = is_let_in.then_some(Some(index)).ok_or_else(|| ApiError::unavailable(code, ""));
                task(output, async |output: Option<usize>| Ok(output.map(|it| (Step::Output(it), None))))
            };
            assert_eq!(
                collect(40, MOST_AT_ONCE, STALL_TIMEOUT, start, |_, _| Ok(()))
                    .await
                    .map_err(|error| error.code),
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fault_starts_no_task_again_that_has_had_output_and_none_of_a_batch_that_has_had_none() {
        for outputs in [0, 1] {
            let start = move |_| {
                let fault = Err(ApiError::unavailable("no_holder", ""));
                stream::iter((0..outputs).map(|it| Ok(Step::Output(it))).chain([fault])).boxed()
            };
            let began = Instant::now();
            let error = collect(1, 1, STALL_TIMEOUT, start, |_, _| Ok(())).await.unwrap_err();
            assert_eq!((error.code, began.elapsed()), ("no_holder", Duration::ZERO));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_that_have_been_started_get_under_way_though_nobody_reads_on() {
        let under_way = Arc::new(Semaphore::new(0));
        let counted = under_way.clone();
        let mut steps = run(4, 4, STALL_TIMEOUT, move |index| {
            let (counted, prefill) = (counted.clone(), tokio::time::sleep(PAUSE * index as u32));
            prefill.map(move |()| counted.add_permits(1)).map(Step::Output).map(Ok).into_stream().boxed()
        });
        steps.next().await;
        tokio::time::sleep(10 * PAUSE).await;
        assert_eq!(under_way.available_permits(), 4);
    }

    #[tokio::test]
    async fn a_task_s_progress_does_not_fall_with_its_next_session() {
        let progress = |done| Ok(Step::<()>::Notice(serde_json::json!({"event": "progress", "done": done})));
        let steps = run(1, 1, STALL_TIMEOUT, move |_| stream::iter([487, 0, 500].map(progress)).boxed());
        let done = steps
            .map_ok(|(_, step)| if let Step::Notice(it) = step { it["done"].clone() } else { Value::Null });
        assert_eq!(done.try_collect::<Vec<_>>().await.unwrap(), [487, 487, 500]);
    }
}
