//! A time on the command line: given outright, or as a period from now.

use std::str::FromStr;

use anyhow::{Context, Result};
use jiff::{Span, Timestamp, civil::Date, tz::TimeZone};

#[derive(Clone)]
pub enum Moment {
    At(Timestamp),
    Period(Span),
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        // A date's parser would also take a time that lacks its zone, and drop it.
        let day = || {
            text.parse::<Date>()
                .ok()
                .filter(|day| day.to_string() == text)?
                .to_zoned_datetime(TimeZone::UTC)
                .ok()
        };
        let at = text.parse().ok().or_else(|| Some(day()?.timestamp())).map(Self::At);
        at.or_else(|| text.parse().ok().filter(|it: &Span| !it.is_negative()).map(Self::Period))
            .ok_or("give a period such as 30m, 12h or 90d, a day in UTC, or a time with its zone such as 2030-05-17T08:00Z")
    }
}

impl Moment {
    pub fn ahead(self) -> Result<Timestamp> {
        match self {
            Self::At(at) => Ok(at),
            Self::Period(period) => {
                let now = Timestamp::now().to_zoned_datetime(TimeZone::UTC);
                Ok(now.checked_add(period).ok().context("the period is too long")?.timestamp())
            }
        }
    }

    pub fn ago(self) -> Result<Timestamp> {
        match self {
            Self::Period(period) => Self::Period(period.negate()).ahead(),
            at => at.ahead(),
        }
    }

    /// Since 1970.
    pub fn ago_ms(self) -> Result<u64> {
        Ok(self.ago()?.as_millisecond().max(0).unsigned_abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_zone_and_a_period_may_be_in_days() {
        let read = |text: &str| text.parse::<Moment>().ok();
        assert_eq!(read("2030-05-17").unwrap().ago().unwrap().to_string(), "2030-05-17T00:00:00Z");
        assert_eq!(
            read("2030-05-17T10:00+02:00").unwrap().ahead().unwrap().to_string(),
            "2030-05-17T08:00:00Z"
        );
        assert_eq!(
            read("90d")
                .unwrap()
                .ahead()
                .unwrap()
                .duration_since(read("1h").unwrap().ago().unwrap())
                .as_hours()
                / 24,
            90
        );
        assert!(["2030-05-17T10:00", "90", "-1h", "soon", ""].into_iter().all(|text| read(text).is_none()));
    }
}
