# A part of a function's definition was taken for a key

Bug 263, found by comparing statements with Spark and DuckDB.

**How it showed.** With `GROUPING SETS ((seen), (CAST(seen AS DATE)))`, `dayname(seen)` was NULL in the first set and had a value in the second. DuckDB gives the opposite. So does Spark if the cast is named by its alias, but not always if it is written out.

**Cause.** Such a function is defined in SQL, and the cast in its definition was matched with the key. So were the equalities of `(a, b) IN (…)`.

**Fix.** Under grouping sets, the arguments of a definition with several steps are wrapped in a deferred identity, so no inner step equals a key.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** `dayname(seen)` with only `ROLLUP (CAST(seen AS DATE))` was refused, until [bug 306](argument-that-is-not-a-key.md) was fixed.
`nvl2(k, …)` no longer matched a key of `k IS NOT NULL`, until [bug 305](nvl2-and-its-key.md) was fixed.
