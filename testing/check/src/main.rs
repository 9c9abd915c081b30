//! The `leasehold-check` command.

mod files;
mod run;
mod whole_run;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use leasehold_check::Summary;
use leasehold_check::fleet::{Machines, Phases, Serve, watch};
use leasehold_check::history::History;
use leasehold_check::population::Population;
use leasehold_check::workload::{Chat, Counters, OnSale, OneEvent, Registers};

use self::files::{first_value, values};
use self::run::Run;
use self::whole_run::WholeRun;

/// Puts a cluster under load, records every call and answer, and checks the record
///
/// Exits with 0 if every answer was right, 1 if any was wrong, and 2 if it could not run.
#[derive(Parser)]
#[command(name = "leasehold-check", version)]
enum Command {
    /// Take this machine's part in a whole run on many: the servers, the tenants, an on-sale, faults and the record
    Fleet(WholeRun),
    /// Print where the time went in such a run, as Markdown
    Table {
        /// The folders that hold what its machines saved, at any depth
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// Break down these seconds [default: from each change of the load, and each fault, to the next]
        #[arg(long, value_name = "FROM-TO", value_delimiter = ',', value_parser = whole_run::window)]
        during: Vec<std::ops::Range<usize>>,
    },
    /// Become one of a fleet's servers. It runs `leasehold` or `minio` from PATH
    Serve(Serve),
    /// Create tenants and deploy functions for them, and print their Hosts
    Populate {
        /// The cluster file, which holds the operator's token
        #[arg(long, value_name = "FILE", required_unless_present = "list")]
        cluster: Option<PathBuf>,
        /// Only print the Hosts
        #[arg(long, conflicts_with = "cluster")]
        list: bool,
        /// Take the API addresses and regions from a fleet's machines
        #[arg(long, value_name = "FILE", value_parser = Machines::read, conflicts_with_all = ["api_urls", "regions"])]
        machines: Option<Machines>,
        #[command(flatten)]
        population: Population,
    },
    /// Buyers at the ticket shop
    OnSale(Run<OnSale>),
    /// Buyers, polls and waiting rooms at one event of the big sale
    OneEvent(Box<Run<OneEvent>>),
    /// Objects watched through replies, WebSockets, outbound requests, alarms and other objects
    Registers(Run<Registers>),
    /// A chat room for each function, on WebSockets
    Chat(Run<Chat>),
    /// One small RPC a request
    Counters(Run<Counters>),
    /// Record which of a fleet's nodes are expired, and its stores' puts, for `merge`
    Watch {
        /// The fleet's machines, as ROLE REGION HOST on each line
        #[arg(long, value_name = "FILE", value_parser = Machines::read)]
        machines: Machines,
        /// The cluster file, which holds the operator's token
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
        /// End at this Unix time
        #[arg(long, value_name = "SECONDS")]
        until: u64,
        record: PathBuf,
    },
    /// Add up the summaries of processes that ran together
    Merge {
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        /// Also print a line for every so many seconds
        #[arg(long, value_name = "SECONDS")]
        timeline: Option<std::num::NonZeroUsize>,
        /// Also report on the phases that begin at these seconds
        #[arg(long, value_name = "SECONDS", value_delimiter = ',', requires = "watched")]
        phases: Vec<usize>,
        /// What `watch` recorded. It adds puts, and each lost node's stall
        #[arg(long, value_name = "FILE")]
        watched: Option<PathBuf>,
    },
    /// Check a saved history again
    Verify { history: PathBuf },
}

async fn run(command: Command) -> Result<bool> {
    let mut summary = Summary::default();
    match command {
        Command::Fleet(run) => return run.take_part().await,
        Command::Table { folders, during } => {
            let mut table = whole_run::read(&folders)?;
            table.windows = during;
            print!("{table}");
            summary = table.summary;
            table.opening.into_iter().for_each(|opening| summary.merge(opening));
        }
        Command::Serve(serve) => match serve.run()? {},
        Command::Watch { machines, cluster, until, record } => {
            watch(&machines, &first_value(&cluster)?, until, |seen| files::save(&record, seen)).await?;
            return Ok(true);
        }
        Command::Populate { cluster, machines, mut population, .. } => {
            machines.map(|machines| population.spread_over(&machines)).transpose()?;
            if let Some(cluster) = cluster {
                population.create(&first_value(&cluster)?).await?;
            }
            population.hosts().iter().for_each(|host| println!("{host}"));
            return Ok(true);
        }
        Command::Chat(load) => summary = load.run().await?,
        Command::OnSale(load) => summary = load.run().await?,
        Command::OneEvent(load) => summary = load.run().await?,
        Command::Registers(load) => summary = load.run().await?,
        Command::Counters(load) => summary = load.run().await?,
        Command::Merge { summaries, timeline, phases, watched } => {
            for path in summaries {
                summary.merge(first_value(&path)?);
            }
            timeline.inspect(|step| print!("{}", summary.timeline(step.get())));
            if let Some(watched) = watched {
                print!("{}", Phases { summary: &summary, watched: &first_value(&watched)?, starts: &phases });
            }
        }
        Command::Verify { history } => {
            for history in values::<History>(&history)? {
                summary.add_history(&history?);
            }
        }
    }
    println!("{summary}");
    anyhow::ensure!(
        !summary.is_correct() || summary.calls_checked + summary.during(..).all().accepted > 0,
        "nothing was checked"
    );
    anyhow::ensure!(
        !summary.is_correct() || summary.objects_unread == 0,
        "the audit ran out of time, with {} objects unread",
        summary.objects_unread
    );
    Ok(summary.is_correct())
}

#[tokio::main]
async fn main() -> ExitCode {
    match run(Command::parse()).await {
        Ok(correct) => ExitCode::from(u8::from(!correct)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
