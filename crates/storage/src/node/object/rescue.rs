//! Saves an object again from its holder's files, when the bucket has lost part of its history.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
    sync::Arc,
};

use futures::future::OptionFuture;

use super::{Arriving, Hold, OpenObject};
use crate::{
    Change, OpenError,
    format::PAGE_BYTES,
    image::offset,
    packs::Chain,
    restore::{NOTE, PROMISE},
};

const PIECE_BYTES: u64 = 1 << 20;

type Cause = Box<dyn std::error::Error + Send + Sync>;

impl OpenObject {
    /// Whether the holder must [`rescue`](Self::rescue) the object before it lets go.
    pub fn is_only_copy(&self) -> bool {
        self.hold.grant.is_only_copy() && self.state.lock().image.is_some()
    }

    /// If the holder's files are the only copy, commits them whole. It must have made its last commit, and `open` gives
    /// each file by its suffix. Files that differ from that commit are not saved, so those of a process that was killed
    /// may be offered. It waits for a file that is still arriving.
    pub async fn rescue(&self, open: impl Fn(&str) -> io::Result<File> + Send + Sync + 'static) {
        if self.is_only_copy()
            && let Err(cause) = self.commit_whole(Arc::new(open)).await
        {
            tracing::error!(object = %self.key(), cause, "could not save an object from its local files");
        }
    }

    /// Restores the object into `dir` and saves it whole again. If it is damaged or has no files, this instead returns
    /// it as if it were new.
    pub(in crate::node) async fn unless_mended(hold: Hold, dir: &Path) -> Result<Option<Self>, OpenError> {
        let (node, place, hold) = (hold.node.clone(), hold.grant.place, Arc::new(hold));
        let restored = async {
            let object = Self::sharing(hold.clone(), &node.chain_to_open(place).await?)?;
            object.restore_into(dir).await.map(|()| object)
        };
        let object = match restored.await {
            Ok(object) if !object.is_new => object,
            Ok(_) | Err(OpenError::Corrupt(_)) => return Self::sharing(hold, &Chain::default()).map(Some),
            Err(error) => return Err(error),
        };
        // It may have come from this node's cache of a pack that the bucket has lost.
        let (dir, id) = (dir.to_owned(), place.1.id);
        let saved =
            object.commit_whole(Arc::new(move |suffix: &str| File::open(dir.join(format!("{id}{suffix}")))));
        saved.await.map_err(|cause| OpenError::Unavailable(cause.to_string()))?;
        object.gate().pass().await?;
        Ok(None)
    }

    async fn commit_whole(
        &self,
        open: Arc<impl Fn(&str) -> io::Result<File> + Send + Sync + 'static>,
    ) -> Result<(), Cause> {
        OptionFuture::from(self.arriving.get().map(Arriving::ended)).await;
        let (head, lengths) = {
            let state = self.state.lock();
            if state.staged {
                return Err("its last commit is unfinished".into());
            }
            let image = state.image.as_ref().filter(|image| image.is_whole());
            (state.head.clone(), image.ok_or("not all of it has arrived")?.lengths())
        };
        let _turn = self.node().grants.large.rescue_turns.acquire().await;
        let anew = Self::sharing(self.hold.clone(), &Chain::default())?;
        for (suffix, length) in lengths {
            let mut change = Change::new();
            let aside = match suffix.as_str() {
                NOTE => self.note(),
                PROMISE => self.promise(),
                _ => None,
            };
            if let Some(content) = aside {
                change.put_file(suffix.as_str(), &content);
                anew.stage(change)?;
                continue;
            }
            change.set_pages(suffix.as_str(), 0);
            anew.stage(change)?;
            for start in (0..length).step_by(PIECE_BYTES as usize) {
                let (open, suffix) = (open.clone(), suffix.clone());
                let read = move || {
                    let (mut change, suffix) = (Change::new(), suffix.as_str());
                    let (mut file, size) = (open(suffix)?, PIECE_BYTES.min(length - start));
                    file.seek(SeekFrom::Start(start))?;
                    // A file that ends within a page is stored with zeros to the end of that page.
                    let mut piece = Vec::new();
                    file.chain(io::repeat(0)).take(size).read_to_end(&mut piece)?;
                    let pages = ((start / offset(1)) as u32..).zip(piece.chunks(PAGE_BYTES));
                    pages.for_each(|(index, page)| change.put_page(suffix, index, page));
                    io::Result::Ok(change)
                };
                anew.room().await?;
                anew.stage(self.node().env.offload(read).await?)?;
            }
        }
        if anew.state.lock().head.checksum != head.checksum {
            return Err("they do not match its last commit".into());
        }
        let mut last = Change::new();
        (last.alarm_ms, last.name) = (Some(head.alarm_ms), head.name);
        Ok(anew.commit_replacement(last)?)
    }
}
