//! The store loses control files. The cluster then has all its changes, or no leader.

use super::*;

async fn tenants(cluster: &Cluster) -> Result<usize, String> {
    let saved = read_saved(&cluster.env, cluster.buckets.control()).await;
    Ok(saved.map_err(|error| error.to_string())?.expect("a cluster has used it").catalog.tenants().count())
}

async fn keys(cluster: &Cluster, prefix: &str) -> Vec<String> {
    cluster.buckets.control().list(prefix).await.unwrap().into_iter().map(|file| file.key).collect()
}

/// Adds a second tenant, kills the leader, and deletes the files that it has begun since the first.
async fn lose_the_tail(cluster: &Cluster) -> Vec<(String, Bytes)> {
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(1)).await;
    let (earlier, control) = (keys(cluster, "control/logs/").await, cluster.buckets.control());
    cluster.add_tenant(2).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill("c0");
    sleep(Duration::from_secs(1)).await;
    let mut tail = Vec::new();
    for key in keys(cluster, "control/logs/").await.into_iter().filter(|key| !earlier.contains(key)) {
        tail.push((key.clone(), control.get(&key).await.unwrap()));
        control.delete(vec![key]).await.unwrap();
    }
    tail
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_lost_its_tail_has_no_leader_until_that_is_put_back() {
    let cluster = Cluster::start(1).await;
    let tail = lose_the_tail(&cluster).await;
    cluster.kill("n0");
    assert!(tenants(&cluster).await.is_err_and(|error| error.contains("control/logs/ ends at")));

    cluster.add_coordinator("c1");
    let node = cluster.add_node("n1");
    assert!(tokio::time::timeout(Duration::from_secs(200), node.ready()).await.is_err());

    for (key, content) in tail {
        cluster.buckets.control().put(&key, content).await.unwrap();
    }
    node.ready().await;
    assert_eq!(node.catalog().tenants().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_ahead_of_the_whole_bucket_stops_its_leader() {
    let cluster = Cluster::start(1).await;
    lose_the_tail(&cluster).await;
    cluster.buckets.control().delete(vec!["control/reached".into()]).await.unwrap();
    cluster.add_coordinator("c1");
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.node("n0").status().await.is_err());
    assert!(tenants(&cluster).await.is_err());
    assert_eq!(cluster.call("n0", cluster.shard_on("n0")).await.unwrap(), "n0");
}

#[tokio::test(start_paused = true)]
async fn a_change_outlives_any_one_missing_file_though_its_leader_dies_at_once() {
    for index in 0.. {
        let cluster = Cluster::start(2).await;
        let Some(key) = files_of_a_dead_leader(&cluster).await.into_iter().nth(index) else {
            return assert!(index > 10, "there were only {index} files");
        };
        cluster.buckets.control().delete(vec![key.clone()]).await.unwrap();
        assert_eq!(tenants(&cluster).await, Ok(2), "{key}");
        cluster.add_coordinator("c1");
        let status = cluster.node("n0").status().await.expect(&key);
        assert_eq!((status.term, status.nodes.len(), status.groups[0].tenants), (2, 2, 2), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_starts_while_the_claim_is_missing_leaves_the_leader_alone() {
    let cluster = Cluster::start(1).await;
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(100)).await;
    cluster.buckets.control().delete(keys(&cluster, "control/terms/").await).await.unwrap();
    cluster.add_coordinator("c1");
    sleep(Duration::from_secs(2)).await;
    assert_eq!(keys(&cluster, "control/terms/").await, [""; 0], "the term was won twice");
    assert_eq!(tenants(&cluster).await, Ok(1));
    assert_eq!(cluster.node("n0").status().await.unwrap().leader, "c0".into());
}

/// Every listing is empty.
struct Blank(Bucket);

#[async_trait::async_trait]
impl Store for Blank {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, _: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(Vec::new())
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.0.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.0.create(key, content).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn blank_listings_never_found_a_cluster_a_second_time() {
    for is_log_lost in [false, true] {
        let mut cluster = Cluster::start(1).await;
        cluster.add_tenant(1).await;
        sleep(Duration::from_secs(100)).await;
        ["c0", "n0"].into_iter().for_each(|process| cluster.kill(process));
        let control = cluster.buckets.control().clone();
        if is_log_lost {
            control.delete(keys(&cluster, "control/logs/").await).await.unwrap();
        }
        cluster.buckets = Buckets::new(Bucket::new(control.url().clone(), Arc::new(Blank(control))));
        cluster.add_coordinator("c1");
        let node = cluster.add_node("n1");
        let joined = tokio::time::timeout(Duration::from_secs(60), node.ready()).await;
        assert_eq!(joined.ok().map(|_| node.catalog().tenants().count()), (!is_log_lost).then_some(1));
    }
}
