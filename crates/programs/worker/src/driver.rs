//! The control thread's event loop, which passes events to the control plane and carries out its actions.
//!
//! The control plane is a state machine without I/O. This loop never blocks on anything except the next event.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::Membership;
use tidewater_control::protocol::ClientReply;
use tidewater_control::{CallId, ControlAction, ControlEvent, ControlPlane, LINK_CHECK_TIMEOUT};
use tidewater_rpc::{Dialer, PeerIdentity};
use tidewater_storage::ReplicaStore;
use tidewater_types::QuorumRisk;
use tidewater_types::format::FormatVersion;
use tidewater_types::{MIN_WORKERS_FOR_DEDICATED_LEADER, Redirect, ResourceProbe, WorkerId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::coalescing;
use crate::crash_note::CrashNoteWriter;
use crate::outbox::Outbox;
use crate::server::{Inbound, Server};
use crate::threads::{CleanupTask, EventSender, WorkerThreads, send_event};

/// Messages are handled in batches, which lets the control plane batch its own messages. The limit keeps a flood of
/// them from delaying the responses.
const MAX_BATCH: usize = 256;
/// Every round of heartbeats fills a leader's queue. One that stays full for longer is a backlog.
const MAX_BURST: Duration = Duration::from_millis(100);

/// The reason why the worker exits.
pub(crate) enum ExitReason {
    /// The worker was asked to stop, and may be started again.
    Stopped,
    /// The worker was drained, and has left the cluster.
    Drained,
    /// The cluster removed or replaced the worker's id while the worker was away. The member at this address said so.
    Removed(Option<String>),
    /// The worker has led alone from an old copy of its data folder, and has now heard from the real cluster.
    Diverged,
    /// The leader does not admit the worker, for this reason.
    JoinRefused(String),
    /// The cluster has a format version that this build does not support.
    Unsupported(FormatVersion),
}

pub(crate) struct Driver {
    control: ControlPlane,
    started: Instant,
    dialer: Dialer,
    store: Arc<ReplicaStore>,
    membership: Option<Arc<Membership>>,
    outbox: Outbox,
    blocking: WorkerThreads,
    prober: std::sync::mpsc::Sender<ResourceProbe>,
    crash_notes: CrashNoteWriter,
    events: EventSender,
    replies: HashMap<CallId, oneshot::Sender<ClientReply>>,
    call_ids: u64,
}

impl Driver {
    /// The control plane's clock starts now, at zero.
    pub fn new(
        control: ControlPlane,
        dialer: Dialer,
        store: Arc<ReplicaStore>,
        blocking: WorkerThreads,
        prober: std::sync::mpsc::Sender<ResourceProbe>,
        crash_notes: CrashNoteWriter,
        events: EventSender,
    ) -> Self {
        let outbox = Outbox::new(&dialer, events.clone());
        let lookups = events.clone();
        dialer.enable_lookups(Box::new(move |peers, is_urgent| {
            send_event(&lookups, ControlEvent::LookUpPeers { peers, is_urgent })
        }));
        let replies = HashMap::new();
        Self {
            control,
            started: Instant::now(),
            dialer,
            store,
            membership: None,
            outbox,
            blocking,
            prober,
            crash_notes,
            events,
            replies,
            call_ids: 0,
        }
    }

    /// Sets the id in the hellos of control connections, by which their listeners tell elastic workers from members.
    pub fn introduce_as(&self, worker: WorkerId) {
        self.outbox.introduce_as(worker);
    }

    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Box<ControlEvent>>,
        server: &'static Server,
        mut inbound: mpsc::Receiver<Box<Inbound>>,
    ) -> ExitReason {
        let mut timer = std::pin::pin!(sleep_until(self.started));
        let mut full_since = None;
        let mut was_dedicated = false;
        loop {
            while let Ok(event) = events.try_recv() {
                self.handle(*event);
            }
            if inbound.capacity() > 0 {
                full_since = None;
            } else if full_since.get_or_insert_with(Instant::now).elapsed() > MAX_BURST {
                self.handle(ControlEvent::Backlog);
            }
            for call in std::iter::from_fn(|| inbound.try_recv().ok()).take(MAX_BATCH) {
                self.take(*call);
            }
            // Timeouts are handled after the messages, because a message may show that a deadline was met.
            if self.started.elapsed() >= self.control.poll_timeout() {
                self.handle(ControlEvent::Timeout);
            }
            while let Some(action) = self.control.poll_action() {
                if let Some(exit_reason) = self.perform(action) {
                    return exit_reason;
                }
            }
            let is_dedicated = self.control.workers_led() >= MIN_WORKERS_FOR_DEDICATED_LEADER;
            if is_dedicated && !was_dedicated {
                server.make_room_to_lead();
            }
            was_dedicated = is_dedicated;
            coalescing::set_worker_count(self.control.workers_led());
            let due = self.started + self.control.poll_timeout();
            if due <= Instant::now() {
                // The connections' tasks must encode this step's replies before the next step builds more.
                tokio::task::yield_now().await;
                continue;
            }
            if due != timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                Some(event) = events.recv() => self.handle(*event),
                Some(call) = inbound.recv() => self.take(*call),
                () = &mut timer => {}
            }
        }
    }

    fn handle(&mut self, event: ControlEvent) {
        self.control.handle(self.started.elapsed(), event);
    }

    fn take(&mut self, call: Inbound) {
        match call {
            Inbound::Peer(frame) => frame.deliver(|message| self.handle(ControlEvent::Message(message))),
            Inbound::Probe(reply_to) => drop(reply_to.send(self.control.not_ready_reason())),
            Inbound::Client(request, reply_to) => {
                self.call_ids += 1;
                let call_id = CallId(self.call_ids);
                self.replies.insert(call_id, reply_to);
                self.handle(ControlEvent::Request { call_id, request });
            }
        }
    }

    fn perform(&mut self, action: ControlAction) -> Option<ExitReason> {
        match action {
            ControlAction::Send { to, message } => self.outbox.send(&to, message),
            ControlAction::Reply { call_id, reply } => drop(self.replies.remove(&call_id)?.send(reply)),
            ControlAction::WriteLog(write) => self.blocking.write(write),
            ControlAction::AnnounceSuccessor { job, attempt, next } => {
                self.blocking.announce(job, attempt, next)
            }
            ControlAction::StartAttempt { plan, plans, tables, accepted, task, is_extra } => {
                self.dialer.prefetch_addresses(task.sources.iter().map(|source| source.holder));
                self.blocking.run(plan, plans, tables, accepted, task, is_extra)
            }
            ControlAction::CancelAttempt { job, attempt } => self.blocking.cancel(job, attempt),
            ControlAction::Redirect { job, attempt, redirect } => {
                if let Redirect::Moved(moves) = &redirect {
                    self.dialer.prefetch_addresses(moves.iter().map(|it| it.holder));
                }
                self.blocking.redirect(job, attempt, redirect)
            }
            ControlAction::CopyRun { job, accepted, run, holder } => {
                self.blocking.copy_run(job, accepted, run, holder)
            }
            ControlAction::SaveRun(run) => self.blocking.save_run(run),
            ControlAction::OpenRun(run) => self.blocking.open_run(run),
            ControlAction::SweepStore { version, open } => self.blocking.spill_store()?.sweep(version, open),
            ControlAction::PeersFound(peers) => {
                peers.iter().for_each(|(peer, address)| self.dialer.record_lookup(*peer, address.as_deref()))
            }
            ControlAction::DropRun { job, attempt } => {
                self.blocking.cleanup(CleanupTask::DropRun(job, attempt))
            }
            ControlAction::DropJob(job) => self.blocking.cleanup(CleanupTask::DropJob(job)),
            ControlAction::DeleteFiles(files) => self.blocking.cleanup(CleanupTask::DeleteFiles(files)),
            ControlAction::FetchReplica(file) => self.blocking.fetch(file),
            ControlAction::CheckRuns { job, runs } => self.blocking.check_runs(job, runs),
            ControlAction::VerifyReplica { file, size } => self.blocking.verify(file, size),
            ControlAction::RebuildReplica(file) => self.blocking.rebuild(file),
            ControlAction::Probe(probe) => self.prober.send(probe).expect("the monitor outlives the driver"),
            ControlAction::CheckLinks(peers) => {
                tokio::spawn(check_links(self.dialer.clone(), peers, self.events.clone()));
            }
            ControlAction::Joined { id, cluster } => {
                let me = PeerIdentity { cluster, worker: id };
                let role = if id.is_elastic() { "elastic" } else { "a member" };
                tracing::info!(worker = %me.worker, cluster = %me.cluster, "this worker is {role}");
                self.dialer.set_identity(me);
            }
            ControlAction::SaveCrashNote(note) => self.crash_notes.save(note),
            ControlAction::UpdateFileLocations(holders) => self.store.relocate(holders),
            ControlAction::UpdateQueries(queries) => self.store.set_queries(queries),
            ControlAction::Membership(membership) => self.update_members(membership),
            ControlAction::Liveness { worker, alive } => self.dialer.set_dead(worker, !alive),
            ControlAction::Diverged => return Some(ExitReason::Diverged),
            ControlAction::JoinRefused(reason) => return Some(ExitReason::JoinRefused(reason)),
            ControlAction::Unsupported(version) => return Some(ExitReason::Unsupported(version)),
            ControlAction::Stop => return Some(ExitReason::Stopped),
            ControlAction::Removed { drained, informant } => {
                return Some(if drained { ExitReason::Drained } else { ExitReason::Removed(informant) });
            }
        }
        None
    }

    fn update_members(&mut self, membership: Arc<Membership>) {
        for member in membership.members() {
            self.dialer.set_address(member.id, &member.address);
        }
        for member in self.membership.iter().flat_map(|earlier| earlier.members()) {
            if membership.member(member.id).is_none() {
                self.dialer.set_dead(member.id, true);
            }
        }
        let earlier_risk = self.membership.as_ref().and_then(|earlier| QuorumRisk::find(earlier.members()));
        if let Some(risk) = QuorumRisk::find(membership.members())
            && Some(&risk) != earlier_risk.as_ref()
            && !self.dialer.worker_id().is_elastic()
        {
            tracing::warn!("{risk}");
        }
        self.membership = Some(membership);
    }
}

async fn check_links(dialer: Dialer, peers: Vec<WorkerId>, events: EventSender) {
    let ping = |peer| (peer, tokio::spawn(timeout(LINK_CHECK_TIMEOUT, dialer.ping(peer))));
    let mut silent = Vec::new();
    for (peer, ping) in Vec::from_iter(peers.into_iter().map(ping)) {
        if matches!(ping.await, Ok(Err(_))) {
            silent.push(peer);
        }
    }
    if !silent.is_empty() {
        send_event(&events, ControlEvent::SilentPeers(silent));
    }
}
