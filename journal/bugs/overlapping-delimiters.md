# A delimiter that overlapped itself was found in other places

Bug 317, found by comparing statements with Spark and DuckDB.

**How it showed.** `split_part('a:::b', '::', -1)` gave `'b'`, where Spark and DuckDB give `':b'`. `substring_index('a:::b', '::', 2)` gave the whole text, where Spark gives `'a:'`.

**Cause.** DataFusion splits from the end for a negative position, and does not count occurrences that overlap.

**Fix.** Both are now our own functions.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** Each function copies a constant argument for each row, which DataFusion's did not. That was not measured. It keeps its name in plans, so a worker of 0.2.0 still gives the old value.
