//! The `leasehold` command, which plays every role in a cluster.

// First, since only the modules after it get its macros.
#[macro_use]
mod output;

mod audit;
mod cluster_file;
mod config_file;
mod coordinator;
mod data;
mod declare_dead;
mod deploy;
mod dev;
mod doctor;
mod logs;
mod moment;
mod node;
mod process;
mod purge;
mod sale;
mod status;
mod table;
mod tenant;
mod tokens;
mod usage;

use std::{process::ExitCode, time::Duration};

use clap::Subcommand;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How long a thread for blocking work waits for more. Tokio gives such threads work in turn, so a
/// longer wait lets a trickle keep a burst's threads alive for good, each with megabytes of heap.
const SPARE_THREAD: Duration = Duration::from_millis(200);

/// A self-hosted cluster that runs Cloudflare Workers unchanged
#[derive(clap::Parser)]
#[command(name = "leasehold", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Arguments),
    /// Run a node, which serves functions and owns objects
    Node(Box<node::Arguments>),
    /// Run a coordinator, which leases shards to nodes
    Coordinator(coordinator::Arguments),
    /// Deploy a Wrangler project, and wait until it serves on every node
    Deploy(deploy::Arguments),
    /// Show the nodes, their leases and shards, log lag and store latency
    Status(status::Arguments),
    /// Show where an object lives, and its epoch, size and alarm
    Object(data::locate::Arguments),
    /// Check the bucket, sandbox, limits and peers, and say how to fix what is wrong
    Doctor(doctor::Arguments),
    /// Say that a coordinator for which changes wait has stopped, and is not just out of reach
    DeclareDead(declare_dead::Arguments),
    /// Manage tenants, their limits and their tokens
    Tenant(tenant::Arguments),
    /// Give other operators tokens of their own, list them, or revoke them
    Operator(tokens::OperatorArguments),
    /// Search functions' requests, console lines and exceptions
    Logs(logs::Arguments),
    /// Show what tenants have used: requests, CPU time, operations, storage and egress
    Usage(usage::Arguments),
    /// Show who changed or deleted what
    Audit(audit::Arguments),
    /// Announce, list or cancel sales, for which the cluster spreads and warms a function beforehand
    Sale(sale::Arguments),
    /// Drop answers that a function's `cache` setting has kept, on every node
    Purge(purge::Arguments),
    /// Check the objects, bodies, code and assets in a bucket or a backup; no cluster need be running
    Verify(data::verify::Arguments),
    /// Copy what has changed in a cluster, which may be running, to a folder or another bucket
    Backup(data::backup::Take),
    /// List the backups that are kept in a folder or bucket
    Backups(data::backup::List),
    /// Make a new cluster's bucket from a backup
    Restore(data::backup::Restore),
    /// Put one object or namespace of a running cluster back as a backup has it
    Revert(data::revert::Arguments),
    /// Write objects from a bucket or a backup as plain SQLite files; no cluster need be running
    Export(data::export::Arguments),
    /// Erase a namespace that `verify` says belongs to no tenant
    Erase(data::erase::Arguments),
    /// Load an export, or SQLite files such as Wrangler's local state, into a class, KV, R2 or D1
    Import(data::import::Arguments),
    /// Serve objects again although damage in the bucket has lost their latest writes
    AcceptLoss(data::accept_loss::Arguments),
    /// Let nodes start on an old copy of the control bucket, although they have seen a later one
    AcceptCopy(data::accept_copy::Arguments),
    /// Write the cluster file that the other commands take as --cluster
    ClusterFile(cluster_file::Arguments),
    /// Hold connections for the node that started this process
    #[command(hide = true, name = leasehold_annex::COMMAND)]
    Annex,
    /// Tell the leader when the node that started this process has ended
    #[command(hide = true, name = node::herald::COMMAND)]
    Herald,
}

async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(arguments) => dev::run(arguments).await,
        Command::Node(arguments) => node::run(*arguments).await,
        Command::Coordinator(arguments) => coordinator::run(arguments).await,
        Command::Deploy(arguments) => deploy::run(arguments).await,
        Command::Status(arguments) => status::run(arguments).await,
        Command::Object(arguments) => data::locate::run(arguments).await,
        Command::Doctor(arguments) => doctor::run(arguments).await,
        Command::DeclareDead(arguments) => declare_dead::run(arguments).await,
        Command::Tenant(arguments) => tenant::run(arguments).await,
        Command::Operator(arguments) => tokens::run_for_operator(arguments).await,
        Command::Logs(arguments) => logs::run(arguments).await,
        Command::Usage(arguments) => usage::run(arguments).await,
        Command::Audit(arguments) => audit::run(arguments).await,
        Command::Purge(arguments) => purge::run(arguments).await,
        Command::Sale(arguments) => sale::run(arguments).await,
        Command::Verify(arguments) => data::verify::run(arguments).await,
        Command::Backup(arguments) => data::backup::take(arguments).await,
        Command::Backups(arguments) => data::backup::list(arguments).await,
        Command::Restore(arguments) => data::backup::restore(arguments).await,
        Command::Revert(arguments) => data::revert::run(arguments).await,
        Command::Export(arguments) => data::export::run(arguments).await,
        Command::Erase(arguments) => data::erase::run(arguments).await,
        Command::Import(arguments) => data::import::run(arguments).await,
        Command::AcceptLoss(arguments) => data::accept_loss::run(arguments).await,
        Command::AcceptCopy(arguments) => data::accept_copy::run(arguments).await,
        Command::Annex => Ok(leasehold_annex::serve().await?),
        Command::Herald => unreachable!("it needs no runtime"),
        Command::ClusterFile(arguments) => cluster_file::run(arguments),
    }
}

/// Left alone, the allocator keeps what is freed for 4 s, and an idle process's for good.
async fn return_freed_memory() {
    use mimalloc::{option_set, sys};
    // It waits four times this many milliseconds. Much less, and large transfers pay in page faults.
    option_set(sys::mi_option_purge_delay, 200);
    // In KiB. A pack's parts go back at once. A body's files are smaller, and are soon needed again.
    option_set(sys::mi_option_arena_purge_immediate_size, 6 << 10);
    loop {
        tokio::time::sleep(Duration::from_secs(5)).await;
        mimalloc::collect(true);
    }
}

/// The process keeps its id. Its children end with the threads that started them.
async fn start_over_when_told() -> anyhow::Error {
    use std::os::unix::process::CommandExt;
    process::START_OVER.notified().await;
    process::finish_logging("");
    let start = |program| std::process::Command::new(program).args(std::env::args_os().skip(1)).exec();
    anyhow::Error::new(std::env::current_exe().map_or_else(|failure| failure, start))
        .context("cannot start over")
}

fn main() -> ExitCode {
    // In its sandbox it has no settings to read, and it needs no threads.
    if let [_, command, action, boundary] = &Vec::from_iter(std::env::args_os())[..]
        && command == leasehold_images::COMMAND
    {
        let served = leasehold_images::serve(&action.to_string_lossy(), &boundary.to_string_lossy());
        return if served.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let outcome = config_file::parse::<Cli>().and_then(|cli| {
        if matches!(cli.command, Command::Herald) {
            return node::herald::serve();
        }
        if matches!(cli.command, Command::Node(_) | Command::Coordinator(_)) {
            process::make_room_for_descriptors()?;
        }
        // All of an annex's bytes pass one lock, so more threads would only wait for it.
        let mut builder = match cli.command {
            Command::Annex => tokio::runtime::Builder::new_current_thread(),
            _ => tokio::runtime::Builder::new_multi_thread(),
        };
        let runtime = builder.enable_all().thread_keep_alive(SPARE_THREAD).build()?;
        runtime.spawn(return_freed_memory());
        let outcome = runtime.block_on(async {
            tokio::select! {
                outcome = run(cli.command) => outcome,
                failure = start_over_when_told() => Err(failure),
            }
        });
        // A request to a store that is down must not keep the process from ending.
        runtime.shutdown_background();
        outcome
    });
    process::finish_logging(
        &outcome.as_ref().err().map(|error| format!("error: {error:#}\n")).unwrap_or_default(),
    );
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
