use leasehold_model::Env;
use tempfile::TempDir;

use super::*;
use crate::{BucketUrl, Buckets};

struct Folders(TempDir);

impl Folders {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn bucket(&self, name: &str) -> Bucket {
        std::fs::create_dir_all(self.0.path().join(name)).unwrap();
        BucketUrl::folder(&self.0.path().join(name)).unwrap().open().unwrap()
    }

    async fn process_on(&self, name: &str) -> Process {
        let (control, mark) = (self.bucket(name), Mark::new(&Env::system(), &"host:1".into()));
        control.put(SECRET_CHECK, "sealed".into()).await.unwrap();
        mark.leave_in(&control).await.unwrap();
        Process { control, mark }
    }

    async fn copy(&self, from: &str, to: &str) {
        let (from, to) = (self.bucket(from), self.bucket(to));
        for file in from.list("").await.unwrap() {
            to.put(&file.key, from.get(&file.key).await.unwrap()).await.unwrap();
        }
    }
}

struct Process {
    control: Bucket,
    mark: Mark,
}

impl Process {
    async fn claim(&self, log: &Bucket, is_named: bool) -> Result<Option<BucketUrl>, String> {
        let named = async || Ok(Vec::from_iter(is_named.then(|| log.url().clone())));
        claim(&Env::system(), &self.control, self.mark, log.url(), named).await.map_err(|why| why.to_string())
    }

    fn open(&self, log: &Bucket) -> Bucket {
        Buckets::new(self.control.clone()).for_process(self.mark).open(log.url()).unwrap()
    }
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(outcome: Result<T, impl ToString>, words: &str) {
    let why = outcome.map_err(|why| why.to_string()).unwrap_err();
    assert!(why.contains(words), "{why}");
}

#[tokio::test]
async fn a_log_bucket_is_for_one_cluster() {
    let folders = Folders::new();
    let (first, second) = (folders.process_on("first").await, folders.process_on("second").await);
    let log = folders.bucket("log");
    assert_eq!(first.claim(&log, false).await, Ok(Some(log.url().clone())));
    first.open(&log).put("state/1", "kept".into()).await.unwrap();
    assert_eq!(folders.process_on("first").await.claim(&log, false).await, Ok(Some(log.url().clone())));

    assert_says(second.claim(&log, true).await, "belongs to the cluster of");
    assert_says(second.open(&log).delete(vec!["state/1".into()]).await, "belongs to the cluster of");
    assert_says(second.claim(&first.control, false).await, "another cluster's control bucket");
    assert_eq!(second.claim(&second.control, false).await, Ok(None));
    assert_eq!(log.get("state/1").await.unwrap(), "kept");
}

#[tokio::test]
async fn a_log_bucket_from_before_owners_goes_to_the_cluster_whose_state_names_it() {
    let folders = Folders::new();
    let (own, stranger) = (folders.process_on("own").await, folders.process_on("stranger").await);
    let log = folders.bucket("log");
    log.put("state/1", "old".into()).await.unwrap();
    assert_eq!(own.open(&log).get("state/1").await.unwrap(), "old");
    assert_says(stranger.claim(&log, false).await, "holds another cluster's files");
    assert!(own.claim(&log, true).await.is_ok());
}

#[tokio::test]
async fn a_copy_of_the_control_bucket_cannot_touch_the_log_bucket_but_another_address_for_it_can() {
    let folders = Folders::new();
    let log = folders.bucket("log");
    folders.process_on("original").await.claim(&log, false).await.unwrap();
    folders.copy("original", "copy").await;
    let copy = folders.process_on("copy").await;
    assert_says(copy.claim(&log, true).await, "is a copy");
    assert_says(copy.open(&log).create("logs/1/1", "seal".into()).await, "is a copy");

    std::os::unix::fs::symlink("original", folders.0.path().join("alias")).unwrap();
    assert!(folders.process_on("alias").await.claim(&log, true).await.is_ok());
}

#[tokio::test]
async fn another_store_under_a_log_buckets_name_is_an_outage_and_not_an_empty_bucket() {
    let folders = Folders::new();
    let (process, log) = (folders.process_on("control").await, folders.bucket("log"));
    process.claim(&log, false).await.unwrap();
    std::fs::remove_dir_all(folders.0.path().join("log")).unwrap();
    let twin = process.open(&folders.bucket("log"));
    assert!(matches!(twin.get("logs/1/1").await, Err(BucketError::Unavailable(_))));
    assert_says(twin.list("logs/").await, "another store");
}

#[tokio::test]
async fn a_restored_cluster_takes_a_log_bucket_with_stray_files_but_not_one_with_a_clusters() {
    let (folders, env) = (Folders::new(), Env::system());
    let (control, mark) = (folders.bucket("control"), Mark::new(&env, &"host:1".into()));
    control.put(SECRET_CHECK, format!("{}\n", Generation::draw(&env)).into()).await.unwrap();
    let restored = Process { control: enter(&env, &control).await.unwrap(), mark };
    for (name, slot, is_taken) in [("emptied", 0x5b, true), ("used", 0, false)] {
        let log = folders.bucket(name);
        log.put(&format!("logs/1/{slot:016x}"), "segment".into()).await.unwrap();
        log.put("state/1/2.0", "pack".into()).await.unwrap();
        assert_eq!(restored.claim(&log, false).await.is_ok(), is_taken, "{name}");
    }
}
