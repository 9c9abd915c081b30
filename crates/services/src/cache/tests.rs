use std::os::unix::fs::FileExt;

use axum::extract::Request;
use http::HeaderMap;
use leasehold_model::{Env, Epoch, ObjectId, TenantId};

use super::store::{Key, Store};

const KEY: Key = (ObjectId([1; 32]), Epoch(1));

fn store() -> Store {
    Store::new(Env::system(), std::env::temp_dir().into())
}

async fn put(store: &Store, ticket: u64, name: &str, control: &str) {
    let response = format!("HTTP/1.1 200 OK\r\ncache-control: {control}\r\nname: {name}\r\n\r\n");
    store.put(TenantId([1; 16]), KEY, ticket, Request::new(response.into())).await;
}

async fn found(store: &Store) -> Option<String> {
    Some(store.find(&KEY, &HeaderMap::new()).await?.headers()["name"].to_str().unwrap().into())
}

#[tokio::test]
async fn a_late_put_undoes_no_delete_and_no_later_put() {
    let store = store();
    let late = [(); 4].map(|()| store.ticket(KEY));
    store.remove(KEY);
    put(&store, late[0], "late", "max-age=60").await;
    assert_eq!(found(&store).await, None);

    let new = store.ticket(KEY);
    put(&store, late[1], "late", "max-age=60").await;
    assert_eq!(found(&store).await, None);
    put(&store, new, "new", "max-age=60").await;
    put(&store, late[2], "late", "max-age=60").await;
    put(&store, late[3], "late", "no-store").await;
    assert_eq!(found(&store).await.unwrap(), "new");
}

/// Were each to void the one before, a popular page that is slow to arrive would never be kept.
#[tokio::test]
async fn puts_that_overlap_are_kept_in_the_order_of_their_tickets() {
    let store = store();
    let [first, second, third] = [(); 3].map(|()| store.ticket(KEY));
    put(&store, first, "first", "max-age=60").await;
    assert_eq!(found(&store).await.unwrap(), "first");
    put(&store, third, "third", "max-age=60").await;
    put(&store, second, "second", "max-age=60").await;
    assert_eq!(found(&store).await.unwrap(), "third");
}

#[tokio::test]
async fn a_put_whose_ticket_was_forgotten_removes_what_it_was_to_replace() {
    let store = store();
    put(&store, store.ticket(KEY), "old", "max-age=60").await;
    let forgotten = store.ticket(KEY);
    for epoch in 2..100_000 {
        store.ticket((KEY.0, Epoch(epoch)));
    }
    put(&store, forgotten, "new", "max-age=60").await;
    assert_eq!(found(&store).await, None);
}

#[tokio::test]
async fn a_file_that_is_altered_or_cut_short_is_never_served() {
    let body = Vec::from_iter((0..17 << 20).map(|at: u32| (at % 251) as u8));
    for (place, is_cut, is_seen_first) in
        [(8192, false, true), (33 << 19, true, true), (33 << 19, false, false)]
    {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::new(Env::system(), folder.path().into());
        let response = [b"HTTP/1.1 200 OK\r\ncache-control: max-age=600\r\n\r\n", &body[..]].concat();
        store.put(TenantId([1; 16]), KEY, store.ticket(KEY), Request::new(response.into())).await;
        let read = async |range: &str| {
            let request = HeaderMap::from_iter([(http::header::RANGE, range.parse().unwrap())]);
            Some(axum::body::to_bytes(store.find(&KEY, &request).await?.into_body(), usize::MAX).await.ok())
        };
        assert!(read("bytes=0-").await.flatten().unwrap() == body);
        assert!(read("bytes=262000-600000").await.flatten().unwrap() == body[262_000..=600_000]);

        let path = std::fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        let file = std::fs::File::options().write(true).open(path).unwrap();
        if is_cut { file.set_len(place) } else { file.write_all_at(&[255], place) }.unwrap();
        assert!(read("bytes=0-").await == (!is_seen_first).then_some(None), "at {place}");
        assert!(read("bytes=0-").await.is_none());
    }
}
