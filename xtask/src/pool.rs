//! Runs test processes side by side, as many as the machine's cores allow.
//!
//! Most tests wait for timeouts, and a few only compute. Running them together fills the machine, as long as those that
//! compute cannot delay those that watch a clock. [`Demand`] states which kind a test is.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

pub const LOGS: &str = "target/test-logs";
/// A test that runs for this long has hung, even on two cores.
const TIMEOUT: &str = "3h";
/// Tests start at most this often, because starting a cluster takes more processor time than the rest of most tests.
const START_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Demand {
    /// It has no clock. It gets the processor time that nothing else wants, on about this many cores.
    Spare(usize),
    /// It runs in real time, and counts as this many ordinary tests.
    Shared(usize),
    /// It checks a time or a peak of memory, and no other test runs on its cores.
    Own(usize),
}

pub struct Job {
    pub name: String,
    pub words: Vec<String>,
    pub folder: PathBuf,
    pub demand: Demand,
    /// Longer jobs start first.
    pub expected: Duration,
}

pub struct Outcome {
    pub name: String,
    pub has_passed: bool,
    pub took: Duration,
    pub output: String,
}

struct Running {
    demand: Demand,
    cores: Vec<usize>,
    thread: JoinHandle<Outcome>,
}

/// Runs jobs as they arrive, until all senders have gone.
pub fn run(jobs: Receiver<Vec<Job>>) -> Vec<Outcome> {
    let cores = allowed_cores();
    let started = Instant::now();
    let mut waiting: Vec<Job> = Vec::new();
    let mut running: Vec<Running> = Vec::new();
    let mut outcomes = Vec::new();
    loop {
        match jobs.try_recv() {
            Ok(more) => {
                waiting.extend(more);
                waiting.sort_by_key(|job| Reverse(job.expected));
            }
            Err(TryRecvError::Disconnected) if waiting.is_empty() && running.is_empty() => return outcomes,
            Err(_) => {}
        }
        for ended in running.extract_if(.., |it| it.thread.is_finished()) {
            let outcome = ended.thread.join().expect("running a job does not panic");
            let verdict = if outcome.has_passed { "ok" } else { "FAILED" };
            println!(
                "[{:4} s] {verdict:6} {} ({} s)",
                started.elapsed().as_secs(),
                outcome.name,
                outcome.took.as_secs()
            );
            outcomes.push(outcome);
        }
        if let Some((position, cores)) = next(&waiting, &running, &cores) {
            running.push(start(waiting.remove(position), cores));
        }
        thread::sleep(START_INTERVAL);
    }
}

/// Chooses a job that can start, and its cores. Half of the cores are set aside while any job wants its own. Only the
/// first job of each kind is considered, so that light ones never starve a heavy one.
fn next(waiting: &[Job], running: &[Running], cores: &[usize]) -> Option<(usize, Vec<usize>)> {
    let mut demands = waiting.iter().map(|job| job.demand).chain(running.iter().map(|job| job.demand));
    let (reserved, common) = match cores.len() {
        _ if !demands.any(|demand| matches!(demand, Demand::Own(_))) => cores.split_at(0),
        ..8 => cores.split_at(cores.len()),
        count => cores.split_at(count / 2),
    };
    let is_like = |one: &Demand, other: &Demand| std::mem::discriminant(one) == std::mem::discriminant(other);
    let grant = |demand: Demand| {
        let (Demand::Spare(wanted) | Demand::Shared(wanted) | Demand::Own(wanted)) = demand;
        let alike = running.iter().map(|job| job.demand).filter(|other| is_like(other, &demand));
        let used: usize = alike.map(|(Demand::Spare(it) | Demand::Shared(it) | Demand::Own(it))| it).sum();
        if let Demand::Own(_) = demand {
            let is_free = |core: &usize| running.iter().all(|job| !job.cores.contains(core));
            let free: Vec<_> = reserved.iter().copied().filter(is_free).take(wanted).collect();
            return (free.len() == wanted.min(reserved.len())).then_some(free);
        }
        // The slack keeps tests in real time well within their timeouts.
        let capacity = cores.len() - if let Demand::Shared(_) = demand { cores.len() / 4 } else { 0 };
        (!common.is_empty() && (used == 0 || used + wanted <= capacity)).then(|| common.to_vec())
    };
    [Demand::Own(0), Demand::Spare(0), Demand::Shared(0)].iter().find_map(|kind| {
        let position = waiting.iter().position(|job| is_like(&job.demand, kind))?;
        Some((position, grant(waiting[position].demand)?))
    })
}

fn start(Job { name, words, folder, demand, .. }: Job, cores: Vec<usize>) -> Running {
    let mut command = crate::command("taskset");
    command.args(["--cpu-list", &Vec::from_iter(cores.iter().map(usize::to_string)).join(",")]);
    if let Demand::Spare(_) = demand {
        command.args(["chrt", "--idle", "0"]);
    }
    command.args(["timeout", "--foreground", "--signal=KILL", TIMEOUT]).args(words).current_dir(folder);
    let thread = thread::spawn(move || {
        // A file, unlike a pipe, cannot be held open by a process that the test leaves behind.
        let log = format!("{LOGS}/{}.log", name.replace(['/', ' '], "."));
        let started = Instant::now();
        let status = File::create(&log)
            .and_then(|file| command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).status());
        let has_passed = status.as_ref().is_ok_and(|status| status.success());
        let output = status.and_then(|_| fs::read(log));
        let output =
            output.map_or_else(|error| error.to_string(), |bytes| String::from_utf8_lossy(&bytes).into());
        Outcome { name, has_passed, took: started.elapsed(), output }
    });
    Running { demand, cores, thread }
}

fn allowed_cores() -> Vec<usize> {
    let status = fs::read_to_string("/proc/self/status").expect("this is Linux");
    let list =
        status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).expect("Linux lists them");
    let span = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        first.parse().expect("a core's number")..=last.parse().expect("a core's number")
    };
    // A container's quota may allow fewer cores than its affinity does.
    list.trim()
        .split(',')
        .flat_map(span)
        .take(thread::available_parallelism().map_or(1, usize::from))
        .collect()
}
