//! A tenant lists a class's objects.

use std::collections::BTreeSet;

use futures::future::join_all;
use leasehold_testbed::{Fleet, Launch, Reply, Script, api_result, client, eventually, reqwest::Method};

const CARTS: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Cart extends DurableObject { fill() { this.ctx.storage.kv.put("seat", 1); return String(this.ctx.id); } }
export class Other extends Cart {}
export default { async fetch({ url }, env) {
  const space = url.endsWith("other") ? env.OTHERS : url.endsWith("eu") ? env.CARTS.jurisdiction("eu") : env.CARTS;
  return new Response(await space.get(space.idFromName(url)).fill());
} };
"#;

#[tokio::test(flavor = "multi_thread")]
async fn each_object_is_listed_once_though_an_owner_dies_between_pages() {
    let in_eu = Launch { arguments: vec!["--jurisdiction=eu".into()], ..Launch::default() };
    let fleet = Fleet::start_with(1, vec![in_eu; 3]).await;
    let app =
        fleet.deploy(Script::new("carts", CARTS).object("CARTS", "Cart").object("OTHERS", "Other")).await;
    let paths =
        Vec::from_iter((0..70).map(|number| format!("/{number}{}", if number < 8 { "eu" } else { "" })));
    let made = join_all(paths.iter().map(async |path| app.get_when_served(path).await.ok().text())).await;
    app.get_when_served("/other").await.ok();

    let account = fleet.account().await;
    let get = |path: &str| {
        account.request(&client(), Method::GET, &format!("/workers/durable_objects/namespaces{path}"))
    };
    let classes = api_result(get("")).await.unwrap();
    let class = classes.as_array().unwrap().iter().find(|it| it["class"] == "Cart").unwrap();
    let objects = format!("/{}/objects", class["id"].as_str().unwrap());
    let (mut listed, mut cursor) = (Vec::new(), String::new());
    for number in 0..7 {
        let ask = async || Some(Reply::to(get(&format!("{objects}?limit=10&cursor={cursor}"))).await);
        let page = eventually("a page", async || ask().await.filter(|it| it.status != 503)).await.ok().json();
        listed.extend(
            page["result"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().to_owned()),
        );
        cursor = page["result_info"]["cursor"].as_str().unwrap().into();
        assert_eq!(cursor.is_empty(), number == 6);
        if number == 1 {
            fleet
                .nodes
                .iter()
                .find(|node| !account.api_url.contains(&node.admin.to_string()))
                .unwrap()
                .kill();
        }
    }
    assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (70, BTreeSet::from_iter(made)));

    for query in ["?limit=0", "?limit=10001", "?cursor=next"] {
        assert_eq!(Reply::to(get(&format!("{objects}{query}"))).await.status, 400, "{query}");
    }
    let stranger = fleet.operator().tenant(&client(), "other", None).await.unwrap();
    let prying =
        stranger.request(&client(), Method::GET, &format!("/workers/durable_objects/namespaces{objects}"));
    assert_eq!(Reply::to(prying).await.status, 404);
}
