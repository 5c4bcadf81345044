//! A few sandboxes of [`Matchers`], which all requests share.
//!
//! What a sandbox holds is only a cache. When one ends, because one request took too much or all together did, each
//! answer's matcher is built again from its grammar and its tokens. Only a request that keeps ending it fails.
//!
//! A sandbox makes one call at a time, so in the shared ones each call must be short. A request that needs more moves
//! to one that only costly requests use.

use super::matchers::{Matchers, Reply, Request, word};
use crate::Model;
use crate::sandbox::{Cost, Failure, Sandbox, lock};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Each has its own index of the vocabulary, which takes some tens of megabytes.
const SHARED_SANDBOXES: usize = 4;
/// For any call in those. An agent's tools compile in some tens of milliseconds.
const MOST_CPU_IF_SHARED: Duration = Duration::from_millis(250);
/// The largest real vocabularies take about a second.
const MOST_TO_INDEX: Cost = Cost { cpu: Duration::from_secs(30), bytes: 1_000_000_000 };
/// For all matchers of a sandbox. An agent's tools take a few megabytes.
const MOST_BYTES: usize = 300_000_000;
/// For a compilation, or a piece of a replay.
const MOST_CPU_TO_BUILD: Duration = Duration::from_secs(5);
pub const TOKENS_PER_PIECE: usize = 32;
/// A step takes about a millisecond. Others wait meanwhile, so a request has a store of CPU time for its steps, to
/// which each step adds a little.
const MOST_CPU_STORED: Duration = Duration::from_secs(2);
const CPU_PER_STEP: Duration = Duration::from_millis(50);
/// How often a sandbox may end during one request's calls. Once proves nothing, since others may have filled it.
const MOST_ENDINGS: u32 = 3;
/// How often in a row a sandbox may be killed, or not start, before that counts as an ending. It says nothing of the request.
const MOST_MISHAPS: u32 = 16;
/// An ending is not counted if the request had added no more than this to the process, and then goes on in the next.
const MODEST_BYTES: usize = MOST_BYTES / 4;

#[derive(Clone)]
pub struct Pool {
    shared: Arc<[Arc<Member>; SHARED_SANDBOXES]>,
    for_costly: Arc<Member>,
}

struct Member {
    model: Arc<Model>,
    /// The next in line holds this, so that one who has had its call cannot make another at once.
    door: Mutex<()>,
    process: Mutex<Process>,
    /// Whether the process had the vocabulary when it was last used.
    is_ready: AtomicBool,
    /// Matchers that are needed no more. Dropping one must not wait for the process.
    unused: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Process {
    sandbox: Sandbox<Matchers>,
    /// Its size with no matchers. `None` until it has the vocabulary.
    empty_bytes: Option<usize>,
    /// Tells it from every other process that has been started.
    generation: u64,
}

/// The sandbox that a request uses. It changes only when that one's process has ended, so no matcher stays behind.
type Seat = Arc<Mutex<Arc<Member>>>;

/// One request's use of the pool.
pub struct Tenant {
    pool: Pool,
    seat: Seat,
    /// An error is final. It is locked during a call, so a request waits in line only once, whatever its `n`.
    account: Mutex<Result<Account, String>>,
}

#[derive(Default)]
struct Account {
    cpu_stored: Duration,
    /// What its last call took.
    last_cpu: Duration,
    endings: u32,
    /// By how much its calls have made the process of this `generation` grow.
    grown_bytes: usize,
    generation: u64,
    is_answering: bool,
    is_costly: bool,
}

/// The name of a matcher in a sandbox. Dropping it frees the matcher.
pub struct Handle {
    id: u64,
    seat: Seat,
}

/// All that it takes to build an answer's matcher again.
pub struct Recipe<'a> {
    pub lark: &'a str,
    pub grammar: &'a Handle,
    pub answer: &'a Handle,
    pub tokens: &'a [u32],
}

/// The sandbox's failure, or else what the library said.
type Outcome = Result<Result<Reply, String>, Failure>;

impl Pool {
    pub fn new(model: &Arc<Model>) -> Pool {
        let member = || {
            let (door, process, is_ready, unused) = Default::default();
            Arc::new(Member { model: model.clone(), door, process, is_ready, unused })
        };
        Pool { shared: Arc::new(std::array::from_fn(|_| member())), for_costly: member() }
    }

    /// In the shared sandbox that is least used.
    pub fn admit(&self) -> Tenant {
        let seat = Arc::new(Mutex::new(self.least_used(|_| true).expect("there are some")));
        let account = Account { cpu_stored: MOST_CPU_STORED, ..Account::default() };
        Tenant { pool: self.clone(), seat, account: Mutex::new(Ok(account)) }
    }

    fn least_used(&self, will_do: impl Fn(&Member) -> bool) -> Option<Arc<Member>> {
        self.shared
            .iter()
            .filter(|member| will_do(member))
            .min_by_key(|member| Arc::strong_count(member))
            .cloned()
    }
}

impl Tenant {
    /// A new one of the same pool.
    pub fn another(&self) -> Tenant {
        self.pool.admit()
    }

    pub fn new_handle(&self) -> Handle {
        Handle { id: unique_number(), seat: self.seat.clone() }
    }

    /// With no `handle`, it only says whether `lark` compiles.
    pub fn compile(&self, handle: Option<&Handle>, lark: &str) -> Result<(), String> {
        let request = || Request::Compile(handle.map(|it| it.id), lark.into());
        self.run(|account| self.call(account, request(), MOST_CPU_TO_BUILD)).map(drop)
    }

    /// Sends the `request` for the id of an answer's matcher.
    pub fn step(&self, recipe: &Recipe<'_>, request: impl Fn(u64) -> Request) -> Result<Reply, String> {
        self.run(|account| {
            account.is_answering = true;
            let cpu = (account.cpu_stored + CPU_PER_STEP).min(MOST_CPU_STORED);
            loop {
                let reply = self.call(account, request(recipe.answer.id), cpu)?;
                if !matches!(reply, Ok(Reply::Unknown)) {
                    account.cpu_stored = cpu.saturating_sub(account.last_cpu);
                    return Ok(reply);
                }
                if let refusal @ Err(_) = self.build(account, recipe)? {
                    return Ok(refusal);
                }
            }
        })
    }

    /// Others' calls come between its pieces. If one of those ends the process, the matcher is unknown again.
    fn build(
        &self,
        account: &mut Account,
        &Recipe { lark, grammar, answer, tokens }: &Recipe<'_>,
    ) -> Outcome {
        let mut call = |request| self.call(account, request, MOST_CPU_TO_BUILD);
        let copy = Request::Copy { from: grammar.id, to: answer.id };
        let is_lost = matches!(call(copy.clone())?, Ok(Reply::Unknown));
        let compilation = is_lost.then(|| [Request::Compile(Some(grammar.id), lark.into()), copy]);
        let replay = tokens.chunks(TOKENS_PER_PIECE).map(|piece| Request::Consume(answer.id, piece.into()));
        for request in compilation.into_iter().flatten().chain(replay) {
            if let early_end @ (Err(_) | Ok(Reply::Unknown)) = call(request)? {
                return Ok(early_end);
            }
        }
        Ok(Ok(Reply::Done))
    }

    /// Tries `work` again in a new process if the old one ends during it.
    fn run(&self, work: impl Fn(&mut Account) -> Outcome) -> Result<Reply, String> {
        let mut standing = lock(&self.account);
        let (mut excusable, mut mishaps) = (0, 0);
        loop {
            let account = standing.as_mut().map_err(|problem| problem.clone())?;
            let was_costly = account.is_costly;
            let failure = match work(account) {
                Ok(reply) => {
                    account.endings -= excusable;
                    return reply;
                }
                Err(_) if account.is_costly != was_costly => continue,
                Err(Failure::CannotStart(_)) if mishaps < MOST_MISHAPS => {
                    mishaps += 1;
                    continue;
                }
                Err(failure) => failure,
            };
            account.endings += 1;
            excusable += u32::from(account.grown_bytes <= MODEST_BYTES);
            if account.endings == MOST_ENDINGS {
                *standing = Err(match failure {
                    Failure::TooCostly(_) => "it takes too much time or memory to follow; simplify it".into(),
                    Failure::CannotStart(_) => failure.to_string(),
                });
            }
        }
    }

    /// Makes one call, and moves to the sandbox for costly requests if that ends a process by its own fault.
    fn call(&self, account: &mut Account, request: Request, cpu: Duration) -> Outcome {
        let member = lock(&self.seat).clone();
        let mut process = member.wait_in_line();
        if process.sandbox.has_ended() {
            process.note_ending(&member);
        }
        // A new process takes up to a second to index the vocabulary. That is left to a newcomer if possible.
        if process.empty_bytes.is_none()
            && account.is_answering
            && !account.is_costly
            && let Some(other) = self.pool.least_used(|other| other.is_ready.load(Relaxed))
        {
            *lock(&self.seat) = other;
            drop(process);
            return self.call(account, request, cpu);
        }
        process.prepare(&member).inspect_err(|_| process.note_ending(&member))?;
        let cpu = if account.is_costly { cpu } else { cpu.min(MOST_CPU_IF_SHARED) };
        process.charge(account, request, cpu).inspect_err(|_| {
            process.note_ending(&member);
            if process.sandbox.was_too_slow() || account.grown_bytes > MODEST_BYTES {
                (account.is_costly, *lock(&self.seat)) = (true, self.pool.for_costly.clone());
            }
        })
    }
}

impl Member {
    fn wait_in_line(&self) -> MutexGuard<'_, Process> {
        let _door = lock(&self.door);
        lock(&self.process)
    }
}

impl Process {
    fn prepare(&mut self, Member { model, is_ready, unused, .. }: &Member) -> Result<(), Failure> {
        if self.empty_bytes.is_none() {
            let ends = BTreeSet::from_iter(&model.info().end_tokens);
            let word = |token| if ends.contains(&token) { Vec::new() } else { word(model, token) };
            let words = (0..model.info().vocabulary).map(word).collect();
            let _ = self.sandbox.call(Request::Vocabulary(words), MOST_TO_INDEX)?;
            (self.empty_bytes, self.generation) = (Some(self.sandbox.last_cost().bytes), unique_number());
            is_ready.store(true, Relaxed);
        }
        let unused = std::mem::take(&mut *lock(unused));
        if unused.is_empty() {
            Ok(())
        } else {
            self.call(Request::Forget(unused), MOST_CPU_TO_BUILD).map(drop)
        }
    }

    fn note_ending(&mut self, member: &Member) {
        self.empty_bytes = None;
        member.is_ready.store(false, Relaxed);
    }

    /// Makes a call, and notes in `account` what that took.
    fn charge(&mut self, account: &mut Account, request: Request, cpu: Duration) -> Outcome {
        if account.generation != self.generation {
            (account.generation, account.grown_bytes) = (self.generation, 0);
        }
        let before = self.sandbox.last_cost().bytes;
        let reply = self.call(request, cpu)?;
        let Cost { cpu, bytes } = self.sandbox.last_cost();
        (account.last_cpu, account.grown_bytes) = (cpu, (account.grown_bytes + bytes).saturating_sub(before));
        Ok(reply)
    }

    fn call(&mut self, request: Request, cpu: Duration) -> Outcome {
        self.sandbox.call(request, Cost { cpu, bytes: self.empty_bytes.unwrap_or(0) + MOST_BYTES })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        lock(&lock(&self.seat).unused).push(self.id);
    }
}

fn unique_number() -> u64 {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    COUNT.fetch_add(1, Relaxed)
}
