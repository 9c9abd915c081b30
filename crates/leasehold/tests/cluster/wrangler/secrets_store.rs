//! `wrangler secrets-store`.

use serde_json::json;

use super::{Project, on_both_releases};

on_both_releases!(a_store_from_creation_to_deletion);

async fn a_store_from_creation_to_deletion(project: Project) {
    let remote = |command: &str| format!("secrets-store {command} --remote");
    let id_in = |said: String| said.rsplit_once("ID: ").unwrap().1[..32].to_owned();
    let store = id_in(project.run(&remote("store create keys")).await);
    assert!(project.run(&remote("store list")).await.contains(&store));
    let bound = |binding, name| json!({ "binding": binding, "store_id": store, "secret_name": name });
    project.configure("shop", json!({ "secrets_store_secrets": [bound("A", "pay"), bound("B", "copy")] }));
    project.answer("await Promise.all([env.A, env.B].map((it) => it.get().catch((error) => error.message)))");
    assert!(!project.run("deploy").await.contains("WARNING"));

    let create = remote(&format!("secret create {store} --name pay --scopes workers --comment till"));
    let id = id_in(project.feed(&create, "sésame\n\"two\"\n").await);
    project.refused(&format!("{create} --value other"), "already exists").await;
    assert_eq!(project.served("shop").await, "sésame\n\"two\",Secret \"copy\" not found");
    let on = |verb, id: &str, rest| remote(&format!("secret {verb} {store} --secret-id {id}{rest}"));
    let copy = id_in(project.run(&on("duplicate", &id, " --name copy --scopes access,workers")).await);
    project.run(&on("update", &id, " --value rotated")).await;
    assert_eq!(project.served("shop").await, "rotated,sésame\n\"two\"");
    for command in [remote(&format!("secret list {store}")), on("get", &id, "")] {
        let shown = project.run(&command).await;
        assert!(shown.contains("till") && shown.contains("active") && !shown.contains("rotated"), "{shown}");
    }

    project.run(&on("update", &copy, " --scopes access")).await;
    project.run(&on("delete", &id, "")).await;
    project.refused(&on("delete", &id, ""), "has no secret").await;
    assert_eq!(
        project.served("shop").await,
        r#"Secret "pay" not found,Secret "copy" lacks the scope "workers""#
    );
    project.refused(&remote(&format!("store delete {store}")), "still has secrets").await;
    project.run(&on("delete", &copy, "")).await;
    project.run(&remote(&format!("store delete {store}"))).await;
    assert!(project.served("shop").await.contains("has been deleted"));
    project.refused("deploy", "no secrets store").await;
}
