//! Rules that send a message to a queue when a bucket's objects change. [`super::outbox`] carries them out.

use axum::{Router, routing::get};
use bytes::Bytes;
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Reply, Result, ensure, ok, time, uuid},
};
use leasehold_model::{NamespaceId, catalog::Namespace};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{service::BUCKETS, settings::BucketSettings};
use crate::queue::QUEUES;

const MOST_RULES: usize = 100;
const NO_RULES: u32 = 11015;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Action {
    PutObject,
    CopyObject,
    CompleteMultipartUpload,
    DeleteObject,
    LifecycleDeletion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Rule {
    pub id: String,
    pub created_ms: u64,
    pub queue: NamespaceId,
    pub wanted: Wanted,
}

/// In the form of Cloudflare's API.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Wanted {
    pub actions: Vec<Action>,
    pub prefix: String,
    pub suffix: String,
    pub description: String,
}

impl Rule {
    pub fn covers(&self, action: Action, key: &str) -> bool {
        let Wanted { actions, prefix, suffix, .. } = &self.wanted;
        actions.contains(&action) && key.starts_with(prefix) && key.ends_with(suffix)
    }

    /// Whether both could send one event to one queue.
    fn overlaps(&self, other: &Self) -> bool {
        let (a, b) = (&self.wanted, &other.wanted);
        self.queue == other.queue
            && a.actions.iter().any(|action| b.actions.contains(action))
            && (a.prefix.starts_with(&b.prefix) || b.prefix.starts_with(&a.prefix))
            && (a.suffix.ends_with(&b.suffix) || b.suffix.ends_with(&a.suffix))
    }
}

pub(super) fn routes() -> Router<Api> {
    let all = "/event_notifications/r2/{resource}/configuration";
    Router::new()
        .route(all, get(list))
        .route(&format!("{all}/queues/{{queue}}"), get(show).put(add).delete(remove))
}

fn describe(queue: &Namespace, rules: &[Rule]) -> Value {
    let rules = rules.iter().filter(|rule| rule.queue == queue.id).map(|rule| {
        let mut described = json!(rule.wanted);
        (described["ruleId"], described["createdAt"]) = (json!(rule.id), json!(time(rule.created_ms)));
        described
    });
    json!({ "queueId": QUEUES.public_id(queue), "queueName": queue.name, "rules": Vec::from_iter(rules) })
}

async fn list(call: Call) -> Reply {
    let bucket = call.resource(&BUCKETS)?;
    let rules = BucketSettings::of(&bucket).notifications;
    let queues =
        call.resources(&QUEUES).into_iter().filter(|it| rules.iter().any(|rule| rule.queue == it.id));
    ok(json!({ "bucketName": bucket.name, "queues": Vec::from_iter(queues.map(|it| describe(&it, &rules))) }))
}

async fn show(call: Call) -> Reply {
    let queue = QUEUES.find(&call.catalog, call.tenant.id, call.param("queue"))?;
    ok(describe(&queue, &BucketSettings::of(&*call.resource(&BUCKETS)?).notifications))
}

/// Changes the rules, given the queue that the path names.
async fn change(call: &Call, change: impl Fn(&mut Vec<Rule>, NamespaceId, u64) -> Result<()>) -> Reply {
    let changed = BucketSettings::change(call, call.tenant.id, call.param("resource"), |settings, draft| {
        let queue = QUEUES.find(&draft.catalog, draft.tenant, call.param("queue"))?;
        settings.notifications.retain(|rule| draft.catalog.namespace(rule.queue).is_some());
        change(&mut settings.notifications, queue.id, draft.now_ms)
    });
    changed.await.and_then(|()| ok(json!({})))
}

#[derive(Deserialize)]
struct New {
    rules: Vec<Wanted>,
}

async fn add(call: Call, Json(new): Json<New>) -> Reply {
    let added = change(&call, |rules, queue, created_ms| {
        ensure(rules.len() + new.rules.len() <= MOST_RULES, || {
            ApiError::invalid(format!("a bucket may have {MOST_RULES} notification rules"))
        })?;
        for wanted in &new.rules {
            ensure(!wanted.actions.is_empty(), || ApiError::invalid("a notification rule needs an action"))?;
            let rule = Rule { id: uuid(call.env.random_bytes()), created_ms, queue, wanted: wanted.clone() };
            if let Some(old) = rules.iter().find(|old| old.overlaps(&rule)) {
                let why = format!("the rule {} already sends some of these events to that queue", old.id);
                return Err(ApiError::refused(11020, why));
            }
            rules.push(rule);
        }
        Ok(())
    });
    added.await
}

/// With no ids it removes all of the queue's rules.
async fn remove(call: Call, body: Bytes) -> Reply {
    #[derive(Default, Deserialize)]
    #[serde(rename_all = "camelCase", deny_unknown_fields)]
    struct Chosen {
        rule_ids: Option<Vec<String>>,
    }
    let chosen = if body.is_empty() { Ok(Chosen::default()) } else { serde_json::from_slice(&body) };
    let Chosen { rule_ids } = chosen.map_err(ApiError::invalid)?;
    let removed = change(&call, |rules, queue, _| {
        let before = rules.len();
        rules.retain(|rule| {
            rule.queue != queue || rule_ids.as_ref().is_some_and(|ids| !ids.contains(&rule.id))
        });
        ensure(rules.len() < before, || {
            ApiError::missing(NO_RULES, "the bucket has no such rule for that queue")
        })
    });
    removed.await
}
