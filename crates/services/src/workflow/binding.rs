//! The node's end of `binding.js`, and what the API shares with it.

use std::{collections::BTreeMap, time::Duration};

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use http::StatusCode;
use leasehold_bucket::Backoff;
use leasehold_native::Place;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    VALUE_BYTES, Workflows,
    history::{History, Inspect, Part},
    instance::{Status, Trigger},
    is_valid_id,
    orders::{BEING_DELETED, Command, Create, EVENT_TYPE_BYTES, New, Order, Refusal},
    place_of,
};
use crate::{
    parts::{self, WriteError},
    service::Resource,
    wire::{Error, Incoming, Result},
};

/// Of one request, which may be a batch.
pub(super) const REQUEST_BYTES: usize = 8 << 20;
const MOST_IN_BATCH: usize = 100;
/// Longer than it takes to seal a run's node and wait out its fence.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Request {
    Create(Vec<New>),
    Delete(Vec<String>),
    Order(Command),
    Status(Inspect),
    History(History),
    Part(Part),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotFound => Self::new(StatusCode::NOT_FOUND, refusal).code(10400),
            Refusal::Full | Refusal::OverQuota | Refusal::InstanceFull => {
                Self::new(StatusCode::INSUFFICIENT_STORAGE, refusal)
            }
            Refusal::NotPaused(_) | Refusal::Ended | Refusal::NoSuchStep(_) => Self::bad(refusal),
        }
    }
}

fn check_batch(size: usize) -> Result<()> {
    let refusal = || Error::bad(format!("(body) A batch has 1 to {MOST_IN_BATCH} instances"));
    (1..=MOST_IN_BATCH).contains(&size).then_some(()).ok_or_else(refusal)
}

fn check_payload(payload: &str) -> Result<()> {
    let refusal = || Error::too_large("The payload is too large. Maximum allowed size is 2MiB.");
    (payload.len() <= VALUE_BYTES).then_some(()).ok_or_else(refusal)
}

impl Workflows {
    pub(super) async fn binding(&self, workflow: &Resource, body: &mut Incoming) -> Result<Response> {
        let partitions = &self.partitions;
        let answer = match body.json(REQUEST_BYTES).await? {
            Request::Create(batch) => json!(self.create(workflow, batch, Trigger::Binding).await?),
            Request::Delete(ids) => self.delete(workflow, &ids).await?,
            Request::Order(command) => json!(self.command(workflow, command).await?),
            Request::Status(call) => {
                let (record, output) =
                    partitions.call(place_of(workflow, &call.id), call).await?.ok_or(Refusal::NotFound)?;
                json!({ "status": record.status, "error": record.error, "output": output, "rollback": record.rollback })
            }
            Request::History(call) => json!(partitions.call(place_of(workflow, &call.id), call).await?),
            Request::Part(call) => {
                json!(partitions.call(place_of(workflow, &call.id), call).await?.ok_or(Refusal::NotFound)?)
            }
        };
        Ok(Json(answer).into_response())
    }

    /// Says of each whether it is new. After an error, some may have been created.
    pub(super) async fn create(
        &self,
        workflow: &Resource,
        batch: Vec<New>,
        trigger: Trigger,
    ) -> Result<Vec<bool>> {
        check_batch(batch.len())?;
        let (mut are_new, mut shares) = (vec![false; batch.len()], BTreeMap::new());
        for (index, new) in batch.into_iter().enumerate() {
            is_valid_id(&new.id)
                .then_some(())
                .ok_or_else(|| Error::bad("Workflow instance has invalid id"))?;
            check_payload(&new.params)?;
            new.retention.check().map_err(Error::bad)?;
            let place = place_of(workflow, &new.id);
            shares.entry(place.key).or_insert((place, Vec::new())).1.push((index, new));
        }
        let create = async |(place, share): (_, Vec<_>)| {
            let (indices, instances): (Vec<usize>, _) = share.into_iter().unzip();
            let call =
                Create { instances, trigger: trigger.clone(), nonce: self.partitions.node().env.random() };
            let created = self.partitions.call(place, call).await?.map_err(WriteError::Refused)?;
            Ok(indices.into_iter().zip(created))
        };
        let several = (shares.len() > 1).then_some("instances");
        for created in parts::write_all(several, Vec::from_iter(shares.into_values().map(create))).await? {
            created.for_each(|(index, is_new)| are_new[index] = is_new);
        }
        Ok(are_new)
    }

    pub(super) async fn command(&self, workflow: &Resource, command: Command) -> Result<Status> {
        if let Order::Event { r#type, payload } = &command.order {
            check_payload(payload)?;
            if r#type.len() > EVENT_TYPE_BYTES {
                return Err(Error::bad(format!("An event's type has {EVENT_TYPE_BYTES} bytes at most.")));
            }
        }
        let (place, id) = (place_of(workflow, &command.id), command.id.clone());
        let is_ending = matches!(command.order, Order::Terminate { .. } | Order::Delete);
        let is_event = matches!(command.order, Order::Event { .. });
        let status = self.partitions.call(place, command).await?.map_err(|refusal| match refusal {
            Refusal::Ended if is_event => {
                Error::bad("(instance.not_running) Cannot send an event to an instance whose run has ended")
            }
            refusal => refusal.into(),
        })?;
        let stopped = self.partitions.node().env.timeout(STOP_PATIENCE, self.until_stopped(place, id));
        if is_ending && stopped.await.is_err() {
            let late = "The instance has been ended, but a step of it may still be running";
            return Err(Error::new(StatusCode::GATEWAY_TIMEOUT, late));
        }
        Ok(status)
    }

    async fn until_stopped(&self, place: Place, id: String) {
        let inspect = Inspect { id, with_output: false };
        let mut backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(500));
        loop {
            match self.partitions.call(place, inspect.clone()).await {
                Ok(found)
                    if found
                        .as_ref()
                        .is_none_or(|(it, _)| !it.is_stopping && it.expires_ms != BEING_DELETED) =>
                {
                    return;
                }
                _ => backoff.wait(&self.partitions.node().env).await,
            }
        }
    }

    pub(super) async fn delete(&self, workflow: &Resource, ids: &[String]) -> Result<Value> {
        check_batch(ids.len())?;
        let delete = async |id: String| {
            (id.clone(), self.command(workflow, Command { id, order: Order::Delete }).await)
        };
        let distinct = std::collections::BTreeSet::from_iter(ids.iter().cloned());
        let outcomes = BTreeMap::from_iter(join_all(distinct.into_iter().map(delete)).await);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for id in ids {
            match &outcomes[id] {
                Ok(_) => deleted.push(json!({ "id": id })),
                Err(Error { status, code, message }) => {
                    let prefix = if *status == StatusCode::NOT_FOUND { "workflows.api.error." } else { "" };
                    errors.push(json!({ "id": id, "code": code, "message": format!("{prefix}{message}") }));
                }
            }
        }
        Ok(json!({ "deleted": deleted, "errors": errors }))
    }
}
