//! Runs with history. Owners take bookmarks throughout, and at the end each must lead back to a list that its object had
//! while it was taken.

use std::{sync::Arc, time::Duration};

use leasehold_member::Member;
use leasehold_model::{ObjectKey, ShardId, Tick};
use leasehold_storage::{Bookmark, HistoryError, HistoryOptions, Keeper, Rounds};

use crate::{
    Cluster,
    host::{FILE, Host, entries},
};

pub const OPTIONS: HistoryOptions =
    HistoryOptions { retention: Duration::from_secs(86_400), kinds: |_| true };
const RESTORES: usize = 8;
const ATTEMPTS: usize = 60;

#[derive(Clone, Copy)]
pub struct Taken {
    object: usize,
    place: (ShardId, ObjectKey),
    bookmark: Bookmark,
    /// How long the list was known to be beforehand.
    floor: usize,
}

impl Host {
    pub async fn take_bookmarks(self) {
        while !self.history.is_closed() {
            self.env.sleep(self.dice.millis(0..3000)).await;
            let Some((_, storage)) = self.member.incarnation() else { continue };
            let object = self.dice.within(0..self.objects.len() as u64) as usize;
            let (place, floor) = (self.objects[object], self.history.floor(object));
            if let Ok(bookmark) = self.member.history(&storage).current(place).await {
                self.history.bookmarks.lock().push(Taken { object, place, bookmark, floor });
            }
        }
    }

    /// It sorts and merges far more often than a node would.
    pub async fn tend_history(self) {
        let mut keeper = Keeper::default();
        loop {
            self.env.sleep(self.dice.millis(0..6000)).await;
            let Some((_, storage)) = self.member.incarnation() else { continue };
            let (history, now_ms) = (self.member.history(&storage), self.env.wall_ms());
            let (groups, nodes) = (&self.member.open_groups(), &self.member.buckets_of_nodes());
            keeper.hasten(self.objects[0].0.group(), Tick::default());
            keeper.tend(&history, Rounds { groups, now_ms, is_deleted: &|_| false, nodes }).await;
        }
    }
}

/// Lists shrink from here on, so this comes last.
pub async fn go_back(cluster: &Arc<Cluster>) {
    let (sim, mut taken) = (&cluster.sim, cluster.history.bookmarks.lock().clone());
    let lists = cluster.history.close();
    while taken.len() > RESTORES {
        taken.swap_remove(sim.dice.within(0..taken.len() as u64) as usize);
    }
    for Taken { object, place, bookmark, floor } in taken {
        let restore = move |member: Member| async move {
            let (_, storage) = member.incarnation().ok_or(HistoryError::NotHere)?;
            let (history, dir) = (member.history(&storage), tempfile::tempdir().expect("a folder"));
            let past = history.find(&[place], bookmark).await?.remove(0);
            history.rewind(&[(place, past)], dir.path()).await
        };
        match on_owner(cluster, object, restore).await {
            // A store that hides files can make an heir miss what it owes.
            Err(HistoryError::Gap(_)) if cluster.history.excuses_damage(Duration::ZERO) => continue,
            Err(error) => panic!("lost history: object {object}: {error}"),
            Ok(_) => {}
        }
        if sim.dice.per_mille(150) {
            cluster.owners(object).into_iter().for_each(|owner| sim.kill(owner));
        }
        let read = move |member: Member| async move {
            let (_, storage) = member.incarnation().ok_or(HistoryError::NotHere)?;
            let mut files = storage.open(place.0, place.1).await?.read_files().await?;
            Ok(entries(&files.remove(FILE).unwrap_or_default()))
        };
        let list = on_owner(cluster, object, read).await.expect("a restored object can be read");
        assert!(
            list.len() >= floor && lists[object].starts_with(&list),
            "object {object} went back to a wrong state"
        );
    }
}

async fn on_owner<T, F>(
    cluster: &Arc<Cluster>,
    object: usize,
    work: impl Fn(Member) -> F,
) -> Result<T, HistoryError>
where
    T: Send + 'static,
    F: Future<Output = Result<T, HistoryError>> + Send + 'static,
{
    for _ in 0..ATTEMPTS {
        cluster.fill_seats();
        if let Some(owner) = cluster.any(&cluster.owners(object))
            && let Some(outcome) = cluster.on(owner, &work).await
            && outcome.as_ref().err().is_none_or(HistoryError::is_lasting)
        {
            return outcome;
        }
        cluster.sim.sleep(Duration::from_secs(1)).await;
    }
    Err(HistoryError::NotHere)
}
