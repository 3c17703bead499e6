//! Reduces each statement that changes rows to a [`Change`].

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{self, BinaryOperator, Expr, MergeAction, MergeClauseKind, TableFactor};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use tidewater_types::TableOperation;

use super::queries::{all_of, cast_exactly_to_partition, cast_to_partition, truth};
use super::{Change, Clause, NewRows, PartitionField, Source, Values};
use crate::bind::{RelationName, call_of, column_default, parts_of};
use crate::context::CHOOSE;
use crate::parse::{refuse, table_name};
use crate::spark::PartitionClause;
use crate::statement::StatementKind;

const BY_NAME_QUOTE: char = '[';

impl Change {
    /// Returns `None` for a statement of another kind.
    pub fn parse(statement: &ast::Statement) -> Result<Option<(StatementKind, Self)>> {
        let (operation, (name, change)) = match statement {
            ast::Statement::Delete(it) => (TableOperation::Delete, delete(it)?),
            ast::Statement::Update(it) => (TableOperation::Update, update(it)?),
            ast::Statement::Merge(it) => (TableOperation::Merge, merge(it)?),
            ast::Statement::Insert(it) if it.overwrite => (TableOperation::Overwrite, overwrite(it)?),
            ast::Statement::Truncate(it) => (TableOperation::Overwrite, truncate(it)?),
            ast::Statement::OptimizeTable {
                name,
                on_cluster: None,
                partition: None,
                include_final: false,
                deduplicate: None,
                predicate,
                zorder,
                ..
            } => {
                refuse(&[(
                    zorder.is_some(),
                    "ZORDER BY; to sort a table, use INSERT OVERWRITE with ORDER BY",
                )])?;
                let (name, mut change) = Self::of_table(name, None)?;
                change.unmatched.push(Clause::new(predicate, Some(Values::Named(Vec::new())))?);
                (TableOperation::Optimize, (name, change))
            }
            _ => return Ok(None),
        };
        let counted = |clause: &Clause| match &clause.values {
            Some(Values::Named(values)) => Some(values.len()),
            _ => None,
        };
        let clauses = change.matched.iter().chain(&change.unmatched).chain(&change.inserts);
        let has_default = clauses.flat_map(Clause::written_values).any(|it| *it == column_default());
        let listed = change.new_rows.iter().filter_map(|it| Some(it.columns.count()? + it.partition.len()));
        let listed = listed.chain(has_default.then_some(0));
        let replaces_partitions = !change.replaced_partitions().is_empty();
        let kind = StatementKind::Change {
            name,
            operation,
            takes_all_files: matches!(operation, TableOperation::Overwrite | TableOperation::Optimize)
                && change.unmatched[0].condition == truth(true)
                && !replaces_partitions,
            replaces_partitions,
            updates_matches: change.matched.iter().any(|clause| clause.values.is_some()),
            listed_columns: change.inserts.iter().filter_map(counted).chain(listed).min(),
        };
        Ok(Some((kind, change)))
    }

    /// All the columns in its PARTITION, if it replaces the partitions that its new rows are in.
    pub fn replaced_partitions(&self) -> Vec<PartitionField> {
        let new_rows = self.new_rows.iter().filter(|it| !it.dynamic_partition.is_empty());
        let columns =
            new_rows.flat_map(|it| it.partition.iter().map(|(name, _)| name).chain(&it.dynamic_partition));
        columns
            .map(|column| PartitionField { column: column.clone(), transform: "identity".into() })
            .collect()
    }

    /// Whether its PARTITION has a column in parentheses.
    pub fn has_unused_partition_column(&self) -> bool {
        self.new_rows.iter().any(|it| it.dynamic_partition.len() < self.partition_clause.without_values.len())
    }

    /// Returns the table's name, and a change that does nothing to it.
    fn of_table(table: &ast::ObjectName, alias: Option<RelationName>) -> Result<(String, Self)> {
        let change = Self {
            alias: alias.unwrap_or(RelationName::of_table(table)?),
            source: None,
            matched: Vec::new(),
            unmatched: Vec::new(),
            inserts: Vec::new(),
            partition_values: Vec::new(),
            partition_clause: PartitionClause::default(),
            new_rows: None,
        };
        Ok((table_name(table)?, change))
    }

    fn of_target(target: &TableFactor) -> Result<(String, Self)> {
        match target {
            TableFactor::Table {
                name,
                alias,
                args: None,
                version: None,
                sample: None,
                with_ordinality: false,
                json_path: None,
                partitions,
                with_hints,
                index_hints,
            } if partitions.is_empty()
                && with_hints.is_empty()
                && index_hints.is_empty()
                && alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                Self::of_table(name, RelationName::of(target)?)
            }
            other => not_impl_err!("a change to {other}; name a table"),
        }
    }
}

impl Clause {
    fn new(condition: &Option<Expr>, mut values: Option<Values>) -> Result<Self> {
        let mark_default = |value: &mut Expr| {
            if matches!(value, Expr::Identifier(word) if word.to_string().eq_ignore_ascii_case("default")) {
                *value = column_default();
            }
        };
        match &mut values {
            Some(Values::Named(values)) => values.iter_mut().for_each(|(_, value)| mark_default(value)),
            Some(Values::Positional(values)) => values.iter_mut().for_each(mark_default),
            Some(Values::FromSource) | None => {}
        }
        let mut condition = condition.clone().unwrap_or(truth(true));
        crate::bind::rewrite_row_subqueries(&mut condition)?;
        Ok(Self { condition, values })
    }
}

fn delete(delete: &ast::Delete) -> Result<(String, Change)> {
    let (ast::FromTable::WithFromKeyword(from) | ast::FromTable::WithoutKeyword(from)) = &delete.from;
    refuse(&[
        (
            delete.using.is_some()
                || !delete.tables.is_empty()
                || from.len() != 1
                || !from[0].joins.is_empty(),
            "DELETE with USING or a join; use a subquery in WHERE, or MERGE",
        ),
        (!delete.order_by.is_empty() || delete.limit.is_some(), "DELETE with ORDER BY or LIMIT"),
        (delete.returning.is_some() || delete.output.is_some(), "RETURNING"),
    ])?;
    let (name, mut change) = Change::of_target(&from[0].relation)?;
    change.unmatched.push(Clause::new(&delete.selection, None)?);
    Ok((name, change))
}

fn update(update: &ast::Update) -> Result<(String, Change)> {
    refuse(&[
        (update.from.is_some() || !update.table.joins.is_empty(), "UPDATE with FROM or a join; use MERGE"),
        (!update.order_by.is_empty() || update.limit.is_some(), "UPDATE with ORDER BY or LIMIT"),
        (update.or.is_some(), "UPDATE with conflict rules"),
        (update.returning.is_some() || update.output.is_some(), "RETURNING"),
    ])?;
    let (name, mut change) = Change::of_target(&update.table.relation)?;
    let values = assigned(&update.assignments, &change.alias)?;
    change.unmatched.push(Clause::new(&update.selection, Some(values))?);
    Ok((name, change))
}

fn merge(merge: &ast::Merge) -> Result<(String, Change)> {
    refuse(&[(merge.output.is_some(), "RETURNING"), (merge.clauses.is_empty(), "MERGE without WHEN")])?;
    let (name, mut change) = Change::of_target(&merge.table)?;
    let mut table = merge.source.clone();
    let alias = RelationName::of(&table)?.unwrap_or(RelationName::alias("the source"));
    match &mut table {
        TableFactor::Derived { alias: own @ None, .. } => *own = Some(alias.as_alias()),
        TableFactor::Table { .. } | TableFactor::Derived { .. } => {}
        other => return not_impl_err!("USING {other}; put it in a subquery"),
    }
    change.source = Some(Source { table, alias, on: *merge.on.clone() });
    for clause in &merge.clauses {
        let values = merged_values(&clause.action, &change.alias)?;
        let list = match clause.clause_kind {
            MergeClauseKind::Matched => &mut change.matched,
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => &mut change.inserts,
            MergeClauseKind::NotMatchedBySource => &mut change.unmatched,
        };
        if list.last().is_some_and(|last| last.condition == truth(true)) {
            return plan_err!("only the last WHEN {} may have no condition", clause.clause_kind);
        }
        list.push(Clause::new(&clause.predicate, values)?);
    }
    Ok((name, change))
}

fn merged_values(action: &MergeAction, alias: &RelationName) -> Result<Option<Values>> {
    use ast::{MergeInsertExpr as Insert, MergeInsertKind, MergeUpdateExpr as Update, MergeUpdateKind};
    Ok(Some(match action {
        MergeAction::Delete { .. } => return Ok(None),
        MergeAction::Update(Update { kind, update_predicate: None, delete_predicate: None, .. }) => {
            match kind {
                MergeUpdateKind::Wildcard => Values::FromSource,
                MergeUpdateKind::Set(assignments) => assigned(assignments, alias)?,
            }
        }
        MergeAction::Insert(Insert { kind: MergeInsertKind::Wildcard, .. }) => Values::FromSource,
        MergeAction::Insert(Insert {
            kind: MergeInsertKind::Values(list),
            columns,
            insert_predicate: None,
            ..
        }) if list.rows.len() == 1 => {
            let values = list.rows[0].to_vec();
            if columns.is_empty() {
                return Ok(Some(Values::Positional(values)));
            } else if columns.len() != values.len() {
                return plan_err!("INSERT names {} columns, but has {} values", columns.len(), values.len());
            }
            let names = columns.iter().map(|name| column_name(name, alias)).collect::<Result<Vec<_>>>()?;
            Values::Named(names.into_iter().zip(values).collect())
        }
        other => return not_impl_err!("THEN {other}"),
    }))
}

fn overwrite(insert: &ast::Insert) -> Result<(String, Change)> {
    let (table, columns, query) = crate::parse::parts_of_insert(insert)?;
    let mut entries = insert.partitioned.clone().unwrap_or_default();
    let name_in =
        |entry: &Expr| if let Expr::Identifier(name) = entry { Some(name.value.clone()) } else { None };
    let dynamic_partition = Vec::from_iter(entries.iter().filter_map(name_in));
    // The Spark dialect writes `(column)` for one that a static overwrite leaves without a value.
    let unvalued = |entry: &Expr| if let Expr::Nested(name) = entry { name_in(name) } else { name_in(entry) };
    let without_values = Vec::from_iter(entries.iter().filter_map(unvalued));
    entries.retain(|entry| unvalued(entry).is_none());
    let partition = entries.iter().map(constant).collect::<Result<Vec<_>>>()?;
    let (name, mut change) = emptying(table, &partition, cast_to_partition)?;
    change.partition_clause = PartitionClause {
        without_values,
        is_dynamic: !dynamic_partition.is_empty(),
        is_of_overwrite: true,
        ..change.partition_clause
    };
    change.new_rows = Some(NewRows { query, columns, partition, dynamic_partition });
    Ok((name, change))
}

fn truncate(truncate: &ast::Truncate) -> Result<(String, Change)> {
    let ast::Truncate {
        table_names,
        partitions,
        if_exists: false,
        identity: None,
        cascade: None,
        on_cluster: None,
        ..
    } = truncate
    else {
        return not_impl_err!("these options of TRUNCATE");
    };
    refuse(&[(table_names.len() != 1, "TRUNCATE of several tables")])?;
    let partition = partitions.iter().flatten().map(constant).collect::<Result<Vec<_>>>()?;
    emptying(&table_names[0].name, &partition, cast_exactly_to_partition)
}

fn constant(entry: &Expr) -> Result<(String, Expr)> {
    match entry {
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } if let Expr::Identifier(name) = &**left => {
            Ok((name.value.clone(), *right.clone()))
        }
        _ => not_impl_err!("PARTITION ({entry}); write column = value"),
    }
}

/// Returns the table's name, and a change that deletes the rows with these values, once `cast` has given them their columns' types.
fn emptying(
    table: &ast::ObjectName,
    partition: &[(String, Expr)],
    cast: fn(Expr, &str) -> Expr,
) -> Result<(String, Change)> {
    let (name, mut change) = Change::of_table(table, None)?;
    let is_replaced = |(name, value): &(String, Expr)| {
        let value = Box::new(cast(value.clone(), name));
        let column = Box::new(change.alias.column(name));
        // IS NOT DISTINCT FROM would prune nothing.
        let is_equal = Expr::BinaryOp { left: column.clone(), op: BinaryOperator::Eq, right: value.clone() };
        call_of(CHOOSE, [Expr::IsNull(value), Expr::IsNull(column), is_equal])
    };
    let condition = all_of(partition.iter().map(is_replaced));
    change.partition_values = partition.iter().map(|(_, value)| value.clone()).collect();
    change.partition_clause.with_values = partition.iter().map(|(name, _)| name.clone()).collect();
    change.unmatched.push(Clause { condition, values: None });
    Ok((name, change))
}

fn assigned(assignments: &[ast::Assignment], alias: &RelationName) -> Result<Values> {
    let pair = |assignment: &ast::Assignment| match &assignment.target {
        ast::AssignmentTarget::ColumnName(name) => Ok((column_name(name, alias)?, assignment.value.clone())),
        ast::AssignmentTarget::Tuple(_) => not_impl_err!("SET of a list of columns; set each by itself"),
    };
    assignments.iter().map(pair).collect::<Result<_>>().map(Values::Named)
}

/// The column of the target that a statement sets.
pub fn column_name(name: &ast::ObjectName, alias: &RelationName) -> Result<String> {
    match parts_of(name).split_last() {
        Some((column, table)) if table.is_empty() || alias.is_named_by(table) => Ok(column.value.clone()),
        _ => not_impl_err!("setting {name}; name a whole column of {alias}"),
    }
}

fn is(token: &Token, keyword: Keyword) -> bool {
    matches!(token, Token::Word(word) if word.keyword == keyword)
}

/// The parser takes an INSERT's list of columns only before its PARTITION clause, so this moves a later one there.
fn move_columns_before_partition(tokens: &mut [TokenWithSpan]) -> Option<()> {
    let mut words = words_of_insert(tokens).into_iter().skip_while(|(_, it)| !is(it, Keyword::OVERWRITE));
    let (start, _) = words
        .by_ref()
        .take_while(|(_, it)| **it != Token::LParen)
        .last()
        .filter(|(_, it)| is(it, Keyword::PARTITION))?;
    let mut depth = 1;
    words.find(|(_, it)| {
        depth += i32::from(**it == Token::LParen) - i32::from(**it == Token::RParen);
        depth == 0
    })?;
    let (list, _) = words.next().filter(|(_, it)| **it == Token::LParen)?;
    let end = loop {
        match (words.next()?.1, words.next()?) {
            (Token::Word(_), (_, Token::Comma)) => {}
            (Token::Word(_), (end, Token::RParen)) => break end,
            _ => return None,
        }
    };
    tokens[start..=end].rotate_left(list - start);
    Some(())
}

/// The parser does not know BY NAME, so this makes it a list of one column that no user can write.
fn list_by_name(tokens: &mut Vec<TokenWithSpan>) -> Option<()> {
    let starts_query = |it: &Token| {
        [Keyword::SELECT, Keyword::VALUES, Keyword::WITH, Keyword::FROM].iter().any(|&word| is(it, word))
    };
    let head = Vec::from_iter(words_of_insert(tokens).into_iter().take_while(|(_, it)| !starts_query(it)));
    let pair = head.windows(2).find(|pair| is(pair[0].1, Keyword::BY) && is(pair[1].1, Keyword::NAME))?;
    let (words, span) = (pair[0].0..=pair[1].0, tokens[pair[0].0].span);
    let list = [Token::LParen, Token::make_word("by name", Some(BY_NAME_QUOTE)), Token::RParen];
    tokens.splice(words, list.map(|token| TokenWithSpan::new(token, span)));
    Some(())
}

pub fn is_by_name(column: &ast::ObjectName) -> bool {
    column.0[0].as_ident().is_some_and(|it| it.quote_style == Some(BY_NAME_QUOTE))
}

pub fn respell(tokens: &mut Vec<TokenWithSpan>) {
    list_by_name(tokens);
    move_columns_before_partition(tokens);
}

/// The tokens from the keyword INSERT on, with their positions. A column may have that name too.
fn words_of_insert(tokens: &[TokenWithSpan]) -> Vec<(usize, &Token)> {
    use Keyword::{ANALYZE, BY, EXPLAIN, INSERT, INTO, OVERWRITE};
    let words =
        tokens.iter().map(|it| &it.token).enumerate().filter(|(_, it)| !matches!(it, Token::Whitespace(_)));
    let mut words = Vec::from_iter(words);
    let is_any = |at: usize, wanted: &[Keyword]| {
        words.get(at).is_some_and(|(_, token)| wanted.iter().any(|&word| is(token, word)))
    };
    let first = (0..words.len()).find(|&at| !is_any(at, &[EXPLAIN, ANALYZE]));
    let is_keyword =
        |&at: &usize| is_any(at, &[INSERT]) && (Some(at) == first || is_any(at + 1, &[INTO, OVERWRITE, BY]));
    let start = (0..words.len()).find(is_keyword).unwrap_or(words.len());
    words.split_off(start)
}

pub fn partition_field(entry: &Expr) -> Result<PartitionField> {
    let field =
        |column: &ast::Ident, transform| Ok(PartitionField { column: column.value.clone(), transform });
    let refusal = || {
        not_impl_err!(
            "PARTITIONED BY {entry}; give columns, or Iceberg's year, month, day, hour, bucket or truncate of them"
        )
    };
    let call = match entry {
        Expr::Identifier(column) => return field(column, "identity".into()),
        Expr::Function(call) => call,
        _ => return refusal(),
    };
    let ast::FunctionArguments::List(arguments) = &call.args else { return refusal() };
    let arguments = arguments.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    match (call.name.to_string().to_lowercase().trim_end_matches('s'), &Vec::from_iter(arguments)[..]) {
        (unit @ ("year" | "month" | "day" | "hour"), [Some(Expr::Identifier(column))]) => {
            field(column, unit.into())
        }
        (name @ ("bucket" | "truncate"), [Some(count), Some(Expr::Identifier(column))])
            if let Ok(count @ 1..) = count.to_string().parse::<i32>() =>
        {
            field(column, format!("{name}[{count}]"))
        }
        _ => refusal(),
    }
}
