//! What the commands that use the network run on.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::swarm::{keys, member_list};

/// A gateway's client is one task, so more threads than a few would only idle.
const GATEWAY_THREADS: usize = 4;

/// Whether the command [sees to it itself](until_shut_out).
static IS_WATCHING: AtomicBool = AtomicBool::new(false);

/// Runs `command` on this thread and all networking on one other, so that a full pipe on stdout never
/// makes a node miss its deadlines.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run(command, 1)
}

/// As [`block_on`], but with further threads, so that a gateway's callers do not hold up its node.
pub fn block_on_cores(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    run(command, GATEWAY_THREADS)
}

/// Ends once the process's key is replaced, or its member removed. A command is simply dropped then, unless it has called this.
pub fn until_shut_out() -> impl Future<Output = anyhow::Error> {
    IS_WATCHING.store(true, Relaxed);
    shut_out()
}

async fn shut_out() -> anyhow::Error {
    tokio::select! {
        refusal = keys::until_replaced() => refusal.into(),
        removed = member_list::until_removed() => removed.into(),
    }
}

fn run<T>(command: impl Future<Output = anyhow::Result<T>>, threads: usize) -> anyhow::Result<T> {
    // Each connection takes a file, and so does each caller of a gateway.
    crate::system::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(async {
        tokio::select! {
            result = command => result,
            Some(error) = async { Some(shut_out().await).filter(|_| !IS_WATCHING.load(Relaxed)) } => Err(error),
        }
    });
    // A read of stdin, or a long batch, must not hold up the exit.
    runtime.shutdown_background();
    result
}
