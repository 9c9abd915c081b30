//! The rounds that keep a node's processes within their limits and its memory budget.

use std::sync::{Arc, Weak};

use leasehold_sandbox::Child;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::{
    life::Life,
    pool::Pool,
    watchdog::{GLANCE, TICK},
};

pub(crate) async fn supervise(pool: Weak<Pool>) {
    let mut ticks = interval(TICK);
    // The watchdog counts ticks, so those that a pause swallowed must not be made up for.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut rounds = Rounds::default();
    while let Some(pool) = pool.upgrade() {
        let round = tokio::select! {
            biased;
            _ = ticks.tick() => Rounds::tick,
            () = pool.short_of_room.notified() => Rounds::make_room,
            () = sleep(GLANCE / 2), if !rounds.closely_watched.is_empty() => Rounds::glance,
        };
        let round = move || {
            round(&mut rounds, &pool);
            rounds
        };
        let Ok(done) = tokio::task::spawn_blocking(round).await else { return };
        rounds = done;
        // Those who still lack room ask again at once.
        sleep(GLANCE / 2).await;
    }
}

#[derive(Default)]
struct Rounds {
    closely_watched: Vec<Arc<Life>>,
}

impl Rounds {
    fn tick(&mut self, pool: &Arc<Pool>) {
        let spent = pool.take_spent();
        let mut lives = pool.launcher.lives();
        let may_be_frozen = Child::is_any_frozen();
        lives.iter().for_each(|life| life.examine(&pool.launcher.fairness, may_be_frozen));
        pool.launcher.fairness.review(&lives);
        pool.tend();
        pool.make_room(spent);
        lives.retain(|life| life.needs_glances());
        self.closely_watched = lives;
    }

    fn make_room(&mut self, pool: &Arc<Pool>) {
        pool.make_room(Default::default());
        self.glance(pool);
    }

    fn glance(&mut self, _: &Arc<Pool>) {
        self.closely_watched.iter().for_each(|life| life.glance());
    }
}
