# A very late retry inserted again into a table that had moved to Delta

Bug 1128, found by an independent model tester of recorded histories.

**How it showed.** After 9,216 other saves, the INSERT was applied a second time.

**Cause.** A change to a lake table did not ask the filter of old saves.

**Fix.** Every claim for a table asks the filter.

**Test.** `a_very_late_retry_of_a_save_is_refused_whatever_its_table_is_now` in `tools/reproductions/timed.py`.

**Cost.** The filter's rare mistakes now refuse changes to lake tables too.
