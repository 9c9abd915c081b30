//! Answers a process that is blocked until some pages of a large file have arrived from the bucket.

use std::{ops::Range, sync::Arc};

use leasehold_capture::{Answer, Answerer, FileId};
use leasehold_storage::OpenObject;
use tokio_util::task::AbortOnDropHandle;

// Any file that storage leaves to arrive must be one that the library asks about.
const _: () = assert!(leasehold_capture::ON_DEMAND_BYTES <= leasehold_storage::ON_DEMAND_BYTES);

/// An answer vouches for up to this many further pages, so that a scan asks seldom.
const LOOK_AHEAD_PAGES: u32 = 16_384;

pub struct Paging {
    answerer: Answerer,
    /// A process has one question at a time. If it asks another, the first is dropped.
    fetching: Option<AbortOnDropHandle<()>>,
}

impl Paging {
    pub fn new(answerer: Answerer) -> Self {
        Self { answerer, fetching: None }
    }

    pub fn is_fetching(&self) -> bool {
        self.fetching.as_ref().is_some_and(|task| !task.is_finished())
    }

    /// An instance with no `object` has no grant. It runs no user code, and is ended before a grant takes effect.
    pub fn want(&mut self, object: Option<&Arc<OpenObject>>, file: FileId, pages: Range<u32>) {
        self.fetching = None;
        let Some(object) = object else { return self.answerer.answer(Answer::WholeFile) };
        let suffix = file.suffix();
        if object.first_missing(&suffix, pages.clone()).is_none() {
            return self.answerer.answer(vouch(object, &suffix, pages.end));
        }
        let (fetch, answerer) = (object.fetch(&suffix, pages.clone()), self.answerer.clone());
        // The task must not keep the object from its next holder.
        let object = Arc::downgrade(object);
        self.fetching = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let object = fetch.await.ok().and_then(|()| object.upgrade());
            answerer.answer(object.map_or(Answer::Unreadable, |object| vouch(&object, &suffix, pages.end)));
        })));
    }
}

/// The answer for pages that are there, and end at `end`.
fn vouch(object: &OpenObject, suffix: &str, end: u32) -> Answer {
    let ahead = end..end + LOOK_AHEAD_PAGES;
    match object.is_whole() {
        true => Answer::WholeFile,
        false => Answer::Until(object.first_missing(suffix, ahead.clone()).unwrap_or(ahead.end)),
    }
}
