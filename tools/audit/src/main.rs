//! The audit's command line, for long soak tests on this machine and for running the workload against other
//! machines.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tidewater_audit::check::{CheckReport, check};
use tidewater_audit::history::{self, Fault, HistoryEvent, Recorder, now};
use tidewater_audit::nemesis::Episode;
use tidewater_audit::testbed::TestbedOptions;
use tidewater_audit::trial::Trial;
use tidewater_audit::workload::{CallRecorder, ClusterTarget, ServiceOptions, Workload, WorkloadOptions};

/// The least time that the promises allow a job. On other machines, faults may follow each other without a
/// pause, so a late call is followed for this long to see whether it ends.
const PROMISED_BOUND: Duration = Duration::from_mins(15);

/// Check Tidewater's promises on real processes. Exits with 1 if one was broken
#[derive(Parser)]
enum Command {
    /// Run a cluster on this machine, under load and random faults, and check the history
    Soak {
        /// A new folder, for the history and the workers' logs
        folder: PathBuf,
        #[arg(long, default_value_t = 300)]
        seconds: u64,
        /// In every episode, also slow down the link or the processor of one more worker
        #[arg(long)]
        slow_workers: bool,
        #[command(flatten)]
        layout: TestbedOptions,
        #[command(flatten)]
        load: WorkloadOptions,
    },
    /// Run the clients against a cluster until the file HISTORY.stop appears, and check the history. Record
    /// any faults that you cause with `injected` and `healing`
    Clients {
        history: PathBuf,
        /// The addresses of all the cluster's workers
        #[arg(long, required = true, value_delimiter = ',')]
        cluster: Vec<String>,
        /// A folder for input that every worker has at the same path. See `share`
        #[arg(long)]
        shared: PathBuf,
        #[arg(long, default_value = "target/release/tidewater")]
        program: PathBuf,
        /// The address at which the workers reach this machine's S3 server
        #[arg(long, default_value = "127.0.0.1")]
        host: String,
        #[command(flatten)]
        services: ServiceOptions,
        #[command(flatten)]
        load: WorkloadOptions,
    },
    /// Generate the shared input on a machine that does not share the clients' file system
    Share {
        folder: PathBuf,
        #[command(flatten)]
        load: WorkloadOptions,
    },
    /// Record in a history that a fault has just been injected into these workers
    Injected {
        history: PathBuf,
        fault: Fault,
        #[arg(required = true, value_delimiter = ',')]
        addresses: Vec<String>,
    },
    /// Record in a history that every fault is about to be undone
    Healing { history: PathBuf },
    /// Record in a history that every worker is up again
    Recovered { history: PathBuf },
    /// Check a history
    Check { history: PathBuf },
}

fn main() -> io::Result<ExitCode> {
    let note = |history: &Path, event| Recorder::open(history)?.record(&event).map(|()| ExitCode::SUCCESS);
    let report = match Command::parse() {
        Command::Soak { folder, seconds, slow_workers, layout, load } => {
            soak(&folder, seconds, slow_workers, &layout, load)?
        }
        Command::Clients { history, cluster, shared, program, host, services, load } => {
            let (command_prefix, program) = (Vec::new(), program.canonicalize()?);
            clients(
                &history,
                ClusterTarget { command_prefix, host, program, addresses: cluster, services },
                load,
                &shared,
            )?
        }
        Command::Share { folder, load } => return load.write_shared(&folder).map(|_| ExitCode::SUCCESS),
        Command::Injected { history, fault, addresses } => {
            return note(&history, HistoryEvent::Fault { at: now(), fault, workers: addresses });
        }
        Command::Healing { history } => return note(&history, HistoryEvent::Healing { at: now() }),
        Command::Recovered { history } => return note(&history, HistoryEvent::Recovered { at: now() }),
        Command::Check { history } => check(&history::read(&history)?),
    };
    println!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn soak(
    folder: &Path,
    seconds: u64,
    slow_workers: bool,
    layout: &TestbedOptions,
    load: WorkloadOptions,
) -> io::Result<CheckReport> {
    fs::create_dir(folder)?;
    let (trial, began) = (Trial::start(layout, load, folder)?, Instant::now());
    let mut random = StdRng::seed_from_u64(load.seed);
    let episodes = std::iter::repeat_with(|| Episode::draw(&mut random, layout.workers));
    let episodes = episodes
        .map(|episode| if load.hostile { episode.with_killed_executors(layout.workers) } else { episode });
    // This generator is separate, so that a seed draws the same other faults with or without slow workers.
    let mut slow_random = StdRng::seed_from_u64(!load.seed);
    let episodes = episodes.map(|episode| {
        if slow_workers { episode.with_slow_worker(&mut slow_random, layout.workers) } else { episode }
    });
    let has_sandbox = trial.testbed.sandbox.is_some();
    let episodes =
        episodes.filter(|episode| has_sandbox || !episode.faults.iter().any(|fault| fault.needs_sandbox()));
    let episodes = episodes.take_while(|_| began.elapsed().as_secs() < seconds);
    trial.run_episodes(episodes.inspect(|episode| eprintln!("{} {episode:?}", now())))
}

fn clients(
    history: &Path,
    target: ClusterTarget,
    load: WorkloadOptions,
    shared: &Path,
) -> io::Result<CheckReport> {
    let scratch = tempfile::tempdir()?;
    let mut caller = CallRecorder::new(target, scratch.path(), history)?;
    caller.patience = PROMISED_BOUND;
    let workload = Workload::prepare(caller, load, shared)?;
    eprintln!("The inputs are stored, and the clients are starting.");
    workload.run(|| {
        while !history.with_added_extension("stop").exists() {
            sleep(Duration::from_millis(100));
        }
        Ok(())
    })?;
    Ok(check(&history::read(history)?))
}
