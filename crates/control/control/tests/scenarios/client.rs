//! Helpers that make client requests to a test cluster.

use bytes::Bytes;
use tidewater_control::protocol::{
    CatalogVersion, ClientReply, ClientRequest, ClusterStatus, JobSubmission, ReadTarget, ReaderId,
    UploadRequest, WorkerLiveness,
};
use tidewater_control::{CallId, ControlEvent};
use tidewater_types::{
    ByteCount, Exchange, FileId, FileLocation, InputFile, InputFormat, JobId, JobInput, JobPlan, JobReport,
    JobState, OutputDestination, SaveMode, StagePlan, StoredFile, TableManifest, WorkerId,
};

use crate::cluster::{SECOND, TestCluster};

/// 900 KiB that cannot be compressed, which is a third of a small worker's catalog.
pub fn wide_schema() -> Bytes {
    (0..900u64 << 7).flat_map(|n| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()).to_le_bytes()).collect()
}

pub const READER: ReaderId = ReaderId(7);

pub fn plan(splits: u64, task_ms: u32, table: Option<&str>) -> JobPlan {
    let size = ByteCount::mib(1);
    let file = InputFile::new(
        FileLocation::Path { path: "input".into(), modified_ns: 0 },
        ByteCount(size.0 * splits),
    );
    JobPlan {
        stages: StagePlan::chain(1, 1),
        sql: task_ms.to_string(),
        inputs: vec![JobInput::new(InputFormat::Parquet, [file].into_iter().collect(), size)],
        side_inputs: Vec::new(),
        exchanges: vec![Exchange {
            name: "group".into(),
            ranges: splits.min(4) as u32,
            merges: Vec::new(),
            is_reduce_side_merge: false,
            is_splittable: false,
            waves: None,
        }],
        extension: None,
        physical_plan: Bytes::new(),
        result_schema: Bytes::new(),
        destination: OutputDestination::new(table.map(String::from), 3),
        work_factor: 1,
        time_limit_s: None,
        room_for_plans: ByteCount::mib(4),
        peak_disk: size,
        estimates: Default::default(),
    }
}

impl TestCluster {
    pub fn send_request(&mut self, index: usize, request: ClientRequest) -> CallId {
        let call_id = CallId(self.next_id());
        self.inject(index, ControlEvent::Request { call_id, request });
        call_id
    }

    #[track_caller]
    pub fn reply(&mut self, call_id: CallId) -> ClientReply {
        self.run_until(15 * SECOND, |cluster| cluster.replies.contains_key(&call_id));
        self.replies[&call_id].clone()
    }

    /// Sends a request to the current leader, and retries until one answers.
    #[track_caller]
    pub fn request(&mut self, request: ClientRequest) -> ClientReply {
        for _ in 0..20 {
            self.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
            let call_id = self.send_request(self.leader().unwrap(), request.clone());
            match self.reply(call_id) {
                ClientReply::NotLeader { .. } => self.run_for(SECOND / 10),
                reply => return reply,
            }
        }
        panic!("nobody answers {request:?}")
    }

    pub fn cluster_status(&mut self) -> ClusterStatus {
        let ClientReply::Cluster(cluster_status) = self.request(ClientRequest::Cluster) else { panic!() };
        cluster_status
    }

    pub fn state_of(&mut self, id: WorkerId) -> Option<WorkerLiveness> {
        self.cluster_status().workers.iter().find(|worker| worker.member.id == id).map(|worker| worker.state)
    }

    #[track_caller]
    pub fn wait_until_up(&mut self, count: usize) {
        let up = |cluster: &mut Self| {
            cluster.cluster_status().workers.iter().filter(|it| it.state == WorkerLiveness::Up).count()
        };
        self.run_until(20 * SECOND, |cluster| up(cluster) == count);
    }

    pub fn submission(&mut self, plan: JobPlan) -> JobSubmission {
        JobSubmission {
            id: JobId(self.next_id()),
            fingerprint: None,
            as_of: self.cluster_status().as_of,
            reads: Vec::new(),
            plan,
            metadata: Default::default(),
        }
    }

    pub fn submit(&mut self, plan: JobPlan) -> JobId {
        let submission = self.submission(plan);
        assert_eq!(self.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
        submission.id
    }

    pub fn report(&mut self, request: ClientRequest) -> JobReport {
        match self.request(request) {
            ClientReply::Job(report) => *report,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn finish(&mut self, job: JobId) -> JobReport {
        let is_open = |report: JobReport| matches!(report.state, JobState::Queued | JobState::Running);
        self.run_until(200 * SECOND, |cluster| !is_open(cluster.report(ClientRequest::Watch(job))));
        let report = self.report(ClientRequest::Job(job));
        assert_eq!(report.state, JobState::Succeeded, "{:?}", report.error);
        report
    }

    /// Stores the files of an upload, and does not publish them.
    pub fn upload(&mut self, files: u32) -> (JobId, TableManifest) {
        self.upload_replicas(files, 3)
    }

    pub fn upload_replicas(&mut self, files: u32, replicas: u8) -> (JobId, TableManifest) {
        let (id, as_of) = (JobId(self.next_id()), self.cluster_status().as_of);
        let upload = UploadRequest { files, ..UploadRequest::new(id, as_of, replicas, ByteCount(100)) };
        let ClientReply::Copysets(copysets) = self.request(ClientRequest::Upload(upload)) else { panic!() };
        let store = |holders: Vec<WorkerId>| {
            let file = FileId(self.next_id());
            holders.iter().for_each(|&holder| self.store(self.index_of(holder), file, id));
            StoredFile { id: file, size: ByteCount(100), rows: 1, holders }
        };
        (id, TableManifest { schema: Bytes::new(), files: copysets.into_iter().map(store).collect() })
    }

    pub fn put(&mut self, name: &str, files: u32) -> TableManifest {
        let (id, manifest) = self.upload(files);
        assert_eq!(self.publish(id, name, manifest.clone()), ClientReply::Done);
        manifest
    }

    pub fn publish(&mut self, id: JobId, name: &str, manifest: TableManifest) -> ClientReply {
        self.request(ClientRequest::Publish {
            id,
            name: Some(name.into()),
            manifest,
            mode: SaveMode::Replace,
            scope: Default::default(),
        })
    }

    pub fn open(&mut self, name: &str) -> Option<(CatalogVersion, TableManifest)> {
        match self.request(ClientRequest::Open { what: ReadTarget::Table(name.into()), reader: READER }) {
            ClientReply::Opened { version, manifest, .. } => Some((version, manifest)),
            _ => None,
        }
    }

    pub fn drop_request(&mut self, name: &str) -> ClientRequest {
        ClientRequest::DropTable {
            id: JobId(self.next_id()),
            name: name.into(),
            as_of: self.cluster_status().as_of,
        }
    }

    pub fn drop_table(&mut self, name: &str) {
        let request = self.drop_request(name);
        assert_eq!(self.request(request), ClientReply::Done);
    }

    /// Submits a job with one split for each file of a table.
    pub fn scan(&mut self, name: &str, task_ms: u32) -> JobId {
        let (version, manifest) = self.open(name).unwrap();
        let mut submission = self.submission(plan(1, task_ms, None));
        let input = |file: StoredFile| {
            InputFile::new(
                FileLocation::Stored { id: file.id, holders: file.holders },
                submission.plan.inputs[0].split_size,
            )
        };
        submission.plan.inputs[0].files = manifest.files.into_iter().map(input).collect();
        submission.reads = vec![Some(version)];
        assert_eq!(self.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
        self.request(ClientRequest::Close { version, reader: READER });
        submission.id
    }

    pub fn is_fully_replicated(&self, table: &TableManifest) -> bool {
        table.files.iter().all(|file| self.replicas(file.id) == 3)
    }
}
