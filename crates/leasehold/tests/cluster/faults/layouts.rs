//! The main faults again, with the same limits, on a split group and with the switch for running together.

use leasehold_testbed::{Cut, Fleet, Launch, Minio, Process, STORE, Trial};

use super::{cuts, nodes};

async fn start(nodes: usize, group_width: u16, together_percent: u8) -> Trial {
    let launch = Launch::default().env("LEASEHOLD_TOGETHER_PERCENT", together_percent);
    let fleet = Fleet::empty(Minio::steady().await).with_group_width(group_width);
    Trial::on(fleet.started(3, vec![launch; nodes]).await, 400.0).await
}

async fn drain_an_owner(trial: Trial) {
    let (owner, from) = (trial.busiest(), trial.second());
    trial.shun(owner.address).await;
    trial.note("the owner is told to stop");
    owner.terminate().await;
    trial.run_for(2.0).await;
    trial.finish().await.is_correct().is_flawless_from(from).answers_within(1).kept_functions_serving();
}

macro_rules! faults_in {
    ($layout:ident, $group_width:expr, $together_percent:expr) => {
        mod $layout {
            use super::*;

            async fn trial(nodes: usize) -> Trial {
                start(nodes, $group_width, $together_percent).await
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_is_killed() {
                nodes::kill_an_owner(trial(3).await).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_dies_with_unsaved_commits() {
                nodes::die_with_unsaved_commits(trial(3).await).await.is_correct().answers_within(5);
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_is_paused() {
                nodes::pause_an_owner(trial(3).await, Process::pause).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_is_cut_off_from_everything() {
                cuts::cut_off_in(trial(4).await, Cut::Both, cuts::everything).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_is_cut_off_from_the_store() {
                cuts::cut_off_in(trial(4).await, Cut::Both, |_| vec![STORE]).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn an_owner_is_drained() {
                drain_an_owner(trial(3).await).await;
            }
        }
    };
}

faults_in!(split, leasehold_testbed::EVERY_NODE, 0);
faults_in!(flapping, 1, 50);
