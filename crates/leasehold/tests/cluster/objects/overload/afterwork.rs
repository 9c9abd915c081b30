//! Crowds whose work follows their answers.

use leasehold_testbed::{Fleet, Pauses, api_result, client};

use super::*;

/// Each request leaves 20 calls to `waitUntil`, and is answered far sooner than they can be made.
async fn leave_calls(app: &App, requests: usize, method: &str, rows: u32) {
    call(app, "/count/0/20").await;
    let path = format!("/{method}/0/20/{rows}");
    let requests = stream::iter(0..requests).map(|_| app.get(&path)).buffer_unordered(8);
    let statuses: Vec<u16> = requests.map(|reply| reply.status.as_u16()).collect().await;
    assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
}

#[tokio::test]
async fn a_crowd_whose_work_follows_its_answers_is_kept_at_the_door() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    leave_calls(&app, 250, "computeLater", 20_000).await;
    let most_owed = call(&app, "/mostOwed").await.as_u64().unwrap();
    assert!(most_owed < 1500, "{most_owed} calls were owed at once");
}

/// They are more than may wait for one object.
#[tokio::test]
async fn every_call_behind_a_crowds_answers_is_made() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    leave_calls(&app, 600, "pileLater", 50_000).await;
    eventually("every call is made", async || {
        let lost = call(&app, "/lost").await;
        assert!(lost == 0, "{lost} calls behind a 200 have failed");
        (call(&app, "/owed").await == 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn one_request_that_leaves_thousands_of_calls_keeps_nobody_out() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    call(&app, "/pileLater/0/2500/50000").await;
    let owed = async || call(&app, "/owed").await.as_u64().unwrap();
    eventually("the object is at work", async || (owed().await < 2450).then_some(())).await;
    for _ in 0..20 {
        assert!(owed().await > 1000, "a request waited for the pile to shrink");
    }
}

/// Each request's work holds 1 MB while it waits.
#[tokio::test]
async fn a_crowd_whose_work_only_waits_is_kept_at_the_door() {
    let code = "import { DurableObject } from 'cloudflare:workers';
    export class Tally extends DurableObject {
        add(bytes) { this.ctx.storage.kv.put('bytes', this.total() + bytes); }
        total() { return this.ctx.storage.kv.get('bytes') ?? 0; }
    }
    async function wait(bytes, tally) {
        await scheduler.wait(25000);
        await tally().add(bytes.length);
    }
    export default { async fetch(request, env, ctx) {
        const tally = () => env.TALLY.getByName('one');
        if (request.url.endsWith('/total')) return Response.json(await tally().total());
        ctx.waitUntil(wait(new Uint8Array(1 << 20).fill(1), tally));
        return new Response();
    } }";
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(Script::new("waits", code).object("TALLY", "Tally")).await;
    let mut confirmed = 0u64;
    while let Some(status) = Some(app.get("/").await.status).filter(|status| *status != 503) {
        confirmed += 1;
        assert!(status == 200 && confirmed < 5000, "{status} after {confirmed}, and none was refused");
    }
    assert!(confirmed > 128, "only {confirmed} got in");
    eventually("all confirmed work has ended", async || {
        (call(&app, "/total").await == confirmed << 20).then_some(())
    })
    .await;
}

/// From outside, it grows as work that holds memory does.
#[tokio::test]
async fn a_cache_that_nearly_fills_the_heap_keeps_nobody_out() {
    let code = "const cache = [];
    export default { fetch(request, env, ctx) {
        if (cache.length < 100) cache.push(new Uint8Array(1 << 20).fill(1));
        ctx.waitUntil(scheduler.wait(25000));
        return Response.json(cache.length);
    } }";
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(Script::new("keeps", code)).await;
    for _ in 0..1000 {
        call(&app, "/").await;
    }
    assert_eq!(call(&app, "/").await, 100);
}

#[tokio::test]
async fn a_crowd_whose_work_only_queries_a_database_is_kept_at_the_door() {
    let code = "const ROWS = 'WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 20000) SELECT count(*), ? FROM c';
    let [made, owed, mostOwed, lost] = [0, 0, 0, 0];
    function query(env) {
        mostOwed = Math.max(mostOwed, ++owed);
        return env.DB.prepare(ROWS).bind(made++).run().catch(() => lost++).finally(() => owed--);
    }
    export default { fetch(request, env, ctx) {
        if (request.url.endsWith('/order')) ctx.waitUntil(Promise.all(Array.from({ length: 10 }, () => query(env))));
        return Response.json({ owed, mostOwed, lost });
    } }";
    let cluster = Dev::nodes(1).start().await;
    let create = cluster.account.request(&client(), Method::POST, "/d1/database");
    let database = api_result(create.json(&json!({ "name": "db" }))).await.unwrap();
    let binding = json!({ "type": "d1", "name": "DB", "id": database["uuid"] });
    let app = cluster.deploy(Script::new("orders", code).binding(binding)).await;
    let order = async |_| {
        while let Some(status) = Some(app.get("/order").await.status).filter(|status| *status != 200) {
            assert_eq!(status, 503);
        }
    };
    stream::iter(0..300).for_each_concurrent(8, order).await;
    let end = eventually("all confirmed work has ended", async || {
        Some(call(&app, "/state").await).filter(|state| state["owed"] == 0)
    })
    .await;
    assert!(end["lost"] == 0 && end["mostOwed"].as_u64() < Some(1500), "{end}");
}

/// Orders leave more calls than their object can serve, and each then waits for its callback, whose path begins alike.
const SHOP: &str = "import { DurableObject, WorkerEntrypoint } from 'cloudflare:workers';
    const ROWS = 'WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 50000) SELECT count(*) FROM c';
    export class Ledger extends DurableObject {
        book() { this.ctx.storage.sql.exec(ROWS).one(); }
        async slowly() { await scheduler.wait(3000); }
    }
    export class Clerk extends WorkerEntrypoint {
        async book() { await this.env.LEDGER.getByName('one').book(); }
    }
    const paid = new Set();
    let [owed, mostOwed, lost] = [0, 0, 0];
    async function order(book, id) {
        mostOwed = Math.max(mostOwed, (owed += 10));
        await Promise.all(Array.from({ length: 10 }, book)).catch(() => lost++);
        while (id && !paid.has(id)) await scheduler.wait(50);
        owed -= 10;
    }
    export default { fetch(request, env, ctx) {
        const [, , what, id] = new URL(request.url).pathname.split('/');
        const ledger = () => env.LEDGER.getByName('one');
        if (what === 'order') ctx.waitUntil(order(() => ledger().book(), id));
        if (what === 'clerk') ctx.waitUntil(order(() => env.CLERK.book(), id));
        if (what === 'slowly') ctx.waitUntil(order(() => ledger().slowly()));
        if (what === 'paid') ctx.waitUntil(scheduler.wait(100).then(() => paid.add(id)));
        return Response.json({ owed, mostOwed, lost });
    } }";

async fn crowd_of_orders(kind: &str) {
    let cluster = Dev::nodes(1).start().await;
    let clerk = json!({ "type": "service", "name": "CLERK", "service": "shop", "entrypoint": "Clerk" });
    let app = cluster.deploy(Script::new("shop", SHOP).object("LEDGER", "Ledger").binding(clerk)).await;
    let order = async |id| {
        loop {
            match app.get(&format!("/api/{kind}/{id}")).await.status.as_u16() {
                200 => break,
                status => assert_eq!(status, 503),
            }
        }
        assert_eq!(app.get(&format!("/api/paid/{id}")).await.status, 200, "a callback was refused");
    };
    stream::iter(0..250).for_each_concurrent(8, order).await;
    let end = eventually("all confirmed work has ended", async || {
        Some(call(&app, "/api/state").await).filter(|state| state["owed"] == 0)
    })
    .await;
    assert!(end["lost"] == 0 && end["mostOwed"].as_u64() < Some(1500), "{end}");
}

#[tokio::test]
async fn the_callbacks_that_a_crowds_work_waits_for_are_never_refused() {
    crowd_of_orders("order").await;
}

#[tokio::test]
async fn a_crowd_whose_work_goes_through_a_service_is_kept_at_the_door() {
    crowd_of_orders("clerk").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_is_kept_at_the_door_while_its_objects_process_loads() {
    let pauses = Pauses::default();
    let fleet = Fleet::start_with(1, vec![pauses.of(Launch::default())]).await;
    let app = fleet.deploy(Script::new("shop", SHOP).object("LEDGER", "Ledger")).await;
    app.get_when_served("/api/state").await;
    let loading = pauses.hold("process-loading");
    call(&app, "/api/order").await;
    loading.reached().await;
    let mut confirmed = 1;
    while app.get("/api/order").await.status == 200 {
        confirmed += 1;
        assert!(confirmed < 150, "the calls of {confirmed} orders wait for a process that has yet to load");
    }
}

#[tokio::test]
async fn calls_that_are_slow_and_not_queued_keep_nobody_out() {
    let cluster = Dev::nodes(1).start().await;
    let shop = Script::new("shop", SHOP).object("LEDGER", "Ledger");
    let app = cluster.deploy(shop).await;
    for _ in 0..90 {
        call(&app, "/api/slowly").await;
    }
    let end = call(&app, "/api/state").await;
    assert!(end["mostOwed"].as_u64() > Some(256), "{end}");
}

#[tokio::test]
async fn a_queue_at_another_function_keeps_nobody_out() {
    let cluster = Dev::nodes(1).start().await;
    let shop = cluster.deploy(Script::new("shop", SHOP).object("LEDGER", "Ledger")).await;
    let code = "export default { fetch() {
        let x = 1;
        for (let i = 0; i < 3e8; i++) x = (Math.imul(x, 1103515245) + 12345) | 0;
        return Response.json(x);
    } }";
    let report = cluster.deploy(Script::new("report", code)).await;
    let reader = async |_| loop {
        report.get("/").await;
    };
    let order = async |number| {
        sleep(Duration::from_millis(100) * number).await;
        call(&shop, "/api/slowly").await;
    };
    tokio::select! {
        _ = join_all((0..8).map(reader)) => {}
        _ = join_all((0..100).map(order)) => {}
    }
}
