//! Clients that save, upload and query without a pause. Every command must succeed, and every answer is checked.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use crate::common::{Machines, Outcome, Running, eventually};

const ROWS: u64 = 60_000;
const KEYS: u64 = 500;
/// Each value is in rows of many splits, so a job that mixed two routing hashes would count some values twice.
const VALUES: u64 = 4001;
/// These give a small job many splits and a range for each worker. With one range, the routing hash would not matter.
const MANY_TASKS: [&str; 4] = ["--split-size", "16KiB", "--merge-on-reducers", "true"];

pub fn run(binary: &str, cluster: &str, arguments: &[&str]) -> Outcome {
    Running::start(Command::new(binary).args(arguments).args(["--cluster", cluster])).wait()
}

/// The rows of the table `numbers`, as pairs of `k` and `v`.
fn rows() -> impl Iterator<Item = (u64, u64)> {
    (0..ROWS).map(|row| (row * row / 7 % KEYS, row * 31 % VALUES))
}

/// Returns a query that differs for each round, and its answer as CSV.
fn totals(round: u64) -> (String, String) {
    let mut groups = BTreeMap::<u64, Vec<u64>>::new();
    rows().filter(|&(_, v)| v >= round).for_each(|(k, v)| groups.entry(k % 5).or_default().push(v));
    let mut answer = "g,total,different\n".to_string();
    for (group, mut values) in groups {
        let total: u64 = values.iter().sum();
        values.sort_unstable();
        values.dedup();
        writeln!(answer, "{group},{total},{}", values.len()).unwrap();
    }
    let select = "SELECT k % 5 AS g, sum(v) AS total, count(DISTINCT v) AS different FROM numbers";
    (format!("{select} WHERE v >= {round} GROUP BY g ORDER BY g"), answer)
}

/// The tables that were confirmed as saved, each with its content as CSV.
pub struct Saved {
    cluster: String,
    tables: Vec<(String, String)>,
}

impl Saved {
    pub fn check(&self, binary: &str) {
        self.tables.iter().for_each(|(table, content)| check_table(binary, &self.cluster, table, content));
    }
}

fn check_table(binary: &str, cluster: &str, table: &str, content: &str) {
    let outcome =
        run(binary, cluster, &["run", &format!("SELECT * FROM {table} ORDER BY g"), "--format", "csv"]);
    assert_eq!(outcome.succeeded().stdout, content, "{table}");
}

struct Client {
    binary: String,
    cluster: String,
    name: String,
    upload_path: String,
}

impl Client {
    /// Returns the table that the round has saved, and its content.
    fn run_round(&self, round: u64) -> (String, String) {
        let command = |arguments: &[&str]| run(&self.binary, &self.cluster, arguments).succeeded();
        let (sql, answer) = totals(round);
        assert_eq!(command(&[&["run", &sql, "--format", "csv"], &MANY_TASKS[..]].concat()).stdout, answer);
        let table = format!("{}_{round}", self.name);
        if round.is_multiple_of(3) {
            fs::write(&self.upload_path, &answer).unwrap();
            command(&["table", "put", &table, &self.upload_path]);
        } else {
            command(&[&["run", &sql, "--save", &table], &MANY_TASKS[..]].concat());
        }
        check_table(&self.binary, &self.cluster, &table, &answer);
        (table, answer)
    }
}

struct RunningClient {
    rounds: Arc<AtomicU64>,
    thread: JoinHandle<Vec<(String, String)>>,
}

pub struct Load {
    cluster: String,
    clients: Vec<RunningClient>,
    is_stopping: Arc<AtomicBool>,
}

impl Load {
    /// Uploads the table `numbers`, and starts one client of each binary.
    pub fn start(machines: &Machines, binaries: [&str; 2]) -> Self {
        let folder = machines.path("numbers");
        fs::create_dir(&folder).unwrap();
        for (file, rows) in Vec::from_iter(rows()).chunks(ROWS as usize / 12).enumerate() {
            let lines: String = rows.iter().map(|(k, v)| format!("{k},{v}\n")).collect();
            fs::write(format!("{folder}/{file}.csv"), format!("k,v\n{lines}")).unwrap();
        }
        machines.run(&["table", "put", "numbers", &folder]).succeeded();
        let explained =
            machines.run(&[&["run", &format!("EXPLAIN {}", totals(0).0)], &MANY_TASKS[..]].concat());
        let plan = explained.succeeded().stdout;
        assert!(plan.contains(&format!("distinct: {} ranges", machines.addresses.len())), "{plan}");
        let mut load =
            Self { cluster: machines.addresses.join(","), clients: Vec::new(), is_stopping: Arc::default() };
        for (number, binary) in binaries.into_iter().enumerate() {
            let name = format!("client{number}");
            let upload_path = machines.path(&format!("{name}.csv"));
            load.add(Client { binary: binary.into(), cluster: load.cluster.clone(), name, upload_path });
        }
        load.await_progress();
        load
    }

    fn add(&mut self, client: Client) {
        let rounds = Arc::new(AtomicU64::new(0));
        let (counter, is_stopping) = (rounds.clone(), self.is_stopping.clone());
        let thread = thread::spawn(move || {
            let rounds = (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed));
            rounds
                .map(|round| client.run_round(round))
                .inspect(|_| _ = counter.fetch_add(1, Ordering::Relaxed))
                .collect()
        });
        self.clients.push(RunningClient { rounds, thread });
    }

    /// Waits until each client has finished its current round, and then a whole one.
    pub fn await_progress(&self) {
        let before: Vec<_> =
            self.clients.iter().map(|client| client.rounds.load(Ordering::Relaxed)).collect();
        for (client, before) in self.clients.iter().zip(before) {
            eventually("a client's round", || {
                assert!(!client.thread.is_finished(), "a client has failed");
                (client.rounds.load(Ordering::Relaxed) >= before + 2).then_some(())
            });
        }
    }

    pub fn finish(self) -> Saved {
        self.is_stopping.store(true, Ordering::Relaxed);
        let tables =
            self.clients.into_iter().flat_map(|client| client.thread.join().expect("a client has failed"));
        Saved { cluster: self.cluster, tables: tables.collect() }
    }
}
