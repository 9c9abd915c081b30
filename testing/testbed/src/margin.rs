//! Limits in seconds. Each result that meets one is recorded, so that a run can show how close it came to failing.

use std::env;
use std::fs::File;
use std::io::Write;
use std::panic::Location;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::time::error::Elapsed;

/// The variable that names the record, which has a line of JSON for each [`Margin`].
pub const MARGINS_FILE: &str = "TESTBED_MARGINS";

#[derive(Serialize, Deserialize)]
pub struct Margin {
    pub test: String,
    pub place: String,
    pub took: Duration,
    pub limit: Duration,
}

impl Margin {
    pub fn share(&self) -> f64 {
        self.took.div_duration_f64(self.limit)
    }
}

/// Whether `took` is no longer than `limit`.
#[track_caller]
#[must_use]
pub fn is_within(took: Duration, limit: Duration) -> bool {
    if took <= limit {
        record(Location::caller(), took, limit);
    }
    took <= limit
}

/// Tokio's `timeout`, for a time that the product promises.
#[track_caller]
pub fn within<F: Future>(limit: Duration, work: F) -> impl Future<Output = Result<F::Output, Elapsed>> {
    let (place, began, work) = (Location::caller(), Instant::now(), tokio::time::timeout(limit, work));
    async move { work.await.inspect(|_| record(place, began.elapsed(), limit)) }
}

fn record(place: &Location, took: Duration, limit: Duration) {
    let Some(path) = env::var_os(MARGINS_FILE) else { return };
    let test = env::var("NEXTEST_TEST_NAME").unwrap_or_default();
    let place = format!("{}:{}", place.file().rsplit('/').next().unwrap_or_default(), place.line());
    // One write, since other tests append too.
    let line = serde_json::to_string(&Margin { test, place, took, limit }).expect("it is plain data") + "\n";
    let file = File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(line.as_bytes())).expect("recording a margin");
}
