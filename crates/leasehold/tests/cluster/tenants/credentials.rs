//! A credential opens one tenant, and what it handed out ends with it.

use leasehold_testbed::{Scratch, fails, reqwest::multipart::Form, tools};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

async fn grant(cluster: &Cluster, tenant: &str) -> Account {
    let Account { api_url, api_token, .. } = cluster.account.clone();
    let request = client().post(format!("{api_url}/operator/tenants/{tenant}/grants")).bearer_auth(api_token);
    let grant = api_result(request).await.unwrap();
    let [api_token, account_id] =
        ["token", "account_id"].map(|field| grant[field].as_str().unwrap().to_owned());
    Account { api_url, api_token, account_id }
}

/// What a token has handed out.
struct Tickets {
    account: Account,
    assets: Value,
    export: Value,
    import: Value,
}

impl Tickets {
    async fn new(account: &Account) -> Self {
        let ask = async |request, body| result(account, request, body).await;
        Self {
            account: account.clone(),
            assets:
                ask("POST /workers/scripts/shop/assets-upload-session", json!({"manifest": {}})).await["jwt"]
                    .take(),
            export: ask("POST /d1/database/orders/export", json!({})).await["result"]["signed_url"].take(),
            import: ask("POST /d1/database/orders/import", json!({"action": "init"})).await["upload_url"]
                .take(),
        }
    }

    async fn statuses(&self) -> [u16; 4] {
        let [ticket, export, import] =
            [&self.assets, &self.export, &self.import].map(|it| it.as_str().unwrap());
        let uploader = Account { api_token: ticket.into(), ..self.account.clone() };
        let requests = [
            client()
                .get(format!("{}/user/tokens/verify", self.account.api_url))
                .bearer_auth(&self.account.api_token),
            uploader
                .request(&client(), Method::POST, "/workers/assets/upload")
                .multipart(Form::new().text("aa", "aGk=")),
            client().get(export),
            client().put(import).body("SELECT 1;"),
        ];
        let replies = join_all(requests.map(Reply::to)).await;
        std::array::from_fn(|index| replies[index].status.as_u16())
    }
}

#[tokio::test]
async fn tickets_end_when_their_token_is_revoked_or_their_tenant_suspended() {
    let cluster = Cluster::start(1).await;
    let account = create_tenant(&cluster, "acme").await;
    result(&account, "POST /d1/database", json!({"name": "orders"})).await;
    let (first, second) = (Tickets::new(&account).await, Tickets::new(&account).await);

    succeed(&cluster, &["tenant", "suspend", "acme"]).await;
    assert_eq!(first.statuses().await, [403; 4]);
    succeed(&cluster, &["tenant", "resume", "acme"]).await;
    assert_eq!(first.statuses().await, [200; 4]);
    succeed(&cluster, &["tenant", "token", "revoke", "acme", &account.api_token]).await;
    assert_eq!(second.statuses().await, [401; 4]);

    // Nor does the URL open without its ticket, or with one for another database.
    let bare = second.export.as_str().unwrap().split('?').next().unwrap();
    result(&cluster.account, "POST /d1/database", json!({"name": "orders"})).await;
    let foreign = Tickets::new(&cluster.account).await.export;
    let borrowed = format!("{bare}?{}", foreign.as_str().unwrap().split('?').nth(1).unwrap());
    for (url, status) in [(bare, 401), (&borrowed, 403)] {
        assert_eq!(Reply::to(client().get(url)).await.status, status);
    }
}

#[tokio::test]
async fn a_tail_ends_no_later_than_its_grant() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(hello("shop")).await;
    let tail = result(&grant(&cluster, "dev").await, "POST /workers/scripts/shop/tails", json!({})).await;
    let end: jiff::Timestamp = tail["expires_at"].as_str().unwrap().parse().unwrap();
    assert!(end <= jiff::Timestamp::now() + jiff::SignedDuration::from_hours(1), "it lasts until {end}");
}

#[tokio::test]
async fn leasehold_deploy_stays_in_its_tenant_and_tells_a_build_of_no_other() {
    let cluster = Cluster::start(1).await;
    let (_, trial) = (create_tenant(&cluster, "live").await, create_tenant(&cluster, "trial").await);
    let project = Scratch::default();
    project.write("index.js", answering("env.STAGE"));
    let config = json!({
        "name": "shop", "main": "index.js", "compatibility_date": "2026-04-01", "vars": {"STAGE": "production"},
        "build": {"command": "env > variables"},
        "env": {"staging": {"name": "shop", "account_id": trial.account_id, "vars": {"STAGE": "staging"}}},
    });
    project.write("wrangler.json", config.to_string());
    let deploy = async |more: &[&str]| {
        let mut command = tokio::process::Command::new(tools::leasehold());
        command.arg("deploy").arg(project.path()).arg("--tenant=live").args(more);
        command.env("LEASEHOLD_CLUSTER", cluster.file()).kill_on_drop(true).output().await.unwrap()
    };
    succeeds(deploy(&[]).await, "");
    fails(deploy(&["--env=staging"]).await, "this token is not for the account");
    assert_eq!(cluster.host("shop.live.localhost").get("/").await.text(), "production");
    let variables = std::fs::read_to_string(project.join("variables")).unwrap();
    assert!(variables.contains("CLOUDFLARE_API_TOKEN=") && !variables.contains("LEASEHOLD_CLUSTER="));
}

#[tokio::test]
async fn no_refusal_quotes_a_secret() {
    const SECRET: &str = "q7Zp-unguessable-4kX9-and-longer-than-V8-quotes";
    let cluster = Cluster::start(1).await;
    let account = &cluster.account;
    cluster.deploy(hello("shop")).await;
    result(account, "PUT /workers/scripts/shop/secrets", json!({"name": "KEY", "text": SECRET})).await;
    let code = "import { env } from 'cloudflare:workers'; JSON.parse(env.KEY); export default { fetch() {} }";
    let mut seen = format!("{:#}", account.upload(&client(), &Script::new("shop", code)).await.unwrap_err());
    assert!(seen.contains("is not valid JSON"), "{seen}");
    for secrets in [json!({"KEY": SECRET}), json!(SECRET)] {
        let reply =
            send(account, "PATCH /workers/scripts/shop/secrets-bulk", json!({"secrets": secrets})).await;
        assert_eq!(reply.status, 400);
        seen += &reply.text();
    }
    assert!(!seen.contains(&SECRET[..8]) && !cluster.logs().contains(&SECRET[..8]), "{seen}");
}

#[tokio::test]
async fn a_suspension_cuts_the_download_of_an_asset() {
    // More than the sockets' buffers hold.
    const BYTES: usize = 24 << 20;
    let cluster = Cluster::start(1).await;
    let manifest = json!({"manifest": {"/film": {"hash": "aa", "size": BYTES}}});
    let session =
        result(&cluster.account, "POST /workers/scripts/site/assets-upload-session", manifest).await;
    let uploader = Account { api_token: session["jwt"].as_str().unwrap().into(), ..cluster.account.clone() };
    let form = Form::new().text("aa", "AAAA".repeat(BYTES / 3));
    let assets =
        api_result(uploader.request(&client(), Method::POST, "/workers/assets/upload").multipart(form));
    let app = cluster.deploy(hello("site").set("assets", assets.await.unwrap())).await;
    assert_eq!(app.get("/film").await.ok().body.len(), BYTES);

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1 << 16).unwrap();
    let mut download = socket.connect(app.address()).await.unwrap();
    let request = format!("GET /film HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", app.host);
    download.write_all(request.as_bytes()).await.unwrap();
    download.read_u8().await.unwrap();
    succeed(&cluster, &["tenant", "suspend", "dev"]).await;
    let mut rest = Vec::new();
    _ = download.read_to_end(&mut rest).await;
    assert!(rest.len() < BYTES, "the download went on to its end");
}
