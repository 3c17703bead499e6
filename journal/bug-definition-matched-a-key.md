# A part of a function's definition was taken for a key

Bug 263, found by comparing statements with Spark and DuckDB.

**How it showed.** With `GROUPING SETS ((seen), (CAST(seen AS DATE)))`, `dayname(seen)` was NULL in the first set and had a value in the second. Spark and DuckDB give the opposite.

**Cause.** Such a function is defined in SQL, and the cast in its definition was matched with the key. So were the equalities of `(a, b) IN (…)`.

**Fix.** Under grouping sets, the arguments of a definition with several steps are wrapped in a deferred identity, so no inner step equals a key.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** `dayname(seen)` with only `ROLLUP (CAST(seen AS DATE))` is refused, as in Spark. Write `dayname(CAST(seen AS DATE))`.
Spark itself matches `nvl2(k, …)` with a key of `k IS NOT NULL`, which is now read from `k` here.
