//! A run in which the coordinators' files go back to a copy from any moment, while the nodes' files stay. The cluster
//! must then come back with all that it had confirmed.

use bytes::Bytes;
use leasehold_bucket::{MemoryStore, Store};

use crate::{
    Clients, Cluster, Report, Sim, Violation, Weather,
    faults::{self, Fault},
    seeded::{converge, draw_shape},
    store::at_once,
};

pub fn run_wound_back(seed: u64) -> Result<Report, Violation> {
    Sim::run(seed, run)
}

fn control_files(files: &MemoryStore) -> Vec<(String, Bytes)> {
    let listed =
        ["control/", "changes/"].map(|folder| at_once(files.list(folder)).expect("memory doesn't fail"));
    let read = |key: String| (key.clone(), at_once(files.get(&key, None)).expect("it was listed"));
    listed.into_iter().flatten().map(|file| read(file.key)).collect()
}

async fn run(sim: Sim) -> Report {
    let (dice, shape) = (&sim.dice, draw_shape(&sim));
    let kinds = Vec::from_iter((0..dice.within(1..6)).map(|_| dice.pick(&Fault::ALL)));
    tracing::info!(?shape, ?kinds, "drawn");
    let cluster = Cluster::start(sim.clone(), shape).await;
    let (clients, files) = (Clients::start(&cluster, 15, 600), &cluster.stores[0].files);
    let copy_later = async |within_ms| {
        sim.sleep(dice.millis(0..within_ms)).await;
        tracing::info!("the copy is made");
        control_files(files)
    };
    let torment = faults::torment(&cluster, &kinds, sim.now() + dice.millis(15_000..20_000));
    let (early, faults) = futures::join!(copy_later(15_000), torment);
    cluster.stores.iter().for_each(|store| store.traps.lock().set.clear());
    cluster.set_weather(&Weather { mishaps: 0, ..cluster.shape.weather.clone() });
    sim.sleep(faults::LONGEST).await;
    cluster.fill_seats();

    // The last moves are in no checkpoint yet.
    let stop_some = async {
        let dice = dice.fork();
        sim.sleep(dice.millis(0..5000)).await;
        for node in cluster.nodes().into_iter().filter(|_| dice.per_mille(600)) {
            cluster.terminate(node).await;
        }
    };
    let (late, ()) = futures::join!(copy_later(5000), stop_some);
    cluster.nodes().into_iter().chain(cluster.coordinators()).for_each(|process| sim.kill(process));
    clients.stop();
    sim.sleep(faults::LONGEST).await;

    tracing::info!("starting again from the copy");
    at_once(files.delete(control_files(files).into_iter().map(|(key, _)| key).collect()))
        .expect("memory doesn't fail");
    for (key, content) in if dice.per_mille(500) { early } else { late } {
        at_once(files.put(&key, content)).expect("memory doesn't fail");
    }
    converge(&cluster, &[0]).await;
    sim.sleep(3 * cluster.shape.sweep_every).await;
    assert_eq!(cluster.status().await.and_then(|status| status.behind), None);
    cluster.nodes().into_iter().for_each(|process| sim.kill(process));
    let terms = converge(&cluster, &[0]).await;
    Report::of(&cluster, faults, terms)
}
