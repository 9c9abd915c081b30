//! What every service must do. Each test runs all that are listed, and fails for one that has no probe.

mod probe;

use std::{fs, time::Duration};

use futures::future::join_all;
use leasehold_api::service::Written;
use leasehold_model::{Format, NamespaceId, service::PlatformBinding};
use leasehold_runtime::config::Wiring;
use leasehold_testbed::{
    Fleet, Launch, Minio, Release, Reply, Scratch, Script, client, eventually, from_each_release, printed,
    reqwest::Method, succeeds, tools,
};
use serde_json::{Value, json};

use self::probe::{Probe, Tenant};
use crate::data::backups::{cluster_reaching, offline};

/// A test's marks all differ in length, which a probe may rely on.
const MARK: &str = "confirmed";

/// A fleet whose tenant `owner` has written [`MARK`] through every service.
async fn marked() -> (Tenant, Fleet, Vec<Probe>) {
    let fleet = Fleet::start(1, 2).await;
    let probes = Probe::all_for(&fleet).await;
    (mark(&fleet, &probes).await, fleet, probes)
}

async fn mark(fleet: &Fleet, probes: &[Probe]) -> Tenant {
    let owner = Tenant::of(fleet, "owner").await;
    let each = async |probe: &Probe| {
        probe.deploy(&owner).await;
        probe.write(&owner, MARK).await;
        if probe.saves() {
            let is_saved = async || saved(&fleet.minio, &fleet.minio.url(), probe).await;
            eventually(&format!("{} has an object in the bucket", probe.name), is_saved).await;
        }
    };
    join_all(probes.iter().map(each)).await;
    owner
}

/// The id of the namespace of the owner's objects, if the bucket has any.
async fn saved(minio: &Minio, bucket: &str, probe: &Probe) -> Option<String> {
    let (out, namespace) = (Scratch::with_files(&[]), probe.config().namespace.unwrap_or(probe.name.clone()));
    let folder = out.path().to_str().unwrap();
    let export = ["export", folder, "--bucket", bucket, "--tenant", "owner", "--namespace", &namespace];
    let output = offline(minio, &export).await;
    eprintln!("Exporting {namespace}: {}", printed(&output));
    // A slow export also counts its progress, on the other stream.
    let said = String::from_utf8_lossy(&output.stdout);
    let id = fs::read_dir(folder).unwrap().next()?.unwrap().file_name().into_string().unwrap();
    (objects_in(&said) > 0).then_some(id)
}

/// The count that `export` or `verify` gives.
fn objects_in(said: &str) -> usize {
    let before = said.rsplit_once(" object").unwrap_or_else(|| panic!("{said}")).0;
    before.rsplit(char::is_whitespace).next().unwrap().parse().unwrap_or_else(|_| panic!("{said}"))
}

/// Those that save still have the mark, and all take a new one.
async fn check_survivors(fleet: &Fleet, (minio, bucket): (&Minio, &str), probes: &[Probe]) {
    let owner = Tenant::of(fleet, "owner").await;
    let check = async |probe: &Probe| {
        let has_mark = probe.read(&owner, MARK).await != Some(false);
        assert!(
            !probe.saves() || has_mark && saved(minio, bucket, probe).await.is_some(),
            "{} lost data",
            probe.name
        );
        for path in probe.config().reads {
            owner.get(&path).await.ok();
        }
        probe.write(&owner, "later").await;
    };
    join_all(probes.iter().map(check)).await;
}

/// Destroys every node with its disk, and starts others.
async fn replace_nodes(fleet: &mut Fleet) {
    Vec::from_iter(fleet.living_nodes()).iter().for_each(|node| node.destroy());
    fleet.replenish(1, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_service_outlives_its_nodes() {
    let (_, mut fleet, probes) = marked().await;
    replace_nodes(&mut fleet).await;
    check_survivors(&fleet, (&fleet.minio, &fleet.minio.url()), &probes).await;
}

from_each_release!(the_last_release_serves_what_a_new_node_made_of_every_service_that_it_has);
async fn the_last_release_serves_what_a_new_node_made_of_every_service_that_it_has(release: Release) {
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.binary = release.program();
    fleet.replenish(1, 1).await;
    fleet.binary = tools::leasehold();
    // The API's requests go to the last node that lives.
    fleet.add_node(Launch::default()).await.ready().await;
    let mut probes = Probe::all_for(&fleet).await;
    probes.retain(|probe| probe.service.offer.format <= Format(release.format));
    mark(&fleet, &probes).await;
    fleet.nodes[1].destroy();
    check_survivors(&fleet, (&fleet.minio, &fleet.minio.url()), &probes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_service_is_restored_from_a_backup() {
    let (_, fleet, probes) = marked().await;
    let minio = &fleet.minio;
    let (place, copy) = (minio.add_bucket("backups"), minio.add_bucket("copy"));
    succeeds(offline(minio, &["backup", &place]).await, "Backup 1");
    succeeds(offline(minio, &["restore", &place, &copy, "--live"]).await, "Restored backup 1");
    let mut restored = cluster_reaching(fleet.outside, minio, &copy).await;
    restored.ready().await;
    check_survivors(&restored, (minio, &copy), &probes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_service_forgets_what_is_deleted_and_erases_it_even_after_a_failover() {
    let (owner, mut fleet, probes) = marked().await;
    let mut ids = Vec::new();
    for probe in &probes {
        let Some(of) = probe.service.offer.resource else { continue };
        ids.extend(saved(&fleet.minio, &fleet.minio.url(), probe).await);
        // It may refuse, as for a resource that is in use or not empty.
        let path = format!("{}/{}", of.path, probe.name);
        let deleted = owner.ask("DELETE", &path, &Value::Null).await.status;
        assert!(deleted.is_success() || deleted.is_client_error(), "{}: {deleted}", probe.name);
        if deleted.is_success() {
            assert_eq!(owner.get(&path).await.status, 404, "{}", probe.name);
            let stale = owner.app(&probe.name).get(&format!("/read/{MARK}")).await;
            assert!(!stale.status.is_success(), "{} answered for a deleted resource", probe.name);
            probe.deploy(&owner).await;
        }
        assert_eq!(probe.read(&owner, MARK).await, Some(!deleted.is_success()), "{}", probe.name);
    }
    succeeds(fleet.run(&["tenant", "delete", "owner"]).await, "");
    replace_nodes(&mut fleet).await;

    // A function's schedule and a group's register of files stay, and hold nothing of the tenant's data.
    let lasting = (0..=u8::MAX).filter(|kind| !leasehold_model::Kind::numbered(*kind).is_listed()).count();
    let is_erased = async || {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let has_files = fleet.minio.list().await.iter().any(|(key, _)| ids.iter().any(|id| key.contains(id)));
        let objects = objects_in(&succeeds(offline(&fleet.minio, &["verify"]).await, "Sound"));
        (!has_files && objects <= lasting).then_some(())
    };
    eventually("the objects and their files are erased", is_erased).await;
    let namesake = Tenant::of(&fleet, "owner").await;
    join_all(probes.iter().map(|probe| has_nothing(probe, &namesake))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_service_is_counted_and_keeps_to_a_quota() {
    let (owner, fleet, mut probes) = marked().await;
    probes.retain(|probe| probe.saves() && probe.service.offer.resource.is_some());
    // What only the API can write is a setting, such as a secret that must be replaced.
    probes.retain(|probe| probe.config().writes.is_empty());
    owner.ask("PUT", "/storage/kv/namespaces/kv/values/ballast", &json!("x".repeat(1 << 20))).await.ok();
    // Each change waits until every node has it, and so the verdict before it.
    let limit = async || succeeds(fleet.run(&["tenant", "limits", "owner", "--storage-mb=1"]).await, "");
    eventually("it is over", async || limit().await.contains("over quota").then_some(())).await;
    let check = async |probe: &Probe| {
        let refusal = owner.app(&probe.name).get("/refusal/later").await.text();
        assert!(refusal.contains("over its storage quota"), "{}: {refusal}", probe.name);
        assert_eq!(probe.read(&owner, "later").await, Some(false), "{}", probe.name);
        assert_ne!(probe.read(&owner, MARK).await, Some(false), "{}", probe.name);
        let is_counted = async || {
            let row = owner.get("/usage?by=total").await.json()["result"]["rows"][0].take();
            ["operations", "stored_bytes"].iter().all(|of| row[of][probe.service.name].is_u64()).then_some(())
        };
        eventually(&format!("{} is counted", probe.name), is_counted).await;
    };
    join_all(probes.iter().map(check)).await;
    let export = owner.ask("POST", "/d1/database/d1/export", &json!({"output_format": "polling"})).await;
    assert_eq!(export.json()["result"]["status"], "complete", "{}", export.text());
}

async fn has_nothing(probe: &Probe, tenant: &Tenant) {
    probe.deploy(tenant).await;
    assert_ne!(probe.read(tenant, MARK).await, Some(true), "{} shows another tenant's data", probe.name);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_service_lets_one_tenant_reach_another() {
    let (owner, fleet, probes) = marked().await;
    let stranger = Tenant::of(&fleet, "stranger").await;
    let check = async |probe: &Probe| {
        let id = match probe.service.offer.resource.filter(|_| !probe.saves()) {
            Some(of) => {
                let shown = owner.get(&format!("{}/{}", of.path, probe.name)).await.ok().json();
                ["id", "namespace_id"].iter().find_map(|id| shown["result"][id].as_str()).unwrap().to_owned()
            }
            None => saved(&fleet.minio, &fleet.minio.url(), probe).await.unwrap_or_default(),
        };
        let by_id = probe.config_for(&id);
        let own_path = probe.service.offer.resource.map(|of| format!("{}/{id}", of.path));
        for path in by_id.reads.iter().chain(&own_path) {
            owner.get(path).await.ok();
            assert_eq!(stranger.get(path).await.status, 404, "{path}");
            for (token, refusal) in [(&*stranger.account.api_token, 403), ("", 401)] {
                let mut account = owner.account.clone();
                account.api_token = token.into();
                assert_eq!(
                    Reply::to(account.request(&client(), Method::GET, path)).await.status,
                    refusal,
                    "{path}"
                );
            }
        }
        if let Some(path) = own_path {
            assert_eq!(stranger.ask("DELETE", &path, &Value::Null).await.status, 404, "{path}");
            let bound = stranger.account.upload(&client(), &probe.script(by_id.binding)).await;
            assert!(format!("{:#}", bound.unwrap_err()).contains("this account has no"), "{}", probe.name);
        }
        // The same names, and the same keys.
        has_nothing(probe, &stranger).await;
        probe.write(&stranger, "forged").await;
        assert_ne!(
            probe.read(&owner, "forged").await,
            Some(true),
            "{} took another tenant's write",
            probe.name
        );
    };
    join_all(probes.iter().map(check)).await;
    check_survivors(&fleet, (&fleet.minio, &fleet.minio.url()), &probes).await;
}

/// Rust's `worker` crate tells bindings apart by their class.
#[tokio::test(flavor = "multi_thread")]
async fn every_binding_has_cloudflares_class_and_is_shown_as_it_was_written() {
    let fleet = Fleet::start(1, 1).await;
    let owner = Tenant::of(&fleet, "owner").await;
    let check = async |probe: Probe| {
        let (config, Some(of)) = (probe.config(), probe.service.offer.binding) else { return };
        let (app, class) = (owner.app(&probe.name), config.class.unwrap());
        let upload = async |script: Script| owner.account.upload(&client(), &script).await;
        probe.deploy(&owner).await;
        assert_eq!(app.get("/class").await.ok().json(), class);

        let settings = format!("/workers/scripts/{}/settings", probe.name);
        let shown = async || owner.get(&settings).await.ok().json()["result"]["bindings"][0].take();
        let mut first = shown().await;
        let mut written = config.binding.iter().flat_map(|it| it.as_object().unwrap());
        assert!(written.all(|(field, value)| *value == probe.name || first[field] == *value), "{first}");
        upload(probe.script(Some(first.clone()))).await.unwrap();
        assert_eq!(shown().await, first);

        if let Wiring::Glue(_) | Wiring::Loader(_) = of.wiring {
            let code =
                "addEventListener('fetch', (it) => it.respondWith(Response.json(IT.constructor.name)))";
            let mut script = Script::new(&probe.name, code).binding(first.clone());
            script.metadata["body_part"] = script.metadata["main_module"].take();
            upload(script).await.unwrap();
            assert_eq!(app.get("/").await.ok().json(), class);
        }
        first["elsewhere"] = json!("eu");
        let refusal = upload(probe.script(Some(first))).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("unknown field `elsewhere`"), "{refusal:#}");
    };
    join_all(Probe::all_for(&fleet).await.into_iter().map(check)).await;

    let code = "export class Room {}
        export default { fetch: (_, env) => Response.json([env.ROOMS, env.SELF].map((it) => it.constructor.name)) }";
    let script = Script::new("core", code).object("ROOMS", "Room");
    let script = script.binding(json!({ "type": "service", "name": "SELF", "service": "core" }));
    assert_eq!(
        fleet.deploy(script).await.get("/").await.ok().json(),
        json!(["DurableObjectNamespace", "Fetcher"])
    );
}

/// Else a cluster in mid-roll would refuse a binding that it had before.
#[test]
fn every_binding_is_stored_in_a_form_that_its_services_format_reads() {
    for probe in Probe::all() {
        let offer = probe.service.offer;
        let (Some(of), Some(Value::Object(mut fields))) = (offer.binding, probe.config().binding) else {
            continue;
        };
        assert_eq!(fields.remove("type").unwrap(), of.name);
        let settings = (of.parse)(&Written { name: "IT", fields }).unwrap().settings;
        let resource = offer.resource.map(|it| (it.kind, NamespaceId([1; 16])));
        let stored = PlatformBinding { r#type: of.name.into(), resource, settings };
        assert!(stored.format() <= offer.format, "{} needs format {}", probe.name, stored.format());
    }
}
