//! Simulated clients. They use the real protocol, retry unanswered requests, and record everything in the
//! history.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_control::protocol::{
    CatalogVersion, ClientReply, ClientRequest, JobSubmission, LEASE_DURATION, ReadTarget, ReaderId,
    UploadRequest,
};
use tidewater_types::{
    ByteCount, Cause, Failure, JobId, JobState, SaveMode, StoredFile, TableManifest, TableState, WorkerId,
};

use crate::elastic;
use crate::event::{Call, SimEvent};
use crate::executor::Sim;
use crate::history::ChangeId;
use crate::workload::{self, Content, FILE_SIZE, REPLICAS};
use crate::world::Reachability;
use crate::{InjectedBug, Invariant, Poison, poison};

pub const TABLES: [&str; 2] = ["routes", "depots"];
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1200);
/// A deposed leader keeps renewing leases until it learns that it was deposed.
const LEASE_MARGIN: Duration = Duration::from_secs(5);
/// The real client uploads a table this often.
const MAX_UPLOAD_ATTEMPTS: u32 = 3;

pub struct Client {
    sim: Sim,
    leader: Option<usize>,
    /// How many copies of the latest request have reached a worker, or still may.
    deliveries: usize,
}

/// A table version on which the client holds a lease.
pub struct Opened {
    pub manifest: TableManifest,
    pub version: CatalogVersion,
    reader: ReaderId,
    safe_until: Duration,
}

impl Client {
    pub fn new(sim: Sim) -> Self {
        Self { sim, leader: None, deliveries: 0 }
    }

    pub async fn run_workload(&mut self, until: Duration) {
        while self.sim.now() < until {
            let table = *TABLES.choose(&mut self.sim.world().random).expect("there are tables");
            let choice = self.sim.world().random.random_range(0..20);
            match choice {
                0..=9 => _ = self.run_job(table).await,
                10..=15 => self.read(table).await,
                16..=18 => self.upload(table).await,
                _ => self.drop_table(table).await,
            }
            self.sim.sleep_ms(0..1000).await;
        }
    }

    /// Retries a request until a leader answers it.
    pub async fn request(&mut self, request: ClientRequest) -> ClientReply {
        self.deliveries = 0;
        loop {
            let call = {
                let world = &mut *self.sim.world();
                let to = self.leader.unwrap_or_else(|| {
                    let members =
                        (0..world.machines.len()).filter(|&at| !world.machines[at].member.id.is_elastic());
                    let members = Vec::from_iter(members);
                    members[world.random.random_range(0..members.len())]
                });
                self.leader = Some(to);
                let call = Call(world.running.0, world.next_serial());
                world.calls.insert(call, None);
                self.deliveries +=
                    world.transmit(to, || SimEvent::Request { to, call, request: request.clone().into() });
                call
            };
            let reply = self.sim.wait_for(REQUEST_TIMEOUT, |world| world.calls.get_mut(&call)?.take()).await;
            self.sim.world().calls.remove(&call);
            match reply {
                Some(ClientReply::NotLeader { leader, .. }) => {
                    self.leader = leader.map(|address| address.parse().expect("an address"));
                    self.sim.sleep_ms(1..100).await;
                }
                Some(reply) => return reply,
                None => self.leader = None,
            }
        }
    }

    pub fn was_delivered_once(&self) -> bool {
        self.deliveries == 1
    }

    pub async fn as_of(&mut self) -> CatalogVersion {
        let ClientReply::Cluster(cluster) = self.request(ClientRequest::Cluster).await else {
            panic!("the wrong reply")
        };
        elastic::check_deaths(&mut self.sim.world(), &cluster);
        cluster.as_of
    }

    pub async fn run_job(&mut self, table: &str) {
        let id = JobId(self.sim.world().random.random());
        let table = self.sim.chance(0.8).then_some(table);
        poison::maybe_poison(&mut self.sim.world(), id);
        if !self.submit(id, table).await {
            return;
        }
        // A job keeps running after its client exits, and that client may not even know that it was accepted.
        if table.is_some() && self.sim.chance(0.1) {
            return;
        }
        for is_after_end in [false, true] {
            if self.sim.chance(0.15) {
                self.sim.world().recorder.count("jobs submitted again", id);
                self.submit(id, table).await;
            }
            if !is_after_end && self.sim.chance(0.15) {
                self.sim.sleep_ms(0..3000).await;
                self.sim.world().history.jobs.entry(id).or_default().may_be_cancelled = true;
                self.query_job(id, ClientRequest::Cancel(id)).await;
            }
            if self.wait_for_end(id).await == Some(JobState::Succeeded) && !is_after_end {
                self.fetch_result(id, table.is_some()).await;
            }
        }
    }

    /// Submits a job, and returns whether it was accepted. Each submission gets a new plan, so a second one
    /// that ran would produce a different result.
    async fn submit(&mut self, id: JobId, save_as: Option<&str>) -> bool {
        let as_of = self.as_of().await;
        let input = if self.sim.chance(0.4) { self.open_table(TABLES[0]).await } else { None };
        let (change, submission) = {
            let world = &mut *self.sim.world();
            let manifest = input.as_ref().map(|it| &it.manifest);
            let table = save_as.map(String::from);
            let mut plan =
                workload::plan(&mut world.random, world.scenario.fleet_size(), manifest, table.clone());
            if world.scenario.elastic > 0 && world.chance(0.3) {
                // Elastic workers fetch such a plan in chunks.
                plan.sql += &" ".repeat(world.random.random_range(10_000..150_000));
            }
            if manifest.is_none() {
                workload::lengthen(&mut plan, world.scenario.input_factor.into());
            }
            if manifest.is_none() && world.scenario.has_graphs {
                workload::make_graph(&mut world.random, world.scenario.fleet_size() as u32, &mut plan);
            }
            if world.scenario.merges_on_reducers {
                let workers = world.scenario.fleet_size() as u32;
                plan.exchanges.fill_with(|| workload::reduce_side_merge(&mut world.random, workers));
            }
            if world.scenario.splits_tasks {
                workload::allow_splitting(&mut world.random, &mut plan);
            }
            world.deadline_extensions +=
                plan.stage_kinds().count().saturating_sub(workload::MAX_CHAIN_STAGES) as u32;
            let is_poisoned = world.history.jobs.get(&id).is_some_and(|job| job.is_poisoned);
            if is_poisoned && manifest.is_none() && world.scenario.poison == Some(Poison::AbortEverywhere) {
                // With far more tasks than workers, the job must not try each of them once before it fails.
                workload::lengthen(&mut plan, 20);
            }
            plan.result_schema = world.history.next_change().as_schema();
            let change = world.checker().begin_change(id, table, Some(workload::reference(&plan)));
            world
                .recorder
                .trace(format_args!("submitting {id} as {change:?} to {save_as:?}: {:?}", plan.exchanges));
            let is_lost = world.has_bug(InjectedBug::RequestIdLost) && world.history.jobs.contains_key(&id);
            let id = JobId(id.0 ^ u64::from(is_lost));
            world.history.changes[change.0].replaced_input =
                manifest.filter(|_| save_as == Some(TABLES[0])).map(ChangeId::of);
            if let Some(read) = input.as_ref().filter(|_| save_as == Some(TABLES[0])) {
                let state = TableState { version: read.version.0, files: read.manifest.files.len() as u32 };
                plan.destination.mode = SaveMode::ReplaceUnchanged(state);
            }
            let reads = input.as_ref().map(|it| it.version);
            if reads.is_some() {
                plan.inputs[0].files = Default::default();
            }
            (
                change,
                JobSubmission {
                    id,
                    fingerprint: Some(Default::default()),
                    as_of,
                    reads: vec![reads],
                    plan,
                    metadata: Default::default(),
                },
            )
        };
        let is_large = submission.plan.peak_disk > workload::SMALL_JOB_DISK;
        let reply = self.request(ClientRequest::Submit(submission)).await;
        if let ClientReply::Refused(failure) = &reply {
            let has_lapsed = input.as_ref().is_some_and(|opened| self.sim.now() >= opened.safe_until);
            let now = self.sim.now();
            let has_lost_race = failure.message.contains("after this statement read it")
                && self.sim.world().checker().may_have_lost_a_race(id, now);
            if has_lost_race {
                self.sim.world().history.lost_races.push((id, now));
            }
            self.refused(change, failure, is_large || has_lapsed || has_lost_race);
            if self.deliveries > 1 {
                self.sim.world().history.jobs.entry(id).or_default().may_run_unobserved = true;
            }
        } else {
            self.sim.world().checker().record_accepted(id);
        }
        if let Some(opened) = input {
            self.close(opened).await;
        }
        reply == ClientReply::Done
    }

    /// Records a refusal. It is final only if no duplicate of the request can still be accepted.
    fn refused(&self, change: ChangeId, failure: &Failure, is_expected: bool) {
        let mut world = self.sim.world();
        world.recorder.count("requests refused", failure);
        if self.deliveries == 1 || failure.cause == Cause::UploadGivenUp {
            world.checker().record_no_effect(change, "it was refused");
        }
        if !is_expected && !world.may_have_lost_majority() {
            world
                .recorder
                .violate(Invariant::Ends, format!("a request was refused without good cause: {failure}"));
        }
    }

    async fn query_job(&mut self, id: JobId, request: ClientRequest) -> Option<JobState> {
        let asked = self.sim.now();
        let report = match self.request(request).await {
            ClientReply::Job(report) => Some(report),
            _ => None,
        };
        self.sim.world().checker().check_job(id, asked, report.as_deref());
        report.map(|report| report.state)
    }

    /// Returns `None` if the cluster does not know the job.
    pub async fn wait_for_end(&mut self, id: JobId) -> Option<JobState> {
        loop {
            match self.query_job(id, ClientRequest::Job(id)).await? {
                JobState::Queued | JobState::Running => self.watch(id).await,
                state => return Some(state),
            }
        }
    }

    /// Only the job's end is checked. Progress carries no guarantee, because a deposed leader may report it.
    async fn watch(&mut self, id: JobId) {
        for _ in 0..5 {
            let asked = self.sim.now();
            if let ClientReply::Job(report) = self.request(ClientRequest::Watch(id)).await
                && matches!(report.state, JobState::Succeeded | JobState::Failed)
            {
                return self.sim.world().checker().check_job(id, asked, Some(&report));
            }
        }
    }

    async fn fetch_result(&mut self, id: JobId, is_named: bool) {
        match self.open(ReadTarget::Result(id)).await {
            Some((opened, _)) => self.read_files(opened).await,
            None if is_named => {}
            None => {
                self.sim.world().recorder.violate(Invariant::Saved, format!("the result of {id} is missing"))
            }
        }
        if !is_named {
            self.request(ClientRequest::Release(id)).await;
        }
    }

    async fn read(&mut self, table: &str) {
        if let Some(opened) = self.open_table(table).await {
            self.read_files(opened).await;
        }
    }

    pub async fn open_table(&mut self, table: &str) -> Option<Opened> {
        let asked = self.sim.now();
        let (opened, change) = self.open(ReadTarget::Table(table.into())).await.unzip();
        self.sim.world().recorder.count("tables read", format_args!("{table} is {change:?}"));
        self.sim.world().checker().check_read(table, asked, change);
        opened
    }

    async fn open(&mut self, what: ReadTarget) -> Option<(Opened, ChangeId)> {
        let (asked, reader) = (self.sim.now(), ReaderId(self.sim.world().random.random()));
        let ClientReply::Opened { version, manifest, .. } =
            self.request(ClientRequest::Open { what, reader }).await
        else {
            return None;
        };
        let change = self.sim.world().checker().check_version(version, &manifest);
        let opened = Opened { manifest, version, reader, safe_until: asked + LEASE_DURATION };
        self.check_files(&opened);
        Some((opened, change))
    }

    fn check_files(&self, opened: &Opened) {
        if self.sim.now() < opened.safe_until {
            self.sim.world().checker().check_replicas(&opened.manifest);
        }
    }

    /// A slow reader must find all the files of its version, however often the table is replaced in the
    /// meantime.
    async fn read_files(&mut self, mut opened: Opened) {
        let renewals = if self.sim.chance(0.1) { 12 } else { 0 };
        for _ in 0..renewals {
            self.sim.sleep(LEASE_DURATION / 10).await;
            let asked = self.sim.now();
            let Opened { version, reader, .. } = &opened;
            let reply = self.request(ClientRequest::Renew { version: *version, reader: *reader }).await;
            if reply == ClientReply::Done && self.sim.now() < opened.safe_until {
                opened.safe_until = asked + LEASE_DURATION - LEASE_MARGIN;
            }
            self.check_files(&opened);
        }
        self.close(opened).await;
    }

    pub async fn close(&mut self, Opened { version, reader, .. }: Opened) {
        self.request(ClientRequest::Close { version, reader }).await;
    }

    pub async fn upload(&mut self, table: &str) {
        for attempt in 1..=MAX_UPLOAD_ATTEMPTS {
            if !self.try_upload(table, attempt < MAX_UPLOAD_ATTEMPTS).await {
                return;
            }
        }
    }

    /// Returns whether the upload must start again, because a leader that could not reach its holders gave it up and has
    /// been replaced since.
    async fn try_upload(&mut self, table: &str, may_start_again: bool) -> bool {
        let as_of = self.as_of().await;
        let (id, count) = {
            let world = &mut *self.sim.world();
            (JobId(world.random.random()), world.random.random_range(1..=2 * world.scenario.workers as u32))
        };
        let began = self.sim.now();
        let size = ByteCount(FILE_SIZE.0 * u64::from(count));
        let upload = UploadRequest { files: count, ..UploadRequest::new(id, as_of, REPLICAS, size) };
        let ClientReply::Copysets(copysets) = self.request(ClientRequest::Upload(upload)).await else {
            return false;
        };
        let mut files = Vec::new();
        let mut contents = Vec::new();
        for holders in copysets {
            contents.push(Content { sum: self.sim.world().random.random(), rows: 1 });
            files.push(self.put_file(id, contents[files.len()], holders));
            self.sim.sleep(Duration::from_secs(1) / count).await;
        }
        // A client that dies here leaves files that the cluster must clean up.
        if self.sim.chance(0.1) {
            self.sim.world().recorder.count("uploads abandoned", id);
            return false;
        }
        let change = self.sim.world().checker().begin_change(id, Some(table.into()), Some(contents));
        let is_whole = files.iter().all(|file| file.holders.len() >= 2);
        let copysets: Vec<_> = files.iter().map(|file| file.holders.clone()).collect();
        let ids = Vec::from_iter(files.iter().map(|file| file.id));
        let manifest = TableManifest { schema: change.as_schema(), files };
        let leader = |sim: &Sim| sim.with(|world| world.machines.leader().map(|(at, _)| at));
        let first_leader = leader(&self.sim);
        match self
            .request(ClientRequest::Publish {
                id,
                name: Some(table.into()),
                manifest,
                mode: SaveMode::Replace,
                scope: Default::default(),
            })
            .await
        {
            ClientReply::Refused(_) if !is_whole => _ = self.request(ClientRequest::Abandon(id)).await,
            // Unlike a job, an upload cannot make a file again when its holders die.
            ClientReply::Refused(failure) => {
                let has_lapsed = self.sim.now() >= began + LEASE_DURATION;
                let lacked_holders = |leader| {
                    let world = self.sim.world();
                    let is_heard = |holder: &&WorkerId| !world.was_silenced_since(**holder, leader, began);
                    copysets.iter().any(|holders| holders.iter().filter(is_heard).count() < 2)
                };
                let is_expected = has_lapsed || lacked_holders(leader(&self.sim));
                let was_cut_off = first_leader.is_some() && lacked_holders(first_leader);
                let has_lost_replicas = self.sim.with(|world| {
                    ids.iter().any(|&file| {
                        world.history.files[&file].losses > 0 && world.history.files[&file].fewest_left < 2
                    })
                });
                if !is_expected
                    && (was_cut_off || has_lost_replicas)
                    && may_start_again
                    && failure.cause == Cause::UploadGivenUp
                {
                    self.sim.world().recorder.count("uploads started again", id);
                    self.sim.world().checker().record_no_effect(change, "it was given up");
                    return true;
                }
                self.refused(change, &failure, is_expected);
            }
            _ => {
                self.sim.world().recorder.count("uploads published", format_args!("{change:?} to {table}"));
                self.sim.world().checker().record_effect(change);
            }
        }
        false
    }

    /// Stores a file, and lists the holders that took a replica. If they are too few, the cluster must refuse
    /// the file.
    pub fn put_file(&self, owner: JobId, content: Content, mut holders: Vec<WorkerId>) -> StoredFile {
        let mut world = self.sim.world();
        let id = world.new_file(owner, content, None);
        holders.retain(|&holder| match world.reachability(None, holder) {
            Reachability::Open(at) if world.machines[at].full == 0 => {
                world.store_file(at, id, owner);
                true
            }
            _ => false,
        });
        StoredFile { id, size: FILE_SIZE, rows: content.rows, holders }
    }

    async fn drop_table(&mut self, table: &str) {
        let (as_of, id) = (self.as_of().await, JobId(self.sim.world().random.random()));
        let change = self.sim.world().checker().begin_change(id, Some(table.into()), None);
        self.request(ClientRequest::DropTable { id, name: table.into(), as_of }).await;
        self.sim.world().recorder.count("tables dropped", table);
        self.sim.world().checker().record_effect(change);
    }
}
