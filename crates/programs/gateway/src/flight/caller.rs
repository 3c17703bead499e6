//! Who makes a call, with which priority, and whether it may change a table.
//!
//! Every write commits at once. The ADBC and JDBC drivers do not tell the gateway whether their user expects that, and
//! their `rollback()` returns without sending anything. So a connection must ask for auto-commit with a header.

use std::sync::Arc;

use tidewater_client::{CheckedQuery, ExplainMode, QueryEnvironment, SparkSession, StatementKind};
use tidewater_types::{Failure, Priority};
use tonic::{Request, Status};

use crate::{Gateway, User};

pub const ALLOW_TIMES_HEADER: &str = "tidewater-allow-times";
const AUTO_COMMIT_HEADER: &str = "tidewater-autocommit";
const IGNORE_COUNTS_HEADER: &str = "tidewater-ignore-counts";
const DIALECT_HEADER: &str = "tidewater-dialect";
const PRIORITY_HEADER: &str = "tidewater-priority";

#[derive(Clone)]
pub struct Caller {
    pub user: Arc<User>,
    pub priority: Priority,
    /// It is there if the caller's statements are in the Spark dialect.
    pub spark: Option<Arc<SparkSession>>,
    pub has_auto_commit: bool,
    pub is_jdbc: bool,
    /// Whether it has said that it reads times in a way that the JDBC driver gets right.
    pub allows_times: bool,
    /// Whether it accepts -1 as the count of the rows that a statement has changed.
    ignores_counts: bool,
}

/// A statement to run, and how it was sent.
pub struct StatementCall {
    pub sql: String,
    pub caller: Caller,
    /// Whether this is a prepared update without parameters. A driver sends a batch of those as one execution, and does
    /// not say how many the batch had.
    pub may_be_batch: bool,
    /// The id of the prepared statement that it runs.
    pub prepared: Option<u64>,
}

impl Caller {
    pub fn of<T>(request: &Request<T>, gateway: &Gateway) -> Result<Self, Status> {
        let user: Arc<User> = request.extensions().get().cloned().ok_or_else(super::unauthenticated)?;
        let header = |name| request.metadata().get(name).map(|value| value.to_str().unwrap_or_default());
        let priority = match header(PRIORITY_HEADER) {
            Some(text) => {
                text.parse().map_err(|why| Status::invalid_argument(format!("{PRIORITY_HEADER}: {why}")))?
            }
            None => gateway.priority.min(user.max_priority),
        };
        if priority > user.max_priority {
            return Err(Status::permission_denied(format!(
                "this token's highest priority is {}",
                user.max_priority
            )));
        }
        let is_spark = match header(DIALECT_HEADER) {
            None => gateway.is_spark_by_default,
            Some("spark") => true,
            Some("tidewater") => false,
            Some(_) => {
                return Err(Status::invalid_argument(format!("{DIALECT_HEADER} is tidewater or spark")));
            }
        };
        let is_set = |name| header(name).is_some_and(|value| value.eq_ignore_ascii_case("true"));
        Ok(Self {
            user,
            priority,
            spark: is_spark.then(|| gateway.spark.clone()),
            has_auto_commit: is_set(AUTO_COMMIT_HEADER),
            is_jdbc: header("user-agent").is_some_and(super::jdbc::is_driver),
            allows_times: is_set(ALLOW_TIMES_HEADER),
            ignores_counts: is_set(IGNORE_COUNTS_HEADER),
        })
    }

    /// A zone among Spark's settings is only for the callers in that dialect.
    pub fn environment(&self, gateway: &Gateway) -> QueryEnvironment {
        let mut environment = gateway.environment_of(&self.user);
        let of_spark = self.spark.as_ref().and_then(|session| session.time_zone());
        environment.time_zone = of_spark.map(String::from).or(environment.time_zone);
        environment
    }
}

/// A kind of statement counts as a write until it is listed here.
pub fn only_reads(kind: &StatementKind) -> bool {
    matches!(kind, StatementKind::Query | StatementKind::Describe | StatementKind::Show(_))
}

impl StatementCall {
    pub fn check(&self, kind: &StatementKind, explain: ExplainMode) -> Result<(), Failure> {
        if only_reads(kind) || explain == ExplainMode::Plan {
            return Ok(());
        }
        if !self.caller.has_auto_commit {
            return Err(Failure::invalid(format!(
                "nothing was written. A write commits at once and rollback() cannot undo it, so the connection must \
                 ask for that with the header `{AUTO_COMMIT_HEADER}: true`. With ADBC, add \
                 \"adbc.flight.sql.rpc.call_header.{AUTO_COMMIT_HEADER}\": \"true\" to db_kwargs. With JDBC, add \
                 {AUTO_COMMIT_HEADER}=true to the URL's parameters"
            )));
        }
        Ok(())
    }

    /// Refuses a cumulative write that the driver would run too few times, or whose count it would misreport.
    pub fn check_cumulative(&self, bound: &CheckedQuery) -> Result<(), Failure> {
        if !bound.is_cumulative() || bound.explain_mode() == ExplainMode::Plan {
            return Ok(());
        }
        if self.caller.is_jdbc && !self.caller.ignores_counts && bound.explain_mode() == ExplainMode::No {
            return Err(Failure::invalid(format!(
                "nothing was inserted or changed. The JDBC driver would report -1 as this statement's count of rows. \
                 If the program does not use that count, add {IGNORE_COUNTS_HEADER}=true to the URL's parameters"
            )));
        }
        if self.may_be_batch {
            return Err(Failure::invalid(
                "nothing was inserted or changed. A prepared statement without parameters cannot run as an update, because the \
                 driver does not say how many times a batch repeats it. With ADBC or JDBC, call execute() for each one",
            ));
        }
        Ok(())
    }
}
