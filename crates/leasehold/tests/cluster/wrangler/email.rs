//! The addresses whose mail a function takes.

use leasehold_testbed::succeeds;
use serde_json::json;

use super::{NEWEST, Project, on_both_releases};

on_both_releases!(rules_are_set_by_command);

async fn grant(project: &Project) {
    succeeds(project.cluster.run(&["tenant", "email", "grant", "acme", "example.com"]).await, "");
}

async fn rules_are_set_by_command(project: Project) {
    project.configure(
        "post",
        json!({ "send_email": [{ "name": "MAIL", "destination_address": "ann@example.org" }] }),
    );
    project.folder.write("index.js", "export default { email() {} }");
    let printed = project.run("deploy").await;
    assert!(printed.contains("names a server for them: MAIL (send_email)."), "{printed}");
    let create = "email routing rules create example.com --match-type literal --match-field to \
        --match-value help@example.com --action-type worker --action-value post";
    project.refused(create, "leasehold tenant email grant acme").await;
    grant(&project).await;
    project.run(create).await;
    assert!(project.run("email routing rules list example.com").await.contains("help@example.com"));
    project
        .run(&format!("email routing rules delete example.com {} --force", hex::encode("help@example.com")))
        .await;
    assert!(!project.run("email routing rules list example.com").await.contains("help@"));
}

#[tokio::test]
async fn rules_follow_a_configs_addresses() {
    let project = Project::new(NEWEST).await;
    project.configure("post", json!({ "addresses": ["Help@example.com", "*@example.com"] }));
    project.folder.write("index.js", "export default { email() {} }");
    grant(&project).await;
    assert!(project.run("deploy").await.contains("2 added"));
    assert!(project.run("deploy").await.contains("rules are up to date"));
    project.configure("other", json!({ "addresses": ["help@example.com"] }));
    project.refused("deploy", "takeover conflicts").await;
    project.run("delete --name post").await;
    assert!(project.run("deploy").await.contains("1 added"));
}
