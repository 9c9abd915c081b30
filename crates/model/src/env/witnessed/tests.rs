use std::{
    future::ready,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::FutureExt;
use tokio::time::{Instant, sleep};

use super::*;
use crate::Machine;

const HOUR_MS: u64 = 3_600_000;

/// Its wall clock began at `began_ms`.
struct Settable {
    start: Instant,
    began_ms: AtomicU64,
}

impl Machine for Settable {
    fn now(&self) -> Tick {
        Tick(self.start.elapsed())
    }
    fn wall_ms(&self) -> u64 {
        self.began_ms.load(Relaxed) + self.start.elapsed().as_millis() as u64
    }
    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        sleep(time).boxed()
    }
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
    fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
    fn random(&self) -> u64 {
        0
    }
}

#[tokio::test(start_paused = true)]
async fn a_jump_is_followed_only_toward_the_witness() {
    let [own, other] =
        [5, 7].map(|hours| Arc::new(Settable { start: Instant::now(), began_ms: (hours * HOUR_MS).into() }));
    let env = Env::new(own.clone()).witnessed_by(move || ready(Some(other.wall_ms())));
    for (set_to, believed) in [(3, 5), (5, 5), (7, 7), (8, 7), (6, 7), (7, 7)] {
        own.began_ms.store(set_to * HOUR_MS, Relaxed);
        env.wall_ms();
        sleep(2 * ASK_EVERY).await;
        assert_eq!(env.wall_ms() / HOUR_MS, believed, "set to {set_to}");
    }
}

/// The earliest, usual and latest time, in hours.
fn hours(env: &Env) -> [u64; 3] {
    let now_ms = env.wall_ms();
    [env.at_earliest_ms(now_ms), now_ms, env.at_latest_ms(now_ms)].map(|ms| (ms + HOUR_MS / 2) / HOUR_MS)
}

fn clock(hours: u64) -> Arc<Settable> {
    Arc::new(Settable { start: Instant::now(), began_ms: (hours * HOUR_MS).into() })
}

#[tokio::test(start_paused = true)]
async fn a_clock_is_in_doubt_from_the_start_until_the_witness_agrees() {
    for (own, doubted) in [(3, [3, 3, 5]), (7, [5, 5, 7])] {
        let (own, other) = (clock(own), clock(5));
        let env = Env::new(own.clone()).witnessed_by(move || ready(Some(other.wall_ms())));
        env.until_witnessed().await;
        assert_eq!(hours(&env), doubted);
        own.began_ms.store(5 * HOUR_MS, Relaxed);
        sleep(2 * ASK_EVERY).await;
        assert_eq!(hours(&env), [5; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_jump_that_the_witness_shares_is_in_doubt_until_it_has_lasted() {
    for (set_to, doubted) in [(3, [3, 3, 5]), (7, [5, 7, 7])] {
        let shared = clock(5);
        let witness = shared.clone();
        let env = Env::new(shared.clone()).witnessed_by(move || ready(Some(witness.wall_ms())));
        env.until_witnessed().await;
        shared.began_ms.store(set_to * HOUR_MS, Relaxed);
        env.wall_ms();
        sleep(2 * ASK_EVERY).await;
        assert_eq!(hours(&env), doubted);
        sleep(PROBATION).await;
        assert_eq!(hours(&env), [set_to; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_gives_whole_seconds_makes_nothing_early() {
    for own in [3, 7] {
        let (right, witness) = (clock(5), clock(5));
        sleep(Duration::from_millis(700)).await;
        let env = Env::new(clock(own)).witnessed_by(move || ready(Some(witness.wall_ms() / 1000 * 1000)));
        env.until_witnessed().await;
        for _ in 0..20 {
            let now_ms = env.wall_ms();
            assert!((now_ms..=env.at_latest_ms(now_ms)).contains(&right.wall_ms()));
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// A machine, its witness and its peers. A peer with no clock never answers.
struct Cluster {
    env: Env,
    own: Arc<Settable>,
    witness: Arc<Settable>,
    peers: Arc<Mutex<Vec<Option<u64>>>>,
}

impl Cluster {
    /// Each clock is given as the minutes by which it is ahead.
    async fn start(own: i64, witness: i64, peers: &[Option<i64>]) -> Self {
        let (right, clocks) = (clock(5), [clock(5), clock(5)]);
        let (asked, listed) = (clocks[1].clone(), Arc::<Mutex<Vec<Option<u64>>>>::default());
        let env = Env::new(clocks[0].clone());
        let cluster = Self { env, own: clocks[0].clone(), witness: asked.clone(), peers: listed.clone() };
        cluster.set(own, witness, peers);
        let answer = move |began_ms: &Option<u64>| match began_ms {
            Some(began_ms) => {
                let said_ms = began_ms + right.start.elapsed().as_millis() as u64;
                sleep(Duration::from_millis(100)).map(move |()| Some(said_ms)).boxed()
            }
            None => std::future::pending().boxed(),
        };
        let env = cluster.env.witnessed_by(move || ready(Some(asked.wall_ms())));
        env.compare_with_peers(move || ready(listed.lock().iter().map(&answer).collect()));
        let start = Instant::now();
        env.until_witnessed().await;
        assert!(start.elapsed() <= Duration::from_secs(1), "a start waited for a dead peer");
        Self { env, ..cluster }
    }

    fn set(&self, own: i64, witness: i64, peers: &[Option<i64>]) {
        let began_ms = |minutes| (5 * HOUR_MS).strict_add_signed(minutes * 60_000);
        self.own.began_ms.store(began_ms(own), Relaxed);
        self.witness.began_ms.store(began_ms(witness), Relaxed);
        *self.peers.lock() = peers.iter().map(|peer| peer.map(began_ms)).collect();
    }

    /// By how many minutes the earliest, usual and latest time are ahead.
    fn ahead(&self) -> [i64; 3] {
        let (now_ms, right_ms) =
            (self.env.wall_ms(), 5 * HOUR_MS + self.own.start.elapsed().as_millis() as u64);
        [self.env.at_earliest_ms(now_ms), now_ms, self.env.at_latest_ms(now_ms)]
            .map(|ms| (ms as i64 - right_ms as i64 + 30_000).div_euclid(60_000))
    }

    async fn settled(&self) -> [i64; 3] {
        self.env.wall_ms();
        sleep(3 * ASK_EVERY).await;
        self.ahead()
    }
}

#[tokio::test(start_paused = true)]
async fn peers_can_only_make_things_late() {
    for (own, witness, peers, ahead) in [
        (10, 10, &[Some(0), Some(0)][..], [0, 0, 10]),
        (-10, -10, &[Some(0), Some(0)], [-10, -10, 0]),
        (10, 10, &[Some(0), Some(0), Some(10), None], [0, 0, 10]),
        // Wrong peers outvote neither the machine nor the witness.
        (0, 0, &[Some(10), Some(10)], [0, 0, 10]),
        (10, 0, &[Some(10), Some(10)], [0, 0, 10]),
        (5, 0, &[Some(14), Some(14)], [0, 0, 14]),
        (0, 0, &[Some(-10), Some(-10)], [-10, -10, 0]),
        (10, 10, &[Some(0)], [0, 0, 10]),
        (0, 0, &[Some(-10), None], [-10, -10, 0]),
        // A minority counts for nothing, and nor do any that the store would refuse.
        (0, 0, &[Some(-10), Some(0)], [0; 3]),
        (0, 0, &[Some(-10), Some(10)], [0; 3]),
        (0, 0, &[Some(-200), Some(-200)], [0; 3]),
        (0, 0, &[Some(200), Some(200)], [0; 3]),
    ] {
        let cluster = Cluster::start(own, witness, peers).await;
        assert_eq!(cluster.ahead(), ahead, "at the start: {own} {witness} {peers:?}");
        assert_eq!(cluster.settled().await, ahead, "{own} {witness} {peers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_is_set_right_is_not_held_to_its_wrong_peers() {
    for wrong in [-10, 10] {
        let cluster = Cluster::start(wrong, 0, &[Some(wrong); 2]).await;
        cluster.settled().await;
        cluster.set(0, 0, &[Some(wrong); 2]);
        assert_eq!(cluster.settled().await, [0; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_jump_is_not_followed_for_a_moment_if_peers_gainsay_it() {
    for jump in [10, 60] {
        let peers = [Some(0), Some(0), None];
        let cluster = Cluster::start(0, 0, &peers).await;
        cluster.settled().await;
        cluster.set(jump, jump, &peers);
        for _ in 0..1000 {
            assert_eq!(cluster.ahead()[..2], [0, 0]);
            sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_jump_is_followed_if_peers_do_not_gainsay_it() {
    for peers in [&[][..], &[None, None], &[Some(10), Some(10)], &[Some(0), Some(10)]] {
        let cluster = Cluster::start(0, 0, &[Some(0); 2]).await;
        cluster.settled().await;
        cluster.set(10, 10, peers);
        assert_eq!(cluster.settled().await, [0, 10, 10], "{peers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_peers_count_until_they_are_set_right_or_long_gone() {
    for (peers, wait) in [([Some(0), Some(-10)], Duration::ZERO), ([None; 2], PROBATION)] {
        let cluster = Cluster::start(0, 0, &[Some(-10); 2]).await;
        assert_eq!(cluster.settled().await, [-10, -10, 0]);
        cluster.set(0, 0, &peers);
        sleep(wait).await;
        assert_eq!(cluster.settled().await, [0; 3]);
    }
}
