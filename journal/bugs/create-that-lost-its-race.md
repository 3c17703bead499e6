# A CREATE that lost its race had two outcomes

Bug 996, found by an independent model tester of recorded histories.

**How it showed.** `CREATE TABLE IF NOT EXISTS` exited with 0 after another client had created the table. `job wait` and a late retry exited with 1.

**Cause.** The job failed, and only its client turned that into a success.

**Fix.** The plan says that it accepts an existing table. The catalog then ends the job as succeeded, and keeps none of its files.

**Test.** `a_create_that_lost_its_race_keeps_its_outcome` in `tools/reproductions/request_ids.py`.

**Cost.** None known. Before format 13 the job still fails.
