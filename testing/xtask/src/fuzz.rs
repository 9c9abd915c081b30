//! Runs the targets in `testing/fuzz`. What they learn stays in `target/fuzz` for the next run.

use std::{
    env,
    fs::{self, File},
    path::Path,
    process::Command,
    thread,
};

use anyhow::{Result, ensure};

use crate::checks::{cargo, run};

/// An input of up to 64 KiB that takes more time or memory than this is a failure.
const LIMITS: [&str; 4] = ["-max_len=65536", "-timeout=2", "-rss_limit_mb=1024", "-len_control=0"];

#[derive(clap::Args)]
pub struct Fuzz {
    /// Run only the targets whose names contain this
    #[arg(default_value = "")]
    only: String,
    /// For each target
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// Targets to run at once
    #[arg(long, default_value = "4")]
    jobs: std::num::NonZero<usize>,
}

impl Fuzz {
    pub fn run(self) -> Result<()> {
        let instrument = Path::new("testing/fuzz/instrument").canonicalize()?;
        run(cargo("build --workspace --all-features --bin fuzz").env("RUSTC_WORKSPACE_WRAPPER", instrument))?;
        // This program is target/debug/xtask. The next plain build would replace the fuzzer beside it.
        let root = env::current_exe()?.with_file_name("../fuzz");
        let (fuzzer, inputs) = (root.join("fuzz"), root.join("inputs"));
        fs::create_dir_all(&root)?;
        fs::copy(env::current_exe()?.with_file_name("fuzz"), &fuzzer)?;
        run(Command::new(&fuzzer).env("FUZZ_SEEDS", &inputs))?;

        let mut names = Vec::new();
        for entry in fs::read_dir(&inputs)? {
            names.extend(entry?.file_name().into_string().ok().filter(|name| name.contains(&self.only)));
        }
        ensure!(!names.is_empty(), "no target's name contains {:?}", self.only);
        let passes = |name: &String| -> Result<bool> {
            let log = root.join(format!("{name}.log"));
            let mut command = Command::new(&fuzzer);
            command.env("FUZZ_TARGET", name).arg(inputs.join(name)).args(LIMITS).stderr(File::create(&log)?);
            command.arg(format!("-max_total_time={}", self.seconds));
            command.arg(format!("-artifact_prefix={}-", root.join(name).display()));
            let passed = command.status()?.success();
            match passed {
                true => println!("{name}: {}", fs::read_to_string(&log)?.lines().last().unwrap_or_default()),
                false => println!("{name}: FAILED; see {}", log.display()),
            }
            Ok(passed)
        };
        let mut failures = 0;
        for batch in names.chunks(self.jobs.get()) {
            let outcomes: Vec<_> = thread::scope(|scope| {
                let runs: Vec<_> = batch.iter().map(|name| scope.spawn(|| passes(name))).collect();
                runs.into_iter().map(|run| run.join().expect("it only waits for a process")).collect()
            });
            for outcome in outcomes {
                failures += usize::from(!outcome?);
            }
        }
        ensure!(failures == 0, "{failures} of {} targets failed", names.len());
        Ok(())
    }
}
