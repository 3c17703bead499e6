//! The rules for the names of tables and views. A client resolves names by them, and the catalog applies them again to
//! each new name when it commits.
//!
//! - Names are compared in any case. A catalog from before format version 13 may have several spellings of one name, and
//!   each is then found only by its own.
//! - `s.t` is in the schema `s` if that exists. Otherwise it is in the default schema, and no schema `s` can be created.
//! - A client's temporary tables and views are in a schema of its own. They hide lasting ones from that client, and no
//!   other client can name them.

use serde::{Deserialize, Serialize};
use tidewater_types::{Definition, Failure, NameScope, Namespace, TEMPORARY_PREFIX, TableState};

use crate::protocol::table_exists;

pub fn is_same_name(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

pub(crate) fn prefix_of(name: &str) -> Option<&str> {
    name.split_once('.').map(|(prefix, _)| prefix)
}

/// The names of the tables, views and macros of one statement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameLookup {
    /// The caller's temporary schema, if it has created one.
    pub session: Option<String>,
    pub names: Vec<String>,
}

impl NameLookup {
    /// The names in the catalog on which the answer depends.
    pub fn candidates(&self) -> Vec<String> {
        let mut candidates = Vec::from_iter(self.session.clone());
        for name in &self.names {
            candidates.push(name.clone());
            candidates.extend(prefix_of(name).map(String::from));
            candidates.extend(self.session.iter().map(|session| format!("{session}.{name}")));
        }
        candidates
    }
}

/// Some names of one version of the catalog, each in all its spellings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogExcerpt {
    pub tables: Vec<(String, TableState)>,
    pub definitions: Vec<(String, Definition)>,
}

/// What the name of a table or a view means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CatalogEntry<'a> {
    Table(TableState),
    Defined(&'a Definition),
}

impl CatalogExcerpt {
    pub fn defined(&self, namespace: Namespace) -> impl Iterator<Item = (&str, &Definition)> {
        let all = self.definitions.iter().map(|(name, definition)| (name.as_str(), definition));
        all.filter(move |(_, definition)| definition.kind().namespace() == namespace)
    }

    pub fn relations(&self) -> impl Iterator<Item = (&str, CatalogEntry<'_>)> {
        let tables = self.tables.iter().map(|(name, state)| (name.as_str(), CatalogEntry::Table(*state)));
        tables.chain(self.defined(Namespace::Relations).map(|(name, it)| (name, CatalogEntry::Defined(it))))
    }

    pub fn has_schema(&self, schema: &str) -> bool {
        self.defined(Namespace::Schemas).any(|(name, _)| name == schema)
    }

    /// Returns `None` for the default schema.
    pub fn schema_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        prefix_of(name).filter(|prefix| self.has_schema(prefix))
    }

    pub fn is_temporary(&self, name: &str) -> bool {
        name.starts_with(TEMPORARY_PREFIX) && self.schema_of(name).is_some()
    }

    /// Returns what a name means to the client that has this temporary schema, and how the catalog spells it.
    pub fn resolve(
        &self,
        session: Option<&str>,
        name: &str,
    ) -> Result<Option<(&str, CatalogEntry<'_>)>, Failure> {
        if let Some(session) = session {
            self.check_schema(session)?;
            if let Some(temporary) = self.find(&format!("{session}.{name}"))? {
                return Ok(Some(temporary));
            }
        }
        Ok(self.find(name)?.filter(|(stored, _)| !self.is_temporary(stored)))
    }

    fn find(&self, name: &str) -> Result<Option<(&str, CatalogEntry<'_>)>, Failure> {
        if let Some(exact) = self.relations().find(|(stored, _)| *stored == name) {
            return Ok(Some(exact));
        }
        let mut spellings = self.relations().filter(|(stored, _)| is_same_name(stored, name));
        match (spellings.next(), spellings.next()) {
            (Some((one, _)), Some((other, _))) => Err(Failure::invalid(format!(
                "\"{name}\" could mean the table \"{one}\" or \"{other}\": spell it exactly"
            ))),
            (only, _) => Ok(only),
        }
    }

    pub fn check_schema(&self, schema: &str) -> Result<(), Failure> {
        if self.has_schema(schema) {
            Ok(())
        } else if schema.starts_with(TEMPORARY_PREFIX) {
            Err(Failure::data(
                "the cluster has dropped this session's temporary tables and views, because it did not hear from the \
                 session for 10 minutes: start the script or the shell again",
            ))
        } else {
            Err(Failure::invalid(format!("there is no schema \"{schema}\": run CREATE SCHEMA first"))
                .for_now())
        }
    }

    /// Fails if a table of this name would not be in the schema that it is meant for.
    pub fn check_scope(&self, name: &str, scope: NameScope) -> Result<(), Failure> {
        let Some((prefix, rest)) = name.split_once('.') else { return Ok(()) };
        let schema = prefix.to_lowercase();
        if scope == NameScope::OwnSchema {
            self.check_schema(prefix)
        } else if self.has_schema(&schema) && (scope == NameScope::DefaultSchema || schema != prefix) {
            Err(Failure::invalid(format!(
                "\"{name}\" cannot be a table of the schema public, since there is a schema {schema}: write \
                 {schema}.\"{rest}\" for the table there"
            )))
        } else {
            Ok(())
        }
    }

    /// Fails unless a table or a view may get this name. It may be another spelling of the name that it has `now`.
    pub(crate) fn check_new(&self, name: &str, scope: NameScope, now: Option<&str>) -> Result<(), Failure> {
        if self.relations().any(|(other, _)| is_same_name(other, name) && Some(other) != now) {
            return Err(table_exists(name));
        }
        self.check_scope(name, scope)
    }

    /// Fails if a table of the default schema could be taken for one of this schema.
    pub fn check_schema_name(&self, schema: &str) -> Result<(), Failure> {
        let has_prefix = |name: &&str| prefix_of(name).is_some_and(|prefix| is_same_name(prefix, schema));
        let mut names = self.relations().map(|(name, _)| name).filter(has_prefix);
        match names.find(|name| self.schema_of(name).is_none()) {
            Some(name) => Err(Failure::invalid(format!(
                "the schema public has \"{name}\", which would be taken for a part of the schema {schema}: rename it first"
            ))),
            None => Ok(()),
        }
    }
}
