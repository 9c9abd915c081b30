use futures::FutureExt;
use leasehold_model::record::Record;

use super::*;
use crate::{
    Kind, Ray,
    page::{HOUR_MS, Lines},
    sweep::sweep,
};

const TENANT: TenantId = TenantId([1; 16]);

fn request(at_ms: u64, status: u16) -> Entry {
    Entry {
        at_ms,
        function: "shop".into(),
        kind: Kind::Request,
        failed: status >= 500,
        ray: Some(Ray::new(at_ms, at_ms)),
        status: Some(status),
        text: format!("GET https://shop/carts/{at_ms}"),
        ..Entry::default()
    }
}

/// The entries are of one folder. Putting them again makes a copy.
async fn put(bucket: &Bucket, tenant: TenantId, entries: &[Entry]) -> String {
    let folder = Folder { tenant, hour: entries[0].at_ms / HOUR_MS, has_failures: entries[0].failed };
    let mut lines = Lines::default();
    entries.iter().for_each(|entry| _ = lines.push(entry));
    let page = Page(vec![lines.compress(entries[0].at_ms, &mut zstd::bulk::Compressor::new(1).unwrap())]);
    let key = page.key(folder, leasehold_model::Env::system().random());
    bucket.put(&folder.sign(), Default::default()).await.unwrap();
    bucket.put(&key, page.encode()).await.unwrap();
    key
}

async fn search(bucket: &Bucket, query: Query) -> Found {
    Searches::default().run(std::slice::from_ref(bucket), TENANT, query, Duration::MAX).await
}

fn times(found: &Found) -> Vec<u64> {
    found.entries.iter().map(|entry| entry.at_ms).collect()
}

#[tokio::test]
async fn each_field_narrows_the_search_and_text_is_only_text() {
    let bucket = &Bucket::in_memory();
    let line = Entry {
        at_ms: 3,
        function: "mail".into(),
        object: Some("Cart É1".into()),
        text: "said \"status\":404\n\\ 100%".into(),
        ..Entry::default()
    };
    put(bucket, TENANT, &[request(1, 200), request(2, 404), line]).await;
    put(bucket, TENANT, &[request(4, 503), Entry { at_ms: 5, failed: true, ..Entry::default() }]).await;
    put(bucket, TenantId([2; 16]), &[request(6, 200)]).await;
    for (query, expected) in [
        (r#"{}"#, &[1, 2, 3, 4, 5][..]),
        (r#"{"function": "shop"}"#, &[1, 2, 4, 5]),
        (r#"{"function": "Mail"}"#, &[5]),
        (r#"{"failed": true}"#, &[4, 5]),
        (r#"{"status": "404"}"#, &[2]),
        (r#"{"status": "5XX"}"#, &[4]),
        (r#"{"ray": "0000000000000002"}"#, &[2]),
        (r#"{"since_ms": 2, "until_ms": 4}"#, &[2, 3, 4]),
        (r#"{"text": "\"STATUS\":404\n\\"}"#, &[3]),
        (r#"{"text": "cart É"}"#, &[3]),
        (r#"{"text": "function"}"#, &[]),
        (r#"{"text": "", "limit": 2}"#, &[4, 5]),
    ] {
        assert_eq!(times(&search(bucket, serde_json::from_str(query).unwrap()).await), expected, "{query}");
    }
}

#[tokio::test]
async fn a_search_in_turns_finds_each_entry_once_though_pages_overlap_and_repeat() {
    let (bucket, mut all) = (&Bucket::in_memory(), Vec::new());
    for start in (0..40).map(|page| page / 10 * HOUR_MS + page * 7) {
        let entries =
            [start, start + 7, start + 30].map(|at_ms| request(at_ms, 200 + 300 * (start % 2) as u16));
        put(bucket, TENANT, &entries).await;
        put(bucket, TENANT, &entries).await;
        all.extend(entries.map(|entry| entry.at_ms));
    }
    all.sort_unstable();
    let newest = search(bucket, Query { limit: Some(50), ..Query::default() }).await;
    assert_eq!((&times(&newest)[..], newest.is_cut), (&all[70..], true));

    let (mut query, mut seen, mut turns) = (Query { limit: Some(500), ..Query::default() }, Vec::new(), 0);
    while turns == 0 || query.until_ms.is_some() {
        let found = Searches::default()
            .run(std::slice::from_ref(bucket), TENANT, query.clone(), Duration::ZERO)
            .await;
        seen.splice(..0, times(&found));
        (query.until_ms, turns) = (found.unsearched_until_ms, turns + 1);
    }
    assert_eq!((seen, turns), (all, 40));
}

#[tokio::test]
async fn damage_and_a_silent_bucket_are_reported_beside_what_was_found() {
    let bucket = Bucket::in_memory();
    put(&bucket, TENANT, &[request(1, 200)]).await;
    bucket.put(&put(&bucket, TENANT, &[request(2, 200)]).await, "?".into()).await.unwrap();
    let silent = Bucket::in_memory().paced_by(|_| std::future::pending().boxed());
    let found = Searches::default().run(&[silent, bucket], TENANT, Query::default(), Duration::MAX).await;
    assert_eq!((times(&found), found.gaps.len()), (vec![1], 2));
}

#[tokio::test]
async fn a_sweep_leaves_a_sign_for_as_long_as_a_put_may_land() {
    let bucket = &Bucket::in_memory();
    for hour in [0, 9, 10] {
        put(bucket, TENANT, &[request(hour * HOUR_MS, 200)]).await;
    }
    sweep(bucket, None, 10 * HOUR_MS, |folder| folder.hour < 10).await.unwrap();
    assert_eq!(times(&search(bucket, Query::default()).await), [10 * HOUR_MS]);
    put(bucket, TENANT, &[request(9 * HOUR_MS, 200)]).await;
    assert_eq!(bucket.list(&Folder::signs(None)).await.unwrap().len(), 2);
    sweep(bucket, Some(TENANT), 14 * HOUR_MS, |_| true).await.unwrap();
    assert_eq!(bucket.list("").await.unwrap(), []);
}

#[test]
fn joining_parts_changes_no_entry_or_place_so_a_copy_is_still_known() {
    let mut compressor = zstd::bulk::Compressor::new(1).unwrap();
    let part = |id: u64| {
        let mut lines = Lines::default();
        (0..=id * 37 % 300)
            .for_each(|line| _ = lines.push(&request(id + line, 200 + (line % 5 * 50) as u16)));
        lines.compress(id, &mut compressor)
    };
    let page = Page((0..120).chain([0, 7]).map(part).collect());
    let query = Query { status: "200".parse().ok(), limit: Some(5000), ..Query::default() };
    let apart = query.scan(&page.encode(), false).unwrap();
    let joined = page.joined();
    assert!(joined.0.len() < 40 && apart.len() > 3000);
    assert!(query.scan(&joined.encode(), false).unwrap() == apart);
}

#[test]
fn the_first_format_can_be_read() {
    let entries = [request(7, 200), request(8, 404)];
    let found = Query::default().scan(include_bytes!("../../golden/page"), false).unwrap();
    assert_eq!(Vec::from_iter(found.into_iter().rev().map(|(_, entry)| entry)), entries);
}
