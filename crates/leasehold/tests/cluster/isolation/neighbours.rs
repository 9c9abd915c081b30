//! Tenants on one node share nothing, and can't crowd each other out.

use super::*;

#[tokio::test]
async fn two_tenants_that_use_the_same_names_share_nothing() {
    let code = "import { DurableObject } from 'cloudflare:workers';
        export class Safe extends DurableObject {
          swap(next) { const { kv } = this.ctx.storage, last = kv.get('it'); kv.put('it', next); return last ?? null }
        }
        export default { async fetch(request, { SAFES, WHO }) {
          const id = new URL(request.url).searchParams.get('id'), page = 'https://example.com/page';
          try { if (id) return Response.json(await SAFES.get(SAFES.idFromString(id)).swap(WHO)) }
          catch { return Response.json('refused') }
          const seen = [await SAFES.getByName('one').swap(WHO)];
          for (const cache of [caches.default, await caches.open('named')]) {
            seen.push(await (await cache.match(page))?.text() ?? null);
            await cache.put(page, new Response(WHO, { headers: { 'cache-control': 'max-age=600' } }));
          }
          return Response.json({ seen, id: SAFES.idFromName('one').toString() });
        } }";
    let cluster = Cluster::start(1).await;
    let mut apps = Vec::new();
    for who in ["one", "other"] {
        let script = Script::new("app", code).object("SAFES", "Safe").var("WHO", who);
        create_tenant(&cluster, who).await.upload(&client(), &script).await.unwrap();
        let app = cluster.host(&format!("app.{who}.localhost"));
        assert_eq!(app.get_when_served("/").await.json()["seen"], json!([null, null, null]));
        apps.push(app);
    }
    let id = apps[0].get("/").await.json()["id"].take();
    assert_eq!(apps[1].get(&format!("/?id={}", id.as_str().unwrap())).await.json(), "refused");
    assert_eq!(apps[0].get("/").await.json()["seen"], json!(["one", "one", "one"]));
}

#[tokio::test]
async fn a_tenant_that_fills_the_memory_budget_keeps_no_other_from_starting_or_staying_warm() {
    let cluster = Dev::nodes(1).env("LEASEHOLD_MEMORY_BUDGET_MB", "400").start().await;
    let hoard = "let hoard; export default { fetch() {
        hoard = new Uint8Array(95 << 20).fill(1);
        return new Response(new ReadableStream({ async pull(out) { out.enqueue(hoard.slice(0, 1)); await scheduler.wait(200) } }));
      } }";
    let greedy = create_tenant(&cluster, "greedy").await;
    let (warm, cold) = (cluster.deploy(unruly("warm")).await, cluster.deploy(unruly("cold")).await);
    for number in 0..4 {
        greedy.upload(&client(), &Script::new(&format!("f{number}"), hoard)).await.unwrap();
    }
    let (isolate, mut open) = (stateless_isolate(&warm).await, Vec::new());
    for number in 0..4 {
        let request = cluster.host(&format!("f{number}.greedy.localhost")).request(Method::GET, "/");
        open.push(request.send().await.unwrap().error_for_status().unwrap());
        assert_eq!(warm.get("/isolate").await.ok().text(), isolate);
    }
    // Until they have all been weighed.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    cold.get("/isolate").await.ok();
    assert_eq!(warm.get("/isolate").await.ok().text(), isolate);
}

#[tokio::test]
async fn a_tenant_that_fills_the_node_gives_way_to_a_quiet_one_and_comes_back() {
    let fleet = Fleet::start_with(1, vec![Launch::on_cores(&cores()[..2])]).await;
    let quiet = fleet.deploy(unruly("quiet")).await;
    quiet.get_when_served("/isolate").await;
    let of_quiet = fleet.nodes[0].runtimes();
    let busy = fleet.operator().tenant(&client(), "busy", None).await.unwrap();
    let mut loops = Vec::new();
    for number in 0..6 {
        let script = unruly(&format!("f{number}")).set("limits", json!({ "cpu_ms": 30_000 }));
        busy.upload(&client(), &script).await.unwrap();
        loops.push(App::new(&format!("f{number}.busy.localhost"), fleet.addresses()));
    }
    join_all(loops.iter().map(|app| app.get_when_served("/isolate"))).await;
    let mut of_busy = fleet.nodes[0].runtimes();
    of_busy.retain(|process| of_quiet.iter().all(|other| other.pid != process.pid));

    let has_one_core = |process: &Process| {
        sched_getaffinity(Pid::from_raw(process.pid as i32)).is_ok_and(|cores| cores.count() == 1)
    };
    // Their starts may have made them heavy. What follows must be the loops' doing.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let is_back = async || (!of_busy.iter().any(has_one_core)).then_some(());
    eventually("the starts are forgotten", is_back).await;
    let gives_way = async || {
        quiet.get("/isolate").await.ok();
        of_busy.iter().any(has_one_core).then_some(())
    };
    tokio::select! {
        _ = join_all(loops.iter().map(|app| app.get("/yield"))) => panic!("the loops ended"),
        () = eventually("the busy tenant gives way", gives_way) => {}
    }
    assert!(!of_quiet.iter().any(has_one_core));
    // The quiet tenant has gone silent.
    eventually("it is back", is_back).await;
}
