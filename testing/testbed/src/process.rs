//! Signals and measures a process together with its descendants.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use crate::eventually;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pub pid: u32,
    /// Tells this process from a later one with the same pid, which must never get our signals.
    started: Option<u64>,
}

struct Stat {
    name: String,
    zombie: bool,
    parent: u32,
    started: u64,
    own_ticks: u64,
    reaped_ticks: u64,
}

fn stat(pid: u32) -> Option<Stat> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
    let fields: Vec<_> = rest.split(' ').collect();
    let number = |index: usize| fields.get(index)?.parse::<u64>().ok();
    Some(Stat {
        name: name.into(),
        // The state is the first thread's. The others keep the process's ports and files until they too have ended.
        zombie: fields[0] == "Z" && number(17)? <= 1,
        parent: number(1)? as u32,
        started: number(19)?,
        own_ticks: number(11)? + number(12)?,
        reaped_ticks: number(13)? + number(14)?,
    })
}

impl Process {
    pub fn with_pid(pid: u32) -> Self {
        Self { pid, started: stat(pid).map(|stat| stat.started) }
    }

    fn stat(self) -> Option<Stat> {
        stat(self.pid).filter(|stat| Some(stat.started) == self.started)
    }

    pub fn is_running(self) -> bool {
        self.stat().is_some_and(|stat| !stat.zombie)
    }

    /// This process and then its descendants.
    pub fn family(self) -> Vec<Process> {
        if self.stat().is_none() {
            return Vec::new();
        }
        let entries = fs::read_dir("/proc").expect("reading /proc").flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let all: Vec<(u32, Stat)> = pids.filter_map(|pid| Some((pid, stat(pid)?))).collect();
        let mut family = vec![self];
        let mut next = 0;
        while let Some(&Process { pid: parent, .. }) = family.get(next) {
            let children = all.iter().filter(|(_, stat)| stat.parent == parent);
            family.extend(children.map(|(pid, stat)| Process { pid: *pid, started: Some(stat.started) }));
            next += 1;
        }
        family
    }

    /// The workerd processes among its descendants.
    pub fn runtimes(self) -> Vec<Process> {
        let is_workerd =
            |process: &Process| process.stat().is_some_and(|stat| stat.name.starts_with("workerd"));
        self.family().into_iter().filter(is_workerd).collect()
    }

    /// Signals this process alone.
    pub fn signal(self, signal: Signal) {
        if let Some(pid) = self.stat().and(Pid::from_raw(self.pid as i32)) {
            // It may have ended since we looked.
            let _ = kill_process(pid, signal);
        }
    }

    /// SIGKILL to the family. The parent is stopped first and killed last, so neither it nor a child sees the other die.
    pub fn kill(self) {
        self.signal(Signal::STOP);
        self.family().into_iter().rev().for_each(|process| process.signal(Signal::KILL));
    }

    /// SIGSTOP to the family. Sockets stay open.
    pub fn pause(self) {
        self.signal(Signal::STOP);
        self.family().into_iter().for_each(|process| process.signal(Signal::STOP));
    }

    pub fn resume(self) {
        self.family().into_iter().rev().for_each(|process| process.signal(Signal::CONT));
    }

    /// SIGTERM, and then waits for the process to end.
    pub async fn terminate(self) {
        self.signal(Signal::TERM);
        self.ended().await;
    }

    pub async fn ended(self) {
        eventually(&format!("process {} ends", self.pid), async || (!self.is_running()).then_some(())).await;
    }

    /// The family's proportional set size, which counts shared pages once.
    pub fn memory_bytes(self) -> u64 {
        let kilobytes = |process: Process| {
            let text = fs::read_to_string(format!("/proc/{}/smaps_rollup", process.pid)).ok()?;
            text.lines()
                .find_map(|line| line.strip_prefix("Pss:")?.split_whitespace().next()?.parse::<u64>().ok())
        };
        self.family().into_iter().filter_map(kilobytes).sum::<u64>() * 1024
    }

    /// The memory that this process alone holds, apart from files.
    pub fn anonymous_bytes(self) -> u64 {
        self.status_number("RssAnon:") << 10
    }

    /// A decimal field of this process's `/proc/PID/status`, such as `VmHWM:`.
    pub fn status_number(self, name: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).expect("the process runs");
        let field = status.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next());
        field.and_then(|number| number.parse().ok()).expect("the process runs")
    }

    /// What this process alone has open.
    pub fn open_files(self) -> Vec<PathBuf> {
        let entries = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten().flatten();
        entries.filter_map(|entry| fs::read_link(entry.path()).ok()).collect()
    }

    /// The family's open descriptors.
    pub fn descriptors(self) -> usize {
        let open =
            |process: Process| fs::read_dir(format!("/proc/{}/fd", process.pid)).map_or(0, Iterator::count);
        self.family().into_iter().map(open).sum()
    }

    /// The CPU time that the family has used, with the children that it has reaped.
    pub fn cpu_seconds(self) -> f64 {
        seconds(
            self.family()
                .into_iter()
                .filter_map(Process::stat)
                .map(|stat| stat.own_ticks + stat.reaped_ticks),
        )
    }

    /// The part of that which this process has used.
    pub fn own_cpu_seconds(self) -> f64 {
        seconds(self.stat().into_iter().map(|stat| stat.own_ticks))
    }

    /// The part which living processes other than workerd have used.
    pub fn cpu_seconds_outside_runtimes(self) -> f64 {
        let stats = self.family().into_iter().filter_map(Process::stat);
        seconds(stats.filter(|stat| !stat.name.starts_with("workerd")).map(|stat| stat.own_ticks))
    }
}

fn seconds(ticks: impl Iterator<Item = u64>) -> f64 {
    ticks.sum::<u64>() as f64 / rustix::param::clock_ticks_per_second() as f64
}

/// A process that we started. It is killed with its family when this is dropped, and by the kernel if the
/// thread that started it ends first.
pub struct Child {
    child: std::process::Child,
    pub process: Process,
}

impl Child {
    /// Starts a command, with its output appended to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).expect("opening a log");
        command.stdin(Stdio::null()).stdout(log.try_clone().expect("sharing a log")).stderr(log);
        #[allow(unsafe_code)]
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe {
            command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        let child =
            command.spawn().unwrap_or_else(|error| panic!("starting {:?}: {error}", command.get_program()));
        Self { process: Process::with_pid(child.id()), child }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("asking after a child")
    }

    /// Waits for the JSON file that the process writes once it serves. Panics if it ends first.
    pub async fn announcement<T: serde::de::DeserializeOwned>(&mut self, path: &Path) -> T {
        eventually(&format!("{} is written", path.display()), async || {
            assert_eq!(self.exit_status(), None, "the process ended before it wrote {}", path.display());
            serde_json::from_slice(&fs::read(path).ok()?).ok()
        })
        .await
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.process.kill();
        let _ = self.child.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scratch;

    const OUTLIVES_MAIN: &str = "#include <pthread.h>\n#include <unistd.h>
        void *stay(void *unused) { pause(); return unused; }
        int main() { pthread_t other; pthread_create(&other, 0, stay, 0); pthread_exit(0); }";

    #[tokio::test]
    async fn a_process_runs_until_its_last_thread_has_ended() {
        let folder = Scratch::with_files(&[("stay.c", OUTLIVES_MAIN)]);
        let compiled =
            Command::new("cc").args(["-pthread", "-o", "stay", "stay.c"]).current_dir(&folder).status();
        assert!(compiled.unwrap().success());
        let child = Child::spawn(&mut Command::new(folder.join("stay")), &folder.join("log"));
        let stat = format!("/proc/{}/stat", child.process.pid);
        eventually("its first thread ends", async || fs::read_to_string(&stat).ok()?.find(") Z ")).await;
        assert!(child.process.is_running());
        child.process.kill();
        child.process.ended().await;
    }
}
