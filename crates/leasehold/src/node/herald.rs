//! A small process that tells the leader when its node's process has ended, so that no lease is waited out.
//!
//! It reads a pipe whose other end the node never closes. So the pipe ends only when the kernel has stopped every
//! thread of the node. A pause, a hang or a copy of the data folder can't look like that. If the herald dies too, as with
//! its machine or its container, the lease runs out as usual.

use std::{
    io::{self, BufRead, PipeWriter, Write},
    net::IpAddr,
    process::Stdio,
    sync::Arc,
};

use anyhow::Context;
use leasehold_control::LEASE;
use leasehold_member::LastWords;
use leasehold_model::{Transport, record::Record};
use leasehold_peer::{Admission, Credentials, Peers};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::process::Command;

use crate::process::{Process, Settings, parse_secrets};

/// The argument with which this program must call [`serve`].
pub const COMMAND: &str = "herald";

/// The pipe's first line. Each later one has the node's [`LastWords`].
#[derive(Serialize, Deserialize)]
struct Introduction {
    secrets: (String, Option<String>),
    /// The node's own, which its leader has accepted.
    greeting: Vec<u8>,
    source: IpAddr,
}

/// The node's end of the pipe.
pub struct Herald(&'static PipeWriter);

impl Herald {
    pub fn start(settings: &Settings, process: &Process, source: IpAddr) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        rustix::io::ioctl_fionbio(&writer, true)?;
        // This path leads to the running program even after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("leasehold").arg(COMMAND).env_clear();
        let mut child = command.stdin(reader).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        tokio::spawn(async move {
            let status = child.wait().await;
            tracing::info!(?status, "the herald has ended, so a crash of this node will wait for its lease");
        });
        let herald = Self(Box::leak(Box::new(writer)));
        let greeting = process.credentials.admission.as_ref().map(|it| it.greeting()).unwrap_or_default();
        herald.tell(&Introduction { secrets: settings.secrets(), greeting, source });
        Ok(herald)
    }

    /// A herald that misses some last words has old ones, which count for nothing.
    pub fn tell(&self, line: &impl Serialize) {
        let mut line = serde_json::to_vec(line).expect("it is plain data");
        line.push(b'\n');
        _ = { self.0 }.write(&line);
    }
}

#[async_trait::async_trait]
impl Admission for Introduction {
    fn greeting(&self) -> Vec<u8> {
        self.greeting.clone()
    }

    /// Its news is true whoever hears it.
    async fn judge(&self, _greeting: Option<&[u8]>) -> Result<(), String> {
        Ok(())
    }

    fn answered(&self, _greeting: &[u8], _is_accepted: bool) {}
}

fn parse<T: DeserializeOwned>(line: Option<String>) -> anyhow::Result<T> {
    Ok(serde_json::from_str(&line.context("only a node that has joined can start a herald")?)?)
}

/// It starts no thread until it has something to say.
pub fn serve() -> anyhow::Result<()> {
    let mut lines = io::stdin().lock().lines();
    let introduction: Introduction = parse(lines.next().transpose()?)?;
    let LastWords { leader, request } = parse(lines.try_fold(None, |_, line| line.map(Some))?)?;
    let secret = parse_secrets(&introduction.secrets.0, introduction.secrets.1.as_deref())?;
    let source = introduction.source;
    let peers = Peers::new(Credentials { secret, admission: Some(Arc::new(introduction)) }, Some(source));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let told =
        runtime.block_on(async { tokio::time::timeout(LEASE, peers.call(&leader, request.encode())).await });
    runtime.shutdown_background();
    Ok(told?.map(drop)?)
}
