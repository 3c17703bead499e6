//! Everything that one worker decides, as a state machine with no I/O and no clock.
//!
//! [`Event`]s and the time go in, and [`Action`]s come out. The worker's process drives it with
//! sockets, disks and threads, and the simulator with virtual ones, so both run the same decisions.
//!
//! - `catalog` is the replicated state, and the only state here that outlives a restart.
//! - `worker` is the role that every process has: it runs attempts and keeps files.
//! - `leader` is the role that one process also has, for one term. It is built from the catalog and
//!   from what workers say, and thrown away whole, so nothing can leak from one term into the next.
//! - `crash` is the evidence by which a task that takes workers down fails its job.
//! - `message` and `channel` are how those two talk, and [`protocol`] is how clients do.
//!
//! Nothing waits for a tick that could be done at once: ticks are only for deadlines and tidying.

mod catalog;
mod channel;
mod context;
mod crash;
mod event;
mod fingerprint;
mod history;
mod leader;
mod message;
pub mod protocol;
mod replay;
mod worker;

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tidewater_consensus::{Config, Consensus, Event as LogEvent, Saved};
use tidewater_types::WorkerId;

use crate::catalog::Change;
use crate::context::Context;
pub use crate::crash::CrashCause;
pub use crate::event::{Action, Event, Ticket};
use crate::leader::Leader;
use crate::message::{Body, Envelope, Kind};
pub use crate::message::{Message, Vitals};
use crate::protocol::Version;
pub use crate::replay::ReplayedCatalog;
use crate::worker::Worker;

const TICK: Duration = Duration::from_millis(100);

pub struct Control {
    cx: Context,
    worker: Worker,
    leader: Option<Leader>,
    next_tick: Duration,
    last_tick_awake: Duration,
    /// Outlasts this worker's place in the catalog, to say why it was removed.
    draining: bool,
}

impl Control {
    /// Give it [`Event::FileStored`] for each file on the disk, and [`Event::Vitals`], before polling.
    pub fn new(config: Config, saved: Option<Saved>, now: Duration) -> Self {
        Self {
            worker: Worker::new(config.seed, config.me.slots()),
            cx: Context::new(Consensus::new(config, saved, now), now),
            leader: None,
            next_tick: now + TICK,
            last_tick_awake: Duration::ZERO,
            draining: false,
        }
    }

    /// Handle all the events that are waiting before polling: what they cause then shares messages.
    pub fn handle(&mut self, now: Duration, event: Event) {
        self.cx.advance(now);
        let cx = &mut self.cx;
        match event {
            Event::Timeout => self.handle_timeout(),
            Event::Message(Message(Kind::Consensus(message))) => cx.consensus.handle_message(cx.now, message),
            Event::Message(Message(Kind::Session(envelope))) => self.deliver(envelope),
            Event::Backlog => self.leader.iter_mut().for_each(Leader::note_backlog),
            Event::Written => cx.consensus.handle_written(cx.now),
            Event::Request { ticket, request } => match &mut self.leader {
                Some(leader) => leader.handle_request(cx, ticket, request),
                None => cx.redirect(ticket),
            },
            Event::AttemptEnded { job, attempt, result } => {
                self.worker.attempt_ended(cx, job, attempt, result)
            }
            Event::FileStored { file, owner } => self.worker.keeper.stored(file, owner),
            Event::FileDamaged(file) => self.worker.keeper.damaged(file),
            Event::FileGone(file) => self.worker.keeper.gone(file),
            Event::FetchEnded(file) => self.worker.keeper.fetch_ended(cx, file),
            Event::CrashNoteFound { note, cause, in_data_thread } => {
                self.worker.recover_crash_note(&note, cause, in_data_thread)
            }
            Event::Vitals(vitals) => self.worker.vitals = vitals,
            Event::Load(load) => self.worker.record_load(load),
            Event::Probed { rate } => self.worker.record_probe(rate),
            Event::Stop { grace } => self.worker.begin_stop(cx, grace),
        }
        // A deposed leader must be gone before the next event, which it would otherwise act on.
        self.follow_log();
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        if self.cx.actions.is_empty() {
            self.settle();
        }
        self.cx.actions.pop_front()
    }

    /// When [`Event::Timeout`] is next due.
    pub fn poll_timeout(&self) -> Duration {
        self.next_tick.min(self.cx.consensus.poll_timeout())
    }

    /// This worker's view of the log, to look at.
    pub fn consensus(&self) -> &Consensus {
        &self.cx.consensus
    }

    /// Why this worker cannot be counted on for a vote just now, if it cannot.
    pub fn unreadiness(&self) -> Option<&'static str> {
        let consensus = &self.cx.consensus;
        if consensus.id().is_none() {
            Some("it has not joined a cluster yet")
        } else if self.worker.is_stopping() {
            Some("it is stopping")
        } else if consensus.is_disk_stalled(self.cx.now) {
            Some("its disk has stalled")
        } else if self.cx.leader.is_none() {
            Some("it knows of no leader")
        } else if !consensus.is_caught_up() || !consensus.roster().is_voter(self.cx.me) {
            Some("it is catching up")
        } else {
            None
        }
    }

    fn handle_timeout(&mut self) {
        self.cx.consensus.handle_timeout(self.cx.now);
        if self.cx.now < self.next_tick {
            return;
        }
        self.follow_log();
        let elapsed = self.cx.awake - self.last_tick_awake;
        (self.next_tick, self.last_tick_awake) = (self.cx.now + TICK, self.cx.awake);
        self.worker.tick(&mut self.cx, elapsed);
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.cx, elapsed);
        }
    }

    fn deliver(&mut self, Envelope { cluster, from, to, term, body }: Envelope) {
        let cx = &mut self.cx;
        match (body, &mut self.leader) {
            _ if (cluster, to, term) != (cx.cluster, cx.me, cx.term) => {}
            (Body::Orders(orders), _) => self.worker.handle_orders(cx, orders),
            (Body::Report(report), Some(leader)) => leader.handle_report(cx, from, report),
            (Body::Report(_), None) => {}
            (Body::Farewell { boot }, _) => self.worker.hear_farewell(boot),
        }
    }

    /// Lets the roles act on all that has happened, until they have nothing more to say to each other.
    fn settle(&mut self) {
        loop {
            self.follow_log();
            if let Some(leader) = &mut self.leader {
                leader.flush(&mut self.cx);
            }
            self.worker.flush(&mut self.cx);
            if !self.follow_log() && self.cx.loopback.is_empty() {
                break;
            }
            while let Some(envelope) = self.cx.loopback.pop_front() {
                self.deliver(envelope);
            }
        }
        let cx = &mut self.cx;
        cx.consensus.set_busy(cx.catalog.jobs.all_open().next().is_some());
        cx.consensus.compact_if_due(cx.now, || encode(&cx.catalog));
        while let Some(transmit) = cx.consensus.poll_transmit() {
            cx.act(Action::Send { to: transmit.to, message: Message(Kind::Consensus(transmit.message)) });
        }
        cx.actions.extend(cx.consensus.poll_write().map(Action::Write));
    }

    /// Says whether the log had anything to tell.
    fn follow_log(&mut self) -> bool {
        let mut any = false;
        while let Some(event) = self.cx.consensus.poll_event() {
            self.handle_log_event(event);
            any = true;
        }
        any
    }

    fn handle_log_event(&mut self, event: LogEvent) {
        let cx = &mut self.cx;
        match event {
            LogEvent::Joined(id) => {
                (cx.me, cx.cluster) = (id, cx.consensus.cluster().unwrap_or_default());
                cx.act(Action::Joined { id, cluster: cx.cluster });
            }
            LogEvent::Restore(snapshot) => {
                cx.catalog = decode_from_log(&snapshot);
                cx.update_job_clocks();
                self.draining |= cx.catalog.members.is_draining(cx.me);
                self.worker.catalog_replaced(cx);
            }
            LogEvent::Committed { index, command } => self.apply(Version(index), &command),
            LogEvent::Roster(roster) => {
                cx.catalog.set_roster(roster.clone());
                self.worker.roster_changed(cx, &roster);
                cx.act(Action::Roster(roster));
                if let Some(leader) = &mut self.leader {
                    leader.roster_changed(cx);
                }
            }
            LogEvent::Leader { term, leader } => self.follow(term, leader),
            LogEvent::Readable(read) => {
                if let Some(leader) = &mut self.leader {
                    leader.confirmed(cx, read);
                }
            }
            LogEvent::Removed => {
                self.follow(self.cx.term, None);
                self.cx.act(Action::Retired { drained: self.draining });
            }
        }
    }

    fn apply(&mut self, at: Version, command: &[u8]) {
        let cx = &mut self.cx;
        let mut changes = Vec::new();
        let reply = cx.catalog.apply(at, decode_from_log(command), &mut changes);
        for change in &changes {
            match *change {
                Change::JobAccepted(_) | Change::JobEnded(_) | Change::JobsAged => cx.update_job_clocks(),
                Change::Draining(id) => self.draining |= id == cx.me,
                Change::Files | Change::FileMoved { .. } | Change::CrashLogged(_) => {}
            }
            if let Some(leader) = &mut self.leader {
                leader.catalog_changed(cx, change);
            }
            self.worker.catalog_changed(cx, change);
        }
        if let Some(leader) = &mut self.leader {
            leader.applied(cx, at, reply);
        }
    }

    fn follow(&mut self, term: u64, leader: Option<WorkerId>) {
        let cx = &mut self.cx;
        if (term, leader) == (cx.term, cx.leader) {
            return;
        }
        (cx.term, cx.leader) = (term, leader);
        if let Some(deposed) = self.leader.take() {
            deposed.step_down(cx);
        }
        if leader == Some(cx.me) {
            tracing::info!(term, "leading");
            self.leader = Some(Leader::new(cx, &self.worker.down));
        }
        self.worker.leader_changed();
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    // Measured first, since a buffer that grew by doubling would briefly take three times the memory.
    let encoded = postcard::experimental::serialized_size(value)
        .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)));
    encoded.expect("plain data of known length can be encoded").into()
}

/// The log is checksummed and written only by this code. To skip an entry would be to part ways with
/// the other workers, so a worker that cannot read one must stop.
fn decode_from_log<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the log was written by this version of Tidewater")
}
