use super::*;

#[test]
fn a_node_that_alone_cannot_write_gives_its_lease_up() {
    let mut world = World::split_over(3);
    world.actor(0).stalled_since = Some(world.now);
    world.run(2.5);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
}

#[test]
fn a_write_that_crawls_deposes_its_first_owner_and_not_the_next() {
    let mut world = World::split_over(3);
    for node in 0..2 {
        world.actor(node).log_crawls = true;
        world.actor(node).stalled_since = Some(world.now);
        world.run(if node == 0 { 2.5 } else { 60.0 });
        assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
    }
}

/// An open bug. Two narrow links among wide ones look like the first two of a fleet in which all are narrow.
#[test]
#[should_panic(expected = "a node that crawls kept its shards")]
fn expected_failure_a_second_narrow_link_among_wide_ones_costs_its_node_its_shards() {
    let mut world = World::split_over(8);
    for node in 0..2 {
        world.actor(node).log_crawls = true;
        world.actor(node).stalled_since = Some(world.now);
        world.run(60.0);
    }
    assert!(!world.owners(GroupId(0)).contains(&World::nth(1)), "a node that crawls kept its shards");
}

#[test]
fn nodes_that_cannot_write_are_sealed_while_any_other_can() {
    for (stalled, left) in [(3, 2), (4, 1), (5, 5)] {
        let mut world = World::split_over(5);
        (0..stalled).for_each(|node| world.actor(node).stalled_since = Some(world.now));
        world.run(6.0);
        assert_eq!(world.owners(GroupId(0)).len(), left);
        world.run(60.0);
        assert_eq!(world.map().live_nodes().count(), left);
    }
}

#[test]
fn a_leader_that_takes_over_as_an_outage_ends_gives_writers_time_to_notice() {
    let mut world = World::split_over(5);
    world.bucket_is_up = false;
    (0..5).for_each(|node| world.actor(node).stalled_since = Some(world.now));
    world.run(40.0);
    world.take_over();
    (world.bucket_is_up, world.actor(0).stalled_since) = (true, None);
    world.run(5.0);
    assert_eq!(world.map().live_nodes().count(), 5);
    world.run(4.0);
    assert_eq!(world.map().live_nodes().count(), 1);
}

#[test]
fn of_two_sides_the_smaller_is_drained_and_stays_so_under_a_new_leader() {
    let mut world = World::split_over(5);
    (2..5).for_each(|node| world.actor(node).unreachable = vec![World::nth(0), World::nth(1)]);
    world.run(5.0);
    assert_eq!(world.owners(GroupId(0)), [2, 3, 4].map(World::nth));
    world.take_over();
    world.run(60.0);
    assert_eq!((world.leader.shards_moved, world.map().live_nodes().count()), (0, 5));
}

#[test]
fn when_no_node_reaches_any_other_nothing_moves() {
    let mut world = World::split_over(6);
    (0..6).for_each(|node| world.actor(node).unreachable = (0..node).map(World::nth).collect());
    world.run(60.0);
    assert_eq!((world.leader.shards_moved, world.map().serving_nodes().count()), (0, 6));
}

#[test]
fn a_node_that_keeps_crashing_waits_twice_as_long_each_time_until_it_has_long_been_well() {
    // It may be back before its lease has run out, or after.
    for down_for in [1.0, 6.0] {
        let mut world = World::split_over(3);
        let mut node = (*world.map().nodes[&World::nth(0)]).clone();
        let crash = |well_for| {
            world.run(well_for);
            world.actors.get_mut(&node.incarnation).unwrap().is_heard = false;
            world.run(down_for);
            node.incarnation = world.node("a").incarnation;
            let (back, since) = (world.admit(node.clone()), world.now);
            while world.shards_of(back) == 0 {
                world.run(0.5);
            }
            // Balancing takes a few seconds more.
            (world.now - since).as_secs() / 5 * 5
        };
        assert_eq!([0.0, 5.0, 5.0, 5.0, 130.0].map(crash), [5, 10, 20, 40, 5]);
    }
}

#[test]
fn a_node_that_was_stopped_on_purpose_is_not_held_off() {
    let mut world = World::split_over(3);
    let node = (*world.map().nodes[&World::nth(0)]).clone();
    world.actor(0).intent = Intent::Drain;
    world.run(3.0);
    let incarnation = world.node("a").incarnation;
    let back = world.admit(Node { incarnation, ..node });
    world.run(3.0);
    assert!(world.shards_of(back) > 0);
}

#[test]
fn a_disk_that_fills_whenever_it_is_used_is_used_ever_less() {
    let (mut world, mut relapses) = (World::split_over(3), 0);
    for _ in 0..1200 {
        let is_full = world.shards_of(World::nth(0)) > 0;
        relapses += u32::from(is_full && !world.actor(0).has_bad_disk);
        world.actor(0).has_bad_disk = is_full;
        world.run(0.5);
    }
    assert_eq!(relapses, 7, "in ten minutes");
}

#[test]
fn a_node_that_peers_cannot_reach_is_emptied_until_they_can() {
    let mut world = World::split_over(3);
    world.actor(0).unreachable = vec![World::nth(1), World::nth(2)];
    (1..3).for_each(|node| world.actor(node).unreachable = vec![World::nth(0)]);
    world.run(2.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
    (0..3).for_each(|node| world.actor(node).unreachable.clear());
    world.run(10.0);
    assert!(world.shards_of(World::nth(0)) > 75);
}

#[test]
fn a_node_that_stops_is_kept_for_its_stragglers_only_while_those_that_serve_can_reach_it() {
    let (mut world, leaver) = (World::split_over(5), World::nth(0));
    (world.actor(0).intent, world.actor(0).has_stragglers) = (Intent::Drain, true);
    world.run(20.0);
    // The fault is that of a node which reaches nobody.
    world.actor(1).unreachable = [0, 2, 3, 4].map(World::nth).into();
    world.run(10.0);
    assert_eq!((world.map().standing(leaver), world.shards_of(leaver)), (Some(Standing::Draining), 0));

    world.actor(2).unreachable = vec![leaver];
    world.run(2.0);
    assert_eq!(world.map().standing(leaver), Some(Standing::Draining));
    world.run(3.5);
    assert_eq!(world.map().standing(leaver), None);
}

#[test]
fn many_nodes_that_fall_silent_together_are_given_longer() {
    let mut world = World::split_over(30);
    (0..5).for_each(|node| world.actor(node).is_heard = false);
    world.run(2.5);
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

/// How many seconds five dead nodes are waited for, while `late` others keep coming back from a silence.
fn wait_among_silences_of(seconds: u64, late: u64) -> usize {
    let mut world = World::split_over(30);
    (0..5).for_each(|node| world.actor(node).is_heard = false);
    let all_are_kept = |_: &usize| {
        for node in 5..5 + late {
            world.leader.note_silence(world.now, World::nth(node), Duration::from_secs(seconds));
        }
        world.run(1.0);
        world.map().live_nodes().count() == 30
    };
    let waited = (0..60).take_while(all_are_kept).count() + 1;
    assert_eq!(world.map().live_nodes().count(), 25);
    waited
}

#[test]
fn while_nodes_keep_coming_back_from_long_silences_the_rest_get_a_little_longer() {
    assert_eq!([4, 6, 9, 14, 29].map(|seconds| wait_among_silences_of(seconds, 20)), [9, 11, 11, 20, 30]);
}

#[test]
fn while_half_of_the_nodes_are_steady_no_wait_breaks_the_promise() {
    assert_eq!([4, 6, 9, 14, 29].map(|seconds| wait_among_silences_of(seconds, 10)), [9, 11, 11, 11, 11]);
}

#[test]
fn leaders_that_keep_resigning_do_not_keep_a_dead_node_alive() {
    for pause in [2.5, 3.0, 4.0, 6.0] {
        let mut world = World::split_over(4);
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
        let mut world = World::split_over(3);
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
    let mut world = World::split_over(30);
    (0..10).for_each(|node| world.actor(node).stalled_since = Some(world.now));
    world.run(4.5);
    assert_eq!(world.map().live_nodes().count(), 30);
    world.run(1.5);
    assert_eq!(world.map().live_nodes().count(), 20);
}

#[test]
fn nodes_are_not_expired_the_moment_that_their_bucket_is_back() {
    let mut world = World::split_over(6);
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
    let mut world = World::split_over(2);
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
fn a_node_with_a_defect_is_emptied_until_it_has_none() {
    let mut world = World::split_over(3);
    world.actor(0).defect = Some(Defect::NoStarts);
    world.run(3.0);
    assert_eq!(world.shards_of(World::nth(0)), 0);
    // A second is over the cap, and doesn't bring the first back.
    world.actor(1).defect = Some(Defect::NoStarts);
    world.run(60.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
    (0..2).for_each(|node| world.actor(node).defect = None);
    world.run(20.0);
    assert!(world.shards_of(World::nth(0)) > 0);
}

#[test]
fn a_defect_that_many_nodes_share_drains_none() {
    let mut world = World::split_over(8);
    for node in 0..6 {
        world.actor(node).defect = Some(Defect::Stutters);
        world.run(0.15);
    }
    world.run(60.0);
    assert_eq!((world.leader.shards_failed_over, world.map().serving_nodes().count()), (0, 8));
}

#[test]
fn a_node_whose_disk_keeps_it_from_releasing_is_sealed() {
    let mut world = World::split_over(3);
    (world.actor(0).has_bad_disk, world.actor(0).can_release) = (true, false);
    world.run(3.0);
    assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2)]);
}

#[test]
fn when_every_disk_is_bad_nothing_moves_and_a_dead_node_still_has_heirs() {
    let mut world = World::split_over(4);
    (0..4).for_each(|node| world.actor(node).has_bad_disk = true);
    world.run(60.0);
    assert_eq!((world.leader.shards_moved, world.map().serving_nodes().count()), (0, 4));
    world.actor(0).is_heard = false;
    world.run(3.3);
    assert_eq!(world.owners(GroupId(0)), [1, 2, 3].map(World::nth));
}

#[test]
fn newcomers_that_the_others_cannot_reach_lose_however_many_they_are() {
    for (old, new) in [(1, 1), (1, 3), (2, 5), (3, 4)] {
        for they_reach_each_other in [false, true] {
            let mut world = World::split_over(old as usize);
            let (owners, newcomers) = (world.owners(GroupId(0)), world.join("a", new as usize));
            for node in 0..if they_reach_each_other { old } else { old + new } {
                let others = newcomers.iter().copied().filter(|other| *other != World::nth(node));
                world.actor(node).unreachable = others.collect();
            }
            for _ in 0..2 {
                world.run(30.0);
                assert_eq!(world.owners(GroupId(0)), owners, "{new} joined {old}");
                assert_eq!(
                    (world.leader.shards_moved, world.map().serving_nodes().count()),
                    (0, old as usize)
                );
                world.take_over();
            }
            (0..old + new).for_each(|node| world.actor(node).unreachable.clear());
            world.run(20.0);
            assert_eq!(world.owners(GroupId(0)).len(), (old + new) as usize);
        }
    }
}

#[test]
fn most_nodes_that_only_surface_between_pauses_lose_their_shards_to_the_steady_third() {
    // In renewals, of which only the last gets through.
    for pause in [5, 8, 12] {
        let mut world = World::split_over(6);
        for renewal in 1..=26 {
            (2..6).for_each(|node| world.actor(node).is_heard = renewal % pause == 0);
            world.run(0.5);
        }
        assert_eq!(world.owners(GroupId(0)), [World::nth(0), World::nth(1)], "with pauses of {pause}");
    }
}

#[test]
fn a_newcomer_is_not_blamed_for_a_node_that_is_cut_from_everyone() {
    // It joins as the cut begins, or when the other has long been drained.
    for cut_for in [0.0, 10.0] {
        let mut world = World::split_over(3);
        world.actor(0).unreachable = vec![World::nth(1), World::nth(2)];
        world.run(cut_for);
        let newcomer = world.join("a", 1)[0];
        world.actor(0).unreachable.push(newcomer);
        world.run(20.0);
        assert_eq!(world.owners(GroupId(0)), [World::nth(1), World::nth(2), newcomer]);
    }
}

#[test]
fn a_jurisdictions_only_node_is_not_sealed_for_pausing() {
    let mut world = World::with_tenants(2, 1);
    let (eu, node) = (leasehold_model::Jurisdiction::Eu, world.node("a"));
    let only = world.admit(Node { jurisdictions: vec![eu], ..node });
    world.leader.open(world.now, eu.group());
    world.run(10.0);
    for renewal in 1..=60 {
        world.actor(2).is_heard = renewal % 5 == 0;
        world.run(0.5);
        assert_eq!(world.owners(eu.group()), [only]);
    }
}
