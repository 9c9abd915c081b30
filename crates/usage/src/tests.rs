//! Slips and sums, on a store that misbehaves.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Listed, MemoryStore, Store};
use leasehold_model::{Counts, Env, TenantId, record::Record};
use parking_lot::Mutex;

use crate::{
    Period, Query, Report, Use,
    ledger::Ledger,
    slip::Slip,
    times::{HOUR_MS, HOURS_KEPT},
    writer::Writer,
};

/// Midnight on 1 January 2027.
const START: u64 = 499_656;

#[derive(Clone, Copy, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    /// A put fails, and lands later.
    Late,
    Blank,
}

#[derive(Default)]
struct Unruly {
    files: MemoryStore,
    fault: Mutex<Fault>,
    late: Mutex<Vec<(String, Bytes)>>,
}

#[async_trait::async_trait]
impl Store for Unruly {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.files.get(key, range).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        if *self.fault.lock() == Fault::Late {
            self.late.lock().push((key.into(), content));
            return Err(BucketError::Unavailable("no answer".into()));
        }
        self.files.put(key, content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.files.create(key, content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        if *self.fault.lock() == Fault::Blank { Ok(Vec::new()) } else { self.files.list(prefix).await }
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.files.delete(keys).await
    }
}

impl Unruly {
    async fn land_late_puts(&self) {
        let late = std::mem::take(&mut *self.late.lock());
        for (key, content) in late {
            self.files.put(&key, content).await.unwrap();
        }
    }

    async fn keys(&self, prefix: &str) -> Vec<String> {
        let keys = self.files.list(prefix).await.unwrap().into_iter().map(|file| file.key);
        keys.filter(|key| !key.contains("probe")).collect()
    }
}

fn ledger() -> (Arc<Unruly>, Ledger) {
    let store = Arc::new(Unruly::default());
    (store.clone(), Ledger { env: Env::system(), bucket: Bucket::new(BucketUrl::memory("control"), store) })
}

fn used(tenant: u8, amount: u64) -> (TenantId, Use) {
    let operations = [("kv".into(), amount)].into();
    let counts =
        Counts { requests: amount, cpu_microseconds: 2 * amount, egress_bytes: 3 * amount, operations };
    let stored_bytes = [("r2".into(), amount)].into();
    (TenantId([tenant; 16]), Use { tenant: format!("tenant-{tenant}"), counts, stored_bytes })
}

/// Says whether it was saved.
async fn count(writer: &Writer, hour: u64, tenant: u8, amount: u64) -> bool {
    writer.turn_to(START + hour);
    writer.add([used(tenant, amount)]);
    writer.save().await.is_ok()
}

async fn report(ledger: &Ledger, hours: Range<u64>, by: Period, only: Option<u8>) -> Option<Report> {
    let [since_ms, until_ms] = [hours.start, hours.end].map(|hour| Some((START + hour) * HOUR_MS));
    let query = Query { tenant: None, since_ms, until_ms, by };
    let ledgers = [(ledger.clone(), ledger.list().await.ok()?)];
    query.run(&ledgers, only.map(|it| TenantId([it; 16])), START + 10_000).await.ok()
}

async fn requests(ledger: &Ledger, hours: Range<u64>, by: Period, only: Option<u8>) -> Vec<u64> {
    let Report { rows, damaged } = report(ledger, hours, by, only).await.unwrap();
    assert_eq!(damaged, [""; 0]);
    rows.iter().map(|row| row.used.counts.requests).collect()
}

#[tokio::test]
async fn whichever_puts_land_late_nothing_is_lost_or_counted_twice() {
    for failures in 0..32 {
        let (store, ledger) = ledger();
        let writer = Writer::new(ledger.clone());
        // The clock is put back once.
        for (step, hour) in [0, 0, 1, 0, 1, 1].into_iter().enumerate() {
            let fails = failures >> step & 1 == 1;
            *store.fault.lock() = if fails { Fault::Late } else { Fault::None };
            assert_eq!(count(&writer, hour, 1, 1 << step).await, !fails);
        }
        if failures % 3 == 0 {
            ledger.tidy(START + 9).await.unwrap();
        }
        store.land_late_puts().await;
        assert_eq!(requests(&ledger, 0..2, Period::Hour, None).await, [11, 52], "{failures:b}");
    }
}

#[tokio::test]
async fn sums_change_no_figure_though_two_nodes_make_them_or_one_stops_or_a_slip_is_late() {
    let (store, ledger) = ledger();
    let [first, second, late] = [(); 3].map(|()| Writer::new(ledger.clone()));
    for (writer, tenant, amount) in [(&first, 1, 1), (&first, 9, 2), (&second, 1, 4)] {
        count(writer, 0, tenant, amount).await;
    }
    let (listing, mut slips) = (ledger.list().await.unwrap(), Vec::new());
    for key in store.keys("usage/slips/").await {
        slips.push((key.clone(), store.get(&key, None).await.unwrap()));
    }
    ledger.tidy(START + 2).await.unwrap();
    assert_eq!(store.keys("usage/sums/").await.len(), 0);
    tokio::try_join!(ledger.tidy(START + 3), ledger.tidy(START + 3)).unwrap();
    assert_eq!(store.keys("usage/slips/").await.len(), 0);
    assert_eq!(requests(&ledger, 0..1, Period::Hour, None).await, [5, 2]);
    let overtaken = ledger.read(START, &listing, None).await.unwrap();
    assert_eq!((overtaken.slip.tenants.len(), overtaken.damaged.len()), (2, 0));

    // As if it had stopped among the parts.
    *store.late.lock() = slips;
    store.land_late_puts().await;
    store.delete(store.keys("usage/sums/").await.split_off(4)).await.unwrap();
    count(&late, 0, 1, 8).await;
    count(&late, 0, 9, 16).await;
    for _ in 0..3 {
        assert_eq!(requests(&ledger, 0..1, Period::Hour, None).await, [13, 18]);
        assert_eq!(requests(&ledger, 0..1, Period::Hour, Some(9)).await, [18]);
        ledger.tidy(START + 3).await.unwrap();
    }
}

#[tokio::test]
async fn periods_add_up_and_old_hours_expire() {
    let (_, ledger) = ledger();
    let writer = Writer::new(ledger.clone());
    for (hour, amount) in [(22, 1), (23, 4), (24, 2), (25, 8)] {
        count(&writer, hour, 1, amount).await;
        // It shares a part with the first.
        count(&writer, hour, 17, 100).await;
    }
    assert_eq!(requests(&ledger, 0..48, Period::Day, Some(1)).await, [5, 10]);
    let total = report(&ledger, 0..25, Period::Total, Some(1)).await.unwrap().rows.remove(0);
    let stored = [total.used.stored_bytes["r2"], total.stored_byte_hours["r2"]];
    assert_eq!(
        (&*total.from, total.used.counts, stored),
        ("2027-01-01T00:00:00Z", used(1, 7).1.counts, [4, 7])
    );
    assert!(report(&ledger, 0..3000, Period::Total, None).await.is_none());
    ledger.tidy(START + 24 + HOURS_KEPT).await.unwrap();
    assert_eq!(requests(&ledger, 0..48, Period::Hour, Some(1)).await, [2, 8]);
}

#[tokio::test(start_paused = true)]
async fn neither_damage_nor_a_blank_listing_passes_for_no_use() {
    let (store, ledger) = ledger();
    count(&Writer::new(ledger.clone()), 0, 1, 1).await;
    let keys = store.keys("usage/slips/").await;
    store.put(&keys[0], "?".into()).await.unwrap();
    ledger.tidy(START + 3).await.unwrap();
    assert_eq!(report(&ledger, 0..1, Period::Hour, None).await.unwrap().damaged, keys);
    *store.fault.lock() = Fault::Blank;
    assert!(report(&ledger, 0..1, Period::Hour, None).await.is_none());
}

#[test]
fn the_format_is_stable() {
    let slip = Slip { tenants: [used(1, 7)].into(), writers: [u64::MAX].into() };
    assert_eq!(Slip::decode(include_bytes!("../golden/slip")), Ok(slip));
}
