# A very late retry inserted again into a table that had moved to Delta

Bugs 1128 and 1130, found by an independent model tester of recorded histories.

**How it showed.** After 9,216 other saves, the INSERT was applied a second time (1128). The retry of a CREATE TABLE exited with 4 for ever (1130).

**Cause.** A change to a lake table did not ask the filter of old saves. When a failed attempt gave its claim up, the filter's refusal was taken for another attempt that was under way.

**Fix.** Every claim for a table asks the filter, and its refusal is the command's error.

**Test.** `a_very_late_retry_of_a_save_is_refused_whatever_its_table_is_now` in `tools/reproductions/timed.py`.

**Cost.** The filter's rare mistakes now refuse changes to lake tables too.
