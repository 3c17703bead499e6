//! The one task that asks the cluster how it is.
//!
//! A round asks the leader for the workers, the jobs, and the report of each job that is running or has
//! just ended. None of those makes the leader speak to its workers. The list of tables does, and walks
//! every file, so it is asked for seldom. While no leader answers, each worker is asked whether it is
//! there, to tell a lost majority from an election or from a gateway that is cut off.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, JobSummary, Result};
use tidewater_types::JobState;
use tokio::time::sleep;

use super::api::Latest;
use super::metrics::Totals;
use super::view::{Job, View};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(800);
/// Less, if a job has saved a table meanwhile.
const BETWEEN_TABLES: Duration = Duration::from_secs(10);
const BETWEEN_COUNTS: Duration = Duration::from_secs(2);
/// As many as the client keeps connections for.
const REPORTS_AT_ONCE: usize = 8;
const WORKERS_AT_ONCE: usize = 128;

pub struct Watch {
    client: Client,
    view: Mutex<Arc<View>>,
    pub totals: Totals,
    pub overview: Latest,
}

impl Watch {
    pub fn start(client: Client) -> Arc<Self> {
        let watch = Arc::new(Self {
            client,
            view: Mutex::default(),
            totals: Totals::default(),
            overview: Latest::default(),
        });
        let watcher = watch.clone();
        tokio::spawn(async move { tokio::join!(watcher.follow_leader(), watcher.count_without_leader()) });
        watch
    }

    pub fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    fn change(&self, change: impl FnOnce(&mut View)) {
        change(Arc::make_mut(&mut self.view.lock()));
    }

    async fn follow_leader(&self) {
        let mut tables_due = Instant::now();
        loop {
            if let Err(error) = self.round(&mut tables_due).await {
                tracing::warn!(%error, "no leader answers");
                self.change(|view| view.trouble = Some(error.to_string()));
            }
            sleep(BETWEEN_ROUNDS).await;
        }
    }

    async fn round(&self, tables_due: &mut Instant) -> Result<()> {
        let (before, summaries) = (self.view(), self.client.glance_at_jobs().await?);
        let listed: HashSet<_> = summaries.iter().map(|job| job.id).collect();
        let known: HashSet<_> = before.ended.iter().map(|job| job.summary.id).collect();
        let vanished =
            before.open.iter().map(|job| job.summary.clone()).filter(|job| !listed.contains(&job.id));
        let news: Vec<_> = vanished.chain(summaries).filter(|job| !known.contains(&job.id)).collect();
        let jobs = stream::iter(news).map(|job| self.look_at(job)).buffered(REPORTS_AT_ONCE);
        let jobs: Vec<_> = jobs.try_collect().await?;
        let (ended, mut open): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| job.has_ended());
        open.retain(|job| listed.contains(&job.summary.id));

        let mut tables = before.tables.clone();
        if Instant::now() >= *tables_due || ended.iter().any(|job| job.summary.table.is_some()) {
            tables = self.client.tables().await?.into();
            *tables_due = Instant::now() + BETWEEN_TABLES;
        }
        let cluster = self.client.cluster().await?;
        if before.cluster().is_none_or(|last| last.term != cluster.term) || !before.is_current() {
            tracing::info!(leader = %cluster.leader, term = cluster.term, "a leader answers");
        }
        // What had ended before the first round is history, and is neither counted nor logged.
        if before.heard.is_some() {
            ended.iter().for_each(|job| self.note_end(job));
        }
        let (heard, ended) =
            (Some((Instant::now(), Arc::new(cluster))), [&before.ended[..], &ended].concat());
        let mut view = View { heard, open, ended, tables, trouble: None, answering: None };
        view.forget_all_but(&listed);
        *self.view.lock() = Arc::new(view);
        Ok(())
    }

    async fn look_at(&self, summary: JobSummary) -> Result<Arc<Job>> {
        let report = match summary.state {
            JobState::Queued => None,
            _ => self.client.watch(summary.id).await?,
        };
        Ok(Arc::new(Job::new(summary, report)))
    }

    /// The leader logs this too, but on whichever machine happens to lead.
    fn note_end(&self, job: &Job) {
        let JobSummary { id, seconds, table, label, .. } = &job.summary;
        let request_id = &label.request_id;
        match job.report.as_ref().and_then(|report| report.error.as_ref()) {
            None => tracing::info!(job = %id, request_id, table, seconds, "job succeeded"),
            Some(failure) => tracing::warn!(job = %id, request_id, table, seconds, %failure, "job failed"),
        }
        self.totals.count(job);
    }

    async fn count_without_leader(&self) {
        loop {
            sleep(BETWEEN_COUNTS).await;
            let view = self.view();
            if view.is_current() {
                continue;
            }
            let members: Vec<_> = view.workers().iter().map(|worker| worker.member.clone()).collect();
            let answers = stream::iter(members).map(|member| async move {
                self.client.is_answering(&member.address).await.then_some(member.id)
            });
            let answering =
                answers.buffer_unordered(WORKERS_AT_ONCE).filter_map(std::future::ready).collect().await;
            self.change(|view| view.answering = (!view.is_current()).then_some(answering));
        }
    }
}
