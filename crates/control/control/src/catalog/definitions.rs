//! Views, remembered paths, macros and schemas, and the command that changes names.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_types::format::FormatVersion;
use tidewater_types::{
    ByteCount, Definition, Failure, FailureKind, JobId, NameAction, NameChange, NameScope, Namespace,
    ObjectKind, TEMPORARY_PREFIX,
};

use super::{Catalog, refusal};
use crate::names::{CatalogExcerpt, NameLookup, is_same_name, prefix_of};
use crate::protocol::{ClientReply, NameRequest};

/// The limit on all definitions together, which must fit in one reply. Like the next, it is part of format version 12.
const MAX_SIZE: ByteCount = ByteCount::mib(3);
/// The memory that a string is counted as, besides its text.
const STRING_BYTES: usize = 48;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Definitions(BTreeMap<(Namespace, String), Definition>);

impl Definitions {
    /// Returns those that have one of these names, in any case, or all of them.
    pub fn matching(&self, names: Option<&[String]>) -> Vec<(String, Definition)> {
        let names = names.map(|names| BTreeSet::from_iter(names.iter().map(|name| name.to_lowercase())));
        let is_wanted = |name: &String| names.as_ref().is_none_or(|it| it.contains(&name.to_lowercase()));
        let wanted = self.0.iter().filter(|((_, name), _)| is_wanted(name));
        wanted.map(|((_, name), definition)| (name.clone(), definition.clone())).collect()
    }

    pub fn footprint(&self) -> ByteCount {
        self.0.iter().map(|((_, name), definition)| footprint(name, definition)).sum()
    }

    /// Fails if a view or a remembered path has the name that a cluster table is to get.
    pub fn check_unused(&self, name: &str) -> Result<(), Failure> {
        let mut relations = self.0.iter().filter(|(key, _)| key.0 == Namespace::Relations);
        let same = relations.find(|(key, _)| key.1.eq_ignore_ascii_case(name));
        same.map_or(Ok(()), |(_, definition)| Err(taken(name, definition.kind())))
    }
}

fn footprint(name: &str, definition: &Definition) -> ByteCount {
    let texts = match definition {
        Definition::View(text) | Definition::Location(text) => vec![text],
        Definition::Macro { parameters, body } => parameters.iter().chain([body]).collect(),
        Definition::Schema => Vec::new(),
    };
    let lengths = texts.into_iter().map(String::len).chain([name.len()]);
    lengths.map(|length| ByteCount((length + STRING_BYTES) as u64)).sum()
}

fn taken(name: &str, kind: ObjectKind) -> Failure {
    let word = kind.word();
    Failure::invalid(format!("\"{name}\" is a {word}, which only DROP {} removes", word.to_uppercase()))
}

impl Catalog {
    pub fn excerpt(&self, lookup: &NameLookup) -> CatalogExcerpt {
        let candidates = lookup.candidates();
        let wanted = BTreeSet::from_iter(candidates.iter().map(|name| name.to_lowercase()));
        let tables = self.tables.names().filter(|(name, _)| wanted.contains(&name.to_lowercase()));
        CatalogExcerpt {
            tables: tables.filter_map(|(name, _)| Some((name.into(), self.tables.state_of(name)?))).collect(),
            definitions: self.definitions.matching(Some(&candidates)),
        }
    }

    fn excerpt_of<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> CatalogExcerpt {
        self.excerpt(&NameLookup { session: None, names: names.into_iter().map(String::from).collect() })
    }

    /// Whether [the rules for names](crate::names) decide what an entry does. In older versions only clients apply them.
    fn checks_names(&self) -> bool {
        self.members.cluster_version() >= FormatVersion(13)
    }

    /// Fails unless a cluster table has this name, or may get it.
    pub(super) fn check_table_name(&self, name: Option<&str>, scope: NameScope) -> Result<(), Failure> {
        let Some(name) = name else { return Ok(()) };
        self.definitions.check_unused(name)?;
        if self.checks_names() && self.tables.named(name).is_none() {
            self.excerpt_of([name]).check_new(name, scope, None)?;
        }
        Ok(())
    }

    /// Creates the temporary schema of a name that is about to be given, which a client of format version 12 does not.
    pub(super) fn add_implied_schema(&mut self, name: &str) {
        if let Some(schema) = prefix_of(name).filter(|prefix| prefix.starts_with(TEMPORARY_PREFIX))
            && self.checks_names()
            && self.tables.named(name).is_none()
        {
            self.definitions.0.insert((Namespace::Schemas, schema.into()), Definition::Schema);
        }
    }

    pub(super) fn change_name(
        &mut self,
        NameRequest { id, as_of, change, scope, finishes }: NameRequest,
    ) -> ClientReply {
        if !self.jobs.knows(id) {
            if let Err(failure) = self.jobs.check_not_forgotten(id, as_of) {
                return ClientReply::Refused(failure);
            }
            let applied = match finishes {
                Some(request) => self.finish_request(request, change, scope),
                None => self.apply_name_change(change, scope),
            };
            let outcome = match applied {
                Ok(true) => Ok(()),
                Ok(false) => Err(FailureKind::Invalid),
                Err(_) => Err(FailureKind::Refused),
            };
            self.jobs.remember_change(id, self.version, outcome);
            if let Err(failure) = applied {
                return ClientReply::Refused(failure);
            }
        }
        match self.jobs.outcome(id) {
            Some(Ok(())) => ClientReply::Done,
            Some(Err(FailureKind::Invalid)) => ClientReply::NotFound,
            _ => ClientReply::Refused(refusal("nothing was changed: run the statement again to learn why")),
        }
    }

    /// A request gives its name only once, so that no retry undoes what has become of that name since.
    fn finish_request(&mut self, id: JobId, change: NameChange, scope: NameScope) -> Result<bool, Failure> {
        if self.jobs.is_published(id) {
            return Ok(true);
        }
        let is_applied = self.apply_name_change(change, scope)?;
        if is_applied {
            self.jobs.end_publication(id);
        }
        Ok(is_applied)
    }

    /// Returns false if the name is in use and should not be, or the other way round.
    fn apply_name_change(&mut self, mut change: NameChange, scope: NameScope) -> Result<bool, Failure> {
        if self.checks_names() {
            self.conform_to_rules(&mut change, scope)?;
        }
        let NameChange { name, action } = change;
        let key = (action.kind().namespace(), name.clone());
        let defined = self.definitions.0.get(&key);
        let has_rows = key.0 == Namespace::Relations && self.tables.named(&name).is_some();
        let existing = defined.map(Definition::kind).or(has_rows.then_some(ObjectKind::Table));
        match (action, existing) {
            (NameAction::Define { replaces: false, .. }, Some(_)) => return Ok(false),
            (NameAction::Define { definition, .. }, Some(kind)) if has_rows || kind != definition.kind() => {
                return Err(taken(&name, kind));
            }
            (NameAction::Define { definition, .. }, _) => {
                let replaced = defined.map_or(0, |it| footprint(&name, it).0);
                self.check_room_for_definitions(footprint(&name, &definition).0.saturating_sub(replaced))?;
                self.definitions.0.insert(key, definition);
            }
            (NameAction::Drop { kind: ObjectKind::Schema, cascades }, _)
                if existing.is_some() || name.starts_with(TEMPORARY_PREFIX) =>
            {
                self.empty_schema(&name, cascades)?;
                self.definitions.0.remove(&key);
            }
            (_, None) => return Ok(false),
            (NameAction::Drop { kind, .. }, Some(other)) if kind != other => return Err(taken(&name, other)),
            // A client asks for this when it has seen a remembered path, so this table is a newer one.
            (NameAction::Drop { .. }, _) => return Ok(self.definitions.0.remove(&key).is_some()),
            (NameAction::Rename { to }, _) => {
                if self.relation_names().any(|other| other == to) {
                    return Err(Failure::invalid(format!("\"{to}\" exists already")));
                }
                self.check_room_for_definitions(to.len().saturating_sub(name.len()) as u64)?;
                self.tables.check_room_for_name(&to)?;
                match self.definitions.0.remove(&key) {
                    Some(definition) => _ = self.definitions.0.insert((key.0, to), definition),
                    None => self.tables.rename(&name, to),
                }
            }
        }
        Ok(true)
    }

    /// Checks the name that a change gives. If a definition's name exists in another case, it takes that spelling.
    fn conform_to_rules(
        &self,
        NameChange { name, action }: &mut NameChange,
        scope: NameScope,
    ) -> Result<(), Failure> {
        match (&*action, action.kind().namespace()) {
            (NameAction::Define { .. }, Namespace::Relations) => {
                let excerpt = self.excerpt_of([name.as_str()]);
                let spellings =
                    excerpt.relations().map(|(stored, _)| stored).filter(|it| is_same_name(it, name));
                match spellings.max_by_key(|stored| stored == name) {
                    Some(stored) => *name = stored.into(),
                    None => excerpt.check_scope(name, scope)?,
                }
                Ok(())
            }
            (NameAction::Define { .. }, Namespace::Schemas) if !self.has_schema(name) => {
                let has_prefix = |it: &&str| prefix_of(it).is_some_and(|prefix| is_same_name(prefix, name));
                self.excerpt_of(self.relation_names().find(has_prefix)).check_schema_name(name)
            }
            (NameAction::Rename { to }, _) if self.relation_names().any(|it| it == name) => {
                self.excerpt_of([to.as_str()]).check_new(to, scope, Some(name))
            }
            _ => Ok(()),
        }
    }

    fn has_schema(&self, name: &str) -> bool {
        self.definitions.0.contains_key(&(Namespace::Schemas, name.into()))
    }

    fn empty_schema(&mut self, schema: &str, cascades: bool) -> Result<(), Failure> {
        let is_same = if self.checks_names() { <str as PartialEq>::eq } else { str::eq_ignore_ascii_case };
        let is_inside = |name: &&str| prefix_of(name).is_some_and(|prefix| is_same(prefix, schema));
        for name in Vec::from_iter(self.relation_names().filter(is_inside).map(String::from)) {
            if !cascades {
                return Err(Failure::invalid(format!(
                    "the schema still has {name}: add CASCADE to drop all that it has"
                )));
            }
            self.tables.drop_name(&name);
            self.definitions.0.remove(&(Namespace::Relations, name));
        }
        Ok(())
    }

    fn check_room_for_definitions(&self, more_bytes: u64) -> Result<(), Failure> {
        if more_bytes == 0 {
            return Ok(());
        }
        if self.definitions.footprint() + ByteCount(more_bytes) > MAX_SIZE {
            return Err(refusal(format!("all views and macros together may take {MAX_SIZE}: drop some")));
        }
        self.check_footprint(self.tables.footprint(0) + ByteCount(more_bytes))
    }

    fn relation_names(&self) -> impl Iterator<Item = &str> {
        let defined = self.definitions.0.keys().filter(|key| key.0 == Namespace::Relations);
        self.tables.names().map(|(name, _)| name).chain(defined.map(|key| key.1.as_str()))
    }

    pub fn temporary_schemas(&self) -> impl Iterator<Item = &str> {
        let schemas = self.definitions.0.keys().filter(|(namespace, _)| *namespace == Namespace::Schemas);
        schemas.map(|(_, name)| name.as_str()).filter(|name| name.starts_with(TEMPORARY_PREFIX))
    }

    /// Whether dropping this temporary schema would drop anything. In format version 12, only its tables' names show it.
    pub fn is_session_in_use(&self, schema: &str) -> bool {
        schema.starts_with(TEMPORARY_PREFIX)
            && (self.has_schema(schema) || self.relation_names().any(|name| prefix_of(name) == Some(schema)))
    }
}
