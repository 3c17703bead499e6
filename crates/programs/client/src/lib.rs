//! The client library, which submits jobs, watches them and fetches their results.
//!
//! A [`Client`] starts from the addresses of a few workers, and follows the leader when it changes. SQL is
//! planned here, in a child process ([`Planner`]), so that planning never counts against a worker's memory
//! cap. Rows travel directly between the client and the workers that store them, never through the leader.
//!
//! - Every call ends. One that finds no leader within the leader timeout returns [`Error::NoMajority`]. Every
//!   error but [`Error::Failed`] leaves an outcome unknown.
//! - A client uses one cluster for its whole life, and refuses addresses that belong to different clusters.
//! - Every request is idempotent, because the client chooses the id of a job or an upload before it sends it.
//! - A reader sees exactly one version of a table, because it holds a lease on that version while it reads.
//! - Memory does not grow with the size of a table or a result.

mod backup_names;
mod binding;
mod claims;
mod client;
mod column_threads;
mod empty_columns;
mod environment;
mod error;
mod fingerprint;
mod founding;
mod leader;
mod lease;
mod links;
mod long_lists;
mod names;
mod new_folder;
mod open_upload;
mod options;
mod output;
mod planner;
mod provenance;
mod publication;
mod query;
mod request_claim;
mod small_query;
mod snapshot;
mod statement;
mod storage_waits;
mod table_files;
mod table_names;
mod target;
mod tracker;
mod upload;
mod written_types;

pub use client::Client;
pub use environment::{PathAccess, QueryEnvironment, UTC, time_zone_of};
pub use error::{Error, Result, run_blocking};
pub use founding::InitializedCluster;
pub use names::{AttachedCatalog, Grants, Listing, Relation, TemporarySchema};
pub use options::JobOptions;
pub use output::{
    ExportSummary, JobStaging, OutputFormat, OutputLocation, OutputOptions, OutputRequest, StatementOutput,
};
pub use planner::{
    Explanation, PLANNER_ARGUMENT, ParameterMessage, Planner, PlannerLimits, PlannerPool, bind_parameters,
    planner_main,
};
pub use provenance::PathInput;
pub use publication::{PendingPublication, PublicationRecord, PublicationState};
pub use query::{JobIdentity, PreparedJob, unix_ms};
pub use request_claim::Permission;
pub use snapshot::TableSnapshot;
pub use statement::{CheckedQuery, Frontend, LastStep, LocalResult, PlanningTarget, QueryStep};
pub use storage_waits::within_planning_timeout;
pub use table_names::check_table_names;
pub use tidewater_control::protocol::{
    ClusterStatus, IntendedExport, JobSummary, MIN_MEMBERS_TO_RESIZE, Overview, ReadTarget,
    RequestFingerprint, RequestPhase, RequestRecord, TableSummary, WorkerLiveness, WorkerStatus,
    closed_request, listed, lost_query,
};
pub use tidewater_planner::{CostEstimate, PlanOverrides, Prices};
pub use tidewater_sql::{
    Compression, CsvFormat, CsvSource, ExplainMode, Export, Needs, PartitionValue, Replaced, ScalarFunction,
    SchemaName, SessionNames, SparkSession, StatementKind, Step, Target, TextFormat, creates_temporary,
    defines_names, is_complete_script, is_complete_spark_script, is_in_transaction_after, is_plainly_a_query,
    on_planning_stack, spark_statements_of, split_script, sql_type_name, statements_of,
};
pub use tracker::{StatementTracker, request_label};
pub use upload::upload_files;

use error::{no_table, unexpected_reply};
