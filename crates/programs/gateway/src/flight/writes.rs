//! Decides whether a call may change a table.
//!
//! Every write commits at once. The ADBC and JDBC drivers do not tell the gateway whether their user expects that, and
//! their `rollback()` returns without sending anything. So a connection must ask for auto-commit with a header.

use tidewater_client::{ExplainMode, StatementKind};
use tidewater_types::Failure;
use tonic::metadata::MetadataMap;

const AUTO_COMMIT_HEADER: &str = "tidewater-autocommit";

/// A statement to run, and how it was sent.
pub struct StatementCall {
    pub sql: String,
    pub has_auto_commit: bool,
    /// Whether this is a prepared update without parameters. A driver sends a batch of those as one execution, and does
    /// not say how many the batch had.
    pub may_be_batch: bool,
}

pub fn asks_for_auto_commit(headers: &MetadataMap) -> bool {
    headers.get(AUTO_COMMIT_HEADER).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"true"))
}

impl StatementCall {
    pub fn check(&self, kind: &StatementKind, explain: ExplainMode) -> Result<(), Failure> {
        if kind.target().is_none() || explain == ExplainMode::Plan {
            return Ok(());
        }
        if !self.has_auto_commit {
            return Err(Failure::invalid(format!(
                "nothing was written. A write commits at once and rollback() cannot undo it, so the connection must \
                 ask for that with the header `{AUTO_COMMIT_HEADER}: true`. With ADBC, add \
                 \"adbc.flight.sql.rpc.call_header.{AUTO_COMMIT_HEADER}\": \"true\" to db_kwargs. With JDBC, add \
                 {AUTO_COMMIT_HEADER}=true to the URL's parameters"
            )));
        }
        if self.may_be_batch && matches!(kind, StatementKind::Insert { .. }) {
            return Err(Failure::invalid(
                "nothing was inserted. A prepared INSERT without parameters cannot run as an update, because the \
                 driver does not say how many times a batch repeats it. With ADBC or JDBC, call execute() for each insert",
            ));
        }
        Ok(())
    }
}
