//! Lists the rows of SHOW, of DESCRIBE HISTORY and DESCRIBE EXTENDED, and of VACUUM's dry run.

use std::collections::BTreeSet;

use tidewater_control::protocol::{CatalogEntry, ReadTarget};
use tidewater_datasource::AllowedPaths;
use tidewater_lake::{FileTally, LakeWriter, time_text};
use tidewater_sql::{CATALOG, SCHEMA, SchemaName, Shown, TableRef, sql_type_name};
use tidewater_types::{Definition, Failure, TableDescription};

use super::{Access, ListedRows, Listing, Resolver};
use crate::{Client, PathAccess, Planner, QueryEnvironment, Result, TableSnapshot, no_table, run_blocking};

type Rows = Vec<Vec<Option<String>>>;

enum Found {
    Path(String),
    /// By its name in the catalog.
    Table(String),
    View,
}

struct Lister<'a> {
    environment: &'a QueryEnvironment,
    client: Option<&'a Client>,
}

pub(crate) async fn shown_rows(
    shown: &Shown,
    environment: &QueryEnvironment,
    client: Option<&Client>,
    planner: &Planner,
) -> Result<ListedRows> {
    let lister = Lister { environment, client };
    let sorted =
        |names: Vec<String>| BTreeSet::from_iter(names).into_iter().map(|name| vec![Some(name)]).collect();
    let rows: Rows = match shown {
        Shown::Catalogs { .. } => {
            sorted(environment.catalogs.iter().map(|it| it.name.clone()).chain([CATALOG.into()]).collect())
        }
        Shown::Schemas { within, .. } => sorted(lister.schemas(within).await?),
        Shown::Tables { within, .. } => sorted(lister.tables(within.as_ref()).await?),
        Shown::Properties { table, keys } => {
            let TableDescription { comment, mut properties, .. } = lister.description(table).await?;
            properties.extend(comment.map(|text| ("comment".into(), text)));
            properties.retain(|key, _| keys.is_empty() || keys.contains(key));
            properties.into_iter().map(|(key, value)| vec![Some(key), Some(value)]).collect()
        }
        Shown::Columns { table } => lister.columns(table, planner).await?,
        Shown::History { table, limit } => lister.history(table, *limit).await?,
        Shown::Vacuum { table, retain_s } => lister.dry_run(table, *retain_s).await?,
    };
    let columns = ["position"].into_iter().chain(shown.columns().iter().map(|(name, _)| *name));
    let rows = (0u64..).zip(rows).map(|(position, row)| [vec![Some(position.to_string())], row].concat());
    Ok(ListedRows { columns: columns.map(String::from).collect(), rows: rows.collect() })
}

impl Lister<'_> {
    async fn schemas(&self, SchemaName { catalog, levels }: &SchemaName) -> Result<Vec<String>> {
        match (catalog, self.client) {
            (Some(name), _) => {
                let mut names = self.environment.namespaces(name).await?;
                names.retain(|name| levels.is_empty() || name.starts_with(&format!("{}.", levels.join("."))));
                Ok(names)
            }
            (None, _) if let Some(name) = levels.first() => {
                self.environment.require_catalog(name).map(|_| Vec::new()).map_err(Into::into)
            }
            (None, Some(client)) => Ok(Listing::of(client, self.environment).await?.schemas),
            (None, None) => Ok(vec![SCHEMA.into()]),
        }
    }

    async fn tables(&self, within: Option<&SchemaName>) -> Result<Vec<String>> {
        if let Some(SchemaName { catalog: Some(name), levels }) = within {
            return self.environment.tables_in(name, &levels.join(".")).await;
        }
        let given = || self.environment.paths.iter().map(|(name, _)| name.clone()).collect();
        let schema = within.and_then(|it| it.levels.first()).map_or(SCHEMA, String::as_str);
        match self.client {
            Some(client) => {
                let listing = Listing::of(client, self.environment).await?;
                if within.is_none() {
                    return Ok(listing.relations.into_iter().map(|it| it.name).collect());
                } else if listing.schemas.iter().any(|it| it == schema) {
                    let names = listing.relations.iter().map(|it| listing.parts(&it.name));
                    return Ok(names
                        .filter(|(own, _)| *own == schema)
                        .map(|(_, name)| name.into())
                        .collect());
                }
            }
            None if schema == SCHEMA => return Ok(given()),
            None => {}
        }
        Err(Failure::invalid(format!("there is no schema {schema}")).into())
    }

    async fn find(&self, key: &str) -> Result<Found> {
        let name = match TableRef::from_key(key) {
            TableRef::Path(path) => {
                return Ok(self.environment.require(PathAccess::Any).map(|()| Found::Path(path))?);
            }
            TableRef::Name(name) => name,
        };
        self.environment.check_access(&name, Access::Read)?;
        if let Some(path) = self.environment.given_path(&name)? {
            return Ok(Found::Path(path));
        }
        let mut names = Resolver::new(self.environment);
        names.learn(self.client.ok_or_else(|| no_table(key))?, vec![name.joined()]).await?;
        Ok(match names.find(&name.joined())?.ok_or_else(|| no_table(key))? {
            (_, CatalogEntry::Defined(Definition::Location(path))) => {
                self.environment.require(PathAccess::Remembered).map(|()| Found::Path(path.clone()))?
            }
            (_, CatalogEntry::Defined(_)) => Found::View,
            (stored, CatalogEntry::Table(_)) => Found::Table(stored.into()),
        })
    }

    async fn lake_path(&self, key: &str, statement: &str) -> Result<String> {
        match self.find(key).await? {
            Found::Path(path) => Ok(path),
            _ => Err(Failure::invalid(format!(
                "{statement} is for Delta and Iceberg tables, and \"{key}\" is the cluster's own"
            ))
            .into()),
        }
    }

    async fn description(&self, key: &str) -> Result<TableDescription> {
        match (self.find(key).await?, self.client) {
            (Found::Path(path), _) => {
                let describe = move |allowed: AllowedPaths| {
                    Ok(tidewater_lake::describe_table(&path, &allowed.for_table(&path)?)?.unwrap_or_default())
                };
                self.environment.look_at_storage(describe).await
            }
            (Found::Table(name), Some(client)) => {
                let snapshot = TableSnapshot::open(client, ReadTarget::Table(name)).await?;
                let schema = tidewater_datasource::decode_schema(&snapshot.manifest().schema);
                snapshot.close().await;
                Ok(crate::written_types::description_in(&*schema?))
            }
            _ => Ok(TableDescription::default()),
        }
    }

    async fn columns(&self, key: &str, planner: &Planner) -> Result<Rows> {
        let schema = match (self.find(key).await?, TableRef::from_key(key), self.client) {
            (Found::Path(path), ..) => planner.describe_path(&path, &self.environment.allowed).await?,
            (_, TableRef::Name(name), Some(client)) => {
                self.environment.table_schema(client, &name.joined(), planner).await?
            }
            _ => return Err(no_table(key)),
        };
        let comments = self.description(key).await?.column_comments;
        let row = |field: &arrow::datatypes::FieldRef| {
            vec![
                Some(field.name().clone()),
                Some(sql_type_name(field.data_type())),
                comments.get(&field.name().to_lowercase()).cloned(),
            ]
        };
        Ok(tidewater_nested::top_level(&schema).fields().iter().map(row).collect())
    }

    async fn history(&self, key: &str, limit: Option<u64>) -> Result<Rows> {
        let path = self.lake_path(key, "DESCRIBE HISTORY").await?;
        let entries = self.environment.look_at_storage(move |allowed| {
            let allowed = allowed.for_table(&path)?;
            Ok(tidewater_lake::table_history(&path, &allowed, limit.unwrap_or(u64::MAX) as usize)?)
        });
        let row = |it: tidewater_lake::HistoryEntry| {
            vec![
                Some(it.version.to_string()),
                Some(time_text(it.time_ms)),
                it.operation,
                it.engine,
                Some(it.details),
            ]
        };
        Ok(entries.await?.into_iter().map(row).collect())
    }

    async fn dry_run(&self, key: &str, retain_s: Option<u64>) -> Result<Rows> {
        let path = self.lake_path(key, "VACUUM").await?;
        let opening = self.environment.look_at_storage(move |allowed| {
            let allowed = allowed.for_table(&path)?;
            Ok(LakeWriter::open(&path, &allowed)?.map(|table| (table, allowed)))
        });
        let (table, allowed) = opening.await?.ok_or_else(|| {
            Failure::invalid(format!("VACUUM is for Delta and Iceberg tables, and \"{key}\" is neither"))
        })?;
        let report = run_blocking(move || Ok(table.plan_vacuum(retain_s, &allowed)?.dry_run()?));
        let mut rows = Vec::new();
        for (verdict, FileTally { files, size, mut named }) in report.await?.tallies {
            named.sort();
            let others = files - named.len() as u64;
            let rest = (others > 0).then(|| {
                (format!("and {others} more files"), size.0 - named.iter().map(|it| it.1).sum::<u64>())
            });
            let row = |(path, bytes): (String, u64)| {
                vec![Some(path), Some(bytes.to_string()), Some(verdict.words().into())]
            };
            rows.extend(named.into_iter().chain(rest).map(row));
        }
        Ok(rows)
    }
}
