//! What two processes settle after TLS and before any request: that they belong to one cluster.
//! The secret doesn't show that, since a cluster that runs on a copy of the bucket has it too.
//!
//! Each end sends a greeting, judges the other's, and sends its verdict: nothing, or why it refuses.
//! Each message is two bytes of length, big-endian, and then that many bytes.

use std::{io, sync::Arc};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Secret;

#[async_trait::async_trait]
pub trait Admission: Send + Sync + 'static {
    fn greeting(&self) -> Vec<u8>;
    /// `None` is a peer that sends no greeting.
    async fn judge(&self, greeting: Option<&[u8]>) -> Result<(), String>;
    /// This process accepted the greeting, and the peer has said whether it accepts this one's.
    fn answered(&self, greeting: &[u8], is_accepted: bool);
}

/// What a process shows its peers, and asks of them.
#[derive(Clone)]
pub struct Credentials {
    pub secret: Secret,
    /// With none, the secret is enough, and no greeting is sent.
    pub admission: Option<Arc<dyn Admission>>,
}

impl From<Secret> for Credentials {
    fn from(secret: Secret) -> Self {
        Self { secret, admission: None }
    }
}

impl From<&Secret> for Credentials {
    fn from(secret: &Secret) -> Self {
        secret.clone().into()
    }
}

impl Credentials {
    pub(crate) async fn admit(
        &self,
        peer_greets: bool,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let Some(admission) = &self.admission else { return Ok(()) };
        if !peer_greets {
            return admission.judge(None).await.map_err(io::Error::other);
        }
        send(stream, &admission.greeting()).await?;
        let greeting = receive(stream).await?;
        let verdict = admission.judge(Some(&greeting)).await;
        send(stream, verdict.as_ref().err().map_or(&[], String::as_bytes)).await?;
        // A refuser reads too, or closing would reset the connection before its reason was read.
        let refusal = receive(stream).await;
        verdict.map_err(io::Error::other)?;
        let refusal = refusal?;
        admission.answered(&greeting, refusal.is_empty());
        let refused =
            || io::Error::other(format!("it says of this process: {}", String::from_utf8_lossy(&refusal)));
        refusal.is_empty().then_some(()).ok_or_else(refused)
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &[u8]) -> io::Result<()> {
    let length = u16::try_from(message.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes(), message].concat()).await?;
    stream.flush().await
}

async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut message).await?;
    Ok(message)
}
