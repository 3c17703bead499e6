//! The parts of a statement's steps that concern a change to a table.
//!
//! The planner process finds the files that a change affects, and plans the job that rewrites them. If the table is the
//! cluster's own, that job is the statement's last, and its end is the commit. A lake table gets its commit from the client,
//! and records the request id itself, so all of that statement's jobs are intermediate ones.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use arrow::datatypes::Schema;
use tidewater_control::protocol::JobSummary;
use tidewater_lake::{ChangeIntent, LakeWriter, RowBalance};
use tidewater_s3::without_passwords;
use tidewater_sql::{IfExists, StatementKind};
use tidewater_types::{Alteration, Cause, Failure, FailureKind, FilePositions, TableOperation};

use super::CheckedQuery;
use super::lake_actions::LakeAction;
use super::lake_requests::unnamed;
use super::steps::MAX_CONFLICTS;
use crate::output::{LakeTarget, open_lake_table};
use crate::written_types::as_in_lake;
use crate::{Client, Error, JobIdentity, Result, StatementTracker, TableSnapshot, run_blocking};

const CONFLICT_PAUSE: Duration = Duration::from_millis(200);
/// How long a rival may take from one job to its next, or to its commit, before others stop giving way to it.
const IDLE_RIVAL_PATIENCE: Duration = Duration::from_secs(20);

/// How far a statement has come with its lake table.
#[derive(Default)]
pub(super) enum LakeProgress {
    #[default]
    NoLakeTable,
    Prepared(Box<LakeTarget>),
    Action(LakeAction),
    /// The table is there, and only lacks its name.
    Adopting,
    /// The job that computes its rows has been handed out.
    Rewriting(Box<LakeTarget>),
    /// The text says what happened. Only a statement that has changed rows makes up for the failure of another.
    Done {
        text: String,
        has_new_rows: bool,
    },
}

impl CheckedQuery {
    /// Gives the statement the id under which a lake table records its change.
    pub fn set_identity(&mut self, identity: JobIdentity) {
        self.identity = identity;
    }

    /// The path of the table that it changes, unless that is the cluster's own.
    pub fn changed_path(&self) -> Option<&str> {
        self.lake_path.as_deref()
    }

    /// How many rows it has inserted, updated or deleted, unless those are the rows of its last job.
    pub fn changed_rows(&self) -> Option<u64> {
        self.effect.rows
    }

    /// The fewest and the most rows that may take the place of these files of a cluster table.
    pub(super) fn expected_rows(&self, removed: &FilePositions) -> Option<(u64, u64)> {
        let RowBalance { deleted, inserted, .. } = self.effect.balance.as_ref()?;
        let files = (0..).zip(&self.swapped_snapshot()?.manifest().files);
        let before: u64 =
            files.filter(|&(position, _)| removed.contains(position)).map(|(_, file)| file.rows).sum();
        let without = |deleted: &u64| (before + inserted).saturating_sub(*deleted);
        Some((without(deleted.end()), without(deleted.start())))
    }

    /// Returns whether a lake table or the cluster has recorded this request, which need not be possible to plan any more. It fails if a
    /// different request had the id.
    pub async fn was_committed(&mut self, client: Option<&Client>) -> Result<bool> {
        let Some(path) = self.changed_path().filter(|_| self.identity.repeatable) else { return Ok(false) };
        let recorded = match (self.receipt_in(path).await, client) {
            (Ok(None), Some(client)) => self.receipt_in_cluster(client).await,
            (recorded, _) => recorded,
        };
        match recorded {
            Ok(None) => Ok(false),
            Ok(Some(digest)) => {
                self.check_recorded_request(digest, client).await?;
                match client {
                    Some(client) => self.finish_naming(client).await.map(|()| true),
                    None => Ok(true),
                }
            }
            Err(Error::Failed(failure))
                if matches!(failure.kind, FailureKind::Faults | FailureKind::Refused) =>
            {
                Err(Error::CommitUnknown(format!("an earlier attempt may have made it, and {failure}")))
            }
            Err(error) => Err(error.for_now()),
        }
    }

    /// Binds a statement that changes the lake table at this path.
    pub(super) async fn bind_to_lake(&mut self, path: &str, client: Option<&Client>) -> Result<()> {
        match self.try_bind_to_lake(path, client).await {
            // Another client has created the table since it was opened.
            Err(Error::Failed(failure)) if failure.cause == Cause::Exists => {
                self.try_bind_to_lake(path, client).await
            }
            outcome => outcome,
        }
    }

    async fn try_bind_to_lake(&mut self, path: &str, client: Option<&Client>) -> Result<()> {
        let name = self.kind().target().expect("it changes a table").to_owned();
        let refusal = |why: &str| {
            Failure::invalid(format!("\"{name}\" is the files at {}, {why}", without_passwords(path)))
                .for_now()
        };
        self.needs_job = true;
        if let Some(action) = self.lake_action(&name, path).await? {
            self.lake = LakeProgress::Action(action);
            return self.bind_tables(client).await;
        }
        let writer = open_lake_table(path, &self.environment).await.map_err(Error::for_now)?.ok_or_else(|| {
            refusal("and SQL can change only a cluster's own tables, and those of Delta and Iceberg. To create a Delta table, add #format=delta")
        })?;
        let may_be_idle = self.accepts_existing_table() && writer.exists()
            || !writer.exists()
                && matches!(
                    self.kind(),
                    StatementKind::Alter { alteration: Alteration::Drop { must_exist: false }, .. }
                );
        if let Some(client) = client.filter(|_| !may_be_idle) {
            self.check_not_forgotten(&name, path, client).await?;
        }
        let is_name_free = self.check_creation(&writer, path, client).await?;
        self.bind_tables(client).await?;
        if self.bound.is_none() {
            return Ok(());
        }
        let unchanged = |text| LakeProgress::Done { text, has_new_rows: false };
        self.lake = match self.kind() {
            _ if is_name_free && writer.exists() && self.adopts_table(&writer)? => LakeProgress::Adopting,
            _ if self.accepts_existing_table() && (writer.exists() || !is_name_free) => {
                unchanged(format!("The table {name} exists, so nothing ran."))
            }
            StatementKind::Alter { alteration: Alteration::Drop { must_exist: false }, .. }
                if !writer.exists() =>
            {
                unchanged(format!("There is no table {name} to drop."))
            }
            _ => {
                let intent = self.intent(&name, &writer)?;
                let (opened, exists) = (writer.version(), writer.exists());
                match LakeTarget::prepare(name, writer, intent, &self.environment).await {
                    // The planner has opened the table later, and so may have seen a column that the writer lacks.
                    Err(Error::Failed(failure))
                        if failure.kind == FailureKind::Invalid
                            && self.conflicts < MAX_CONFLICTS
                            && open_lake_table(path, &self.environment)
                                .await?
                                .is_some_and(|latest| latest.version() != opened) =>
                    {
                        self.conflicts += 1;
                        self.bound = None;
                        self.planner = self.planner.renewed();
                        return Ok(());
                    }
                    // The table's columns and settings can be altered.
                    Err(refusal) if exists => return Err(refusal.for_now()),
                    prepared => LakeProgress::Prepared(prepared?.into()),
                }
            }
        };
        Ok(())
    }

    fn intent(&self, name: &str, writer: &LakeWriter) -> Result<ChangeIntent> {
        let alteration = match self.kind() {
            StatementKind::Alter { alteration: Alteration::Restore(moment), .. } => {
                Some(Alteration::Restore(self.in_utc(moment)?))
            }
            StatementKind::Alter { alteration, .. } => Some(alteration.clone()),
            _ => None,
        };
        // A dropped Delta table has a history.
        let can_be_restored =
            matches!(alteration, Some(Alteration::Restore(_))) && writer.version().is_some();
        let (operation, listed) = match *self.kind() {
            StatementKind::CreateTable { if_exists: IfExists::Replace, .. } if writer.exists() => {
                (TableOperation::Replace, None)
            }
            StatementKind::CreateTable { .. } if writer.exists() => {
                let advice = "use CREATE OR REPLACE TABLE to replace it";
                return Err(Failure::invalid(format!("the table \"{name}\" exists already: {advice}"))
                    .for_now()
                    .into());
            }
            StatementKind::CreateTable { .. } => (TableOperation::Create, None),
            _ if !writer.exists() && !can_be_restored => {
                return Err(Failure::invalid(format!("the table \"{name}\" does not exist"))
                    .for_now()
                    .into());
            }
            StatementKind::Insert { ref columns, .. } => (TableOperation::Insert, columns.count()),
            StatementKind::Change { operation, listed_columns, .. } => (operation, listed_columns),
            StatementKind::Alter { .. } => (TableOperation::Alter, None),
            _ => {
                return Err(Failure::invalid(format!(
                    "this statement does not apply to the lake table \"{name}\""
                ))
                .into());
            }
        };
        let result = self.result_schema()?;
        Ok(ChangeIntent {
            operation,
            columns: Schema::new(Vec::from_iter(result.fields().iter().map(as_in_lake))),
            partition_by: self
                .summary
                .partition_by
                .iter()
                .map(|it| (it.column.clone(), it.transform.clone()))
                .collect(),
            named_partition_columns: self.summary.partition_clause.columns().cloned().collect(),
            needs_defaults: listed.is_some_and(|count| count < result.fields().len()),
            description: self.summary.description.clone(),
            alteration,
            location: self.summary.location.clone(),
        })
    }

    /// Whether it replaces a lake table that it reads, under any name.
    pub(super) fn replaces_own_input(&self) -> bool {
        let (LakeProgress::Prepared(target) | LakeProgress::Rewriting(target)) = &self.lake else {
            return false;
        };
        target.intent.operation == TableOperation::Replace
            && target.version().is_some_and(|it| self.bound().lake_uuids.contains(&it.uuid))
    }

    /// Ends a statement whose lake table needs no more jobs, and says what happened.
    pub(super) async fn finish_in_lake(&mut self, client: &Client) -> Result<Option<String>> {
        if matches!(&self.lake, LakeProgress::Prepared(it) if it.intent.operation == TableOperation::Alter) {
            self.commit_to_lake(client, None).await?;
        }
        self.lake = match std::mem::take(&mut self.lake) {
            LakeProgress::Action(action) => {
                let record = client.record.clone();
                LakeProgress::Done { text: run_blocking(move || action(&record)).await?, has_new_rows: false }
            }
            LakeProgress::Adopting => {
                self.ask_to_adopt().await?;
                client.record.begin()?.end(self.remember_path(client).await)?;
                LakeProgress::Done {
                    text: "The table at that LOCATION exists, and now has this name.".into(),
                    has_new_rows: true,
                }
            }
            other => other,
        };
        Ok(self.outcome_in_lake())
    }

    pub(super) fn outcome_in_lake(&self) -> Option<String> {
        if let LakeProgress::Done { text, .. } = &self.lake { Some(text.clone()) } else { None }
    }

    pub(super) fn has_left_lake_rows(&self) -> bool {
        matches!(self.lake, LakeProgress::Done { has_new_rows: false, .. })
    }

    pub(super) async fn commit_to_lake(
        &mut self,
        client: &Client,
        rows: Option<&TableSnapshot>,
    ) -> Result<()> {
        let digest = self.digest();
        let accepts_existing = self.accepts_existing_table();
        let replaces_own_input = self.replaces_own_input();
        let (LakeProgress::Prepared(target) | LakeProgress::Rewriting(target)) = &mut self.lake else {
            unreachable!("the statement has a lake table")
        };
        if replaces_own_input {
            // It was opened before any input, so the commit fails after any change that the rows may lack.
            self.effect.read = target.version();
        }
        let written = target
            .write(rows, self.effect.clone(), self.identity.id, digest)
            .await
            .map_err(Error::for_now)?;
        target.discard_staging().await;
        if let Err(error) = self.check_name_unmoved(client).await {
            written.discard().await;
            return Err(error);
        }
        let (LakeProgress::Prepared(target) | LakeProgress::Rewriting(target)) = &self.lake else {
            unreachable!("the statement has a lake table")
        };
        if let Err(error) = self.ask_to_commit(target, &written).await {
            written.discard().await;
            return Err(error);
        }
        self.has_sent_commit = true;
        let [removed, added] = [written.swap.removed.len(), written.swap.added.len()];
        let rows = self.effect.rows.unwrap_or(written.swap.added.iter().map(|file| file.rows).sum());
        let keeps_rows = match &target.intent.alteration {
            Some(alteration) => !matches!(alteration, Alteration::Restore(_)),
            None => target.intent.operation == TableOperation::Optimize,
        };
        let has_new_rows = written.changes_table() && !keeps_rows;
        let needs_note = digest != 0 && self.environment.has_no_standing_cluster;
        if needs_note && target.version().is_some() {
            target.note_request(&written).await;
        }
        // A cancellation must not come between the commit and the table's name.
        let pending = client.record.begin()?;
        let withdrawal = self.withdraw(target.version(), &written);
        let outcome =
            target.commit(&written, &self.planner, &client.record, accepts_existing, withdrawal).await;
        let is_own = outcome.as_ref().is_ok_and(|twin| twin.is_none());
        // Each attempt at a creation has another UUID, so an earlier note would refuse the next.
        if needs_note && is_own && target.version().is_none() {
            target.note_request(&written).await;
        }
        let named = if is_own { self.remember_path(client).await } else { Ok(()) };
        pending.settle(false);
        named.map_err(|error| unnamed(&target.name, &error))?;
        let mut text = match outcome.map_err(Error::for_now)? {
            Some(digest) => {
                self.check_same_request(digest, self.bound.as_ref())?;
                client.record.record_published();
                self.finish_naming(client).await?;
                "Another attempt at this request has changed the table.".into()
            }
            None if matches!(target.intent.alteration, Some(Alteration::Drop { .. })) => {
                format!("Dropped {}. Its files are still there.", target.name)
            }
            None if target.intent.operation == TableOperation::Alter => {
                format!("Committed to {}.", target.name)
            }
            None if target.intent.operation == TableOperation::Replace => {
                format!("Replaced {}. Rows affected: {rows}. Files added: {added}.", target.name)
            }
            None => format!(
                "Committed to {}. Rows affected: {rows}. Files removed: {removed}, added: {added}.",
                target.name
            ),
        };
        if let Some(note) = written.export.and_then(|it| it.warning()) {
            text.extend(["\n", &note]);
        }
        self.lake = LakeProgress::Done { text, has_new_rows };
        self.effect.rows = Some(rows);
        Ok(())
    }

    /// Waits for the older changes of its lake table that have had to start again, which quicker ones would beat every time.
    /// That is only for fairness, so it stops waiting for those that run no jobs, as when their own mount hangs.
    pub(super) async fn give_way_in_lake(&self, client: &Client, tracker: &StatementTracker) -> Result<()> {
        let comes_first =
            |job: &JobSummary| job.metadata.statement.as_ref().is_some_and(|it| tracker.gives_way_to(it));
        let (mut seen, mut last_progress) = (BTreeSet::new(), Instant::now());
        while matches!(self.kind(), StatementKind::Change { .. })
            && last_progress.elapsed() < IDLE_RIVAL_PATIENCE
        {
            let rivals = Vec::from_iter(client.overview().await?.jobs.into_iter().filter(comes_first));
            if rivals.is_empty() {
                break;
            }
            for job in rivals {
                if seen.insert(job.id) || !job.state.has_ended() {
                    last_progress = Instant::now();
                }
            }
            tokio::time::sleep(CONFLICT_PAUSE).await;
        }
        Ok(())
    }

    /// After a conflict, waits for the jobs that are changing the cluster's table, and then a little so that rivals fall out of step.
    pub(super) async fn wait_for_rivals(&self, client: &Client) -> Result<()> {
        if let Some(target) = &self.target {
            let rivals = client.jobs().await?.into_iter().filter(|job| {
                let table = job.table.as_ref().or_else(|| job.metadata.statement.as_ref()?.table.as_ref());
                !job.state.has_ended() && !job.is_append && table == Some(&target.name)
            });
            for job in rivals {
                while client.watch(job.id).await?.is_some_and(|report| !report.state.has_ended()) {}
            }
        }
        // The pauses grow, so that the tries outlast the lease of a rival whose client has died.
        tokio::time::sleep(CONFLICT_PAUSE.mul_f64(rand::random()) * (1 + self.conflicts / 20)).await;
        Ok(())
    }
}
