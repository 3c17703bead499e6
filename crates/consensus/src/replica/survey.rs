//! What a restarted worker may have forgotten.
//!
//! An old copy of a disk passes every checksum, so no restarted worker can trust its own. It may
//! have voted, or acknowledged entries, and not know it. Until a survey has told it how far that
//! could go, it follows the log but lends no weight: it does not vote or stand, and its answers
//! count towards no commit and no read.
//!
//! A survey asks everyone for their term and the end of their log. The *verdict* is the greatest of
//! each. The worker then acts as though it had voted in that term and held that log (its *floor*).
//! This is enough if every majority that the worker was ever part of has a truthful member among
//! those who answered, and none is still forming. So a survey needs either:
//!
//! - an answer from every worker, where an address that now holds an empty disk has answered; or
//! - answers from [`OLD_DISKS`] more voters than it takes to meet every majority, all given after
//!   the worker's earlier votes and acknowledgements have expired (see [`EXPIRY`]).
//!
//! The second rule is a majority and one more of an odd number of voters, and a majority of an even
//! number. So of three workers, one that restarts while another is down cannot vote until that one
//! is back, even if with an empty disk, or until the operator vouches for it.
//!
//! One worker surveys for all who ask it: the leader if there is one, else whoever's turn it is to
//! stand. After a power cut that costs a few messages for each worker, not for each pair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use tidewater_model::WorkerId;

use super::{EXPIRY, Replica};
use crate::message::{Asker, Report, Says};
use crate::roster::Boot;
use crate::saved::Position;

/// How many of those who answer may have old disks, at the least. Each further answer adds one.
const OLD_DISKS: usize = 1;
/// How long a survey waits for the last answers, and the least time between one worker's requests.
const ROUND: Duration = Duration::from_millis(500);
/// How long it waits if it has too few.
const LONGEST_ROUND: Duration = Duration::from_secs(2);
const MAX_ASKERS: usize = 4096;

pub(super) enum Trust {
    Unproven { started: Duration },
    Surveyed { floor: Position },
}

impl Trust {
    pub fn whole() -> Self {
        Self::Surveyed { floor: Position::default() }
    }

    /// Whether a log that ends at `last` is known to hold all that this worker helped to commit.
    pub fn admits(&self, last: Position) -> bool {
        matches!(self, Self::Surveyed { floor } if last >= *floor)
    }
}

#[derive(Default)]
pub(super) struct Surveys {
    /// Those who asked since the round began, and so must wait for the next.
    waiting: BTreeMap<WorkerId, Asker>,
    round: Option<Round>,
    /// When this worker may next ask another.
    ask_at: Duration,
}

struct Round {
    id: u64,
    began: Duration,
    review_at: Duration,
    askers: BTreeMap<WorkerId, Asker>,
    /// With no report where the seat's address has lost its disk.
    answers: BTreeMap<WorkerId, Option<Report>>,
}

impl Surveys {
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.round.as_ref().map(|round| round.review_at)
    }
}

impl Replica {
    /// Entries that are committed already are safe to acknowledge, and that is enough to catch up.
    pub(super) fn withhold_support_if_unproven(&self, answer: &mut Message) {
        match answer.msg_type {
            _ if matches!(self.trust, Trust::Surveyed { .. }) => {}
            MessageType::MsgAppendResponse if !answer.reject => {
                answer.index = answer.index.min(answer.commit)
            }
            MessageType::MsgHeartbeatResponse => answer.context.clear(),
            _ => {}
        }
    }

    pub(super) fn ask_if_unproven(&mut self, leader: WorkerId) {
        if self.is_unproven() {
            self.ask(leader);
        }
    }

    pub fn is_unproven(&self) -> bool {
        matches!(self.trust, Trust::Unproven { .. })
    }

    /// A worker with a floor asks too, if it keeps an election from being won: the floor may be an
    /// entry that was never committed, on a worker that has since died. Any later verdict is as good.
    pub(super) fn ask(&mut self, surveyor: WorkerId) {
        if self.now >= self.surveys.ask_at {
            self.surveys.ask_at = self.now + ROUND / 2;
            self.send(surveyor, Says::Ask(self.asker()));
        }
    }

    fn asker(&self) -> Asker {
        let aged = match self.trust {
            Trust::Unproven { started } => self.now >= started + EXPIRY,
            Trust::Surveyed { .. } => true,
        };
        Asker { boot: self.boot(), aged }
    }

    pub(super) fn hear_ask(&mut self, from: WorkerId, asker: Asker) {
        if self.surveys.waiting.len() < MAX_ASKERS {
            self.surveys.waiting.insert(from, asker);
        }
        self.advance_survey();
    }

    /// Takes this worker's turn, when it cannot stand for election.
    pub(super) fn survey_for_all(&mut self) {
        if self.surveys.round.is_none() && !self.roster.is_empty() {
            self.begin_round(true);
            self.advance_survey();
        }
    }

    fn begin_round(&mut self, invite: bool) {
        let mut askers = std::mem::take(&mut self.surveys.waiting);
        if !self.trust.admits(self.last()) {
            askers.insert(self.id(), self.asker());
        }
        let id = self.random.random();
        let answers = [(self.id(), Some(self.report()))].into();
        self.surveys.round =
            Some(Round { id, began: self.now, review_at: self.now + ROUND, askers, answers });
        let (roster, me, commit) = (self.roster.clone(), self.id(), self.applied);
        for peer in roster.seats().map(|seat| seat.member.id).filter(|peer| *peer != me) {
            self.send(peer, Says::Survey { round: id, commit, invite });
        }
    }

    fn report(&self) -> Report {
        Report { term: self.term(), last: self.last(), roster_version: self.roster.version() }
    }

    pub(super) fn hear_survey(&mut self, surveyor: WorkerId, round: u64, commit: Position, invite: bool) {
        // The longest log may belong to a worker that has yet to hear that its promotion was committed.
        if self.role() == StateRole::Follower && commit.term != 0 {
            self.node.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.send(surveyor, Says::Report { round, report: self.report() });
        if !self.has_leader() && !self.trust.admits(self.last()) {
            self.wait_a_turn();
            if invite {
                self.ask(surveyor);
            }
        }
    }

    pub(super) fn hear_report(&mut self, from: WorkerId, id: u64, report: Option<Report>) {
        if let Some(round) = self.surveys.round.as_mut().filter(|round| round.id == id)
            && self.roster.seat(from).is_some()
        {
            round.answers.entry(from).or_insert(report);
            self.advance_survey();
        }
    }

    pub(super) fn advance_survey(&mut self) {
        if let Some(mut round) = self.surveys.round.take() {
            let seats = || self.roster.seats().map(|seat| seat.member.id);
            let is_complete =
                round.answers.len() >= seats().len() && seats().all(|id| round.answers.contains_key(&id));
            if !is_complete && self.now < round.review_at {
                self.surveys.round = Some(round);
            } else if is_complete || self.has_enough(&round) {
                self.conclude(round, is_complete);
            } else if self.now < round.began + LONGEST_ROUND {
                round.review_at = self.now + ROUND;
                self.surveys.round = Some(round);
            }
        }
        if self.surveys.round.is_none() && !self.surveys.waiting.is_empty() && !self.roster.is_empty() {
            self.begin_round(false);
        }
    }

    fn has_enough(&self, round: &Round) -> bool {
        let is_met = |voters: &BTreeSet<WorkerId>| {
            let reports = voters.iter().filter(|id| matches!(round.answers.get(id), Some(Some(_)))).count();
            reports >= (voters.len().div_ceil(2) + OLD_DISKS).min(voters.len())
        };
        // A sole voter has nobody to check its disk but the workers that it may since have promoted.
        self.roster.electorates().any(|voters| voters.len() > 1) && self.roster.electorates().all(is_met)
    }

    fn conclude(&mut self, round: Round, is_complete: bool) {
        let reports = || round.answers.iter().filter_map(|(id, report)| Some((*id, (*report)?)));
        // Majorities may have formed among voters that this worker has not heard of.
        let best_informed = reports().max_by_key(|(_, report)| report.roster_version);
        if let Some((id, _)) =
            best_informed.filter(|(_, report)| report.roster_version > self.roster.version())
        {
            return self.send(id, Says::Stand);
        }
        let term = reports().map(|(_, report)| report.term).max().unwrap_or(0);
        // A log that could not stand for election must not be one that candidates have to match.
        let voters =
            || reports().filter(|(id, _)| self.roster.electorates().any(|voters| voters.contains(id)));
        let floor = voters().map(|(_, report)| report.last).max().unwrap_or_default();
        let longest = voters().max_by_key(|(id, report)| (report.last, *id == self.id())).map(|(id, _)| id);
        let served: Vec<_> = round.askers.iter().filter(|(_, asker)| is_complete || asker.aged).collect();
        for &(&id, &Asker { boot, .. }) in &served {
            match id == self.id() {
                true => self.hear_verdict(boot, term, floor),
                false => self.send(id, Says::Verdict { boot, term, floor }),
            }
        }
        // With no leader, the longest log should stand as soon as nobody is left waiting.
        if !served.is_empty() && !self.has_leader() && self.surveys.waiting.is_empty() {
            match longest {
                Some(id) if id != self.id() => self.send(id, Says::Stand),
                _ => self.hear_stand(),
            }
        }
    }

    pub(super) fn hear_verdict(&mut self, boot: Boot, term: u64, floor: Position) {
        if boot != self.boot() {
            return;
        }
        if let Trust::Surveyed { floor: old } = &mut self.trust {
            *old = floor.min(*old);
            return;
        }
        self.trust = Trust::Surveyed { floor };
        if term > self.term() {
            self.node.raft.become_follower(term, INVALID_ID);
        }
        if term == self.term() && self.node.raft.vote == INVALID_ID {
            self.node.raft.vote = self.id().0;
        }
    }
}
