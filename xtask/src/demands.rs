//! What each test needs of the machine, and about how long it takes.
//!
//! A job is named by its package or language, its suite, and its test if the suite's tests run as separate processes.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use crate::pool::{Demand, Job, LOGS, Outcome};

/// The first prefix that a job's name has decides. Any other job is one ordinary test.
const DEMANDS: &[(&str, Demand)] = &[
    // Each of these needs minutes of one core, and would end last if it got only what others leave.
    ("sim seeds every_seed_keeps_every_promise::large", Demand::Own(1)),
    ("sim ", Demand::Spare(8)),
    ("consensus ", Demand::Spare(8)),
    ("control ", Demand::Spare(8)),
    ("scheduler ", Demand::Spare(8)),
    ("cli promises ", Demand::Own(2)),
    ("cli isolation ", Demand::Own(2)),
    ("cli commands client_memory::", Demand::Own(4)),
    ("cli commands slow::", Demand::Own(4)),
    ("cli security flood::", Demand::Own(4)),
    ("cli flight two_hundred_clients_at_once", Demand::Shared(4)),
    ("cli differential every_", Demand::Own(3)),
    ("cli differential division_", Demand::Own(2)),
    ("cli storage lake::delta_tables_from_spark", Demand::Own(3)),
    ("cli storage lake::iceberg_tables_from_spark", Demand::Own(3)),
    ("cli storage changes::", Demand::Own(3)),
    ("sql ", Demand::Shared(3)),
    ("cli differential ", Demand::Shared(4)),
    ("cli hostile ", Demand::Shared(3)),
    ("cli input ", Demand::Shared(2)),
    ("python ", Demand::Shared(2)),
    ("spark-", Demand::Shared(3)),
    // It watches no clock, but its many processes would delay the tests that do.
    ("history ", Demand::Own(4)),
    ("reproductions engine the_", Demand::Own(4)),
    ("reproductions engine a_job_of_many_tasks", Demand::Own(4)),
    ("reproductions engine a_sort_holds", Demand::Own(4)),
    ("reproductions load wide_queries", Demand::Own(4)),
    ("reproductions load ", Demand::Own(3)),
    ("reproductions jobs a_job_finishes_", Demand::Own(3)),
    ("reproductions jobs a_percentile_", Demand::Own(3)),
    ("reproductions upgrades ", Demand::Own(3)),
    ("reproductions membership a_death_", Demand::Own(3)),
    ("reproductions membership a_silent_", Demand::Own(3)),
    ("reproductions membership a_leader_", Demand::Own(3)),
    ("reproductions membership a_replaced_", Demand::Own(3)),
    ("reproductions retries ctrl_c_", Demand::Own(3)),
    ("reproductions retries a_paused_", Demand::Own(3)),
    ("reproductions limits a_long_task_ends_", Demand::Own(3)),
    ("reproductions limits consecutive_shuffles_", Demand::Own(4)),
    ("reproductions pauses ", Demand::Own(6)),
    ("reproductions spill_store damaged_", Demand::Own(3)),
    ("reproductions spill_store finished_ranges_", Demand::Own(3)),
    ("reproductions spill_store a_job_that_writes_", Demand::Own(3)),
    // A worker that gets less of the processors than the others is rightly excluded as slow.
    ("reproductions spill_store workers_without_disks_", Demand::Own(4)),
    ("reproductions spill_store ", Demand::Shared(3)),
    ("reproductions full_stores ", Demand::Shared(2)),
    ("reproductions seaweed ", Demand::Shared(4)),
    ("reproductions dbt_", Demand::Shared(2)),
    ("reproductions racks ", Demand::Shared(2)),
    // A worker is marked slow by comparing it with the others.
    ("reproductions placement a_last_", Demand::Own(3)),
    ("reproductions placement ", Demand::Shared(2)),
    ("reproductions clients ", Demand::Shared(2)),
];

/// Only the order of the jobs depends on these. To update them, copy the file of that name from [`LOGS`].
const DURATIONS: &str = include_str!("../durations.txt");
const MIN_RECORDED: Duration = Duration::from_secs(30);

pub fn job(name: String, folder: impl Into<PathBuf>, words: &[&str]) -> Job {
    let demand = DEMANDS.iter().find(|(prefix, _)| name.starts_with(prefix));
    let recorded =
        DURATIONS.lines().filter_map(|line| line.split_once(' ')).find(|&(_, other)| other == name);
    Job {
        words: words.iter().map(|&word| word.into()).collect(),
        folder: folder.into(),
        demand: demand.map_or(Demand::Shared(1), |&(_, demand)| demand),
        expected: Duration::from_secs(recorded.and_then(|(seconds, _)| seconds.parse().ok()).unwrap_or(0)),
        name,
    }
}

pub fn record_durations(outcomes: &[Outcome]) -> std::io::Result<()> {
    let mut long: Vec<_> = outcomes.iter().filter(|outcome| outcome.took >= MIN_RECORDED).collect();
    long.sort_by_key(|outcome| &outcome.name);
    let lines = long.iter().map(|outcome| format!("{} {}\n", outcome.took.as_secs(), outcome.name));
    fs::write(format!("{LOGS}/durations.txt"), String::from_iter(lines))
}
