//! The config file, as an operator writes it.

use std::process::Command;

use leasehold_testbed::{
    App, Fleet, Launch, Minio, Reply, Scratch, Script, client, fails, printed, reqwest::Method, tools,
};
use serde_json::json;

/// As Windows saves it.
pub fn with_mark_and_crlf(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flag_beats_its_variable_and_that_the_file_which_serves_both_roles() {
    let packaged = std::fs::read_to_string(tools::repository("packaging/leasehold.toml")).unwrap();
    let more = "region = 'file'\ntrusted_proxy = ['127.0.0.0/8']\nproxy-location = true\n";
    let folder = Scratch::with_files(&[("leasehold.toml", &with_mark_and_crlf(&(packaged + more)))]);
    // A shell that reads a secrets.env with CRLF keeps the CR.
    let file = Launch::default()
        .env("LEASEHOLD_CONFIG", folder.join("leasehold.toml").display())
        .env("AWS_SECRET_ACCESS_KEY", format!("{}\r", Minio::SECRET_KEY));
    let variable = file.clone().env("LEASEHOLD_REGION", "variable");
    let flag = Launch { arguments: vec!["--region=flag".into()], ..variable.clone() };
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.add_coordinator(file.clone()).await;
    for launch in [file, variable, flag] {
        fleet.add_node(launch).await;
    }
    fleet.ready().await;

    let echo = "export default { fetch: ({ cf }) => Response.json([cf.colo, cf.country]) }";
    fleet.account().await.publish(&client(), &Script::new("echo", echo)).await.unwrap();
    let app = App::new("echo.dev.workers.example.com", fleet.addresses());
    for (node, region) in ["file", "variable", "flag"].into_iter().enumerate() {
        let request = app.via(node).request(Method::GET, "/").header("cf-ipcountry", "JP");
        assert_eq!(Reply::to(request).await.ok().json(), json!([region, "JP"]));
    }
}

#[test]
fn a_mistake_in_the_file_is_named_and_the_secret_is_not() {
    for (text, cause) in [
        ("regoin = 'eu'", "`regoin` is not a setting"),
        ("[region]\nname = 'eu'", "not a table"),
        ("region = 'eu'\nsecret = hush-hush", "line 2"),
        ("# Settings\rregion = 'eu'\r", "carriage return"),
    ] {
        let folder = Scratch::with_files(&[("leasehold.toml", text)]);
        let mut command = Command::new(tools::leasehold());
        let output = command.args(["node", "--config"]).arg(folder.join("leasehold.toml")).output().unwrap();
        assert!(!printed(&output).contains("hush"));
        fails(output, cause);
    }
}
