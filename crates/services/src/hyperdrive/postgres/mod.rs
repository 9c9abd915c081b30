//! Postgres, pooled by transaction. The node logs a client in by itself, and lends it a connection from
//! its first message until the database says that it is idle. Then that connection is reset.

mod login;
mod session;
mod statement;

use std::{collections::HashMap, io, sync::Arc};

use bytes::{Buf, BufMut, BytesMut};
use leasehold_model::{NamespaceId, Shares, TenantId};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::login::{log_in, reset};
use self::session::Session;
use super::{
    Hyperdrive,
    keeper::Wish,
    link::{Follower, Link, malformed, relay},
    pool::Terms,
    reading::Reading,
    settings::Config,
};

const VERSION_3: u32 = 3 << 16;
const CANCEL: u32 = 80_877_102;
const TLS: u32 = 80_877_103;
const GSS: u32 = 80_877_104;
/// The errors by which the node itself ends a session.
const TOO_MUCH: io::ErrorKind = io::ErrorKind::OutOfMemory;
const MOVED: io::ErrorKind = io::ErrorKind::StaleNetworkFileHandle;

/// The sessions that a node keeps, by their config and the number that each was told.
#[derive(Default)]
pub struct Cancellers(Mutex<HashMap<(NamespaceId, u32), Arc<Notify>>>);

struct Canceller<'a> {
    of: &'a Cancellers,
    key: (NamespaceId, u32),
    asked: Arc<Notify>,
}

impl Cancellers {
    pub fn cancel(&self, config: NamespaceId, session: u32) {
        self.0.lock().get(&(config, session)).inspect(|asked| asked.notify_waiters());
    }

    fn add(&self, config: NamespaceId, random: impl Fn() -> u32) -> Canceller<'_> {
        let mut all = self.0.lock();
        let mut keys = std::iter::repeat_with(|| (config, random()));
        let key = keys.find(|key| !all.contains_key(key)).expect("it has no end");
        Canceller { of: self, key, asked: all.entry(key).or_default().clone() }
    }
}

impl Drop for Canceller<'_> {
    fn drop(&mut self) {
        self.of.0.lock().remove(&self.key);
    }
}

fn put(to: &mut BytesMut, tag: u8, body: &[u8]) {
    to.put_u8(tag);
    to.put_u32(body.len() as u32 + 4);
    to.put_slice(body);
}

pub fn refuse(client: &mut Link, error: &io::Error) {
    let text = error.to_string().replace('\0', " ");
    put(&mut client.output, b'E', format!("SFATAL\0VFATAL\0C58000\0MHyperdrive: {text}\0\0").as_bytes());
}

/// Reads a client's first message. Gives its user, or the start of that for a cancellation.
pub async fn greet(client: &mut Link) -> io::Result<(String, Wish)> {
    loop {
        let length = client.take(4).await?.get_u32() as usize;
        let mut body = client.take(length.saturating_sub(4)).await?;
        match body.try_get_u32()? {
            TLS | GSS => client.output.put_u8(b'N'),
            CANCEL => return Ok((format!("{:08x}", body.try_get_u32()?), Wish::Cancel(body.try_get_u32()?))),
            version if version >> 16 == 3 => {
                if version > VERSION_3 {
                    put(&mut client.output, b'v', &[VERSION_3.to_be_bytes(), [0; 4]].concat());
                }
                let words = Vec::from_iter(str::from_utf8(&body).map_err(|_| malformed())?.split('\0'));
                let (mut user, mut parameters) = ("", Vec::new());
                for [name, value] in words.as_chunks().0 {
                    match *name {
                        "user" => user = value,
                        "database" | "" => {}
                        "replication" => return Err(io::Error::other("replication can't be pooled")),
                        _ => parameters.push((name.to_string(), value.to_string())),
                    }
                }
                return Ok((user.to_owned(), Wish::Session(Terms::Postgres(parameters))));
            }
            _ => return Err(malformed()),
        }
    }
}

pub async fn serve(
    service: &Hyperdrive,
    client: &mut Link,
    config: NamespaceId,
    terms: &Terms,
) -> io::Result<()> {
    let borrow =
        async |client: &mut Link| service.borrow(config, terms).await.inspect_err(|it| refuse(client, it));
    let (loan, Reading { resource, .. }) = borrow(client).await?;
    let mut origin = loan.origin.clone();
    let canceller = service.cancellers.add(config, || service.node.env.random() as u32);
    let process = hex::decode(&Config::of(&resource).stand_in.key[..8]).map_err(io::Error::other)?;
    put(&mut client.output, b'R', &[0; 4]);
    client.output.put_slice(&loan.connection.greeting);
    put(&mut client.output, b'K', &[&process[..], &canceller.key.1.to_be_bytes()].concat());
    put(&mut client.output, b'Z', b"I");
    loan.give_back();

    let mut session = Session::new(service.statements.clone(), resource.tenant);
    loop {
        let mut first = BytesMut::new();
        session.upward(&mut client.input, &mut first).inspect_err(|it| refuse(client, it))?;
        if first.is_empty() {
            if session.has_quit {
                return Ok(());
            }
            client.fill().await?;
            continue;
        }
        let (mut loan, reading) = borrow(client).await?;
        session.begin_loan(reading, loan.origin.config.has_database_of(&origin.config));
        origin = loan.origin.clone();
        let (connection, mut is_cancelled) = (&mut loan.connection, false);
        connection.link.output = first;
        let cancel = async {
            loop {
                canceller.asked.notified().await;
                is_cancelled = true;
                _ = Box::pin(login::cancel(&origin, &connection.key)).await;
            }
        };
        let carry = async {
            loop {
                relay(client, &mut connection.link, &mut session).await?;
                if !session.awaits_leave() {
                    return io::Result::Ok(());
                }
                let reading = service.confirmed(config).await.and_then(|it| it.allowing(&origin));
                session.give_leave(reading.map_err(|error| io::Error::new(MOVED, error))?);
            }
        };
        let relayed = tokio::select! {
            relayed = carry => relayed,
            never = cancel => never,
        };
        // A cancellation may arrive late, and must not meet another session's query.
        if relayed.is_ok() && !is_cancelled {
            loan.reset()
        } else {
            loan.close(false)
        }
        match relayed {
            Ok(()) => session.end_loan(),
            Err(error) => {
                if matches!(error.kind(), TOO_MUCH | MOVED) && session.is_between_answers() {
                    refuse(client, &error);
                }
                return Err(error);
            }
        }
    }
}

pub fn fuzz(input: &[u8]) {
    super::link::fuzz(input, greet, Session::new(Shares::new(1 << 20), TenantId([1; 16])));
}
