use std::collections::BTreeSet;

use super::*;

fn join_as(world: &mut World, name: &str, address: &str) -> Incarnation {
    let node = world.node("a");
    world.admit(Node { name: name.into(), address: address.into(), ..node })
}

fn name_of(world: &World, node: Incarnation) -> &str {
    &world.map().nodes[&node].name
}

#[test]
fn live_nodes_of_one_name_are_told_apart_and_none_is_taken_for_anothers_restart() {
    let mut world = World::new(0);
    (0..8).for_each(|port| _ = join_as(&mut world, "host", &format!("host:{port}")));
    world.run(3.0);
    assert_eq!([0, 7].map(|node| name_of(&world, World::nth(node))), ["host", "host@host:7"]);
    assert_eq!(BTreeSet::from_iter(world.map().nodes.values().map(|node| &node.name)).len(), 8);
    assert!(!world.leader.is_held_off(world.now, World::nth(0)));
    for (is_heard, seconds) in [(false, 4.0), (true, 5.0)] {
        (4..8).for_each(|node| world.actor(node).is_heard = is_heard);
        world.run(seconds);
    }
    assert_eq!(world.map().live_nodes().count(), 8);
}

#[test]
fn a_node_that_restarts_on_another_port_keeps_its_name() {
    let mut world = World::split_over(3);
    world.actor(0).is_heard = false;
    let back = join_as(&mut world, "node1", "host:1");
    world.run(10.0);
    assert_eq!((name_of(&world, back), world.map().live_nodes().count()), ("node1", 3));
}

#[test]
fn a_leaders_own_pause_does_not_pass_for_word_from_a_dead_namesake() {
    let mut world = World::split_over(3);
    world.actor(0).is_heard = false;
    let back = join_as(&mut world, "node1", "host:1");
    world.now = world.now + Duration::from_secs(2);
    world.run(10.0);
    assert_eq!(name_of(&world, back), "node1");
}
