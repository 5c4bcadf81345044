//! Sharing work between rayon's threads.
//!
//! A decode step is a hundred or more parallel sections of a fraction of a millisecond each. Rayon's threads fall
//! asleep in the gaps, and waking one can take as long as its share of a section. So threads are [kept
//! awake](keep_threads_awake) for the length of a step, and sections are shared out in a way that has none wait for another.

use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Less than this is not worth handing to another thread: it takes a few microseconds to read.
const LEAST_SHARE_BYTES: usize = 64 << 10;

/// What [`share_out`] is told of an item that is worth a thread by itself.
pub const LARGE_TASK: usize = usize::MAX;

/// How long a thread waits awake. Beside a longer gap, waking it costs little.
const LONGEST_SPIN: Duration = Duration::from_millis(1);

/// The calls of [`on_threads`] that are under way in this process.
static CALLS: AtomicUsize = AtomicUsize::new(0);
/// The threads that are in [`stand_by`].
static STANDING_BY: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IS_STANDING_BY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work` on one of rayon's threads, which spares each of its parallel sections the trip there and back.
pub fn on_threads<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let _call = Count::up(&CALLS);
    rayon::scope(|_| work())
}

/// Within [`on_threads`], but outside any parallel section, has the other threads stand by for the sections to come.
/// They give up after an idle millisecond, as when another process has taken a core, so call it often.
///
/// It does nothing while there are several calls of `on_threads`, which keep the threads busy by themselves.
pub fn keep_threads_awake() {
    let (Some(leader), 1) = (rayon::current_thread_index(), CALLS.load(Relaxed)) else { return };
    if STANDING_BY.load(Relaxed) + 1 < rayon::current_num_threads() {
        rayon::spawn_broadcast(move |context| {
            if context.index() != leader && !IS_STANDING_BY.replace(true) {
                stand_by();
                IS_STANDING_BY.set(false);
            }
        });
    }
}

fn stand_by() {
    let (_standing_by, mut last_busy) = (Count::up(&STANDING_BY), Instant::now());
    while CALLS.load(Relaxed) == 1 && last_busy.elapsed() < LONGEST_SPIN {
        if rayon::yield_now() == Some(rayon::Yield::Executed) {
            last_busy = Instant::now();
        } else {
            // Whatever else wants this core may have it.
            std::thread::yield_now();
        }
    }
}

/// Calls `work(first, items)` for runs of `items` that together cover them, on several threads if they are worth it.
/// `first` is the index of a run's first item, and `item_bytes` how much memory the work on one item reads.
///
/// Runs get shorter towards the end, so that all threads finish together.
#[inline]
pub fn share_out<T: Send>(items: &mut [T], item_bytes: usize, work: impl Fn(usize, &mut [T]) + Sync) {
    let (count, least) = (items.len(), LEAST_SHARE_BYTES.div_ceil(item_bytes));
    if count <= least {
        return work(0, items);
    }
    let threads = rayon::current_num_threads().min(count.div_ceil(least));
    let (rest, helpers) = (Mutex::new(items), AtomicUsize::new(0));
    let take = || loop {
        // Waiting for the lock in the usual way could put this thread to sleep.
        let Ok(mut rest) = rest.try_lock() else {
            std::thread::yield_now();
            continue;
        };
        let (first, length) = (count - rest.len(), (rest.len() / (4 * threads)).max(least).min(rest.len()));
        break rest.split_off_mut(..length).filter(|run| !run.is_empty()).map(|run| (first, run));
    };
    let work_off = || {
        while let Some((first, run)) = take() {
            work(first, run);
        }
    };
    rayon::scope(|scope| {
        for _ in 1..threads {
            scope.spawn(|_| {
                let _helping = Count::up(&helpers);
                work_off();
            });
        }
        work_off();
        // The scope would wait for them too, but asleep.
        let finished = Instant::now();
        while helpers.load(Relaxed) > 0 && finished.elapsed() < LONGEST_SPIN {
            std::thread::yield_now();
        }
    });
}

/// Calls `work` with matching runs of whole rows, whose widths are given.
#[inline]
pub fn by_rows(
    (inputs, input_width): (&[f32], usize),
    (outputs, output_width): (&mut [f32], usize),
    work: impl Fn(&[f32], &mut [f32]) + Sync,
) {
    if size_of_val(inputs) <= LEAST_SHARE_BYTES {
        return work(inputs, outputs);
    }
    let mut rows = Vec::from_iter(inputs.chunks(input_width).zip(outputs.chunks_mut(output_width)));
    share_out(&mut rows, input_width * size_of::<f32>(), |_, rows| {
        rows.iter_mut().for_each(|(input, output)| work(input, output));
    });
}

/// Adds one to a counter for as long as it lives.
struct Count<'a>(&'a AtomicUsize);

impl<'a> Count<'a> {
    fn up(counter: &'a AtomicUsize) -> Self {
        counter.fetch_add(1, Relaxed);
        Count(counter)
    }
}

impl Drop for Count<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_is_worked_on_once_by_any_number_of_callers_and_threads() {
        for threads in [1, 2, 7] {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            let caller = |count: usize| {
                let mut items = vec![0; count];
                let add_index =
                    |first, run: &mut [usize]| run.iter_mut().zip(first..).for_each(|(item, at)| *item += at);
                pool.install(|| {
                    on_threads(|| {
                        keep_threads_awake();
                        share_out(&mut items, 20_000, add_index);
                    })
                });
                assert!(items.into_iter().eq(0..count));
            };
            std::thread::scope(|scope| {
                for count in [0, 4, 5, 1000] {
                    scope.spawn(move || caller(count));
                }
            });
        }
    }
}
