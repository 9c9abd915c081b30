//! Deploys, versions, rollbacks, secrets and deletion.

use std::collections::BTreeSet;

use serde_json::json;

use super::{Project, on_both_releases};

on_both_releases!(
    environments_and_modules,
    versions_and_rollback,
    secrets,
    refusals_change_nothing,
    deletion,
    source_maps,
    every_kind_of_upload_names_what_has_no_effect,
    a_field_handler_or_rule_that_nothing_reads_is_named
);

async fn environments_and_modules(project: Project) {
    let config = "name = 'shop'\nmain = 'index.js'\ncompatibility_date = '2026-01-01'\nupload_source_maps = true\n\
        account_id = '0123456789abcdef0123456789abcdef'\n\
        [vars]\nSTAGE = 'live'\nSHAPE = { rows = 3 }\n[env.test.vars]\nSTAGE = 'test'\nSHAPE = { rows = 1 }\n";
    project.folder.write("wrangler.toml", config);
    project.folder.write("note.txt", "héllo");
    project.folder.write("data.bin", [0, 255, 7]);
    let imports = "import note from './note.txt'; import data from './data.bin';";
    let code = super::answering("[env.STAGE, env.SHAPE.rows, note, new Uint8Array(data)]");
    project.folder.write("index.js", [imports, &code].concat());
    project.run("deploy").await;
    project.run("deploy --env test").await;
    assert_eq!(project.served("shop").await, "live,3,héllo,0,255,7");
    assert_eq!(project.served("shop-test").await, "test,1,héllo,0,255,7");

    project
        .folder
        .write("index.js", "addEventListener('fetch', (event) => event.respondWith(new Response(STAGE)));");
    project.run("deploy").await;
    assert_eq!(project.served("shop").await, "live");
    assert!(project.run("whoami").await.contains(&project.account.account_id));

    project.folder.write(".env", "CLOUDFLARE_EMAIL=me@example.com\nCLOUDFLARE_API_KEY=old\n");
    project.refused("deploy", "CLOUDFLARE_API_KEY was sent in its place").await;
}

async fn source_maps(project: Project) {
    project.configure("shop", json!({ "upload_source_maps": true, "minify": true }));
    let cart = "type Cart = string;\n\nexport function checkOut(cart: Cart) {\n  throw new Error(`no cart ${cart}`);\n}";
    project.folder.write("cart.ts", cart);
    let index =
        "import { checkOut } from './cart';\nexport default { fetch(_, env) {\n  checkOut(env.KEY);\n} };";
    project.folder.write("index.js", index);
    assert!(!project.run("deploy").await.contains("WARNING"));
    project.app("shop").get("/").await;
    // It makes a version with no upload.
    project.feed("secret put KEY", "seven").await;
    project.app("shop").get("/").await;
    let printed = leasehold_testbed::eventually("both exceptions", async || {
        let found = project.cluster.run(&["logs", "--tenant=acme", "--search=no cart"]).await;
        Some(leasehold_testbed::succeeds(found, "")).filter(|it| it.matches("no cart").count() == 2)
    });
    let printed = printed.await;
    assert_eq!(["cart.ts:4:9)", "index.js:3:3)"].map(|it| printed.matches(it).count()), [2, 2], "{printed}");

    project.run("delete --force").await;
    let is_erased = async || {
        let files = project.cluster.minio.list().await;
        files.iter().all(|(key, _)| !key.contains("source-maps/")).then_some(())
    };
    leasehold_testbed::eventually("the maps go with their function", is_erased).await;
}

async fn versions_and_rollback(project: Project) {
    project.configure("shop", json!({}));
    project.answer("'one'");
    project.run("deploy").await;
    project.answer("'two'");
    project.run("versions upload --tag v2 --message second").await;
    assert_eq!(project.served("shop").await, "one");

    let versions = project.json("versions list --json").await;
    let [one, two] = [0, 1].map(|index| versions[index]["id"].as_str().unwrap());
    assert!(project.run(&format!("versions view {two}")).await.contains("second"));
    project.run(&format!("versions deploy {one}@50 {two}@50 --yes")).await;
    let mut seen = BTreeSet::new();
    for _ in 0..64 {
        seen.insert(project.app("shop").get("/").await.ok().text());
    }
    assert_eq!(Vec::from_iter(seen), ["one", "two"]);

    project.run(&format!("versions deploy {two}@100 --yes")).await;
    assert_eq!(project.served("shop").await, "two");
    project.run("rollback --message undo").await;
    assert_eq!(project.served("shop").await, "one");
    assert_eq!(project.json("deployments list --json").await.as_array().unwrap().len(), 4);
    let status = project.run("deployments status").await;
    assert!(status.contains(one) && status.contains("undo"), "{status}");
}

async fn secrets(project: Project) {
    project.configure("shop", json!({ "vars": { "PLAIN": "p" } }));
    project.answer("[env.PLAIN, env.A, env.B]");
    project.feed("secret put A", "first").await;
    project.run("deploy").await;
    assert_eq!(project.served("shop").await, "p,first,");

    project.feed("secret bulk", r#"{"A": "a \"2\"", "B": "b"}"#).await;
    assert_eq!(project.served("shop").await, "p,a \"2\",b");
    project.run("secret delete A").await;
    assert_eq!(project.served("shop").await, "p,,b");
    assert_eq!(project.json("secret list").await, json!([{ "name": "B", "type": "secret_text" }]));

    project.feed("versions secret put B", "staged").await;
    assert_eq!(project.served("shop").await, "p,,b");
    project.refused("secret delete B", "latest version").await;
    let versions = project.json("versions list --json").await;
    let staged = versions.as_array().unwrap().last().unwrap()["id"].as_str().unwrap();
    project.run(&format!("versions deploy {staged}@100 --yes")).await;
    assert_eq!(project.served("shop").await, "p,,staged");
    assert!(project.run("rollback").await.contains("secrets have changed"));
    assert_eq!(project.served("shop").await, "p,,b");
}

async fn refusals_change_nothing(project: Project) {
    project.configure("shop", json!({}));
    project.answer("'good'");
    project.run("deploy").await;

    project.folder.write("index.js", format!("null.seats; {}", super::answering("'bad'")));
    project.refused("deploy", "reading 'seats'").await;
    project.answer("'bad'");
    for (config, why) in [
        (json!({ "kv_namespaces": [{ "binding": "CACHE", "id": "feed" }] }), "no KV namespace \"feed\""),
        (json!({ "compatibility_flags": ["no_such_flag"] }), "no_such_flag"),
        (json!({ "migrations": [{ "tag": "v1", "new_sqlite_classes": ["Cart"] }] }), "class \"Cart\""),
        (json!({ "tail_consumers": [{ "service": "logs" }] }), "tail_consumers"),
    ] {
        project.configure("shop", config);
        project.refused("deploy", why).await;
    }
    assert_eq!(project.served("shop").await, "good");
    assert_eq!(project.json("versions list --json").await.as_array().unwrap().len(), 1);

    // What we lack is deployed all the same, and every Wrangler says so.
    let workflow = json!({ "name": "flow", "binding": "FLOW", "class_name": "Flow" });
    project.configure(
        "clever",
        json!({ "ai": { "binding": "BRAIN" }, "workflows": [workflow], "logpush": true }),
    );
    let flow = "import { WorkflowEntrypoint } from 'cloudflare:workers'; export class Flow extends WorkflowEntrypoint {}";
    project.folder.write("index.js", format!("{flow} {}", super::answering("'clever'")));
    let (succeeded, stdout, stderr) = project.attempt("deploy", "").await;
    assert!(succeeded, "{stdout}{stderr}");
    assert!(stdout.contains("logpush.") && stdout.contains("BRAIN (ai)."), "{stdout}{stderr}");
    assert_eq!(project.served("clever").await, "clever");
}

async fn deletion(project: Project) {
    project.configure("back", json!({}));
    project.answer("'from the back'");
    project.run("deploy").await;
    project.configure("front", json!({ "services": [{ "binding": "BACK", "service": "back" }] }));
    project.answer("await (await env.BACK.fetch(request)).text()");
    project.run("deploy").await;
    assert_eq!(project.served("front").await, "from the back");

    assert!(project.run("delete --name back").await.contains("front uses this Worker"));
    project.run("delete").await;
    for function in ["back", "front"] {
        assert_eq!(project.app(function).get("/").await.status, 404);
    }
    project.refused("versions list", "does not exist").await;
}

async fn every_kind_of_upload_names_what_has_no_effect(project: Project) {
    let config = json!({
        "limits": { "subrequests": 5 },
        "cache": { "enabled": true },
        "logpush": true,
        "observability": { "enabled": true },
        "vectorize": [{ "binding": "INDEX", "index_name": "seats" }],
        // Wrangler looks for these before it uploads.
        "ai_search_namespaces": [{ "binding": "SEARCH", "namespace": "default" }],
        "agent_memory": [{ "binding": "AGENTS", "namespace": "agents" }],
    });
    project.configure("shop", config);
    project.answer("'open'");
    // The first deploy of a function is another request than the later ones.
    for command in ["deploy", "deploy", "versions upload"] {
        let printed = project.run(command).await;
        assert!(printed.contains("Leasehold: limits.subrequests"), "{printed}");
        assert!(printed.contains("INDEX (vectorize), SEARCH (ai_search_namespace)"), "{printed}");
        assert!(!printed.contains("observability"), "{printed}");
        // It is no part of a version.
        assert_eq!(printed.contains(", logpush."), command == "deploy", "{printed}");
    }
    project.configure("shop", json!({}));
    assert!(!project.run("deploy").await.contains("WARNING"));
}

async fn a_field_handler_or_rule_that_nothing_reads_is_named(project: Project) {
    let kept = async || {
        let versions = project.json("versions list --json").await;
        versions.as_array().unwrap().last().unwrap()["annotations"].to_string()
    };
    let plain = json!({
        "assets": { "directory": "public" },
        "migrations": [{ "tag": "v1", "new_sqlite_classes": ["Cart"] }],
        "triggers": { "crons": ["0 0 1 1 *"] },
        "observability": { "enabled": false, "traces": { "enabled": false } },
        "preview_urls": false,
    });
    project.configure("shop", plain.clone());
    project.folder.write("package.json", r#"{ "dependencies": { "hono": "5.0.0" } }"#);
    project.folder.write("node_modules/hono/package.json", r#"{ "name": "hono", "version": "5.0.0" }"#);
    project.folder.write("public/_redirects", "/old /new");
    project.folder.write("index.js", "export class Cart {} export default { fetch() {}, scheduled() {} };");
    // The second is made of other requests.
    for _ in 0..2 {
        let printed = project.run("deploy").await + &kept().await;
        assert!(!printed.contains("WARNING") && !printed.contains("warning"), "{printed}");
    }

    let mut config = plain;
    config["observability"] = json!({ "logs": { "enabled": false, "destinations": ["archive"] } });
    config["routes"] = json!([{ "pattern": "example.com", "custom_domain": true, "previews_enabled": true }]);
    let next = json!({ "limits": { "next_year": 1 } });
    config["unsafe"] = json!({ "metadata": next });
    project.configure("shop", config);
    project.folder.write("public/_redirects", "/old /new\n/older /new 301!");
    project
        .folder
        .write("index.js", "export class Cart {} export default { fetch() {}, email() {}, trace() {} };");
    let printed = project.run("deploy").await;
    for said in [
        "limits.next_year, observability.logs.destinations.",
        "Skipped in _redirects: line 2",
        "never calls these handlers: trace.",
    ] {
        assert!(printed.contains(said), "{printed}");
    }
    assert!(kept().await.contains("no effect on Leasehold: origins.previews_enabled."), "{}", kept().await);
}
