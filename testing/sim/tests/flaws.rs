//! The checker is tested too: each broken variant must fail on some seed.
//!
//! Seeds are searched, not pinned, because any change to the code changes what a seed does.

mod common;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use clap::ValueEnum;
use leasehold_sim::{FLAWS, Scene, run_seed};
use libtest_mimic::{Arguments, Failed, Trial};

const MOST_SEEDS: u64 = 5000;
const THREADS: usize = 4;

/// These are in what scribes and followers share, and must be caught with each.
const OF_ROSTERS: [(&str, Scene); 6] = [
    ("old-roster-counts", Scene::FollowersAmongFaults),
    ("roster-without-batches", Scene::FollowersAmongFaults),
    ("roster-before-seal", Scene::FollowersAmongFaults),
    ("trim-confirmed", Scene::FollowersAmongFaults),
    ("trim-being-put", Scene::FollowersAmongFaults),
    ("shortest-copy", Scene::BestCopyLate),
];

fn is_caught(flaw: &'static str, scene: Option<Scene>) -> bool {
    let (next, caught) = (AtomicU64::new(0), AtomicBool::new(false));
    let run = |seed| scene.map_or_else(|| run_seed(seed), |scene| scene.run(seed));
    let search = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < MOST_SEEDS && !caught.load(Ordering::Relaxed)) {
            leasehold_model::set_flaw(Some(flaw));
            let Err(violation) = run(seed) else { continue };
            leasehold_model::set_flaw(None);
            assert_eq!(run(seed).err(), None, "seed {seed} fails without the flaw too");
            println!("{flaw}: seed {seed}: {}", violation.what);
            caught.store(true, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(search)));
    caught.into_inner()
}

/// A node without a lease also looks for the seal's second mark, which would hide a broken seal.
fn seals_alone_keep_every_promise(first_seed: u64) -> Result<(), Failed> {
    common::with_each_seed(400, |offset| {
        let seed = first_seed + offset;
        leasehold_model::set_flaw(Some("first-fence-alone"));
        assert_eq!(run_seed(seed).err(), None, "seed {seed}");
    });
    Ok(())
}

fn seals_alone_keep_every_promise_in_scenes() -> Result<(), Failed> {
    for scene in Scene::value_variants() {
        common::with_each_seed(32, |seed| {
            leasehold_model::set_flaw(Some("first-fence-alone"));
            assert_eq!(scene.run(seed).err(), None, "seed {seed} of {scene:?}");
        });
    }
    Ok(())
}

fn main() {
    let searches = FLAWS.into_iter().map(|(flaw, mistake)| {
        let search = move || {
            is_caught(flaw, Scene::against(flaw))
                .then_some(())
                .ok_or(format!("no seed shows that {mistake}").into())
        };
        Trial::test(format!("is_caught::{flaw}"), search)
    });
    let with_followers = OF_ROSTERS.into_iter().map(|(flaw, scene)| {
        let search = move || is_caught(flaw, Some(scene)).then_some(()).ok_or("no seed shows it".into());
        Trial::test(format!("is_caught_with_followers::{flaw}"), search)
    });
    let name = "seals_alone_keep_every_promise_on_a_store_that_honours_conditions";
    let tests = searches.chain(with_followers).chain([
        Trial::test(name, || seals_alone_keep_every_promise(0)),
        Trial::test(format!("{name}_in_more_seeds"), || seals_alone_keep_every_promise(400)),
        Trial::test(format!("{name}_in_every_scene"), seals_alone_keep_every_promise_in_scenes),
    ]);
    libtest_mimic::run(&Arguments::from_args(), tests.collect()).exit();
}
