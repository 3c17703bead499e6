//! The one place where a client finds out what a name means, for SQL, `--save`, the `table` commands and the gateway.

use tidewater_control::protocol::{CatalogEntry, CatalogExcerpt, ClientReply, ClientRequest, NameLookup};
use tidewater_sql::{INFORMATION_SCHEMA, TableName};
use tidewater_types::{
    Definition, Failure, NameAction, NameChange, NameScope, Namespace, OutputDestination, TEMPORARY_PREFIX,
};

use super::TemporarySchema;
use crate::{Client, QueryEnvironment, Result, no_table, unexpected_reply};

/// Answers for a set of names, all at one version of the catalog.
#[derive(Default)]
pub(crate) struct Resolver {
    lookup: NameLookup,
    excerpt: CatalogExcerpt,
}

/// The name under which a table or a view is created or replaced, spelled as in the catalog.
#[derive(Clone)]
pub(crate) struct NewName {
    pub name: String,
    pub scope: NameScope,
}

impl Resolver {
    pub fn new(environment: &QueryEnvironment) -> Self {
        Self { lookup: NameLookup { session: environment.session(), names: Vec::new() }, ..Self::default() }
    }

    /// Makes it answer for these names too. If any is new, all its answers move to the latest version of the catalog.
    pub async fn learn(&mut self, client: &Client, names: Vec<String>) -> Result<()> {
        let known = self.lookup.names.len();
        self.lookup.names.extend(names);
        self.lookup.names.sort();
        self.lookup.names.dedup();
        if self.lookup.names.len() > known {
            self.excerpt = client.resolve(&self.lookup).await?;
        }
        Ok(())
    }

    /// Returns a table or a view, and its name in the catalog.
    pub fn find(&self, name: &str) -> Result<Option<(&str, CatalogEntry<'_>)>, Failure> {
        if self.lookup.names.is_empty() {
            return Ok(None);
        }
        self.excerpt.resolve(self.lookup.session.as_deref(), name)
    }

    /// Like [`Self::find`], for a table to change or drop. `"s.t"` may read the table `t` of the schema `s`, which an
    /// older catalog may have moved there from the default schema, but may not change it.
    pub fn find_target(&self, name: &TableName) -> Result<Option<(&str, CatalogEntry<'_>)>, Failure> {
        let found = self.find(&name.joined())?;
        if name.schema.is_none() && found.is_some_and(|(stored, _)| self.excerpt.schema_of(stored).is_some())
        {
            self.excerpt.check_scope(&name.name, NameScope::DefaultSchema)?;
        }
        Ok(found)
    }

    pub fn find_macro(&self, name: &str) -> Option<&Definition> {
        self.excerpt.defined(Namespace::Macros).find(|(stored, _)| *stored == name).map(|(_, body)| body)
    }

    pub fn is_temporary(&self, stored_name: &str) -> bool {
        self.excerpt.is_temporary(stored_name)
    }

    /// Names a table or a view that SQL creates or replaces, in the `temporary` schema if one is given.
    pub fn name_for_new(
        &self,
        name: &TableName,
        temporary: Option<&TemporarySchema>,
    ) -> Result<NewName, Failure> {
        let joined = name.joined();
        if temporary.is_some() && joined.contains('.') {
            return Err(Failure::invalid(format!("\"{joined}\" is temporary, so it cannot be in a schema")));
        }
        let existing = self.find_target(name)?.map(|(stored, _)| stored);
        let scope = if name.schema.is_some() { NameScope::OwnSchema } else { NameScope::DefaultSchema };
        if existing.is_none() {
            check_not_reserved(&joined)?;
        }
        if existing.is_none() || name.schema.is_some() {
            self.excerpt.check_scope(&joined, scope)?;
        }
        match (existing, temporary) {
            (Some(stored), _) => self.replacing(&joined, stored, temporary.is_some()),
            (None, None) => Ok(NewName { name: joined, scope }),
            (None, Some(schema)) => {
                Ok(NewName { name: schema.qualify(&joined), scope: NameScope::OwnSchema })
            }
        }
    }

    fn replacing(&self, given: &str, stored: &str, is_temporary: bool) -> Result<NewName, Failure> {
        if self.is_temporary(stored) != is_temporary {
            return Err(Failure::invalid(format!(
                "\"{given}\" cannot be the name of both a temporary and a lasting table or view"
            )));
        }
        Ok(self.in_present_schema(stored.into()))
    }

    fn in_present_schema(&self, name: String) -> NewName {
        match self.excerpt.schema_of(&name) {
            Some(_) => NewName { name, scope: NameScope::OwnSchema },
            None => NewName { name, scope: NameScope::DefaultSchema },
        }
    }

    /// The names to [learn](Self::learn) for one from the command line: as `table list` spells names, and as SQL does.
    pub fn readings_of(argument: &str) -> Vec<String> {
        vec![argument.into(), TableName::from_argument(argument).joined()]
    }

    /// Whether a lasting table has exactly this name, which SQL may need quotes for, as in `"public.totals"`.
    fn is_listed(&self, argument: &str) -> bool {
        matches!(self.find(argument), Ok(Some((stored, CatalogEntry::Table(_)))) if stored == argument)
    }

    /// Names the table of `--save` or `table put`.
    pub fn name_for_save(&self, argument: &str) -> Result<NewName, Failure> {
        let joined = TableName::from_argument(argument).joined();
        let existing = self.find(&joined)?.map(|(stored, _)| stored);
        if self.is_listed(argument) && existing != Some(argument) {
            return Err(Failure::invalid(format!(
                "{argument} could mean the table \"{joined}\" or \"{argument}\": drop or rename the second"
            )));
        }
        if let Some(stored) = existing {
            return self.replacing(argument, stored, false);
        }
        check_not_reserved(&joined)?;
        // What comes before a dot keeps its case unless it is a schema.
        let keeps_case = self.excerpt.schema_of(&joined).is_none() && joined.eq_ignore_ascii_case(argument);
        Ok(self.in_present_schema(if keeps_case { argument.into() } else { joined }))
    }
}

fn check_not_reserved(name: &str) -> Result<(), Failure> {
    let folded = name.to_lowercase();
    if folded.starts_with(TEMPORARY_PREFIX)
        || folded.split_once('.').is_some_and(|it| it.0 == INFORMATION_SCHEMA)
    {
        return Err(Failure::invalid(format!("\"{name}\" is a reserved name")));
    }
    Ok(())
}

impl Client {
    /// Returns the catalog's name for the table that a command such as `table get` is given.
    pub async fn find_table(&self, argument: &str) -> Result<String> {
        let mut names = Resolver::default();
        names.learn(self, Resolver::readings_of(argument)).await?;
        if names.is_listed(argument) {
            return Ok(argument.into());
        }
        match names.find(&TableName::from_argument(argument).joined())? {
            Some((stored, CatalogEntry::Table(_))) => Ok(stored.into()),
            _ => Err(no_table(argument)),
        }
    }

    /// Returns the destination that creates or replaces the table which `table put` is given. A backup has no schemas, so
    /// this creates that of a new table.
    pub async fn destination(&self, argument: &str, replicas: u8) -> Result<OutputDestination> {
        let mut names = Resolver::default();
        names.learn(self, Resolver::readings_of(argument)).await?;
        let NewName { name, mut scope } = names.name_for_save(argument)?;
        // An older cluster may have had a table of each spelling, and restoring one must not replace the other.
        if name != argument && name != argument.replace('"', "") {
            return Err(Failure::invalid(format!(
                "{argument} would be stored as the table \"{name}\": give that name to create or replace it, or choose another"
            )).into());
        }
        if scope == NameScope::DefaultSchema
            && let Some(schema) = TableName::schema_in(argument)
            && self.list_names().await?.check_schema_name(&schema).is_ok()
        {
            let action = NameAction::Define { definition: Definition::Schema, replaces: false };
            let change = NameChange { name: schema, action };
            super::apply(
                change,
                true,
                false,
                None,
                &names,
                &QueryEnvironment::unrestricted(Vec::new()),
                self,
            )
            .await?;
            scope = NameScope::OwnSchema;
        }
        Ok(OutputDestination { scope, ..OutputDestination::new(Some(name), replicas) })
    }

    pub(super) async fn resolve(&self, lookup: &NameLookup) -> Result<CatalogExcerpt> {
        match self.leader.call(&ClientRequest::Resolve(lookup.clone())).await? {
            ClientReply::Resolved(excerpt) => Ok(excerpt),
            _ => Err(unexpected_reply()),
        }
    }

    /// Returns all tables and all definitions. Each list may fill a reply.
    pub(super) async fn list_names(&self) -> Result<CatalogExcerpt> {
        let definitions = self.definitions().await?;
        let tables = self.all_tables().await?.iter().map(|it| (it.name.clone(), it.state())).collect();
        Ok(CatalogExcerpt { tables, definitions })
    }
}
