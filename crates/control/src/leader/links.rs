//! The leader's session with each worker, and the one opinion on who is dead.
//!
//! Every member either has a session, or has not been heard from yet, or is down. Only this module
//! moves a worker between those, and it tells every other worker, in at most one order a tick.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_model::{AttemptId, ByteCount, FileId, JobId, Member, WorkerId};

use crate::channel::Channel;
use crate::context::Context;
use crate::event::Vitals;
use crate::message::{Body, News, Order, Orders, Report, SessionId, Stopping};

/// A worker is dead when it has sent nothing, or acknowledged nothing, for this long.
const DEAD_AFTER: Duration = Duration::from_secs(3);
/// The election has already taken most of [`DEAD_AFTER`], so a new leader allows only this much
/// beyond its gathering. If that proves hasty, the worker's sealed work is still taken when it reports.
const DEAD_AFTER_GATHERING: Duration = Duration::from_millis(700);
/// A leader with reports still to read may be the cause of a silence, which then counts this much slower.
const SLOWER_WHEN_BEHIND: u32 = 8;
/// After this much silence, jobs begin to do without a worker. That is cheap to undo, unlike a death.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// When more than one in this many are late at once, the leader or the network is the likelier cause.
const MOST_LATE_SHARE: usize = 16;
const LATE_AFTER: Duration = Duration::from_millis(700);
/// After a mistake, nobody is suspected for this long.
const SUSPICION_RESTS: Duration = Duration::from_secs(10);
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
    /// With when each was declared dead.
    down: BTreeMap<WorkerId, Duration>,
    /// Those of them that stopped in good order, and are expected back.
    stopped: BTreeSet<WorkerId>,
    /// Workers that are down and have spoken. They return at the next tick, together.
    returning: BTreeMap<WorkerId, u64>,
    /// Reports have been left unread since the last tick.
    pub is_behind: bool,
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
        Self { unheard: unheard.collect(), presumed_dead, ..Self::default() }
    }

    /// Whether workers and clients are told that it is dead.
    pub fn is_said_dead(&self, worker: WorkerId) -> bool {
        self.down.contains_key(&worker) || self.presumed_dead.contains(&worker)
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Link> {
        self.sessions.get(&worker)
    }

    pub fn get_mut(&mut self, worker: WorkerId) -> Option<&mut Link> {
        self.sessions.get_mut(&worker)
    }

    pub fn down_since(&self, worker: WorkerId) -> Option<Duration> {
        self.down.get(&worker).copied()
    }

    pub fn has_stopped(&self, worker: WorkerId) -> bool {
        self.stopped.contains(&worker)
    }

    pub fn is_stopping(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|link| link.stop.is_some())
    }

    /// Those that want to stop, once they have told what they hold or can wait no longer.
    pub fn stopping(&self) -> impl Iterator<Item = (WorkerId, Stopping)> {
        let wish = |link: &Link| link.stop.filter(|&stop| link.is_ready() || stop == Stopping::Now);
        self.sessions.iter().filter_map(move |(&worker, link)| Some((worker, wish(link)?)))
    }

    /// Declares a stopping worker dead, and tells it so. Gives its session.
    pub fn see_off(&mut self, cx: &mut Context, worker: WorkerId) -> Option<Link> {
        let link = self.close(worker)?;
        self.stopped.insert(worker);
        self.declare(cx, [(worker, false)].into());
        cx.send(worker, Body::Farewell { boot: link.boot });
        Some(link)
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

    pub fn are_all_ready(&self) -> bool {
        self.unheard.is_empty() && self.ready == self.sessions.len()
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

    /// Declares deaths and returns. Gives the sessions that have ended.
    pub fn tick(&mut self, cx: &Context, elapsed: Duration) -> Vec<(WorkerId, Link)> {
        let mut dead: Vec<_> =
            self.unheard.extract_if(.., |_, at| cx.awake >= *at).map(|(id, _)| id).collect();
        let counted = if mem::take(&mut self.is_behind) { elapsed / SLOWER_WHEN_BEHIND } else { elapsed };
        for (&worker, link) in &mut self.sessions {
            link.heard_at = cx.awake.min(link.heard_at + (elapsed - counted));
            if link.channel.tick(counted) {
                self.due.insert(worker);
            }
            if (cx.awake - link.heard_at).max(link.channel.stalled()) >= DEAD_AFTER {
                dead.push(worker);
            }
        }
        let ended = dead.iter().filter_map(|&worker| Some((worker, self.close(worker)?))).collect();
        let returning = mem::take(&mut self.returning);
        let deaths = dead.into_iter().map(|worker| (worker, false));
        self.declare(cx, deaths.chain(returning.keys().map(|&worker| (worker, true))).collect());
        for (worker, boot) in returning {
            self.open(cx, worker, boot, None);
        }
        ended
    }

    /// Updates the suspects, and gives those that have been heard from after all.
    pub fn review_suspects(&mut self, cx: &Context) -> Vec<WorkerId> {
        let silent_for = |time| {
            let is_silent = move |link: &Link| link.is_ready() && cx.awake - link.heard_at >= time;
            self.sessions.iter().filter(move |(_, link)| is_silent(link)).map(|(&worker, _)| worker)
        };
        let silent: BTreeSet<_> = silent_for(SUSPECT_AFTER).collect();
        let cleared: Vec<_> = self.suspects.extract_if(.., |worker| !silent.contains(worker)).collect();
        for worker in &cleared {
            tracing::info!(%worker, "was wrongly suspected");
            self.suspicion_rests_until = cx.awake + SUSPICION_RESTS;
        }
        let are_few = silent_for(LATE_AFTER).count() <= self.sessions.len().div_ceil(MOST_LATE_SHARE);
        if are_few && cx.awake >= self.suspicion_rests_until {
            self.suspects = silent;
        }
        cleared
    }

    pub fn is_suspect(&self, worker: WorkerId) -> bool {
        self.suspects.contains(&worker)
    }

    pub fn suspects(&self) -> impl Iterator<Item = WorkerId> {
        self.suspects.iter().copied()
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

    fn declare(&mut self, cx: &Context, changes: Arc<[(WorkerId, bool)]>) {
        if changes.is_empty() {
            return;
        }
        for &(worker, alive) in changes.iter() {
            self.presumed_dead.remove(&worker);
            if alive {
                tracing::info!(%worker, "heard from again");
                self.down.remove(&worker);
                self.stopped.remove(&worker);
                continue;
            }
            self.down.insert(worker, cx.awake);
            if self.has_stopped(worker) {
                tracing::info!(%worker, "has stopped");
            } else {
                tracing::warn!(%worker, "declared dead");
            }
        }
        for (&worker, link) in &mut self.sessions {
            link.channel.push(Order::Liveness { changes: changes.clone() });
            self.due.insert(worker);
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
        Some(link)
    }
}
