# A double gained digits in a Delta table's DECIMAL column

Bug 286, found while checking the fixes for 0.2.1.

**How it showed.** The DOUBLE 10000000 was appended to a `DECIMAL(38, 20)` column as 10000000.00000000013287555072, with exit code 0.

**Cause.** Arrow's cast multiplies by the power of ten in floating point. The export cast the result back to check it, and that division undid the error.

**Fix.** The export converts a float as CAST does, by its printed digits, and still fails if the decimal does not give the same float back.

**Test.** `a_double_gains_no_digits_in_a_delta_tables_decimal` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Workers of 0.2.0 write no part of such an export.
