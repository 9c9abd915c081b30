//! The real client, against a server on loopback that answers as each test says.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use leasehold_model::{Env, Tick};
use tokio::net::TcpSocket;

use super::*;
use crate::{Bucket, BucketUrl, Progress, identity::enter};

type Answer = http::Result<Response<Full<Bytes>>>;

fn store<F>(answer: impl Fn(Request<Incoming>) -> F + Clone + Send + 'static) -> S3Store
where
    F: Future<Output = Answer> + Send,
{
    store_by_connection(move || answer.clone())
}

/// `accept` decides how a new connection is answered.
fn store_by_connection<A, F>(accept: impl Fn() -> A + Send + 'static) -> S3Store
where
    A: Fn(Request<Incoming>) -> F + Send + 'static,
    F: Future<Output = Answer> + Send,
{
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(16).unwrap();
    let url = format!("s3://shop/p?endpoint=http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let service = service_fn(accept());
            tokio::spawn(
                http1::Builder::new().max_buf_size(16 << 10).serve_connection(TokioIo::new(stream), service),
            );
        }
    });
    let keys =
        |name: &str| ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].contains(&name).then(|| "test".into());
    S3Store::new(&url.parse().unwrap(), &keys, None).unwrap()
}

fn file(content: &'static str) -> Answer {
    Response::builder().header("etag", "\"1\"").body(content.into())
}

#[tokio::test]
async fn a_redirect_confirms_no_put_and_answers_no_read() {
    for status in [301, 302, 303, 307, 308] {
        let store = store(move |request| async move {
            if request.uri().path() == "/notice" {
                return file("Back soon");
            }
            Response::builder().status(status).header("location", "/notice").body(Full::default())
        });
        let outcomes = [
            store.create("key", "content".into()).await,
            store.put("key", "content".into()).await,
            store.get("key", None).await.map(drop),
        ];
        assert!(
            outcomes.iter().all(|it| matches!(it, Err(BucketError::Unavailable(_)))),
            "{status}: {outcomes:?}"
        );
    }
}

#[tokio::test]
async fn a_whole_file_answers_only_a_range_that_covers_it() {
    let store = store(|_| async { file("whole") });
    for covering in [0..5, 0..40] {
        assert_eq!(store.get("key", Some(covering)).await.unwrap(), "whole");
    }
    for part in [0..4, 1..40] {
        assert!(matches!(store.get("key", Some(part)).await, Err(BucketError::Unavailable(_))));
    }
}

#[tokio::test]
async fn an_upload_is_seen_to_move_as_the_store_takes_it() {
    let store = store(|request| async {
        // A megabyte would fit in the kernel's buffers, and be gone from sight by then.
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(request.into_body().collect().await.unwrap().to_bytes().len(), 1 << 20);
        file("")
    });
    let progress = Progress::new(&Env::system());
    progress.watch(store.put("key", vec![0; 1 << 20].into())).await.unwrap();
    assert_ne!(progress.moved_at(), Tick::default());
}

#[tokio::test]
async fn no_put_counts_in_a_store_that_only_new_connections_lead_to() {
    let is_swapped = Arc::new(AtomicBool::new(false));
    let (swapped, kept) = (is_swapped.clone(), Arc::new(parking_lot::Mutex::new(Vec::new())));
    let puts = kept.clone();
    let store = store_by_connection(move || {
        let (is_empty, puts) = (swapped.load(Relaxed), puts.clone());
        move |request: Request<Incoming>| {
            let (is_put, path) = (request.method() == "PUT", request.uri().path().to_owned());
            let is_there = !is_empty && (path.ends_with("/identity") || puts.lock().contains(&path));
            puts.lock().extend((is_put && !is_empty).then_some(path));
            let absent = Response::builder().status(404).body("<Error><Code>NoSuchKey</Code></Error>".into());
            std::future::ready(if is_put || is_there { file("") } else { absent })
        }
    });
    let bucket = Bucket::new(BucketUrl::memory("control"), Arc::new(store));
    let bucket = enter(&Env::system(), &bucket).await.unwrap();
    let put = async |key: String| {
        let is_confirmed = bucket.create(&key, Bytes::new()).await.is_ok();
        assert!(!is_confirmed || kept.lock().contains(&format!("/shop/p/{key}")), "{key}");
        is_confirmed
    };
    let puts = async |round: u32, count: u32| {
        futures::future::join_all((0..count).map(|slot| put(format!("{round}-{slot}")))).await
    };
    assert_eq!(puts(0, 8).await, [true; 8]);
    is_swapped.store(true, Relaxed);
    for round in 1..50 {
        puts(round, 9).await;
    }
    // No connection to the wrong store is left to fail requests.
    is_swapped.store(false, Relaxed);
    assert_eq!(puts(50, 16).await, [true; 16]);
}
