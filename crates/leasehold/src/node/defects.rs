//! Finds out whether work that has failed is this node's fault.
//!
//! A failed start may be a tenant's broken code, and a slow restore a former owner's bucket. Either would fail on every
//! heir too, so neither may count against the node. It only prompts the same work with nothing of anyone else's in it.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{Bucket, BucketError};
use leasehold_control::{
    timing::{HEARTBEAT, LONG_POLL, RENEW_EVERY},
    wire::Defect,
};
use leasehold_member::Member;
use leasehold_objects::Objects;
use tokio::time::{sleep, timeout};

/// It bounds what a tenant's failures can cost, and lets a passing shortage pass.
const BETWEEN_TRIALS: Duration = Duration::from_secs(1);
const READ_TEST_KEY: &str = "control/read-test";
/// More than a jumbo frame holds.
const READ_TEST_BYTES: u64 = 16 << 10;
const READS_IN_A_TRIAL: u32 = 6;

pub async fn watch(member: Member, objects: Objects, bucket: Bucket) {
    tokio::join!(
        examine(
            || objects.until_a_start_fails(),
            || objects.cannot_start(),
            |is_found| member.set_defect(Defect::NoStarts, is_found),
        ),
        examine(
            || until_a_read_is_slow(&member),
            || loses_large_answers(&bucket),
            |is_found| member.set_defect(Defect::NoLargeReads, is_found),
        )
    );
}

/// Reports a defect from the second failed trial in a row until one passes, which needs no real work.
async fn examine<S: Future, T: Future<Output = bool>>(
    suspicion: impl Fn() -> S,
    trial_fails: impl Fn() -> T,
    report: impl Fn(bool),
) {
    let mut has_failed = false;
    loop {
        if !has_failed {
            suspicion().await;
        }
        let had_failed = std::mem::replace(&mut has_failed, trial_fails().await);
        report(had_failed && has_failed);
        sleep(BETWEEN_TRIALS).await;
    }
}

async fn until_a_read_is_slow(member: &Member) {
    let count = || member.storage().borrow().as_ref().map_or(0, |storage| storage.health().slow_reads);
    loop {
        let before = count();
        sleep(RENEW_EVERY).await;
        if count() > before {
            return;
        }
    }
}

/// It counts the small reads that overtake every large one. So a store or a node that is slow, or down, shows nothing.
async fn loses_large_answers(bucket: &Bucket) -> bool {
    let mut large = FuturesUnordered::new();
    for _ in 0..READS_IN_A_TRIAL {
        let small = async { tokio::join!(timeout(LONG_POLL, read_a_byte(bucket)), sleep(HEARTBEAT)).0 };
        tokio::select! {
            biased;
            Some(_) = large.next() => return false,
            answer = small => match answer {
                Ok(Ok(())) => large.push(bucket.get_range(READ_TEST_KEY, 0..READ_TEST_BYTES)),
                _ => return false,
            },
        }
    }
    true
}

async fn read_a_byte(bucket: &Bucket) -> Result<(), BucketError> {
    match bucket.get_range(READ_TEST_KEY, 0..1).await {
        Err(BucketError::NotFound) => {
            bucket.put(READ_TEST_KEY, vec![0; READ_TEST_BYTES as usize].into()).await
        }
        answer => answer.map(drop),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_defect_takes_two_failed_trials_and_ends_with_no_more_suspicion() {
        let (suspicions, reports) = (Cell::new(0), RefCell::new(Vec::new()));
        let suspicion = || async {
            if suspicions.replace(suspicions.get() + 1) == 2 {
                std::future::pending().await
            }
        };
        let trial_fails = || async { [true, false, true, true, true, false][reports.borrow().len()] };
        let examining = examine(suspicion, trial_fails, |is_found| reports.borrow_mut().push(is_found));
        _ = timeout(60 * BETWEEN_TRIALS, examining).await;
        assert_eq!(*reports.borrow(), [false, false, false, true, true, false]);
    }

    #[tokio::test]
    async fn a_sound_store_loses_no_large_answer() {
        assert!(!loses_large_answers(&Bucket::in_memory()).await);
    }
}
