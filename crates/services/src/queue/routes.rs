//! Queues, their settings and their consumers. A queue has one consumer at most.

use std::{
    collections::{BTreeSet, HashMap},
    ops::RangeInclusive,
    sync::Arc,
};

use axum::{
    Router,
    routing::{get, put},
};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Draft, Json, Reply, Result, ensure, ok, require_whole_tenant, time, users_of},
};
use leasehold_model::{
    NamespaceId,
    catalog::{Catalog, Detail, Edit, Namespace},
    service::ResourceDetail,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    DELAY_SECONDS,
    service::QUEUES,
    settings::{Consumer, QueueSettings},
};

pub fn router() -> Router<Api> {
    Router::new()
        .route("/queues", get(list).post(add))
        .route("/queues/{resource}", get(show).patch(update).put(update).delete(delete))
        .route("/queues/{resource}/consumers", get(consumers).post(set_consumer))
        .route("/queues/{resource}/consumers/{consumer}", put(set_consumer).delete(delete_consumer))
}

fn settings_of(queue: &Namespace) -> QueueSettings {
    QueueSettings::of(queue).unwrap_or_default()
}

/// A setting that was given and is in range, or else `default`.
fn setting(name: &str, given: Option<u32>, range: RangeInclusive<u32>, default: u32) -> Result<u32> {
    ensure(given.is_none_or(|value| range.contains(&value)), || {
        ApiError::refused(100_128, format!("{name} must be between {} and {}", range.start(), range.end()))
    })?;
    Ok(given.unwrap_or(default))
}

fn describe_consumers(catalog: &Catalog, queue: &Namespace) -> Vec<Value> {
    let describe = |consumer: Consumer| {
        let script = catalog.function(consumer.function).map(|function| &function.name);
        let dead_letters = consumer.dead_letter_queue.and_then(|id| catalog.namespace(id));
        json!({
            "consumer_id": consumer.function,
            "type": "worker",
            "script": script,
            "script_name": script,
            "queue_name": queue.name,
            "dead_letter_queue": dead_letters.map(|queue| &queue.name),
            "settings": {
                "batch_size": consumer.batch_size,
                "max_wait_time_ms": consumer.batch_wait_ms,
                "max_retries": consumer.max_retries,
                "retry_delay": consumer.retry_delay_seconds,
                "max_concurrency": consumer.max_concurrency,
            },
        })
    };
    settings_of(queue).consumer.map(describe).into_iter().collect()
}

/// The names of the functions that bind each resource.
type Binders = HashMap<NamespaceId, BTreeSet<Arc<str>>>;

async fn binders(call: &Call, catalog: &Catalog) -> Result<Binders> {
    let functions = call.histories_of(catalog, call.tenant.id).await?;
    let index = move || {
        let mut binders = Binders::new();
        for (function, history) in functions {
            let name = Arc::<str>::from(&*function.name);
            for id in history.deployed().flat_map(|version| &version.namespaces) {
                binders.entry(*id).or_default().insert(name.clone());
            }
        }
        binders
    };
    Ok(call.env.offload(index).await)
}

fn describe(catalog: &Catalog, binders: &Binders, queue: &Namespace) -> Value {
    let names = binders.get(&queue.id).into_iter().flatten();
    let producers: Vec<_> = names.map(|name| json!({ "type": "worker", "script": name })).collect();
    let (settings, consumers) = (settings_of(queue), describe_consumers(catalog, queue));
    json!({
        "queue_id": queue.id,
        "queue_name": queue.name,
        "created_on": time(queue.created_ms),
        "modified_on": time(queue.created_ms),
        "producers": producers,
        "producers_total_count": producers.len(),
        "consumers": consumers,
        "consumers_total_count": consumers.len(),
        "settings": {
            "delivery_delay": settings.delay_seconds,
            "delivery_paused": settings.paused,
            "message_retention_period": settings.retention_seconds,
        },
    })
}

async fn reply(call: &Call, queue: &Namespace) -> Reply {
    let catalog = call.member.catalog();
    ok(describe(&catalog, &binders(call, &catalog).await?, queue))
}

async fn list(call: Call) -> Reply {
    // Wrangler looks for a config's queues by name, and uploads nothing unless all are there.
    let names: Vec<_> = call.queries("name").collect();
    call.provision(&QUEUES, &names).await?;
    let catalog = call.member.catalog();
    let binders = binders(&call, &catalog).await?;
    let (names, mut queues) = (BTreeSet::from_iter(names), call.resources(&QUEUES));
    queues.retain(|queue| names.is_empty() || names.contains(queue.name.as_str()));
    let env = call.env.clone();
    env.offload(move || call.page_of(queues, |queue| describe(&catalog, &binders, queue))).await
}

async fn show(call: Call) -> Reply {
    reply(&call, &*call.resource(&QUEUES)?).await
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct QueueBody {
    queue_name: Option<String>,
    settings: Option<Settings>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Settings {
    delivery_delay: Option<u32>,
    delivery_paused: Option<bool>,
    message_retention_period: Option<u32>,
}

impl QueueBody {
    fn applied_to(&self, old: QueueSettings) -> Result<ResourceDetail> {
        let Settings { delivery_delay, delivery_paused, message_retention_period } =
            self.settings.unwrap_or_default();
        Ok(QueueSettings {
            delay_seconds: setting("delivery_delay", delivery_delay, 0..=DELAY_SECONDS, old.delay_seconds)?,
            retention_seconds: setting(
                "message_retention_period",
                message_retention_period,
                60..=14 * 86_400,
                old.retention_seconds,
            )?,
            paused: delivery_paused.unwrap_or(old.paused),
            consumer: old.consumer,
        }
        .detail())
    }
}

async fn add(call: Call, Json(body): Json<QueueBody>) -> Reply {
    let (name, detail) =
        (body.queue_name.as_deref().unwrap_or_default(), body.applied_to(QueueSettings::default())?);
    reply(&call, &call.edit(call.tenant.id, |draft| QUEUES.create(&call, draft, name, detail.clone())).await?)
        .await
}

async fn alter(call: &Call, alter: impl Fn(&mut Draft, &mut Namespace) -> Result<()>) -> Result<Namespace> {
    call.edit(call.tenant.id, |draft| {
        let mut queue =
            Namespace::clone(&*QUEUES.find(&draft.catalog, draft.tenant, call.param("resource"))?);
        alter(draft, &mut queue)?;
        draft.put_namespace(queue.clone());
        Ok(queue)
    })
    .await
}

async fn update(call: Call, Json(body): Json<QueueBody>) -> Reply {
    let change = alter(&call, |draft, queue| {
        if let Some(name) = body.queue_name.as_ref().filter(|name| **name != queue.name) {
            QUEUES.check_free(draft, name)?;
            queue.name.clone_from(name);
        }
        queue.detail = Detail::Resource(body.applied_to(settings_of(queue))?);
        Ok(())
    });
    reply(&call, &change.await?).await
}

async fn delete(call: Call) -> Reply {
    let call = &call;
    let change = call.change(call.tenant.id, |mut draft| async move {
        let queue = QUEUES.find(&draft.catalog, draft.tenant, call.param("resource"))?;
        let in_use =
            |by: String| Err(ApiError::refused(11005, format!("the queue {:?} is in use: {by}", queue.name)));
        if let Some(user) =
            users_of(call, &draft.catalog, |version| version.namespaces.contains(&queue.id)).await?.first()
        {
            return in_use(format!("the Worker {:?} binds it", user.name));
        }
        let feeds = |other: &&Arc<Namespace>| {
            settings_of(other).consumer.is_some_and(|c| c.dead_letter_queue == Some(queue.id))
        };
        if let Some(other) = QUEUES.all(&draft.catalog, draft.tenant).find(feeds) {
            return in_use(format!("it takes the dead letters of {:?}", other.name));
        }
        if settings_of(&queue).consumer.is_some() {
            return in_use("it has a consumer".into());
        }
        draft.push(Edit::DeleteNamespace(queue.id));
        Ok((draft, ()))
    });
    ok(change.await?)
}

async fn consumers(call: Call) -> Reply {
    call.page(describe_consumers(&call.catalog, &*call.resource(&QUEUES)?))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ConsumerBody {
    r#type: Option<String>,
    script_name: String,
    dead_letter_queue: Option<String>,
    settings: ConsumerSettings,
}

#[derive(Default, Deserialize)]
struct ConsumerSettings {
    batch_size: Option<u32>,
    max_wait_time_ms: Option<f64>,
    max_retries: Option<u32>,
    retry_delay: Option<u32>,
    max_concurrency: Option<u32>,
}

async fn set_consumer(call: Call, Json(body): Json<ConsumerBody>) -> Reply {
    ensure(body.r#type.as_deref().is_none_or(|kind| kind == "worker"), || {
        ApiError::unsupported("pull consumers")
    })?;
    let change = alter(&call, |draft, queue| {
        let (function, old, given) =
            (draft.function(&body.script_name)?.id, settings_of(queue), &body.settings);
        let free = old
            .consumer
            .as_ref()
            .is_none_or(|old| old.function == function || old.function.to_string() == call.param("consumer"));
        ensure(free, || {
            ApiError::conflict(11004, format!("the queue {:?} already has a consumer", queue.name))
        })?;
        let dead_letter_queue = match body.dead_letter_queue.as_deref().filter(|name| !name.is_empty()) {
            Some(name) if name == queue.name => {
                return Err(ApiError::invalid("a queue can't take its own dead letters"));
            }
            // As on Cloudflare, one that is missing is made, whatever the token.
            Some(name) => Some(match QUEUES.find(&draft.catalog, draft.tenant, name) {
                Ok(found) => found.id,
                Err(_) => QUEUES.create(&call, draft, name, QueueSettings::default().detail())?.id,
            }),
            None => None,
        };
        if dead_letter_queue.is_some()
            && dead_letter_queue != old.consumer.as_ref().and_then(|old| old.dead_letter_queue)
        {
            require_whole_tenant("send dead letters to another queue")?;
        }
        setting("max_concurrency", given.max_concurrency, 1..=250, 1)?;
        let consumer = Consumer {
            function,
            batch_size: setting("batch_size", given.batch_size, 1..=100, 10)?,
            batch_wait_ms: setting(
                "max_wait_time_ms",
                given.max_wait_time_ms.map(|ms| ms as u32),
                0..=60_000,
                5000,
            )?,
            max_retries: setting("max_retries", given.max_retries, 0..=100, 3)?,
            retry_delay_seconds: setting("retry_delay", given.retry_delay, 0..=DELAY_SECONDS, 0)?,
            max_concurrency: given.max_concurrency,
            dead_letter_queue,
        };
        queue.detail = Detail::Resource(QueueSettings { consumer: Some(consumer), ..old }.detail());
        Ok(())
    });
    let queue = change.await?;
    ok(describe_consumers(&call.member.catalog(), &queue).first())
}

async fn delete_consumer(call: Call) -> Reply {
    let change = alter(&call, |_, queue| {
        let old = settings_of(queue);
        let named =
            old.consumer.as_ref().is_some_and(|old| old.function.to_string() == call.param("consumer"));
        ensure(named, || {
            ApiError::missing(11006, format!("the queue {:?} has no such consumer", queue.name))
        })?;
        queue.detail = Detail::Resource(QueueSettings { consumer: None, ..old }.detail());
        Ok(())
    });
    change.await?;
    ok(())
}
