//! A target for `cargo xtask fuzz`.

use leasehold_model::record::{Record, wrap};

use crate::{Query, page::Page};

pub fn page(input: &[u8]) {
    for text in [None, Some("carts".into())] {
        Query { text, ..Query::default() }.scan(&wrap(Page::MAGIC, input), false);
    }
}
