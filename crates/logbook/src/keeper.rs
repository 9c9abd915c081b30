//! Saves the parts that nodes send, many in one page, and tells each sender which of its own are saved.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    routing::post,
};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use http::StatusCode;
use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::{Env, Format, Share, Shares, TenantId, record::Record};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

use crate::page::{Folder, HOUR_MS, Page, Part};

pub const PATH: &str = "/logbook/parts";
/// Failures are saved in every round, and the rest in every other. Rounds set how many files a search reads.
const ROUND: Duration = Duration::from_secs(5);
const ROUND_PATIENCE: Duration = Duration::from_secs(15);
/// Few, since objects' writes go to the same store.
const PUTS_AT_ONCE: usize = 8;
/// Of lines, before compression.
const PAGE_BYTES: usize = 8 << 20;
/// Compressed: for failures, and again for the rest.
const WAITING_BYTES: u64 = 32 << 20;

#[derive(Serialize, Deserialize)]
pub struct Delivery {
    pub parts: Vec<(Folder, Part)>,
    /// Its sender is stopping.
    pub is_urgent: bool,
}

impl Record for Delivery {
    const MAGIC: [u8; 4] = *b"LHld";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

impl Delivery {
    /// Only has the keeper save what it holds.
    pub fn urging() -> Self {
        Self { parts: Vec::new(), is_urgent: true }
    }
}

pub struct Keeper {
    env: Env,
    bucket: Bucket,
    /// For the rest, and for failures.
    room: [Shares; 2],
    open: Mutex<Open>,
    urged: Notify,
    /// Recent folders whose signs this node has put.
    signed: Mutex<HashSet<Folder>>,
}

#[derive(Default)]
struct Open {
    drafts: HashMap<Folder, Vec<Draft>>,
    /// Each is dropped at the end of the next round.
    urgers: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Draft {
    page: Page,
    length: usize,
    senders: Vec<(oneshot::Sender<()>, Share)>,
}

impl Keeper {
    pub fn new(env: Env, bucket: Bucket) -> Self {
        let room = [(); 2].map(|()| Shares::new(WAITING_BYTES));
        Self { env, bucket, room, open: Mutex::default(), urged: Notify::new(), signed: Mutex::default() }
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let take = async |State::<Arc<Self>>(keeper), body: Bytes| match Delivery::decode(&body) {
            Ok(delivery) => Ok(Json(keeper.take(delivery).await)),
            Err(_) => Err(StatusCode::BAD_REQUEST),
        };
        let limit = DefaultBodyLimit::max(2 * WAITING_BYTES as usize);
        Router::new().route(PATH, post(take).layer(limit)).with_state(self.clone())
    }

    /// Says of each part whether it is saved.
    pub async fn take(&self, Delivery { parts, is_urgent }: Delivery) -> Vec<bool> {
        let saved = Vec::from_iter(parts.into_iter().map(|(folder, part)| self.add(folder, part)));
        if is_urgent {
            let (urger, round) = oneshot::channel();
            self.open.lock().urgers.push(urger);
            self.urged.notify_one();
            _ = round.await;
        }
        join_all(saved).await.iter().map(Result::is_ok).collect()
    }

    fn add(&self, folder: Folder, part: Part) -> oneshot::Receiver<()> {
        let (sender, saved) = oneshot::channel();
        let room = &self.room[usize::from(folder.has_failures)];
        let Some(room) = room.take(folder.tenant, part.compressed_bytes() + 256) else { return saved };
        let mut open = self.open.lock();
        let drafts = open.drafts.entry(folder).or_default();
        if drafts.last().is_none_or(|draft| draft.length >= PAGE_BYTES) {
            drafts.push(Draft::default());
        }
        let draft = drafts.last_mut().expect("there is one by now");
        draft.length += part.length;
        draft.page.0.push(part);
        draft.senders.push((sender, room));
        saved
    }

    pub async fn save_forever(self: Arc<Self>, is_deleted: impl Fn(TenantId) -> bool) {
        for is_even in [false, true].into_iter().cycle() {
            _ = timeout(ROUND, self.urged.notified()).await;
            let (mut due, _urgers) = {
                let Open { drafts, urgers } = &mut *self.open.lock();
                let due = drafts.extract_if(|folder, _| folder.has_failures || is_even || !urgers.is_empty());
                let due = due.flat_map(|(folder, drafts)| drafts.into_iter().map(move |it| (folder, it)));
                (Vec::from_iter(due), std::mem::take(urgers))
            };
            due.sort_by_key(|(folder, _)| !folder.has_failures);
            let round = stream::iter(due).for_each_concurrent(PUTS_AT_ONCE, async |(folder, draft)| {
                if is_deleted(folder.tenant) {
                    return;
                }
                match self.save(folder, draft.page).await {
                    Ok(()) => draft.senders.into_iter().for_each(|(sender, _)| _ = sender.send(())),
                    Err(error) => tracing::debug!(%error, "a page of the logbook is not saved"),
                }
            });
            _ = timeout(ROUND_PATIENCE, round).await;
        }
    }

    async fn save(&self, folder: Folder, page: Page) -> Result<(), BucketError> {
        let page = self.env.offload(|| page.joined()).await;
        if !self.signed.lock().contains(&folder) {
            self.bucket.put(&folder.sign(), Bytes::new()).await?;
            let (mut signed, hour) = (self.signed.lock(), self.env.wall_ms() / HOUR_MS);
            signed.insert(folder);
            // A sweep may take the sign of an older one.
            signed.retain(|folder| folder.hour + 1 >= hour);
        }
        self.bucket.put(&page.key(folder, self.env.random()), page.encode()).await
    }
}
