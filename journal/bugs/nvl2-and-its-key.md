# `nvl2` did not match a key of `IS NOT NULL`

Bug 305, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 263, `nvl2(k, …)` was read from `k` although `k IS NOT NULL` was a key of grouping sets, or was refused. Spark reads that key. No release had this.

**Cause.** That fix hid the arguments of every definition with several steps. Spark defines `nvl2` by the same steps, and does match them.

**Fix.** The arguments of `nvl2` are not hidden.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
