//! Ties a request that changes a lake table to its record in the cluster.
//!
//! The table's own receipt keeps two attempts from both committing to it. The record adds what a table cannot know: that an
//! attempt was allowed to commit to an earlier table of that name, or has succeeded without a commit.

use tidewater_control::protocol::{
    CatalogEntry, ClaimState, PublicationStep, RequestPhase, RequestRecord, RequestState,
};
use tidewater_datasource::LakeVersion;
use tidewater_lake::LakeCatalog;
use tidewater_sql::StatementKind;
use tidewater_types::{Alteration, Cause, Definition, Failure, TableOperation};

use super::CheckedQuery;
use crate::output::{LakeTarget, WrittenSwap, commit_id, open_lake_table};
use crate::{Client, Error, Permission, Result, run_blocking};

/// The first byte of the name of a write. A digest of the table's UUID follows it, and then the [trace](WrittenSwap::trace) of its files.
const COMMIT: u8 = b'C';
/// The write creates its table, which has no UUID yet. The trace follows.
const CREATE: u8 = b'T';
/// The request's digest follows this one, as it would stand in the table's receipt.
const NOTHING_TO_DO: u8 = b'N';

/// Returns the digest of a request that has found nothing to commit.
fn digest_without_commit(record: &RequestRecord) -> Option<i64> {
    let digest = record.staged.as_ref()?.strip_prefix(&[NOTHING_TO_DO])?;
    digest.try_into().ok().map(i64::from_le_bytes)
}

/// The usual spellings of a Delta table's path have the same.
fn digest_of(definition: Option<&Definition>) -> [u8; 8] {
    let plain = definition.map(|it| match it {
        Definition::Location(path) => {
            Definition::Location(path.trim_end_matches("#format=delta").trim_end_matches('/').into())
        }
        other => other.clone(),
    });
    crate::fingerprint::digest(&plain).to_le_bytes()
}

/// How the name of each write to this table starts.
fn commit_to(table: &LakeVersion) -> Vec<u8> {
    [&[COMMIT][..], &crate::fingerprint::digest(&table.uuid).to_le_bytes()].concat()
}

/// The error of a statement whose table is at its LOCATION, but may lack its name.
pub(super) fn unnamed(name: &str, cause: &Error) -> Error {
    Error::CommitUnknown(format!(
        "the table has been written at its LOCATION, but may not be named \"{name}\": {cause}"
    ))
}

fn taken_by_earlier_attempt() -> Error {
    Failure::data(
        "an earlier attempt at this request has ended it, or was allowed to commit before the table was created, \
         dropped, made again or restored from a backup, so this attempt changed nothing",
    )
    .into()
}

impl CheckedQuery {
    /// The catalog of the table that it drops, which keeps the receipt if there is no such table.
    fn catalog_of_drop(&self) -> Option<LakeCatalog> {
        let is_drop = matches!(self.kind(), StatementKind::Alter { alteration: Alteration::Drop { .. }, .. });
        self.environment.catalog_of(&self.target_name().filter(|_| is_drop)?).cloned()
    }

    /// Returns the digest that the table at `path`, or its catalog, has recorded with the request's id.
    pub(super) async fn receipt_in(&self, path: &str) -> Result<Option<i64>> {
        let (id, catalog) = (self.identity.id, self.catalog_of_drop());
        let table = open_lake_table(path, &self.environment).await?;
        self.environment
            .look_at_storage(move |allowed| {
                match (table.map_or(Ok(None), |table| table.recorded(&commit_id(id)))?, catalog) {
                    (None, Some(catalog)) => Ok(catalog.idle_request(&allowed, id)?),
                    (recorded, _) => Ok(recorded),
                }
            })
            .await
    }

    /// Like [`Self::receipt_in`], for a request that has succeeded without a commit.
    pub(super) async fn receipt_in_cluster(&self, client: &Client) -> Result<Option<i64>> {
        Ok(client.request_record(self.identity.id).await?.as_ref().and_then(digest_without_commit))
    }

    /// Refuses to change a table that lacks the receipt of a request which has succeeded.
    pub(super) async fn check_not_forgotten(&self, name: &str, path: &str, client: &Client) -> Result<()> {
        if !self.identity.repeatable {
            return Ok(());
        }
        let RequestState { claim, record, .. } = client.request_state(self.identity.id).await?;
        let has_found_nothing = match record {
            Some(record) => digest_without_commit(&record).is_some(),
            None => matches!(self.kind(), StatementKind::Change { operation: TableOperation::Optimize, .. }),
        };
        // The table is opened again, since another attempt may have just committed.
        if claim != Some(ClaimState::Committed) || has_found_nothing || self.receipt_in(path).await?.is_some()
        {
            return Ok(());
        }
        Err(Failure::invalid(format!(
            "a request with this id has succeeded, and \"{name}\" does not record it, as when a table has been dropped and \
             made again. So nothing ran now. Only if it should run again, use a new request id"
        ))
        .because(Cause::SavedLongAgo)
        .into())
    }

    /// Comes before a commit to `target`.
    pub(super) async fn ask_to_commit(&self, target: &LakeTarget, written: &WrittenSwap) -> Result<()> {
        self.note_name().await?;
        match target.version() {
            Some(table) => self.ask_to_change(&commit_to(&table), target, written).await,
            None => self.ask_to_create(written).await,
        }
    }

    /// An attempt may take an earlier one's place, since the table lets only one of them commit. But if that one's files are gone, so
    /// may be its commit, as when the table's folder has been restored from a backup.
    async fn ask_to_change(&self, start: &[u8], target: &LakeTarget, written: &WrittenSwap) -> Result<()> {
        let Some(claim) = &self.claim else { return Ok(()) };
        if self.identity.repeatable && !self.has_sent_commit && target.keeps_abandoned_commits() {
            // Only the record of a standing cluster can show that no earlier attempt has committed.
            let is_first = !self.environment.has_no_standing_cluster
                && claim.recorded().await?.is_some_and(|record| record.phase == RequestPhase::Open);
            if !is_first {
                target.check_not_rolled_back(written).await?;
            }
        }
        let own = [start, &written.trace()?].concat();
        let mut replaced = None;
        // Each further round means that another attempt has been allowed to commit.
        while let Permission::Taken(record) = claim.ask_to_publish(&own, replaced.as_deref()).await? {
            let earlier = record.staged.filter(|_| record.phase == RequestPhase::Publishing);
            match earlier.as_ref().and_then(|it| it.strip_prefix(start)) {
                Some(trace) if !written.finds_removed(trace).await? => replaced = earlier,
                _ => return Err(taken_by_earlier_attempt()),
            }
        }
        Ok(())
    }

    /// Removes the files of a commit that `table` has rejected, unless a retry would look for them.
    pub(super) async fn withdraw(&self, table: Option<LakeVersion>, written: &WrittenSwap) {
        if let (Some(claim), Some(table), true) = (&self.claim, table, self.identity.repeatable) {
            // This is granted only if no other attempt may have committed.
            match claim.ask_to_publish(&commit_to(&table), None).await {
                Ok(Permission::Granted) => {}
                Ok(Permission::Taken(record)) if record.phase != RequestPhase::Publishing => {}
                _ => return,
            }
        }
        written.discard().await;
    }

    /// An attempt may join an earlier one's creation, since only one of them can succeed. But if that one's files are gone, so may be
    /// a table that it has created.
    async fn ask_to_create(&self, written: &WrittenSwap) -> Result<()> {
        let Some(claim) = &self.claim else { return Ok(()) };
        let own = [&[CREATE][..], &written.trace()?].concat();
        let Permission::Taken(record) = claim.ask_to_publish(&own, None).await? else { return Ok(()) };
        match record.staged.as_ref().and_then(|it| it.strip_prefix(&[CREATE])) {
            Some(trace) if !written.finds_removed(trace).await? => self.ask_for(CREATE, trace).await,
            _ => Err(taken_by_earlier_attempt()),
        }
    }

    /// Comes before a table that exists is given its name, which takes no commit.
    pub(super) async fn ask_to_adopt(&self) -> Result<()> {
        self.note_name().await?;
        self.ask_for(NOTHING_TO_DO, &self.digest().to_le_bytes()).await
    }

    fn digest_name(&self) -> Result<[u8; 8]> {
        let definition = match self.named_before()? {
            Some(CatalogEntry::Defined(definition)) => Some(definition),
            _ => None,
        };
        Ok(digest_of(definition))
    }

    /// Records what the name led to, if the statement is about to change that.
    async fn note_name(&self) -> Result<()> {
        let Some(claim) = self.claim.as_ref().filter(|_| self.identity.repeatable && self.remembers_path())
        else {
            return Ok(());
        };
        claim.ask(PublicationStep::See(self.digest_name()?.to_vec().into())).await.map(drop)
    }

    /// Gives its name to a table that an earlier attempt has written, unless that name has been put to another use since.
    pub(super) async fn finish_naming(&mut self, client: &Client) -> Result<()> {
        if !self.remembers_path() {
            return Ok(());
        }
        let name = self.kind().target().unwrap_or_default().to_owned();
        self.name_unless_taken(client).await.map_err(|error| unnamed(&name, &error))
    }

    async fn name_unless_taken(&mut self, client: &Client) -> Result<()> {
        let RequestState { claim, record, .. } = client.request_state(self.identity.id).await?;
        self.resolve_names(Some(client)).await?;
        let first_seen = record.and_then(|it| it.first_seen);
        let is_unchanged = first_seen.as_deref() == Some(&self.digest_name()?);
        let own = self.lake_path.clone().map(Definition::Location);
        let had_name = first_seen.as_deref() == Some(&digest_of(own.as_ref()));
        match self.named_before()? {
            _ if claim == Some(ClaimState::Committed) || had_name => Ok(()),
            Some(CatalogEntry::Defined(Definition::Location(path)))
                if Some(path) == self.lake_path.as_ref() =>
            {
                Ok(())
            }
            Some(_) if self.accepts_existing_table() => Ok(()),
            Some(_) if !is_unchanged => {
                Err(Failure::data("that name has been given to another table since").into())
            }
            _ => self.remember_path(client).await,
        }
    }

    /// Comes before a request succeeds without a commit, since a retry might otherwise find something to do. Returns false
    /// if nothing keeps a record of it.
    pub(super) async fn record_nothing_to_do(&self) -> Result<bool> {
        let Some(claim) = &self.claim else { return Ok(false) };
        let (digest, catalog) = (self.digest(), self.catalog_of_drop());
        if catalog.is_none() && claim.recorded().await?.is_none() {
            return Ok(false);
        }
        self.ask_for(NOTHING_TO_DO, &digest.to_le_bytes()).await?;
        if let Some(catalog) = catalog {
            let (id, allowed) = (self.identity.id, self.environment.allowed.clone());
            let recording = run_blocking(move || Ok(catalog.record_idle_request(&allowed, id, digest)?));
            recording
                .await
                .map_err(|error| Error::CommitUnknown(format!("there is no table to drop, but {error}")))?;
        }
        if let Some(path) = self.changed_path().filter(|_| self.accepts_existing_table()) {
            let (id, table) = (commit_id(self.identity.id), open_lake_table(path, &self.environment).await?);
            // An Iceberg table that has just been dropped has no folder.
            let table = table.filter(|it| it.version().is_some());
            let recording =
                run_blocking(move || Ok(table.map_or(Ok(()), |it| it.record_idle_creation(&id, digest))?));
            recording
                .await
                .map_err(|error| Error::CommitUnknown(format!("the table exists, but {error}")))?;
        }
        claim.ask(PublicationStep::Confirm).await.map(|_| true)
    }

    async fn ask_for(&self, kind: u8, name: &[u8]) -> Result<()> {
        let Some(claim) = &self.claim else { return Ok(()) };
        match claim.ask_to_publish(&[&[kind][..], name].concat(), None).await? {
            Permission::Granted => Ok(()),
            Permission::Taken(_) => Err(taken_by_earlier_attempt()),
        }
    }
}
