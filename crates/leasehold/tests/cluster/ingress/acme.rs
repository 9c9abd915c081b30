//! Certificates from a real ACME authority.

use std::{net::SocketAddr, sync::Arc};

use leasehold_testbed::{
    Cut, Fleet, Launch, Pebble, Reply, Script, client, eventually, free_address, own_ip, printed,
    reqwest::{self, Method, tls::TlsInfo},
    succeeds,
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::wrangler::answering;

struct Rig {
    fleet: Fleet,
    pebble: Pebble,
    /// Each node's port for HTTPS.
    secure: Vec<SocketAddr>,
    /// Where the balancer sends the authority.
    behind: Arc<Mutex<Option<SocketAddr>>>,
}

impl Rig {
    async fn start(life_s: u32) -> Self {
        let (front, behind) = (TcpListener::bind((own_ip(), 0)).await.unwrap(), Arc::new(Mutex::new(None)));
        let (pebble, chosen) = (Pebble::start(front.local_addr().unwrap(), life_s).await, behind.clone());
        tokio::spawn(async move {
            while let Ok((mut client, _)) = front.accept().await {
                let Some::<SocketAddr>(node) = *chosen.lock() else { continue };
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(node).await?).await
                });
            }
        });
        let mut rig = Self { fleet: Fleet::steady(1, Vec::new()).await, pebble, secure: Vec::new(), behind };
        rig.add_node().await;
        rig.add_node().await;
        rig
    }

    async fn add_node(&mut self) {
        let launch = Launch::default()
            .env("LEASEHOLD_TLS_LISTEN", self.secure.push_mut(free_address()))
            .env("LEASEHOLD_ACME", &self.pebble.directory)
            .env("SSL_CERT_FILE", self.pebble.certificate().display());
        self.fleet.add_node(launch).await.ready().await;
    }

    /// The first node is the renewer, so the challenges come in at another.
    fn open_port_80(&self) {
        *self.behind.lock() = Some(self.fleet.nodes[1].address);
    }

    async fn grant(&self, hosts: &str) {
        succeeds(self.fleet.run(&["tenant", "domain", "grant", "acme", hosts]).await, "Granted");
    }

    /// The answer and the certificate, for a client that trusts only the authority.
    async fn visit(&self, node: usize, host: &str) -> Option<(String, Vec<u8>)> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([self.pebble.root.clone()]);
        let client = client.tls_info(true).resolve(host, self.secure[node]).build().unwrap();
        let response =
            client.get(format!("https://{host}:{}/", self.secure[node].port())).send().await.ok()?;
        let certificate = response.extensions().get::<TlsInfo>()?.peer_certificate()?.to_vec();
        Some((response.text().await.ok()?, certificate))
    }

    async fn files(&self) -> Vec<String> {
        let keys = self.fleet.minio.list().await.into_iter().map(|(key, _)| key);
        keys.filter(|key| key.contains("certificates/hosts/")).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn granted_and_routed_hosts_get_certificates_that_every_node_serves() {
    let mut rig = Rig::start(90 * 86_400).await;
    let tenant = rig.fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    tenant.upload(&client(), &Script::new("shop", &answering("'shop'"))).await.unwrap();

    rig.grant("*example.com").await;
    let doctor = async |rig: &Rig| printed(&rig.fleet.run(&["doctor"]).await);
    let said = "example.com has no certificate (API error: ";
    eventually("doctor gives the cause", async || doctor(&rig).await.find(said)).await;
    assert_eq!((rig.pebble.orders(), rig.visit(0, "example.com").await), (1, None));

    rig.open_port_80();
    rig.grant("*example.com").await;
    let routes = json!([{ "pattern": "www.example.com/*" }, { "pattern": "*.example.com/*" }]);
    Reply::to(tenant.request(&client(), Method::PUT, "/workers/scripts/shop/routes").json(&routes))
        .await
        .ok();
    for node in 0..2 {
        eventually("the granted host is served", async || rig.visit(node, "example.com").await).await;
        let routed =
            eventually("the routed host is served", async || rig.visit(node, "www.example.com").await);
        assert_eq!(routed.await.0, "shop");
    }
    assert!(doctor(&rig).await.contains("all are in date"));
    let others = "/.well-known/acme-challenge/the-origins-own";
    let request = client().get(format!("http://{}{others}", rig.fleet.nodes[1].address));
    assert_eq!(Reply::to(request.header("host", "www.example.com")).await.text(), "shop");
    for file in rig.files().await {
        assert!(!String::from_utf8_lossy(&rig.fleet.minio.read(&file).await).contains("PRIVATE KEY"));
    }

    // A node has them by the time that it is ready, and a new renewer orders only what is new.
    let before = rig.visit(0, "www.example.com").await.unwrap().1;
    rig.fleet.nodes[0].destroy();
    rig.add_node().await;
    assert_eq!(rig.visit(2, "www.example.com").await.unwrap().1, before);
    rig.grant("example.org").await;
    eventually("the heir orders", async || rig.visit(2, "example.org").await).await;
    assert_eq!((rig.pebble.orders(), rig.files().await.len()), (4, 3));

    succeeds(rig.fleet.run(&["tenant", "delete", "acme"]).await, "");
    eventually("its keys are erased", async || rig.files().await.is_empty().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_is_renewed_with_no_gap_though_its_renewer_has_died() {
    let rig = Rig::start(60).await;
    rig.open_port_80();
    rig.fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    rig.grant("example.com").await;
    let (_, first) = eventually("the host is served", async || rig.visit(1, "example.com").await).await;
    rig.fleet.nodes[0].destroy();
    let is_new = async || rig.visit(1, "example.com").await.expect("a handshake failed").1 != first;
    eventually("it is renewed", async || is_new().await.then_some(())).await;
    eventually("the old key is erased", async || (rig.files().await.len() == 1).then_some(())).await;
    assert_eq!(rig.pebble.orders(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_outlasts_the_secret_that_sealed_it() {
    const NEW: &str = "a secret that is new, and long enough";
    let mut rig = Rig::start(90 * 86_400).await;
    rig.open_port_80();
    rig.fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    rig.grant("example.com").await;
    let (_, first) = eventually("the host is served", async || rig.visit(1, "example.com").await).await;
    rig.fleet.add_coordinator(Launch::default().env("LEASEHOLD_OTHER_SECRET", NEW)).await.ready().await;
    rig.fleet.coordinators.iter().chain(&rig.fleet.nodes).for_each(|member| member.process.kill());
    rig.fleet.secret = NEW;
    rig.fleet.add_coordinator(Launch::default()).await;
    rig.add_node().await;
    assert_eq!((rig.visit(2, "example.com").await.unwrap().1, rig.pebble.orders()), (first, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_cut_from_the_renewer_catches_up() {
    let mut rig = Rig::start(90 * 86_400).await;
    rig.add_node().await;
    rig.open_port_80();
    rig.fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    rig.fleet.network.cut(rig.fleet.nodes[0].ip, Cut::Dialing, &[rig.fleet.nodes[2].ip]);
    rig.grant("example.com").await;
    let is_done =
        async || rig.fleet.scratch.logs().iter().find_map(|(_, log)| log.find("certificate issued"));
    eventually("the renewer has told all that it can", is_done).await;
    rig.fleet.network.heal();
    eventually("the cut node serves it", async || rig.visit(2, "example.com").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_the_authority_has_forgotten_is_replaced() {
    let mut rig = Rig::start(90 * 86_400).await;
    rig.open_port_80();
    rig.fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    rig.grant("example.com").await;
    eventually("the host is served", async || rig.visit(1, "example.com").await).await;
    rig.pebble.reset().await;
    eventually("another host has a certificate", async || {
        rig.grant("example.org").await;
        (rig.files().await.len() == 2).then_some(())
    })
    .await;
}
