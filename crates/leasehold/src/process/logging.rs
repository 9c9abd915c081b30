//! Logs go to standard error, as text or as one JSON object a line.
//!
//! A thread of their own writes them, so a reader that stalls or goes, or a full disk, costs only lines.

use std::{
    collections::VecDeque,
    fmt,
    io::{self, IsTerminal, Write},
    time::Duration,
};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tracing_subscriber::{
    EnvFilter,
    fmt::{
        format::Writer,
        time::{FormatTime, SystemTime},
    },
};

/// Further lines are dropped. It counts bytes, since a function's line may have 256 KiB.
const MOST_WAITING_BYTES: usize = 8 << 20;
const LAST_LINES_PATIENCE: Duration = Duration::from_secs(1);

struct Waiting {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    bytes: usize,
}

static WAITING: Mutex<Waiting> = Mutex::new(Waiting { lines: VecDeque::new(), bytes: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue;

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut waiting = WAITING.lock();
        if waiting.bytes + line.len() <= MOST_WAITING_BYTES {
            waiting.bytes += line.len();
            waiting.lines.push_back(line.into());
            CHANGED.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        CHANGED.wait_while_for(&mut WAITING.lock(), |waiting| waiting.bytes > 0, LAST_LINES_PATIENCE);
        Ok(())
    }
}

fn write_lines() {
    let mut waiting = WAITING.lock();
    loop {
        while let Some(line) = waiting.lines.pop_front() {
            _ = parking_lot::MutexGuard::unlocked(&mut waiting, || io::stderr().write_all(&line));
            waiting.bytes -= line.len();
        }
        CHANGED.notify_all();
        CHANGED.wait(&mut waiting);
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Follows the time with the process's name, since several may share a terminal.
struct Named(String);

impl FormatTime for Named {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        SystemTime.format_time(line)?;
        write!(line, " {}", self.0)
    }
}

pub fn start_logging(name: &str, filter: &str, format: LogFormat) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(filter).with_context(|| format!("{filter:?} is not a log filter"))?;
    // It logs each request that it refuses as an error, and at lower levels their credentials.
    let filter = filter.add_directive("s3s=off".parse()?);
    std::thread::Builder::new().spawn(write_lines)?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Queue);
    match format {
        LogFormat::Text => {
            logs.with_ansi(std::io::stderr().is_terminal()).with_timer(Named(name.into())).init()
        }
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Says a process's last words after its log. A stalled reader doesn't keep it from ending.
pub fn finish_logging(last_words: &str) {
    if tracing::dispatcher::has_been_set() {
        _ = Queue.write_all(last_words.as_bytes()).and_then(|()| Queue.flush());
    } else {
        _ = io::stderr().write_all(last_words.as_bytes());
    }
}
