//! Clients that run small queries of every priority, which the leader may keep out of its log.
//!
//! A fault may lose such a query. Any other must have exactly the rows of the version that its client
//! opened, although the client gives up its lease at once and others replace or drop the table.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission, ReadTarget, ReaderId};
use tidewater_types::{Cause, Failure, FailureKind, JobId, JobMetadata, JobReport, Priority, TableManifest};

use crate::Invariant;
use crate::clients::{Client, TABLES};
use crate::executor::Sim;
use crate::workload::{self, Content};

/// A fault may still cause an election for this long after it has ended.
const MAX_AFTERMATH: Duration = Duration::from_secs(5);

pub struct Analyst {
    sim: Sim,
    client: Client,
    query_began: Duration,
}

impl Analyst {
    pub fn new(sim: Sim) -> Self {
        Self { client: Client::new(sim.clone()), sim, query_began: Duration::ZERO }
    }

    pub async fn run_workload(&mut self, until: Duration) {
        while self.sim.now() < until {
            let id = JobId(self.sim.world().random.random());
            self.sim.world().history.queries.insert(id);
            self.query_began = self.sim.now();
            let expected = self.submit(id).await;
            match self.wait_for_end(id).await {
                None => self.record_loss("small queries lost or refused", id),
                Some(JobReport { error: Some(failure), .. }) => self.check_failure(id, &failure),
                Some(_) => self.fetch_result(id, &expected).await,
            }
            self.sim.sleep_ms(0..1000).await;
        }
    }

    /// A late copy of a submission may have been logged, and its result would stay for ten minutes.
    pub async fn release_results(&mut self) {
        for id in self.sim.with(|world| world.history.queries.clone()) {
            self.wait_for_end(id).await;
            self.client.request(ClientRequest::Release(id)).await;
        }
    }

    /// Returns the result that the query must have.
    async fn submit(&mut self, id: JobId) -> Vec<Content> {
        let as_of = self.client.as_of().await;
        let input = if self.sim.chance(0.6) { self.client.open_table(TABLES[0]).await } else { None };
        let submission = {
            let world = &mut *self.sim.world();
            let workers = world.scenario.fleet_size();
            let mut plan =
                workload::plan(&mut world.random, workers, input.as_ref().map(|it| &it.manifest), None);
            if input.is_none() && world.chance(0.5) {
                workload::make_graph(&mut world.random, workers as u32, &mut plan);
            }
            plan.peak_disk = workload::SMALL_JOB_DISK;
            world.deadline_extensions +=
                plan.stage_kinds().count().saturating_sub(workload::MAX_CHAIN_STAGES) as u32;
            let metadata = JobMetadata {
                priority: *Priority::ALL.choose(&mut world.random).expect("there are priorities"),
                due_ms: world.chance(0.3).then(|| world.random.random_range(0..20_000)),
                ..JobMetadata::default()
            };
            let reads = vec![input.as_ref().map(|it| it.version)];
            JobSubmission { id, fingerprint: None, as_of, reads, plan, metadata }
        };
        let expected = workload::reference(&submission.plan);
        self.client.request(ClientRequest::SubmitQuery(submission)).await;
        if let Some(opened) = input {
            self.client.close(opened).await;
        }
        expected
    }

    async fn wait_for_end(&mut self, id: JobId) -> Option<JobReport> {
        loop {
            let ClientReply::Job(report) = self.client.request(ClientRequest::Watch(id)).await else {
                return None;
            };
            if report.state.has_ended() {
                return Some(*report);
            }
        }
    }

    fn record_loss(&self, what: &'static str, id: JobId) {
        let world = &mut *self.sim.world();
        world.recorder.count(what, id);
        if world.faults.last_active.is_none_or(|at| at + MAX_AFTERMATH < self.query_began) {
            world
                .recorder
                .violate(Invariant::Ends, format!("there was no fault, but {id} is among the {what}"));
        }
    }

    fn check_failure(&self, id: JobId, failure: &Failure) {
        if failure.cause == Cause::QueryLost {
            self.record_loss("small queries lost or refused", id);
        }
        let world = &mut *self.sim.world();
        let lacked_input = world.history.jobs.get(&id).is_some_and(|job| job.lacked_input);
        let has_cause = failure.cause == Cause::QueryLost || lacked_input || world.may_have_lost_majority();
        if failure.kind != FailureKind::Faults || !has_cause {
            world
                .recorder
                .violate(Invariant::Ends, format!("query {id} failed without good cause: {failure}"));
        }
    }

    async fn fetch_result(&mut self, id: JobId, expected: &[Content]) {
        let reader = ReaderId(id.0);
        match self.client.request(ClientRequest::Open { what: ReadTarget::Result(id), reader }).await {
            ClientReply::UnloggedResult(manifest) => {
                self.check_result(id, "unlogged results read", &manifest, expected)
            }
            ClientReply::Opened { version, manifest, .. } => {
                self.check_result(id, "small queries logged after all", &manifest, expected);
                self.client.request(ClientRequest::Close { version, reader }).await;
            }
            _ => self.record_loss("unlogged results lost", id),
        }
        self.client.request(ClientRequest::Release(id)).await;
    }

    fn check_result(&self, id: JobId, what: &'static str, result: &TableManifest, expected: &[Content]) {
        let world = &mut *self.sim.world();
        let files = Vec::from_iter(result.files.iter().map(|file| &world.history.files[&file.id]));
        let ranges = files.chunk_by(|a, b| a.range == b.range);
        if Vec::from_iter(ranges.map(|files| files.iter().map(|file| file.content).sum::<Content>()))
            != expected
        {
            world
                .recorder
                .violate(Invariant::Exact, format!("the result of query {id} differs from the reference"));
        }
        world.recorder.count(what, id);
    }
}
