//! Logs go to standard error, as text or as one JSON object a line.
//!
//! A thread of their own writes them, so a reader that stalls or goes, or a full disk, costs only lines.

use std::{fmt, io::IsTerminal};

use anyhow::Context;
use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    EnvFilter,
    fmt::{
        format::Writer,
        time::{FormatTime, SystemTime},
    },
};

/// Further lines are dropped.
const MOST_WAITING_LINES: usize = 16_384;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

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
    let (lines, writer) =
        NonBlockingBuilder::default().buffered_lines_limit(MOST_WAITING_LINES).finish(std::io::stderr());
    *WRITER.lock() = Some(writer);
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(lines);
    match format {
        LogFormat::Text => {
            logs.with_ansi(std::io::stderr().is_terminal()).with_timer(Named(name.into())).init()
        }
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Gives the lines that are waiting a moment to be written.
pub fn finish_logging() {
    WRITER.lock().take();
}
