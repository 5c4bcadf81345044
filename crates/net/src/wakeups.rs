//! Which of a task's many sources woke it, so that it polls only those.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

/// The keys of the sources that want polling, each at most once.
pub struct Wakeups<K>(Arc<Queue<K>>);

struct Queue<K> {
    keys: Mutex<Vec<K>>,
    task: AtomicWaker,
}

impl<K: Copy + Send + Sync + 'static> Wakeups<K> {
    pub fn new() -> Self {
        Wakeups(Arc::new(Queue { keys: Mutex::default(), task: AtomicWaker::new() }))
    }

    /// A new source, which starts out woken.
    pub fn source(&self, key: K) -> Source<K> {
        let flag = Arc::new(Flag { key, queued: AtomicBool::new(false), queue: self.0.clone() });
        let source = Source { waker: flag.clone().into(), flag };
        source.wake();
        source
    }

    /// Moves the woken keys into `keys`, and has the task woken when there are more.
    pub fn take(&self, cx: &Context<'_>, keys: &mut Vec<K>) {
        self.0.task.register(cx.waker());
        keys.append(&mut self.0.keys.lock().expect("pushing never panics"));
    }
}

impl Wakeups<()> {
    /// Whether any source has been woken since this was last asked.
    pub fn take_any(&self, cx: &Context<'_>) -> bool {
        let mut woken = Vec::new();
        self.take(cx, &mut woken);
        !woken.is_empty()
    }
}

/// One source's waker.
pub struct Source<K> {
    flag: Arc<Flag<K>>,
    waker: Waker,
}

impl<K> Source<K> {
    pub fn wake(&self) {
        self.waker.wake_by_ref();
    }

    /// The context to poll the source with. From now on a wake queues it again.
    pub fn context(&self) -> Context<'_> {
        self.flag.queued.store(false, Ordering::SeqCst);
        Context::from_waker(&self.waker)
    }
}

struct Flag<K> {
    key: K,
    queued: AtomicBool,
    queue: Arc<Queue<K>>,
}

impl<K: Copy> Wake for Flag<K> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.swap(true, Ordering::SeqCst) {
            self.queue.keys.lock().expect("pushing never panics").push(self.key);
            self.queue.task.wake();
        }
    }
}
