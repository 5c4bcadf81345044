#![allow(dead_code)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static ROWS: [AtomicU64; 36] = [const { AtomicU64::new(0) }; 36];
static CALLS: AtomicU64 = AtomicU64::new(0);
pub fn rows(kind: usize, tap: bool, fresh: u32, fill: u32, drafts: u32) {
    for (i, n) in [fresh, fill, drafts].into_iter().enumerate() { ROWS[kind * 6 + usize::from(tap) * 3 + i].fetch_add(n.into(), Relaxed); }
    if CALLS.fetch_add(1, Relaxed) % 5000 == 0 { tracing::debug!(target: "probe", "ROWS {:?}", ROWS); }
}
pub fn k(name: &str, default: f32) -> f32 {
    static ALL: std::sync::LazyLock<Vec<(String, f32)>> = std::sync::LazyLock::new(|| std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_string(), v.parse().ok()?))).collect());
    ALL.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
pub fn on(name: &str) -> bool { k(name, 0.0) > 0.0 }
