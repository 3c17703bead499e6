//! The tables, views and schemas that one client can see.

use tidewater_sql::SCHEMA;
use tidewater_types::{Definition, Failure, Namespace, TEMPORARY_PREFIX};

use crate::table_names::{find, find_path};
use crate::{Client, QueryEnvironment, Result};

pub struct Listing<'a> {
    pub schemas: Vec<String>,
    pub relations: Vec<Relation>,
    environment: &'a QueryEnvironment,
    client: &'a Client,
}

/// A table of any kind, or a view.
pub struct Relation {
    /// It starts with the schema, unless that is the default one.
    pub name: String,
    pub is_temporary: bool,
    pub definition: Option<Definition>,
    stored_name: String,
}

impl<'a> Listing<'a> {
    pub async fn of(client: &'a Client, environment: &'a QueryEnvironment) -> Result<Self> {
        let tables = client.tables().await?.into_iter().map(|table| (table.name, None));
        let definitions = client.definitions(None).await?;
        let of =
            |namespace| definitions.iter().filter(move |it| it.1.kind().namespace() == namespace).cloned();
        let schemas = [SCHEMA.into()].into_iter().chain(of(Namespace::Schemas).map(|it| it.0)).collect();
        let given =
            environment.paths.iter().map(|(name, path)| (name.clone(), Definition::Location(path.clone())));
        let defined =
            given.chain(of(Namespace::Relations)).map(|(name, definition)| (name, Some(definition)));
        let own_prefix = environment.temporary.as_ref().map(|schema| schema.qualify(""));
        let visible = |(stored_name, definition): (String, _)| {
            let is_temporary = stored_name.starts_with(TEMPORARY_PREFIX);
            let name =
                if is_temporary { stored_name.strip_prefix(own_prefix.as_ref()?)? } else { &stored_name };
            Some(Relation { name: name.into(), is_temporary, definition, stored_name })
        };
        let mut relations = Vec::from_iter(defined.chain(tables).filter_map(visible));
        relations.sort_by(|a, b| a.name.cmp(&b.name).then(b.is_temporary.cmp(&a.is_temporary)));
        relations.dedup_by(|later, earlier| later.name == earlier.name);
        Ok(Self { schemas, relations, environment, client })
    }

    /// Divides a relation's name into its schema and the rest. A name in the default schema may have a dot too.
    pub fn parts<'b>(&self, name: &'b str) -> (&'b str, &'b str) {
        let has_schema = |(schema, _): &(&str, &str)| self.schemas[1..].iter().any(|it| it == schema);
        name.split_once('.').filter(has_schema).unwrap_or((SCHEMA, name))
    }

    pub(crate) fn find(&self, name: &str) -> Result<Option<&Relation>, Failure> {
        let temporary = self.relations.iter().find(|it| it.is_temporary && it.name == name.to_lowercase());
        temporary.map_or_else(|| find(&self.relations, name, |relation| &relation.name), |it| Ok(Some(it)))
    }

    /// Spells a name as the catalog does, if that has it.
    pub(crate) fn stored_name(&self, name: &str) -> Result<String, Failure> {
        Ok(self.find(name)?.map_or(name, |it| &it.stored_name).into())
    }

    /// Like [`Self::stored_name`], for a relation that is to be created or replaced.
    pub(crate) fn name_for_new(&self, name: &str, is_temporary: bool) -> Result<String, Failure> {
        let refuse = |why: &str| Err(Failure::invalid(format!("\"{name}\" {why}")));
        match (self.find(name)?, &self.environment.temporary) {
            _ if find_path(&self.environment.paths, name)?.is_some() => refuse("is the name of a --table"),
            _ if name.starts_with(TEMPORARY_PREFIX) => refuse("is a reserved name"),
            (Some(existing), _) if existing.is_temporary == is_temporary => Ok(existing.stored_name.clone()),
            (Some(_), _) => refuse("cannot be the name of both a temporary and a lasting table or view"),
            (None, _) if !is_temporary => Ok(name.into()),
            (None, _) if name.contains('.') => refuse("is temporary, so it cannot be in a schema"),
            (None, None) => refuse("cannot be temporary, since the gateway keeps nothing between statements"),
            (None, Some(schema)) => {
                schema.keep_alive(self.client);
                Ok(schema.qualify(name))
            }
        }
    }

    /// Fails unless the schema exists.
    pub(crate) fn check_schema(&self, schema: &str) -> Result<(), Failure> {
        match self.schemas.iter().any(|it| it == schema) {
            true => Ok(()),
            false => {
                Err(Failure::invalid(format!("there is no schema \"{schema}\": run CREATE SCHEMA first")))
            }
        }
    }
}
