# A very late retry of a CREATE TABLE exited with 4 for ever

Bug 1130, found by an independent model tester of recorded histories.

**How it showed.** After 9,216 other saves, every retry exited with 4, which asks for another.

**Cause.** When the failed attempt gave its claim up, the refusal by the filter of old saves was taken for another attempt that was under way.

**Fix.** That refusal is the command's error.

**Test.** `a_very_late_retry_of_a_save_is_refused_whatever_its_table_is_now` in `tools/reproductions/timed.py`, which also shows [bug 1128](late-retry-of-a-moved-table.md).

**Cost.** None.
