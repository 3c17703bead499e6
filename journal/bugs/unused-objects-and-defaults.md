# An archived object or an Iceberg default failed queries that did not need it

Bug 893, found by independent model testers.

**How it showed.** A pruned S3 object without a suffix failed the query. So did an unused column to which PyIceberg had given a default.

**Cause.** The listing reads the first bytes of such an object. The Iceberg library refuses defaults before format version 3.

**Fix.** An object that S3 refuses is taken for Parquet, the only format that needs no suffix. Such a table is read as version 3.

**Test.** `an_archived_object_without_a_suffix_can_be_pruned` and `a_default_from_pyiceberg_fails_only_the_queries_of_its_column` in `crates/programs/cli/tests/input/cases/`.

**Cost.** A change of such an Iceberg table is refused with the message for version 3.
