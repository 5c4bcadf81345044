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
use std::time::Instant;

use kernel_timer::KernelTimer;

/// Rings any number of [`Alarm`]s. Share one among all the nodes of a runtime.
#[derive(Clone)]
pub struct Timer(Arc<Mutex<Schedule>>);

struct Schedule {
    kernel_timer: KernelTimer,
    /// Whether [`Timer::before_park`] is being called, and so sees to the next alarm.
    is_told_of_parks: bool,
    alarms: BTreeMap<(Instant, u64), Waker>,
    next_alarm: u64,
    /// The timer's task, while it sleeps.
    task: Option<Waker>,
}

impl Timer {
    /// Starts a timer on the current runtime. It stops when its last handle and alarm are gone.
    pub fn start() -> io::Result<Timer> {
        let timer = Timer(Arc::new(Mutex::new(Schedule {
            kernel_timer: KernelTimer::new()?,
            is_told_of_parks: false,
            alarms: BTreeMap::new(),
            next_alarm: 0,
            task: None,
        })));
        let (schedule, mut due) = (Arc::downgrade(&timer.0), Vec::new());
        tokio::spawn(poll_fn(move |cx| {
            let Some(timer) = schedule.upgrade().map(Timer) else { return Poll::Ready(()) };
            timer.schedule().advance(cx, &mut due);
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

    /// Blocks the runtime's only thread until the next alarm, if that comes by `latest`. A plain sleep
    /// costs far less than the kernel timer, which is then set only for alarms that are further off.
    ///
    /// Once a runtime has called this from `on_thread_park`, it must do so every time.
    pub fn before_park(&self, latest: Instant) {
        let mut schedule = self.schedule();
        schedule.is_told_of_parks = true;
        let Some(at) = schedule.earliest() else { return };
        let Some(task) = schedule.task.take() else { return };
        if at > latest && schedule.kernel_timer.poll_until(&mut Context::from_waker(&task), at).is_pending() {
            schedule.task = Some(task);
            return;
        }
        drop(schedule);
        std::thread::sleep(at.saturating_duration_since(Instant::now()));
        task.wake();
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

    fn advance(&mut self, cx: &mut Context<'_>, due: &mut Vec<Waker>) {
        let now = Instant::now();
        while let Some(alarm) = self.alarms.first_entry().filter(|alarm| alarm.key().0 <= now) {
            due.push(alarm.remove());
        }
        // Those about to wake will set new alarms. Coming back after them saves a system call.
        if !self.is_told_of_parks
            && (!due.is_empty()
                || self.earliest().is_some_and(|at| self.kernel_timer.poll_until(cx, at).is_ready()))
        {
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
        let (mut schedule, now) = (self.timer.schedule(), Instant::now());
        let earliest = schedule.earliest();
        if at != self.at || at.is_some_and(|at| at <= now) {
            if let Some(old) = std::mem::replace(&mut self.at, at) {
                schedule.alarms.remove(&(old, self.id));
            }
            if let Some(at) = at {
                schedule.alarms.insert((at, self.id), waker.clone());
            }
        }
        // A runtime that is too busy to park must ring its alarms all the same.
        let needs_task = match schedule.is_told_of_parks {
            true => schedule.earliest().is_some_and(|at| at <= now),
            false => schedule.earliest() != earliest,
        };
        if let Some(task) = schedule.task.take_if(|_| needs_task) {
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
    use std::sync::OnceLock;
    use std::task::Wake;
    use std::time::Duration;

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::sync::oneshot;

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

    /// Runs `test` on a runtime that tells its timer of each park.
    fn with_naps(longest: Duration, test: impl AsyncFnOnce(Timer)) {
        let shared = Arc::new(OnceLock::<Timer>::new());
        let told = shared.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || {
                told.get().into_iter().for_each(|it| it.before_park(Instant::now() + longest))
            })
            .build()
            .unwrap();
        let timer = runtime.block_on(async { shared.get_or_init(|| Timer::start().unwrap()).clone() });
        let limit = Duration::from_secs(30);
        runtime
            .block_on(async { tokio::time::timeout(limit, test(timer)).await })
            .expect("an alarm never rang");
    }

    #[test]
    fn alarms_ring_whether_they_are_napped_for_or_not() {
        with_naps(Duration::from_millis(10), async |timer| {
            for ms in [50, 2, 50, 0, 2] {
                let (at, mut alarm) = (Instant::now() + Duration::from_millis(ms), timer.alarm());
                let (ring, rung) = ringer();
                alarm.set(Some(at), &ring);
                assert!(rung.await.unwrap() >= at);
            }
        });
    }

    #[test]
    fn a_runtime_that_never_parks_rings_an_alarm_when_another_is_set() {
        with_naps(Duration::ZERO, async |timer| {
            timer.sleep_until(Instant::now() + Duration::from_millis(20)).await;
            let ((ring, mut rung), mut near, mut far) = (ringer(), timer.alarm(), timer.alarm());
            let start = Instant::now();
            near.set(Some(start + Duration::from_millis(5)), &ring);
            while rung.try_recv().is_err() {
                far.set(Some(start + Duration::from_secs(3600)), Waker::noop());
                tokio::task::yield_now().await;
            }
        });
    }

    #[cfg(unix)]
    #[test]
    fn sockets_are_read_after_every_nap() {
        with_naps(Duration::from_secs(1), async |timer| {
            let (near, far) = tokio::net::UnixStream::pair().unwrap();
            let reader = tokio::spawn(async move { far.readable().await });
            near.writable().await.unwrap();
            near.try_write(b"early").unwrap();
            for _ in 0..2 {
                timer.sleep_until(Instant::now() + Duration::from_millis(100)).await;
            }
            assert!(reader.is_finished());
        });
    }

    /// A waker, and when it was first woken.
    fn ringer() -> (Waker, oneshot::Receiver<Instant>) {
        struct Ringer(Mutex<Option<oneshot::Sender<Instant>>>);
        impl Wake for Ringer {
            fn wake(self: Arc<Self>) {
                self.0.lock().unwrap().take().map(|sender| sender.send(Instant::now()));
            }
        }
        let (sender, receiver) = oneshot::channel();
        (Arc::new(Ringer(Mutex::new(Some(sender)))).into(), receiver)
    }
}
