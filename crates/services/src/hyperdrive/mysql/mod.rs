//! MySQL. A session keeps its connection until another wants one, and then gives it up between two transactions.
//!
//! No reset undoes everything. So a session that may have left state keeps its connection, which is closed after it.

mod belongings;
mod effects;
mod login;
mod session;

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use leasehold_model::NamespaceId;
use serde::{Deserialize, Serialize};

pub use self::login::{log_in, reset};
use self::session::Session;
use super::{
    Hyperdrive,
    keeper::Wish,
    link::{Link, malformed, relay},
    pool::{self, Loan},
    reading::Reading,
    times,
};

/// Long passwords and column flags, a database, protocol 4.1, transactions, and log-in by challenge and by plug-in.
const BASIC: u32 = 1 | 1 << 2 | 1 << 3 | 1 << 9 | 1 << 13 | 1 << 15 | 1 << 19;
/// Found rows, spaces after function names, several statements, and several results of each kind. Clients are greeted before
/// their database is known, so these are only what every server has. None changes the form of a packet.
const OPTIONAL: u32 = 1 << 1 | 1 << 8 | 1 << 16 | 1 << 17 | 1 << 18;
/// MariaDB and its clients leave it out, to say that four reserved bytes have more capabilities.
const IS_MYSQL: u32 = 1;
/// The one of those by which a driver tells JSON from text. It changes only columns' definitions.
const EXTENDED_METADATA: u8 = 1 << 3;
/// With it, a client expects the length that servers put before a result's `info`. It changes only the end of an OK packet.
const SESSION_TRACK: u32 = 1 << 23;
const TLS: u32 = 1 << 11;
const UTF8MB4: u8 = 45;
const AUTOCOMMIT: u8 = 2;
const NATIVE_PASSWORD: &[u8] = b"mysql_native_password";
/// The packet of `COM_QUIT`.
pub const QUIT: [u8; 5] = [1, 0, 0, 0, 1];

/// The error for a question that only the session's last connection could have answered.
const MOVED: io::ErrorKind = io::ErrorKind::StaleNetworkFileHandle;

const QUERY: u8 = 3;
const FIELD_LIST: u8 = 4;
const PROCESS_INFO: u8 = 0x0a;
const PING: u8 = 0x0e;
const PREPARE: u8 = 0x16;
const EXECUTE: u8 = 0x17;
const LONG_DATA: u8 = 0x18;
const CLOSE: u8 = 0x19;
const RESET_STATEMENT: u8 = 0x1a;
const FETCH: u8 = 0x1c;
const RESET_CONNECTION: u8 = 0x1f;

/// What only some servers offer.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Dialect {
    /// It is a MariaDB that offers extended metadata.
    is_mariadb: bool,
    tracks_sessions: bool,
}

impl Dialect {
    pub fn shared(self, other: Self) -> Self {
        Self {
            is_mariadb: self.is_mariadb && other.is_mariadb,
            tracks_sessions: self.tracks_sessions && other.tracks_sessions,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    capabilities: u32,
    collation: u8,
    /// The session is an object's or a workflow's, so no request's end closes it.
    #[serde(default)]
    may_be_forgotten: bool,
    #[serde(default)]
    has_extended_metadata: bool,
}

impl Terms {
    pub const USUAL: Self = Self {
        capabilities: BASIC,
        collation: UTF8MB4,
        may_be_forgotten: false,
        has_extended_metadata: false,
    };
}

fn put(to: &mut BytesMut, number: u8, parts: &[&[u8]]) {
    to.put_uint_le(parts.iter().map(|part| part.len() as u64).sum(), 3);
    to.put_u8(number);
    parts.iter().for_each(|part| to.put_slice(part));
}

/// The next packet, and the number that an answer to it has.
async fn next(link: &mut Link) -> io::Result<(BytesMut, u8)> {
    let mut head = link.take(4).await?;
    Ok((link.take(head.get_uint_le(3) as usize).await?, head.get_u8().wrapping_add(1)))
}

/// The next packet, unless it is an error.
async fn answer(server: &mut Link) -> io::Result<BytesMut> {
    let (packet, _) = next(server).await?;
    match &packet[..] {
        [0xff, error @ ..] => Err(login::refusal(error)),
        _ => Ok(packet),
    }
}

/// Gives the first packet of the answer, which is all of it if it has no rows.
async fn run(server: &mut Link, sql: &str) -> io::Result<BytesMut> {
    put(&mut server.output, 0, &[&[QUERY], sql.as_bytes()]);
    answer(server).await
}

/// For a query that gives one row of values, each shorter than 64 KiB.
async fn row<const N: usize>(server: &mut Link, sql: &str) -> io::Result<[String; N]> {
    run(server, sql).await?;
    // The columns, and their end.
    for _ in 0..=N {
        answer(server).await?;
    }
    let (mut row, mut values) = (answer(server).await?, [const { String::new() }; N]);
    for value in &mut values {
        let length = match row.try_get_u8()? {
            0xfb => 0,
            0xfc => row.try_get_u16_le()?.into(),
            short => short.into(),
        };
        *value = String::from_utf8_lossy(row.get(..length).ok_or_else(malformed)?).into();
        row.advance(length);
    }
    answer(server).await?;
    Ok(values)
}

/// Splits at the first NUL, if there is one.
fn word(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut parts = bytes.splitn(2, |byte| *byte == 0);
    (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
}

/// Answers a log-in.
pub fn refuse(client: &mut Link, error: &io::Error) {
    put_error(client, 2, error);
}

fn put_error(client: &mut Link, number: u8, error: &io::Error) {
    let text = format!("#HY000Hyperdrive: {error}");
    put(&mut client.output, number, &[&[0xff], &1105_u16.to_le_bytes(), text.as_bytes()]);
}

/// Greets a client as a server would, and gives the user that it names.
pub async fn greet(
    client: &mut Link,
    may_be_forgotten: bool,
    dialect: Dialect,
) -> io::Result<(String, Wish)> {
    let (version, left_out, extended): (&[u8], _, _) = match dialect.is_mariadb {
        true => (b"5.5.5-10.5.2-MariaDB-hyperdrive", IS_MYSQL, EXTENDED_METADATA),
        false => (b"8.0.0-hyperdrive", 0, 0),
    };
    let optional = OPTIONAL | if dialect.tracks_sessions { SESSION_TRACK } else { 0 };
    let [a, b, c, d] = (BASIC & !left_out | optional).to_le_bytes();
    let start = &[b"\x0a", version, b"\0\0\0\0\0not used\0"].concat();
    let flags = [a, b, UTF8MB4, AUTOCOMMIT, 0, c, d, 21, 0, 0, 0, 0, 0, 0, extended, 0, 0, 0];
    put(&mut client.output, 0, &[start, &flags, b"as a secret.\0", NATIVE_PASSWORD, &[0]]);
    let (answer, _) = next(client).await?;
    let (fixed, rest) = answer.split_at_checked(32).ok_or_else(malformed)?;
    let terms = Terms {
        capabilities: BASIC | { fixed }.get_u32_le() & optional,
        collation: fixed[8],
        may_be_forgotten,
        has_extended_metadata: u32::from(fixed[0]) & IS_MYSQL == 0 && fixed[28] & extended != 0,
    };
    Ok((String::from_utf8_lossy(word(rest).0).into(), Wish::Session(pool::Terms::Mysql(terms))))
}

pub async fn serve(
    service: &Hyperdrive,
    client: &mut Link,
    config: NamespaceId,
    terms: Terms,
) -> io::Result<()> {
    let pooled = pool::Terms::Mysql(Terms { may_be_forgotten: false, ..terms });
    let (mut loan, reading) =
        service.borrow(config, &pooled).await.inspect_err(|error| refuse(client, error))?;
    put(&mut client.output, 2, &[&[0, 0, 0, AUTOCOMMIT, 0, 0, 0]]);
    let (mut session, origin) = (Session::new(Some(reading)), loan.origin.clone());
    loop {
        let mut carried =
            carry(service, client, config, &mut loan, &mut session, terms.may_be_forgotten).await;
        if let Some(error) = carried.as_ref().err().filter(|error| error.kind() == MOVED) {
            put_error(client, 1, error);
            return carried;
        }
        let is_moving = carried.is_ok() && !session.has_quit && session.may_move();
        if is_moving {
            carried = session.belongings.take_from(&mut loan.connection.link).await;
        }
        if session.leaves_no_trace() && (carried.is_ok() || !is_moving) {
            loan.reset();
        } else {
            loan.close(session.is_between_commands());
        }
        if !is_moving || carried.is_err() {
            return carried;
        }
        while client.input.len() < QUIT.len() {
            client.fill().await?;
        }
        if client.input.starts_with(&QUIT) {
            return Ok(());
        }
        let borrow = async {
            let (mut loan, reading) = service.borrow(config, &pooled).await?;
            session.begin_loan(reading.allowing(&origin)?);
            session.belongings.put_on(&mut loan.connection.link).await?;
            io::Result::Ok(loan)
        };
        loan = borrow.await.inspect_err(|error| put_error(client, 1, error))?;
    }
}

/// Returns once the client has quit, or should give its connection up.
async fn carry(
    service: &Hyperdrive,
    client: &mut Link,
    config: NamespaceId,
    Loan { connection, pool, origin, .. }: &mut Loan,
    session: &mut Session,
    may_be_forgotten: bool,
) -> io::Result<()> {
    while !session.has_quit {
        let wanted = pool.wanted.notified();
        let may_give_way = session.may_move() || may_be_forgotten && session.seems_forgotten();
        if may_give_way && client.input.is_empty() && pool.is_wanted() {
            break;
        }
        session.resume();
        tokio::select! {
            biased;
            relayed = relay(client, &mut connection.link, session) => relayed?,
            () = wanted => {}
            () = tokio::time::sleep(times::WATCH) => {}
        }
        if session.awaits_leave() {
            let reading = service.confirmed(config).await.and_then(|it| it.allowing(origin));
            session.give_leave(reading.inspect_err(|error| put_error(client, 1, error))?);
        } else if session.is_recalled() {
            Reading::of(&service.node.member, config)?.allowing(origin)?;
        }
    }
    Ok(())
}

pub fn fuzz(input: &[u8]) {
    let dialect = Dialect { is_mariadb: true, tracks_sessions: true };
    super::link::fuzz(input, async |client| greet(client, false, dialect).await, Session::new(None));
}
