mod common;

use clap::ValueEnum;
use common::with_each_seed;
use leasehold_sim::{Scene, run_seed};

fn hundreds_of_seeds_from(first: u64) {
    with_each_seed(400, |offset| {
        let seed = first + offset;
        assert_eq!(run_seed(seed).err(), None, "cargo xtask sim {seed}");
    });
}

#[test]
fn hundreds_of_seeds_keep_every_promise() {
    hundreds_of_seeds_from(0);
}

/// In half of all runs nodes start on empty disks, and in half on their own. So each kind gets about 400.
#[test]
fn hundreds_more_keep_every_promise() {
    hundreds_of_seeds_from(400);
}

#[test]
fn every_scene_keeps_every_promise() {
    scenes_where(|scene| !scene.has_followers());
}

#[test]
fn every_scene_with_followers_keeps_every_promise() {
    scenes_where(Scene::has_followers);
}

fn scenes_where(is_wanted: fn(Scene) -> bool) {
    for scene in Scene::value_variants().iter().filter(|scene| is_wanted(**scene)) {
        with_each_seed(32, |seed| assert_eq!(scene.run(seed).err(), None, "seed {seed} of {scene:?}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..30 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}
