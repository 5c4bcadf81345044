//! What each key has used.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// One user. It outlasts a change of its key.
#[derive(Default)]
pub struct Account {
    pub name: String,
    pub max_sessions: AtomicUsize,
    pub sessions: Counter,
    pub refusals: Counter,
    pub prompt_tokens: Counter,
    pub cached_tokens: Counter,
    pub tokens: Counter,
    pub open: Gauge,
    pub waiting: Gauge,
}

impl Account {
    pub fn new(name: &str) -> Arc<Account> {
        Arc::new(Account { name: name.into(), max_sessions: usize::MAX.into(), ..Account::default() })
    }
}

type ByKey<M> = Family<[(&'static str, String); 1], M>;

pub fn register(accounts: &[Arc<Account>], registry: &mut Registry) {
    let label = |account: &Account| [("key", account.name.clone())];
    let mut count = |name, help, of: fn(&Account) -> &Counter| {
        let family = ByKey::<Counter>::default();
        accounts.iter().for_each(|it| _ = family.get_or_create(&label(it)).inc_by(of(it).get()));
        registry.register(name, help, family);
    };
    count("sessions", "Sessions that have begun to answer", |it| &it.sessions);
    count("prompt_tokens", "Tokens of their prompts", |it| &it.prompt_tokens);
    count("cached_tokens", "Of those, the ones whose KV cache was reused", |it| &it.cached_tokens);
    count("tokens", "Tokens delivered", |it| &it.tokens);
    count("refusals", "Sessions refused as busy", |it| &it.refusals);
    let mut gauge = |name, help, of: fn(&Account) -> &Gauge| {
        let family = ByKey::<Gauge>::default();
        accounts.iter().for_each(|it| _ = family.get_or_create(&label(it)).set(of(it).get()));
        registry.register(name, help, family);
    };
    gauge("open_sessions", "Sessions that have had their turn", |it| &it.open);
    gauge("waiting_sessions", "Sessions that wait for it", |it| &it.waiting);
}
