use leasehold_model::{
    NamespaceId,
    catalog::{Detail, Edit, Namespace},
};
use leasehold_runtime::Format;

use super::{
    Message, Verdict,
    backlog::{Backlog, Delivery, Recipient},
    calls::{Purge, Push, Settle},
    lease::{LEASE_MS, Renew},
    settings::{Consumer, QueueSettings},
};
use crate::testing::{Driven, FUNCTION, NAMESPACE, TENANT};

const DEAD: NamespaceId = NamespaceId([9; 16]);
const RETRY: Verdict = Verdict::Retry { delay_seconds: None };
const CONSUMER: Consumer = Consumer {
    function: FUNCTION,
    batch_size: 2,
    batch_wait_ms: 5000,
    max_retries: 1,
    retry_delay_seconds: 0,
    max_concurrency: None,
    dead_letter_queue: None,
};

fn put(id: NamespaceId, settings: QueueSettings) -> Edit {
    let detail = Detail::Resource(settings.detail());
    Edit::PutNamespace(Namespace { id, tenant: TENANT, name: id.to_string(), created_ms: 0, detail })
}

fn queue(consumer: Option<Consumer>) -> Driven<Backlog> {
    let mut queue = Driven::new();
    queue.edit(put(DEAD, QueueSettings::default()));
    queue.edit(put(NAMESPACE, QueueSettings { consumer, ..QueueSettings::default() }));
    queue
}

impl Driven<Backlog> {
    fn send(&mut self, numbers: impl IntoIterator<Item = u16>, delay_seconds: u32) {
        let message = |number: u16| {
            let body = number.to_string().into();
            (Message { id: [0; 16], sent_ms: self.now_ms, format: Format::Text, body }, delay_seconds)
        };
        let push = Push(numbers.into_iter().map(message).collect());
        self.call(push).unwrap();
    }

    fn settle(&mut self, delivery: &Delivery, verdict: Verdict) {
        let verdicts = vec![verdict; delivery.messages.len()];
        self.call(Settle { lease: delivery.lease, verdicts, succeeded: verdict == Verdict::Ack });
    }

    fn only_job(&mut self) -> Delivery {
        let [job] = self.jobs().try_into().unwrap();
        job
    }

    fn backlog(&mut self) -> u64 {
        let count = self.call(Push(Vec::new())).unwrap().backlog_count;
        assert_eq!(count, self.count("messages"));
        count
    }
}

/// Each message's body and failed attempts.
fn contents(delivery: &Delivery) -> String {
    let items = delivery
        .messages
        .iter()
        .map(|(message, failures)| format!("{}/{failures}", str::from_utf8(&message.body).unwrap()));
    items.collect::<Vec<_>>().join(" ")
}

#[test]
fn a_batch_leaves_when_it_is_full_or_has_waited() {
    let mut queue = queue(Some(CONSUMER));
    queue.send([9], 60);
    queue.send(1..=3, 0);
    let full = queue.only_job();
    assert_eq!(contents(&full), "1/0 2/0");
    queue.settle(&full, Verdict::Ack);
    queue.pass(4999);
    assert!(queue.jobs().is_empty());
    queue.pass(1);
    let waited = queue.only_job();
    assert_eq!(contents(&waited), "3/0");
    queue.settle(&waited, Verdict::Ack);
    queue.pass(60_000);
    let delayed = queue.only_job();
    queue.settle(&delayed, Verdict::Ack);
    assert_eq!((contents(&delayed).as_str(), queue.backlog(), queue.wake_ms), ("9/0", 0, None));
}

#[test]
fn a_lost_batch_comes_again_at_no_cost_and_its_late_verdict_is_ignored() {
    let mut queue = queue(Some(Consumer { max_retries: 0, ..CONSUMER }));
    queue.send(1..=2, 0);
    let lost = queue.only_job();
    queue.fail_over();
    queue.pass(LEASE_MS);
    assert_eq!(contents(&queue.only_job()), "1/0 2/0");
    queue.settle(&lost, RETRY);
    assert_eq!(queue.backlog(), 2);
}

#[test]
fn a_renewed_batch_outlives_a_move_and_is_not_repeated() {
    let mut queue = queue(Some(CONSUMER));
    queue.send(1..=2, 0);
    let slow = queue.only_job();
    for _ in 0..5 {
        queue.fail_over();
        queue.pass(LEASE_MS - 1);
        queue.call(Renew(slow.lease, ()));
        queue.pass(LEASE_MS - 1);
    }
    queue.settle(&slow, Verdict::Ack);
    assert_eq!((queue.jobs().len(), queue.backlog()), (0, 0));
}

#[test]
fn a_spent_message_stays_until_the_dead_letter_queue_has_it() {
    let mut queue =
        queue(Some(Consumer { dead_letter_queue: Some(DEAD), retry_delay_seconds: 30, ..CONSUMER }));
    queue.send(1..=2, 0);
    let first = queue.only_job();
    queue.settle(&first, RETRY);
    queue.pass(29_999);
    assert!(queue.jobs().is_empty());
    queue.pass(1);
    let second = queue.only_job();
    queue.settle(&second, RETRY);
    assert_eq!(queue.only_job().to, Recipient::DeadLetters(DEAD));
    queue.pass(LEASE_MS);
    let again = queue.only_job();
    assert_eq!((again.to, contents(&again).as_str()), (Recipient::DeadLetters(DEAD), "1/2 2/2"));
    queue.settle(&again, Verdict::Ack);
    assert_eq!(queue.backlog(), 0);
}

#[test]
fn concurrency_follows_success_and_obeys_its_limit() {
    let mut queue = queue(Some(Consumer { max_concurrency: Some(40), max_retries: 100, ..CONSUMER }));
    queue.send(0..2000, 0);
    let mut round = |verdict| {
        let out = queue.jobs();
        out.iter().for_each(|delivery| queue.settle(delivery, verdict));
        out.len()
    };
    assert_eq!([Verdict::Ack; 5].map(&mut round), [8, 16, 32, 40, 40]);
    assert_eq!([RETRY; 3].map(&mut round)[2], 1);
}

#[test]
fn messages_are_dropped_after_the_retention_even_with_no_consumer() {
    let mut queue = queue(None);
    queue.send(0..5000, 0);
    queue.pass(1);
    queue.send([1], 0);
    queue.pass(4 * 86_400_000 - 2);
    assert_eq!(queue.backlog(), 5001);
    queue.pass(1);
    assert_eq!(queue.backlog(), 1);
}

#[test]
fn a_dead_letter_is_delivered_however_long_ago_it_was_first_sent() {
    let mut queue = queue(Some(CONSUMER));
    queue
        .call(Push(vec![(Message { id: [0; 16], sent_ms: 1, format: Format::Text, body: "old".into() }, 0)]))
        .unwrap();
    queue.pass(5000);
    assert_eq!(contents(&queue.only_job()), "old/0");
}

#[test]
fn a_verdict_from_before_a_purge_touches_no_later_message() {
    let mut queue = queue(Some(CONSUMER));
    queue.send(1..=3, 0);
    let purged = queue.only_job();
    queue.call(Purge);
    queue.send([4], 0);
    queue.settle(&purged, Verdict::Ack);
    queue.pass(5000);
    assert_eq!((contents(&queue.only_job()).as_str(), queue.backlog()), ("4/0", 1));
}

#[test]
fn a_renewal_is_encoded_as_earlier_nodes_encode_it() {
    use leasehold_native::cbor::encode;
    assert_eq!(encode(&Renew(7, ())), encode(&(7, std::marker::PhantomData::<()>)));
}

#[test]
fn a_batch_that_waits_at_the_gate_is_not_handed_out_again() {
    let mut queue = queue(Some(CONSUMER));
    queue.send(1..=2, 0);
    queue.pass(10 * LEASE_MS);
    drop(queue.only_job());
    queue.pass(LEASE_MS - 1);
    assert!(queue.jobs().is_empty());
    queue.pass(1);
    assert_eq!(contents(&queue.only_job()), "1/0 2/0");
}

#[test]
fn a_pause_of_the_queues_own_node_ends_no_lease() {
    let mut queue = queue(Some(CONSUMER));
    queue.send(1..=2, 0);
    let lease = queue.only_job().lease;
    queue.now_ms += 10 * LEASE_MS;
    queue.pass(1);
    queue.call(Renew(lease, ()));
    assert!(queue.jobs().is_empty());
}

#[test]
fn a_slow_batch_does_not_hold_up_a_queue_after_failures() {
    let mut queue = queue(Some(Consumer { max_retries: 100, ..CONSUMER }));
    queue.send(1..=2, 0);
    for _ in 0..4 {
        let failed = queue.only_job();
        queue.settle(&failed, RETRY);
    }
    let slow = queue.only_job();
    queue.send(3..=4, 0);
    assert!(queue.jobs().is_empty());
    queue.call(Renew(slow.lease, ()));
    assert_eq!(contents(&queue.only_job()), "3/0 4/0");
}

/// A field that is added or moved must leave a queue that doesn't use it as it was.
#[test]
fn a_queue_is_still_written_as_0_3_reads_it() {
    let settings = QueueSettings { consumer: Some(CONSUMER), ..QueueSettings::default() };
    assert_eq!(settings.detail().format(), leasehold_model::Format::FIRST);
}
