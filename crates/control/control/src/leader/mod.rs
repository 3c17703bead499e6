//! The role that one process also has, for one term.
//!
//! A new leader knows only the catalog. It first *gathers*: every live worker reports as soon as it
//! hears of the election, and tells what it has sealed. Gathering ends when all have, or after a moment
//! if some have not. Neither a silent predecessor nor those that it had declared dead are waited for at all.
//! Those that report late are taken in as they come.
//!
//! An event costs the leader work for the workers that it concerns, never for all of them. Only a tick,
//! the start of a job and a change of members look at every worker.

mod confirm_save;
mod farewell;
mod instalments;
mod jobs;
mod leases;
mod links;
mod rebalance;
mod repair;
mod reports;
mod requests;
mod roll_call;
mod slow;
mod waiting;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::ReadId;
use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{JobId, WorkerId};

use self::jobs::Jobs;
use self::leases::Leases;
use self::links::{Heard, Links};
use self::repair::Repair;
use self::waiting::Waiting;
use crate::catalog::Change;
use crate::context::Context;
use crate::message::{News, Order, Report, SessionId};

const GATHER: Duration = Duration::from_millis(300);
const GATHER_PER_MEMBER: Duration = Duration::from_millis(1);
const BETWEEN_CHORES: Duration = Duration::from_millis(500);

pub(crate) struct Leader {
    gathering_until: Option<Duration>,
    /// Members that the last leader thought alive, and that have neither reported nor been declared dead.
    expected: BTreeSet<WorkerId>,
    links: Links,
    jobs: Jobs,
    leases: Leases,
    repair: Repair,
    waiting: Waiting,
    /// When each job or upload was first found not to fit.
    short_of_disk: BTreeMap<JobId, Duration>,
    /// Workers' questions about the current version: those that wait for a round of confirmation to
    /// begin, and those of the round under way. All the workers share one.
    questions: Vec<Question>,
    confirming: Option<(ReadId, Vec<Question>)>,
    /// Made when first needed after a change of members.
    placement: Option<ReplicaPlacement>,
    next_chores: Duration,
}

struct Question {
    worker: WorkerId,
    session: SessionId,
    question: u64,
}

impl Leader {
    /// `down` are the workers that the last leader had declared dead.
    pub fn new(cx: &Context, down: &BTreeSet<WorkerId>) -> Self {
        let gathered_at = cx.awake + GATHER + GATHER_PER_MEMBER * cx.catalog.members.count() as u32;
        Self {
            gathering_until: Some(gathered_at),
            expected: cx
                .catalog
                .members
                .iter()
                .map(|member| member.id)
                .filter(|id| !down.contains(id))
                .collect(),
            links: Links::new(cx, gathered_at, down),
            jobs: Jobs::default(),
            leases: Leases::new(cx),
            repair: Repair::new(),
            waiting: Waiting::default(),
            short_of_disk: BTreeMap::new(),
            questions: Vec::new(),
            confirming: None,
            placement: None,
            next_chores: cx.awake,
        }
    }

    pub fn handle_report(&mut self, cx: &mut Context, worker: WorkerId, report: Report) {
        let (session, is_stopping) = (report.session, report.stopping.is_some());
        let health = report.health.as_deref().copied().unwrap_or_default();
        match self.links.hear(cx, worker, report) {
            Heard::Nothing => {}
            Heard::Restarted(link) => self.lose(cx, worker, &link),
            Heard::News { is_first, news } => {
                self.hear_health(cx, worker, is_first, health);
                if is_first {
                    self.expected.remove(&worker);
                    self.jobs.worker_up(cx, worker);
                    self.repair.look_again();
                }
                news.into_iter().for_each(|news| self.handle_news(cx, worker, session, news));
            }
        }
        if is_stopping {
            self.jobs.worker_draining(cx, worker);
        }
    }

    pub fn note_backlog(&mut self) {
        self.links.is_behind = true;
    }

    pub fn catalog_changed(&mut self, cx: &mut Context, change: &Change) {
        match change {
            Change::JobAccepted(id) => {
                tracing::info!(job = %id, "job accepted");
                self.jobs.look_at_queue();
            }
            Change::JobEnded(id) => {
                reports::log_end(&cx.catalog, *id);
                self.jobs.ended(cx, &self.links, *id);
                self.job_ended(cx, *id);
                self.repair.look_again();
            }
            Change::Draining(worker) => {
                self.placement = None;
                self.jobs.worker_draining(cx, *worker);
            }
            Change::CrashLogged(id) => self.jobs.crash_logged(cx, *id),
            Change::JobsAged => {}
            Change::Files => self.repair.look_again(),
            Change::FileMoved { file, holders } => self.jobs.file_moved(cx, *file, holders),
        }
    }

    pub fn roster_changed(&mut self, cx: &mut Context) {
        self.placement = None;
        self.repair.look_again();
        for (worker, link) in self.links.follow_roster(cx) {
            self.lose(cx, worker, &link);
        }
        self.answer_removals(cx);
    }

    /// A majority has confirmed, since `read` was asked for, that this worker leads.
    pub fn confirmed(&mut self, cx: &mut Context, read: ReadId) {
        let answerable = self.confirming.take_if(|(round, _)| *round <= read);
        for Question { worker, session, question } in answerable.into_iter().flat_map(|(_, asked)| asked) {
            if self.links.get(worker).is_some_and(|link| link.session == session) {
                self.links.order(worker, Order::Current { question, version: cx.catalog.version });
            }
        }
        self.answer_reads(cx, read);
    }

    pub fn tick(&mut self, cx: &mut Context, elapsed: Duration) {
        // Those that died with the last leader have no session to lose, but their copies are gone too.
        if self.links.awaits_anyone() {
            self.repair.look_again();
        }
        for (worker, link) in self.links.tick(cx, elapsed) {
            self.lose(cx, worker, &link);
        }
        for worker in self.expected.extract_if(.., |&worker| self.links.down_since(worker).is_some()) {
            self.jobs.worker_missed(worker);
        }
        if self.confirming.is_none() && !self.questions.is_empty() {
            self.confirming = cx.confirm().map(|round| (round, mem::take(&mut self.questions)));
        }
        self.answer_overdue(cx);
        if self.gathering_until.is_some() {
            return;
        }
        self.see_off(cx);
        self.jobs.follow_suspects(cx, &mut self.links);
        self.review_slow_workers(cx);
        self.jobs.tick(cx, &self.links);
        if cx.awake >= self.next_chores {
            self.next_chores = cx.awake + BETWEEN_CHORES;
            self.leases.expire(cx);
            let placement = placement(&mut self.placement, cx);
            self.repair.survey(cx, &self.links, placement);
            repair::finish_drains(cx, &self.links, &self.jobs, placement);
        }
    }

    /// Hands out tasks, ends the jobs that are done, and sends what is to be sent.
    pub fn flush(&mut self, cx: &mut Context) {
        if self.gathering_until.take_if(|until| cx.awake >= *until || self.links.are_all_ready()).is_some() {
            tracing::info!("has heard what the workers hold, and hands out tasks");
            self.jobs.end_gathering(cx, &self.links);
            self.jobs.follow_slow_workers(cx, &self.links);
            // Whoever has been waiting must hear how far the jobs have come, and not that they are new.
            self.jobs.tick(cx, &self.links);
            self.jobs.advance(cx, &mut self.links);
            self.serve_deferred(cx);
        }
        if self.gathering_until.is_none() {
            self.jobs.advance(cx, &mut self.links);
            self.publish_uploads(cx);
            self.answer_barriers(cx);
        }
        self.links.flush(cx);
    }

    fn handle_news(&mut self, cx: &mut Context, worker: WorkerId, session: SessionId, news: News) {
        match news {
            News::Holds { job, accepted, sealed } => {
                if cx.catalog.jobs.open(job).is_some_and(|open| open.accepted == accepted) {
                    self.jobs.adopt(cx, &self.links, worker, job, Arc::unwrap_or_clone(sealed));
                }
            }
            News::History { job, begun, timeline } => self.jobs.note_history(job, begun, timeline),
            News::Ready { stopping } => {
                self.links.set_ready(worker, stopping);
                self.jobs.offer(worker);
            }
            News::Ended { job, attempt, result } => {
                let Some(link) = self.links.get_mut(worker) else { return };
                if !link.stopping.remove(&(job, attempt)) && link.attempts.remove(&(job, attempt)) {
                    self.jobs.attempt_ended(cx, worker, job, attempt, result.map(Arc::unwrap_or_clone));
                }
                self.jobs.offer(worker);
            }
            News::Present(number) => {
                self.links.get_mut(worker).into_iter().for_each(|link| link.present = number)
            }
            News::AskVersion { question } => self.questions.push(Question { worker, session, question }),
            News::Received { file, planned } => self.repair.received(file, planned),
            News::Crashed(report) => self.jobs.crash_reported(cx, worker, report),
            News::Lacks(files) => {
                self.links.set_lacks(worker, files);
                self.repair.look_again();
            }
        }
    }

    /// A worker's session is over, and with it everything that the worker ran or held for a job.
    fn lose(&mut self, cx: &Context, worker: WorkerId, link: &links::Link) {
        self.repair.worker_lost(cx, worker);
        if link.is_up() {
            self.jobs.worker_lost(cx, worker, link);
        }
    }
}

fn placement<'a>(cache: &'a mut Option<ReplicaPlacement>, cx: &Context) -> &'a ReplicaPlacement {
    cache.get_or_insert_with(|| ReplicaPlacement::new(cx.catalog.members.staying()))
}
