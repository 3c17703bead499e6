//! In Spark, a view keeps the columns that its `*` stood for when it was made, and a lasting one keeps their types. So those are written into its text.

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion_sql::sqlparser::ast;
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, Whitespace};

use super::Dialect;
use super::lexer::{quoted, string_literal};
use crate::functions::spark::{HAS_TYPE, STRICTLY};

/// The query of a view that lists its columns is stored between these two and that list.
const BEFORE_RENAMED: &str = "SELECT * FROM (";
const AFTER_RENAMED: &str = ") AS renamed(";

/// In the schema of a view that is being defined, a column has this metadata if a part of it is a NULL without a type.
const UNTYPED_KEY: &str = "tidewater.untyped";
/// Any other column there has its [`type_name`] under this key.
const TYPE_KEY: &str = "tidewater.view_type";

/// Starts a comment with the condition that checks the types of a lasting view. A release that cannot check them still reads the view.
const CHECKS_MARK: &str = "tidewater_types ";
/// In a query with this setting, the columns that share a name are called `id 1 of 2` and `id 2 of 2`. So, as in Spark, a view finds each
/// by its name and its rank, and fails once more or fewer columns have that name.
const NUMBERED_MARK: &str = "tidewater_numbers_namesakes";

/// Records what [`SparkView::selecting`] must know of a column whose value has this nominal type.
pub(crate) fn describe(column: &mut Field, nominal: &DataType) {
    match has_untyped_part(nominal) {
        true => column.metadata_mut().insert(UNTYPED_KEY, String::new()),
        false => column.metadata_mut().insert(TYPE_KEY, type_name(nominal)),
    };
}

/// It is the same in every time zone. So it does not tell the timestamps within a nested type apart, which are stored alike in UTC.
pub(crate) fn type_name(nominal: &DataType) -> String {
    let leaf = |it: &DataType| match it {
        DataType::Timestamp(..) if nominal.is_nested() => {
            DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
        }
        other => crate::rules::nominal_type(other),
    };
    crate::sql_type_name(&tidewater_nested::map_leaves(nominal, &leaf)).replace("TIMESTAMPTZ", "TIMESTAMP")
}

/// Returns the query that a stored view stands for.
pub(crate) fn as_read(definition: &str) -> String {
    if !definition.contains(super::QUERY_MARK) {
        return definition.into();
    }
    let checks = |(token, start): (Token, usize)| match token {
        Token::Whitespace(Whitespace::MultiLineComment(text)) => {
            Some((start..start + "/**/".len() + text.len(), text.strip_prefix(CHECKS_MARK)?.to_owned()))
        }
        _ => None,
    };
    let read = match crate::text::tokenize(definition).into_iter().flatten().find_map(checks) {
        Some(edit) => crate::expand::apply(definition, vec![edit]).ok(),
        // A lasting view without that comment may have paths that do not name their rules.
        None if crate::parse::parse_query(definition)
            .is_ok_and(|it| super::time_zone_of_view(&it).is_some()) =>
        {
            crate::replace_paths(definition, |path| Ok(super::folders::of_unknown_rules(path))).ok()
        }
        None => None,
    };
    read.unwrap_or_else(|| definition.into())
}

/// Returns whether a query has the [`NUMBERED_MARK`], and leaves only the query itself.
pub(crate) fn take_numbered_mark(query: &mut ast::Query) -> bool {
    let (Some([mark]), ast::SetExpr::Query(own)) = (query.settings.as_deref(), &*query.body) else {
        return false;
    };
    let is_marked = mark.key.value == NUMBERED_MARK;
    if is_marked {
        *query = *own.clone();
    }
    is_marked
}

pub(crate) fn numbered_name(name: &str, rank: usize, count: usize) -> String {
    format!("{name} {rank} of {count}")
}

fn is_numbered(name: &str) -> bool {
    name.rsplit_once(" of ").is_some_and(|(_, count)| count.parse::<usize>().is_ok())
}

/// A result has an integer in place of such a NULL, but in a view it takes the type of whatever it meets.
fn has_untyped_part(nominal: &DataType) -> bool {
    nominal.is_null() || tidewater_nested::children(nominal).iter().any(|it| has_untyped_part(it.data_type()))
}

/// A view of the Spark dialect whose columns may follow those of its tables.
pub struct SparkView<'a> {
    dialect: Dialect,
    is_lasting: bool,
    query: &'a str,
    /// What follows [`AFTER_RENAMED`].
    aliases: Option<&'a str>,
}

impl<'a> SparkView<'a> {
    pub fn of(definition: &'a str, is_lasting: bool) -> Option<Self> {
        let (dialect, whole) = Dialect::unmarked(definition)?;
        let renamed = whole.strip_prefix(BEFORE_RENAMED).and_then(|it| it.rsplit_once(AFTER_RENAMED));
        let query = renamed.map_or(whole, |(query, _)| query);
        (is_lasting || has_star(query)).then_some(Self {
            dialect,
            is_lasting,
            query,
            aliases: renamed.map(|(_, aliases)| aliases),
        })
    }

    /// The query whose columns are needed, unless they are the view's own.
    pub fn renamed_query(&self) -> Option<String> {
        self.aliases.map(|_| self.dialect.marked(self.numbered_query()))
    }

    fn numbered_query(&self) -> String {
        format!("(({}) SETTINGS {NUMBERED_MARK} = NULL)", self.query)
    }

    /// The definition that selects these columns of the query by their names. They become the view's `own` columns.
    pub fn selecting(&self, columns: &[FieldRef], own: &[FieldRef]) -> String {
        let items = columns.iter().zip(own).map(|(column, own)| self.item(column.name(), own));
        let has_namesakes = self.aliases.is_some() && columns.iter().any(|it| is_numbered(it.name()));
        let source = if has_namesakes { self.numbered_query() } else { format!("({})", self.query) };
        let mut query = format!("SELECT {} FROM {source}", Vec::from_iter(items).join(", "));
        if self.is_lasting {
            let checks =
                Vec::from_iter(columns.iter().zip(own).filter_map(|(column, own)| check(column.name(), own)));
            let clause = if checks.is_empty() { "" } else { "WHERE " };
            query += &format!(" /*{CHECKS_MARK}{clause}{}*/", checks.join(" AND "));
        }
        self.dialect.marked(match self.aliases {
            Some(aliases) => format!("{BEFORE_RENAMED}{query}{AFTER_RENAMED}{aliases}"),
            None => query,
        })
    }

    /// A cast to the type that a column still has costs nothing.
    fn item(&self, name: &str, column: &Field) -> String {
        let name = quoted(name);
        if !self.is_lasting || !can_be_cast(column) {
            return name;
        }
        let cast = format!("CAST({name} AS {})", crate::sql_type_name(column.data_type()));
        match self.dialect {
            Dialect::SparkWithoutAnsi => format!("{STRICTLY}({cast}) AS {name}"),
            _ => format!("{cast} AS {name}"),
        }
    }
}

fn can_be_cast(column: &Field) -> bool {
    !column.metadata().contains_key(UNTYPED_KEY)
        && has_plain_type(column.data_type())
        && crate::char_length(column).is_none()
}

/// A condition that fails the statement unless a column that is not cast still has its type. Planning reduces it to TRUE.
fn check(name: &str, column: &Field) -> Option<String> {
    let type_name = column.metadata().get(TYPE_KEY).filter(|_| !can_be_cast(column))?;
    let check = format!("{HAS_TYPE}({}, {})", quoted(name), string_literal(type_name));
    // These would end the comment too early or too late.
    (!check.contains("*/") && !check.contains("/*")).then_some(check)
}

/// Whether a cast to its own type leaves a column as it is. One to a timestamp depends on the zone, and one to a struct would make
/// a query of one field read all the others.
fn has_plain_type(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        List(_) | Map(..) => {
            tidewater_nested::children(data_type).iter().all(|it| has_plain_type(it.data_type()))
        }
        Boolean | Utf8 | Binary | Date32 | Float32 | Float64 | Decimal128(..) => true,
        other => other.is_signed_integer(),
    }
}

fn has_star(query: &str) -> bool {
    let mut tokens =
        Vec::from_iter(crate::text::tokenize(query).into_iter().flatten().map(|(token, _)| token));
    tokens.retain(|it| !matches!(it, Token::Whitespace(_)));
    tokens.windows(2).any(|pair| match pair {
        [Token::Word(word), _] if word.keyword == Keyword::TABLE => true,
        [Token::Word(word), Token::Mul] => {
            matches!(word.keyword, Keyword::SELECT | Keyword::DISTINCT | Keyword::ALL)
        }
        [Token::Comma | Token::Period, Token::Mul] => true,
        _ => false,
    })
}
