//! `wrangler dispatch-namespace`, and `wrangler deploy --dispatch-namespace`.

use serde_json::json;

use super::{Project, answering, on_both_releases};

on_both_releases!(scripts_are_reached_through_their_namespace_alone);

const DISPATCHER: &str = "export default { async fetch(request, env) {
    const [, name, ...rest] = new URL(request.url).pathname.split('/');
    await caches.default.put('http://shared/', new Response('private', { headers: { 'cache-control': 'max-age=99' } }));
    const asked = env.USERS.get(name).fetch(`http://user/${rest.join('/')}`, request);
    return asked.catch((error) => new Response(error.message, { status: 404 }));
} }";
const COUNTER: &str = "import { DurableObject } from 'cloudflare:workers';
    export class Counter extends DurableObject {
        add() { const { kv } = this.ctx.storage; kv.put('n', (kv.get('n') ?? 0) + 1); return kv.get('n'); }
    }";

async fn scripts_are_reached_through_their_namespace_alone(project: Project) {
    project.configure("shop", json!({}));
    project.answer("'outside'");
    project.refused("deploy --dispatch-namespace users", "has no dispatch namespace").await;
    project.run("deploy").await;
    project.run("dispatch-namespace create users").await;

    let config = json!({
        "assets": { "directory": "public" },
        "durable_objects": { "bindings": [{ "name": "COUNTERS", "class_name": "Counter" }] },
        "migrations": [{ "tag": "v1", "new_sqlite_classes": ["Counter"] }],
    });
    project.configure("shop", config);
    project.folder.write("public/seats.txt", "row A");
    let seen = "[await env.COUNTERS.getByName('a').add(), !!request.cf?.colo, !!(await caches.default.match('http://shared/'))].join()";
    project.folder.write("index.js", format!("{COUNTER} {}", answering(seen)));
    for _ in ["creates", "replaces"] {
        project.run("deploy --dispatch-namespace users").await;
    }

    let mut binding = json!({ "binding": "USERS", "namespace": "users" });
    project.configure("front", json!({ "dispatch_namespaces": [binding] }));
    project.folder.write("index.js", DISPATCHER);
    assert!(!project.run("deploy").await.contains("Leasehold"));
    binding["outbound"] = json!({ "service": "shop" });
    project.configure("front", json!({ "dispatch_namespaces": [binding] }));
    project.refused("deploy", "outbound Workers are not supported").await;

    let front = project.app("front");
    assert_eq!(front.via(0).get("/shop/").await.ok().text(), "1,false,false");
    assert_eq!(front.via(1).get("/shop/").await.ok().text(), "2,false,false");
    assert_eq!(front.get("/shop/seats.txt").await.ok().text(), "row A");
    for path in ["/front/", "/users:shop/", "/"] {
        assert!(front.get(path).await.text().starts_with("Worker not found"), "{path}");
    }
    assert!(project.app("users:shop").get("/").await.status.is_client_error());

    assert!(project.run("dispatch-namespace get users").await.contains("script_count: 1"));
    project.refused("dispatch-namespace delete users", "still has scripts").await;
    project.run("delete users:shop").await;
    assert!(front.get("/shop/").await.text().starts_with("Worker not found"));
    project.run("dispatch-namespace delete users").await;
    assert_eq!(project.served("shop").await, "outside");
}
