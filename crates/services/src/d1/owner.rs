//! Runs a call on the database's owner. Whatever comes out of the process, errors included, leaves
//! the node only after the object's gate has passed.

use std::{sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use http::Request;
use leasehold_model::json::from_javascript;
use leasehold_native::{Failure, Place, Unserved};
use leasehold_objects::{Knock, Refusal, Visit};
use leasehold_runtime::RunError;
use tokio::sync::OwnedMutexGuard;

use super::{Answer, BOOKMARK, Call, D1, MESSAGE_BYTES, TRANSFER_TIME, waiting::Read};
use crate::{
    table::{Keep, Table},
    wire::{self, Incoming},
};

const QUERY_TIME: Duration = Duration::from_secs(30);
/// With [`QUERY_TIME`], this is as long as a caller waits.
const QUEUE_TIME: Duration = Duration::from_secs(15);
const TIMING_STEP: Duration = Duration::from_millis(100);
const RESET_TIME: Duration = Duration::from_secs(10);
const BUSY: &str = "The database is being imported into or exported. This query did not run; try again.";
pub const RESET: &str = "D1 DB reset because a query exceeded its time or memory limit, or the database moved. \
                     This query may or may not have been committed.";
const NOT_KNOWN: &str = "The outcome is not known.";
const NO_ROOM: &str = "A write was undone, since this account is over its storage quota or has its share of the node's \
     disk. Reads and deletes go on.";
const NO_TEMPORARY_ROOM: &str = "A query was undone, since this account has its share of the node's disk. \
                                 One that sorts or changes fewer rows needs less.";

impl D1 {
    /// The call goes on if its caller leaves, since this is what ends a query that overruns.
    pub(super) async fn run_here(self, place: Place, call: Call) -> Result<Answer, Unserved> {
        let (answer, answered) = tokio::sync::oneshot::channel();
        self.node.env.clone().spawn(async move { drop(answer.send(self.supervise(place, call).await)) });
        answered.await.unwrap_or(Err(Unserved::Failed(Failure::OutcomeUnknown)))
    }

    async fn supervise(self, place: Place, call: Call) -> Result<Answer, Unserved> {
        let visit =
            self.objects.enter(place.shard, place.key, None, Knock::OF_NODE).await.map_err(|refusal| {
                match refusal {
                    // A database that has stayed behind a move takes no more calls there.
                    Refusal::NotHere | Refusal::At(_) => Unserved::NotHere,
                    Refusal::Overloaded => Unserved::Failed(Failure::Overloaded),
                    Refusal::Corrupt(damage) => Unserved::Failed(Failure::Corrupt(damage)),
                    Refusal::Gone | Refusal::Unavailable(_) => Unserved::Failed(Failure::Unavailable),
                }
            })?;
        let exchanged = match call {
            Call::Query { path, body } => self.query(&visit, place, path, body).await,
            Call::Import { .. } | Call::Export { .. } => {
                let transfer = Arc::new(place.key.namespace);
                self.transfers.lock().push(Arc::downgrade(&transfer));
                let exchange = self.node.env.timeout(TRANSFER_TIME, self.transfer_file(&visit, place, call));
                exchange.await.unwrap_or(Err(Failure::OutcomeUnknown))
            }
        };
        // A process that overran, or whose JavaScript ran out of memory, is of no more use.
        if matches!(exchanged, Err(Failure::OutcomeUnknown)) {
            visit.process().kill();
        }
        let passed = visit.gate().pass().await.map_err(|_| Failure::OutcomeUnknown);
        match exchanged.and_then(|answer| passed.map(|()| answer)) {
            Err(Failure::OutcomeUnknown) if self.node.env.timeout(RESET_TIME, visit.cut()).await.is_ok() => {
                Ok(Answer::Refused(RESET.into()))
            }
            // It was waiting for its turn, so the database's next process can have it, here or on an heir.
            Err(Failure::Unavailable)
                if visit.cut().now_or_never().is_some() || !visit.process().is_alive() =>
            {
                Err(Unserved::NotHere)
            }
            answer => answer.map_err(Unserved::Failed),
        }
    }

    async fn transfer_file(&self, visit: &Visit, place: Place, call: Call) -> Result<Answer, Failure> {
        let _turn = self.take_turn(visit, place).await?;
        let refusals = visit.disk_refusals();
        match (self.exchange(visit, place, call.clone()).await, call) {
            // workerd resets the object after a long import, whether or not that committed.
            (Err(Failure::OutcomeUnknown), Call::Import { file }) => {
                self.outcome(visit, place, &file, refusals).await
            }
            (answer, _) => answer,
        }
    }

    /// The answer that was lost in a reset of the object, if its process knows it. A commit that the disk's share
    /// refuses causes one too, so this takes the count of those from before the call. The call must have
    /// the database's turn, or the commit might have been another's.
    async fn outcome(
        &self,
        visit: &Visit,
        place: Place,
        name: &str,
        refusals: u32,
    ) -> Result<Answer, Failure> {
        // Asking opens the database anew, and a write that it then makes says nothing of the call.
        let was_refused = visit.disk_refusals() > refusals;
        let ask = Call::Query { path: format!("/outcome?name={name}"), body: "null".into() };
        match self.exchange(visit, place, ask).await {
            Err(_) if was_refused => Ok(Answer::Refused(NO_ROOM.into())),
            // A process that answers is kept, and with it the pages that a long scan has waited for.
            Ok(Answer::Refused(why)) if why == NOT_KNOWN => {
                Ok(Answer::Refused(if was_refused { NO_ROOM } else { RESET }.into()))
            }
            Ok(Answer::Refused(why)) if was_refused && why.contains("SQLITE_FULL") => {
                Ok(Answer::Refused(NO_TEMPORARY_ROOM.into()))
            }
            answer => answer.map_err(|_| Failure::OutcomeUnknown),
        }
    }

    /// A conflict in a table that still has 0.2.1's `ROLLBACK` resets the object, which takes the error with it.
    async fn run_query(
        &self,
        visit: &Visit,
        place: Place,
        path: String,
        body: Bytes,
    ) -> Result<Answer, Failure> {
        let name = self.node.env.random().to_string();
        let path = format!("{path}{}name={name}", if path.contains('?') { '&' } else { '?' });
        let refusals = visit.disk_refusals();
        match self.exchange(visit, place, Call::Query { path, body }).await {
            Err(Failure::OutcomeUnknown) => match self.outcome(visit, place, &name, refusals).await? {
                Answer::Refused(why)
                    if why.contains("SQLITE_CONSTRAINT")
                        || [NO_ROOM, NO_TEMPORARY_ROOM, RESET].contains(&&*why) =>
                {
                    Ok(Answer::Refused(why))
                }
                _ => Err(Failure::OutcomeUnknown),
            },
            answer => answer,
        }
    }

    fn is_transferring(&self, place: Place) -> bool {
        let mut transfers = self.transfers.lock();
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers.iter().any(|transfer| transfer.upgrade().as_deref() == Some(&place.key.namespace))
    }

    /// The process is given one call at a time.
    async fn take_turn(&self, visit: &Visit, place: Place) -> Result<OwnedMutexGuard<()>, Failure> {
        let turn = {
            let mut turns = self.turns.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let known = turns.entry(place.key.namespace).or_default();
            let turn = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&turn);
            turn
        };
        tokio::select! {
            biased;
            () = visit.cut() => Err(Failure::Unavailable),
            turn = turn.lock_owned() => visit.process().is_alive().then_some(turn).ok_or(Failure::Unavailable),
        }
    }

    /// Gives up on a query that overruns.
    async fn query(&self, visit: &Visit, place: Place, path: String, body: Bytes) -> Result<Answer, Failure> {
        // It waits here if it can, where the reset after a long import won't fail it.
        let start = self.node.env.now();
        while self.is_transferring(place) {
            if self.node.env.now() - start > QUERY_TIME {
                return Ok(Answer::Refused(BUSY.into()));
            }
            self.node.env.sleep(Duration::from_millis(50)).await;
        }
        // Queued in the process, a query would be timed for those before it, and be lost with any of them.
        let process = visit.process().id();
        let mut waiter = self.waiting.join(process, Read::of(&path, &body));
        let turn = tokio::select! {
            biased;
            Ok(answer) = &mut waiter.answer => return Ok(answer),
            turn = self.node.env.timeout(QUEUE_TIME, self.take_turn(visit, place)) => turn,
        };
        let _turn = turn.unwrap_or(Err(Failure::Overloaded))?;
        drop(waiter);
        let run = async {
            match Read::of(&path, &body).and_then(|read| self.waiting.gather(process, read)) {
                Some((reads, followers)) => {
                    self.run_query(visit, place, "/reads".into(), reads).await.map(|all| followers.share(all))
                }
                None => self.run_query(visit, place, path, body).await,
            }
        };
        tokio::select! {
            biased;
            answer = run => return answer,
            () = visit.cut() => {}
            () = self.until_overrun(visit) => {}
        }
        Err(Failure::OutcomeUnknown)
    }

    /// Waits for pages don't count. Ending the process would discard those that have come, and the next scan would fare no better.
    async fn until_overrun(&self, visit: &Visit) {
        let mut run_time = Duration::ZERO;
        while run_time < QUERY_TIME {
            let before = self.node.env.now();
            self.node.env.sleep(TIMING_STEP).await;
            if !visit.awaits_pages() {
                run_time += self.node.env.now() - before;
            }
        }
    }

    async fn exchange(&self, visit: &Visit, place: Place, call: Call) -> Result<Answer, Failure> {
        let files = || self.files_of(place.key.namespace).ok_or(Failure::Unavailable);
        let (path, body) = match &call {
            Call::Query { path, body } => (path.clone(), Body::from(body.clone())),
            Call::Export { options, .. } => ("/export".to_owned(), Body::from(options.clone())),
            Call::Import { file } => match self.open(&files()?, file).await? {
                Some(sql) => (format!("/import?name={file}"), sql),
                None => return Ok(Answer::Refused("The file was not uploaded, or has expired.".into())),
            },
        };
        let request = Request::post(format!("http://d1{path}")).header("host", "d1").body(body);
        let response =
            visit.process().fetch_database(place.key, request.map_err(|_| Failure::Unavailable)?).await;
        let (head, body) = response
            .map_err(|error| match error {
                RunError::Failed(_) => Failure::OutcomeUnknown,
                RunError::NotStarted(_) | RunError::Script(_) => Failure::Unavailable,
            })?
            .into_parts();
        let mut body = Incoming::new(body);

        if let (Call::Export { file, .. }, true) = (&call, head.status.is_success()) {
            // The file's name is secret until the answer has passed the gate.
            return Ok(match self.save(&files()?, file, &mut body).await {
                Ok(_) => Answer::Done { json: "null".into(), bookmark: None },
                Err(error) => Answer::Refused(error.message),
            });
        }
        let length = wire::content_length(&head.headers).ok_or(Failure::OutcomeUnknown)?;
        if length > MESSAGE_BYTES as u64 {
            return Err(Failure::OutcomeUnknown);
        }
        let tenant = files().or(Err(Failure::OutcomeUnknown))?.tenant;
        let _reading = self.answers.wait(tenant, length).await;
        let json = body.read_all(MESSAGE_BYTES).await.map_err(|_| Failure::OutcomeUnknown)?;
        if head.status.is_success() {
            return Ok(Answer::Done {
                json,
                bookmark: wire::header(&head.headers, BOOKMARK).map(str::to_owned),
            });
        }
        let refusal: serde_json::Value = from_javascript(&json).unwrap_or_default();
        refusal["error"].as_str().map(|why| Answer::Refused(why.to_owned())).ok_or(Failure::OutcomeUnknown)
    }

    /// The stream fails rather than ends if it is cut short, which undoes the import.
    async fn open(&self, files: &Table, file: &str) -> Result<Option<Body>, Failure> {
        let entry = self.tables.get(files, file).await?.filter(|entry| entry.head.is_empty());
        Ok(entry.map(|entry| {
            Body::from_stream(self.tables.download(
                files,
                file,
                &entry.content,
                0..entry.content.size(),
                Keep::Nothing,
            ))
        }))
    }
}
