//! The real Wrangler against a running cluster, set up as a tenant would: with the three variables.
//! Every scenario runs on the pinned release with the system's Node, and on the newest with Node 24.

mod buckets;
mod classes;
mod data;
mod dispatch;
mod email;
mod hyperdrive;
mod pages;
mod previews;
mod releases;
mod resources;
mod secrets_store;
mod tokens;
mod traffic;
mod workflows;

use std::{net::IpAddr, path::PathBuf, process::Stdio};

use leasehold_runtime::{Tools, WRANGLER_VERSION, quiet_wrangler};
use leasehold_testbed::{Account, App, Cluster, Dev, Scratch, own_ip, tools};
use serde_json::{Value, json};
use tokio::{io::AsyncWriteExt, process::Command};

use crate::tenants::create_tenant;

const NEWEST: &str = "4.177.0";

/// Makes two tests of each scenario.
macro_rules! on_both_releases {
    ($($scenario:ident),+) => {$(
        mod $scenario {
            #[tokio::test]
            async fn pinned() {
                super::$scenario(super::Project::new(leasehold_runtime::WRANGLER_VERSION).await).await;
            }

            #[tokio::test]
            async fn newest() {
                super::$scenario(super::Project::new(crate::wrangler::NEWEST).await).await;
            }
        }
    )+};
}
use on_both_releases;

/// A folder of the tenant `acme`, and a cluster to deploy it to.
struct Project {
    cluster: Cluster,
    account: Account,
    folder: Scratch,
    node: PathBuf,
    wrangler: PathBuf,
    /// The one address that its functions may reach.
    outside: IpAddr,
}

impl Project {
    async fn new(release: &str) -> Self {
        let node = if release == WRANGLER_VERSION { "node".into() } else { tools::node24() };
        let wrangler = Tools::new(Tools::default_cache()).wrangler_at(release).await.unwrap();
        let outside = own_ip();
        let cluster = Dev::nodes(2).arg(format!("--allow-outbound={outside}/32")).start().await;
        let account = create_tenant(&cluster, "acme").await;
        let grant = cluster.run(&["tenant", "domain", "grant", "acme", "*example.com", "*example.org"]).await;
        leasehold_testbed::succeeds(grant, "");
        Self { cluster, account, folder: Scratch::default(), node, wrangler, outside }
    }

    /// Writes `wrangler.jsonc` for a function whose code is `index.js`.
    fn configure(&self, name: &str, mut config: Value) {
        config["name"] = json!(name);
        config["main"] = json!("index.js");
        config["compatibility_date"] = json!("2026-01-01");
        self.folder.write("wrangler.jsonc", format!("// A comment.\n{config:#}"));
    }

    /// Writes `index.js`, which answers with the value of a JavaScript expression.
    fn answer(&self, expression: &str) {
        self.folder.write("index.js", answering(expression));
    }

    fn app(&self, function: &str) -> App {
        self.cluster.host(&format!("{function}.acme.localhost"))
    }

    /// The answer to a request for `/`, which every node must agree on at once.
    async fn served(&self, function: &str) -> String {
        let text = self.app(function).via(0).get("/").await.ok().text();
        assert_eq!(self.app(function).via(1).get("/").await.ok().text(), text);
        text
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.node);
        // The script itself, since its launcher would outlive being killed.
        command.arg(self.wrangler.with_file_name("../wrangler-dist/cli.js")).args(arguments.split(' '));
        command.current_dir(&self.folder).env("XDG_CONFIG_HOME", self.folder.join(".config")).envs([
            ("CLOUDFLARE_API_BASE_URL", self.account.api_url.as_str()),
            ("CLOUDFLARE_API_TOKEN", &self.account.api_token),
            ("CLOUDFLARE_ACCOUNT_ID", &self.account.account_id),
            ("CLOUDFLARE_CF_FETCH_ENABLED", "false"),
            ("NO_COLOR", "1"),
        ]);
        command.envs(quiet_wrangler(self.folder.path()).unwrap());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    /// Whether Wrangler succeeded, what it printed, and what it complained of.
    async fn attempt(&self, arguments: &str, input: &str) -> (bool, String, String) {
        let mut child = self.command(arguments).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
        let output = child.wait_with_output().await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        (output.status.success(), stdout, stderr)
    }

    async fn feed(&self, arguments: &str, input: &str) -> String {
        let (succeeded, stdout, stderr) = self.attempt(arguments, input).await;
        assert!(succeeded, "wrangler {arguments} failed:\n{stdout}{stderr}");
        assert!(!stdout.contains("undefined") && !stderr.contains("Leasehold does not"), "{stdout}{stderr}");
        stdout
    }

    async fn run(&self, arguments: &str) -> String {
        self.feed(arguments, "").await
    }

    async fn json(&self, arguments: &str) -> Value {
        let stdout = self.run(arguments).await;
        serde_json::from_str(&stdout).unwrap_or_else(|_| panic!("wrangler {arguments} printed {stdout}"))
    }

    /// Wrangler must fail, and say `why`.
    async fn refused(&self, arguments: &str, why: &str) {
        let (succeeded, stdout, stderr) = self.attempt(arguments, "").await;
        assert!(
            !succeeded && stderr.contains(why),
            "wrangler {arguments} should say {why:?}:\n{stdout}{stderr}"
        );
    }
}

pub fn answering(expression: &str) -> String {
    format!(
        "export default {{ async fetch(request, env) {{ return new Response(String({expression})); }} }};"
    )
}
