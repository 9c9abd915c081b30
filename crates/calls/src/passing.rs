//! Stubs that are passed in calls travel by address, so that they outlive their sender.
//!
//! workerd writes such a stub as a token that no other process can open. A process's translator swaps
//! each token that leaves for its [`Destination`], and each destination that arrives for a token.
//! It asks the process itself, whose half of this is `glue/calls/passing.js`.

use std::sync::Arc;

use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_model::version::Version;
use leasehold_runtime::{ProcessId, config::STUB_PROXY};
use serde_json::json;

use crate::{
    CallsNode,
    address::Target,
    destination::{Destination, Props},
    failure::Failure,
    wire::{
        Malformed,
        values::{self, Value},
        workerd::Recipient,
    },
};

/// Starts a destination that stands where a token was.
const MAGIC: &[u8] = b"LHD1";
/// Questions that one message puts to its process at a time.
const QUESTIONS_AT_ONCE: usize = 16;
/// What the stubs of one batch of messages may come to, props included.
const MAX_BYTES: usize = 4 << 20;

const TOO_LARGE: Failure = Failure::permanent("The stubs in this call, with their props, exceed 4 MiB.");
const NESTED: Failure = Failure::permanent("An entrypoint with a stub in its props can't be passed on.");

#[derive(Clone)]
pub struct StubTranslator {
    pub node: Arc<CallsNode>,
    pub process: ProcessId,
    pub version: Arc<Version>,
}

impl StubTranslator {
    /// Frames from the process, as any other can be given them. `None` if they hold no stub.
    pub async fn export(&self, frames: &[u8]) -> Result<Option<BytesMut>, Failure> {
        swap(frames, |token| async move {
            let destination = postcard::to_stdvec(&self.identify(token).await?).expect("it is plain data");
            Ok([MAGIC, &destination].concat())
        })
        .await
    }

    /// Frames from elsewhere, as the process can be given them. `None` if they hold no stub.
    pub async fn import(&self, frames: &[u8]) -> Result<Option<BytesMut>, Failure> {
        swap(frames, |token| async move {
            let target =
                self.node.signer.seal(self.version.tenant, token.strip_prefix(MAGIC).ok_or(Malformed)?);
            // Above the numbers of the glue's own stubs, and exact in JavaScript.
            let stub = rand::random_range(1_u64 << 52..1 << 53);
            let made =
                self.ask(json!({ "translator": true, "target": target, "stub": stub }), "make", None).await?;
            Ok(made.tokens.into_iter().next().ok_or(Malformed)?)
        })
        .await
    }

    /// Ends once the process has started the calls that it was sent before, or has gone.
    pub async fn ping(&self) {
        _ = self.ask(json!({ "translator": true }), "ping", None).await;
    }

    async fn identify(&self, token: &[u8]) -> Result<Destination, Failure> {
        let ask = |method| self.ask(json!({ "translator": true }), method, Some(token));
        let target: Target = ask("target").await?.text()?.parse()?;
        let has_props = matches!(target, Target::Entrypoint { .. });
        let mut destination = self.node.signer.check(&self.version, target)?;
        if let (true, Destination::Service(service)) = (has_props, &mut destination) {
            let Value { serialized, tokens } = ask("props").await?;
            service.props = Some(tokens.is_empty().then_some(Props::Cloned(serialized)).ok_or(NESTED)?);
        }
        Ok(destination)
    }

    async fn ask(
        &self,
        props: serde_json::Value,
        method: &str,
        token: Option<&[u8]>,
    ) -> Result<Value, Failure> {
        let props = Props::Json(props.to_string());
        let recipient = Recipient::Entrypoint { name: Some(STUB_PROXY), props: Some(&props) };
        let switch = self.node.switches.to(&self.node, self.process, &self.version);
        let line = switch.dial(recipient, None, &mut values::question(method, token), None)?;
        loop {
            if let Some(answer) = values::answer(&line.receive_as_sent().await?.frames) {
                return answer;
            }
        }
    }
}

async fn swap<'a, Swapped: Future<Output = Result<Vec<u8>, Failure>> + Send>(
    frames: &'a [u8],
    swap: impl FnMut(&'a [u8]) -> Swapped + Send,
) -> Result<Option<BytesMut>, Failure> {
    let tokens = values::tokens(frames);
    if tokens.is_empty() {
        return Ok(None);
    }
    // Boxed, so that calls without stubs don't carry room for it.
    let mut swapping = stream::iter(tokens).map(swap).buffered(QUESTIONS_AT_ONCE).boxed();
    let (mut swapped, mut bytes) = (Vec::new(), 0);
    while let Some(token) = swapping.try_next().await? {
        bytes += token.len();
        if bytes > MAX_BYTES {
            return Err(TOO_LARGE);
        }
        swapped.push(token);
    }
    Ok(Some(values::replace_tokens(frames, &swapped)?))
}
