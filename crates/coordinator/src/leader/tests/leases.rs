use super::*;

#[test]
fn a_silent_node_is_expired_after_its_lease_and_not_before() {
    let mut world = World::split_over(3);
    let (span, before) = world.map().runs_of(World::nth(0)).next().unwrap();
    world.actor(0).is_heard = false;
    world.run(3.15);
    assert_eq!(world.map().standing(World::nth(0)), Some(Standing::Serving));
    assert_eq!(world.actor(1).inheriting, [GroupId(0)]);
    world.run(0.05);
    assert_eq!([0, 1, 2].map(|node| world.shards_of(World::nth(node))).iter().sum::<u32>(), GroupId::SHARDS);
    assert_eq!(world.map().standing(World::nth(0)), None);
    assert_eq!(world.map().holdings.get(span.first()).epoch, before.epoch.next());
}

#[test]
fn a_new_leader_waits_out_a_whole_lease() {
    let mut world = World::split_over(3);
    world.actor(0).is_heard = false;
    world.run(3.0);
    world.take_over();
    world.run(3.15);
    assert!(world.map().is_live(World::nth(0)));
    world.run(0.5);
    assert!(!world.map().is_live(World::nth(0)));
}

#[test]
fn a_new_leader_counts_a_lease_from_the_last_ones_end_but_gives_live_nodes_two_seconds() {
    for (without_leader, wait) in [(0.5, 2.7), (1.2, 2.0), (30.0, 2.0)] {
        let mut world = World::split_over(3);
        world.actor(0).is_heard = false;
        let last_entry = world.now;
        world.now = world.now + Duration::from_secs_f32(without_leader);
        world.take_over();
        world.leader = world.leader.with_no_renewal_since(Some(last_entry));
        world.run(1.2);
        assert_eq!(world.actor(1).inheriting.is_empty(), without_leader < 1.0);
        world.run(wait - 1.25);
        assert!(world.map().is_live(World::nth(0)));
        world.run(0.1);
        assert!(!world.map().is_live(World::nth(0)));
    }
}

#[test]
fn nobody_is_expired_while_their_bucket_is_down() {
    let mut world = World::split_over(3);
    world.bucket_is_up = false;
    world.actor(0).is_heard = false;
    world.actor(1).stalled_since = Some(world.now);
    world.run(60.0);
    assert_eq!(world.map().live_nodes().count(), 3);
    // The writer that is slow to notice the end of the outage is not blamed for it.
    world.bucket_is_up = true;
    world.run(4.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
}

#[test]
fn a_leader_that_hears_a_minority_resigns_and_its_successor_expires() {
    let mut world = World::split_over(5);
    (0..3).for_each(|node| world.actor(node).is_heard = false);
    world.run(5.0);
    assert_eq!((world.resignations, world.map().live_nodes().count()), (1, 5));
    world.run(0.5);
    assert_eq!((world.resignations, world.owners(GroupId(0)).len()), (1, 2));
}

#[test]
fn a_healed_cut_deposes_nobody() {
    let mut world = World::split_over(3);
    (0..3).for_each(|node| world.actor(node).is_heard = false);
    world.run(60.0);
    assert!((2..10).contains(&world.resignations));
    for node in 0..3 {
        world.actor(node).is_heard = true;
        world.run(1.0);
    }
    world.run(10.0);
    assert_eq!((world.map().live_nodes().count(), world.leader.resignations), (3, 0));
}

#[test]
fn a_paused_leader_blames_nobody() {
    let mut world = World::split_over(3);
    world.now = world.now + Duration::from_secs(20);
    world.run(5.0);
    assert_eq!((world.resignations, world.map().live_nodes().count()), (0, 3));
}

#[test]
fn a_late_join_does_not_bring_an_expired_node_back() {
    let mut world = World::split_over(3);
    let node = Node::clone(&world.map().nodes[&World::nth(0)]);
    world.actor(0).is_heard = false;
    world.run(4.0);
    assert!(matches!(world.leader.join(world.now, Term(1), node.clone()), Reply::Expired));
    world.take_over();
    assert!(matches!(world.leader.join(world.now, Term(1), node), Reply::Expired));
}

#[test]
fn a_silent_node_holds_deploys_up_for_its_lease_and_those_of_its_groups_until_it_is_sealed() {
    let mut world = World::split_over(3);
    world.bucket_is_up = false;
    world.actor(0).is_heard = false;
    world.add_tenant(None);
    let version = world.leader.state.version;
    world.run(3.0);
    assert!(world.leader.applied_everywhere(world.now) < version);
    world.run(0.25);
    assert_eq!(world.leader.applied_everywhere(world.now), version);
    world.run(20.0);
    assert!(world.leader.groups_behind(version).contains(&GroupId(0)));
    world.bucket_is_up = true;
    world.run(5.0);
    assert_eq!(world.leader.groups_behind(version), [].into());
}

#[test]
fn a_leader_that_hears_nobody_makes_way_soon_however_many_did_before_it() {
    let mut world = World::split_over(3);
    (0..3).for_each(|node| world.actor(node).is_heard = false);
    world.run(600.0);
    for _ in 0..10 {
        let before = world.resignations;
        world.run(10.0);
        assert!(world.resignations > before);
    }
}

#[test]
fn a_heralds_word_counts_only_if_it_has_the_one_line_of_renewals() {
    let (mut world, node) = (World::split_over(3), World::nth(0));
    let is_believed = |world: &mut World, last_renewal| {
        world.leader.died(world.now, node, last_renewal);
        !world.map().is_live(node)
    };
    let last_renewal = |world: &World| world.steps / 10 * 10;
    let old = last_renewal(&world) - 1;
    assert!(!is_believed(&mut world, old));

    // Its predecessor may have had any number.
    world.take_over();
    assert!(!is_believed(&mut world, u64::MAX));
    world.run(1.0);

    // A second process renews for the same incarnation.
    let repeated = last_renewal(&world);
    world.leader.leases.get_mut(&node).unwrap().renewals.hear(world.now, repeated);
    world.run(3.1);
    assert!(!is_believed(&mut world, u64::MAX));
    world.run(0.2);
    let last = last_renewal(&world);
    assert!(is_believed(&mut world, last));
}
