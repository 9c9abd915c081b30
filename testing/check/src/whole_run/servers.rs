//! One machine's servers in a whole run, and the faults that it gives them.

use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use leasehold_check::fleet::{Action, Machine, Plan, Role};
use leasehold_timing::steps;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;

use super::rendezvous::ASKING_EVERY;
use super::{MACHINES, Site, new_folder, sleep_until_unix};

/// In the order in which they start.
const ROLES: [Role; 5] = [Role::Control, Role::Store, Role::Coordinator, Role::Node, Role::Spare];
const SHOWN_LINES: usize = 5;

pub struct Servers<'a> {
    site: &'a Site<'a>,
    store_folder: TempDir,
    servers: Vec<(&'a Machine, Mutex<Option<Child>>)>,
}

fn name(role: Role) -> String {
    role.to_possible_value().expect("no role is skipped").get_name().into()
}

impl<'a> Servers<'a> {
    pub fn new(site: &'a Site<'a>) -> Result<Self> {
        let servers = ROLES.iter().filter_map(|role| Some((site.own(*role)?, Mutex::default()))).collect();
        Ok(Self {
            site,
            servers,
            store_folder: new_folder(site.run.store_data.as_ref().unwrap_or(&site.run.data))?,
        })
    }

    fn log(&self, role: Role) -> PathBuf {
        self.site.folder.path().join(name(role) + ".log")
    }

    /// Those that were written.
    pub fn logs(&self) -> impl Iterator<Item = File> {
        self.servers.iter().filter_map(|(machine, _)| File::open(self.log(machine.role)).ok())
    }

    pub fn show_logs(&self) {
        for log in self.logs() {
            let text = std::io::read_to_string(log).unwrap_or_default();
            let lines = Vec::from_iter(text.lines());
            lines[lines.len().saturating_sub(SHOWN_LINES)..].iter().for_each(|line| eprintln!("{line}"));
        }
    }

    async fn start(&self, machine: &Machine) -> Result<Child> {
        let Site { run, machines, folder, .. } = self.site;
        let (role, is_store) = (machine.role, matches!(machine.role, Role::Control | Role::Store));
        for store in
            machines.with(Role::Control).take(1).chain(machines.log_store(machine)).filter(|_| !is_store)
        {
            self.site
                .until_ready(&format!("http://{}:{}/minio/health/cluster", store.host, store.port()))
                .await;
        }
        let mut serve = Command::new(std::env::current_exe()?);
        serve.args(["serve", &name(role), "--end-with-parent", "--as", &machine.host]);
        serve
            .arg("--machines")
            .arg(folder.path().join(MACHINES))
            .args(run.bind.map(|ip| format!("--bind={ip}")));
        serve.arg("--data").arg(if is_store { &self.store_folder } else { folder }.path().join(name(role)));
        if matches!(role, Role::Node | Role::Spare) {
            serve.arg("--").args(&run.node_flags);
        }
        serve
            .env("LEASEHOLD_LOG", format!("info,{}=debug", steps::TARGET))
            .env("LEASEHOLD_LOG_FORMAT", "json");
        let log = File::options().create(true).append(true).open(self.log(role))?;
        serve.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        serve.spawn().with_context(|| format!("cannot start the {}", name(role)))
    }

    pub async fn start_all(&self) -> Result<()> {
        for (machine, child) in self.servers.iter().filter(|(machine, _)| machine.role != Role::Spare) {
            *child.lock().await = Some(self.start(machine).await?);
        }
        Ok(())
    }

    pub async fn until_one_ends(&self) -> anyhow::Error {
        loop {
            for (machine, child) in &self.servers {
                if let Some(Ok(Some(status))) = child.lock().await.as_mut().map(Child::try_wait) {
                    return anyhow!("the {} ended with {status}", name(machine.role));
                }
            }
            tokio::time::sleep(ASKING_EVERY).await;
        }
    }

    /// Gives this machine's servers their faults, each at its second.
    pub async fn strike(&self, plan: &Plan) -> Result<()> {
        let mut faults = Vec::from_iter(plan.faults.iter().filter(|fault| fault.host == self.site.run.host));
        faults.sort_by_key(|fault| fault.second);
        for fault in faults {
            sleep_until_unix(plan.start_unix + fault.second as u64).await;
            for (machine, child) in &self.servers {
                let child = &mut *child.lock().await;
                let signal = match fault.action {
                    Action::Kill | Action::Crash => Signal::KILL,
                    Action::Pause => Signal::STOP,
                    Action::Resume => Signal::CONT,
                    Action::Drain | Action::Start => Signal::TERM,
                };
                // It has no id once it has been waited for, so no other process can get the signal.
                if let Some(pid) = child.as_ref().and_then(|child| Pid::from_raw(child.id()? as i32)) {
                    if fault.action == Action::Kill {
                        kill_children(pid)?;
                    }
                    kill_process(pid, signal)?;
                    if signal == Signal::TERM {
                        // A paused server can't drain.
                        kill_process(pid, Signal::CONT)?;
                    }
                }
                if let (Some(child), Action::Drain | Action::Start) = (child.as_mut(), fault.action) {
                    child.wait().await?;
                }
                if fault.action == Action::Start {
                    *child = Some(self.start(machine).await?);
                }
            }
        }
        Ok(())
    }

    pub async fn kill_all(&self) {
        for (_, child) in self.servers.iter().rev() {
            if let Some(child) = &mut *child.lock().await {
                // It fails only if the server has ended already.
                _ = child.kill().await;
            }
        }
    }
}

/// The parent is stopped first, so it starts no more, and reaps none whose id another process could then get.
fn kill_children(parent: Pid) -> Result<()> {
    kill_process(parent, Signal::STOP)?;
    for thread in std::fs::read_dir(format!("/proc/{}/task", parent.as_raw_nonzero()))?.flatten() {
        let children = std::fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)) {
            _ = kill_process(child, Signal::KILL);
        }
    }
    Ok(())
}
