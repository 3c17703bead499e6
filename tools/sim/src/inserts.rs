//! Clients that insert into one table and compact it, and the checks on what they read.
//!
//! Each insert and each compaction is a *write*, by a job or by an upload. A file holds part of one write, and a
//! compaction holds the inserts of the files that it read. So any list of files stands for a list of inserts. A read
//! of the table must have each insert that was confirmed or read before it began, and must have no insert twice.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidewater_control::protocol::{
    CatalogVersion, ClientReply, ClientRequest, JobSubmission, ReadTarget, ReaderId, UploadRequest,
};
use tidewater_types::{
    ByteCount, Failure, FailureKind, FileId, FileLocation, FilePositions, InputFile, JobId, JobPlan,
    SaveMode, StoredFile, TableManifest, TableState,
};

use crate::clients::Client;
use crate::executor::Sim;
use crate::history::History;
use crate::workload::{self, Content, FILE_SIZE, REPLICAS};
use crate::{InjectedBug, Invariant};

const TABLE: &str = "events";

#[derive(Default)]
pub struct Write {
    is_compaction: bool,
    /// The table files that it read. For a job, this and the next field come from the plan that its tasks got.
    inputs: Vec<FileId>,
    expected: Option<Vec<Content>>,
    /// When a client was first told of it, or first read it.
    seen: Option<Duration>,
    has_failed: bool,
}

impl Write {
    /// Records the plan of a job's task. The leader may have listed more files than the client saw.
    pub fn record_plan(&mut self, plan: &JobPlan) {
        let id = |file: InputFile| match file.location {
            FileLocation::Stored { id, .. } => Some(id),
            _ => None,
        };
        if self.expected.is_none() {
            self.inputs = plan.inputs[0].files.iter().filter_map(id).collect();
            self.expected = Some(workload::reference(plan));
        }
    }
}

struct Snapshot {
    version: CatalogVersion,
    manifest: TableManifest,
    reader: ReaderId,
}

pub struct Inserter {
    sim: Sim,
    client: Client,
}

impl Inserter {
    pub fn new(sim: Sim) -> Self {
        Self { client: Client::new(sim.clone()), sim }
    }

    pub async fn create_table(&mut self) {
        while !self.upload(None, SaveMode::Create).await {}
    }

    pub async fn run_workload(&mut self, until: Duration) {
        while self.sim.now() < until {
            let Some(mut snapshot) = self.read_table().await else { return };
            if self.sim.with(|world| world.scenario.has_swaps) && self.sim.chance(0.4) {
                self.swap(&mut snapshot).await;
                self.close(snapshot).await;
                self.sim.sleep_ms(0..2000).await;
                continue;
            }
            let is_compaction = self.sim.chance(0.3);
            let mode = match is_compaction {
                true => self.compaction_mode(&snapshot),
                false => SaveMode::Append { version: snapshot.version.0 },
            };
            let input = is_compaction.then_some(&snapshot);
            if self.sim.chance(0.5) {
                self.upload(input, mode).await;
            } else {
                self.run_job(input, mode, FilePositions::default()).await;
            }
            self.close(snapshot).await;
            self.sim.sleep_ms(0..2000).await;
        }
    }

    /// Compacts the first write, and some others. The snapshot is left with their files.
    async fn swap(&mut self, snapshot: &mut Snapshot) {
        let files = std::mem::take(&mut snapshot.manifest.files);
        let mode = SaveMode::Swap(TableState { version: snapshot.version.0, files: files.len() as u32 });
        let removed = {
            let world = &mut *self.sim.world();
            let bit = 1 << world.random.random_range(0..64);
            let side = |file: &StoredFile| world.history.files[&file.id].owner.0 & bit;
            let chosen = (0..).zip(files.iter().cloned()).filter(|(_, file)| side(file) == side(&files[0]));
            let positions: Vec<u32>;
            (positions, snapshot.manifest.files) = chosen.unzip();
            positions.into_iter().collect()
        };
        self.run_job(Some(snapshot), mode, removed).await;
    }

    fn compaction_mode(&self, Snapshot { version, manifest, .. }: &Snapshot) -> SaveMode {
        if self.sim.world().has_bug(InjectedBug::CompactionUnchecked) {
            return SaveMode::Replace;
        }
        SaveMode::ReplaceUnchanged(TableState { version: version.0, files: manifest.files.len() as u32 })
    }

    /// Reads and checks the table, and returns its files.
    pub async fn files(&mut self) -> Vec<StoredFile> {
        let Some(snapshot) = self.read_table().await else { return Vec::new() };
        self.close(snapshot).await.files
    }

    async fn read_table(&mut self) -> Option<Snapshot> {
        let asked = self.sim.now();
        let snapshot = self.open(ReadTarget::Table(TABLE.into())).await;
        let world = &mut *self.sim.world();
        let Some(snapshot) = snapshot else {
            world.recorder.violate(Invariant::Saved, format!("the table {TABLE} is missing"));
            return None;
        };
        let files = Vec::from_iter(snapshot.manifest.files.iter().map(|file| file.id));
        if let Err((invariant, detail)) = check_table(&mut world.history, &files, asked, world.now) {
            world.recorder.violate(invariant, detail);
        }
        Some(snapshot)
    }

    async fn open(&mut self, what: ReadTarget) -> Option<Snapshot> {
        let reader = ReaderId(self.sim.world().random.random());
        match self.client.request(ClientRequest::Open { what, reader }).await {
            ClientReply::Opened { version, manifest, .. } => Some(Snapshot { version, manifest, reader }),
            _ => None,
        }
    }

    async fn close(&mut self, Snapshot { version, manifest, reader }: Snapshot) -> TableManifest {
        self.client.request(ClientRequest::Close { version, reader }).await;
        manifest
    }

    /// Uploads an insert, or a compaction of `input`. Returns whether it was confirmed.
    async fn upload(&mut self, input: Option<&Snapshot>, mode: SaveMode) -> bool {
        let as_of = self.client.as_of().await;
        let id = JobId(self.sim.world().random.random());
        let count = self.sim.world().random.random_range(1..=3);
        let size = ByteCount(FILE_SIZE.0 * u64::from(count));
        let upload = UploadRequest { files: count, ..UploadRequest::new(id, as_of, REPLICAS, size) };
        let ClientReply::Copysets(copysets) = self.client.request(ClientRequest::Upload(upload)).await else {
            return false;
        };
        let contents = Vec::from_iter(
            copysets.iter().map(|_| Content { sum: self.sim.world().random.random(), rows: 1 }),
        );
        let store = |(&content, holders)| self.client.put_file(id, content, holders);
        let files = contents.iter().zip(copysets).map(store).collect();
        let inputs = input.iter().flat_map(|it| &it.manifest.files).map(|file| file.id).collect();
        let write =
            Write { is_compaction: input.is_some(), inputs, expected: Some(contents), ..Write::default() };
        self.sim.world().history.writes.insert(id, write);
        self.sim.sleep_ms(0..500).await;
        let manifest = TableManifest { schema: Default::default(), files };
        let publish = ClientRequest::Publish {
            id,
            name: Some(TABLE.into()),
            manifest,
            mode,
            scope: Default::default(),
        };
        if let ClientReply::Refused(failure) = self.client.request(publish).await {
            self.record_refusal(id, &failure);
            self.client.request(ClientRequest::Abandon(id)).await;
            return false;
        }
        self.record_success(id);
        true
    }

    async fn run_job(&mut self, input: Option<&Snapshot>, mode: SaveMode, removed: FilePositions) {
        let as_of = self.client.as_of().await;
        let submission = {
            let world = &mut *self.sim.world();
            let id = JobId(world.random.random());
            let manifest = input.map(|it| &it.manifest);
            let mut plan =
                workload::plan(&mut world.random, world.scenario.workers, manifest, Some(TABLE.into()));
            plan.destination.mode = mode;
            plan.destination.removed_files = removed;
            plan.peak_disk = workload::SMALL_JOB_DISK;
            plan.result_schema = id.0.to_le_bytes().to_vec().into();
            // A statement of one job lets the leader list the files, and a longer one lists them itself.
            if input.is_some() && !matches!(mode, SaveMode::Swap(_)) && world.chance(0.5) {
                plan.inputs[0].files = Default::default();
            }
            world.history.writes.insert(id, Write { is_compaction: input.is_some(), ..Write::default() });
            let reads = vec![input.map(|it| it.version)];
            JobSubmission { id, fingerprint: None, as_of, reads, plan, metadata: Default::default() }
        };
        let id = submission.id;
        if let ClientReply::Refused(failure) = self.client.request(ClientRequest::Submit(submission)).await {
            return self.record_refusal(id, &failure);
        }
        match self.wait_for_end(id).await {
            Ok(()) => self.record_success(id),
            Err(failure) => return self.record_failure(id, &failure),
        }
        if let SaveMode::Swap(_) = mode {
            self.sim.world().recorder.count("swaps confirmed", id);
        }
        if input.is_some() {
            // Other clients insert into the job's table in the meantime.
            self.sim.sleep_ms(0..2000).await;
            self.check_result(id).await;
        }
    }

    async fn wait_for_end(&mut self, id: JobId) -> Result<(), Failure> {
        loop {
            let ClientReply::Job(report) = self.client.request(ClientRequest::Watch(id)).await else {
                let detail = format!("job {id} was accepted, and is now unknown");
                self.sim.world().recorder.violate(Invariant::Saved, detail.clone());
                return Err(Failure::internal(detail));
            };
            if report.state.has_ended() {
                return report.error.map_or(Ok(()), Err);
            }
        }
    }

    /// The result may be gone, because another compaction may have replaced it.
    async fn check_result(&mut self, id: JobId) {
        let Some(result) = self.open(ReadTarget::Result(id)).await else { return };
        let files = Vec::from_iter(self.close(result).await.files.iter().map(|file| file.id));
        let world = &mut *self.sim.world();
        world.recorder.count("results of compactions read", id);
        if writes_of(&world.history, &files) != Ok(vec![id]) {
            world
                .recorder
                .violate(Invariant::Exact, format!("the result of {id} has other rows than its own"));
        }
    }

    fn record_success(&self, id: JobId) {
        let world = &mut *self.sim.world();
        let write = world.history.writes.get_mut(&id).expect("it was begun");
        write.seen.get_or_insert(world.now);
        let what = if write.is_compaction { "compactions confirmed" } else { "inserts confirmed" };
        world.recorder.count(what, id);
    }

    /// A refusal is final only if no duplicate of the request can still be accepted.
    fn record_refusal(&self, id: JobId, failure: &Failure) {
        self.sim.world().recorder.count("writes refused", format_args!("{id}: {failure}"));
        if self.client.was_delivered_once() {
            self.record_no_effect(id);
        }
    }

    fn record_failure(&self, id: JobId, failure: &Failure) {
        self.record_no_effect(id);
        let world = &mut *self.sim.world();
        let lacked_input = world.history.jobs.get(&id).is_some_and(|job| job.lacked_input);
        match failure.kind {
            FailureKind::Data => {
                world.recorder.count("jobs that lost a conflict", format_args!("{id}: {failure}"))
            }
            FailureKind::Faults if lacked_input || world.may_have_lost_majority() => {}
            _ => world
                .recorder
                .violate(Invariant::Ends, format!("job {id} failed without good cause: {failure}")),
        }
    }

    fn record_no_effect(&self, id: JobId) {
        let world = &mut *self.sim.world();
        let write = world.history.writes.get_mut(&id).expect("it was begun");
        write.has_failed = true;
        if write.seen.is_some() {
            world.recorder.violate(Invariant::AtMostOnce, format!("{id} was read, and has then failed"));
        }
    }
}

/// Returns the writes that the files consist of, in order, or else one that they have only part of.
fn writes_of(history: &History, files: &[FileId]) -> Result<Vec<JobId>, JobId> {
    let records = Vec::from_iter(files.iter().map(|file| &history.files[file]));
    let mut writes = Vec::new();
    for records in records.chunk_by(|a, b| a.owner == b.owner) {
        let owner = records[0].owner;
        let ranges = records.chunk_by(|a, b| a.range.is_some() && a.range == b.range);
        let contents =
            Vec::from_iter(ranges.map(|files| files.iter().map(|file| file.content).sum::<Content>()));
        if history.writes[&owner].expected != Some(contents) {
            return Err(owner);
        }
        writes.push(owner);
    }
    Ok(writes)
}

/// Checks a read of the table that was sent at `asked`, and records what it has shown.
fn check_table(
    history: &mut History,
    files: &[FileId],
    asked: Duration,
    now: Duration,
) -> Result<(), (Invariant, String)> {
    let mut found = BTreeSet::new();
    let mut lists = vec![files.to_vec()];
    while let Some(files) = lists.pop() {
        let writes = writes_of(history, &files)
            .map_err(|id| (Invariant::Exact, format!("the rows of {id} differ from the reference")))?;
        for id in writes {
            let write = history.writes.get_mut(&id).expect("it was begun");
            if write.has_failed || !found.insert(id) {
                return Err((
                    Invariant::AtMostOnce,
                    format!("{TABLE} has {id} twice, or although it failed"),
                ));
            }
            write.seen.get_or_insert(now);
            lists.push(write.inputs.clone());
        }
    }
    let is_required = |write: &Write| !write.is_compaction && write.seen.is_some_and(|seen| seen < asked);
    match history.writes.iter().find(|(id, write)| is_required(write) && !found.contains(id)) {
        Some((id, _)) => {
            Err((Invariant::Saved, format!("the confirmed insert {id} is missing from {TABLE}")))
        }
        None => Ok(()),
    }
}
