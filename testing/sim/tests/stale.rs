//! Nodes with no lease serve for as long as they can show that they have missed no change, and no longer.

mod common;

use std::{sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_model::{
    GroupId, TenantId,
    catalog::{Edit, Tenant, Transaction},
};
use leasehold_sim::{Cluster, CutKind, ProcessId, Shape, Side, Sim, Weather};

const SEEDS: u64 = 6;
const CUT: Duration = Duration::from_secs(120);
/// By then every lease from before a fault is over.
const LAPSE: Duration = Duration::from_secs(5);
/// The tenant that a cluster starts with. Its home is the first region.
const TENANT: TenantId = TenantId([0; 16]);

fn play<F: Future<Output = ()> + Send + 'static>(shape: Shape, test: fn(Arc<Cluster>, CutKind) -> F) {
    with_each_seed(SEEDS, |seed| {
        let (shape, kind) =
            (shape.clone(), [CutKind::Hold, CutKind::Drop, CutKind::Refuse][seed as usize % 3]);
        let run = async move |sim: Sim| {
            let cluster = Cluster::start(sim.clone(), shape).await;
            sim.sleep(LAPSE).await;
            test(cluster, kind).await;
        };
        Sim::run(seed, run).unwrap();
    });
}

fn part(cluster: &Cluster, kind: CutKind, ones: &[ProcessId], others: &[ProcessId]) {
    for (one, other) in ones.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        cluster.cut_both_ways(Side::One(*one), Side::One(*other), kind, CUT);
    }
}

async fn serves(cluster: &Cluster, node: ProcessId, tenant: TenantId) -> bool {
    cluster
        .on(node, async move |member| member.check_up_to_date(|| Some(tenant)).await.is_ok())
        .await
        .unwrap()
}

/// Makes or changes a tenant as the API does, and says whether that was confirmed.
async fn change(cluster: &Cluster, via: ProcessId, id: TenantId, group: GroupId) -> bool {
    let change = cluster.on(via, async move |member| {
        let edits = vec![Edit::PutTenant(Tenant::new(id, format!("tenant{}", id.0[0]), group))];
        let revision = member.catalog().revision(id);
        let version = member.commit(Transaction { tenant: id, revision, edits }).await.unwrap();
        futures::try_join!(member.everywhere(version, [group]), member.mark(version)).is_ok()
    });
    change.await.unwrap()
}

#[test]
fn every_node_serves_through_an_outage_of_the_store_or_of_the_coordinators() {
    play(Shape::default(), |cluster, kind| async move {
        for side in [Side::Stores, Side::Coordinators] {
            cluster.cut_both_ways(side, Side::Everything, kind, Duration::from_secs(40));
            let end = cluster.sim.now() + Duration::from_secs(60);
            while cluster.sim.now() < end {
                let (node, asked) = (cluster.any(&cluster.nodes()).unwrap(), cluster.sim.now());
                assert!(serves(&cluster, node, TENANT).await, "without the {side:?}");
                assert!(cluster.sim.now() - asked < Duration::from_secs(1));
                cluster.sim.sleep(Duration::from_millis(100)).await;
            }
        }
    });
}

#[test]
fn a_standby_that_died_earlier_does_not_stop_them_in_an_outage_of_the_store() {
    play(Shape::default(), |cluster, kind| async move {
        let standby = cluster.coordinators().into_iter().find(|it| !cluster.leaders().contains(it));
        cluster.sim.kill(standby.unwrap());
        cluster.sim.sleep(3 * LAPSE).await;
        cluster.cut_both_ways(Side::Stores, Side::Everything, kind, CUT);
        cluster.sim.sleep(LAPSE).await;
        assert!(serves(&cluster, cluster.nodes()[0], TENANT).await);
    });
}

#[test]
fn they_serve_again_after_the_leader_has_lost_them_for_a_moment_in_an_outage_of_the_store() {
    play(Shape::default(), |cluster, kind| async move {
        cluster.cut_both_ways(Side::Stores, Side::Everything, kind, CUT);
        cluster.sim.sleep(LAPSE).await;
        cluster.cut_both_ways(Side::One(cluster.leaders()[0]), Side::Nodes, kind, LAPSE);
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(serves(&cluster, cluster.nodes()[0], TENANT).await);
    });
}

#[test]
fn a_few_nodes_that_are_cut_off_with_the_only_coordinator_refuse() {
    play(Shape { nodes: 5, coordinators: 1, ..Shape::default() }, |cluster, kind| async move {
        let nodes = cluster.nodes();
        let beyond = [&nodes[1..], &[cluster.store(0)]].concat();
        part(&cluster, kind, &[nodes[0], cluster.leaders()[0]], &beyond);
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(!serves(&cluster, nodes[0], TENANT).await);
    });
}

#[test]
fn nodes_that_are_cut_off_with_the_old_leader_refuse_and_are_not_ready() {
    play(Shape { nodes: 5, ..Shape::default() }, |cluster, kind| async move {
        let (nodes, leader) = (cluster.nodes(), cluster.leaders());
        let standbys = Vec::from_iter(cluster.coordinators().into_iter().filter(|it| !leader.contains(it)));
        let beyond = [&nodes[4..], &standbys, &[cluster.store(0)]].concat();
        part(&cluster, kind, &[&nodes[..4], &leader].concat(), &beyond);
        cluster.sim.sleep(3 * LAPSE).await;
        assert!(change(&cluster, nodes[4], TENANT, GroupId(0)).await);
        for node in &nodes[..4] {
            assert!(!serves(&cluster, *node, TENANT).await && !cluster.member(*node).is_ready());
        }
    });
}

#[test]
fn a_node_that_is_alone_in_its_region_refuses_once_it_is_cut_off() {
    play(Shape { nodes: 2, regions: 2, ..Shape::default() }, |cluster, kind| async move {
        let [near, far] = cluster.nodes()[..] else { unreachable!() };
        cluster.cut_both_ways(Side::One(far), Side::Everything, kind, CUT);
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(change(&cluster, near, TENANT, GroupId(0)).await);
        assert!(!serves(&cluster, far, TENANT).await);
    });
}

#[test]
fn a_region_that_is_cut_off_with_its_bucket_serves_just_the_tenants_whose_changes_wait_for_it() {
    play(Shape { nodes: 6, regions: 2, group_width: 1, ..Shape::default() }, |cluster, kind| async move {
        let (nodes, local) = (cluster.nodes(), TenantId([1; 16]));
        let group = cluster.on(nodes[0], async |member| member.choose_group(Some("region1")).await);
        let group = group.await.unwrap().unwrap();
        assert!(change(&cluster, nodes[0], local, group).await);
        cluster.cut_both_ways(Side::Region(1), Side::Beyond(1), kind, CUT);
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(change(&cluster, nodes[0], TENANT, GroupId(0)).await);
        assert!(!change(&cluster, nodes[0], local, group).await);
        for node in nodes.into_iter().skip(1).step_by(2) {
            assert!(serves(&cluster, node, local).await && !serves(&cluster, node, TENANT).await);
            assert!(cluster.member(node).is_ready());
        }
    });
}

#[test]
fn a_tenant_leaves_a_region_that_is_cut_off_only_once_that_knows() {
    play(Shape { nodes: 6, regions: 2, group_width: 1, ..Shape::default() }, |cluster, kind| async move {
        let (nodes, local) = (cluster.nodes(), TenantId([1; 16]));
        let group = cluster.on(nodes[0], async |member| member.choose_group(Some("region1")).await);
        let group = group.await.unwrap().unwrap();
        assert!(change(&cluster, nodes[0], local, group).await);
        cluster.sim.sleep(LAPSE).await;
        // It owns none of the group, so only the home makes changes wait for it.
        let status = cluster.on(nodes[0], async |member| member.status().await).await.unwrap().unwrap();
        let owns = |node: &ProcessId| {
            let me = cluster.member(*node).incarnation().map(|(me, _)| me);
            status.shards.iter().any(|run| run.span.group() == group && run.owner == me)
        };
        let stale = nodes.iter().copied().skip(1).step_by(2).find(|node| !owns(node)).unwrap();
        let others = Vec::from_iter(nodes.iter().copied().filter(|node| *node != stale));
        part(&cluster, kind, &[stale], &[others, cluster.coordinators(), vec![cluster.store(0)]].concat());
        cluster
            .on(nodes[0], async move |member| member.rehome(group, "region0").await)
            .await
            .unwrap()
            .unwrap();
        let (watcher, asked) = (cluster.member(nodes[0]), cluster.sim.now());
        while cluster.sim.now() - asked < 4 * LAPSE {
            let has_left = watcher.home(group).unwrap() == "region0";
            assert!(!has_left || !serves(&cluster, stale, local).await);
            cluster.sim.sleep(Duration::from_millis(100)).await;
        }
        cluster.sim.kill(cluster.leaders()[0]);
        cluster.sim.sleep(CUT).await;
        assert_eq!(
            (watcher.home(group).unwrap(), watcher.shards_at_home(group)),
            ("region0".into(), GroupId::SHARDS)
        );
    });
}

#[test]
fn the_last_node_serves_through_an_outage_of_the_store() {
    play(Shape { nodes: 5, ..Shape::default() }, |cluster, kind| async move {
        cluster.cut_both_ways(Side::Stores, Side::Everything, kind, CUT);
        cluster.sim.sleep(LAPSE).await;
        cluster.nodes()[1..].iter().for_each(|node| cluster.sim.kill(*node));
        for _ in 0..6 {
            cluster.sim.sleep(LAPSE).await;
            assert!(serves(&cluster, cluster.nodes()[0], TENANT).await);
        }
    });
}

#[test]
fn a_node_that_was_expired_just_before_an_outage_of_the_store_serves_through_it() {
    play(Shape::default(), |cluster, kind| async move {
        let node = cluster.nodes()[0];
        cluster.sim.pause(node, 0, 2 * LAPSE);
        cluster.sim.sleep(LAPSE).await;
        cluster.cut_both_ways(Side::Stores, Side::Everything, kind, CUT);
        cluster.sim.sleep(3 * LAPSE).await;
        assert!(cluster.member(node).incarnation().is_none() && serves(&cluster, node, TENANT).await);
    });
}

/// Cuts every coordinator and the first `nodes` off from the store and the rest, which get a new coordinator.
async fn start_a_stranger_beyond_a_cut(cluster: &Arc<Cluster>, kind: CutKind, nodes: usize) {
    let (all, old) = (cluster.nodes(), cluster.coordinators());
    cluster.start_coordinator(old.len());
    let beyond = [&all[nodes..], &[cluster.coordinators()[old.len()], cluster.store(0)]].concat();
    part(cluster, kind, &[&all[..nodes], &old].concat(), &beyond);
    cluster.sim.sleep(3 * LAPSE).await;
}

#[test]
fn a_coordinator_that_the_leader_does_not_know_confirms_no_change_while_that_leader_may_serve() {
    async fn test(cluster: Arc<Cluster>, kind: CutKind) {
        let nodes = cluster.nodes();
        start_a_stranger_beyond_a_cut(&cluster, kind, 2).await;
        assert!(serves(&cluster, nodes[0], TENANT).await);
        assert!(!change(&cluster, nodes[2], TENANT, GroupId(0)).await);
        cluster.sim.sleep(CUT).await;
        assert!(change(&cluster, nodes[2], TENANT, GroupId(0)).await);
    }
    [1, 3].into_iter().for_each(|coordinators| play(Shape { coordinators, ..Shape::default() }, test));
}

#[test]
fn a_standby_that_the_leader_has_forgotten_confirms_no_change_while_that_leader_may_serve() {
    play(Shape::default(), |cluster, kind| async move {
        let (nodes, leader) = (cluster.nodes(), cluster.leaders()[0]);
        let standbys = Vec::from_iter(cluster.coordinators().into_iter().filter(|it| *it != leader));
        let old = [nodes[0], nodes[1], leader, standbys[0]];
        // The node is expired meanwhile, so no incarnation is on both leaders' maps.
        part(&cluster, kind, &old, &[nodes[2], standbys[1]]);
        cluster.sim.sleep(3 * LAPSE).await;
        part(&cluster, kind, &old, &[cluster.store(0)]);
        cluster.sim.sleep(3 * LAPSE).await;
        assert!(serves(&cluster, nodes[0], TENANT).await);
        assert!(!change(&cluster, nodes[2], TENANT, GroupId(0)).await);
    });
}

#[test]
fn a_lone_coordinator_is_replaced_though_a_node_is_lost_with_it() {
    play(Shape { coordinators: 1, ..Shape::default() }, |cluster, kind| async move {
        let nodes = cluster.nodes();
        start_a_stranger_beyond_a_cut(&cluster, kind, 1).await;
        assert!(change(&cluster, nodes[2], TENANT, GroupId(0)).await);
        assert!(!serves(&cluster, nodes[0], TENANT).await);
    });
}

/// Gives the operator's word on one of the coordinators for which changes wait.
async fn declare_dead(cluster: &Cluster, via: ProcessId) {
    let declare = cluster.on(via, async |member| {
        let awaited = member.status().await.unwrap().awaited.unwrap();
        member.declare_dead(awaited.coordinators.first().unwrap().clone()).await.unwrap();
    });
    declare.await.unwrap();
}

#[test]
fn after_every_coordinator_and_a_node_are_lost_changes_wait_for_the_operators_word() {
    play(Shape::default(), |cluster, _| async move {
        let nodes = cluster.nodes();
        cluster.coordinators().into_iter().chain([nodes[0]]).for_each(|it| cluster.sim.kill(it));
        cluster.start_coordinator(0);
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(!change(&cluster, nodes[2], TENANT, GroupId(0)).await);
        declare_dead(&cluster, nodes[2]).await;
        // The word outlasts its leader.
        cluster.start_coordinator(1);
        cluster.sim.sleep(LAPSE).await;
        cluster.sim.kill(cluster.leaders()[0]);
        assert!(change(&cluster, nodes[2], TENANT, GroupId(0)).await);
    });
}

/// To the old side this is exactly an outage of the store, and to the new side a loss of power.
#[test]
fn a_cluster_that_is_cut_off_from_its_store_misses_no_change_of_another_that_is_started_there() {
    play(Shape::default(), |cluster, kind| async move {
        let (nodes, old) = (cluster.nodes(), cluster.coordinators());
        cluster.start_coordinator(3);
        cluster.start_node(3);
        let beyond = [cluster.nodes()[3], cluster.coordinators()[3], cluster.store(0)];
        part(&cluster, kind, &[nodes.clone(), old].concat(), &beyond);
        cluster.sim.sleep(3 * LAPSE).await;
        assert!(!change(&cluster, beyond[0], TENANT, GroupId(0)).await);
        assert!(serves(&cluster, nodes[0], TENANT).await);
    });
}

#[test]
fn after_a_loss_of_power_a_cluster_serves_by_itself_and_confirms_changes_if_it_knows_its_nodes() {
    async fn test(cluster: Arc<Cluster>, first_seat: usize) {
        [cluster.nodes(), cluster.coordinators()].concat().into_iter().for_each(|it| cluster.sim.kill(it));
        cluster.start_coordinator(0);
        (first_seat..first_seat + 3).for_each(|seat| cluster.start_node(seat));
        cluster.sim.sleep(2 * LAPSE).await;
        let node = cluster.nodes()[0];
        assert!(serves(&cluster, node, TENANT).await && !cluster.member(node).has_orphans());
        if first_seat > 0 {
            declare_dead(&cluster, node).await;
        }
        assert!(change(&cluster, node, TENANT, GroupId(0)).await);
    }
    play(Shape::default(), |cluster, _| test(cluster, 0));
    play(Shape::default(), |cluster, _| test(cluster, 3));
}

#[test]
fn a_store_that_hides_files_does_not_hide_a_change() {
    async fn test(cluster: Arc<Cluster>, kind: CutKind, way: usize) {
        let (nodes, lie) = (cluster.nodes(), Cluster::WAYS_TO_HIDE[way]);
        part(&cluster, kind, &nodes[..1], &[&nodes[1..], &cluster.coordinators()].concat());
        cluster.sim.sleep(2 * LAPSE).await;
        assert!(serves(&cluster, nodes[0], TENANT).await);
        for _ in 0..4 {
            assert!(change(&cluster, nodes[1], TENANT, GroupId(0)).await);
            cluster.lie(lie, LAPSE);
            assert!(!serves(&cluster, nodes[0], TENANT).await, "{lie:?}");
            cluster.sim.sleep(LAPSE).await;
        }
    }
    play(Shape::default(), |cluster, kind| test(cluster, kind, 0));
    play(Shape::default(), |cluster, kind| test(cluster, kind, 1));
    play(Shape::default(), |cluster, kind| test(cluster, kind, 2));
}

/// Each puts the voucher's round in doubt: late and lost requests, lies, and leaders that stop at any step.
#[test]
fn whatever_befalls_the_store_and_the_leaders_a_node_that_passes_its_check_has_every_confirmed_change() {
    let weather = Weather { latency_ms: 5..80, mishaps: 50 };
    play(Shape { nodes: 4, weather, ..Shape::default() }, |cluster, kind| async move {
        let (sim, mut passed) = (&cluster.sim, 0);
        for number in 1..=30 {
            let (nodes, id) = (cluster.nodes(), TenantId([number; 16]));
            let (cut_off, time) = (Side::One(cluster.any(&nodes[1..]).unwrap()), sim.dice.millis(0..12_000));
            for side in [Side::Nodes, Side::Coordinators] {
                cluster.cut_both_ways(cut_off, side, kind, time);
            }
            if let Some(leader) = cluster.any(&cluster.leaders()).filter(|_| sim.dice.per_mille(300)) {
                sim.pause(leader, sim.dice.within(0..400), sim.dice.millis(0..4000));
            }
            cluster.lie(sim.dice.pick(&Cluster::WAYS_TO_HIDE[..2]), time);
            let change = cluster.on(nodes[0], async move |member| {
                let edits = vec![Edit::PutTenant(Tenant::new(id, format!("tenant{number}"), GroupId(0)))];
                let version = member.commit(Transaction { tenant: id, revision: 0, edits }).await.ok()?;
                member.everywhere(version, [GroupId(0)]).await.ok()
            });
            if change.await.flatten().is_some() {
                for node in nodes {
                    if serves(&cluster, node, TENANT).await {
                        assert!(
                            cluster.member(node).catalog().tenant(id).is_some(),
                            "it missed change {number}"
                        );
                        passed += 1;
                    }
                }
            }
            sim.sleep(time).await;
        }
        assert!(passed > 60, "only {passed} checks passed");
    });
}

#[test]
fn nodes_serve_without_coordinators_that_die_at_any_step_of_a_change() {
    play(Shape::default(), |cluster, _| async move {
        let nodes = cluster.nodes();
        for number in 1..=10 {
            let change = cluster.add_tenant(number);
            let die = async {
                cluster.sim.sleep(cluster.sim.dice.millis(0..400)).await;
                cluster.coordinators().into_iter().for_each(|it| cluster.sim.kill(it));
            };
            futures::join!(change, die, cluster.sim.sleep(LAPSE));
            for node in &nodes {
                assert!(serves(&cluster, *node, TENANT).await);
            }
            cluster.fill_seats();
            cluster.sim.sleep(2 * LAPSE).await;
        }
    });
}
