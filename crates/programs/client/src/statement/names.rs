//! Finds out which of a statement's names are views, macros or remembered paths, and puts their meanings in their place.

use tidewater_sql::StatementKind;
use tidewater_types::{Definition, Failure, NameAction, NameChange, Namespace, ObjectKind, TEMPORARY_PREFIX};

use super::{CheckedQuery, QueryTable};
use crate::names::{self, Listing, information_view};
use crate::table_names::{find, find_path};
use crate::target::TargetTable;
use crate::{Client, PathAccess, Result};

const MAX_DEPTH: usize = 64;

impl CheckedQuery {
    /// Says where each of the summary's tables is, as far as that is known.
    pub(super) fn locate_tables(&mut self) -> Result<()> {
        let table = |name: &String| match find_path(&self.environment.paths, name)? {
            Some(path) => Ok(QueryTable::Path(path.into())),
            None if self.summary.paths.contains(name) => {
                self.environment.require(PathAccess::Any).map(|()| QueryTable::Path(name.clone()))
            }
            None => Ok(QueryTable::Cluster(None)),
        };
        self.tables = self.summary.tables.iter().map(table).collect::<Result<_, Failure>>()?;
        Ok(())
    }

    /// Afterwards, each table has a path or is the cluster's own. Binding does this too.
    pub async fn resolve_names(&mut self, client: Option<&Client>) -> Result<()> {
        let Some(client) = client else {
            return match self.kind() {
                StatementKind::Define { .. } => {
                    Err(Failure::invalid("this statement needs --cluster").into())
                }
                _ => Ok(()),
            };
        };
        if let Some(schema) = &self.summary.new_in_schema {
            Listing::of(client, &self.environment).await?.check_schema(schema)?;
        }
        for _ in 0..MAX_DEPTH {
            let expansions = self.look_up_names(client).await?;
            if expansions.is_empty() {
                return self.locate_tables();
            }
            self.expanded = self.planner.expand(self.expanded.clone(), expansions).await?;
            let next = self.planner.summarize(&self.expanded).await?;
            let own = &mut self.summary;
            (own.tables, own.paths, own.calls) = (next.tables, next.paths, next.calls);
            own.lists_unread_target = next.lists_unread_target;
            self.locate_tables()?;
        }
        let message =
            format!("views or macros refer to themselves, or are nested more than {MAX_DEPTH} deep");
        Err(Failure::invalid(message).into())
    }

    /// Adds the remembered paths to the environment, and returns the views and macros.
    async fn look_up_names(&mut self, client: &Client) -> Result<Vec<(String, Definition)>> {
        let mut names = Vec::from_iter(self.sources().filter(|it| it.1.is_none()).map(|it| it.0.to_owned()));
        let is_defining = matches!(self.kind(), StatementKind::Define { .. });
        let target = self.kind().target().map(String::from);
        if let Some(target) = target.as_ref().filter(|_| is_defining)
            && names.iter().any(|name| name.eq_ignore_ascii_case(target))
        {
            return Err(Failure::invalid(format!("the view \"{target}\" would read itself")).into());
        }
        let target = target.filter(|_| !is_defining && !self.summary.is_temporary);
        names.extend(target.clone());
        let temporary = names.iter().filter_map(|name| self.environment.temporary_name(name));
        let wanted = Vec::from_iter(names.iter().chain(&self.summary.calls).cloned().chain(temporary));
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let found = client.definitions(Some(wanted)).await?.into_iter();
        let (relations, mut expansions): (Vec<_>, _) =
            found.partition(|(_, definition)| definition.kind().namespace() == Namespace::Relations);
        expansions.retain(|(name, it)| it.kind() == ObjectKind::Macro && self.summary.calls.contains(name));
        for name in names {
            if find_path(&self.environment.paths, &name)?.is_some() {
                continue;
            }
            let temporary = self.environment.temporary_name(&name);
            let found =
                match information_view(&name, &self.environment, client, &self.planner.renewed()).await? {
                    Some(text) => Some((name.clone(), Definition::View(text))),
                    None => match relations.iter().find(|it| Some(&it.0) == temporary.as_ref()) {
                        None => find(&relations, &name, |it| &it.0)?.cloned(),
                        temporary => temporary.cloned(),
                    },
                };
            match (found, self.kind()) {
                (Some((_, Definition::View(_))), _) if target.as_ref() == Some(&name) => {
                    let advice = "change it with CREATE OR REPLACE VIEW, or DROP VIEW";
                    return Err(Failure::invalid(format!("\"{name}\" is a view: {advice}")).into());
                }
                (Some((name, Definition::Location(_))), StatementKind::DropTable { must_exist, .. }) => {
                    let action = NameAction::Drop { kind: ObjectKind::Table, cascades: false };
                    let (change, is_optional) = (NameChange { name, action }, !must_exist);
                    self.summary.kind = StatementKind::Define { change, is_optional };
                }
                (Some((_, Definition::Location(path))), _) => {
                    self.environment.require(PathAccess::Remembered)?;
                    self.environment.paths.push((name, path));
                }
                (found, _) => expansions.extend(found.map(|(_, view)| (name, view))),
            }
        }
        Ok(expansions)
    }

    /// Finds the cluster's table that the statement changes, unless it changes none.
    pub(super) async fn find_target(&self, client: Option<&Client>) -> Result<Option<TargetTable>> {
        let is_defining = matches!(self.kind(), StatementKind::Define { .. });
        let Some(name) = self.kind().target().filter(|_| !is_defining) else { return Ok(None) };
        let may_be_temporary = self.summary.is_temporary
            || self.environment.temporary_name(name).is_some()
            || name.starts_with(TEMPORARY_PREFIX);
        let name = match client.filter(|_| may_be_temporary) {
            None => name.into(),
            Some(client) => match (Listing::of(client, &self.environment).await?, self.kind()) {
                (listing, StatementKind::CreateTable { .. }) => {
                    listing.name_for_new(name, self.summary.is_temporary)?
                }
                (listing, _) => listing.stored_name(name)?,
            },
        };
        TargetTable::find(&name, client).await.map(Some)
    }

    /// Carries out a statement such as CREATE VIEW, and says what happened.
    pub(super) async fn apply_definition(&self, client: &Client) -> Result<Option<String>> {
        let StatementKind::Define { change, is_optional } = self.kind() else { return Ok(None) };
        let is_temporary = self.summary.is_temporary;
        names::apply(change.clone(), *is_optional, is_temporary, &self.environment, client).await.map(Some)
    }
}
