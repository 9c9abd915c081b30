//! What the node itself says to a MySQL or MariaDB server.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use sha1::Sha1;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Dialect, EXTENDED_METADATA, IS_MYSQL, NATIVE_PASSWORD, RESET_CONNECTION, SESSION_TRACK, TLS, Terms,
    answer, next, put, row, run, word,
};
use crate::hyperdrive::{
    link::{Link, malformed},
    pool::{Connection, FULL},
    settings::{Origin, no_tls},
};

const CACHING_SHA2: &[u8] = b"caching_sha2_password";
const LONGEST_GREETING: usize = 1024;

pub fn refusal(mut packet: &[u8]) -> io::Error {
    // Too many connections: to the server, or of this user by either of two limits.
    let is_full = matches!(packet.try_get_u16_le(), Ok(1040 | 1203 | 1226));
    let text = packet.strip_prefix(b"#").and_then(|it| it.get(5..)).unwrap_or(packet);
    io::Error::new(if is_full { FULL } else { io::ErrorKind::Other }, String::from_utf8_lossy(text))
}

fn proof(plugin: &[u8], password: &[u8], challenge: &[u8]) -> io::Result<Vec<u8>> {
    let xor = |one: &[u8], other: &[u8]| one.iter().zip(other).map(|(a, b)| a ^ b).collect();
    Ok(match plugin {
        NATIVE_PASSWORD => {
            let hash = Sha1::digest(password);
            xor(&hash, &Sha1::digest([challenge, &Sha1::digest(hash)].concat()))
        }
        CACHING_SHA2 => {
            let hash = Sha256::digest(password);
            xor(&hash, &Sha256::digest([&Sha256::digest(hash)[..], challenge].concat()))
        }
        b"sha256_password" | b"mysql_clear_password" => [password, &[0]].concat(),
        _ => return Err(io::Error::other(format!("the plug-in {} is not supported", plugin.escape_ascii()))),
    })
}

pub async fn log_in(origin: &Origin, terms: Terms) -> io::Result<Connection> {
    let mut plain = origin.dial().await?;
    let mut greeting = vec![0; LONGEST_GREETING.min(plain.read_u32_le().await? as usize)];
    plain.read_exact(&mut greeting).await?;
    let fields = match &greeting[..] {
        [0xff, error @ ..] => return Err(refusal(error)),
        [10, rest @ ..] => word(rest).1.get(..43).ok_or_else(malformed)?,
        _ => return Err(malformed()),
    };
    let offered = u32::from_le_bytes([fields[13], fields[14], fields[18], fields[19]]);
    if offered & TLS == 0 {
        return Err(no_tls());
    }
    let dialect = Dialect {
        is_mariadb: offered & IS_MYSQL == 0 && fields[27] & EXTENDED_METADATA != 0,
        tracks_sessions: offered & SESSION_TRACK != 0,
    };
    if terms.has_extended_metadata && !dialect.is_mariadb
        || terms.capabilities & SESSION_TRACK & !offered != 0
    {
        return Err(io::Error::other(
            "the database is now of another kind; update the config, and connect again",
        ));
    }
    let (left_out, extended) =
        if terms.has_extended_metadata { (IS_MYSQL, EXTENDED_METADATA) } else { (0, 0) };
    let challenge = [&fields[4..12], &fields[31..]].concat();
    let (flags, longest) =
        ((terms.capabilities & !left_out | TLS).to_le_bytes(), (1_u32 << 30).to_le_bytes());
    let (fixed, mut request) = (
        [&flags[..], &longest, &[terms.collation], &[0; 19], &[extended, 0, 0, 0]].concat(),
        BytesMut::new(),
    );
    put(&mut request, 1, &[&fixed]);
    plain.write_all(&request).await?;

    let mut link = origin.secure(plain).await?;
    put(&mut link.output, 2, &[&fixed, &account(origin, &challenge)?, CACHING_SHA2, &[0]]);
    authenticate(&mut link, origin).await?;
    // A reset doesn't run `init_connect`, and forgets what the log-in said of these three.
    let asked = "select @@init_connect, @@character_set_client, @@collation_connection, @@sql_mode";
    let renewal = row(&mut link, asked).await.ok().and_then(|[on_connect, names, collation, mode]| {
        on_connect
            .is_empty()
            .then(|| format!("set names '{names}' collate '{collation}', sql_mode = '{mode}'"))
    });
    Ok(Connection { link, greeting: Bytes::new(), key: Bytes::new(), dialect, renewal })
}

/// Ends its transaction, and frees its statements, variables and locks. Its database and roles stay.
pub async fn reset(Connection { link, renewal, .. }: &mut Connection) -> io::Result<()> {
    let renewal = renewal.as_ref().ok_or(io::ErrorKind::Unsupported)?;
    put(&mut link.output, 0, &[&[RESET_CONNECTION]]);
    answer(link).await?;
    run(link, renewal).await.map(drop)
}

/// The user, the proof of its password, and the database. A server that wants another plug-in says so.
fn account(Origin { config, password, .. }: &Origin, challenge: &[u8]) -> io::Result<Vec<u8>> {
    let proof = proof(CACHING_SHA2, password, challenge)?;
    Ok([config.user.as_bytes(), &[0, proof.len() as u8], &proof, config.database.as_bytes(), &[0]].concat())
}

async fn authenticate(link: &mut Link, origin: &Origin) -> io::Result<()> {
    loop {
        let (packet, number) = next(link).await?;
        match &packet[..] {
            [0, ..] => return Ok(()),
            [0xff, error @ ..] => return Err(refusal(error)),
            [0xfe, switch @ ..] => {
                let (plugin, challenge) = word(switch);
                let challenge = challenge.get(..20).unwrap_or(challenge);
                put(&mut link.output, number, &[&proof(plugin, &origin.password, challenge)?]);
            }
            // The proof matched the server's cache, or else it wants the password itself.
            [1, 3] => {}
            [1, 4] => put(&mut link.output, number, &[&origin.password, &[0]]),
            _ => return Err(malformed()),
        }
    }
}
