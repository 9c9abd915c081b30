//! Keeps an incarnation's storage in step with the map: adopts what it is assigned, releases what
//! is recalled, and forgets a released shard only once the map shows that the leader has heard.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join};
use leasehold_control::{
    Span, Standing,
    state::{Map, RangeMap},
    watch::{until, update},
    wire::{Defect, Handover, Intent, Request},
};
use leasehold_model::{Address, Epoch, Format, GroupId, Incarnation, ShardId, Tick, flaw};
use leasehold_storage::{Assignment, Deposed, Estate, Heir, Owners, Storage};
use leasehold_timing::steps::step;

use super::{Heirs, MOST_OF_A_GROUP, Shared, View, Workload};

/// The least time that an heir gets to start processes, while the owner still serves.
const WARM_UP: Duration = Duration::from_millis(200);
/// A node that stops forces its stragglers out within this.
pub(super) const LONGEST_STRAGGLING: Duration = Duration::from_secs(45);

struct MapOwners(Map);

impl Owners for MapOwners {
    fn of(&self, shard: ShardId) -> Option<Heir> {
        let holding = self.0.holdings.get(shard);
        let node = holding.owner.filter(|node| self.is_live(*node))?;
        Some(Heir { node, address: self.0.nodes[&node].address.clone(), epoch: holding.epoch })
    }

    fn next_of(&self, shard: ShardId) -> Option<(Incarnation, Address)> {
        let heir = self.0.holdings.get(shard).heir?;
        Some((heir, self.0.nodes.get(&heir)?.address.clone()))
    }

    fn is_live(&self, node: Incarnation) -> bool {
        self.0.is_live(node)
    }
}

pub(super) struct Holder {
    incarnation: Incarnation,
    storage: Storage,
    adopted: RangeMap<Option<Epoch>>,
    /// The groups in which the last map named it.
    groups: BTreeSet<GroupId>,
    /// How many shards of each.
    from_moves: BTreeMap<GroupId, u32>,
    pub from_suspects: Vec<GroupId>,
}

impl Holder {
    pub fn new(incarnation: Incarnation, storage: Storage) -> Self {
        let (adopted, groups, from_moves, from_suspects) = Default::default();
        Self { incarnation, storage, adopted, groups, from_moves, from_suspects }
    }

    pub fn inheriting(&self) -> BTreeSet<GroupId> {
        let moving = self.from_moves.iter().filter(|(_, shards)| **shards >= MOST_OF_A_GROUP);
        moving.map(|(group, _)| group).chain(&self.from_suspects).copied().collect()
    }

    /// By the last map that showed the incarnation as live.
    pub fn holds_shards(&self) -> bool {
        self.adopted != RangeMap::default()
    }

    fn catch_up(&mut self, map: &Map) {
        let (mut gone, mut new) = (Vec::new(), Vec::new());
        self.from_moves.clear();
        let before = std::mem::replace(&mut self.groups, map.holdings.groups_of(self.incarnation).collect());
        for (span, holding) in
            before.union(&self.groups).flat_map(|group| map.holdings.runs(Span::of_group(*group)))
        {
            if holding.heir == Some(self.incarnation) {
                *self.from_moves.entry(span.group()).or_default() += span.count();
            }
            let wanted = (holding.owner == Some(self.incarnation)).then_some(holding.epoch);
            let differing: Vec<_> = self.adopted.runs(span).filter(|(_, held)| *held != wanted).collect();
            for (span, held) in differing {
                gone.extend(span.shards().filter_map(|shard| Some((shard, held?))));
                if let Some(epoch) = wanted {
                    for (span, source) in map.sources.runs(span) {
                        new.extend(span.shards().map(|shard| Assignment {
                            shard,
                            epoch,
                            source: source.clone(),
                        }));
                    }
                }
                self.adopted.set(span, wanted);
            }
        }
        if !gone.is_empty() {
            self.storage.discard(&gone);
        }
        if !new.is_empty() {
            step("assigned", new.iter().map(|assignment| assignment.shard));
            self.storage.allow_format(map.format());
            self.storage.descend(map.descent.clone());
            self.storage.adopt(new);
        }
    }
}

impl Shared {
    pub(super) fn set_holder(&self, new: Option<Holder>) {
        let mut holder = self.holder.lock();
        self.has_joined.fetch_or(new.is_some(), Ordering::Relaxed);
        *holder = new;
        let map = self.view.borrow().map.clone();
        self.publish_view(&mut holder, map);
        self.storage.send_replace(holder.as_ref().map(|holder| holder.storage.clone()));
    }

    pub(super) fn publish_view(&self, holder: &mut Option<Holder>, map: Map) {
        // An expired node's shards leave it without a release, so there is nothing to catch up on.
        let local = holder.as_mut().filter(|holder| map.is_live(holder.incarnation)).map(|holder| {
            holder.storage.follow_owners(self.transport.clone(), Arc::new(MapOwners(map.clone())));
            holder.catch_up(&map);
            update(&self.inheriting, holder.inheriting());
            (holder.incarnation, holder.storage.clone())
        });
        self.link.fleet_size.store(map.nodes.len() as u32, Ordering::Relaxed);
        self.view.send_replace(View::new(map, local));
    }
}

fn heirs_of(map: &Map, node: Incarnation) -> Heirs {
    let mut heirs = Heirs::new();
    for (span, holding) in map.runs_of(node) {
        if let Some(heir) = holding.heir.and_then(|heir| map.nodes.get(&heir)) {
            let groups = heirs.entry(heir.address.clone()).or_default();
            groups.entry(span.group()).or_default().extend(span.shards());
        }
    }
    heirs
}

type Held = Vec<(ShardId, Epoch)>;

struct Recall<'a> {
    shared: &'a Shared,
    node: Incarnation,
    storage: &'a Storage,
    workload: &'a dyn Workload,
    began: Tick,
}

fn recalled(view: &View, node: Incarnation) -> Held {
    let runs = view.map.runs_of(node).filter(|(_, holding)| holding.leaving);
    runs.flat_map(|(span, holding)| span.shards().map(move |shard| (shard, holding.epoch))).collect()
}

fn is_urgent(view: &View, node: Incarnation) -> bool {
    view.map.runs_of(node).any(|(_, holding)| holding.is_urgent)
}

fn has_bad_disk(defects: &BTreeSet<Defect>) -> bool {
    defects.contains(&Defect::BadDisk)
}

/// Releases recalled shards and reports each release. Returns if the storage is deposed.
pub(super) async fn release_recalled(
    shared: &Shared,
    node: Incarnation,
    storage: &Storage,
    workload: &dyn Workload,
) {
    loop {
        until(&shared.view, |view| !recalled(view, node).is_empty()).await;
        let recall = Recall { shared, node, storage, workload, began: shared.env.now() };
        step("taken up by the owner", recalled(&recall.view(), node).into_iter().map(|(shard, _)| shard));
        let held =
            if recall.may_leave_stragglers() { recall.at_once().await } else { recall.at_rest().await };
        let Ok(spans) = held.map(Span::gather_by) else { return };
        let has_left = |view: &View, (span, epoch): &(Span, Epoch)| {
            view.map.holdings.runs(*span).all(|(_, now)| now.owner != Some(node) || now.epoch != *epoch)
        };
        until(&shared.view, |view| spans.iter().all(|span| has_left(view, span))).await;
    }
}

impl Recall<'_> {
    fn view(&self) -> Arc<View> {
        self.shared.view.borrow().clone()
    }

    fn can_serve(&self) -> bool {
        !self.shared.is_hurried.load(Ordering::Relaxed) && !has_bad_disk(&self.shared.defects.borrow())
    }

    fn has_heirs(&self) -> bool {
        let map = &self.view().map;
        let serves = |heir| map.standing(heir) == Some(Standing::Serving);
        map.runs_of(self.node).all(|(_, holding)| !holding.leaving || holding.heir.is_some_and(serves))
    }

    /// A straggler needs a node on which it can run and be reached, and an owner to take its commits.
    fn may_leave_stragglers(&self) -> bool {
        let map = &self.view().map;
        map.format() >= Format::V0_6
            && map.standing(self.node) != Some(Standing::Sidelined)
            && self.can_serve()
            && self.has_heirs()
            && !flaw("moves-hold-calls")
    }

    async fn until_unfit(&self) {
        let Self { shared, node, .. } = *self;
        tokio::select! {
            biased;
            () = until(&shared.view, |view| view.map.standing(node) == Some(Standing::Sidelined)) => {}
            () = until(&shared.view, |view| is_urgent(view, node)) => {}
            () = until(&shared.defects, has_bad_disk) => {}
        }
    }

    /// Gives the shards that it has released. It asks nothing of what runs on them.
    async fn at_once(&self) -> Result<Held, Deposed> {
        let (Self { shared, node, storage, workload, .. }, view) = (self, self.view());
        let held = recalled(&view, *node);
        let shards = Vec::from_iter(held.iter().map(|(shard, _)| *shard));
        if !is_urgent(&view, *node) {
            storage.prepare_release();
        }
        let warming = join(shared.env.sleep(WARM_UP), workload.until_warm(heirs_of(&view.map, *node)));
        tokio::select! {
            biased;
            () = self.until_unfit() => {}
            // Released shards have no owner until the leader hears, so don't start without one. An urgent order has just come from it.
            _ = warming.then(|_| shared.link.tell(&Request::Ping)) => {}
        }
        if !self.may_leave_stragglers() {
            return Ok(Held::new());
        }
        let served_for = shared.env.now() - self.began;
        step("heirs warm", shards.iter().copied());
        self.report(&held, storage.release_at_once(&shards).await?, served_for, served_for).await;
        Ok(held)
    }

    /// Gives the shards that it has released, each once all of its objects had left.
    async fn at_rest(&self) -> Result<Held, Deposed> {
        let Self { shared, node, storage, workload, began } = *self;
        let first = BTreeSet::from_iter(recalled(&self.view(), node).into_iter().map(|(shard, _)| shard));
        let stops = || until(&shared.wish, |wish| *wish == Intent::Drain);
        let work = async {
            tokio::select! {
                biased;
                // A node that stops has waited already.
                () = stops() => true,
                () = workload.finish_work(first.iter().copied().collect()) => false,
            }
        };
        let all_back = shared.env.timeout(LONGEST_STRAGGLING, storage.until_all_back(&first));
        let is_hurried = tokio::select! {
            biased;
            () = self.until_unfit() => true,
            () = stops(), if !self.can_serve() => true,
            (has_stopped, _) = join(work, all_back) => has_stopped,
        };
        let view = self.view();
        let mut held = recalled(&view, node);
        // Shards that were recalled meanwhile get a wait of their own.
        held.retain(|(shard, _)| is_hurried || first.contains(shard));
        if held.is_empty() {
            return Ok(held);
        }
        let shards: Vec<_> = held.iter().map(|(shard, _)| *shard).collect();
        step("work finished", shards.iter().copied());
        if view.map.standing(node) != Some(Standing::Sidelined) {
            let heirs = heirs_of(&view.map, node);
            if !self.can_serve() || heirs.is_empty() {
                shared.env.sleep(WARM_UP).await;
            } else if is_urgent(&view, node) {
                drop(workload.until_warm(heirs));
                workload.on_urgent_recall(shards.clone()).await;
            } else {
                let lightened = workload.on_recall(shards.clone(), heirs);
                futures::join!(shared.env.sleep(WARM_UP), lightened);
            }
        }
        tokio::select! {
            biased;
            () = self.until_unfit() => {}
            () = workload.finish_alarms(shards.clone()) => {}
        }
        // Released shards have no owner until the leader hears, so don't start without one.
        shared.link.tell(&Request::Ping).await;
        let served_for = shared.env.now() - began;
        step("heirs warm, calls held", shards.iter().copied());
        let mut parts = workload.before_release(shards);
        while let Some((shards, prepared)) = parts.next().await {
            let calls_ended_after = shared.env.now() - began;
            step("objects left", shards.iter().copied());
            let estate = storage.release(&shards).await?;
            drop(prepared);
            let shards = BTreeSet::from_iter(shards);
            let released = Vec::from_iter(held.iter().copied().filter(|(shard, _)| shards.contains(shard)));
            self.report(&released, estate, served_for, calls_ended_after).await;
        }
        Ok(held)
    }

    async fn report(
        &self,
        released: &Held,
        estate: Estate,
        served_for: Duration,
        calls_ended_after: Duration,
    ) {
        step("released", released.iter().map(|(shard, _)| *shard));
        self.shared.link.tell(&Request::Released(self.node, Handover::new(released, &estate))).await;
        let took = self.shared.env.now() - self.began;
        tracing::info!(shards = released.len(), ?served_for, ?calls_ended_after, ?took, "handed shards over");
    }
}
