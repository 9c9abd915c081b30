//! Watches objects through every way out that they have: replies to RPC and to fetch, WebSocket frames,
//! outbound requests, alarms, and calls to other objects. Whatever any of them shows must be in the ledger.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Json;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;
use tokio_tungstenite::tungstenite::Message;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Workload, fresh_key, open_socket, paged_ledger, read, request_for, write_afresh};
use crate::balancer::{Attempt, Request};
use crate::history::{Breach, Call, Entry, Key, Micros, Outcome, Seen};
use crate::session::{Due, LONG_TIMEOUT, ObjectNumber, Session};

/// An alarm adds an entry every 100 ms, this many times.
const TICKS: u32 = 5;
const ALARM_PATIENCE: Duration = Duration::from_secs(30);
const SOCKET_READ_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Registers {
    /// How many registers
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    objects: u64,
    /// Listen here for the objects' outbound requests. The nodes must allow this address
    #[arg(long)]
    witness: Option<SocketAddr>,
    /// How many registers have a WebSocket watching them
    #[arg(long, default_value_t = 50)]
    sockets: u64,
    #[arg(skip)]
    listener: OnceLock<(String, DropGuard)>,
    #[arg(skip)]
    alarms: Mutex<HashMap<ObjectNumber, Alarm>>,
}

/// The versions at which an alarm was last set, and last heard to run.
#[derive(Default)]
struct Alarm {
    set: u64,
    ran: u64,
}

#[derive(Clone, Copy, Deserialize)]
struct State {
    version: u64,
    stamp: u64,
}

/// What reaches us by any way but a reply.
#[derive(Deserialize)]
struct News {
    #[serde(flatten)]
    state: State,
    #[serde(default)]
    register: ObjectNumber,
    #[serde(default)]
    alarm: bool,
    /// When the read that this answers was sent. Unasked news may be of any age.
    #[serde(default)]
    asked: Micros,
}

fn seen(state: &State) -> Seen {
    Seen { version: state.version, part: 0, value: state.stamp }
}

fn overhear(session: &Session, object: ObjectNumber, news: &News) {
    let outcome = Outcome::Read(seen(&news.state));
    session.record(object, Call { start: news.asked, end: session.now(), outcome, timed: false });
}

impl Registers {
    pub fn new(objects: u64, witness: Option<SocketAddr>, sockets: u64) -> Self {
        Self { objects, witness, sockets, listener: OnceLock::new(), alarms: Mutex::default() }
    }

    fn get(&self, session: &Session, object: ObjectNumber, action: &str) -> Request {
        request_for(session, object, format!("/registers/{}/{action}", self.name(session, object)), None)
    }

    fn write(&self, session: &Session, object: ObjectNumber, key: Key, ticks: u32) -> Request {
        let hosts = session.hosts.len() as u64;
        // A neighbour must belong to the same function.
        let neighbour = Some(object + hosts).filter(|next| *next < self.objects).unwrap_or(object % hosts);
        let body = json!({
            "key": key,
            "register": object,
            "padding": if key.is_multiple_of(16) { 6000 } else { 1 },
            "report": self.listener.get().map(|(url, _)| url).filter(|_| ticks > 0 || rand::random_ratio(1, 4)),
            "neighbour": rand::random_ratio(1, 4).then(|| self.name(session, neighbour)),
            "ticks": ticks,
        });
        let action = if rand::random() { "write" } else { "fetch" };
        Request { body: Some(body.to_string().into()), ..self.get(session, object, action) }
    }

    /// One patient attempt through a node that has a fault, which is where a deposed owner would answer.
    fn scout(&self, session: &Arc<Session>, object: ObjectNumber) {
        let Some(node) = session.balancer.pick_shunned() else { return };
        let key = rand::random::<bool>().then(fresh_key);
        let request =
            key.map_or_else(|| self.get(session, object, "read"), |key| self.write(session, object, key, 0));
        // It is in doubt from the start, since the run may end before it does.
        let mut call =
            Call { start: session.now(), end: Micros::MAX, outcome: Outcome::ReadFailed, timed: false };
        key.inspect(|&key| session.record(object, Call { outcome: Outcome::InDoubt(key), ..call }));
        let session = session.clone();
        tokio::spawn(async move {
            if let Attempt::Answered(body) = session.balancer.send(&node, &request, LONG_TIMEOUT).await
                && let Some(seen) = session.parse(&request, &body).as_ref().map(seen)
            {
                (call.end, call.outcome) =
                    (session.now(), key.map_or(Outcome::Read(seen), |key| Outcome::Wrote(key, seen)));
                session.record(object, call);
            }
        });
    }

    async fn listen(self: &Arc<Self>, session: &Arc<Session>, address: SocketAddr) -> anyhow::Result<()> {
        let (listener, closing) = (TcpListener::bind(address).await?, CancellationToken::new());
        let url = format!("http://{}/", listener.local_addr()?);
        self.listener.get_or_init(|| (url, closing.clone().drop_guard()));
        let (registers, session) = (Arc::downgrade(self), session.clone());
        let hear = move |Json(news): Json<News>| {
            overhear(&session, news.register, &news);
            if let Some(registers) = registers.upgrade().filter(|_| news.alarm) {
                let mut alarms = registers.alarms.lock();
                let alarm = alarms.entry(news.register).or_default();
                alarm.ran = alarm.ran.max(news.state.version);
            }
            async {}
        };
        let server = axum::serve(listener, axum::Router::new().route("/", axum::routing::post(hear)));
        tokio::spawn(server.with_graceful_shutdown(closing.cancelled_owned()).into_future());
        Ok(())
    }
}

/// Keeps a WebSocket open to a register, and reads through it.
async fn watch(session: &Session, object: ObjectNumber, request: &Request) -> anyhow::Result<()> {
    let mut socket = open_socket(session, request).await?;
    let mut reads = tokio::time::interval(SOCKET_READ_INTERVAL);
    loop {
        tokio::select! {
            _ = reads.tick() => socket.send(Message::text(session.now().to_string())).await?,
            message = socket.next() => match message.transpose()? {
                Some(Message::Text(text)) => drop(session.parse(request, &text.into()).inspect(|news| overhear(session, object, news))),
                Some(Message::Close(_)) | None => return Ok(()),
                Some(_) => {}
            },
        }
    }
}

impl Workload for Registers {
    async fn begin(self: Arc<Self>, session: &Arc<Session>) -> anyhow::Result<()> {
        if let Some(address) = self.witness {
            self.listen(session, address).await?;
        }
        for object in 0..self.sockets.min(self.objects) {
            let (session, request) = (session.clone(), self.get(session, object, "fetch"));
            tokio::spawn(session.stopping.clone().run_until_cancelled_owned(async move {
                loop {
                    // Faults and moves close sockets, and a client then opens another.
                    let _ = watch(&session, object, &request).await;
                    tokio::time::sleep(SOCKET_READ_INTERVAL).await;
                }
            }));
        }
        Ok(())
    }

    async fn request(&self, session: &Arc<Session>, due: Due) {
        let object = rand::random_range(0..self.objects);
        if rand::random_ratio(1, 8) {
            self.scout(session, object);
        }
        match rand::random_range(0..40) {
            0..4 => session.stateless(due, object as usize % session.hosts.len()).await,
            4..22 => read(session, due, object, || self.get(session, object, "read"), seen).await,
            choice => {
                let ticks = if choice == 22 { TICKS } else { 0 };
                let written =
                    write_afresh(session, due, object, |key| self.write(session, object, key, ticks), seen)
                        .await;
                if let Some(seen) = written.filter(|_| ticks > 0 && self.witness.is_some()) {
                    let mut alarms = self.alarms.lock();
                    let alarm = alarms.entry(object).or_default();
                    alarm.set = alarm.set.max(seen.version);
                }
            }
        }
    }

    async fn settle(&self, session: &Session) {
        // Alarms must run by themselves, so this comes before any request that would wake their objects.
        let waiting = || {
            self.alarms
                .lock()
                .iter()
                .filter(|(_, alarm)| alarm.ran < alarm.set)
                .map(|(o, a)| (*o, a.set))
                .collect::<Vec<_>>()
        };
        let start = Instant::now();
        while !waiting().is_empty() && start.elapsed() < ALARM_PATIENCE {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for (object, version) in waiting() {
            session.report(
                Breach::MissedAlarm,
                self.name(session, object),
                format!("it was set at version {version}"),
            );
        }
        let mut notes = futures::stream::iter(0..self.objects)
            .map(|object| async move {
                (object, session.audit::<Vec<News>>(&self.get(session, object, "notes")).await)
            })
            .buffer_unordered(32);
        while let Some((object, notes)) = notes.next().await {
            match notes {
                Ok(notes) => notes.iter().for_each(|news| overhear(session, news.register, news)),
                Err(error) => {
                    return session.report(
                        Breach::Unreachable,
                        self.name(session, object),
                        format!("{error:#}"),
                    );
                }
            }
        }
    }

    async fn ledger(
        &self,
        session: &Session,
        object: ObjectNumber,
        _: &mut Vec<Call>,
    ) -> anyhow::Result<Vec<Entry>> {
        #[derive(Deserialize)]
        struct Line {
            key: Option<Key>,
            stamp: u64,
        }
        let lines =
            paged_ledger(session, |after| self.get(session, object, &format!("ledger?after={after}")))
                .await?;
        Ok(lines.into_iter().map(|Line { key, stamp }| Entry { key, sets: vec![(0, stamp)] }).collect())
    }
}
