//! A deploy is all or nothing, wherever the node that handles it dies, and it cuts no work short.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use leasehold_testbed::{
    Account, Fleet, Member, Script, Signal, Treatment, api_result, client, eventually, reqwest::Method,
    within,
};
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::watch, time::sleep};

const CODE: &str = r#"
    import { DurableObject } from "cloudflare:workers";
    export class CLASS extends DurableObject {
      add() {
        const { kv } = this.ctx.storage;
        kv.put("count", (kv.get("count") ?? 0) + 1);
        return { count: kv.get("count"), class: this.constructor.name, metadata: this.env.METADATA };
      }
    }
    export default { async fetch(request, { THINGS, METADATA }) {
      const object = request.url.endsWith("/add") ? await THINGS.getByName("one").add() : null;
      return Response.json({ object, metadata: METADATA });
    } }"#;

/// Each release renames the class. As Wrangler does, it leaves out a migration that has been made.
async fn release(account: &Account, number: u32) -> Script {
    let (class, tag) = (format!("Thing{number}"), format!("v{number}"));
    let script = Script::new("things", &CODE.replace("CLASS", &class))
        .binding(json!({"type": "version_metadata", "name": "METADATA"}))
        .set("annotations", json!({"workers/tag": tag}))
        .object("THINGS", &class);
    let Ok(mut service) = get(account, "/workers/services/things").await else { return script };
    let made = service["default_environment"]["script"]["migration_tag"].take();
    let step = json!({"renamed_classes": [{"from": format!("Thing{}", number - 1), "to": class}]});
    if made == tag {
        script.again()
    } else {
        script.set("migrations", json!({"old_tag": made, "new_tag": tag, "steps": [step]}))
    }
}

async fn get(account: &Account, path: &str) -> anyhow::Result<Value> {
    api_result(account.request(&client(), Method::GET, path)).await
}

/// Checks that the API, every node and the object agree on a release, and returns its number.
async fn serving(fleet: &Fleet, count: &mut u64) -> u32 {
    let (account, app) = (fleet.account().await, fleet.app("things"));
    let deployments = get(&account, "/workers/scripts/things/deployments").await.unwrap();
    let id = deployments["deployments"][0]["versions"][0]["version_id"].as_str().unwrap();
    let version = get(&account, &format!("/workers/scripts/things/versions/{id}")).await.unwrap();
    let tag = version["annotations"]["workers/tag"].as_str().unwrap();
    let metadata = json!({"id": id, "tag": tag, "timestamp": version["metadata"]["created_on"]});
    let service = get(&account, "/workers/services/things").await.unwrap();
    assert_eq!(service["default_environment"]["script"]["migration_tag"], tag);
    for node in 0..fleet.living_nodes().count() {
        *count += 1;
        let object = json!({"count": count, "class": format!("Thing{}", &tag[1..]), "metadata": metadata});
        assert_eq!(
            app.via(node).get("/add").await.ok().json(),
            json!({"object": object, "metadata": metadata})
        );
    }
    tag[1..].parse().unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Moment {
    /// As it puts the first file whose key has this in it.
    Puts(&'static str),
    /// While the coordinator saves the change.
    Commits,
    /// While it waits for a slow node to hear of the change.
    Spreads,
}

async fn arrive(fleet: &Fleet, victim: &Member, moment: Moment, tag: &str) {
    let (reached, mut has_reached) = watch::channel(false);
    let (ip, coordinator, has_code) = (victim.ip, fleet.coordinators[0].ip, AtomicBool::new(false));
    fleet.store.treat(move |request| {
        let puts = |key| request.sender == ip && request.method == Method::PUT && request.path.contains(key);
        has_code.fetch_or(puts("/versions/"), Relaxed);
        let (is_now, treatment) = match moment {
            Moment::Puts(key) => (puts(key), Treatment::LandInSilence),
            _ => (
                has_code.load(Relaxed) && request.sender == coordinator,
                Treatment::Delay(Duration::from_millis(300)),
            ),
        };
        if !is_now {
            return Treatment::Pass;
        }
        reached.send_replace(true);
        treatment
    });
    has_reached.wait_for(|reached| *reached).await.unwrap();
    match moment {
        Moment::Puts(_) => {}
        Moment::Commits => sleep(Duration::from_millis(100)).await,
        Moment::Spreads => {
            let slow = fleet.living_nodes().nth(1).unwrap();
            slow.pause();
            let serves =
                async || (fleet.app("things").get("/").await.json()["metadata"]["tag"] == tag).then_some(());
            eventually("the first node serves the new version", serves).await;
            victim.destroy();
            slow.resume();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_dies_at_each_step_of_a_deploy_with_a_migration() {
    let mut fleet = Fleet::start(1, 3).await;
    fleet.deploy(release(&fleet.account().await, 1).await).await;
    let mut count = 0;
    let moments = [
        (Moment::Puts("/functions/"), Some(false)),
        (Moment::Puts("/versions/"), Some(false)),
        (Moment::Commits, None),
        (Moment::Spreads, Some(true)),
    ];
    for (number, (moment, takes_effect)) in (2..).zip(moments) {
        assert_eq!(serving(&fleet, &mut count).await, number - 1);
        // The account's requests go to the last node.
        let (account, victim) = (fleet.account().await, fleet.living_nodes().last().unwrap());
        let (script, client, tag) = (release(&account, number).await, client(), format!("v{number}"));
        let expiries = fleet.expiries();
        let kill = async {
            arrive(&fleet, victim, moment, &tag).await;
            victim.destroy();
            fleet.store.heal();
        };
        let ((), deployed) = tokio::join!(biased; kill, account.upload(&client, &script));
        assert!(deployed.is_err(), "it finished before {moment:?}");
        eventually("the node is expired", async || (fleet.expiries() > expiries).then_some(())).await;

        let took_effect = serving(&fleet, &mut count).await == number;
        assert!(takes_effect.is_none_or(|expected| took_effect == expected), "{moment:?}");
        fleet.deploy(release(&fleet.account().await, number).await).await;
        assert_eq!(serving(&fleet, &mut count).await, number);
        fleet.replenish(1, 3).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn background_work_outlasts_a_deploy_and_a_drain() {
    let fleet = Fleet::start(1, 1).await;
    let witness = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = "export default { fetch(_, env, ctx) {
        ctx.waitUntil(scheduler.wait(8000).then(() => fetch(env.WITNESS)));
        return new Response();
    } }";
    let script =
        Script::new("later", code).var("WITNESS", format!("http://{}/", witness.local_addr().unwrap()));
    fleet.deploy(script).await.get("/").await.ok();
    fleet.deploy(Script::new("later", "export default { fetch: () => new Response() }")).await;
    fleet.nodes[0].signal(Signal::TERM);
    tokio::select! {
        () = fleet.nodes[0].ended() => panic!("the node left first"),
        heard = witness.accept() => drop(heard.unwrap()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_a_sockets_background_work_but_not_for_the_socket() {
    let fleet = Fleet::start(1, 1).await;
    let witness = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = "export default { fetch(request, env, ctx) {
        const [client, server] = Object.values(new WebSocketPair());
        server.accept();
        ctx.waitUntil(scheduler.wait(8000).then(() => fetch(env.WITNESS)).catch(() => {}));
        return new Response(null, { status: 101, webSocket: client });
    } }";
    let script =
        Script::new("open", code).var("WITNESS", format!("http://{}/", witness.local_addr().unwrap()));
    let _open = fleet.deploy(script).await.websocket("/").await;
    fleet.nodes[0].signal(Signal::TERM);
    tokio::select! {
        () = fleet.nodes[0].ended() => panic!("the node left first"),
        heard = witness.accept() => drop(heard.unwrap()),
    }
    within(Duration::from_secs(10), fleet.nodes[0].ended()).await.expect("the node stays for the socket");
}
