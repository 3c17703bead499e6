//! Decides which table or schema a name means. This is the only place that knows about USE, or about a dialect's own names.
//!
//! The parser resolves each name as soon as it has read it. It leaves a *full* name in the syntax tree, which means the same in every
//! session and dialect. The summary, the binder, the grants and the writes see only those, and a view is stored with them.

use std::ops::ControlFlow;

use datafusion_common::{DataFusionError, Result, plan_err};
use datafusion_sql::sqlparser::ast::{self, Ident, ObjectName, Spanned, Statement, VisitMut, VisitorMut};
use serde::{Deserialize, Serialize};
use tidewater_types::Failure;

use crate::define::INFORMATION_SCHEMA;
use crate::parse::{CATALOG, SCHEMA, as_path, control_flow, table_name};
use crate::spark::Dialect;
use crate::statement::{StatementKind, StatementSummary};
use crate::table_finder::VisibleCtes;
use crate::table_ref::{is_in_catalog, parts_of};
use crate::walk::WalkMut;

/// Spark's name for the cluster's catalog.
pub(crate) const SPARK_CATALOG: &str = "spark_catalog";
/// The default schema of an attached catalog, and Spark's name for the cluster's.
pub(crate) const DEFAULT_SCHEMA: &str = "default";
/// Spark's `global_temp.v` is the temporary view `global_temp:v`.
pub(crate) const GLOBAL_PREFIX: &str = "global_temp:";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchemaName {
    /// An attached catalog, in lower case, or `None` for the cluster's own.
    pub catalog: Option<String>,
    /// The cluster's default schema has none, and its others have one, in lower case.
    pub levels: Vec<String>,
}

/// All that the meaning of a name depends on, apart from the dialect. Its lists are in lower case.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionNames {
    /// What USE has chosen.
    pub current: SchemaName,
    pub catalogs: Vec<String>,
    /// The names of `--table`.
    pub given: Vec<String>,
    /// The temporary tables and views. They matter only outside the default schema.
    pub temporary: Vec<String>,
}

/// Where a table is.
#[derive(PartialEq)]
enum Place {
    /// The session knows it by the name as it is written, whichever schema is current.
    Session,
    GlobalView,
    Schema(SchemaName),
}

/// Resolves the names of one statement.
pub(crate) struct NameResolver<'a> {
    session: &'a SessionNames,
    dialect: Dialect,
    /// The keys of the tables that have been named with the default schema.
    pub named_in_public: Vec<String>,
    /// The keys of the tables that are in another catalog than the cluster's.
    pub named_in_catalogs: Vec<String>,
    /// Each name that is no longer as it was written. It has the span of what was written.
    pub completed: Vec<ObjectName>,
    /// A name that only the session knows, and that another would look for in another schema than the current one.
    pub misleading: Option<ObjectName>,
}

impl SchemaName {
    /// An attached catalog alone stands for its default schema.
    pub(crate) fn or_default(mut self) -> Self {
        if self.catalog.is_some() && self.levels.is_empty() {
            self.levels.push(DEFAULT_SCHEMA.into());
        }
        self
    }

    fn parts(&self) -> Vec<&str> {
        let default = self.levels.is_empty().then_some(SCHEMA);
        let levels = self.levels.iter().map(String::as_str).chain(default);
        [self.catalog.as_deref().unwrap_or(CATALOG)].into_iter().chain(levels).collect()
    }
}

impl std::fmt::Display for SchemaName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.parts()[usize::from(self.catalog.is_none())..].join("."))
    }
}

impl SessionNames {
    /// Takes the names and the locations of `--catalog` and of `--table`.
    pub fn new(catalogs: &[(String, String)], tables: &[(String, String)]) -> Self {
        let names = |given: &[(String, String)]| given.iter().map(|(name, _)| name.to_lowercase()).collect();
        Self { catalogs: names(catalogs), given: names(tables), ..Self::default() }
    }

    /// Parses a statement, and goes to the schema that it may choose.
    pub fn follow(&mut self, sql: &str) -> Result<StatementSummary, Failure> {
        let summary = crate::summarize(sql, self)?;
        if let StatementKind::Use(schema) = &summary.kind {
            self.current = schema.clone();
        }
        Ok(summary)
    }

    /// The session in which a stored definition is read.
    fn of_definitions(&self) -> Self {
        Self { catalogs: self.catalogs.clone(), ..Self::default() }
    }
}

impl<'a> NameResolver<'a> {
    pub fn new(session: &'a SessionNames, dialect: Dialect) -> Self {
        Self {
            session,
            dialect,
            named_in_public: Vec::new(),
            named_in_catalogs: Vec::new(),
            completed: Vec::new(),
            misleading: None,
        }
    }

    pub fn current(&self) -> &SchemaName {
        &self.session.current
    }

    /// Returns the catalog that a word is the name of, as [`SchemaName::catalog`].
    fn catalog(&self, word: &str) -> Option<Option<String>> {
        let word = word.to_lowercase();
        match word == CATALOG || self.dialect.is_spark() && word == SPARK_CATALOG {
            true => Some(None),
            false => self.session.catalogs.contains(&word).then_some(Some(word)),
        }
    }

    /// Takes the parts of a schema's name. Several may start with a catalog, and the client refuses one that is not attached.
    pub fn schema(&self, parts: &[String]) -> Result<SchemaName> {
        let (catalog, levels) = match (parts, &self.current().catalog) {
            ([first, levels @ ..], current) if !levels.is_empty() => match self.catalog(first) {
                Some(catalog) => (catalog, levels),
                None if current.is_none() => (Some(first.to_lowercase()), levels),
                None => (current.clone(), parts),
            },
            (_, current) => (current.clone(), parts),
        };
        let levels = match (&catalog, levels) {
            (Some(_), _) => levels.to_vec(),
            (None, [name]) => {
                let name = name.to_lowercase();
                let is_default = name == SCHEMA || self.dialect.is_spark() && name == DEFAULT_SCHEMA;
                Vec::from_iter((!is_default).then_some(name))
            }
            (None, _) => {
                return plan_err!(
                    "there is no schema {}: a table's name in the catalog {CATALOG} has at most three parts",
                    parts.join(".")
                );
            }
        };
        Ok(SchemaName { catalog, levels })
    }

    /// Like [`Self::schema`], where one word may also be a whole catalog, which then has no levels.
    pub fn catalog_or_schema(&self, parts: &[String]) -> Result<SchemaName> {
        match parts {
            [word] if let Some(catalog) = self.catalog(word) => {
                Ok(SchemaName { catalog, levels: Vec::new() })
            }
            _ => self.schema(parts),
        }
    }

    /// The schema that USE chooses. Spark stays in its schema if the statement names only the current catalog.
    pub fn used(&self, parts: &[String]) -> Result<SchemaName> {
        match parts {
            [word]
                if self.dialect.is_spark()
                    && self.catalog(word).as_ref() == Some(&self.current().catalog) =>
            {
                Ok(self.current().clone())
            }
            _ => self.catalog_or_schema(parts).map(SchemaName::or_default),
        }
    }

    fn place(&self, name: &ObjectName) -> Result<Place> {
        let parts = Vec::from_iter(parts_of(name).iter().map(|part| part.value.clone()));
        let Some((table, qualifier)) = parts.split_last() else {
            return plan_err!("{name} is not a table's name");
        };
        let lower = Vec::from_iter(qualifier.iter().map(|part| part.to_lowercase()));
        let schema = match &lower[..] {
            [first] if self.dialect.is_spark() && GLOBAL_PREFIX.strip_suffix(':') == Some(first) => {
                return Ok(Place::GlobalView);
            }
            _ if self.session.given.contains(&parts.join(".").to_lowercase()) => return Ok(Place::Session),
            [] if self.session.temporary.contains(&table.to_lowercase()) => return Ok(Place::Session),
            [] => self.current().clone(),
            [first] if first == INFORMATION_SCHEMA => SchemaName { catalog: None, levels: lower },
            [first] if self.dialect.is_spark() && first != CATALOG && self.catalog(first).is_some() => {
                return plan_err!("{first} is a catalog, so the name {name} lacks its schema");
            }
            _ => self.schema(qualifier)?,
        };
        // Such a table would have the key of one in that catalog.
        if let (None, [level]) = (&schema.catalog, &schema.levels[..])
            && self.session.catalogs.contains(level)
            && table.contains('.')
        {
            return plan_err!(
                "{level} is also a catalog, so the last part of the name {name} cannot have a dot"
            );
        }
        Ok(Place::Schema(schema))
    }

    /// Makes a table's name a full one.
    pub fn complete(&mut self, name: &mut ObjectName) -> Result<()> {
        if as_path(name).is_some() {
            return Ok(());
        }
        let place = self.place(name)?;
        let stored = NameResolver::new(&self.session.of_definitions(), Dialect::Tidewater).place(name).ok();
        match place {
            _ if stored.as_ref() == Some(&place) => return Ok(()),
            Place::Session => {
                let elsewhere =
                    SessionNames { current: self.current().clone(), ..self.session.of_definitions() };
                if NameResolver::new(&elsewhere, Dialect::Tidewater).place(name).ok() != stored {
                    self.misleading = Some(name.clone());
                }
                return Ok(());
            }
            Place::GlobalView => {
                qualify(name, &[]);
                if let ast::ObjectNamePart::Identifier(view) = &mut name.0[0] {
                    view.value.insert_str(0, GLOBAL_PREFIX);
                    view.quote_style = Some('"');
                }
            }
            Place::Schema(schema) => qualify(name, &schema.parts()),
        }
        self.completed.push(name.clone());
        Ok(())
    }

    /// Completes the name of a table that the statement reads or changes, and returns its key.
    pub fn table(&mut self, name: &mut ObjectName) -> Result<String> {
        self.complete(name)?;
        let key = table_name(name)?;
        if is_in_catalog(name) {
            self.named_in_catalogs.push(key.clone());
        } else if parts_of(name).len() > 1 && crate::parse::schema_of(name).is_none() {
            self.named_in_public.push(key.clone());
        }
        Ok(key)
    }

    /// Whether a name is neither that of a `--table` nor in an attached catalog.
    pub fn is_of_cluster(&mut self, mut name: ObjectName) -> Result<bool> {
        let joined = crate::TableName::from_key(&self.table(&mut name)?).joined();
        Ok(!is_in_catalog(&name) && !self.session.given.contains(&joined.to_lowercase()))
    }

    /// Completes the name of every table in a statement or a query.
    pub fn resolve(&mut self, syntax: &mut impl VisitMut) -> Result<()> {
        let definitions = self.session.of_definitions();
        let mut walker = Walker {
            in_views: NameResolver::new(&definitions, Dialect::Tidewater),
            own: self,
            ctes: VisibleCtes::default(),
            outside_views: Vec::new(),
        };
        syntax.walk_mut(&mut walker).break_value().map_or(Ok(()), Err)?;
        let Walker { in_views, .. } = walker;
        self.named_in_public.extend(in_views.named_in_public);
        self.named_in_catalogs.extend(in_views.named_in_catalogs);
        Ok(())
    }
}

/// Puts these parts in the place of those before the table's own. Each part gets the span of the whole name.
fn qualify(name: &mut ObjectName, qualifier: &[&str]) {
    let (span, own) = (name.span(), parts_of(name).len() - 1);
    let qualifier = qualifier.iter().map(|part| Ident::with_quote('"', *part));
    name.0.splice(..own, qualifier.map(ast::ObjectNamePart::Identifier));
    for part in &mut name.0 {
        if let ast::ObjectNamePart::Identifier(part) = part {
            part.span = span;
        }
    }
}

struct Walker<'r, 'a, 'b> {
    own: &'r mut NameResolver<'a>,
    /// A view's text has full names, and sees none of the statement's CTEs.
    in_views: NameResolver<'b>,
    ctes: VisibleCtes,
    /// For each view that is being visited, the CTEs that are visible around it.
    outside_views: Vec<VisibleCtes>,
}

impl Walker<'_, '_, '_> {
    fn table(&mut self, name: &mut ObjectName) -> Result<()> {
        if self.outside_views.is_empty() {
            return self.own.table(name).map(drop);
        }
        self.in_views.table(name)?;
        // With a schema, no later step can take it for a CTE.
        if name.0.len() == 1 && as_path(name).is_none() {
            qualify(name, &[SCHEMA]);
        }
        Ok(())
    }
}

impl VisitorMut for Walker<'_, '_, '_> {
    type Break = DataFusionError;

    fn pre_visit_statement(&mut self, statement: &mut Statement) -> ControlFlow<Self::Break> {
        control_flow(match statement {
            Statement::Insert(ast::Insert { table: ast::TableObject::TableName(name), .. })
            | Statement::CreateTable(ast::CreateTable { name, temporary: false, .. })
            | Statement::OptimizeTable { name, .. }
            | Statement::ExplainTable { table_name: name, .. } => self.table(name),
            Statement::Drop { names, .. } => names.iter_mut().try_for_each(|name| self.table(name)),
            Statement::Truncate(it) => it.table_names.iter_mut().try_for_each(|it| self.table(&mut it.name)),
            _ => Ok(()),
        })
    }

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        if crate::expand::is_view(query) {
            self.outside_views.push(std::mem::take(&mut self.ctes));
        }
        control_flow(self.ctes.enter(query))
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        self.ctes.leave();
        if crate::expand::is_view(query) {
            self.ctes = self.outside_views.pop().expect("the view has been entered");
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> ControlFlow<Self::Break> {
        control_flow(match factor {
            ast::TableFactor::Table { name, args: None, .. } if !self.ctes.contains(name) => self.table(name),
            _ => crate::partitions::change_argument(factor, |name| self.table(name)),
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{Definition, NameAction};

    use super::*;
    use crate::SparkSession;

    /// Runs a script's USE statements in a session that has the catalog `lake`, the `--table` `given` and the temporary table `tmp`.
    fn last_summary(is_spark: bool, script: &str) -> Result<StatementSummary, Failure> {
        let named = |name: &str| [(name.into(), String::new())];
        let mut names = SessionNames::new(&named("lake"), &named("given"));
        names.temporary.push("tmp".into());
        let mut follow = |sql: &str| match is_spark {
            true => names.follow(&SparkSession::default().translate_alone(sql)?),
            false => names.follow(sql),
        };
        script.split(';').map(&mut follow).reduce(Result::and).unwrap()
    }

    #[test]
    fn every_statement_finds_a_name_in_the_same_place() {
        let statements = [
            "SELECT 1 FROM ?",
            "SELECT 1 FROM partitions(?)",
            "INSERT INTO ? SELECT 1",
            "INSERT OVERWRITE ? SELECT 1",
            "DELETE FROM ?",
            "UPDATE ? SET n = 1",
            "MERGE INTO ? AS t USING (SELECT 1) AS s ON true WHEN MATCHED THEN DELETE",
            "TRUNCATE TABLE ?",
            "OPTIMIZE ?",
            "VACUUM ?",
            "DESCRIBE ?",
            "CREATE TABLE ? AS SELECT 1",
            "CREATE VIEW ? AS SELECT 1",
            "ALTER TABLE ? ADD COLUMNS (n INT)",
            "ALTER TABLE ? RENAME TO other",
            "COMMENT ON TABLE ? IS 'x'",
            "DROP TABLE ?",
            "DROP VIEW ?",
        ];
        for (uses, name, own, of_spark) in [
            ("", "default.t", "default.t", "t"),
            ("", "tidewater.default.t", "default.t", "t"),
            ("", "spark_catalog.s.t", "spark_catalog.s.t", "s.t"),
            ("USE s;", "t", "s.t", "s.t"),
            ("USE s;", "given", "given", "given"),
            ("USE s; USE tidewater;", "t", "t", "s.t"),
            ("USE lake;", "t", "lake.default.t", "lake.default.t"),
            ("USE lake;", "tmp", "tmp", "tmp"),
            ("USE lake;", "default.t", "lake.default.t", "lake.default.t"),
            ("USE lake;", "spark_catalog.s.t", "lake.spark_catalog.s.t", "s.t"),
            ("USE lake.db;", "Other.T", "lake.Other.T", "lake.Other.T"),
            ("USE lake.db; USE default;", "t", "lake.default.t", "lake.default.t"),
            ("USE lake.db; USE lake;", "t", "lake.default.t", "lake.db.t"),
            ("USE lake.db;", "information_schema.t", "information_schema.t", "information_schema.t"),
        ] {
            for (statement, is_spark) in statements.iter().flat_map(|it| [(it, false), (it, true)]) {
                let script = uses.to_owned() + &statement.replace('?', name);
                let summary = last_summary(is_spark, &script).unwrap();
                let key = summary.kind.target().unwrap_or_else(|| &summary.tables[0]);
                assert_eq!(key, if is_spark { of_spark } else { own }, "{script}");
            }
        }
    }

    #[test]
    fn a_name_with_two_meanings_or_none_is_refused() {
        for (is_spark, script, words) in [
            (false, "SHOW TABLES IN tidewater.lake.night", "at most three parts"),
            (false, "SELECT 1 FROM tidewater.lake.\"db.t\"", "cannot have a dot"),
            (false, "USE s; CREATE VIEW v AS SELECT 1 FROM given", "a later reader"),
            (true, "DROP TABLE spark_catalog.t", "lacks its schema"),
        ] {
            let refusal = last_summary(is_spark, script).unwrap_err();
            assert!(refusal.message.contains(words), "{script}: {refusal}");
        }
    }

    #[test]
    fn a_view_is_stored_with_full_names() {
        let script =
            "USE s; CREATE VIEW v AS WITH c AS (FROM t) FROM c, a.t, t VERSION AS OF 1, 'p', partitions(t)";
        let StatementKind::Define { change, .. } = last_summary(false, script).unwrap().kind else {
            panic!()
        };
        let text = "WITH c AS (FROM ?) FROM c, a.t, ? VERSION AS OF 1, 'p', partitions(?)";
        let definition = Definition::View(text.replace('?', r#""tidewater"."s".t"#));
        assert_eq!(change.action, NameAction::Define { definition, replaces: false });
    }
}
