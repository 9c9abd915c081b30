//! Takes a leased batch to its consumer, on a node chosen so that consumers spread with the backlog.

use std::{sync::Arc, time::Duration};

use leasehold_model::{
    Address, CallError, FunctionId, NamespaceId, VersionId,
    catalog::{Catalog, Tenant},
};
use leasehold_native::Place;
use leasehold_runtime::{Batch, QueueMessage, QueueOutcome};

use super::{
    Queues, Verdict,
    backlog::{Delivery, Recipient},
    calls::{Push, Settle},
    lease,
};

pub(super) const NAME: &str = "queue.deliver";
/// One more node is drawn on for each this many batches that are out.
const BATCHES_PER_NODE: usize = 4;
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(5);
/// For messages that never reached a handler.
const TRY_AGAIN: Verdict = Verdict::Release { delay_seconds: 1 };

impl Queues {
    pub(super) async fn dispatch(self, place: Place, delivery: Delivery) {
        let node = self.backlogs.node();
        if let Some(helper) = self.helper(&delivery) {
            let message = (place, &delivery);
            let sent = node.env.timeout(HAND_OVER_PATIENCE, node.send::<()>(&helper, NAME, &message)).await;
            // If the helper may have it, either it renews the lease or the lease runs out.
            if !matches!(sent, Ok(Err(CallError::NotSent(_)))) {
                return;
            }
        }
        self.deliver(place, delivery).await;
    }

    /// A node of this region other than this one, or none to deliver here.
    fn helper(&self, delivery: &Delivery) -> Option<Address> {
        let node = self.backlogs.node();
        let step = node.env.random() as usize % (1 + delivery.others_out / BATCHES_PER_NODE);
        if step == 0 || matches!(delivery.to, Recipient::DeadLetters(_)) {
            return None;
        }
        let mut nodes = node.member.nodes();
        let is_this = |other: &Address| other == node.member.address();
        let region = nodes.iter().find(|other| is_this(&other.address))?.region.clone();
        nodes.retain(|other| other.region == region);
        let here = nodes.iter().position(|other| is_this(&other.address))?;
        Some(nodes[(here + step) % nodes.len()].address.clone()).filter(|other| !is_this(other))
    }

    pub(super) async fn deliver(self, place: Place, delivery: Delivery) {
        let (lease, count, _presence) = (delivery.lease, delivery.messages.len(), delivery.presence.clone());
        lease::work(&self.backlogs, place, lease, async {
            let done = match delivery.to {
                Recipient::Consumer(function) => self.consume(place, function, delivery).await,
                Recipient::DeadLetters(queue) => self.dead_letter(queue, delivery).await,
            };
            let (succeeded, verdicts) = done.unwrap_or_else(|| (false, vec![TRY_AGAIN; count]));
            Settle { lease, verdicts, succeeded }
        })
        .await;
    }

    /// Whether the handler returned, and its verdicts. `None` if it may not have run.
    async fn consume(
        &self,
        place: Place,
        function: FunctionId,
        delivery: Delivery,
    ) -> Option<(bool, Vec<Verdict>)> {
        let (queue, catalog) = (place.key.namespace, self.current_catalog(function).await?);
        let (tenant, version) = crate::runnable(&catalog, function)?;
        let messages = delivery.messages.into_iter().map(|(message, failures)| QueueMessage {
            id: hex::encode(message.id),
            timestamp_ms: message.sent_ms,
            attempts: failures + 1,
            format: message.format,
            body: message.body,
        });
        let mut batch = Batch {
            queue: catalog.namespace(queue)?.name.clone(),
            messages: messages.collect(),
            backlog_count: delivery.metrics.backlog_count,
            backlog_bytes: delivery.metrics.backlog_bytes,
            oldest_ms: delivery.metrics.oldest_message_timestamp,
        };
        let ids: Vec<_> = batch.messages.iter().map(|message| message.id.clone()).collect();
        let mut unreadable = Vec::new();
        let is_current = || async {
            let catalog = self.current_catalog(function).await;
            catalog.is_some_and(|catalog| consumer_version(&catalog, queue) == Some(version))
        };
        let outcome = loop {
            let ran = self.runtimes.queue(tenant, version, &batch, is_current).await.inspect_err(|error| {
                tracing::warn!(%queue, %error, "a batch did not reach its consumer; will try again");
            });
            let outcome = ran.ok()?;
            let count = batch.messages.len();
            batch.messages.retain(|message| !outcome.unreadable.contains(&message.id));
            if batch.messages.len() == count {
                break outcome;
            }
            tracing::warn!(%queue, ids = ?outcome.unreadable, "messages can't be decoded, which costs them an attempt");
            unreadable.extend(outcome.unreadable);
            if batch.messages.is_empty() {
                break QueueOutcome { ok: true, ..QueueOutcome::default() };
            }
        };
        if !outcome.ok && outcome.acks.is_empty() && !self.has_handler(tenant, version).await? {
            return None;
        }
        metrics::counter!("leasehold_queue_messages_delivered_total").increment(batch.messages.len() as u64);
        let verdict = |id: &String| match unreadable.contains(id) {
            true => Verdict::Retry { delay_seconds: None },
            false => verdict(&outcome, id),
        };
        Some((outcome.ok, ids.iter().map(verdict).collect()))
    }

    async fn has_handler(&self, tenant: &Arc<Tenant>, version: VersionId) -> Option<bool> {
        let known = self.handlers.get_or_insert(&version, Arc::default, 0);
        let find_out = async || {
            let found = self.runtimes.has_queue_handler(tenant, version).await;
            if !matches!(found, Ok(true)) {
                tracing::warn!(%version, ?found, "a queue's consumer shows no queue handler, so its messages wait");
            }
            found
        };
        known.get_or_try_init(find_out).await.ok().copied()
    }

    /// A catalog with every confirmed deploy of `function`.
    async fn current_catalog(&self, function: FunctionId) -> Option<Arc<Catalog>> {
        let member = &self.backlogs.node().member;
        member.check_up_to_date(|| Some(member.catalog().function(function)?.tenant)).await.ok()?;
        Some(member.catalog())
    }

    async fn dead_letter(&self, queue: NamespaceId, delivery: Delivery) -> Option<(bool, Vec<Verdict>)> {
        let catalog = self.backlogs.node().member.catalog();
        let queue = catalog.namespace(queue)?;
        let count = delivery.messages.len();
        let push = Push(delivery.messages.into_iter().map(|(message, _)| (message, 0)).collect());
        self.backlogs.call(super::place(queue.id, catalog.tenant(queue.tenant)?), push).await.ok()?.ok()?;
        metrics::counter!("leasehold_queue_dead_letters_total").increment(count as u64);
        Some((true, vec![Verdict::Ack; count]))
    }
}

/// The code that a queue's batches go to now, if any.
fn consumer_version(catalog: &Catalog, queue: NamespaceId) -> Option<VersionId> {
    let settings = super::settings::QueueSettings::of(catalog.namespace(queue)?)?;
    let consumer = settings.consumer.as_ref().filter(|_| !settings.paused)?;
    crate::runnable(catalog, consumer.function).map(|(_, version)| version)
}

/// What was said of a message beats what was said of its batch, which beats how the handler ended.
fn verdict(outcome: &QueueOutcome, id: &str) -> Verdict {
    if outcome.acks.iter().any(|acked| acked == id) {
        Verdict::Ack
    } else if outcome.is_partial {
        TRY_AGAIN
    } else if let Some(retry) = outcome.retries.iter().find(|retry| retry.id == id) {
        Verdict::Retry { delay_seconds: retry.delay_seconds.or(outcome.retry_all_delay_seconds) }
    } else if outcome.ack_all || (outcome.ok && !outcome.retry_all) {
        Verdict::Ack
    } else {
        Verdict::Retry { delay_seconds: outcome.retry_all_delay_seconds }
    }
}
