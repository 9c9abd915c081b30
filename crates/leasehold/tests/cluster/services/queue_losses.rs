//! A message uses up its attempts only in its consumer's handler, or by being unreadable itself.

use std::time::Duration;

use leasehold_testbed::{Script, client, eventually, reqwest::Method};
use serde_json::{Value, json};

use super::Shop;

const CONSUMER: &str = "export default { async queue({ messages }, env) {
  for (const { body } of messages) await env.KV.put(`received/${body.id ?? 0}`, '');
} }";
const NO_HANDLER: &str = "export default { fetch: () => new Response() }";

impl Shop {
    fn worker(&self, code: &str) -> Script {
        Script::new("worker", code)
            .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": self.kv}))
            .binding(json!({"type": "queue", "name": "QUEUE", "queue_name": "jobs"}))
    }

    async fn consume_with_worker(&self) {
        self.consume_with_retries(0).await;
    }

    async fn consume_with_retries(&self, retries: u32) {
        let settings = json!({"max_wait_time_ms": 0, "max_retries": retries, "batch_size": 100});
        let consumer = json!({"script_name": "worker", "settings": settings});
        self.api(Method::POST, &format!("/queues/{}/consumers", self.queue), consumer).await;
    }

    async fn until_delivered(&self) {
        let count = async || self.metric("leasehold_queue_messages_delivered_total").await[0];
        eventually("a batch has an outcome", async || (count().await > 0.0).then_some(())).await;
    }

    async fn received(&self, ids: Value) {
        eventually("they arrive", async || (self.run(0, "queueAudit", json!([])).await == ids).then_some(()))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_wait_for_a_handler_and_a_deploy_may_not_take_it_away() {
    let shop = Shop::start(1).await;
    shop.fleet.deploy(shop.worker(NO_HANDLER)).await;
    shop.consume_with_worker().await;
    for id in 1..=3 {
        shop.run(0, "call", json!(["QUEUE", "send", {"id": id}])).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    shop.fleet.deploy(shop.worker(CONSUMER)).await;
    shop.received(json!([1, 2, 3])).await;
    let refusal = shop.account.upload(&client(), &shop.worker(NO_HANDLER)).await.unwrap_err();
    assert!(format!("{refusal:?}").contains("Queue handler is missing"), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_may_be_a_field_of_the_instance() {
    let shop = Shop::start(1).await;
    shop.fleet.deploy(shop.worker(CONSUMER)).await;
    shop.consume_with_worker().await;
    let as_field = "import { WorkerEntrypoint } from 'cloudflare:workers';
      export default class extends WorkerEntrypoint { queue = () => this.env.KV.put('received/7', ''); }";
    shop.fleet.deploy(shop.worker(as_field)).await;
    shop.run(0, "call", json!(["QUEUE", "send", {}])).await;
    shop.received(json!([7])).await;
    let refusal = shop.account.upload(&client(), &shop.worker(NO_HANDLER)).await.unwrap_err();
    assert!(format!("{refusal:?}").contains("Queue handler is missing"), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_cannot_be_decoded_takes_no_other_with_it() {
    let shop = Shop::start(1).await;
    let producer = "export default { async fetch(_, { QUEUE }) {
      const deep = (depth) => JSON.parse('['.repeat(depth) + ']'.repeat(depth));
      await QUEUE.send({ id: 1 });
      for (let depth = 1000; depth < 9000; depth += 500) {
        for (const contentType of ['json', 'v8']) await (async () => QUEUE.send(deep(depth), { contentType }))().catch(() => {});
      }
      await QUEUE.send({ id: 2 });
      await QUEUE.send({ id: 0 });
      return new Response(await QUEUE.send(() => {}).then(() => 'confirmed', () => 'refused'));
    } }";
    assert_eq!(shop.fleet.deploy(shop.worker(producer)).await.get("/").await.ok().text(), "refused");
    shop.fleet.deploy(shop.worker(CONSUMER)).await;
    shop.consume_with_worker().await;
    shop.received(json!([0, 1, 2])).await;
}

/// The check of a deploy constructs the class, and must let none of its I/O out.
#[tokio::test(flavor = "multi_thread")]
async fn a_handler_may_be_a_field_beside_one_that_needs_a_request() {
    let shop = Shop::start(1).await;
    shop.fleet.deploy(shop.worker(CONSUMER)).await;
    shop.consume_with_worker().await;
    let as_field = "import { WorkerEntrypoint } from 'cloudflare:workers';
      export default class extends WorkerEntrypoint {
        id = crypto.randomUUID();
        noted = this.ctx.waitUntil(this.env.KV.put(`received/${parseInt(this.id, 16)}`, ''));
        queue = () => this.env.KV.put('received/0', '');
      }";
    shop.account.upload(&client(), &shop.worker(as_field)).await.unwrap();
    shop.run(0, "call", json!(["QUEUE", "send", {}])).await;
    shop.until_delivered().await;
    assert_eq!(shop.run(0, "queueAudit", json!([])).await.as_array().unwrap().len(), 2);
}

/// Its first run acknowledges the messages 1 and 3, the last just before it breaks the limit. Each receipt is a run and a message.
fn breaking(limit: &str, last_ack: &str) -> String {
    format!(
        "async function consume(batch, {{ KV }}) {{
          const run = (await KV.list({{ prefix: 'received/' }})).keys.length ? 2 : 1;
          for (const {{ body }} of batch.messages) await KV.put(`received/${{run}}${{body}}`, '');
          if (run === 2) return;
          const [first, second, third] = batch.messages;
          first.ack(), second.retry(), second.ack(), {last_ack};
          for (const all = []; ; ) {limit};
        }}"
    )
}

async fn receives_again(script: impl Fn(&Shop) -> Script, again: &[u32]) {
    let shop = Shop::start(1).await;
    shop.account.upload(&client(), &script(&shop)).await.unwrap();
    shop.run(0, "call", json!(["QUEUE", "sendBatch", ([1, 2, 3, 4].map(|it| json!({"body": it})))])).await;
    shop.consume_with_worker().await;
    shop.until_delivered().await;
    assert_eq!(shop.run(0, "queueAudit", json!([])).await, json!([&[11, 12, 13, 14], again].concat()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_stays_acknowledged_when_its_batch_breaks_a_limit() {
    let code = breaking("", "third.ack()") + "export default { queue: consume }";
    receives_again(|shop| shop.worker(&code).set("limits", json!({"cpu_ms": 500})), &[22, 24]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_stays_acknowledged_when_its_batch_fills_the_heap() {
    let code = breaking("all.push(Array(1 << 20).fill(0.5))", "batch.ackAll()");
    receives_again(|shop| shop.worker(&format!("{code} export default {{ queue: consume }}")), &[22]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_stays_acknowledged_by_a_service_worker_script() {
    let code =
        breaking("", "third.ack()") + "addEventListener('queue', (it) => it.waitUntil(consume(it, self)))";
    let script = |shop: &Shop| {
        crate::calls::scripts::classic("worker", &code)
            .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": shop.kv}))
            .set("limits", json!({"cpu_ms": 500}))
    };
    receives_again(script, &[22, 24]).await;
}

/// The node rests from reading after all that is printed, so the first attempt's last line comes in the second.
#[tokio::test(flavor = "multi_thread")]
async fn a_retried_message_is_not_acknowledged_by_its_earlier_batch() {
    let shop = Shop::start(1).await;
    let code = "export default { async queue(batch, { KV }) {
      const run = (await KV.list({ prefix: 'received/' })).keys.length;
      await KV.put(`received/${run}`, '');
      while (run === 1);
      if (run > 0) return;
      batch.messages[0].retry();
      for (let line = 0; line < 10; line++) console.log('x'.repeat(210_000));
      batch.ackAll();
    } }";
    shop.fleet.deploy(shop.worker(code).set("limits", json!({"cpu_ms": 500}))).await;
    shop.consume_with_retries(2).await;
    shop.run(0, "call", json!(["QUEUE", "send", {}])).await;
    shop.received(json!([0, 1, 2])).await;
}
