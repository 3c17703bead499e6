# An overwrite of a partition cast its values before it sorted them

Bug 2295, found by an independent model tester of plans and changes.

**How it showed.** `VALUES (10), (9) ORDER BY 1 LIMIT 1` stored `'10'` in a STRING column.

**Cause.** Each value is cast by itself, since the common type of the rows may not hold it. With PARTITION that was done inside the list.

**Fix.** As for INSERT INTO, a sorted or limited list gets row numbers, and the value of each remaining row is cast afterwards. The two still have separate code:
one works on a plan, and the other on the syntax from which a change builds its queries.

**Test.** `crates/programs/cli/tests/slt/storing.slt`.

**Cost.** None.
