//! Keeps a node's [`Note`] in its data folder.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use leasehold_bucket::{Buckets, identity::Note};
use leasehold_model::{Env, record::Record};

const WRITE_EVERY: Duration = Duration::from_millis(500);

/// Returns once the control bucket has all that the last process in `data` knew of.
pub async fn recall_and_keep(env: &Env, buckets: &Buckets, data: &Path) {
    let path = data.join(buckets.note_name());
    buckets.recall(fs::read(&path).ok().and_then(|file| Note::decode(&file).ok()).unwrap_or_default()).await;
    env.spawn(keep(env.clone(), buckets.clone(), path));
}

async fn keep(env: Env, buckets: Buckets, path: PathBuf) {
    let mut written = None;
    loop {
        env.sleep(WRITE_EVERY).await;
        let Some(note) = buckets.note().filter(|note| Some(note) != written.as_ref()) else { continue };
        let (bytes, path) = (note.encode(), path.clone());
        match env.offload(move || replace(&path, &bytes)).await {
            Ok(()) => written = Some(note),
            // A disk that takes no writes is reported as the node's defect.
            Err(cause) => tracing::debug!(%cause, "could not note the buckets' anchors"),
        }
    }
}

/// The note must outlast a loss of power, which is when a store is likeliest to go back in time.
fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(draft, path)
}
