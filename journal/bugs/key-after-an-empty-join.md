# A join's key failed although an earlier join had left no row

Bug 680, found by an independent model tester of earlier leads.

**How it showed.** `u JOIN w ON u.id = w.id JOIN x ON u.id = x.a // x.b` failed for a zero in `x`, although `u` and `w` had no match.

**Cause.** The key's guard asked only whether each table of the other side had a row.

**Fix.** That guard is used only where it is exact. Every other key gets [the check](../guards-in-one-rule.md). An input with such a key of its own is shared with the check, since copies would double the checks at each join of a chain.

**Test.** `a_key_of_a_join_that_no_row_reaches_does_not_fail` in `tools/reproductions/conversions.py`. `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** Both sides of such a join are read twice. Three tables of 5 million rows took 3.7 s in place of 1.3 s (one run, lightly optimized, on a loaded machine). An empty table that is only cross joined to them was [bug 1219](key-beside-an-empty-cross-join.md).

**What was rejected.** Passing the first error on with a task's output needs no second read. But every kind of join and exchange would have to carry it, and workers of 0.3.0 could not. The first version looked for failing rows by halving each batch, which took 32 s in place of 2.4 s if half of the rows failed. It now skips the rows that the key's own filters drop, and uses `TRY_CAST` for a cast of text.
