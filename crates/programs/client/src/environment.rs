//! The tables and settings that a statement is planned with.

use arrow::datatypes::{DataType, Schema, SchemaRef};
use tidewater_datasource::AllowedPaths;
use tidewater_types::JobReport;

use crate::table_names::find_path;
use crate::{Client, Planner, Result, TableSnapshot};

/// The default time zone.
pub const UTC: &str = "UTC";
const SET_TIME_ZONE: &str = "SET TIME ZONE '";

/// The text that a statement's jobs show. Outside UTC, or if an export of the result may need the zone, it starts by
/// setting the zone, which [`time_zone_of`] reads back.
pub(crate) fn job_text(sql: &str, time_zone: Option<&str>, result: &Schema) -> String {
    let has_timestamps = result.fields().iter().any(|it| matches!(it.data_type(), DataType::Timestamp(..)));
    match time_zone.filter(|zone| !zone.eq_ignore_ascii_case(UTC)).or(has_timestamps.then_some(UTC)) {
        Some(zone) => format!("{SET_TIME_ZONE}{zone}'; {sql}"),
        None => sql.into(),
    }
}

/// Returns the zone that a job which has ended was planned in, if its text says so. The cluster may have forgotten the
/// text, and a client of release 0.2.0 names no zone in it, whichever it used.
pub fn time_zone_of(job: &JobReport) -> Option<&str> {
    Some(job.sql.strip_prefix(SET_TIME_ZONE)?.split_once('\'')?.0)
}

/// What a statement may refer to, apart from the cluster's tables.
#[derive(Clone)]
pub struct QueryEnvironment {
    /// Tables by name and path. They hide any cluster table of the same name.
    pub paths: Vec<(String, String)>,
    /// Where those tables' files may be.
    pub allowed: AllowedPaths,
    /// The zone in which timestamps are read and written. `None` means UTC.
    pub time_zone: Option<String>,
}

impl QueryEnvironment {
    /// For a user who may read whatever this process can.
    pub fn unrestricted(paths: Vec<(String, String)>) -> Self {
        Self { paths, allowed: AllowedPaths::unrestricted(), time_zone: None }
    }

    /// The text that identifies a request. The zone changes its meaning as much as the SQL does.
    pub(crate) fn request_text(&self, sql: &str) -> String {
        format!("{}{}", self.time_zone.as_deref().unwrap_or_default(), sql.trim())
    }

    /// Returns the columns of a table of either kind.
    pub async fn table_schema(&self, client: &Client, name: &str, planner: &Planner) -> Result<SchemaRef> {
        if let Some(path) = find_path(&self.paths, name)? {
            return planner.describe_path(path, &self.allowed).await;
        }
        let snapshot = TableSnapshot::open_for_sql(client, name).await?;
        let schema = snapshot.schema();
        snapshot.close().await;
        Ok(schema)
    }
}

#[test]
fn a_job_whose_text_names_no_zone_is_not_taken_to_be_in_utc() {
    let job = |sql: &str| JobReport { sql: sql.into(), ..JobReport::default() };
    // Release 0.2.0 sends such a text in every zone.
    assert_eq!(time_zone_of(&job("SELECT max(at) FROM t")), None);
    assert_eq!(time_zone_of(&job("SET TIME ZONE 'UTC'; SELECT max(at) FROM t")), Some(UTC));
}
