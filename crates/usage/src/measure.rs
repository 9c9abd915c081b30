//! `cargo nextest run -p leasehold-usage --run-ignored only --no-capture` gives the figures in the internals.

use std::{hint::black_box, time::Instant};

use leasehold_bucket::Bucket;
use leasehold_model::{Counts, Env, Tally, TenantId};

use crate::{Period, Query, Use, ledger::Ledger, times::HOUR_MS, writer::Writer};

const TENANTS: usize = 3000;

#[test]
#[ignore = "a measurement"]
fn counting_a_request() {
    let tenants = Vec::from_iter((0..TENANTS).map(|_| TenantId::random(&Env::system())));
    tenants.iter().for_each(|tenant| Tally::of(*tenant).add_request());
    let count = || {
        for _ in 0..1_000_000 {
            let tally = Tally::of(black_box(tenants[0]));
            tally.add_request();
            tally.egress_bytes.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            Tally::of(black_box(tenants[0])).add_operation(Tally::OBJECTS);
        }
    };
    for threads in [1, 4, 1, 4, 1, 4] {
        let start = Instant::now();
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(count))));
        println!("{threads} threads: {:?} a request on each", start.elapsed() / 1_000_000);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn reporting_a_month() {
    let ledger = Ledger { env: Env::system(), bucket: Bucket::in_memory() };
    let (writer, amount) = (Writer::new(ledger.clone()), || ledger.env.random() >> 40);
    let tenants = Vec::from_iter((0..TENANTS).map(|_| TenantId::random(&ledger.env)));
    let each = || ["objects", "kv", "d1"].map(|service| (service.into(), amount())).into();
    for hour in 0..720 {
        writer.turn_to(hour);
        writer.add(tenants.iter().zip(0..).map(|(id, number)| {
            let counts = Counts {
                requests: 1,
                cpu_microseconds: amount(),
                egress_bytes: amount(),
                operations: each(),
            };
            (*id, Use { tenant: format!("tenant-{number}"), counts, stored_bytes: each() })
        }));
        writer.save().await.unwrap();
    }
    ledger.tidy(720).await.unwrap();
    println!("{} bytes", ledger.bucket.list("").await.unwrap().iter().map(|file| file.size).sum::<u64>());
    let query = Query { since_ms: Some(0), until_ms: Some(720 * HOUR_MS), by: Period::Total, tenant: None };
    let ledgers = [(ledger.clone(), ledger.list().await.unwrap())];
    for only in [Some(tenants[0]), None].repeat(3) {
        let start = Instant::now();
        let rows = query.run(&ledgers, only, 720).await.ok().unwrap().rows;
        println!("{} tenants: {:?}", rows.len(), start.elapsed());
        assert!(rows.iter().all(|row| row.used.counts.requests == 720));
    }
}
