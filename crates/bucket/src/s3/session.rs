//! Signs requests to an S3 Express directory bucket with a session's keys, and renews those.
//!
//! The library can too, but only at Amazon's public address. It also holds every request behind a
//! renewal and fails them with it, though the session has a minute left.

use std::{fmt, sync::Arc, time::Duration};

use http::HeaderValue;
use leasehold_model::Recent;
use object_store::{
    aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider},
    client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpService},
};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;
use url::Url;

const SERVICE: &str = "s3express";
const TOKEN: &str = "x-amz-s3session-token";
/// What Amazon gives. A session that seems to last longer shows only that this clock is behind.
const LONGEST_LIFE: Duration = Duration::from_secs(300);
const ASK_EVERY: Duration = Duration::from_secs(1);

type Cause = Box<dyn std::error::Error + Send + Sync>;

struct Session {
    keys: AwsCredential,
    token: HeaderValue,
    /// Half way through its life.
    renew_at: Instant,
}

pub(super) struct Sessions {
    source: Arc<Source>,
    recent: Recent<Arc<Session>>,
}

struct Source {
    http: HttpClient,
    keys: AwsCredentialProvider,
    url: String,
    region: String,
    latest: Mutex<Option<Arc<Session>>>,
}

impl Sessions {
    pub fn new(http: HttpClient, keys: AwsCredentialProvider, bucket: &Url, region: String) -> Self {
        let source =
            Source { http, keys, url: format!("{bucket}?session"), region, latest: Mutex::default() };
        Self { source: Arc::new(source), recent: Recent::new(ASK_EVERY) }
    }

    async fn sign(&self, request: &mut HttpRequest) -> Result<(), Cause> {
        let session = self.recent.get(|| self.source.clone().current()).await?;
        request.headers_mut().insert(TOKEN, session.token.clone());
        // The signer can't hash a body that is in pieces. Every stored file has checksums of its own.
        let signer = AwsAuthorizer::new(&session.keys, SERVICE, &self.source.region).with_sign_payload(false);
        Ok(signer.try_authorize(request, None)?)
    }
}

impl Source {
    async fn current(self: Arc<Self>) -> Result<Arc<Session>, String> {
        if let Some(latest) = self.latest.lock().clone().filter(|latest| Instant::now() < latest.renew_at) {
            return Ok(latest);
        }
        let created =
            self.create().await.map_err(|cause| format!("can't create an S3 Express session: {cause}"));
        let session = created.inspect_err(|cause| tracing::warn!("{cause}"))?;
        Ok(self.latest.lock().insert(Arc::new(session)).clone())
    }

    async fn create(&self) -> Result<Session, Cause> {
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Answer {
            credentials: Credentials,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Credentials {
            access_key_id: String,
            secret_access_key: String,
            session_token: String,
            expiration: String,
        }

        let mut request = http::Request::get(&self.url).body(HttpRequestBody::empty())?;
        let keys = self.keys.get_credential().await?;
        AwsAuthorizer::new(&keys, SERVICE, &self.region).try_authorize(&mut request, None)?;
        let response = self.http.execute(request).await?;
        let (status, body) = (response.status(), response.into_body().bytes().await?);
        if !status.is_success() {
            return Err(format!("{status}: {}", String::from_utf8_lossy(&body)).into());
        }
        let Answer { credentials: given } = quick_xml::de::from_reader(&body[..])?;
        let life = given.expiration.parse::<jiff::Timestamp>()?.duration_since(jiff::Timestamp::now());
        Ok(Session {
            keys: AwsCredential {
                key_id: given.access_key_id,
                secret_key: given.secret_access_key,
                token: None,
            },
            token: given.session_token.try_into()?,
            renew_at: Instant::now() + Duration::try_from(life).unwrap_or_default().min(LONGEST_LIFE) / 2,
        })
    }
}

#[async_trait::async_trait]
impl HttpService for Sessions {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.sign(&mut request).await.map_err(|cause| HttpError::new_boxed(HttpErrorKind::Connect, cause))?;
        self.source.http.execute(request).await
    }
}

impl fmt::Debug for Sessions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Sessions(..)")
    }
}
