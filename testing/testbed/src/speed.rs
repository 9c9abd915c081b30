//! How fast some cores are from moment to moment. On a shared host that changes by a third and more, as
//! others fill their caches and their sibling threads. Nothing of the product's is in this measure.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

const PAUSE: Duration = Duration::from_millis(50);

/// Does a small fixed job on each core in turn, until it is dropped.
pub struct Speedometer(Arc<Mutex<Vec<Lap>>>);

struct Lap {
    at: Instant,
    /// Processor time, so the core's other work doesn't count.
    took: Duration,
    ticks: Ticks,
}

/// Of the cores, since the machine started.
#[derive(Default)]
struct Ticks {
    all: u64,
    /// Those that the host gave to another machine.
    stolen: u64,
}

impl Speedometer {
    pub fn on(cores: &[usize]) -> Self {
        let (laps, cores) = (Arc::<Mutex<Vec<Lap>>>::default(), cores.to_vec());
        let watched = Arc::downgrade(&laps);
        std::thread::spawn(move || {
            let text = Value::from_iter((0..200).map(|n| json!({ "seat": n, "held by": n.to_string() })));
            let text = text.to_string();
            for core in cores.iter().cycle() {
                let Some(laps) = watched.upgrade() else { return };
                let mut only = CpuSet::new();
                only.set(*core);
                sched_setaffinity(None, &only).expect("moving to a core");
                std::thread::sleep(PAUSE);
                let before = processor_time();
                black_box(serde_json::from_str::<Value>(&text).expect("it is JSON").to_string());
                let (took, ticks) = (processor_time() - before, Ticks::of(&cores));
                laps.lock().push(Lap { at: Instant::now(), took, ticks });
            }
        });
        Self(laps)
    }

    /// How many of those jobs a core could have done in a second, over the last `seconds`.
    pub fn lately(&self, seconds: u64) -> f64 {
        let laps = self.0.lock();
        let laps = &laps[laps.partition_point(|lap| lap.at.elapsed().as_secs() >= seconds)..];
        let [first, .., last] = laps else { panic!("the cores ran no job for {seconds} s") };
        let stolen =
            (last.ticks.stolen - first.ticks.stolen) as f64 / (last.ticks.all - first.ticks.all) as f64;
        (1.0 - stolen) * laps.iter().map(|lap| lap.took.as_secs_f64().recip()).sum::<f64>()
            / laps.len() as f64
    }
}

impl Ticks {
    fn of(cores: &[usize]) -> Self {
        let (stat, mut sum) = (std::fs::read_to_string("/proc/stat").expect("reading it"), Self::default());
        for core in cores {
            let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
            let ticks: Vec<u64> = line.expect("a core's line").split(' ').flat_map(str::parse).collect();
            sum.all += ticks[..8].iter().sum::<u64>();
            sum.stolen += ticks[7];
        }
        sum
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
