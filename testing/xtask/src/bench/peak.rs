//! The search for the highest rate at which the slowest 1% of writes stay within the limit.

use anyhow::Result;

use super::table::Figure;

pub const LIMIT_MS: f64 = 100.0;
/// A busy workerd's first full collection comes 20 to 26 s after its start.
pub const WARM_UP_SECONDS: u64 = 30;
/// Idle carts are handed back to storage after 48 s, and the log is folded and merged many times.
pub const SECONDS: u64 = 60;
const LOWEST_RATE: f64 = 30.0;
/// The search ends when a rate that passed and one that failed are this close.
const PRECISION: f64 = 1.05;
const LONGEST_STRIDE: i32 = 8;

/// Gives the highest rate that passed, with its figures. It begins at `rate`, and its first stride is so
/// many steps of 5%. `attempt` says whether a rate passed.
pub async fn search(
    (mut rate, mut stride): (f64, i32),
    attempt: impl AsyncFn(f64) -> Result<(Vec<Figure>, bool)>,
) -> Result<Option<(f64, Vec<Figure>)>> {
    let (mut passed, mut failed) = (None, None);
    loop {
        match attempt(rate).await? {
            (figures, true) => passed = Some((rate, figures)),
            (_, false) => failed = Some(rate),
        }
        rate = match (&passed, failed) {
            (Some((low, _)), Some(high)) if high / low < PRECISION + 0.01 => return Ok(passed),
            (Some((low, _)), Some(high)) => (low * high).sqrt(),
            (Some((low, _)), None) => low * PRECISION.powi(stride),
            (None, _) if rate < LOWEST_RATE => return Ok(None),
            (None, _) => rate / PRECISION.powi(stride),
        };
        stride = LONGEST_STRIDE.min(stride * 2);
    }
}

#[cfg(test)]
mod tests {
    #[tokio::test]
    async fn the_peak_is_found_from_above_and_below() {
        for guess in [100.0, 990.0, 9000.0] {
            let found = super::search((guess, 1), async |rate| Ok((Vec::new(), rate <= 1000.0))).await;
            assert!((940.0..=1000.0).contains(&found.unwrap().unwrap().0));
        }
    }
}
