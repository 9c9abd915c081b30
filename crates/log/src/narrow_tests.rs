//! A writer on a link that behaves as TCP does behind a narrow queue.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Listed, MemoryStore, Progress, Store};
use leasehold_model::{Env, Slot};
use tokio::time::{Instant, sleep};

use crate::{Log, LogWriter};

const SLOTS: u64 = 8;

/// Puts take the link one at a time, for 2 s each. The first loses its connection, and so goes last.
#[derive(Default)]
struct Narrow {
    files: MemoryStore,
    link: tokio::sync::Mutex<()>,
    puts: AtomicU64,
    is_cut: AtomicBool,
    /// Each put takes a tenth of a second instead, and the first lands with no answer.
    is_wide: bool,
}

#[async_trait::async_trait]
impl Store for Narrow {
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let is_first = self.puts.fetch_add(1, Relaxed) == 0;
        if self.is_wide {
            sleep(Duration::from_millis(100)).await;
            Progress::current().iter().for_each(Progress::note);
            let answer = self.files.create(key, content).await;
            return if is_first { std::future::pending().await } else { answer };
        }
        if is_first {
            return Err(BucketError::Unavailable("timed out connecting".into()));
        }
        let turn = self.link.lock().await;
        for _ in 0..20 {
            sleep(Duration::from_millis(100)).await;
            if self.is_cut.load(Relaxed) {
                return std::future::pending().await;
            }
            Progress::current().iter().for_each(Progress::note);
        }
        drop(turn);
        // Its last bytes are in the queue.
        sleep(Duration::from_secs(3)).await;
        self.files.create(key, content).await
    }
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.files.get(key, range).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.files.put(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.files.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.files.delete(keys).await
    }
}

fn start_large_write() -> (Arc<Narrow>, LogWriter) {
    let store = Arc::new(Narrow::default());
    let bucket = Bucket::new(BucketUrl::memory("narrow"), store.clone());
    let writer = Log::new(Env::paused(0), bucket, "log").writer(16);
    (0..SLOTS).for_each(|_| _ = writer.append("segment".into()));
    (store, writer)
}

#[tokio::test(start_paused = true)]
async fn puts_that_share_a_link_unevenly_are_sent_once_and_none_is_failing() {
    let (store, writer) = start_large_write();
    sleep(Duration::from_secs(1)).await;
    let mut progress = writer.progress();
    let end = *progress
        .wait_for(|now| now.failing_since.is_some() || now.saved_through == Slot(SLOTS))
        .await
        .unwrap();
    assert_eq!((end.failing_since, store.puts.load(Relaxed)), (None, SLOTS + 1));
}

#[tokio::test(start_paused = true)]
async fn a_narrow_link_that_is_cut_is_failing_within_five_seconds() {
    let (store, writer) = start_large_write();
    sleep(Duration::from_secs(5)).await;
    store.is_cut.store(true, Relaxed);
    let cut = Instant::now();
    writer.progress().wait_for(|now| now.failing_since.is_some()).await.unwrap();
    assert!(cut.elapsed() <= Duration::from_secs(5), "{:?}", cut.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_lost_answer_is_made_up_for_while_later_puts_move() {
    let store = Arc::new(Narrow { is_wide: true, ..Narrow::default() });
    let writer = Log::new(Env::paused(0), Bucket::new(BucketUrl::memory("wide"), store), "log").writer(16);
    let first = writer.append("segment".into());
    let others = async {
        for _ in 0..5 {
            sleep(Duration::from_millis(350)).await;
            writer.append("segment".into());
        }
    };
    tokio::select! {
        saved = writer.saved(first) => saved.unwrap(),
        () = others => panic!("it was not sent again"),
    }
}
