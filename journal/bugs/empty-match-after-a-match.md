# `regexp_count` missed an empty match after another match

Bug 355, found by comparing statements with Spark and DuckDB.

**How it showed.** `regexp_count('baa', 'a*')` gave 2, where Spark gives 3.

**Cause.** The `regex` crate skips an empty match where another match ends, and Java does not.

**Fix.** A kernel of our own searches as Java does. It is used unless the pattern is a constant without `*`, `?`, `{` and `|`.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** A worker of 0.2.0 lacks the kernel, so such a query fails until the workers are upgraded.
