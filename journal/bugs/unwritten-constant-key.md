# A constant key that was not spelled out in an expression kept its value

Bug 410, found by trying to break the fix of [bug 404](constant-key-by-its-alias.md).

**How it showed.** With `true` as a key of grouping sets, Spark and DuckDB read it in `x IS TRUE`. With `1 IN (1, 2)`, they read it in `1 NOT IN (1, 2)`. We did neither.
With `'x'`, we sorted by the key for `ORDER BY 'x'`, which Spark takes for a constant and DuckDB refuses.

**Cause.** The search for constant keys saw only what is written below the top of an expression.

**Fix.** It refuses these too.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Such statements must use an alias.
