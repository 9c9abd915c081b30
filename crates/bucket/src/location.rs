//! Where a bucket is: `s3://BUCKET/PREFIX` or `file:///FOLDER`.

use std::{fmt, path::Path, str::FromStr, sync::Arc};

use leasehold_model::Env;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{
    Bucket, Hazard,
    folder::FolderStore,
    s3::{self, S3Store, Service},
};

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct OpenError(pub(crate) String);

/// An S3 URL may carry `?endpoint=URL&region=NAME`, which override the environment, and `&addressing=virtual`.
/// It is recorded in the control data, so it never holds keys.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BucketUrl(Arc<Url>);

impl BucketUrl {
    pub fn folder(path: &Path) -> Result<Self, OpenError> {
        let url = std::path::absolute(path).ok().and_then(|path| Url::from_file_path(path).ok());
        url.map(|url| Self(url.into())).ok_or_else(|| OpenError(format!("{path:?} is not a usable path")))
    }

    /// Where it is, if it is a folder.
    pub fn path(&self) -> Option<std::path::PathBuf> {
        self.0.to_file_path().ok().filter(|_| self.0.scheme() == "file")
    }

    /// Names a bucket that a test supplies itself.
    pub fn memory(name: &str) -> Self {
        Self(Url::parse(&format!("memory:{name}")).expect("any text is a valid opaque path").into())
    }

    /// The host of the bucket's store, if it is named by an endpoint.
    pub fn endpoint_host(&self) -> Option<String> {
        let service = Some(Service::of(&self.0)).filter(|it| self.0.scheme() == "s3" && !it.is_amazon())?;
        Url::parse(&service.endpoint).ok()?.host_str().map(String::from)
    }

    pub(crate) fn is_on_amazon(&self) -> bool {
        self.0.scheme() == "s3" && Service::of(&self.0).is_amazon()
    }

    /// Which store it is on, by its own word or else the environment's. A folder is on none.
    fn store(&self) -> Vec<(&'static str, String)> {
        let Service { endpoint, region } = Service::of(&self.0);
        let settings = [("endpoint", endpoint), ("region", region)];
        settings.into_iter().filter(|_| self.0.scheme() == "s3").collect()
    }

    /// Writes out those of the settings that it leaves to the environment.
    fn with(&self, settings: impl IntoIterator<Item = (&'static str, String)>) -> Self {
        let mut url = Url::clone(&self.0);
        for (name, value) in settings {
            if url.scheme() == "s3" && s3::parameter(&url, name).is_none() {
                url.query_pairs_mut().append_pair(name, &value);
            }
        }
        Self(url.into())
    }

    /// Says how its store differs from the control bucket's, so that a reader with another
    /// environment finds it by [`Self::on_store_of`].
    pub(crate) fn apart_from(&self, control: &Self) -> Self {
        let shared = control.store();
        self.with(self.store().into_iter().filter(|setting| !shared.contains(setting)))
    }

    /// Takes from `other`, and not from the environment, what it doesn't say about its store.
    pub(crate) fn on_store_of(&self, other: &Self) -> Self {
        self.with(other.store())
    }

    /// The bucket of this name on the store of `other`.
    pub(crate) fn moved_to_store_of(&self, other: &Self) -> Self {
        let mut url = Url::clone(&self.0);
        url.set_query(other.0.query());
        Self(url.into())
    }

    pub(crate) fn shares_store_with(&self, other: &Self) -> bool {
        self.store() == other.store()
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.shares_store_with(other) && (self.0.host(), self.0.path()) == (other.0.host(), other.0.path())
    }

    /// What its store shows of settings that do harm. It puts and deletes one file.
    pub async fn hazards(&self, env: &Env) -> Vec<Hazard> {
        match (self.0.scheme() == "s3").then(|| S3Store::from_environment(&self.0)) {
            Some(Ok(store)) => store.hazards(env).await,
            _ => Vec::new(),
        }
    }

    /// Makes a client. It sends no request.
    pub fn open(&self) -> Result<Bucket, OpenError> {
        match (self.0.scheme(), self.0.to_file_path()) {
            ("s3", _) => Ok(Bucket::new(self.clone(), Arc::new(S3Store::from_environment(&self.0)?))),
            ("file", Ok(path)) => Ok(Bucket::new(self.clone(), Arc::new(FolderStore::new(path)?))),
            _ => Err(OpenError(format!("{self} is not a bucket that this process can open"))),
        }
    }
}

impl FromStr for BucketUrl {
    type Err = OpenError;

    fn from_str(text: &str) -> Result<Self, OpenError> {
        let usable = |url: &Url| match url.scheme() {
            "s3" => url.has_host() && url.username().is_empty() && url.password().is_none(),
            "file" => url.to_file_path().is_ok(),
            _ => false,
        };
        let url = Url::parse(text).ok().filter(usable);
        url.map(|url| Self(url.into()))
            .ok_or_else(|| OpenError("a bucket is written s3://BUCKET/PREFIX or file:///FOLDER".into()))
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.as_str())
    }
}

impl fmt::Debug for BucketUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
