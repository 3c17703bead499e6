# `readings ->> n - 1` subtracted from the element

Bug 634, found by an independent model tester of values and functions.

**How it showed.** It gave 29, where DuckDB gives the element before, 20.

**Cause.** Arrows bind more tightly here than arithmetic.

**Fix.** Arithmetic directly after an index is refused.

**Rejected.** DuckDB's precedence would change what `doc ->> 'n' + 1` and `a ->> 0 + a ->> 1` mean in queries that work.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** It needs parentheses.
