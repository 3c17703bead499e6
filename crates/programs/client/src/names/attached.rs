//! The catalogs that `--catalog` attaches, and the schema that USE chooses.

use tidewater_control::protocol::is_same_name;
use tidewater_lake::{DEFAULT_NAMESPACE, LakeCatalog};
use tidewater_sql::{CATALOG, CurrentSchema, SCHEMA, TableName};
use tidewater_types::{Definition, Failure};

use super::{Access, Listing, Relation};
use crate::{Client, Planner, QueryEnvironment, Result, run_blocking};

/// A catalog's tables are `name.namespace.table`.
#[derive(Clone)]
pub struct AttachedCatalog {
    /// It is in lower case.
    pub name: String,
    pub catalog: LakeCatalog,
}

impl AttachedCatalog {
    /// Takes names and locations.
    pub fn parse_all(given: &[(String, String)]) -> Result<Vec<Self>, Failure> {
        let mut catalogs = Vec::<Self>::new();
        for (name, location) in given {
            if is_same_name(name, CATALOG) || is_same_name(name, SCHEMA) || name.contains(['.', '\'']) {
                return Err(Failure::invalid(format!("a catalog cannot be attached as \"{name}\"")));
            } else if catalogs.iter().any(|it| is_same_name(&it.name, name)) {
                return Err(Failure::invalid(format!("the catalog \"{name}\" is given twice")));
            }
            catalogs.push(Self { name: name.to_lowercase(), catalog: LakeCatalog::parse(location)? });
        }
        Ok(catalogs)
    }
}

impl QueryEnvironment {
    pub(crate) fn catalog(&self, name: &str) -> Option<&LakeCatalog> {
        self.catalogs.iter().find(|it| is_same_name(&it.name, name)).map(|it| &it.catalog)
    }

    pub(crate) fn require_catalog(&self, name: &str) -> Result<&LakeCatalog, Failure> {
        self.catalog(name).ok_or_else(|| {
            Failure::invalid(format!(
                "there is no catalog {name}: the cluster's is {CATALOG}, and --catalog attaches others"
            ))
        })
    }

    /// The attached catalog that a table is in.
    pub(crate) fn catalog_of(&self, table: &TableName) -> Option<&LakeCatalog> {
        self.catalog(table.schema.as_ref().filter(|_| table.name.contains('.'))?)
    }

    /// The path of a table that `--table` names, or that is in an attached catalog.
    pub(crate) fn given_path(&self, table: &TableName) -> Result<Option<String>, Failure> {
        match crate::table_names::find_path(&self.paths, &table.joined())? {
            Some(path) => Ok(Some(path.into())),
            None => self.catalog_of(table).map(|catalog| catalog.table_path(&table.name)).transpose(),
        }
    }

    /// Takes the parts of the name of a catalog, or of a schema that may be in the current catalog.
    pub(crate) fn schema_named(&self, parts: &[String]) -> Result<CurrentSchema, Failure> {
        let (catalog, schema) = match parts {
            [] => return Ok(self.current.clone()),
            [first, rest @ ..] if is_same_name(first, CATALOG) => (None, rest),
            [first, rest @ ..] if self.catalog(first).is_some() => (Some(first.to_lowercase()), rest),
            _ => (self.current.catalog.clone(), parts),
        };
        let schema = match (&catalog, schema) {
            (Some(_), []) => vec![DEFAULT_NAMESPACE.into()],
            (Some(_), levels) => levels.to_vec(),
            (None, [first, _, ..]) => {
                return self.require_catalog(first).map(|_| unreachable!("it is not attached"));
            }
            (None, name) => name.iter().map(|it| it.to_lowercase()).filter(|it| it != SCHEMA).collect(),
        };
        Ok(CurrentSchema { catalog, schema })
    }

    /// Returns the schema that a USE statement names, which must exist.
    pub async fn schema_to_use(&self, parts: &[String], client: Option<&Client>) -> Result<CurrentSchema> {
        let chosen = self.schema_named(parts)?;
        let name = chosen.schema.join(".");
        let exists = match (&chosen.catalog, client) {
            // A folder in S3 exists only once it has a table.
            (Some(catalog), _) if matches!(self.catalog(catalog), Some(LakeCatalog::Folder(_))) => true,
            (Some(catalog), _) => {
                name == DEFAULT_NAMESPACE || self.namespaces(catalog).await?.contains(&name)
            }
            (None, Some(client)) if !name.is_empty() => {
                Listing::of(client, self).await?.schemas.contains(&name)
            }
            (None, _) => name.is_empty(),
        };
        if exists {
            Ok(chosen)
        } else {
            Err(Failure::invalid(format!("there is no schema {}", parts.join("."))).into())
        }
    }

    /// Spells out the names that a statement leaves to the current schema. Those of `--table` and of temporary tables stay.
    pub async fn in_current_schema(
        &self,
        sql: String,
        client: Option<&Client>,
        planner: &Planner,
    ) -> Result<String> {
        if self.current == CurrentSchema::default() {
            return Ok(sql);
        }
        let mut kept = Vec::from_iter(self.paths.iter().map(|(name, _)| name.to_lowercase()));
        if let Some(client) = client.filter(|_| self.session().is_some()) {
            let relations = Listing::of(client, self).await?.relations;
            kept.extend(relations.into_iter().filter(|it| it.is_temporary).map(|it| it.name));
        }
        planner.qualify(sql, self.current.clone(), kept).await
    }

    pub(crate) async fn namespaces(&self, name: &str) -> Result<Vec<String>> {
        let (catalog, allowed) = (self.require_catalog(name)?.clone(), self.allowed.clone());
        let mut namespaces = run_blocking(move || Ok(catalog.namespaces(&allowed)?)).await?;
        namespaces.retain(|namespace| self.allows_schema(name, namespace, Access::Read));
        Ok(namespaces)
    }

    pub(crate) async fn tables_in(&self, name: &str, namespace: &str) -> Result<Vec<String>> {
        self.check_schema(name, namespace, Access::Read)?;
        let (catalog, allowed, namespace) =
            (self.require_catalog(name)?.clone(), self.allowed.clone(), namespace.to_owned());
        run_blocking(move || Ok(catalog.tables(&allowed, &namespace)?)).await
    }
}

impl Listing {
    /// Returns the listing of the cluster's catalog, and that of each attached one whose name `is_wanted`.
    pub async fn of_catalogs(
        client: &Client,
        environment: &QueryEnvironment,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Self>> {
        let mut listings = vec![Self::of(client, environment).await?];
        for AttachedCatalog { name: attached, catalog } in
            environment.catalogs.iter().filter(|it| is_wanted(&it.name))
        {
            let schemas = environment.namespaces(attached).await?;
            let mut relations = Vec::new();
            for schema in &schemas {
                for table in
                    environment.tables_in(attached, schema).await?.iter().filter(|name| !name.contains('.'))
                {
                    let Ok(path) = catalog.table_path(&format!("{schema}.{table}")) else { continue };
                    let name = format!("{attached}.{schema}.{table}");
                    relations.push(Relation {
                        name,
                        is_temporary: false,
                        definition: Some(Definition::Location(path)),
                    });
                }
            }
            listings.push(Self { catalog: attached.clone(), schemas, relations });
        }
        Ok(listings)
    }
}
