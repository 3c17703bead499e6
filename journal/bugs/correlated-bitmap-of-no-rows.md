# A correlated bitmap of no rows was NULL

Bug 658, found by an independent model tester of query plans.

**How it showed.** `bitmap_count` of it was NULL in place of 0.

**Cause.** The fast way to unnest an aggregate assumes that only counts have a value for no rows.

**Fix.** Bitmaps take the general method.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** Such a subquery needs another join.
