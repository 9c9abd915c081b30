//! Cloudflare's `cf` and its Vite plugin against a running cluster, with the project in tests/cf.

use std::process::Stdio;

use leasehold_testbed::{Cluster, Scratch, fails, succeeds, tools};
use serde_json::{Value, json};
use tokio::process::Command;

struct Project {
    cluster: Cluster,
    folder: Scratch,
}

impl Project {
    async fn new() -> Self {
        let (source, folder) = (tools::repository("crates/leasehold/tests/cf"), Scratch::default());
        for name in [
            "package.json",
            "cloudflare.config.ts",
            "vite.config.js",
            "worker.js",
            "migrations/0001_orders.sql",
        ] {
            folder.write(name, std::fs::read(source.join(name)).unwrap());
        }
        Self { cluster: Cluster::start(1).await, folder }
    }

    fn install_packages(&self) {
        let packages = tools::repository("crates/leasehold/tests/cf/node_modules");
        std::os::unix::fs::symlink(packages, self.folder.join("node_modules")).unwrap();
    }

    fn with_node24(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        let path =
            format!("{}:{}", tools::node24().parent().unwrap().display(), std::env::var("PATH").unwrap());
        command.env("PATH", path).env("XDG_CONFIG_HOME", self.folder.join(".config"));
        command.current_dir(&self.folder).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn deploy(&self, arguments: &[&str]) -> std::process::Output {
        let mut command = self.with_node24(tools::leasehold());
        command
            .arg("deploy")
            .arg("--cluster")
            .arg(self.cluster.file())
            .args(arguments)
            .output()
            .await
            .unwrap()
    }

    /// As a tenant runs it.
    async fn cf(&self, arguments: &str) -> Value {
        let (mut command, account) =
            (self.with_node24(self.folder.join("node_modules/cf/bin/cf")), &self.cluster.account);
        command.args(arguments.split(' ')).envs([
            ("CLOUDFLARE_API_BASE_URL", account.api_url.as_str()),
            ("CLOUDFLARE_API_TOKEN", &account.api_token),
            ("CLOUDFLARE_ACCOUNT_ID", &account.account_id),
            ("CF_SEND_TELEMETRY", "false"),
        ]);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "cf {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    async fn served(&self) -> Value {
        self.cluster.app("box-office").get("/").await.ok().json()
    }
}

#[tokio::test]
async fn a_project_is_deployed_migrated_and_rolled_back() {
    let project = Project::new().await;
    fails(project.deploy(&[]).await, "install the project's packages");
    project.install_packages();
    succeeds(project.deploy(&[]).await, "box-office.dev.localhost");
    assert_eq!(project.served().await, json!({ "sold": 1, "isMigrated": false }));

    let database = &project.cf("d1 list").await[0];
    assert_eq!(database["name"], "orders");
    let id = database["uuid"].as_str().unwrap();
    let before = project.cf(&format!("d1 time-travel get-bookmark {id}")).await["bookmark"].take();
    project.cf(&format!("d1 migrations apply {id}")).await;

    // With a config for Wrangler beside it, as after `cf migrate`, its own must be named.
    project.folder.write("wrangler.jsonc", "{}");
    project.folder.write("secrets", "KEY=new");
    succeeds(project.deploy(&["cloudflare.config.ts", "--", "--secrets-file", "secrets"]).await, "");
    assert_eq!(project.served().await, json!({ "sold": 2, "isMigrated": true, "key": "new" }));

    assert_eq!(project.cf("workers list").await[0]["name"], "box-office");
    let latest = project.cf("workers versions get latest --worker box-office --include modules").await;
    assert_eq!((&latest["number"], &latest["modules"][0]["name"]), (&json!(2), &latest["main_module"]));
    assert!(
        latest["bindings"].as_array().unwrap().contains(&json!({ "name": "KEY", "type": "secret_text" }))
    );
    let first = &project.cf("workers versions list --worker box-office --per-page 1 --page 2").await[0];
    assert_eq!(first["number"], 1);

    let versions = json!([{ "version_id": first["id"], "percentage": 100 }]);
    project.cf(&format!("workers deployments create --worker box-office --strategy percentage --bypass-deployment-checks --versions {versions}")).await;
    assert_eq!(project.served().await, json!({ "sold": 3, "isMigrated": true }));

    project.cf(&format!("d1 time-travel restore {id} --force --bookmark {}", before.as_str().unwrap())).await;
    assert_eq!(project.served().await, json!({ "sold": 4, "isMigrated": false }));
}
