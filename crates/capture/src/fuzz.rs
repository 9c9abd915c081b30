//! Targets for `cargo xtask fuzz`.

use crate::{Event, record::Head, wire::PAGE};

pub fn record(input: &[u8]) {
    if let Some(head) = input.first_chunk().and_then(Head::decode)
        && let Event::Opened(file) | Event::Edit(file, _) = head.with_pages(&[[0; PAGE]; 2]).event
    {
        assert!(!file.suffix().contains('/'));
    }
}
