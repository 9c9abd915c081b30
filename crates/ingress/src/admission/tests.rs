use std::{
    future::{pending, ready},
    pin::pin,
    sync::OnceLock,
};

use axum::body::Body;
use futures::future::join_all;
use leasehold_model::GroupId;

use super::*;

const CORES: usize = 4;
const MS: Duration = Duration::from_millis(1);
const COMPUTING: u8 = 0;
const PROMPT: VersionId = VersionId([0; 16]);
const QUEUED: VersionId = VersionId([1; 16]);

fn door(is_delayed: bool, weight: fn(TenantId) -> f32) -> Arc<Admission> {
    let mut turns = USUAL_TURNS * CORES;
    let shared = Shared::new(turns, weight, |version| version == QUEUED);
    let door = Admission(shared.clone());
    tokio::spawn(async move {
        loop {
            shared.adjust(&mut turns, CORES, is_delayed);
            sleep(TICK).await;
        }
    });
    door.into()
}

/// For 4 s. Gives how long each request waited for its turn, unless it was refused.
async fn offer(
    door: &Arc<Admission>,
    rate: u32,
    function: fn(u32) -> u8,
    work: Duration,
) -> Vec<Option<Duration>> {
    let ask = |number| {
        let (door, function) = (door.clone(), function(number));
        tokio::spawn(async move {
            sleep(1000 * MS * number / rate).await;
            let (tenant, arrived) =
                (Tenant::new(TenantId([function % 6; 16]), "a", GroupId(0)), Instant::now());
            let waited = OnceLock::new();
            let handler = pin!(async {
                _ = waited.set(arrived.elapsed());
                sleep(work).await;
                Ok(Response::default())
            });
            door.admit(
                &tenant,
                Lane::of(FunctionId([function; 16]), &Method::GET, &format!("/api/{number}")),
                PROMPT,
                true,
                handler,
            )
            .await
            .ok()
            .map(|_| *waited.wait())
        })
    };
    join_all((0..4 * rate).map(ask)).await.into_iter().map(Result::unwrap).collect()
}

fn longest(waits: Vec<Option<Duration>>) -> Duration {
    waits.into_iter().map(|wait| wait.expect("none is refused")).max().unwrap()
}

#[test]
fn turns_are_few_only_while_the_node_is_delayed() {
    let after_a_second = |turns, is_delayed| (0..10).fold(turns, |it, _| next_turns(it, 4, is_delayed, it));
    assert_eq!(after_a_second(4 * USUAL_TURNS, true), 4 * LEAST_TURNS);
    assert!(after_a_second(4 * LEAST_TURNS, false) > 5000);
    assert_eq!(next_turns(5000, 4, false, 0), 4 * USUAL_TURNS);
}

/// They are for 100 functions of 6 tenants, and none ends while others are still coming.
#[tokio::test(start_paused = true)]
async fn requests_that_only_wait_are_not_refused() {
    let mut waits = offer(&door(false, |_| 0.1), 2000, |number| (number % 100) as u8, 60_000 * MS).await;
    assert_eq!(longest(waits.split_off(1000)), Duration::ZERO);
    assert!(longest(waits) <= TICK);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_fills_the_processors_does_not_starve_one_whose_requests_only_wait() {
    let door = door(true, |tenant| if tenant.0[0] == COMPUTING { 0.8 } else { 0.04 });
    let (computing, waiting) =
        tokio::join!(offer(&door, 10_000, |_| COMPUTING, 100 * MS), offer(&door, 500, |_| 1, 2000 * MS));
    assert_eq!(longest(waiting), Duration::ZERO);
    assert!(computing.contains(&None));
}

#[tokio::test(start_paused = true)]
async fn requests_that_are_stuck_keep_no_other_path_of_their_function_waiting() {
    let door = door(true, |_| 0.8);
    let other = async {
        sleep(3000 * MS).await;
        let (tenant, arrived) = (Tenant::new(TenantId([0; 16]), "a", GroupId(0)), Instant::now());
        let (lane, handler) =
            (Lane::of(FunctionId([0; 16]), &Method::GET, "/health"), ready(Ok(Response::default())));
        door.admit(&tenant, lane, PROMPT, true, handler).await.ok().map(|_| arrived.elapsed())
    };
    let (stuck, other) = tokio::join!(offer(&door, 2000, |_| 0, 60_000 * MS), other);
    assert!(stuck.contains(&None));
    assert_eq!(other, Some(Duration::ZERO));
}

/// Gives how many of 3,000 requests that never end get in, under a limit of 100, and whether another kind then does.
async fn fill(version: VersionId, is_streamed: bool) -> (usize, bool) {
    fill_with(version, is_streamed, 0).await
}

async fn fill_with(version: VersionId, is_streamed: bool, upload_bytes: usize) -> (usize, bool) {
    let request = || http::Request::post("/room").body(Body::from(vec![0; upload_bytes])).unwrap();
    let (door, mut tenant) = (door(false, |_| 0.1), Tenant::new(TenantId([0; 16]), "a", GroupId(0)));
    tenant.limits.concurrent_requests = 100;
    let (lane, inside) = (|method| Lane::of(FunctionId([0; 16]), &method, "/room"), Mutex::new(0));
    let wait = async |number| {
        sleep(10 * MS * number).await;
        let handler = pin!(async {
            *inside.lock() += 1;
            if !is_streamed {
                pending::<()>().await;
            }
            Ok(Response::new(Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>())))
        });
        if let Ok(_response) =
            door.admit(&tenant, lane(Method::GET), version, may_be_poll(&request()), handler).await
        {
            pending::<()>().await;
        }
    };
    let write = async {
        sleep(40_000 * MS).await;
        let write = door.admit(&tenant, lane(Method::POST), version, true, ready(Ok(Response::default())));
        let is_served = timeout(MS, write).await.is_ok_and(|it| it.is_ok());
        (*inside.lock(), is_served)
    };
    tokio::select! {
        _ = join_all((0..3000).map(wait)) => unreachable!("some never end"),
        outcome = write => outcome,
    }
}

#[tokio::test(start_paused = true)]
async fn polls_and_streams_take_no_place_unless_their_process_has_a_queue() {
    for is_streamed in [false, true] {
        assert_eq!(fill(PROMPT, is_streamed).await, (1600, true));
        assert_eq!(fill(QUEUED, is_streamed).await, (100, false));
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_keep_their_places_until_they_are_answered() {
    assert!(fill_with(PROMPT, false, 100_000).await.0 <= 100);
    assert_eq!(fill_with(PROMPT, true, 100_000).await, fill(PROMPT, true).await);
}
