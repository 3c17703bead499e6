//! Schedulers that run requests with ids, whose clients publish outside the cluster: to an output, or to a lake table.
//!
//! The attempts at a request overlap, and each may pause, die or fail before any step. An operator may cancel the request,
//! or roll its destination back. The checks are that no request is published twice, that none is both published and reported
//! as failed, in either order, and that a retry ends each.
//!
//! A cluster of format 14 keeps no record of a write. It orders publications only against failures, so there nothing is rolled
//! back, and a request may be published again.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidewater_control::protocol::{
    ClaimRequest, ClaimStep, ClientReply, ClientRequest, Decision, JobSubmission, PublicationRequest,
    PublicationStep, RequestPhase, RequestRecord, RequestState, closed_request,
};
use tidewater_types::{Failure, JobId, JobMetadata, JobState, Statement, StatementState};

use crate::clients::Client;
use crate::destinations::{Destination, Outcome, Staged};
use crate::executor::Sim;
use crate::{InjectedBug, Invariant, Scenario, workload};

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
    let Scenario { has_frail_requests, has_format_14, .. } = sim.world().scenario;
    while sim.now() < until {
        let first_id = JobId(sim.world().random.random());
        let request = Request { first_id, is_export: sim.chance(0.6) };
        for is_operator in [false, false, true] {
            if sim.chance(0.5) {
                sim.world().busy_clients += 1;
                sim.spawn(async move |sim| {
                    sim.sleep_ms(0..3000).await;
                    let attempt = Attempt::new(sim.clone(), request);
                    let rolls_back = is_operator && !has_format_14 && sim.chance(0.3);
                    if rolls_back {
                        attempt.at_destination(Destination::roll_back)
                    }
                    if !is_operator {
                        attempt.run().await
                    } else if has_frail_requests || !rolls_back {
                        attempt.cancel().await
                    }
                    sim.world().busy_clients -= 1;
                });
            }
        }
        let retry = || Attempt::new(sim.clone(), request);
        while retry().at_destination(|it| it.outcome.is_none() && !it.is_given_up) {
            retry().run().await;
        }
        if !has_format_14 && sim.chance(0.5) {
            retry().at_destination(Destination::roll_back);
        }
        retry().run().await;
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
                let decision = match self.has_bug(InjectedBug::FailureLeavesIdOpen) {
                    true => Decision::Leave,
                    false => Decision::Close { has_result: self.has_result },
                };
                match self.decide(decision).await {
                    Ok(()) => self.record(Outcome::ReportedFailed),
                    Err(_) => self.count("ids that could not be closed"),
                }
            }
        }
    }

    async fn publish(&mut self) -> Result<(), Stop> {
        let has_format_14 = self.scenario().has_format_14;
        match self.request.is_export {
            _ if has_format_14 => self.publish_in_format_14().await?,
            true => self.export().await?,
            false => self.change_table().await?,
        }
        if self.state().await.first_id.unwrap_or(self.id) != self.request.first_id {
            self.violate(format!("job {} has written under another name than its request's", self.id));
        }
        self.work("kills before reporting").await.or(Err(Stop::Killed))?;
        let statement = self.statement(StatementState::Succeeded);
        self.client.request(ClientRequest::RecordStatement(statement.into())).await;
        let phase = self.state().await.record.map(|it| it.phase);
        let expected = (!has_format_14).then_some(RequestPhase::Published);
        if phase != expected && !self.has_bug(InjectedBug::PublicationUnclaimed) {
            self.violate(format!("request {} has succeeded, and its record is {phase:?}", self.id));
        }
        Ok(())
    }

    async fn publish_in_format_14(&mut self) -> Result<(), Stop> {
        let last_step = if self.request.is_export {
            self.follow_successor().await;
            self.run_job().await?;
            ClaimStep::Decide(Decision::Export)
        } else {
            self.begin_change().await?;
            ClaimStep::Commit
        };
        self.work("kills before asking").await?;
        if !self.has_bug(InjectedBug::PublicationUnclaimed) {
            self.claim(last_step).await.map_err(stop_for)?;
        }
        self.work("kills before publishing").await?;
        self.record(Outcome::Published);
        Ok(())
    }

    async fn export(&mut self) -> Result<(), Stop> {
        self.follow_successor().await;
        self.work("kills before the first sight").await?;
        self.see().await?;
        self.run_job().await?;
        self.work("kills before staging").await?;
        let own = self.number;
        self.at_destination(|it| it.staged.insert(own, Staged::Ready));
        let allowed = self.state().await.record.and_then(|it| it.staged).map(|it| number_in(&it));
        if self.confirm_by_receipt().await? {
            return Ok(());
        }
        let (files, replaces) = match allowed {
            None => (own, None),
            Some(earlier) if self.sim.chance(0.5) && self.is_staged(earlier, Staged::Ready) => {
                (earlier, None)
            }
            Some(earlier) => {
                self.work("kills before a revocation").await?;
                self.at_destination(|it| _ = it.staged.entry(earlier).and_modify(|it| *it = Staged::Revoked));
                (own, self.is_staged(earlier, Staged::Revoked).then_some(earlier))
            }
        };
        if self.ask_to_publish(files, replaces).await? && self.at_destination(|it| it.publish_staged(files)) {
            self.record(Outcome::Published);
            if allowed.is_some() {
                self.count(if files == own { "writes taken over" } else { "writes finished by a retry" });
            }
            return Ok(());
        }
        self.confirm_or_refuse().await
    }

    async fn change_table(&mut self) -> Result<(), Stop> {
        if self.confirm_by_receipt().await? {
            return Ok(());
        }
        let generation = self.at_destination(|it| it.generation);
        self.begin_change().await?;
        if self.ask_to_publish(generation, None).await? && self.at_destination(|it| it.commit(generation)) {
            self.record(Outcome::Published);
            return Ok(());
        }
        self.confirm_or_refuse().await
    }

    async fn begin_change(&mut self) -> Result<(), Stop> {
        let begin = ClaimStep::Begin { request: Default::default(), saves_table: true, launched: None };
        self.claim(begin).await.map_err(stop_for)
    }

    /// Every attempt must learn the same first sight.
    async fn see(&mut self) -> Result<(), Stop> {
        let record = self.step(PublicationStep::See(bytes_of(self.number))).await?;
        let Some(winner) = record.first_seen.map(|it| number_in(&it)) else { return Ok(()) };
        if self.at_destination(|it| *it.first_seen.get_or_insert(winner)) != winner {
            self.violate(format!("what request {} first saw has changed", self.id));
        }
        Ok(())
    }

    async fn ask_to_publish(&mut self, write: u64, replaces: Option<u64>) -> Result<bool, Stop> {
        self.work("kills before asking").await?;
        let step = PublicationStep::Publish { staged: bytes_of(write), replaces: replaces.map(bytes_of) };
        let is_allowed = self.has_bug(InjectedBug::PublicationUnclaimed)
            || self.step(step).await?.allows(&bytes_of(write))
            || self.has_bug(InjectedBug::RetryIgnoresRecord);
        self.work("kills before publishing").await.map(|()| is_allowed)
    }

    async fn confirm_by_receipt(&mut self) -> Result<bool, Stop> {
        if !self.at_destination(|it| it.has_receipt) {
            return Ok(false);
        }
        self.work("kills before confirming").await?;
        self.step(PublicationStep::Confirm).await?;
        self.count("writes confirmed by their receipts");
        Ok(true)
    }

    async fn confirm_or_refuse(&mut self) -> Result<(), Stop> {
        if self.confirm_by_receipt().await? {
            return Ok(());
        }
        let was_allowed = self.state().await.record.is_some_and(|it| it.phase != RequestPhase::Open);
        if was_allowed && self.at_destination(|it| it.generation > 0) {
            self.at_destination(|it| it.is_given_up = true);
            self.count("retries refused after a rollback");
        }
        Err(Stop::Fault)
    }

    /// Stands for whatever the client does before a step. A kill there is counted under this name.
    async fn work(&self, kill: &'static str) -> Result<(), Stop> {
        self.sim.sleep_ms(if self.sim.chance(0.2) { 0..8000 } else { 0..100 }).await;
        let draw = self.sim.world().random.random_range(0..20);
        match draw {
            0 | 1 => {
                self.count(kill);
                Err(Stop::Killed)
            }
            2 => Err(Stop::Fault),
            3 | 4 => Err(Stop::BadData),
            5 if self.scenario().has_frail_requests => Err(Stop::Fault),
            6 | 7 if self.scenario().has_frail_requests => Err(Stop::BadData),
            _ => Ok(()),
        }
    }

    async fn run_job(&mut self) -> Result<(), Stop> {
        self.work("kills before the job").await?;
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
            self.count("requests restarted");
            self.work("kills before a restart").await?;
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
                    self.count("requests cancelled");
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

    async fn step(&mut self, step: PublicationStep) -> Result<RequestRecord, Stop> {
        let request = PublicationRequest { id: self.id, attempt: self.number, has_request_id: true, step };
        match self.client.request(ClientRequest::Publication(request.into())).await {
            ClientReply::RequestState(RequestState { record: Some(record), .. }) => Ok(record),
            ClientReply::Refused(failure) => Err(stop_for(failure)),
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
        self.count(if outcome == Outcome::Published {
            "requests published"
        } else {
            "requests reported failed"
        });
        let earlier = self.at_destination(|it| it.outcome.replace(outcome));
        let may_repeat = outcome == Outcome::ReportedFailed || self.scenario().has_format_14;
        if let Some(earlier) = earlier.filter(|&it| it != outcome || !may_repeat) {
            self.violate(format!("request {} was {earlier:?}, and then {outcome:?}", self.request.first_id));
        }
    }

    fn at_destination<T>(&self, step: impl FnOnce(&mut Destination) -> T) -> T {
        step(self.sim.world().history.requests.entry(self.request.first_id).or_default())
    }

    fn is_staged(&self, files: u64, state: Staged) -> bool {
        self.at_destination(|it| it.staged.get(&files) == Some(&state))
    }

    fn scenario(&self) -> Scenario {
        self.sim.world().scenario
    }

    fn has_bug(&self, bug: InjectedBug) -> bool {
        self.sim.with(|world| world.has_bug(bug))
    }

    fn count(&self, what: &'static str) {
        self.sim.world().recorder.count(what, self.request.first_id);
    }

    fn violate(&self, detail: String) {
        self.sim.world().recorder.violate(Invariant::AtMostOnce, detail);
    }
}

fn bytes_of(number: u64) -> Bytes {
    Bytes::copy_from_slice(&number.to_le_bytes())
}

fn number_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.try_into().expect("the record returns what it was given"))
}

fn stop_for(refusal: Failure) -> Stop {
    if refusal == closed_request() { Stop::Closed } else { Stop::Fault }
}
