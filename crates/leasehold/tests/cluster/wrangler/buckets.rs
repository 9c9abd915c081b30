//! A bucket's rules and hosts. What they do is in `services::r2_s3`.

use serde_json::json;

use super::{Project, on_both_releases};

on_both_releases!(rules_and_hosts);

async fn rules_and_hosts(project: Project) {
    let shows = async |arguments, text| {
        let shown = project.run(arguments).await;
        assert!(shown.contains(text), "{shown}");
    };
    project.run("r2 bucket create files").await;
    let rules = json!([{ "allowed": { "origins": ["https://example.org"], "methods": ["GET"] } }]);
    project.folder.write("cors.json", json!({ "rules": rules }).to_string());
    project.run("r2 bucket cors set files --file cors.json --force").await;
    shows("r2 bucket cors list files", "https://example.org").await;

    project.run("r2 bucket lifecycle add files old tmp/ --expire-days 3 --force").await;
    project.run("r2 bucket lifecycle add files end logs/ --expire-date 2099-01-01 --force").await;
    shows("r2 bucket lifecycle list files", "Expire objects after 3 days").await;
    project
        .refused("r2 bucket lifecycle add files slow a --abort-multipart-days 8 --force", "after 7 days")
        .await;

    project.run("r2 bucket domain add files --domain cdn.example.com --zone-id any --force").await;
    shows("r2 bucket domain list files", "cdn.example.com").await;
    shows("r2 bucket dev-url enable files --force", ".acme.localhost").await;

    project.run("queues create changes").await;
    let create = "r2 bucket notification create files --event-type object-create --queue changes";
    project.run(create).await;
    project.refused(create, "already sends").await;
    shows("r2 bucket notification list files", "PutObject,CompleteMultipartUpload,CopyObject").await;
    project.run("r2 bucket notification delete files --queue changes").await;
}
