//! Precise alarms, on one kernel timer.
//!
//! tokio rounds its timers up to the millisecond, twice. A token waits on some thirty timers, so that
//! would add a tenth to its time.

#[cfg_attr(not(target_os = "linux"), path = "kernel_timer_portable.rs")]
mod kernel_timer;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use kernel_timer::{KernelTimer, TimerHandle};

/// Rings any number of [`Alarm`]s. Share one among all the nodes of a runtime.
#[derive(Clone)]
pub struct Timer(Arc<Mutex<Schedule>>);

struct Schedule {
    handle: TimerHandle,
    alarms: BTreeMap<(Instant, u64), Waker>,
    next_alarm: u64,
    /// The timer's task, while it sleeps.
    task: Option<Waker>,
}

impl Timer {
    /// Starts a timer on the current runtime. It stops when its last handle and alarm are gone.
    pub fn start() -> io::Result<Timer> {
        let (mut kernel_timer, mut due) = (KernelTimer::new()?, Vec::new());
        let schedule =
            Schedule { handle: kernel_timer.handle(), alarms: BTreeMap::new(), next_alarm: 0, task: None };
        let timer = Timer(Arc::new(Mutex::new(schedule)));
        let schedule = Arc::downgrade(&timer.0);
        tokio::spawn(poll_fn(move |cx| {
            let Some(timer) = schedule.upgrade().map(Timer) else { return Poll::Ready(()) };
            timer.schedule().advance(cx, &mut kernel_timer, &mut due);
            // With the schedule unlocked, since a waker may set an alarm.
            due.drain(..).for_each(Waker::wake);
            Poll::Pending
        }));
        Ok(timer)
    }

    /// An alarm that is not set.
    pub fn alarm(&self) -> Alarm {
        let mut schedule = self.schedule();
        schedule.next_alarm += 1;
        Alarm { timer: self.clone(), id: schedule.next_alarm, at: None }
    }

    /// Blocks the runtime's only thread until the next alarm, if that is no further off than `longest`.
    pub fn block_if_near(&self, longest: Duration) {
        let schedule = self.schedule();
        // Only while the timer's task sleeps is the kernel timer set for the earliest alarm.
        let near =
            schedule.earliest().filter(|&at| schedule.task.is_some() && at <= Instant::now() + longest);
        near.into_iter().for_each(|at| schedule.handle.wait(at));
    }

    /// Waits until `at`.
    pub fn sleep_until(&self, at: Instant) -> impl Future<Output = ()> + use<> {
        let mut alarm = self.alarm();
        poll_fn(move |cx| {
            if Instant::now() >= at {
                return Poll::Ready(());
            }
            alarm.set(Some(at), cx.waker());
            Poll::Pending
        })
    }

    fn schedule(&self) -> MutexGuard<'_, Schedule> {
        self.0.lock().expect("nothing panics while scheduling")
    }
}

impl Schedule {
    fn earliest(&self) -> Option<Instant> {
        self.alarms.first_key_value().map(|(key, _)| key.0)
    }

    fn advance(&mut self, cx: &mut Context<'_>, kernel_timer: &mut KernelTimer, due: &mut Vec<Waker>) {
        let now = Instant::now();
        while let Some(alarm) = self.alarms.first_entry().filter(|alarm| alarm.key().0 <= now) {
            due.push(alarm.remove());
        }
        // Those about to wake will set new alarms. Coming back after them saves a system call.
        if !due.is_empty() || self.earliest().is_some_and(|at| kernel_timer.poll_until(cx, at).is_ready()) {
            cx.waker().wake_by_ref();
        } else {
            self.task = Some(cx.waker().clone());
        }
    }
}

impl Drop for Schedule {
    fn drop(&mut self) {
        if let Some(task) = self.task.take() {
            task.wake();
        }
    }
}

/// Wakes one task at one time.
pub struct Alarm {
    timer: Timer,
    id: u64,
    at: Option<Instant>,
}

impl Alarm {
    /// Wakes `waker` at `at`, or never, in place of what was set before. An alarm serves one task.
    pub fn set(&mut self, at: Option<Instant>, waker: &Waker) {
        if at == self.at && at.is_none_or(|at| at > Instant::now()) {
            return;
        }
        let mut schedule = self.timer.schedule();
        let earliest = schedule.earliest();
        if let Some(old) = std::mem::replace(&mut self.at, at) {
            schedule.alarms.remove(&(old, self.id));
        }
        if let Some(at) = at {
            schedule.alarms.insert((at, self.id), waker.clone());
        }
        if schedule.earliest() != earliest
            && let Some(task) = schedule.task.take()
        {
            task.wake();
        }
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.set(None, Waker::noop());
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn an_earlier_alarm_overtakes_and_none_rings_early() {
        let timer = Timer::start().unwrap();
        let start = Instant::now();
        let sleep = |ms| {
            let sleep = timer.sleep_until(start + Duration::from_millis(ms));
            async move { (sleep.await, ms).1 }
        };
        let mut sleeps: FuturesUnordered<_> = [3_600_000, 1].map(sleep).into_iter().collect();
        assert_eq!(sleeps.next().await, Some(1));

        sleeps.push(sleep(30));
        assert_eq!(sleeps.next().await, Some(30));
        assert!(start.elapsed() >= Duration::from_millis(30));
    }
}
