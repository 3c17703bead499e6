//! A worker that has an id: Raft, and the guards on what goes into it and comes out.
//!
//! Raft is ticked only while it leads. Every other timer is kept here, from a seed, so that nothing
//! depends on the library's own randomness.

mod disk;
mod election;
mod leader;
mod membership;
mod pace;
mod survey;
mod trust;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidewater_types::WorkerId;

use self::disk::Disk;
use self::election::Election;
use self::leader::Leadership;
use self::pace::Load;
use self::survey::Surveys;
use self::trust::Trust;
use crate::incarnation::{Incarnation, Incarnations};
use crate::log::{self, Log};
use crate::message::{Body, Message, RaftMessage, Says, Survey, Transmit};
use crate::roster::{Boot, Change};
use crate::saved::{Ballot, Entry, Identity, Position, Saved, Snapshot};
use crate::{Config, Event, MAX_COMMAND, Output, Roster, Write};

const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT_TICKS: u32 = 5;
const LEASE_TICKS: u32 = 20;
/// A worker follows a leader for this long after it last heard from it. See `election` for when it helps to
/// replace that leader.
const LEASE: Duration = TICK.saturating_mul(LEASE_TICKS);
/// A candidacy is won, and an entry is committed, within this time or not by its author. So a vote
/// or an acknowledgement is of no use to anyone this long after it was given, which surveys rely on.
const EXPIRY: Duration = Duration::from_secs(8);
/// Senders missing from this worker's roster, which may be out of date, whose addresses are kept.
const MAX_STRANGERS: usize = 64;

pub(crate) struct Replica {
    config: Config,
    identity: Identity,
    now: Duration,
    random: SmallRng,
    node: RawNode<Log>,
    /// As of `applied`.
    roster: Arc<Roster>,
    applied: Position,
    applied_bytes_since_snapshot: usize,
    /// The term and index of the latest acknowledgement that this process gave.
    acknowledged: Position,
    /// The term and leader of the latest [`Event::Leader`].
    announced: (u64, Option<WorkerId>),
    strangers: BTreeMap<WorkerId, String>,
    outbox: Vec<Transmit>,
    is_removed: bool,
    pub is_busy: bool,
    events: Vec<Event>,
    disk: Disk,
    election: Election,
    leadership: Option<Leadership>,
    trust: Trust,
    incarnations: Incarnations,
    surveys: Surveys,
    /// When this process started, or last stopped leading.
    following_since: Duration,
    /// When it may next tell the cluster that the roster has its details wrong.
    knock_at: Duration,
}

impl Replica {
    /// A worker whose id was given to this very process, so that it has nothing to have forgotten.
    pub fn fresh(config: Config, saved: Saved, now: Duration, output: &mut Output) -> Self {
        let mut replica = Self::new(config, saved, Trust::whole(Incarnation::default()), now, output);
        replica.disk.rewrite(now);
        replica
    }

    pub fn restart(config: Config, saved: Saved, now: Duration, output: &mut Output) -> Self {
        let trust = if config.trust_disk {
            Trust::whole(saved.claim.map(|claim| claim.incarnation).unwrap_or_default())
        } else {
            Trust::Unproven { started: now, claim: saved.claim.filter(|_| config.is_log_current) }
        };
        Self::new(config, saved, trust, now, output)
    }

    fn new(mut config: Config, saved: Saved, trust: Trust, now: Duration, output: &mut Output) -> Self {
        let Saved { last_write: _, identity, ballot, claim, incarnations, snapshot, entries } = saved;
        config.me.id = identity.id;
        let settings = raft::Config {
            id: identity.id.0,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            election_tick: LEASE_TICKS as usize,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: 128 << 10,
            max_inflight_msgs: 8,
            max_uncommitted_size: MAX_COMMAND as u64,
            ..Default::default()
        };
        let (roster, state) = snapshot.unpack().unwrap_or_default();
        let (roster, applied) = (Arc::new(roster), snapshot.at);
        let log = Log::new(ballot, snapshot, roster.clone(), entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        // Dropping a claim is not worth a write: the machine's memory cannot vouch for the log until the next.
        let claim = claim.filter(|_| config.is_log_current);
        let mut replica = Self {
            disk: Disk::new(ballot, claim, Boot(config.seed)),
            random: SmallRng::seed_from_u64(!config.seed),
            node: RawNode::new(&settings, log, &logger).expect("the settings and the roster are sound"),
            config,
            identity,
            now,
            roster,
            applied,
            applied_bytes_since_snapshot: 0,
            acknowledged: Position::default(),
            announced: (0, None),
            strangers: BTreeMap::new(),
            outbox: Vec::new(),
            is_removed: false,
            is_busy: false,
            events: vec![Event::Joined(identity.id)],
            election: Election::new(ballot.term),
            leadership: None,
            trust,
            incarnations: Incarnations::default(),
            surveys: Surveys::default(),
            following_since: now,
            knock_at: now,
        };
        replica.incarnations.merge(&incarnations, &replica.roster);
        replica.announce_snapshot(state);
        replica.settle(output);
        replica.stand_soon();
        replica
    }

    pub fn id(&self) -> WorkerId {
        self.identity.id
    }

    pub fn cluster(&self) -> u64 {
        self.identity.cluster.0
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn leadership(&self) -> (u64, Option<WorkerId>) {
        self.announced
    }

    pub fn is_caught_up(&self) -> bool {
        self.announced.1.is_some() && self.applied.term == self.term() && self.trust.admits(self.last())
    }

    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.disk.waited(now) >= EXPIRY
    }

    pub fn poll_timeout(&self) -> Duration {
        let role = self.leadership.as_ref().map_or_else(|| self.election_timeout(), Leadership::poll_timeout);
        self.surveys.poll_timeout().into_iter().chain(self.knock_timeout()).fold(role, Duration::min)
    }

    /// Runs before every input, so that nothing expired is acted on even after a long pause.
    pub fn advance_clock(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.expire_leadership();
        self.expire_election();
        self.lower_floor_if_due();
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance_clock(now);
        self.tick_leader();
        self.stand_if_due();
        self.advance_survey();
        self.correct_roster();
    }

    pub fn handle_message(&mut self, now: Duration, Message { reply_to, body }: Message) {
        self.advance_clock(now);
        match body {
            Body::Knock(knock) => self.hear_knock(*knock),
            Body::Challenge { at, token } => self.hear_challenge(at, token),
            Body::Welcome { .. } => {}
            Body::Vacant { round, seat } => self.hear_report(seat, round, None, &[]),
            Body::Peer { cluster, .. } if cluster != self.identity.cluster => {}
            Body::Peer { from, says, .. } if self.roster.has_removed(from) && says != Says::Removed => {
                self.dismiss(from, reply_to);
            }
            Body::Peer { from, to, says, .. } if to == self.id() && from != to => {
                self.hear(from, reply_to, says)
            }
            Body::Peer { to, says: Says::Survey(Survey { round, .. }), .. } => {
                self.send_to(reply_to, Body::Vacant { round, seat: to });
            }
            Body::Peer { .. } => {}
        }
    }

    fn hear(&mut self, from: WorkerId, reply_to: String, says: Says) {
        if self.roster.seat(from).is_none() {
            if self.strangers.len() >= MAX_STRANGERS {
                self.strangers.pop_first();
            }
            self.strangers.insert(from, reply_to);
        }
        match says {
            Says::Removed if !self.is_removed => {
                self.is_removed = true;
                self.events.push(Event::Removed);
            }
            Says::Removed => {}

            Says::Raft(message) => {
                if let Some(message) = message.into_raft(from, self.id()) {
                    self.hear_raft(message);
                }
            }
            Says::Forgot { term } => self.hear_forgot(from, term),
            Says::Stand => self.hear_stand(),
            Says::Ask(asker) => self.hear_ask(from, asker),
            Says::Survey(survey) => self.hear_survey(from, survey),
            Says::Report { round, report, incarnations } => {
                self.hear_report(from, round, Some(report), &incarnations)
            }
            Says::Verdict { boot, verdict, incarnations } => self.hear_verdict(boot, verdict, &incarnations),
        }
    }

    fn hear_raft(&mut self, mut message: eraftpb::Message) {
        let (kind, from, term) = (message.msg_type, WorkerId(message.from), message.term);
        let from_leader = term >= self.term()
            && matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot);
        let admitted = match kind {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => self.consider_candidate(&message),
            MessageType::MsgTimeoutNow => self.may_stand(),
            MessageType::MsgAppendResponse => term > self.term() || message.index <= self.last().index,
            // A disk that has stopped must not let the log pile up in memory.
            MessageType::MsgAppend | MessageType::MsgSnapshot => !self.disk.is_overwhelmed(),
            _ => true,
        };
        if !admitted {
            return;
        }
        // A heartbeat commits on the strength of what this id acknowledged, which an old disk may
        // lack, or hold other entries in place of. Only this process's own word is good.
        let held = if self.acknowledged.term == term { self.acknowledged.index } else { 0 };
        if kind == MessageType::MsgHeartbeat && message.commit > held {
            message.commit = held;
            self.send(from, Says::Forgot { term });
        }
        if kind == MessageType::MsgRequestPreVoteResponse && message.reject {
            self.note_refusal(from);
        }
        if let (MessageType::MsgAppendResponse, Some(leadership)) = (kind, &mut self.leadership) {
            leadership.pace.answered(from, message.index);
        }
        // Raft refuses only answers from workers that it does not know.
        let _ = self.node.step(message);
        if from_leader {
            self.note_leader();
            self.ask_if_unproven(from);
        }
    }

    pub fn poll_write(&mut self) -> Option<Write> {
        let ballot = self.ballot();
        self.disk.start_write(self.identity, ballot, self.node.store(), &self.incarnations)
    }

    pub fn handle_written(&mut self, now: Duration) {
        self.advance_clock(now);
        let ready = self.disk.finish_write(&mut self.outbox);
        self.node.on_persist_ready(ready);
    }

    /// Works through everything that Raft has made of the latest input.
    pub fn settle(&mut self, output: &mut Output) {
        loop {
            self.note_role();
            self.lead();
            if !self.node.has_ready() {
                break;
            }
            self.take_ready();
        }
        let released = self.leadership.as_mut().map(|leadership| leadership.pace.release(self.now));
        released.into_iter().flatten().for_each(|transmit| self.post(transmit, false));
        self.disk.note_claim(self.now, self.claim());
        self.note_applied();
        self.announce_leader();
        self.announce_reads();
        output.transmits.extend(self.outbox.drain(..));
        output.events.extend(self.events.drain(..));
    }

    fn take_ready(&mut self) {
        let mut ready = self.node.ready();
        let ballot = self.ballot();
        self.disk.note_ballot(self.now, ballot);
        if !ready.snapshot().is_empty() {
            self.install(ready.snapshot());
        }
        for entry in ready.entries() {
            self.disk.note_entry(self.now, &entry.into());
            self.node.mut_store().append(entry.into());
        }
        let mut messages = ready.take_messages();
        messages.append(&mut ready.take_persisted_messages());
        let (committed, reads, number) =
            (ready.take_committed_entries(), ready.take_read_states(), ready.number());
        self.node.advance_append_async(ready);
        if self.disk.note_ready(number) {
            self.node.on_persist_ready(number);
        }
        messages.into_iter().for_each(|message| self.send_raft(message));
        committed.iter().for_each(|entry| self.apply(entry.into()));
        reads.iter().for_each(|read| self.note_read_confirmed(read));
        self.note_applied();
    }

    fn install(&mut self, snapshot: &eraftpb::Snapshot) {
        let at = Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
        let snapshot = Snapshot { at, data: snapshot.data.clone() };
        let (roster, state) = snapshot.unpack().expect("it was unpacked on arrival");
        (self.roster, self.applied, self.applied_bytes_since_snapshot) = (Arc::new(roster), at, 0);
        *self.node.mut_store() = Log::new(self.ballot(), snapshot, self.roster.clone(), Vec::new());
        self.disk.rewrite(self.now);
        self.announce_snapshot(state);
    }

    fn announce_snapshot(&mut self, state: Bytes) {
        if self.applied.index > 1 {
            self.events.push(Event::Restore(state));
        }
        if !self.roster.is_empty() {
            self.events.push(Event::Roster(self.roster.clone()));
        }
    }

    fn apply(&mut self, entry: Entry) {
        self.applied = entry.at;
        self.applied_bytes_since_snapshot += log::weight(&entry);
        if entry.alters_roster {
            let change: Change = postcard::from_bytes(&entry.data).expect("a leader encoded it");
            let change = Arc::make_mut(&mut self.roster).apply(entry.at.index, change);
            self.node.apply_conf_change(&change).expect("the leader made it for this roster");
            // A worker may be elected after its removal was proposed, and Raft would go on leading.
            if self.roster.has_removed(self.id()) && self.role() != StateRole::Follower {
                self.stand_down();
            }
            // After a restart it must not wait for the votes of workers that have since gone.
            self.disk.note_commit(self.now, entry.at.index);
            self.events.push(Event::Roster(self.roster.clone()));
        } else if !entry.data.is_empty() {
            self.events.push(Event::Committed { index: entry.at.index, command: entry.data });
        }
    }

    /// A snapshot is delivered at once, but Raft may hear that it is applied only once it is durable.
    fn note_applied(&mut self) {
        if self.applied.index <= self.node.raft.raft_log.persisted {
            self.node.advance_apply_to(self.applied.index);
        }
    }

    fn announce_leader(&mut self) {
        let leader = Some(WorkerId(self.node.raft.leader_id))
            .filter(|leader| leader.0 != INVALID_ID && (*leader != self.id() || self.is_leading()));
        if self.announced != (self.term(), leader) {
            self.announced = (self.term(), leader);
            self.events.push(Event::Leader { term: self.term(), leader });
            leader.into_iter().for_each(|leader| self.correct_roster_at(leader));
        }
    }

    pub fn wants_snapshot(&self) -> bool {
        let log = self.node.store();
        let threshold = self.config.compact_after.as_usize().max(log.latest_snapshot().data.len());
        self.applied.index > log.latest_snapshot().at.index
            && (self.applied_bytes_since_snapshot > threshold || log.snapshot_lacks_joiner())
    }

    pub fn compact(&mut self, state: &[u8]) {
        let snapshot = Snapshot::pack(self.applied, &self.roster, state);
        let for_joiner = self.node.store().snapshot_lacks_joiner();
        self.node.mut_store().compact(
            snapshot,
            self.roster.clone(),
            self.config.compact_after.as_usize() / 2,
        );
        self.applied_bytes_since_snapshot = 0;
        self.disk.rewrite(self.now);
        if for_joiner {
            self.node.ping();
        }
    }

    fn send_raft(&mut self, mut message: eraftpb::Message) {
        let (kind, to) = (message.msg_type, WorkerId(message.to));
        if kind == MessageType::MsgAppendResponse && !message.reject {
            self.acknowledged = self.acknowledged.max(Position { term: message.term, index: message.index });
        }
        if kind == MessageType::MsgSnapshot {
            // If it is lost, the peer will refuse the next append and be sent it again.
            self.node.report_snapshot(to.0, SnapshotStatus::Finish);
        }
        self.note_vote(&message);
        self.withhold_support_if_unproven(&mut message);
        let load = Load::of(&message);
        let says = RaftMessage::from_raft(message).map(Says::Raft);
        let mut transmit = says.and_then(|says| self.address(to, says));
        if let (Some(load), Some(leadership)) = (load, &mut self.leadership) {
            transmit = transmit.and_then(|transmit| leadership.pace.admit(load, transmit));
        }
        let Some(transmit) = transmit else { return };
        // An answer to a heartbeat speaks only of the term, so a slow disk need not look like a death.
        let is_prompt = kind == MessageType::MsgHeartbeatResponse && !self.is_disk_stalled(self.now);
        self.post(transmit, is_prompt);
    }

    fn send(&mut self, to: WorkerId, says: Says) {
        if let Some(transmit) = self.address(to, says) {
            self.post(transmit, false);
        }
    }

    /// For a message that speaks of more than the term, even at a leader.
    fn send_when_durable(&mut self, to: WorkerId, says: Says) {
        if let Some(transmit) = self.address(to, says) {
            self.disk.send_when_durable(transmit, &mut self.outbox);
        }
    }

    fn address(&self, to: WorkerId, says: Says) -> Option<Transmit> {
        let address = self.roster.seat(to).map(|seat| &seat.member.address).or(self.strangers.get(&to))?;
        Some(self.transmit(address.clone(), self.body(to, says)))
    }

    fn body(&self, to: WorkerId, says: Says) -> Body {
        Body::Peer { cluster: self.identity.cluster, from: self.id(), to, says }
    }

    fn send_to(&mut self, address: String, body: Body) {
        self.post(self.transmit(address, body), false);
    }

    fn transmit(&self, to: String, body: Body) -> Transmit {
        Transmit { to, message: Message { reply_to: self.config.me.address.clone(), body } }
    }

    /// Nothing leaves before the disk holds what it speaks of, which for a prompt message is only the
    /// term. All of a leader's are prompt: it may replicate entries while it writes them.
    fn post(&mut self, transmit: Transmit, is_prompt: bool) {
        if (is_prompt || self.role() == StateRole::Leader) && self.disk.holds_term(self.term()) {
            self.outbox.push(transmit);
        } else {
            self.disk.send_when_durable(transmit, &mut self.outbox);
        }
    }

    fn boot(&self) -> Boot {
        Boot(self.config.seed)
    }

    fn role(&self) -> StateRole {
        self.node.raft.state
    }

    fn term(&self) -> u64 {
        self.node.raft.term
    }

    fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    fn ballot(&self) -> Ballot {
        let raft = &self.node.raft;
        Ballot { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed }
    }

    fn stand_down(&mut self) {
        let term = self.term();
        self.node.raft.become_follower(term, INVALID_ID);
        self.note_role();
    }
}
