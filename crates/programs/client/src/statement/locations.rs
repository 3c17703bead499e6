//! The paths that a statement's own clauses make: those of VERSION AS OF and TIMESTAMP AS OF, and of a new table's USING and LOCATION.

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::Schema;
use tidewater_control::protocol::{CatalogEntry, change_conflict};
use tidewater_datasource::TableSpec;
use tidewater_lake::{LakeCatalog, LakeWriter, time_text};
use tidewater_sql::{IfExists, StatementKind, TableName};
use tidewater_types::{Definition, Failure, Moment, NameAction, NameChange};

use super::CheckedQuery;
use crate::names::{self, Resolver, lasting_path};
use crate::written_types::as_in_lake;
use crate::{Client, PathAccess, PublicationRecord, Result, UTC};

impl CheckedQuery {
    /// Gives a time the offset of the statement's zone, unless it has its own.
    pub(super) fn in_utc(&self, moment: &Moment) -> Result<Moment, Failure> {
        let Moment::Time(text) = moment else { return Ok(moment.clone()) };
        let zone = self.environment.time_zone.as_deref().unwrap_or(UTC).parse::<Tz>();
        let time = zone.and_then(|zone| string_to_datetime(&zone, text));
        let time = time.map_err(|_| {
            Failure::invalid(format!("'{text}' is not a timestamp, or not one instant in the time zone"))
        })?;
        Ok(Moment::Time(time_text(time.timestamp_millis())))
    }

    pub(super) fn path_as_of(&self, path: String, moment: Option<Moment>) -> Result<String, Failure> {
        match moment.map(|it| self.in_utc(&it)).transpose()? {
            Some(Moment::Version(version)) => with_option(&path, "version", &version),
            Some(Moment::Time(time)) => with_option(&path, "timestamp", &time),
            None => Ok(path),
        }
    }

    /// Returns the path of a table that CREATE TABLE makes, unless that is the cluster's own. `named` is the path that its name has.
    pub(super) fn path_to_create(
        &self,
        name: &TableName,
        named: Option<String>,
    ) -> Result<Option<String>, Failure> {
        let is_delta = self.summary.format.as_deref() == Some("delta");
        let path = match (&self.summary.location, self.environment.catalog_of(name)) {
            (None, _) => named,
            (Some(_), Some(LakeCatalog::Rest(_))) => {
                self.environment.require(PathAccess::Any).map(|()| named)?
            }
            (Some(location), None) if is_delta && !self.summary.is_temporary => {
                self.environment.require(PathAccess::Any)?;
                self.environment.check_not_given(name)?;
                Some(lasting_path(location)?)
            }
            _ => {
                return Err(Failure::invalid(
                    "a new table can have a LOCATION only if it is USING delta, or in an Iceberg catalog",
                ));
            }
        };
        match path {
            Some(path)
                if is_delta
                    && ["format", "catalog"]
                        .iter()
                        .all(|it| TableSpec::parse(&path).is_ok_and(|spec| spec.get(it).is_none())) =>
            {
                with_option(&path, "format", "delta").map(Some)
            }
            path => Ok(path),
        }
    }

    /// Whether the cluster is to remember the path of the table that it creates.
    pub(super) fn remembers_path(&self) -> bool {
        self.summary.location.is_some()
            && self.target_name().is_some_and(|name| self.environment.catalog_of(&name).is_none())
    }

    /// Refuses a CREATE TABLE whose clauses do not fit its lake. Returns false if another table has its name, and it accepts that.
    pub(super) async fn check_creation(
        &self,
        writer: &LakeWriter,
        path: &str,
        client: Option<&Client>,
    ) -> Result<bool> {
        let (&StatementKind::CreateTable { if_exists, .. }, Some(name)) = (self.kind(), self.target_name())
        else {
            return Ok(true);
        };
        let format = if matches!(writer, LakeWriter::Delta(_)) { "delta" } else { "iceberg" };
        if let Some(stated) = self.summary.format.as_ref().filter(|it| *it != format) {
            return Err(
                Failure::invalid(format!("\"{name}\" can only be USING {format}, and not {stated}")).into()
            );
        }
        if let (LakeWriter::Delta(table), false) = (writer, if_exists == IfExists::Replace) {
            let table = table.clone();
            self.environment
                .look_at_storage(move |_| Ok(table.check_unused_since_drop().map_err(Failure::for_now)?))
                .await?;
        }
        if let Some(catalog) = self.environment.catalog_of(&name).cloned() {
            let name = name.name.clone();
            self.environment
                .look_at_storage(move |allowed| Ok(catalog.check_new_table(&allowed, &name)?))
                .await?;
        }
        if !self.remembers_path() {
            return Ok(true);
        }
        client.ok_or_else(|| {
            Failure::invalid("a table with a LOCATION needs --cluster, which remembers its name")
        })?;
        self.environment.name_for_new(&self.names, &name, false)?;
        let folder =
            |path: &str| TableSpec::parse(path).map(|spec| spec.path.trim_end_matches('/').to_owned());
        match (self.names.find(&name.joined())?, if_exists) {
            // No commit to one table can depend on another, so a write to the old one could be lost.
            (Some((_, CatalogEntry::Defined(Definition::Location(own)))), IfExists::Replace)
                if folder(own) != folder(path)
                    && self.sources().any(|(_, read)| read.is_some_and(|it| folder(it) == folder(own))) =>
            {
                Err(Failure::invalid(format!(
                    "a statement that reads \"{name}\" cannot give it another LOCATION: stop its writers, create the table under \
                     a new name, and then drop the old name and rename the new one"
                ))
                .into())
            }
            (None, _) | (Some((_, CatalogEntry::Defined(Definition::Location(_)))), IfExists::Replace) => {
                Ok(true)
            }
            // The name may lead to a folder that was emptied, or that an earlier release named before it failed to commit.
            (Some((_, CatalogEntry::Defined(Definition::Location(own)))), _)
                if folder(own) == folder(path) && !writer.exists() =>
            {
                Ok(true)
            }
            (_, IfExists::DoNothing) => Ok(false),
            _ => Err(Failure::invalid(format!("\"{name}\" exists already: drop it first")).for_now().into()),
        }
    }

    /// Whether the statement only gives a name to the table that is at its LOCATION. That table must agree with all its clauses.
    pub(super) fn adopts_table(&self, writer: &LakeWriter) -> Result<bool> {
        let is_replacing =
            matches!(self.kind(), StatementKind::CreateTable { if_exists: IfExists::Replace, .. });
        let (LakeWriter::Delta(table), true, false) = (writer, self.remembers_path(), is_replacing) else {
            return Ok(false);
        };
        if self.summary.declared_types.is_empty() && !self.accepts_existing_table() {
            return Ok(false);
        }
        let columns = Schema::new(Vec::from_iter(self.result_schema()?.fields().iter().map(as_in_lake)));
        let partition_by = Vec::from_iter(
            self.summary.partition_by.iter().map(|it| (it.column.clone(), it.transform.clone())),
        );
        table.check_adoption(&columns, &partition_by, &self.summary.description)?;
        Ok(true)
    }

    /// Makes the statement start again if the remembered name of its table has come to mean another path, or none.
    pub(super) async fn check_name_unmoved(&self, client: &Client) -> Result<()> {
        let Some(name) = self.target_name() else { return Ok(()) };
        let path_in = |names: &Resolver| {
            Ok::<_, Failure>(match names.find(&name.joined())? {
                Some((_, CatalogEntry::Defined(Definition::Location(path)))) => Some(path.clone()),
                _ => None,
            })
        };
        if self.given_path(&name)?.is_some() {
            return Ok(());
        }
        let Some(bound) = path_in(&self.names)? else { return Ok(()) };
        let mut latest = Resolver::new(&self.environment);
        latest.learn(client, vec![name.joined()]).await?;
        match path_in(&latest)? == Some(bound) {
            true => Ok(()),
            false => Err(change_conflict(&name.joined()).into()),
        }
    }

    /// What the name of the table to create led to when it was resolved.
    pub(super) fn named_before(&self) -> Result<Option<CatalogEntry<'_>>, Failure> {
        let Some(name) = self.target_name() else { return Ok(None) };
        Ok(self.names.find(&name.joined())?.map(|(_, entry)| entry))
    }

    /// Gives the table at its LOCATION its name. The caller keeps that in the client's record.
    pub(super) async fn remember_path(&self, client: &Client) -> Result<()> {
        let (Some(name), Some(path), true) =
            (self.kind().target(), self.lake_path.clone(), self.remembers_path())
        else {
            return Ok(());
        };
        let replaces = self.named_before()?.is_some();
        let change = NameChange {
            name: name.into(),
            action: NameAction::Define { definition: Definition::Location(path), replaces },
        };
        let client = client.clone().recording_to(PublicationRecord::default());
        let request = self.claim.as_ref().map(|claim| claim.id);
        names::apply(
            change,
            self.accepts_existing_table(),
            false,
            request,
            &self.names,
            &self.environment,
            &client,
        )
        .await
        .map(drop)
    }
}

fn with_option(path: &str, name: &str, value: &str) -> Result<String, Failure> {
    let separator = if TableSpec::parse(path)?.path == path { '#' } else { '&' };
    Ok(format!("{path}{separator}{name}={}", value.replace('%', "%25").replace('&', "%26")))
}
