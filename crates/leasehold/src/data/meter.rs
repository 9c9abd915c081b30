//! Progress on standard error: one line kept up to date on a terminal, and else a line now and then.

use std::{
    io::{IsTerminal, stderr},
    time::{Duration, Instant},
};

use leasehold_backup::Tally;

pub struct Meter {
    shown: Instant,
    on_terminal: bool,
}

impl Meter {
    pub fn new() -> Self {
        Self { shown: Instant::now(), on_terminal: stderr().is_terminal() }
    }

    pub fn show(&mut self, line: impl FnOnce() -> String) {
        if self.shown.elapsed() < Duration::from_millis(if self.on_terminal { 100 } else { 2000 }) {
            return;
        }
        self.shown = Instant::now();
        if self.on_terminal { eprint!("\x1b[K{}\r", line()) } else { eprintln!("{}", line()) }
    }

    /// Makes way for other output.
    pub fn clear(&self) {
        if self.on_terminal {
            eprint!("\x1b[K");
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.clear();
    }
}

/// Such as "3 objects, 1.2 MB".
pub fn amount(objects: u64, bytes: u64) -> String {
    format!("{objects} object{}, {}", if objects == 1 { "" } else { "s" }, megabytes(bytes))
}

pub fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

pub fn checked(Tally { objects, object_bytes, files, .. }: Tally) -> String {
    format!("{}, and {files} files of code, assets and bodies", amount(objects, object_bytes))
}

pub fn walked(tally: Tally) -> String {
    format!("{}; {} of {} shards done", checked(tally), tally.shards, tally.total_shards)
}

/// Shows a line while the work goes on.
pub async fn shown<T>(work: impl Future<Output = T>, line: impl Fn() -> String) -> T {
    let (mut work, mut meter) = (std::pin::pin!(work), Meter::new());
    loop {
        match tokio::time::timeout(Duration::from_millis(100), &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => meter.show(&line),
        }
    }
}
