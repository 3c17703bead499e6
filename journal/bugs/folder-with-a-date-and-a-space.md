# A folder whose date was followed by a space was grouped with that date

Bug 424, found while checking the fixes for 0.2.1.

**How it showed.** The folders `k=2027-01-01%20` and `k=2027-01-01` were one group of type DATE, although only canonical forms are typed.

**Cause.** The inference is that of CSV, which ignores the spaces around a value.

**Fix.** A value that ends in white space is text.

**Test.** `a_value_is_typed_only_where_that_loses_nothing` in `crates/data/datasource/src/partition_columns.rs`.

**Cost.** Folders that mean dates by such names need `types=k:DATE`.
