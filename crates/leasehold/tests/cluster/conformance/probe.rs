//! One service's probe: the files `conformance.js` and `conformance.json` in its folder.

use std::{fs, path::Path};

use leasehold_services::{Definition, definitions};
use leasehold_testbed::{Account, App, Database, Fleet, Reply, Script, api_result, client, eventually};
use serde::Deserialize;
use serde_json::{Value, json};

const MAIN: &str = r#"
import * as probe from "./probe.js";
export default {
  async fetch(request, env) {
    const [, verb, mark] = new URL(request.url).pathname.split("/");
    if (verb === "class") return Response.json(env.IT.constructor.name);
    if (verb === "refusal") return new Response(await probe.write(env, mark).then(() => "", String));
    const result = await probe[verb]?.(env, mark);
    return Response.json(verb === "read" ? (result ?? null) : null);
  },
};
"#;

/// `$name` stands for the name of the probe's function and of its resource, and `$resource` for a
/// reference to that resource. `$postgres` is the host of a database that is started for it.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The body that creates its resource, unless one of `requests` puts it.
    pub create: Option<Value>,
    /// As an upload has it, with no name. The probe finds it as `env.IT`.
    pub binding: Option<Value>,
    /// The binding's `constructor.name` on Cloudflare.
    pub class: Option<String>,
    /// What follows the deploy: each a method, a path within the account, and a body.
    pub requests: Vec<(String, String, Value)>,
    /// The requests that write `$mark`, if a function can't.
    pub writes: Vec<(String, String, Value)>,
    /// Whether a mark is written by uploading a script of that name to its resource.
    pub marks_are_scripts: bool,
    /// Paths within the account that show its data.
    pub reads: Vec<String>,
    /// What `leasehold export` calls its objects, if that is not `$name`.
    pub namespace: Option<String>,
}

pub struct Probe {
    pub service: &'static Definition,
    pub name: String,
    config: String,
    code: String,
    database: Option<Database>,
}

/// A tenant, through the nodes that live now.
pub struct Tenant {
    pub name: &'static str,
    pub account: Account,
    nodes: Vec<std::net::SocketAddr>,
}

impl Tenant {
    /// With a token of its own. It is created if need be.
    pub async fn of(fleet: &Fleet, name: &'static str) -> Self {
        let mut account = fleet.operator().tenant(&client(), name, None).await.unwrap();
        let mint = client().post(format!("{}/operator/tenants/{name}/tokens", account.api_url));
        let minted = api_result(mint.bearer_auth(&account.api_token)).await.unwrap();
        account.api_token = minted["token"].as_str().unwrap().into();
        Self { name, account, nodes: fleet.addresses() }
    }

    pub async fn ask(&self, method: &str, path: &str, body: &Value) -> Reply {
        Reply::to(self.account.request(&client(), method.parse().unwrap(), path).json(body)).await
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.ask("GET", path, &Value::Null).await
    }

    pub fn app(&self, function: &str) -> App {
        App::new(&format!("{function}.{}.localhost", self.name), self.nodes.clone())
    }
}

impl Probe {
    pub fn all() -> Vec<Self> {
        let load = |service: &'static Definition| {
            let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../services/src").join(service.name);
            let [config, code] = ["conformance.json", "conformance.js"].map(|file| {
                let missing = |error| panic!("the service {} needs a {file}: {error}", service.name);
                fs::read_to_string(folder.join(file)).unwrap_or_else(missing)
            });
            let probe = Self { service, name: service.name.replace('_', "-"), config, code, database: None };
            let (config, offer) = (probe.config(), service.offer);
            let own_path = offer.resource.map(|of| format!("{}/{}", of.path, probe.name));
            let is_put = config
                .requests
                .iter()
                .any(|(method, path, _)| method == "PUT" && Some(path) == own_path.as_ref());
            let has = [config.binding.is_some(), config.class.is_some(), config.create.is_some() || is_put];
            let needs = [offer.binding.is_some(), offer.binding.is_some(), offer.resource.is_some()];
            assert_eq!(has, needs, "{}: binding, class and create", service.name);
            probe
        };
        definitions().map(load).collect()
    }

    /// With the servers that they need, where the fleet's functions can reach them.
    pub async fn all_for(fleet: &Fleet) -> Vec<Self> {
        let mut probes = Self::all();
        for probe in probes.iter_mut().filter(|probe| probe.config.contains("$postgres")) {
            probe.database = Some(Database::postgres(fleet.outside, 100).await);
            probe.config = probe.config.replace("$postgres", &fleet.outside.to_string());
        }
        probes
    }

    pub fn config(&self) -> Config {
        self.config_for(&self.name)
    }

    pub fn config_for(&self, resource: &str) -> Config {
        serde_json::from_str(&self.config.replace("$name", &self.name).replace("$resource", resource))
            .unwrap()
    }

    pub fn script(&self, binding: Option<Value>) -> Script {
        let script = Script::new(&self.name, MAIN).module("probe.js", &self.code);
        binding.into_iter().fold(script, |script, mut binding| {
            binding["name"] = json!("IT");
            script.binding(binding)
        })
    }

    pub async fn deploy(&self, tenant: &Tenant) {
        let Config { create, binding, requests, .. } = self.config();
        if let Some((of, body)) = self.service.offer.resource.zip(create) {
            tenant.ask("POST", of.path, &body).await.ok();
        }
        tenant.account.upload(&client(), &self.script(binding)).await.unwrap();
        for (method, path, body) in requests {
            tenant.ask(&method, &path, &body).await.ok();
        }
    }

    /// Whether it has objects, and so must keep what it is given.
    pub fn saves(&self) -> bool {
        !self.service.objects.is_empty()
    }

    /// `None` if a function can't see what it wrote.
    pub async fn read(&self, tenant: &Tenant, mark: &str) -> Option<bool> {
        let answer = tenant.app(&self.name).get_when_served(&format!("/read/{mark}")).await.json();
        assert!(
            answer.is_boolean() || self.service.offer.resource.is_none(),
            "{} must export `read`",
            self.name
        );
        answer.as_bool()
    }

    /// Writes a mark and sees it. A service that saves nothing may forget at any time, so it has several tries.
    pub async fn write(&self, tenant: &Tenant, mark: &str) {
        if self.config().marks_are_scripts {
            let script = Script::new(mark, "export default { fetch: () => new Response() }");
            tenant.account.upload(&client(), &script.in_namespace(&self.name)).await.unwrap();
        }
        let attempt = async || {
            for (method, path, body) in self.config().writes {
                let body = body.to_string().replace("$mark", mark).parse().unwrap();
                tenant.ask(&method, &path, &body).await.ok();
            }
            tenant.app(&self.name).get(&format!("/write/{mark}")).await.ok();
            let is_seen = self.read(tenant, mark).await != Some(false);
            assert!(is_seen || !self.saves(), "{} doesn't show what it was given", self.name);
            is_seen.then_some(())
        };
        eventually(&format!("{} shows what it was given", self.name), attempt).await;
    }
}
