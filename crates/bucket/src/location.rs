//! Where a bucket is: `s3://BUCKET/PREFIX` or `file:///FOLDER`.

use std::{fmt, path::Path, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Bucket, folder::FolderStore, s3::S3Store};

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct OpenError(pub(crate) String);

/// An S3 URL may carry `?endpoint=URL&region=NAME`, which override the environment.
/// It is recorded in the control data, so it never holds keys.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BucketUrl(Arc<Url>);

impl BucketUrl {
    pub fn folder(path: &Path) -> Result<Self, OpenError> {
        let url = std::path::absolute(path).ok().and_then(|path| Url::from_file_path(path).ok());
        url.map(|url| Self(url.into())).ok_or_else(|| OpenError(format!("{path:?} is not a usable path")))
    }

    /// Names a bucket that a test supplies itself.
    pub fn memory(name: &str) -> Self {
        Self(Url::parse(&format!("memory:{name}")).expect("any text is a valid opaque path").into())
    }

    /// The host of the bucket's store, if it is named by an endpoint.
    pub fn endpoint_host(&self) -> Option<String> {
        let endpoint = crate::s3::endpoint(&self.0).filter(|_| self.0.scheme() == "s3")?;
        Url::parse(&endpoint).ok()?.host_str().map(String::from)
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
