//! Functions' processes on real nodes: what they cost, what they can reach, and how they end.

mod limits;
mod neighbours;
mod passing;
mod reach;

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use leasehold_peer::{Peers, Secret};
use leasehold_testbed::{
    App, Cluster, Dev, Fleet, Launch, Minio, Process, Script, Signal, Treatment, client, cores, eventually,
    own_ip,
    reqwest::{Body, Method},
};
use rustix::{process::Pid, thread::sched_getaffinity};
use serde_json::json;
use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};

use crate::tenants::create_tenant;

const UNRULY: &str = r#"
    import { connect } from "cloudflare:sockets";
    import { DurableObject } from "cloudflare:workers";

    let isolate;
    const work = () => { let x = 1; for (let i = 0; i < 2e7; i++) x = Math.imul(x, 31) + 7 | 0; return x };
    const ways = {
      fetch: (address) => fetch(`http://${address}/`),
      webSocket: (address) => new WebSocket(`ws://${address}/`),
      tcp: (address) => connect(address).writable.getWriter().write(new Uint8Array(1)),
      tls: (address) => connect(address, { secureTransport: "on" }).opened,
    };
    export class Counter extends DurableObject {
      add() { const { kv } = this.ctx.storage; kv.put("n", (kv.get("n") ?? 0) + 1); return kv.get("n") }
      spin() { for (;;); }
      async spinAndYield() { for (;;) await scheduler.wait(work() & 0) }
      async keepBusy() { await this.ctx.storage.setAlarm(Date.now()) }
      async alarm() { work(); await this.keepBusy() }
      fetch() {
        const [client, server] = Object.values(new WebSocketPair());
        this.ctx.acceptWebSocket(server);
        return new Response(null, { status: 101, webSocket: client });
      }
      webSocketMessage(socket) { socket.send(work() + "") }
      instance() { return this.id ??= crypto.randomUUID() }
      async tell(way, address) { this.add(); await ways[way](address); await scheduler.wait(20000) }
    }
    export default { async fetch(request, env) {
      const [, action, ...rest] = new URL(request.url).pathname.split("/");
      if (action == "mirror") return new Response(request.body);
      if (action == "isolate") return new Response(isolate ??= crypto.randomUUID());
      if (action == "why") return new Response(await ways.fetch(rest[0]).catch(String));
      if (action == "chat") {
        const { webSocket } = await env.COUNTERS.getByName("one").fetch("http://x", { headers: { upgrade: "websocket" } });
        webSocket.accept();
        for (;;) await new Promise((resolve) => { webSocket.onmessage = resolve; webSocket.send("") });
      }
      if (action == "yield") for (;;) await scheduler.wait(work() & 0);
      if (action == "loop") for (;;);
      if (action == "hog") for (const all = []; ; ) all.push(new Array(1e5).fill(0.5));
      return Response.json(await env.COUNTERS.getByName("one")[action](...rest));
    } }"#;

/// The isolate that answers requests which call no object. The first of those runs beside the objects.
async fn stateless_isolate(app: &App) -> String {
    app.get("/isolate").await.ok();
    app.get("/isolate").await.ok().text()
}

fn unruly(name: &str) -> Script {
    Script::new(name, UNRULY).object("COUNTERS", "Counter").set("limits", json!({ "cpu_ms": 1000 }))
}
