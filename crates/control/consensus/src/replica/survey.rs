//! Finding out what restarted workers may have forgotten.
//!
//! A survey asks everyone for their term, the end of their log, and the incarnations that they know of.
//!
//! A worker's [claim](crate::incarnation) to have forgotten nothing is confirmed by a plain majority, itself
//! included, of workers that have forgotten nothing either.
//!
//! A worker with no claim needs a *recovery quorum*. Every majority that it was ever part of must have a truthful
//! member among those who answer, and none may still be forming. That takes either:
//!
//! - an answer from every worker, where an address that now holds an empty disk has answered; or
//! - answers from [`OLD_DISKS`] more voters than it takes to meet every majority, all given after
//!   the worker's earlier votes and acknowledgements have expired (see [`EXPIRY`]).
//!
//! The second rule is a majority and one more of an odd number of voters, and a majority of an even
//! number. So of three workers, one whose machine reboots while another is down cannot vote until that one
//! is back, even if with an empty disk, or until the operator vouches for it.
//!
//! One worker surveys for all who ask it: the leader if there is one, else whoever's turn it is to
//! stand. After a power cut that costs a few messages for each worker, not for each pair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use raft::StateRole;
use rand::Rng;
use tidewater_types::WorkerId;

use super::{EXPIRY, Replica};
use crate::ClaimCheck;
use crate::incarnation::{Claim, Incarnation, Incarnations};
use crate::message::{Asker, Report, Says, Standing, Survey, Verdict};
use crate::saved::Position;

/// How many of those who answer may have old disks, at the least. Each further answer adds one.
const OLD_DISKS: usize = 1;
/// How long a survey waits for the last answers, and the least time between one worker's requests.
const ROUND: Duration = Duration::from_millis(500);
/// How long it waits if it has too few.
const LONGEST_ROUND: Duration = Duration::from_secs(2);
const MAX_ASKERS: usize = 4096;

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
    /// Those who have had no verdict yet.
    askers: BTreeMap<WorkerId, Asker>,
    /// What everyone was told to record for the askers that have no claim.
    new_incarnations: BTreeMap<WorkerId, Incarnation>,
    /// With no report where the seat's address has lost its disk.
    answers: BTreeMap<WorkerId, Option<Report>>,
    /// Whether any of those who answered may have led since the round began.
    may_have_leader: bool,
}

impl Round {
    fn reports(&self) -> impl Iterator<Item = (WorkerId, Report)> {
        self.answers.iter().filter_map(|(id, report)| Some((*id, (*report)?)))
    }

    fn reports_of(&self, voters: &BTreeSet<WorkerId>) -> impl Iterator<Item = Report> {
        voters.iter().filter_map(|id| *self.answers.get(id)?)
    }
}

impl Surveys {
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.round.as_ref().map(|round| round.review_at)
    }
}

fn recovery_quorum(voters: &BTreeSet<WorkerId>) -> usize {
    (voters.len().div_ceil(2) + OLD_DISKS).min(voters.len())
}

impl Replica {
    /// A worker with a floor asks too, if it keeps an election from being won: the floor may be an
    /// entry that was never committed, on a worker that has since died. Any later verdict is as good.
    pub(super) fn ask(&mut self, surveyor: WorkerId) {
        if self.now >= self.surveys.ask_at {
            self.surveys.ask_at = self.now + ROUND / 2;
            self.send(surveyor, Says::Ask(self.asker()));
        }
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
        let new_incarnations = askers
            .iter()
            .filter(|(_, asker)| asker.standing == Standing::Unknown)
            .map(|(&id, asker)| (id, self.incarnations.propose(id, asker.boot, &self.roster)))
            .collect();
        let encoded = Incarnations::encode(&new_incarnations);
        self.record_incarnations(&encoded);
        let survey = Survey {
            round: self.random.random(),
            commit: self.applied,
            invite,
            new_incarnations: encoded,
            incarnations_checksum: self.incarnations.checksum(),
        };
        self.surveys.round = Some(Round {
            id: survey.round,
            began: self.now,
            review_at: self.now + ROUND,
            askers,
            new_incarnations,
            answers: [(self.id(), Some(self.report()))].into(),
            may_have_leader: self.role() == StateRole::Leader,
        });
        let (roster, me) = (self.roster.clone(), self.id());
        for peer in roster.seats().map(|seat| seat.member.id).filter(|peer| *peer != me) {
            self.send(peer, Says::Survey(survey.clone()));
        }
    }

    fn report(&self) -> Report {
        Report {
            term: self.term(),
            last: self.last(),
            roster_version: self.roster.version(),
            standing: self.asker().standing,
            following_for: (self.role() != StateRole::Leader).then(|| self.now - self.following_since),
        }
    }

    pub(super) fn hear_survey(&mut self, surveyor: WorkerId, survey: Survey) {
        let Survey { round, commit, invite, new_incarnations, incarnations_checksum } = survey;
        // The longest log may belong to a worker that has yet to hear that its promotion was committed.
        if self.role() == StateRole::Follower && commit.term != 0 {
            self.node.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.record_incarnations(&new_incarnations);
        let knows_the_same = self.incarnations.checksum() == incarnations_checksum;
        let incarnations = if knows_the_same { Bytes::new() } else { self.incarnations.encoded().clone() };
        self.send_when_durable(surveyor, Says::Report { round, report: self.report(), incarnations });
        if !self.has_leader() && !self.trust.admits(self.last()) {
            self.wait_a_turn();
            if invite {
                self.ask(surveyor);
            }
        }
    }

    pub(super) fn hear_report(
        &mut self,
        from: WorkerId,
        id: u64,
        report: Option<Report>,
        incarnations: &[u8],
    ) {
        if let Some(round) = self.surveys.round.as_mut().filter(|round| round.id == id)
            && self.roster.seat(from).is_some()
        {
            round.answers.entry(from).or_insert(report);
            round.may_have_leader |= report.is_some_and(|it| it.following_for < Some(self.now - round.began));
            self.record_incarnations(incarnations);
            self.advance_survey();
        }
    }

    pub(super) fn advance_survey(&mut self) {
        // A record in an older round may have been forgotten by a worker that has recovered since.
        if let Some(mut round) = self.surveys.round.take().filter(|round| self.now < round.began + EXPIRY) {
            let seats = || self.roster.seats().map(|seat| seat.member.id);
            let is_complete =
                round.answers.len() >= seats().len() && seats().all(|id| round.answers.contains_key(&id));
            if !is_complete && self.now < round.review_at {
                self.surveys.round = Some(round);
            } else if !self.review(&mut round, is_complete) && self.now < round.began + LONGEST_ROUND {
                round.review_at = self.now + ROUND;
                self.surveys.round = Some(round);
            }
        }
        if self.surveys.round.is_none() && !self.surveys.waiting.is_empty() && !self.roster.is_empty() {
            self.begin_round(false);
        }
    }

    /// Gives the verdicts that the answers allow. Returns whether the round is over.
    fn review(&mut self, round: &mut Round, is_complete: bool) -> bool {
        // Majorities may have formed among voters that this worker has not heard of.
        let best_informed = round.reports().max_by_key(|(_, report)| report.roster_version);
        if let Some((id, _)) =
            best_informed.filter(|(_, report)| report.roster_version > self.roster.version())
        {
            self.send(id, Says::Stand);
            return true;
        }
        let has_recovery_quorum = is_complete
            || self.holds_for_every_electorate(|voters| {
                round.reports_of(voters).count() >= recovery_quorum(voters)
            });
        let can_confirm = has_recovery_quorum || self.has_reliable_majority(round);
        let bounds = has_recovery_quorum.then(|| self.bounds(round));
        let mut has_served = false;
        for (id, asker) in std::mem::take(&mut round.askers) {
            let incarnation = round.new_incarnations.get(&id).copied();
            let verdict = match (asker.standing, bounds) {
                (Standing::Claimed(claim), _) if self.has_lapsed(id, claim) => Some(Verdict::ClaimRejected),
                (Standing::Claimed(claim), _) => (can_confirm
                    && claim.roster_version <= self.roster.version())
                .then_some(Verdict::ClaimConfirmed),
                // Somebody knew of a greater incarnation, which the next round's will exceed.
                _ if incarnation.is_some_and(|it| it != self.incarnations.latest(id)) => None,
                (_, Some((term, floor, least_floor))) if is_complete || asker.aged => {
                    // A leader could still commit, with the asker's old acknowledgement, what few hold now.
                    let least_floor = if asker.aged || !round.may_have_leader { least_floor } else { floor };
                    Some(Verdict::Bounds { term, floor, least_floor, incarnation })
                }
                _ => None,
            };
            let Some(verdict) = verdict else {
                round.askers.insert(id, asker);
                continue;
            };
            has_served |= verdict != Verdict::ClaimRejected;
            let incarnations = self.incarnations.encoded().clone();
            match id == self.id() {
                true => self.hear_verdict(asker.boot, verdict, &[]),
                false => {
                    self.send_when_durable(id, Says::Verdict { boot: asker.boot, verdict, incarnations })
                }
            }
        }
        // With no leader, the longest log should stand as soon as nobody is left waiting.
        if has_served && !self.has_leader() && self.surveys.waiting.is_empty() {
            let longest =
                self.voters_reports(round).max_by_key(|(id, report)| (report.last, *id == self.id()));
            match longest {
                Some((id, _)) if id != self.id() => self.send(id, Says::Stand),
                _ => self.hear_stand(),
            }
        }
        has_recovery_quorum || round.askers.is_empty()
    }

    /// A sole voter has nobody to check its disk but the workers that it may since have promoted.
    fn holds_for_every_electorate(&self, condition: impl Fn(&BTreeSet<WorkerId>) -> bool) -> bool {
        self.roster.electorates().any(|voters| voters.len() > 1) && self.roster.electorates().all(condition)
    }

    /// Whether a majority has answered that remembers every incarnation that it has recorded.
    ///
    /// Workers with claims may vouch for each other. If the claims of some had lapsed, the first to lapse would
    /// be known to another of them.
    fn has_reliable_majority(&self, round: &Round) -> bool {
        let is_reliable =
            |id: &&WorkerId| match round.answers.get(id).copied().flatten().map(|it| it.standing) {
                Some(Standing::Proven) => true,
                Some(Standing::Claimed(claim)) => !self.has_lapsed(**id, claim),
                Some(Standing::Unknown) | None => false,
            };
        self.holds_for_every_electorate(|voters| 2 * voters.iter().filter(is_reliable).count() > voters.len())
    }

    fn has_lapsed(&self, worker: WorkerId, claim: Claim) -> bool {
        let is_superseded = self.incarnations.latest(worker) > claim.incarnation;
        let has_roster_changed = self.roster.version() > claim.roster_version;
        (is_superseded && self.config.makes_check(ClaimCheck::LaterIncarnation))
            || (has_roster_changed && self.config.makes_check(ClaimCheck::ChangedRoster))
    }

    /// The greatest term, the longest log, and the longest log in the recovery quorum with the shortest ones.
    fn bounds(&self, round: &Round) -> (u64, Position, Position) {
        let term = round.reports().map(|(_, report)| report.term).max().unwrap_or(0);
        let floor = self.voters_reports(round).map(|(_, report)| report.last).max().unwrap_or_default();
        let least_floor = |voters| {
            let mut ends: Vec<_> = round.reports_of(voters).map(|report| report.last).collect();
            ends.sort_unstable();
            ends.get(recovery_quorum(voters) - 1).copied().unwrap_or(floor)
        };
        (term, floor, self.roster.electorates().map(least_floor).max().unwrap_or(floor))
    }

    /// A log that could not stand for election must not be one that candidates have to match.
    fn voters_reports(&self, round: &Round) -> impl Iterator<Item = (WorkerId, Report)> {
        round.reports().filter(|(id, _)| self.roster.electorates().any(|voters| voters.contains(id)))
    }
}
