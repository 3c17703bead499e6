//! A small cluster on virtual time. A message takes a millisecond, and tasks take time but compute nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::{ConsensusConfig, LogWrite, PersistentState};
use tidewater_control::protocol::{ClientReply, ClientRequest, FoundingRequest};
use tidewater_control::{CallId, ControlAction, ControlEvent, ControlMessage, ControlPlane, WorkerResources};
use tidewater_types::format::{self, Build, FormatVersion, Release, VersionRange};
use tidewater_types::{
    AttemptId, ByteCount, Failure, FileId, JobId, JobPlan, Member, StageKind, StoredFile, TaskDescription,
    TaskError, TaskOutput, TaskStats, WorkerId,
};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const FREE_DISK: ByteCount = ByteCount::mib(1000);

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<PersistentState>,
    /// The size of the latest snapshot and of the writes since, which the worker also holds in memory.
    pub log_bytes: usize,
    /// Whether a restart finds the restart marker, as when only the process has died.
    pub is_log_current: bool,
    /// The installed program, if it is not this one.
    pub build: Option<Build>,
    /// The failure domain that the worker is started with, if it is not the usual one.
    pub failure_domain: Option<String>,
    pub source_hash: u64,
    pub is_elastic: bool,
    /// The worker's memory cap, if it is not 64 MiB.
    pub memory: Option<ByteCount>,
    /// The stored files, each with its owner and whether it is intact.
    pub files: BTreeMap<FileId, (JobId, bool)>,
}

#[derive(Default)]
pub struct Machine {
    pub control: Option<ControlPlane>,
    pub id: Option<WorkerId>,
    pub disk: Disk,
    pub runs: BTreeSet<(JobId, AttemptId)>,
    /// The output of every run that it has had.
    outputs: BTreeMap<(JobId, AttemptId), TaskOutput>,
    accepted: BTreeMap<JobId, tidewater_control::protocol::CatalogVersion>,
    pub known_dead: BTreeSet<WorkerId>,
    pub relocated: BTreeMap<FileId, Vec<WorkerId>>,
    pub queries: BTreeSet<JobId>,
    pub removed: Option<bool>,
    pub crash_note: Option<bytes::Bytes>,
    /// The cluster version that made the process exit.
    pub unsupported: Option<FormatVersion>,
    /// While this is set, the machine's pending events wait.
    pub is_paused: bool,
    /// Whether messages to the machine are lost.
    pub drops_inbound: bool,
    /// Whether the machine's log cannot be written while it holds runs.
    pub is_full: bool,
    /// Whether every fetch fails with an error that is not damage, as when no file can be opened.
    pub fails_fetches: bool,
    /// Whether no fetch ever ends.
    pub hangs_fetches: bool,
    /// How much longer each write of the log takes than on an idle disk.
    pub write_delay: Duration,
    /// When the machine's link will have sent everything that is queued on it.
    link_free_at: Duration,
    due: BTreeMap<(Duration, u64), Pending>,
}

impl Machine {
    pub fn is_running(&self, attempt: AttemptId) -> bool {
        self.due.values().any(|due| matches!(due, Pending::Attempt(task, ..) if task.attempt == attempt))
    }

    fn id(&self) -> Option<WorkerId> {
        self.disk.log.as_ref().map(|log| log.id()).or(self.id.filter(|id| id.is_elastic()))
    }
}

enum Pending {
    ControlEvent(Box<ControlEvent>),
    LogWrite(LogWrite),
    Attempt(TaskDescription, StageKind, Duration),
}

#[derive(Default)]
pub struct TestCluster {
    pub now: Duration,
    pub machines: Vec<Machine>,
    pub replies: BTreeMap<CallId, ClientReply>,
    /// Every attempt that has been started. The next field has every death that any machine was told of.
    pub started: Vec<TaskDescription>,
    pub deaths: Vec<(usize, WorkerId)>,
    /// Once in this many messages, one is lost and the next is duplicated, with the duplicate delayed.
    pub network_fault_period: Option<u64>,
    /// How much longer each fetch takes than on an idle disk.
    pub fetch_delay: Duration,
    /// Whether the bad pages of damaged replicas are all different, so that a rebuild succeeds with any two.
    pub bad_pages_differ: bool,
    /// Whether a cancelled attempt stops at once. Otherwise it runs to its end.
    pub cancels_at_once: bool,
    /// The size of the plans for which the latest attempt had to leave room.
    pub reserved_for_plans: ByteCount,
    /// The attempts of these jobs run out of memory if they must leave room for more plans than this.
    pub tolerated_plans: BTreeMap<JobId, ByteCount>,
    /// Every attempt fails on a worker whose memory cap has been set below this.
    pub needed_memory: ByteCount,
    /// Every attempt fails to read this file.
    pub unreadable_file: Option<FileId>,
    pub bytes_sent: usize,
    /// How long each byte occupies its sender's link. The next field is the longest wait of any message for a
    /// link.
    pub byte_time: Duration,
    pub longest_wait: Duration,
    /// Messages from the first machine to the second are held until this time.
    pub stalled_links: BTreeMap<(usize, usize), Duration>,
    /// Whether a worker's seeds are all the machines, as a name in DNS would give them, and not only the founders.
    pub has_current_seeds: bool,
    /// Whether workers start as with `--replace-lost-disk`.
    pub replaces_lost_disks: bool,
    founders: usize,
    is_temporary: bool,
    /// The program of a machine whose disk names none, if it is not this one.
    default_build: Option<Build>,
    /// If set, each worker has its own host name, and this many share each failure domain.
    containers_per_machine: Option<usize>,
    serial: u64,
    messages: u64,
}

impl TestCluster {
    pub fn new(workers: usize) -> Self {
        Self::with_containers(workers, None)
    }

    pub fn temporary(workers: usize) -> Self {
        Self { founders: workers, is_temporary: true, ..Self::default() }.found()
    }

    pub fn with_containers(workers: usize, containers_per_machine: Option<usize>) -> Self {
        Self { founders: workers, containers_per_machine, ..Self::default() }.found()
    }

    /// Returns a cluster of release 0.2.0 whose workers have been upgraded to this build.
    pub fn upgraded(workers: usize) -> Self {
        let mut cluster = Self::of_format(workers, FormatVersion::FIRST);
        cluster.migrate();
        cluster
    }

    /// Returns a cluster whose workers know only this format version. They run this build from their next start.
    pub fn of_format(workers: usize, version: FormatVersion) -> Self {
        let formats = VersionRange { oldest: version, newest: version };
        let default_build = Some(Build { release: Release([0, 2, 0]), formats });
        let mut cluster = Self { founders: workers, default_build, ..Self::default() }.found();
        cluster.default_build = None;
        cluster
    }

    /// Stops every worker, and starts them all with this build.
    pub fn migrate(&mut self) {
        let workers = self.machines.len();
        (0..workers).for_each(|index| self.restart(index));
        self.run_for(5 * SECOND);
        self.wait_until_up(workers);
        assert_eq!(self.cluster_status().cluster_version, FormatVersion::OLDEST);
    }

    fn found(self) -> Self {
        let workers = self.founders;
        let mut cluster = self;
        (0..workers).for_each(|_| _ = cluster.add());
        let first = cluster.machines[0].control.as_mut().unwrap();
        let founders = first.consensus().affiliation().peers;
        let request = ClientRequest::Found(FoundingRequest { founders, is_temporary: cluster.is_temporary });
        first.handle(cluster.now, ControlEvent::Request { call_id: CallId(0), request });
        cluster.run_until(10 * SECOND, |cluster| cluster.leader().is_some());
        cluster.wait_until_up(workers);
        cluster
    }

    pub fn add(&mut self) -> usize {
        self.machines.push(Machine::default());
        self.restart(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn crash(&mut self, index: usize) {
        self.machines[index] = Machine { disk: self.machines[index].disk.clone(), ..Machine::default() };
    }

    /// Crashes two holders of a file, other than the leader.
    pub fn crash_two_holders(&mut self, file: FileId) {
        let holds = |&index: &usize| {
            self.machines[index].disk.files.contains_key(&file) && self.leader() != Some(index)
        };
        let holders: Vec<_> = (0..self.machines.len()).filter(holds).take(2).collect();
        holders.into_iter().for_each(|index| self.crash(index));
    }

    pub fn restart(&mut self, index: usize) {
        self.crash(index);
        let in_containers = self.containers_per_machine.is_some();
        let address_of =
            |index| if in_containers { format!("host{index}:{index}") } else { format!("host:{index}") };
        let address = address_of(index);
        let usual_domain = format!("machine {}", index / self.containers_per_machine.unwrap_or(1));
        let failure_domain = self.machines[index].disk.failure_domain.clone().unwrap_or(usual_domain);
        let memory = self.machines[index].disk.memory.unwrap_or(ByteCount::mib(64));
        let me = Member { id: WorkerId(0), address, failure_domain, memory, cores: 1 };
        let seeds = if self.has_current_seeds { self.machines.len() } else { self.founders };
        let mut config = ConsensusConfig::new(me, (0..seeds).map(address_of).collect(), self.next_id());
        config.snapshot_threshold = ByteCount::kib(2);
        config.replaces_lost_disk = self.replaces_lost_disks;
        config.is_log_current = self.machines[index].disk.is_log_current;
        let Disk { log, build, source_hash, files, .. } = self.machines[index].disk.clone();
        config.build = build.or(self.default_build).unwrap_or(Build::CURRENT);
        let control = match self.machines[index].disk.is_elastic {
            true => ControlPlane::elastic(config, self.now),
            false => ControlPlane::new(config, log, self.now),
        };
        let mut control = control.with_source_hash(source_hash);
        control.handle(
            self.now,
            ControlEvent::Resources(WorkerResources {
                device: index as u64,
                free_disk: FREE_DISK,
                peak_rss: ByteCount::mib(30),
                ..WorkerResources::default()
            }),
        );
        for (file, (owner, _)) in files {
            control.handle(self.now, ControlEvent::FileStored { file, owner });
        }
        self.machines[index].control = Some(control);
    }

    /// Restarts a worker whose runs are all on its disk.
    pub fn restart_with_runs(&mut self, index: usize) {
        let Machine { runs, outputs, accepted, .. } = &mut self.machines[index];
        let (runs, outputs, accepted) =
            (std::mem::take(runs), std::mem::take(outputs), std::mem::take(accepted));
        self.restart(index);
        let machine = &mut self.machines[index];
        for &(job, run) in &runs {
            let found = ControlEvent::RunFound {
                job,
                accepted: accepted[&job],
                output: outputs[&(job, run)].clone(),
            };
            machine.control.as_mut().unwrap().handle(self.now, found);
        }
        (machine.runs, machine.outputs, machine.accepted) = (runs, outputs, accepted);
    }

    pub fn next_id(&mut self) -> u64 {
        self.serial += 1;
        self.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn leader(&self) -> Option<usize> {
        let leads = |machine: &Machine| {
            let consensus = machine.control.as_ref().filter(|_| !machine.is_paused)?.consensus();
            (consensus.leader()? == consensus.id()?).then_some(consensus.term())
        };
        let leaders =
            self.machines.iter().enumerate().filter_map(|(index, machine)| Some((leads(machine)?, index)));
        leaders.max().map(|(_, index)| index)
    }

    pub fn follower(&self) -> usize {
        (self.leader().unwrap() + 1) % self.machines.len()
    }

    pub fn id(&self, index: usize) -> WorkerId {
        self.machines[index].id().unwrap()
    }

    pub fn index_of(&self, id: WorkerId) -> usize {
        self.machines.iter().position(|it| it.id() == Some(id)).unwrap()
    }

    /// Counts the running machines that have an intact replica.
    pub fn replicas(&self, file: FileId) -> usize {
        let has = |it: &&Machine| it.control.is_some() && it.disk.files.get(&file).is_some_and(|held| held.1);
        self.machines.iter().filter(has).count()
    }

    pub fn files(&self) -> usize {
        self.machines.iter().map(|machine| machine.disk.files.len()).sum()
    }

    pub fn store(&mut self, index: usize, file: FileId, owner: JobId) {
        self.machines[index].disk.files.insert(file, (owner, true));
        self.inject(index, ControlEvent::FileStored { file, owner });
    }

    pub fn inject(&mut self, index: usize, event: ControlEvent) {
        self.schedule(index, Duration::ZERO, Pending::ControlEvent(event.into()));
    }

    pub fn run_for(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.step());
    }

    /// Runs until the condition holds, and returns the time that it took.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < limit, "the condition did not hold after {limit:?}");
            self.step();
        }
        self.now - start
    }

    fn schedule(&mut self, index: usize, after: Duration, due: Pending) {
        self.serial += 1;
        if self.machines[index].control.is_some() {
            self.machines[index].due.insert((self.now + after, self.serial), due);
        }
    }

    fn step(&mut self) {
        self.now += MS;
        for index in 0..self.machines.len() {
            let Some(mut control) = ({
                let Machine { control, is_paused, .. } = &mut self.machines[index];
                control.take_if(|_| !*is_paused)
            }) else {
                continue;
            };
            if control.poll_timeout() <= self.now {
                control.handle(self.now, ControlEvent::Timeout);
            }
            while let Some(first) = self.machines[index].due.first_entry().filter(|it| it.key().0 <= self.now)
            {
                let due = first.remove();
                let machine = &self.machines[index];
                if matches!(due, Pending::LogWrite(_)) && machine.is_full && !machine.runs.is_empty() {
                    self.schedule(index, 100 * MS, due);
                    continue;
                }
                let event = self.complete(index, due);
                control.handle(self.now, event);
            }
            let actions: Vec<_> = std::iter::from_fn(|| control.poll_action()).collect();
            self.machines[index].control = Some(control);
            actions.into_iter().for_each(|action| self.act(index, action));
        }
    }

    fn complete(&mut self, index: usize, due: Pending) -> ControlEvent {
        match due {
            Pending::ControlEvent(event) => *event,
            Pending::LogWrite(write) => {
                let Disk { log, log_bytes, .. } = &mut self.machines[index].disk;
                let kept = if write.replaces_all() { 0 } else { *log_bytes };
                *log_bytes = kept + format::encode(write.version(), &write).unwrap().len();
                *log = Some(PersistentState::after(log.take(), write));
                ControlEvent::LogWritten
            }
            Pending::Attempt(task, stage, time) => {
                let result = self.attempt(index, &task, stage, time);
                self.machines[index].outputs.extend(result.clone().map(|it| ((task.job, task.attempt), it)));
                ControlEvent::AttemptEnded { job: task.job, attempt: task.attempt, result }
            }
        }
    }

    fn copy_run(&mut self, index: usize, job: JobId, run: AttemptId, holder: WorkerId) {
        let serves = |it: &&Machine| it.id == Some(holder) && it.control.is_some() && !it.is_paused;
        let source = self.machines.iter().find(serves).filter(|it| it.runs.contains(&(job, run)));
        let output = source.map(|it| it.outputs[&(job, run)].clone());
        if let Some(output) = output.clone() {
            self.machines[index].runs.insert((job, run));
            self.machines[index].outputs.insert((job, run), output);
        }
        self.schedule(index, MS, Pending::ControlEvent(ControlEvent::CopyEnded { job, run, output }.into()));
    }

    /// Each split has one row, and they all fall in range 0.
    fn attempt(
        &mut self,
        index: usize,
        task: &TaskDescription,
        stage: StageKind,
        time: Duration,
    ) -> Result<TaskOutput, TaskError> {
        if let Some(file) = self.unreadable_file {
            return Err(TaskError::FileUnreadable { file, detail: "no holder answers".into() });
        }
        for peer in
            task.sources.iter().map(|source| source.holder).chain(task.replica_targets.iter().copied())
        {
            let machine = self.machines.iter().enumerate().find(|(_, machine)| machine.id == Some(peer));
            if machine
                .is_none_or(|(peer_index, it)| peer_index != index && (it.control.is_none() || it.is_paused))
            {
                return Err(TaskError::Peer { peer, detail: "silent".into() });
            }
        }
        for source in task.sources.iter() {
            let Machine { runs, disk, .. } = &self.machines[self.index_of(source.holder)];
            if let Some(run) = source.runs.iter().find(|&run| !runs.contains(&(task.job, run))) {
                return Err(TaskError::RunLost {
                    holder: source.holder,
                    run,
                    detail: "gone".into(),
                    is_in_store: false,
                });
            }
            let own = &self.machines[index].disk;
            assert_eq!(
                (disk.build, disk.source_hash),
                (own.build, own.source_hash),
                "a task has read a run of another build"
            );
        }
        let kept_rows = u64::from(stage == StageKind::Map);
        let mut stats = TaskStats { kept_rows, routed_rows: kept_rows, ..TaskStats::default() };
        stats.milliseconds = time.as_millis() as u32;
        stats.received_bytes = ByteCount::mib(task.sources.len() as u64);
        let mut files = Vec::new();
        if task.consumer.is_none() {
            stats.grouped_rows = if task.ranges.start == 0 { task.coverage.count().into() } else { 0 };
            let holders: Vec<_> = [self.id(index)]
                .into_iter()
                .filter(|&id| task.keeps_replica_on(id))
                .chain(task.replica_targets.iter().copied())
                .collect();
            let id = FileId(self.next_id());
            for &holder in &holders {
                let peer_index = self.index_of(holder);
                self.machines[peer_index].disk.files.insert(id, (task.job, true));
                let stored =
                    Pending::ControlEvent(ControlEvent::FileStored { file: id, owner: task.job }.into());
                self.serial += 1;
                self.machines[peer_index].due.insert((self.now, self.serial), stored);
            }
            files.push(StoredFile { id, size: ByteCount(100), rows: 1, holders });
        }
        self.machines[index].runs.insert((task.job, task.attempt));
        Ok(TaskOutput::new(task, task.coverage.clone(), files, stats))
    }

    fn act(&mut self, index: usize, action: ControlAction) {
        let machine = &mut self.machines[index];
        match action {
            ControlAction::Send { to, message } => {
                self.send(index, to.rsplit_once(':').unwrap().1.parse().unwrap(), &message)
            }
            ControlAction::WriteLog(write) => {
                let time = MS + machine.write_delay;
                self.schedule(index, time, Pending::LogWrite(write))
            }
            ControlAction::Reply { call_id, reply } => assert!(self.replies.insert(call_id, reply).is_none()),
            ControlAction::StartAttempt { plan, plans, task, accepted, .. } => {
                machine.accepted.insert(task.job, accepted);
                assert!(!machine.due.values().any(|due| matches!(due, Pending::Attempt(..))), "one slot");
                self.started.push(task.clone());
                self.reserved_for_plans = plans;
                if self.tolerated_plans.get(&task.job).is_some_and(|&tolerated| plans > tolerated)
                    || machine.disk.memory.is_some_and(|cap| cap < self.needed_memory)
                {
                    let result = Err(Failure::data("a row is too large for the memory cap").into());
                    let ended = ControlEvent::AttemptEnded { job: task.job, attempt: task.attempt, result };
                    return self.schedule(index, task_time(&plan), Pending::ControlEvent(ended.into()));
                }
                let stage = plan.stage(task.stage);
                self.schedule(index, task_time(&plan), Pending::Attempt(task, stage, task_time(&plan)));
            }
            ControlAction::Redirect { job, attempt, redirect: tidewater_types::Redirect::Moved(moves) } => {
                for due in machine.due.values_mut() {
                    if let Pending::Attempt(task, ..) = due
                        && (task.job, task.attempt) == (job, attempt)
                    {
                        task.sources = task.sources.redirected(&moves);
                    }
                }
            }
            ControlAction::CancelAttempt { job, attempt } if self.cancels_at_once => {
                let is_it = |due: &Pending| matches!(due, Pending::Attempt(task, ..) if (task.job, task.attempt) == (job, attempt));
                if machine.due.extract_if(.., |_, due| is_it(due)).count() > 0 {
                    let ended =
                        ControlEvent::AttemptEnded { job, attempt, result: Err(TaskError::Cancelled) };
                    self.schedule(index, MS, Pending::ControlEvent(ended.into()));
                }
            }
            ControlAction::Redirect { .. } => {}
            ControlAction::SweepStore { .. } => {}
            ControlAction::SaveRun(_) | ControlAction::OpenRun(_) => {
                panic!("no worker has a store")
            }
            ControlAction::CopyRun { job, accepted, run, holder } => {
                machine.accepted.insert(job, accepted);
                self.copy_run(index, job, run, holder)
            }
            ControlAction::DropRun { job, attempt } => _ = machine.runs.remove(&(job, attempt)),
            ControlAction::CheckRuns { job, runs: mut lost } => {
                lost.retain(|&run| !machine.runs.contains(&(job, run)));
                self.inject(index, ControlEvent::RunsChecked { job, lost });
            }
            ControlAction::DropJob(job) => machine.runs.retain(|run| run.0 != job),
            ControlAction::FetchReplica(_) if machine.hangs_fetches => {}
            ControlAction::FetchReplica(file) => self.fetch(index, &file),
            ControlAction::VerifyReplica { file, .. } => self.verify_replica(index, file),
            ControlAction::RebuildReplica(file) => self.rebuild(index, file.id),
            ControlAction::DeleteFiles(files) => {
                machine.disk.files.retain(|file, _| !files.contains(file));
                files.into_iter().for_each(|file| self.inject(index, ControlEvent::FileDeleted(file)));
            }
            ControlAction::SaveCrashNote(note) => machine.crash_note = note,
            ControlAction::AnnounceSuccessor { .. } => {}
            ControlAction::UpdateFileLocations(files) => machine.relocated = files,
            ControlAction::UpdateQueries(queries) => machine.queries = queries,
            ControlAction::Joined { id, .. } => machine.id = Some(id),
            ControlAction::Liveness { worker, alive: true } => _ = machine.known_dead.remove(&worker),
            ControlAction::Liveness { worker, alive: false } => {
                machine.known_dead.insert(worker);
                self.deaths.push((index, worker));
            }
            ControlAction::Diverged => unreachable!("no scenario restores the log of a sole member"),
            ControlAction::Unsupported(version) => {
                (machine.unsupported, machine.control) = (Some(version), None)
            }
            ControlAction::Removed { drained, .. } => {
                (machine.removed, machine.control) = (Some(drained), None)
            }
            ControlAction::Stop | ControlAction::JoinRefused(_) => self.crash(index),
            ControlAction::CancelAttempt { .. }
            | ControlAction::Probe(_)
            | ControlAction::PeersFound(_)
            | ControlAction::CheckLinks(_)
            | ControlAction::Membership(_) => {}
        }
    }

    fn send(&mut self, from: usize, to: usize, message: &ControlMessage) {
        self.messages += 1;
        let bytes: usize = message.encode(FormatVersion::NEWEST).unwrap().iter().map(|part| part.len()).sum();
        let free_at = &mut self.machines[from].link_free_at;
        *free_at = self.now.max(*free_at) + self.byte_time * bytes as u32;
        let wait = self.stalled_links.get(&(from, to)).map_or(*free_at, |&end| end.max(*free_at)) - self.now;
        (self.bytes_sent, self.longest_wait) = (self.bytes_sent + bytes, self.longest_wait.max(wait));
        let delays: &[u32] = match self.network_fault_period.map(|every| self.messages % every) {
            _ if self.machines.get(to).is_none_or(|machine| machine.drops_inbound) => &[],
            Some(0) => &[],
            Some(1) => &[1, 700],
            _ => &[1],
        };
        for &delay in delays {
            let message =
                ControlMessage::decode(message.encode(FormatVersion::NEWEST).unwrap().concat().into())
                    .unwrap();
            self.schedule(
                to,
                wait + delay * MS,
                Pending::ControlEvent(ControlEvent::Message(message).into()),
            );
        }
    }

    /// A worker whose replica is damaged finds that out.
    fn verify_replica(&mut self, index: usize, file: FileId) {
        let is_intact = self.machines[index].disk.files.get(&file).map(|&(_, is_intact)| is_intact);
        if is_intact == Some(false) {
            self.schedule(index, MS, Pending::ControlEvent(ControlEvent::FileDamaged(file).into()));
        }
        let ended = ControlEvent::VerificationEnded { file, are_intact: is_intact == Some(true) };
        self.schedule(index, 10 * MS, Pending::ControlEvent(ended.into()));
    }

    fn rebuild(&mut self, index: usize, file: FileId) {
        let running = self.machines.iter().filter(|it| it.control.is_some());
        let found: Vec<_> = running.filter_map(|it| it.disk.files.get(&file).copied()).collect();
        let has_succeeded = found.iter().any(|held| held.1) || (self.bad_pages_differ && found.len() > 1);
        if has_succeeded {
            self.store(index, file, found[0].0);
        }
        self.schedule(
            index,
            10 * MS,
            Pending::ControlEvent(ControlEvent::FetchEnded { file, has_succeeded }.into()),
        );
    }

    fn fetch(&mut self, index: usize, file: &StoredFile) {
        let holders = self.machines.iter().filter(|it| it.id.is_some_and(|id| file.holders.contains(&id)));
        let mut replicas =
            holders.filter(|it| it.control.is_some()).filter_map(|it| it.disk.files.get(&file.id));
        let Machine { disk, fails_fetches, .. } = &self.machines[index];
        let was_intact = disk.files.get(&file.id).is_some_and(|held| held.1);
        let source = replicas.find(|held| held.1).filter(|_| !fails_fetches);
        let has_succeeded = source.is_some() || (was_intact && !fails_fetches);
        if let Some(&(owner, _)) = source {
            self.store(index, file.id, owner);
        }
        let ended = ControlEvent::FetchEnded { file: file.id, has_succeeded };
        self.schedule(index, 10 * MS + self.fetch_delay, Pending::ControlEvent(ended.into()));
    }
}

/// In these tests, a plan's SQL text is the number of milliseconds that each task takes.
fn task_time(plan: &JobPlan) -> Duration {
    plan.sql.parse::<u32>().unwrap() * MS
}
