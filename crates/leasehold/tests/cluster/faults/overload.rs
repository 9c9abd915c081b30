//! Ten times the load for 30 s, with clients retrying.

use std::ops::Range;
use std::time::Duration;

use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::{Fleet, Launch, Speedometer, cores, expected_at_times};

#[tokio::test(flavor = "multi_thread")]
async fn goodput_holds_through_a_tenfold_spike() {
    // The nodes share two cores, so that one client process can swamp them.
    let cores = cores();
    let cores = &cores[cores.len().saturating_sub(2)..];
    let launch = Launch { direct: true, ..Launch::on_cores(cores) };
    // The peak and the spike are a minute apart, so the peak is taken to rise and fall with those cores' speed.
    let speed = Speedometer::on(cores);
    let fleet = Fleet::start_with(1, vec![launch; 2]).await;
    let host = fleet.deploy(apps::tickets("tickets")).await.host;
    let options = |pace| Options {
        patience: Duration::from_secs(3),
        ..Options::new(fleet.addresses(), vec![host.clone()], pace)
    };
    let mean = |counts: &[u64]| counts.iter().sum::<u64>() as f64 / counts.len() as f64;

    // Carts expire and are evicted after 10 s, so the peak is taken once that has begun.
    let flat_out =
        Load::start(options(Pace::Clients { count: 32, pause: Duration::ZERO }), OnSale::default())
            .await
            .unwrap();
    flat_out.run_until(Duration::from_secs(25)).await;
    let (first_peak, first_speed) = (mean(&flat_out.summary().goodput[15..24]), speed.lately(10));
    let peak_of_last = |seconds| first_peak * (speed.lately(seconds) / first_speed).max(0.5);
    assert!(flat_out.finish().await.unwrap().summary.is_correct());

    let normal = || peak_of_last(5) * 0.4;
    let load = Load::start(options(Pace::Rate(normal())), OnSale::default()).await.unwrap();
    let run = async |seconds: Range<u64>, times: f64| {
        for second in seconds {
            load.set_rate(normal() * times);
            load.run_until(Duration::from_secs(second + 1)).await;
        }
    };
    run(0..15, 1.0).await;
    run(15..45, 10.0).await;
    let peak = peak_of_last(30);
    run(45..65, 1.0).await;
    let summary = load.finish().await.unwrap().summary;
    let goodput = mean(&summary.goodput[15..45]);
    eprintln!("{}{summary}", summary.timeline(1));
    eprintln!(
        "Peak: {first_peak:.0} a second, at a speed of {first_speed:.0}. In the spike: {goodput:.0} of {peak:.0}"
    );

    assert!(summary.is_correct());
    // Two open bugs, each of which shows in some runs. Anything worse than they have been is another.
    assert!(goodput >= 0.6 * peak, "goodput collapsed");
    expected_at_times("goodput sagged", async { assert!(goodput >= 0.8 * peak, "goodput sagged") }).await;
    let (before, after) = (summary.during(5..15).all(), summary.during(50..55).all());
    assert_eq!(after.failed, 0);
    let (p99_ms, normal_ms) = (after.quantile_ms(0.99), 100f64.max(2.0 * before.quantile_ms(0.99)));
    eprintln!("From 5 s after it, p99 is {p99_ms} ms, and {normal_ms} is normal");
    let later = Vec::from_iter((55..65).map(|second| summary.during(second..second + 1).all()));
    assert!(later.iter().all(|second| second.failed == 0));
    let slow_seconds = later.iter().filter(|second| second.quantile_ms(0.99) > normal_ms).count();
    assert!(slow_seconds < 5, "latency did not return to normal");
    assert!(p99_ms <= 5.0 * normal_ms, "far from normal: p99 is {p99_ms} ms");
    let is_quick = async { assert!(p99_ms <= normal_ms, "slow after the spike: p99 is {p99_ms} ms") };
    expected_at_times("slow after the spike", is_quick).await;
    assert_eq!(fleet.expiries(), 0);
}
