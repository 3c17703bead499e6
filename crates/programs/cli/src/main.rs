//! The `tidewater` command.
//!
//! One binary is both the worker (`tidewater node`) and its client (every other command). The commands are
//! thin: `tidewater-client` talks to the cluster, `local` starts and stops processes on this machine, and
//! `terminal` formats the output.

mod args;
mod commands;
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
mod cpu_check;
mod error;
mod generator;
#[cfg(target_env = "gnu")]
mod glibc;
mod interrupt;
mod local;
mod terminal;

use std::io;
use std::process::ExitCode;

use clap::CommandFactory;

use crate::args::Command;
use crate::error::Result;

/// This is enough to keep several downloads and their checksums going.
const CLIENT_THREADS: usize = 4;
/// A client reads input footers on many threads, and unmapping a buffer interrupts them all, so it caches
/// pages.
const CLIENT_SPARE_PAGES: usize = 8 << 20;
/// The free memory that each arena of a gateway's allocator may keep. It is enough to reuse a batch's buffers.
const GATEWAY_RETAINED_HEAP_BYTES: usize = 4 << 20;

#[global_allocator]
static ALLOCATOR: tidewater_executor::ExecutorAllocator = tidewater_executor::ExecutorAllocator;

fn main() -> ExitCode {
    abort_on_panic();
    tidewater_sys::process::ignore_file_size_signal();
    if std::env::args_os().skip(1).eq([tidewater_executor::ARGUMENT]) {
        return tidewater_executor::main(&[generator::EXTENSION]);
    }
    if std::env::args_os().skip(1).eq([tidewater_client::PLANNER_ARGUMENT]) {
        tidewater_sys::retain_free_pages(CLIENT_SPARE_PAGES, None);
        tidewater_executor::ExecutorAllocator::abort_on_failure();
        return tidewater_client::planner_main();
    }
    let outcome = args::settings::parse().map_err(Into::into).and_then(execute);
    outcome.map_or_else(|error| error.considering_publication().report(), |()| ExitCode::SUCCESS)
}

/// A panic means a broken invariant, so it ends the process, whichever thread it is on.
///
/// The `panic = "abort"` setting would do the same, but tests cannot use it, so every dependency would be built twice.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

fn execute(command: Command) -> Result<()> {
    match command {
        Command::Demo(demo) => as_client(commands::demo::demo(demo)),
        Command::Run(run) => as_client(commands::run::run(*run)),
        Command::Shell(shell) => as_client(commands::shell::shell(shell)),
        Command::Check(check) => commands::check::check(&check),
        Command::Cluster(command) => as_client(commands::cluster::execute(command)),
        Command::Table(command) => as_client(commands::table::execute(command)),
        Command::Job(command) => as_client(commands::job::execute(command)),
        Command::Scans(command) => as_client(commands::scans::execute(command)),
        Command::Serve(serve) => {
            // A gateway has many users, so a panic ends only its own call or statement. This restores the default hook.
            drop(std::panic::take_hook());
            // Downloads run on any of many threads, and by default each would keep an arena of freed batches.
            tidewater_sys::process::configure_allocator(CLIENT_THREADS as u32, GATEWAY_RETAINED_HEAP_BYTES);
            as_client(commands::serve::serve(serve))
        }
        Command::Node(node) => commands::node::serve(node),
        Command::Recover(recover) => commands::recover::execute(recover),
        Command::Credentials(command) => commands::credentials::execute(command),
        Command::Completions { shell } => print_completions(shell),
        Command::CleanUp { folder } => local::clean_up(&folder),
        Command::Supervise { folder, numbers, die_with, replace_lost_disk } => {
            local::supervise(&folder, &numbers, die_with, replace_lost_disk)
        }
    }
}

fn as_client(command: impl Future<Output = Result<()>>) -> Result<()> {
    tidewater_sys::retain_free_pages(CLIENT_SPARE_PAGES, None);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(CLIENT_THREADS).enable_all().build()?;
    let outcome = runtime.block_on(command);
    // Dropping the runtime would wait for the threads of interrupted work, and they still need it to exist.
    std::mem::forget(runtime);
    outcome
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "tidewater", &mut script);
    Ok(terminal::ignore_closed_pipe(io::Write::write_all(&mut io::stdout(), &script))?)
}
