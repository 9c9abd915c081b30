//! A child process, held by a pidfd, so that a signal never reaches a later owner of its pid.
#![allow(unsafe_code)]

use std::{
    fmt, fs, io,
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    time::Duration,
};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitIdStatus, getpriority_process, pidfd_send_signal,
    setpriority_process, waitid,
};
use tokio::io::{Interest, unix::AsyncFd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Code(i32),
    Signal(i32),
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Code(code) => write!(f, "exit code {code}"),
            Self::Signal(signal) => write!(f, "signal {signal}"),
        }
    }
}

/// A child that tokio doesn't know of yet. Dropping it kills and reaps the process.
pub(super) struct Unwatched {
    pid: Pid,
    handle: OwnedFd,
}

impl Unwatched {
    pub fn new(pid: Pid, handle: OwnedFd) -> Self {
        Self { pid, handle }
    }

    pub fn watch(self) -> io::Result<Child> {
        // If the machine runs out of memory, a function should go before its node. This is a wish.
        let _ = fs::write(format!("/proc/{}/oom_score_adj", self.pid.as_raw_pid()), "500");
        // Hundreds of busy processes must not keep the node from renewing its lease.
        self.yield_to_node(5);
        let mut clock = 0;
        // SAFETY: it writes only through the pointer that it is given.
        let has_clock = unsafe { libc::clock_getcpuclockid(self.pid.as_raw_pid(), &raw mut clock) } == 0;
        // SAFETY: `self` owns the descriptor, and never replaces it.
        let watched = unsafe { AsyncFd::register_with_interest(self, Interest::READABLE) }?;
        Ok(Child(watched, has_clock.then_some(clock)))
    }

    /// Makes the process so much nicer than the node.
    fn yield_to_node(&self, niceness: i32) {
        // It fails only if the process has gone, or is lower already.
        let _ = setpriority_process(Some(self.pid), getpriority_process(None).unwrap_or(0) + niceness);
    }

    fn kill(&self) {
        // It fails only if the process has already gone.
        let _ = pidfd_send_signal(&self.handle, Signal::KILL);
    }

    fn wait(&self, options: WaitIdOptions) -> Option<WaitIdStatus> {
        rustix::io::retry_on_intr(|| waitid(WaitId::PidFd(self.handle.as_fd()), options)).ok().flatten()
    }
}

impl AsRawFd for Unwatched {
    fn as_raw_fd(&self) -> RawFd {
        self.handle.as_raw_fd()
    }
}

impl Drop for Unwatched {
    fn drop(&mut self) {
        self.kill();
        self.wait(WaitIdOptions::EXITED);
    }
}

/// It is reaped only when dropped, so until then its pid names no other process.
pub struct Child(AsyncFd<Unwatched>, Option<libc::clockid_t>);

const IS_FROZEN: WaitIdOptions =
    WaitIdOptions::STOPPED.union(WaitIdOptions::NOHANG).union(WaitIdOptions::NOWAIT);

impl Child {
    pub fn pid(&self) -> u32 {
        self.0.get_ref().pid.as_raw_pid().unsigned_abs()
    }

    pub fn kill(&self) {
        self.0.get_ref().kill();
    }

    /// Waits until every thread of the process has ended.
    pub async fn wait(&self) -> Status {
        // An error means that tokio is shutting down.
        if self.0.readable().await.is_err() {
            self.kill();
        }
        let status = self.0.get_ref().wait(WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        match status.and_then(|status| status.exit_status()) {
            Some(code) => Status::Code(code),
            None => Status::Signal(status.and_then(|status| status.terminating_signal()).unwrap_or(0)),
        }
    }

    /// Whether a signal has stopped it.
    pub fn is_frozen(&self) -> bool {
        self.0.get_ref().wait(IS_FROZEN).is_some()
    }

    /// The same of all this program's children, in one system call.
    pub fn is_any_frozen() -> bool {
        waitid(WaitId::All, IS_FROZEN).is_ok_and(|status| status.is_some())
    }

    /// The CPU time of all its threads.
    pub fn cpu_time(&self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        if let Some(clock) = self.1 {
            // SAFETY: it writes only through the pointer that it is given.
            unsafe { libc::clock_gettime(clock, &raw mut time) };
        }
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// Its resident bytes, but for mapped files such as workerd itself, which all processes share.
    pub fn private_bytes(&self) -> u64 {
        let statm = fs::read_to_string(format!("/proc/{}/statm", self.pid())).unwrap_or_default();
        let mut pages = statm.split(' ').skip(1).map(|pages| pages.parse::<u64>().unwrap_or(0));
        let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
        resident.saturating_sub(shared) * rustix::param::page_size() as u64
    }

    /// Lets other processes go before the thread that runs JavaScript. It can't be undone.
    pub fn demote(&self) {
        self.0.get_ref().yield_to_node(15);
    }
}
