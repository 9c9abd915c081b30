//! A restarted cluster serves though its leader can't read all of a log bucket.

use super::*;

/// Fails the requests for some keys, and every listing if that includes the folder.
pub struct Failing(pub Bucket, pub fn(&str) -> bool);

impl Failing {
    fn at(&self, key: &str) -> Result<&Bucket, BucketError> {
        if self.1(key) { Err(BucketError::Unavailable("503".into())) } else { Ok(&self.0) }
    }
}

#[async_trait::async_trait]
impl Store for Failing {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.at(key)?.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.at(prefix)?.list(prefix).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.at(key)?.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.at(key)?.create(key, content).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.at("")?.delete(keys).await
    }
}

async fn restart(fails_for_leader: fn(&str) -> bool) {
    let (mut cluster, url, logs) = (Cluster::start(0).await, BucketUrl::memory("logs"), Bucket::in_memory());
    let control = cluster.buckets.control().clone();
    let view = |fails| {
        Buckets::new(control.clone()).with(Bucket::new(url.clone(), Arc::new(Failing(logs.clone(), fails))))
    };
    let never: fn(&str) -> bool = |_| false;
    for (coordinator, name, fails) in [("c1", "n0", never), ("c2", "n1", fails_for_leader)] {
        cluster.network.0.lock().clear();
        cluster.buckets = view(fails);
        cluster.add_coordinator(coordinator);
        let config = NodeConfig { log_bucket: Some(url.clone()), ..NodeConfig::new(name, name.into()) };
        let member = Member::start(cluster.env.clone(), view(never), cluster.network.clone(), config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
        if name == "n0" {
            cluster.add_tenant(1).await;
        }
        sleep(Duration::from_secs(12)).await;
        assert!(member.incarnation().unwrap().1.serving_epoch(ShardId(0)).is_some(), "{name} serves nothing");
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_the_store_cannot_read_do_not_stop_a_restart() {
    restart(|key| key.starts_with("state/") && key.ends_with(".assigned")).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_that_is_cut_from_a_log_bucket_has_a_node_there_settle_the_dead_one() {
    restart(|_| true).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_state_gives_out_no_shard_while_the_bucket_that_it_has_gone_to_is_down() {
    let (mut cluster, url, logs) = (Cluster::start(0).await, BucketUrl::memory("logs"), Bucket::in_memory());
    let control = cluster.buckets.control().clone();
    let view = |fails| {
        Buckets::new(control.clone()).with(Bucket::new(url.clone(), Arc::new(Failing(logs.clone(), fails))))
    };
    let add_far_node = async |cluster: &Cluster| {
        let config = NodeConfig { log_bucket: Some(url.clone()), ..NodeConfig::new("far", "far".into()) };
        let member =
            Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
        cluster.network.0.lock().insert("far".into(), Process::Node(member.clone()));
        member.ready().await;
    };
    let restart = async |cluster: &mut Cluster, buckets, coordinator| {
        cluster.network.0.lock().clear();
        cluster.buckets = buckets;
        cluster.add_coordinator(coordinator);
        cluster.add_node("n0").ready().await;
    };
    let never: fn(&str) -> bool = |_| false;
    restart(&mut cluster, view(never), "c1").await;
    add_far_node(&cluster).await;
    cluster.node("far").drain().await.unwrap();
    cluster.kill("far");
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(6)).await;
    let mut copy = Vec::new();
    for file in control.list("control/").await.unwrap() {
        copy.push((control.get(&file.key).await.unwrap(), file.key));
    }
    add_far_node(&cluster).await;
    // The hand-over's estate is swept.
    sleep(Duration::from_secs(130)).await;
    let moved = cluster.shard_on("far");
    let epoch = cluster.node("n0").epoch(moved);
    cluster.network.0.lock().clear();
    sleep(Duration::from_secs(1)).await;
    control
        .delete(control.list("control/").await.unwrap().into_iter().map(|it| it.key).collect())
        .await
        .unwrap();
    for (content, key) in copy {
        control.put(&key, content).await.unwrap();
    }

    restart(&mut cluster, view(|_| true), "c2").await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.node("n0").incarnation().unwrap().1.serving_epoch(moved), None);
    assert!(cluster.node("n0").status().await.unwrap().behind.is_some());
    restart(&mut cluster, view(never), "c3").await;
    sleep(Duration::from_secs(20)).await;
    assert!(cluster.node("n0").incarnation().unwrap().1.serving_epoch(moved) > Some(epoch));
}

/// The shards were on a node that logs to the control bucket, so only their new bucket shows that they have moved.
#[tokio::test(start_paused = true)]
async fn a_leader_on_an_old_copy_that_is_cut_from_a_log_bucket_follows_the_moves_there() {
    let (mut cluster, url, logs) = (Cluster::start(0).await, BucketUrl::memory("logs"), Bucket::in_memory());
    let control = cluster.buckets.control().clone();
    let view = |fails| {
        Buckets::new(control.clone()).with(Bucket::new(url.clone(), Arc::new(Failing(logs.clone(), fails))))
    };
    let never: fn(&str) -> bool = |_| false;
    let add_far_node = async |cluster: &Cluster| {
        let config = NodeConfig { log_bucket: Some(url.clone()), ..NodeConfig::new("far", "far".into()) };
        let member = Member::start(cluster.env.clone(), view(never), cluster.network.clone(), config);
        cluster.network.0.lock().insert("far".into(), Process::Node(member.clone()));
        member.ready().await;
    };
    cluster.network.0.lock().clear();
    cluster.buckets = view(never);
    cluster.add_coordinator("c1");
    cluster.add_node("n0").ready().await;
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(6)).await;
    let mut copy = Vec::new();
    for file in control.list("").await.unwrap() {
        copy.push((control.get(&file.key).await.unwrap(), file.key));
    }
    add_far_node(&cluster).await;
    cluster.node("n0").drain().await.unwrap();
    sleep(Duration::from_secs(6)).await;
    let epoch = cluster.node("far").epoch(ShardId(0));
    cluster.network.0.lock().clear();
    sleep(Duration::from_secs(1)).await;
    control.delete(control.list("").await.unwrap().into_iter().map(|it| it.key).collect()).await.unwrap();
    for (content, key) in copy {
        control.put(&key, content).await.unwrap();
    }

    cluster.buckets = view(|_| true);
    cluster.add_coordinator("c2");
    add_far_node(&cluster).await;
    sleep(Duration::from_secs(20)).await;
    assert!(cluster.node("far").incarnation().unwrap().1.serving_epoch(ShardId(0)) > Some(epoch));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_gone_holds_up_no_restart_though_an_owner_never_heard_of_its_shards() {
    let (mut cluster, url, logs) = (Cluster::start(0).await, BucketUrl::memory("logs"), Bucket::in_memory());
    let control = cluster.buckets.control().clone();
    let view = |fails| {
        Buckets::new(control.clone()).with(Bucket::new(url.clone(), Arc::new(Failing(logs.clone(), fails))))
    };
    let never: fn(&str) -> bool = |_| false;
    cluster.network.0.lock().clear();
    cluster.buckets = view(never);
    cluster.add_coordinator("c1");
    for name in ["n0", "n1"] {
        cluster.add_node(name).ready().await;
    }
    let config = NodeConfig { log_bucket: Some(url.clone()), ..NodeConfig::new("far", "far".into()) };
    let far = Member::start(cluster.env.clone(), view(never), cluster.network.clone(), config);
    cluster.network.0.lock().insert("far".into(), Process::Node(far));
    cluster.node("far").ready().await;
    cluster.node("far").drain().await.unwrap();
    cluster.kill("far");
    for tenant in 1..=2 {
        cluster.add_tenant(tenant).await;
    }
    sleep(Duration::from_secs(6)).await;
    cluster.kill("n1");
    for tenant in 3..=4 {
        cluster.add_tenant(tenant).await;
    }
    cluster.network.0.lock().clear();

    cluster.buckets = view(|_| true);
    cluster.add_coordinator("c2");
    cluster.add_node("n0").ready().await;
    sleep(Duration::from_secs(12)).await;
    assert!(cluster.node("n0").incarnation().unwrap().1.serving_epoch(ShardId(0)).is_some());
}
