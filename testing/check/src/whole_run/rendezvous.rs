//! How machines agree on the start and the end, so that none waits for a time that was guessed beforehand.
//!
//! Each client listens on a port for as long as it needs the servers. It reads nothing there. The first writes the Unix
//! time of the start to whoever connects, once it has one.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use leasehold_check::fleet::{Machine, Role, now};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Site;

pub const ASKING_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
/// For every machine to hear of the start, even if a question or two is lost.
const NOTICE_SECONDS: u64 = 7;
/// A client that is silent for so many questions in a row is taken to have ended.
const MOST_SILENCES: u32 = 15;
const ROUND_TRIPS: usize = 5;

pub struct Post<'a> {
    site: &'a Site<'a>,
    start: Arc<OnceLock<u64>>,
    _listening: Option<AbortOnDropHandle<()>>,
}

enum Word {
    Start(u64),
    Busy,
    Gone,
    Silence,
}

impl<'a> Post<'a> {
    pub async fn open(site: &'a Site<'a>) -> Result<Self> {
        let start = Arc::<OnceLock<u64>>::default();
        let Some(client) = site.own(Role::Client) else { return Ok(Self { site, start, _listening: None }) };
        let address =
            site.run.bind.map_or_else(|| client.address(), |ip| Ok(SocketAddr::new(ip, client.port())))?;
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        let told = start.clone();
        let listening = tokio::spawn(async move {
            loop {
                match (listener.accept().await, told.get()) {
                    (Ok((mut asker, _)), Some(start)) => drop(asker.write_all(&start.to_le_bytes()).await),
                    (Ok(_), None) => {}
                    (Err(_), _) => sleep(ASKING_EVERY).await,
                }
            }
        });
        Ok(Self { site, start, _listening: Some(AbortOnDropHandle::new(listening)) })
    }

    /// Only the first client runs `set_up`. If that fails, so does every other machine.
    pub async fn agree_on_start(&self, set_up: impl Future<Output = Result<()>>) -> Result<u64> {
        let first = self.site.first_client();
        if first.host == self.site.run.host {
            set_up.await?;
            return Ok(*self.start.get_or_init(|| now() as u64 + NOTICE_SECONDS));
        }
        let mut was_there = false;
        loop {
            match ask(first).await {
                Word::Start(start) => return Ok(start),
                Word::Gone if was_there => bail!("{} ended before the load began", first.host),
                Word::Busy => was_there = true,
                Word::Gone | Word::Silence => {}
            }
            sleep(ASKING_EVERY).await;
        }
    }
}

impl Site<'_> {
    pub(super) fn first_client(&self) -> &Machine {
        self.machines.with(Role::Client).next().expect("the list was checked")
    }

    /// To a client of this machine's region. The kernel answers, so no program's time is in it.
    pub(super) async fn round_trip_ms(&self) -> Option<f64> {
        let region = &self.own(Role::Node)?.region;
        let address = self.machines.in_region(Role::Client, region).next()?.address().ok()?;
        let mut least = PATIENCE;
        for _ in 0..ROUND_TRIPS {
            let began = Instant::now();
            timeout(PATIENCE, TcpStream::connect(address)).await.ok()?.ok()?;
            least = least.min(began.elapsed());
        }
        Some(least.as_secs_f64() * 1e3)
    }
}

async fn ask(client: &Machine) -> Word {
    let exchange = async {
        match TcpStream::connect((&*client.host, client.port())).await {
            Ok(mut stream) => stream.read_u64_le().await.map_or(Word::Busy, Word::Start),
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => Word::Gone,
            Err(_) => Word::Silence,
        }
    };
    timeout(PATIENCE, exchange).await.unwrap_or(Word::Silence)
}

pub async fn until_clients_have_ended(site: &Site<'_>) {
    for client in site.machines.with(Role::Client) {
        let mut silences = 0;
        while silences < MOST_SILENCES {
            silences = match ask(client).await {
                Word::Gone => break,
                Word::Silence => silences + 1,
                Word::Start(_) | Word::Busy => 0,
            };
            sleep(ASKING_EVERY).await;
        }
    }
}
