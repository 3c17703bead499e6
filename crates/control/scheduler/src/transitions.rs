//! The events that change a worker's [`WorkerState`], and what follows from the table of what each allows.
//!
//! Recovery starts before a worker's death is certain. A silent worker is *unreachable*: its attempts are
//! cancelled, and its runs are recomputed while their readers wait. If it turns out to be alive, every run that
//! has not been recomputed by then is taken back. A wrong suspicion therefore costs little.

use std::time::Duration;

use tidewater_types::{ExcludedWorkerReport, Member, WorkerId};

use crate::JobScheduler;
use crate::exclusion::{Evidence, Exclusion, has_room_for_exclusion};
use crate::workers::{Worker, WorkerIdx, WorkerState};

impl JobScheduler {
    /// Records that a worker has joined, has returned after being lost, or has stopped draining.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {
        if self.outcome.is_none() {
            self.add_member(member, now);
            self.recompute_unreplicated_results(now);
        }
    }

    /// Records that a worker is draining. It gets no new tasks or replicas, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.execution.workers[worker].normal_state = WorkerState::Draining;
        self.restrict(worker, WorkerState::Draining, now);
    }

    /// Records that a worker may be dead. Follow this with [`JobScheduler::worker_lost`] or
    /// [`JobScheduler::worker_cleared`]. It is safe to repeat the call.
    pub fn worker_suspected(&mut self, id: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(id).filter(|_| self.execution.has_started) else { return };
        let workers = &mut self.execution.workers;
        let is_new = !workers[worker].has_been_suspected && workers[worker].state.serves_runs();
        if is_new && workers.any_usable_besides(worker) {
            workers[worker].has_been_suspected = true;
            workers.suspects.push(id);
            self.restrict(worker, WorkerState::Unreachable, now);
        }
    }

    /// Records that a suspected worker has been heard from, and has not restarted.
    pub fn worker_cleared(&mut self, id: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(id) else { return };
        if self.execution.workers.suspects.contains(&id) {
            self.execution.workers.suspects.retain(|&suspect| suspect != id);
            self.reinstate(worker, now);
        }
    }

    /// Records that a worker is dead or has restarted. Its attempts, its runs and its replicas of the result
    /// are gone.
    pub fn worker_lost(&mut self, id: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(id) else { return };
        if !self.restrict(worker, WorkerState::Dead, now) {
            return;
        }
        let workers = &mut self.execution.workers;
        workers[worker].unreachable_runs.clear();
        workers.suspects.retain(|&suspect| suspect != id);
        if self.execution.has_started && !workers.lost.contains(&id) {
            workers.lost.push(id);
        }
        self.exclusions.forget(worker);
        self.retries.forget_link_failures(worker);
        self.retries.worker_lost(worker);
        self.recompute_unreplicated_results(now);
    }

    /// Returns the live workers that are excluded for their failures. Slow workers are not among them.
    pub fn excluded_workers(&self) -> impl Iterator<Item = (WorkerId, &ExcludedWorkerReport)> {
        self.exclusions.current().map(|(worker, _, report)| (self.execution.workers[worker].id, report))
    }

    pub(crate) fn add_member(&mut self, member: &Member, now: Duration) {
        let Some(index) = self.execution.workers.find_or_add(member.id, now) else { return };
        let worker = &mut self.execution.workers[index];
        if worker.failure_domain.as_ref() != Some(&member.failure_domain) {
            worker.failure_domain = Some(member.failure_domain.clone());
            self.result.failure_domains_changed();
        }
        worker.memory = member.memory;
        worker.normal_state = WorkerState::Up;
        let was_away = matches!(worker.state, WorkerState::Draining | WorkerState::Dead);
        let state = if was_away { WorkerState::Up } else { worker.state };
        if was_away || worker.slots != tidewater_memory::slots(member) {
            self.update_worker(index, now, |worker| {
                worker.state = state;
                worker.slots = tidewater_memory::slots(member);
            });
        }
    }

    pub(crate) fn recompute_unreplicated_results(&mut self, now: Duration) {
        for task in self.result.workers_changed(&self.execution.workers) {
            self.execution.invalidate(task, now);
        }
    }

    /// Excludes a worker, unless it is the last usable one or too many are excluded already.
    pub(crate) fn exclude(&mut self, exclusion: Exclusion, now: Duration) {
        let Exclusion { worker, state, evidence, .. } = exclusion;
        let workers = &self.execution.workers;
        let has_room = evidence != Evidence::RepeatedFailures || has_room_for_exclusion(workers);
        if has_room && workers.any_usable_besides(worker) && self.restrict(worker, state, now) {
            let age = now.saturating_sub(self.job.created);
            self.exclusions.start(&self.execution.workers, exclusion, age, now);
            self.retries.forget_link_failures(worker);
        }
    }

    /// Uses excluded workers again when their time is up, or when no other worker is left.
    pub(crate) fn end_exclusions(&mut self, now: Duration) {
        let is_none_usable = self.execution.workers.usable().next().is_none();
        let over = self.exclusions.current().filter(|&(_, until, _)| is_none_usable || now >= until);
        for worker in over.map(|(worker, ..)| worker).collect::<Vec<_>>() {
            self.exclusions.forget(worker);
            if !self.execution.workers.suspects.contains(&self.execution.workers[worker].id) {
                self.reinstate(worker, now);
            }
        }
    }

    /// Moves a worker to `state` if that allows less than its present one, and returns whether it did.
    pub(crate) fn restrict(&mut self, worker: WorkerIdx, state: WorkerState, now: Duration) -> bool {
        let before = self.execution.workers[worker].state;
        if state <= before {
            return false;
        }
        self.update_worker(worker, now, |worker| worker.state = state);
        if !state.serves_runs() {
            let runs = self.execution.invalidate_worker(worker, now);
            self.execution.workers[worker].unreachable_runs.extend(runs);
            self.adoption.forget_holder(worker);
        } else if !state.keeps_attempts() {
            let cancelled = self.execution.cancel_attempts_involving(worker, now);
            cancelled.into_iter().for_each(|task| self.execution.requeue_if_stopped(task, now));
        }
        true
    }

    /// Returns a live worker to service, and accepts again those of its runs that have not been recomputed.
    pub(crate) fn reinstate(&mut self, worker: WorkerIdx, now: Duration) {
        let is_excluded = self.exclusions.is_excluded(worker);
        self.update_worker(worker, now, |worker| {
            worker.state = if is_excluded { WorkerState::Excluded } else { worker.normal_state };
        });
        let execution = &mut self.execution;
        for (task, run) in std::mem::take(&mut execution.workers[worker].unreachable_runs) {
            match execution.graph.age_of(run).filter(|_| execution.graph.awaits_output(task)) {
                Some(age) => {
                    execution.cancel_all(task, now);
                    execution.mark_done(task, worker, run.serial, age);
                    // The run is in a batch already, so its size is not needed.
                    execution.publish_run(task, 0, now);
                }
                None => execution.drop_run(worker, run),
            }
        }
    }

    /// Makes a change that may affect whether a worker is usable. If it no longer is, the tasks that wait
    /// for it go to the other members of its groups.
    fn update_worker(&mut self, index: WorkerIdx, now: Duration, change: impl FnOnce(&mut Worker)) {
        let execution = &mut self.execution;
        execution.clear_remote_group(index);
        let worker = &mut execution.workers[index];
        let usable_slots = |worker: &Worker| if worker.is_usable() { worker.slots } else { 0 };
        let before = usable_slots(worker);
        change(worker);
        let after = usable_slots(worker);
        for membership in worker.memberships.clone() {
            let stage = usize::from(membership.stage);
            let group = &mut execution.graph[stage].groups[membership.group as usize];
            group.slots = group.slots + after - before;
            if after == 0 {
                group.shared.append(std::mem::take(&mut group.members[membership.member as usize].queue));
                execution.wake_group(stage, membership.group as usize, now);
            }
        }
        if after == 0 {
            self.retries.unpin_all(&mut execution.workers[index], now);
        } else if before == 0 && execution.has_started {
            self.layout.add_worker(execution, index);
            execution.workers[index].idle = true;
            execution.wake(index, now);
        }
    }
}
