//! Settings of a store that break no request, and still lose data or money. journal/unfit-stores.md says what can be seen.

use std::{collections::BTreeMap, fmt};

use bytes::Bytes;
use http::{Response, StatusCode, header::SERVER};
use leasehold_model::Env;
use object_store::{
    aws::{AwsAuthorizer, AwsCredentialProvider},
    client::{HttpClient, HttpRequestBody},
    path::Path,
};
use serde::Deserialize;
use url::{Host, Url};

use super::{S3Store, Service};
use crate::{Backoff, Store, first_answer};

const SYNC_SETTING: &str = "MINIO_FS_OSYNC";
/// A request that fails must not hide a hazard.
const TRIES: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hazard {
    /// MinIO runs with its default.
    Unsynced,
    /// It has been told not to sync, or is on this very machine, as for a trial.
    UnsyncedForTrial,
    /// MinIO doesn't show these keys its settings.
    SyncUnknown,
    Versioned,
    /// Its listings bear that, and a rule can expire old versions.
    VersionedOnAmazon,
}

impl Hazard {
    /// Whether no cluster may begin to use the bucket.
    pub fn is_grave(self) -> bool {
        matches!(self, Self::Unsynced | Self::Versioned)
    }

    pub fn fix(self) -> &'static str {
        match self {
            Self::Unsynced => {
                "start MinIO with MINIO_FS_OSYNC=on, or with MINIO_FS_OSYNC=off if the data may be lost"
            }
            Self::UnsyncedForTrial => "start MinIO with MINIO_FS_OSYNC=on before it holds data that matters",
            Self::SyncUnknown => {
                "check that MinIO runs with MINIO_FS_OSYNC=on, or allow these keys admin:ServerInfo"
            }
            Self::Versioned => {
                "use a bucket that has never had versioning, and keep history with `leasehold backup`; docs/buckets.md \
                 says how to move"
            }
            Self::VersionedOnAmazon => {
                "have a lifecycle rule expire noncurrent versions and delete markers after a day"
            }
        }
    }
}

/// It follows the bucket's name.
impl fmt::Display for Hazard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unsynced | Self::UnsyncedForTrial => {
                "is on a MinIO that doesn't sync its files, so a loss of power can take confirmed writes"
            }
            Self::SyncUnknown => {
                "is on a MinIO that doesn't say whether it syncs its files. If not, a loss of power can take confirmed writes"
            }
            Self::Versioned | Self::VersionedOnAmazon => {
                "has or had versioning, so every file that is deleted stays, up to 200 a second for each node"
            }
        })
    }
}

/// For the requests that the library has no call for.
pub(super) struct Inspector {
    pub http: HttpClient,
    pub keys: AwsCredentialProvider,
    pub service: Service,
    pub base: Url,
    pub prefix: Path,
}

impl Inspector {
    async fn get(&self, env: &Env, url: &str) -> Option<Response<Bytes>> {
        let attempt = || async {
            let mut request = http::Request::get(url).body(HttpRequestBody::empty()).ok()?;
            let keys = self.keys.get_credential().await.ok()?;
            AwsAuthorizer::new(&keys, "s3", &self.service.region).try_authorize(&mut request, None).ok()?;
            let (head, body) = self.http.execute(request).await.ok()?.into_parts();
            Some(Response::from_parts(head, body.bytes().await.ok()?))
        };
        first_answer(env, 0, attempt).await
    }

    fn url_of(&self, key: &str) -> Option<Url> {
        let mut url = self.base.clone();
        url.path_segments_mut().ok()?.pop_if_empty().extend(self.prefix.parts()).extend(key.split('/'));
        Some(url)
    }

    fn is_on_this_machine(&self) -> bool {
        match self.base.host() {
            Some(Host::Ipv4(address)) => address.is_loopback(),
            Some(Host::Ipv6(address)) => address.is_loopback(),
            host => host == Some(Host::Domain("localhost")),
        }
    }

    /// MinIO shows its environment to keys that may ask for `admin:ServerInfo`, and nowhere else.
    async fn sync_hazard(&self, env: &Env) -> Option<Hazard> {
        #[derive(Deserialize)]
        struct Info {
            servers: Vec<Server>,
        }
        #[derive(Deserialize)]
        struct Server {
            minio_env_vars: BTreeMap<String, String>,
        }

        let answer = self.get(env, &format!("{}/minio/admin/v3/info", self.service.endpoint)).await;
        let info =
            answer.filter(|it| it.status() == StatusCode::OK).map(|it| serde_json::from_slice(it.body()));
        let Some(Ok(Info { servers })) = info else { return Some(Hazard::SyncUnknown) };
        servers.iter().find_map(|server| {
            match server.minio_env_vars.get(SYNC_SETTING).map_or("", |it| it).to_lowercase().as_str() {
                "1" | "t" | "true" | "on" | "enabled" => None,
                "" if !self.is_on_this_machine() => Some(Hazard::Unsynced),
                _ => Some(Hazard::UnsyncedForTrial),
            }
        })
    }
}

impl S3Store {
    /// It finds none in a store that is down.
    pub(crate) async fn hazards(&self, env: &Env) -> Vec<Hazard> {
        let Some(answer) = self.ask_for_a_deleted_file(env).await else { return Vec::new() };
        let has = |name: &str, value: &str| answer.headers().get(name).is_some_and(|it| it == value);
        let versioned =
            if self.inspector.service.is_amazon() { Hazard::VersionedOnAmazon } else { Hazard::Versioned };
        let mut hazards = Vec::from_iter(has("x-amz-delete-marker", "true").then_some(versioned));
        if has(SERVER.as_str(), "MinIO") {
            hazards.extend(self.inspector.sync_hazard(env).await);
        }
        hazards
    }

    /// That takes no further permission, and also shows versioning that is only suspended.
    async fn ask_for_a_deleted_file(&self, env: &Env) -> Option<Response<Bytes>> {
        let key = (!self.is_express).then(|| format!("probes/{:016x}", env.random()))?;
        let attempt = || async {
            first_answer(env, 0, || self.put(&key, Bytes::new())).await.ok()?;
            first_answer(env, 0, || self.delete(vec![key.clone()])).await.ok()?;
            // A late copy of the put may have brought the file back.
            let answer = self.inspector.get(env, self.inspector.url_of(&key)?.as_str()).await;
            answer.filter(|it| it.status().is_client_error())
        };
        let mut backoff = Backoff::default();
        for _ in 1..TRIES {
            match attempt().await {
                None => backoff.wait(env).await,
                answer => return answer,
            }
        }
        attempt().await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};

    use super::*;

    /// Answers inside the process, as a MinIO with this environment, or one that hides it. Its first get fails.
    #[derive(Debug)]
    struct Minio(Option<&'static str>, AtomicBool);

    #[async_trait::async_trait]
    impl HttpService for Minio {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let (status, body) = match (request.method().as_str(), request.uri().path(), self.0) {
                ("GET", "/minio/admin/v3/info", Some(variables)) => {
                    (200, format!(r#"{{"servers":[{{"minio_env_vars":{{{variables}}}}}]}}"#))
                }
                ("GET", "/minio/admin/v3/info", None) => (403, String::new()),
                ("GET", ..) if !self.1.swap(true, Relaxed) => (503, String::new()),
                ("GET", ..) => (404, String::new()),
                _ => (200, "<DeleteResult><Deleted><Key>probe</Key></Deleted></DeleteResult>".into()),
            };
            let server = if status == 503 { "proxy" } else { "MinIO" };
            let head = Response::builder().status(status).header(SERVER, server).header("etag", "1");
            Ok(head.body(body.into()).unwrap())
        }
    }

    #[tokio::test]
    async fn only_a_minio_elsewhere_that_is_seen_to_have_its_default_is_refused() {
        for (host, variables, hazard) in [
            ("192.0.2.1", Some(r#""MINIO_FS_OSYNC":"on""#), None),
            ("192.0.2.1", Some(r#""MINIO_FS_OSYNC":"TRUE""#), None),
            ("192.0.2.1", Some(r#""MINIO_BROWSER":"off""#), Some(Hazard::Unsynced)),
            ("192.0.2.1", Some(r#""MINIO_FS_OSYNC":"off""#), Some(Hazard::UnsyncedForTrial)),
            ("127.0.0.1", Some(""), Some(Hazard::UnsyncedForTrial)),
            ("192.0.2.1", None, Some(Hazard::SyncUnknown)),
        ] {
            let url = format!("s3://shop/p?endpoint=http://{host}:9000").parse().unwrap();
            let keys = |name: &str| {
                ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].contains(&name).then(|| "k".into())
            };
            let store =
                S3Store::new(&url, &keys, Some(HttpClient::new(Minio(variables, false.into())))).unwrap();
            assert_eq!(store.hazards(&Env::system()).await, Vec::from_iter(hazard), "{host}, {variables:?}");
        }
    }
}
