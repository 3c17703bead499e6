# A failed night of a lake in S3 could not be finished

Bug 2458, found by an independent model tester who used the product as a freight team would.

**How it showed.** After one failure of the refund, every run repeated the closed request id. The lake's file `id` was ignored too.

**Cause.** `night.sh` reads and writes its notes with the shell, which cannot open `s3://`, and took them for absent.

**Fix.** It refuses a lake that is not a local folder, before it changes anything. `pipeline.sh` keeps no notes, and still runs in S3.

**What was rejected.** Notes in a local folder would be lost with the scheduler's machine, and a lost note can repeat a refund.

**Test.** `a_lake_in_s3_is_refused_before_its_night_begins` in `tools/reproductions/example_pipeline.py`.

**Cost.** The whole night no longer runs on a lake in S3.
