//! What a node tells a process about the objects that it hosts. `glue/calls/objects.js` obeys.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::OptionFuture;
use leasehold_model::ObjectKey;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Process, Request, Response, RunError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// The first order. It marks the isolate that holds the grants.
    Begin,
    /// Fails if workerd has replaced that isolate, which it does without a word.
    Check,
    /// From now on the object is constructed from its class, with `name` as `ctx.id.name`.
    Grant { key: ObjectKey, name: Option<String> },
    /// Fails, and takes the grant back, unless an instance has been made under it.
    Confirm(ObjectKey),
    /// From now on it is constructed inert: it runs no user code and writes nothing.
    Revoke(ObjectKey),
    /// Constructs the object if it is asleep, which arms its alarm. workerd counts it as a use.
    Wake(ObjectKey),
    /// Until the object is revoked, the alarm for this time counts as having failed so often already.
    CountFailures { key: ObjectKey, alarm_ms: u64, failures: u32 },
    /// Deletes the object's alarm.
    Disarm(ObjectKey),
    /// Ends the object's instance, be it real or inert.
    Abort(ObjectKey),
    /// Fails with the kind of work that the object has pending, if it may have any. It wakes no object.
    Look(Look),
    /// Until the object is revoked, its alarms don't run, and so are left for its next process. After this long, if ever, it
    /// may start one more, if it still has promised work.
    StopAlarms(ObjectKey, Option<Duration>),
    /// Takes that back.
    ResumeAlarms(ObjectKey),
    /// Fails with the milliseconds for which its alarm has been running, if it is, and still counts as promised work.
    TimeAlarm(ObjectKey),
    /// Its alarms wait for so long, unless it has promised work that could be waiting for one.
    PauseAlarms(ObjectKey, Duration),
    /// The alarm that is running counts as background work from now on.
    DemoteAlarm(ObjectKey),
    /// Fails unless Cloudflare would keep the object for its work, at its compatibility date.
    MayStay(Look),
    /// Before a grant: its first instance is to have these WebSockets, and perhaps the first feed.
    ExpectSockets { key: ObjectKey, list: Box<SocketList>, has_feed: bool },
    /// Breaks those of them that nobody has joined, which wakes the object.
    DismissSockets(ObjectKey),
    /// These have ended.
    ForgetSockets(ObjectKey, Vec<String>),
    /// Before a revocation: its sockets are to be remembered until they have been listed.
    KeepSockets(ObjectKey),
    /// Stops the object's code for good, and lets those sockets send what they have queued.
    Freeze(ObjectKey),
    /// Fails with how many batches it has gathered, a space, and how many seats it has given out. From now on, it sends
    /// nothing on a feed with this number or a lower one.
    CountBatches(ObjectKey, u64),
}

impl Order {
    /// As the glue reads it.
    pub fn encode(&self) -> Value {
        let with_time = |order, ObjectKey { namespace, id, .. }: &ObjectKey, time: Option<Duration>| json!({ "do": order, "namespace": namespace, "id": id, "ms": time.map(|time| time.as_millis()) });
        let about_sockets = |verb, key: &ObjectKey, sockets: Value| json!({ "do": verb, "namespace": key.namespace, "id": key.id, "sockets": sockets });
        let (verb, key, name) = match self {
            Self::Begin => return json!({ "do": "begin" }),
            Self::Check => return json!({ "do": "check" }),
            Self::Grant { key, name } => ("grant", key, name.as_deref()),
            Self::CountFailures { key: ObjectKey { namespace, id, .. }, alarm_ms, failures } => {
                let failed = json!({ "time": alarm_ms, "count": failures });
                return json!({ "do": "count", "namespace": namespace, "id": id, "failed": failed });
            }
            Self::PauseAlarms(key, time) => return with_time("pause", key, Some(*time)),
            Self::StopAlarms(key, time) => return with_time("leaving", key, *time),
            Self::Look(look) => return look.encode("look"),
            Self::MayStay(look) => return look.encode("stay"),
            Self::ExpectSockets { key, list, has_feed } => {
                let mut list = json!(list);
                list["hasFeed"] = json!(has_feed);
                return about_sockets("expect", key, list);
            }
            Self::ForgetSockets(key, ids) => return about_sockets("forget", key, json!(ids)),
            Self::CountBatches(key, feed) => return about_sockets("batches", key, json!(feed)),
            Self::DismissSockets(key) => ("dismiss", key, None),
            Self::Freeze(key) => ("freeze", key, None),
            Self::KeepSockets(key) => ("keep", key, None),
            Self::Confirm(key) => ("confirm", key, None),
            Self::ResumeAlarms(key) => ("resume", key, None),
            Self::TimeAlarm(key) => ("time", key, None),
            Self::DemoteAlarm(key) => ("demote", key, None),
            Self::Disarm(key) => ("disarm", key, None),
            Self::Revoke(key) => ("revoke", key, None),
            Self::Wake(key) => ("wake", key, None),
            Self::Abort(key) => ("abort", key, None),
        };
        json!({ "do": verb, "namespace": key.namespace, "id": key.id, "name": name })
    }
}

/// An object's hibernatable WebSockets, in the order of their acceptance. `glue/calls/hibernation.js` reads the texts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SocketList {
    pub settings: String,
    /// The message that workerd answers without waking the object.
    pub auto_request: Option<String>,
    pub sockets: Vec<ListedSocket>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSocket {
    pub id: String,
    pub about: String,
    /// Present if a freeze found it open, with nothing queued and no handler running.
    pub stopped: Option<Stopped>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Stopped {
    Joined,
    Expected,
}

/// Each has about a quarter of a million characters, and the glue holds 16 million.
const MOST_PAGES: usize = 128;
const MOST_LISTED_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Look {
    pub key: ObjectKey,
    pub has_facets: bool,
    /// Whether its process is being replaced, which `[onHibernate]` is told.
    pub is_retired: bool,
    /// Work that has been promised within this time doesn't count as such.
    pub ago: Duration,
    /// Changes with each of the object's calls, after which `[onHibernate]` has to run again.
    pub turnover: u64,
}

impl Look {
    fn encode(&self, verb: &str) -> Value {
        let asked = json!({ "hasFacets": self.has_facets, "isRetired": self.is_retired, "agoMs": self.ago.as_millis(), "turnover": self.turnover });
        json!({ "do": verb, "namespace": self.key.namespace, "id": self.key.id, "asked": asked })
    }
}

/// For each order, what went wrong.
pub type Answer = Vec<Result<(), String>>;

impl Process {
    /// Sends a request to the D1 database that this process hosts. The answer is not gated.
    pub async fn fetch_database(&self, key: ObjectKey, mut request: Request) -> Result<Response, RunError> {
        let object = key.to_string().try_into().map_err(RunError::not_started)?;
        request.headers_mut().insert("leasehold-object", object);
        let (response, connection) = self.connections().send(request).await?;
        // It is not used again until this body has been read.
        self.connections().keep(connection);
        Ok(response.map(axum::body::Body::new))
    }

    /// It wakes no object. One that has been revoked is listed only once.
    pub async fn list_sockets(&self, key: ObjectKey) -> Result<SocketList, RunError> {
        let (mut sockets, mut bytes) = (Vec::new(), 0);
        for _ in 0..MOST_PAGES {
            let order =
                json!([{ "do": "list", "namespace": key.namespace, "id": key.id, "sockets": sockets.len() }]);
            let ([page], _): ([SocketList; 1], u32) = self.call("/", order.to_string().into()).await?;
            if page.sockets.is_empty() {
                return Ok(SocketList { sockets, ..page });
            }
            bytes +=
                page.sockets.iter().map(|it| size_of_val(it) + it.id.len() + it.about.len()).sum::<usize>();
            if bytes > MOST_LISTED_BYTES {
                break;
            }
            sockets.extend(page.sockets);
        }
        Err(RunError::failed("the list of sockets is too long"))
    }

    /// Carries out orders. Grants and revocations take effect in
    /// the order given, and the rest run side by side. The answer is not gated.
    pub async fn order(&self, orders: &[Order]) -> Result<Answer, RunError> {
        if orders.iter().any(|order| matches!(order, Order::Look(_))) {
            let ended = self.life().end_answered_calls.lock().as_ref().map(|end| end());
            OptionFuture::from(ended).await;
        }
        let body = orders.iter().map(Order::encode).collect::<Value>().to_string();
        let (errors, alarms_ended): (Vec<Option<String>>, u32) = self.call("/", body.into()).await?;
        self.life().alarms_ended.fetch_max(alarms_ended, Relaxed);
        if errors.len() != orders.len() {
            return Err(RunError::failed("the process didn't answer every order"));
        }
        Ok(errors.into_iter().map(|error| error.map_or(Ok(()), Err)).collect())
    }
}
