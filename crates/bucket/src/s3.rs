//! An S3-compatible store, reached with explicit keys so that no metadata service is ever asked.

use std::{error::Error, ops::Range, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path,
    prefix::PrefixStore,
};
use url::Url;

use crate::{BucketError, Listed, OpenError, Store};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct S3Store(PrefixStore<AmazonS3>);

/// A shell that reads a file with CRLF line ends leaves the CR in the value.
fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

/// A parameter of the URL, or else the first of these variables that is set.
fn setting(url: &Url, parameter: &str, names: [&str; 2]) -> Option<String> {
    let given = url.query_pairs().find(|(key, _)| key == parameter);
    given.map(|(_, value)| value.into_owned()).or_else(|| names.into_iter().find_map(variable))
}

pub(crate) fn endpoint(url: &Url) -> Option<String> {
    setting(url, "endpoint", ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"])
}

impl S3Store {
    pub(crate) fn from_environment(url: &Url) -> Result<Self, OpenError> {
        let required =
            |name| variable(name).ok_or_else(|| OpenError(format!("{url} needs {name} to be set")));
        let client = ClientOptions::new()
            .with_allow_http(true)
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_timeout(REQUEST_TIMEOUT);
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(url.host_str().unwrap_or_default())
            .with_access_key_id(required("AWS_ACCESS_KEY_ID")?)
            .with_secret_access_key(required("AWS_SECRET_ACCESS_KEY")?)
            .with_region(
                setting(url, "region", ["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or("us-east-1".into()),
            )
            .with_client_options(client)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        if let Some(token) = variable("AWS_SESSION_TOKEN") {
            builder = builder.with_token(token);
        }
        if let Some(endpoint) = endpoint(url) {
            if !Url::parse(&endpoint).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
                return Err(OpenError(format!(
                    "the store's endpoint {endpoint:?} is not an http or https URL"
                )));
            }
            builder = builder.with_endpoint(endpoint);
        }
        let unusable = |error: &dyn Error| OpenError(format!("{url}: {error}"));
        let prefix = Path::from_url_path(url.path()).map_err(|error| unusable(&error))?;
        Ok(Self(PrefixStore::new(builder.build().map_err(|error| unusable(&error))?, prefix)))
    }

    async fn write(&self, key: &str, content: Bytes, mode: PutMode) -> Result<(), BucketError> {
        match self.0.put_opts(&key.into(), content.into(), mode.into()).await {
            Ok(_) => Ok(()),
            Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => {
                Err(BucketError::Exists)
            }
            Err(error) => Err(unavailable(&error)),
        }
    }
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
        match async { self.0.get_opts(&key.into(), options).await?.bytes().await }.await {
            Ok(content) => Ok(content),
            // Callers act on a file's absence, so a 404 about the whole bucket must not pass for one.
            Err(error @ object_store::Error::NotFound { .. })
                if !error.to_string().contains("NoSuchBucket") =>
            {
                Err(BucketError::NotFound)
            }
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
        let files = self.0.list(Some(&prefix.into()));
        let files = files.map_ok(|file| Listed { key: file.location.into(), size: file.size });
        let mut files: Vec<_> = files.try_collect().await.map_err(|error| unavailable(&error))?;
        // S3 Express lists in no particular order.
        files.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        Ok(files)
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        let mut results = self.0.delete_stream(stream::iter(keys).map(|key| Ok(key.into())).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unavailable(&error)),
            }
        }
        Ok(())
    }
}
