# Binary was cut and padded as text

Bug 359, found by comparing statements with Spark and DuckDB.

**How it showed.** `left`, `lpad`, `rpad` and `overlay` counted the characters of binary and padded it with spaces, where Spark counts bytes and pads with zeros. They now refuse it, as DuckDB does.

**Cause.** DataFusion casts binary to a string.

**Fix.** These calls are refused, as `length` and `substr` of binary were. Where Spark also casts to a string, as in `right` or with a string to pad with, nothing changes.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** A binary column that holds text needs a cast.
