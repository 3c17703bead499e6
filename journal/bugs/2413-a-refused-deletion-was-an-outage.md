# A refused deletion was taken for an outage

Bug 2413, found by an independent model tester of object stores.

**How it showed.** A worker whose role lacked s3:DeleteObject started, and never used its spill store.

**Cause.** S3 answers DeleteObjects with 200 and an error for each key. Such an error has no status, so it was classed as unavailable.

**Fix.** The HTTP layer turns the errors of single keys into the status of the whole reply: 403 for a refusal, success for an absent key, and otherwise 500, which the library retries. Deleting twice is harmless. Every caller gets this, the lake tables too.

**Test.** `a_worker_exits_if_it_may_not_delete_in_its_spill_store` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
