use futures::future::join_all;
use tokio::time::{sleep, sleep_until};

use super::*;

const MS: Duration = Duration::from_millis(1);

/// A process with a core of its own.
pub struct Model {
    began: Instant,
    /// When each call that it was sent is done.
    done_at: Mutex<Vec<Instant>>,
    /// What it spends on other things before it answers a ping.
    other_work: Duration,
    /// How long its node takes to hear of an answer.
    lag: Duration,
    pings: Mutex<usize>,
}

impl Model {
    pub fn new() -> Arc<Self> {
        Self::with(Duration::ZERO, Duration::ZERO)
    }

    pub fn with(other_work: Duration, lag: Duration) -> Arc<Self> {
        Arc::new(Self { began: Instant::now(), done_at: Mutex::default(), other_work, lag, pings: 0.into() })
    }

    pub fn unstarted(&self) -> usize {
        self.done_at.lock().iter().rev().take_while(|at| **at > Instant::now()).count()
    }

    pub fn cpu_time(&self) -> Duration {
        self.began.elapsed()
    }

    fn clear_at(&self) -> Instant {
        self.done_at.lock().last().map_or(Instant::now(), |at| Instant::now().max(*at))
    }

    /// Gives when the call is done.
    pub fn send(self: &Arc<Self>, pass: Pass, cost: Duration) -> Instant {
        let (done_at, process) = (self.clear_at() + cost, self.clone());
        self.done_at.lock().push(done_at);
        pass.sent(|| move || process.clone().ping());
        done_at
    }

    async fn ping(self: Arc<Self>) -> Duration {
        let sent = Instant::now();
        *self.pings.lock() += 1;
        sleep_until(self.clear_at() + self.other_work).await;
        let used = sent.elapsed();
        sleep(self.lag).await;
        used
    }

    /// Calls arrive `gap` apart. Gives how long each waited in the node, and how long it was in the process.
    async fn serve(
        self: &Arc<Self>,
        pace: &Arc<Pace>,
        calls: u32,
        gap: Duration,
        cost: Duration,
    ) -> Vec<[Duration; 2]> {
        let call = async |number| {
            sleep(gap * number).await;
            let arrived = Instant::now();
            let pass = pace.pass(self.unstarted()).await;
            [arrived.elapsed(), self.send(pass, cost) - Instant::now()]
        };
        join_all((0..calls).map(call)).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_keeps_up_gets_no_ping_and_no_call_waits() {
    let (process, pace) = (Model::new(), Pace::new(Caller::Outside));
    let times = process.serve(&pace, 1000, MS * 2, MS).await;
    assert!(times.iter().all(|[in_node, _]| in_node.is_zero()));
    assert_eq!(*process.pings.lock(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_stands_in_the_node_and_the_process_is_never_idle() {
    for cost in [MS, MS * 10, MS * 100] {
        let (process, pace) = (Model::new(), Pace::new(Caller::Outside));
        let times = process.serve(&pace, 300, Duration::ZERO, cost).await;
        let longest = times[FIRST_BATCH + 1..].iter().map(|[_, in_process]| *in_process).max().unwrap();
        assert!(longest <= cost.max(BATCH_TIME * 3 / 2), "{longest:?} with calls of {cost:?}");
        assert!(process.clear_at() - process.began < cost * 303);
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_does_not_sleep_while_its_busy_node_hears_of_a_batch() {
    let (process, pace) = (Model::with(Duration::ZERO, MS * 15), Pace::new(Caller::Outside));
    process.serve(&pace, 5000, Duration::ZERO, MS / 5).await;
    let took = process.clear_at() - process.began;
    assert!(took < MS * 1100, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_owes_nothing_to_the_cost_of_the_last() {
    let (process, pace) = (Model::new(), Pace::new(Caller::Outside));
    process.serve(&pace, 300, Duration::ZERO, Duration::from_micros(50)).await;
    sleep(MEMORY * 2).await;
    let times = process.serve(&pace, 100, Duration::ZERO, MS * 100).await;
    assert_eq!(times.iter().filter(|[in_node, _]| in_node.is_zero()).count(), FIRST_BATCH + 1);
}

#[tokio::test(start_paused = true)]
async fn a_long_job_does_not_starve_cheap_calls() {
    let (process, pace) = (Model::with(MS * 200, Duration::ZERO), Pace::new(Caller::Outside));
    let bursts = (0..100).map(async |number| {
        sleep(MS * 100 * number).await;
        process.serve(&pace, 20, Duration::ZERO, MS / 10).await
    });
    let longest = join_all(bursts).await.concat().into_iter().map(|[in_node, _]| in_node).max().unwrap();
    assert!(longest < MS * 1500, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn the_place_of_a_call_that_is_not_sent_goes_to_the_next() {
    let (process, pace) = (Model::new(), Pace::new(Caller::Outside));
    let call = async |number| {
        let pass = pace.pass(process.unstarted()).await;
        (!(20..500).contains(&number)).then(|| process.send(pass, MS * 100) - Instant::now())
    };
    let in_process = join_all((0..520).map(call)).await;
    assert_eq!(in_process[500..], [Some(MS * 100); 20]);
}

#[test]
fn work_that_calls_lead_to_counts_as_theirs() {
    let growth = |pings: &[u32]| growth(&Vec::from_iter(pings.iter().map(|ms| MS * *ms)));
    assert_eq!(
        [growth(&[0]), growth(&[30]), growth(&[300, 0]), growth(&[100, 200, 0])],
        [2.0, 1.0, 0.1, 0.1]
    );
    assert_eq!([growth(&[200, 200, 200]), growth(&[1400, 200, 200])], [MOST_GROWTH, 0.5]);
}
