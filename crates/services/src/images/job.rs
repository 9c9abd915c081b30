//! Runs one job of `leasehold-images` in a new process of this program, in the sandbox that functions have.
//!
//! No process sees two jobs. It has the lowest priority, its CPU time counts as its tenant's, and it is killed at
//! a limit or when its caller leaves. What it answers is checked, since a picture may have taken it over.

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http::HeaderValue;
use leasehold_model::{Tally, TenantId};
use leasehold_sandbox::{Child, Launch, Sandbox, Status};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::{io::AsyncReadExt, net::unix::pipe};

use super::{PATIENCE, refused};
use crate::wire::{Error, Result};

const MEMORY_BYTES: u64 = 768 << 20;
const RESULT_BYTES: u64 = 100 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(super) struct Workshop {
    program: PathBuf,
    dir: PathBuf,
    sandbox: Option<Arc<Sandbox>>,
}

/// The cause names the node's files, so only the operator sees it.
pub(super) fn not_started(error: &io::Error) -> Error {
    tracing::warn!(%error, "could not run a process for an image");
    refused(9523, "the node could not run a process for the image; the operator's log has the cause")
}

struct Billed(Child, TenantId);

impl Drop for Billed {
    fn drop(&mut self) {
        Tally::of(self.1).add_cpu(self.0.cpu_time());
    }
}

impl Workshop {
    /// The sandbox holds the program open from now on, so an upgrade that replaces the file changes nothing.
    pub fn new(dir: PathBuf, is_sandboxed: bool) -> io::Result<Self> {
        let program = std::env::current_exe()?;
        fs::create_dir_all(&dir)?;
        let dir = dir.canonicalize()?;
        let sandbox = is_sandboxed.then(|| Sandbox::new(&program, &dir).map(Arc::new)).transpose()?;
        Ok(Self { program, dir, sandbox })
    }

    /// Gives the result's media type, and the result.
    pub async fn run(
        &self,
        tenant: TenantId,
        arguments: [&str; 2],
        form: Vec<u8>,
    ) -> Result<(HeaderValue, Bytes)> {
        let (child, output, _folder) =
            self.start(arguments, form).await.map_err(|error| not_started(&error))?;
        child.demote();
        let (child, mut answer) = (Billed(child, tenant), Vec::new());
        let finish = async {
            match output
                .take(RESULT_BYTES)
                .read_to_end(&mut answer)
                .await
                .map_err(|error| not_started(&error))?
            {
                bytes if bytes as u64 == RESULT_BYTES => {
                    Err(refused(9413, "the result is over the limit of 100 MiB"))
                }
                _ => Ok(child.0.wait().await),
            }
        };
        let outgrow = async {
            while child.0.private_bytes() <= MEMORY_BYTES {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        let status = tokio::select! {
            status = finish => status?,
            () = outgrow => return Err(refused(9522, "the image needs over 768 MiB of memory")),
            () = tokio::time::sleep(PATIENCE) => return Err(refused(9522, "the image takes over 30 s")),
        };
        let answer = (status == Status::Code(0)).then_some(answer).and_then(read_answer);
        answer.unwrap_or_else(|| Err(refused(9523, format!("the process for the image ended with {status}"))))
    }

    async fn start(
        &self,
        arguments: [&str; 2],
        form: Vec<u8>,
    ) -> io::Result<(Child, pipe::Receiver, tempfile::TempDir)> {
        let dir = self.dir.clone();
        let prepare = move || {
            let mut input = File::from(memfd_create("image", MemfdFlags::CLOEXEC)?);
            input.write_all(&form)?;
            input.rewind()?;
            io::Result::Ok((
                input,
                tempfile::tempdir_in(dir)?,
                File::options().write(true).open("/dev/null")?,
            ))
        };
        let (input, folder, nowhere) = tokio::task::spawn_blocking(prepare).await??;
        let (stdout, output) = pipe::pipe()?;
        let launch = Launch {
            program: self.program.clone(),
            arguments: [leasehold_images::COMMAND].into_iter().chain(arguments).map(String::from).collect(),
            environment: Vec::new(),
            folder: folder.path().into(),
            listeners: Vec::new(),
            data: None,
            preload: None,
            descriptors: vec![input.into(), stdout.into_blocking_fd()?, nowhere.into()],
        };
        Ok((launch.start(self.sandbox.clone()).await?, output, folder))
    }
}

/// `None` if it is malformed.
fn read_answer(answer: Vec<u8>) -> Option<Result<(HeaderValue, Bytes)>> {
    let mut body = Bytes::from(answer);
    let line = body.split_to(body.iter().take(64).position(|byte| *byte == b'\n')? + 1);
    let line = str::from_utf8(&line).ok()?.trim_end();
    Some(match line.parse() {
        Ok(code) => Err(refused(code, String::from_utf8_lossy(&body[..body.len().min(1024)]))),
        Err(_) => Ok((line.parse().ok()?, body)),
    })
}
