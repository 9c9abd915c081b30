//! A copy of the control bucket goes on without a log bucket, to which the original had moved its shards.

use super::{surveys::Failing, *};

const SHARD: ShardId = ShardId(0);

struct Fork {
    cluster: Cluster,
    control: Bucket,
    logs: Bucket,
    /// What the next processes read.
    reads: Format,
    starts: u32,
}

impl Fork {
    /// Its shards are with a node that logs to the control bucket.
    async fn new(reads: Format) -> Self {
        let (env, control) = (Env::paused(Env::system().random()), Bucket::in_memory());
        let cluster = Cluster { env, buckets: Buckets::new(control.clone()), network: Arc::default() };
        let mut fork = Self { cluster, control, logs: Bucket::in_memory(), reads, starts: 0 };
        fork.restart(true).await;
        fork.add_node("n0", false).await;
        fork.add_node("far", true).await.drain().await.unwrap();
        fork.cluster.kill("far");
        fork.cluster.add_tenant(1).await;
        sleep(Duration::from_secs(6)).await;
        fork
    }

    /// Every process ends, and a coordinator starts.
    async fn restart(&mut self, is_log_bucket_up: bool) {
        self.stop().await;
        let fails: fn(&str) -> bool = if is_log_bucket_up { |_| false } else { |_| true };
        let logs = Bucket::new(BucketUrl::memory("logs"), Arc::new(Failing(self.logs.clone(), fails)));
        self.cluster.buckets = Buckets::new(self.control.clone()).with(logs);
        self.starts += 1;
        let (Cluster { env, buckets, network }, address) =
            (&self.cluster, Address::from(format!("c{}", self.starts).as_str()));
        let config = CoordinatorConfig {
            reads: self.reads,
            upgrade_wait: Duration::from_secs(15),
            ..CoordinatorConfig::new(address.clone())
        };
        let coordinator = Coordinator::start(env.clone(), buckets.clone(), network.clone(), config);
        network.0.lock().insert(address, Process::Coordinator(coordinator));
    }

    async fn stop(&self) {
        self.cluster.network.0.lock().clear();
        sleep(Duration::from_secs(1)).await;
    }

    async fn add_node(&self, name: &str, is_far: bool) -> Member {
        let Cluster { env, buckets, network } = &self.cluster;
        let log_bucket = is_far.then(|| BucketUrl::memory("logs"));
        let config = NodeConfig { log_bucket, reads: self.reads, ..NodeConfig::new(name, name.into()) };
        let member = Member::start(env.clone(), buckets.clone(), network.clone(), config);
        network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
        member
    }

    /// Returns the shard's epoch.
    async fn serve(&mut self, is_log_bucket_up: bool) -> u64 {
        self.restart(is_log_bucket_up).await;
        let node = self.add_node("n0", false).await;
        sleep(Duration::from_secs(10)).await;
        node.incarnation().unwrap().1.serving_epoch(SHARD).expect("it is served").0
    }

    /// The same, by a node whose files every copy of the control bucket can find.
    async fn serve_far(&mut self) -> u64 {
        self.restart(true).await;
        let node = self.add_node("far", true).await;
        sleep(Duration::from_secs(10)).await;
        node.incarnation().unwrap().1.serving_epoch(SHARD).expect("it is served").0
    }

    async fn upgrade(&mut self) -> u64 {
        self.reads = Format::NEWEST;
        let epoch = self.serve(false).await;
        assert!(self.cluster.node("n0").format() < Format::V0_6);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(self.cluster.node("n0").format(), Format::NEWEST);
        epoch
    }

    /// Returns the last epoch, which is above any that the copy reaches.
    async fn move_far(&self) -> u64 {
        let mut owner = String::from("n0");
        for heir in (0..6).map(|number| format!("far{number}")) {
            self.add_node(&heir, true).await;
            self.cluster.node(&owner).drain().await.unwrap();
            self.cluster.kill(&std::mem::replace(&mut owner, heir));
        }
        sleep(Duration::from_secs(6)).await;
        self.cluster.node(&owner).epoch(SHARD).0
    }

    async fn copy(&self) -> Bucket {
        let copy = Bucket::in_memory();
        for file in self.control.list("").await.unwrap() {
            copy.put(&file.key, self.control.get(&file.key).await.unwrap()).await.unwrap();
        }
        copy
    }

    async fn assert_goes_on_from(&mut self, epoch: u64) {
        assert_eq!(self.serve(true).await, epoch + 1, "abandoned writes came back");
        let files = self.logs.list("state/").await.unwrap();
        assert!(files.iter().any(|file| file.key.ends_with(".passed-over")), "the other line may be swept");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_served_follows_no_file_of_the_original() {
    let mut fork = Fork::new(Format::NEWEST).await;
    let copy = fork.copy().await;
    fork.move_far().await;
    fork.control = copy;
    let epoch = fork.serve(false).await;
    fork.assert_goes_on_from(epoch).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_been_led_but_has_not_served_follows_them() {
    let mut fork = Fork::new(Format::NEWEST).await;
    let copy = fork.copy().await;
    let epoch = fork.move_far().await;
    fork.control = copy;
    fork.restart(false).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(fork.serve(true).await, epoch + 1);
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_an_upgrade_follows_them() {
    let mut fork = Fork::new(Format::V0_5).await;
    let copy = fork.copy().await;
    fork.serve(true).await;
    fork.upgrade().await;
    fork.serve(true).await;
    let epoch = fork.move_far().await;
    fork.control = copy;
    assert_eq!(fork.serve(true).await, epoch + 1);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_served_and_is_then_upgraded_follows_no_file_of_the_older_release() {
    let mut fork = Fork::new(Format::V0_5).await;
    let copy = fork.copy().await;
    fork.move_far().await;
    fork.control = copy;
    let epoch = fork.upgrade().await;
    fork.assert_goes_on_from(epoch).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_upgrade_follows_no_file_of_the_first() {
    let mut fork = Fork::new(Format::V0_5).await;
    let copy = fork.copy().await;
    fork.upgrade().await;
    fork.serve(true).await;
    fork.move_far().await;
    (fork.control, fork.reads) = (copy, Format::V0_5);
    let epoch = fork.serve(false).await;
    fork.reads = Format::NEWEST;
    fork.assert_goes_on_from(epoch).await;
}

#[tokio::test(start_paused = true)]
async fn a_later_copy_follows_the_files_of_an_earlier_one_that_followed_its_own() {
    for loses_its_first_leader in [false, true] {
        let mut fork = Fork::new(Format::NEWEST).await;
        fork.move_far().await;
        let earlier = fork.copy().await;
        fork.serve_far().await;
        let later = std::mem::replace(&mut fork.control, earlier);
        if loses_its_first_leader {
            fork.restart(true).await;
            sleep(Duration::from_secs(10)).await;
        }
        let epoch = fork.serve_far().await;
        let earlier = std::mem::replace(&mut fork.control, later);
        assert_eq!(fork.serve_far().await, epoch + 1, "the earlier copy's writes were undone");
        fork.control = earlier;
        assert_eq!(fork.serve_far().await, epoch + 2, "the later copy's writes were undone");
    }
}

/// A map in format 4 has nowhere to say whose files it has followed.
#[tokio::test(start_paused = true)]
#[should_panic = "the earlier copy's writes were undone"]
async fn expected_failure_a_later_copy_follows_the_files_of_one_from_before_the_upgrade() {
    let mut fork = Fork::new(Format::V0_5).await;
    fork.move_far().await;
    let earlier = fork.copy().await;
    fork.reads = Format::NEWEST;
    fork.serve_far().await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(fork.cluster.node("far").format(), Format::NEWEST);
    let later = std::mem::replace(&mut fork.control, earlier);
    let epoch = fork.serve_far().await;
    fork.control = later;
    assert_eq!(fork.serve_far().await, epoch + 1, "the earlier copy's writes were undone");
}

/// Neither line has recorded its descent.
#[tokio::test(start_paused = true)]
#[should_panic = "abandoned writes came back"]
async fn expected_failure_a_fork_within_format_4_is_told_apart() {
    let mut fork = Fork::new(Format::V0_5).await;
    let copy = fork.copy().await;
    fork.move_far().await;
    fork.control = copy;
    let epoch = fork.serve(false).await;
    fork.assert_goes_on_from(epoch).await;
}

#[tokio::test(start_paused = true)]
async fn a_descent_is_swept_with_its_owners_last_file() {
    let mut fork = Fork::new(Format::NEWEST).await;
    fork.serve(true).await;
    sleep(Duration::from_secs(300)).await;
    let (owner, _) = fork.cluster.node("n0").incarnation().unwrap();
    let files = fork.control.list("state/").await.unwrap().into_iter().map(|file| file.key);
    let descents = Vec::from_iter(files.filter(|key| key.ends_with(".descent")));
    assert!(matches!(&descents[..], [only] if only.contains(&owner.to_string())), "{descents:?}");
}
