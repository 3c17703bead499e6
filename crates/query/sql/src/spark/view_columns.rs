//! In Spark, a view keeps the columns that its `*` stood for when it was made, and a lasting one keeps their types. So those are written into its text.

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::Token;

use super::Dialect;
use super::lexer::quoted;
use crate::functions::spark::STRICTLY;

/// The query of a view that lists its columns is stored between these two and that list.
const BEFORE_RENAMED: &str = "SELECT * FROM (";
const AFTER_RENAMED: &str = ") AS renamed(";

/// In the schema of a view that is being defined, a column has this metadata if a part of it is a NULL without a type.
pub(crate) const UNTYPED_KEY: &str = "tidewater.untyped";

/// A result has an integer in place of such a NULL, but in a view it takes the type of whatever it meets.
pub(crate) fn has_untyped_part(nominal: &DataType) -> bool {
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
        self.aliases.map(|_| self.dialect.marked(self.query.into()))
    }

    /// The definition that selects these columns of the query by their names. They become the view's `own` columns.
    pub fn selecting(&self, columns: &[FieldRef], own: &[FieldRef]) -> String {
        let items = columns.iter().zip(own).map(|(column, own)| self.item(column.name(), own));
        let columns = Vec::from_iter(items).join(", ");
        let query = format!("SELECT {columns} FROM ({})", self.query);
        self.dialect.marked(match self.aliases {
            Some(aliases) => format!("{BEFORE_RENAMED}{query}{AFTER_RENAMED}{aliases}"),
            None => query,
        })
    }

    /// A cast to the type that a column still has costs nothing.
    fn item(&self, name: &str, column: &Field) -> String {
        let name = quoted(name);
        if !self.is_lasting
            || column.metadata().contains_key(UNTYPED_KEY)
            || !has_plain_type(column.data_type())
            || crate::char_length(column).is_some()
        {
            return name;
        }
        let cast = format!("CAST({name} AS {})", crate::sql_type_name(column.data_type()));
        match self.dialect {
            Dialect::SparkWithoutAnsi => format!("{STRICTLY}({cast}) AS {name}"),
            _ => format!("{cast} AS {name}"),
        }
    }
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
