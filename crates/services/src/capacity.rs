//! How much one partition or queue holds.

use leasehold_native::{Result, Turn};

const LIMIT_BYTES: u64 = 10 << 30;

pub(crate) fn is_full(turn: &Turn) -> Result<bool> {
    holds_more_than(turn, LIMIT_BYTES)
}

pub(crate) fn is_over_quota(turn: &Turn) -> bool {
    turn.catalog.refuses_growth(turn.key.kind, turn.key.namespace)
}

/// Free pages don't count, so deleting makes room at once though the file stays as long.
fn holds_more_than(turn: &Turn, limit_bytes: u64) -> Result<bool> {
    if turn.size_bytes <= limit_bytes {
        return Ok(false);
    }
    let sql = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size";
    Ok(turn.size_bytes.saturating_sub(turn.value(sql, [])?.unwrap_or(0)) > limit_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        table::{Content, Entry, Partition, Write},
        testing::Driven,
    };

    #[test]
    fn deleting_makes_room_at_once() {
        let mut partition = Driven::<Partition>::new();
        let entry = Entry {
            head: "".into(),
            expires_ms: None,
            ttl_ms: None,
            content: Content::Inline(vec![1; 30_000].into()),
        };
        let mut is_full_after = |keys, entry: Option<Entry>| {
            partition
                .call(Write((0..keys).map(|key: u8| (key.to_string(), entry.clone())).collect()))
                .unwrap();
            partition.turn(|_, turn| holds_more_than(turn, 1 << 20))
        };
        assert!(is_full_after(40, Some(entry)));
        assert!(!is_full_after(10, None));
    }
}
