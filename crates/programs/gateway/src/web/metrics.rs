//! Prometheus metrics. One scrape of the gateway covers the whole cluster.
//!
//! Gauges are rebuilt from the cached view for each scrape, so a job or a worker that has gone leaves no
//! series behind. While no leader responds they are omitted, so that stale values are not mistaken for
//! current ones.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::time::SystemTime;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::Serialize;
use tidewater_client::{TableSummary, WorkerLiveness, WorkerStatus, unix_ms};
use tidewater_types::{FailureKind, JobReport, JobState};

use super::autoscaling::wanted_elastic_workers;
use super::view::{ClusterView, JobView, WorkerHealth};

type Labels = Vec<(&'static str, String)>;
/// A metric's name, its help text, and a function that gives its value for one item, if it has one.
type Metric<T, Value = Option<f64>> = (&'static str, &'static str, fn(&T) -> Value);

const WORKER_METRICS: [Metric<WorkerStatus>; 7] = [
    ("worker_up", "Whether the worker takes work, and votes if it is a member", |it| {
        Some((it.state == WorkerLiveness::Up).into())
    }),
    ("worker_attempts", "Attempts that are running or queued on the worker", |it| Some(it.attempts.into())),
    ("worker_memory_cap_bytes", "The worker's memory cap", |it| Some(it.member.memory.0 as f64)),
    ("worker_resident_bytes", "The worker's resident memory", |it| measured(it, it.rss.0)),
    ("worker_peak_resident_bytes", "The worker's peak resident memory", |it| measured(it, it.peak_rss.0)),
    ("worker_disk_size_bytes", "The size of the worker's file system", |it| measured(it, it.disk_size.0)),
    ("worker_disk_free_bytes", "Free space on the worker's file system", |it| measured(it, it.free_disk.0)),
];

const OPEN_JOB_METRICS: [Metric<JobView>; 5] = [
    ("job_progress_ratio", "The progress of an open job, from 0 to 1", |it| Some(it.summary.progress)),
    ("job_age_seconds", "The time since the job was accepted", |it| Some(it.summary.seconds)),
    ("job_remaining_seconds", "The job's estimated remaining time", JobView::seconds_left),
    ("job_deadline_timestamp_seconds", "The job's deadline", |it| {
        Some(it.summary.metadata.due_ms? as f64 / 1e3)
    }),
    ("job_lost_workers", "Workers lost during the job", |it| {
        Some(it.report()?.redone.lost_workers.len() as f64)
    }),
];

const TABLE_METRICS: [Metric<TableSummary>; 3] = [
    ("table_rows", "The rows of a table", |it| Some(it.rows as f64)),
    ("table_size_bytes", "The size of one copy of it", |it| Some(it.bytes.0 as f64)),
    ("table_copies", "The fewest live copies that any of its files has", |it| Some(it.copies.into())),
];

const LAST_SAVE_METRICS: [Metric<JobView>; 2] = [
    ("table_saved_timestamp_seconds", "When a job last saved the table", |it| {
        Some(it.ended_ms() as f64 / 1e3)
    }),
    ("table_save_duration_seconds", "How long that job took", |it| Some(it.summary.seconds)),
];

const ENDED_JOB_METRICS: [Metric<JobReport, u64>; 6] = [
    ("input_rows", "Rows that ended jobs read", |it| it.input.rows),
    ("input_bytes", "Input bytes of ended jobs", |it| it.input.bytes.0),
    ("shuffle_bytes", "Bytes that ended jobs shuffled", |it| it.shuffle.bytes.0),
    ("spilled_bytes", "Bytes that ended jobs spilled", |it| {
        it.stages.iter().map(|stage| stage.spilled_bytes.0).sum()
    }),
    ("redone_input_bytes", "Input bytes that ended jobs read more than once", |it| it.redone.input_bytes.0),
    ("redone_tasks", "Tasks that ended jobs ran again", |it| it.redone.tasks),
];

/// Counters of the jobs that have ended since this gateway started.
pub struct JobCounters {
    ended: Family<Labels, Counter>,
    late: Counter,
    seconds: Histogram,
    sums: [Counter; ENDED_JOB_METRICS.len()],
}

impl Default for JobCounters {
    fn default() -> Self {
        use FailureKind::*;
        // A series that begins at 1 shows no increase, so an alert would miss the first failure.
        let ended = Family::<Labels, Counter>::default();
        for kind in [Invalid, Refused, Data, Faults, Cancelled, Internal].map(Some).into_iter().chain([None])
        {
            ended.get_or_create(&outcome(kind)).inc_by(0);
        }
        let seconds = Histogram::new(exponential_buckets(0.25, 4.0, 10));
        Self { ended, late: Counter::default(), seconds, sums: Default::default() }
    }
}

impl JobCounters {
    pub fn count(&self, job: &JobView) {
        self.ended.get_or_create(&outcome(job.error().map(|failure| failure.kind))).inc();
        self.late.inc_by(job.summary.metadata.due_ms.is_some_and(|due_ms| job.ended_ms() > due_ms).into());
        self.seconds.observe(job.summary.seconds);
    }

    pub fn count_work(&self, report: &JobReport) {
        for (sum, (.., metric)) in self.sums.iter().zip(ENDED_JOB_METRICS) {
            sum.inc_by(metric(report));
        }
    }

    fn register(&self, registry: &mut Registry) {
        registry.register("jobs_ended", "Jobs that have ended, by outcome", self.ended.clone());
        registry.register("jobs_late", "Jobs that have ended after their deadline", self.late.clone());
        registry.register("job_duration_seconds", "From a job's acceptance to its end", self.seconds.clone());
        for (sum, (name, help, _)) in self.sums.iter().zip(ENDED_JOB_METRICS) {
            registry.register(name, help, sum.clone());
        }
    }
}

pub fn render(view: &ClusterView, counters: &JobCounters) -> Result<Response, StatusCode> {
    let mut registry = Registry::with_prefix("tidewater");
    let mut text = String::new();
    let answers = [(vec![], view.is_current().into())];
    gauge(&mut registry, "leader_answers", "Whether a leader, and so a majority, has just answered", answers);
    counters.register(&mut registry);
    if view.is_current() {
        register_view(&mut registry, view);
    }
    prometheus_text::encode(&mut text, &registry).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text).into_response())
}

fn register_view(registry: &mut Registry, view: &ClusterView) {
    let term = view.cluster().map(|cluster| (vec![], cluster.term as f64));
    gauge(registry, "leader_term", "The Raft term, which grows with each election", term);
    for (name, help, is_elastic) in
        [("workers", "Members by state", false), ("elastic_workers", "Elastic workers by state", true)]
    {
        let workers = view.workers().iter().filter(|it| it.member.id.is_elastic() == is_elastic);
        let count = |health| workers.clone().filter(|it| WorkerHealth::of(it) == health).count() as f64;
        gauge(
            registry,
            name,
            help,
            WorkerHealth::ALL.map(|it| (vec![("state", variant_name(it))], count(it))),
        );
    }
    let wanted = [(vec![], wanted_elastic_workers(view, unix_ms(SystemTime::now())))];
    gauge(
        registry,
        "elastic_workers_wanted",
        "How many elastic workers would end the open jobs on time",
        wanted,
    );
    let jobs = |state| view.open.iter().filter(|job| job.summary.state == state).count() as f64;
    let open = [JobState::Queued, JobState::Running].map(|it| (vec![("state", variant_name(it))], jobs(it)));
    gauge(registry, "jobs", "Open jobs by state", open);
    let help = "Tables and outputs that a statement failed to write, and that nothing has written since";
    let destinations =
        std::collections::BTreeSet::from_iter(view.alerts.iter().map(|it| it.destination.name()));
    gauge(registry, "unwritten_destinations", help, [(vec![], destinations.len() as f64)]);

    gauges(registry, &WORKER_METRICS, view.workers(), worker_labels);
    let slow = view.workers().iter().filter_map(|it| {
        let slowness = it.slowness?;
        let mut labels = worker_labels(it);
        labels.push(("resource", slowness.metric.resource().to_string()));
        Some((labels, slowness.relative_rate()))
    });
    gauge(registry, "worker_slow_ratio", "A slow resource's rate over that of the other workers", slow);
    let table = |job: &JobView| ("table", job.table().cloned().unwrap_or_default());
    // Prometheus keeps the label `job` for itself.
    let open = view.open.iter().map(|job| &**job);
    gauges(registry, &OPEN_JOB_METRICS, open, |job| vec![("job_id", job.summary.id.to_string()), table(job)]);
    gauges(registry, &TABLE_METRICS, &*view.tables, |it| vec![("table", it.name.clone())]);
    let saves: HashMap<_, _> =
        view.ended.iter().chain(&view.open).filter_map(|job| Some((job.saved_table()?, &**job))).collect();
    let last_saves = view.tables.iter().filter_map(|table| saves.get(&table.name).copied());
    gauges(registry, &LAST_SAVE_METRICS, last_saves, |job| vec![table(job)]);
}

fn worker_labels(worker: &WorkerStatus) -> Labels {
    vec![
        ("worker", worker.member.id.to_string()),
        ("address", worker.member.address.clone()),
        ("role", worker.member.id.role().into()),
    ]
}

fn gauges<'a, T: 'a>(
    registry: &mut Registry,
    metrics: &[Metric<T>],
    items: impl IntoIterator<Item = &'a T> + Clone,
    labels: impl Fn(&T) -> Labels,
) {
    for (name, help, metric) in metrics {
        gauge(
            registry,
            name,
            help,
            items.clone().into_iter().filter_map(|it| Some((labels(it), metric(it)?))),
        );
    }
}

fn gauge(registry: &mut Registry, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    for (labels, value) in series {
        family.get_or_create(&labels).set(value);
    }
    registry.register(name, help, family);
}

/// A worker that is down has no measurements. Reporting zero would look like a full disk.
fn measured(worker: &WorkerStatus, bytes: u64) -> Option<f64> {
    (worker.rss.0 > 0).then_some(bytes as f64)
}

fn outcome(failure: Option<FailureKind>) -> Labels {
    vec![("outcome", failure.map_or_else(|| variant_name(JobState::Succeeded), variant_name))]
}

/// A variant's name, as JSON has it.
fn variant_name(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}
