//! How a process learns that it should end.

use futures::future::OptionFuture;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use tokio::signal::unix::{SignalKind, signal};

/// Resolves at the next SIGTERM, SIGINT or SIGHUP. It listens from the moment that it is called.
/// Under `nohup`, SIGHUP stays ignored.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = (!is_ignored(Signal::HUP)?).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            Some(_) = OptionFuture::from(hangup.as_mut().map(|it| it.recv())) => {}
        }
    })
}

fn is_ignored(signal: Signal) -> std::io::Result<bool> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    Ok(mask.is_some_and(|mask| mask >> (signal.as_raw() - 1) & 1 == 1))
}

/// Has the kernel kill this process when `parent` ends, even if that is by SIGKILL.
pub fn end_with_parent(parent: i32) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    anyhow::ensure!(getppid() == Pid::from_raw(parent), "the parent process has ended");
    Ok(())
}
