//! The background task that polls the cluster's state.
//!
//! Each poll asks the leader for the workers, the jobs, and the report of each job that is running or has
//! just ended. The leader answers those without contacting its workers. Listing the tables does contact them
//! and visits every file, so it is done less often. While no leader responds, each worker is probed, to tell
//! a lost majority from an election or from a gateway that is cut off.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, JobSummary, Overview, Result};
use tidewater_types::JobState;
use tokio::time::sleep;

use super::metrics::JobCounters;
use super::view::{ClusterView, JobView};

const POLL_INTERVAL: Duration = Duration::from_millis(800);
/// Tables are also polled as soon as a job has saved one.
const TABLE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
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
        let polling =
            tokio::spawn(
                async move { tokio::join!(task.poll_leader(), task.probe_workers_without_leader()) },
            );
        // Without the poller, the page and the alerts would go on showing its last view.
        tokio::spawn(async move {
            if polling.await.is_err_and(|error| error.is_panic()) {
                std::process::abort();
            }
        });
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
        let Overview { jobs: summaries, alerts, dismissed } = self.client.overview().await?;
        let listed: HashSet<_> = summaries.iter().map(|job| job.id).collect();
        let known: HashMap<_, _> = before.ended.iter().map(|job| (job.summary.id, job.statement())).collect();
        // A retry may deliver the result of a statement that had ended. A record that was evicted has no time.
        let is_news = |job: &JobSummary| {
            let statement = job.metadata.statement.as_deref().filter(|it| it.updated_ms > 0);
            known.get(&job.id).is_none_or(|&known| statement.is_some() && statement != known)
        };
        let vanished =
            before.open.iter().map(|job| job.summary.clone()).filter(|job| !listed.contains(&job.id));
        let changed: Vec<_> =
            vanished.chain(summaries).filter(is_news).map(|job| (listed.contains(&job.id), job)).collect();
        let changed_ids: HashSet<_> = changed.iter().map(|(_, job)| job.id).collect();
        let jobs = stream::iter(changed).map(|(is_listed, job)| self.fetch_job(job, is_listed));
        let jobs: Vec<_> = jobs.buffered(MAX_CONCURRENT_REPORTS).try_collect().await?;
        let (ended, mut open): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| job.has_ended());
        open.retain(|job| listed.contains(&job.summary.id));

        let (mut tables, mut defined) = (before.tables.clone(), before.defined.clone());
        if Instant::now() >= *tables_due || ended.iter().any(|job| job.table().is_some()) {
            tables = self.client.tables().await?.into();
            defined = self.client.defined_relations().await?.into();
            *tables_due = Instant::now() + TABLE_POLL_INTERVAL;
        }
        let cluster = self.client.cluster().await?;
        if before.cluster().is_none_or(|last| last.term != cluster.term) || !before.is_current() {
            tracing::info!(leader = %cluster.leader, term = cluster.term, "a leader answers");
        }
        // Jobs that ended before the first poll are neither counted nor logged.
        if before.last_response.is_some() {
            // A job's report can show its end one poll before its statement's record does.
            let has_new_outcome = |job: &&Arc<JobView>| {
                let counted = before.job(job.summary.id).filter(|it| it.has_ended());
                counted.is_none_or(|it| it.error().is_some() != job.error().is_some())
            };
            ended.iter().filter(has_new_outcome).for_each(|job| self.record_end(job));
            for job in open.iter().chain(&ended) {
                let was_counted = before.job(job.summary.id).is_some_and(|it| it.finished_work().is_some());
                job.finished_work()
                    .filter(|_| !was_counted)
                    .inspect(|report| self.counters.count_work(report));
            }
        }
        let last_response = Some((Instant::now(), Arc::new(cluster)));
        let unchanged = before.ended.iter().filter(|job| !changed_ids.contains(&job.summary.id));
        let mut ended = Vec::from_iter(unchanged.cloned().chain(ended));
        ended.sort_by_key(|job| job.ended_ms());
        let mut view = ClusterView {
            last_response,
            open,
            ended,
            tables,
            defined,
            alerts,
            dismissed,
            error: None,
            reachable: None,
        };
        view.evict_unlisted(&listed);
        *self.view.lock() = Arc::new(view);
        Ok(())
    }

    async fn fetch_job(&self, mut summary: JobSummary, is_listed: bool) -> Result<Arc<JobView>> {
        let has_no_job = summary.metadata.statement.as_ref().is_some_and(|it| it.jobs.is_empty());
        let report = match summary.state {
            JobState::Queued => None,
            _ if has_no_job => None,
            _ => self.client.find_job(summary.id).await?,
        };
        // A round over many jobs takes long, and only a leader with a majority reports on a running job.
        if report.as_ref().is_some_and(|report| !report.state.has_ended()) {
            self.update(ClusterView::keep_current);
        }
        if !is_listed {
            summary.metadata.statement = self.client.statement(summary.id).await?;
        }
        Ok(Arc::new(JobView::new(summary, report)))
    }

    /// The leader logs this too, but on whichever machine happens to lead.
    fn record_end(&self, job: &JobView) {
        let JobSummary { id, seconds, metadata, .. } = &job.summary;
        let table = job.table();
        let request_id = &metadata.request_id;
        match job.error() {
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
