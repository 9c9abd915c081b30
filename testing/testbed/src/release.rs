//! The earlier releases that a cluster must be able to roll from.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use crate::tools::{install_once, own_cache, repository};

#[derive(Clone, Copy)]
pub struct Release {
    commit: &'static str,
    /// The highest format that it reads.
    pub format: u16,
}

impl Release {
    pub const V0_3: Self = Self { commit: "c088a6bf79c652d170a99b51aa2fbf07567f8e39", format: 2 };
    pub const V0_4: Self = Self { commit: "2a23c7f90a53d72ec749f26427f81a59abe89552", format: 3 };
    pub const V0_5: Self = Self { commit: "631347312da2891c7b7dddc7dee5205ee92b45c7", format: 4 };
    pub const ALL: [Self; 3] = [Self::V0_3, Self::V0_4, Self::V0_5];

    /// Its `leasehold`, built from this repository's history in the profile that the tests use.
    /// Only the program is kept.
    pub fn program(self) -> PathBuf {
        const BUILD: &str = r#"git -C "$0" archive --output "$PWD/source.tar" "$1" && tar -xf source.tar &&
            cargo build --quiet --locked --package leasehold --bin leasehold --target-dir target &&
            mv target/debug/leasehold .. && rm -rf "$PWD""#;
        let build = |prefix: &Path| {
            let source = prefix.join("source");
            fs::create_dir_all(&source)?;
            let mut shell = Command::new("sh");
            shell.args(["-c", BUILD]).arg(repository("")).arg(self.commit);
            // A whole run builds them all at once.
            shell.env("CARGO_BUILD_JOBS", crate::cores().len().div_ceil(Self::ALL.len()).to_string());
            shell.env("CARGO_INCREMENTAL", "0").current_dir(source).status()
        };
        install_once(&own_cache(), &format!("leasehold-{}", self.commit), build).join("leasehold")
    }

    /// A test has longer than others only to wait for the release to be built.
    pub async fn play(self, scenario: impl AsyncFnOnce(Self)) {
        self.program();
        tokio::time::timeout(Duration::from_secs(480), scenario(self)).await.expect("the test hangs");
    }
}

/// Makes a test of each scenario for each [`Release`].
#[macro_export]
macro_rules! from_each_release {
    ($($scenario:ident),+ $(,)?) => {$(
        mod $scenario {
            #[tokio::test(flavor = "multi_thread")]
            async fn from_0_3() {
                $crate::Release::V0_3.play(super::$scenario).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn from_0_4() {
                $crate::Release::V0_4.play(super::$scenario).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn from_0_5() {
                $crate::Release::V0_5.play(super::$scenario).await;
            }
        }
    )+};
}
