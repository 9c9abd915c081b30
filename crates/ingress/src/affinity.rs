//! An experiment: sends a request to the owner of the object that its URL called last time.
//!
//! With `LEASEHOLD_AFFINITY=node` the handler runs in that node's stateless process. With `process`
//! it runs in the object's own process, as a visit to the object: admitted, gated and cut as a call
//! is. Only then, and only to that object, is the call native.

use std::{collections::HashMap, sync::Arc};

use axum::{body::Body, response::IntoResponse};
use http::{HeaderValue, Request, Response};
use leasehold_control::Owner;
use leasehold_model::{Address, Kind, ObjectKey, ShardId};
use leasehold_objects::{Caller, Objects};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Ingress, refusal::Refusal, resolve::Target};

const LEARN: &str = "leasehold-learn";
const MOST_URLS: usize = 100_000;
const LONGEST_BODY: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Off,
    Node,
    Process,
}

pub(crate) struct Affinity {
    mode: Mode,
    objects: Objects,
    /// `None` for a URL that calls no one object.
    learned: Mutex<HashMap<u64, Option<ObjectKey>>>,
}

impl Affinity {
    pub fn new(objects: Objects) -> Self {
        let mode = match std::env::var("LEASEHOLD_AFFINITY").as_deref() {
            Ok("node") => Mode::Node,
            Ok("process") => Mode::Process,
            _ => Mode::Off,
        };
        Self { mode, objects, learned: Mutex::default() }
    }
}

fn url_key(target: &Target, request: &Request<Body>) -> u64 {
    xxh3_64_with_seed(request.uri().path().as_bytes(), xxh3_64_with_seed(&target.function.0, 0))
}

impl Ingress {
    fn predict(&self, target: &Target, request: &Request<Body>) -> Option<(ShardId, ObjectKey)> {
        if self.affinity.mode == Mode::Off || request.headers().contains_key("upgrade") {
            return None;
        }
        let key = (*self.affinity.learned.lock().get(&url_key(target, request))?)?;
        Some((key.shard(target.tenant.group), key))
    }

    pub(crate) fn likely_owner(&self, target: &Target, request: &Request<Body>) -> Option<Address> {
        match self.member.owner(self.predict(target, request)?.0)? {
            Owner::Remote { address, .. } => Some(address),
            Owner::Local(_) => None,
        }
    }

    pub(crate) async fn run_near(&self, target: &Target, mut request: Request<Body>) -> Response<Body> {
        if let Some((shard, key)) = self.predict(target, &request)
            && self.affinity.mode == Mode::Process
            && matches!(self.member.owner(shard), Some(Owner::Local(_)))
            && let Ok(visit) = self.affinity.objects.enter(shard, key, None, Caller::Outside).await
            && visit.process().version().id == target.version
        {
            let run = async {
                let (head, body) = visit.process().fetch_beside(key, request).await.ok()?.into_parts();
                let body = axum::body::to_bytes(body, LONGEST_BODY).await.ok()?;
                visit.gate().pass().await.ok()?;
                Some(Response::from_parts(head, body.into()))
            };
            let answer = tokio::select! { answer = run => answer, () = visit.cut() => None };
            return answer.unwrap_or_else(|| Refusal::NodeLost.into_response());
        }
        let url = url_key(target, &request);
        let is_new = self.affinity.mode != Mode::Off && !self.affinity.learned.lock().contains_key(&url);
        if is_new {
            request.headers_mut().insert(LEARN, HeaderValue::from_static("1"));
        }
        let mut response = self.runtimes.fetch(&target.tenant, target.version, request).await.into_response();
        if is_new {
            let key = response.headers_mut().remove(LEARN).and_then(|called| self.checked(target, &called));
            let mut learned = self.affinity.learned.lock();
            if learned.len() >= MOST_URLS {
                learned.clear();
            }
            learned.insert(url, key);
        }
        response
    }

    fn checked(&self, target: &Target, called: &HeaderValue) -> Option<ObjectKey> {
        let (namespace, id) = called.to_str().ok()?.split_once('/')?;
        let key = ObjectKey { kind: Kind::Durable, namespace: namespace.parse().ok()?, id: id.parse().ok()? };
        let catalog: Arc<_> = self.member.catalog();
        (catalog.namespace(key.namespace)?.tenant == target.tenant.id).then_some(key)
    }
}
