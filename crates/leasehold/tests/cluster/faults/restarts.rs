//! Every process is killed under load. Others start on new addresses, and find everything that was saved.

use leasehold_testbed::{Launch, Trial};

async fn restart_everything(nodes_first: bool, old_disks: bool) {
    let mut trial = Trial::start(3).await;
    let mut promised = 0;
    // Twice, so that the second recovery starts from what the first one left.
    for _ in 0..2 {
        trial.run_for(2.0).await;
        let disks: Vec<_> = trial.fleet.living_nodes().map(|node| node.data_dir.clone()).collect();
        let processes = trial.fleet.nodes.iter().chain(&trial.fleet.coordinators);
        let processes: Vec<_> = processes.flat_map(|member| member.family()).collect();
        trial.note("everything is killed");
        processes.iter().for_each(|process| process.kill());
        for process in processes {
            process.ended().await;
        }
        for nodes in [nodes_first, !nodes_first] {
            promised = trial.second() + 15;
            if nodes {
                for disk in &disks {
                    trial
                        .fleet
                        .add_node(Launch { data_dir: old_disks.then(|| disk.clone()), ..Launch::default() })
                        .await;
                }
            } else {
                trial.fleet.add_coordinator(Launch::default()).await;
                trial.fleet.add_coordinator(Launch::default()).await;
            }
            trial.run_for(3.0).await;
        }
        trial.fleet.ready().await;
        trial.send_to(&trial.fleet.addresses());
        for number in 0..10 {
            trial.fleet.app("probes").get_when_served(&format!("/counters/{number}")).await;
        }
        trial.note("objects are served");
        assert!(trial.second() <= promised, "objects stalled for over 15 s from the last start");
    }
    let healed = promised.min(trial.second() + 5);
    trial.run_for(8.0).await;
    trial.finish().await.is_correct().is_flawless_from(healed);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_first_with_empty_disks() {
    restart_everything(true, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinators_first_with_old_disks() {
    restart_everything(false, true).await;
}
