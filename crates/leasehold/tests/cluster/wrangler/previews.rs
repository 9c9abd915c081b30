//! A host for each version and alias.

use leasehold_testbed::succeeds;
use serde_json::json;

use super::{Project, on_both_releases};
use crate::tenants::create_tenant;

on_both_releases!(versions_and_aliases_have_hosts_while_the_config_asks_for_them);

async fn versions_and_aliases_have_hosts_while_the_config_asks_for_them(project: Project) {
    let is_hidden = async |label: &str| project.app(label).get("/").await.status == 404;
    let upload = async |text: &str, how: &str| {
        project.answer(&format!("'{text}'"));
        project.folder.write("public/a.txt", text);
        let printed = project.run(how).await;
        format!("{}-my-shop", &printed.split_once("Version ID: ").unwrap().1[..8])
    };
    let mut config = json!({ "assets": { "directory": "public" } });
    project.configure("my-shop", config.clone());
    let first = upload("one", "deploy").await;
    assert!(is_hidden(&first).await);

    config["preview_urls"] = json!(true);
    project.configure("my-shop", config.clone());
    project.run("triggers deploy").await;
    let second = upload("two", "versions upload --preview-alias pr-7").await;
    assert_eq!(project.served("pr-7-my-shop").await, "two");
    upload("three", "versions upload --preview-alias pr-7").await;
    for (label, text) in [("my-shop", "one"), (&first, "one"), (&second, "two"), ("pr-7-my-shop", "three")] {
        assert_eq!(project.served(label).await, text);
        assert_eq!(project.app(label).get("/a.txt").await.text(), text);
    }
    create_tenant(&project.cluster, "other").await;
    assert_eq!(project.cluster.host("pr-7-my-shop.other.localhost").get("/").await.status, 404);
    assert!(is_hidden("pr-my-shop").await && is_hidden(&first[1..]).await);
    let (succeeded, _, complaint) = project.attempt("versions upload --preview-alias Feature/X", "").await;
    assert!(!succeeded && complaint.contains("can't be an alias"), "{complaint}");

    succeeds(project.cluster.run(&["tenant", "suspend", "acme"]).await, "");
    assert!(!project.app(&second).get("/").await.status.is_success());
    succeeds(project.cluster.run(&["tenant", "resume", "acme"]).await, "");

    project.configure("pr-7-my-shop", json!({}));
    upload("its own", "deploy").await;
    assert_eq!(project.served("pr-7-my-shop").await, "its own");

    for (wanted, is_public) in [(Some(false), false), (Some(true), true), (None, false)] {
        config.as_object_mut().unwrap().remove("preview_urls");
        config.as_object_mut().unwrap().extend(wanted.map(|it| ("preview_urls".into(), it.into())));
        project.configure("my-shop", config.clone());
        project.run("triggers deploy").await;
        assert_eq!(is_hidden(&second).await, !is_public, "{wanted:?}");
    }

    config["preview_urls"] = json!(true);
    config["migrations"] = json!([{ "tag": "v1", "new_sqlite_classes": ["Cart"] }]);
    project.configure("my-shop", config);
    project.folder.write("index.js", "export class Cart {} export default { fetch: () => new Response() };");
    project.run("deploy").await;
    assert!(is_hidden(&second).await);
}
