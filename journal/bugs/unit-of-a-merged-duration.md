# MERGE changed a duration's length

Bug 643, found by an independent model tester of changes to tables.

**How it showed.** 7,000 ms were stored as 7,000 s.

**Cause.** Only INSERT's outermost cast checked the unit.

**Fix.** Each cast to a column carries that column's field, and one pass checks all of them. See [keeping a value's type](../keeping-types.md).

**Test.** `a_merge_keeps_the_length_of_a_duration` in `tools/reproductions`.

**Cost.** None.
