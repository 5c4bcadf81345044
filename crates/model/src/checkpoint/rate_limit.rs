//! Waits for as long as a server that limits its callers' requests says.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};
use ureq::http::HeaderMap;

/// The Hub's windows last five minutes. A server that asks for much longer has refused.
pub const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// Headers count whole seconds, and round down.
const ROUNDING: Duration = Duration::from_secs(1);

/// Until when no request is to be made. Clones share it.
#[derive(Clone, Default)]
pub struct Pause(Arc<Mutex<Option<Instant>>>);

impl Pause {
    pub fn begin(&self, length: Duration) {
        let (now, mut until) = (Instant::now(), self.lock());
        if until.is_none_or(|until| until <= now) {
            tracing::warn!("the model's server limits requests, so this one waits {} s", length.as_secs());
        }
        *until = until.max(Some(now + length + ROUNDING));
    }

    pub fn wait(&self) {
        let until = *self.lock();
        thread::sleep(until.map_or(Duration::ZERO, |until| until.saturating_duration_since(Instant::now())));
    }

    fn lock(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// How long the `headers` of a refusal ask for.
pub fn wait_asked(headers: &HeaderMap) -> Option<Duration> {
    let values = |name| headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
    // Each policy is written as `"resolvers";r=0;t=123`, with the requests that remain and the seconds to its reset.
    let reset = |policy: &str| {
        let parameter =
            |name| policy.split(';').find_map(|it| it.trim().strip_prefix(name)?.parse::<u64>().ok());
        parameter("t=").filter(|_| parameter("r=").is_none_or(|remaining| remaining == 0))
    };
    let policies = values("ratelimit").flat_map(|list| list.split(',')).filter_map(reset);
    // This machine's clock may be wrong.
    let date = |text| httpdate::parse_http_date(text).ok();
    let now = values("date").find_map(date).unwrap_or_else(relay_clock::date);
    #[expect(clippy::disallowed_methods, reason = "both dates are the server's, if it gives its own")]
    let until = |text| Some(date(text)?.duration_since(now).unwrap_or_default().as_secs());
    let plain = values("retry-after").chain(values("ratelimit-reset"));
    let plain = plain.filter_map(|it| it.trim().parse().ok().or_else(|| until(it)));
    policies.chain(plain).max().map(Duration::from_secs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_is_that_of_the_limits_which_are_used_up() {
        let asked = |name: &'static str, value: &str| {
            let headers = HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())]);
            wait_asked(&headers).map(|wait| wait.as_secs())
        };
        assert_eq!(asked("ratelimit", r#""resolvers";r=0;t=123"#), Some(123));
        assert_eq!(asked("ratelimit", r#""day"; r=9; t=80000, "minute"; r=0; t=7"#), Some(7));
        assert_eq!([asked("retry-after", "20"), asked("retry-after", "soon")], [Some(20), None]);
        let dates =
            [("date", "Sun, 06 Nov 1994 08:49:37 GMT"), ("retry-after", "Sun, 06 Nov 1994 08:50:07 GMT")];
        let dates = dates.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        assert_eq!(wait_asked(&HeaderMap::from_iter(dates)), Some(Duration::from_secs(30)));
    }
}
