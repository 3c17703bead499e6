//! The catalogs that `--catalog` attaches, and the schema that USE chooses.

use tidewater_control::protocol::is_same_name;
use tidewater_lake::{DEFAULT_NAMESPACE, LakeCatalog};
use tidewater_sql::{CATALOG, SCHEMA, SchemaName, TableName};
use tidewater_types::{Definition, Failure};

use super::{Access, Listing, Relation};
use crate::{Client, QueryEnvironment, Result};

/// A catalog's tables are `name.namespace.table`.
#[derive(Clone)]
pub struct AttachedCatalog {
    /// It is in lower case.
    pub name: String,
    pub catalog: LakeCatalog,
}

/// The schema that a table's name leads to. Grants judge it, and reads and writes go there, unless a `--table` has the name.
pub(crate) enum Place<'a> {
    Attached { catalog: &'a AttachedCatalog, namespace: &'a str },
    Cluster,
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

    pub(crate) fn place_of<'a>(&'a self, table: &'a TableName) -> Place<'a> {
        let catalog = self.catalogs.iter().find(|it| Some(&it.name) == table.schema.as_ref());
        match catalog.zip(table.name.rsplit_once('.')) {
            Some((catalog, (namespace, _))) => Place::Attached { catalog, namespace },
            None => Place::Cluster,
        }
    }

    /// The attached catalog that a table is in.
    pub(crate) fn catalog_of<'a>(&'a self, table: &'a TableName) -> Option<&'a LakeCatalog> {
        match self.place_of(table) {
            Place::Attached { catalog, .. } => Some(&catalog.catalog),
            Place::Cluster => None,
        }
    }

    /// The path of a table that `--table` names, or that is in an attached catalog.
    pub(crate) fn given_path(&self, table: &TableName) -> Result<Option<String>, Failure> {
        match crate::table_names::find_path(&self.paths, &table.joined())? {
            Some(path) => Ok(Some(path.into())),
            None => self.catalog_of(table).map(|catalog| catalog.table_path(&table.name)).transpose(),
        }
    }

    /// Fails unless the schema that a USE statement has chosen exists.
    pub async fn check_schema_exists(&self, chosen: &SchemaName, client: Option<&Client>) -> Result<()> {
        let name = chosen.levels.join(".");
        let exists = match (&chosen.catalog, client) {
            // A folder in S3 exists only once it has a table.
            (Some(catalog), _) if matches!(self.require_catalog(catalog)?, LakeCatalog::Folder(_)) => true,
            (Some(catalog), _) => {
                name == DEFAULT_NAMESPACE || self.namespaces(catalog).await?.contains(&name)
            }
            (None, Some(client)) if !name.is_empty() => {
                Listing::of(client, self).await?.schemas.contains(&name)
            }
            (None, _) => name.is_empty(),
        };
        if exists {
            Ok(())
        } else {
            Err(Failure::invalid(format!("there is no schema {chosen}")).for_now().into())
        }
    }

    pub(crate) async fn namespaces(&self, name: &str) -> Result<Vec<String>> {
        let catalog = self.require_catalog(name)?.clone();
        let mut namespaces = self.look_at_storage(move |allowed| Ok(catalog.namespaces(&allowed)?)).await?;
        namespaces.retain(|namespace| self.allows_schema(name, namespace, Access::Read));
        Ok(namespaces)
    }

    pub(crate) async fn tables_in(&self, name: &str, namespace: &str) -> Result<Vec<String>> {
        self.check_schema(name, namespace, Access::Read)?;
        let (catalog, namespace) = (self.require_catalog(name)?.clone(), namespace.to_owned());
        self.look_at_storage(move |allowed| Ok(catalog.tables(&allowed, &namespace)?)).await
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
