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

fn found(store: &Store) -> Option<String> {
    Some(store.find(&KEY, &HeaderMap::new())?.headers()["name"].to_str().unwrap().into())
}

#[tokio::test]
async fn a_late_put_undoes_no_delete_and_no_later_put() {
    let store = store();
    let late = [(); 4].map(|()| store.ticket(KEY));
    store.remove(KEY);
    put(&store, late[0], "late", "max-age=60").await;
    assert_eq!(found(&store), None);

    let new = store.ticket(KEY);
    put(&store, late[1], "late", "max-age=60").await;
    assert_eq!(found(&store), None);
    put(&store, new, "new", "max-age=60").await;
    put(&store, late[2], "late", "max-age=60").await;
    put(&store, late[3], "late", "no-store").await;
    assert_eq!(found(&store).unwrap(), "new");
}

/// Were each to void the one before, a popular page that is slow to arrive would never be kept.
#[tokio::test]
async fn puts_that_overlap_are_kept_in_the_order_of_their_tickets() {
    let store = store();
    let [first, second, third] = [(); 3].map(|()| store.ticket(KEY));
    put(&store, first, "first", "max-age=60").await;
    assert_eq!(found(&store).unwrap(), "first");
    put(&store, third, "third", "max-age=60").await;
    put(&store, second, "second", "max-age=60").await;
    assert_eq!(found(&store).unwrap(), "third");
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
    assert_eq!(found(&store), None);
}
