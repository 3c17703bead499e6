# NOT BETWEEN, and the two spellings of NOT IN, did not match their key

Bug 408, found by trying to break the fix of [bug 405](negated-key.md).

**How it showed.** Under `ROLLUP (k, k BETWEEN 1 AND 2)`, `k NOT BETWEEN 1 AND 2` was computed from `k`, where Spark and DuckDB give NULL for the sets without the test.
So was `NOT k IN (1, 2)` under a key of `k NOT IN (1, 2)`. If `k` was no key, both were refused.

**Cause.** BETWEEN was not known as a test, and a key that had a NOT matched only its own spelling.

**Fix.** Both spellings of such a key are bound as a NOT outside the test.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
