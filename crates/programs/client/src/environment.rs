//! The tables and settings that a statement is planned with.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use futures::future::BoxFuture;
use tidewater_control::protocol::IntendedExport;
use tidewater_control::protocol::{CatalogEntry, ReadTarget};
use tidewater_datasource::AllowedPaths;
use tidewater_sql::{SchemaName, SessionNames, TableName};
use tidewater_types::{Definition, Failure, JobReport};

use crate::names::{AttachedCatalog, NewName, Resolver};
use crate::table_names::find_path;
use crate::{CheckedQuery, Client, Planner, Result, TableSnapshot, TemporarySchema, no_table};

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
    pub catalogs: Vec<AttachedCatalog>,
    /// `None` allows every schema.
    pub grants: Option<crate::Grants>,
    /// What USE has chosen. See [`Self::learn_temporary_names`].
    pub current: SchemaName,
    /// Where those tables' files may be.
    pub allowed: AllowedPaths,
    /// The zone in which timestamps are read and written. `None` means UTC.
    pub time_zone: Option<String>,
    pub path_access: PathAccess,
    pub temporary: Option<Arc<TemporarySchema>>,
    /// The name that `--save` is given, which is resolved with the statement's own.
    pub save: Option<String>,
    pub export: Option<IntendedExport>,
    /// Whether only the statement's columns are wanted, and not its rows.
    pub only_describes: bool,
    /// Whether no cluster outlasts the statement, so that none can remember its request id.
    pub has_no_standing_cluster: bool,
    /// The limit of each [look at the storage](Self::look_at_storage).
    pub planning_timeout: Duration,
}

/// Which paths SQL may use, besides those of [`QueryEnvironment::paths`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PathAccess {
    None,
    /// Those of the cluster's remembered tables.
    Remembered,
    /// Those that the statement names itself, too.
    Any,
}

impl QueryEnvironment {
    /// For a user who may read whatever this process can.
    pub fn unrestricted(paths: Vec<(String, String)>) -> Self {
        Self {
            paths,
            catalogs: Vec::new(),
            grants: None,
            current: SchemaName::default(),
            allowed: AllowedPaths::unrestricted(),
            time_zone: None,
            path_access: PathAccess::Any,
            temporary: None,
            save: None,
            export: None,
            only_describes: false,
            has_no_standing_cluster: false,
            planning_timeout: Duration::MAX,
        }
    }

    pub(crate) fn require(&self, access: PathAccess) -> Result<(), Failure> {
        if self.path_access < access && self.grants.is_some() && access == PathAccess::Any {
            return Err(Failure::invalid("this user may use only its schemas, and no path"));
        } else if self.path_access < access {
            let more = if access == PathAccess::Any { " and --paths-in-sql" } else { "" };
            return Err(Failure::invalid(format!(
                "to read this table's path, the gateway needs --allow-path{more}"
            )));
        }
        Ok(())
    }

    /// What the parser needs to resolve a statement's names.
    pub fn names(&self) -> SessionNames {
        SessionNames {
            current: self.current.clone(),
            catalogs: self.catalogs.iter().map(|it| it.name.clone()).collect(),
            given: self.paths.iter().map(|(name, _)| name.to_lowercase()).collect(),
            temporary: self.temporary.as_ref().map_or_else(Vec::new, |schema| schema.names.lock().clone()),
        }
    }

    /// What the script's own SQL would mean by the name of `--save`, if that has no schema and USE has chosen one of the cluster's.
    pub(crate) fn saved_name_after_use(&self) -> Option<String> {
        let argument = self.save.as_ref().filter(|_| self.current.catalog.is_none())?;
        let (schema, name) = (self.current.levels.first()?, TableName::from_argument(argument).name);
        // A dot in quotes is a part of the name.
        (name.matches('.').count() == argument.matches('.').count()).then(|| format!("{schema}.{name}"))
    }

    /// The name of the session's temporary schema, if it has created one.
    pub(crate) fn session(&self) -> Option<String> {
        self.temporary.as_ref()?.session()
    }

    /// Fails if a `--table` hides whatever the cluster has under this name.
    pub(crate) fn check_not_given(&self, name: &TableName) -> Result<(), Failure> {
        match find_path(&self.paths, &name.joined())? {
            Some(_) => Err(Failure::invalid(format!("\"{name}\" is the name of a --table"))),
            None => Ok(()),
        }
    }

    pub(crate) fn name_for_new(
        &self,
        names: &Resolver,
        name: &TableName,
        is_temporary: bool,
    ) -> Result<NewName, Failure> {
        self.check_not_given(name)?;
        match (is_temporary, self.temporary.as_deref()) {
            (true, None) => Err(Failure::invalid(format!(
                "\"{name}\" cannot be temporary, since the gateway keeps nothing between statements"
            ))),
            (true, schema) => names.name_for_new(name, schema),
            (false, _) => names.name_for_new(name, None),
        }
    }

    /// The text that identifies a request. The zone and USE change its meaning as much as the SQL does.
    pub(crate) fn request_text(&self, sql: &str) -> String {
        let schema = (self.current != SchemaName::default()).then(|| format!("USE {};", self.current));
        format!(
            "{}{}{}",
            schema.unwrap_or_default(),
            self.time_zone.as_deref().unwrap_or_default(),
            sql.trim()
        )
    }

    /// Returns the columns of a table of any kind, or of a view.
    pub async fn table_schema(&self, client: &Client, name: &str, planner: &Planner) -> Result<SchemaRef> {
        self.check_access(&TableName::from_key(name), crate::names::Access::Read)?;
        if let Some(path) = find_path(&self.paths, name)?
            .map(String::from)
            .map_or_else(|| self.given_path(&TableName::from_key(name)), |it| Ok(Some(it)))?
        {
            return planner.describe_path(&path, &self.allowed).await;
        }
        let mut names = Resolver::new(self);
        names.learn(client, vec![name.into()]).await?;
        match names.find(name)? {
            Some((_, CatalogEntry::Defined(Definition::Location(path)))) => {
                self.require(PathAccess::Remembered)?;
                planner.describe_path(path, &self.allowed).await
            }
            Some((_, CatalogEntry::Defined(Definition::View(sql)))) => {
                let environment = Self { only_describes: true, save: None, ..self.clone() };
                columns_of(sql.clone(), environment, client, planner.renewed()).await
            }
            Some((stored, _)) => {
                let snapshot = TableSnapshot::open(client, ReadTarget::Table(stored.into())).await?;
                let schema = tidewater_nested::listing_no_fields(&snapshot.schema());
                snapshot.close().await;
                Ok(schema)
            }
            None => Err(no_table(name)),
        }
    }
}

/// Takes a stored query, whose names do not depend on USE. It is boxed, since binding a query may list the columns of views.
pub(crate) fn columns_of(
    sql: String,
    environment: QueryEnvironment,
    client: &Client,
    planner: Planner,
) -> BoxFuture<'_, Result<SchemaRef>> {
    Box::pin(async move {
        let environment = QueryEnvironment { current: SchemaName::default(), ..environment };
        let mut query = CheckedQuery::check(sql, environment, planner).await?;
        let schema = query.bind(Some(client)).await.and_then(|()| query.result_schema());
        query.close().await;
        schema
    })
}

#[test]
fn a_job_whose_text_names_no_zone_is_not_taken_to_be_in_utc() {
    let job = |sql: &str| JobReport { sql: sql.into(), ..JobReport::default() };
    // Release 0.2.0 sends such a text in every zone.
    assert_eq!(time_zone_of(&job("SELECT max(at) FROM t")), None);
    assert_eq!(time_zone_of(&job("SET TIME ZONE 'UTC'; SELECT max(at) FROM t")), Some(UTC));
}
