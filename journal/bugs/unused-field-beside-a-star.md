# A doubtful field failed a statement that did not use it

Bug 967, found by an independent model tester of the fixes to input.

**How it showed.** `SELECT sum(n) FROM (SELECT s.* FROM t)` was refused for the quoted prices in `s.price`.

**Cause.** Since the fix of bug 773, `s.*` reads the struct whole, and a use of a struct counted for all its fields.

**Fix.** Only the leaves that the statement needs are traced. [One type for each column](../one-type-for-a-column.md) has the model.

**Test.** `a_doubt_about_one_field_spares_the_others` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
