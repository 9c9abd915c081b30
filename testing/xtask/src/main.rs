//! One command for each habit. Run `cargo xtask --help`.

mod audit;
mod bench;
mod ceph;
mod checks;
mod fuzz;
mod lane;
mod release;
mod schema;
mod soak;
mod suite;

use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, then run the linters and every test
    Test(suite::Arguments),
    /// Run one test on its cores. `test` has nextest call this
    #[command(hide = true, disable_help_flag = true)]
    Lane {
        #[arg(allow_hyphen_values = true)]
        test: Vec<String>,
    },
    /// Run rustfmt, Clippy, and the linter and type check for JavaScript
    Lint,
    /// Build dist/leasehold-VERSION-linux-ARCH.tar.gz, with workerd inside
    Release,
    /// Generate crates/workerd-schema from the pinned workerd
    Schema,
    /// Measure Leasehold beside workerd's cluster mode, checking every answer
    Bench(bench::Bench),
    /// Be one client of `bench one-event`, which calls this
    #[command(hide = true)]
    EventClient { orders: String },
    /// Run a cluster under load and random faults, and check that nothing grows
    Soak(soak::Soak),
    /// Record a cluster under overlapping faults, and check the record against each promise
    Audit(audit::Arguments),
    /// Run a checked on-sale on Ceph, while its servers and the cluster's nodes fail
    Ceph(ceph::Arguments),
    /// Feed the parsers with inputs that their own coverage guides
    Fuzz(fuzz::Fuzz),
    /// Simulate a cluster under faults, from a seed
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

fn main() -> anyhow::Result<()> {
    let task = Task::parse();
    // A test runs in its own package's folder.
    if !matches!(task, Task::Lane { .. }) {
        std::env::set_current_dir(leasehold_testbed::tools::repository(""))?;
    }
    match task {
        Task::Lane { test } => lane::run(&test),
        Task::Test(test) => test.run(),
        Task::Lint => checks::lint(),
        Task::Release => release::build(),
        Task::Schema => schema::generate(),
        Task::Bench(bench) => bench.run(),
        Task::EventClient { orders } => bench::one_event::client(&orders),
        Task::Soak(soak) => soak.run(),
        Task::Audit(audit) => audit.run(),
        Task::Ceph(ceph) => ceph.run(),
        Task::Fuzz(fuzz) => fuzz.run(),
        Task::Sim { arguments } => checks::simulate(&arguments),
    }
}
