use std::{sync::Arc, time::Duration};

use axum::routing::get;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    service::TowerToHyperService,
};
use leasehold_model::{Address, CallError, Transport};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::*;

fn new_secret() -> Secret {
    Secret::generate().parse().unwrap()
}

async fn echo_server(secret: &Secret) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = control_router(async |message| message).route("/private", get(async || "private"));
    tokio::spawn(serve(listener, secret.clone(), router, |mut stream| {
        tokio::spawn(async move {
            stream.write_all(b"raw").await.unwrap();
            stream.shutdown().await.unwrap();
        });
    }));
    address.as_str().into()
}

#[tokio::test]
async fn peers_with_the_same_secret_talk() {
    let secret = new_secret();
    let (address, peers) = (echo_server(&secret).await, Peers::new(&secret, "127.0.0.9".parse().ok()));
    let message = bytes::Bytes::from(vec![7; 5 << 20]);
    assert!(peers.call(&address, message.clone()).await.unwrap() == message);
    let mut text = String::new();
    peers.stream(&address).await.unwrap().read_to_string(&mut text).await.unwrap();
    assert_eq!(text, "raw");
}

#[tokio::test]
async fn a_call_that_was_given_up_is_not_sent_later() {
    let secret = new_secret();
    let (server, peers) = (echo_server(&secret).await, Peers::new(&secret, None));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(4096).unwrap();
    let address = Address::from(listener.local_addr().unwrap().to_string().as_str());
    let mut far = tokio::net::TcpStream::connect(&*server.0).await.unwrap();
    let mut near = None;
    let relay = async {
        let near = near.insert(listener.accept().await.unwrap().0);
        tokio::io::copy_bidirectional(near, &mut far).await
    };
    tokio::select! { answer = peers.call(&address, "hello".into()) => drop(answer.unwrap()), _ = relay => panic!() }

    // The link now takes no more than its buffer, and the rest waits in the caller's kernel.
    tokio::time::pause();
    let failure = peers.call(&address, vec![7; 32 << 10].into()).await.unwrap_err();
    assert!(matches!(failure, CallError::OutcomeUnknown(_)), "{failure}");
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut arrived = Vec::new();
    _ = near.unwrap().read_to_end(&mut arrived).await;
    assert!(arrived.len() < 32 << 10, "the whole call arrived");
}

#[tokio::test]
async fn another_secret_is_refused_by_name() {
    let address = echo_server(&new_secret()).await;
    let refusal = Peers::new(new_secret(), None).call(&address, "hello".into()).await.unwrap_err();
    assert!(
        matches!(&refusal, CallError::NotSent(why) if why.contains("another cluster secret")),
        "{refusal}"
    );
}

#[tokio::test]
async fn each_step_of_a_rotation_talks_to_the_next_and_the_last_shuts_the_old_secret_out() {
    let (old, new) = (new_secret(), new_secret());
    let both = |own: &Secret, other: &Secret| own.clone().with_other(other.clone()).unwrap();
    let last = new.inheriting(&new.open("keys", &old.bequeath(&new, "keys")).unwrap());
    let steps = [old.clone(), both(&old, &new), both(&new, &old), last];
    for (server_step, server) in steps.iter().enumerate() {
        let address = echo_server(server).await;
        for (step, client) in steps.iter().enumerate() {
            let answer = Peers::new(client, None).call(&address, "hello".into()).await;
            assert_eq!(answer.is_ok(), step.abs_diff(server_step) <= 1, "from {step} to {server_step}");
        }
    }
    let sealed = old.seal("here", b"kept");
    assert!(steps.iter().all(|step| step.open("here", &sealed).is_ok()));
    assert_eq!(steps.map(|step| step.open_presented("here", &sealed).is_ok()), [true, true, true, false]);
}

#[tokio::test]
async fn a_client_that_trusts_the_server_but_has_no_certificate_is_refused() {
    let secret = new_secret();
    let address = echo_server(&secret).await;
    let mut config = rustls::ClientConfig::clone(tls::connector(&secret.into()).config());
    config.client_auth_cert_resolver = rustls::ClientConfig::builder_with_provider(crypto())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth()
        .client_auth_cert_resolver;
    let tcp = tokio::net::TcpStream::connect(&*address.0).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect(tls::server_name(), tcp).await.unwrap();
    let error = stream.read(&mut [0; 9]).await.unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

#[test]
fn sealed_data_opens_only_under_its_secret_and_context() {
    let secret = new_secret();
    let sealed = secret.seal("here", b"hunter2");
    assert_eq!(secret.open("here", &sealed).unwrap(), b"hunter2");
    assert_eq!(secret.open("there", &sealed), Err(SecretError::Unreadable));
    assert_eq!(new_secret().open("here", &sealed), Err(SecretError::Unreadable));
    for length in 0..sealed.len() {
        assert_eq!(secret.open("here", &sealed[..length]), Err(SecretError::Unreadable));
    }
}

#[tokio::test]
async fn an_idle_connection_is_closed_once_its_last_call_has_ended() {
    let secret = new_secret();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address: Address = listener.local_addr().unwrap().to_string().as_str().into();
    let (acceptor, (finish, finished)) =
        (tls::acceptor(&(&secret).into()), tokio::sync::watch::channel(false));
    let server = tokio::spawn(async move {
        let router = control_router(move |message| {
            let mut finished = finished.clone();
            async move { finished.wait_for(|finished| *finished).await.map(|_| message).unwrap() }
        });
        let stream = TokioIo::new(acceptor.accept(accept(&listener).await.0).await.unwrap());
        let http = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        let _ = http.serve_connection(stream, TowerToHyperService::new(router)).await;
    });
    let peers = Peers::new(&secret, None);
    peers.reach(&address).await.unwrap();
    let idle = async {
        // A second at a time, so that pings are answered in between.
        for _ in 0..2 * client::IDLE.as_secs() {
            tokio::time::sleep(Duration::from_millis(5)).await;
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(1)).await;
            tokio::time::resume();
        }
        finish.send_replace(true);
    };
    let request = http::Request::post(CONTROL_PATH).body("slow".into()).unwrap();
    let (answer, ()) = tokio::join!(peers.request(&address, request), idle);
    assert_eq!(axum::body::to_bytes(answer.unwrap().into_body(), 4).await.unwrap(), "slow");
    tokio::time::timeout(Duration::from_secs(10), server).await.expect("it is still open").unwrap();
}
