//! The page's JSON API. Times are in milliseconds since 1970. Each overview includes the gateway's own time,
//! so that a device with a wrong clock still shows the right time to a deadline.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Form};
use flate2::Compression;
use flate2::write::GzEncoder;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidewater_client::{JobSummary, TableSummary, WorkerStatus, unix_ms};
use tidewater_types::Alert;
use tidewater_types::DisplayedState;

use super::auth::header_contains;
use super::poller::ClusterPoller;
use super::view::{ClusterView, JobView, STALE_AFTER, WorkerHealth};
use crate::Gateway;

/// Requests within this time share one response, so that open pages do not take threads from queries.
const CACHE_LIFETIME: Duration = Duration::from_millis(250);

/// The latest overview, and when it was made.
#[derive(Default)]
pub struct OverviewCache(Mutex<Option<(Instant, Json)>>);

pub async fn overview(
    State(poller): State<Arc<ClusterPoller>>,
    Extension(gateway): Extension<Arc<Gateway>>,
    Extension(cache): Extension<Arc<OverviewCache>>,
    headers: HeaderMap,
) -> Response {
    let mut latest = cache.0.lock();
    latest.take_if(|(made, _)| made.elapsed() > CACHE_LIFETIME);
    let (_, json) =
        latest.get_or_insert_with(|| (Instant::now(), Json::new(&describe(&poller.view(), &gateway))));
    json.clone().respond(&headers)
}

/// The report that `job show --json` gives, or null while the job is queued.
pub async fn job(
    State(poller): State<Arc<ClusterPoller>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Response {
    let view = poller.view();
    match id.parse().ok().and_then(|id| view.job(id)) {
        Some(job) => Json::new(&json!(job.shown)).respond(&headers),
        None => (StatusCode::NOT_FOUND, "the cluster has no record of this job\n").into_response(),
    }
}

#[derive(serde::Deserialize)]
pub struct Search {
    words: String,
}

/// The jobs that have all of these words, and those that might but whose SQL is known only in part. The overview has
/// only the start of each job's SQL.
pub async fn search(
    State(poller): State<Arc<ClusterPoller>>,
    headers: HeaderMap,
    Form(Search { words }): Form<Search>,
) -> Response {
    let view = poller.view();
    let words = words.to_lowercase();
    let mut found = Vec::new();
    let mut uncertain = Vec::new();
    for job in view.open.iter().chain(&view.ended) {
        let JobSummary { id, sql, metadata, .. } = &job.summary;
        let sql = job.report().map(|report| &report.sql).filter(|whole| !whole.is_empty()).unwrap_or(sql);
        let names =
            [Some(sql), job.table(), job.output(), metadata.user.as_ref(), metadata.request_id.as_ref()];
        let mut text = format!("{id} {} priority", metadata.priority);
        names.into_iter().flatten().for_each(|name| text.extend([" ", &name.to_lowercase()]));
        if words.split_whitespace().all(|word| text.contains(word)) {
            found.push(id.to_string());
        } else if sql.ends_with('…') {
            uncertain.push(id.to_string());
        }
    }
    Json::new(&json!({"found": found, "uncertain": uncertain})).respond(&headers)
}

fn describe(view: &ClusterView, gateway: &Gateway) -> Value {
    let with_stages = |job: &JobView| {
        let mut job_summary = job_summary(job);
        job_summary["stages"] = json!(job.report().map_or(&[][..], |report| &report.stages));
        job_summary
    };
    json!({
        "now_ms": unix_ms(SystemTime::now()),
        "age_s": view.age().map(|age| age.as_secs_f64()),
        "stale_after_s": STALE_AFTER.as_secs(),
        "error": view.error,
        "leader": view.cluster().map(|cluster| cluster.leader.to_string()),
        "term": view.cluster().map(|cluster| cluster.term),
        "workers": Value::from_iter(view.workers().iter().map(|it| worker(it, view))),
        "open": Value::from_iter(view.open.iter().map(|job| with_stages(job))),
        "ended": Value::from_iter(view.ended.iter().rev().map(|job| job_summary(job))),
        "unwritten": Value::from_iter(view.alerts.iter().rev().map(alert)),
        "dismissed": Value::from_iter(view.dismissed.iter().map(ToString::to_string)),
        "tables": Value::from_iter(view.tables.iter().map(table)),
        "cluster": gateway.cluster_argument,
        "defined_tables": Value::from_iter(view.defined.iter().map(|(name, kind)| json!({"name": name, "kind": kind.word()}))),
        "external_tables": Value::from_iter(gateway.environment.paths.iter().map(|(name, _)| name.as_str())),
    })
}

fn job_summary(job: &JobView) -> Value {
    let JobSummary { id, state, progress, seconds, sql, metadata, .. } = &job.summary;
    let report = job.report();
    // Until then, the progress is only a guess.
    let has_timed_a_task = report.is_some_and(|report| report.stages.iter().any(|stage| stage.done > 0));
    // The page times the whole statement. A record that was evicted has no start.
    let started_ms = job.statement().map(|it| it.started_ms).filter(|&at| at > 0).unwrap_or(u64::MAX);
    let earlier_ms = metadata.submitted_ms.saturating_sub(started_ms);
    json!({
        "id": id.to_string(),
        "state": DisplayedState::of(*state, job.statement()),
        "progress": progress,
        "seconds": seconds + earlier_ms as f64 / 1e3,
        "seconds_left": job.seconds_left().filter(|_| has_timed_a_task),
        "sql": sql,
        "table": job.table(),
        "output": job.output(),
        "statement": job.statement().map(|statement| statement.id.to_string()),
        "is_last_job": job.statement().is_none_or(|statement| statement.listed_id() == *id || statement.id == *id),
        "is_in_client": !state.has_ended() && job.statement().is_some_and(|it| it.jobs.is_empty() || job.finished_work().is_some()),
        "step": job.statement().filter(|it| it.id != *id).and_then(|it| Some(it.jobs.iter().position(|job| job == id)? + 1)),
        "affected_rows": job.statement().and_then(|it| it.affected_rows),
        "user": metadata.user,
        "priority": metadata.priority,
        "request_id": metadata.request_id,
        "submitted_ms": metadata.submitted_ms - earlier_ms,
        "due_ms": metadata.due_ms,
        "error": job.error(),
        "input_rows": report.map(|report| report.input.rows),
        "lost_workers": report.map_or(0, |report| report.redone.lost_workers.len()),
        "redone_tasks": report.map_or(0, |report| report.redone.tasks),
    })
}

fn alert(Alert { destination, job, at_ms, cause, is_unsettled, .. }: &Alert) -> Value {
    json!({"destination": destination.name(), "job": job.to_string(), "at_ms": at_ms, "cause": cause, "is_unsettled": is_unsettled})
}

fn worker(worker: &WorkerStatus, view: &ClusterView) -> Value {
    let member = &worker.member;
    json!({
        "id": member.id.to_string(),
        "role": member.id.role(),
        "address": member.address,
        "failure_domain": member.failure_domain,
        "health": WorkerHealth::of(worker),
        "slow": worker.slowness.map(|it| json!({"resource": it.metric.resource(), "relative_rate": it.relative_rate()})),
        "excluded": worker.exclusion.as_ref().map(|it| json!({"job": it.job.to_string(), "reason": it.reason, "ended_s_ago": it.ago.as_secs()})),
        "down_for_s": worker.down_for.map(|time| time.as_secs()),
        "answers": view.reachable.as_ref().map(|reachable| reachable.contains(&member.id)),
        "attempts": worker.attempts,
        "slots": tidewater_memory::slots(member),
        "memory_bytes": member.memory,
        "rss_bytes": worker.rss,
        "peak_rss_bytes": worker.peak_rss,
        "disk_bytes": worker.disk_size,
        "free_disk_bytes": worker.free_disk,
    })
}

fn table(TableSummary { name, version, rows, bytes, copies, .. }: &TableSummary) -> Value {
    json!({"name": name, "version": version.0, "rows": rows, "bytes": bytes, "copies": copies})
}

/// A JSON response with its gzip form. Uncompressed, a thousand workers each second are too much for a phone.
#[derive(Clone)]
struct Json {
    text: Bytes,
    compressed: Option<Bytes>,
}

impl Json {
    fn new(value: &Value) -> Self {
        let text = value.to_string();
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
        let compressed = encoder.write_all(text.as_bytes()).and_then(|()| encoder.finish());
        Self { text: text.into(), compressed: compressed.ok().map(Bytes::from) }
    }

    fn respond(self, request: &HeaderMap) -> Response {
        let kind = [(CONTENT_TYPE, "application/json")];
        match self.compressed.filter(|_| header_contains(request, ACCEPT_ENCODING, "gzip")) {
            Some(compressed) => (kind, [(CONTENT_ENCODING, "gzip")], compressed).into_response(),
            None => (kind, self.text).into_response(),
        }
    }
}
