//! A quiet node puts nothing, so it doesn't know that it has lost its store.

use super::*;

/// While it is set, no request reaches the store.
struct Severed(Bucket, Arc<AtomicBool>);

impl Severed {
    fn reach(&self) -> Result<&Bucket, BucketError> {
        if self.1.load(Relaxed) { Err(BucketError::Unavailable("cut off".into())) } else { Ok(&self.0) }
    }
}

#[async_trait::async_trait]
impl Store for Severed {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.reach()?.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.reach()?.list(prefix).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.reach()?.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.reach()?.create(key, content).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.reach()?.delete(keys).await
    }
}

fn severable(bucket: &Bucket) -> (Bucket, Arc<AtomicBool>) {
    let is_cut = Arc::<AtomicBool>::default();
    (Bucket::new(bucket.url().clone(), Arc::new(Severed(bucket.clone(), is_cut.clone()))), is_cut)
}

fn shard() -> ShardId {
    Jurisdiction::Eu.group().shards().next().unwrap()
}

impl Cluster {
    /// It has no nodes yet, and keeps each group on one.
    fn with_whole_groups(seed: u64, buckets: Buckets) -> Self {
        let (env, network) = (Env::paused(seed), Arc::<Network>::default());
        let config = CoordinatorConfig::new("c0".into());
        let coordinator = Coordinator::start(env.clone(), buckets.clone(), network.clone(), config);
        network.0.lock().insert("c0".into(), Process::Coordinator(coordinator));
        Self { env, buckets, network }
    }

    /// `n0` owns the shard. All the others but `n1` are then cut from the store.
    async fn mostly_without_the_store(seed: u64) -> Self {
        let (cluster, mut cuts) =
            (Self::with_whole_groups(seed, Buckets::new(Bucket::in_memory())), Vec::new());
        for number in 0..16 {
            let (view, is_cut) = severable(cluster.buckets.control());
            let (env, network) = (cluster.env.clone(), cluster.network.clone());
            Self { env, buckets: Buckets::new(view), network }.add_node(&format!("n{number}")).ready().await;
            assert_eq!(cluster.call("n0", shard()).await.unwrap(), "n0");
            cuts.push(is_cut);
        }
        sleep(Duration::from_secs(20)).await;
        cuts[2..].iter().for_each(|is_cut| is_cut.store(true, Relaxed));
        cluster
    }

    fn is_served_by(&self, name: &str) -> bool {
        self.node(name).incarnation().unwrap().1.serving_epoch(shard()).is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn a_jurisdictions_log_is_settled_by_the_one_node_that_still_reaches_the_store() {
    for seed in 0..4 {
        let cluster = Cluster::mostly_without_the_store(seed).await;
        let (dead, _) = cluster.node("n0").incarnation().unwrap();
        cluster.kill("n0");
        sleep(Duration::from_secs(6)).await;
        let mark = cluster.buckets.control().get(&format!("logs/{dead}/-sealed")).await;
        assert!(mark.is_ok_and(|mark| mark == "\n"), "the log is not sealed, with seed {seed}");
    }
}

/// An open bug. Each heir is found out only by its own adoption, in about 3 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the healthy node does not serve")]
async fn expected_failure_shards_pass_by_the_quiet_nodes_that_have_lost_the_store() {
    for seed in 0..32 {
        let cluster = Cluster::mostly_without_the_store(seed).await;
        cluster.kill("n0");
        sleep(Duration::from_secs(15)).await;
        assert!(cluster.is_served_by("n1"), "the healthy node does not serve");
    }
}

/// An heir there could neither adopt them nor be sealed.
#[tokio::test(start_paused = true)]
async fn a_jurisdictions_shards_pass_by_a_region_whose_bucket_is_down() {
    for seed in 0..32 {
        let url = BucketUrl::memory("far");
        let (far, is_down) = severable(&Bucket::new(url.clone(), Arc::new(MemoryStore::default())));
        let cluster = Cluster::with_whole_groups(seed, Buckets::new(Bucket::in_memory()).with(far));
        cluster.add_node("n0").ready().await;
        assert_eq!(cluster.call("n0", shard()).await.unwrap(), "n0");
        cluster.add_node("n1").ready().await;
        for name in ["f0", "f1", "f2"] {
            let (region, log_bucket, jurisdictions) =
                ("far".into(), Some(url.clone()), vec![Jurisdiction::Eu]);
            let config =
                NodeConfig { region, log_bucket, jurisdictions, ..NodeConfig::new(name, name.into()) };
            let member =
                Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
            cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
            member.ready().await;
        }
        sleep(Duration::from_secs(20)).await;
        is_down.store(true, Relaxed);
        sleep(Duration::from_secs(20)).await;
        cluster.kill("n0");
        sleep(Duration::from_secs(15)).await;
        assert!(cluster.is_served_by("n1"), "the healthy node does not serve");
    }
}
