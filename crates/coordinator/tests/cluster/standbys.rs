//! A standby takes over without reading or writing the state whole, however long either would take.

use super::*;

/// While it is set, no snapshot can be read or written.
struct Stalled(Bucket, Arc<AtomicBool>);

impl Stalled {
    async fn reach(&self, key: &str) -> &Bucket {
        while key.contains("/snapshots/") && self.1.load(Relaxed) {
            sleep(Duration::from_millis(100)).await;
        }
        &self.0
    }
}

#[async_trait::async_trait]
impl Store for Stalled {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.reach(key).await.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.reach(key).await.put(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.0.create(key, content).await
    }
}

/// `c1` leads with four tenants, and has never reached a snapshot. The flag keeps it so.
async fn after_a_takeover() -> (Cluster, Arc<AtomicBool>) {
    let (mut cluster, is_stalled) = (Cluster::start(1).await, Arc::new(AtomicBool::new(true)));
    cluster.add_tenant(1).await;
    let control = cluster.buckets.control().clone();
    let stalled = Bucket::new(control.url().clone(), Arc::new(Stalled(control, is_stalled.clone())));
    let buckets = std::mem::replace(&mut cluster.buckets, Buckets::new(stalled));
    cluster.add_coordinator("c1");
    cluster.buckets = buckets;
    // The snapshot has one tenant, the standby two, and only the log all three.
    sleep(Duration::from_secs(35)).await;
    cluster.add_tenant(2).await;
    cluster.node("n0").commit(new_tenant(3, GroupId(0))).await.unwrap();
    cluster.kill("c0");
    let began = Instant::now();
    cluster.add_tenant(4).await;
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
    (cluster, is_stalled)
}

async fn tenants_of_a_new_node(cluster: &Cluster) -> Option<usize> {
    let node = cluster.add_node("new");
    tokio::time::timeout(Duration::from_secs(30), node.ready()).await.ok()?;
    Some(node.catalog().tenants().count())
}

#[tokio::test(start_paused = true)]
async fn a_standby_leads_without_a_snapshot_and_then_replaces_the_one_that_it_inherited() {
    let (cluster, is_stalled) = after_a_takeover().await;
    assert_eq!(tenants_of_a_new_node(&cluster).await, Some(4));
    let terms_with_snapshots = async || {
        sleep(Duration::from_secs(5)).await;
        let files = cluster.buckets.control().list("control/snapshots/").await.unwrap();
        Vec::from_iter(files.iter().map(|file| file.key[18..28].parse::<u64>().unwrap()))
    };
    assert_eq!(terms_with_snapshots().await, [1, 1]);
    is_stalled.store(false, Relaxed);
    assert_eq!(terms_with_snapshots().await, [2, 2]);
    let saved = read_saved(&cluster.env, cluster.buckets.control()).await.unwrap().unwrap();
    assert_eq!(saved.catalog, *cluster.node("n0").catalog());
}

#[tokio::test(start_paused = true)]
async fn any_one_file_may_be_lost_though_a_leader_dies_before_its_first_snapshot() {
    for index in 0.. {
        let (cluster, _is_stalled) = after_a_takeover().await;
        sleep(Duration::from_secs(1)).await;
        cluster.kill("c1");
        let control = cluster.buckets.control();
        let Some(Listed { key, .. }) = control.list("control/").await.unwrap().into_iter().nth(index) else {
            return assert!(index > 20, "there were only {index} files");
        };
        control.delete(vec![key.clone()]).await.unwrap();
        cluster.add_coordinator("c2");
        assert_eq!(tenants_of_a_new_node(&cluster).await, Some(4), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_does_not_lead_a_log_that_ends_before_what_it_has_seen() {
    let cluster = Cluster::start(1).await;
    cluster.add_coordinator("c1");
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(2)).await;
    let control = cluster.buckets.control();
    let kept = control.list("control/logs/").await.unwrap().len();
    cluster.add_tenant(2).await;
    sleep(Duration::from_secs(1)).await;
    ["c0", "n0"].into_iter().for_each(|process| cluster.kill(process));
    let tail = control.list("control/logs/").await.unwrap().into_iter().skip(kept).map(|file| file.key);
    control.delete(tail.chain(["control/reached".into()]).collect()).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(200), cluster.add_node("n1").ready()).await.is_err());
}
