# A window did not partition by a constant key

Bug 307, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 256, `count(*) OVER (PARTITION BY 'x')` under `ROLLUP ('x')` had one partition. Spark and DuckDB give two. No release had this.

**Cause.** That fix kept every constant of a window from matching a key.

**Fix.** A constant in PARTITION BY or ORDER BY matches a key of grouping sets that is spelled like it, and not by an alias or a position.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
