//! Deploys through the Cloudflare-compatible API with one request, where Wrangler would take seconds.

use anyhow::{Context, Result, ensure};
use reqwest::multipart::{Form, Part};
use reqwest::{Client, Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// What an operator needs to use the API. `cluster.json` holds one.
#[derive(Clone, Deserialize)]
pub struct Operator {
    pub api_url: String,
    pub api_token: String,
}

impl Operator {
    /// The tenant with this name, which is created if need be.
    pub async fn tenant(&self, client: &Client, name: &str, region: Option<&str>) -> Result<Account> {
        let Self { api_url, api_token } = self.clone();
        let request = |method| client.request(method, format!("{api_url}/accounts")).bearer_auth(&api_token);
        let tenant =
            match api_result(request(Method::POST).json(&json!({"name": name, "region": region}))).await {
                Ok(tenant) => tenant,
                Err(error) => {
                    let all = api_result(request(Method::GET)).await?;
                    all.as_array()
                        .and_then(|all| all.iter().find(|tenant| tenant["name"] == name))
                        .ok_or(error)?
                        .clone()
                }
            };
        let account_id = tenant["id"].as_str().context("a tenant with no id")?.into();
        Ok(Account { api_url, api_token, account_id })
    }
}

/// What a tenant needs to use the API. `cluster.json` holds one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    /// Ends in `/client/v4`.
    pub api_url: String,
    pub api_token: String,
    pub account_id: String,
}

impl Account {
    /// An authenticated request for a path under `/accounts/{id}`.
    pub fn request(&self, client: &Client, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/accounts/{}{path}", self.api_url, self.account_id);
        client.request(method, url).bearer_auth(&self.api_token)
    }

    /// Deploys a script unless one of its name exists, and turns on its address under the cluster's domain.
    pub async fn publish(&self, client: &Client, script: &Script) -> Result<()> {
        let path = format!("/workers/scripts/{}/subdomain", script.name);
        if api_result(self.request(client, Method::GET, &path)).await.is_err() {
            self.upload(client, script).await?;
        }
        api_result(self.request(client, Method::POST, &path).json(&json!({"enabled": true}))).await.map(drop)
    }

    /// The resource under `path` whose `field` is `name`, which is created if need be.
    pub async fn resource(&self, client: &Client, path: &str, field: &str, name: &str) -> Result<Value> {
        let listed = api_result(self.request(client, Method::GET, path).query(&[("name", name)])).await?;
        match listed.as_array().and_then(|all| all.iter().find(|resource| resource[field] == name)) {
            Some(found) => Ok(found.clone()),
            None => api_result(self.request(client, Method::POST, path).json(&json!({field: name}))).await,
        }
    }

    /// Returns once the script serves.
    pub async fn upload(&self, client: &Client, script: &Script) -> Result<()> {
        let mut form = Form::new().text("metadata", script.metadata.to_string());
        for (name, text) in &script.modules {
            let kind = if name.ends_with(".js") { "application/javascript+module" } else { "text/plain" };
            form = form.part(name.clone(), Part::text(text.clone()).file_name(name.clone()).mime_str(kind)?);
        }
        let within =
            script.namespace.as_ref().map_or(String::new(), |it| format!("/dispatch/namespaces/{it}"));
        let request = self.request(client, Method::PUT, &format!("/workers{within}/scripts/{}", script.name));
        let sent = api_result(request.multipart(form.percent_encode_noop())).await;
        sent.map(drop).with_context(|| format!("deploying {}", script.name))
    }
}

/// Sends an API request and takes the `result` out of its envelope.
pub async fn api_result(request: RequestBuilder) -> Result<Value> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.text().await?);
    ensure!(status.is_success(), "the API answered {status}: {body}");
    Ok(serde_json::from_str::<Value>(&body)?["result"].take())
}

/// A function's modules and settings, as Wrangler would upload them.
#[derive(Clone)]
pub struct Script {
    pub name: String,
    /// Each module's name and text.
    pub modules: Vec<(String, String)>,
    pub metadata: Value,
    pub namespace: Option<String>,
}

impl Script {
    /// A function whose main module, `index.js`, is `code`.
    pub fn new(name: &str, code: &str) -> Self {
        let metadata = json!({"main_module": "index.js", "compatibility_date": "2026-04-01", "bindings": []});
        Self { name: name.into(), modules: vec![("index.js".into(), code.into())], metadata, namespace: None }
    }

    /// Puts it in a dispatch namespace.
    pub fn in_namespace(self, namespace: &str) -> Self {
        Self { namespace: Some(namespace.into()), ..self }
    }

    /// Adds a module: JavaScript if its name ends in `.js`, and otherwise text.
    pub fn module(mut self, name: &str, text: &str) -> Self {
        self.modules.push((name.into(), text.into()));
        self
    }

    /// Declares a new SQLite-backed class, in the migration `v1`, and binds its namespace.
    pub fn object(mut self, binding: &str, class: &str) -> Self {
        if self.metadata["migrations"].is_null() {
            self.metadata["migrations"] = json!({"new_tag": "v1", "steps": [{"new_sqlite_classes": []}]});
        }
        push(&mut self.metadata["migrations"]["steps"][0]["new_sqlite_classes"], json!(class));
        self.binding(json!({"type": "durable_object_namespace", "name": binding, "class_name": class}))
    }

    pub fn var(self, name: &str, value: impl Serialize) -> Self {
        self.binding(json!({"type": "json", "name": name, "json": value}))
    }

    /// Adds a binding in the API's own form.
    pub fn binding(mut self, binding: Value) -> Self {
        push(&mut self.metadata["bindings"], binding);
        self
    }

    /// Sets a field of the upload's metadata, such as `compatibility_flags`.
    pub fn set(mut self, field: &str, value: Value) -> Self {
        self.metadata[field] = value;
        self
    }

    /// With the strategy by which no object serves on for its work.
    pub fn immediately(self) -> Self {
        self.set("code_update_strategy", json!({"mode": "immediate"}))
    }

    /// The script as a later deploy sends it: its classes exist, so it has no migration.
    pub fn again(mut self) -> Self {
        self.metadata.as_object_mut().map(|fields| fields.remove("migrations"));
        self
    }
}

fn push(array: &mut Value, item: Value) {
    array.as_array_mut().expect("`set` replaced a list with something else").push(item);
}
