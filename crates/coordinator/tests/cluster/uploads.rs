//! Uploads share the control bucket with the leader's log, and give way to it.

use tokio::sync::Semaphore;

use super::*;

/// Like MinIO, it refuses a request while it has too many.
struct Crowded {
    bucket: Bucket,
    room: Semaphore,
    refused_slots: Arc<AtomicU32>,
}

impl Crowded {
    async fn admit(&self, key: &str, bytes: usize) -> Result<(), BucketError> {
        let Ok(_room) = self.room.try_acquire() else {
            self.refused_slots.fetch_add(key.starts_with("control/logs/").into(), Relaxed);
            return Err(BucketError::Unavailable("429".into()));
        };
        sleep(Duration::from_millis(20 + bytes as u64 / 10_000)).await;
        Ok(())
    }
}

#[async_trait::async_trait]
impl Store for Crowded {
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.admit(key, content.len()).await?;
        self.bucket.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.admit(key, content.len()).await?;
        self.bucket.create(key, content).await
    }
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.bucket.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket.delete(keys).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket.list(prefix).await
    }
}

/// Ten nodes put 1,000 files at once. Returns how many of the leader's puts were refused, and how long it took.
async fn upload_in_bulk(bytes: usize, is_paced: bool) -> (u32, Duration) {
    let refused_slots = Arc::<AtomicU32>::default();
    let store = Crowded {
        bucket: Bucket::in_memory(),
        room: Semaphore::new(100),
        refused_slots: refused_slots.clone(),
    };
    let control = Bucket::new(BucketUrl::memory("control"), Arc::new(store));
    let cluster =
        Cluster { env: Env::paused(1), buckets: Buckets::new(control.clone()), network: Arc::default() };
    cluster.add_coordinator("c0");
    let nodes = Vec::from_iter((0..10).map(|number| cluster.add_node(&format!("n{number}"))));
    sleep(Duration::from_secs(5)).await;
    let (began, content) = (Instant::now(), Bytes::from(vec![0; bytes]));
    let upload = async |number: usize| {
        let bucket = if is_paced { nodes[number % 10].upload_bucket() } else { control.clone() };
        let key = format!("versions/{number}");
        leasehold_bucket::persist(&cluster.env, || bucket.put(&key, content.clone())).await.unwrap();
    };
    tokio::join!(futures::future::join_all((0..1000).map(upload)), cluster.add_tenant(1));
    assert_eq!(control.list("versions/").await.unwrap().len(), 1000);
    (refused_slots.load(Relaxed), began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_bulk_upload_leaves_room_in_the_store_for_the_leaders_log() {
    for bytes in [5_000, 2_000_000] {
        let (refused, unpaced_time) = upload_in_bulk(bytes, false).await;
        assert!(refused > 0, "the store has room for everything");
        let (refused, time) = upload_in_bulk(bytes, true).await;
        println!("{bytes} bytes: {unpaced_time:?} unpaced, {time:?} paced");
        assert_eq!(refused, 0);
        assert!(time < 3 * unpaced_time, "{time:?} against {unpaced_time:?}");
    }
}
