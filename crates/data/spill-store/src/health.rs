//! Whether the store takes reads and writes. Each is judged by the requests of jobs, and deletions are always tried.
//!
//! A small check can pass where every part of a run fails. So a check only lets the jobs try again, and the outage goes on until
//! a request as large as the failed one has succeeded. An outage that lasts makes the worker do without the store, and for longer
//! each time, so that a store which keeps failing leaves the jobs time to end in passes. So does a store that loses objects
//! which were written after it had lost others, and one that serves most objects but keeps failing one.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::fault::StoreFault;

/// How long readers and writers wait for a store that has begun to fail. Its runs are then recomputed.
pub const MAX_OUTAGE: Duration = Duration::from_secs(30);
const MAX_REST: Duration = Duration::from_secs(960);
/// One of these is enough to have the store given up.
const MAX_FAILING_READS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

/// A hash of an object's name and an offset in it.
pub(crate) type ReadId = u64;

#[derive(Debug, Default)]
pub(crate) struct Health {
    outages: [Option<Outage>; 2],
    /// When the store was last given up, and for how long. This is forgotten once no job is left.
    rest: Option<(Instant, Duration)>,
    /// Whether it was given up for its reads, which then rest too.
    is_unreadable: bool,
    /// When an object was first found lost. This too is forgotten once no job is left.
    first_loss: Option<Instant>,
    /// The first and the latest failure of each read that is being repeated.
    failing_reads: BTreeMap<ReadId, Range<Instant>>,
}

#[derive(Debug)]
struct Outage {
    deadline: Instant,
    detail: String,
    /// The size of the largest request that has failed.
    bytes: usize,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Only checks are sent, and the jobs wait.
    Waiting,
    /// A check passed at this time, and the jobs try again.
    Trying(Instant),
    /// Only checks are sent, and the jobs go on without the store.
    GivenUp,
}

impl Health {
    /// That of a store which did not pass the check at the worker's start.
    pub fn unwritable(detail: String, now: Instant) -> Self {
        let outage = Outage { deadline: now, detail, bytes: 0, phase: Phase::GivenUp };
        Self { outages: [None, Some(outage)], ..Self::default() }
    }

    pub fn phase(&self, access: Access) -> Option<Phase> {
        self.outages[access as usize].as_ref().map(|outage| outage.phase)
    }

    /// Whether new runs may go to the store, although they may have to wait.
    pub fn is_usable(&self, now: Instant) -> bool {
        self.outages.iter().flatten().all(|outage| outage.phase != Phase::GivenUp)
            && self.rest.is_none_or(|(since, length)| now >= since + length)
    }

    pub fn is_failing(&self) -> bool {
        self.outages.iter().any(Option::is_some)
    }

    /// Fails if no such request may be sent now. The error's kind says whether to wait. What cannot be read is not written.
    pub fn admit(&self, access: Access, now: Instant) -> io::Result<()> {
        let relevant = self.outages[..=access as usize].iter().flatten();
        let stopped = relevant.filter(|outage| !matches!(outage.phase, Phase::Trying(_)));
        let (kind, detail) = match stopped.max_by_key(|outage| outage.phase == Phase::GivenUp) {
            Some(Outage { phase: Phase::GivenUp, detail, .. }) => (ErrorKind::Other, detail.as_str()),
            _ if (access == Access::Write || self.is_unreadable) && !self.is_usable(now) => {
                (ErrorKind::Other, "it is not used for a while")
            }
            Some(outage) => (ErrorKind::ResourceBusy, outage.detail.as_str()),
            None => return Ok(()),
        };
        Err(StoreFault::error(kind, format!("is failing: {detail}")))
    }

    pub fn succeeded(&mut self, access: Access, bytes: usize) {
        let is_over = |outage: &mut Outage| matches!(outage.phase, Phase::Trying(_)) && bytes >= outage.bytes;
        if self.outages[access as usize].take_if(is_over).is_some() {
            tracing::info!(?access, "the spill store works again");
        }
    }

    /// Records the failure of a job's request, which was sent at the start of `moving`, and made progress until its end.
    pub fn failed(
        &mut self,
        access: Access,
        bytes: usize,
        detail: &str,
        moving: Range<Instant>,
        now: Instant,
    ) {
        let outage = self.outages[access as usize].get_or_insert_with(|| {
            tracing::warn!(?access, detail, "the spill store is failing");
            Outage { deadline: moving.end + MAX_OUTAGE, detail: detail.into(), bytes, phase: Phase::Waiting }
        });
        outage.bytes = outage.bytes.max(bytes);
        // A request that was sent before the check passed says nothing about the store since then.
        if matches!(outage.phase, Phase::Trying(since) if moving.start >= since) {
            outage.phase = Phase::Waiting;
            self.check_failed(access, now, now);
        }
    }

    pub fn read_answered(&mut self, read: ReadId) {
        self.failing_reads.remove(&read);
    }

    /// Gives the store up if this read, which `began` then, has failed for a whole outage. Other reads may have ended many meanwhile.
    pub fn read_failed(&mut self, read: ReadId, detail: &str, began: Instant, now: Instant) {
        if self.failing_reads.len() >= MAX_FAILING_READS && !self.failing_reads.contains_key(&read) {
            return;
        }
        let failures = self.failing_reads.entry(read).or_insert(now..now);
        failures.end = now;
        let deadline = failures.start + MAX_OUTAGE;
        if began >= deadline && self.phase(Access::Read) != Some(Phase::GivenUp) {
            let outage = Outage { deadline, detail: detail.into(), bytes: 0, phase: Phase::Waiting };
            self.outages[Access::Read as usize] = Some(outage);
            self.check_failed(Access::Read, began, now);
        }
    }

    pub fn check_passed(&mut self, access: Access, now: Instant) {
        let outage = &mut self.outages[access as usize];
        if outage.take_if(|outage| outage.phase == Phase::GivenUp).is_some() {
            tracing::info!(?access, "the spill store answers again");
        }
        if let Some(outage) = outage {
            tracing::info!(?access, "the spill store answers again");
            outage.phase = Phase::Trying(now);
        }
    }

    /// Only a check that `began` after the deadline shows that the outage has lasted until then.
    pub fn check_failed(&mut self, access: Access, began: Instant, now: Instant) {
        let was_usable = self.is_usable(now);
        let outage = self.outages[access as usize].as_mut();
        let Some(outage) = outage.filter(|it| it.phase == Phase::Waiting && began >= it.deadline) else {
            return;
        };
        tracing::warn!(?access, detail = outage.detail, "the spill store is given up");
        outage.phase = Phase::GivenUp;
        self.is_unreadable = access == Access::Read || self.is_unreadable && !was_usable;
        if was_usable {
            self.begin_rest(now);
        }
    }

    /// Records that an object which was `written` then is missing or corrupt. One accident may lose any number of them.
    pub fn lost(&mut self, written: Instant, now: Instant) {
        let since_rest = self.rest.map(|(since, _)| since);
        if written > since_rest.unwrap_or(*self.first_loss.get_or_insert(now)) && self.is_usable(now) {
            tracing::warn!("the spill store keeps losing objects, and is given up");
            self.is_unreadable = false;
            self.begin_rest(now);
        }
    }

    fn begin_rest(&mut self, now: Instant) {
        let length = self.rest.map_or(MAX_OUTAGE, |(_, last)| (2 * last).min(MAX_REST));
        self.rest = Some((now, length));
    }

    /// Forgets the outages that no request has confirmed for a while. One that is on its way may still do so.
    pub fn tick(&mut self, has_jobs: bool, is_idle: [bool; 2], now: Instant) {
        for (outage, _) in self.outages.iter_mut().zip(is_idle).filter(|(_, is_idle)| *is_idle) {
            outage.take_if(
                |it| matches!(it.phase, Phase::Trying(since) if !has_jobs || now >= since + MAX_OUTAGE),
            );
        }
        self.failing_reads.retain(|_, failures| now < failures.end + MAX_OUTAGE);
        self.rest.take_if(|_| !has_jobs);
        self.first_loss.take_if(|at| !has_jobs || now >= *at + MAX_REST);
    }
}

#[cfg(test)]
mod tests {
    use super::Access::{Read, Write};
    use super::*;

    const PART: usize = 2 << 20;

    fn clock() -> impl Fn(u64) -> Instant {
        let start = Instant::now();
        move |seconds| start + Duration::from_secs(seconds)
    }

    fn refusal(health: &Health, access: Access, now: Instant) -> Option<ErrorKind> {
        health.admit(access, now).err().map(|error| error.kind())
    }

    /// Has every part fail, and every check and small write pass, until the store is given up. Returns that second.
    fn fail_parts(health: &mut Health, at: &impl Fn(u64) -> Instant, from: u64) -> u64 {
        let is_given_up = |&second: &u64| {
            health.check_passed(Write, at(second));
            health.tick(true, [true; 2], at(second));
            health.succeeded(Write, 100);
            health.failed(Write, PART, "quota", at(second)..at(second), at(second));
            !health.is_usable(at(second))
        };
        (from..from + 100).find(is_given_up).expect("it is given up")
    }

    #[test]
    fn a_store_that_takes_only_small_objects_is_given_up_for_longer_each_time() {
        let (mut health, at) = (Health::default(), clock());
        let mut second = 0;
        for rest in [30, 60, 120] {
            assert_eq!(fail_parts(&mut health, &at, second), second + 30);
            health.check_passed(Write, at(second + 31));
            second += 30 + rest;
            assert_eq!(refusal(&health, Write, at(second - 1)), Some(ErrorKind::Other));
            assert_eq!(refusal(&health, Read, at(second - 1)), None);
            assert!(health.is_usable(at(second)));
        }
        second = fail_parts(&mut health, &at, second);
        health.check_passed(Write, at(second));
        health.tick(false, [true; 2], at(second));
        assert_eq!(refusal(&health, Write, at(second)), None);
    }

    #[test]
    fn readers_stop_waiting_for_a_store_that_answers_only_its_checks() {
        let (mut health, at) = (Health::default(), clock());
        for second in 0..=30 {
            health.failed(Read, PART, "500", at(second)..at(second), at(second));
            health.check_passed(Read, at(second));
        }
        assert_eq!(refusal(&health, Read, at(59)), Some(ErrorKind::Other));
        assert_eq!(refusal(&health, Read, at(60)), None);
    }

    #[test]
    fn a_store_is_given_up_for_one_read_that_keeps_failing_and_not_for_many_that_fail_once() {
        for is_same_read in [false, true] {
            let (mut health, at) = (Health::default(), clock());
            let is_given_up = |&second: &u64| {
                let now = at(second);
                health.read_failed(0, "500", now, now);
                health.failed(Read, PART, "500", now..now, now);
                health.check_passed(Read, now);
                health.read_answered(is_same_read.into());
                health.succeeded(Read, PART);
                health.tick(true, [true; 2], now);
                refusal(&health, Read, now) == Some(ErrorKind::Other)
            };
            assert_eq!((0..100).find(is_given_up), is_same_read.then_some(30));
        }
    }

    #[test]
    fn a_read_that_fails_in_two_short_outages_does_not_have_the_store_given_up() {
        let (mut health, at) = (Health::default(), clock());
        for second in [0, 40] {
            health.tick(true, [true; 2], at(second));
            health.read_failed(0, "500", at(second), at(second));
        }
        assert!(health.is_usable(at(40)));
    }

    #[test]
    fn a_full_store_is_still_read_but_an_unreadable_one_is_not_written() {
        let at = clock();
        for (failing, read) in [(Write, None), (Read, Some(ErrorKind::ResourceBusy))] {
            let mut health = Health::default();
            health.failed(failing, PART, "no", at(0)..at(0), at(0));
            assert_eq!(refusal(&health, Read, at(1)), read);
            assert_eq!(refusal(&health, Write, at(1)), Some(ErrorKind::ResourceBusy));
        }
    }

    #[test]
    fn a_store_is_given_up_once_it_loses_what_was_written_after_a_loss() {
        let (mut health, at) = (Health::default(), clock());
        health.lost(at(0), at(5));
        health.lost(at(4), at(6));
        assert!(health.is_usable(at(6)), "one accident");
        health.lost(at(7), at(8));
        assert_eq!([Read, Write].map(|it| refusal(&health, it, at(37))), [None, Some(ErrorKind::Other)]);
        health.lost(at(7), at(39));
        assert!(health.is_usable(at(39)));
        health.lost(at(40), at(41));
        assert!(!health.is_usable(at(100)) && health.is_usable(at(101)));
    }

    #[test]
    fn requests_that_were_sent_during_an_outage_do_not_prolong_it() {
        let (mut health, at) = (Health::default(), clock());
        health.failed(Write, PART, "silent", at(0)..at(0), at(15));
        health.check_failed(Write, at(28), at(31));
        health.check_passed(Write, at(31));
        health.failed(Write, PART, "silent", at(14)..at(14), at(32));
        assert_eq!(refusal(&health, Write, at(32)), None);
        health.succeeded(Write, PART);
        assert!(!health.is_failing());
    }
}
