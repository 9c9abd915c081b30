//! One node's figures, second by second. They are read from the same text that Prometheus scrapes,
//! so the console and a dashboard can't disagree, and no request pays for a second set of counters.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

pub const KEPT_SECONDS: u64 = 300;
/// Tenants' and functions' figures are averages over this many samples.
const ACTIVITY_SECONDS: usize = 5;
/// For how long a failure to read an object counts. A call may wait for half of it before it fails.
const UNREADABLE_SECONDS: usize = 20;

/// How many durations were at most each bound. Bounds are in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Histogram {
    fn combine(&mut self, other: &Self, operation: fn(u64, u64) -> u64) {
        for (bound, theirs) in &other.0 {
            let ours = self.0.entry(*bound).or_default();
            *ours = operation(*ours, *theirs);
        }
    }

    /// `None` if nothing was timed.
    fn percentiles(&self) -> Option<Percentiles> {
        Some(Percentiles { p50_ms: self.quantile_ms(0.5)?, p99_ms: self.quantile_ms(0.99)? })
    }

    /// Interpolated within a bucket, as Prometheus does.
    fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = quantile * *self.0.values().next_back().filter(|total| **total > 0)? as f64;
        let (mut floor, mut below) = (0.0, 0.0);
        for (&bound, &count) in self.0.iter().filter(|(bound, _)| **bound < u64::MAX) {
            let (bound, count) = (bound as f64 / 1000.0, count as f64);
            if count >= rank {
                return Some(floor + (bound - floor) * (rank - below) / (count - below));
            }
            (floor, below) = (bound, count);
        }
        Some(floor)
    }
}

/// What happened over some time: since the start, or in one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    requests: u64,
    errors: u64,
    shed: u64,
    writes: u64,
    unreadable: u64,
    request_time: Histogram,
    write_time: Histogram,
    save_time: Histogram,
    store_time: Histogram,
}

/// [`Counts`] a second, with their times as percentiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rates {
    pub requests: f64,
    pub errors: f64,
    pub shed: f64,
    /// Records that were put on a log, which are nearly all commits.
    pub writes: f64,
    pub request_time: Option<Percentiles>,
    /// What clients waited for requests that change something, which may take several puts.
    pub write_time: Option<Percentiles>,
    /// From sending a log segment until it is saved.
    pub save_time: Option<Percentiles>,
    pub store_time: Option<Percentiles>,
}

impl Counts {
    pub fn add(&mut self, other: &Self) {
        self.combine(other, u64::saturating_add);
    }

    fn combine(&mut self, other: &Self, operation: fn(u64, u64) -> u64) {
        self.requests = operation(self.requests, other.requests);
        self.errors = operation(self.errors, other.errors);
        self.shed = operation(self.shed, other.shed);
        self.writes = operation(self.writes, other.writes);
        self.unreadable = operation(self.unreadable, other.unreadable);
        self.request_time.combine(&other.request_time, operation);
        self.write_time.combine(&other.write_time, operation);
        self.save_time.combine(&other.save_time, operation);
        self.store_time.combine(&other.store_time, operation);
    }

    pub fn rates(&self, seconds: usize) -> Rates {
        let rate = |count: u64| count as f64 / seconds.max(1) as f64;
        Rates {
            requests: rate(self.requests),
            errors: rate(self.errors),
            shed: rate(self.shed),
            writes: rate(self.writes),
            request_time: self.request_time.percentiles(),
            write_time: self.write_time.percentiles(),
            save_time: self.save_time.percentiles(),
            store_time: self.store_time.percentiles(),
        }
    }
}

/// What a node holds at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Levels {
    pub objects: u64,
    pub processes: u64,
    pub memory_bytes: u64,
    /// For how long its log has been unable to save.
    pub unsaved_seconds: u64,
    /// For how long no leader has renewed its lease.
    pub unrenewed_seconds: u64,
    /// What work waits for cores and processes.
    pub delay_micros: u64,
    /// The shards that a recorded loss bars.
    pub barred_shards: u64,
    /// How often it has lately failed to read an object's stored state.
    pub unreadable: u64,
}

/// Who is behind the figures: since the start, or a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Activity {
    /// By tenant name.
    pub requests: BTreeMap<String, f64>,
    /// By `tenant/function`. The function is empty for a request that reached none.
    pub failures: BTreeMap<String, f64>,
    /// Likewise.
    pub cpu_seconds: BTreeMap<String, f64>,
    /// Likewise. They are the only sign of an alarm, a consumer or a cron run that fails.
    pub exceptions: BTreeMap<String, f64>,
}

impl Activity {
    /// Adds a multiple of `other`, and drops what has come to nothing.
    pub fn add(&mut self, other: &Self, factor: f64) {
        let ours = [&mut self.requests, &mut self.failures, &mut self.cpu_seconds, &mut self.exceptions];
        let theirs = [&other.requests, &other.failures, &other.cpu_seconds, &other.exceptions];
        for (ours, theirs) in ours.into_iter().zip(theirs) {
            for (name, figure) in theirs {
                let sum = ours.get(name).unwrap_or(&0.0) + factor * figure;
                if sum > 0.0 {
                    ours.insert(name.clone(), sum)
                } else {
                    ours.remove(name)
                };
            }
        }
    }
}

#[derive(Default)]
struct Reading {
    counts: Counts,
    levels: Levels,
    activity: Activity,
}

impl Reading {
    fn parse(text: &str) -> Self {
        let mut reading = Self::default();
        for (series, value) in
            text.lines().filter_map(|line| line.strip_prefix("leasehold_")?.rsplit_once(' '))
        {
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            let scale = if name == "delay_seconds" { 1e6 } else { 1.0 };
            reading.take(name, labels, (scale * value.parse::<f64>().unwrap_or_default()) as u64);
        }
        reading
    }

    /// No label that is read here has a comma or a quote in its value.
    fn take(&mut self, name: &str, labels: &str, value: u64) {
        let label = |wanted: &str| {
            let value = labels.split(',').find_map(|pair| pair.strip_prefix(wanted)?.strip_prefix("=\""));
            value.unwrap_or_default().trim_end_matches(['"', '}'])
        };
        let bucket = |histogram: &mut Histogram| {
            let seconds = label("le").parse().unwrap_or(f64::INFINITY);
            *histogram.0.entry((seconds * 1e6).round() as u64).or_default() += value;
        };
        let function = || format!("{}/{}", label("tenant"), label("function"));
        let (counts, activity) = (&mut self.counts, &mut self.activity);
        match name {
            "requests_total" => {
                counts.requests += value;
                counts.errors += if label("outcome") == "error" { value } else { 0 };
                counts.shed += if label("outcome") == "shed" { value } else { 0 };
                *activity.requests.entry(label("tenant").to_owned()).or_default() += value as f64;
            }
            "function_failures_total" => *activity.failures.entry(function()).or_default() += value as f64,
            "runtime_exceptions_total" => *activity.exceptions.entry(function()).or_default() += value as f64,
            "function_cpu_microseconds_total" => {
                *activity.cpu_seconds.entry(function()).or_default() += value as f64 / 1e6;
            }
            "write_request_seconds_bucket" => bucket(&mut counts.write_time),
            "log_failing_seconds" => self.levels.unsaved_seconds = value,
            "lease_unrenewed_seconds" => self.levels.unrenewed_seconds = value,
            "delay_seconds" => self.levels.delay_micros = value,
            "barred_shards" => self.levels.barred_shards = value,
            "object_unreadable_total" => counts.unreadable += value,
            "storage_records_total" => counts.writes += value,
            "request_seconds_bucket" => bucket(&mut counts.request_time),
            "storage_segment_seconds_bucket" => bucket(&mut counts.save_time),
            "store_request_seconds_bucket" => bucket(&mut counts.store_time),
            "objects_granted" | "native_objects_open" => self.levels.objects += value,
            "runtime_processes" => self.levels.processes = value,
            "runtime_memory_bytes" => self.levels.memory_bytes = value,
            _ => {}
        }
    }
}

#[derive(Default)]
pub struct Recent {
    last: Reading,
    /// Oldest first, by the second since 1970 at which each ended.
    seconds: VecDeque<(u64, Counts)>,
    /// The calls of the last few seconds, newest first.
    activity: VecDeque<Activity>,
}

impl Recent {
    pub fn record(&mut self, second: u64, metrics: &str) {
        let reading = Reading::parse(metrics);
        let mut counts = reading.counts.clone();
        counts.combine(&self.last.counts, u64::saturating_sub);
        let mut activity = reading.activity.clone();
        activity.add(&self.last.activity, -1.0);
        self.activity.push_front(activity);
        self.activity.truncate(ACTIVITY_SECONDS);
        self.last = reading;
        // The wall clock may have been set back.
        self.seconds.retain(|(kept, _)| *kept < second && *kept + KEPT_SECONDS > second);
        self.seconds.push_back((second, counts));
    }

    pub fn since(&self, second: u64) -> Vec<(u64, Counts)> {
        self.seconds.iter().filter(|(kept, _)| *kept > second).cloned().collect()
    }

    pub fn activity(&self) -> Activity {
        let mut average = Activity::default();
        self.activity.iter().for_each(|second| average.add(second, 1.0 / self.activity.len() as f64));
        average
    }

    pub fn levels(&self) -> Levels {
        let lately = self.seconds.iter().rev().take(UNREADABLE_SECONDS);
        Levels { unreadable: lately.map(|(_, counts)| counts.unreadable).sum(), ..self.last.levels }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn metrics(ok: u64, failed: u64, fast: u64) -> String {
        format!(
            "# TYPE leasehold_requests_total counter\n\
             leasehold_requests_total{{tenant=\"acme\",outcome=\"ok\"}} {ok}\n\
             leasehold_requests_total{{tenant=\"\",outcome=\"error\"}} {failed}\n\
             leasehold_request_seconds_bucket{{le=\"0.01\"}} {fast}\n\
             leasehold_request_seconds_bucket{{le=\"0.11\"}} {all}\n\
             leasehold_request_seconds_bucket{{le=\"+Inf\"}} {all}\n\
             leasehold_function_failures_total{{tenant=\"acme\",function=\"shop\"}} {failed}\n\
             leasehold_function_cpu_microseconds_total{{tenant=\"acme\",function=\"shop\"}} 2000000\n\
             leasehold_runtime_processes 3\n",
            all = ok + failed
        )
    }

    #[test]
    fn a_second_is_the_difference_of_two_readings() {
        let mut recent = Recent::default();
        recent.record(10, &metrics(1000, 0, 1000));
        recent.record(11, &metrics(1090, 10, 1050));
        let [(11, counts)] = &recent.since(10)[..] else { panic!("one second follows the tenth") };
        let rates = counts.rates(1);
        assert_eq!((rates.requests, rates.errors, rates.save_time), (100.0, 10.0, None));
        assert_eq!(rates.request_time, Some(Percentiles { p50_ms: 10.0, p99_ms: 108.0 }));
        assert_eq!(recent.levels().processes, 3);
    }

    #[test]
    fn activity_is_that_of_the_last_few_seconds() {
        let mut recent = Recent::default();
        (0..20).for_each(|second| recent.record(second, &metrics(50 * second, 5 * second, 0)));
        let Activity { requests, failures, cpu_seconds, .. } = recent.activity();
        assert_eq!((requests["acme"], failures["acme/shop"]), (50.0, 5.0));
        assert!(cpu_seconds.is_empty());
    }

    #[test]
    fn only_a_few_minutes_are_kept() {
        let mut recent = Recent::default();
        (1..1000).chain([900]).for_each(|second| recent.record(second, ""));
        assert_eq!(
            Vec::from_iter(recent.since(0).iter().map(|(second, _)| *second)),
            Vec::from_iter(700..=900)
        );
    }
}
