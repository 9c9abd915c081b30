use super::*;

#[test]
fn a_silent_node_is_expired_after_its_lease_and_not_before() {
    let mut world = World::with_tenants(3, 1);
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
    let mut world = World::with_tenants(3, 1);
    world.actor(0).is_heard = false;
    world.run(3.0);
    world.take_over();
    world.run(3.15);
    assert!(world.map().is_live(World::nth(0)));
    world.run(0.5);
    assert!(!world.map().is_live(World::nth(0)));
}

#[test]
fn nobody_is_expired_while_their_bucket_is_down() {
    let mut world = World::with_tenants(3, 1);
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
fn a_node_that_alone_cannot_write_gives_its_lease_up() {
    let mut world = World::with_tenants(3, 1);
    world.actor(0).stalled_since = Some(world.now);
    world.run(2.5);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
}

#[test]
fn when_most_nodes_cannot_write_none_is_dismissed() {
    let mut world = World::with_tenants(3, 1);
    (0..2).for_each(|node| world.actor(node).stalled_since = Some(world.now));
    world.run(30.0);
    assert_eq!(world.map().live_nodes().count(), 3);
}

#[test]
fn a_leader_that_hears_a_minority_resigns_and_its_successor_expires() {
    let mut world = World::with_tenants(5, 1);
    (0..3).for_each(|node| world.actor(node).is_heard = false);
    world.run(5.0);
    assert_eq!((world.resignations, world.map().live_nodes().count()), (1, 5));
    world.run(0.5);
    assert_eq!((world.resignations, world.owners(GroupId(0)).len()), (1, 2));
}

#[test]
fn a_healed_cut_deposes_nobody() {
    let mut world = World::with_tenants(3, 1);
    (0..3).for_each(|node| world.actor(node).is_heard = false);
    world.run(60.0);
    assert!((2..10).contains(&world.resignations));
    for node in 0..3 {
        world.actor(node).is_heard = true;
        world.run(1.0);
    }
    world.run(10.0);
    assert_eq!((world.map().live_nodes().count(), world.leader.doubts), (3, 0));
}

#[test]
fn a_paused_leader_blames_nobody() {
    let mut world = World::with_tenants(3, 1);
    world.now = world.now + Duration::from_secs(20);
    world.run(5.0);
    assert_eq!((world.resignations, world.map().live_nodes().count()), (0, 3));
}

#[test]
fn a_node_that_peers_cannot_reach_is_emptied_until_they_can() {
    let mut world = World::with_tenants(3, 1);
    world.actor(0).accuses = vec![World::nth(1), World::nth(2)];
    (1..3).for_each(|node| world.actor(node).accuses = vec![World::nth(0)]);
    world.run(2.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
    (0..3).for_each(|node| world.actor(node).accuses.clear());
    world.run(10.0);
    assert!(world.shards_of(World::nth(0)) > 75);
}

#[test]
fn a_late_join_does_not_bring_an_expired_node_back() {
    let mut world = World::with_tenants(3, 1);
    let node = Node::clone(&world.map().nodes[&World::nth(0)]);
    world.actor(0).is_heard = false;
    world.run(4.0);
    assert!(matches!(world.leader.join(world.now, Term(1), node.clone()), Reply::Expired));
    world.take_over();
    assert!(matches!(world.leader.join(world.now, Term(1), node), Reply::Expired));
}

#[test]
fn a_silent_node_holds_deploys_up_for_its_lease_and_those_of_its_groups_until_it_is_sealed() {
    let mut world = World::with_tenants(3, 1);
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
fn many_nodes_that_fall_silent_together_are_given_longer() {
    let mut world = World::with_tenants(30, 1);
    (0..5).for_each(|node| world.actor(node).is_heard = false);
    world.run(4.5);
    assert!(world.actors.values().all(|actor| actor.inheriting.is_empty()));
    world.run(2.4);
    assert_eq!(world.map().live_nodes().count(), 30);
    world.run(0.2);
    assert_eq!(world.map().live_nodes().count(), 25);
    // Once that is forgotten, one silent node gets the usual time.
    world.run(10.0);
    world.actor(20).is_heard = false;
    world.run(3.3);
    assert_eq!(world.map().live_nodes().count(), 24);
}

/// How many seconds five dead nodes are waited for, while others keep coming back from a silence.
fn wait_among_silences_of(seconds: u64) -> usize {
    let mut world = World::with_tenants(30, 1);
    (0..5).for_each(|node| world.actor(node).is_heard = false);
    let all_are_kept = |_: &usize| {
        world.leader.returns.note(world.now, Duration::from_secs(seconds));
        world.run(1.0);
        world.map().live_nodes().count() == 30
    };
    let waited = (0..60).take_while(all_are_kept).count() + 1;
    assert_eq!(world.map().live_nodes().count(), 25);
    waited
}

#[test]
fn while_nodes_keep_coming_back_from_long_silences_the_rest_get_a_little_longer() {
    assert_eq!([4, 6, 9, 14, 29].map(wait_among_silences_of), [8, 11, 11, 16, 30]);
}

#[test]
fn leaders_that_keep_resigning_do_not_keep_a_dead_node_alive() {
    for pause in [2.5, 3.0, 4.0, 6.0] {
        let mut world = World::with_tenants(4, 1);
        world.actor(0).is_heard = false;
        let (died, round) = (world.now, pause + 0.7);
        while world.map().is_live(World::nth(0)) {
            let time = (world.now - died).as_secs_f32();
            assert!(time < 13.0, "with pauses of {pause} s, after {} resignations", world.resignations);
            (1..3).for_each(|node| world.actor(node).is_heard = time % round >= pause);
            world.run(0.05);
        }
        assert!(world.resignations > 0);
    }
}

#[test]
fn a_node_that_kept_falling_silent_gets_shards_again_only_later_or_for_want_of_another() {
    for others_die in [false, true] {
        let mut world = World::with_tenants(3, 1);
        let node = (*world.map().nodes[&World::nth(0)]).clone();
        for (is_heard, seconds) in [(false, 2.0), (true, 1.0), (false, 3.5)] {
            world.actor(0).is_heard = is_heard;
            world.run(seconds);
        }
        let incarnation = world.node("a").incarnation;
        let back = world.admit(Node { incarnation, ..node });
        (1..3).for_each(|other| {
            world.actor(other).intent = if others_die { Intent::Surrender } else { Intent::Serve }
        });
        world.run(8.0);
        assert_eq!(world.shards_of(back), if others_die { GroupId::SHARDS } else { 0 });
        world.run(5.0);
        assert!(world.shards_of(back) > 0);
    }
}

#[test]
fn many_logs_that_stall_together_are_given_longer() {
    let mut world = World::with_tenants(30, 1);
    (0..10).for_each(|node| world.actor(node).stalled_since = Some(world.now));
    world.run(6.0);
    assert_eq!(world.map().live_nodes().count(), 30);
    world.run(2.0);
    assert_eq!(world.map().live_nodes().count(), 20);
}

#[test]
fn nodes_are_not_expired_the_moment_that_their_bucket_is_back() {
    let mut world = World::with_tenants(6, 1);
    world.bucket_is_up = false;
    (0..2).for_each(|node| world.actor(node).is_heard = false);
    world.run(30.0);
    world.bucket_is_up = true;
    world.run(2.0);
    (0..2).for_each(|node| world.actor(node).is_heard = true);
    world.run(10.0);
    assert_eq!(world.map().live_nodes().count(), 6);
}

#[test]
fn a_node_with_a_bad_disk_is_emptied_until_it_is_good() {
    let mut world = World::with_tenants(2, 1);
    world.actor(0).has_bad_disk = true;
    world.run(2.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1)]);
    world.run(60.0);
    assert_eq!((world.shards_of(World::nth(0)), world.map().live_nodes().count()), (0, 2));
    world.actor(0).has_bad_disk = false;
    world.run(10.0);
    assert!(world.shards_of(World::nth(0)) > 100);
}

#[test]
fn a_node_whose_disk_keeps_it_from_releasing_is_sealed() {
    let mut world = World::with_tenants(3, 1);
    (world.actor(0).has_bad_disk, world.actor(0).can_release) = (true, false);
    world.run(3.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
}

#[test]
fn when_every_disk_is_bad_nothing_moves_and_a_dead_node_still_has_heirs() {
    let mut world = World::with_tenants(4, 1);
    (0..4).for_each(|node| world.actor(node).has_bad_disk = true);
    world.run(60.0);
    assert_eq!((world.leader.shards_moved, world.map().serving_nodes().count()), (0, 4));
    world.actor(0).is_heard = false;
    world.run(3.3);
    assert_eq!(world.owners(GroupId(0)), [1, 2, 3].map(World::nth));
}
