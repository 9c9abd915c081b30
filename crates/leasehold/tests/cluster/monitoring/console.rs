//! The console in Chromium, under real faults. The scripts are in `crates/console/tests`, and leave
//! screenshots in `target/tmp/console`.

use std::{path::Path, process::Stdio, time::Duration};

use leasehold_testbed::{App, Cut, Fleet, Member, STORE, Script, Treatment, client, reqwest::Method, tools};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
};

use super::chat;

/// Runs a script against `watcher`'s console, and calls `cause` with each fault that it asks for.
pub async fn browse(
    script: &str,
    fleet: &Fleet,
    watcher: &Member,
    mut settings: Value,
    cause: impl AsyncFn(&str),
) {
    let chromium = tools::chromium().expect("this test needs Chromium on PATH, or CHROMIUM set to its path");
    settings["executablePath"] = json!(chromium);
    settings["url"] = json!(format!("http://{}", watcher.admin));
    settings["token"] = json!(fleet.operator().api_token);
    settings["screenshots"] = json!(Path::new(env!("CARGO_TARGET_TMPDIR")).join("console"));
    let mut command = Command::new(tools::node24());
    command.arg(tools::repository("crates/console/tests").join(script)).arg(settings.to_string());
    let mut browser =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut faults = BufReader::new(browser.stdout.take().unwrap()).lines();
    while let Some(fault) = faults.next_line().await.unwrap() {
        println!("{fault}");
        cause(&fault).await;
        browser.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    }
    assert!(browser.wait().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_badge_and_the_processes_follow_every_fault() {
    let fleet = Fleet::start(3, 4).await;
    let app = fleet.deploy(chat()).await;
    app.post("/", "lobby").await.ok();
    let (nodes, coordinators) = (&fleet.nodes, &fleet.coordinators);
    let everyone = Vec::from_iter(nodes.iter().chain(coordinators).map(|member| member.ip));
    let cause = async |fault: &str| match fault {
        "hang the bucket" => fleet.network.cut(STORE, Cut::Both, &everyone),
        "write" => drop(tokio::spawn(app.request(Method::POST, "/").body("lobby").send())),
        "heal" => fleet.network.heal(),
        "stop node3" => nodes[3].terminate().await,
        "kill a standby" => {
            let leader = fleet.leader().await.ip;
            coordinators.iter().find(|coordinator| coordinator.ip != leader).unwrap().kill();
        }
        "kill node0" => nodes[0].kill(),
        "pause node1" => nodes[1].pause(),
        "resume node1" => nodes[1].resume(),
        "kill the coordinators and node1" => {
            coordinators.iter().chain([&nodes[1]]).for_each(|member| member.kill());
        }
        "pause node2" => nodes[2].pause(),
        _ => panic!("there is no fault {fault:?}"),
    };
    browse("faults.js", &fleet, &nodes[2], json!({}), cause).await;
}

const THREE_WRITES: &str = "
import { DurableObject } from 'cloudflare:workers';
export class Step extends DurableObject {
  take() { return this.ctx.storage.put('at', Math.random()); }
}
export default { async fetch(request, env) {
  for (const name of ['a', 'b', 'c']) await env.STEPS.getByName(name).take();
  return new Response();
} };";

const BUSY: &str = "export default { fetch() {
  let x = 1;
  for (let i = 0; i < 1e8; i++) x = Math.imul(x, 31) + 7 | 0;
  return new Response(x);
} }";

#[tokio::test(flavor = "multi_thread")]
async fn it_names_who_fails_and_who_computes_among_many_tenants() {
    let fleet = Fleet::start(1, 2).await;
    let (operator, http) = (fleet.operator(), client());
    let steps = fleet.deploy(Script::new("steps", THREE_WRITES).object("STEPS", "Step")).await;
    for number in 0..58 {
        operator.tenant(&http, &format!("tenant-{number}"), None).await.unwrap();
    }
    let zulu = operator.tenant(&http, "zulu", None).await.unwrap();
    zulu.upload(&http, &Script::new("busy", BUSY)).await.unwrap();
    for version in 0..3 {
        let code = format!("export default {{ fetch() {{ throw new Error('{version}'); }} }}");
        zulu.upload(&http, &Script::new("broken", &code)).await.unwrap();
    }
    fleet.store.treat(|_| Treatment::Delay(Duration::from_millis(200)));

    let call = async |app: App, method: Method| {
        loop {
            app.request(method.clone(), "/").send().await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let of_zulu = |function| App::new(&format!("{function}.zulu.localhost"), fleet.addresses());
    tokio::select! {
        () = browse("tenants.js", &fleet, &fleet.nodes[0], json!({}), async |_| {}) => {}
        () = call(steps, Method::POST) => {}
        () = call(of_zulu("busy"), Method::GET) => {}
        () = call(of_zulu("broken"), Method::GET) => {}
    }
}

const BELL: &str = "
import { DurableObject } from 'cloudflare:workers';
export class Bell extends DurableObject {
  set() { return this.ctx.storage.setAlarm(Date.now()); }
  alarm() { throw new Error('cracked'); }
}
export default { async fetch(request, env) {
  await env.BELLS.getByName('one').set();
  return new Response();
} };";

#[tokio::test(flavor = "multi_thread")]
async fn it_shows_failures_that_give_no_answer_and_goes_on_while_text_is_selected() {
    let fleet = Fleet::start(1, 2).await;
    let bell = fleet.deploy(Script::new("bell", BELL).object("BELLS", "Bell")).await;
    let hung = fleet.deploy(Script::new("hung", "export default { fetch: () => scheduler.wait(1e6) }")).await;
    let call = async {
        loop {
            for app in [&bell, &hung] {
                tokio::spawn(app.request(Method::GET, "/").timeout(Duration::from_secs(8)).send());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = browse("unseen.js", &fleet, &fleet.nodes[0], json!({}), async |_| fleet.nodes[1].kill()) => {}
        () = call => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_searches_its_logs_with_its_own_token() {
    let fleet = Fleet::start(1, 1).await;
    let (http, _) = (client(), fleet.account().await);
    let acme = fleet.operator().tenant(&http, "acme", None).await.unwrap();
    let code = "function checkOut() { throw new RangeError('no cart'); }
        export default { fetch({ url }) {
          console.log('<img src=x>');
          return url.endsWith('/throw') ? checkOut() : new Response();
        } }";
    let shop = Script::new("shop", code).set("observability", json!({ "enabled": true }));
    acme.upload(&http, &shop).await.unwrap();
    let app = App::new("shop.acme.localhost", fleet.addresses());
    for _ in 0..60 {
        app.get("/").await.ok();
    }
    let failed = app.get("/throw").await;
    let saved = async || fleet.metric(&fleet.nodes[0], "leasehold_logbook_saved_total").await;
    leasehold_testbed::eventually("all is saved", async || (saved().await == 123.0).then_some(())).await;
    let mint = http.post(format!("{}/operator/tenants/acme/tokens", acme.api_url));
    let minted = leasehold_testbed::api_result(mint.bearer_auth(&acme.api_token)).await.unwrap();
    let settings = json!({ "tenantsToken": minted["token"], "ray": failed.header("cf-ray") });
    browse("logs.js", &fleet, &fleet.nodes[0], settings, async |_| {}).await;
}
