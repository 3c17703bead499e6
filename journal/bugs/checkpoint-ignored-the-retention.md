# A checkpoint dropped removals that the table had to keep

Bug 736, found by an independent model tester of lake tables.

**How it showed.** With a retention of '30 days', VACUUM deleted a file that was removed ten days before.

**Cause.** The kernel parses only `interval N unit`, ignores any further part, and otherwise assumes 7 days.

**Fix.** Both settings for retention are parsed in full and respelled for the kernel. If one is not understood, no checkpoint is written.

**Test.** `a_checkpoint_keeps_the_removed_files_of_the_retention_period` in `tools/reproductions/lakes.py`, and `an_interval_is_understood_in_full_or_not_at_all`.

**Cost.** None.
