//! Keeps one machine's [`Record`]: its cores' time from the kernel, its node's traces, and the steps in its servers' logs.

use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result};
use leasehold_check::api_result;
use leasehold_check::fleet::{Machine, Plan, Record, Role, Second, Step};
use leasehold_timing::{Round, steps};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Deserialize;

use super::results::RECORD;
use super::{Site, sleep_until_unix};
use crate::files;

/// A node that is killed takes its last traces with it.
const FETCHING_EVERY_SECONDS: usize = 2;
const MOST_WARNINGS: usize = 40;

pub struct Recorder<'a> {
    site: &'a Site<'a>,
    /// Present once the start is known.
    record: Mutex<Option<Record>>,
}

#[derive(Deserialize)]
struct Line {
    timestamp: String,
    level: String,
    target: String,
    message: Option<String>,
    step: Option<String>,
    group: Option<u16>,
}

impl<'a> Recorder<'a> {
    pub fn new(site: &'a Site<'a>) -> Self {
        Self { site, record: Mutex::default() }
    }

    fn note(&self, change: impl FnOnce(&mut Record)) {
        self.record.lock().as_mut().map(change);
    }

    /// Until a Unix time.
    pub async fn follow(&self, plan: Plan, end: u64) -> Result<()> {
        let (host, start) = (self.site.run.host.clone(), plan.start_unix);
        let roles = self.site.machines.on(&host).map(|machine| machine.role).collect();
        let round_trip_ms = self.site.round_trip_ms().await;
        *self.record.lock() = Some(Record { host, roles, plan, round_trip_ms, ..Record::default() });
        let node = async {
            if let Some(node) = self.site.own(Role::Node).or(self.site.own(Role::Spare)) {
                self.follow_node(node, start, end).await;
            }
        };
        tokio::join!(self.follow_cores(start, end), node).0
    }

    async fn follow_cores(&self, start: u64, end: u64) -> Result<()> {
        let cores = sched_getaffinity(None)?;
        let read =
            || ticks(&std::fs::read_to_string("/proc/stat")?, &cores).context("cannot read /proc/stat");
        sleep_until_unix(start).await;
        let mut before = read()?;
        for second in start..end {
            sleep_until_unix(second + 1).await;
            let now = read()?;
            let spent: [u64; 8] = std::array::from_fn(|at| now[at].saturating_sub(before[at]));
            // A look that comes late covers more than its second, so only the proportions count.
            let (all, hundredths) = (spent.iter().sum::<u64>(), 100 * u64::from(cores.count()));
            let Some(all) = std::num::NonZero::new(all) else { continue };
            let [user, nice, system, idle, disk, hard, soft, stolen] =
                spent.map(|it| (it * hundredths / all) as u32);
            self.note(|record| {
                let noted = record.seconds.entry(second).or_default();
                *noted = Second {
                    computing: user + nice + system,
                    sending: hard + soft,
                    stolen,
                    disk,
                    idle,
                    ..*noted
                };
            });
            before = now;
        }
        Ok(())
    }

    /// A node that is down, or too old to have timers, gives nothing.
    async fn follow_node(&self, node: &Machine, start: u64, end: u64) {
        let get = |path: &str| {
            self.site.http.get(node.admin_url() + path).bearer_auth(&self.site.operator.api_token)
        };
        let mut after_ms = start * 1000;
        for second in (start..=end).step_by(FETCHING_EVERY_SECONDS) {
            sleep_until_unix(second).await;
            let rounds = api_result(get(&format!("/client/v4/operator/traces?after_ms={after_ms}"))).await;
            for round in serde_json::from_value::<Vec<Round>>(rounds.unwrap_or_default()).unwrap_or_default()
            {
                after_ms = round.unix_ms;
                self.note(|record| {
                    record.seconds.entry(round.unix_ms / 1000).or_default().core_wait_micros =
                        Some(round.core_wait_micros);
                    record.traces.extend(round.traces);
                });
            }
        }
        let metrics = async { get("/metrics").send().await?.text().await }.await.unwrap_or_default();
        let is_kept = |line: &&str| {
            line.starts_with("leasehold_") && !line.contains("tenant=") && !line.contains("le=\"")
        };
        self.note(|record| record.metrics = Vec::from_iter(metrics.lines().filter(is_kept)).join("\n"));
    }

    pub fn save(&self, logs: impl Iterator<Item = File>) -> Result<()> {
        let Some(mut record) = self.record.lock().take() else { return Ok(()) };
        let lines = logs.flat_map(|log| BufReader::new(log).split(b'\n').map_while(Result::ok));
        lines
            .filter_map(|line| serde_json::from_slice(&line).ok())
            .for_each(|line| add_line(&mut record, line));
        let (path, most) =
            (self.site.run.out.join(format!("{}.{RECORD}", record.host)), self.site.run.record_kb * 1000);
        loop {
            files::save(&path, &record)?;
            let bytes = std::fs::metadata(&path)?.len() as usize;
            if bytes <= most || record.traces.is_empty() {
                return Ok(());
            }
            record.thin(0.9 * most as f64 / bytes as f64);
        }
    }
}

/// The first eight columns of the cores' lines, added up. On a machine that several share, each has its own cores.
fn ticks(stat: &str, cores: &CpuSet) -> Option<[u64; 8]> {
    let mut sums = [0; 8];
    for mut words in stat.lines().filter_map(|line| Some(line.strip_prefix("cpu")?.split(' '))) {
        if words.next()?.parse().is_ok_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core)) {
            for sum in &mut sums {
                *sum += words.next()?.parse::<u64>().ok()?;
            }
        }
    }
    Some(sums)
}

fn add_line(record: &mut Record, line: Line) {
    let unix_ms = line.timestamp.parse::<jiff::Timestamp>().map_or(0, |time| time.as_millisecond() as u64);
    let last_second = record.seconds.keys().next_back().copied().unwrap_or_default();
    // Before it the cluster is being set up, and after it taken down.
    if !(record.plan.start_unix..=last_second).contains(&(unix_ms / 1000)) {
        return;
    }
    match line {
        Line { step: Some(name), group: Some(group), target, .. } if target == steps::TARGET => {
            record.steps.push(Step { unix_ms, name, group });
        }
        Line { message: Some(message), level, .. } if ["WARN", "ERROR"].contains(&&*level) => {
            let has_room = record.warnings.len() < MOST_WARNINGS || record.warnings.contains_key(&message);
            *record.warnings.entry(if has_room { message } else { "others".into() }).or_default() += 1;
        }
        _ => {}
    }
}
