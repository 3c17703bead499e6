//! The leader's session with each worker, and the one opinion on who is dead.
//!
//! Every member either has a session, or has not been heard from yet, or is down. Only this module
//! moves a worker between those, and it tells every other worker, in at most one order a tick.

mod liveness;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_types::{AttemptId, ByteCount, FileId, JobId, Member, WorkerId};

use self::liveness::{DEAD_AFTER, DEAD_AFTER_GATHERING};
use super::slow::SlowWorkers;
use crate::channel::Channel;
use crate::context::Context;
use crate::message::{Body, News, Order, Orders, Report, SessionId, Stopping, Vitals};

/// When a stage begins, every worker is sent a task at once, and each may name thousands of runs. No more
/// are handed out while this much waits to be acknowledged.
const MOST_UNACKNOWLEDGED_BYTES: usize = 3 << 20;

#[derive(Default)]
pub(super) struct Links {
    sessions: BTreeMap<WorkerId, Link>,
    /// With when to declare each dead.
    unheard: BTreeMap<WorkerId, Duration>,
    /// Those of them that the last leader had declared dead. They stay so to others until they speak.
    presumed_dead: BTreeSet<WorkerId>,
    /// The last leader, if its silence caused the election.
    predecessor: Option<WorkerId>,
    /// With when each was declared dead.
    down: BTreeMap<WorkerId, Duration>,
    /// Those of them that stopped in good order, and are expected back.
    stopped: BTreeSet<WorkerId>,
    /// Workers that are down and have spoken. They return at the next tick, together.
    returning: BTreeMap<WorkerId, u64>,
    /// Reports have been left unread since the last tick.
    pub is_behind: bool,
    pub slow: SlowWorkers,
    suspects: BTreeSet<WorkerId>,
    suspicion_rests_until: Duration,
    /// Those with something to send.
    due: BTreeSet<WorkerId>,
    sessions_opened: u64,
    roll_calls: u64,
    ready: usize,
    /// The sum over all sessions.
    weight: usize,
}

pub(super) struct Link {
    pub session: SessionId,
    boot: u64,
    /// That of the worker's life before, whose last words may still be on their way.
    earlier_boot: Option<u64>,
    channel: Channel<Order>,
    /// Of the orders that it has not acknowledged.
    weight: usize,
    heard_at: Duration,
    phase: Phase,
    /// The latest roll call that it has answered, or that came before its session.
    pub present: u64,
    pub votes: bool,
    stop: Option<Stopping>,
    pub vitals: Vitals,
    /// Ordered in this session, and not yet ended.
    pub attempts: BTreeSet<(JobId, AttemptId)>,
    /// From an earlier session, and still filling slots.
    pub stopping: BTreeSet<(JobId, AttemptId)>,
    /// In order.
    lacks: Vec<FileId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// It has been heard, but may not be able to hear.
    Opening,
    /// It is telling what it holds.
    Telling,
    Ready,
}

pub(super) enum Heard {
    Nothing,
    /// The worker's process is a new one. This was the old one's session.
    Restarted(Box<Link>),
    News {
        is_first: bool,
        news: Vec<News>,
    },
}

impl Link {
    pub fn is_up(&self) -> bool {
        self.phase > Phase::Opening
    }

    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Ready
    }

    /// Whether it may be given something new to keep.
    pub fn is_staying(&self) -> bool {
        self.is_ready() && self.stop.is_none()
    }

    pub fn lacks(&self, file: FileId) -> bool {
        self.lacks.binary_search(&file).is_ok()
    }
}

impl Links {
    pub fn new(cx: &Context, gathered_at: Duration, down: &BTreeSet<WorkerId>) -> Self {
        let unheard = cx.catalog.members.iter().map(|member| (member.id, gathered_at + DEAD_AFTER_GATHERING));
        let presumed_dead = down.iter().copied().filter(|&id| cx.catalog.members.get(id).is_some()).collect();
        Self {
            unheard: unheard.collect(),
            presumed_dead,
            predecessor: cx.consensus.silent_predecessor(),
            ..Self::default()
        }
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Link> {
        self.sessions.get(&worker)
    }

    pub fn get_mut(&mut self, worker: WorkerId) -> Option<&mut Link> {
        self.sessions.get_mut(&worker)
    }

    pub fn is_stopping(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|link| link.stop.is_some())
    }

    /// Those that want to stop, once they have told what they hold or can wait no longer.
    pub fn stopping(&self) -> impl Iterator<Item = (WorkerId, Stopping)> {
        let wish = |link: &Link| link.stop.filter(|&stop| link.is_ready() || stop == Stopping::Now);
        self.sessions.iter().filter_map(move |(&worker, link)| Some((worker, wish(link)?)))
    }

    /// Whether a holder's copy is believed to be there to read.
    pub fn has_copy(&self, holder: WorkerId, file: FileId) -> bool {
        !self.down.contains_key(&holder) && self.get(holder).is_none_or(|link| !link.lacks(file))
    }

    /// Whether some member has neither been heard from nor declared dead.
    pub fn awaits_anyone(&self) -> bool {
        !self.unheard.is_empty()
    }

    pub fn has_room_for_tasks(&self) -> bool {
        self.weight < MOST_UNACKNOWLEDGED_BYTES
    }

    /// Whether every member has told what it holds, other than those that are probably dead.
    pub fn are_all_ready(&self) -> bool {
        let is_probably_dead =
            |&worker| self.presumed_dead.contains(&worker) || self.predecessor == Some(worker);
        self.ready == self.sessions.len() && self.unheard.keys().all(is_probably_dead)
    }

    pub fn free_disk(&self, cx: &Context) -> ByteCount {
        let disk = |member: &Member| Some(self.get(member.id).filter(|link| link.is_up())?.vitals);
        let disks = cx.catalog.members.staying().filter_map(|member| {
            let host = member.address.rsplit_once(':').map_or(&*member.address, |(host, _)| host);
            disk(member).map(|vitals| ((host, vitals.device), vitals.free_disk.0))
        });
        ByteCount(disks.collect::<BTreeMap<_, _>>().into_values().fold(0, u64::saturating_add))
    }

    pub fn order(&mut self, worker: WorkerId, order: Order) {
        if let Some(link) = self.sessions.get_mut(&worker) {
            let weight = order.weight();
            (link.weight, self.weight) = (link.weight + weight, self.weight + weight);
            link.channel.push(order);
            self.due.insert(worker);
        }
    }

    /// Gives the number of the roll call.
    pub fn call_roll(&mut self, workers: impl IntoIterator<Item = WorkerId>) -> u64 {
        self.roll_calls += 1;
        workers.into_iter().for_each(|worker| self.order(worker, Order::RollCall(self.roll_calls)));
        self.roll_calls
    }

    pub fn has_answered(&self, worker: WorkerId, roll_call: u64) -> bool {
        self.get(worker).is_some_and(|link| link.is_up() && link.present >= roll_call)
    }

    pub fn set_ready(&mut self, worker: WorkerId, stopping: Vec<(JobId, AttemptId)>) {
        if let Some(link) = self.sessions.get_mut(&worker).filter(|link| !link.is_ready()) {
            (link.phase, link.stopping) = (Phase::Ready, stopping.into_iter().collect());
            self.ready += 1;
        }
    }

    pub fn set_lacks(&mut self, worker: WorkerId, files: Vec<FileId>) {
        if let Some(link) = self.sessions.get_mut(&worker) {
            link.lacks = files;
        }
    }

    pub fn hear(&mut self, cx: &mut Context, worker: WorkerId, report: Report) -> Heard {
        let Some(link) = self.sessions.get_mut(&worker) else {
            if self.unheard.remove(&worker).is_some() {
                if self.presumed_dead.contains(&worker) {
                    self.declare(cx, [(worker, true)].into());
                }
                self.open(cx, worker, report.boot, None);
            } else if report.stopping.is_some() {
                cx.send(worker, Body::Farewell { boot: report.boot });
            } else if self.down.contains_key(&worker) {
                self.returning.insert(worker, report.boot);
            }
            return Heard::Nothing;
        };
        if link.boot != report.boot {
            if link.earlier_boot == Some(report.boot) && link.is_up() {
                return Heard::Nothing;
            }
            tracing::warn!(%worker, "restarted");
            let earlier_boot = Some(link.boot);
            let ended = self.close(worker);
            self.open(cx, worker, report.boot, earlier_boot);
            return ended.map_or(Heard::Nothing, |link| Heard::Restarted(Box::new(link)));
        }
        (link.heard_at, link.votes, link.vitals) = (cx.awake, report.votes, report.vitals);
        link.stop = link.stop.max(report.stopping);
        if report.session != link.session {
            return Heard::Nothing;
        }
        let is_first = link.phase == Phase::Opening;
        link.phase = link.phase.max(Phase::Telling);
        let news = link.channel.receive(report.batch);
        let left = link.channel.unacknowledged().map(Order::weight).sum();
        self.weight -= mem::replace(&mut link.weight, left) - left;
        // A worker with much to tell cannot go on until it is acknowledged.
        if link.channel.has_unsent() || (!link.is_ready() && !news.is_empty()) {
            self.due.insert(worker);
        }
        Heard::News { is_first, news }
    }

    /// Gives the sessions of the workers that have left.
    pub fn follow_roster(&mut self, cx: &Context) -> Vec<(WorkerId, Link)> {
        let members = &cx.catalog.members;
        self.unheard.retain(|&worker, _| members.get(worker).is_some());
        self.down.retain(|&worker, _| members.get(worker).is_some());
        self.stopped.retain(|&worker| members.get(worker).is_some());
        self.presumed_dead.retain(|&worker| members.get(worker).is_some());
        self.returning.retain(|&worker, _| members.get(worker).is_some());
        for id in members.iter().map(|member| member.id) {
            if !self.sessions.contains_key(&id) && !self.down.contains_key(&id) {
                self.unheard.entry(id).or_insert(cx.awake + DEAD_AFTER);
            }
        }
        let left: Vec<_> = self.sessions.keys().copied().filter(|&id| members.get(id).is_none()).collect();
        left.into_iter().filter_map(|worker| Some((worker, self.close(worker)?))).collect()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        while let Some(worker) = self.due.pop_first() {
            let Some(link) = self.sessions.get_mut(&worker) else { continue };
            let orders = Orders { session: link.session, boot: link.boot, batch: link.channel.next_batch() };
            cx.send(worker, Body::Orders(orders));
            if link.channel.has_unsent() {
                self.due.insert(worker);
            }
        }
    }

    fn open(&mut self, cx: &Context, worker: WorkerId, boot: u64, earlier_boot: Option<u64>) {
        self.sessions_opened += 1;
        let link = Link {
            session: SessionId { term: cx.term, serial: self.sessions_opened },
            boot,
            earlier_boot,
            channel: Channel::new(),
            weight: 0,
            heard_at: cx.awake,
            phase: Phase::Opening,
            present: self.roll_calls,
            votes: false,
            stop: None,
            vitals: Vitals::default(),
            attempts: BTreeSet::new(),
            stopping: BTreeSet::new(),
            lacks: Vec::new(),
        };
        self.sessions.insert(worker, link);
        self.order(
            worker,
            Order::Open { down: self.down.keys().chain(&self.presumed_dead).copied().collect() },
        );
    }

    fn close(&mut self, worker: WorkerId) -> Option<Link> {
        let link = self.sessions.remove(&worker)?;
        self.ready -= usize::from(link.is_ready());
        self.weight -= link.weight;
        self.suspects.remove(&worker);
        self.slow.end_session(worker);
        Some(link)
    }
}
