//! Installing through npm.

use std::{fs, process::Command};

use futures::future::join_all;
use leasehold_workerd::{InstallError, Tools, WORKERD_VERSION};

#[tokio::test]
async fn many_starts_share_one_install_and_a_damaged_one_is_redone() {
    let cache = tempfile::tempdir().unwrap();
    let tools = Tools::new(cache.path().join("with space"));
    for _ in 0..2 {
        let paths: Vec<_> = join_all([(); 4].map(|()| tools.workerd())).await.into_iter().flatten().collect();
        assert_eq!(paths, [(); 4].map(|()| paths[0].clone()));
        let version = Command::new(&paths[0]).arg("--version").output().unwrap().stdout;
        assert!(String::from_utf8_lossy(&version).replace('-', "").contains(&WORKERD_VERSION[2..10]));
        assert_eq!(
            fs::read_dir(cache.path().join("with space")).unwrap().count(),
            2,
            "the package and its lock"
        );
        fs::remove_file(&paths[0]).unwrap();
    }
}

#[tokio::test]
async fn a_cache_that_cannot_be_written_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = Tools::new(file.path()).wrangler().await.unwrap_err();
    assert!(matches!(error, InstallError::Cache { folder, .. } if folder == file.path()));
}
