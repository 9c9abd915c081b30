//! The one path of a call to its object's owner. A call that may have run is sent again only if
//! it is [repeatable](Call::REPEATABLE).

use std::{sync::Arc, time::Duration};

use axum::{Router, body::Body, extract::DefaultBodyLimit, routing::post};
use bytes::Bytes;
use http::{Request, StatusCode};
use leasehold_member::{Miss, Owner, Patience, RouteError};
use leasehold_model::{Address, CallError, Epoch};
use leasehold_storage::Storage;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Call, Failure, Native, NativeNode, Object, Place, cbor, doubt};

/// Longer than a failover, so that one is waited out.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a call waits for an owner. It ends within [`PATIENCE`], so that one that was never sent can say so.
const HOLD: Duration = Duration::from_secs(28);
const MESSAGE_BYTES: usize = 64 << 20;

/// Why an owner gave no reply.
#[derive(Clone, Debug)]
pub enum Unserved {
    /// The call did not run, and its shard is moving or has moved.
    NotHere,
    Failed(Failure),
}

#[derive(Serialize, Deserialize)]
struct Envelope<C> {
    place: Place,
    epoch: Epoch,
    call: C,
}

#[derive(Serialize, Deserialize)]
enum Outcome<R> {
    Reply(R),
    NotHere(Epoch),
    Failed(Failure),
}

impl NativeNode {
    /// Sends a message to a [`NativeNode::receiver`] on another node.
    pub async fn send<R: DeserializeOwned>(
        &self,
        to: &Address,
        name: &str,
        message: &impl Serialize,
    ) -> Result<R, CallError> {
        let unknown = |error: &dyn std::error::Error| CallError::OutcomeUnknown(error.to_string());
        let request = Request::post(path(name)).body(Body::from(cbor::encode(message)));
        let response = self.peers.request(to, request.expect("the path is ours")).await?;
        if !response.status().is_success() {
            return Err(CallError::NotSent(format!("{to} refused {name}: {}", response.status())));
        }
        let body = axum::body::to_bytes(response.into_body(), MESSAGE_BYTES).await;
        cbor::decode(&body.map_err(|error| unknown(&error))?).map_err(|error| unknown(&error))
    }

    /// The route that answers [`NativeNode::send`].
    pub fn receiver<M, F>(name: &str, answer: impl Fn(M) -> F + Clone + Send + Sync + 'static) -> Router
    where
        M: DeserializeOwned + Send,
        F: Future<Output: Serialize> + Send,
    {
        let handle = async move |body: Bytes| {
            let message = cbor::decode(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
            Ok::<_, StatusCode>(cbor::encode(&answer(message).await))
        };
        Router::new().route(&path(name), post(handle).layer(DefaultBodyLimit::max(MESSAGE_BYTES)))
    }
}

fn path(name: &str) -> String {
    format!("/services/{name}")
}

impl NativeNode {
    /// Makes a call on an object's owner, once at most: by `here` if that is this node, and
    /// otherwise by the [`NativeNode::as_owner`] route of the same name.
    pub async fn on_owner<R, F>(
        &self,
        name: &str,
        patience: Patience,
        place: Place,
        call: &impl Serialize,
        here: impl Fn(Storage) -> F,
    ) -> Result<R, Failure>
    where
        R: DeserializeOwned,
        F: Future<Output = Result<R, Unserved>>,
    {
        let here = &here;
        let attempt = |owner, _| async move {
            let outcome = match owner {
                Owner::Local(storage) => self.outcome(place, here(storage).await),
                Owner::Remote { address, epoch } => {
                    let reach = async { self.peers.reach(&address).await.ok() };
                    self.member.dial(place.shard, epoch, reach).await?;
                    match self.send(&address, name, &Envelope { place, epoch, call }).await {
                        Ok(outcome) => outcome,
                        Err(CallError::NotSent(_)) => return Err(Miss::NotSent),
                        Err(CallError::OutcomeUnknown(_)) => Outcome::Failed(Failure::OutcomeUnknown),
                    }
                }
            };
            match outcome {
                Outcome::Reply(reply) => Ok(reply),
                Outcome::NotHere(epoch) => Err(Miss::NotHere { epoch }),
                Outcome::Failed(failure) => Err(Miss::Failed(failure)),
            }
        };
        self.member.route(HOLD, patience, place.shard, attempt).await.map_err(|error| match error {
            RouteError::Unavailable => Failure::Unavailable,
            RouteError::Cut => Failure::OutcomeUnknown,
            RouteError::Failed(failure) => failure,
        })
    }

    pub fn as_owner<C, R, F>(
        &self,
        name: &str,
        here: impl Fn(Storage, Place, C) -> F + Clone + Send + Sync + 'static,
    ) -> Router
    where
        C: DeserializeOwned + Send,
        R: Serialize,
        F: Future<Output = Result<R, Unserved>> + Send,
    {
        let owner = Arc::new((self.clone(), here));
        Self::receiver(name, move |Envelope { place, epoch, call }| {
            let owner = owner.clone();
            async move {
                let (node, here) = &*owner;
                match node.member.hosting(place.shard, epoch).await {
                    Ok(storage) => node.outcome(place, here(storage, place, call).await),
                    Err(not_here) => Outcome::NotHere(not_here.epoch),
                }
            }
        })
    }

    fn outcome<R>(&self, place: Place, result: Result<R, Unserved>) -> Outcome<R> {
        match result {
            Ok(reply) => Outcome::Reply(reply),
            Err(Unserved::NotHere) => Outcome::NotHere(self.member.epoch(place.shard)),
            Err(Unserved::Failed(failure)) => Outcome::Failed(failure),
        }
    }
}

impl<O: Object> Native<O> {
    /// Runs a call on its object's owner. A reply means that what it saw and did is saved.
    pub async fn call<C: Call<Object = O>>(&self, place: Place, call: C) -> Result<C::Reply, Failure> {
        let node = self.node();
        let here = |storage| self.run_here(storage, place, call.clone());
        let attempt = || node.on_owner(C::NAME, Patience::LastAnswers, place, &call, here);
        let attempts = async {
            if C::REPEATABLE {
                doubt::repeat(&node.env, C::is_refusal, attempt).await
            } else {
                attempt().await
            }
        };
        let result = tokio::time::timeout(PATIENCE, attempts).await.unwrap_or(Err(Failure::OutcomeUnknown));
        if result.is_err() {
            metrics::counter!("leasehold_native_calls_failed_total", "call" => C::NAME).increment(1);
        }
        result
    }

    /// The route by which other nodes make this call.
    pub fn route<C: Call<Object = O>>(&self) -> Router {
        let native = self.clone();
        self.node().as_owner(C::NAME, move |storage, place, call: C| {
            let native = native.clone();
            async move { native.run_here(storage, place, call).await }
        })
    }
}
