//! One pass of repair over all files: it surveys them, and then chooses targets for those that lack replicas, the urgent ones first.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_scheduler::{Fit, ReplicaPlacement};
use tidewater_types::{ByteCount, FileId, WorkerId};

use super::health::{ReplicaHealth, Survey};
use super::{MAX_MOVES_IN_ENTRY, Progress};
use crate::catalog::{FileRef, ReplicaMove, TableVersion};
use crate::leader::ledger::{Ledger, Need};
use crate::protocol::CatalogVersion;

/// While a file has two other replicas, repair waits this long for a dead holder to return.
const DEAD_WORKER_REPAIR_DELAY: Duration = Duration::from_secs(10);
/// Repair waits longer for a worker that shut down gracefully, because it is being restarted, perhaps with its machine.
const STOPPED_WORKER_REPAIR_DELAY: Duration = Duration::from_secs(300);
/// A move whose target has failed to fetch the file is planned again after this long.
const MOVE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A move whose target has reported nothing is planned again after this long.
const MOVE_TIMEOUT: Duration = Duration::from_secs(600);
/// Urgent moves may exceed a target's limit by this many, so that they never wait for throttled ones.
const EXTRA_URGENT_MOVES: usize = 16;
/// A search for a target visits every worker unless it finds an ample one. A pass stops after the work of this many such searches.
const MAX_FULL_SEARCHES: usize = 64;
const RATINGS_PER_SEARCH: usize = 16;
/// With fewer live failure domains than this, a file keeps its dead holders listed, in case they return.
const MIN_DOMAINS_AFTER_DEATHS: usize = 3;

#[derive(Default)]
pub(super) struct Plan {
    pub moves: Vec<ReplicaMove>,
    /// Those of them that copy nothing and drop no holder whose disk is leaving, so that no target has to report.
    pub immediate: Vec<FileId>,
    /// The endangered files, by the targets of their moves.
    pub hurried: BTreeMap<WorkerId, Vec<FileId>>,
    /// The holders that may return, and that a move replaces because no stand-in can be listed.
    pub displaced: BTreeSet<WorkerId>,
    /// Whether any file has too few holders or too many, and whether a move is getting one of those anywhere.
    pub has_flaws: bool,
    pub is_busy: bool,
}

pub(super) struct Pass<'a> {
    survey: Survey<'a>,
    placement: &'a ReplicaPlacement,
    ledger: &'a mut Ledger,
    progress: &'a mut Progress,
    /// The number of moves to each worker.
    load: BTreeMap<WorkerId, usize>,
    ratings: Cell<usize>,
    plan: Plan,
}

/// A file that is to get a target.
struct Shortage<'a> {
    at: FileRef,
    health: ReplicaHealth<'a>,
    need: Need,
    /// Whether it has a target, which it keeps unless a better one is found.
    is_redirect: bool,
}

/// The workers that can take a move, by failure domain. The domains and their workers have the most free disk first.
struct Targets<'a>(Vec<(&'a String, Vec<(ByteCount, WorkerId)>)>);

impl<'a> Pass<'a> {
    pub fn plan(
        survey: Survey<'a>,
        placement: &'a ReplicaPlacement,
        ledger: &'a mut Ledger,
        progress: &'a mut Progress,
    ) -> Plan {
        let mut load = BTreeMap::new();
        for (file, planned) in survey.cx.catalog.tables.moves() {
            // A move whose target cannot fetch the file may stay for ever, and must not keep other files from it.
            if !survey.sessions.get(planned.to).is_some_and(|session| session.is_missing(file)) {
                *load.entry(planned.to).or_default() += 1;
            }
        }
        let mut pass =
            Self { survey, placement, ledger, progress, load, ratings: Cell::new(0), plan: Plan::default() };
        let members = survey.cx.catalog.members.count();
        for shortages in pass.find_shortages() {
            pass.ratings.set(0);
            for shortage in shortages {
                if pass.ratings.get() < MAX_FULL_SEARCHES * members + RATINGS_PER_SEARCH * MAX_MOVES_IN_ENTRY
                {
                    pass.plan_copy(&shortage);
                }
            }
        }
        pass.plan.is_busy |= !pass.plan.moves.is_empty();
        pass.plan
    }

    /// Returns the urgent shortages and the others. It also plans the moves that need no target.
    fn find_shortages(&mut self) -> [Vec<Shortage<'a>>; 2] {
        let survey = self.survey;
        let Survey { cx, sessions, .. } = survey;
        let targets = [Need::Urgent, Need::Drain, Need::Routine, Need::StandIn].map(|need| {
            Targets::of(survey, |worker| self.has_time(worker, need).then(|| self.ledger.room(worker, need)))
        });
        let mut shortages = [Vec::new(), Vec::new()];
        let mut urgent_queues = BTreeMap::<WorkerId, (Duration, ByteCount)>::new();
        let domains = self.staying_domains();
        for (at, table, file) in cx.catalog.tables.files() {
            let health = survey.health_of(table, file, domains);
            if health.intact.len() >= health.wanted {
                self.trim(at, table, &health);
                continue;
            }
            self.plan.has_flaws = true;
            let planned = cx.catalog.tables.move_of(file.id);
            if let Some(planned) = planned.filter(|_| health.is_endangered) {
                self.plan.hurried.entry(planned.to).or_default().push(file.id);
            }
            let need = survey.need_of(&health);
            let moving = planned.filter(|planned| self.may_finish(planned, &health));
            self.plan.is_busy |= moving.is_some_and(|planned| sessions.has_replica(planned.to, file.id));
            // No other target would do better with a slow source.
            let is_fast =
                |holder| sessions.has_replica(holder, file.id) && sessions.slow.get(holder).is_none();
            let rescuing = moving.filter(|_| need == Need::Urgent && file.holders().any(is_fast));
            if let Some(planned) = rescuing {
                let (oldest, largest) = urgent_queues.entry(planned.to).or_insert((cx.uptime, file.size));
                *oldest = self.progress.planned_at(planned, cx.uptime).min(*oldest);
                *largest = file.size.max(*largest);
            }
            let is_redirect = rescuing.is_some_and(|planned| {
                (self.progress.stalls.has_stalled(planned.to) || sessions.slow.get(planned.to).is_some())
                    && self.progress.stalls.may_redirect(file.id)
            });
            // While room is rationed, a third replica is not worth the place of a holder that may return.
            let would_displace = need == Need::StandIn && !health.can_list_stand_in();
            let list = &mut shortages[usize::from(need != Need::Urgent)];
            if list.len() < MAX_MOVES_IN_ENTRY
                && (moving.is_none() || is_redirect)
                && !(would_displace && self.ledger.is_rationed())
                && self.is_due(&health)
                && (health.readable == 0 || targets[need as usize].can_take(survey, &health))
            {
                list.push(Shortage { at, health, need, is_redirect });
            }
        }
        for (target, (oldest, largest)) in urgent_queues {
            self.progress.stalls.review(target, oldest, largest, cx.uptime);
        }
        shortages
    }

    /// Drops a holder, or calls off a move, that a file with all its replicas does not need. Either is a move to one of its holders.
    fn trim(&mut self, at: FileRef, table: &TableVersion, health: &ReplicaHealth) {
        let (survey, file) = (self.survey, health.file);
        let planned = survey.cx.catalog.tables.move_of(file.id);
        let has_room = self.plan.moves.len() < MAX_MOVES_IN_ENTRY;
        let new_move = |from, to| ReplicaMove { file: at, from, to, planned: CatalogVersion::default() };
        if let Some(from) = survey.leaving_holder(table, health) {
            let to = health.intact[0];
            let is_moving = planned.is_some_and(|planned| self.may_finish(planned, health));
            self.plan.has_flaws = true;
            if has_room && !is_moving && self.has_time(to, Need::Drain) {
                *self.load.entry(to).or_default() += 1;
                self.plan.moves.push(new_move(Some(from), to));
            }
            return;
        }
        let has_failed =
            |planned: &ReplicaMove| survey.sessions.get(planned.to).is_some_and(|it| it.is_missing(file.id));
        self.plan.has_flaws |= planned.is_some_and(has_failed);
        let is_needless = |planned: &ReplicaMove| {
            let is_for_a_shortage = planned.from.is_none() || self.progress.displacing.contains(&file.id);
            // A draining target would never be drained, and a full one would go on trying for ever.
            survey.cx.catalog.members.is_draining(planned.to)
                || has_failed(planned) && self.ledger.room(planned.to, Need::Drain) <= file.size
                || is_for_a_shortage && survey.count_domains(survey.vouching(file)) >= health.wanted
        };
        let spare = survey.spare_holder(table, health);
        if spare.is_some()
            || planned.is_some_and(|planned| !file.is_held_by(planned.to) && is_needless(planned))
        {
            self.plan.has_flaws = true;
            // The target of a move becomes the first in the list, so this keeps the holders in the order of their ages.
            let to = survey.vouching(file).find(|&holder| Some(holder) != spare).unwrap_or(health.intact[0]);
            self.plan.moves.extend(has_room.then(|| new_move(spare, to)));
            self.plan.immediate.extend(has_room.then_some(file.id));
        }
    }

    fn plan_copy(&mut self, shortage: &Shortage) {
        let &Shortage { at, ref health, need, is_redirect } = shortage;
        let file = health.file;
        let target = match health.readable {
            0 => self.progress.unlisted_holders(file.id).next(),
            _ => self.choose_target(shortage),
        };
        let Some(to) = target else { return };
        *self.load.entry(to).or_default() += 1;
        if health.is_endangered {
            self.plan.hurried.entry(to).or_default().push(file.id);
        }
        if is_redirect {
            self.progress.stalls.redirected(file.id);
        }
        self.ledger.plan_copy(to, file.size, need);
        let from = self.survey.replaced_holder(health, to);
        if let Some(displaced) = from.filter(|&from| self.survey.absences.may_return(from)) {
            self.plan.displaced.insert(displaced);
            self.progress.displacing.insert(file.id);
        }
        self.plan.moves.push(ReplicaMove { file: at, from, to, planned: CatalogVersion::default() });
    }

    /// After a target has failed, the members take turns in the order of their ids, so each is tried before any is tried again.
    /// Those that may lack room, or have stalled, come after all others.
    fn choose_target(&self, shortage: &Shortage) -> Option<WorkerId> {
        let Survey { cx, sessions, .. } = self.survey;
        let &Shortage { ref health, need, is_redirect, .. } = shortage;
        let file = health.file;
        let rate = |worker| {
            self.ratings.update(|count| count + 1);
            let is_free = self.survey.can_receive(worker, file) && self.has_time(worker, need);
            let rating = self.ledger.rate_for_copy(worker, file.size, need).filter(|_| is_free)?;
            let has_stalled = self.progress.stalls.has_stalled(worker);
            let rating = rating.at_best(if has_stalled { Fit::Unreliable } else { Fit::Ample });
            (!is_redirect || rating.fit < Fit::Slow).then_some(rating)
        };
        let has_failed = |&target: &WorkerId| sessions.get(target).is_some_and(|it| it.is_missing(file.id));
        let Some(failed) = cx.catalog.tables.move_of(file.id).map(|it| it.to).filter(has_failed) else {
            return self
                .placement
                .place(&health.intact, None, health.intact.len() + 1, file.id.0, rate)
                .pop();
        };
        let taken = Vec::from_iter(health.intact.iter().filter_map(|&id| self.survey.domain_of(id)));
        let others = cx.catalog.members.active().filter(|it| !taken.contains(&&it.failure_domain));
        let turns = others.filter_map(|it| Some((rate(it.id)?.fit >= Fit::Scant, it.id < failed, it.id)));
        turns.min().map(|(.., id)| id)
    }

    /// Returns the number of failure domains over which each file is to be spread, at most.
    fn staying_domains(&self) -> usize {
        let Survey { cx, absences, .. } = self.survey;
        let staying = cx.catalog.members.active().filter(|member| !absences.is_given_up(member.id));
        let domains = BTreeSet::from_iter(staying.map(|member| &member.failure_domain)).len();
        domains.max(MIN_DOMAINS_AFTER_DEATHS).min(self.placement.failure_domain_count())
    }

    fn has_time(&self, worker: WorkerId, need: Need) -> bool {
        let limit =
            self.progress.max_moves_to_worker + if need == Need::Urgent { EXTRA_URGENT_MOVES } else { 0 };
        !self.survey.absences.contains(worker) && self.load.get(&worker).is_none_or(|&count| count < limit)
    }

    fn is_due(&self, health: &ReplicaHealth) -> bool {
        let Survey { cx, sessions, absences } = self.survey;
        let wait = |holder| match sessions.liveness.has_stopped(holder) {
            true => STOPPED_WORKER_REPAIR_DELAY,
            false => DEAD_WORKER_REPAIR_DELAY,
        };
        let just_died =
            |holder| sessions.liveness.down_since(holder).is_some_and(|at| cx.uptime - at < wait(holder));
        let may_return =
            health.file.holders().filter(|&it| just_died(it) && !absences.is_given_up(it)).count();
        match health.readable {
            0 => self.progress.unlisted_holders(health.file.id).next().is_some(),
            1 => true,
            _ if health.is_endangered || absences.are_widespread => true,
            _ => health.intact.len() + may_return < health.wanted,
        }
    }

    /// Whether the file's move is one that it needs, and may still be expected to finish.
    fn may_finish(&self, planned: &ReplicaMove, health: &ReplicaHealth) -> bool {
        let Survey { cx, sessions, absences } = self.survey;
        let file = health.file;
        let needs_copy = health.readable > 0 && health.intact.len() < health.wanted;
        let is_useful =
            planned.from.map_or(!file.is_held_by(planned.to), |from| !health.intact.contains(&from));
        let takes_none = absences.contains(planned.to) || cx.catalog.members.is_draining(planned.to);
        let is_vain = needs_copy && (takes_none || file.is_held_by(planned.to));
        let timeout = if sessions.has_replica(planned.to, file.id) { MOVE_TIMEOUT } else { MOVE_RETRY_DELAY };
        is_useful && !is_vain && cx.uptime - self.progress.planned_at(planned, cx.uptime) < timeout
    }
}

impl<'a> Targets<'a> {
    fn of(survey: Survey<'a>, room_of: impl Fn(WorkerId) -> Option<ByteCount>) -> Self {
        let mut by_domain = BTreeMap::<_, Vec<_>>::new();
        for member in survey.cx.catalog.members.active() {
            if let Some(room) = room_of(member.id) {
                by_domain.entry(&member.failure_domain).or_default().push((room, member.id));
            }
        }
        let mut domains = Vec::from_iter(by_domain);
        domains.iter_mut().for_each(|(_, workers)| workers.sort_by_key(|&worker| Reverse(worker)));
        domains.sort_by_key(|(_, workers)| Reverse(workers[0]));
        Self(domains)
    }

    /// Whether any worker can take a further replica of the file. This takes only a few steps even if none can, so a
    /// pass can skip any number of such files and still reach the others.
    fn can_take(&self, survey: Survey, health: &ReplicaHealth) -> bool {
        let has_room = |&(room, _): &(ByteCount, WorkerId)| room > health.file.size;
        let has_replica =
            |domain| health.intact.iter().any(|&holder| survey.domain_of(holder) == Some(domain));
        self.0
            .iter()
            .take_while(|(_, workers)| has_room(&workers[0]))
            .filter(|(domain, _)| !has_replica(domain))
            .flat_map(|(_, workers)| workers.iter().copied().take_while(has_room))
            .any(|(_, worker)| survey.can_receive(worker, health.file))
    }
}
