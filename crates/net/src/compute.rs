//! Does a node's work, one piece at a time, without holding up its network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use relay_model::{Model, ModelError};
use relay_protocol::{Computed, Cost, Span, Work, Worker};
use tokio::task::JoinHandle;

use crate::weights::Fetcher;
use crate::{Alarm, Edge, NetError};

/// Work expected to take less is done on the network's thread: a trip to another thread and back costs
/// two wake-ups, which is more than a step of a small model.
const INLINE: Duration = Duration::from_millis(2);

/// Each sample that is drawn together with others holds its logits, half a megabyte for a real model.
const MOST_SAMPLES: usize = 64;

pub struct Compute {
    model: Arc<Model>,
    fetcher: Option<Fetcher>,
    /// The state machines ask for little at a time: one batch, or a sample for each session.
    queue: VecDeque<Work>,
    /// Answers that were computed along with an earlier one.
    answers: VecDeque<Computed>,
    /// `None` while another thread has it.
    worker: Option<Box<Worker>>,
    stage: Stage,
    /// A batch takes at least this long.
    emulated: Cost,
    /// What one position takes in one block, by recent work.
    unit_time: Duration,
    edge: Option<Arc<dyn Edge>>,
    alarm: Alarm,
}

enum Stage {
    Idle,
    /// Before this span is loaded.
    Fetching(Span, BoxFuture<'static, Result<(), NetError>>),
    Running(JoinHandle<Outcome>),
    /// Done, but not to be shown before `due`.
    Held {
        computed: Computed,
        due: Instant,
    },
}

struct Outcome {
    worker: Box<Worker>,
    result: Result<Option<Computed>, ModelError>,
    /// To the work that was done along with it.
    answers: Vec<Computed>,
    began: Instant,
    delay: Duration,
    unit_time: Option<Duration>,
}

impl Compute {
    pub fn new(
        model: Arc<Model>,
        fetcher: Option<Fetcher>,
        emulated: Cost,
        edge: Option<Arc<dyn Edge>>,
        alarm: Alarm,
    ) -> Compute {
        let worker = Some(Box::new(Worker::new(model.clone())));
        Compute {
            model,
            fetcher,
            queue: VecDeque::new(),
            answers: VecDeque::new(),
            worker,
            stage: Stage::Idle,
            emulated,
            unit_time: INLINE,
            edge,
            alarm,
        }
    }

    pub fn push(&mut self, work: Work) {
        self.queue.push_back(work);
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Computed, NetError>> {
        loop {
            match &mut self.stage {
                Stage::Idle if let Some(computed) = self.answers.pop_front() => {
                    return Poll::Ready(Ok(computed));
                }
                Stage::Idle => match (self.queue.pop_front(), &self.fetcher) {
                    (Some(Work::Load(span)), Some(fetcher)) => {
                        self.stage = Stage::Fetching(span, fetcher.clone().fetch_span(span).boxed());
                    }
                    (Some(work), _) => self.begin(work)?,
                    (None, _) => return Poll::Pending,
                },
                &mut Stage::Fetching(span, ref mut fetch) => {
                    ready!(fetch.poll_unpin(cx))?;
                    self.begin(Work::Load(span))?;
                }
                Stage::Running(task) => match ready!(task.poll_unpin(cx)) {
                    Ok(outcome) => self.hold(outcome)?,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    // The runtime is shutting down, and takes this task with it.
                    Err(_) => return Poll::Pending,
                },
                Stage::Held { due, .. } if Instant::now() < *due => {
                    self.alarm.set(Some(*due), cx.waker());
                    return Poll::Pending;
                }
                Stage::Held { .. } => return Poll::Ready(Ok(self.release())),
            }
        }
    }

    fn begin(&mut self, work: Work) -> Result<(), ModelError> {
        let mut worker = self.worker.take().expect("an idle stage has the worker");
        let (units, delay) = match &work {
            Work::Batch(jobs) => {
                let units = jobs.iter().map(|job| job.positions * u32::from(job.span.len())).sum();
                (units, self.emulated.of_batch(jobs))
            }
            Work::Sample { .. } => (1, Duration::ZERO),
            Work::Load(_) | Work::Free(_) | Work::Fork { .. } => (0, Duration::ZERO),
        };
        let delay = self.edge.as_ref().map_or(delay, |edge| edge.work(&work, delay));
        let inline = !matches!(work, Work::Load(_)) && self.unit_time * units < INLINE;
        let began = Instant::now();
        let mut samples = if inline { Vec::new() } else { self.samples_beside(&work) };
        let run = move || {
            let running = Instant::now();
            let (result, answers) = if samples.is_empty() {
                (worker.run(work), Vec::new())
            } else {
                samples.insert(0, work);
                (Ok(None), worker.sample_together(&samples))
            };
            Outcome { worker, result, answers, began, delay, unit_time: running.elapsed().checked_div(units) }
        };
        if inline {
            return self.hold(run());
        }
        let model = self.model.clone();
        self.stage = Stage::Running(tokio::task::spawn_blocking(move || model.on_threads(run)));
        Ok(())
    }

    /// If `work` is a sample, takes those that wait behind it: together they cost little more than one alone.
    fn samples_beside(&mut self, work: &Work) -> Vec<Work> {
        let is_sample = |work: &Work| matches!(work, Work::Sample { .. });
        let waiting =
            self.queue.iter().take(MOST_SAMPLES - 1).take_while(|next| is_sample(work) && is_sample(next));
        let count = waiting.count();
        self.queue.drain(..count).collect()
    }

    fn hold(&mut self, outcome: Outcome) -> Result<(), ModelError> {
        self.worker = Some(outcome.worker);
        // One run that lost its core for a while must not send the next ones to another thread.
        self.unit_time = outcome.unit_time.map_or(self.unit_time, |took| took.min(2 * self.unit_time));
        self.stage = Stage::Idle;
        self.answers.extend(outcome.answers);
        if let Some(mut computed) = outcome.result? {
            if let (Computed::Batch(jobs), Some(edge)) = (&mut computed, &self.edge) {
                edge.batch(jobs);
            }
            self.stage = Stage::Held { computed, due: outcome.began + outcome.delay };
        }
        Ok(())
    }

    fn release(&mut self) -> Computed {
        let Stage::Held { computed, due } = std::mem::replace(&mut self.stage, Stage::Idle) else {
            unreachable!("only held work is released");
        };
        if let (Computed::Batch(_), Some(edge)) = (&computed, &self.edge) {
            edge.batch_ended(due);
        }
        computed
    }
}

#[cfg(test)]
mod tests {
    use relay_model::{History, Sampling};
    use relay_protocol::SessionId;

    use super::*;
    use crate::timer::Timer;

    #[tokio::test]
    async fn waiting_samples_are_drawn_together_and_each_gets_its_own_answer() {
        let (model, timer) =
            (Arc::new(Model::open(&"seeded:1".parse().unwrap()).unwrap()), Timer::start().unwrap());
        let mut compute = Compute::new(model.clone(), None, Cost::default(), None, timer.alarm());
        let mut expected = Vec::new();
        for position in 0..5 {
            let (session, sampling) = (SessionId(position.into()), Sampling::new(position.into(), 1.0));
            let (mut activation, history) = (vec![0.0; model.info().width], History::default());
            model.embed(position, &mut activation);
            expected.push((session, position, model.sample(&activation, &sampling, position, &history)));
            compute.push(Work::Sample {
                session,
                position,
                activation: activation.into(),
                sampling,
                history,
            });
        }
        for expected in expected {
            let answer = std::future::poll_fn(|cx| compute.poll(cx)).await.unwrap();
            let Computed::Sampled { session, position, token } = answer else { panic!("{answer:?}") };
            assert_eq!((session, position, token), expected);
            assert!(compute.queue.is_empty());
        }
    }
}
