//! One client, which performs random operations in sequence.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{COLD_TABLES, HOT_TABLES, Workload, table_name};
use crate::history::{Interface, ObservedState, Operation, RecordedCall, RollupRequest};

/// The number of a client's requests that may be resubmitted later. The cluster remembers far more.
const REQUESTS_KEPT: usize = 16;
const PLANS: [&[&str]; 4] =
    [&[], &["--split-size", "1MiB"], &["--fan-in", "2"], &["--levels", "2", "--split-size", "2MiB"]];
const MERGING_PLANS: [&[&str]; 4] = [
    &["--merge-on-reducers", "true"],
    &["--merge-on-reducers", "true", "--split-size", "1MiB"],
    &["--merge-on-reducers", "true", "--split-size", "256KiB"],
    &["--merge-on-reducers", "true", "--task-memory", "8MiB"],
];

struct PendingRequest {
    interface: Interface,
    run: RollupRequest,
    flags: Vec<String>,
    job: Option<String>,
    has_ended: bool,
}

pub struct Client<'a> {
    workload: &'a Workload,
    random: StdRng,
    /// The requests that have ended and that saved a table, oldest first.
    ended: Vec<PendingRequest>,
    /// The requests whose outcome this client has not learned.
    unknown: Vec<PendingRequest>,
}

impl<'a> Client<'a> {
    pub fn new(workload: &'a Workload, seed: u64) -> Self {
        Self { workload, random: StdRng::seed_from_u64(seed), ended: Vec::new(), unknown: Vec::new() }
    }

    pub fn write(&mut self) -> io::Result<()> {
        let (caller, table) = (&self.workload.caller, self.table());
        match self.random.random_range(0..100) {
            0..30 => self.begin(Some(table), None),
            30..40 => self.begin(None, None),
            40..48 => {
                let kill_after = self.random_delay();
                self.begin(Some(table), Some(kill_after))
            }
            48..50 => {
                let kill_after = self.random_delay();
                self.begin(None, Some(kill_after))
            }
            50..60 => self.detach(table),
            60..72 => self.resume(),
            72..80 => self.repeat(),
            80..90 => caller.put(&table, None).map(drop),
            90..94 => caller.put(&table, Some(self.random_delay() / 10)).map(drop),
            _ => caller.drop_table(&table).map(drop),
        }
    }

    pub fn read(&mut self) -> io::Result<()> {
        sleep(self.random_delay() / 4);
        self.workload.caller.get(&self.table()).map(drop)
    }

    /// Makes one call through the gateway or with output to S3. The call is sometimes killed.
    pub fn use_interface(&mut self, interface: Interface) -> io::Result<()> {
        let (caller, table) = (&self.workload.caller, self.table());
        let kill_after = self.random.random_bool(0.25).then(|| self.random_delay() * 2);
        let mut request = PendingRequest { interface, ..self.request(None, interface == Interface::S3) };
        if interface == Interface::S3 {
            self.send(&mut request, kill_after)?;
            self.remember(request);
            self.resume()
        } else if self.random.random() {
            caller.select(&table, kill_after).map(drop)
        } else {
            let expected = self.workload.inputs[0].expected.clone();
            caller
                .run(
                    interface,
                    &RollupRequest { reads_shared: false, expected, ..request.run },
                    &[],
                    kill_after,
                )
                .map(drop)
        }
    }

    /// Learns the outcome of every request that this client submitted.
    pub fn resolve_unknown(&mut self) -> io::Result<()> {
        (0..self.unknown.len()).try_for_each(|_| self.resume())
    }

    /// Submits a new job.
    pub fn begin(&mut self, save: Option<String>, kill_after: Option<Duration>) -> io::Result<()> {
        // The result of an export with a request id is kept for a while, so most exports have none.
        let repeatable = save.is_some() || kill_after.is_some();
        let mut request = self.request(save, repeatable);
        self.send(&mut request, kill_after)?;
        self.remember(request);
        Ok(())
    }

    /// Submits a job without following it, and then either cancels it or waits for it.
    fn detach(&mut self, table: String) -> io::Result<()> {
        let mut request = self.request(Some(table), true);
        request.run.detach = true;
        self.send(&mut request, None)?;
        request.run.detach = false;
        sleep(self.random_delay() / 2);
        let number = request.run.write_id.request;
        if self.random.random_bool(0.6) {
            self.ask(&mut request, Operation::Cancel { request: number }, "cancel")?;
        } else {
            self.ask(&mut request, Operation::Wait { request: number }, "wait")?;
        }
        self.remember(request);
        Ok(())
    }

    /// Retries the oldest request whose outcome is unknown.
    fn resume(&mut self) -> io::Result<()> {
        if self.unknown.is_empty() {
            return Ok(());
        }
        let mut request = self.unknown.remove(0);
        let number = request.run.write_id.request;
        self.ask(&mut request, Operation::Show { request: number }, "show")?;
        if request.flags.iter().any(|flag| flag == "--request-id") {
            self.send(&mut request, None)?;
        } else {
            self.ask(&mut request, Operation::Wait { request: number }, "wait")?;
        }
        self.remember(request);
        Ok(())
    }

    /// Resubmits a request long after it has ended, when its table has probably been replaced.
    fn repeat(&mut self) -> io::Result<()> {
        if self.ended.is_empty() {
            return Ok(());
        }
        let mut request = self.ended.remove(self.random.random_range(0..self.ended.len()));
        let number = request.run.write_id.request;
        self.send(&mut request, None)?;
        self.ask(&mut request, Operation::Show { request: number }, "show")
    }

    fn request(&mut self, save: Option<String>, repeatable: bool) -> PendingRequest {
        let write_id = self.workload.caller.new_write_id();
        let input = self.workload.inputs.choose(&mut self.random).expect("there are inputs");
        let plans = if self.workload.load.merge_on_reducers { &MERGING_PLANS } else { &PLANS };
        let form = self.workload.load.query_form(write_id.request);
        let is_partitioned =
            self.workload.load.exports && save.is_none() && (write_id.request / 2).is_multiple_of(2);
        let plan = plans.choose(&mut self.random).expect("there are plans");
        let mut flags: Vec<String> =
            plan.iter().map(|&flag| flag.into()).chain(input.flags.clone()).collect();
        // The planner would make the same choice for every job on one cluster.
        flags.push(format!("--compress={}", write_id.request.is_multiple_of(2)));
        if repeatable {
            flags.extend(["--request-id".into(), format!("{}-{}", self.workload.name, write_id.request)]);
        }
        let reads_shared = !input.flags.is_empty();
        let expected = input.expected.clone();
        let run =
            RollupRequest { write_id, reads_shared, save, detach: false, form, is_partitioned, expected };
        PendingRequest { interface: Interface::Command, run, flags, job: None, has_ended: false }
    }

    fn send(&self, request: &mut PendingRequest, kill_after: Option<Duration>) -> io::Result<()> {
        let call = self.workload.caller.run(request.interface, &request.run, &request.flags, kill_after)?;
        request.run.write_id.submission += 1;
        self.learn(request, call);
        Ok(())
    }

    fn ask(&self, request: &mut PendingRequest, operation: Operation, verb: &str) -> io::Result<()> {
        if let Some(id) = &request.job {
            let call = self.workload.caller.call(operation, &["job", verb, id, "--json"], None)?;
            self.learn(request, call);
        }
        Ok(())
    }

    fn learn(&self, request: &mut PendingRequest, call: RecordedCall) {
        request.has_ended |= matches!(call.state(), Some(ObservedState::Succeeded | ObservedState::Failed));
        if let Some(job) = call.job {
            if request.run.save.is_none() && job.state == Some(ObservedState::Succeeded) {
                self.workload.exports.lock().insert(job.id.clone());
            }
            request.job = Some(job.id);
        }
    }

    fn remember(&mut self, request: PendingRequest) {
        if !request.has_ended {
            self.unknown.push(request);
        } else if request.run.save.is_some() {
            self.ended.push(request);
            self.ended.drain(..self.ended.len().saturating_sub(REQUESTS_KEPT));
        }
    }

    fn table(&mut self) -> String {
        let tables = if self.random.random_bool(0.7) { HOT_TABLES } else { HOT_TABLES + COLD_TABLES };
        table_name(self.random.random_range(0..tables))
    }

    /// Returns a random delay of up to about the duration of a job.
    fn random_delay(&mut self) -> Duration {
        Duration::from_millis(self.random.random_range(0..1000))
    }
}
