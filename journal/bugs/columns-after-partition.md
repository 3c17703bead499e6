# INSERT OVERWRITE took no columns after PARTITION

Bug 639, found by an independent model tester of changes to tables.

**How it showed.** The documented form was a syntax error.

**Cause.** The parser reads that list only in Hive's dialect.

**Fix.** The list's tokens are moved before the clause.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** None.
