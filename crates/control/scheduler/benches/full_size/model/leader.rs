//! The leader's control thread, around the real scheduler.
//!
//! As in a real leader, a *step* handles one message or one tick, and then assigns the tasks that this has made possible. Messages
//! wait while the thread is busy, and a step that outlasts the election timeout loses the leader its office.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction, StepBudget};
use tidewater_types::{
    AttemptId, ByteCount, JobId, JobPlan, Redirect, RunRedirect, TaskError, TaskOutput, WorkerId,
};

use super::costs::Sources;
use super::fleet::Fleet;
use super::{SLOTS, STEP_S, id_of, index_of, member};

const ELECTION_TIME: Duration = Duration::from_secs(1);

pub enum Message {
    Tick,
    Ended(usize, AttemptId, Box<Result<TaskOutput, TaskError>>),
    Stalled(usize, AttemptId),
    Refused(usize, AttemptId, Rc<Sources>),
    CopyEnded(usize, AttemptId, bool),
    Joined(usize),
    Leaving(usize),
    /// These two take effect at the next tick, together with all others of their kind.
    Silent(usize),
    Dead(usize),
}

#[derive(Clone, Debug, Default)]
pub struct LeaderStats {
    /// Processor time in the scheduler.
    pub time: Duration,
    pub longest_step: Duration,
    pub longest_step_at: Duration,
    pub operations: u64,
    pub most_operations_in_step: u64,
    pub losses: u32,
    pub moves_sent: usize,
}

pub struct Leader {
    pub scheduler: JobScheduler,
    pub stats: LeaderStats,
    plan: Arc<JobPlan>,
    term: u32,
    now: Duration,
    inbox: VecDeque<Message>,
    silent: Vec<usize>,
    dead: Vec<usize>,
    offers: BTreeSet<usize>,
    /// Whether the scheduler's real time passes in the model too, which makes a night depend on the machine.
    is_charged: bool,
    busy_until: Duration,
    in_step: Duration,
    operations: StepBudget,
    /// Whether the last step left actions or offers.
    has_backlog: bool,
    /// The latest moves that each worker was sent.
    latest_moves: HashMap<WorkerId, Arc<[RunRedirect]>>,
    /// While there is no leader, when the next is elected.
    elected_at: Option<Duration>,
}

fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local of the right type.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Leader {
    pub fn new(plan: Arc<JobPlan>, workers: usize, is_charged: bool) -> Self {
        let members = Vec::from_iter((0..workers).map(member));
        Self {
            scheduler: JobScheduler::new(JobId(1), 1, plan.clone(), &members, Duration::ZERO),
            stats: LeaderStats::default(),
            plan,
            term: 1,
            now: Duration::ZERO,
            inbox: VecDeque::new(),
            silent: Vec::new(),
            dead: Vec::new(),
            offers: (0..workers).collect(),
            is_charged,
            busy_until: Duration::ZERO,
            in_step: Duration::ZERO,
            operations: StepBudget::begin(),
            has_backlog: false,
            latest_moves: HashMap::new(),
            elected_at: None,
        }
    }

    pub fn send(&mut self, message: Message) {
        self.inbox.push_back(message);
    }

    pub fn lose(&mut self, now: Duration) {
        self.stats.losses += 1;
        self.elected_at = Some(now + ELECTION_TIME);
    }

    /// Takes the steps for which there is time before the model's next.
    pub fn run(&mut self, fleet: &mut Fleet, now: Duration) {
        self.now = now;
        self.busy_until = self.busy_until.max(now);
        if self.elected_at.take_if(|at| now >= *at).is_some() {
            self.take_office(fleet);
        }
        if !self.inbox.iter().any(|it| matches!(it, Message::Tick)) {
            self.inbox.push_back(Message::Tick);
        }
        while self.elected_at.is_none()
            && self.busy_until < now + Duration::from_secs_f64(STEP_S)
            && (self.has_backlog || !self.inbox.is_empty())
        {
            let message = self.inbox.pop_front();
            let is_tick = matches!(message, Some(Message::Tick));
            message.into_iter().for_each(|message| self.handle(fleet, message));
            match is_tick && self.operations.is_spent() {
                true => self.has_backlog = true,
                false => self.assign_tasks(fleet),
            }
            self.end_step();
        }
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut JobScheduler, Duration) -> T) -> T {
        if !self.is_charged {
            return call(&mut self.scheduler, self.now);
        }
        let began = processor_time();
        let result = call(&mut self.scheduler, self.now);
        self.in_step += processor_time() - began;
        result
    }

    fn end_step(&mut self) {
        let time = mem::take(&mut self.in_step);
        let operations = mem::replace(&mut self.operations, StepBudget::begin()).used();
        self.stats.operations += operations;
        self.stats.most_operations_in_step = self.stats.most_operations_in_step.max(operations);
        self.stats.time += time;
        self.busy_until += time;
        if time > self.stats.longest_step {
            (self.stats.longest_step, self.stats.longest_step_at) = (time, self.now);
        }
        if time > ELECTION_TIME {
            self.lose(self.now);
        }
    }

    /// Begins a term. The scheduler is new, and learns of the job only from what the workers hold.
    fn take_office(&mut self, fleet: &mut Fleet) {
        self.term += 1;
        self.inbox.clear();
        self.busy_until = self.now;
        let is_live = |&worker: &usize| !fleet.machines[worker].is_dead;
        let (live, dead): (Vec<_>, Vec<_>) = (0..fleet.machines.len()).partition(is_live);
        let known = (0..fleet.machines.len()).filter(|it| is_live(it) || !id_of(*it).is_elastic());
        let members = Vec::from_iter(known.map(member));
        let (term, plan) = (self.term, self.plan.clone());
        self.scheduler = self.call(|_, now| JobScheduler::new(JobId(1), term, plan, &members, now));
        for &worker in &live {
            let outputs = Vec::from_iter(fleet.machines[worker].outputs.values().map(|it| it.0.clone()));
            let ongoing = fleet.begin_session(worker);
            let passes = fleet.machines[worker].passes.iter();
            let passes =
                Vec::from_iter(passes.filter(|(_, pass)| outputs.iter().any(|it| it.pass == Some(pass.id))));
            self.call(|it, now| {
                passes.into_iter().for_each(|(&stage, pass)| it.adopt_pass(stage, pass));
                outputs.into_iter().for_each(|output| it.adopt(id_of(worker), output, now));
                ongoing.into_iter().for_each(|attempt| it.resume(id_of(worker), attempt, now));
            });
            self.end_step();
        }
        self.dead = dead;
        self.offers = live.into_iter().collect();
    }

    fn handle(&mut self, fleet: &Fleet, message: Message) {
        match message {
            Message::Tick => self.tick(fleet),
            Message::Ended(worker, attempt, result) => {
                self.call(|it, now| match *result {
                    Ok(output) => it.attempt_succeeded(id_of(worker), output, now),
                    Err(error) => it.attempt_failed(id_of(worker), attempt, error, now),
                });
                self.offers.insert(worker);
            }
            Message::Stalled(worker, attempt) => {
                self.call(|it, now| it.attempt_stalled(id_of(worker), attempt, now))
            }
            Message::Refused(worker, attempt, sources) => {
                if let Some(&(dead, _)) = sources.holders.iter().find(|it| fleet.machines[it.0].is_dead) {
                    self.call(|it, now| it.source_refused(id_of(worker), attempt, id_of(dead), now))
                }
            }
            Message::CopyEnded(target, run, has_succeeded) => {
                self.call(|it, now| it.copy_ended(id_of(target), run, has_succeeded, now))
            }
            Message::Joined(worker) => {
                self.call(|it, now| it.worker_up(&member(worker), now));
                self.offers.insert(worker);
            }
            Message::Leaving(worker) => self.call(|it, now| it.worker_leaving(id_of(worker), now)),
            Message::Silent(worker) => self.silent.push(worker),
            Message::Dead(worker) => self.dead.push(worker),
        }
    }

    fn tick(&mut self, fleet: &Fleet) {
        // With more than a third of the fleet silent, the leader suspects none, and waits for their deaths.
        if 3 * self.silent.len() > fleet.machines.len() {
            self.silent.clear();
        }
        let budget = StepBudget::begin();
        while !budget.is_spent()
            && let Some(worker) = self.dead.pop()
        {
            self.call(|it, now| {
                it.needs_worker(id_of(worker));
                it.worker_lost(id_of(worker), now)
            });
        }
        let for_suspects = StepBudget::begin();
        while !for_suspects.is_spent()
            && let Some(worker) = self.silent.pop()
        {
            self.call(|it, now| it.worker_suspected(id_of(worker), now));
        }
        let free: f64 = fleet.machines.iter().filter(|it| !it.is_dead).map(|it| it.free_disk).sum();
        self.call(|it, now| {
            it.set_slow_workers(&[], now);
            it.set_max_space(ByteCount(free as u64) + it.held_space(), ByteCount(0));
            it.offer_space(ByteCount(free as u64));
            it.tick_within(budget, now)
        });
    }

    fn assign_tasks(&mut self, fleet: &mut Fleet) {
        let budget = StepBudget::begin();
        self.apply_actions(fleet, budget);
        while !budget.is_spent()
            && let Some(worker) = self.offers.pop_first()
        {
            // A job that runs alone queues a task behind each slot.
            while let count = fleet.machines[worker].attempts.len() - fleet.machines[worker].extras()
                && count < 2 * SLOTS
                && let free_disk = ByteCount(fleet.machines[worker].free_disk as u64)
                && let Some(task) = self.call(|it, now| {
                    it.set_free_disk(id_of(worker), free_disk);
                    it.next_task(id_of(worker), count >= SLOTS, now)
                })
            {
                fleet.start(worker, task, false);
            }
            while let Some(task) = self.call(|it, now| it.next_extra_task(id_of(worker), now)) {
                fleet.start(worker, task, true);
            }
            self.apply_actions(fleet, budget);
        }
        self.has_backlog = budget.is_spent();
    }

    fn apply_actions(&mut self, fleet: &mut Fleet, budget: StepBudget) {
        while !budget.is_spent()
            && let Some(action) = self.call(|it, _| it.poll_action())
        {
            match action {
                SchedulerAction::Wake(worker) => _ = self.offers.insert(index_of(worker)),
                SchedulerAction::Cancel(worker, attempt) => {
                    fleet.cancel(index_of(worker), attempt);
                    self.send(Message::Ended(index_of(worker), attempt, Err(TaskError::Cancelled).into()));
                }
                SchedulerAction::Redirect(worker, attempt, redirect) => {
                    if let Redirect::Moved(moves) = &redirect
                        && !self
                            .latest_moves
                            .insert(worker, moves.clone())
                            .is_some_and(|it| Arc::ptr_eq(&it, moves))
                    {
                        budget.charge(moves.len() * StepBudget::OPERATIONS_PER_ENTRY_SENT);
                        self.stats.moves_sent += moves.len();
                    }
                    fleet.redirect(index_of(worker), attempt, &redirect)
                }
                SchedulerAction::SaveRun(..) | SchedulerAction::OpenRun(..) => {
                    panic!("no worker has a store")
                }
                SchedulerAction::CopyRun { run, holder, target } => {
                    fleet.copy(run, index_of(holder), index_of(target))
                }
                SchedulerAction::FetchFile(target, file) => {
                    self.scheduler.fetch_ended(target, file.id, !fleet.machines[index_of(target)].is_dead)
                }
                SchedulerAction::DropRun(worker, run) => fleet.drop_run(index_of(worker), run),
                SchedulerAction::CheckRuns(_) => {}
            }
        }
    }
}
