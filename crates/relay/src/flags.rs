//! Flags that several commands share, and parsers for their values.

use std::env;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use relay_model::Sampling;
use relay_net::{About, SwarmKey};
use relay_protocol::Request;

use crate::comeback::comeback;
use crate::draft_flag::DraftFlag;
use crate::swarm::keys::{self, Source};
use crate::verify_flags::VerifyFlags;

pub const DEFAULT_MODEL: &str = "seeded:96";

/// What keeps strangers out.
#[derive(clap::Args)]
pub struct Private {
    /// The key of a private swarm, from `relay key`; only nodes that have it can connect
    #[arg(long, env = "RELAY_SWARM_KEY", value_name = "FILE")]
    pub swarm_key: Option<PathBuf>,
}

impl Private {
    /// `data` is the command's `--data`.
    pub fn key(&self, data: Option<&Path>) -> anyhow::Result<Option<SwarmKey>> {
        let Some(file) = &self.swarm_key else { return Ok(None) };
        // A pipe is read once. A file that is there is read again, since its key may have been replaced.
        let earlier = comeback().key.as_deref().filter(|_| !file.is_file()).and_then(SwarmKey::parse);
        let key = earlier.map_or_else(|| SwarmKey::load(file), Ok)?;
        comeback().key = Some(key.to_file());
        keys::admit(key, Source::File(file), data)?;
        Ok(Some(key))
    }
}

/// Where things are kept that can be had again, unless the user names a place.
pub fn cache_dir() -> PathBuf {
    let home = || env::home_dir().map_or_else(env::temp_dir, |home| home.join(".cache"));
    env::var_os("XDG_CACHE_HOME").filter(|dir| !dir.is_empty()).map_or_else(home, PathBuf::from).join("relay")
}

/// What a peer offers beside its blocks.
#[derive(Clone, Copy, clap::Args)]
pub struct Capacity {
    /// Positions of KV cache to offer, in each block [default: what memory allows, up to 65536 or the model's context]
    #[arg(long, env = "RELAY_CACHE_POSITIONS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub cache_positions: Option<u32>,
    /// Emulated delay for a batch to pass one block
    #[arg(long, env = "RELAY_STEP_MS", value_name = "MS", default_value_t = 0.0, value_parser = delay_ms)]
    pub step_ms: f32,
    /// Emulated delay for each position of that batch
    #[arg(long, env = "RELAY_POSITION_MS", value_name = "MS", default_value_t = 0.0, value_parser = delay_ms)]
    pub position_ms: f32,
}

/// How a session generates.
#[derive(clap::Args)]
pub struct Generation {
    /// The most tokens that an answer may have
    #[arg(long, env = "RELAY_MAX_TOKENS", value_name = "N", default_value = "128")]
    pub max_tokens: u32,
    /// The same seed gives the same tokens [default: 0; in `relay chat`, a new one for each answer]
    #[arg(long, env = "RELAY_SEED", value_name = "N")]
    seed: Option<u64>,
    /// 0 always picks the likeliest token [default: 0; in `relay chat`, the model's own settings]
    #[arg(long, env = "RELAY_TEMPERATURE", value_name = "X", value_parser = temperature)]
    temperature: Option<f32>,
    /// Sample from only this many of the likeliest tokens; 0 keeps all
    #[arg(long, env = "RELAY_TOP_K", value_name = "N")]
    top_k: Option<u32>,
    /// Sample from only the likeliest tokens that hold this share of the probability
    #[arg(long, env = "RELAY_TOP_P", value_name = "X", value_parser = share)]
    top_p: Option<f32>,
    #[command(flatten)]
    pub verify: VerifyFlags,
    #[command(flatten)]
    pub draft: DraftFlag,
    /// Give up after waiting this long with no progress, for a holder, for room or in a queue
    #[arg(long, env = "RELAY_STALL_TIMEOUT", value_name = "TIME", default_value = "10m", value_parser = duration)]
    stall_timeout: Duration,
}

impl Generation {
    /// `usual` gives what the user has not. One who names a temperature gets only its seed.
    pub fn request(&self, prompt: Vec<u32>, usual: Sampling) -> Request {
        let Generation { max_tokens, seed, temperature, top_k, top_p, stall_timeout, .. } = *self;
        let seed = seed.unwrap_or(usual.seed);
        let usual = temperature.map_or(usual, |temperature| Sampling::new(seed, temperature));
        let sampling = Sampling {
            seed,
            top_k: top_k.unwrap_or(usual.top_k),
            top_p: top_p.unwrap_or(usual.top_p),
            ..usual
        };
        Request::new(prompt, max_tokens, sampling).waiting_up_to(stall_timeout)
    }
}

fn delay_ms(text: &str) -> Result<f32, &'static str> {
    let valid = |ms: &f32| (0.0..=60_000.0).contains(ms);
    text.parse().ok().filter(valid).ok_or("give milliseconds, 0 or more and at most 60000")
}

pub fn name(text: &str) -> Result<String, String> {
    let fits =
        (1..=About::MOST_NAME_CHARS).contains(&text.chars().count()) && !text.contains(char::is_control);
    fits.then(|| text.into()).ok_or(format!("give 1 to {} printable characters", About::MOST_NAME_CHARS))
}

fn temperature(text: &str) -> Result<f32, &'static str> {
    text.parse().ok().filter(|value| (0.0..f32::INFINITY).contains(value)).ok_or("give a number, 0 or more")
}

fn share(text: &str) -> Result<f32, &'static str> {
    let valid = |&share: &f32| share > 0.0 && share <= 1.0;
    text.parse().ok().filter(valid).ok_or("give a number above 0 and at most 1")
}

pub fn mbit(text: &str) -> Result<f32, &'static str> {
    text.parse().ok().filter(|mbit| (0.1..=1e6).contains(mbit)).ok_or("give Mbit/s, at least 0.1")
}

pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = || Duration::try_from_secs_f64(text.parse().ok()?).ok();
    // Anything longer is as good as for ever, and would overflow a deadline.
    let longest = Duration::from_secs(u32::MAX.into());
    let duration = seconds().or_else(|| humantime::parse_duration(text).ok());
    duration.map(|duration| duration.min(longest)).ok_or("give seconds, or a time such as 90s or 10m")
}

pub fn socket(text: &str) -> Result<SocketAddr, &'static str> {
    Ok(sockets(text)?.all[0])
}

pub fn sockets(text: &str) -> Result<Sockets, &'static str> {
    let sockets = text.to_socket_addrs().ok().map(Vec::from_iter).filter(|sockets| !sockets.is_empty());
    sockets
        .map(|all| Sockets { text: text.into(), all })
        .ok_or("write HOST:PORT, as in 0.0.0.0:4001; port 0 picks a free one")
}

/// All that a `HOST:PORT` stands for, which is at least one.
#[derive(Clone)]
pub struct Sockets {
    /// As the user wrote it.
    pub text: String,
    pub all: Vec<SocketAddr>,
}

impl Sockets {
    /// The first of that version of IP, or else the first.
    pub fn preferring(&self, ipv6: bool) -> SocketAddr {
        *self.all.iter().find(|socket| socket.is_ipv6() == ipv6).unwrap_or(&self.all[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_with_both_versions_of_ip_stands_for_the_one_that_is_listened_on() {
        let [v6, v4] = ["[2001:db8::1]:1", "198.51.100.1:1"].map(|at| at.parse().unwrap());
        let named = |all| Sockets { text: "ada.test:1".into(), all };
        assert_eq!([false, true].map(|ipv6| named(vec![v6, v4]).preferring(ipv6)), [v4, v6]);
        assert_eq!(named(vec![v6]).preferring(false), v6);
    }
}
