//! The address at which a bucket's requests go.

use std::{io, net::SocketAddr};

use leasehold_model::{Env, look_up};
use url::Url;

use super::{Variables, environment};

pub(crate) fn parameter(url: &Url, name: &str) -> Option<String> {
    url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

/// A parameter of the URL, or else the first of these variables that is set.
fn setting(url: &Url, name: &str, names: [&str; 2], variable: Variables<'_>) -> Option<String> {
    parameter(url, name).or_else(|| names.into_iter().find_map(variable))
}

fn amazon(region: &str) -> String {
    format!("https://s3.{region}.amazonaws.com")
}

/// A store, as a bucket's URL and the environment name it.
pub(crate) struct Service {
    pub endpoint: String,
    pub region: String,
}

pub(super) struct Address {
    /// What keys are added to. It names the bucket, in its host or its path.
    pub base: Url,
    /// It is an S3 Express directory bucket, whose requests are signed for a session.
    pub is_express: bool,
}

impl Service {
    pub fn of(url: &Url) -> Self {
        Self::with(url, &environment)
    }

    pub(super) fn with(url: &Url, variable: Variables<'_>) -> Self {
        let region = setting(url, "region", ["AWS_REGION", "AWS_DEFAULT_REGION"], variable)
            .unwrap_or("us-east-1".into());
        let endpoint = setting(url, "endpoint", ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"], variable);
        Self {
            endpoint: endpoint.map_or_else(|| amazon(&region), |given| given.trim_end_matches('/').into()),
            region,
        }
    }

    pub fn is_amazon(&self) -> bool {
        self.endpoint == amazon(&self.region)
    }

    pub(super) fn address_of(&self, url: &Url) -> Result<Address, String> {
        let (bucket, Self { endpoint, region }) = (url.host_str().unwrap_or_default(), self);
        let mut base = (Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https")))
            .ok_or_else(|| format!("the store's endpoint {endpoint:?} is not an http or https URL"))?;
        let zone = bucket.strip_suffix("--x-s3").and_then(|name| name.rsplit_once("--"));
        let host = match (zone.filter(|_| self.is_amazon()), parameter(url, "addressing").as_deref()) {
            (Some((_, zone)), _) => Some(format!("{bucket}.s3express-{zone}.{region}.amazonaws.com")),
            (None, Some("virtual")) => {
                let domain = base.domain().ok_or("addressing=virtual needs an endpoint with a host name")?;
                Some(format!("{bucket}.{domain}"))
            }
            (None, Some("path") | None) => None,
            (None, Some(other)) => return Err(format!("addressing is {other:?}, and not path or virtual")),
        };
        match host {
            Some(host) => base.set_host(Some(&host)).map_err(|_| format!("{host} is not a host name"))?,
            None => base.set_path(&format!("{}/{bucket}", base.path().trim_end_matches('/'))),
        }
        Ok(Address { base, is_express: zone.is_some() })
    }
}

/// The time allowed for a connection includes its lookup, so that must not wait for a name server.
pub(super) async fn addresses_of(host: String) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::from_iter(look_up(&host).await?.into_iter().map(|ip| SocketAddr::new(ip, 0)));
    // Spreads connections over the store's servers.
    addresses.sort_by_cached_key(|_| Env::system().random());
    Ok(addresses)
}
