//! Pebble, the authority that Let's Encrypt makes for tests. Its DNS leads every host to one address.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, process::Command};

use reqwest::Certificate;
use serde_json::json;

use crate::{Child, Scratch, databases::folder_with_certificate, eventually, own_ip, tools};

pub struct Pebble {
    _resolver: Child,
    authority: (Child, Command),
    folder: Scratch,
    pub directory: String,
    /// Of the certificates that it issues.
    pub root: Certificate,
}

impl Pebble {
    /// It sends its challenges to `front`.
    pub async fn start(front: SocketAddr, life_s: u32) -> Self {
        let (ip, program) = (own_ip(), tools::pebble());
        let [acme, management, dns, dns_management] =
            [14000, 15000, 8053, 8055].map(|port| format!("{ip}:{port}"));
        let folder = folder_with_certificate(ip);
        let config = json!({ "pebble": {
            "listenAddress": acme, "managementListenAddress": management, "httpPort": front.port(),
            "certificate": "certificate.pem", "privateKey": "key.pem", "certificateValidityPeriod": life_s,
        } });
        folder.write("config.json", config.to_string());
        let mut resolver = Command::new(program.with_file_name("pebble-challtestsrv"));
        resolver.args([
            "-dns01",
            &dns,
            "-management",
            &dns_management,
            "-defaultIPv4",
            &front.ip().to_string(),
        ]);
        resolver.args(["-defaultIPv6=", "-http01=", "-https01=", "-tlsalpn01="]);
        let mut authority = Command::new(program);
        authority.args(["-config", "config.json", "-dnsserver", &dns]).current_dir(&folder);
        // Otherwise it sleeps, refuses nonces and skips challenges, all at random.
        authority.envs([
            ("PEBBLE_VA_NOSLEEP", "1"),
            ("PEBBLE_WFE_NONCEREJECT", "0"),
            ("PEBBLE_AUTHZREUSE", "0"),
        ]);
        let _resolver = Child::spawn(&mut resolver, &folder.join("dns.log"));
        let authority = (Child::spawn(&mut authority, &folder.join("pebble.log")), authority);

        let own = fs::read(folder.join("certificate.pem")).expect("Pebble's own certificate");
        let client = reqwest::Client::builder().no_proxy().tls_certs_only(Certificate::from_pem(&own));
        let client = client.build().expect("building an HTTP client");
        let root = eventually("Pebble serves", async || {
            tokio::net::TcpStream::connect(&dns_management).await.ok()?;
            let response = client.get(format!("https://{management}/roots/0")).send().await.ok()?;
            Certificate::from_pem(&response.bytes().await.ok()?).ok()
        });
        Self { root: root.await, _resolver, authority, folder, directory: format!("https://{acme}/dir") }
    }

    /// Starts it again with no accounts, and with another root than `root`.
    pub async fn reset(&mut self) {
        let (child, command) = &mut self.authority;
        child.process.terminate().await;
        *child = Child::spawn(command, &self.folder.join("pebble.log"));
        let address = self.directory.split('/').nth(2).expect("a URL");
        eventually("Pebble serves", async || tokio::net::TcpStream::connect(address).await.ok()).await;
    }

    /// What its own port serves, for `SSL_CERT_FILE`.
    pub fn certificate(&self) -> PathBuf {
        self.folder.join("certificate.pem")
    }

    /// How many orders it has been given.
    pub fn orders(&self) -> usize {
        fs::read_to_string(self.folder.join("pebble.log"))
            .expect("Pebble's log")
            .matches("Added order")
            .count()
    }
}
