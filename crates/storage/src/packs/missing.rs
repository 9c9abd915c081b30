//! "Not found" is only a hint, so a file that a saved record names is asked for again before a caller
//! is told of damage.

use std::collections::BTreeMap;

use leasehold_model::{Env, Tick};
use parking_lot::Mutex;

use crate::times::{BETWEEN_READS, REMEMBERED_FOR};

/// A count and not a deadline, so that a slow store or a paused process gets as many tries.
const READS: u32 = 20;

/// The keys that have lately been missing at every read, each with the time of that verdict.
#[derive(Default)]
pub struct Missing(Mutex<BTreeMap<String, Tick>>);

impl Missing {
    /// Takes a reader's count of "not found" for a key. If the key deserves another read, waits until that is due.
    pub async fn should_read_again(&self, env: &Env, key: &str, misses: u32) -> bool {
        {
            let (mut verdicts, now) = (self.0.lock(), env.now());
            verdicts.retain(|_, at| now - *at < REMEMBERED_FOR);
            if verdicts.contains_key(key) {
                return false;
            }
            if misses >= READS {
                verdicts.insert(key.to_owned(), now);
                return false;
            }
        }
        env.sleep(BETWEEN_READS).await;
        true
    }
}
