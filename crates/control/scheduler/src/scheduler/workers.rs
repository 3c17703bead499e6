//! What the leader tells a job about its workers, and what it asks about them.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::{ByteCount, ExcludedWorkerReport, FileId, Member, Slowdown, WorkerId};

use super::JobScheduler;
use crate::capacity::Weakness;
use crate::execution::{State, StorePolicy, lineage, transitions};
use crate::work;

impl JobScheduler {
    /// Records that a worker has joined, has returned after being lost, or has stopped draining.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {
        if self.outcome.is_none() {
            self.add_member(member, now);
            if !member.id.is_elastic() {
                self.recompute_unreplicated_results(now);
                self.restorer.start_fetches(&mut self.execution, &mut self.result, now);
            }
        }
    }

    /// Returns whether the job can be told of this worker without knowing more than `max_workers`, or than it does now. Those that have
    /// gone do not count while their runs are being replaced.
    pub fn make_room_for(&mut self, worker: WorkerId, max_workers: usize, now: Duration) -> bool {
        self.knows(worker)
            || self.execution.workers.all().len() < max_workers
            || transitions::replace_departed(&mut self.execution, worker, now)
            || self.execution.workers.members().count() < max_workers
    }

    pub fn knows(&self, worker: WorkerId) -> bool {
        self.execution.workers.find(worker).is_some()
    }

    /// Records whether the result needs two failure domains, now that the cluster's members have changed. With `None`, it
    /// does if the workers that the job has known are in two.
    pub fn set_needs_two_domains(&mut self, needs_two: Option<bool>, now: Duration) {
        if self.outcome.is_none() && self.result.set_needs_two_domains(needs_two) {
            self.recompute_unreplicated_results(now);
        }
    }

    /// Records that a live worker lacks replicas that it once stored. Files that are left with too few are recomputed.
    pub fn replicas_lost(&mut self, holder: WorkerId, lost: &BTreeSet<FileId>, now: Duration) {
        if self.outcome.is_none() {
            self.result.remove_holder(lost, holder);
            self.recompute_unreplicated_results(now);
        }
    }

    /// Excludes a worker that has returned after repeated losses, if it gets tasks and enough others do. The runs that
    /// it has returned with are adopted only if it `stays_up` for long enough to serve them. It is safe to repeat the call.
    pub fn worker_keeps_being_lost(
        &mut self,
        worker: WorkerId,
        until: Duration,
        stays_up: bool,
        now: Duration,
    ) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if !stays_up {
            self.execution.record_repeated_losses(worker);
        }
        self.faults.exclusions.exclude_for_restarts(&mut self.execution, worker, until, now);
    }

    /// Says how long ago the job lost workers under earlier leaders. Call it before the scheduler starts.
    pub fn inherit_losses(&mut self, ages: Vec<Duration>, now: Duration) {
        self.execution.inherit_losses(ages, now);
    }

    /// Records that a worker is draining. It gets no new tasks or replicas, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        transitions::drain(&mut self.execution, worker, now);
    }

    /// Records that a worker is about to stop or to leave the cluster. It drains, and its runs are moved or recomputed. It
    /// is safe to repeat the call.
    pub fn worker_leaving(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        transitions::leave(&mut self.execution, worker, now);
    }

    /// Returns whether the job is only mapping, and has more to map. A silent worker then holds up no other, so acting on an
    /// early suspicion could only waste work.
    pub fn can_wait_for_suspects(&self) -> bool {
        let State { graph, attempts, .. } = self.execution.state();
        let needs_no_peer = |stage: usize| graph[stage].is_map() && graph[stage].node().consumer.is_some();
        (0..graph.stage_count()).all(|stage| needs_no_peer(stage) || !attempts.is_stage_running(stage))
            && self.has_ready_tasks()
    }

    /// Records that a worker may be dead. Follow this with [`JobScheduler::worker_lost`] or
    /// [`JobScheduler::worker_cleared`]. It is safe to repeat the call.
    pub fn worker_suspected(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker).filter(|_| self.execution.has_started) else {
            return;
        };
        transitions::suspect(&mut self.execution, worker, now);
        let tasks = self.result.remove_unreplicated(self.execution.workers[worker].id);
        if !tasks.is_empty() {
            lineage::invalidate(&mut self.execution, tasks, now);
        }
    }

    /// Records that a suspected worker has been heard from, and has not restarted.
    pub fn worker_cleared(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        transitions::clear(&mut self.execution, worker, self.faults.exclusions.is_excluded(worker), now);
    }

    /// Records that a worker is dead or has restarted. Its attempts and its replicas of the result are gone, and so
    /// are its runs unless it returns and has them adopted.
    pub fn worker_lost(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if transitions::mark_dead(&mut self.execution, worker, now) {
            // It is looked up in the lists of the suspects and of the lost.
            work::count(self.execution.workers.all().len());
            self.adoption.forget_holder(worker);
            self.copier.worker_lost(worker);
            self.faults.worker_lost(worker);
            let id = self.execution.workers[worker].id;
            self.restorer.worker_lost(&self.result, id, now);
            if !id.is_elastic() || self.result.is_holder(id) {
                self.recompute_unreplicated_results(now);
            }
        }
    }

    /// Returns whether attempts have timed out on links that no single worker explains. The caller should then have all
    /// workers check their links, and call [`Self::links_checked`].
    pub fn wants_link_check(&self) -> bool {
        self.outcome.is_none() && self.faults.exclusions.wants_link_check()
    }

    /// Records the pairs of live workers that could not reach each other.
    pub fn links_checked(&mut self, broken: &[(WorkerId, WorkerId)], now: Duration) {
        if self.outcome.is_none() {
            let workers = &self.execution.workers;
            let links =
                broken.iter().filter_map(|&(caller, peer)| workers.find(caller).zip(workers.find(peer)));
            self.faults.exclusions.links_checked(links, now);
            self.faults.exclusions.review(&mut self.execution, now);
        }
    }

    /// Sets the complete list of slow workers. Call it before the scheduler starts, and with every tick.
    pub fn set_slow_workers(&mut self, slow: &[(WorkerId, Slowdown)], now: Duration) {
        if self.outcome.is_none() {
            self.slow.update(&self.job, &mut self.execution, &self.faults.exclusions, slow, now);
        }
    }

    /// Returns the workers that have lost a part of a reduce-side merge because they were late, in that order.
    pub fn late_owners(&self) -> impl ExactSizeIterator<Item = WorkerId> {
        self.relief.relieved().iter().map(|&worker| self.execution.workers[worker].id)
    }

    /// Sets the complete list of the workers that are known to be slower than most.
    pub fn set_weak_workers(&mut self, weak: impl IntoIterator<Item = (WorkerId, Weakness)>) {
        self.execution.set_weak_workers(weak.into_iter());
    }

    /// Returns the workers that have run this job's tasks far more slowly than most, each with its [`Weakness::pace`].
    pub fn weak_paces(&self) -> impl Iterator<Item = (WorkerId, f64)> {
        let State { graph, workers, speeds, .. } = self.execution.state();
        speeds.weak_paces(graph).map(|(worker, pace)| (workers[worker].id, pace))
    }

    /// Says whether a worker has a spill store. Call it before the scheduler starts, and with every tick.
    pub fn set_store_use(&mut self, worker: WorkerId, store: tidewater_types::SpillStoreUse) {
        if let Some(worker) = self.execution.workers.find(worker) {
            self.execution.set_store_use(worker, store);
        }
    }

    /// Has the job save no run in the spill store. Its runs may still overflow there.
    pub fn forbid_saving(&mut self) {
        self.execution.restrict_store(StorePolicy::OnlyOverflows);
    }

    /// Call this before [`Self::next_task`].
    pub fn set_free_disk(&mut self, worker: WorkerId, bytes: ByteCount) {
        if let Some(worker) = self.execution.workers.find(worker) {
            self.execution.set_free_disk(worker, bytes);
        }
    }

    /// Says that these workers, and no others, have the same disk. Each then counts on only its share of the free space.
    pub fn set_shared_disk(&mut self, workers: &[WorkerId]) {
        for &id in workers {
            if let Some(worker) = self.execution.workers.find(id) {
                self.execution.set_disk_workers(worker, workers);
            }
        }
    }

    /// Returns the live workers that are excluded for their failures. Slow workers are not among them.
    pub fn excluded_workers(&self) -> impl Iterator<Item = (WorkerId, &ExcludedWorkerReport)> {
        let current = self.faults.exclusions.current();
        current.map(|(worker, report)| (self.execution.workers[worker].id, report))
    }

    /// Returns whether most workers keep losing the job's runs. It then ends only if it makes them faster than that.
    /// `workers_lost` includes those under earlier leaders, since restarts in turn strike each leader too.
    pub fn keeps_losing_runs(&self, workers_lost: usize, now: Duration) -> bool {
        let workers = &self.execution.workers;
        self.faults.exclusions.are_losses_widespread(workers)
            || (self.execution.losses.is_steady(now) && workers_lost >= workers.usable().count())
    }

    /// Returns whether a worker is running an attempt, or holds a run or a replica that the job may still
    /// need. After a success it still needs the result's holders, since no table lists them until the commit.
    pub fn needs_worker(&self, id: WorkerId) -> bool {
        let holds_result = || self.result.is_holder(id);
        let Some(worker) = self.find_if_running(id) else {
            return matches!(self.outcome, Some(Ok(_))) && holds_result();
        };
        self.execution.depends_on(worker)
            || self.execution.attempts_replicating_to(id).next().is_some()
            || holds_result()
    }

    pub(super) fn add_member(&mut self, member: &Member, now: Duration) {
        if transitions::add_member(&mut self.execution, member, now) && !member.id.is_elastic() {
            self.result.failure_domains_changed();
        }
    }

    pub(super) fn recompute_unreplicated_results(&mut self, now: Duration) {
        let tasks = self.result.workers_changed(&self.execution.workers);
        lineage::invalidate(&mut self.execution, tasks, now);
    }
}
