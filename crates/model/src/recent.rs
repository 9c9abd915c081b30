//! The last good answer of a service that may be slow or down, such as a name server.
//!
//! A question runs on by itself when its caller gives up. Otherwise a service that takes longer than
//! its callers wait, as name lookup does behind one silent server, would never be heard at all.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::time::{Instant, timeout_at};

/// How long after a question was asked callers still wait for it, if they have an earlier answer.
const PATIENCE: Duration = Duration::from_millis(100);
const UNPOISONED: &str = "nothing panics under this lock";

type Question<T> = Shared<BoxFuture<'static, Result<T, String>>>;

pub struct Recent<T> {
    ask_every: Duration,
    question: Mutex<Option<(Instant, Question<T>)>>,
    answer: Arc<Mutex<Option<T>>>,
}

impl<T: Clone + Send + Sync + 'static> Recent<T> {
    /// The service is asked one question at a time, and no more often than this.
    pub fn new(ask_every: Duration) -> Self {
        Self { ask_every, question: Mutex::default(), answer: Arc::default() }
    }

    /// It fails only if the service has never answered.
    pub async fn get<F>(&self, ask: impl FnOnce() -> F) -> Result<T, String>
    where
        F: Future<Output = Result<T, String>> + Send + 'static,
    {
        let (asked, question) = {
            let mut current = self.question.lock().expect(UNPOISONED);
            current
                .take_if(|(asked, question)| question.peek().is_some() && asked.elapsed() >= self.ask_every);
            let start = || {
                let answer = self.answer.clone();
                let keep = move |new: T| answer.lock().expect(UNPOISONED).insert(new).clone();
                let question = ask().map(|outcome| outcome.map(keep)).boxed().shared();
                tokio::spawn(question.clone());
                (Instant::now(), question)
            };
            current.get_or_insert_with(start).clone()
        };
        let Some(earlier) = self.answer.lock().expect(UNPOISONED).clone() else { return question.await };
        Ok(timeout_at(asked + PATIENCE, question).await.ok().and_then(Result::ok).unwrap_or(earlier))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn after(seconds: u64, answer: Result<u8, &str>) -> Result<u8, String> {
        sleep(Duration::from_secs(seconds)).await;
        answer.map_err(String::from)
    }

    #[tokio::test(start_paused = true)]
    async fn a_service_that_is_slower_than_its_callers_is_heard_and_then_costs_little() {
        let (recent, limit) = (Recent::new(Duration::ZERO), Duration::from_secs(2));
        let mut attempts = Vec::new();
        for _ in 0..3 {
            attempts.push(timeout(limit, recent.get(|| after(5, Ok(1)))).await.ok());
        }
        assert_eq!(attempts, [None, None, Some(Ok(1))]);
        let start = Instant::now();
        for _ in 0..3 {
            assert_eq!(recent.get(|| after(5, Ok(2))).await, Ok(1));
        }
        assert_eq!(start.elapsed(), PATIENCE);
        sleep(Duration::from_secs(6)).await;
        assert_eq!(recent.get(|| after(0, Err("down"))).await, Ok(2));
        assert_eq!(recent.get(|| after(0, Ok(3))).await, Ok(3));
    }
}
