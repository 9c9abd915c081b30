//! One chat room for each function, with a few members on WebSockets that stay open.
//!
//! Of six frames that members send, one says something, which is saved and goes to every member, and five
//! ask for the latest message. Every frame that comes back is checked.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{mpsc, oneshot};
use tokio_tungstenite::tungstenite::Message;

use super::{Workload, fresh_key, open_socket, paged_ledger, request_for, up_to, zipf};
use crate::history::{Call, Entry, Key, Outcome, Seen};
use crate::session::{Due, Kind, ObjectNumber, Session};

const MEMBERS: usize = 4;
const TEXT: &str = "Has anyone got two seats together in section 12? I can swap for the aisle.";
const REOPEN_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Chat {
    /// The exponent of the Zipf distribution over functions
    #[arg(long, default_value_t = 0.99, value_parser = up_to::<10>)]
    host_skew: f64,
    /// By room, then by member.
    #[arg(skip)]
    members: OnceLock<Vec<[mpsc::UnboundedSender<Question>; MEMBERS]>>,
}

struct Question {
    key: Key,
    writes: bool,
    answer: oneshot::Sender<Seen>,
}

#[derive(Deserialize)]
struct Frame {
    answers: Key,
    version: u64,
    key: Key,
}

impl Chat {
    pub fn new(host_skew: f64) -> Self {
        Self { host_skew, members: OnceLock::new() }
    }

    /// Serves one member until its socket closes. Questions that were sent by then are in doubt.
    async fn attend(
        &self,
        session: &Session,
        room: ObjectNumber,
        questions: &mut mpsc::UnboundedReceiver<Question>,
    ) -> anyhow::Result<()> {
        let request = request_for(session, room, format!("/rooms/{}", self.name(session, room)), None);
        let (mut socket, mut waiting) = (open_socket(session, &request).await?, HashMap::new());
        loop {
            tokio::select! {
                Some(Question { key, writes, answer }) = questions.recv() => if !answer.is_closed() {
                    waiting.insert(key, answer);
                    socket.send(Message::text(json!({"key": key, "text": writes.then_some(TEXT)}).to_string())).await?;
                },
                message = socket.next() => match message.transpose()? {
                    Some(Message::Text(text)) => if let Some(frame) = session.parse::<Frame>(&request, &text.into()) {
                        let seen = Seen { version: frame.version, part: 0, value: frame.key };
                        if waiting.remove(&frame.answers).is_none_or(|answer| answer.send(seen).is_err()) {
                            session.record(room, Call { start: 0, end: session.now(), outcome: Outcome::Read(seen), timed: false });
                        }
                    },
                    Some(Message::Close(_)) | None => anyhow::bail!("a socket was closed"),
                    Some(_) => {}
                },
            }
        }
    }
}

impl Workload for Chat {
    async fn begin(self: Arc<Self>, session: &Arc<Session>) -> anyhow::Result<()> {
        let join = |room| {
            let (chat, session) = (self.clone(), session.clone());
            let (member, mut questions) = mpsc::unbounded_channel();
            tokio::spawn(session.stopped.clone().run_until_cancelled_owned(async move {
                while let Err(error) = chat.attend(&session, room, &mut questions).await {
                    session.summary.lock().add_errors(error.to_string(), 1);
                    tokio::time::sleep(REOPEN_PAUSE).await;
                }
            }));
            member
        };
        let rooms = 0..session.hosts.len() as u64;
        self.members.get_or_init(|| rooms.map(|room| std::array::from_fn(|_| join(room))).collect());
        Ok(())
    }

    async fn request(&self, session: &Arc<Session>, due: Due) {
        let room = zipf(session.hosts.len() as u64, self.host_skew);
        let (key, writes, start) = (fresh_key(), rand::random_ratio(1, 6), session.now());
        let (answer, answered) = oneshot::channel();
        let members = &self.members.get().expect("the chat has begun")[room as usize];
        // If the member has gone, the question is dropped, and so it fails below.
        let _ = members[rand::random_range(0..MEMBERS)].send(Question { key, writes, answer });
        let seen = tokio::time::timeout(session.patience, answered).await.ok().and_then(Result::ok);
        let (kind, outcome) = match writes {
            true => (Kind::Write, seen.map_or(Outcome::InDoubt(key), |seen| Outcome::Wrote(key, seen))),
            false => (Kind::Read, seen.map_or(Outcome::ReadFailed, Outcome::Read)),
        };
        let end = session.now();
        session.count(kind, due, end, seen.map(|_| true), 0);
        session.record(room, Call { start, end, outcome, timed: true });
    }

    async fn ledger(
        &self,
        session: &Session,
        room: ObjectNumber,
        _: &mut Vec<Call>,
    ) -> anyhow::Result<Vec<Entry>> {
        #[derive(Deserialize)]
        struct Line {
            key: Key,
        }
        let name = self.name(session, room);
        let page = |after| request_for(session, room, format!("/rooms/{name}?after={after}"), None);
        let lines: Vec<Line> = paged_ledger(session, page).await?;
        Ok(lines.iter().map(|line| Entry { key: Some(line.key), sets: vec![(0, line.key)] }).collect())
    }
}
