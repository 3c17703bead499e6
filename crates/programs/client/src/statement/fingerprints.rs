//! A statement's fingerprint, by which the cluster and an output recognize a retry of it.

use std::path::Path;
use std::time::Duration;

use tidewater_control::protocol::{InputFingerprint, RequestFingerprint};
use tidewater_types::{Failure, FailureKind};
use tokio::time::{Instant, timeout_at};

use super::{CheckedQuery, QueryTable};
use crate::fingerprint::{
    FoundInput, fingerprint, fingerprint_statement, is_known_empty, with_declarations, with_lake_columns,
};
use crate::table_names::find;
use crate::{Client, JobOptions, Planner, QueryEnvironment, Result, run_blocking};

/// How long the inputs of a request that could not be planned are looked at, to see whether they are gone. A mount may hang.
const MAX_INPUT_CHECK_TIME: Duration = Duration::from_secs(30);

impl CheckedQuery {
    pub fn fingerprint(&self, options: &JobOptions) -> RequestFingerprint {
        self.fingerprint_with(&self.found_inputs(), options)
    }

    /// If the statement reads `output`, returns a fingerprint that does not depend on the files there.
    pub async fn fingerprint_without(
        &self,
        output: &Path,
        options: &JobOptions,
    ) -> Result<Option<RequestFingerprint>> {
        let output = output.to_string_lossy();
        let mut inputs = self.found_inputs();
        let mut reads_output = false;
        for (table, (_, path)) in self.sources().enumerate() {
            if let Some(path) = path
                && let Some(others) = self.planner.fingerprint_outside(table, path, &output).await?
            {
                inputs[table] = FoundInput::Other(others);
                reads_output = true;
            }
        }
        Ok(reads_output.then(|| self.fingerprint_with(&inputs, options)))
    }

    pub(super) fn found_inputs(&self) -> Vec<FoundInput> {
        let found = |(table, &files): (&QueryTable, _)| match table.snapshot() {
            Some(table) => {
                FoundInput::Cluster { name: table.name.clone().unwrap_or_default(), state: table.state() }
            }
            None if files == InputFingerprint::Absent => FoundInput::Empty,
            None => FoundInput::Other(files),
        };
        Vec::from_iter(self.tables.iter().zip(&self.bound().fingerprints).map(found))
    }

    fn fingerprint_with(&self, inputs: &[FoundInput], options: &JobOptions) -> RequestFingerprint {
        let paths = Vec::from_iter(self.sources().filter_map(|(_, path)| path));
        let destination = self.destination(options).table;
        let text = self.environment.request_text(&self.sql);
        let fingerprint = fingerprint_statement(&text, &paths, inputs, destination.as_deref(), options);
        self.bound.as_ref().map_or(fingerprint, |bound| {
            with_lake_columns(with_declarations(fingerprint, bound.declarations), bound.lake_columns)
        })
    }

    /// Returns the fingerprint of a request that could not be planned. It may still be a retry: its input may
    /// have been removed, or replaced by the job's own result. `cause` is why it could not be planned.
    pub async fn fingerprint_unplanned(
        client: &Client,
        sql: &str,
        environment: QueryEnvironment,
        options: &JobOptions,
        planner: Planner,
        cause: &Failure,
    ) -> Result<RequestFingerprint> {
        let timeout = planner.timeout().min(MAX_INPUT_CHECK_TIME);
        let text = environment.request_text(sql);
        let Ok(mut query) = Self::parse(sql.into(), environment, planner).await else {
            return Ok(fingerprint(&text, &[], InputFingerprint::Unreadable, options));
        };
        // Planning that has reached its limits would only reach them again.
        if cause.kind != FailureKind::Refused && query.bind(Some(client)).await.is_ok() {
            let fingerprint = query.fingerprint(options);
            query.close().await;
            return Ok(fingerprint);
        }
        let deadline = Instant::now() + timeout;
        let mut inputs = Vec::new();
        for (name, path) in query.sources() {
            inputs.push(match path.map(String::from) {
                None => match find(&client.tables().await?, name, |summary| &summary.name)? {
                    Some(table) => FoundInput::Cluster { name: table.name.clone(), state: table.state() },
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
        Ok(query.fingerprint_with(&inputs, options))
    }
}
