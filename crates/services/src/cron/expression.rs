//! Cron expressions in Cloudflare's dialect: five fields in UTC, weekdays from 1 for Sunday, and
//! `L`, `W` and `#` in the two day fields. If both of those are restricted, either one may match.

use jiff::{
    Timestamp,
    civil::{Date, Weekday},
    tz::Offset,
};

const MINUTE_MS: u64 = 60_000;
/// The rarest dates, such as a fifth Monday in February, are at most this far apart.
const SEARCH_DAYS: usize = 41 * 366;

#[derive(Clone, Debug)]
pub(crate) struct Expression {
    minutes: Set,
    hours: Set,
    months: Set,
    /// Empty for every day.
    days: Vec<Day>,
}

#[derive(Clone, Copy, Debug)]
struct Set(u64);

impl Set {
    fn has(self, value: i8) -> bool {
        self.0 >> value & 1 == 1
    }
}

#[derive(Clone, Copy, Debug)]
enum Day {
    OfMonth(Set),
    OfWeek(Set),
    /// `day` counts from 1, or back from 0 for the month's last.
    Single {
        day: i8,
        nearest_weekday: bool,
    },
    /// `nth` is -1 for the last.
    Nth {
        weekday: i8,
        nth: i8,
    },
}

struct Field {
    name: &'static str,
    least: i8,
    most: i8,
    words: &'static [&'static str],
}

const MINUTE: Field = Field { name: "minute", least: 0, most: 59, words: &[] };
const HOUR: Field = Field { name: "hour", least: 0, most: 23, words: &[] };
const DAY: Field = Field { name: "day of month", least: 1, most: 31, words: &[] };
const OFFSET: Field = Field { name: "offset from the last day", least: 1, most: 30, words: &[] };
const NTH: Field = Field { name: "week of the month", least: 1, most: 5, words: &[] };
const WEEKDAY: Field = Field {
    name: "day of week",
    least: 1,
    most: 7,
    words: &["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"],
};
const MONTH: Field = Field {
    name: "month",
    least: 1,
    most: 12,
    words: &["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"],
};

impl Field {
    fn value(&self, text: &str) -> Result<i8, String> {
        let word = self.words.iter().position(|word| *word == text).map(|index| self.least + index as i8);
        let value = word.or(text.parse().ok()).filter(|value| (self.least..=self.most).contains(value));
        value.ok_or_else(|| {
            format!("the {} must be from {} to {}, not {text:?}", self.name, self.least, self.most)
        })
    }

    /// A list of values and ranges, each perhaps with a step. A descending range wraps round.
    fn set(&self, text: &str) -> Result<Set, String> {
        let mut set = 0;
        for item in text.split(',') {
            let (range, step) =
                item.split_once('/').map_or((item, None), |(range, step)| (range, Some(step)));
            let (first, last) = match range.split_once('-') {
                Some((first, last)) => (self.value(first)?, self.value(last)?),
                None if range == "*" => (self.least, self.most),
                None if step.is_some() => (self.value(range)?, self.most),
                None => (self.value(range)?, self.value(range)?),
            };
            let steps = Field { name: "step", least: 1, most: self.most - self.least, words: &[] };
            let step = step.map_or(Ok(1), |step| steps.value(step))?;
            let count = (last - first).rem_euclid(self.most - self.least + 1) as usize + 1;
            let values = (first..=self.most).chain(self.least..first).take(count).step_by(step as usize);
            set = values.fold(set, |set, value| set | 1 << value);
        }
        Ok(Set(set))
    }
}

impl Day {
    fn of_month(text: &str) -> Result<Self, String> {
        let single = text.strip_suffix('W');
        let day = match single.unwrap_or(text) {
            "L" => 0,
            rest if rest.starts_with("L-") => -OFFSET.value(&rest[2..])?,
            rest if single.is_some() => DAY.value(rest)?,
            _ => return DAY.set(text).map(Self::OfMonth),
        };
        Ok(Self::Single { day, nearest_weekday: single.is_some() })
    }

    fn of_week(text: &str) -> Result<Self, String> {
        match (text.strip_suffix('L'), text.split_once('#')) {
            (Some(""), _) => WEEKDAY.set("SAT").map(Self::OfWeek),
            (Some(weekday), _) => Ok(Self::Nth { weekday: WEEKDAY.value(weekday)?, nth: -1 }),
            (_, Some((weekday, nth))) => {
                Ok(Self::Nth { weekday: WEEKDAY.value(weekday)?, nth: NTH.value(nth)? })
            }
            _ => WEEKDAY.set(text).map(Self::OfWeek),
        }
    }

    fn has(self, date: Date) -> bool {
        match self {
            Self::OfMonth(days) => days.has(date.day()),
            Self::OfWeek(weekdays) => weekdays.has(date.weekday().to_sunday_one_offset()),
            Self::Nth { weekday, nth } => {
                weekday == date.weekday().to_sunday_one_offset()
                    && date.nth_weekday_of_month(nth, date.weekday()).is_ok_and(|nth| nth == date)
            }
            Self::Single { day, nearest_weekday } => {
                let last = date.days_in_month();
                let day = if day > 0 { day } else { last + day };
                let Ok(target) = Date::new(date.year(), date.month(), day) else { return false };
                // A weekend moves to the nearest weekday within the month.
                let shift = match target.weekday() {
                    Weekday::Saturday if nearest_weekday => {
                        if day == 1 {
                            2
                        } else {
                            -1
                        }
                    }
                    Weekday::Sunday if nearest_weekday => {
                        if day == last {
                            -2
                        } else {
                            1
                        }
                    }
                    _ => 0,
                };
                date.day() == day + shift
            }
        }
    }
}

impl Expression {
    pub fn parse(text: &str) -> Result<Self, String> {
        let text = text.to_ascii_uppercase();
        let [minute, hour, day, month, weekday] = text.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err("it must have five fields".to_owned());
        };
        let days =
            [(day != "*").then(|| Day::of_month(day)), (weekday != "*").then(|| Day::of_week(weekday))];
        let days = days.into_iter().flatten().collect::<Result<_, _>>()?;
        Ok(Self { minutes: MINUTE.set(minute)?, hours: HOUR.set(hour)?, months: MONTH.set(month)?, days })
    }

    /// The first occurrence later than a time, both in milliseconds since 1970.
    pub fn next_after(&self, time_ms: u64) -> Option<u64> {
        let start = Timestamp::from_millisecond(((time_ms / MINUTE_MS + 1) * MINUTE_MS) as i64).ok()?;
        let start = Offset::UTC.to_datetime(start);
        let found = std::iter::successors(Some(start.date()), |date| date.tomorrow().ok())
            .take(SEARCH_DAYS)
            .filter(|date| self.months.has(date.month()))
            .filter(|date| self.days.is_empty() || self.days.iter().any(|day| day.has(*date)))
            .flat_map(|date| (0..24).filter(|hour| self.hours.has(*hour)).map(move |hour| (date, hour)))
            .flat_map(|(date, hour)| {
                (0..60)
                    .filter(|minute| self.minutes.has(*minute))
                    .map(move |minute| date.at(hour, minute, 0, 0))
            })
            .find(|time| *time >= start)?;
        Some(Offset::UTC.to_timestamp(found).ok()?.as_millisecond() as u64)
    }
}
