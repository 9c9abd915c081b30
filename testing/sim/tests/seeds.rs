use leasehold_sim::run_seed;

#[test]
fn hundreds_of_seeds_keep_every_promise() {
    std::thread::scope(|scope| {
        for seeds in [0..100, 100..200, 200..300, 300..400] {
            scope.spawn(|| {
                seeds.for_each(|seed| assert_eq!(run_seed(seed).err(), None, "cargo xtask sim {seed}"))
            });
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..30 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}
