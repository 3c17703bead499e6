# `job wait` forgot a lake change too early

Bug 1060, found by an independent model tester of recorded histories.

**How it showed.** After 1,500 other statements, `job wait --request-id` exited with 2 for a committed Delta change.

**Cause.** Only the statement's record had the outcome, and 96 KiB of records are kept.

**Fix.** The claim, which is kept for 8,192 ids, learns the success from the record. A claim whose attempt never reported its end gives exit code 4.

**Test.** `job_wait_knows_a_lake_change_whose_record_is_gone` in `tools/reproductions/request_ids.py`.

**Cost.** One byte for each claim.
