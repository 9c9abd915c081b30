//! Keeps a node's [`Note`] and its [`LastSlot`] in its data folder.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use leasehold_bucket::{
    Buckets,
    identity::{LastSlot, Note},
};
use leasehold_member::Member;
use leasehold_model::{Env, record::Record};

const WRITE_EVERY: Duration = Duration::from_millis(500);
const BETWEEN_SLOTS: Duration = Duration::from_millis(20);
const BETWEEN_READINGS: Duration = Duration::from_secs(5);

/// Returns once the control bucket has all that the last process in `data` knew of.
pub async fn recall_and_keep(env: &Env, buckets: &Buckets, data: &Path) {
    let path = data.join(buckets.note_name());
    let slot_path = path.with_extension("slot");
    buckets.recall_slot(read_overwritten(&slot_path).unwrap_or_default());
    let note = fs::read(&path).ok().and_then(|file| Note::decode(&file).ok()).unwrap_or_default();
    tokio::select! {
        () = buckets.recall(note) => {}
        () = buckets.until_acceptances_prove_rotten() => {}
    }
    // A node that is refused its log bucket exits at once, and must not put the same claims back at its next start.
    let written = write_note(env, buckets, &path, None).await;
    if leasehold_model::knob!("NOTE", 1) == 0 { return env.spawn(buckets.clone().keep_claims()); }
    env.spawn(keep_note(env.clone(), buckets.clone(), path, written));
    env.spawn(keep_slot(env.clone(), buckets.clone(), slot_path.clone()));
    env.spawn(sync_slot(env.clone(), buckets.clone(), slot_path));
    env.spawn(buckets.clone().keep_claims());
}

/// A line that this process has read voids none of its notes. A node at rest has nothing to lose, and asks nothing.
pub async fn follow_acceptances(env: Env, buckets: Buckets, member: Member) {
    let mut saves = buckets.saves();
    let mut version = member.catalog_version();
    loop {
        let has_saved = env.timeout(WRITE_EVERY, saves.next()).await.is_ok();
        if std::mem::replace(&mut version, member.catalog_version()) != version || has_saved {
            buckets.read_acceptances().await;
            env.sleep(BETWEEN_READINGS).await;
        }
    }
}

async fn keep_note(env: Env, buckets: Buckets, path: PathBuf, mut written: Option<Note>) {
    loop {
        env.sleep(WRITE_EVERY).await;
        written = write_note(&env, &buckets, &path, written).await;
    }
}

/// Returns what the file then has.
async fn write_note(env: &Env, buckets: &Buckets, path: &Path, written: Option<Note>) -> Option<Note> {
    let Some(note) = buckets.note().filter(|note| Some(note) != written.as_ref()) else { return written };
    let (bytes, path) = (note.encode(), path.to_owned());
    if is_done(env.offload(move || replace(&path, &bytes)).await) { Some(note) } else { written }
}

async fn keep_slot(env: Env, buckets: Buckets, path: PathBuf) {
    let (mut saves, mut written) = (buckets.saves(), None);
    loop {
        let slot = buckets.last_slot();
        let (bytes, path) = (slot.encode(), path.clone());
        if Some(&slot) != written.as_ref() && is_done(env.offload(move || overwrite(&path, &bytes)).await) {
            written = Some(slot);
        }
        env.sleep(BETWEEN_SLOTS).await;
        _ = env.timeout(WRITE_EVERY, saves.next()).await;
    }
}

/// It runs apart, so that a slow sync doesn't hold up the writes that outlast a killed process.
async fn sync_slot(env: Env, buckets: Buckets, path: PathBuf) {
    let mut saves = buckets.saves();
    loop {
        saves.next().await;
        env.sleep(WRITE_EVERY).await;
        let path = path.clone();
        is_done(env.offload(move || File::open(path)?.sync_data()).await);
    }
}

/// A disk that takes no writes is reported as the node's defect.
fn is_done(write: io::Result<()>) -> bool {
    write.inspect_err(|cause| tracing::debug!(%cause, "could not note what the buckets have")).is_ok()
}

/// The note must outlast a loss of power, which is when a store is likeliest to go back in time.
fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(draft, path)
}

/// In place and after its length, since file systems flush a file that is renamed, and journal one that changes size.
fn overwrite(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(&[&(content.len() as u64).to_le_bytes(), content].concat())
}

fn read_overwritten(path: &Path) -> Option<LastSlot> {
    let file = fs::read(path).ok()?;
    let (length, rest) = file.split_first_chunk()?;
    LastSlot::decode(rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?).ok()
}
