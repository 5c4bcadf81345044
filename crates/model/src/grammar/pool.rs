//! A few sandboxes of [`Matchers`], which all requests share.
//!
//! What a sandbox holds is only a cache. When one ends, because one request took too much or all together did, each
//! answer's matcher is built again from its grammar and its tokens. Only a request that keeps ending it fails.

use super::matchers::{Matchers, Reply, Request};
use crate::Model;
use crate::sandbox::{Cost, Failure, Sandbox, lock};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Each has its own index of the vocabulary, which takes some tens of megabytes.
const SANDBOXES: usize = 4;
/// The largest real vocabularies take about a second.
const MOST_TO_INDEX: Cost = Cost { cpu: Duration::from_secs(30), bytes: 1_000_000_000 };
/// For all matchers of a sandbox. An agent's tools take a few megabytes.
const MOST_BYTES: usize = 300_000_000;
/// For a compilation, or a piece of a replay.
const MOST_CPU_TO_BUILD: Duration = Duration::from_secs(5);
const TOKENS_PER_PIECE: usize = 256;
/// A step takes about a millisecond. Others wait meanwhile, so a request has a store of CPU time for its steps, to
/// which each step adds a little.
const MOST_CPU_STORED: Duration = Duration::from_secs(2);
const CPU_PER_STEP: Duration = Duration::from_millis(50);
/// How often a sandbox may end during one request's calls. Once proves nothing, since others may have filled it.
const MOST_ENDINGS: u32 = 3;
/// An ending is not counted if the request had added no more than this to the process, and then goes on in the next.
const MODEST_BYTES: usize = MOST_BYTES / 4;

pub struct Pool([Arc<Member>; SANDBOXES]);

struct Member {
    model: Arc<Model>,
    process: Mutex<Process>,
    /// Matchers that are needed no more. Dropping one must not wait for the process.
    unused: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Process {
    sandbox: Sandbox<Matchers>,
    /// Its size with no matchers. `None` until it has the vocabulary.
    empty_bytes: Option<usize>,
    /// How many have been started.
    generation: u64,
}

/// One request's use of a sandbox.
pub struct Tenant {
    member: Arc<Member>,
    /// An error is final. It is locked during a call, so a request waits in line only once, whatever its `n`.
    account: Mutex<Result<Account, String>>,
}

#[derive(Default)]
struct Account {
    cpu_stored: Duration,
    endings: u32,
    /// By how much its calls have made the process of this `generation` grow.
    grown_bytes: usize,
    generation: u64,
}

/// The name of a matcher in a sandbox. Dropping it frees the matcher.
pub struct Handle {
    id: u64,
    member: Arc<Member>,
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
        let member = || Member { model: model.clone(), process: Mutex::default(), unused: Mutex::default() };
        Pool(std::array::from_fn(|_| Arc::new(member())))
    }

    /// In the sandbox that is least used.
    pub fn admit(&self) -> Tenant {
        let member = self.0.iter().min_by_key(|member| Arc::strong_count(member)).expect("there are some");
        let account = Account { cpu_stored: MOST_CPU_STORED, ..Account::default() };
        Tenant { member: member.clone(), account: Mutex::new(Ok(account)) }
    }
}

impl Tenant {
    pub fn new_handle(&self) -> Handle {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        Handle { id: COUNT.fetch_add(1, Relaxed), member: self.member.clone() }
    }

    /// With no `handle`, it only says whether `lark` compiles.
    pub fn compile(&self, handle: Option<&Handle>, lark: &str) -> Result<(), String> {
        let request = || Request::Compile(handle.map(|it| it.id), lark.into());
        self.run(|process, _| process.call(request(), MOST_CPU_TO_BUILD)).map(drop)
    }

    /// Sends the `request` for the id of an answer's matcher.
    pub fn step(&self, recipe: &Recipe<'_>, request: impl Fn(u64) -> Request) -> Result<Reply, String> {
        self.run(|process, account| {
            let cpu = (account.cpu_stored + CPU_PER_STEP).min(MOST_CPU_STORED);
            let mut reply = process.call(request(recipe.answer.id), cpu)?;
            if let Ok(Reply::Unknown) = reply {
                reply = match process.build(recipe)? {
                    Ok(_) => process.call(request(recipe.answer.id), cpu)?,
                    refusal => refusal,
                };
            }
            account.cpu_stored = cpu.saturating_sub(process.sandbox.last_cost().cpu);
            Ok(reply)
        })
    }

    /// Tries `work` again in a new process if the old one ends during it.
    fn run(&self, work: impl Fn(&mut Process, &mut Account) -> Outcome) -> Result<Reply, String> {
        let mut standing = lock(&self.account);
        let mut excusable = 0;
        loop {
            let account = standing.as_mut().map_err(|problem| problem.clone())?;
            let mut process = lock(&self.member.process);
            let failure = match process.prepare(&self.member).and_then(|()| process.charge(account, &work)) {
                Ok(reply) => {
                    account.endings -= excusable;
                    return reply;
                }
                Err(failure) => failure,
            };
            process.empty_bytes = None;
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
}

impl Process {
    fn prepare(&mut self, Member { model, unused, .. }: &Member) -> Result<(), Failure> {
        if self.sandbox.has_ended() || self.empty_bytes.is_none() {
            let ends = BTreeSet::from_iter(&model.info().end_tokens);
            let word = |token| if ends.contains(&token) { Vec::new() } else { model.token_spelling(token) };
            let words = (0..model.info().vocabulary).map(word).collect();
            let _ = self.sandbox.call(Request::Vocabulary(words), MOST_TO_INDEX)?;
            self.empty_bytes = Some(self.sandbox.last_cost().bytes);
            self.generation += 1;
        }
        let unused = std::mem::take(&mut *lock(unused));
        if unused.is_empty() {
            Ok(())
        } else {
            self.call(Request::Forget(unused), MOST_CPU_TO_BUILD).map(drop)
        }
    }

    /// Does `work`, and notes in `account` by how much that made the process grow.
    fn charge(
        &mut self,
        account: &mut Account,
        work: impl Fn(&mut Process, &mut Account) -> Outcome,
    ) -> Outcome {
        if account.generation != self.generation {
            (account.generation, account.grown_bytes) = (self.generation, 0);
        }
        let before = self.sandbox.last_cost().bytes;
        let reply = work(self, account)?;
        account.grown_bytes = (account.grown_bytes + self.sandbox.last_cost().bytes).saturating_sub(before);
        Ok(reply)
    }

    fn build(&mut self, &Recipe { lark, grammar, answer, tokens }: &Recipe<'_>) -> Outcome {
        let copy = Request::Copy { from: grammar.id, to: answer.id };
        let is_lost = matches!(self.call(copy.clone(), MOST_CPU_TO_BUILD)?, Ok(Reply::Unknown));
        let compilation = is_lost.then(|| [Request::Compile(Some(grammar.id), lark.into()), copy]);
        let replay = tokens.chunks(TOKENS_PER_PIECE).map(|piece| Request::Consume(answer.id, piece.into()));
        for request in compilation.into_iter().flatten().chain(replay) {
            if let refusal @ Err(_) = self.call(request, MOST_CPU_TO_BUILD)? {
                return Ok(refusal);
            }
        }
        Ok(Ok(Reply::Done))
    }

    fn call(&mut self, request: Request, cpu: Duration) -> Outcome {
        self.sandbox.call(request, Cost { cpu, bytes: self.empty_bytes.unwrap_or(0) + MOST_BYTES })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        lock(&self.member.unused).push(self.id);
    }
}
