//! Control messages, and what a cluster does with whatever its clients ask.

use std::time::Duration;

use tidewater_consensus::Config;
use tidewater_control::protocol::{Readable, Reader, Reply, Request, Submission, Upload, Version};
use tidewater_control::{Action, Control, Event, Message, Ticket, Vitals};
use tidewater_types::*;

use crate::encode;
use crate::table::manifest;

const MEMORY_CAP: ByteCount = ByteCount::mib(64);
const TICK: Duration = Duration::from_millis(100);
/// A job of very many tasks is left unfinished.
const MAX_ACTIONS_PER_TICK: usize = 500;
const MAX_REQUESTS: usize = 32;

/// Three workers on virtual time, whose tasks all succeed at once.
struct Cluster {
    workers: Vec<Control>,
    now: Duration,
    /// Every message and reply so far.
    frames: Vec<Vec<u8>>,
}

impl Cluster {
    fn start() -> Self {
        let worker = |at: u64| {
            let (address, label) = (at.to_string(), at.to_string());
            let me = Member { id: WorkerId(0), address, failure_domain: label, memory: MEMORY_CAP, cores: 1 };
            let config = Config::new(me, (0..3).map(|peer| peer.to_string()).collect(), at);
            let mut control = Control::new(config, None, Duration::ZERO);
            let vitals = Vitals { device: at, free_disk: ByteCount(1 << 40), ..Vitals::default() };
            control.handle(Duration::ZERO, Event::Vitals(vitals));
            control
        };
        let mut cluster =
            Self { workers: (0..3).map(worker).collect(), now: Duration::ZERO, frames: Vec::new() };
        (0..30).for_each(|_| cluster.tick());
        cluster
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.workers.iter_mut().for_each(|worker| worker.handle(self.now, Event::Timeout));
        for _ in 0..MAX_ACTIONS_PER_TICK {
            let next = self.workers.iter_mut().enumerate().find_map(|(at, it)| Some((at, it.poll_action()?)));
            let Some((at, action)) = next else { return };
            if let Some((to, event)) = self.perform(at, action) {
                self.workers[to].handle(self.now, event);
            }
        }
    }

    fn perform(&mut self, at: usize, action: Action) -> Option<(usize, Event)> {
        match action {
            Action::Send { to, message } => {
                self.frames.push(message.encode().concat());
                Some((to.parse().ok()?, Event::Message(message)))
            }
            Action::Reply { reply, .. } => {
                self.frames.push(encode(&reply));
                None
            }
            Action::Write(_) => Some((at, Event::Written)),
            Action::Start { task: task @ TaskDescription { job, attempt, .. }, .. } => {
                let sealed = TaskOutput::new(&task, task.coverage.clone(), Vec::new(), TaskStats::default());
                Some((at, Event::AttemptEnded { job, attempt, result: Ok(sealed) }))
            }
            _ => None,
        }
    }

    fn handle_requests(&mut self, conversation: &[u8]) {
        let requests: Vec<Request> = decode_untrusted(conversation, MEMORY_CAP).unwrap_or_default();
        for (ticket, request) in (0..).map(Ticket).zip(requests).take(MAX_REQUESTS) {
            for worker in &mut self.workers {
                worker.handle(self.now, Event::Request { ticket, request: request.clone() });
            }
            self.tick();
        }
        (0..20).for_each(|_| self.tick());
    }
}

pub fn serve(conversation: &[u8]) {
    if decode_untrusted::<Vec<Request>>(conversation, MEMORY_CAP).is_ok() {
        Cluster::start().handle_requests(conversation);
    }
}

pub fn conversations() -> Vec<Vec<u8>> {
    let (id, as_of, reader) = (JobId(1), Version(0), Reader(1));
    let upload =
        Request::Upload(Upload { id, as_of, copies: 3, size: ByteCount(9), first_file: 0, files: 2 });
    let put = [upload, Request::Publish { id, name: "t".into(), manifest: manifest() }];
    let open = Request::Open { what: Readable::Table("t".into()), reader };
    let read = (4..12).map(|version| submit(version, Some(Version(version)), Vec::new()));
    let file = |location| InputFile { location, size: ByteCount(3000), split_offsets: vec![1000] };
    let path = file(FileLocation::Path { path: "/t".into(), modified_ns: 1 });
    let stored = file(FileLocation::Stored { id: FileId(1), holders: vec![WorkerId(1), WorkerId(2)] });
    let job = JobId(2);
    let asked = [Request::Watch(job), Request::Open { what: Readable::Result(job), reader }, Request::Jobs];
    let ended = [Request::Cancel(job), Request::Release(job), Request::Abandon(id), Request::Cluster];
    let dropped = [Request::DropTable { id: JobId(3), name: "t".into(), as_of }, Request::Tables];
    let leaving = [Request::Drain(WorkerId(1)), Request::Remove(WorkerId(2))];
    let conversations: [Vec<Request>; 3] = [
        put.iter().cloned().chain([open]).chain(read).chain(dropped).collect(),
        [submit(2, None, vec![path, stored])].into_iter().chain(asked).chain(ended).collect(),
        put.into_iter().chain(leaving).collect(),
    ];
    let encoded: Vec<_> = conversations.iter().map(encode).collect();
    assert!(encoded.iter().all(|it| decode_untrusted::<Vec<Request>>(it, MEMORY_CAP).is_ok()));
    encoded
}

fn submit(id: u64, reads: Option<Version>, files: Vec<InputFile>) -> Request {
    let grid = vec![MergeLevel { parts: 2, fan_in: 2, batch_pieces: 3 }];
    let exchange = |ranges, merges| Exchange {
        name: "group".into(),
        ranges,
        merges,
        is_reduce_side_merge: false,
        is_splittable: false,
    };
    let plan = JobPlan {
        sql: "SELECT".into(),
        input: JobInput {
            format: InputFormat::Csv,
            files: files.into_iter().collect(),
            split_size: ByteCount(1000),
            partition_columns: Default::default(),
        },
        exchanges: vec![exchange(4, grid), exchange(1, Vec::new())],
        physical_plan: Default::default(),
        result_schema: Default::default(),
        destination: OutputDestination { table: Some("totals".into()), replicas: 3 },
        grouping_sets: 1,
        peak_disk: ByteCount(100),
        estimates: Default::default(),
    };
    Request::Submit(Submission {
        id: JobId(id),
        fingerprint: Some(Default::default()),
        as_of: Version(0),
        reads,
        plan,
        label: Default::default(),
    })
}

/// Whatever is understood must come out the same when it is passed on.
pub fn decode(frame: &[u8]) {
    if let Some(message) = Message::decode(frame.to_vec().into()) {
        let again = message.encode().concat();
        assert_eq!(Message::decode(again.clone().into()).map(|it| it.encode().concat()), Some(again));
    }
    let _ = (decode_untrusted::<Request>(frame, MEMORY_CAP), postcard::from_bytes::<Reply>(frame));
}

/// One frame of each size.
pub fn messages() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::start();
    conversations().iter().for_each(|conversation| cluster.handle_requests(conversation));
    cluster.frames.sort_by_key(Vec::len);
    cluster.frames.dedup_by_key(|frame| frame.len());
    cluster.frames
}
