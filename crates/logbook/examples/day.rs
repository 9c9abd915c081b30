//! Puts a day of one tenant's logs in a cluster's bucket, for timing `leasehold logs`. Each request prints one line,
//! and comes in at a node that is drawn at random. One in a thousand fails, and only the first has the text `needle`.
//!
//! `cargo run --release -p leasehold-logbook --example day -- s3://bucket ACCOUNT_ID 83 100`

#[path = "../src/page.rs"]
#[allow(dead_code)]
mod page;

use std::{collections::BTreeMap, error::Error};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::BucketUrl;
use leasehold_logbook::{Entry, Kind, Ray};
use leasehold_model::{Env, record::Record};

use crate::page::{Folder, HOUR_MS, Lines, Page};

const PAGE_MS: u64 = 10_000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, tenant, rate, nodes] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give BUCKET, ACCOUNT_ID, REQUESTS_A_SECOND and NODES".into());
    };
    let (bucket, tenant) = (&url.parse::<BucketUrl>()?.open()?, tenant.parse()?);
    let (env, rate, nodes) = (&Env::system(), rate.parse()?, nodes.parse()?);
    let first_ms = env.wall_ms() / PAGE_MS * PAGE_MS - 24 * HOUR_MS;
    let save = async |start_ms| {
        for (page, has_failures) in pages(env, start_ms, first_ms, rate, nodes).iter().zip([false, true]) {
            let folder = Folder { tenant, hour: start_ms / HOUR_MS, has_failures };
            if start_ms == first_ms || start_ms % HOUR_MS == 0 {
                bucket.put(&folder.sign(), Default::default()).await?;
            }
            if !page.0.is_empty() {
                bucket.put(&page.key(folder, env.random()), page.encode()).await?;
            }
        }
        Ok(())
    };
    let starts = (first_ms..first_ms + 24 * HOUR_MS).step_by(PAGE_MS as usize);
    stream::iter(starts).map(save).buffer_unordered(16).try_collect().await
}

/// The rest, and the failures.
fn pages(env: &Env, start_ms: u64, first_ms: u64, rate: u64, nodes: u64) -> [Page; 2] {
    let mut parts = BTreeMap::<_, Lines>::new();
    for at_ms in (0..rate * PAGE_MS / 1000).map(|request| start_ms + request * 1000 / rate) {
        let ([node, cart, seat], failed) =
            ([nodes, 1 << 40, 50_000].map(|count| env.random() % count), env.random().is_multiple_of(1000));
        let (ray, version) = (Some(Ray::new(at_ms, env.random())), Some(uuid::Uuid::NAMESPACE_URL));
        let base = Entry { at_ms, function: "shop".into(), version, ray, ..Entry::default() };
        let word = if at_ms == first_ms { "needle" } else { "seat" };
        let text = format!("holding {word} {seat} for {{ cart: '{cart:x}' }}");
        let line = Entry { kind: Kind::Console, level: Some("log".into()), text, ..base.clone() };
        let text = format!("POST https://shop.example/events/{}/holds?cart={cart:x}", seat % 40);
        let (status, took_ms) = (Some(if failed { 500 } else { 200 }), Some(seat % 30));
        for entry in [line, Entry { kind: Kind::Request, failed, status, took_ms, text, ..base }] {
            parts.entry((entry.failed, at_ms / 1000, node)).or_default().push(&entry);
        }
    }
    let mut compressor = zstd::bulk::Compressor::new(1).expect("the level exists");
    let mut pages = <[Page; 2]>::default();
    for ((failed, ..), lines) in parts {
        pages[usize::from(failed)].0.push(lines.compress(env.random(), &mut compressor));
    }
    pages.map(Page::joined)
}
