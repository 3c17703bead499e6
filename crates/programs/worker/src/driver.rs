//! The control thread's loop: events into the control plane, and its actions out.
//!
//! Nothing here waits for anything but the next event.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::Roster;
use tidewater_control::protocol::Reply;
use tidewater_control::{Action, Control, Event, Ticket};
use tidewater_rpc::{ClusterId, Dialer, Identity};
use tidewater_storage::Store;
use tidewater_types::Probe;
use tidewater_types::QuorumRisk;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::callers::Call;
use crate::crash_note::CrashNoteWriter;
use crate::hands::{Chore, Hands};
use crate::outbox::Outbox;

/// Events are handled in batches, which lets the control plane batch its messages. This many at
/// most, so that a flood of them cannot hold back the answers.
const MOST_IN_BATCH: usize = 256;
/// Every round of heartbeats fills a leader's queue. One that stays full for longer is a backlog.
const LONGEST_BURST: Duration = Duration::from_millis(100);

/// Why the worker's life is over.
pub(crate) enum Ending {
    /// It was asked to stop, and may be started again.
    Stopped,
    /// It was drained, and has left the cluster.
    Drained,
    /// Its id was removed or replaced in its absence.
    Removed,
}

pub(crate) struct Driver {
    control: Control,
    started: Instant,
    dialer: Dialer,
    store: Arc<Store>,
    roster: Option<Arc<Roster>>,
    outbox: Outbox,
    hands: Hands,
    prober: std::sync::mpsc::Sender<Probe>,
    crash_notes: CrashNoteWriter,
    replies: HashMap<Ticket, oneshot::Sender<Reply>>,
    tickets: u64,
}

impl Driver {
    /// The control plane's clock starts now, at zero.
    pub fn new(
        control: Control,
        dialer: Dialer,
        store: Arc<Store>,
        hands: Hands,
        prober: std::sync::mpsc::Sender<Probe>,
        crash_notes: CrashNoteWriter,
    ) -> Self {
        let (outbox, replies) = (Outbox::new(dialer.credentials().cloned()), HashMap::new());
        Self {
            control,
            started: Instant::now(),
            dialer,
            store,
            roster: None,
            outbox,
            hands,
            prober,
            crash_notes,
            replies,
            tickets: 0,
        }
    }

    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Box<Event>>,
        mut calls: mpsc::Receiver<Box<Call>>,
    ) -> Ending {
        let mut alarm = std::pin::pin!(sleep_until(self.started));
        let mut full_since = None;
        loop {
            while let Ok(event) = events.try_recv() {
                self.handle(*event);
            }
            if calls.capacity() > 0 {
                full_since = None;
            } else if full_since.get_or_insert_with(Instant::now).elapsed() > LONGEST_BURST {
                self.handle(Event::Backlog);
            }
            for call in std::iter::from_fn(|| calls.try_recv().ok()).take(MOST_IN_BATCH) {
                self.take(*call);
            }
            // After the messages, which may show that a deadline has been met.
            if self.started.elapsed() >= self.control.poll_timeout() {
                self.handle(Event::Timeout);
            }
            while let Some(action) = self.control.poll_action() {
                if let Some(ending) = self.perform(action) {
                    return ending;
                }
            }
            let due = self.started + self.control.poll_timeout();
            if due != alarm.deadline() || alarm.is_elapsed() {
                alarm.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                Some(event) = events.recv() => self.handle(*event),
                Some(call) = calls.recv() => self.take(*call),
                () = &mut alarm => {}
            }
        }
    }

    fn handle(&mut self, event: Event) {
        self.control.handle(self.started.elapsed(), event);
    }

    fn take(&mut self, call: Call) {
        match call {
            Call::Peer(message, _room) => self.handle(Event::Message(message)),
            Call::Probe(reply_to) => drop(reply_to.send(self.control.unreadiness())),
            Call::Client(request, reply_to) => {
                self.tickets += 1;
                let ticket = Ticket(self.tickets);
                self.replies.insert(ticket, reply_to);
                self.handle(Event::Request { ticket, request });
            }
        }
    }

    fn perform(&mut self, action: Action) -> Option<Ending> {
        match action {
            Action::Send { to, message } => self.outbox.post(&to, message),
            Action::Reply { ticket, reply } => drop(self.replies.remove(&ticket)?.send(reply)),
            Action::Write(write) => self.hands.write(write),
            Action::Start { plan, plans, task } => self.hands.run(plan, plans, task),
            Action::Cancel { job, attempt } => self.hands.cancel(job, attempt),
            Action::Redirect { job, attempt, moves } => self.hands.redirect(job, attempt, moves),
            Action::DropRun { job, attempt } => self.hands.chore(Chore::DropRun(job, attempt)),
            Action::DropJob(job) => self.hands.chore(Chore::DropJob(job)),
            Action::DeleteFiles(files) => self.hands.chore(Chore::DeleteFiles(files)),
            Action::Fetch(file) => self.hands.fetch(file),
            Action::Probe(probe) => self.prober.send(probe).expect("the monitor outlives the driver"),
            Action::Joined { id, cluster } => {
                let me = Identity { cluster: ClusterId(cluster), worker: id };
                tracing::info!(worker = %me.worker, cluster = %me.cluster, "this worker is a member");
                self.dialer.set_identity(me);
            }
            Action::SaveCrashNote(note) => self.crash_notes.save(note),
            Action::Relocated(holders) => self.store.relocate(holders),
            Action::Roster(roster) => self.follow_roster(roster),
            Action::Liveness { worker, alive } => self.dialer.set_dead(worker, !alive),
            Action::Stop => return Some(Ending::Stopped),
            Action::Retired { drained } => {
                return Some(if drained { Ending::Drained } else { Ending::Removed });
            }
        }
        None
    }

    fn follow_roster(&mut self, roster: Arc<Roster>) {
        for member in roster.members() {
            self.dialer.set_address(member.id, &member.address);
        }
        for member in self.roster.iter().flat_map(|earlier| earlier.members()) {
            if roster.member(member.id).is_none() {
                self.dialer.set_dead(member.id, true);
            }
        }
        let earlier_risk = self.roster.as_ref().and_then(|earlier| QuorumRisk::of(earlier.members()));
        if let Some(risk) = QuorumRisk::of(roster.members())
            && Some(&risk) != earlier_risk.as_ref()
        {
            tracing::warn!("{risk}");
        }
        self.roster = Some(roster);
    }
}
