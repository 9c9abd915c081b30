//! An object's files between two processes, so that a deploy or an idle spell costs no restore.
//!
//! Storage's hold on the object is kept with them. So nothing else can change the object meanwhile, and each
//! page that the next process reads is still checked against the hash of what was saved.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use leasehold_storage::OpenObject;
use rustix::fs::statvfs;
use tempfile::TempDir;
use tokio::{
    runtime::Handle,
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

use super::{
    Grant, Phase,
    life::{IDLE_CHECK, wanted_elsewhere},
};
use crate::{Refusal, objects::ObjectsNode, target::Target};

/// Files are kept for one check for each MiB, up to an hour.
const MOST_CHECKS: u64 = 300;
/// Past the first check, that needs this much of the disk to be free.
const SPARE_DISK_BYTES: u64 = 4 << 30;

pub struct Kept {
    pub object: Arc<OpenObject>,
    pub shelf: Shelf,
}

/// A folder that no process can see. Nothing waits for its removal, which takes 0.2 s for each GB.
pub struct Shelf(Option<TempDir>);

impl Shelf {
    /// Takes the object's files from a process's folder. None is left there, whatever happens.
    pub async fn take(object: &OpenObject, from: PathBuf, beside: &Path) -> io::Result<Option<Self>> {
        let (names, beside) = (file_names(object), beside.to_owned());
        let take = move || {
            let shelf = TempDir::with_prefix_in("kept-", beside)
                .and_then(|shelf| rename(&names, &from, shelf.path()).map(|()| Self(Some(shelf))));
            shelf.map(Some).or_else(|_| remove(&names, &from).map(|()| None))
        };
        spawn_blocking(take).await?
    }

    fn path(&self) -> &Path {
        self.0.as_ref().expect("it is there until the drop").path()
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        if let Ok(runtime) = Handle::try_current() {
            let folder = self.0.take();
            runtime.spawn_blocking(|| drop(folder));
        }
    }
}

impl Kept {
    /// Saves the files if they are the object's only copy.
    pub async fn discard(self) {
        let stem = self.shelf.path().join(self.object.key().id.to_string());
        self.object.rescue(move |suffix| fs::File::open(stem.with_extension(&suffix[1..]))).await;
    }

    /// Waits until the object is called. `None` means that its files are to go before that.
    pub async fn until_called(&self, node: &ObjectsNode, grant: &Grant) -> Option<()> {
        grant.enter_phase(Phase::Kept);
        let mut checks_left = (self.object.size() >> 20).clamp(1, MOST_CHECKS);
        let mut next_check = Instant::now() + IDLE_CHECK;
        while !grant.has_waiting_calls() {
            tokio::select! {
                biased;
                () = wanted_elsewhere(&self.object) => return None,
                () = grant.attention.notified() => {}
                () = sleep_until(next_check) => {
                    grant.state.lock().files = None;
                    (checks_left, next_check) = (checks_left - 1, next_check + IDLE_CHECK);
                    if checks_left == 0 || !self.may_stay(node) {
                        return None;
                    }
                }
            }
        }
        grant.enter_phase(Phase::Opening);
        Some(())
    }

    fn may_stay(&self, node: &ObjectsNode) -> bool {
        let is_deleted =
            matches!(Target::of(&node.member.catalog(), self.object.key().namespace), Err(Refusal::Gone));
        let has_room =
            statvfs(self.shelf.path()).is_ok_and(|disk| disk.f_bavail * disk.f_frsize > SPARE_DISK_BYTES);
        has_room && !is_deleted && !node.is_crowded()
    }

    /// Puts the files in a process's folder, and says whether it could. If not, none is left there.
    pub async fn move_into(self, folder: PathBuf) -> io::Result<bool> {
        let (names, shelf) = (file_names(&self.object), self.shelf);
        let put = move || match rename(&names, shelf.path(), &folder) {
            Ok(()) => Ok(true),
            Err(_) => remove(&names, &folder).map(|()| false),
        };
        spawn_blocking(put).await?
    }
}

pub async fn remove_files(object: &OpenObject, folder: PathBuf) -> io::Result<()> {
    let names = file_names(object);
    if names.is_empty() {
        return Ok(());
    }
    spawn_blocking(move || remove(&names, &folder)).await?
}

fn file_names(object: &OpenObject) -> Vec<String> {
    let id = object.key().id;
    object.files().into_iter().map(|suffix| format!("{id}{suffix}")).collect()
}

fn rename(names: &[String], from: &Path, to: &Path) -> io::Result<()> {
    names.iter().try_for_each(|name| fs::rename(from.join(name), to.join(name)))
}

fn remove(names: &[String], folder: &Path) -> io::Result<()> {
    names.iter().try_for_each(|name| match fs::remove_file(folder.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    })
}
