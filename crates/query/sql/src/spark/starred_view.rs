//! In Spark, a view keeps the columns that its `*` stood for when it was made. So those are written into its text.

use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::Token;

use super::Dialect;
use super::lexer::quoted;

/// The query of a view that lists its columns is stored between these two and that list.
const BEFORE_RENAMED: &str = "SELECT * FROM (";
const AFTER_RENAMED: &str = ") AS renamed(";

/// A view of the Spark dialect whose columns may follow those of its tables.
pub struct StarredView<'a> {
    dialect: Dialect,
    query: &'a str,
    /// What follows [`AFTER_RENAMED`].
    aliases: Option<&'a str>,
}

impl<'a> StarredView<'a> {
    pub fn of(definition: &'a str) -> Option<Self> {
        let (dialect, whole) = Dialect::unmarked(definition)?;
        let renamed = whole.strip_prefix(BEFORE_RENAMED).and_then(|it| it.rsplit_once(AFTER_RENAMED));
        let query = renamed.map_or(whole, |(query, _)| query);
        has_star(query).then_some(Self { dialect, query, aliases: renamed.map(|(_, aliases)| aliases) })
    }

    /// The query whose columns are needed, unless they are the view's own.
    pub fn renamed_query(&self) -> Option<String> {
        self.aliases.map(|_| self.dialect.marked(self.query.into()))
    }

    /// The definition that selects these columns of the query by their names.
    pub fn selecting<'n>(&self, columns: impl Iterator<Item = &'n String>) -> String {
        let columns = Vec::from_iter(columns.map(|it| quoted(it))).join(", ");
        let query = format!("SELECT {columns} FROM ({})", self.query);
        self.dialect.marked(match self.aliases {
            Some(aliases) => format!("{BEFORE_RENAMED}{query}{AFTER_RENAMED}{aliases}"),
            None => query,
        })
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
