//! Wrangler's `cache` setting, on real clusters.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use futures::future::join_all;
use leasehold_testbed::{
    App, Cut, Fleet, Launch, Pauses, Reply, Script, client, eventually, fails, reqwest::Method, succeeds,
};
use serde_json::{Value, json};

type Headers<'a> = &'a [(&'a str, &'a str)];

const LONG: (&str, &str) = ("give-cache-control", "public, max-age=600");
const STOCK: Headers = &[LONG, ("give-cache-tag", "stock")];

fn script(options: Value) -> Script {
    Script::new("shop", include_str!("workers_cache.js"))
        .object("STOCK", "Stock")
        .set("compatibility_date", json!("2026-04-01"))
        .set("cache_options", options)
}

async fn start(nodes: usize) -> (Fleet, App) {
    let fleet = Fleet::start(1, nodes).await;
    let app = fleet.deploy(script(json!({ "enabled": true }))).await;
    until_kept(&app, nodes).await;
    (fleet, app)
}

/// A new tenant's shards may have no owner yet.
async fn until_kept(app: &App, nodes: usize) {
    for node in 0..nodes {
        let is_kept = async || {
            let replies =
                [get(&app.via(node), "/kept", &[LONG]).await, get(&app.via(node), "/kept", &[LONG]).await];
            (replies[0].text() == replies[1].text() && status(&replies[1]) == "HIT").then_some(())
        };
        eventually("answers are kept", is_kept).await;
    }
}

async fn ask(app: &App, method: Method, path: &str, headers: Headers<'_>) -> Reply {
    let request =
        headers.iter().fold(app.request(method, path), |it, (name, value)| it.header(*name, *value));
    Reply::to(request).await
}

async fn get(app: &App, path: &str, headers: Headers<'_>) -> Reply {
    ask(app, Method::GET, path, headers).await
}

fn status(reply: &Reply) -> &str {
    reply.header("cf-cache-status").unwrap_or("none")
}

async fn purge(app: &App, way: &str, options: Value) {
    assert_eq!(
        app.post(way, options.to_string()).await.ok().json(),
        json!({ "success": true, "errors": [] })
    );
}

/// How many answers differ, when each of the lists of headers is sent through each of three nodes at once.
async fn answers_to_crowd(app: &App, path: &str, kinds: &[Headers<'_>]) -> Vec<BTreeSet<String>> {
    let crowd = async |headers| {
        let one = async |number: usize| get(&app.via(number % 3), path, headers).await.ok().text();
        BTreeSet::from_iter(join_all((0..30).map(one)).await)
    };
    join_all(kinds.iter().copied().map(crowd)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_regions_misses_make_one_call_for_each_variant_and_share_nothing_private() {
    let (_fleet, app) = start(3).await;
    let slow = ("give-pause", "200");
    assert_eq!(answers_to_crowd(&app, "/all", &[&[LONG, slow]]).await[0].len(), 1);

    let varying = |language| [LONG, slow, ("give-vary", "Accept-Language"), ("accept-language", language)];
    let (french, german) = (varying("fr"), varying("de"));
    let mut seen = answers_to_crowd(&app, "/varied", &[&french, &german]).await;
    for (seen, more) in seen.iter_mut().zip(answers_to_crowd(&app, "/varied", &[&french, &german]).await) {
        seen.extend(more);
    }
    assert!(seen[0].is_disjoint(&seen[1]) && seen.iter().all(|it| it.len() <= 6), "{seen:?}");

    let own: [Headers; 7] = [
        &[slow, ("give-cache-control", "private, max-age=600")],
        &[slow, ("give-cache-control", "no-store")],
        &[slow, ("give-cache-control", "no-cache")],
        &[slow, LONG, ("give-set-cookie", "a=1")],
        &[slow, LONG, ("give-vary", "*")],
        &[slow, ("give-cache-control", "max-age=600"), ("authorization", "Bearer a")],
        &[slow, ("cookie", "session=a")],
    ];
    for (number, headers) in own.into_iter().enumerate() {
        assert_eq!(
            answers_to_crowd(&app, &format!("/own/{number}"), &[headers]).await[0].len(),
            30,
            "{headers:?}"
        );
    }

    let marked = [("give-cache-control", "max-age=600, private=set-cookie"), ("give-set-cookie", "a=1")];
    let (first, second) = (get(&app, "/marked", &marked).await, get(&app, "/marked", &marked).await);
    assert_eq!(
        (first.header("set-cookie"), second.header("set-cookie"), status(&second)),
        (Some("a=1"), None, "HIT")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_crosses_to_another_host_tenant_or_version_unless_versions_share() {
    let (fleet, app) = start(1).await;
    let text = async |app: &App| get(app, "/", &[LONG]).await.ok().text();
    let first = text(&app).await;
    let other = fleet.operator().tenant(&client(), "other", None).await.unwrap();
    other.publish(&client(), &script(json!({ "enabled": true }))).await.unwrap();
    for host in ["shop.other.localhost", "shop.dev.localhost:81"] {
        assert_ne!(text(&App::new(host, fleet.addresses())).await, first);
    }
    for header in [("x-forwarded-host", "evil.example"), ("authorization", "Bearer a")] {
        assert_eq!(status(&get(&app, "/", &[LONG, header]).await), "MISS");
    }
    assert_eq!(text(&app).await, first);

    let deploy = async |options| fleet.deploy(script(options).again()).await;
    assert_ne!(text(&deploy(json!({ "enabled": true })).await).await, first);
    let shared = json!({ "enabled": true, "cross_version_cache": true });
    let kept = text(&deploy(shared.clone()).await).await;
    assert_eq!(text(&deploy(shared.clone()).await).await, kept);

    let gateway = json!({ "default": { "type": "worker", "cache": { "enabled": false } } });
    fleet.deploy(script(shared.clone()).set("exports", gateway).again()).await;
    assert_eq!(status(&get(&app, "/", &[LONG]).await), "none");
    purge(&deploy(json!({ "enabled": false })).await, "/purge", json!({ "purgeEverything": true })).await;
    assert_ne!(text(&deploy(shared).await).await, kept);

    succeeds(fleet.run(&["tenant", "suspend", "dev"]).await, "");
    assert_eq!(get(&app, "/", &[LONG]).await.status, 403);
}

#[tokio::test(flavor = "multi_thread")]
async fn ranges_conditions_streams_and_stale_answers_follow_http() {
    let (_fleet, app) = start(1).await;
    let tagged = [LONG, ("give-etag", "\"a\""), ("give-cache-tag", "a")];
    let with = async |method, path, header| ask(&app, method, path, &[&tagged[..], &[header]].concat()).await;
    for expected in ["MISS", "HIT"] {
        let part = with(Method::GET, "/part", ("range", "bytes=2-5")).await;
        assert_eq!(
            (part.status.as_u16(), part.header("content-range"), status(&part)),
            (206, Some("bytes 2-5/36"), expected)
        );
        assert_eq!(part.text(), get(&app, "/part", &[]).await.text()[2..6]);
        assert_eq!(part.header("cache-tag"), None);
        let same = with(Method::GET, "/same", ("if-none-match", "\"a\"")).await;
        assert_eq!((same.status.as_u16(), status(&same)), (304, expected));
        let head = with(Method::HEAD, "/head", ("accept", "*/*")).await;
        assert_eq!((head.header("content-length"), status(&head)), (Some("36"), expected));
        assert_eq!(get(&app, "/head", &[]).await.text().len(), 36);
        assert_eq!(get(&app, "/same", &[]).await.text().len(), 36);
    }

    let old = get(&app, "/part", &[]).await.text();
    purge(&app, "/invalidate", json!({ "tags": ["A"] })).await;
    let failed = get(&app, "/part", &[("give-status", "500")]).await;
    assert_eq!((status(&failed), failed.text()), ("STALE", old.clone()));
    for expected in ["REVALIDATED", "HIT"] {
        let reply = get(&app, "/part", &tagged).await;
        assert_eq!((status(&reply), reply.text()), (expected, old.clone()));
    }
    purge(&app, "/purge", json!({ "tags": ["a"] })).await;
    assert_eq!(get(&app, "/part", &[("give-status", "500")]).await.status, 500);

    // With an age, an answer is stale at once.
    let aged = |control| [("give-cache-control", control), ("give-age", "61")];
    let strict = aged("max-age=60, stale-if-error=0");
    assert_eq!(
        [&get(&app, "/strict", &strict).await, &get(&app, "/strict", &strict).await].map(status),
        ["MISS", "EXPIRED"]
    );
    assert_eq!(get(&app, "/strict", &[("give-status", "503")]).await.status, 503);
    let old = get(&app, "/lax", &aged("max-age=60, stale-while-revalidate=600")).await.text();
    let stale = get(&app, "/lax", &[LONG]).await;
    assert_eq!((status(&stale), stale.text()), ("UPDATING", old.clone()));
    eventually("it is refreshed", async || (get(&app, "/lax", &[LONG]).await.text() != old).then_some(()))
        .await;

    for (size, second) in [(1 << 20, "HIT"), (17 << 20, "MISS")] {
        let (path, text) = (format!("/streamed/{size}"), size.to_string());
        for expected in ["MISS", second] {
            let reply = get(&app, &path, &[LONG, ("give-size", &text), ("give-endless", "no")]).await;
            assert_eq!((status(&reply), reply.text().len()), (expected, size));
        }
    }
    let mut endless =
        app.request(Method::GET, "/endless").header("give-endless", "yes").send().await.unwrap();
    assert_eq!(endless.chunk().await.unwrap().unwrap().len(), 36);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_way_to_purge_takes_what_it_names_from_every_node_and_nothing_else() {
    let (fleet, app) = start(3).await;
    let paths = ["/blog/caf%C3%A9?page=2", "/news", "/other"];
    let read = async || {
        let one = async |node, path: &str| {
            let tags = format!("all, Is-{}", &path[1..5]);
            get(&app.via(node), path, &[LONG, ("give-cache-tag", &tags)]).await.ok().text()
        };
        join_all(
            paths.map(async |path| BTreeSet::from_iter(join_all((0..3).map(|node| one(node, path))).await)),
        )
        .await
    };
    let mut before = read().await;
    let mut changed = async || {
        let after = read().await;
        assert!(after.iter().all(|texts| texts.len() == 1), "{after:?}");
        Vec::from_iter(
            std::mem::replace(&mut before, after.clone()).into_iter().zip(after).map(|(old, new)| old != new),
        )
    };
    purge(&app, "/purge", json!({ "tags": ["is-NEWS"] })).await;
    assert_eq!(changed().await, [false, true, false]);
    purge(&app.via(1), "/imported", json!({ "pathPrefixes": ["blog/café"], "tags": ["is-othe"] })).await;
    assert_eq!(changed().await, [true, false, true]);
    purge(&app.via(2), "/inner", json!({ "purgeEverything": true })).await;
    assert_eq!(changed().await, [true; 3]);
    succeeds(fleet.run(&["purge", "shop", "--prefix", "/news"]).await, "Purged");
    assert_eq!(changed().await, [false, true, false]);

    for bad in [
        json!({}),
        json!({ "tags": ["a b"] }),
        json!({ "tags": "all" }),
        json!({ "pathPrefixes": ["https://a/"] }),
    ] {
        let answer = app.post("/purge", bad.to_string()).await.json();
        assert!(answer["success"] == false && answer["errors"][0]["message"].is_string(), "{answer}");
    }
    fails(fleet.run(&["purge", "nothing", "--everything"]).await, "nothing");
    assert_eq!(changed().await, [false; 3]);
    assert_eq!(app.post("/env", "{}").await.json(), json!(["STOCK"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_covers_an_answer_that_was_still_being_made() {
    let (_fleet, app) = start(1).await;
    let held = [STOCK, &[("give-pause", "-1")]].concat();
    let overtake = async {
        eventually("the read is held", async || {
            (app.post("/holding", "{}").await.json() == true).then_some(())
        })
        .await;
        assert_eq!(app.post("/add", "").await.json()["success"], true);
        // The node hears of the purge before the answer comes.
        get(&app, "/kept", &[LONG]).await.ok();
        app.post("/release", "{}").await.ok();
    };
    let (old, ()) = tokio::join!(get(&app, "/stock", &held), overtake);
    assert_eq!([old, get(&app, "/stock", STOCK).await].map(|reply| reply.json()["count"].clone()), [0, 1]);
}

/// The readers' calls are slow, so most purges come while an older count is on its way to being kept.
#[tokio::test(flavor = "multi_thread")]
async fn no_reader_gets_what_a_purge_that_had_returned_covers() {
    let (_fleet, app) = start(3).await;
    let (confirmed, last) = (AtomicU64::new(0), 40);
    let write = async {
        for count in 1..=last {
            let answer = app.via(count as usize % 3).post("/add", "").await.ok().json();
            assert_eq!((&answer["count"], &answer["success"]), (&json!(count), &json!(true)));
            confirmed.store(count, SeqCst);
        }
    };
    let read = async |node: usize| {
        loop {
            let least = confirmed.load(SeqCst);
            let reply =
                get(&app.via(node % 3), "/stock", &[STOCK, &[("give-pause", "15")]].concat()).await.ok();
            assert!(reply.json()["count"].as_u64().unwrap() >= least, "{} after {least}", reply.text());
            if least == last {
                break;
            }
        }
    };
    tokio::join!(write, join_all((0..9).map(read)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_a_purge_cannot_reach_serves_nothing_that_it_covers() {
    let (fleet, app) = start(2).await;
    // A leader would move the shards.
    fleet.coordinators[0].pause();
    until_kept(&app, 2).await;
    let old = get(&app, "/kept", &[LONG]).await.text();
    assert_eq!(get(&app.via(1), "/kept", &[LONG]).await.text(), old);
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[fleet.nodes[1].ip]);
    // Only the node with the register can confirm it.
    let purges = [0, 1].map(|node| {
        let app = app.via(node);
        Box::pin(async move { (node, app.post("/purge", r#"{"purgeEverything":true}"#).await.json()) })
    });
    let ((owner, answer), ..) = futures::future::select_all(purges).await;
    assert_eq!(answer["success"], true, "{answer}");
    for node in [1 - owner, owner] {
        assert_ne!(get(&app.via(node), "/kept", &[LONG]).await.ok().text(), old);
    }
    fleet.network.heal();
    until_kept(&app, 2).await;
    assert_ne!(get(&app.via(1 - owner), "/kept", &[LONG]).await.text(), old);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_is_not_forgotten_with_the_node_that_took_it() {
    let (fleet, app) = start(3).await;
    let shards = join_all(fleet.nodes.iter().map(|node| fleet.shards_of(node))).await;
    let owner = (0..3).max_by_key(|node| shards[*node]).unwrap();
    let (idle, other) = (app.via((owner + 1) % 3), app.via((owner + 2) % 3));
    let old = get(&idle, "/stock", STOCK).await.ok().json();
    assert_eq!(other.post("/add", "").await.json()["success"], true);
    fleet.nodes[owner].kill();
    purge(&other, "/purge", json!({ "tags": ["another"] })).await;
    let is_served = async || Some(get(&idle, "/stock", STOCK).await).filter(|reply| reply.status == 200);
    assert_eq!(
        (&old["count"], &eventually("it is served", is_served).await.json()["count"]),
        (&json!(0), &json!(1))
    );
}

/// The default export is a gateway with no cache, and `front` has no setting at all.
async fn start_gateway(nodes: usize) -> (Fleet, App, App) {
    let (fleet, app) = start(nodes).await;
    let off = json!({ "type": "worker", "cache": { "enabled": false } });
    fleet
        .deploy(
            script(json!({ "enabled": true }))
                .set("exports", json!({ "default": off, "Uncached": off }))
                .again(),
        )
        .await;
    let bind = |name, entrypoint, props| json!({ "type": "service", "name": name, "service": "shop", "entrypoint": entrypoint, "props": props });
    let front = Script::new("front", include_str!("workers_cache.js"))
        .binding(bind("ANN", "Inner", json!({ "user": "ann" })))
        .binding(bind("BOB", "Inner", json!({ "user": "bob" })))
        .binding(bind("NONE", "Missing", json!({})));
    let front = fleet.deploy(front).await;
    (fleet, app, front)
}

async fn pass_on(app: &App, path: &str, how: Value, headers: Headers<'_>) -> Reply {
    get(app, path, &[headers, &[("pass-on", &how.to_string())]].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_from_inside_share_answers_only_with_the_same_entrypoint_and_props() {
    let (_fleet, app, front) = start_gateway(3).await;
    let of = |user| json!({ "to": "Inner", "props": { "user": user } });
    let callers = [
        (&app, of("ann"), 1),
        (&app, of("cy"), 1),
        (&front, json!({ "to": "BOB" }), 1),
        (&app, json!({ "to": "Inner" }), 1),
        (&app, json!({ "to": "Uncached" }), 30),
        (&app, json!({ "to": "Inner", "props": "ann", "isMap": true }), 30),
    ];
    let mut all = BTreeSet::new();
    for (app, how, different) in callers {
        let seen =
            answers_to_crowd(app, "/", &[&[LONG, ("give-pause", "200"), ("pass-on", &how.to_string())]])
                .await;
        assert!(seen[0].len() == different && all.is_disjoint(&seen[0]), "{how}: {seen:?}");
        all.extend(seen.into_iter().flatten());
    }
    for expected in ["MISS", "HIT"] {
        let reply = pass_on(&front, "/", json!({ "to": "ANN" }), &[LONG, ("give-cache-tag", "a")]).await;
        assert_eq!((status(&reply), reply.header("props")), (expected, Some(r#"{"user":"ann"}"#)));
        assert!(
            reply.header("cache-tag").is_none()
                && !reply.headers.keys().any(|it| it.as_str().starts_with("leasehold"))
        );
    }
    purge(&app.via(1), "/purge", json!({ "tags": ["a"] })).await;
    let thrown = pass_on(&front, "/", json!({ "to": "ANN" }), &[("give-throws", "sold out")]).await;
    assert_eq!((thrown.status.as_u16(), thrown.text()), (599, "sold out".into()));
    assert_eq!(pass_on(&front, "/", json!({ "to": "NONE" }), &[]).await.status, 599);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_chooses_keys_and_lifetimes_and_gets_stale_and_streamed_answers() {
    let (_fleet, app, _) = start_gateway(1).await;
    let chosen = json!({ "to": "Inner", "cf": { "cacheKey": "one", "cacheControl": "max-age=600" } });
    let first = pass_on(&app, "/a", chosen.clone(), &[("give-cache-control", "no-store")]).await;
    let second = pass_on(&app, "/b", chosen, &[]).await;
    assert_eq!((status(&first), status(&second), first.text()), ("MISS", "HIT", second.text()));

    let inner =
        async |path, headers: Headers<'_>| pass_on(&app, path, json!({ "to": "Inner" }), headers).await;
    let tagged = [LONG, ("give-etag", "\"a\"")];
    let old = inner("/tagged", &tagged).await.text();
    assert_eq!(inner("/tagged", &[("range", "bytes=1-2")]).await.text(), old[1..3]);
    assert_eq!(inner("/tagged", &[("if-none-match", "\"a\"")]).await.status, 304);
    purge(&app, "/invalidate", json!({ "purgeEverything": true })).await;
    for (headers, expected) in
        [(&[("give-throws", "no")][..], "STALE"), (&tagged, "REVALIDATED"), (&[], "HIT")]
    {
        let reply = inner("/tagged", headers).await;
        assert_eq!((status(&reply), reply.text()), (expected, old.clone()));
    }
    let old = inner("/lax", &[("give-cache-control", "max-age=0, stale-while-revalidate=600")]).await.text();
    let is_refreshed = async || Some(inner("/lax", &[LONG]).await).filter(|reply| reply.text() != old);
    assert_eq!(status(&eventually("it is refreshed", is_refreshed).await), "HIT");

    for expected in ["MISS", "HIT"] {
        let head = ask(&app, Method::HEAD, "/head", &[LONG, ("pass-on", r#"{"to":"Inner"}"#)]).await;
        assert_eq!((status(&head), inner("/head", &[]).await.text().len()), (expected, 36));
        let packed = inner("/packed", &[LONG, ("give-content-encoding", "gzip")]).await;
        assert_eq!((status(&packed), packed.text().len()), (expected, 36));
        let moved = inner("/moved", &[LONG, ("give-status", "301")]).await;
        assert_eq!((status(&moved), moved.status.as_u16()), (expected, 301));
        let large = inner("/large", &[LONG, ("give-size", "18000000"), ("give-endless", "no")]).await;
        assert_eq!((status(&large), large.text().len()), ("MISS", 18_000_000));
    }
    let endless = app
        .request(Method::GET, "/endless")
        .header("give-endless", "yes")
        .header("pass-on", r#"{"to":"Inner"}"#);
    assert_eq!(endless.send().await.unwrap().chunk().await.unwrap().unwrap().len(), 36);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_of_an_encoded_answer_gets_the_whole() {
    let (_fleet, app) = start(1).await;
    for expected in ["MISS", "HIT"] {
        let headers = [LONG, ("give-content-encoding", "gzip"), ("range", "bytes=2-5")];
        let reply = get(&app, "/packed", &headers).await;
        assert_eq!((reply.status.as_u16(), status(&reply)), (200, expected));
        assert_eq!(reply.text().len(), 36);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callees_tags_and_lifetime_hold_in_its_callers_cache_and_reach_no_client() {
    let (_fleet, app) = start(1).await;
    let once = json!({ "to": "Inner" });
    for (number, how) in
        [once.clone(), json!({ "to": "Inner", "props": { "a": 1 }, "next": once })].iter().enumerate()
    {
        let read = async |path: &str, headers: Headers<'_>| {
            let reply = pass_on(&app, &format!("/{number}/{path}"), how.clone(), headers).await.ok();
            let is_ours =
                |name: &str| ["leasehold", "cache-tag", "cloudflare"].iter().any(|it| name.starts_with(it));
            assert!(!reply.headers.keys().any(|name| is_ours(name.as_str())), "{:?}", reply.headers);
            reply.text()
        };
        let old = read("tagged", STOCK).await;
        assert_eq!(read("tagged", STOCK).await, old);
        purge(&app, "/purge", json!({ "tags": ["stock"] })).await;
        assert_ne!(read("tagged", STOCK).await, old);
        for control in ["no-store", "max-age=60"] {
            let headers = [LONG, ("give-cloudflare-cdn-cache-control", control), ("give-age", "61")];
            assert_ne!(read(control, &headers).await, read(control, &headers).await);
        }
    }

    // The second is a hit of the callee's alone.
    let keyed = async |path| {
        pass_on(&app, path, json!({ "to": "Inner", "cf": { "cacheKey": "one" } }), STOCK).await.text()
    };
    let old = keyed("/a").await;
    assert_eq!(keyed("/b").await, old);
    purge(&app, "/purge", json!({ "tags": ["stock"] })).await;
    assert_ne!(keyed("/b").await, old);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_by_prefix_covers_every_path_that_shares_a_key() {
    let (_fleet, app) = start(1).await;
    let keyed = async |path, key| {
        pass_on(&app, path, json!({ "to": "Inner", "cf": { "cacheKey": key } }), &[LONG]).await.text()
    };
    let (shared, own) = (keyed("/a", "one").await, keyed("/c?x", "/c").await);
    assert_eq!(keyed("/b", "one").await, shared);
    let alias = keyed("/b", "/c").await;
    purge(&app, "/purge", json!({ "pathPrefixes": ["/b"] })).await;
    assert_ne!(keyed("/b", "one").await, shared);
    assert_ne!(keyed("/b", "/c").await, alias);
    assert_eq!(keyed("/c?y", "/c").await, own);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_gets_the_whole_of_a_revalidated_answer_that_cannot_be_kept() {
    let (_fleet, app, _) = start_gateway(1).await;
    let (how, tagged) =
        (json!({ "to": "Inner" }), [("give-cache-control", "no-cache"), ("give-etag", "\"1\"")]);
    let with_cookie = [tagged[0], tagged[1], ("cookie", "a=1")];
    let is_revalidated = async || {
        let first = pass_on(&app, "/", how.clone(), &tagged).await.ok().text();
        let second = pass_on(&app, "/", how.clone(), &with_cookie).await;
        assert_eq!(second.status, 200);
        (second.text() == first).then_some(())
    };
    eventually("the first visitor's answer is revalidated for the second", is_revalidated).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callers_copy_of_an_invalidated_answer_is_stale_too() {
    let (_fleet, app) = start(1).await;
    let read = async |headers: Headers<'_>| pass_on(&app, "/", json!({ "to": "Inner" }), headers).await;
    let stands_in = async || {
        let old = read(STOCK).await.ok().text();
        purge(&app, "/invalidate", json!({ "tags": ["stock"] })).await;
        Some(read(&[("give-status", "503")]).await).filter(|reply| reply.text() == old)
    };
    let stale = eventually("a stale answer stands in for an error", stands_in).await;
    assert!(!stale.headers.keys().any(|name| name.as_str().starts_with("leasehold")));
    assert_ne!(read(STOCK).await.ok().text(), stale.text());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callers_copy_is_as_old_as_the_answer_that_it_was_made_from() {
    let (_fleet, app) = start(1).await;
    let how = json!({ "to": "Inner", "cf": { "cacheKey": "one" } });
    let read = async |path| {
        pass_on(&app, path, how.clone(), &[("give-cache-control", "max-age=1")]).await.ok().text()
    };
    let first = read("/a").await;
    let answered = tokio::time::Instant::now();
    tokio::time::sleep_until(answered + Duration::from_millis(600)).await;
    read("/b").await;
    tokio::time::sleep_until(answered + Duration::from_secs(1)).await;
    assert_ne!(read("/b").await, first);
}

/// Each node in turn keeps its loan to the end, while the others are told at once. The objects call from their own nodes.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_made_during_a_purge_from_another_nodes_entry_is_purged() {
    let pauses = [(); 3].map(|()| Pauses::default());
    let fleet = Fleet::start_with(1, pauses.iter().map(|it| it.of(Launch::default())).collect()).await;
    let app = fleet.deploy(script(json!({ "enabled": true }))).await;
    until_kept(&app, 3).await;
    let paths = Vec::from_iter((0..12).map(|number| format!("/through/{number}")));
    let read = async |node| {
        let app = app.via(node);
        join_all(paths.iter().map(async |path| get(&app, path, STOCK).await.ok().text())).await
    };
    for (deaf, pauses) in pauses.iter().enumerate() {
        let entry = (deaf + 1) % 3;
        read(entry).await;
        purge(&app, "/purge", json!({ "tags": ["stock"] })).await;
        let old = read(entry).await;
        let _hold = pauses.hold("cache-recalled");
        let keep_reading = async {
            loop {
                read(entry).await;
            }
        };
        tokio::select! {
            () = purge(&app, "/purge", json!({ "tags": ["stock"] })) => {}
            _ = keep_reading => {}
        }
        let new = read(entry).await;
        assert!(new.iter().all(|answer| !old.contains(answer)), "a purged answer was served");
    }
}

/// Most of the URLs are settled by another node, which keeps the answer from before the private one.
#[tokio::test(flavor = "multi_thread")]
async fn an_invalidated_answer_is_refreshed_though_the_region_has_an_older_one() {
    let (_fleet, app) = start(3).await;
    let app = app.via(0);
    let lax = [("give-cache-control", "max-age=600, stale-while-revalidate=600")];
    let paths = Vec::from_iter((0..12).map(|number| format!("/{number}")));
    let until = async |headers: Headers<'_>, expected| {
        for path in &paths {
            eventually(expected, async || {
                (status(&get(&app, path, headers).await) == expected).then_some(())
            })
            .await;
        }
    };
    until(&lax, "HIT").await;
    purge(&app, "/invalidate", json!({ "purgeEverything": true })).await;
    until(&[("give-cache-control", "private")], "BYPASS").await;
    until(&lax, "HIT").await;
    purge(&app, "/invalidate", json!({ "purgeEverything": true })).await;
    until(&lax, "HIT").await;
}
