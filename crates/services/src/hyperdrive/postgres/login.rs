//! What the node itself says to a Postgres server.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use leasehold_model::Env;
use postgres_protocol::{
    authentication::{
        md5_hash,
        sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256},
    },
    message::frontend,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{CANCEL, put};
use crate::hyperdrive::{
    link::{BACKLOG_BYTES, Link, malformed},
    pool::{Connection, FULL},
    settings::{Origin, no_tls},
};

async fn connect(origin: &Origin) -> io::Result<Link> {
    let (mut plain, mut request) = (origin.dial().await?, BytesMut::new());
    frontend::ssl_request(&mut request);
    plain.write_all(&request).await?;
    if plain.read_u8().await? == b'S' { origin.secure(plain).await } else { Err(no_tls()) }
}

/// The next message's tag and body, or the error that it reports.
async fn next(server: &mut Link) -> io::Result<(u8, BytesMut)> {
    let mut head = server.take(5).await?;
    let (tag, length) = (head.get_u8(), head.get_u32() as usize);
    let body = server.take(length.checked_sub(4).ok_or_else(malformed)?).await?;
    if tag != b'E' {
        return Ok((tag, body));
    }
    let field =
        |name| body[..].split(|byte| *byte == 0).find_map(|it| it.strip_prefix(&[name])).unwrap_or_default();
    let kind = if field(b'C') == b"53300" { FULL } else { io::ErrorKind::Other };
    Err(io::Error::new(kind, String::from_utf8_lossy(field(b'M'))))
}

pub async fn log_in(origin: &Origin, parameters: &[(String, String)]) -> io::Result<Connection> {
    let (mut link, Origin { config, password, .. }) = (connect(origin).await?, origin);
    let mut all = vec![("user", &*config.user), ("database", &config.database)];
    all.extend(parameters.iter().map(|(name, value)| (&**name, &**value)));
    frontend::startup_message(all, &mut link.output)?;
    let (mut scram, mut greeting, mut key) = (None::<ScramSha256>, BytesMut::new(), Bytes::new());
    let mut has_hashed = false;
    loop {
        match next(&mut link).await? {
            (b'R', mut body) => match body.try_get_u32()? {
                // A server that began SCRAM must prove that it knows the password too.
                0 if scram.is_none() => {}
                3 => frontend::password_message(password, &mut link.output)?,
                5 => {
                    let hash = md5_hash(config.user.as_bytes(), password, body.try_get_u32()?.to_be_bytes());
                    frontend::password_message(hash.as_bytes(), &mut link.output)?;
                }
                10 => {
                    let scram = scram.insert(ScramSha256::new(password, ChannelBinding::unsupported()));
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut link.output)?;
                }
                11 if !std::mem::replace(&mut has_hashed, true) => {
                    let mut begun = scram.take().ok_or_else(malformed)?;
                    let hashed = Env::system().offload(move || begun.update(&body).map(|()| begun)).await?;
                    frontend::sasl_response(scram.insert(hashed).message(), &mut link.output)?;
                }
                12 => scram.take().ok_or_else(malformed)?.finish(&body)?,
                _ => {
                    return Err(io::Error::other(
                        "the database takes neither SCRAM, MD5 nor a plain password",
                    ));
                }
            },
            (b'S', body) if greeting.len() < BACKLOG_BYTES => put(&mut greeting, b'S', &body),
            (b'K', body) => key = Bytes::copy_from_slice(&body),
            (b'Z', _) if scram.is_none() => {
                return Ok(Connection {
                    renewal: None,
                    link,
                    greeting: greeting.freeze(),
                    key,
                    dialect: Default::default(),
                });
            }
            (b'N' | b'v', _) => {}
            _ => return Err(malformed()),
        }
    }
}

/// Anything but the reset's own answer fails it, so that no answer to one session is left for the next.
/// `DISCARD ALL` keeps the seed of `random()`. It goes last, so that `pg_stat_activity` doesn't show the new one.
pub async fn reset(server: &mut Link) -> io::Result<()> {
    let seed = i64::from_le_bytes(Env::system().random_bytes()) as f64 / i64::MAX as f64;
    frontend::query(&format!("SELECT pg_catalog.setseed('{seed}')"), &mut server.output)?;
    frontend::query("DISCARD ALL", &mut server.output)?;
    let answers: [(u8, &[u8]); 6] = [
        (b'T', b"\0\x01setseed\0"),
        (b'D', b""),
        (b'C', b"SELECT"),
        (b'Z', b"I"),
        (b'C', b"DISCARD ALL\0"),
        (b'Z', b"I"),
    ];
    for (expected, start) in answers {
        loop {
            match next(server).await? {
                (b'S' | b'N' | b'A', _) => {}
                (tag, body) if tag == expected && body.starts_with(start) => break,
                _ => return Err(malformed()),
            }
        }
    }
    Ok(())
}

pub async fn cancel(origin: &Origin, key: &[u8]) -> io::Result<()> {
    let mut link = connect(origin).await?;
    link.output.put_u32(key.len() as u32 + 8);
    link.output.put_u32(CANCEL);
    link.output.put_slice(key);
    // The only answer is the connection's end.
    link.fill().await
}
