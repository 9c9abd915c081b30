//! Objects on their owner: how they are woken, moved, reset and dropped.

mod alarms;
mod arguments;
mod blank_facets;
mod callers;
mod chains;
mod deploys;
mod gate;
mod heaps;
mod idle_writes;
mod large;
mod leaving;
mod listing;
mod measure;
mod moves;
mod neighbours;
mod overload;
mod posted;
mod processes;
mod residence;
mod sizes;
mod stragglers;
mod turns;
mod undone;
mod work;

use std::path::{Path, PathBuf};

use futures::StreamExt;
use leasehold_testbed::{App, Cluster, Fleet, Script, eventually, exchange, files_under};
use serde_json::{Value, json};

const APP: &str = include_str!("app.js");

/// A version of app.js, or of code that is made from it, with no class declared yet.
fn script(name: &str, code: &str, version: u32) -> Script {
    let witness = json!({"type": "service", "name": "WITNESS", "service": "witness"});
    Script::new(name, code)
        .set("compatibility_date", json!("2026-12-01"))
        .var("VERSION", version)
        .binding(witness)
}

fn things(version: u32) -> Script {
    script("things", APP, version).object("THINGS", "Thing")
}

fn witness() -> Script {
    Script::new("witness", include_str!("witness.js")).object("EVENTS", "Events")
}

async fn start(nodes: usize, things: Script) -> (Cluster, App) {
    let cluster = Cluster::start(nodes).await;
    cluster.deploy(witness()).await;
    let app = cluster.deploy(things).await;
    (cluster, app)
}

/// Calls a method once. It must succeed.
async fn call(app: &App, path: impl AsRef<str>) -> Value {
    app.get(path.as_ref()).await.ok().json()
}

/// All that the witness has been told, through node 0.
async fn events(cluster: &Cluster) -> Vec<Value> {
    serde_json::from_value(cluster.app("witness").get_when_served("/").await.json()).unwrap()
}

async fn events_of(cluster: &Cluster, kind: &str) -> Vec<Value> {
    events(cluster).await.into_iter().filter(|event| event["event"] == kind).collect()
}

async fn at_least(cluster: &Cluster, count: usize, kind: &str) -> Vec<Value> {
    let enough = async || Some(events_of(cluster, kind).await).filter(|events| events.len() >= count);
    eventually(&format!("the witness has {count} of {kind:?}"), enough).await
}

/// The local copies of objects under a folder.
fn databases(folder: &Path) -> Vec<PathBuf> {
    files_under(folder)
        .into_iter()
        .filter(|path| path.extension().is_some_and(|end| end == "sqlite"))
        .collect()
}
