//! `wrangler hyperdrive`.

use leasehold_testbed::Database;
use serde_json::json;

use super::{Project, on_both_releases};

on_both_releases!(a_config_from_creation_to_deletion);

async fn a_config_from_creation_to_deletion(project: Project) {
    let database = Database::postgres(project.outside, 10).await;
    let create = format!("hyperdrive create shop --connection-string {} --sslmode require", database.url);
    project.refused(&create.replace("sesame", "door"), "password authentication failed").await;
    let created = project.run(&create).await;
    let id = &created.split_once("PostgreSQL config: ").unwrap().1[..32];
    project.refused(&create, "already exists").await;
    project.configure("shop", json!({ "hyperdrive": [{ "binding": "DB", "id": id }] }));
    project.answer("env.DB.connectionString.replace(/[0-9a-f]{32}/g, 'x')");
    assert!(!project.run("deploy").await.contains("WARNING"));
    assert_eq!(project.served("shop").await, "postgresql://x:x@x.hyperdrive.local:5432/x?sslmode=disable");

    project.refused(&format!("hyperdrive update {id} --database none"), "does not exist").await;
    project.run(&format!("hyperdrive update {id} --name till --origin-connection-limit 7")).await;
    assert!(project.run("hyperdrive list").await.contains("till"));
    let shown = project.run(&format!("hyperdrive get {id}")).await;
    assert!(shown.contains(r#""origin_connection_limit": 7"#) && shown.contains(r#""database": "shop""#));
    project.run(&format!("hyperdrive delete {id}")).await;
    project.refused("deploy", "no Hyperdrive config").await;
}
