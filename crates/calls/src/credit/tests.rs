//! Many callers and one owner, on paused time. Each caller waits 2 s.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::*;

const MS: Duration = Duration::from_millis(1);
const PATIENCE: Duration = Duration::from_secs(2);
const SELLER: TenantId = TenantId([1; 16]);
const OTHER: TenantId = TenantId([2; 16]);

/// It starts 1,000 of the seller's calls a second, in order, and refuses none.
#[derive(Default)]
struct Owner {
    process: tokio::sync::Mutex<()>,
    unstarted: AtomicUsize,
    most_unstarted: AtomicUsize,
    received: AtomicUsize,
}

struct Caller {
    credits: Credits,
    at_owner: Arc<Debtor>,
    owner: Arc<Owner>,
    one_way: Duration,
}

impl Caller {
    /// How long it took to start, if it did in time.
    async fn call(self: Arc<Self>, tenant: TenantId, object: ObjectId) -> Option<Duration> {
        let (began, owner) = (Instant::now(), &self.owner);
        let credit = self
            .credits
            .take(tenant, (object, Kind::default()), false, || began.elapsed() > PATIENCE)
            .await?;
        let start = async {
            sleep(self.one_way).await;
            let this = self.clone();
            let debt = self.at_owner.arrive(tenant, |credit| {
                tokio::spawn(async move {
                    sleep(this.one_way).await;
                    this.credits.set(tenant, credit);
                });
            });
            if tenant == SELLER {
                owner.received.fetch_add(1, Relaxed);
                owner.most_unstarted.fetch_max(owner.unstarted.fetch_add(1, Relaxed) + 1, Relaxed);
                let _process = owner.process.lock().await;
                sleep(MS).await;
                owner.unstarted.fetch_sub(1, Relaxed);
            }
            drop(debt);
            sleep(self.one_way).await;
        };
        credit.until(start).await;
        Some(began.elapsed()).filter(|took| *took <= PATIENCE)
    }
}

fn callers(count: usize, one_way: Duration) -> Vec<Arc<Caller>> {
    let (debtors, owner) = (Arc::<Debtors>::default(), Arc::<Owner>::default());
    let new = |_| {
        let at_owner = Debtor::new(debtors.clone());
        Arc::new(Caller { credits: Credits::default(), at_owner, owner: owner.clone(), one_way })
    };
    (0..count).map(new).collect()
}

/// For ten seconds. A third of the calls are to new carts, and the rest to 24 seat maps. Gives the times of those that started.
async fn offer(callers: &[Arc<Caller>], tenant: TenantId, rate: u32) -> Vec<Duration> {
    let call = |number: u32| {
        let (caller, mut id) = (callers[number as usize % callers.len()].clone(), [0; 32]);
        let object = if number.is_multiple_of(3) { 24 + number } else { number / 7 % 24 };
        id[..4].copy_from_slice(&object.to_le_bytes());
        tokio::spawn(async move {
            sleep(1000 * MS * number / rate).await;
            caller.call(tenant, ObjectId(id)).await
        })
    };
    join_all((0..10 * rate).map(call)).await.into_iter().filter_map(Result::unwrap).collect()
}

#[tokio::test(start_paused = true)]
async fn a_hundred_callers_with_ten_times_its_capacity_send_an_owner_only_what_it_can_start() {
    let callers = callers(100, MS);
    let (sale, other) = tokio::join!(offer(&callers, SELLER, 10_000), offer(&callers, OTHER, 100));
    let [received, backlog] =
        [&callers[0].owner.received, &callers[0].owner.most_unstarted].map(|it| it.load(Relaxed));
    eprintln!("{} started in time; the owner got {received}, and {backlog} at once", sale.len());
    assert!(sale.len() >= 9000 && received <= 12_000 && backlog <= 2 * BUDGET);
    assert_eq!(other, [2 * MS; 1000]);

    let afterwards = offer(&callers, SELLER, 500).await;
    assert_eq!(afterwards, [3 * MS; 5000]);
    assert!(
        callers.iter().all(|it| it.at_owner.tenants.lock().is_empty() && it.at_owner.all.0.lock().is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn callers_in_another_region_do_not_wait_for_an_owner_that_keeps_up() {
    for count in [1, 100] {
        let times = offer(&callers(count, 75 * MS), SELLER, 900).await;
        assert!(times.len() == 9000 && times.iter().all(|time| *time <= 152 * MS));
    }
}
