# An UPDATE started again after it had committed

Bug 699, found by an independent tester of changes to tables.

**How it showed.** With a lost reply from S3 and a short `delta.setTransactionRetentionDuration`, one run added 2.

**Cause.** The repeated put met its own commit, the id had expired, and so the statement saw a conflict.

**Fix.** After any put that is not confirmed, the file of that version says whose it is. See [the design](../lake-commits.md).

**Test.** `an_update_whose_reply_is_lost_applies_once` in `tools/reproductions/lake_commits.py`.

**Cost.** One more read for each lost race.
