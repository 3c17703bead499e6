//! The value that says whose meaning SQL has, and the marks that record it in a text.

use std::cell::Cell;
use std::ops::ControlFlow;

use datafusion_expr::Expr;
use datafusion_sql::sqlparser::ast;

use crate::walk::Walk;

/// A query that keeps its dialect is written `(query) SETTINGS tidewater_dialect = 'spark'`. A release without dialects
/// refuses that.
pub const QUERY_MARK: &str = "tidewater_dialect";
/// In a lasting view, that mark is followed by `, tidewater_time_zone = 'UTC'`.
const ZONE_MARK: &str = "tidewater_time_zone";
/// With the name of a dialect and an operation, this function lowers the operation in that dialect.
pub const IN_DIALECT: &str = "of_spark.in_dialect";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    Tidewater,
    Spark,
    /// Spark with `spark.sql.ansi.enabled=false`.
    SparkWithoutAnsi,
    /// For the operators of a statement whose parts differ in ANSI mode. A conversion that depends on the mode is refused.
    Mixed,
}

thread_local! {
    /// Like the time zone, it is read by nearly every rule, so it is kept with the planning thread.
    static CURRENT: Cell<Dialect> = const { Cell::new(Dialect::Tidewater) };
}

/// Restores the earlier dialect when it is dropped.
#[must_use]
pub struct Entered(Dialect);

impl Drop for Entered {
    fn drop(&mut self) {
        CURRENT.set(self.0);
    }
}

impl Dialect {
    pub fn current() -> Self {
        CURRENT.get()
    }

    pub fn enter(self) -> Entered {
        Entered(CURRENT.replace(self))
    }

    pub fn is_spark(self) -> bool {
        matches!(self, Self::Spark | Self::SparkWithoutAnsi)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Tidewater | Self::Mixed => "tidewater",
            Self::Spark => "spark",
            Self::SparkWithoutAnsi => "spark_without_ansi",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Tidewater, Self::Spark, Self::SparkWithoutAnsi].into_iter().find(|it| it.name() == name)
    }

    /// The comment with which a statement of this dialect starts, once it has been respelled.
    pub fn statement_mark(self) -> String {
        format!("/*{QUERY_MARK}={}*/ ", self.name())
    }

    pub fn of_statement(sql: &str) -> Self {
        let mut marked = [Self::Spark, Self::SparkWithoutAnsi].into_iter();
        marked.find(|it| sql.starts_with(&it.statement_mark())).unwrap_or(Self::Tidewater)
    }

    /// Makes a query keep this dialect in any statement.
    pub fn marked(self, query: String) -> String {
        if self.is_spark() { format!("({query}) SETTINGS {QUERY_MARK} = '{}'", self.name()) } else { query }
    }

    /// The reverse of [`Self::marked`], for the dialects of Spark.
    pub fn unmarked(text: &str) -> Option<(Self, &str)> {
        [Self::Spark, Self::SparkWithoutAnsi].into_iter().find_map(|dialect| {
            let mark = dialect.marked(String::new());
            Some((dialect, text.strip_prefix('(')?.strip_suffix(&mark[1..])?))
        })
    }

    fn of_mark(query: &ast::Query) -> Option<Self> {
        match query.settings.as_deref()? {
            [ast::Setting { key, value: ast::Expr::Value(name) }, rest @ ..]
                if key.value == QUERY_MARK && (rest.is_empty() || time_zone_of_view(query).is_some()) =>
            {
                Self::named(&name.value.clone().into_string()?)
            }
            _ => None,
        }
    }

    /// The dialect of a query that is within one of this dialect.
    pub fn within(self, query: &ast::Query) -> Self {
        let of_view = crate::expand::is_view(query).then_some(Self::Tidewater);
        Self::of_mark(query).or(of_view).unwrap_or(self)
    }

    /// Returns the dialect that a query is marked with, and leaves only the query itself.
    pub fn take_mark(query: &mut ast::Query) -> Option<Self> {
        let (Some(dialect), ast::SetExpr::Query(own)) = (Self::of_mark(query), &*query.body) else {
            return None;
        };
        *query = *own.clone();
        Some(dialect)
    }

    /// The dialect of the unions and other operators of a statement in this dialect. Only scalar operations record their own.
    pub fn of_operators(self, query: &ast::Query) -> Self {
        struct Search(Vec<Dialect>);
        impl ast::Visitor for Search {
            type Break = ();

            fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
                let own = self.0[self.0.len() - 1].within(query);
                self.0.push(own);
                let is_only_a_mark = query.settings.is_some();
                match !is_only_a_mark
                    && [own, self.0[0]].map(|it| it == Dialect::SparkWithoutAnsi).contains(&true)
                {
                    true if own != self.0[0] => ControlFlow::Break(()),
                    _ => ControlFlow::Continue(()),
                }
            }

            fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
                self.0.pop();
                ControlFlow::Continue(())
            }
        }
        if query.walk(&mut Search(vec![self])).is_break() { Self::Mixed } else { self }
    }

    /// Takes a call of [`IN_DIALECT`] apart.
    pub fn of_operation(expr: &Expr) -> Option<(Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let (IN_DIALECT, [Expr::Literal(name, _), operation]) = (call.name(), &call.args[..]) else {
            return None;
        };
        Some((Self::named(name.try_as_str()??)?, operation))
    }
}

/// Makes the query of a view record the zone that it is made in, if it is in the Spark dialect and has recorded none.
pub fn with_time_zone(query: &str, zone: &str) -> String {
    match Dialect::unmarked(query).is_some() {
        true => format!("{query}, {ZONE_MARK} = '{}'", zone.replace('\'', "''")),
        false => query.into(),
    }
}

pub fn time_zone_of_view(query: &ast::Query) -> Option<String> {
    match query.settings.as_deref()? {
        [_, ast::Setting { key, value: ast::Expr::Value(zone) }] if key.value == ZONE_MARK => {
            zone.value.clone().into_string()
        }
        _ => None,
    }
}
