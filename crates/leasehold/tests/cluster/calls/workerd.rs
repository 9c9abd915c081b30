//! What the glue assumes about workerd, where no other test would fail if it changed.
//! See docs/internals/workerd.md.

use leasehold_testbed::{App, Cluster, Script};
use serde_json::json;

const CODE: &str = "import { DurableObject } from 'cloudflare:workers';
    let socket;
    const errorOf = (action) => { try { action(); } catch (error) { return `${error}`; } return ''; };
    const blamesRequest = () => {
      const error = errorOf(() => socket.readyState);
      return error ? error.includes('different request') : 'allowed';
    };
    export class Probe extends DurableObject {
      make() { socket = new WebSocketPair()[0]; return blamesRequest(); }
      use() { return blamesRequest(); }
      limits() {
        const fits = (...query) => !errorOf(() => this.ctx.storage.sql.exec(...query));
        const long = (bytes) => fits(`SELECT '${'x'.repeat(bytes - 9)}'`);
        const wide = (count) => fits(`SELECT 1 IN (${Array(count).fill('?')})`, ...Array(count).fill(1));
        return [long(100_000), long(100_001), wide(100), wide(101)];
      }
      stall() {
        return this.ctx.storage.transaction(async () => {
          this.ctx.storage.kv.put('begun', true);
          await scheduler.wait(80_000);
        }).then(() => 'committed');
      }
      begun() { return this.ctx.storage.kv.get('begun') ?? false; }
    }
    export default { async fetch(request, env) {
      const probe = (name) => env.PROBES.getByName(name);
      const cases = {
        '/socket': async () => [await probe('a').make(), await probe('b').use()],
        '/make': () => Probe.prototype.make(),
        '/use': blamesRequest,
        '/limits': () => probe('a').limits(),
        '/stall': () => probe('a').stall().catch(() => 'undone'),
        '/begun': () => probe('a').begun(),
      };
      return Response.json(await cases[new URL(request.url).pathname]());
    } }";

async fn start() -> (Cluster, App) {
    let cluster = leasehold_testbed::Dev::nodes(1).start().await;
    let app = cluster.deploy(Script::new("probe", CODE).object("PROBES", "Probe")).await;
    (cluster, app)
}

#[tokio::test]
async fn another_contexts_socket_says_whether_a_request_or_an_object_is_running() {
    let (_cluster, app) = start().await;
    assert_eq!(app.get("/socket").await.ok().json(), json!(["allowed", false]));
    assert_eq!(app.get("/make").await.ok().json(), "allowed");
    assert_eq!(app.get("/use").await.ok().json(), true);
}

#[tokio::test]
async fn a_statement_has_at_most_100_000_bytes_and_100_parameters() {
    let (_cluster, app) = start().await;
    assert_eq!(app.get("/limits").await.ok().json(), json!([true, false, true, false]));
}

#[tokio::test]
async fn a_transaction_that_keeps_waiting_is_undone() {
    let (_cluster, app) = start().await;
    assert_eq!(app.get("/stall").await.ok().json(), "undone");
    assert_eq!(app.get_when_served("/begun").await.json(), false);
}
