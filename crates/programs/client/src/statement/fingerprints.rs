//! A statement's fingerprint, by which the cluster and an output recognize a retry of it.

use std::path::Path;
use std::time::Duration;

use tidewater_control::protocol::{
    BoundInputs, BoundRequest, CatalogEntry, InputFingerprint, RequestFingerprint,
};
use tidewater_sql::{StatementKind, TableName};
use tidewater_types::{Failure, FailureKind};
use tokio::time::{Instant, timeout_at};

use super::{CheckedQuery, QueryTable};
use crate::fingerprint::{FoundInput, bind_inputs, digest, fingerprint, is_known_empty, old};
use crate::planner::BoundStatement;
use crate::{Client, JobIdentity, JobOptions, Planner, QueryEnvironment, Result, run_blocking};

/// How long the inputs of a request that could not be planned are looked at, to see whether they are gone. A mount may hang.
const MAX_INPUT_CHECK_TIME: Duration = Duration::from_secs(30);

impl CheckedQuery {
    /// The fingerprint by which to ask whether the request is a retry.
    pub fn fingerprint(&self, options: &JobOptions) -> RequestFingerprint {
        self.as_retry(self.fingerprint_to_record(options))
    }

    pub(super) fn fingerprint_to_record(&self, options: &JobOptions) -> RequestFingerprint {
        self.fingerprint_with(&self.found_inputs(self.bound()), self.bound().lake_columns, options)
    }

    /// An INSERT or a change of rows is the same request whatever has become of its table.
    fn as_retry(&self, fingerprint: RequestFingerprint) -> RequestFingerprint {
        let is_change = matches!(self.kind(), StatementKind::Insert { .. } | StatementKind::Change { .. });
        if is_change { fingerprint.without_own_table() } else { fingerprint }
    }

    /// If the statement reads `output`, returns a fingerprint that does not depend on the files there.
    pub async fn fingerprint_without(
        &self,
        output: &Path,
        options: &JobOptions,
    ) -> Result<Option<RequestFingerprint>> {
        let output = output.to_string_lossy();
        let mut inputs = self.found_inputs(self.bound());
        let mut reads_output = false;
        for (table, (_, path)) in self.sources().enumerate() {
            if let Some(path) = path
                && let Some(others) = self.planner.fingerprint_outside(table, path, &output).await?
            {
                inputs[table] = FoundInput::Other(others);
                reads_output = true;
            }
        }
        // The write may also add columns.
        Ok(reads_output.then(|| self.fingerprint_with(&inputs, 0, options)))
    }

    pub(super) fn found_inputs(&self, bound: &BoundStatement) -> Vec<FoundInput> {
        let found = |(table, &files): (&QueryTable, _)| match table.snapshot() {
            Some(table) => {
                FoundInput::Cluster { name: table.name.clone().unwrap_or_default(), state: table.state() }
            }
            None if files == InputFingerprint::Absent => FoundInput::Empty,
            None => FoundInput::Other(files),
        };
        Vec::from_iter(self.tables.iter().zip(&bound.fingerprints).map(found))
    }

    fn fingerprint_with(
        &self,
        inputs: &[FoundInput],
        lake_columns: u64,
        options: &JobOptions,
    ) -> RequestFingerprint {
        let mut paths = Vec::from_iter(self.sources().filter_map(|(_, path)| path));
        paths.extend(self.changed_path().filter(|path| !paths.contains(path)));
        let destination = self.destination(options).table;
        let text = self.environment.request_text(&self.sql);
        let declarations = self.bound.as_ref().map_or(0, |bound| bound.declarations);
        let request = old::fingerprint_statement(&text, &paths, inputs, destination.as_deref(), options);
        let (own_table, inputs) = bind_inputs(inputs, destination.as_deref(), (declarations, lake_columns));
        let bound = request.bound.map(|it| BoundRequest {
            definitions: Some(self.digest_definitions().unwrap_or(0)),
            own_table,
            inputs,
            export: self.environment.export,
            ..it
        });
        let request = old::with_definitions(request, self.digest_definitions(), self.first_try);
        let request = old::with_lake_columns(old::with_declarations(request, declarations), lake_columns);
        RequestFingerprint { bound, ..request }
    }

    /// Hashes the views and macros as they are stored, which does not depend on how a release expands them.
    pub(super) fn digest_definitions(&self) -> Option<u32> {
        (!self.definitions.is_empty()).then(|| digest(&self.definitions) as u32)
    }

    /// Returns the fingerprint of a request that could not be planned. It may still be a retry: its input may
    /// have been removed, or replaced by the job's own result. `cause` is why it could not be planned.
    pub async fn fingerprint_unplanned(
        client: &Client,
        identity: JobIdentity,
        sql: &str,
        environment: QueryEnvironment,
        options: &JobOptions,
        planner: Planner,
        cause: &Failure,
    ) -> Result<RequestFingerprint> {
        let text = environment.request_text(sql);
        let Ok(mut query) = Self::parse(sql.into(), environment, planner).await else {
            return Ok(fingerprint(&text, &[], BoundInputs::Unreadable, options));
        };
        query.set_identity(identity);
        // Planning that has reached its limits would only reach them again.
        if cause.kind != FailureKind::Refused && query.bind(Some(client)).await.is_ok() {
            let fingerprint = query.fingerprint(options);
            query.close().await;
            return Ok(fingerprint);
        }
        match query.resolve_names(Some(client)).await {
            Ok(()) | Err(crate::Error::Failed(_)) => {}
            Err(unknown) => return Err(unknown),
        }
        query.first_try = client.job_fingerprint(identity.id).await?;
        let inputs = query.unplanned_inputs().await?;
        let mut fingerprint =
            query.fingerprint_with(&inputs, query.bound.as_ref().map_or(0, |it| it.lake_columns), options);
        // A name that is gone may have been a view's, whose text can no longer be compared.
        let is_gone = |(input, (_, path)): (&FoundInput, (_, Option<_>))| {
            path.is_none() && matches!(input, FoundInput::Other(InputFingerprint::Absent))
        };
        if inputs.iter().zip(query.sources()).any(is_gone) {
            fingerprint.bound.iter_mut().for_each(|it| it.definitions = None);
            fingerprint.options = query.first_try.unwrap_or(fingerprint).options;
        }
        Ok(query.as_retry(fingerprint))
    }

    /// Finds out which tables are gone, for a statement that could not be bound.
    pub(super) async fn unplanned_inputs(&self) -> Result<Vec<FoundInput>> {
        let deadline = Instant::now() + self.planner.timeout().min(MAX_INPUT_CHECK_TIME);
        let mut inputs = Vec::new();
        for (name, path) in self.sources() {
            inputs.push(match path.map(String::from) {
                None => match self.names.find(&TableName::from_key(name).joined())? {
                    Some((name, CatalogEntry::Table(state))) => {
                        FoundInput::Cluster { name: name.into(), state }
                    }
                    Some(_) => FoundInput::Other(InputFingerprint::Unreadable),
                    None => FoundInput::Other(InputFingerprint::Absent),
                },
                Some(path) => {
                    match timeout_at(deadline, run_blocking(move || Ok(is_known_empty(&path)))).await {
                        Ok(Ok(true)) => FoundInput::Other(InputFingerprint::Absent),
                        _ => FoundInput::Other(InputFingerprint::Unreadable),
                    }
                }
            });
        }
        Ok(inputs)
    }
}
