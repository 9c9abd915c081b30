use super::*;

const WAIT: f32 = 60.0;

impl World {
    /// A leader of this release has just taken over from one of 0.3.0. Of the three nodes, so many are older.
    fn in_mid_roll(older: u64) -> Self {
        let mut world = Self::with_tenants(3, 3);
        (0..older).for_each(|node| world.actor(node).reads = Format::V0_3);
        world.upgrade_leader();
        world
    }

    fn upgrade_leader(&mut self) {
        let leader = Leader::new(self.now, self.leader.term.next(), self.leader.state.clone(), 0, &[]);
        self.leader = leader.with_format(Format::NEWEST, Duration::from_secs_f32(WAIT));
    }

    fn format_after(&mut self, seconds: f32) -> Format {
        self.run(seconds);
        self.map().format()
    }

    fn older_node(&mut self) -> Node {
        Node { reads: Format::V0_3, ..self.node("a") }
    }

    fn older(&self) -> Vec<String> {
        self.leader.format_status(self.now).older.into_iter().collect()
    }
}

#[test]
fn a_new_cluster_starts_at_the_top_and_any_other_has_all_its_groups_at_once() {
    let new = Leader::new(Tick::default(), Term(1), State::default(), 0, &[]);
    assert_eq!(new.with_format(Format::NEWEST, Duration::MAX).state.map.format(), Format::NEWEST);
    assert_eq!(World::with_tenants(3, 3).map().format(), Format::FIRST);
    assert_eq!(World::in_mid_roll(3).map().format(), Format::V0_3);
}

#[test]
fn the_format_rises_only_a_while_after_the_last_older_node_and_then_refuses_it() {
    let mut world = World::in_mid_roll(1);
    assert_eq!(world.format_after(2.0 * WAIT), Format::V0_3);
    assert_eq!(world.older(), ["node1"]);

    // It is paused for long enough to be expired, and comes back.
    world.actor(0).is_heard = false;
    assert_eq!(world.format_after(WAIT - 5.0), Format::V0_3);
    let back = world.older_node();
    world.admit(back);
    assert_eq!(world.format_after(2.0 * WAIT), Format::V0_3);

    world.actor(3).intent = Intent::Drain;
    assert_eq!(world.format_after(WAIT), Format::V0_3);
    assert_eq!(world.format_after(15.0), Format::NEWEST);
    let late = world.older_node();
    let refusal = world.leader.join(world.now, world.leader.term, late);
    assert!(matches!(&refusal, Reply::Unreadable(why) if why.contains("upgrade it")), "{refusal:?}");
    assert_eq!(world.map().live_nodes().count(), 2);
}

#[test]
fn an_older_standby_holds_the_format_until_it_is_gone_and_is_then_refused() {
    let mut world = World::in_mid_roll(0);
    let hear = |world: &mut World| world.leader.hear_standby(world.now, "standby".into(), Format::V0_3);
    for _ in 0..2 * WAIT as u32 {
        assert!(matches!(hear(&mut world), Reply::Done));
        assert_eq!(world.format_after(1.0), Format::V0_3);
    }
    // The leader is paused, and so hears nobody.
    world.now = world.now + Duration::from_secs_f32(2.0 * WAIT);
    assert_eq!(world.format_after(WAIT - 1.0), Format::V0_3);
    assert_eq!(world.format_after(2.0), Format::NEWEST);
    assert!(matches!(hear(&mut world), Reply::Unreadable(_)));
    assert_eq!(world.older(), ["standby"]);
}

#[test]
fn each_leader_waits_afresh_and_for_every_node_to_speak() {
    let mut world = World::in_mid_roll(0);
    assert_eq!(world.format_after(WAIT - 1.0), Format::V0_3);
    world.upgrade_leader();
    world.actors.values_mut().for_each(|actor| actor.is_heard = false);
    assert_eq!(world.format_after(2.0 * WAIT), Format::V0_3);
}
