//! Views, macros, schemas, remembered paths and temporary tables: listing them, and changing them.

mod information_schema;
mod listing;
mod temporary;

use tidewater_control::protocol::{ClientReply, ClientRequest, NameRequest};
use tidewater_s3::without_passwords;
use tidewater_sql::SCHEMA;
use tidewater_types::{Definition, Failure, JobId, NameAction, NameChange, Namespace, ObjectKind};

pub(crate) use self::information_schema::information_view;
pub use self::listing::{Listing, Relation};
pub use self::temporary::TemporarySchema;
use crate::{Client, Error, QueryEnvironment, Result, unexpected_reply};

impl Client {
    /// Returns the definitions that have one of these names, in any case, or else all of them.
    pub(crate) async fn definitions(&self, names: Option<Vec<String>>) -> Result<Vec<(String, Definition)>> {
        match self.leader.call(&ClientRequest::Definitions(names)).await? {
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
    environment: &QueryEnvironment,
    client: &Client,
) -> Result<String> {
    let (kind, name) = (change.action.kind(), change.name.clone());
    if kind.namespace() == Namespace::Relations {
        let listing = Listing::of(client, environment).await?;
        change.name = match &mut change.action {
            NameAction::Define { definition, .. } => {
                if let Definition::Location(path) = definition {
                    *path = lasting_path(path)?;
                }
                listing.name_for_new(&name, is_temporary)?
            }
            NameAction::Rename { to } => {
                let is_temporary = listing.find(&name)?.is_some_and(|it| it.is_temporary);
                if !to.eq_ignore_ascii_case(&name) || is_temporary {
                    *to = listing.name_for_new(to, is_temporary)?;
                }
                listing.stored_name(&name)?
            }
            NameAction::Drop { .. } => listing.stored_name(&name)?,
        };
    }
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
    let refusal = || Failure::invalid(&not_done).into();
    let outcome = if (kind, &*name) == (ObjectKind::Schema, SCHEMA) {
        Err(refusal())
    } else {
        let request = NameRequest { id: JobId(rand::random()), as_of: client.cluster().await?.as_of, change };
        client.change(ClientRequest::ChangeName(request.into()), refusal).await
    };
    match outcome {
        Ok(()) => client.confirm_save().await.map(|_| done),
        Err(Error::Failed(failure)) if is_optional && failure.message == not_done => {
            Ok(format!("Nothing was changed, since {not_done}."))
        }
        Err(error) => Err(error),
    }
}

/// Makes a path mean the same to every client.
fn lasting_path(path: &str) -> Result<String, Failure> {
    if without_passwords(path) != path {
        return Err(Failure::invalid("every client can read a remembered path, so it must have no password"));
    }
    let (location, options) = path.split_at(path.find('#').unwrap_or(path.len()));
    if location.contains("://") || options.contains("catalog=") {
        return Ok(path.into());
    }
    let absolute =
        std::path::absolute(location).map_err(|error| Failure::invalid(format!("{path}: {error}")))?;
    Ok(format!("{}{options}", absolute.display()))
}
