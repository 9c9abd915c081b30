//! Targets for `cargo xtask fuzz`.

use leasehold_model::record::{Record, wrap};

use crate::repository::{Backup, Unfinished};

pub fn records(input: &[u8]) {
    if let Ok(backup) = Backup::decode(&wrap(Backup::MAGIC, input)) {
        assert_eq!(Backup::decode(&backup.encode()).map(|again| again.size()), Ok(backup.size()));
    }
    let _ = Unfinished::decode(&wrap(Unfinished::MAGIC, input));
}
