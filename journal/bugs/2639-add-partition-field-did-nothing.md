# Iceberg's ADD PARTITION FIELD did nothing

Bug 2639. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** The statement succeeded, and a later dynamic overwrite erased a whole day in place of one hour.

**Cause.** It was taken for Hive's ADD PARTITION by its first words, as in [bug 2141](2141-a-missing-semicolon-hid-a-statement.md).

**Fix.** It is refused, since it does not fit that grammar.

**Test.** The refusals in `crates/programs/cli/tests/storage/spark_dialect.rs`.

**Cost.** None.
