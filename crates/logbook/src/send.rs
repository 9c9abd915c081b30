//! Takes each second's entries to their tenants' keepers, and again until they are saved.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::body::Body;
use futures::future::join_all;
use leasehold_model::{Address, Format, Share, Shares, TenantId, record::Record};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Logbook, count_dropped,
    gather::Taken,
    keeper::{self, Delivery},
    page::{Folder, Part},
};

const INTERVAL: Duration = Duration::from_secs(1);
/// Compressed: for failures that are not saved yet, and again for the rest.
const WAITING_BYTES: u64 = 16 << 20;
/// Longer than a keeper takes to give up.
const ANSWER_PATIENCE: Duration = Duration::from_secs(45);
const GIVE_UP_AFTER: Duration = Duration::from_secs(600);
/// How long the last entries may keep a node from stopping.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

pub struct Outbox {
    /// For the rest, and for failures.
    room: [Shares; 2],
    unsent: Mutex<Vec<Waiting>>,
}

impl Default for Outbox {
    fn default() -> Self {
        Self { room: [(); 2].map(|()| Shares::new(WAITING_BYTES)), unsent: Mutex::default() }
    }
}

struct Waiting {
    folder: Folder,
    part: Part,
    entries: u64,
    told_of: u64,
    since: Instant,
    _room: Share,
}

impl Logbook {
    pub(crate) async fn send_forever(self: Arc<Self>) {
        loop {
            sleep(INTERVAL).await;
            for (keeper, parts) in self.due().await {
                let logbook = self.clone();
                tokio::spawn(async move { logbook.send(keeper, parts, false).await });
            }
        }
    }

    /// Saves what this node still has, as it stops.
    pub async fn finish(self: &Arc<Self>) {
        let sent =
            join_all(self.due().await.into_iter().map(|(keeper, parts)| self.send(keeper, parts, true)));
        _ = timeout(LAST_PATIENCE, async { tokio::join!(sent, self.keeper.take(Delivery::urging())) }).await;
    }

    /// By keeper.
    async fn due(self: &Arc<Self>) -> HashMap<Address, Vec<Waiting>> {
        let taken = self.gathered.take(self.env.wall_ms());
        // Nodes of 0.5.0 are no keepers, and would not erase a deleted tenant's entries.
        if !taken.is_empty() && self.member.format() >= Format::V0_6 {
            let logbook = self.clone();
            self.env.offload(move || logbook.compress(taken)).await;
        }
        let (mut due, mut keepers) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        let unsent = std::mem::take(&mut *self.outbox.unsent.lock());
        for waiting in unsent {
            let tenant = waiting.folder.tenant;
            match keepers.entry(tenant).or_insert_with(|| self.keeper_of(tenant)) {
                Some(keeper) if waiting.since.elapsed() < GIVE_UP_AFTER => {
                    due.entry(keeper.clone()).or_default().push(waiting);
                }
                Some(_) => self.give_up(tenant, waiting.entries, waiting.told_of),
                None => {}
            }
        }
        due
    }

    fn compress(&self, taken: Vec<Taken>) {
        let mut compressor = zstd::bulk::Compressor::new(1).expect("the level is valid");
        for Taken { folder, lines, told_of } in taken {
            let (part, entries) = (lines.compress(self.env.random(), &mut compressor), lines.entries);
            let room = &self.outbox.room[usize::from(folder.has_failures)];
            match room.take(folder.tenant, part.compressed_bytes() + 256) {
                Some(_room) => {
                    let waiting = Waiting { folder, part, entries, told_of, since: Instant::now(), _room };
                    self.outbox.unsent.lock().push(waiting);
                }
                None => self.give_up(folder.tenant, entries, told_of),
            }
        }
    }

    fn give_up(&self, tenant: TenantId, entries: u64, told_of: u64) {
        let own = entries - u64::from(told_of > 0);
        count_dropped(own);
        self.gathered.with(tenant, |book| book.note_dropped(own + told_of));
    }

    /// `None` for a tenant that has been deleted. Nodes may disagree for a moment, which only makes more pages.
    fn keeper_of(&self, tenant: TenantId) -> Option<Address> {
        let nodes = self.member.home_nodes(self.member.catalog().tenant(tenant)?.group);
        let seed = u64::from_le_bytes(std::array::from_fn(|index| tenant.0[index]));
        let keeper = nodes.iter().max_by_key(|node| xxh3_64_with_seed(node.name.as_bytes(), seed));
        Some(keeper.map_or(self.member.address(), |node| &node.address).clone())
    }

    async fn send(&self, keeper: Address, parts: Vec<Waiting>, is_urgent: bool) {
        let delivery =
            Delivery { parts: parts.iter().map(|it| (it.folder, it.part.clone())).collect(), is_urgent };
        let answer = if keeper == *self.member.address() {
            Some(self.keeper.take(delivery).await)
        } else {
            tokio::select! {
                answer = self.post(&keeper, delivery) => answer,
                () = self.member.until_silent(&keeper) => None,
                () = sleep(ANSWER_PATIENCE) => None,
            }
        };
        let mut answer = answer.into_iter().flatten();
        for waiting in parts {
            match answer.next() {
                Some(true) => metrics::counter!("leasehold_logbook_saved_total").increment(waiting.entries),
                _ => self.outbox.unsent.lock().push(waiting),
            }
        }
    }

    async fn post(&self, keeper: &Address, delivery: Delivery) -> Option<Vec<bool>> {
        let request = http::Request::post(keeper::PATH).body(Body::from(delivery.encode())).ok()?;
        let answer = self.peers.request(keeper, request).await.ok()?.into_body();
        serde_json::from_slice(&axum::body::to_bytes(answer, usize::MAX).await.ok()?).ok()
    }
}
