use futures::future::join_all;

use super::*;

const MS: Duration = Duration::from_millis(1);
const PATIENT: Duration = Duration::from_secs(60);
const IMPATIENT: Duration = Duration::from_secs(2);

/// It does one piece of work at a time, in order, and 200 a second. Work that it has taken is done even if its caller leaves.
struct Server {
    queue: Queue<u8, u8>,
    most_open: usize,
    clear_at: Mutex<Instant>,
}

impl Server {
    fn new(most_open: usize) -> Arc<Self> {
        Arc::new(Self { queue: Queue::new(12), most_open, clear_at: Instant::now().into() })
    }

    /// How long each took to be served, if it was.
    async fn offer(
        self: &Arc<Self>,
        key: (u8, u8),
        count: u32,
        gap: Duration,
        patience: Duration,
    ) -> Vec<Option<Duration>> {
        let ask = |number| {
            let this = self.clone();
            tokio::spawn(async move {
                sleep(gap * number).await;
                timeout(patience, this.serve(key)).await.ok().flatten()
            })
        };
        join_all((0..count).map(ask)).await.into_iter().map(Result::unwrap).collect()
    }

    async fn serve(&self, key: (u8, u8)) -> Option<Duration> {
        let began = Instant::now();
        let mut turn = self.queue.enter(key, self.most_open, |waited| waited > 15_000 * MS).await?;
        let done = Instant::now().max(*self.clear_at.lock()) + 5 * MS;
        *self.clear_at.lock() = done;
        turn.during(1000 * MS, tokio::time::sleep_until(done)).await;
        Some(began.elapsed())
    }

    async fn take(&self, key: (u8, u8)) -> Turn<u8, u8> {
        self.queue.enter(key, self.most_open, |_| false).await.unwrap()
    }
}

fn all_within(times: &[Option<Duration>], limit: Duration) -> bool {
    times.iter().all(|time| time.is_some_and(|time| time <= limit))
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_served_whole_and_in_order_though_a_few_leave() {
    let server = Server::new(usize::MAX);
    let (times, _) = tokio::join!(
        server.offer((0, 0), 2000, Duration::ZERO, PATIENT),
        server.offer((0, 0), 20, MS, IMPATIENT)
    );
    assert!(all_within(&times, 10_100 * MS) && times.is_sorted());
    assert!(server.queue.is_idle() && server.queue.running() == 0);
}

/// Its process takes a second to start. Then each answer brings its client's next request.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_meets_a_cold_function_is_not_refused() {
    let server = Server::new(usize::MAX);
    *server.clear_at.lock() += 1000 * MS;
    let client = async |_| {
        for _ in 0..12 {
            assert!(server.serve((0, 0)).await.is_some());
        }
    };
    join_all((0..512).map(client)).await;
}

#[tokio::test(start_paused = true)]
async fn a_tenfold_spike_keeps_its_goodput_spares_its_neighbours_and_leaves_nothing_behind() {
    let server = Server::new(usize::MAX);
    let afterwards = async {
        sleep(11_000 * MS).await;
        server.offer((0, 0), 100, 10 * MS, IMPATIENT).await
    };
    let (spike, sibling, other, afterwards) = tokio::join!(
        server.offer((0, 0), 20_000, MS / 2, IMPATIENT),
        server.offer((0, 1), 50, 200 * MS, IMPATIENT),
        server.offer((1, 0), 50, 200 * MS, IMPATIENT),
        afterwards
    );
    let served = spike.iter().flatten().count();
    assert!(served >= 1850, "{served} of the 1,900 that there was time for");
    assert!(all_within(&[sibling, other].concat(), 150 * MS));
    assert!(all_within(&afterwards, 5 * MS));
    assert!(server.queue.is_idle() && server.queue.running() == 0);
}

#[tokio::test(start_paused = true)]
async fn once_the_first_of_a_spike_have_timed_out_the_rest_are_refused_in_time() {
    let server = Server::new(usize::MAX);
    let ask = |number: u32| {
        let server = server.clone();
        tokio::spawn(async move {
            sleep(MS * number / 2).await;
            // A client's time runs from before its request arrives.
            timeout(IMPATIENT - MS, server.serve((0, 0))).await
        })
    };
    let timed_out = join_all((0..10_000).map(ask)).await.iter().flatten().filter(|it| it.is_err()).count();
    assert!(timed_out <= 100, "{timed_out}");
}

#[tokio::test(start_paused = true)]
async fn a_mild_overload_does_not_serve_everyone_just_too_late() {
    let times = Server::new(usize::MAX).offer((0, 0), 15_000, 4 * MS, IMPATIENT).await;
    let served = times.iter().flatten().count();
    assert!(served >= 11_800, "{served} of the 12,000 that there was time for");
}

#[tokio::test(start_paused = true)]
async fn parties_get_even_shares_however_much_they_ask_and_on_however_many_lanes() {
    let server = Server::new(usize::MAX);
    let offer = async |key, gap_ms| {
        server.offer(key, 10_000 / gap_ms, gap_ms * MS, IMPATIENT).await.iter().flatten().count()
    };
    let (first, second, other) = tokio::join!(offer((0, 0), 1), offer((0, 1), 4), offer((1, 0), 4));
    assert!(
        first.abs_diff(second) < 60 && (first + second).abs_diff(other) < 100,
        "{first} {second} {other}"
    );
}

#[tokio::test(start_paused = true)]
async fn neighbours_do_not_wait_for_turns_that_are_stuck() {
    let server = Server::new(usize::MAX);
    let _stuck = join_all((0..12).map(|_| server.take((0, 0)))).await;
    assert_eq!([server.serve((0, 1)).await, server.serve((1, 0)).await], [Some(5 * MS); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_party_at_its_own_limit_waits_only_while_there_is_hope() {
    let server = Server::new(1);
    assert!(all_within(&server.offer((0, 0), 1000, Duration::ZERO, PATIENT).await, 5000 * MS));
    let mut endless = server.take((0, 0)).await;
    endless.step_aside();
    for wait in [3000 * MS, SHORT_WAIT] {
        let began = Instant::now();
        assert_eq!((server.serve((0, 1)).await, began.elapsed()), (None, wait));
    }
    assert!(server.serve((1, 0)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_its_crowd_at_once_and_lets_a_rare_lane_wait() {
    let server = Server::new(1);
    let _first = server.take((0, 0)).await;
    let late = async |lane| {
        sleep(MS).await;
        timeout(MS, server.serve((0, lane))).await.ok()
    };
    let crowd = server.offer((0, 0), MOST_WAITING as u32, Duration::ZERO, 9 * MS);
    let (_, common, rare) = tokio::join!(crowd, late(0), late(1));
    assert_eq!([common, rare], [Some(None), None]);
}

#[tokio::test(start_paused = true)]
async fn the_parked_keep_out_only_their_own_kind_and_only_past_their_own_limit() {
    let (server, mut parked) = (Server::new(2), Vec::new());
    while let Some(mut turn) = server.queue.enter((0, 0), 2, |_| false).await {
        assert!(turn.park());
        parked.push(turn);
    }
    assert_eq!(parked.len(), 2 * PARKED_AN_OPEN);
    assert_eq!(server.serve((0, 1)).await, Some(5 * MS));
    assert!(!server.queue.enter_as((0, 0), Kind(1), 2, |_| false).await.unwrap().park());
    parked.pop();
    assert_eq!(server.serve((0, 0)).await, Some(5 * MS));
    parked.clear();
    assert!(server.queue.is_idle() && server.queue.running() == 0);
}

#[tokio::test(start_paused = true)]
async fn only_an_overloaded_lane_turns_away_those_that_have_yet_to_come() {
    let server = Server::new(usize::MAX);
    let at = async |millis| {
        sleep(millis * MS).await;
        [(0, 0), (0, 1), (1, 0)].map(|key| server.queue.turns_away(key, Kind::default()))
    };
    let (_, burst, overload, after) =
        tokio::join!(server.offer((0, 0), 5000, MS, IMPATIENT), at(1000), at(4000), at(5600));
    assert_eq!([burst, overload, after], [[false; 3], [true, false, false], [false; 3]]);
}

#[tokio::test(start_paused = true)]
async fn a_rare_kind_is_served_whole_and_the_others_in_proportion() {
    let queue = Queue::<u8, u8>::new(1);
    let offer = async |kind, rate: u32| {
        let ask = |number| {
            let queue = queue.clone();
            tokio::spawn(async move {
                // Each kind comes at random, or the one that is always the newest would win.
                let offset = number * 7919 * kind % 1000;
                sleep(1000 * MS * number / rate + MS * offset).await;
                let mut turn = queue.enter_as((0, 0), Kind(kind), usize::MAX, |it| it > IMPATIENT).await?;
                turn.during(PATIENT, sleep(5 * MS)).await;
                Some(())
            })
        };
        let served = join_all((0..20 * rate).map(ask)).await.into_iter().filter_map(Result::unwrap).count();
        served as f64 / f64::from(20 * rate)
    };
    let (reads, writes, rare) = tokio::join!(offer(1, 700), offer(3, 100), offer(7, 5));
    assert!(rare > 0.95 && (0.7..1.4).contains(&(writes / reads)), "{reads} {writes} {rare}");
}
