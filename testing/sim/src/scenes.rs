//! Runs that are aimed at one defence each. Faults that are drawn one by one reach these in about one
//! seed of a thousand, since another defence covers for each unless several things go wrong together.

use std::{sync::Arc, time::Duration};

use leasehold_storage::Options;

use crate::{
    Clients, Cluster, CutKind, Lie, Report, Shape, Side, Sim, Violation,
    faults::LONGEST,
    followers, moves,
    seeded::{converge, run_seed_with_followers, run_seed_with_history, run_seed_with_moves},
};

/// Long enough for a failover.
const FAULT: Duration = Duration::from_secs(15);
/// If a fault ends, a later settler makes up for the first one's mistake.
const FOR_GOOD: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scene {
    /// An owner trims its log past what it has reported, and dies while listings are blank
    UnlistedLog,
    /// An owner that is cut from its cluster writes and trims on, while its seals are on their way
    SlowSeals,
    /// An owner dies among stray 404s
    StrayDenials,
    /// The leader is cut off with an owner and most of the nodes
    LeaderOnIsland,
    /// An owner's last writes are only with its scribes, which die and are settled before it is
    ScribesSettledFirst,
    /// An owner that is cut from its cluster writes over its seal, on a store that ignores conditions
    SealOverwritten,
    /// Another node's sealer seals an owner's shared logs, while the owner can't name new ones
    SharedLogsSealed,
    /// An owner loses all but its scribes, the store last, and writes on
    OnlyScribesLeft,
    /// An owner's machine is copied with its memory. The copy's node is killed while the original is paused and cut off
    ClonedMachine,
    /// Shards move twice while their stragglers run. There is no fault, so none may be dropped
    TwoMoves,
    /// An heir dies while stragglers run. None may be dropped
    HeirDies,
    /// A move is followed by a few blows to the old owner and the heir
    StruckMove,
    /// An heir drops stragglers that don't hear of it, changes their objects, and dies
    DroppedUnheard,
    /// An old owner loses the store, while its own objects call its stragglers
    StragglersWithoutStore,
    /// A seed's own shape and faults, while owners keep draining
    MovesAmongFaults,
    /// A seed's own faults, with followers. Some nodes restart without them, and one disk keeps nothing
    FollowersAmongFaults,
    /// Every process loses power, and the followers come back in any order
    PowerLoss,
    /// An owner dies while some followers are behind, and those that are ahead are slow to return
    BestCopyLate,
    /// An owner's followers come back with old, empty or damaged disks, and much later with the true ones
    SpoiledDisks,
    /// A follower's disk goes back by less than a second, and only a late follower has what it lost
    DiskBarelyOld,
    /// An owner loses all but its followers, the store last, and writes on
    OnlyFollowersLeft,
    /// A seed's own faults with history, some among moves or followers. At the end, bookmarks must lead back
    History,
}

impl Scene {
    /// The scene that a broken variant needs, if it needs one.
    pub fn against(flaw: &str) -> Option<Self> {
        match flaw {
            "trusts-listing" => Some(Self::UnlistedLog),
            "no-second-look" => Some(Self::SlowSeals),
            "trusts-404" => Some(Self::StrayDenials),
            "early-grant" => Some(Self::LeaderOnIsland),
            "sweep-asks-nobody" => Some(Self::ScribesSettledFirst),
            "no-second-mark" | "prepared-end-unchecked" => Some(Self::SealOverwritten),
            "any-herald-counts" | "refusal-is-death" => Some(Self::ClonedMachine),
            "any-log-counts" => Some(Self::SharedLogsSealed),
            "scribes-unsealed" => Some(Self::OnlyScribesLeft),
            "heir-ignores-list" | "second-move-forgets" | "takes-after-release" => Some(Self::TwoMoves),
            "reads-on-own-lease"
            | "passes-on-receipt"
            | "takes-after-dropping"
            | "one-put-shortcut"
            | "process-asks-no-heir" => Some(Self::StruckMove),
            "straggler-hears" | "straggler-joins-hearsay" => Some(Self::StragglersWithoutStore),
            "settlement-forgets-list" | "checkpoint-forgets-list" => Some(Self::HeirDies),
            "list-outlives-seal" => Some(Self::DroppedUnheard),
            "follower-answers-early" => Some(Self::PowerLoss),
            "one-follower-confirms" | "one-vote-too-few" | "silent-follower-is-empty" | "stream-dropped" => {
                Some(Self::BestCopyLate)
            }
            "old-disk-votes" | "damaged-journal-votes" | "quiet-owner-notes-nothing" => {
                Some(Self::SpoiledDisks)
            }
            "last-vote-unawaited" => Some(Self::DiskBarelyOld),
            "ended-stream-answers" => Some(Self::OnlyFollowersLeft),
            "heir-owes-nothing" | "bookmark-in-tail" => Some(Self::History),
            _ => None,
        }
    }

    pub fn run(self, seed: u64) -> Result<Report, Violation> {
        match self {
            Self::MovesAmongFaults => return run_seed_with_moves(seed),
            Self::FollowersAmongFaults => return run_seed_with_followers(seed),
            Self::History => return run_seed_with_history(seed),
            _ => {}
        }
        Sim::run(seed, async move |sim: Sim| {
            let cluster = Cluster::start(sim.clone(), self.shape(seed)).await;
            // An unsaved write would hold the island's reads up, so there the writes begin later.
            let writes = match self {
                Self::LeaderOnIsland | Self::ClonedMachine => 0,
                Self::StruckMove => sim.dice.pick(&[100, 600]),
                _ => 600,
            };
            let clients = Clients::start(&cluster, 60, writes);
            if matches!(self, Self::TwoMoves | Self::StruckMove | Self::StragglersWithoutStore) {
                clients.spread_writes();
            }
            sim.sleep(sim.dice.millis(5000..7000)).await;
            self.strike(&cluster, &clients).await;
            sim.sleep(LONGEST).await;
            clients.stop();
            if matches!(self, Self::TwoMoves | Self::HeirDies) {
                assert_eq!(*cluster.history.dropped.lock(), 0, "stragglers were dropped for no reason");
            }
            let terms = converge(&cluster, &[0]).await;
            Report::of(&cluster, 1, terms)
        })
    }

    pub fn has_followers(self) -> bool {
        self.shape(0).has_followers
    }

    fn shape(self, seed: u64) -> Shape {
        let usual = Shape { objects: 2, ..Shape::default() };
        let storage = Options { scribes_from: 2, scribes_from_rate: 0, ..Options::default() };
        match self {
            Self::UnlistedLog | Self::SlowSeals => {
                let fold_interval = Duration::from_millis(200);
                Shape { storage: Options { fold_interval, fold_slots: 4, ..Options::default() }, ..usual }
            }
            Self::StrayDenials
            | Self::LeaderOnIsland
            | Self::SealOverwritten
            | Self::ClonedMachine
            | Self::MovesAmongFaults
            | Self::History => usual,
            Self::FollowersAmongFaults | Self::PowerLoss | Self::BestCopyLate | Self::SpoiledDisks => {
                Shape { nodes: 3 + seed as usize % 3, has_followers: true, ..usual }
            }
            Self::DiskBarelyOld | Self::OnlyFollowersLeft => Shape { nodes: 6, has_followers: true, ..usual },
            Self::SharedLogsSealed | Self::OnlyScribesLeft => {
                Shape { nodes: 6, objects: 12, storage, ..usual }
            }
            Self::TwoMoves
            | Self::HeirDies
            | Self::StruckMove
            | Self::DroppedUnheard
            | Self::StragglersWithoutStore => Shape { nodes: 2, objects: 12, ..usual },
            Self::ScribesSettledFirst => {
                Shape { nodes: 6, storage, sweep_every: Duration::from_millis(500), ..usual }
            }
        }
    }

    async fn strike(self, cluster: &Arc<Cluster>, clients: &Clients) {
        let (sim, owner) = (&cluster.sim, cluster.owners(0)[0]);
        let cut = |one, other| cluster.cut_both_ways(Side::One(one), other, CutKind::Drop, FAULT);
        let (incarnation, _) = cluster.member(owner).incarnation().expect("it owns an object");
        let slow_seals =
            |time| cluster.stores[0].traps.lock().slow_seals = Some((format!("logs/{incarnation}"), time));
        let bystanders = || {
            let (scribes, mut others) = (cluster.scribes_of(owner), cluster.nodes());
            others.retain(|node| *node != owner && !scribes.contains(node));
            others
        };
        match self {
            Self::MovesAmongFaults | Self::FollowersAmongFaults | Self::History => {}
            Self::PowerLoss => followers::lose_power(cluster, clients).await,
            Self::BestCopyLate => followers::lose_the_best_copy(cluster).await,
            Self::SpoiledDisks => followers::spoil_disks(cluster, clients).await,
            Self::DiskBarelyOld => followers::turn_a_disk_back_a_moment(cluster).await,
            Self::OnlyFollowersLeft => followers::leave_only_followers(cluster).await,
            Self::HeirDies => moves::heir_dies(cluster).await,
            Self::TwoMoves => moves::twice(cluster).await,
            Self::StruckMove => moves::under_blows(cluster).await,
            Self::DroppedUnheard => moves::drop_and_die(cluster).await,
            Self::StragglersWithoutStore => moves::without_store(cluster).await,
            Self::SlowSeals => {
                slow_seals(sim.dice.millis(600..900));
                for peers in [Side::Nodes, Side::Coordinators] {
                    cluster.cut_both_ways(Side::One(owner), peers, CutKind::Drop, FOR_GOOD);
                }
                while cluster.owners(0).contains(&owner) {
                    assert!(sim.now() < Duration::from_secs(120), "the owner is never deposed");
                    sim.sleep(Duration::from_secs(1)).await;
                }
                sim.kill(owner);
            }
            Self::UnlistedLog => {
                cut(owner, Side::Coordinators);
                sim.sleep(sim.dice.millis(1000..2000)).await;
                sim.kill(owner);
                cluster.lie(Lie::BlankListings, FOR_GOOD);
            }
            Self::StrayDenials => {
                sim.kill(owner);
                cluster.lie(Lie::NotFound(sim.dice.pick(&[50, 300])), FAULT);
            }
            Self::LeaderOnIsland => {
                let (leader, mut others) = (cluster.leaders()[0], cluster.nodes());
                others.retain(|node| *node != owner);
                let island = [leader, owner, others.remove(0)];
                others.extend(cluster.coordinators().into_iter().filter(|it| *it != leader));
                others.push(cluster.store(0));
                let writers = Clients::start(cluster, 60, 1000);
                for process in island {
                    others.iter().for_each(|other| cut(process, Side::One(*other)));
                    writers.avoid(process);
                }
                sim.sleep(FAULT).await;
                writers.stop();
            }
            Self::ClonedMachine => {
                let copy = cluster.last_words(owner).expect("it has renewed");
                sim.sleep(sim.dice.millis(600..2000)).await;
                sim.pause(owner, 0, sim.dice.millis(0..1500));
                cluster.cut_both_ways(Side::One(owner), Side::Everything, CutKind::Refuse, FAULT);
                cluster.herald(cluster.network.attach(Side::Nodes, 0), copy);
                let writers = Clients::start(cluster, 60, 1000);
                writers.avoid(owner);
                sim.sleep(FAULT).await;
                writers.stop();
            }
            Self::ScribesSettledFirst => {
                let scribes = cluster.scribes_of(owner);
                cut(owner, Side::Stores);
                sim.sleep(sim.dice.millis(100..500)).await;
                slow_seals(sim.dice.millis(4000..8000));
                scribes.into_iter().chain([owner]).for_each(|node| sim.kill(node));
            }
            Self::SealOverwritten => {
                cluster.lie(Lie::IgnoresConditions, FAULT);
                for peers in [Side::Nodes, Side::Coordinators] {
                    cluster.cut_both_ways(Side::One(owner), peers, CutKind::Refuse, FAULT);
                }
            }
            Self::SharedLogsSealed => {
                sim.kill(sim.dice.pick(&bystanders()));
                // Until just before its settlement is prepared.
                sim.sleep(sim.dice.millis(0..1400)).await;
                cut(owner, Side::Stores);
            }
            Self::OnlyScribesLeft => {
                // Any peer that it asks would tell it of its end.
                bystanders().into_iter().for_each(|node| cut(owner, Side::One(node)));
                cut(owner, Side::Coordinators);
                sim.sleep(sim.dice.millis(2000..4000)).await;
                cut(owner, Side::Stores);
            }
        }
    }
}
