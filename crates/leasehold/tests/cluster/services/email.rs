//! Email, with Nodemailer's `smtp-server` as the relay.

mod later_work;
mod shares;

use std::{net::SocketAddr, process::Command};

use leasehold_testbed::{
    App, Child, Fleet, Launch, Reply, Scratch, Script, client, eventually, fails, free_address, succeeds,
    tools,
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

struct Office {
    fleet: Fleet,
    app: App,
    /// Where each node takes mail.
    doors: [SocketAddr; 2],
    _relay: Child,
    folder: Scratch,
}

impl Office {
    async fn open() -> Self {
        let (folder, address, doors) = (Scratch::default(), free_address(), [free_address(), free_address()]);
        let made = rcgen::generate_simple_self_signed([address.ip().to_string()]).unwrap();
        folder.write("certificate.pem", made.cert.pem());
        folder.write("key.pem", made.signing_key.serialize_pem());
        let mut command = Command::new(tools::node24());
        command.arg(tools::repository("crates/leasehold/tests/apps/relay.js")).arg(address.to_string());
        let mut relay = Child::spawn(command.current_dir(&folder), &folder.join("relay.log"));
        relay.announcement::<Value>(&folder.join("ready.json")).await;
        let launch = Launch::direct().env("SSL_CERT_FILE", folder.join("certificate.pem").display());
        let launch =
            launch.env("LEASEHOLD_SMTP_RELAY", format!("smtp://post:open%20sesame@{address}?tls=required"));
        let fleet =
            Fleet::start_with(1, doors.map(|door| launch.clone().env("LEASEHOLD_MAIL_LISTEN", door)).into())
                .await;
        let script = Script::new("post", include_str!("email.js"))
            .binding(json!({ "type": "send_email", "name": "ANY" }))
            .binding(
                json!({ "type": "send_email", "name": "OWNER", "destination_address": "owner@example.net" }),
            );
        let app = fleet.deploy(script).await;
        succeeds(fleet.run(&["tenant", "email", "grant", "dev", "Example.com"]).await, "Granted");
        Self { fleet, app, doors, _relay: relay, folder }
    }

    /// The envelope and text of the message that the relay took in this place.
    async fn relayed(&self, place: usize) -> (Value, String) {
        let read = async || {
            serde_json::from_slice(&std::fs::read(self.folder.join(format!("{place}.json"))).ok()?).ok()
        };
        eventually("the relay has the message", read).await
    }

    async fn add_rule(&self, address: &str, function: &str) -> Reply {
        let account = self.fleet.account().await;
        let rule = json!({ "matchers": [{ "type": "literal", "field": "to", "value": address }],
            "actions": [{ "type": "worker", "value": [function] }] });
        let url = format!("{}/zones/{}/email/routing/rules", account.api_url, account.account_id);
        Reply::to(client().post(url).bearer_auth(&account.api_token).json(&rule)).await
    }

    async fn send(&self, changes: Value) -> Value {
        let mut message = json!({ "from": "shop@example.com", "to": "ann@example.org", "subject": "Seat 7", "text": "Yours" });
        message.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        self.app.post("/", message.to_string()).await.ok().json()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_sends_through_the_relay_and_only_from_its_domains() {
    let office = Office::open().await;
    let raw =
        |from: &str| json!({ "raw": format!("From: {from}\nMessage-ID: <1@example.com>\n\n.\nQUIT\n") });
    for (changes, why) in [
        (json!({ "from": "shop@example.org" }), "leasehold tenant email grant dev 'example.org'"),
        (json!({ "from": "shop@mail.example.com" }), "E_SENDER_NOT_VERIFIED"),
        (raw("boss@example.org"), "From: header does not match"),
        (json!({ "headers": { "Sender": "boss@example.org" } }), "From: header does not match"),
        (json!({ "headers": { "from": "boss@example.org" } }), "E_HEADER_NOT_ALLOWED"),
        (json!({ "subject": "a\r\nBcc: bob@example.org" }), "line break"),
        (json!({ "to": null }), "needs a recipient"),
        (json!({ "to": "Ann <ann@example.org>, Bob <bob@example.org>" }), "more than one address"),
        (json!({ "to": 7 }), "an address must be"),
        (json!({ "cc": vec!["bob@example.org"; 50] }), "E_TOO_MANY_RECIPIENTS"),
        (json!({ "bytes": 19 << 20 }), "E_CONTENT_TOO_LARGE"),
        (
            json!({ "binding": "OWNER", "to": "owner@example.net", "bcc": "bob@example.org" }),
            "bob@example.org not allowed",
        ),
        (json!({ "cc": "nobody@example.org" }), "No such user"),
    ] {
        let refusal = office.send(changes).await.to_string();
        assert!(refusal.contains(why), "{why}: {refusal}");
    }

    let from = json!({ "name": "Box Office, Zürich", "email": "shop@example.com" });
    let sent = office
        .send(json!({ "from": from, "bcc": ["Bob <bob@example.org>"], "html": "<b>7</b>", "bytes": 3 << 20 }))
        .await;
    assert!(sent["messageId"].is_string(), "{sent}");
    let (envelope, text) = office.relayed(0).await;
    assert_eq!(envelope, json!(["shop@example.com", "ann@example.org", "bob@example.org"]));
    for part in [sent["messageId"].as_str().unwrap(), "Subject: Seat 7\r\n", "<b>7</b>", "application/pdf"] {
        assert!(text.contains(part), "{part}: {text:.2000}");
    }
    assert!(!text.contains("bob@") && text.matches('/').count() >= 4 << 20);
    assert_eq!(office.send(raw("Shop <shop@example.com>")).await, json!({ "messageId": "<1@example.com>" }));
    assert!(office.relayed(1).await.1.ends_with("\r\n\r\n.\r\nQUIT\r\n"));
    office.send(json!({ "binding": "OWNER", "to": null })).await;
    assert_eq!(office.relayed(2).await.0[1], "owner@example.net");

    succeeds(office.fleet.run(&["tenant", "create", "rival"]).await, "");
    fails(office.fleet.run(&["tenant", "email", "grant", "rival", "example.com"]).await, "another tenant");
    succeeds(office.fleet.run(&["tenant", "email", "revoke", "dev", "example.com"]).await, "Revoked");
    assert_eq!(office.send(json!({})).await["code"], "E_SENDER_NOT_VERIFIED");
}

struct Courier(BufReader<TcpStream>);

impl Courier {
    async fn at(door: SocketAddr, greeting: &str) -> Self {
        let mut courier = Self(BufReader::new(TcpStream::connect(door).await.unwrap()));
        courier.hear("220").await;
        courier.say(greeting, "250").await;
        courier
    }

    async fn hear(&mut self, start: &str) {
        let mut line = String::new();
        while self.0.read_line(&mut line).await.unwrap() > 3 && &line[3..4] == "-" {
            line.clear();
        }
        assert!(line.starts_with(start), "{line:?} should start with {start:?}");
    }

    async fn write(&mut self, line: &str) {
        self.0.write_all(format!("{line}\r\n").as_bytes()).await.unwrap();
    }

    async fn say(&mut self, line: &str, answer: &str) {
        self.write(line).await;
        self.hear(answer).await;
    }

    async fn bring(&mut self, to: &[&str], subject: &str, body: &str) {
        self.say("MAIL FROM:<ann@example.org> BODY=8BITMIME", "250").await;
        for to in to {
            self.say(&format!("rcpt to:<{to}>"), "250").await;
        }
        self.say("DATA", "354").await;
        self.write(&format!("From: ann@example.org\r\nMessage-ID: <1@example.org>\r\nSubject:\r\n {subject}\r\n\r\n{body}\r\n.")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_takes_the_mail_of_its_addresses_and_none_is_accepted_before_it_returns() {
    let (office, help) = (Office::open().await, ["help@example.com"]);
    assert!(office.add_rule("help@example.org", "post").await.text().contains("not been granted"));
    office.add_rule(help[0], "post").await.ok();

    let mut courier = Courier::at(office.doors[0], "LHLO mx").await;
    courier.say("MAIL FROM:<>", "250").await;
    courier.say("RCPT TO:<other@example.com>", "550 5.1.1").await;
    courier.say("DATA", "503").await;
    courier.say("RSET", "250").await;
    courier
        .bring(&[help[0], "Help+7@EXAMPLE.com"], "measure", &format!("{}\n.\r\n..a", "x".repeat(5_000_000)))
        .await;
    for to in [help[0], "Help+7@example.com"] {
        courier.hear(&format!(r#"550 5.7.1 ann@example.org {to} 5000082 5000082  "x\n.\r\n.a\r\n""#)).await;
    }
    for (subject, body, answer) in [
        ("forward", &*"x".repeat(25 << 20), "552"),
        ("throw", "", "451"),
        ("misforward", "", "451"),
        ("catch", "", "451"),
        ("misreply", "", "550 5.7.1 a reply must go to the original's sender"),
        ("forward", "Hello", "250"),
        ("reply", "Hello", "250"),
    ] {
        courier.bring(&help, subject, body).await;
        courier.hear(answer).await;
    }
    let (envelope, text) = office.relayed(0).await;
    assert_eq!(envelope, json!([help[0], "owner@example.net"]));
    assert!(
        text.starts_with("x-seat: 7\r\nFrom: ann@example.org\r\n") && text.ends_with("\r\nHello\r\n"),
        "{text}"
    );
    let (envelope, text) = office.relayed(1).await;
    assert_eq!(envelope, json!(["shop@example.com", "ann@example.org"]));
    assert!(
        text.contains("References: <1@example.org>\r\n") && text.contains("In-Reply-To: <1@example.org>\r\n"),
        "{text}"
    );

    courier.bring(&help, "stall", "").await;
    office.relayed(2).await;
    office.fleet.nodes[0].destroy();
    assert_eq!(courier.0.read_line(&mut String::new()).await.unwrap_or(0), 0);
    let mut courier = Courier::at(office.doors[1], "EHLO mx").await;
    courier.bring(&help, "forward", "").await;
    courier.hear("250").await;
    succeeds(office.fleet.run(&["tenant", "suspend", "dev"]).await, "");
    courier.say("MAIL FROM:<>", "250").await;
    courier.say("RCPT TO:<help@example.com>", "451").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_whose_date_has_no_stream_constructors_reads_its_mail() {
    let office = Office::open().await;
    let script = Script::new("old", include_str!("email.js")).set("compatibility_date", json!("2022-01-01"));
    office.fleet.deploy(script).await;
    office.add_rule("help@example.com", "old").await.ok();
    let mut courier = Courier::at(office.doors[0], "LHLO mx").await;
    for (subject, answer) in
        [("measure", "550 5.7.1 ann@example.org help@example.com 500076 500076"), ("forward", "250")]
    {
        courier.bring(&["help@example.com"], subject, &"x".repeat(500_000)).await;
        courier.hear(answer).await;
    }
}
