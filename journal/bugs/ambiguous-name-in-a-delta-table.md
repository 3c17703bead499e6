# One ambiguous name made a Delta table unreadable

Bug 271, found while checking the fixes for 0.2.1.

**How it showed.** A query of another column failed with "Schema contains duplicate qualified field name", although only a query that uses the name is meant to be refused.

**Cause.** The table's schema had the name twice.

**Fix.** It has the name once, with the same refusal as for plain files.

**Test.** `an_ambiguous_name_in_a_delta_table_fails_only_the_queries_that_use_it` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None.
