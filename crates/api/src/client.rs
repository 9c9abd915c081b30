//! The operator's side of the API, for the command line.

use std::time::Duration;

use http::{Method, StatusCode};
use leasehold_model::catalog::{Domain, Domains, Token};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use url::Url;

use crate::{
    audit::{AuditQuery, AuditTrail},
    auth::hash,
    tenants::{Grant, TenantChange, TenantInfo},
    tokens::{NewToken, TokenInfo, TokenTerms, is_token},
};

/// Longer than the API waits for anything itself.
const PATIENCE: Duration = Duration::from_secs(180);
const UPLOAD_PATIENCE: Duration = Duration::from_secs(6 * 3600);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0:?} is not the URL of an API")]
    BadUrl(String),
    #[error("the cluster's API did not answer")]
    Unreachable(#[from] reqwest::Error),
    #[error("{message}")]
    Refused { status: StatusCode, message: String },
}

type Result<T> = std::result::Result<T, ClientError>;

/// Whose tokens are meant.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    Tenant(&'a str),
    Operators,
}

impl<'a> Holder<'a> {
    fn path(self, token: Option<&'a str>) -> Vec<&'a str> {
        let mut path = match self {
            Self::Tenant(tenant) => vec!["tenants", tenant, "tokens"],
            Self::Operators => vec!["operators"],
        };
        path.extend(token);
        path
    }
}

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: Url,
    token: String,
}

impl Client {
    /// `api_url` ends in `/client/v4`, and `token` is the operator's.
    pub fn new(api_url: &str, token: &str) -> Result<Self> {
        let url = Url::parse(api_url)
            .ok()
            .filter(Url::has_host)
            .ok_or_else(|| ClientError::BadUrl(api_url.into()))?;
        let mut http = reqwest::Client::builder().timeout(PATIENCE);
        if url.scheme() == "http" {
            // A proxy would see the token, and a machine may have no certificates to load.
            http = http.no_proxy().tls_certs_only([]);
        } else {
            http = http.tls_backend_preconfigured(leasehold_peer::outside_tls(&[]));
        }
        Ok(Self { http: http.build()?, url, token: token.to_owned() })
    }

    /// Calls the endpoint at these segments below `/operator`.
    pub async fn call<T: DeserializeOwned>(&self, method: Method, path: &[&str], body: Value) -> Result<T> {
        let request = self.request(method, path);
        Self::answer(if body.is_null() { request } else { request.json(&body) }).await
    }

    /// Posts a stream, which may take as long as a large file does.
    pub async fn upload(&self, path: &[&str], query: &[(&str, String)], body: reqwest::Body) -> Result<()> {
        Self::answer(self.request(Method::POST, path).query(query).timeout(UPLOAD_PATIENCE).body(body)).await
    }

    /// Calls the endpoint at these segments below an account's path in Cloudflare's API.
    pub async fn call_account<T: DeserializeOwned>(
        &self,
        method: Method,
        account: &str,
        path: &[&str],
        body: Value,
    ) -> Result<T> {
        let request = self.request_below(&["accounts", account], method, path);
        Self::answer(if body.is_null() { request } else { request.json(&body) }).await
    }

    fn request(&self, method: Method, path: &[&str]) -> reqwest::RequestBuilder {
        self.request_below(&["operator"], method, path)
    }

    fn request_below(&self, root: &[&str], method: Method, path: &[&str]) -> reqwest::RequestBuilder {
        let mut url = self.url.clone();
        // A URL drops these segments, and would then name more than was meant. In quotes they name nothing.
        let path =
            path.iter().map(|&it| if matches!(it, "." | "..") { format!("'{it}'") } else { it.into() });
        url.path_segments_mut().expect("it has a host").pop_if_empty().extend(root).extend(path);
        self.http.request(method, url).bearer_auth(&self.token)
    }

    async fn answer<T: DeserializeOwned>(request: reqwest::RequestBuilder) -> Result<T> {
        #[derive(Deserialize)]
        struct Envelope<T> {
            result: T,
        }
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.json::<Envelope<T>>().await?.result);
        }
        let body: Value = response.json().await.unwrap_or_default();
        let message = body["errors"][0]["message"]
            .as_str()
            .map_or_else(|| format!("the API answered {status}"), str::to_owned);
        Err(ClientError::Refused { status, message })
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.call(Method::GET, path, Value::Null).await
    }

    pub async fn tenants(&self) -> Result<Vec<TenantInfo>> {
        self.get(&["tenants"]).await
    }

    pub async fn create_tenant(&self, name: &str, region: Option<&str>) -> Result<NewToken> {
        self.call(Method::POST, &["tenants"], json!({ "name": name, "region": region })).await
    }

    /// Creates the tenant unless it exists.
    pub async fn ensure_tenant(&self, name: &str, region: Option<&str>) -> Result<leasehold_model::TenantId> {
        match self.create_tenant(name, region).await {
            Err(ClientError::Refused { status: StatusCode::CONFLICT, .. }) => {
                Ok(self.get::<TenantInfo>(&["tenants", name]).await?.id)
            }
            created => Ok(created?.account_id),
        }
    }

    pub async fn change_tenant(&self, name: &str, change: &TenantChange) -> Result<TenantInfo> {
        self.call(Method::PATCH, &["tenants", name], json!(change)).await
    }

    pub async fn delete_tenant(&self, name: &str) -> Result<()> {
        self.call(Method::DELETE, &["tenants", name], Value::Null).await
    }

    pub async fn sweep(&self, tenant: &str) -> Result<()> {
        self.call(Method::POST, &["tenants", tenant, "sweep"], Value::Null).await
    }

    pub async fn tokens(&self, holder: Holder<'_>) -> Result<Vec<TokenInfo>> {
        self.get(&holder.path(None)).await
    }

    /// It has no name and no limits, so any release can make it.
    pub async fn create_full_token(&self, tenant: &str) -> Result<NewToken> {
        self.call(Method::POST, &Holder::Tenant(tenant).path(None), Value::Null).await
    }

    pub async fn create_token(&self, holder: Holder<'_>, name: &str, terms: &TokenTerms) -> Result<NewToken> {
        // An empty segment would lead to another route.
        let name = if name.is_empty() { "''" } else { name };
        self.call(Method::PUT, &holder.path(Some(name)), json!(terms)).await
    }

    /// Takes the token's name or id, or the token itself.
    pub async fn revoke_token(&self, holder: Holder<'_>, token: &str) -> Result<()> {
        let id = if is_token(token) { Token::id_of(hash(token)) } else { token.to_owned() };
        self.call(Method::DELETE, &holder.path(Some(&id)), Value::Null).await
    }

    /// `root` is the operator's path, or an account's.
    pub async fn audit(&self, root: &[&str], query: &AuditQuery) -> Result<AuditTrail> {
        Self::answer(self.request_below(root, Method::GET, &["audit"]).query(query)).await
    }

    pub async fn usage<T: DeserializeOwned>(
        &self,
        root: &[&str],
        query: &impl serde::Serialize,
    ) -> Result<T> {
        Self::answer(self.request_below(root, Method::GET, &["usage"]).query(query)).await
    }

    /// One turn of a search.
    pub async fn logs(
        &self,
        account: &str,
        query: &leasehold_logbook::Query,
    ) -> Result<leasehold_logbook::Found> {
        let path =
            query.function.as_ref().map_or(vec!["logs"], |name| vec!["workers", "scripts", name, "logs"]);
        Self::answer(self.request_below(&["accounts", account], Method::GET, &path).query(query)).await
    }

    pub async fn grant(&self, tenant: &str) -> Result<Grant> {
        self.call(Method::POST, &["tenants", tenant, "grants"], Value::Null).await
    }

    pub async fn domains(&self, tenant: &str) -> Result<Domains> {
        self.get(&["tenants", tenant, "domains"]).await
    }

    pub async fn grant_domain(&self, tenant: &str, hosts: &str, origin: Option<String>) -> Result<()> {
        self.call(Method::PUT, &["tenants", tenant, "domains", hosts], json!(Domain { origin })).await
    }

    /// Returns the routes that were deleted with the grant.
    pub async fn revoke_domain(&self, tenant: &str, hosts: &str) -> Result<Vec<String>> {
        self.call(Method::DELETE, &["tenants", tenant, "domains", hosts], Value::Null).await
    }

    /// Makes a function answer for every host that nothing else claims.
    pub async fn set_fallback(&self, tenant: &str, function: &str) -> Result<()> {
        self.call(Method::PUT, &["tenants", tenant, "fallback", function], Value::Null).await
    }
}
