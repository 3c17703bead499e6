//! Views, macros, schemas, remembered paths and temporary tables: listing them, and changing them.

mod attached;
mod grants;
mod information_schema;
mod listing;
mod resolver;
mod shown;
mod temporary;

use tidewater_control::protocol::{
    ClientReply, ClientRequest, NameLookup, NameRequest, TableSummary, is_same_name,
};
use tidewater_s3::without_passwords;
use tidewater_sql::{SCHEMA, TableName};
use tidewater_types::{
    Cause, Definition, Failure, JobId, NameAction, NameChange, NameScope, Namespace, ObjectKind,
    TEMPORARY_PREFIX,
};

pub use self::attached::AttachedCatalog;
pub(crate) use self::grants::Access;
pub use self::grants::Grants;
pub(crate) use self::information_schema::{ListedRows, information_view, is_information_view};
pub use self::listing::{Listing, Relation};
pub(crate) use self::resolver::{NewName, Resolver};
pub(crate) use self::shown::shown_rows;
pub use self::temporary::TemporarySchema;
use crate::{Client, Error, QueryEnvironment, Result, unexpected_reply};

impl Client {
    /// Lists the cluster's lasting tables.
    pub async fn tables(&self) -> Result<Vec<TableSummary>> {
        let mut tables = self.all_tables().await?;
        let names = tables.iter().map(|table| table.name.clone());
        let names = Vec::from_iter(names.filter(|name| name.starts_with(TEMPORARY_PREFIX)));
        if !names.is_empty() {
            let excerpt = self.resolve(&NameLookup { session: None, names }).await?;
            let is_lasting =
                |name: &str| excerpt.relations().any(|it| it.0 == name) && !excerpt.is_temporary(name);
            tables.retain(|table| !table.name.starts_with(TEMPORARY_PREFIX) || is_lasting(&table.name));
        }
        Ok(tables)
    }

    /// Lists the cluster's lasting views and remembered tables.
    pub async fn defined_relations(&self) -> Result<Vec<(String, ObjectKind)>> {
        let all = self.definitions().await?.into_iter().map(|(name, definition)| (name, definition.kind()));
        Ok(all
            .filter(|(name, kind)| {
                kind.namespace() == Namespace::Relations && !name.starts_with(TEMPORARY_PREFIX)
            })
            .collect())
    }

    pub(crate) async fn definitions(&self) -> Result<Vec<(String, Definition)>> {
        match self.leader.call(&ClientRequest::Definitions(None)).await? {
            ClientReply::Definitions(definitions) => Ok(definitions),
            _ => Err(unexpected_reply()),
        }
    }
}

/// Carries out a statement such as CREATE VIEW, and says what happened.
pub(crate) async fn apply(
    mut change: NameChange,
    is_optional: bool,
    is_temporary: bool,
    finishes: Option<JobId>,
    names: &Resolver,
    environment: &QueryEnvironment,
    client: &Client,
) -> Result<String> {
    let (kind, name) = (change.action.kind(), change.name.clone());
    let word = kind.word();
    let (done, not_done) = match &change.action {
        NameAction::Define { .. } => {
            (format!("Created the {word} {name}."), format!("\"{name}\" exists already"))
        }
        NameAction::Drop { .. } if (kind, &*name) == (ObjectKind::Schema, SCHEMA) => {
            return Err(Failure::invalid(format!("the schema {SCHEMA} cannot be dropped")).into());
        }
        NameAction::Drop { .. } => (format!("Dropped {name}."), format!("there is no {word} \"{name}\"")),
        NameAction::Rename { to } => {
            (format!("Renamed {name} to {to}."), format!("there is no table \"{name}\""))
        }
    };
    let cause =
        if matches!(change.action, NameAction::Define { .. }) { Cause::Exists } else { Cause::Missing };
    let refusal = || Failure::invalid(&not_done).because(cause).into();
    let outcome = if (kind, &*name) == (ObjectKind::Schema, SCHEMA) {
        Err(refusal())
    } else {
        let scope = match kind.namespace() {
            Namespace::Relations => spell_as_stored(&mut change, is_temporary, names, environment)?,
            Namespace::Schemas | Namespace::Macros => Some(NameScope::Either),
        };
        match scope {
            Some(scope) => {
                let as_of = client.cluster().await?.as_of;
                let request = NameRequest { id: JobId(rand::random()), as_of, change, scope, finishes };
                client.change(ClientRequest::ChangeName(request.into()), refusal).await
            }
            None => Err(refusal()),
        }
    };
    match outcome {
        Ok(()) => client.confirm_save().await.map(|_| done),
        Err(Error::Failed(failure)) if is_optional && failure.cause == cause => {
            client.confirm_save().await.map(|_| format!("Nothing was changed, since {not_done}."))
        }
        Err(error) => Err(error),
    }
}

/// Gives a change to a table or a view the catalog's names, and returns the scope of its new name. Returns `None` if
/// there is nothing to drop or rename.
fn spell_as_stored(
    change: &mut NameChange,
    is_temporary: bool,
    names: &Resolver,
    environment: &QueryEnvironment,
) -> Result<Option<NameScope>, Failure> {
    let name = TableName::from_key(&change.name);
    environment.check_not_given(&name)?;
    if let NameAction::Define { definition, .. } = &mut change.action {
        match definition {
            Definition::Location(path) => *path = lasting_path(path)?,
            Definition::View(query) if !is_temporary => {
                let zone = environment.time_zone.as_deref().unwrap_or(crate::environment::UTC);
                *query =
                    tidewater_sql::with_time_zone(&tidewater_sql::replace_paths(query, lasting_path)?, zone)
            }
            _ => {}
        }
        let new = environment.name_for_new(names, &name, is_temporary)?;
        change.name = new.name;
        return Ok(Some(new.scope));
    }
    let Some((stored, _)) = names.find_target(&name)? else { return Ok(None) };
    change.name = stored.into();
    let NameAction::Rename { to } = &mut change.action else { return Ok(Some(NameScope::Either)) };
    if names.is_temporary(stored) && to.contains('.') {
        return Err(Failure::invalid(format!(
            "\"{name}\" is temporary, so it cannot be in a schema: use CREATE TABLE ... AS to keep its rows"
        )));
    }
    let wanted = TableName::from_key(to);
    let new = environment.name_for_new(names, &wanted, names.is_temporary(stored))?;
    let only_changes_case = new.name == stored && is_same_name(stored, &wanted.joined());
    *to = if only_changes_case { wanted.joined() } else { new.name };
    Ok(Some(if wanted.schema.is_some() { NameScope::OwnSchema } else { new.scope }))
}

/// Makes a path mean the same to every client.
pub(crate) fn lasting_path(path: &str) -> Result<String, Failure> {
    if without_passwords(path) != path {
        return Err(Failure::invalid("every client can read a remembered path, so it must have no password"));
    }
    let (location, options) = path.split_at(path.find('#').unwrap_or(path.len()));
    if location.contains("://") || options.contains("catalog=") {
        return Ok(path.into());
    }
    let (list_sign, location) = location.split_at(usize::from(location.starts_with('@')));
    let absolute =
        std::path::absolute(location).map_err(|error| Failure::invalid(format!("{path}: {error}")))?;
    Ok(format!("{list_sign}{}{options}", absolute.display()))
}
