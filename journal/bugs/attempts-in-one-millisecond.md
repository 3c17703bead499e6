# Two attempts of one millisecond were taken for one

Bug 995, found by an independent model tester of recorded histories.

**How it showed.** Two copies of a command started together. One was interrupted and exited with 1, and the other then committed.

**Cause.** An attempt was known by its start time, so it took its twin's record and claim for its own.

**Fix.** Each attempt draws a random number. Records of format 12 have none, and are still compared by their start.

**Test.** `attempts_that_start_in_one_millisecond_are_told_apart` in `tools/reproductions/request_ids.py`, which meets the race only sometimes, and `attempts_of_one_millisecond_differ` in `crates/programs/client/src/tracker.rs`.

**Cost.** About 20 bytes in a statement's record.
