//! The testbed's own promise: it leaves nothing running.

use std::process::Command;

use leasehold_testbed::{Child, Minio, Scratch, eventually};

#[tokio::test]
async fn dropping_a_child_ends_its_descendants() {
    let scratch = Scratch::default();
    let child = Child::spawn(
        Command::new("sh").args(["-c", "sleep 600 & sleep 600 & wait"]),
        &scratch.join("sh.log"),
    );
    let family =
        eventually("both sleep", async || Some(child.process.family()).filter(|all| all.len() == 3)).await;
    drop(child);
    for process in family {
        process.ended().await;
    }
}

#[tokio::test]
async fn minio_goes_with_its_files() {
    let minio = Minio::start().await;
    let (process, folder) = (minio.process(), minio.folder());
    assert!(process.is_running() && folder.exists());
    drop(minio);
    assert!(!process.is_running() && !folder.exists());
}
