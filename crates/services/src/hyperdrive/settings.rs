//! What the catalog holds of a config, and the way to its database.

use std::io;

use leasehold_model::{TenantId, catalog::Namespace};
use leasehold_peer::Secret;
use leasehold_runtime::{Line, Outside, Runtimes};
use serde::{Deserialize, Serialize};

use super::{link::Link, mysql::Dialect};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheme {
    #[default]
    #[serde(alias = "postgres")]
    Postgresql,
    Mysql,
}

impl Scheme {
    pub fn name(self) -> &'static str {
        if self == Self::Mysql { "mysql" } else { "postgresql" }
    }

    pub fn port(self) -> u16 {
        if self == Self::Mysql { 3306 } else { 5432 }
    }
}

/// What a function sees of a config. It never changes, so a binding keeps a copy.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StandIn {
    pub scheme: Scheme,
    /// Random hex digits, which are its user, password and database.
    pub key: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Config {
    pub stand_in: StandIn,
    pub host: String,
    pub port: u16,
    pub database: String,
    pub user: String,
    pub sealed_password: String,
    /// As Wrangler wrote it.
    pub sslmode: Option<String>,
    pub connections: u16,
    pub modified_ms: u64,
    /// Its server's, as of its last `create` or `update`.
    #[serde(default)]
    pub dialect: Dialect,
}

impl Config {
    pub fn of(resource: &Namespace) -> Self {
        resource.detail.resource().and_then(|it| it.settings.read()).unwrap_or_default()
    }

    pub fn has_server_of(&self, other: &Self) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }

    pub fn has_database_of(&self, other: &Self) -> bool {
        self.has_server_of(other) && self.database == other.database
    }

    /// Whether a connection that was opened with the other is as good as a new one.
    pub fn has_login_of(&self, other: &Self) -> bool {
        self.has_database_of(other) && (&self.user, &self.sslmode) == (&other.user, &other.sslmode)
    }

    pub fn set_password(&mut self, secret: &Secret, tenant: TenantId, password: &str) {
        self.sealed_password = hex::encode(secret.seal(&self.context(tenant), password.as_bytes()));
    }

    fn context(&self, tenant: TenantId) -> String {
        format!("hyperdrive {tenant} {}", self.stand_in.key)
    }
}

/// A database, with all that it takes to log in there.
pub struct Origin {
    pub config: Config,
    pub password: Vec<u8>,
    line: Line,
}

impl Origin {
    pub fn new(config: Config, tenant: TenantId, secret: &Secret, runtimes: &Runtimes) -> io::Result<Self> {
        let sealed = hex::decode(&config.sealed_password).map_err(io::Error::other)?;
        let password = secret.open(&config.context(tenant), &sealed).map_err(|error| {
            io::Error::other(format!("{error}; update the password with `wrangler hyperdrive update`"))
        })?;
        Ok(Self { config, password, line: runtimes.line(tenant) })
    }

    /// Through the same guard as the tenant's `connect()`.
    pub async fn dial(&self) -> io::Result<Outside> {
        self.line.dial(&self.config.host, self.config.port).await
    }

    pub async fn secure(&self, plain: Outside) -> io::Result<Link> {
        let (line, Config { host, sslmode, .. }) = (&self.line, &self.config);
        if matches!(sslmode.as_deref(), Some("require" | "REQUIRED")) {
            return line.encrypt(plain, host).await.map(Link::new);
        }
        line.secure(plain, host).await.map(Link::new).map_err(|error| {
            io::Error::other(format!(
                "TLS failed: {error}. For a private authority, the operator can set --outbound-ca. \
                 With --sslmode require (REQUIRED for MySQL), the certificate is not checked"
            ))
        })
    }
}

pub fn no_tls() -> io::Error {
    io::Error::other("the database does not offer TLS, which Hyperdrive needs")
}
