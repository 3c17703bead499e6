# A macro was a position or an alias in a key

Bug 630, found by an independent model tester of changes to tables.

**How it showed.** `DISTINCT ON (tenant())` used the first column, and `ORDER BY same(id)` an alias.

**Cause.** The pasted text was taken for a whole entry.

**Fix.** In GROUP BY, ORDER BY and DISTINCT ON, a pasted number or name is made an expression.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
