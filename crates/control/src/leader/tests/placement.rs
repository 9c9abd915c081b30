use leasehold_model::Jurisdiction;

use super::*;
use crate::ChooseError;

impl World {
    fn spread(&self) -> (u32, u32) {
        let counts: Vec<_> = self.map().live_nodes().map(|node| self.shards_of(node.incarnation)).collect();
        (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
    }

    fn groups_per_node(&self) -> f32 {
        let shares: usize = self.map().homes.keys().map(|group| self.owners(*group).len()).sum();
        shares as f32 / self.map().nodes.len() as f32
    }

    /// Runs until the moves have stopped, and returns how many shards moved.
    fn settle(&mut self, within_seconds: f32) -> u64 {
        let before = self.leader.shards_moved;
        self.run(within_seconds);
        let moved = self.leader.shards_moved;
        self.run(30.0);
        assert_eq!(self.leader.shards_moved, moved, "shards are still moving");
        moved - before
    }

    /// Gives the shards of every group Zipf loads, in a scrambled order.
    fn zipf(&mut self, total: f32) {
        let shards: Vec<_> = self.map().homes.keys().flat_map(|group| group.shards()).collect();
        let harmonic: f32 = (1..=shards.len()).map(|rank| 1.0 / rank as f32).sum();
        let load = |rank: usize| (shards[rank * 7919 % shards.len()], total / harmonic / (rank + 1) as f32);
        self.loads = (0..shards.len()).map(load).collect();
    }
}

#[test]
fn the_first_tenant_is_dealt_to_every_node_without_a_move() {
    for nodes in [1, 3, 30] {
        let world = World::with_tenants(nodes, 1);
        assert_eq!((world.owners(GroupId(0)).len(), world.leader.shards_moved), (nodes, 0));
    }
}

#[test]
fn tenants_that_are_created_together_get_different_groups() {
    let mut world = World::new(30);
    let groups: std::collections::BTreeSet<_> =
        (0..100).map(|_| world.leader.choose_group(world.now, None).unwrap()).collect();
    assert_eq!(groups.len(), 100);
}

#[test]
fn a_large_quiet_fleet_keeps_each_group_on_few_nodes() {
    let mut world = World::with_tenants(300, 600);
    world.settle(5.0);
    let (fewest, most) = world.spread();
    assert!(fewest > 290 && most < 490, "{fewest}..{most}");
    assert!(world.groups_per_node() < 4.5, "{}", world.groups_per_node());
}

#[test]
fn new_nodes_take_their_share_and_little_more_moves() {
    for (nodes, tenants, load) in
        [(5, 1, 0.0), (10, 160, 3_000.0), (300, 600, 0.0), (100, 500, 20_000.0), (835, 500, 0.0)]
    {
        let mut world = World::with_tenants(nodes, tenants);
        world.zipf(load);
        world.settle(40.0);
        let new = world.join("a", nodes / 5);
        let moved = world.settle(15.0) as f32;
        let share =
            (world.map().homes.len() * GroupId::SHARDS as usize) as f32 / world.map().nodes.len() as f32;
        let ratio = moved / (share * new.len() as f32);
        // A node that takes a hot shard has its share of the weight with fewer shards.
        let weight = |node| world.map().runs_of(node).map(|run| world.leader.weights.of(run.0)).sum::<f32>();
        let mean =
            world.map().nodes.keys().map(|node| weight(*node)).sum::<f32>() / world.map().nodes.len() as f32;
        let part = |node: &Incarnation| (world.shards_of(*node) as f32 / share).max(weight(*node) / mean);
        let fewest = new.iter().map(part).fold(1.0, f32::min);
        println!(
            "{nodes} nodes, load {load}: {ratio:.2} of the need, least share {fewest:.2}, {:.2} groups a node",
            world.groups_per_node()
        );
        assert!((0.7..=1.2).contains(&ratio) && fewest > 0.9, "{nodes} nodes: {ratio}, {fewest}");
    }
}

#[test]
fn one_node_that_joins_many_takes_its_share_from_few_groups() {
    let mut world = World::with_tenants(300, 600);
    world.settle(5.0);
    let new = world.join("a", 1)[0];
    world.settle(5.0);
    let groups = world.map().homes.keys().filter(|group| world.owners(**group).contains(&new)).count();
    assert!(world.shards_of(new) > 388 && groups <= 8, "{} shards of {groups} groups", world.shards_of(new));
}

#[test]
fn a_dead_nodes_shards_go_to_eight_heirs_with_its_groups_nodes_among_them() {
    let mut world = World::with_tenants(300, 600);
    let dead = World::nth(7);
    let theirs: Vec<_> = world.map().runs_of(dead).flat_map(|(span, _)| span.shards()).collect();
    let siblings: std::collections::BTreeSet<_> =
        theirs.iter().flat_map(|shard| world.owners(shard.group())).filter(|node| *node != dead).collect();
    world.actor(7).is_heard = false;
    world.run(3.3);
    let heirs: std::collections::BTreeSet<_> =
        theirs.iter().map(|shard| world.map().holdings.get(*shard).owner.unwrap()).collect();
    assert_eq!(heirs.len(), 8);
    assert!(siblings.intersection(&heirs).count() >= 4);
    assert!(heirs.iter().all(|heir| !world.actors[heir].inheriting.is_empty()), "every heir was warned");
}

#[test]
fn the_groups_of_a_lost_region_share_the_heirs_out_between_them() {
    let mut world = World::new(8);
    world.join("b", 1);
    world.run(0.5);
    let groups = [(); 2].map(|()| world.add_tenant(Some("b")));
    world.run(10.0);
    world.actor(8).is_heard = false;
    world.run(3.3);
    let [one, other] = groups.map(|group| world.owners(group));
    assert_eq!((one.len(), other.len()), (4, 4));
    assert!(one.iter().all(|node| !other.contains(node)));
}

#[test]
fn a_hot_objects_neighbours_move_away_and_it_stays() {
    let mut world = World::with_tenants(4, 1);
    let (hot, second) = (ShardId(10), ShardId(11));
    let home = world.map().holdings.get(hot);
    world.loads = [(hot, 5000.0), (second, 4000.0)].into();
    world.settle(40.0);
    assert_eq!(world.map().holdings.get(hot), home);
    for shard in [hot, second] {
        assert_eq!(world.shards_of(world.map().holdings.get(shard).owner.unwrap()), 1);
    }
    // A successor must not undo this before it has heard the loads.
    world.take_over();
    assert_eq!(world.settle(10.0), 0);
}

#[test]
fn noise_and_light_load_move_nothing() {
    let mut world = World::with_tenants(3, 1);
    world.loads = [(ShardId(0), 400.0)].into();
    assert_eq!(world.settle(30.0), 0);
    for second in 0..120u32 {
        let load = |shard: ShardId| if shard.0 / 86 == second / 2 % 3 { 64.0 } else { 40.0 };
        world.loads = GroupId(0).shards().map(|shard| (shard, load(shard))).collect();
        world.run(1.0);
    }
    assert_eq!(world.leader.shards_moved, 0);
}

#[test]
fn a_busy_group_spreads() {
    let mut world = World::with_tenants(100, 500);
    let quiet_width = world.owners(GroupId(0)).len();
    world.loads = GroupId(0).shards().map(|shard| (shard, 160.0)).collect();
    world.settle(60.0);
    assert!(quiet_width < 4 && world.owners(GroupId(0)).len() > 30, "{}", world.owners(GroupId(0)).len());
}

#[test]
fn a_draining_node_hands_over_in_batches_and_leaves() {
    let mut world = World::with_tenants(3, 1);
    world.loads = GroupId(0).shards().map(|shard| (shard, 16.0)).collect();
    world.run(20.0);
    world.actor(0).intent = Intent::Drain;
    world.run(0.5);
    assert!((1..38).contains(&world.leader.shards_moved));
    world.run(6.0);
    assert_eq!((world.map().standing(World::nth(0)), world.leader.shards_failed_over), (None, 0));
    assert_eq!(world.spread().0 + world.spread().1, GroupId::SHARDS);
}

#[test]
fn groups_stay_in_their_home_region_and_return_to_it() {
    let mut world = World::new(4);
    let west = world.join("west", 2);
    let group = world.add_tenant(Some("west"));
    assert_eq!(world.owners(group), west);
    assert_eq!(
        world.leader.choose_group(world.now, Some("mars".into())),
        Err(ChooseError::UnknownRegion("mars".into()))
    );
    (4..6).for_each(|node| world.actor(node).is_heard = false);
    world.run(4.0);
    assert_eq!(world.owners(group).len(), 4);
    let west = world.join("west", 2);
    world.settle(10.0);
    assert_eq!(world.owners(group), west);
}

#[test]
fn a_jurisdictions_shards_wait_rather_than_leave_it() {
    let mut world = World::with_tenants(2, 1);
    let (group, node) = (Jurisdiction::Eu.group(), world.node("a"));
    let inside = world.admit(Node { jurisdictions: vec![Jurisdiction::Eu], ..node });
    world.leader.open(world.now, group);
    world.settle(10.0);
    assert_eq!(world.owners(group), [inside]);
    world.actor(2).is_heard = false;
    world.settle(10.0);
    assert_eq!(world.owners(group), []);
}

#[test]
fn a_room_stays_where_it_is_while_a_crowd_joins_it() {
    let mut world = World::with_tenants(2, 1);
    let (hot, room) = (ShardId(10), ShardId(0));
    let home = world.map().holdings.get(room);
    world.loads = [(hot, 3000.0), (room, 1000.0)].into();
    for second in 1..=20 {
        world.sockets.insert(room, 1000 * second);
        world.run(1.0);
    }
    assert_eq!(world.map().holdings.get(room), home);
    assert!(world.leader.shards_moved > 100, "its neighbours went instead");
}

#[test]
fn a_new_node_takes_the_shards_with_the_fewest_sockets_and_fills_even_if_all_have_many() {
    for quiet_sockets in [0, 500] {
        let mut world = World::with_tenants(2, 1);
        let sockets = |shard: ShardId| if shard.0.is_multiple_of(8) { 5000 } else { quiet_sockets };
        world.sockets = GroupId(0).shards().map(|shard| (shard, sockets(shard))).collect();
        world.run(4.0);
        let new = world.join("a", 1)[0];
        world.settle(10.0);
        let taken = Vec::from_iter(world.map().runs_of(new).flat_map(|(span, _)| span.shards()));
        assert!(taken.len() > 80 && taken.iter().all(|shard| sockets(*shard) == quiet_sockets));
    }
}

#[test]
fn a_node_whose_functions_outgrow_its_memory_is_relieved_and_stays_so() {
    let mut world = World::with_tenants(60, 480);
    let crowded = Vec::from_iter(world.map().runs_of(World::nth(0)).map(|(span, _)| span.group()).take(2));
    world.loads = crowded.iter().flat_map(|group| group.shards()).map(|shard| (shard, 1.0)).collect();
    world.run(2.0);
    // Half of a group's shards hold objects of far more than half of its functions.
    let need = |world: &World, node: Incarnation| {
        let mut shares = BTreeMap::<GroupId, u32>::new();
        world
            .map()
            .runs_of(node)
            .for_each(|(span, _)| *shares.entry(span.group()).or_default() += span.count());
        let whole = |group| if crowded.contains(group) { 0.9 } else { 0.03 };
        shares.iter().map(|(group, shards)| whole(group) * (*shards as f32 / 256.0).sqrt()).sum::<f32>()
    };
    let nodes = Vec::from_iter(world.actors.keys().copied());
    let mut history = Vec::new();
    for _ in 0..40 {
        history.push(Vec::from_iter(nodes.iter().map(|node| need(&world, *node))));
        let lately =
            |index: usize| history.iter().rev().take(5).map(|needs| needs[index]).fold(0.0, f32::max);
        world.memory = nodes.iter().enumerate().map(|(index, node)| (*node, lately(index))).collect();
        world.run(6.0);
    }
    let worst = |needs: &Vec<f32>| needs.iter().copied().fold(0.0, f32::max);
    assert!(worst(&history[0]) > 1.4 && history[3..].iter().all(|needs| worst(needs) < 1.0));
    assert!(world.leader.shards_moved <= 256);
}
