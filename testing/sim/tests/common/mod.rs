const THREADS: u64 = 4;

/// Gives the results in the order of their seeds.
pub fn with_each_seed<T: Send>(seeds: u64, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let share = |thread| thread * seeds / THREADS..(thread + 1) * seeds / THREADS;
    std::thread::scope(|scope| {
        let start = |thread| {
            let (seeds, run) = (share(thread), &run);
            scope.spawn(move || Vec::from_iter(seeds.map(run)))
        };
        let threads = Vec::from_iter((0..THREADS).map(start));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    })
}
