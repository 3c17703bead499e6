# A Delta partition column could not start with an underscore

Bug 759, found by an independent model tester of lake tables.

**How it showed.** Every change to a table that is partitioned by `_day` was refused.

**Cause.** The rule for a plain folder's names was applied to it.

**Fix.** Its folders get the prefix `p`, and the rule does not apply.

**Test.** `a_delta_partition_column_may_start_with_an_underscore` in `tools/reproductions/lakes.py`.

**Cost.** None.
