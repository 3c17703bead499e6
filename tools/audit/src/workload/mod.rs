//! Concurrent clients, which record what they send and receive.
//!
//! Writers run the rollup, replace and drop tables, cancel jobs, get killed, and resubmit requests. Meanwhile
//! readers fetch the same tables, and a monitor polls the workers' status. With [`ServiceOptions`], one more
//! client uses the gateway, and one exports to S3. Every write tags its rows with its own id, so each read
//! shows exactly which write it saw. The reference answers come from `tidewater_datagen`, which computes them
//! without the engine.

mod caller;
mod client;
mod content;
mod hostile;
mod queries;
mod services;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tidewater_datagen::DatasetSpec;

pub use self::caller::{CALL_TIMEOUT, CallRecorder, ClusterTarget, LEADER_TIMEOUT};
use self::client::Client;
use self::queries::INPUT_TABLE;
pub use self::services::{BUCKET, ServiceOptions};
use crate::history::{Interface, QueryForm, now};

/// These tables are replaced constantly, while they are being read.
const HOT_TABLES: usize = 2;
/// These tables are seldom replaced, so that each version has to survive several faults.
const COLD_TABLES: usize = 24;
/// This makes a table too large for a client to export by itself.
const NUMBERS_PER_LARGE_FILE: i64 = 150_000;
const FILES_PER_INPUT: u64 = 8;
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
pub const DEFAULT_COPIES: usize = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WorkloadOptions {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 3)]
    pub writers: u64,
    #[arg(long, default_value_t = 2)]
    pub readers: u64,
    /// The number of scans that each job reads
    #[arg(long, default_value_t = 1_000_000)]
    pub rows: u64,
    /// Make every rollup use the reduce-side merge
    #[arg(long)]
    pub merge_on_reducers: bool,
    /// Make every other rollup use string keys and sum doubles, in a way that gives the same answer
    #[arg(long)]
    pub strings_and_doubles: bool,
    /// Make three rollups in four use a union, joins and a second aggregation, in a way that gives the same answer
    #[arg(long)]
    pub pipelines: bool,
    /// Make the remaining rollups use other aggregate functions, in a way that gives the same answer
    #[arg(long)]
    pub aggregates: bool,
    /// Partition half of the rollups' exports, and upload tables that are large enough for the workers to export
    #[arg(long)]
    pub exports: bool,
    /// Add a client whose queries crash or never end, and in a soak test, kill executors too. The program
    /// must be a test build
    #[arg(long)]
    pub hostile: bool,
}

impl WorkloadOptions {
    /// Each option uses different bits of the request's number, so that all forms occur.
    fn query_form(&self, request: u32) -> QueryForm {
        if self.pipelines && request % 4 != 3 {
            QueryForm::Pipeline
        } else if self.strings_and_doubles && (request / 4).is_multiple_of(2) {
            QueryForm::StringsAndDoubles
        } else if self.aggregates {
            QueryForm::Aggregates
        } else {
            QueryForm::Plain
        }
    }

    /// Writes the shared input, which is the same on every machine, and returns its rollup's fingerprint.
    pub fn write_shared(&self, folder: &Path) -> io::Result<String> {
        self.write_dataset(1, folder)
    }

    fn write_dataset(&self, number: u64, folder: &Path) -> io::Result<String> {
        let mut night = DatasetSpec::new(self.seed * 2 + number, self.rows);
        night.rows_per_file = self.rows.div_ceil(FILES_PER_INPUT);
        content::write_dataset(&night, folder)
    }
}

struct Input {
    /// The flags that name the input. The cluster table needs none.
    flags: Vec<String>,
    expected: String,
}

pub struct Workload {
    pub caller: CallRecorder,
    load: WorkloadOptions,
    /// Distinguishes this workload's request ids from those of an earlier one on the same cluster.
    name: String,
    /// The cluster table comes first.
    inputs: Vec<Input>,
    exports: Mutex<BTreeSet<String>>,
}

fn table_name(number: usize) -> String {
    format!("audit_{number}")
}

impl Workload {
    /// Creates two inputs. One is a cluster table. The other is written to `shared`, where every worker must
    /// find it, so a job that reads it has no excuse for failing while a minority is down. With S3, an export
    /// of the first is a third input.
    pub fn prepare(mut caller: CallRecorder, load: WorkloadOptions, shared: &Path) -> io::Result<Self> {
        if load.exports {
            caller.numbers_per_file = NUMBERS_PER_LARGE_FILE;
        }
        let folder = caller.folder()?;
        let stored = Input { flags: Vec::new(), expected: load.write_dataset(0, folder.path())? };
        caller.run_checked(&["table", "put", INPUT_TABLE, &folder.path().to_string_lossy()])?;
        let expected = load.write_shared(shared)?;
        let flags = vec!["--table".into(), format!("{INPUT_TABLE}={}", shared.canonicalize()?.display())];
        let mut inputs = vec![stored, Input { flags, expected }];
        if caller.interfaces().contains(&Interface::S3) {
            let url = format!("s3://{BUCKET}/scans");
            caller.run_checked(&["table", "get", INPUT_TABLE, &url])?;
            let flags = vec!["--table".into(), format!("{INPUT_TABLE}={url}")];
            inputs.push(Input { flags, expected: inputs[0].expected.clone() });
        }
        // This also replaces whatever an earlier workload left.
        for number in 0..HOT_TABLES + COLD_TABLES {
            caller.put(&table_name(number), None)?;
        }
        Ok(Self { caller, load, name: format!("audit-{}", now()), inputs, exports: Mutex::default() })
    }

    /// Runs the clients until `meanwhile` returns, which must leave every worker up. It then resolves every
    /// unknown outcome, and reads every table once more.
    pub fn run(&self, meanwhile: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let over = &AtomicBool::new(false);
        let repeat = move |step: &mut dyn FnMut() -> io::Result<()>| {
            std::iter::repeat_with(step)
                .take_while(|_| !over.load(Ordering::Relaxed))
                .collect::<io::Result<()>>()
        };
        let WorkloadOptions { seed, writers, readers, .. } = self.load;
        thread::scope(|scope| {
            let client = |(interface, number)| {
                scope.spawn(move || {
                    let mut client = Client::new(self, seed << 16 | number);
                    repeat(&mut || match interface {
                        Interface::Command if number < writers => client.write(),
                        Interface::Command => client.read(),
                        interface => client.use_interface(interface),
                    })?;
                    client.resolve_unknown()
                })
            };
            let interfaces =
                (0..writers + readers).map(|_| Interface::Command).chain(self.caller.interfaces());
            let mut threads: Vec<_> = interfaces.zip(0..).map(client).collect();
            if self.load.hostile {
                let mut random = StdRng::seed_from_u64(seed);
                threads.push(scope.spawn(move || repeat(&mut || hostile::misbehave(self, &mut random))));
            }
            let mut watch = || self.caller.status().map(|_| thread::sleep(STATUS_INTERVAL));
            threads.push(scope.spawn(move || repeat(&mut watch)));
            let outcome = meanwhile();
            over.store(true, Ordering::Relaxed);
            threads.into_iter().try_for_each(|thread| thread.join().expect("a client does not panic"))?;
            outcome
        })?;
        self.read_all()
    }

    pub fn read_all(&self) -> io::Result<()> {
        (0..HOT_TABLES + COLD_TABLES).try_for_each(|number| self.caller.get(&table_name(number)).map(drop))
    }

    /// Saves a job's result and uploads a table, and returns as soon as the upload is confirmed.
    pub fn save_two(&self, seed: u64) -> io::Result<()> {
        let cold = |number: u64| table_name(HOT_TABLES + number as usize % COLD_TABLES);
        Client::new(self, seed).begin(Some(cold(seed)), None)?;
        self.caller.put(&cold(seed.wrapping_add(1)), None).map(drop)
    }

    /// Drops every table, and returns the jobs whose results the cluster may keep for a while longer.
    pub fn clear(&self) -> io::Result<BTreeSet<String>> {
        for number in 0..HOT_TABLES + COLD_TABLES {
            self.caller.drop_table(&table_name(number))?;
        }
        self.caller.run_checked(&["table", "drop", INPUT_TABLE])?;
        Ok(self.exports.lock().clone())
    }
}
