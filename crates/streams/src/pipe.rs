//! Carries bytes between two connections, and delivers all that one sent before it broke.
//!
//! Tokio's `copy` reads ahead while a write waits, and drops what it holds if that read fails. A TLS
//! peer that closes with no `close_notify` fails it, so a slow reader would lose the last bytes.

use std::io;

use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};

pub(crate) const BUFFER_BYTES: usize = 8 << 10;

/// Joins two upgraded connections until both have ended.
pub async fn splice(one: OnUpgrade, other: OnUpgrade) {
    if let Ok((one, other)) = tokio::try_join!(one, other) {
        join(TokioIo::new(one), TokioIo::new(other)).await;
    }
}

/// Joins two connections until both have ended.
pub async fn join(one: impl AsyncRead + AsyncWrite, other: impl AsyncRead + AsyncWrite) {
    let ((from_one, to_one), (from_other, to_other)) = (split(one), split(other));
    // An error is one side going away, which the other learns when it is dropped.
    let _ = tokio::try_join!(carry_to_end(from_one, to_other), carry_to_end(from_other, to_one));
}

/// Passes the end of `from` on too.
pub async fn carry_to_end(from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    match carry(from, &mut to).await {
        // Many servers end TLS with no `close_notify`, and that is no reset.
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => to.shutdown().await.and(Err(error)),
        Err(error) => Err(error),
        Ok(()) => to.shutdown().await,
    }
}

pub async fn carry(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        to.write_all(&buffer).await?;
        to.flush().await?;
        buffer.clear();
    }
    Ok(())
}
