//! The tables, views and schemas that one client can see.

use tidewater_control::protocol::CatalogEntry;
use tidewater_sql::{CATALOG, SCHEMA, TableName};
use tidewater_types::{Definition, Namespace, TEMPORARY_PREFIX};

use super::Access;
use crate::{Client, QueryEnvironment, Result};

/// The contents of one catalog.
pub struct Listing {
    pub catalog: String,
    pub schemas: Vec<String>,
    pub relations: Vec<Relation>,
}

/// A table of any kind, or a view.
pub struct Relation {
    /// It starts with the schema, unless that is the default one, and before that with an attached catalog.
    pub name: String,
    pub is_temporary: bool,
    pub definition: Option<Definition>,
}

impl Listing {
    pub async fn of(client: &Client, environment: &QueryEnvironment) -> Result<Self> {
        let catalog = client.list_names().await?;
        let session = environment.session();
        session.iter().try_for_each(|schema| catalog.check_schema(schema))?;
        let own_prefix = session.map(|schema| schema + ".");
        let schemas = catalog.defined(Namespace::Schemas).map(|(name, _)| name);
        let schemas = [SCHEMA].into_iter().chain(schemas.filter(|name| !name.starts_with(TEMPORARY_PREFIX)));
        let given = environment.paths.iter().map(|(name, path)| Relation {
            name: name.clone(),
            is_temporary: false,
            definition: Some(Definition::Location(path.clone())),
        });
        let stored = catalog.relations().filter_map(|(name, entry)| {
            let is_temporary = name.starts_with(TEMPORARY_PREFIX);
            let name = if is_temporary { name.strip_prefix(own_prefix.as_ref()?)? } else { name };
            let definition = if let CatalogEntry::Defined(it) = entry { Some(it.clone()) } else { None };
            Some(Relation { name: name.into(), is_temporary, definition })
        });
        let schemas = schemas.filter(|name| environment.allows_schema(CATALOG, name, Access::Read));
        let given =
            given.filter(|it| environment.check_access(&TableName::from_key(&it.name), Access::Read).is_ok());
        let stored = stored.filter(|it| environment.check_stored(&it.name, Access::Read).is_ok());
        let mut relations = Vec::from_iter(given.chain(stored));
        relations.sort_by(|a, b| a.name.cmp(&b.name).then(b.is_temporary.cmp(&a.is_temporary)));
        relations.dedup_by(|later, earlier| later.name == earlier.name);
        Ok(Self { catalog: CATALOG.into(), schemas: schemas.map(String::from).collect(), relations })
    }

    /// Divides a relation's name into its schema and the rest. A name in the default schema may have a dot too.
    pub fn parts<'b>(&self, name: &'b str) -> (&'b str, &'b str) {
        if self.catalog != CATALOG {
            return name[self.catalog.len() + 1..].rsplit_once('.').expect("it has a namespace");
        }
        let has_schema =
            |(schema, _): &(&str, &str)| *schema != SCHEMA && self.schemas.iter().any(|it| it == schema);
        name.split_once('.').filter(has_schema).unwrap_or((SCHEMA, name))
    }
}
