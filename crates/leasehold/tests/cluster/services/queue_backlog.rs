//! A queue whose backlog is too large to be restored before it serves.

use leasehold_testbed::{Script, eventually, reqwest::Method};
use serde_json::json;

use super::Shop;

/// Of 100 KB each.
const MESSAGES: usize = 400;

const WORKER: &str = "
function content(id) {
  let state = id + 1;
  const words = Int32Array.from({ length: 25000 }, () => (state = Math.imul(state, 1664525) + 1013904223 | 0));
  words[0] = id;
  return words;
}
export default {
  async fetch(request, { QUEUE }) {
    const [, first, end] = new URL(request.url).pathname.split('/').map(Number);
    for (let id = first; id < end; id++) await QUEUE.send(content(id), { contentType: 'bytes' });
    return new Response();
  },
  async queue({ messages }, { KV }) {
    await Promise.all(messages.map(({ body }) => {
      const words = new Int32Array(new Uint8Array(body).buffer);
      return content(words[0]).every((word, at) => word === words[at]) && KV.put(`received/${String(words[0]).padStart(3, 0)}`, '');
    }));
  },
};";

#[tokio::test(flavor = "multi_thread")]
async fn a_long_backlog_takes_and_delivers_messages_before_it_has_arrived() {
    let mut shop = Shop::start(1).await;
    let worker = Script::new("worker", WORKER)
        .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": shop.kv}))
        .binding(json!({"type": "queue", "name": "QUEUE", "queue_name": "jobs"}));
    let app = shop.fleet.deploy(worker).await;
    for first in (0..MESSAGES).step_by(40) {
        app.get(&format!("/{first}/{}", first + 40)).await.ok();
    }
    shop.fleet.store.refuse_long_reads();
    for id in [MESSAGES, MESSAGES + 1] {
        shop.fleet.add_node(Default::default()).await.ready().await;
        shop.fleet.nodes[id - MESSAGES].terminate().await;
        shop.fleet.app("worker").get_when_served(&format!("/{id}/{}", id + 1)).await;
        let heir = shop.fleet.nodes.last().unwrap();
        assert_eq!(shop.fleet.metric(heir, "leasehold_storage_files_arriving").await, 1.0);
    }

    shop.account = shop.fleet.account().await;
    let consumer = json!({"script_name": "worker", "settings": {"max_wait_time_ms": 0}});
    shop.api(Method::POST, &format!("/queues/{}/consumers", shop.queue), consumer).await;
    let all = json!(Vec::from_iter(0..MESSAGES + 2));
    eventually("all arrive", async || (shop.run(0, "queueAudit", json!([])).await == all).then_some(()))
        .await;
}
