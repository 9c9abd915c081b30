//! Imports and exports that outlast a request. Wrangler gives a request 300 s, and takes that for a failure which is safe to retry.
//!
//! So it is told to poll. The node that began the job saves the outcome beside the job's file, where any node finds it.
//!
//! Wrangler calls any failure safe to retry, even a broken connection. So an import is remembered by its file's digest until
//! a client has been told how it ended, and a retry is told of that one. A retry looks like a second import whose client
//! is still there, so only one of an import's clients is told that it succeeded.

use std::time::Duration;

use futures::FutureExt;
use leasehold_model::Format;
use leasehold_native::Failure;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio_util::sync::CancellationToken;

use super::{Answer, Call, D1, api::FILE_LIFE, owner::RESET};
use crate::{
    table::{Claim, Content, Table},
    wire::{Error, Result},
};

/// For one request. Proxies often end one that is silent for 30 or 60 s.
const PATIENCE: Duration = Duration::from_secs(25);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A job's node says this often that it still runs.
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// For saving that, or an outcome, which may meet a failover.
const SAVING_TIME: Duration = Duration::from_secs(60);
/// The head of an outcome. A file that can be imported has none.
const OUTCOME: &[u8] = b"outcome";
const UNKNOWN: &str =
    "Its outcome was lost. An import may or may not have been committed, so look before you run it again.";
const COMMITTED: &str = "It was committed. To import the file a second time, run the command again.";
const TOLD_TO_ANOTHER: &str = "Another command imported the same file at the same time. It was committed once, and that command \
    was told so. To import the file a second time, run this one again.";

#[derive(Clone, Serialize, Deserialize)]
pub enum Progress {
    /// With the bookmark to poll by.
    Active(String),
    Complete(Value),
    Failed(String),
}

impl Progress {
    fn of(answer: std::result::Result<Answer, Failure>) -> Result<Self> {
        Ok(match answer {
            Ok(Answer::Done { json, .. }) => {
                Self::Complete(serde_json::from_slice(&json).unwrap_or_default())
            }
            Ok(Answer::Refused(why)) => Self::Failed(format!("{why:.4000}")),
            Err(Failure::OutcomeUnknown) => Self::Failed(UNKNOWN.into()),
            Err(failure) => return Err(failure.into()),
        })
    }
}

#[derive(Clone)]
pub struct Job {
    pub file: String,
    /// Of an import's file, as its client gave it. Otherwise it is empty.
    digest: String,
    /// Tells apart those who have joined an import. It is empty for the one who began it.
    client: String,
}

impl Job {
    pub fn new(file: &str, digest: &str) -> Self {
        Self { file: file.into(), digest: format!("{digest:.64}"), client: String::new() }
    }

    pub fn at(bookmark: &str) -> Result<Self> {
        let [file, client, digest] = Vec::from_iter(bookmark.splitn(3, '-'))[..] else {
            return Err(Error::bad("That is not the bookmark of an import or an export."));
        };
        Ok(Self { client: format!("{client:.32}"), ..Self::new(file, digest) })
    }

    pub fn bookmark(&self) -> String {
        format!("{}-{}-{}", self.file, self.client, self.digest)
    }

    fn active(&self) -> Progress {
        Progress::Active(self.bookmark())
    }

    fn progress_key(&self) -> String {
        format!("{}.outcome", self.file)
    }

    /// Where its bookmark is kept until a client has been told of its end.
    fn untold_key(&self) -> Option<String> {
        (!self.digest.is_empty()).then(|| format!("{}.untold", self.digest))
    }
}

impl D1 {
    pub(super) async fn begin(&self, database: &Table, job: &Job, call: Call) -> Result<Progress> {
        let (env, (answer, answered)) = (&self.node.env, tokio::sync::oneshot::channel());
        // An older node would answer a poll as if the job had failed.
        let may_poll = self.node.member.format() >= Format::V0_5;
        self.note(database, &job.progress_key(), &job.active(), SAVING_TIME).await?;
        if let Some(key) = job.untold_key().filter(|_| may_poll) {
            self.note(database, &key, &job.active(), FILE_LIFE).await?;
        }
        let (d1, table, running) = (self.clone(), *database, job.clone());
        env.spawn(self.jobs.track_future(async move {
            let outcome = d1.run(&table, &running, call).await;
            let saved = outcome.as_ref().map_or_else(|it| Progress::Failed(it.message.clone()), Clone::clone);
            d1.save_outcome(&table, &running, saved).await;
            _ = answer.send(outcome);
        }));
        let outcome = tokio::select! {
            outcome = answered => outcome.unwrap_or_else(|_| Ok(Progress::Failed(UNKNOWN.into()))),
            () = env.sleep(PATIENCE), if may_poll => return Ok(job.active()),
        };
        match outcome {
            Ok(outcome) if may_poll => Ok(self.tell(database, job, outcome, true).await),
            _ => {
                self.note_told(database, job).await;
                outcome
            }
        }
    }

    /// What this client hears of an end. If that can't be settled now, it polls again.
    async fn tell(&self, database: &Table, job: &Job, outcome: Progress, has_waited: bool) -> Progress {
        if matches!(outcome, Progress::Complete(_)) && job.untold_key().is_some() {
            // A request that has waited may have no client any more. Only one that is there will ask again.
            // But a node that drains may be gone by then.
            if has_waited && !self.node.member.is_draining() {
                return job.active();
            }
            match self.is_first_to_hear(database, job).await {
                Ok(true) => {}
                Ok(false) => return Progress::Failed(TOLD_TO_ANOTHER.into()),
                Err(_) => {
                    self.node.env.sleep(LOOK_EVERY).await;
                    return job.active();
                }
            }
        }
        self.note_told(database, job).await;
        outcome
    }

    async fn is_first_to_hear(&self, database: &Table, job: &Job) -> Result<bool> {
        let (key, head) = (format!("{}.told", job.file), format!("told {}", job.client));
        let entry = self.entry(head.into(), Content::Inline("".into()), FILE_LIFE).await?;
        Ok(self.tables.call(database, &key, Claim(key.clone(), entry)).await??)
    }

    async fn run(&self, database: &Table, job: &Job, call: Call) -> Result<Progress> {
        let is_import = matches!(call, Call::Import { .. });
        let ended = CancellationToken::new();
        let renew = async {
            while self.node.env.timeout(RENEW_EVERY, ended.cancelled()).await.is_err() {
                _ = self.note(database, &job.progress_key(), &job.active(), SAVING_TIME).await;
            }
        };
        let (outcome, ()) = tokio::join!(self.call(database, call).inspect(|_| ended.cancel()), renew);
        if is_import && outcome.is_ok() {
            // If this fails, the file expires.
            _ = self.tables.write(database, vec![(job.file.clone(), None)]).await;
        }
        Progress::of(outcome)
    }

    async fn note(&self, database: &Table, key: &str, progress: &Progress, life: Duration) -> Result<()> {
        let content = Content::Inline(serde_json::to_vec(progress).expect("it is plain data").into());
        self.set(database, key, OUTCOME, content, life).await
    }

    async fn noted(&self, database: &Table, key: &str) -> Result<Option<Progress>> {
        match self.tables.get(database, key).await?.map(|entry| entry.content) {
            Some(Content::Inline(json)) => serde_json::from_slice(&json).map_err(Error::bad),
            _ => Ok(None),
        }
    }

    /// If this fails, the file's next import is told of this one again.
    async fn note_told(&self, database: &Table, job: &Job) {
        if let Some(key) = job.untold_key() {
            _ = self.tables.write(database, vec![(key, None)]).await;
        }
    }

    async fn save_outcome(&self, database: &Table, job: &Job, outcome: Progress) {
        let save = async {
            while self.note(database, &job.progress_key(), &outcome, FILE_LIFE).await.is_err() {
                self.node.env.sleep(LOOK_EVERY).await;
            }
        };
        _ = self.node.env.timeout(SAVING_TIME, save).await;
    }

    async fn progress(&self, database: &Table, job: &Job) -> Result<Progress> {
        Ok(self
            .noted(database, &job.progress_key())
            .await?
            .unwrap_or_else(|| Progress::Failed(UNKNOWN.into())))
    }

    /// Wrangler polls with no pause, so this waits. A look that fails says nothing of the job.
    pub(super) async fn poll(&self, database: &Table, job: &Job) -> Result<Progress> {
        let mut has_waited = false;
        let wait = async {
            loop {
                match self.progress(database, job).await {
                    Ok(Progress::Active(_)) | Err(_) => self.node.env.sleep(LOOK_EVERY).await,
                    Ok(outcome) => return outcome,
                }
                has_waited = true;
            }
        };
        let Ok(outcome) = self.node.env.timeout(PATIENCE, wait).await else { return Ok(job.active()) };
        Ok(self.tell(database, job, outcome, has_waited).await)
    }

    /// What to say instead of taking a file, if an import of it whose client has left may commit or have committed.
    pub(super) async fn earlier_import(&self, database: &Table, digest: &str) -> Result<Option<Progress>> {
        let Some(key) = Job::new("", digest).untold_key() else { return Ok(None) };
        let Some(Progress::Active(bookmark)) = self.noted(database, &key).await? else { return Ok(None) };
        let job = Job { client: hex::encode(self.node.env.random_bytes::<8>()), ..Job::at(&bookmark)? };
        let how = match self.progress(database, &job).await? {
            Progress::Active(_) => return Ok(Some(job.active())),
            Progress::Complete(_) => COMMITTED,
            Progress::Failed(why) if [UNKNOWN, RESET].contains(&&*why) => UNKNOWN,
            Progress::Failed(_) => return Ok(None),
        };
        self.note_told(database, &job).await;
        Ok(Some(Progress::Failed(format!(
            "Nothing was done, since an earlier import of this file went on after its client had left. {how}"
        ))))
    }
}
