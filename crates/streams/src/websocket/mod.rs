//! Joins a client's WebSocket to a process, and delivers every message that the client sent before it left.
//!
//! If a process reads messages and the end of their connection together, it ends the request before it has passed
//! them on to their object. So a client that leaves with no Close frame is followed by a ping, and the process sees
//! the end only once it has answered that. `runtime/preload/sockets.rs` holds the answer until the messages have left.
//!
//! A client whose node or process stops gets a Close frame that says so.

mod client;
mod message;
mod reader;

use std::{io, pin::pin, time::Duration};

use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split},
    time::timeout,
};
use tokio_util::{io::InspectReader, sync::CancellationToken};

pub use self::{
    client::{Client, agree_on_compression},
    message::{Kind, Message},
    reader::Dismissal,
};
use crate::pipe::{BUFFER_BYTES, carry};

/// Opcodes. Those below the first are for messages.
const CLOSE: u8 = 8;
const PING_OPCODE: u8 = 9;
const PONG: u8 = 10;
/// With a mask of zeroes.
const PING: &[u8] = b"\x89\x93\0\0\0\0the client has left";
const PING_PAYLOAD: &[u8] = PING.split_at(6).1;
const LONGEST_PONG: u64 = 125;
const PATIENCE: Duration = Duration::from_secs(10);
/// No ping can follow a frame that was cut short, so the messages before it are only given some time.
const PAUSE: Duration = Duration::from_secs(1);
const SERVICE_RESTART: u16 = 1012;

/// The node's side of one socket.
pub trait Host {
    /// Called for each frame of a message from the client.
    fn arrived(&self);
    /// Resolves if the node is stopping, when it is this socket's turn to close.
    fn stopping(&self) -> impl Future<Output = ()> + Send;
    /// Whether a process that has hung up did so by ending.
    fn has_ended(&self) -> impl Future<Output = bool> + Send;
}

pub async fn splice(client: OnUpgrade, process: OnUpgrade, host: impl Host) {
    if let Ok((client, process)) = tokio::try_join!(client, process) {
        // An error is one side going away, which the other learns when it is dropped.
        let _ = join(TokioIo::new(client), TokioIo::new(process), host).await;
    }
}

async fn join(
    client: impl AsyncRead + AsyncWrite,
    process: impl AsyncRead + AsyncWrite,
    host: impl Host,
) -> io::Result<()> {
    let ((from_client, mut to_client), (mut from_process, mut to_process)) = (split(client), split(process));
    let caught_up = CancellationToken::new();
    let inward = async {
        let (mut frames, mut is_owed) = (Frames::default(), false);
        let mut note = |opcode, _: &[u8]| {
            is_owed = opcode < CLOSE || (is_owed && opcode != CLOSE);
            if opcode < CLOSE {
                host.arrived();
            }
        };
        let from_client = InspectReader::new(from_client, |bytes| frames.follow(bytes, &mut note));
        let carried = carry(from_client, &mut to_process).await;
        if is_owed {
            if frames.is_between() {
                to_process.write_all(PING).await?;
                to_process.flush().await?;
            }
            let _ = timeout(if frames.is_between() { PATIENCE } else { PAUSE }, caught_up.cancelled()).await;
        }
        carried?;
        to_process.shutdown().await
    };
    let outward = async {
        let (mut frames, mut buffer) = (Frames::default(), Vec::with_capacity(BUFFER_BYTES));
        // A client that can't be written to may still have messages on their way in.
        let mut written = Ok(());
        let (mut stopping, mut has_closed, mut is_dismissed) = (pin!(host.stopping()), false, false);
        let ended = loop {
            let read = tokio::select! {
                biased;
                () = &mut stopping, if frames.is_between() && !has_closed => {
                    (has_closed, is_dismissed) = (true, true);
                    written = dismiss(&mut to_client, "This node is stopping.").await;
                    continue;
                }
                read = from_process.read_buf(&mut buffer) => read,
            };
            let Ok(1..) = read else { break read };
            frames.follow(&buffer, |opcode, payload| {
                has_closed |= opcode == CLOSE;
                if (opcode, payload) == (PONG, PING_PAYLOAD) {
                    caught_up.cancel();
                }
            });
            if written.is_ok() && !is_dismissed {
                written = async { to_client.write_all(&buffer).await.and(to_client.flush().await) }.await;
            }
            buffer.clear();
        };
        caught_up.cancel();
        written?;
        if frames.is_between() && !has_closed && Box::pin(host.has_ended()).await {
            return dismiss(&mut to_client, "The Worker was stopped.").await;
        }
        ended?;
        to_client.shutdown().await
    };
    tokio::try_join!(inward, outward).map(drop)
}

async fn dismiss(client: &mut (impl AsyncWrite + Unpin), reason: &str) -> io::Result<()> {
    let head = [0x80 | CLOSE, 2 + reason.len() as u8];
    client.write_all(&[&head, &SERVICE_RESTART.to_be_bytes(), reason.as_bytes()].concat()).await?;
    client.shutdown().await
}

/// Finds where frames begin in one direction of a WebSocket.
#[derive(Default)]
struct Frames {
    header: Vec<u8>,
    payload_left: u64,
}

impl Frames {
    /// `begun` is given each frame's opcode, and a pong's payload.
    fn follow(&mut self, mut bytes: &[u8], mut begun: impl FnMut(u8, &[u8])) {
        loop {
            let skipped = self.payload_left.min(bytes.len() as u64);
            self.payload_left -= skipped;
            let Some((byte, rest)) = bytes[skipped as usize..].split_first() else { return };
            bytes = rest;
            self.header.push(*byte);
            let opcode = self.header[0] & 0x0f;
            if let Some((length, payload)) = payload_of(&self.header)
                && (opcode != PONG || payload.len() as u64 == length.min(LONGEST_PONG))
            {
                begun(opcode, payload);
                self.payload_left = length - payload.len() as u64;
                self.header.clear();
            }
        }
    }

    fn is_between(&self) -> bool {
        self.header.is_empty() && self.payload_left == 0
    }
}

/// The length of a frame's payload, and as much as there is of it. `None` until the header is whole.
fn payload_of(frame: &[u8]) -> Option<(u64, &[u8])> {
    let [_, second, rest @ ..] = frame else { return None };
    let (short, mask_bytes) = (second & 0x7f, if second & 0x80 == 0 { 0 } else { 4 });
    let length_bytes = match short {
        126 => 2,
        127 => 8,
        _ => 0,
    };
    let payload = rest.get(length_bytes + mask_bytes..)?;
    let long = rest[..length_bytes].iter().map(|it| u64::from(*it)).reduce(|sum, it| sum << 8 | it);
    Some((long.unwrap_or(short.into()), payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_found_however_their_bytes_arrive() {
        let medium = [&b"\x82\xfe\x01\x00mask"[..], &[0x88; 256]].concat();
        let long = [&b"\x81\x7f\0\0\0\0\0\x01\0\x01"[..], &[0x88; 65_537]].concat();
        let bytes = [PING, &medium, b"\x80\0", &long, b"\x8a\x02hi", b"\x88\x80mask"].concat();
        for step in [1, 3, 1000, bytes.len()] {
            let (mut frames, mut seen) = (Frames::default(), Vec::new());
            bytes
                .chunks(step)
                .for_each(|chunk| frames.follow(chunk, |opcode, payload| seen.push((opcode, payload.len()))));
            assert_eq!(seen, [(9, 0), (2, 0), (0, 0), (1, 0), (PONG, 2), (CLOSE, 0)]);
            assert!(frames.is_between());
            frames.follow(&PING[..10], |_, _| ());
            assert!(!frames.is_between());
        }
    }
}
