//! `fetch` and `connect`, against listeners that each test starts on loopback.

use std::{
    io::Write,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use rustls::{ServerConfig, pki_types::PrivateKeyDer};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpListener,
};
use tokio_rustls::TlsAcceptor;

use crate::bench::Bench;

const CLIENT: &str = r#"
    import { connect } from "cloudflare:sockets";
    import net from "node:net";
    import tls from "node:tls";
    import { once } from "node:events";

    async function say(socket, line) {
      const [writer, reader] = [socket.writable.getWriter(), socket.readable.getReader()];
      await writer.write(new TextEncoder().encode(line + "\n"));
      const { value } = await reader.read();
      writer.releaseLock(), reader.releaseLock();
      return new TextDecoder().decode(value);
    }
    async function nodeSay(socket, line) {
      socket.write(line + "\n");
      return String(await once(socket, "data"));
    }
    const ways = {
      http: async (hostname, port) => (await fetch(`http://${hostname}:${port}/`)).text(),
      https: async (hostname, port) => (await fetch(`https://${hostname}:${port}/`)).text(),
      async tcp(hostname, port) {
        const socket = connect({ hostname, port });
        await socket.opened;
        return say(socket, "hi");
      },
      async tls(hostname, port) {
        const socket = connect(`${hostname}:${port}`, { secureTransport: "on" });
        if ((await socket.opened).remoteAddress != `${hostname}:${port}`) throw Error("address");
        return say(socket, "hi");
      },
      async starttls(hostname, port) {
        const socket = connect({ hostname, port }, { secureTransport: "starttls" });
        const first = await say(socket, "STARTTLS");
        const secure = socket.startTls();
        await secure.opened;
        return first + await say(secure, "hi");
      },
      async starttlsAtOnce(hostname, port) {
        const secure = connect({ hostname, port }, { secureTransport: "starttls" }).startTls();
        await secure.opened;
        return say(secure, "hi");
      },
      /** The bytes that answers lack if they are read late. Some end just as their socket's buffer fills. */
      async lacking(hostname, port) {
        const lacks = await Promise.all(Array.from({ length: 100 }, async (_, index) => {
          let bytes = 100_000 + 3_000 * index;
          const socket = connect({ hostname, port }, { secureTransport: "on" });
          await socket.writable.getWriter().write(new TextEncoder().encode(`${bytes}\n`));
          await socket.opened;
          await scheduler.wait(1_500);
          for await (const chunk of socket.readable) bytes -= chunk.length;
          return bytes;
        }));
        return lacks.reduce((sum, bytes) => sum + bytes);
      },
      nodeNet: (host, port) => nodeSay(net.connect({ host, port }), "hi"),
      nodeTls: (host, port) => nodeSay(tls.connect({ host, port }), "hi"),
      async nodeStarttls(host, port) {
        const socket = net.connect({ host, port });
        return Promise.race([once(socket, "close"), nodeSay(tls.connect({ socket, servername: host }), "hi")]);
      },
    };
    export default { async fetch(request) {
      const [, way, hostname, port] = new URL(request.url).pathname.split("/");
      return new Response(await ways[way](hostname, Number(port)).catch(error => `failed: ${error}`));
    } }"#;

/// Speaks TLS at once, or after `STARTTLS`. It answers one line, or one HTTP request, with how it came.
/// A number is answered with that many bytes. It closes with no `close_notify`, as many servers do.
struct Server {
    port: u16,
    connections: Arc<AtomicU32>,
    authority: tempfile::NamedTempFile,
}

impl Server {
    async fn start() -> Self {
        // It calls itself an authority, as one from `openssl req -x509` does.
        let mut parameters = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let signing_key = rcgen::KeyPair::generate().unwrap();
        let certified =
            rcgen::CertifiedKey { cert: parameters.self_signed(&signing_key).unwrap(), signing_key };
        let mut authority = tempfile::NamedTempFile::new().unwrap();
        authority.write_all(["\u{feff}", &certified.cert.pem()].concat().as_bytes()).unwrap();
        let key = PrivateKeyDer::try_from(certified.signing_key.serialize_der()).unwrap();
        let config = ServerConfig::builder_with_provider(leasehold_peer::crypto());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let tls =
            TlsAcceptor::from(Arc::new(config.with_single_cert(vec![certified.cert.into()], key).unwrap()));

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server =
            Self { port: listener.local_addr().unwrap().port(), connections: Arc::default(), authority };
        let connections = server.connections.clone();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                connections.fetch_add(1, Relaxed);
                let tls = tls.clone();
                tokio::spawn(async move {
                    let mut first = [0];
                    stream.peek(&mut first).await?;
                    let is_handshake = first == [0x16];
                    if is_handshake || answer(&mut stream, "plain").await? == "STARTTLS\n" {
                        answer(tls.accept(stream).await?, "secure").await?;
                    }
                    std::io::Result::Ok(())
                });
            }
        });
        server
    }

    async fn ask(&self, bench: &Bench, host: &str, ways: &[&str]) -> Vec<String> {
        let mut version = bench.script(CLIENT);
        version.compatibility_flags.push("nodejs_compat".into());
        let version = bench.deploy(version).await;
        let mut answers = Vec::new();
        for way in ways {
            answers.push(bench.get(version, &format!("/{way}/{host}/{}", self.port)).await);
        }
        answers
    }

    async fn bench(&self, trusted: bool) -> Bench {
        Bench::with(|options| {
            options.allow_outbound = vec!["127.0.0.1/32".parse().unwrap()];
            options.outbound_authorities = trusted.then(|| self.authority.path().into());
        })
        .await
    }
}

async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, how: &str) -> std::io::Result<String> {
    let (mut stream, mut line) = (BufReader::new(stream), String::new());
    stream.read_line(&mut line).await?;
    let how = line.trim().parse().map_or(how.to_owned(), |bytes| "x".repeat(bytes));
    let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", how.len());
    stream
        .write_all([if line.starts_with("GET") { &head } else { "" }, how.as_str()].concat().as_bytes())
        .await?;
    stream.flush().await?;
    Ok(line)
}

const PLAIN: [&str; 3] = ["http", "tcp", "nodeNet"];
const SECURE: [&str; 5] = ["nodeStarttls", "https", "tls", "starttlsAtOnce", "nodeTls"];
const UPGRADED: [&str; 1] = ["starttls"];

fn assert_all_failed(answers: &[String]) {
    assert!(answers.iter().all(|answer| answer.starts_with("failed")), "{answers:?}");
}

#[tokio::test]
async fn every_way_out_works_where_it_is_allowed() {
    let server = Server::start().await;
    let bench = server.bench(true).await;
    assert_eq!(server.ask(&bench, "localhost", &PLAIN).await, ["plain"; 3]);
    assert_eq!(server.ask(&bench, "localhost", &SECURE).await, ["secure"; 5]);
    assert_eq!(server.ask(&bench, "localhost", &UPGRADED).await, ["plainsecure"]);
}

#[tokio::test]
async fn a_slow_reader_gets_all_that_a_server_sent_before_it_closed_with_no_tls_farewell() {
    let server = Server::start().await;
    let bench = server.bench(true).await;
    assert_eq!(server.ask(&bench, "localhost", &["lacking"]).await, ["0"]);
}

#[tokio::test]
async fn a_certificate_must_be_trusted_and_name_the_host() {
    let server = Server::start().await;
    for (trusted, host) in [(false, "localhost"), (true, "127.0.0.1")] {
        let bench = server.bench(trusted).await;
        assert_all_failed(&server.ask(&bench, host, &[&SECURE[..], &UPGRADED].concat()).await);
    }
}

#[tokio::test]
async fn loopback_is_refused_by_default_under_any_name() {
    let server = Server::start().await;
    let bench = Bench::new().await;
    for host in ["127.0.0.1", "localhost", "2130706433", "[::ffff:127.0.0.1]"] {
        assert_all_failed(&server.ask(&bench, host, &[&PLAIN[..], &SECURE].concat()).await);
    }
    assert_eq!(server.connections.load(Relaxed), 0);
}

#[tokio::test]
async fn a_fetch_says_why_it_could_not_connect() {
    let mut server = Server::start().await;
    let bench = server.bench(false).await;
    // A label this long fits no query, so no resolver is asked.
    let unknown = format!("{}.invalid", "a".repeat(70));
    for (way, host, why) in [
        ("https", "localhost", "TLS handshake failed: invalid peer"),
        ("http", &unknown, "failed to lookup address"),
    ] {
        let answer = server.ask(&bench, host, &[way]).await.remove(0);
        assert!(
            answer.starts_with(&format!("failed: Error: Network connection failed: {why}")),
            "{host}: {answer}"
        );
    }
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    server.port = closed.local_addr().unwrap().port();
    assert_eq!(
        server.ask(&bench, "127.0.0.1", &["https"]).await,
        ["failed: Error: Network connection lost."]
    );
}
