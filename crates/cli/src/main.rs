//! The `edgeward` command. Each subcommand has a file in `commands`.

/// The standard one panics if nobody reads, and a panic's exit code says nothing of the outcome.
macro_rules! eprint {
    ($($text:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($text)*)))
    };
}

macro_rules! eprintln {
    ($($text:tt)*) => { eprint!("{}\n", format_args!($($text)*)) };
}

/// Prints what a command has done. That stays done, and its exit code 0, if this fails.
macro_rules! announce {
    ($($text:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($text)*))))
    };
}

mod addresses;
mod commands;
mod connection;
mod environment;
mod identity;
mod invitation;
mod topology_file;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, Parser, Subcommand};

#[cfg(feature = "jemalloc")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Freed memory goes back to the system within seconds, even from threads that have gone to sleep.
/// The record of each slab never does, so the sizes that a full cache is made of get larger slabs.
/// A thread that sleeps never empties its own cache of freed memory, so it has few slots for the larger sizes.
/// It has some, since a turn's buffers would otherwise all take the arena's lock.
/// There are no huge pages, since the first touch of one can stop a node for milliseconds.
/// There is one arena, for large buffers too, since `RLIMIT_DATA` counts what each arena holds in reserve.
/// For that reason too the room that a large buffer has left is used again for small ones.
#[cfg(feature = "jemalloc")]
#[allow(unsafe_code, reason = "the allocator looks for its settings under this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_SETTINGS: &[u8; 273] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:3000,thp:never,narenas:1,\
      oversize_threshold:0,lg_extent_max_active_fit:20,\
      tcache_max:65536,tcache_nslots_small_max:128,tcache_nslots_small_min:4,tcache_nslots_large:2,\
      slab_sizes:256-256:4|512-512:8|1024-1024:8\0";

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{}, {:?}", env!("RELEASE"), edgeward_node::Level::NEWEST));

/// A replicated store that keeps each partition at the edge site nearest its users.
#[derive(Parser)]
#[command(name = "edgeward", version = VERSION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one unreplicated node, for development and tests
    Dev(commands::dev::Args),
    /// Run a cluster of several zones on this machine, to try things on
    Demo(commands::demo::Args),
    #[command(flatten)]
    Remote(commands::remote::Command),
    /// Found a new cluster: make its keys, and admit its first nodes
    Init(commands::init::Args),
    /// Run one node, and join it to a cluster first if it is new
    Node(commands::node::Args),
    /// Inspect, adopt or prune a node's disk
    Disk(commands::disk::Args),
    /// Issue certificates with no cluster running, or make another certificate authority
    Certs(commands::certs::Args),
    /// Run experiments on clusters of real processes, and check what clients saw
    #[cfg(feature = "lab")]
    Lab(commands::lab::Args),
    /// Run whole clusters in a deterministic simulator, and check every promise
    #[cfg(feature = "lab")]
    Sim(commands::sim::Args),
    /// Print completions for a shell
    Completions(commands::completions::Args),
}

#[allow(unsafe_code, reason = "it changes the environment")]
fn main() -> ExitCode {
    // SAFETY: the program has started no thread yet.
    unsafe { environment::tidy() };
    match run(Cli::parse().command) {
        Ok(code) => code,
        Err(error) => {
            eprintln!("error: {error:#}");
            if error.is::<commands::PartlyDone>() {
                commands::EXIT_UNKNOWN.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}

/// There is no runtime yet: a command that needs one starts the kind that suits it.
fn run(command: Command) -> anyhow::Result<ExitCode> {
    let done = match command {
        Command::Remote(command) => return commands::remote::run(command),
        Command::Dev(args) => return commands::dev::run(&args),
        Command::Demo(args) => commands::demo::run(&args),
        Command::Init(args) => commands::init::run(&args),
        Command::Node(args) => commands::node::run(args),
        Command::Disk(args) => commands::disk::run(args),
        Command::Certs(args) => commands::certs::run(args),
        #[cfg(feature = "lab")]
        Command::Lab(args) => commands::lab::run(args),
        #[cfg(feature = "lab")]
        Command::Sim(args) => commands::sim::run(&args),
        Command::Completions(args) => commands::completions::run(&args, Cli::command()),
    };
    done.map(|()| ExitCode::SUCCESS)
}
