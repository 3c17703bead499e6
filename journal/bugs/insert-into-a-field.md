# `INSERT INTO t (address.city)` set the column `city`

Bug 629, found by an independent model tester of changes to tables.

**How it showed.** The value went to another column.

**Cause.** The first part was dropped, as a table's schema is.

**Fix.** INSERT names its columns by the routine of UPDATE and MERGE, which refuses a field.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** None.
