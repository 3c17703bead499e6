//! Resolves a statement's names, and opens its cluster tables, all at one version of the catalog.
//!
//! A view or a macro may bring in more names. The leader is then asked about all of them again, and its last answer
//! alone decides what the statement means.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::environment::{QueryEnvironment, columns_of};
use futures::{StreamExt, TryStreamExt};
use tidewater_control::protocol::{CatalogEntry, CatalogVersion, is_same_name};
use tidewater_sql::{PARTITION_COLUMN_KEY, SparkView, StatementKind, TableName, TableRef};
use tidewater_types::{
    Alteration, Definition, Failure, NameAction, NameChange, NameScope, Namespace, ObjectKind, TableState,
};

use super::{CheckedQuery, QueryTable};
use crate::names::{self, Access, NewName, Resolver, information_view};
use crate::target::TargetTable;
use crate::{Client, PathAccess, Result, TableSnapshot, no_table};

const MAX_DEPTH: usize = 64;
const MAX_CONCURRENT_OPENS: usize = 4;
/// How often the names are resolved again because a table was replaced before it could be opened.
const MAX_RESOLUTIONS: usize = 100;

type OpenTables = BTreeMap<(String, TableState), Arc<TableSnapshot>>;

fn is_a_view(name: &TableName) -> Failure {
    Failure::invalid(format!("\"{name}\" is a view: change it with CREATE OR REPLACE VIEW, or DROP VIEW"))
        .for_now()
}

impl CheckedQuery {
    /// Says which of the statement's tables have paths, as far as their names have been resolved.
    pub(super) fn locate_tables(&mut self) -> Result<()> {
        self.check_grants()?;
        for key in &self.summary.named_in_catalogs {
            let name = TableName::from_key(TableRef::split_moment(key).0);
            if self.given_path(&name)?.is_none() {
                self.environment.require_catalog(key.split('.').next().unwrap_or_default())?;
            }
        }
        self.lake_path = match (self.kind(), self.target_name()) {
            (StatementKind::Define { .. }, _) | (_, None) => None,
            (StatementKind::DefineInCatalog { .. }, Some(name)) => {
                self.environment.require_catalog(name.schema.as_deref().unwrap_or(tidewater_sql::SCHEMA))?;
                Some(self.given_path(&name)?.unwrap_or(name.joined()))
            }
            (StatementKind::CreateTable { .. }, Some(name)) => {
                let named = if self.summary.is_temporary { None } else { self.path_of(&name)? };
                self.path_to_create(&name, named)?
            }
            (StatementKind::DropTable { .. }, Some(name)) => self.given_path(&name)?,
            (_, Some(name)) => self.path_of(&name)?,
        };
        if let (StatementKind::DropTable { name, must_exist }, Some(_)) =
            (self.kind().clone(), &self.lake_path)
        {
            self.summary.kind = StatementKind::Alter { name, alteration: Alteration::Drop { must_exist } };
        }
        let table = |key: &String| {
            let path = match TableRef::from_key(key) {
                TableRef::Path(path) => self.environment.require(PathAccess::Any).map(|()| Some(path))?,
                TableRef::Name(name) => self.path_of(&name)?,
            };
            let path = path.map(|path| self.path_as_of(path, TableRef::split_moment(key).1)).transpose()?;
            Ok(path.map_or(QueryTable::Cluster(None), QueryTable::Path))
        };
        self.tables = self.summary.tables.iter().map(table).collect::<Result<_, Failure>>()?;
        Ok(())
    }

    fn check_grants(&self) -> Result<(), Failure> {
        if self.environment.grants.is_none() {
            return Ok(());
        }
        if let StatementKind::Define { change, .. } | StatementKind::DefineInCatalog { change, .. } =
            self.kind()
        {
            match &change.action {
                action if action.kind().namespace() != Namespace::Relations => {
                    return Err(Failure::invalid(
                        "this user may use only its schemas, and not create or drop a schema or a macro",
                    ));
                }
                NameAction::Rename { to } => {
                    self.environment.check_access(&TableName::from_key(to), Access::Write)?
                }
                _ => {}
            }
        }
        self.target_name().map_or(Ok(()), |name| self.environment.check_access(&name, Access::Write))?;
        self.summary.tables.iter().try_for_each(|key| match TableRef::from_key(key) {
            TableRef::Name(name) => self.environment.check_access(&name, Access::Read),
            TableRef::Path(_) => self.environment.require(PathAccess::Any),
        })
    }

    pub(super) fn given_path(&self, name: &TableName) -> Result<Option<String>, Failure> {
        self.environment.given_path(name)
    }

    fn path_of(&self, name: &TableName) -> Result<Option<String>, Failure> {
        if let Some(path) = self.given_path(name)? {
            return Ok(Some(path));
        }
        match self.names.find(&name.joined())? {
            Some((_, CatalogEntry::Defined(Definition::Location(path)))) => {
                self.environment.require(PathAccess::Remembered)?;
                Ok(Some(
                    match self.target_name().is_some_and(|it| is_same_name(&it.joined(), &name.joined())) {
                        true => tidewater_sql::with_rules_of(&self.sql, path),
                        false => tidewater_sql::read_with_rules_of(&self.sql, path),
                    },
                ))
            }
            _ => Ok(None),
        }
    }

    /// The table or view that the statement creates, changes or drops.
    pub(super) fn target_name(&self) -> Option<TableName> {
        match self.kind() {
            StatementKind::Define { change, .. }
                if change.action.kind().namespace() != Namespace::Relations =>
            {
                None
            }
            kind => kind.target().map(TableName::from_key),
        }
    }

    /// The tables that it reads by names which no `--table` has.
    fn catalog_reads(&self) -> Result<Vec<TableName>, Failure> {
        let mut names = Vec::new();
        for key in &self.summary.tables {
            if let TableRef::Name(name) = TableRef::from_key(key)
                && self.given_path(&name)?.is_none()
            {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// All that the leader must be asked about, for the statement as far as it has been expanded.
    fn wanted_names(&self) -> Result<Vec<String>, Failure> {
        let mut tables = self.catalog_reads()?;
        if let Some(target) = self.target_name()
            && self.given_path(&target)?.is_none()
        {
            tables.push(target);
        }
        if let StatementKind::Define {
            change: NameChange { action: NameAction::Rename { to }, .. }, ..
        } = self.kind()
        {
            tables.push(TableName::from_key(to));
        }
        let saved = self.environment.save.iter().flat_map(|name| Resolver::readings_of(name));
        let saved = saved.chain(self.environment.saved_name_after_use());
        Ok(tables.iter().map(TableName::joined).chain(self.summary.calls.clone()).chain(saved).collect())
    }

    /// Resolves the names in what the user gave, whatever they meant before. Afterwards, each table has a path or is
    /// the cluster's own. Binding does this too.
    pub async fn resolve_names(&mut self, client: Option<&Client>) -> Result<()> {
        let Some(client) = client else {
            return match self.kind() {
                StatementKind::Define { .. } => {
                    Err(Failure::invalid("this statement needs --cluster").into())
                }
                kind if kind.target().is_some() && self.lake_path.is_none() => {
                    Err(Failure::invalid("a statement that changes a table needs --cluster").into())
                }
                _ => Ok(()),
            };
        };
        if self.summary.is_temporary
            && let Some(schema) = &self.environment.temporary
        {
            schema.open(client).await?;
        }
        self.names = Resolver::new(&self.environment);
        while !self.expand(client).await? {}
        self.restate_alteration().await?;
        self.find_target()
    }

    /// Puts the views and macros in their place. Returns false if one of them was redefined meanwhile.
    async fn expand(&mut self, client: &Client) -> Result<bool> {
        self.summary = self.given_summary.clone();
        self.expanded = self.sql.clone();
        self.definitions.clear();
        for _ in 0..=MAX_DEPTH {
            self.names.learn(client, self.wanted_names()?).await?;
            self.check_lasting()?;
            self.locate_tables()?;
            if let Some((key, _)) =
                self.sources().find(|(key, path)| path.is_none() && TableRef::split_moment(key).1.is_some())
            {
                return Err(Failure::invalid(format!(
                    "{key}: only a Delta or an Iceberg table has earlier versions"
                ))
                .into());
            }
            for ((namespace, key), used) in &self.definitions {
                if self.definition(*namespace, key)? != Some(used) {
                    return Ok(false);
                }
            }
            let expansions = self.next_expansions(client).await?;
            if expansions.is_empty() {
                return Ok(true);
            }
            self.expanded =
                self.planner.expand(self.expanded.clone(), self.environment.names(), expansions).await?;
            let next = self.planner.summarize(&self.expanded, self.environment.names()).await?;
            // A definition is stored without the views that it reads.
            self.summary = tidewater_sql::StatementSummary { kind: self.kind().clone(), ..next };
        }
        let message =
            format!("views or macros refer to themselves, or are nested more than {MAX_DEPTH} deep");
        Err(Failure::invalid(message).into())
    }

    /// A temporary table is in no schema, so `public.t` must never mean one.
    fn check_lasting(&self) -> Result<(), Failure> {
        for name in &self.summary.named_in_public {
            let found = self.names.find(&TableName::from_key(name).joined())?;
            if found.is_some_and(|(stored, _)| self.names.is_temporary(stored)) {
                return Err(Failure::invalid(format!(
                    "\"{name}\" is temporary, and hides public.{name}: leave out the schema, or rename the temporary one"
                )));
            }
        }
        Ok(())
    }

    /// Returns the macro of this name, or the view with this key.
    fn definition(&self, namespace: Namespace, key: &str) -> Result<Option<&Definition>, Failure> {
        if namespace == Namespace::Macros {
            return Ok(self.names.find_macro(key));
        }
        Ok(match self.names.find(&TableName::from_key(key).joined())? {
            Some((_, CatalogEntry::Defined(view @ Definition::View(_)))) => Some(view),
            _ => None,
        })
    }

    /// Returns the views and macros that the statement names now, and notes that it uses them.
    async fn next_expansions(&mut self, client: &Client) -> Result<Vec<(String, Definition)>> {
        let mut expansions = Vec::new();
        let mut keys =
            BTreeSet::from_iter(self.summary.calls.iter().map(|it| (Namespace::Macros, it.clone())));
        for name in self.catalog_reads()? {
            if let (StatementKind::Define { .. }, Some(target)) = (self.kind(), self.target_name())
                && is_same_name(&name.joined(), &target.joined())
            {
                return Err(Failure::invalid(format!("the view \"{target}\" would read itself")).into());
            }
            if matches!(self.kind(), StatementKind::Insert { .. } | StatementKind::Change { .. })
                && self.target_name().as_ref() == Some(&name)
                && self.definition(Namespace::Relations, &name.to_string())?.is_some()
            {
                return Err(is_a_view(&name).into());
            }
            match information_view(&name, &self.environment, client, &self.planner.renewed()).await? {
                Some((text, rows)) => {
                    self.listed_rows.insert(name.name.to_lowercase(), rows);
                    expansions.push((name.to_string(), Definition::View(text)));
                }
                None => _ = keys.insert((Namespace::Relations, name.to_string())),
            }
        }
        for (namespace, key) in keys {
            if let Some(definition) = self.definition(namespace, &key)?.cloned() {
                expansions.push((key.clone(), definition.clone()));
                self.definitions.insert((namespace, key), definition);
            }
        }
        Ok(expansions)
    }

    /// Finds the cluster's table that the statement changes or saves to, if there is one.
    fn find_target(&mut self) -> Result<()> {
        self.target = None;
        if let (None, Some(argument)) = (self.kind().target(), &self.environment.save) {
            if let Some(in_use) = self.environment.saved_name_after_use()
                && let Some((stored, _)) = self.names.find(&in_use)?
            {
                return Err(Failure::invalid(format!(
                    "--save does not follow USE, and the script's {argument} is \"{stored}\": give --save {stored} or --save public.{argument}"
                ))
                .for_now()
                .into());
            }
            self.saved_as = Some(self.names.name_for_save(argument)?);
        }
        let Some(given) = self.target_name() else { return Ok(()) };
        if matches!(self.kind(), StatementKind::Define { .. } | StatementKind::DefineInCatalog { .. })
            || self.lake_path.is_some() && self.given_path(&given)?.is_some()
        {
            return Ok(());
        }
        let found = self.names.find_target(&given)?;
        let NewName { name, scope } = match (found, self.kind()) {
            _ if self.lake_path.is_some() => return Ok(()),
            (Some((_, CatalogEntry::Defined(Definition::View(_)))), _) => {
                return Err(is_a_view(&given).into());
            }
            (Some((_, CatalogEntry::Defined(_))), StatementKind::DropTable { name, must_exist }) => {
                let action = NameAction::Drop { kind: ObjectKind::Table, cascades: false };
                let change = NameChange { name: name.clone(), action };
                self.summary.kind = StatementKind::Define { change, is_optional: !must_exist };
                return Ok(());
            }
            (_, StatementKind::CreateTable { .. }) => {
                self.environment.name_for_new(&self.names, &given, self.summary.is_temporary)?
            }
            (found, _) => NewName {
                name: found.map_or(given.joined(), |(stored, _)| stored.into()),
                scope: NameScope::Either,
            },
        };
        let version = match found {
            Some((_, CatalogEntry::Table(state))) => Some(CatalogVersion(state.version)),
            _ => None,
        };
        self.target = Some(TargetTable { name, scope, version });
        Ok(())
    }

    /// Refuses an overwrite or a TRUNCATE whose PARTITION does not fit the columns that its cluster table was partitioned by.
    pub(super) fn check_partition_clause(&self) -> Result<(), Failure> {
        let Some(table) = self.changed_snapshot() else { return Ok(()) };
        let marked = crate::written_types::with_partition_marks(&table.schema());
        let columns = marked.fields().iter().filter(|it| it.metadata().contains_key(PARTITION_COLUMN_KEY));
        let clause = &self.summary.partition_clause;
        match &Vec::from_iter(columns.map(|it| it.name().clone()))[..] {
            // Only the clause says what the partitions of such a table are, as for dbt's models.
            [] if clause.is_dynamic => Ok(()),
            columns => clause.check(columns),
        }
    }

    /// Opens the tables that the names have been resolved to. Returns false if the name of the table to change has
    /// come to mean another path, so that binding must start again.
    ///
    /// The table to change is read no later than any other. A commit checks only that table, so a statement must never
    /// judge its new rows by an older state of the others.
    pub(super) async fn open_tables(&mut self, client: Option<&Client>) -> Result<bool> {
        let lake_path = self.lake_path.clone();
        if let (Some(path), StatementKind::Insert { .. } | StatementKind::Change { .. }) =
            (&lake_path, self.kind())
        {
            self.planner.open_target(path, &self.environment.allowed).await?;
            self.resolve_names(client).await?;
        }
        let Some(client) = client else {
            return self.cluster_table().map_or(Ok(true), |name| Err(no_table(name)));
        };
        let mut opened = OpenTables::new();
        for _ in 0..MAX_RESOLUTIONS {
            if self.lake_path != lake_path {
                return Ok(false);
            }
            if self.open_snapshots(client, &mut opened).await? {
                return Ok(true);
            }
            self.resolve_names(Some(client)).await?;
        }
        Err(Failure::data("the statement's tables are replaced faster than they can be opened: run it again")
            .into())
    }

    /// Opens each cluster table as it was when the names were resolved. Returns false if one has been purged since.
    /// `opened` has the snapshots of earlier tries, so that each try has less to do than the one before.
    async fn open_snapshots(&mut self, client: &Client, opened: &mut OpenTables) -> Result<bool> {
        let mut wanted = BTreeMap::new();
        for (position, (key, _)) in self.sources().enumerate().filter(|(_, (_, path))| path.is_none()) {
            let name = TableName::from_key(key).joined();
            let Some((stored, CatalogEntry::Table(state))) = self.names.find(&name)? else {
                return Err(no_table(&name));
            };
            wanted.insert(position, (stored.to_owned(), state));
        }
        let missing =
            BTreeSet::from_iter(wanted.values().filter(|table| !opened.contains_key(table)).cloned());
        let open = |table: (String, TableState)| async move {
            let snapshot = TableSnapshot::open_at(client, &table.0, table.1).await;
            snapshot.map(|snapshot| Some((table, Arc::new(snapshot?))))
        };
        let opening = futures::stream::iter(missing).map(open).buffer_unordered(MAX_CONCURRENT_OPENS);
        opened.extend(opening.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if !wanted.values().all(|table| opened.contains_key(table)) {
            return Ok(false);
        }
        for (position, table) in wanted {
            self.tables[position] = QueryTable::Cluster(opened.get(&table).cloned());
        }
        Ok(true)
    }

    /// Carries out a statement such as CREATE VIEW, and says what happened.
    pub(super) async fn apply_definition(&self, client: &Client) -> Result<Option<String>> {
        let StatementKind::Define { change, is_optional } = self.kind() else { return Ok(None) };
        let is_temporary = self.summary.is_temporary;
        let mut change = change.clone();
        if let NameAction::Define { definition: Definition::View(text), .. } = &mut change.action
            && let Some(view) = SparkView::of(text, !is_temporary)
            && let Some(listed) = self.with_columns_listed(&view, client).await?
        {
            *text = listed;
        } else if let NameAction::Define { definition: Definition::Location(path), .. } = &mut change.action
            && !self.sql.contains(tidewater_sql::AS_REMEMBERED)
        {
            *path = tidewater_sql::unambiguous(path);
            if self.do_dialects_differ_on(path).await {
                // With any option, it is not taken for a path that the Spark dialect may have remembered.
                *path += "#format=parquet";
            }
        }
        names::apply(change, *is_optional, is_temporary, None, &self.names, &self.environment, client)
            .await
            .map(Some)
    }

    async fn do_dialects_differ_on(&self, path: &str) -> bool {
        if path.contains('#') {
            return false;
        }
        let described = self
            .planner
            .renewed()
            .describe_path(&format!("{path}#rules=both"), &self.environment.allowed)
            .await;
        described.is_err_and(|it| it.to_string().contains(tidewater_datasource::RULES_DIFFER))
    }

    /// Returns `None` if two of the columns have one name, which Spark does not allow in a view.
    async fn with_columns_listed(&self, view: &SparkView<'_>, client: &Client) -> Result<Option<String>> {
        let environment = QueryEnvironment { only_describes: true, save: None, ..self.environment.clone() };
        let describe = |sql| columns_of(sql, environment.clone(), client, self.planner.renewed());
        let columns = match view.renamed_query() {
            Some(query) => describe(query).await?,
            None => self.result_schema()?,
        };
        let names = || columns.fields().iter().map(|it| it.name());
        let listed = view.selecting(columns.fields(), self.result_schema()?.fields());
        // A result numbers a name that is repeated.
        let may_repeat = |name: &String| {
            let numbered = name.rsplit_once('_').filter(|(_, number)| number.parse::<u32>().is_ok());
            numbered.is_some_and(|(stem, _)| names().any(|it| is_same_name(it, stem)))
        };
        match names().any(may_repeat) {
            true => match describe(listed.clone()).await {
                Err(crate::Error::Failed(it)) if it.kind == tidewater_types::FailureKind::Invalid => Ok(None),
                described => described.map(|_| Some(listed)),
            },
            false => Ok(Some(listed)),
        }
    }
}
