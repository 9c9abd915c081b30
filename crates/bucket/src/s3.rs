//! An S3-compatible store.

mod address;
mod connection;
mod exchange;
#[cfg(test)]
mod exchange_tests;
mod hazards;
mod keys;
mod pool;
mod resume;
mod session;
#[cfg(test)]
mod tests;

use std::{error::Error, ops::Range, time::Duration};

pub(crate) use address::{Service, parameter};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
pub use hazards::Hazard;
use leasehold_model::look_up;
use object_store::{
    BackoffConfig, ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    client::{HttpClient, HttpConnector},
    path::Path,
    prefix::PrefixStore,
};
pub(crate) use pool::{hang_up, on_one_connection, on_this_connection};
use tokio::sync::OnceCell;
use url::Url;

use self::{connection::CONNECT_TIMEOUT, exchange::Exchanger, hazards::Inspector, session::Sessions};
use crate::{BucketError, Listed, OpenError, Store};

const PAGE_RETRIES: RetryConfig = RetryConfig {
    max_retries: 3,
    retry_timeout: Duration::from_secs(2),
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(10),
        max_backoff: Duration::from_millis(50),
        base: 2.0,
    },
};

pub(crate) struct S3Store {
    files: PrefixStore<AmazonS3>,
    /// A listing may be thousands of requests, so each page that fails is asked for again.
    lister: PrefixStore<AmazonS3>,
    inspector: Inspector,
    host: String,
    is_express: bool,
    looked_up: OnceCell<()>,
}

type Variables<'a> = &'a dyn Fn(&str) -> Option<String>;

/// A shell that reads a file with CRLF line ends leaves the CR in the value.
fn environment(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

/// Has the library send its requests through a client that is already made.
#[derive(Debug)]
struct Through(HttpClient);

impl HttpConnector for Through {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

impl S3Store {
    pub(crate) fn from_environment(url: &Url) -> Result<Self, OpenError> {
        Self::new(url, &environment, None)
    }

    /// A `stand_in` gets every request, for the store and for keys.
    fn new(url: &Url, variable: Variables<'_>, stand_in: Option<HttpClient>) -> Result<Self, OpenError> {
        let service = Service::with(url, variable);
        let address = service.address_of(url).map_err(OpenError)?;
        let client = ClientOptions::new().with_allow_http(true).with_connect_timeout(CONNECT_TIMEOUT);
        let builder = (stand_in.clone().into_iter().map(Through))
            .fold(AmazonS3Builder::new(), AmazonS3Builder::with_http_connector)
            .with_bucket_name(url.host_str().unwrap_or_default())
            .with_region(&service.region)
            // To the library this means only that the endpoint names the bucket already.
            .with_virtual_hosted_style_request(true)
            .with_endpoint(address.base.as_str().trim_end_matches('/'))
            .with_client_options(client)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let keys =
            keys::provider(builder.clone(), variable).map_err(|why| OpenError(format!("{url} {why}")))?;
        let unusable = |error: &dyn Error| OpenError(format!("{url}: {error}"));
        let builder = builder.with_credentials(keys.clone()).with_skip_signature(address.is_express);
        let mut http = match stand_in {
            Some(http) => http,
            None => HttpClient::new(Exchanger::to(address.base.as_str()).map_err(|error| unusable(&*error))?),
        };
        if address.is_express {
            http = HttpClient::new(Sessions::new(http, keys.clone(), &address.base, service.region.clone()));
        }
        let mut builder = builder.with_http_connector(Through(http.clone()));
        if !address.is_express {
            // Under Object Lock, Amazon refuses a put without one. The signature needs this hash anyway.
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        let prefix = Path::from_url_path(url.path()).map_err(|error| unusable(&error))?;
        let build = |builder: AmazonS3Builder| {
            builder
                .build()
                .map(|store| PrefixStore::new(store, prefix.clone()))
                .map_err(|error| unusable(&error))
        };
        Ok(Self {
            lister: build(builder.clone().with_retry(PAGE_RETRIES))?,
            files: build(builder)?,
            host: address.base.host_str().unwrap_or_default().into(),
            is_express: address.is_express,
            looked_up: OnceCell::new(),
            inspector: Inspector { http, keys, service, base: address.base, prefix },
        })
    }

    /// The first lookup has no earlier answer to fall back on, so it is made outside any time limit.
    async fn files(&self) -> &PrefixStore<AmazonS3> {
        self.looked_up.get_or_init(|| async { drop(look_up(&self.host).await) }).await;
        &self.files
    }

    async fn write(&self, key: &str, content: Bytes, mode: PutMode) -> Result<(), BucketError> {
        match self.files().await.put_opts(&key.into(), content.into(), mode.into()).await {
            Ok(_) => Ok(()),
            Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => {
                Err(BucketError::Exists)
            }
            Err(error) => Err(unavailable(&error)),
        }
    }
}

/// Callers act on a file's absence, so only the store's word on that file counts. A 404 may also be about the whole
/// bucket, or come from a gateway whose store is restarting.
fn is_absent(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. }) && error.to_string().contains("NoSuchKey")
}

fn listed(file: object_store::ObjectMeta) -> Listed {
    Listed { key: file.location.into(), size: file.size }
}

fn unavailable(error: &object_store::Error) -> BucketError {
    let text = error.to_string();
    if text.contains("NoSuchBucket") {
        return BucketError::Unavailable("the bucket does not exist".into());
    }
    let root = std::iter::successors(error.source(), |&cause| cause.source()).last().map(ToString::to_string);
    BucketError::Unavailable(match root {
        Some(root) if !text.contains(&root) => format!("{text}: {root}"),
        _ => text,
    })
}

#[async_trait::async_trait]
impl Store for S3Store {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let (files, path) = (self.files().await, key.into());
        match files.get_opts(&path, options).await {
            Ok(answer) => resume::whole(files, &path, answer).await.map_err(|error| unavailable(&error)),
            Err(error) if is_absent(&error) => Err(BucketError::NotFound),
            Err(error) if error.to_string().contains("InvalidRange") => Ok(Bytes::new()),
            Err(error) => Err(unavailable(&error)),
        }
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        // An unconditional put that meets a 409 has only to be sent again.
        self.write(key, content, PutMode::Overwrite).await.map_err(|error| match error {
            BucketError::Exists => BucketError::Unavailable("the store reported a conflict".into()),
            other => other,
        })
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.write(key, content, PutMode::Create).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.files().await;
        let files = self.lister.list(Some(&prefix.into()));
        let files = files.map_ok(listed);
        let mut files: Vec<_> = files.try_collect().await.map_err(|error| unavailable(&error))?;
        // S3 Express lists in no particular order.
        files.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        Ok(files)
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        if self.is_express {
            return Err(BucketError::Unavailable("S3 Express can't list from a key on".into()));
        }
        let files = self.files().await.list_with_offset(Some(&prefix.into()), &after.into());
        let files = files.map_ok(listed);
        files.try_collect().await.map_err(|error| unavailable(&error))
    }

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        // Not a HEAD, which nothing else needs of a store.
        let options = GetOptions::default();
        let file =
            self.files().await.get_opts(&key.into(), options).await.map_err(|error| unavailable(&error))?;
        Ok(file.meta.last_modified.timestamp_millis().max(0).cast_unsigned())
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        let mut results =
            self.files().await.delete_stream(stream::iter(keys).map(|key| Ok(key.into())).boxed());
        while let Some(result) = results.next().await {
            match result {
                Err(error) if !is_absent(&error) => return Err(unavailable(&error)),
                _ => {}
            }
        }
        Ok(())
    }
}
