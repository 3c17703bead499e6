//! Fuzz targets for control messages, and for a cluster's handling of arbitrary client requests.

use std::ops::Range;
use std::time::Duration;

use tidewater_consensus::ConsensusConfig;
use tidewater_control::protocol::{
    CatalogVersion, ClientReply, ClientRequest, FoundingRequest, JobSubmission, NameLookup, NameRequest,
    ReadTarget, ReaderId, UploadRequest,
};
use tidewater_control::{CallId, ControlAction, ControlEvent, ControlMessage, ControlPlane, WorkerResources};
use tidewater_types::format::{self, FormatVersion, decode_untrusted};
use tidewater_types::*;

use crate::encode;
use crate::table::manifest;

const MEMORY_CAP: ByteCount = ByteCount::mib(64);
const TICK: Duration = Duration::from_millis(100);
/// This limit leaves a job with very many tasks unfinished, so that each input ends quickly.
const MAX_ACTIONS_PER_TICK: usize = 500;
const MAX_REQUESTS: usize = 32;
/// The table that a conversation publishes first has one of these versions.
const TABLE_VERSIONS: Range<u64> = 4..12;

/// Three workers on virtual time, whose tasks all succeed at once.
struct Cluster {
    workers: Vec<ControlPlane>,
    now: Duration,
    /// Every message and reply so far.
    frames: Vec<Vec<u8>>,
    replies: Vec<ClientReply>,
}

impl Cluster {
    fn start() -> Self {
        let worker = |at: u64| {
            let address = at.to_string();
            let metadata = at.to_string();
            let me =
                Member { id: WorkerId(0), address, failure_domain: metadata, memory: MEMORY_CAP, cores: 1 };
            let config = ConsensusConfig::new(me, (0..3).map(|peer| peer.to_string()).collect(), at);
            let mut control = ControlPlane::new(config, None, Duration::ZERO);
            let vitals =
                WorkerResources { device: at, free_disk: ByteCount(1 << 40), ..WorkerResources::default() };
            control.handle(Duration::ZERO, ControlEvent::Resources(vitals));
            control
        };
        let mut cluster = Self {
            workers: (0..3).map(worker).collect(),
            now: Duration::ZERO,
            frames: Vec::new(),
            replies: Vec::new(),
        };
        let founders = (0..3).map(|at| at.to_string()).collect();
        let request = ClientRequest::Found(FoundingRequest { founders, is_temporary: false });
        cluster.workers[0].handle(cluster.now, ControlEvent::Request { call_id: CallId(0), request });
        (0..30).for_each(|_| cluster.tick());
        cluster
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.workers.iter_mut().for_each(|worker| worker.handle(self.now, ControlEvent::Timeout));
        for _ in 0..MAX_ACTIONS_PER_TICK {
            let next = self.workers.iter_mut().enumerate().find_map(|(at, it)| Some((at, it.poll_action()?)));
            let Some((at, action)) = next else { return };
            if let Some((to, event)) = self.perform(at, action) {
                self.workers[to].handle(self.now, event);
            }
        }
    }

    fn perform(&mut self, at: usize, action: ControlAction) -> Option<(usize, ControlEvent)> {
        match action {
            ControlAction::Send { to, message } => {
                self.frames.push(frame_of(&message));
                Some((to.parse().ok()?, ControlEvent::Message(message)))
            }
            ControlAction::Reply { reply, .. } => {
                self.frames.push(encode(&reply));
                self.replies.push(reply);
                None
            }
            ControlAction::WriteLog(_) => Some((at, ControlEvent::LogWritten)),
            ControlAction::StartAttempt { task: task @ TaskDescription { job, attempt, .. }, .. } => {
                let output = TaskOutput::new(&task, task.coverage.clone(), Vec::new(), TaskStats::default());
                Some((at, ControlEvent::AttemptEnded { job, attempt, result: Ok(output) }))
            }
            _ => None,
        }
    }

    fn handle_requests(&mut self, conversation: &[u8]) {
        let requests: Vec<ClientRequest> = decode_untrusted(conversation, MEMORY_CAP).unwrap_or_default();
        for (call_id, request) in (0..).map(CallId).zip(requests).take(MAX_REQUESTS) {
            for worker in &mut self.workers {
                if let ClientRequest::Publish { id, manifest, .. } = &request {
                    for file in &manifest.files {
                        worker.handle(self.now, ControlEvent::FileStored { file: file.id, owner: *id });
                    }
                }
                worker.handle(self.now, ControlEvent::Request { call_id, request: request.clone() });
            }
            self.tick();
        }
        (0..20).for_each(|_| self.tick());
    }
}

pub fn serve(conversation: &[u8]) {
    if decode_untrusted::<Vec<ClientRequest>>(conversation, MEMORY_CAP).is_ok() {
        Cluster::start().handle_requests(conversation);
    }
}

pub fn conversations() -> Vec<Vec<u8>> {
    let id = JobId(1);
    let as_of = CatalogVersion(0);
    let reader = ReaderId(1);
    let upload =
        ClientRequest::Upload(UploadRequest { files: 2, ..UploadRequest::new(id, as_of, 3, ByteCount(9)) });
    let put = [
        upload,
        ClientRequest::Publish {
            id,
            name: Some("t".into()),
            manifest: manifest(),
            mode: tidewater_types::SaveMode::Replace,
            scope: Default::default(),
        },
    ];
    let open = ClientRequest::Open { what: ReadTarget::Table("t".into()), reader };
    let read = TABLE_VERSIONS
        .map(|version| ClientRequest::Submit(submission(version, Some(CatalogVersion(version)), Vec::new())));
    let file =
        |location| InputFile { split_offsets: vec![1000], ..InputFile::new(location, ByteCount(3000)) };
    let path = file(FileLocation::Path { path: "/t".into(), modified_ns: 1 });
    let stored = file(FileLocation::Stored { id: FileId(1), holders: vec![WorkerId(1), WorkerId(2)] });
    let job = JobId(2);
    let asked = [
        ClientRequest::Watch(job),
        ClientRequest::Open { what: ReadTarget::Result(job), reader },
        ClientRequest::Jobs,
    ];
    let ended = [
        ClientRequest::Cancel(job),
        ClientRequest::Release(job),
        ClientRequest::Abandon(id),
        ClientRequest::Cluster,
    ];
    let dropped = [ClientRequest::DropTable { id: JobId(3), name: "t".into(), as_of }, ClientRequest::Tables];
    let leaving = [ClientRequest::Drain(WorkerId(1)), ClientRequest::Remove(WorkerId(2))];
    let conversations: [Vec<ClientRequest>; 6] = [
        put.iter().cloned().chain([open.clone()]).chain(read).chain(dropped).collect(),
        [ClientRequest::Submit(submission(2, None, vec![path.clone(), stored]))]
            .into_iter()
            .chain(asked.clone())
            .chain(ended.clone())
            .collect(),
        [small_query(path)].into_iter().chain(asked).chain(ended).collect(),
        put.iter()
            .cloned()
            .chain([open.clone()])
            .chain(TABLE_VERSIONS.map(swap))
            .chain([open.clone()])
            .collect(),
        put.iter().cloned().chain([open]).chain(name_changes()).collect(),
        put.into_iter().chain(leaving).collect(),
    ];
    let encoded: Vec<_> = conversations.iter().map(encode).collect();
    assert!(encoded.iter().all(|it| decode_untrusted::<Vec<ClientRequest>>(it, MEMORY_CAP).is_ok()));
    encoded
}

fn small_query(file: InputFile) -> ClientRequest {
    let mut query = JobSubmission { fingerprint: None, ..submission(2, None, vec![file]) };
    query.plan.destination.table = None;
    ClientRequest::SubmitQuery(query)
}

/// Removes the first of the table's two files.
fn swap(version: u64) -> ClientRequest {
    let mut change = submission(version, Some(CatalogVersion(version)), Vec::new());
    change.plan.destination = OutputDestination {
        mode: SaveMode::Swap(TableState { version, files: 2 }),
        removed_files: [0].into_iter().collect(),
        ..OutputDestination::new(Some("t".into()), 3)
    };
    ClientRequest::Submit(change)
}

fn name_changes() -> impl Iterator<Item = ClientRequest> {
    let define = |definition| NameAction::Define { definition, replaces: false };
    let changes = [
        ("s", define(Definition::Schema)),
        ("s.v", define(Definition::View("FROM t".into()))),
        ("t", NameAction::Rename { to: "s.t".into() }),
        ("s.v", NameAction::Rename { to: "t".into() }),
        ("s", NameAction::Drop { kind: ObjectKind::Schema, cascades: true }),
    ];
    let request = |(id, (name, action)): (u64, (&str, NameAction))| {
        let change = NameChange { name: name.into(), action };
        let request = NameRequest {
            id: JobId(id),
            as_of: CatalogVersion(0),
            change,
            scope: Default::default(),
            finishes: None,
        };
        ClientRequest::ChangeName(request.into())
    };
    let lookup = NameLookup { session: None, names: vec!["t".into(), "s.t".into()] };
    let reads = [
        ClientRequest::KeepSchema("s".into()),
        ClientRequest::Resolve(lookup),
        ClientRequest::RequestState(JobId(1)),
        ClientRequest::Definitions(None),
    ];
    (10..).zip(changes).map(request).chain(reads)
}

fn submission(id: u64, reads: Option<CatalogVersion>, files: Vec<InputFile>) -> JobSubmission {
    let grid = vec![MergeLevel { parts: 2, fan_in: 2, batch_pieces: 3 }];
    let exchange = |ranges, merges| Exchange {
        name: "group".into(),
        ranges,
        merges,
        is_reduce_side_merge: false,
        is_splittable: false,
        waves: None,
    };
    let plan = JobPlan {
        stages: StagePlan::chain(1, 2),
        sql: "SELECT".into(),
        inputs: vec![JobInput::new(InputFormat::Csv, files.into_iter().collect(), ByteCount(1000))],
        side_inputs: Vec::new(),
        exchanges: vec![exchange(4, grid), exchange(1, Vec::new())],
        extension: None,
        physical_plan: Default::default(),
        result_schema: Default::default(),
        destination: OutputDestination {
            scope: Default::default(),
            table: Some("totals".into()),
            replicas: 3,
            mode: tidewater_types::SaveMode::Replace,
            removed_files: Default::default(),
            expected_rows: None,
            accepts_existing: false,
            is_direct: false,
            may_restart: false,
        },
        work_factor: 1,
        time_limit_s: None,
        room_for_plans: ByteCount::mib(4),
        peak_disk: ByteCount(100),
        estimates: Default::default(),
    };
    JobSubmission {
        id: JobId(id),
        fingerprint: Some(Default::default()),
        as_of: CatalogVersion(0),
        reads: vec![reads],
        plan,
        metadata: Default::default(),
    }
}

fn frame_of(message: &ControlMessage) -> Vec<u8> {
    message.encode(FormatVersion::NEWEST).expect("the newest version holds any message").concat()
}

/// Checks that any message that decodes is encoded to stable bytes.
pub fn decode(frame: &[u8]) {
    if let Ok(message) = ControlMessage::decode(frame.to_vec().into()) {
        let again = frame_of(&message);
        assert_eq!(ControlMessage::decode(again.clone().into()).map(|it| frame_of(&it)), Ok(again));
    }
    let _ = (decode_untrusted::<ClientRequest>(frame, MEMORY_CAP), format::decode::<ClientReply>(frame));
}

/// One frame of each size.
pub fn messages() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::start();
    conversations().iter().for_each(|conversation| cluster.handle_requests(conversation));
    cluster.frames.sort_by_key(Vec::len);
    cluster.frames.dedup_by_key(|frame| frame.len());
    cluster.frames
}

#[test]
fn the_seeds_reach_a_swap_a_rename_and_an_unlogged_result() {
    let replies = Vec::from_iter(conversations().iter().flat_map(|conversation| {
        let mut cluster = Cluster::start();
        cluster.handle_requests(conversation);
        cluster.replies
    }));
    let has = |is_wanted: fn(&ClientReply) -> bool| replies.iter().any(is_wanted);
    assert!(has(|it| matches!(it, ClientReply::Opened { manifest, .. } if manifest.files.len() == 1)));
    assert!(has(|it| matches!(it, ClientReply::Definitions(all) if all.iter().map(|it| &it.0).eq(["t"]))));
    assert!(has(|it| matches!(it, ClientReply::UnloggedResult(_))));
}
