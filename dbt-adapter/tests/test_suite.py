"""The tests of the package dbt-tests-adapter that apply. tools/reproductions/dbt_suite.py runs them in both dialects.

Left out are those of what the adapter refuses, those of dbt releases after 1.10, and those that expect PostgreSQL's own
SQL text, type names, messages, users, or its dropping of dependent views.
"""

import os
import pkgutil

APPLICABLE = """
aliases.test_aliases:BaseAliases
aliases.test_aliases:BaseAliasErrors
aliases.test_aliases:BaseSameAliasDifferentSchemas
basic.test_adapter_methods:BaseAdapterMethod
basic.test_base:BaseSimpleMaterializations
basic.test_empty:BaseEmpty
basic.test_ephemeral:BaseEphemeral
basic.test_generic_tests:BaseGenericTests
basic.test_incremental:BaseIncremental
basic.test_singular_tests:BaseSingularTests
basic.test_singular_tests_ephemeral:BaseSingularTestsEphemeral
basic.test_validate_connection:BaseValidateConnection
caching.test_caching:BaseCachingLowercaseModel
caching.test_caching:BaseCachingUppercaseModel
caching.test_caching:BaseCachingSelectedSchemaOnly
caching.test_caching:BaseNoPopulateCache
dbt_show.test_dbt_show:BaseShowLimit
empty.test_empty:BaseTestEmpty
empty.test_empty:BaseTestEmptyInlineSourceRef
ephemeral.test_ephemeral:BaseEphemeralErrorHandling
incremental.test_incremental_merge_exclude_columns:BaseMergeExcludeColumns
incremental.test_incremental_unique_id:BaseIncrementalUniqueKey
query_comment.test_query_comment:BaseQueryComments
query_comment.test_query_comment:BaseMacroQueryComments
query_comment.test_query_comment:BaseMacroArgsQueryComments
query_comment.test_query_comment:BaseMacroInvalidQueryComments
query_comment.test_query_comment:BaseNullQueryComments
query_comment.test_query_comment:BaseEmptyQueryComments
relations.test_changing_relation_type:BaseChangeRelationTypeValidator
relations.test_dropping_schema_named:BaseDropSchemaNamed
simple_seed.test_seed:BaseSeedSpecificFormats
simple_seed.test_seed:BaseTestEmptySeed
store_test_failures_tests.test_store_test_failures:BaseStoreTestFailures
store_test_failures_tests.test_store_test_failures:BaseStoreTestFailuresLimit
unit_testing.test_case_insensitivity:BaseUnitTestCaseInsensivity
unit_testing.test_invalid_input:BaseUnitTestInvalidInput
unit_testing.test_quoted_reserved_word_column_names:BaseUnitTestQuotedReservedWordColumnNames
unit_testing.test_types:BaseUnitTestingTypes
unit_testing.test_types:BaseUnitTestingVarcharFixtureNoTruncation
utils.data_types.test_type_bigint:BaseTypeBigInt
utils.data_types.test_type_boolean:BaseTypeBoolean
utils.data_types.test_type_numeric:BaseTypeNumeric
utils.data_types.test_type_string:BaseTypeString
utils.data_types.test_type_timestamp:BaseTypeTimestamp
utils.test_any_value:BaseAnyValue
utils.test_array_append:BaseArrayAppend
utils.test_array_concat:BaseArrayConcat
utils.test_array_construct:BaseArrayConstruct
utils.test_bool_or:BaseBoolOr
utils.test_cast:BaseCast
utils.test_cast_bool_to_text:BaseCastBoolToText
utils.test_concat:BaseConcat
utils.test_current_timestamp:BaseCurrentTimestamp
utils.test_current_timestamp:BaseCurrentTimestampAware
utils.test_date:BaseDate
utils.test_date_spine:BaseDateSpine
utils.test_date_trunc:BaseDateTrunc
utils.test_dateadd:BaseDateAdd
utils.test_datediff:BaseDateDiff
utils.test_equals:BaseEquals
utils.test_escape_single_quotes:BaseEscapeSingleQuotesQuote
utils.test_except:BaseExcept
utils.test_generate_series:BaseGenerateSeries
utils.test_get_powers_of_two:BaseGetPowersOfTwo
utils.test_hash:BaseHash
utils.test_intersect:BaseIntersect
utils.test_last_day:BaseLastDay
utils.test_length:BaseLength
utils.test_listagg:BaseListagg
utils.test_null_compare:BaseMixedNullCompare
utils.test_null_compare:BaseNullCompare
utils.test_position:BasePosition
utils.test_replace:BaseReplace
utils.test_right:BaseRight
utils.test_safe_cast:BaseSafeCast
utils.test_source_freshness_custom_info:BaseCalculateFreshnessMethod
utils.test_split_part:BaseSplitPart
utils.test_string_literal:BaseStringLiteral
utils.test_validate_sql:BaseValidateSqlMethod
"""

# These set up their tables in SQL that Spark refuses.
NOT_FOR_SPARK = """
simple_seed.test_seed:BaseSeedConfigFullRefreshOff
simple_seed.test_seed:BaseSeedCustomSchema
simple_seed.test_seed:BaseSeedWithUniqueDelimiter
simple_seed.test_seed:BaseSeedWithWrongDelimiter
simple_seed.test_seed:BaseSeedWithEmptyDelimiter
simple_seed.test_seed:BaseSeedParsing
"""

for path in (APPLICABLE + ("" if os.environ.get("TIDEWATER_DIALECT") == "spark" else NOT_FOR_SPARK)).split():
    name = "Test" + path.partition(":Base")[2]
    globals()[name] = type(name, (pkgutil.resolve_name(f"dbt.tests.adapter.{path}"),), {})
