//! `--hours`: the times of day at which a peer serves.

use std::fmt;
use std::str::FromStr;
use std::sync::Once;

use jiff::Timestamp;
use jiff::civil::Time;
use jiff::tz::{Offset, TimeZone};

/// From one time until another, by this machine's clock and time zone. It may pass midnight.
#[derive(Clone, Copy)]
pub struct Hours {
    from: Time,
    until: Time,
}

impl Hours {
    pub fn are_now(self) -> bool {
        self.contain(local_time())
    }

    fn contain(self, time: Time) -> bool {
        let (has_begun, has_ended) = (self.from <= time, self.until <= time);
        if self.from < self.until { has_begun && !has_ended } else { has_begun || !has_ended }
    }
}

/// The time of day that this machine's other programs show.
fn local_time() -> Time {
    static WARNING: Once = Once::new();
    let now = Timestamp::try_from(relay_clock::date()).unwrap_or_default();
    let offset = TimeZone::try_system().map(|zone| zone.to_offset(now)).ok().or_else(|| c_offset(now));
    if offset.is_none() {
        WARNING.call_once(|| {
            tracing::warn!(
                "--hours goes by UTC, since no time zone can be read; name one in TZ, such as Asia/Tokyo"
            );
        });
    }
    offset.unwrap_or(Offset::UTC).to_datetime(now).time()
}

/// The C library reads more ways of naming a zone, such as `posix/Asia/Tokyo` and `CET-1CEST`. Like jiff it takes one that it cannot
/// read for UTC, so that answer says nothing.
#[cfg(unix)]
#[allow(unsafe_code, reason = "no safe crate asks the C library")]
fn c_offset(now: Timestamp) -> Option<Offset> {
    // SAFETY: zeros are a valid `tm`, both pointers outlive the call, and this program never changes its environment.
    let seconds = unsafe {
        let mut local: libc::tm = std::mem::zeroed();
        libc::localtime_r(&(now.as_second() as _), &mut local).as_ref()?.tm_gmtoff
    };
    Offset::from_seconds(i32::try_from(seconds).ok().filter(|&seconds| seconds != 0)?).ok()
}

#[cfg(not(unix))]
fn c_offset(_: Timestamp) -> Option<Offset> {
    None
}

impl FromStr for Hours {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Hours, Self::Err> {
        let time = |text: &str| match text.trim() {
            "24" | "24:00" => Some(Time::midnight()),
            text => ["%H", "%H:%M", "%H:%M:%S"].into_iter().find_map(|form| Time::strptime(form, text).ok()),
        };
        let times = text.split_once('-').and_then(|(from, until)| time(from).zip(time(until)));
        match times.ok_or("give two times of day, such as 22-7 or 18:30-23:00")? {
            (from, until) if from == until => {
                Err("give two different times, or leave it out to serve all day")
            }
            (from, until) => Ok(Hours { from, until }),
        }
    }
}

impl fmt::Display for Hours {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "from {} to {}", self.from.strftime("%H:%M"), self.until.strftime("%H:%M"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_begin_at_the_first_time_and_end_at_the_second_even_past_midnight() {
        let served = |text: &str| {
            let hours: Hours = text.parse().unwrap();
            Vec::from_iter((0..24).filter(|&hour| hours.contain(jiff::civil::time(hour, 0, 0, 0))))
        };
        assert_eq!(served("22-2"), [0, 1, 22, 23]);
        assert_eq!(served("8:30-11:00"), [9, 10]);
        assert_eq!(served("21-24"), [21, 22, 23]);
        for bad in ["", "22", "7-7", "0-24", "22-25", "9pm-7am", "1:60-3", "1-2-3"] {
            assert!(bad.parse::<Hours>().is_err(), "{bad}");
        }
    }
}
