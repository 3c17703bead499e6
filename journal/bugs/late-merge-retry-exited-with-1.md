# A very late retry of a MERGE exited with 1

Bug 998, found by an independent model tester of recorded histories.

**How it showed.** After 9,216 other saves, the retry of a committed MERGE failed in an earlier job, on the first try's own rows. Exit code 1 asks for a new id, which merges twice.

**Cause.** Only the last job's acceptance looked at the filter of old saves.

**Fix.** The claim before the first job looks at it too, and so does giving up an id that has no claim.

**Test.** `a_write_is_never_repeated_however_many_requests_follow_it` in `crates/control/control/tests/scenarios/request_ids.rs`.

**Cost.** None known.
