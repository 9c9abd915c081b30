//! It has a process to itself, since the queue of tenants' work is the process's.

use std::{
    future::poll_fn,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::Poll,
};

use axum::{body::Body, routing::get};
use leasehold_model::{Address, Transport};
use leasehold_peer::{Peers, Secret, control_router, serve};
use tokio::net::TcpListener;

const BACKLOG: usize = 200_000;
static STEPS: AtomicUsize = AtomicUsize::new(0);

#[tokio::test]
async fn a_control_message_does_not_wait_for_tenants_work_even_to_connect() {
    leasehold_tasks::share_one_queue();
    let secret: Secret = Secret::generate().parse().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::from(listener.local_addr().unwrap().to_string().as_str());
    let router = control_router(async |message| message).route("/run", get(async || ()));
    tokio::spawn(serve(listener, secret.clone(), router, drop));
    let peers = Peers::new(secret, None);
    let request = async || {
        peers.request(&address, http::Request::get("/run").body(Body::empty()).unwrap()).await.unwrap()
    };
    request().await;

    for _ in 0..BACKLOG {
        leasehold_tasks::spawn(poll_fn(|context| {
            STEPS.fetch_add(1, Relaxed);
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
    }
    assert_eq!(peers.call(&address, "ping".into()).await.unwrap(), "ping");
    let for_ping = STEPS.swap(0, Relaxed);
    request().await;
    let for_request = STEPS.load(Relaxed);
    eprintln!("a ping waited for {for_ping} steps, and a request for {for_request}");
    assert!(for_ping < BACKLOG && for_request > BACKLOG);
}
