//! The role that every process has: do as the leader says, and tell it what happened.

mod attempts;
mod crashes;
mod keeper;
mod stop;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_consensus::Roster;
use tidewater_types::{AttemptId, JobId, WorkerLoad, TaskOutput, TaskError, WorkerId};

use self::attempts::Attempts;
use self::crashes::CrashReporter;
use self::keeper::Keeper;
use self::stop::Stop;
use crate::catalog::Change;
use crate::channel::{Batch, Channel};
use crate::context::Context;
use crate::crash::CrashCause;
use crate::event::Action;
use crate::message::{Body, HealthReport, News, Order, Orders, Report, SessionId, Vitals};

/// A worker with no news reports this often, so six reports in a row must be lost for it to die.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// One that has work of a job is missed sooner, and two lost reports must not make it a suspect.
const HEARTBEAT_IN_JOB: Duration = Duration::from_millis(300);
const URGENT_PAUSE_PERCENT: u8 = 50;

pub(crate) struct Worker {
    boot: u64,
    session: SessionId,
    channel: Channel<News>,
    next_report: Duration,
    votes: bool,
    stop: Option<Stop>,
    /// As the latest leader has it.
    pub down: BTreeSet<WorkerId>,
    attempts: Attempts,
    crashes: CrashReporter,
    pub keeper: Keeper,
    health: HealthReport,
    pub vitals: Vitals,
}

impl Worker {
    pub fn new(boot: u64, slots: u32) -> Self {
        Self {
            boot,
            session: SessionId::default(),
            channel: Channel::new(),
            next_report: Duration::ZERO,
            votes: false,
            stop: None,
            down: BTreeSet::new(),
            attempts: Attempts::new(slots),
            crashes: CrashReporter::new(boot),
            keeper: Keeper::default(),
            health: HealthReport::default(),
            vitals: Vitals::default(),
        }
    }

    pub fn handle_orders(&mut self, cx: &mut Context, orders: Orders) {
        if orders.boot != self.boot || orders.session < self.session {
            return;
        }
        if orders.session > self.session {
            (self.session, self.channel) = (orders.session, Channel::new());
            self.crashes.begin_session(&mut self.channel);
            self.attempts.begin_session(cx, &mut self.channel);
            self.keeper.begin_session();
        }
        for order in self.channel.receive(orders.batch) {
            match order {
                Order::Open { down } => {
                    let revived: Vec<_> = self.down.iter().filter(|id| !down.contains(id)).copied().collect();
                    revived.into_iter().for_each(|worker| self.set_alive(cx, worker, true));
                    down.iter().for_each(|&worker| self.set_alive(cx, worker, false));
                }
                Order::Liveness { changes } => {
                    changes.iter().for_each(|&(worker, alive)| self.set_alive(cx, worker, alive));
                }
                Order::Run { task, accepted, begun } => self.attempts.enqueue(task, accepted, begun),
                Order::Cancel(job, attempt) => self.attempts.call_off(cx, &mut self.channel, job, attempt),
                Order::Redirect(job, attempt, moves) => self.attempts.redirect(cx, job, attempt, moves),
                Order::Drop(job, attempt) => self.attempts.drop_run(cx, job, attempt),
                Order::RollCall(number) => self.channel.push(News::Present(number)),
                Order::Slow(slowness) => self.health.slowness = slowness,
                Order::Probe(probe) => cx.act(Action::Probe(probe)),
                Order::Current { question, version } => self.keeper.answered(question, version),
            }
        }
    }

    pub fn attempt_ended(
        &mut self,
        cx: &mut Context,
        job: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    ) {
        self.attempts.ended(cx, &mut self.channel, job, attempt, result);
    }

    pub fn record_probe(&mut self, rate: u64) {
        self.health.probed_rate = Some(rate);
        self.next_report = Duration::ZERO;
    }

    /// A worker that keeps being paused may not be awake for its next heartbeat, so it reports at once.
    pub fn record_load(&mut self, load: WorkerLoad) {
        self.health.load = Some(load);
        if load.pauses.busy_percent >= URGENT_PAUSE_PERCENT {
            self.next_report = Duration::ZERO;
        }
    }

    pub fn recover_crash_note(&mut self, note: &[u8], cause: Option<CrashCause>, in_data_thread: bool) {
        self.crashes.recover(note, cause, in_data_thread);
    }

    pub fn catalog_changed(&mut self, cx: &mut Context, change: &Change) {
        match change {
            Change::JobEnded(_) => self.attempts.drop_ended_jobs(cx),
            Change::FileMoved { .. } => self.attempts.files_moved(),
            Change::Files => self.keeper.look_again(),
            Change::Draining(_) | Change::JobAccepted(_) | Change::CrashLogged(_) | Change::JobsAged => {}
        }
    }

    pub fn catalog_replaced(&mut self, cx: &mut Context) {
        self.attempts.drop_ended_jobs(cx);
        self.attempts.files_moved();
        self.keeper.look_again();
    }

    pub fn roster_changed(&mut self, cx: &Context, roster: &Roster) {
        self.keeper.look_again();
        if !self.votes && roster.is_voter(cx.me) && roster.is_settled() {
            (self.votes, self.next_report) = (true, Duration::ZERO);
        }
    }

    pub fn leader_changed(&mut self) {
        self.next_report = Duration::ZERO;
    }

    /// One that has never had a session has nothing to hand over, and nobody to tell.
    pub fn begin_stop(&mut self, cx: &mut Context, grace: Duration) {
        let stop = self.stop.get_or_insert(Stop::new(cx.now));
        stop.shorten(cx.now, grace);
        if self.session == SessionId::default() {
            stop.let_go();
        }
        self.next_report = Duration::ZERO;
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn hear_farewell(&mut self, boot: u64) {
        self.stop.iter_mut().filter(|_| boot == self.boot).for_each(Stop::let_go);
    }

    pub fn tick(&mut self, cx: &mut Context, elapsed: Duration) {
        if self.stop.as_ref().is_some_and(|stop| stop.is_due(cx.now)) {
            cx.act(Action::Stop);
        }
        if cx.consensus.is_disk_stalled(cx.now) && self.attempts.give_up(cx) {
            // To the leader, a worker that has lost its runs is one that has restarted.
            (self.boot, self.session) = (self.boot.wrapping_add(1), SessionId::default());
        }
        if !self.is_in_session(cx) {
            // The leader waits only briefly for its workers, so ask for a session at every tick.
            self.next_report = Duration::ZERO;
            return;
        }
        self.keeper.tick(cx, &mut self.channel, &self.down);
        if self.channel.tick(elapsed) {
            self.next_report = Duration::ZERO;
        }
    }

    /// Starts what can be started, and reports if there is news or it is time.
    pub fn flush(&mut self, cx: &mut Context) {
        let starting = self.attempts.start(cx, &mut self.channel);
        self.crashes.update(cx, self.attempts.suspects());
        cx.actions.extend(starting);
        self.keeper.fetch_next(cx, &self.down);
        // A worker whose disk hangs falls silent, so that its work is given to others. One that came back
        // with less memory must not be given tasks, or have its failures judged, by what it used to have.
        let is_fit = cx.consensus.is_caught_up()
            && !cx.consensus.has_outdated_resources()
            && !cx.consensus.is_disk_stalled(cx.now);
        let Some(leader) = cx.leader.filter(|_| is_fit) else { return };
        let in_session = self.is_in_session(cx);
        while cx.now >= self.next_report || (in_session && self.channel.has_unsent()) {
            self.next_report = cx.now + if self.attempts.has_jobs() { HEARTBEAT_IN_JOB } else { HEARTBEAT };
            let batch = if in_session { self.channel.next_batch() } else { Batch::default() };
            let report = Report {
                session: self.session,
                boot: self.boot,
                votes: self.votes,
                stopping: self.stop.as_mut().map(|stop| stop.report(cx.now)),
                vitals: self.vitals,
                health: self.take_health_report(),
                batch,
            };
            cx.send(leader, Body::Report(report));
        }
    }

    /// Each measurement is reported once. The leader's verdict is repeated, so that it outlasts that leader.
    fn take_health_report(&mut self) -> Option<Box<HealthReport>> {
        let report = self.health;
        self.health = HealthReport { slowness: report.slowness, ..HealthReport::default() };
        (report != HealthReport::default()).then(|| Box::new(report))
    }

    fn is_in_session(&self, cx: &Context) -> bool {
        cx.leader.is_some() && self.session.term == cx.term
    }

    fn set_alive(&mut self, cx: &mut Context, worker: WorkerId, alive: bool) {
        let changed =
            worker != cx.me && if alive { self.down.remove(&worker) } else { self.down.insert(worker) };
        if changed {
            self.keeper.look_again();
            cx.act(Action::Liveness { worker, alive });
        }
    }
}
