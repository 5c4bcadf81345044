//! For diagnosis only: what this thread's nodes have done since it was last asked.
#![allow(missing_docs)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use relay_protocol::{Message, Role};

pub static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("X_CENSUS").is_some());

thread_local! {
    static COUNTS: RefCell<BTreeMap<(&'static str, &'static str), u64>> = RefCell::default();
}

pub fn add(what: &'static str, which: &'static str, count: u64) {
    if *IS_ON {
        COUNTS.with_borrow_mut(|counts| *counts.entry((what, which)).or_default() += count);
    }
}

pub fn take() -> String {
    COUNTS.take().iter().map(|((what, which), count)| format!("{what}.{which}={count} ")).chain(relay_protocol::ASKS.take().iter().map(|((k, f, l), n)| format!("ask.{k}.{}:{l}={n} ", &f.rsplit('/').next().unwrap()[..5]))).collect()
}

pub fn name(message: &Message) -> &'static str {
    use relay_protocol::{Kind, Refusal};
    match message {
        Message::Ping { .. } => "ping",
        Message::Pong { .. } => "pong",
        Message::Sync { .. } => "sync",
        Message::SyncReply { .. } | Message::Redirect { .. } => "sync_reply",
        Message::Gossip(_) => "gossip",
        Message::Spec(spec) if spec.open.is_some() && spec.role == Role::Standby => "open_standby",
        Message::Spec(spec) if spec.open.is_some() => "open",
        Message::Spec(_) => "spec",
        Message::Status(_) => "status",
        Message::Refused { reason: Refusal::Backlogged, .. } => "backlogged",
        Message::Refused { reason: Refusal::NotHeld, .. } => "not_held",
        Message::Refused { .. } => "refused",
        Message::Close { .. } => "close",
        Message::Subscribe(_) => "subscribe",
        Message::Unsubscribe { .. } => "unsubscribe",
        Message::Starving(_) => "starving",
        Message::Load(_) => "load",
        Message::Alarm { .. } => "alarm",
        Message::Inputs { .. } | Message::Outputs { .. } => match message.kind() {
            Kind::Step => "step",
            Kind::Control => "marker",
            _ => "bulk",
        },
        _ => "other",
    }
}
