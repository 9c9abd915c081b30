//! Keeps a node's [`Note`] in its data folder.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use leasehold_bucket::{Buckets, identity::Note};
use leasehold_model::{Env, record::Record};

const LONGEST_REST: Duration = Duration::from_millis(500);
const SHORTEST_REST: Duration = Duration::from_millis(20);
const SYNC_EVERY: Duration = Duration::from_millis(1500);

/// Returns once the control bucket has all that the last process in `data` knew of.
pub async fn recall_and_keep(env: &Env, buckets: &Buckets, data: &Path) {
    let path = data.join(buckets.note_name());
    let read = |path| Note::decode(&fs::read(path).ok()?).ok();
    let notes = [path.clone(), unsynced(&path)].into_iter().filter_map(read);
    buckets.recall(notes.max_by_key(|note| note.made_ms).unwrap_or_default()).await;
    env.spawn(keep(env.clone(), buckets.clone(), path));
}

async fn keep(env: Env, buckets: Buckets, path: PathBuf) {
    let (mut written, mut sync_at) = (Note::default(), env.now());
    loop {
        let saved = buckets.next_landmark();
        if let Some(note) = buckets.note().filter(|note| note.is_news_after(&written)) {
            let (bytes, path, syncs) = (note.encode(), path.clone(), env.now() >= sync_at);
            if syncs {
                sync_at = env.now() + SYNC_EVERY;
            }
            let write = move || {
                overwrite(&unsynced(&path), &bytes)?;
                if syncs { replace(&path, &bytes) } else { Ok(()) }
            };
            match env.offload(write).await {
                Ok(()) => written = note,
                // A disk that takes no writes is reported as the node's defect.
                Err(cause) => tracing::debug!(%cause, "could not note the buckets' anchors"),
            }
        }
        env.sleep(SHORTEST_REST).await;
        _ = env.timeout(LONGEST_REST, saved).await;
    }
}

/// The notes between two syncs need only outlast the process.
fn unsynced(path: &Path) -> PathBuf {
    path.with_extension("latest")
}

/// In place, since some file systems flush a file that is renamed or emptied.
fn overwrite(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)
}

/// The note must outlast a loss of power, which is when a store is likeliest to go back in time.
fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(draft, path)
}
