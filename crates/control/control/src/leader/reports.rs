//! Builds the leader's reports on jobs, tables and workers.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{
    Failure, JobId, JobReport, JobState, Member, SaveMode, Statement, StatementReport, StatementState,
};

use super::jobs::JobManager;
use super::sessions::Sessions;
use crate::catalog::{Jobs, Statements, TableFile};
use crate::context::ControlContext;
use crate::protocol::{ClusterStatus, JobSummary, Overview, TableSummary, WorkerLiveness, WorkerStatus};

/// Returns the report of an ended job. Once the report has been evicted, it has only the outcome and the
/// output.
pub(super) fn ended_job(cx: &ControlContext, id: JobId) -> Option<JobReport> {
    let (jobs, _) = cx.records().into_iter().find(|(jobs, _)| jobs.knows(id))?;
    if jobs.is_open(id) {
        return None;
    }
    if let Some(ended) = jobs.ended().rev().find(|ended| ended.id == id) {
        return Some(crate::decode_from_log(&ended.report));
    }
    let outcome = jobs.outcome(id)?;
    Some(JobReport {
        id: id.to_string(),
        state: final_state(outcome.is_ok()),
        progress: f64::from(outcome.is_ok()),
        error: outcome
            .err()
            .map(|kind| Failure::new(kind, "it failed too long ago for the cause to be kept")),
        output: jobs.output(id)?,
        forgotten: true,
        ..JobReport::default()
    })
}

/// Writes a job's end to the worker's log. Call it only after the commit, because a proposal may be lost.
pub(super) fn log_end(cx: &ControlContext, id: JobId) {
    let Some(JobReport { error, seconds, input, output, .. }) = ended_job(cx, id) else { return };
    match error {
        None => {
            tracing::info!(job = %id, seconds, input_rows = input.rows, output_rows = output.rows, "job succeeded")
        }
        Some(failure) => tracing::warn!(job = %id, seconds, %failure, "job failed"),
    }
}

/// Lists the ended jobs and then the open ones. The unlogged jobs are merged in by their clients' clocks.
pub(super) fn jobs(cx: &ControlContext, manager: &JobManager) -> Vec<JobSummary> {
    let [logged, unlogged] = cx.records().map(|records| summaries(cx, manager, records));
    let position = |job: &JobSummary| match job.state.has_ended() {
        true => (false, job.metadata.submitted_ms.saturating_add((job.seconds * 1e3) as u64)),
        false => (true, job.metadata.submitted_ms),
    };
    let mut unlogged = unlogged.into_iter().peekable();
    let mut all = Vec::new();
    for job in logged {
        all.extend(std::iter::from_fn(|| unlogged.next_if(|next| position(next) < position(&job))));
        all.push(job);
    }
    all.extend(unlogged);
    all
}

pub(super) fn statement(cx: &ControlContext, id: JobId) -> Option<Box<Statement>> {
    cx.records().into_iter().find_map(|(jobs, statements)| known_statement(jobs, statements.find(id), id))
}

fn summaries(
    cx: &ControlContext,
    manager: &JobManager,
    (jobs, statements): (&Jobs, &Statements),
) -> Vec<JobSummary> {
    let ended = jobs.ended().map(|ended| JobSummary {
        id: ended.id,
        state: final_state(ended.outcome.is_ok()),
        progress: ended.progress,
        seconds: ended.seconds,
        sql: ended.sql.clone(),
        table: ended.table.clone(),
        metadata: ended.metadata.clone(),
        is_append: false,
    });
    let mut open: Vec<_> = jobs.all_open().collect();
    open.sort_by_key(|open| open.accepted);
    let open = open.into_iter().map(|open| {
        let id = open.job.id;
        let sql = open.job.sql.clone();
        let (state, progress) = manager.progress(cx, id);
        let table = open.job.destination.table.clone();
        let metadata = open.job.metadata.clone();
        let is_append = matches!(open.job.destination.mode, SaveMode::Append { .. });
        JobSummary { id, state, progress, seconds: cx.age(id).as_secs_f64(), sql, table, metadata, is_append }
    });
    let statements = statements.iter().flat_map(|it| it.jobs.iter().map(move |&job| (job, it)));
    let statements = BTreeMap::from_iter(statements);
    let with_statement = |mut job: JobSummary| {
        job.metadata.statement = known_statement(jobs, statements.get(&job.id).copied(), job.id);
        job
    };
    ended.chain(open).map(with_statement).collect()
}

/// Returns what is known of a job's statement, given its record if that has been kept.
fn known_statement(jobs: &Jobs, record: Option<&Statement>, job: JobId) -> Option<Box<Statement>> {
    let evicted = || {
        let state = StatementState::Unknown(
            "its client never confirmed that, and the cause is no longer kept".into(),
        );
        jobs.is_undelivered(job).then(|| Statement { jobs: vec![job], ..Statement::new(job, state) })
    };
    record.cloned().or_else(evicted).map(Box::new)
}

pub(super) fn overview(cx: &ControlContext, manager: &JobManager) -> Overview {
    let mut jobs = jobs(cx, manager);
    let listed = BTreeSet::from_iter(jobs.iter().map(|job| job.id));
    let statements = cx.catalog.statements.iter().chain(cx.unlogged.statements.iter());
    let unlisted = statements.filter(|it| !it.jobs.iter().any(|job| listed.contains(job)));
    jobs.extend(unlisted.map(|statement| {
        let JobReport { progress, seconds, sql, .. } = StatementReport::without_job(statement).report;
        let metadata = statement.clone().into_metadata(statement.started_ms);
        // The workers have nothing left to do for it, so the state that is displayed is the statement's.
        JobSummary {
            id: statement.listed_id(),
            state: JobState::Succeeded,
            progress,
            seconds,
            sql,
            table: None,
            metadata,
            is_append: false,
        }
    }));
    let statements = &cx.catalog.statements;
    Overview {
        jobs,
        alerts: statements.alerts().cloned().collect(),
        dismissed: statements.dismissed().collect(),
    }
}

pub(super) fn tables(cx: &ControlContext, sessions: &Sessions) -> Vec<TableSummary> {
    // This runs on the control thread for every replica of every table, so it must not look up each holder's session.
    let incomplete = sessions.incomplete_holders(cx);
    let live_replicas = |file: &TableFile| {
        let is_readable =
            |holder: &_| !incomplete.contains(holder) || sessions.has_confirmed_replica(*holder, file.id);
        cx.catalog.members.one_per_domain(file.holders().filter(is_readable)).count() as u32
    };
    let summary = |(name, version): (&str, _)| {
        let table = cx.catalog.tables.get(version)?;
        Some(TableSummary {
            name: name.into(),
            version,
            rows: table.files.iter().map(|file| file.rows).sum(),
            bytes: table.files.iter().map(|file| file.size).sum(),
            files: table.files.len() as u32,
            copies: table.files.iter().map(live_replicas).min().unwrap_or(table.replicas.into()),
        })
    };
    cx.catalog.tables.names().filter_map(summary).collect()
}

pub(super) fn cluster(cx: &ControlContext, sessions: &Sessions, jobs: &JobManager) -> ClusterStatus {
    let members = &cx.catalog.members;
    let describe = |member: &Member| {
        let session = sessions.get(member.id);
        let state = if sessions.liveness.is_reported_dead(member.id)
            || sessions.liveness.is_still_silent(member.id)
        {
            WorkerLiveness::Down
        } else if session
            .is_some_and(|session| session.is_ready() && (session.votes || member.id.is_elastic()))
        {
            WorkerLiveness::Up
        } else {
            WorkerLiveness::Joining
        };
        let resources = session.map(|session| session.resources).unwrap_or_default();
        let draining = members.is_draining(member.id) || sessions.is_stopping(member.id);
        WorkerStatus {
            member: member.clone(),
            build: cx
                .consensus
                .membership()
                .build(member.id)
                .or(session.map(|it| it.build))
                .unwrap_or(cx.build),
            state,
            draining,
            free_disk: resources.free_disk,
            spill_store: resources.store,
            peak_rss: resources.peak_rss,
            rss: resources.rss,
            disk_size: resources.disk_size,
            io_limits: resources.io_limits,
            attempts: session.map_or(0, |session| session.attempts.len() as u32),
            suspected: sessions.suspects.contains(member.id),
            slowness: sessions.slow.get(member.id),
            exclusion: jobs.exclusions.latest(member.id, cx.uptime),
            down_for: sessions.liveness.down_since(member.id).map(|since| cx.uptime.saturating_sub(since)),
        }
    };
    let departed = sessions.elastic.departures().map(|departure| WorkerStatus {
        build: departure.build,
        state: WorkerLiveness::Down,
        down_for: Some(cx.uptime - departure.at),
        ..describe(&departure.worker)
    });
    // Operators take a worker's absence from this list as leave to stop the next one.
    let departing = cx.consensus.departing().map(|member| WorkerStatus {
        state: WorkerLiveness::Down,
        draining: true,
        ..describe(member)
    });
    let mut workers = Vec::from_iter(cx.workers().map(describe).chain(departing));
    workers.sort_by_key(|worker| worker.member.id);
    workers.extend(departed);
    ClusterStatus {
        leader: cx.me,
        term: cx.term,
        as_of: cx.catalog.version,
        cluster_version: cx.consensus.cluster_version(),
        workers,
    }
}

fn final_state(succeeded: bool) -> JobState {
    if succeeded { JobState::Succeeded } else { JobState::Failed }
}
