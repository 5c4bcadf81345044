//! A node's worker. Loading takes a known-answer test, which lasts longer than a whole input, so workers
//! hold every block and serve one input after another. But a node may use only the weights that it has asked to load.

use std::cell::RefCell;
use std::collections::BTreeSet;

use relay_protocol::{Computed, Slot, Span, Work, Worker};

use super::model::MODEL;

thread_local! {
    static IDLE: RefCell<Vec<Worker>> = RefCell::default();
}

#[derive(Default)]
pub struct Blocks {
    worker: Option<Worker>,
    /// What its node has asked to load.
    loaded: Span,
    slots: BTreeSet<Slot>,
}

impl Blocks {
    pub fn run(&mut self, work: Work) -> Option<Computed> {
        match &work {
            &Work::Load(span) => {
                assert!(all().covers(span), "there are no blocks {span}");
                self.loaded = span;
                return Some(Computed::Loaded(span));
            }
            Work::Batch(jobs) => {
                assert!(jobs.iter().all(|job| self.loaded.covers(job.span)), "a job's blocks are not loaded");
                let has_head = self.loaded.end == all().end;
                assert!(has_head || jobs.iter().all(|job| job.sampler.is_none()), "the head is not loaded");
                self.slots.extend(jobs.iter().map(|job| job.slot));
            }
            &Work::Fork { to, .. } => drop(self.slots.insert(to)),
            _ => {}
        }
        let worker = self.worker.get_or_insert_with(|| IDLE.with_borrow_mut(Vec::pop).unwrap_or_else(hire));
        worker.run(work).expect("only loading can fail")
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        if let Some(mut worker) = self.worker.take() {
            self.slots.iter().for_each(|&slot| drop(worker.run(Work::Free(slot))));
            IDLE.with_borrow_mut(|idle| idle.push(worker));
        }
    }
}

fn all() -> Span {
    Span::new(0, MODEL.info().blocks)
}

fn hire() -> Worker {
    let mut worker = Worker::new(MODEL.clone());
    worker.run(Work::Load(all())).expect("the model has no files");
    worker
}
