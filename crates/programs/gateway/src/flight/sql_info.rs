//! The answer to `GetSqlInfo`, which describes the server and its SQL.
//!
//! The JDBC driver throws whenever a tool asks about an entry that is missing, so every entry about SQL is given.

use std::collections::BTreeMap;

use arrow_flight::error::FlightError;
use arrow_flight::sql::SqlInfo::{self, *};
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::{
    self as protocol, SqlOuterJoinsSupportLevel as OuterJoins, SqlSupportedSubqueries as Subqueries,
};

const TRUE: [SqlInfo; 11] = [
    FlightSqlServerSql,
    SqlAllTablesAreSelectable,
    SqlCatalogAtStart,
    SqlCorrelatedSubqueriesSupported,
    SqlMaxRowSizeIncludesBlobs,
    SqlNullPlusNullIsNull,
    SqlSupportsColumnAliasing,
    SqlSupportsExpressionsInOrderBy,
    SqlSupportsLikeEscapeClause,
    SqlSupportsOrderByUnrelated,
    SqlSupportsTableCorrelationNames,
];
const FALSE: [SqlInfo; 18] = [
    FlightSqlServerBulkIngestion,
    FlightSqlServerCancel,
    FlightSqlServerSubstrait,
    SqlBatchUpdatesSupported,
    SqlDataDefinitionCausesTransactionCommit,
    SqlDataDefinitionsInTransactionsIgnored,
    SqlDdlCatalog,
    SqlDdlSchema,
    SqlLocatorsUpdateCopy,
    SqlNamedParametersSupported,
    SqlSavepointsSupported,
    SqlSelectForUpdateSupported,
    SqlStoredFunctionsUsingCallSyntaxSupported,
    SqlStoredProceduresSupported,
    SqlSupportsDifferentTableCorrelationNames,
    SqlSupportsIntegrityEnhancementFacility,
    SqlSupportsNonNullableColumns,
    SqlTransactionsSupported,
];
/// The protocol gives 0 for a limit that does not exist, or is not fixed.
const UNLIMITED: [SqlInfo; 19] = [
    SqlDbSchemaNameLength,
    SqlMaxBinaryLiteralLength,
    SqlMaxCatalogNameLength,
    SqlMaxCharLiteralLength,
    SqlMaxColumnNameLength,
    SqlMaxColumnsInGroupBy,
    SqlMaxColumnsInIndex,
    SqlMaxColumnsInOrderBy,
    SqlMaxColumnsInSelect,
    SqlMaxColumnsInTable,
    SqlMaxConnections,
    SqlMaxCursorNameLength,
    SqlMaxIndexLength,
    SqlMaxProcedureNameLength,
    SqlMaxRowSize,
    SqlMaxStatements,
    SqlMaxTableNameLength,
    SqlMaxTablesInSelect,
    SqlMaxUsernameLength,
];
/// The lists of functions are for JDBC's escape syntax, such as `{fn ucase(x)}`, which the parser does not have.
const EMPTY_LISTS: [SqlInfo; 5] =
    [SqlKeywords, SqlNumericFunctions, SqlStringFunctions, SqlSystemFunctions, SqlDatetimeFunctions];
/// Each entry is sent as a bit mask, in which these bits are set.
const SETS: [(SqlInfo, &[i32]); 15] = [
    (
        SqlSupportedGroupBy,
        &[
            protocol::SqlSupportedGroupBy::SqlGroupByUnrelated as i32,
            protocol::SqlSupportedGroupBy::SqlGroupByBeyondSelect as i32,
        ],
    ),
    (SqlSupportedGrammar, &[protocol::SupportedSqlGrammar::SqlMinimumGrammar as i32]),
    (SqlAnsi92SupportedLevel, &[]),
    (
        SqlOuterJoinsSupportLevel,
        &[OuterJoins::SqlLimitedOuterJoins as i32, OuterJoins::SqlFullOuterJoins as i32],
    ),
    (SqlSchemasSupportedActions, &[]),
    (SqlCatalogsSupportedActions, &[]),
    (SqlSupportedPositionedCommands, &[]),
    (
        SqlSupportedSubqueries,
        &[
            Subqueries::SqlSubqueriesInComparisons as i32,
            Subqueries::SqlSubqueriesInExists as i32,
            Subqueries::SqlSubqueriesInIns as i32,
            Subqueries::SqlSubqueriesInQuantifieds as i32,
        ],
    ),
    (
        SqlSupportedUnions,
        &[protocol::SqlSupportedUnions::SqlUnion as i32, protocol::SqlSupportedUnions::SqlUnionAll as i32],
    ),
    (
        SqlSupportedTransactionsIsolationLevels,
        &[protocol::SqlTransactionIsolationLevel::SqlTransactionNone as i32],
    ),
    (SqlSupportedResultSetTypes, &[protocol::SqlSupportedResultSetType::SqlResultSetTypeForwardOnly as i32]),
    (SqlSupportedConcurrenciesForResultSetUnspecified, &[]),
    (
        SqlSupportedConcurrenciesForResultSetForwardOnly,
        &[protocol::SqlSupportedResultSetConcurrency::SqlResultSetConcurrencyReadOnly as i32],
    ),
    (SqlSupportedConcurrenciesForResultSetScrollSensitive, &[]),
    (SqlSupportedConcurrenciesForResultSetScrollInsensitive, &[]),
];

pub fn describe_server(is_read_only: bool, is_spark: bool) -> Result<SqlInfoData, FlightError> {
    let mut info = SqlInfoDataBuilder::new();
    info.append(FlightSqlServerName, "Tidewater");
    info.append(FlightSqlServerReadOnly, is_read_only);
    info.append(FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    info.append(FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    info.append(FlightSqlServerTransaction, protocol::SqlSupportedTransaction::None as i32);
    info.append(SqlDdlTable, !is_read_only);
    info.append(SqlIdentifierQuoteChar, if is_spark { "`" } else { "\"" });
    info.append(SqlSearchStringEscape, "\\");
    info.append(SqlExtraNameCharacters, "");
    info.append(SqlCatalogTerm, "catalog");
    info.append(SqlSchemaTerm, "schema");
    info.append(SqlProcedureTerm, "procedure");
    for entry in [SqlIdentifierCase, SqlQuotedIdentifierCase] {
        info.append(entry, protocol::SqlSupportedCaseSensitivity::SqlCaseSensitivityCaseInsensitive as i32);
    }
    use protocol::SqlNullOrdering::{SqlNullsSortedAtEnd, SqlNullsSortedLow};
    info.append(SqlNullOrdering, if is_spark { SqlNullsSortedLow } else { SqlNullsSortedAtEnd } as i32);
    info.append(SqlSupportsConvert, BTreeMap::<i32, Vec<i32>>::new());
    info.append(SqlMaxStatementLength, tidewater_sql::MAX_SQL_BYTES as i64);
    info.append(
        SqlDefaultTransactionIsolation,
        protocol::SqlTransactionIsolationLevel::SqlTransactionNone as i64,
    );
    TRUE.into_iter().for_each(|entry| info.append(entry, true));
    FALSE.into_iter().for_each(|entry| info.append(entry, false));
    UNLIMITED.into_iter().for_each(|entry| info.append(entry, 0_i64));
    EMPTY_LISTS.into_iter().for_each(|entry| info.append(entry, Vec::<String>::new()));
    for (entry, bits) in SETS {
        info.append(entry, bits.iter().map(|bit| 1 << bit).sum::<i32>());
    }
    info.build()
}
