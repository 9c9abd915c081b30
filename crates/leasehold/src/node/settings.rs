//! What an operator can set on a node.

use std::{net::SocketAddr, path::PathBuf};

use leasehold_bucket::BucketUrl;
use leasehold_ingress::{IpNet, SiteField};
use leasehold_model::Jurisdiction;
use url::Url;

use crate::process;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub process: process::Settings,
    /// Where to serve functions over plain HTTP
    #[arg(long, env = "LEASEHOLD_LISTEN", value_name = "ADDRESS", default_value = "0.0.0.0:8787")]
    pub listen: SocketAddr,
    /// Where to serve functions over HTTPS [default: nowhere]
    #[arg(long, env = "LEASEHOLD_TLS_LISTEN", value_name = "ADDRESS")]
    pub tls_listen: Option<SocketAddr>,
    /// A folder of NAME.crt and NAME.key pairs in PEM, which is followed as it changes
    #[arg(long, env = "LEASEHOLD_CERTIFICATES", value_name = "DIR")]
    pub certificates: Option<PathBuf>,
    /// Order certificates for tenants' hosts from `letsencrypt` or another ACME directory, and so accept its terms
    #[arg(long, env = "LEASEHOLD_ACME", value_name = "URL", value_parser = acme_directory)]
    pub acme: Option<Url>,
    /// An address for that authority's notices, which some require
    #[arg(long, env = "LEASEHOLD_ACME_EMAIL", value_name = "ADDRESS")]
    pub acme_email: Option<String>,
    /// Where to serve the API, the console, /ready and /metrics
    #[arg(long, env = "LEASEHOLD_ADMIN_LISTEN", value_name = "ADDRESS", default_value = "127.0.0.1:8788")]
    pub admin_listen: SocketAddr,
    /// Serve the admin address over HTTPS
    #[arg(long, env = "LEASEHOLD_ADMIN_TLS")]
    pub admin_tls: bool,
    /// Scratch space for running objects. Nothing in it is needed after a restart, except with --followers
    #[arg(long, env = "LEASEHOLD_DATA", value_name = "DIR", default_value = "/var/lib/leasehold")]
    pub data: PathBuf,
    /// The bucket for this node's log, such as one in its region [default: the control bucket]
    #[arg(long, env = "LEASEHOLD_LOG_BUCKET", value_name = "URL")]
    pub log_bucket: Option<BucketUrl>,
    /// The most log puts a second. A node sends fewer by itself when the store slows or refuses them
    #[arg(long, env = "LEASEHOLD_PUTS_PER_SECOND", value_name = "N", value_parser = clap::value_parser!(u32).range(1..),
        default_value_t = leasehold_storage::Options::default().puts_per_second)]
    pub puts_per_second: u32,
    /// Confirm writes from two other nodes' disks, a second ahead of the bucket. A failover then needs those disks
    #[arg(long, env = "LEASEHOLD_FOLLOWERS")]
    pub followers: bool,
    /// A legal area that this node and its log bucket are in: eu, us or fedramp; may be repeated
    #[arg(long, env = "LEASEHOLD_JURISDICTION", value_delimiter = ',', value_parser = jurisdiction)]
    pub jurisdiction: Vec<Jurisdiction>,
    /// Functions answer at FUNCTION.TENANT.DOMAIN
    #[arg(long, env = "LEASEHOLD_BASE_DOMAIN", value_name = "DOMAIN", default_value = "localhost",
        value_parser = leasehold_api::parse_base_domain)]
    pub base_domain: String,
    /// A proxy whose X-Forwarded-For and X-Forwarded-Proto are believed; may be repeated
    #[arg(long, env = "LEASEHOLD_TRUSTED_PROXY", value_name = "CIDR", value_delimiter = ',')]
    pub trusted_proxy: Vec<IpNet>,
    /// Trusted proxies set Cloudflare's headers for a client's location and identity, such as CF-IPCountry, and drop a client's own
    #[arg(long, env = "LEASEHOLD_PROXY_LOCATION")]
    pub proxy_location: bool,
    /// A City, Country or ASN database in MaxMind's format, to locate clients; may be repeated
    #[arg(long, env = "LEASEHOLD_GEOIP_DATABASE", value_name = "FILE", value_delimiter = ',')]
    pub geoip_database: Vec<PathBuf>,
    /// The location of clients that nothing else locates, such as country=DE; may be repeated
    #[arg(long, env = "LEASEHOLD_SITE", value_name = "FIELD=VALUE", value_delimiter = ';')]
    pub site: Vec<SiteField>,
    /// Let a tenant reach this private or loopback network, or every tenant if none is named; may be repeated
    #[arg(long, env = "LEASEHOLD_ALLOW_OUTBOUND", value_name = "[TENANT-ID=]CIDR", value_delimiter = ',')]
    pub allow_outbound: Vec<leasehold_outbound::Opening>,
    /// A PEM file of authorities that functions' outbound TLS trusts, beside the system's
    #[arg(long, env = "LEASEHOLD_OUTBOUND_CA", value_name = "FILE")]
    pub outbound_ca: Option<PathBuf>,
    /// Memory for runtime processes, past which idle ones are stopped [default: half the machine's]
    #[arg(long, env = "LEASEHOLD_MEMORY_BUDGET_MB", value_name = "MB")]
    pub memory_budget_mb: Option<u64>,
    /// For how many days functions' logs are kept. 0 keeps none. Give every node the same
    #[arg(long, env = "LEASEHOLD_LOG_DAYS", value_name = "DAYS", default_value_t = 7,
        value_parser = clap::value_parser!(u8).range(..=i64::from(leasehold_logbook::MOST_DAYS)))]
    pub log_days: u8,
    /// How many days back objects and D1 databases can be restored to, up to 30. Give every node the same; 0 erases the history
    #[arg(long, env = "LEASEHOLD_HISTORY_DAYS", value_name = "DAYS", default_value_t = 30,
        value_parser = clap::value_parser!(u8).range(..=30))]
    pub history_days: u8,
    #[command(flatten)]
    pub services: super::services::Settings,
    #[command(flatten)]
    pub collector: super::collector::Settings,
    /// Started by `leasehold dev`, so it may go on where the host can't sandbox
    #[arg(long, hide = true)]
    pub dev: bool,
}

fn acme_directory(text: &str) -> Result<Url, &'static str> {
    let url = if text == "letsencrypt" { "https://acme-v02.api.letsencrypt.org/directory" } else { text };
    let url = Url::parse(url).ok().filter(|url| url.scheme() == "https");
    url.ok_or("it must be `letsencrypt`, or the https:// URL of an ACME directory")
}

fn jurisdiction(name: &str) -> Result<Jurisdiction, &'static str> {
    Jurisdiction::ALL.into_iter().find(|area| area.name() == name).ok_or("it is not eu, us or fedramp")
}
