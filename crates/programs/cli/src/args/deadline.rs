//! The time at which a job is due. A deadline is only compared with the time left, and never stops a job.

use std::str::FromStr;
use std::time::SystemTime;

use chrono::{DateTime, Days, Local, NaiveTime, TimeDelta};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline(DateTime<Local>);

impl Deadline {
    /// The result is negative once the deadline has passed.
    pub fn seconds_left(self) -> f64 {
        (self.0 - Local::now()).as_seconds_f64()
    }

    fn parse(text: &str, now: DateTime<Local>) -> Option<Self> {
        let next_time_of_day = || {
            let time: NaiveTime = text.parse().ok()?;
            // A time of day that daylight saving skips is found on the following day.
            let on = |days| {
                (now.date_naive() + Days::new(days)).and_time(time).and_local_timezone(Local).earliest()
            };
            (0..3).filter_map(on).find(|due| *due > now)
        };
        let from_now =
            || now.checked_add_signed(TimeDelta::from_std(humantime::parse_duration(text).ok()?).ok()?);
        let local = || text.parse::<chrono::NaiveDateTime>().ok()?.and_local_timezone(Local).earliest();
        text.parse().ok().or_else(local).or_else(next_time_of_day).or_else(from_now).map(Self)
    }
}

impl From<Deadline> for SystemTime {
    fn from(deadline: Deadline) -> Self {
        deadline.0.into()
    }
}

impl FromStr for Deadline {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse(text, Local::now()).ok_or("give a time such as 06:00, 90m or 2027-01-02T06:00:00Z")
    }
}

#[cfg(test)]
mod tests {
    use chrono::TimeZone;

    use super::*;

    #[test]
    fn a_deadline_is_a_time_of_day_a_length_or_a_moment() {
        let at = |day, hour, minute| Local.with_ymd_and_hms(2027, 1, day, hour, minute, 0).unwrap();
        let parse = |text: &str| Deadline::parse(text, at(1, 22, 0)).map(|deadline| deadline.0);
        assert_eq!(parse("06:00"), Some(at(2, 6, 0)));
        assert_eq!(parse("23:15"), Some(at(1, 23, 15)));
        assert_eq!(parse("90m"), Some(at(1, 23, 30)));
        assert_eq!(parse("2027-01-03T06:00:00"), Some(at(3, 6, 0)));
        assert_eq!(parse(&at(5, 6, 0).to_rfc3339()), Some(at(5, 6, 0)));
        assert_eq!(parse("dawn"), None);
    }
}
