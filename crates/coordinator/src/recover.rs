//! Rebuilds the state from the terms that came before.
//!
//! A term counts once an entry with a base is saved in it, and its leader writes that only after it
//! has sealed the terms below. So a successor seals from the top down, as far as the first term
//! that counts: every leader who could still answer a node is then fenced, and the end of each log
//! is used by exactly one term that counts.
//!
//! No state counts that is older than one that the cluster is known to have [reached](crate::reached). It starts from
//! nothing only if nothing else in the bucket shows that it had a state before, either.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use leasehold_bucket::{Anchors, Bucket, ahead_of_looks};
use leasehold_control::{
    Node,
    state::{Batch, Map, State, StateVersion},
    term::{self, Term},
};
use leasehold_log::{Log, MAX_WINDOW, ReadError, SealedLog, hedged};
use leasehold_model::{
    Env, Format, GroupId, Incarnation, Slot,
    catalog::Catalog,
    flaw,
    record::{Record, Unreadable},
};
use leasehold_storage::{Assignment, Roots};

use super::{
    feed::Feed,
    lengths::Lengths,
    reached::{self, REACHED},
    snapshots::Inheritance,
    stored::{Entry, SNAPSHOTS, has_begun, log_of, snapshot_keys},
    warm::Warm,
};
use crate::leader::{Quorum, Rival};

const READS_AT_ONCE: usize = 128;
const MOST_READS: usize = 10;

/// Files of the coordinator's are too new, or are missing or damaged with their copies. Starting from less would
/// lose data.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "can't read the cluster's state: {0}; if a newer release wrote it, upgrade this program and leave the bucket \
     alone, or else put the file back from a backup or an earlier version of it"
)]
pub struct Unrecoverable(String);

impl Unrecoverable {
    fn at(key: &str, cause: impl std::fmt::Display) -> Self {
        Self(format!("{key}: {cause}"))
    }
}

#[derive(Default)]
pub(super) struct Recovered {
    pub state: State,
    pub resignations: u32,
    pub silences: Vec<(Incarnation, Duration)>,
    pub quorum: Option<Quorum>,
    pub rivals: Vec<Rival>,
    pub lengths: Lengths,
    pub anchors: Option<Anchors>,
    /// The last batches, for nodes that the last leader had yet to send them to.
    pub feed: Feed,
    pub sealed: Vec<SealedLog>,
    /// `None` if no term has counted yet.
    pub inheritance: Option<Inheritance>,
}

/// `seen` is a recent slot of the term before.
pub(super) async fn take_over(
    env: &Env,
    bucket: &Bucket,
    term: Term,
    seen: Option<Slot>,
    warm: Option<&Warm>,
) -> Result<Recovered, Unrecoverable> {
    let recovering = ahead_of_looks(|| seal_and_replay(env, bucket, term, seen, warm));
    let (reached, recovered) = futures::join!(reached::read(env, bucket), recovering);
    let recovered = recovered?;
    require_reached(recovered.state.version, reached).map(|()| recovered)
}

fn require_reached(found: StateVersion, reached: StateVersion) -> Result<(), Unrecoverable> {
    (found >= reached).then_some(()).ok_or_else(|| {
        let (found, reached) = (found.0, reached.0);
        Unrecoverable(format!(
            "control/logs/ ends at version {found}, though {REACHED} shows that {reached} was saved"
        ))
    })
}

async fn seal_and_replay(
    env: &Env,
    bucket: &Bucket,
    term: Term,
    mut seen: Option<Slot>,
    warm: Option<&Warm>,
) -> Result<Recovered, Unrecoverable> {
    let mut sealed = Vec::new();
    for earlier in (1..term.0).rev().map(Term) {
        let log = log_of(env, bucket, earlier).seen_at(seen.take());
        let end = if flaw("unsealed-term") { log.current_end().await } else { log.seal().await.end() };
        sealed.push(log.sealed_at(end));
        if let Some(recovered) = replay(env, bucket, earlier, &log, end, warm).await? {
            return Ok(Recovered { sealed, ..recovered });
        }
    }
    require_unused(env, bucket).await?;
    Ok(Recovered { sealed, ..Recovered::default() })
}

/// No term counts. That is right only for a bucket in which no node has ever served.
async fn require_unused(env: &Env, bucket: &Bucket) -> Result<(), Unrecoverable> {
    let list = |folder| hedged(env, 0, move || bucket.list(folder));
    let listings = futures::future::join_all([SNAPSHOTS, "logs/", "state/"].map(list)).await;
    let is_of_nothing = |key: &str| key.starts_with(SNAPSHOTS) && key.contains(&format!("-{:020}", 0));
    match listings.into_iter().flatten().flatten().find(|file| !is_of_nothing(&file.key)) {
        Some(file) => Err(Unrecoverable(format!(
            "control/logs/ holds no state, though {} shows that there was one",
            file.key
        ))),
        None => Ok(()),
    }
}

/// The state after the slots below `end`, if the term counted by then.
async fn replay(
    env: &Env,
    bucket: &Bucket,
    term: Term,
    log: &Log,
    end: Slot,
    warm: Option<&Warm>,
) -> Result<Option<Recovered>, Unrecoverable> {
    let (beyond, last) = futures::join!(end_beyond(log, end), last_entry(log, end));
    let last = match beyond {
        Some(beyond) => last_entry(log, beyond).await,
        None => last,
    };
    let Some((last_slot, last @ Entry { base: Some(base), .. })) = last? else {
        // Only a term that counts is ever trimmed.
        let is_cut_short = log.has_signposts().await;
        return if is_cut_short {
            Err(Unrecoverable::at(&log.key(end), "the log is cut short here"))
        } else {
            Ok(None)
        };
    };
    let entries = stream::iter(base.slot.0..last_slot).map(|slot| read_entry(log.clone(), slot));
    let snapshot_term = base.earlier_term.unwrap_or(term);
    let fits =
        |warm: &&Warm| [term, snapshot_term].contains(&warm.term) && warm.state.version >= base.version;
    let state = async {
        match warm.filter(fits) {
            Some(warm) => Ok(warm.state.clone()),
            None => read_snapshot(env, bucket, snapshot_keys(snapshot_term, base.version)).await,
        }
    };
    let (state, mut entries) = futures::join!(state, entries.buffered(READS_AT_ONCE).collect::<Vec<_>>());
    let (mut state, Entry { version, resignations, silences, quorum, rivals, anchors, .. }, name) =
        (state?, last.clone(), log.key(Slot(last_slot)));
    entries.push(Ok(Ok(last)));
    env.offload(move || {
        let (mut feed, mut damage) = (Feed::default(), Vec::new());
        let (mut follows_damage, mut lengths) = (false, Lengths::default());
        let (mut changes, mut reached) = (Vec::new(), base.version);
        for entry in entries {
            let entry = entry?;
            entry
                .iter()
                .flat_map(|entry| &entry.lengths)
                .for_each(|(node, length)| lengths.note(*node, *length));
            lengths.shared.extend(entry.iter().flat_map(|entry| entry.shared_lengths.clone()));
            let echo_counts = std::mem::replace(&mut follows_damage, entry.is_err());
            let bytes = match entry {
                Ok(entry) => entry.batch.or(entry.echo.filter(|_| echo_counts)),
                Err(Unrecoverable(cause)) => (damage.push(cause), None).1,
            };
            let Some(bytes) = bytes else { continue };
            let batch = Batch::decode(&bytes).map_err(|cause| Unrecoverable::at(&name, cause))?;
            if batch.after != reached {
                damage
                    .push(format!("the changes from version {} to {} are missing", reached.0, batch.after.0));
                return Err(Unrecoverable(damage.join("; ")));
            }
            reached.0 += batch.changes.len() as u64;
            feed.push(batch.after, reached, bytes);
            changes.extend(batch.changes);
        }
        if !damage.is_empty() {
            let (damaged, damage) = (damage.len(), damage.join("; "));
            if version != Some(reached) {
                return Err(Unrecoverable(damage));
            }
            // A leader that dies with puts in flight may leave the one gap.
            if damaged > usize::from(beyond.is_some()) {
                tracing::error!(damage, "control files can't be read; the others hold all that they did");
            }
        }
        let Some(unapplied) = changes.get((state.version.0 - base.version.0) as usize..) else {
            return Err(Unrecoverable(format!(
                "control/logs/ ends at version {}, though this coordinator was sent {}",
                reached.0, state.version.0
            )));
        };
        let unapplied = Batch { after: state.version, changes: unapplied.to_vec() };
        state.follow(&unapplied).map_err(|cause| Unrecoverable::at(&name, cause))?;
        feed.version = reached;
        Ok(Some(Recovered {
            inheritance: Some(Inheritance {
                term: snapshot_term,
                changes: Batch { after: base.version, changes },
            }),
            state,
            resignations,
            silences,
            quorum,
            rivals,
            lengths,
            anchors,
            feed,
            sealed: Vec::new(),
        }))
    })
    .await
}

/// Where the entries end that follow the log's first free slot, if any do.
///
/// That slot's put may never have landed, or may have been confirmed and then lost: entries that were sent while it was
/// in flight don't say. So they count. If they were never confirmed, that is as if the leader had died a moment later.
async fn end_beyond(log: &Log, end: Slot) -> Option<Slot> {
    let has_entry = async |slot| log.payload(Slot(slot)).await.is_ok();
    // A log that is being read as it grows has no gap there.
    let (false, true) = futures::join!(has_entry(end.0), has_entry(end.0 + 1)) else { return None };
    let mut beyond = end.0 + 2;
    while beyond < end.0 + MAX_WINDOW as u64 && has_entry(beyond).await {
        beyond += 1;
    }
    Some(Slot(beyond))
}

/// The very last entry may be passed over. It is a heartbeat, an echo, or a batch that has no echo
/// and so was never acted on.
async fn last_entry(log: &Log, end: Slot) -> Result<Option<(u64, Entry)>, Unrecoverable> {
    let Some(last) = end.0.checked_sub(1) else { return Ok(None) };
    let damage = match read_entry(log.clone(), last).await? {
        Ok(entry) => return Ok(Some((last, entry))),
        Err(damage) => damage,
    };
    // Slot 0 is sent before its leader has any state.
    let Some(before) = last.checked_sub(1) else { return Ok(None) };
    match read_entry(log.clone(), before).await? {
        Ok(entry) if entry.version.is_some() => {
            tracing::error!(damage = damage.0, "a control file can't be read; nothing depends on it");
            Ok(Some((before, entry)))
        }
        Ok(_) => Err(damage),
        Err(more) => Err(Unrecoverable(format!("{}; {}", more.0, damage.0))),
    }
}

/// The inner error is damage, which other entries may make up for. Nothing does for a newer format.
async fn read_entry(log: Log, slot: u64) -> Result<Result<Entry, Unrecoverable>, Unrecoverable> {
    let at = |cause: Unreadable| Unrecoverable::at(&log.key(Slot(slot)), cause);
    match log.payload(Slot(slot)).await.map(|payload| Entry::decode(&payload)) {
        Err(cause @ ReadError::Newer { .. }) => Err(Unrecoverable(cause.to_string())),
        Err(cause) => Ok(Err(Unrecoverable(cause.to_string()))),
        Ok(Err(cause @ Unreadable::TooNew(_))) => Err(at(cause)),
        Ok(decoded) => Ok(decoded.map_err(at)),
    }
}

async fn read_snapshot(env: &Env, bucket: &Bucket, [key, copy]: [String; 2]) -> Result<State, Unrecoverable> {
    let read = async |key: &str| {
        let bytes =
            hedged(env, 0, || bucket.get(key)).await.map_err(|cause| Unrecoverable::at(key, cause))?;
        env.offload(move || State::decode(&bytes)).await.map_err(|cause| Unrecoverable::at(key, cause))
    };
    let Unrecoverable(damage) = match read(&key).await {
        Ok(state) => return Ok(state),
        Err(damage) => damage,
    };
    let state = read(&copy).await.map_err(|more| Unrecoverable(format!("{damage}; {}", more.0)))?;
    tracing::error!(damage, "a control file can't be read; using its copy");
    Ok(state)
}

/// What the control bucket says about a cluster.
pub struct Saved {
    pub catalog: Catalog,
    /// The open groups, each with its home region.
    pub homes: BTreeMap<GroupId, String>,
    pub roots: Roots,
    pub format: Format,
}

#[derive(Debug, thiserror::Error)]
pub enum Unread {
    #[error(transparent)]
    Damaged(Unrecoverable),
    #[error("the cluster replaces its state faster than it can be read from here; try again")]
    Changing,
}

/// Reads the cluster's state without writing anything, or `None` if no cluster has used the bucket.
/// It is exact for a stopped cluster. A running one may have moved on.
pub async fn read_saved(env: &Env, bucket: &Bucket) -> Result<Option<Saved>, Unread> {
    // A running leader trims its log about twice a minute, and may do so in mid-read. The next read
    // then needs other files, so only a failure that repeats itself is damage.
    let mut last = None;
    for _ in 0..MOST_READS {
        match read_once(env, bucket).await {
            Err(failure) if last.as_ref() == Some(&failure) => return Err(Unread::Damaged(failure)),
            Err(failure) => last = Some(failure),
            Ok(saved) => return Ok(saved),
        }
    }
    Err(Unread::Changing)
}

async fn read_once(env: &Env, bucket: &Bucket) -> Result<Option<Saved>, Unrecoverable> {
    let claimed = hedged(env, 0, || term::newer_than(bucket, Term::default()));
    // Read first, since a running leader raises it.
    let reached = reached::read(env, bucket).await;
    let mut newest = claimed.await.ok().flatten().map(|(term, _)| term).unwrap_or_default();
    while has_begun(env, bucket, newest.next()).await {
        newest = newest.next();
    }
    for term in (1..=newest.0).rev().map(Term) {
        let log = log_of(env, bucket, term);
        let end = log.current_end().await;
        if let Some(Recovered { state, lengths, .. }) = replay(env, bucket, term, &log, end, None).await? {
            require_reached(state.version, reached)?;
            let homes = state.map.homes.clone().into_iter().collect();
            return Ok(Some(Saved {
                homes,
                format: state.map.format(),
                roots: roots(&state.map, lengths, bucket),
                catalog: state.catalog,
            }));
        }
    }
    require_unused(env, bucket).await?;
    require_reached(StateVersion::default(), reached).map(|()| None)
}

/// Everything that makes a node's file count.
pub(super) fn roots(map: &Map, lengths: Lengths, control: &Bucket) -> Roots {
    let bucket_of = |node: &Node| node.log_bucket.as_ref().unwrap_or(control.url()).clone();
    let mut shards = Vec::new();
    for (span, holding) in map.runs() {
        for (span, source) in map.sources.runs(span) {
            let assignment = |shard| Assignment { shard, epoch: holding.epoch, source: source.clone() };
            shards.extend(span.shards().map(|shard| (holding.owner, assignment(shard))));
        }
    }
    let ending = map.runs().filter(|(span, _)| map.tenure(span.first()).is_ending);
    Roots {
        incarnations: map.nodes.values().map(|node| (node.incarnation, bucket_of(node))).collect(),
        buckets: map.log_buckets.iter().cloned().collect(),
        shards,
        unread_logs: (map.nodes.values().filter(|node| !node.jurisdictions.is_empty()))
            .map(|node| (node.incarnation, lengths.checkpoints.get(&node.incarnation).copied()))
            .collect(),
        needed_slots: lengths.slots,
        ending: ending.flat_map(|(span, _)| span.shards()).collect(),
        unsurveyed: Vec::new(),
        version: Some(leasehold_storage::SweptBy(map.version.0)),
    }
}
