//! The background task that polls the cluster's state.
//!
//! Each poll asks the leader for the workers, the jobs, and the report of each job that is running or has
//! just ended. The leader answers those without contacting its workers. Listing the tables does contact them
//! and visits every file, so it is done less often. While no leader responds, each worker is probed, to tell
//! a lost majority from an election or from a gateway that is cut off.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, JobSummary, Result};
use tidewater_types::JobState;
use tokio::time::sleep;

use super::metrics::JobCounters;
use super::view::{ClusterView, JobView};

const POLL_INTERVAL: Duration = Duration::from_millis(800);
/// Tables are also polled as soon as a job has saved one.
const TABLE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// This matches the size of the client's connection pool.
const MAX_CONCURRENT_REPORTS: usize = 8;
const MAX_CONCURRENT_PROBES: usize = 128;

pub struct ClusterPoller {
    client: Client,
    view: Mutex<Arc<ClusterView>>,
    pub counters: JobCounters,
}

impl ClusterPoller {
    pub fn start(client: Client) -> Arc<Self> {
        let poller = Arc::new(Self { client, view: Mutex::default(), counters: JobCounters::default() });
        let task = poller.clone();
        tokio::spawn(async move { tokio::join!(task.poll_leader(), task.probe_workers_without_leader()) });
        poller
    }

    pub fn view(&self) -> Arc<ClusterView> {
        self.view.lock().clone()
    }

    fn update(&self, update: impl FnOnce(&mut ClusterView)) {
        update(Arc::make_mut(&mut self.view.lock()));
    }

    async fn poll_leader(&self) {
        let mut tables_due = Instant::now();
        loop {
            if let Err(error) = self.poll_once(&mut tables_due).await {
                tracing::warn!(%error, "no leader answers");
                self.update(|view| view.error = Some(error.to_string()));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll_once(&self, tables_due: &mut Instant) -> Result<()> {
        let before = self.view();
        let summaries = self.client.cached_jobs().await?;
        let listed: HashSet<_> = summaries.iter().map(|job| job.id).collect();
        let known: HashSet<_> = before.ended.iter().map(|job| job.summary.id).collect();
        let vanished =
            before.open.iter().map(|job| job.summary.clone()).filter(|job| !listed.contains(&job.id));
        let changed: Vec<_> = vanished.chain(summaries).filter(|job| !known.contains(&job.id)).collect();
        let jobs = stream::iter(changed).map(|job| self.fetch_job(job)).buffered(MAX_CONCURRENT_REPORTS);
        let jobs: Vec<_> = jobs.try_collect().await?;
        let (ended, mut open): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| job.has_ended());
        open.retain(|job| listed.contains(&job.summary.id));

        let mut tables = before.tables.clone();
        if Instant::now() >= *tables_due || ended.iter().any(|job| job.summary.table.is_some()) {
            tables = self.client.tables().await?.into();
            *tables_due = Instant::now() + TABLE_POLL_INTERVAL;
        }
        let cluster = self.client.cluster().await?;
        if before.cluster().is_none_or(|last| last.term != cluster.term) || !before.is_current() {
            tracing::info!(leader = %cluster.leader, term = cluster.term, "a leader answers");
        }
        // Jobs that ended before the first poll are neither counted nor logged.
        if before.last_response.is_some() {
            ended.iter().for_each(|job| self.record_end(job));
        }
        let last_response = Some((Instant::now(), Arc::new(cluster)));
        let ended = [&before.ended[..], &ended].concat();
        let mut view = ClusterView { last_response, open, ended, tables, error: None, reachable: None };
        view.evict_unlisted(&listed);
        *self.view.lock() = Arc::new(view);
        Ok(())
    }

    async fn fetch_job(&self, summary: JobSummary) -> Result<Arc<JobView>> {
        let report = match summary.state {
            JobState::Queued => None,
            _ => self.client.watch(summary.id).await?,
        };
        Ok(Arc::new(JobView::new(summary, report)))
    }

    /// The leader logs this too, but on whichever machine happens to lead.
    fn record_end(&self, job: &JobView) {
        let JobSummary { id, seconds, table, metadata, .. } = &job.summary;
        let request_id = &metadata.request_id;
        match job.report.as_ref().and_then(|report| report.error.as_ref()) {
            None => tracing::info!(job = %id, request_id, table, seconds, "job succeeded"),
            Some(failure) => tracing::warn!(job = %id, request_id, table, seconds, %failure, "job failed"),
        }
        self.counters.count(job);
    }

    async fn probe_workers_without_leader(&self) {
        loop {
            sleep(PROBE_INTERVAL).await;
            let view = self.view();
            if view.is_current() {
                continue;
            }
            let members: Vec<_> = view.workers().iter().map(|worker| worker.member.clone()).collect();
            let answers = stream::iter(members).map(|member| async move {
                self.client.is_answering(&member.address).await.then_some(member.id)
            });
            let reachable = answers
                .buffer_unordered(MAX_CONCURRENT_PROBES)
                .filter_map(std::future::ready)
                .collect()
                .await;
            self.update(|view| view.reachable = (!view.is_current()).then_some(reachable));
        }
    }
}
