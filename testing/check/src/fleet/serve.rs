//! Becomes one of a machine's servers, with the addresses that the list of machines implies.

use std::net::IpAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::{Machine, Machines, Role};

const BUCKET: &str = "leasehold";

#[derive(clap::Args)]
pub struct Serve {
    role: Role,
    /// The fleet's machines, as ROLE REGION HOST on each line
    #[arg(long, value_name = "FILE", value_parser = Machines::read)]
    machines: Machines,
    /// This machine's HOST in that file
    #[arg(long = "as", value_name = "HOST")]
    host: String,
    /// Where to listen [default: the host's address]
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// A folder for the server's files
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Be killed when the parent ends
    #[arg(long, hide = true)]
    end_with_parent: bool,
    /// Further flags for `leasehold` or `minio`
    #[arg(last = true)]
    flags: Vec<String>,
}

impl Serve {
    /// Returns only if the server could not be started.
    pub fn run(&self) -> Result<std::convert::Infallible> {
        let mut command = self.command()?;
        if self.end_with_parent {
            set_parent_process_death_signal(Some(Signal::KILL))?;
        }
        let error = command.args(&self.flags).exec();
        Err(error).with_context(|| format!("cannot run {:?} from PATH", command.get_program()))
    }

    fn command(&self) -> Result<Command> {
        let machine = self.machines.find(self.role, &self.host)?;
        let ip = self.bind.map_or_else(|| machine.address().map(|address| address.ip()), Ok)?;
        let at = |port| std::net::SocketAddr::new(ip, port).to_string();
        let member = |role: &str| {
            let control =
                self.machines.with(Role::Control).next().context("no machine has the role control")?;
            let mut command = Command::new("leasehold");
            command.args([
                role,
                "--name",
                &machine.host,
                "--region",
                &machine.region,
                "--bucket",
                &bucket(control),
            ]);
            command.args(["--peer-listen", &at(machine.peer_port()), "--peer-advertise", &machine.host]);
            anyhow::Ok(command)
        };
        let mut command;
        match self.role {
            Role::Control | Role::Store => {
                let variable = |name| std::env::var(name).with_context(|| format!("{name} is not set"));
                std::fs::create_dir_all(self.data.join(BUCKET))?;
                command = Command::new("minio");
                command.args(["server", "--quiet", "--address", &at(machine.port())]).arg(&self.data);
                command.env("MINIO_ROOT_USER", variable("AWS_ACCESS_KEY_ID")?);
                command.env("MINIO_ROOT_PASSWORD", variable("AWS_SECRET_ACCESS_KEY")?);
                command.envs(
                    ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|name| (name, "off")),
                );
                // No machine loses power here, and a cluster refuses MinIO's default.
                command.env("MINIO_FS_OSYNC", variable("MINIO_FS_OSYNC").unwrap_or("off".into()));
                command.env("MINIO_PROMETHEUS_AUTH_TYPE", "public");
            }
            Role::Coordinator => {
                command = member("coordinator")?;
                command.args(["--coordinator-admin-listen", &at(machine.port())]);
            }
            Role::Node | Role::Spare => {
                command = member("node")?;
                command.args(["--listen", &at(machine.port()), "--admin-listen", &at(machine.admin_port())]);
                command.arg("--data").arg(&self.data);
                command.args(
                    self.machines.log_store(machine).map(|store| format!("--log-bucket={}", bucket(store))),
                );
            }
            Role::Client => bail!("a client serves nothing; give a workload --machines and --as"),
        }
        Ok(command)
    }
}

fn bucket(store: &Machine) -> String {
    format!("s3://{BUCKET}/fleet?endpoint=http://{}:{}&region=us-east-1", store.host, store.port())
}
