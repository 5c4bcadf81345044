//! `--hours`: the times of day at which a peer serves.

use std::fmt;
use std::str::FromStr;

use jiff::ZonedDateTime;
use jiff::civil::Time;

/// From one time until another, by this machine's clock and time zone. It may pass midnight.
#[derive(Clone, Copy)]
pub struct Hours {
    from: Time,
    until: Time,
}

impl Hours {
    pub fn are_now(self) -> bool {
        self.contain(ZonedDateTime::now().time())
    }

    fn contain(self, time: Time) -> bool {
        let (has_begun, has_ended) = (self.from <= time, self.until <= time);
        if self.from < self.until { has_begun && !has_ended } else { has_begun || !has_ended }
    }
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
