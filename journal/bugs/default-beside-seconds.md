# The default of `lag` was refused beside unrelated seconds

Bug 413, found by trying to break the fix of [bug 402](default-of-extracted-seconds.md), which caused it. No release had it.

**How it showed.** `SELECT lag(n, 1, 0.5) OVER (…), extract(second FROM t)` was refused for an integer `n`. Spark rounds the default to 0, as we did, and DuckDB to 1.

**Cause.** The refusal knew only that the statement extracts seconds somewhere.

**Fix.** The binder notes the names of the results that read extracted seconds. A value gets a new name in four places: a select list, a list of names after
an alias, a set operation and VALUES. The refusal now needs a `lag` or `lead` whose value reads seconds or such a name, and whose default is not an integer literal.

**Test.** `windows` in `crates/programs/cli/tests/slt`, and `a_default_is_rounded_beside_unrelated_seconds` in `tools/reproductions`.

**Cost.** It errs towards refusing. A name counts whatever its table, a scalar subquery counts once any result has seconds,
and one such call makes the others of its statement as strict.
