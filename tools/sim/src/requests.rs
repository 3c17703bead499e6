//! Schedulers that run requests with ids, whose clients publish outside the cluster: to an output, or to a lake table.
//!
//! The attempts at a request overlap, and each may pause, die or fail between any two steps. An operator may cancel it.
//! The check is that no request is both published and reported as failed, in either order, and that a retry ends each.

use std::time::Duration;

use rand::Rng;
use tidewater_control::protocol::{
    ClaimRequest, ClaimStep, ClientReply, ClientRequest, Decision, JobSubmission, RequestState,
    closed_request,
};
use tidewater_types::{Failure, JobId, JobMetadata, JobState, Statement, StatementState};

use crate::clients::Client;
use crate::executor::Sim;
use crate::{InjectedBug, Invariant, workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Published,
    ReportedFailed,
}

#[derive(Clone, Copy)]
struct Request {
    first_id: JobId,
    is_export: bool,
}

/// Why an attempt has ended without publishing.
enum Stop {
    Killed,
    /// Its id stays open.
    Fault,
    BadData,
    /// The cluster says that the request has failed.
    Closed,
}

struct Attempt {
    sim: Sim,
    client: Client,
    request: Request,
    id: JobId,
    number: u64,
    has_result: bool,
}

pub async fn run_workload(sim: Sim, until: Duration) {
    while sim.now() < until {
        let first_id = JobId(sim.world().random.random());
        let request = Request { first_id, is_export: sim.chance(0.6) };
        for is_operator in [false, false, true] {
            if sim.chance(0.5) {
                sim.world().busy_clients += 1;
                sim.spawn(async move |sim| {
                    sim.sleep_ms(0..3000).await;
                    let attempt = Attempt::new(sim.clone(), request);
                    if is_operator {
                        attempt.cancel().await
                    } else {
                        attempt.run().await
                    }
                    sim.world().busy_clients -= 1;
                });
            }
        }
        while !sim.with(|world| world.history.requests.contains_key(&first_id)) {
            Attempt::new(sim.clone(), request).run().await;
        }
    }
}

impl Attempt {
    fn new(sim: Sim, request: Request) -> Self {
        let number = sim.world().random.random();
        Self {
            client: Client::new(sim.clone()),
            sim,
            request,
            id: request.first_id,
            number,
            has_result: false,
        }
    }

    async fn run(mut self) {
        match self.publish().await {
            Ok(()) | Err(Stop::Killed) => {}
            Err(Stop::Closed) => self.record(Outcome::ReportedFailed),
            Err(Stop::Fault) => _ = self.decide(Decision::Leave).await,
            Err(Stop::BadData) => {
                let decision = match self.sim.with(|world| world.has_bug(InjectedBug::FailureLeavesIdOpen)) {
                    true => Decision::Leave,
                    false => Decision::Close { has_result: self.has_result },
                };
                match self.decide(decision).await {
                    Ok(()) => self.record(Outcome::ReportedFailed),
                    Err(_) => self.sim.world().recorder.count("ids that could not be closed", self.id),
                }
            }
        }
    }

    async fn publish(&mut self) -> Result<(), Stop> {
        let last_step = if self.request.is_export {
            self.run_job().await?;
            ClaimStep::Decide(Decision::Export)
        } else {
            let begin = ClaimStep::Begin { request: Default::default(), saves_table: true, launched: None };
            self.claim(begin).await.map_err(stop_for)?;
            ClaimStep::Commit
        };
        self.work().await?;
        if !self.sim.with(|world| world.has_bug(InjectedBug::PublicationUnclaimed)) {
            self.claim(last_step).await.map_err(stop_for)?;
        }
        self.work().await?;
        if self.state().await.first_id.unwrap_or(self.id) != self.request.first_id {
            let detail = format!("job {} would write under another name than its request's", self.id);
            self.sim.world().recorder.violate(Invariant::AtMostOnce, detail);
        }
        self.record(Outcome::Published);
        if self.sim.chance(0.8) {
            let statement = self.statement(StatementState::Succeeded);
            self.client.request(ClientRequest::RecordStatement(statement.into())).await;
        }
        Ok(())
    }

    /// Stands for whatever the client does between two steps.
    async fn work(&self) -> Result<(), Stop> {
        self.sim.sleep_ms(if self.sim.chance(0.2) { 0..8000 } else { 0..100 }).await;
        let draw = self.sim.world().random.random_range(0..10);
        match draw {
            0 => Err(Stop::Killed),
            1 => Err(Stop::Fault),
            2 | 3 => Err(Stop::BadData),
            _ => Ok(()),
        }
    }

    async fn run_job(&mut self) -> Result<(), Stop> {
        self.follow_successor().await;
        self.work().await?;
        loop {
            let submission = self.submission().await;
            if let ClientReply::Refused(failure) =
                self.client.request(ClientRequest::Submit(submission)).await
            {
                return Err(stop_for(failure));
            }
            if self.wait_for_job().await == JobState::Succeeded {
                self.has_result = true;
                return Ok(());
            } else if !self.follow_successor().await {
                return Err(Stop::Closed);
            }
            self.sim.world().recorder.count("requests restarted", self.id);
            self.work().await?;
        }
    }

    async fn submission(&mut self) -> JobSubmission {
        let as_of = self.client.as_of().await;
        let statement = Some(self.statement(StatementState::InClient).into());
        let world = &mut *self.sim.world();
        let mut plan = workload::plan(&mut world.random, world.scenario.workers, None, None);
        plan.peak_disk = workload::SMALL_JOB_DISK;
        plan.destination.may_restart = true;
        if world.history.queries.insert(self.id) && world.chance(0.3) {
            world.history.touched.insert(self.id);
        }
        let metadata = JobMetadata { statement, ..JobMetadata::default() };
        JobSubmission {
            id: self.id,
            fingerprint: Some(Default::default()),
            as_of,
            reads: vec![None],
            plan,
            metadata,
        }
    }

    async fn wait_for_job(&mut self) -> JobState {
        loop {
            match self.client.request(ClientRequest::Watch(self.id)).await {
                ClientReply::Job(report) if report.state.has_ended() => return report.state,
                ClientReply::Job(_) => {}
                other => panic!("job {} was accepted, and its report is {other:?}", self.id),
            }
        }
    }

    /// Takes the steps of `job cancel`.
    async fn cancel(mut self) {
        loop {
            let is_in_time = self.decide(Decision::Cancel).await.is_ok();
            self.follow_successor().await;
            let has_failed = is_in_time && self.state().await.is_closed
                || matches!(
                    self.client.request(ClientRequest::Cancel(self.id)).await,
                    ClientReply::Job(report) if report.state == JobState::Failed
                );
            if !self.follow_successor().await {
                if has_failed {
                    self.sim.world().recorder.count("requests cancelled", self.id);
                    self.record(Outcome::ReportedFailed);
                }
                return;
            }
        }
    }

    async fn follow_successor(&mut self) -> bool {
        self.state().await.successor.inspect(|&successor| self.id = successor).is_some()
    }

    async fn state(&mut self) -> RequestState {
        match self.client.request(ClientRequest::RequestState(self.id)).await {
            ClientReply::RequestState(state) => state,
            other => panic!("the wrong reply: {other:?}"),
        }
    }

    async fn decide(&mut self, decision: Decision) -> Result<(), Failure> {
        self.claim(ClaimStep::Decide(decision)).await
    }

    async fn claim(&mut self, step: ClaimStep) -> Result<(), Failure> {
        let request = ClaimRequest { id: self.id, attempt: self.number, step };
        match self.client.request(ClientRequest::Claim(request.into())).await {
            ClientReply::Refused(failure) => Err(failure),
            _ => Ok(()),
        }
    }

    /// An attempt at a lake table has a record of its own, since no job has the request's id.
    fn statement(&self, state: StatementState) -> Statement {
        let id = if self.request.is_export { self.id } else { JobId(self.number) };
        let output = Some(self.request.first_id.to_string());
        Statement { attempt: self.number, claim: Some(self.id), output, ..Statement::new(id, state) }
    }

    fn record(&self, outcome: Outcome) {
        let id = self.request.first_id;
        let world = &mut *self.sim.world();
        let what =
            if outcome == Outcome::Published { "requests published" } else { "requests reported failed" };
        world.recorder.count(what, id);
        if let Some(earlier) = world.history.requests.insert(id, outcome).filter(|&it| it != outcome) {
            world.recorder.violate(
                Invariant::AtMostOnce,
                format!("request {id} was {earlier:?}, and then {outcome:?}"),
            );
        }
    }
}

fn stop_for(refusal: Failure) -> Stop {
    if refusal == closed_request() { Stop::Closed } else { Stop::Fault }
}
