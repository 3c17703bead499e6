//! The recent statements, and the alerts for the destinations that they failed to write.
//!
//! A statement's record begins with its first job, or with its client's first word if it has no job. Its client, or the
//! end of a job, gives it its outcome. A retry may turn a failure into a success, and nothing turns a delivered result
//! back. No decision about data depends on these records.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::format::OptionalSince;
use tidewater_types::{
    Alert, Destination, Failure, FailureKind, JobId, Statement, StatementState, abbreviated,
};

use super::Jobs;
use crate::protocol::{MAX_DESTINATION_BYTES, listed};

/// There is one such limit for the statements that have ended, and one for all of them.
const MAX_ENDED_BYTES: usize = 96 << 10;
const MAX_BYTES: usize = 192 << 10;
/// This keeps a stream of trivial statements from pushing out those that ran jobs.
const MAX_ENDED_WITHOUT_JOBS: usize = 64;
const MAX_ALERTS: usize = 64;
const MAX_DISMISSED: usize = 256;
/// The destination of the alert that stands for those beyond the limit. Only a dismissal ends it.
const OTHER_DESTINATIONS: &str = "several more destinations";
const MAX_MESSAGE_BYTES: usize = 512;
/// What a record takes in a snapshot, besides its texts and its jobs.
const FIXED_BYTES: usize = 48;

/// Both queues are ordered by their entries' latest change.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Statements {
    records: VecDeque<Statement>,
    alerts: VecDeque<Alert>,
    /// Whether the log has reached the version whose rules for alerts differ from those of 12.
    #[serde(with = "OptionalSince::<13>")]
    pub(super) has_format_13: bool,
    #[serde(with = "OptionalSince::<14>")]
    pub(super) has_format_14: bool,
    /// The ended statements that an operator has dismissed. The page raises some alerts from their records alone.
    #[serde(with = "OptionalSince::<14>")]
    dismissed: VecDeque<JobId>,
    #[serde(with = "OptionalSince::<15>")]
    pub(super) has_format_15: bool,
}

impl Statements {
    pub fn iter(&self) -> impl Iterator<Item = &Statement> {
        self.records.iter()
    }

    pub fn alerts(&self) -> impl Iterator<Item = &Alert> {
        self.alerts.iter()
    }

    pub fn dismissed(&self) -> impl Iterator<Item = JobId> {
        self.dismissed.iter().copied()
    }

    /// Finds a statement by its own id, or by that of one of its jobs.
    pub fn find(&self, id: JobId) -> Option<&Statement> {
        self.records.iter().rfind(|record| record.id == id || record.jobs.contains(&id))
    }

    /// Returns the record with this id, and those of the attempts that end in their clients.
    pub(super) fn of_request(&self, id: JobId) -> impl Iterator<Item = &Statement> {
        self.records.iter().filter(move |record| record.id == id || record.claim == Some(id))
    }

    /// Gives an outcome to each record of a closed request that has none for certain.
    pub(super) fn fail_request(&mut self, id: JobId, failure: &Failure) {
        for record in self.records.iter_mut().filter(|record| record.id == id || record.claim == Some(id)) {
            if matches!(record.state, StatementState::InClient | StatementState::Unknown(_)) {
                record.state = StatementState::Failed(failure.clone());
            }
        }
        self.settle_request(id);
    }

    /// Call this once the id is closed.
    pub(super) fn settle_request(&mut self, id: JobId) {
        for record in self.records.iter().filter(|record| record.id == id || record.claim == Some(id)) {
            settle_alerts(&mut self.alerts, record);
        }
    }

    /// Whether an older statement on the same table has had to start again. Quicker changes would beat it every time, so they give way.
    /// A statement names neither a temporary table nor a lake table as its table, and so has no rival here.
    pub fn has_older_rival(&self, own: &Statement) -> bool {
        const MAX_JOBS_BEFORE_A_SWAP: usize = 3;
        self.records.iter().any(|it| {
            it.state == StatementState::InClient
                && it.jobs.len() > MAX_JOBS_BEFORE_A_SWAP
                && !it.is_saved
                && own.table.is_some()
                && it.table == own.table
                && it.id != own.id
                && it.started_ms < own.started_ms
        })
    }

    /// Whether [`Self::record`] would have an effect. Most renewals of a lease have none, and so need no log entry.
    pub fn is_news(&self, told: &Statement, jobs: &Jobs) -> bool {
        let told = &Statement { was_done_before: told.was_done_before && self.has_format_13, ..told.clone() };
        self.merged(told, jobs).is_some()
            || self.is_failed_second_export(told)
            || self.alerts.iter().any(|alert| ends_alert(told, alert))
    }

    /// Records what a client says of its statement, or what the leader concludes from the client's silence.
    pub(super) fn record(&mut self, told: Statement, jobs: &mut Jobs) {
        if let Some(merged) = self.merged(&told, jobs) {
            self.store(merged, jobs);
        } else if told.state == StatementState::Succeeded || self.is_failed_second_export(&told) {
            self.update_alerts(&Statement { table: None, ..told }, jobs);
        }
    }

    /// Whether a result could not be exported to a further output.
    fn is_failed_second_export(&self, told: &Statement) -> bool {
        let went_elsewhere = |known: &Statement| {
            known.state == StatementState::Succeeded && known.output != told.output
                || self.has_format_14 && is_copy_elsewhere(known, told)
        };
        told.output.is_some() && told.error().is_some() && self.find(told.id).is_some_and(went_elsewhere)
    }

    /// Returns the statement's new record, or `None` if the record stays as it is.
    fn merged(&self, told: &Statement, jobs: &Jobs) -> Option<Statement> {
        let job_outcome = jobs.outcome(told.id);
        if matches!(job_outcome, Some(Err(_))) {
            return None;
        }
        let Some(known) = self.find(told.id) else {
            return match jobs.knows(told.id) {
                true if told.output.is_none() => None,
                true => {
                    Some(Statement { jobs: vec![told.id], is_saved: job_outcome.is_some(), ..told.clone() })
                }
                false => Some(told.clone()),
            };
        };
        let may_change = match known.state {
            // A saved table is a delivery, so a later export of it does not reopen the statement.
            StatementState::InJob | StatementState::Succeeded => {
                known.table.is_none() && known.output.is_none() && told.output.is_some()
            }
            // A renewal of the lease may arrive after the same attempt's failure.
            StatementState::Failed(_)
                if known.is_same_attempt(told) && told.state != StatementState::Succeeded =>
            {
                false
            }
            // Only its own output settles a statement.
            _ if self.has_format_14 && is_copy_elsewhere(known, told) => false,
            // Printing a result does not make up for its export.
            _ => known.output.is_none() || told.output.is_some(),
        };
        let differs = (&known.state, &known.output) != (&told.state, &told.output);
        (known.id == told.id && may_change && differs).then(|| Statement {
            state: told.state.clone(),
            is_saved: known.is_saved || told.is_saved,
            output: told.output.clone(),
            started_ms: told.started_ms,
            attempt: told.attempt,
            has_claimed: told.has_claimed,
            updated_ms: told.updated_ms,
            due_ms: known.due_ms.or(told.due_ms),
            was_done_before: told.was_done_before,
            affected_rows: told.affected_rows.or(known.affected_rows),
            ..known.clone()
        })
    }

    pub(super) fn job_accepted(&mut self, job: JobId, told: Statement, jobs: &mut Jobs) {
        let mut record = match self.find(told.id) {
            // Another attempt at the same request has got as far as the last job.
            Some(known) if known.jobs.contains(&known.id) && job != known.id => known.clone(),
            Some(known) => Statement { jobs: known.jobs.clone(), ..told },
            None => told,
        };
        record.jobs.push(job);
        self.store(record, jobs);
    }

    pub(super) fn job_ended(&mut self, job: JobId, error: Option<Failure>, at_ms: u64, jobs: &mut Jobs) {
        let Some(mut record) = self.find(job).cloned() else { return };
        let is_last = job == record.id;
        if !is_last && record.jobs.contains(&record.id) {
            return;
        }
        record.updated_ms = at_ms;
        record.is_saved |= is_last && error.is_none();
        match error {
            Some(failure) => record.state = StatementState::Failed(failure),
            None if record.state == StatementState::InJob => record.state = StatementState::Succeeded,
            None => {}
        }
        self.store(Statement { jobs: record.jobs.clone(), ..bounded(&record) }, jobs);
    }

    /// Opens the record under which a request starts again, so that only its client or that client's silence ends it.
    pub(super) fn pass(&mut self, id: JobId, successor: JobId, jobs: &mut Jobs) {
        let Some(record) = self.find(id).cloned() else { return };
        let state = StatementState::InClient;
        self.store(
            Statement { id: successor, claim: Some(successor), jobs: Vec::new(), state, ..record },
            jobs,
        );
    }

    pub(super) fn job_found_table(&mut self, job: JobId) {
        self.records
            .iter_mut()
            .filter(|record| record.id == job)
            .for_each(|record| record.was_done_before = true);
    }

    pub(super) fn job_changed_no_row(&mut self, job: JobId) {
        self.records
            .iter_mut()
            .filter(|record| record.id == job)
            .for_each(|record| record.affected_rows = Some(0));
    }

    /// `writer` is the job or the upload. One that changes no row ends only the alert of its own request, and so does any
    /// other if that alert is unsettled.
    pub(super) fn table_written(&mut self, table: &str, writer: JobId, is_idle: bool) {
        let own = self.find(writer).map(request_of);
        let is_same =
            |name: &str| name == table || self.has_format_13 && name.to_lowercase() == table.to_lowercase();
        self.alerts.retain(|alert| {
            !matches!(&alert.destination, Destination::Table(name) if is_same(name))
                || (is_idle || alert.is_unsettled) && alert.request != own
        });
    }

    pub(super) fn dismiss(&mut self, job: JobId) {
        self.alerts.retain(|alert| alert.job != job);
        let id = self.find(job).map_or(Some(job), |it| it.has_ended().then_some(it.id));
        if let Some(id) = id.filter(|id| self.has_format_14 && !self.dismissed.contains(id)) {
            if self.dismissed.len() == MAX_DISMISSED {
                self.dismissed.pop_front();
            }
            self.dismissed.push_back(id);
        }
    }

    fn store(&mut self, record: Statement, jobs: &mut Jobs) {
        self.update_alerts(&record, jobs);
        self.records.retain(|known| known.id != record.id);
        self.records.push_back(record);
        while let Some(evicted) = self.next_to_evict().and_then(|position| self.records.remove(position)) {
            jobs.set_delivered(
                &evicted.jobs,
                matches!(evicted.state, StatementState::Succeeded | StatementState::InJob),
            );
        }
    }

    fn next_to_evict(&self) -> Option<usize> {
        let is_trivial = |record: &Statement| record.has_ended() && record.jobs.is_empty();
        let ended_bytes: usize = self.iter().filter(|record| record.has_ended()).map(size).sum();
        if self.iter().filter(|record| is_trivial(record)).count() > MAX_ENDED_WITHOUT_JOBS {
            self.iter().position(is_trivial)
        } else if ended_bytes > MAX_ENDED_BYTES || self.iter().map(size).sum::<usize>() > MAX_BYTES {
            self.iter()
                .position(Statement::has_ended)
                .or_else(|| self.iter().position(|record| record.output.is_none()))
                .or(Some(0))
        } else {
            None
        }
    }

    /// A cancelled statement neither raises an alert nor ends one.
    fn update_alerts(&mut self, statement: &Statement, jobs: &Jobs) {
        let output = statement.output.clone().map(Destination::Output);
        self.alerts.retain(|alert| !ends_alert(statement, alert));
        let has_failed = matches!(statement.state, StatementState::Failed(_));
        if has_failed && jobs.is_publishing(statement.claim.unwrap_or(statement.id)) {
            // Only this attempt has failed.
            return;
        }
        // A refused retry leaves the id open, and so settles nothing.
        let is_open = |id| !jobs.is_closed(id) && !matches!(jobs.outcome(id), Some(Err(_)));
        let is_awaited = self.alerts.iter().any(|alert| alert.is_unsettled && is_own(statement, alert));
        let has_failed = has_failed && !(is_awaited && statement.claim.is_some_and(is_open));
        if has_failed {
            settle_alerts(&mut self.alerts, statement);
        }
        let Some(error) = statement.error().filter(|error| error.kind != FailureKind::Cancelled) else {
            return;
        };
        let table = statement.table.clone().filter(|_| !statement.is_saved).map(Destination::Table);
        for destination in table.into_iter().chain(output) {
            let is_unsettled = self.has_format_15 && !has_failed;
            // An unsettled alert ends with its own request's success, so it must not stand for another request's missing rows.
            let is_replaced = |alert: &Alert| {
                alert.destination == destination
                    && match is_unsettled {
                        true => alert.request == Some(request_of(statement)),
                        false => !alert.is_unsettled || is_own(statement, alert),
                    }
            };
            let earlier = self.alerts.iter().find(|alert| is_replaced(alert)).cloned();
            self.alerts.retain(|alert| !is_replaced(alert));
            let request = match earlier {
                // This one has written nothing, so the earlier request's rows are still missing.
                Some(earlier) if has_failed => earlier.request,
                _ => self.has_format_13.then(|| request_of(statement)),
            };
            if self.alerts.len() >= MAX_ALERTS {
                self.evict_alert();
            }
            self.alerts.push_back(Alert {
                destination,
                job: statement.listed_id(),
                at_ms: statement.updated_ms,
                cause: error.message.clone(),
                request,
                is_unsettled,
            });
        }
    }

    /// Merges the two oldest alerts. The result stays the oldest.
    fn evict_alert(&mut self) {
        let (Some(oldest), Some(next), true) =
            (self.alerts.pop_front(), self.alerts.front_mut(), self.has_format_13)
        else {
            return;
        };
        let others = Destination::Output(OTHER_DESTINATIONS.into());
        let earlier_names =
            if oldest.destination == others { &oldest.cause } else { oldest.destination.name() };
        let names = format!("{}, {earlier_names}", next.destination.name());
        *next = Alert {
            destination: others,
            cause: abbreviated(&names, MAX_MESSAGE_BYTES),
            request: None,
            ..oldest
        };
    }
}

/// Whether `told` exports the result of the statement's job to another output than its own.
fn is_copy_elsewhere(known: &Statement, told: &Statement) -> bool {
    known.jobs.contains(&known.id) && known.output.is_some() && known.output != told.output
}

fn request_of(statement: &Statement) -> String {
    statement.request_id.clone().unwrap_or_else(|| statement.id.to_string())
}

fn is_own(statement: &Statement, alert: &Alert) -> bool {
    alert.job == statement.id || alert.request == Some(request_of(statement))
}

/// The statement has failed for certain, so the next write to its destination ends its alert.
fn settle_alerts(alerts: &mut VecDeque<Alert>, statement: &Statement) {
    alerts.iter_mut().filter(|alert| is_own(statement, alert)).for_each(|alert| alert.is_unsettled = false);
}

/// Whether a statement has written the alert's output, or has found that the alert's own request did.
fn ends_alert(statement: &Statement, alert: &Alert) -> bool {
    let is_named = match &alert.destination {
        Destination::Output(output) => statement.output.as_ref() == Some(output),
        Destination::Table(table) => alert.is_unsettled && statement.table.as_ref() == Some(table),
    };
    let is_made_good = match alert.is_unsettled {
        true => is_own(statement, alert),
        false => !statement.was_done_before || alert.request == Some(request_of(statement)),
    };
    statement.state == StatementState::Succeeded && is_named && is_made_good
}

/// Returns a client's statement with its texts cut to the lengths that the catalog keeps, and without any jobs.
pub(crate) fn bounded(told: &Statement) -> Statement {
    let destination =
        |name: &Option<String>| name.as_deref().map(|name| abbreviated(name, MAX_DESTINATION_BYTES));
    let mut state = told.state.clone();
    if let StatementState::Failed(Failure { message, .. }) | StatementState::Unknown(message) = &mut state {
        *message = abbreviated(message, MAX_MESSAGE_BYTES);
    }
    Statement {
        jobs: Vec::new(),
        sql: listed(&told.sql),
        request_id: told.request_id.as_deref().map(listed),
        user: told.user.as_deref().map(listed),
        table: destination(&told.table),
        output: destination(&told.output),
        state,
        ..*told
    }
}

fn size(record: &Statement) -> usize {
    let message = match &record.state {
        StatementState::Failed(Failure { message, .. }) | StatementState::Unknown(message) => message.len(),
        _ => 0,
    };
    let names = [&record.request_id, &record.user, &record.table, &record.output]
        .into_iter()
        .flatten()
        .map(String::len);
    FIXED_BYTES + record.sql.len() + message + names.sum::<usize>() + size_of_val(&record.jobs[..])
}
