//! Runs the target that `FUZZ_TARGET` names under libFuzzer. With `FUZZ_SEEDS` it only writes each
//! target's first inputs to a folder of that target's name.

#![no_main]

mod catalog;
mod targets;

use std::{env, fs, path::Path, sync::LazyLock};

use targets::targets;

static TARGET: LazyLock<fn(&[u8])> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    targets().into_iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target").run
});

fn write_seeds(root: &Path) -> std::io::Result<()> {
    for target in targets() {
        let folder = root.join(target.name);
        fs::create_dir_all(&folder)?;
        for (index, seed) in target.seeds.iter().enumerate() {
            fs::write(folder.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(
    init: if let Some(root) = env::var_os("FUZZ_SEEDS") {
        write_seeds(root.as_ref()).expect("the folder is writable");
        std::process::exit(0);
    },
    |input: &[u8]| TARGET(input)
);
