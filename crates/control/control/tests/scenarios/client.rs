//! What a client does, in as few words as a test can say it.

use bytes::Bytes;
use tidewater_control::protocol::{
    Cluster, Readable, Reader, Reply, Request, Submission, Upload, Version, WorkerState,
};
use tidewater_control::{Event, Ticket};
use tidewater_types::{
    ByteCount, OutputDestination, Exchange, FileId, InputFormat, JobInput, InputFile, JobId, JobPlan, JobReport, JobState,
    FileLocation, TableManifest, StoredFile, WorkerId,
};

use crate::world::{SECOND, World};

pub const READER: Reader = Reader(7);

pub fn plan(splits: u64, task_ms: u32, table: Option<&str>) -> JobPlan {
    let size = ByteCount::mib(1);
    let file = InputFile {
        location: FileLocation::Path { path: "input".into(), modified_ns: 0 },
        size: ByteCount(size.0 * splits),
        split_offsets: Vec::new(),
    };
    JobPlan {
        sql: task_ms.to_string(),
        input: JobInput {
            format: InputFormat::Parquet,
            files: [file].into_iter().collect(),
            split_size: size,
            partition_columns: Default::default(),
        },
        exchanges: vec![Exchange {
            name: "group".into(),
            ranges: splits.min(4) as u32,
            merges: Vec::new(),
            is_reduce_side_merge: false,
            is_splittable: false,
        }],
        physical_plan: Bytes::new(),
        result_schema: Bytes::new(),
        destination: OutputDestination { table: table.map(String::from), replicas: 3 },
        grouping_sets: 1,
        peak_disk: size,
        estimates: Default::default(),
    }
}

impl World {
    pub fn send_request(&mut self, at: usize, request: Request) -> Ticket {
        let ticket = Ticket(self.fresh());
        self.give(at, Event::Request { ticket, request });
        ticket
    }

    #[track_caller]
    pub fn reply(&mut self, ticket: Ticket) -> Reply {
        self.until(15 * SECOND, |world| world.replies.contains_key(&ticket));
        self.replies[&ticket].clone()
    }

    /// Asks whoever leads, until there is an answer.
    #[track_caller]
    pub fn ask(&mut self, request: Request) -> Reply {
        for _ in 0..20 {
            self.until(30 * SECOND, |world| world.leader().is_some());
            let ticket = self.send_request(self.leader().unwrap(), request.clone());
            match self.reply(ticket) {
                Reply::NotLeader { .. } => self.pass(SECOND / 10),
                reply => return reply,
            }
        }
        panic!("nobody answers {request:?}")
    }

    pub fn cluster(&mut self) -> Cluster {
        let Reply::Cluster(cluster) = self.ask(Request::Cluster) else { panic!() };
        cluster
    }

    pub fn state_of(&mut self, id: WorkerId) -> Option<WorkerState> {
        self.cluster().workers.iter().find(|worker| worker.member.id == id).map(|worker| worker.state)
    }

    #[track_caller]
    pub fn wait_until_up(&mut self, count: usize) {
        let up = |world: &mut Self| {
            world.cluster().workers.iter().filter(|it| it.state == WorkerState::Up).count()
        };
        self.until(20 * SECOND, |world| up(world) == count);
    }

    pub fn submission(&mut self, plan: JobPlan) -> Submission {
        Submission {
            id: JobId(self.fresh()),
            fingerprint: None,
            as_of: self.cluster().as_of,
            reads: None,
            plan,
            label: Default::default(),
        }
    }

    pub fn submit(&mut self, plan: JobPlan) -> JobId {
        let submission = self.submission(plan);
        assert_eq!(self.ask(Request::Submit(submission.clone())), Reply::Done);
        submission.id
    }

    pub fn report(&mut self, request: Request) -> JobReport {
        match self.ask(request) {
            Reply::Job(report) => *report,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn finish(&mut self, job: JobId) -> JobReport {
        let is_open = |report: JobReport| matches!(report.state, JobState::Queued | JobState::Running);
        self.until(200 * SECOND, |world| !is_open(world.report(Request::Watch(job))));
        let report = self.report(Request::Job(job));
        assert_eq!(report.state, JobState::Succeeded, "{:?}", report.error);
        report
    }

    /// Stores the files of an upload, and does not publish them.
    pub fn upload(&mut self, files: u32) -> (JobId, TableManifest) {
        let (id, as_of) = (JobId(self.fresh()), self.cluster().as_of);
        let upload = Upload { id, as_of, copies: 3, size: ByteCount(100), first_file: 0, files };
        let Reply::Copysets(copysets) = self.ask(Request::Upload(upload)) else { panic!() };
        let store = |holders: Vec<WorkerId>| {
            let file = FileId(self.fresh());
            holders.iter().for_each(|&holder| self.store(self.place_of(holder), file, id));
            StoredFile { id: file, size: ByteCount(100), rows: 1, holders }
        };
        (id, TableManifest { schema: Bytes::new(), files: copysets.into_iter().map(store).collect() })
    }

    pub fn put(&mut self, name: &str, files: u32) -> TableManifest {
        let (id, manifest) = self.upload(files);
        assert_eq!(
            self.ask(Request::Publish { id, name: name.into(), manifest: manifest.clone() }),
            Reply::Done
        );
        manifest
    }

    pub fn open(&mut self, name: &str) -> Option<(Version, TableManifest)> {
        match self.ask(Request::Open { what: Readable::Table(name.into()), reader: READER }) {
            Reply::Opened { version, manifest } => Some((version, manifest)),
            _ => None,
        }
    }

    pub fn drop_request(&mut self, name: &str) -> Request {
        Request::DropTable { id: JobId(self.fresh()), name: name.into(), as_of: self.cluster().as_of }
    }

    /// Submits a job with one split for each file of a table.
    pub fn scan(&mut self, name: &str, task_ms: u32) -> JobId {
        let (version, manifest) = self.open(name).unwrap();
        let mut submission = self.submission(plan(1, task_ms, None));
        let input = |file: StoredFile| InputFile {
            location: FileLocation::Stored { id: file.id, holders: file.holders },
            size: submission.plan.input.split_size,
            split_offsets: Vec::new(),
        };
        submission.plan.input.files = manifest.files.into_iter().map(input).collect();
        submission.reads = Some(version);
        assert_eq!(self.ask(Request::Submit(submission.clone())), Reply::Done);
        self.ask(Request::Close { version, reader: READER });
        submission.id
    }

    pub fn is_whole(&self, table: &TableManifest) -> bool {
        table.files.iter().all(|file| self.copies(file.id) == 3)
    }
}
