//! Gathers what the queues of format 14 know of each request id into its record, and leaves them empty for good.
//!
//! No write of that format was staged, so an id that had begun to publish gets an empty name for its write. Its retry can
//! only confirm it by its receipt, or refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use tidewater_types::{JobId, StatementState};

use super::record::{Record, Role, UNKNOWN_ATTEMPT};
use crate::catalog::Catalog;
use crate::catalog::jobs::RememberedOutcome;
use crate::catalog::old_claims::AttemptState;
use crate::catalog::old_outcomes::MAX_NAMED_OUTCOMES;
use crate::protocol::{RequestFingerprint, RequestPhase};

impl Catalog {
    pub(in crate::catalog) fn begin_records(&mut self) {
        let outcomes = take(&mut self.outcomes);
        let may_have_lost_exporters = outcomes.exporting.len() == MAX_NAMED_OUTCOMES;
        let mut exporters = BTreeMap::<JobId, Vec<u64>>::new();
        outcomes
            .exporting
            .into_iter()
            .for_each(|(id, attempt)| exporters.entry(id).or_default().push(attempt));

        self.jobs.requests.is_in_use = true;
        for job in take(&mut self.jobs.older_writes).into_iter().chain(take(&mut self.jobs.named)) {
            let attempts = exporters.remove(&job.id);
            self.migrate_job(job, attempts, may_have_lost_exporters);
        }
        for id in Vec::from_iter(self.jobs.all_open().map(|open| open.job.id)) {
            self.jobs.record_acceptance(id, None);
        }
        let with_jobs = BTreeSet::from_iter(self.jobs.requests.records.keys().copied());
        for claim in take(&mut self.claims).claims {
            let has_job = self.jobs.knows(claim.id);
            self.jobs.change_record(claim.id, |record| {
                record.text.get_or_insert(claim.text);
                for (attempt, state) in claim.attempts {
                    match state {
                        AttemptState::Running => record.add(attempt, Role::Running),
                        AttemptState::Committing if !has_job => record.allow(attempt, &[], None),
                        AttemptState::Committing | AttemptState::Revoked => {}
                    }
                }
                if claim.is_committed && !has_job {
                    _ = record.confirm();
                }
            });
        }
        for (id, attempts) in exporters {
            if self.jobs.outcome(id) == Some(Ok(())) {
                let is_delivered = self.is_delivered(id);
                self.jobs.change_record(id, |record| migrate_export(record, &attempts, is_delivered));
            }
        }
        for id in outcomes.closed.into_iter().filter(|&id| !self.jobs.is_open(id)).collect::<Vec<_>>() {
            self.jobs.change_record(id, |record| record.end_as(RequestPhase::Closed));
        }
        // Each queue had a limit of its own, so the ids without jobs push out no other before its time.
        self.jobs.requests.recent.iter_mut().filter(|it| !with_jobs.contains(&it.0)).for_each(|it| it.1 = 0);
    }

    fn migrate_job(
        &mut self,
        job: RememberedOutcome,
        exporters: Option<Vec<u64>>,
        may_have_lost_exporters: bool,
    ) {
        let (id, request) = (job.id, job.fingerprint.as_deref().copied());
        let has_result = job.outcome.is_ok();
        let may_be_export = has_result && job.is_read && !self.jobs.without_export.contains(&id);
        let bound = request.and_then(|it| it.bound);
        let has_output = bound.is_some_and(|it| it.export.is_some());
        let is_delivered = self.is_delivered(id);
        self.jobs.record_end(job);
        self.jobs.change_record(id, |record| {
            record.text = request.as_ref().map(RequestFingerprint::text);
            match exporters {
                Some(attempts) if has_result => migrate_export(record, &attempts, is_delivered),
                None if may_be_export && has_output && (is_delivered || may_have_lost_exporters) => {
                    migrate_export(record, &[UNKNOWN_ATTEMPT], is_delivered)
                }
                None if may_be_export && (bound.is_none() || may_have_lost_exporters) => {
                    record.add(UNKNOWN_ATTEMPT, Role::Copying)
                }
                _ => {}
            }
        });
    }

    fn is_delivered(&self, job: JobId) -> bool {
        let statement = self.statements.find(job);
        statement.map_or(!self.jobs.is_undelivered(job), |it| it.state == StatementState::Succeeded)
    }
}

fn migrate_export(record: &mut Record, attempts: &[u64], is_delivered: bool) {
    attempts.iter().for_each(|&attempt| record.allow(attempt, &[], None));
    if is_delivered {
        _ = record.confirm();
    }
}
