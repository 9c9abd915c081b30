//! Tests of bugs that are still open, each of which has a line in docs/known-issues.md.
//!
//! Such a test asserts the right behaviour and runs like any other. It may fail only with the bug's own
//! symptom, so a different failure is never hidden by it.

use std::panic::{AssertUnwindSafe, resume_unwind};

use futures::FutureExt;

/// Runs a test that an open bug fails every time, with a panic whose message holds `symptom`.
pub async fn expected_failure(symptom: &str, test: impl Future<Output = ()>) {
    assert!(
        expected_at_times(symptom, test).await,
        "a known issue did not show. If it is fixed, remove its mark"
    );
}

/// The same for a bug that no test can bring about at will. Says whether it showed.
pub async fn expected_at_times(symptom: &str, test: impl Future<Output = ()>) -> bool {
    assert!(!symptom.is_empty(), "an expected failure needs its symptom");
    let Err(panic) = AssertUnwindSafe(test).catch_unwind().await else { return false };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    if !message.is_some_and(|message| message.contains(symptom)) {
        resume_unwind(panic);
    }
    eprintln!("failed as expected: {symptom}");
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_symptom_is_expected() {
        expected_failure("stalled", async { panic!("it stalled") }).await;
        expected_failure("stalled", async { panic!("it stalled for {} s", std::process::id()) }).await;
    }

    #[tokio::test]
    #[should_panic(expected = "a write was lost")]
    async fn another_failure_still_fails() {
        expected_failure("stalled", async { panic!("a write was lost") }).await;
    }

    #[tokio::test]
    #[should_panic(expected = "remove its mark")]
    async fn a_bug_that_is_gone_is_noticed() {
        expected_failure("stalled", async {}).await;
    }
}
