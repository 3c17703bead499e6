# The folders `k=2027-01-1` and `k=2027-01-01` were one group

Bug 302, found while checking the fixes for 0.2.1.

**How it showed.** The column was a DATE, although [only canonical forms are typed](../../docs/guide/input.md#partition-columns), and `k=2027-1-01` is text.

**Cause.** The check for a date looked only at the places of the two hyphens.

**Fix.** The day must have two digits.

**Test.** `a_value_is_typed_only_where_that_loses_nothing` in `crates/data/datasource/src/partition_columns.rs`.

**Cost.** Folders that mean dates by such names need `types=k:DATE`.
