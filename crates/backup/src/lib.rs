//! Checks, backs up and restores everything that a cluster keeps in its buckets.
//!
//! What is needed is found by following saved records, never by listing, and the cluster may be
//! running. A backup is one such walk that also copies what it meets.
//!
//! No process starts on a bucket whose `identity` file isn't the check of its secret. Other text in
//! that file keeps clusters off repositories and off unfinished restores.
//!
//! | Module | Holds |
//! | --- | --- |
//! | `source` | A cluster's buckets or a backup, opened for reading |
//! | `walk`, `code` | The walk over objects and their bodies, and over functions and their assets |
//! | `repository`, `backup_files` | Where backups are kept, and one backup's files |
//! | `take`, `restore` | The way there, and the way back |
//! | `extent` | Whether a backup has less than the one before |
//! | `lineage` | Whether it descends from an earlier one |
//! | `rot` | Whether an earlier backup's file is rotten, or its store is down |
//! | `retired` | Whether a log bucket with no node is still needed |
//! | `put_back` | The way back for only what a running cluster has lost |

mod backup_files;
mod code;
mod extent;
#[cfg(test)]
mod format_tests;
#[doc(hidden)]
pub mod fuzz;
mod lineage;
mod put_back;
mod repository;
mod restore;
mod retired;
mod rot;
mod source;
mod take;
#[cfg(test)]
mod tests;
mod walk;

use std::time::Duration;

use leasehold_bucket::{BucketError, identity::SECRET_CHECK, persist_for};
use leasehold_model::Env;

pub use crate::{
    put_back::PutBack,
    repository::{Backup, Pruned, Repository},
    restore::restore,
    source::{Source, Wanted},
    take::{Options, Taken, take},
    walk::{Problem, Progress, Tally, Verified, verify},
};

const FILES_AT_ONCE: usize = 16;
const STORE_PATIENCE: Duration = Duration::from_secs(60);

/// Rides out a brief fault of the store. A longer one is reported with its last cause.
async fn patiently<T, F>(request: impl FnMut() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    persist_for(&Env::system(), STORE_PATIENCE, request).await
}
