//! Runs the tests: all of them, some by name, or those that a change is likely to break.

mod changed;
mod margins;

use std::path::{Path, PathBuf};
use std::{env, thread};

use anyhow::{Result, anyhow};
use leasehold_testbed::{MARGINS_FILE, Release, Scratch, cores, tools};

use crate::checks::{all, cargo, install_packages, lint, run, this_program};
use crate::lane;

const TIMED: &str = "group(timed-*)";

#[derive(clap::Args)]
pub struct Arguments {
    /// Run the quick tests of what differs from a branch, committed or not
    #[arg(long, value_name = "BRANCH", num_args = 0..=1, require_equals = true, default_missing_value = "main")]
    changed: Option<String>,
    /// Take a whole run's steps, with only the tests in this filterset. Timed ones get the optimised program
    #[arg(long, value_name = "FILTERSET", conflicts_with = "changed")]
    like_ci: Option<String>,
    /// Skip the linters and pass these to nextest, as in `cargo xtask test faults::`
    #[arg(allow_hyphen_values = true)]
    nextest: Vec<String>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        install_packages()?;
        tools::minio();
        if tools::on_path("cargo-nextest").is_none() && !Path::new(".tools/bin/cargo-nextest").exists() {
            run(&mut cargo("install --locked --root .tools cargo-nextest"))?;
        }
        let folder = Scratch::default();
        let suite = Suite { arguments: self.nextest, margins: folder.join("margins") };
        let tested = match (self.changed, self.like_ci) {
            (Some(branch), _) => {
                let filter = changed::filterset(&branch)?;
                run(suite.nextest()?.args(["--profile", "changed", "--no-tests=warn", "-E", &filter]))
            }
            (_, Some(filter)) => suite.in_stages(&filter, "--no-tests=warn"),
            _ if suite.arguments.is_empty() => suite.in_stages("all()", "--no-tests=fail"),
            _ => run(&mut suite.nextest()?),
        };
        margins::print_closest(&suite.margins);
        tested
    }
}

struct Suite {
    /// For nextest.
    arguments: Vec<String>,
    margins: PathBuf,
}

impl Suite {
    /// Linters and builds take the time that the first stage leaves idle. All of that is over before a timed test begins.
    fn in_stages(&self, filter: &str, if_none: &str) -> Result<()> {
        let stage = |tests: &str| -> Result<_> {
            let mut nextest = self.nextest()?;
            nextest.args([if_none, "-E", &format!("({filter}) and {tests}")]);
            Ok(nextest)
        };
        let optimised = beside(build_optimised);
        let mut chores = vec![beside(lint), beside(run_examples_in_docs)];
        chores.extend(Release::ALL.map(|release| beside(move || Ok(_ = release.program()))));
        let mut results = vec![run(&mut stage(&format!("not {TIMED}"))?)];
        results.extend(chores.into_iter().map(finish));
        results.push(finish(optimised).and_then(|program| {
            run(stage(TIMED)?.args(["--profile", "timed"]).env("LEASEHOLD_BIN", program))
        }));
        all(results.into_iter())
    }

    fn nextest(&self) -> Result<std::process::Command> {
        let path = env::var_os("PATH").unwrap_or_default();
        let path = env::join_paths(env::split_paths(&path).chain([tools::repository(".tools/bin")]))?;
        let mut nextest = cargo("nextest run --workspace --all-features --config");
        nextest.arg(format!("target.'cfg(unix)'.runner = [{:?}, 'lane']", this_program()?));
        nextest.args(&self.arguments).env("PATH", path).env(MARGINS_FILE, &self.margins);
        Ok(nextest)
    }
}

fn beside<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> thread::JoinHandle<Result<T>> {
    thread::spawn(|| lane::yield_to_tests().and_then(|()| work()))
}

fn finish<T>(chore: thread::JoinHandle<Result<T>>) -> Result<T> {
    chore.join().unwrap_or_else(|_| Err(anyhow!("an install failed")))
}

fn build_optimised() -> Result<PathBuf> {
    // The linters and the earlier releases are built at the same time.
    let jobs = cores().len().div_ceil(2).to_string();
    run(cargo("build --quiet --profile timed --package leasehold --features flaws --jobs").arg(jobs))?;
    Ok(this_program()?.with_file_name("../timed/leasehold").canonicalize()?)
}

fn run_examples_in_docs() -> Result<()> {
    run(&mut cargo("test --quiet --doc --workspace --all-features"))
}
