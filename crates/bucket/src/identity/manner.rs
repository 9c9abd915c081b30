//! What a caller can say of its requests, so that it waits for fewer looks for the anchor.

use futures::future::{BoxFuture, OptionFuture, join_all};
use leasehold_model::Task;
use parking_lot::Mutex;

/// Answers from which a caller concludes nothing that must be true. A recent look is enough for those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hint {
    NotFound,
    AnyAnswer,
}

tokio::task_local! {
    pub(super) static HINT: Hint;
    pub(super) static ON_ANSWER: Box<dyn Fn() + Send + Sync>;
    pub(super) static OWN_PUT: ();
    static PROOF: Mutex<Option<BoxFuture<'static, bool>>>;
    /// Each says whether an answer that has been passed on was the right store's.
    pub(super) static LOOKS_OWED: Mutex<Vec<Task<bool>>>;
}

impl Hint {
    /// Spares such answers to `requests` a look of their own. An outer caller may spare more.
    pub fn of<F: Future>(self, requests: F) -> impl Future<Output = F::Output> {
        HINT.scope(HINT.try_get().map_or(self, |outer| self.max(outer)), requests)
    }
}

/// Calls `tell` when some store has carried out a request, before it is known which store that was.
pub fn on_answer<F: Future>(
    tell: impl Fn() + Send + Sync + 'static,
    request: F,
) -> impl Future<Output = F::Output> {
    ON_ANSWER.scope(Box::new(tell), request)
}

/// For a `get` that finds out whether a refused put has landed after all. What it finds is read back, as a put is.
pub fn after_refusal<F: Future>(get: F) -> impl Future<Output = F::Output> {
    OWN_PUT.scope((), get)
}

/// Spares `put` its look if it succeeds, and `proof` then says that the right store has the file.
pub fn with_proof<F: Future>(proof: BoxFuture<'static, bool>, put: F) -> impl Future<Output = F::Output> {
    PROOF.scope(Some(proof).into(), put)
}

pub(super) async fn is_proven() -> bool {
    OptionFuture::from(PROOF.try_with(|proof| proof.lock().take()).ok().flatten()).await == Some(true)
}

/// Lets `work` go on from each answer at once, and waits for all their looks at its end. If one fails, the outcome is
/// dropped and the work is done again, a look at a time. So a wrong answer must lead it to no request that does harm.
pub async fn ahead_of_looks<F: Future>(work: impl Fn() -> F) -> F::Output {
    if LOOKS_OWED.try_with(|_| ()).is_err() {
        let hurried = LOOKS_OWED.scope(Mutex::default(), async {
            (Box::pin(work()).await, LOOKS_OWED.with(|looks| std::mem::take(&mut *looks.lock())))
        });
        let (outcome, looks) = hurried.await;
        if !join_all(looks).await.contains(&false) {
            return outcome;
        }
    }
    Box::pin(work()).await
}
